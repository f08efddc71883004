//! A worker whose streams exchange data outside the log, and checkpoint in parts.

use std::sync::{Barrier, Mutex};
use std::time::Duration;

use tuplelog::{FieldType, OpenOptions, template, tuple};
use tuplelog_local::{LocalOptions, Signal};
use tuplelog_protocol::cluster::ClusterSettings;

use crate::support::{Background, TestCluster, wait_until};

const STREAM_COUNT: usize = 3;
/// Makes a part longer than a chunk.
const REPETITION_COUNT: usize = 100_000;

/// Mixes in the value of the next stream, so that parts of different steps give another result.
fn advance_value(values: [i64; STREAM_COUNT], index: usize, step: i64) -> i64 {
    values[index].wrapping_mul(31).wrapping_add(values[(index + 1) % STREAM_COUNT] ^ step)
}

fn compute_values(step_count: i64) -> [i64; STREAM_COUNT] {
    (0..step_count)
        .fold([0, 1, 2], |values, step| [0, 1, 2].map(|index| advance_value(values, index, step)))
}

/// Returns the step and the value.
fn decode_part(bytes: &[u8]) -> (i64, i64) {
    assert!(bytes == bytes[..16].repeat(REPETITION_COUNT));
    let [step, value] =
        [0, 8].map(|start| i64::from_le_bytes(bytes[start..start + 8].try_into().unwrap()));
    (step, value)
}

/// What stream 0 tells the others after a step.
#[derive(Clone, Copy, PartialEq)]
enum Decision {
    Continue,
    Checkpoint,
    Suspend,
    Finish,
}

/// Each stream is a thread. It puts the step that it restored, and at the end its result.
#[test]
#[ignore = "this is the worker of the other tests"]
fn run_worker() {
    let (barrier, shared) =
        (Barrier::new(STREAM_COUNT), Mutex::new(([0; STREAM_COUNT], Decision::Continue)));
    let run_stream = |index: usize| -> tuplelog::Result<()> {
        let mut process = OpenOptions::new().stream(index as u32).open()?;
        let (mut step, mut value) =
            process.restored_checkpoint().map_or((0, index as i64), decode_part);
        let mut observer = OpenOptions::new()
            .external(true)
            .name(format!("observer-{index}-{}", process.incarnation()))
            .open()?;
        observer.put(tuple!["restored", index as i64, step])?;
        observer.put(tuple!["replays", i64::from(process.is_replaying())])?;
        observer.finish()?;
        process.complete_restore()?;
        loop {
            process.put(tuple!["value", index as i64, value])?;
            value = process
                .take(&template!["value", index as i64, FieldType::Int])?
                .get_int(2)
                .unwrap();
            shared.lock().unwrap().0[index] = value;
            if index == 0 {
                shared.lock().unwrap().1 = if process.try_take(&template!["stop"])?.is_some() {
                    Decision::Finish
                } else if process.is_suspend_requested()? {
                    Decision::Suspend
                } else if process.is_checkpoint_due() {
                    Decision::Checkpoint
                } else {
                    Decision::Continue
                };
            }
            barrier.wait();
            let (values, decision) = *shared.lock().unwrap();
            barrier.wait();
            std::thread::sleep(Duration::from_millis(10 * index as u64));
            (step, value) = (step + 1, advance_value(values, index, step));
            let encode_part =
                || [step, value].map(i64::to_le_bytes).concat().repeat(REPETITION_COUNT);
            match decision {
                Decision::Continue => {}
                Decision::Checkpoint => process.checkpoint(encode_part())?,
                Decision::Suspend => return process.suspend(encode_part()),
                Decision::Finish => {
                    process.put(tuple!["result", index as i64, step, value])?;
                    return process.finish();
                }
            }
        }
    };
    std::thread::scope(|scope| {
        for index in 0..STREAM_COUNT {
            scope.spawn(move || run_stream(index).unwrap_or_else(|error| panic!("{error}")));
        }
    });
}

/// Three racks, and a job whose replay budget is so long that age flushes nothing.
struct Fixture(TestCluster);

impl Fixture {
    fn start() -> Self {
        let cluster = TestCluster::start_with(LocalOptions {
            agent_count: 3,
            settings: Some(ClusterSettings {
                lease: Duration::from_secs(6),
                ..ClusterSettings::new(3)
            }),
            agent_environment: vec![("TUPLELOG_SYNC_OUTPUT".into(), "false".into())],
            ..LocalOptions::default()
        });
        let mut command = cluster.build_command(
            "run --detach --space test --name worker --replay-budget 1h --stream-count 3 --",
        );
        command.arg(std::env::current_exe().unwrap()).args([
            "--exact",
            "parts::run_worker",
            "--ignored",
            "--nocapture",
        ]);
        Background::spawn(&mut command).expect_exit(0);
        Self(cluster)
    }

    /// Returns the step from which all streams of the next incarnation start.
    fn wait_for_restored_step(&self) -> i64 {
        let steps = [0, 1, 2].map(|index| {
            let mut process = self.0.open_process(&format!("test-{}", fastrand::u64(..)));
            let restored = process.take_timeout(
                &template!["restored", index, FieldType::Int],
                Duration::from_secs(60),
            );
            restored.unwrap().expect("the stream opens").get_int(2).unwrap()
        });
        assert_eq!(steps, [steps[0]; STREAM_COUNT]);
        steps[0]
    }

    /// Waits for two further checkpoints on holders, since the second is due only once the first is complete.
    fn wait_for_complete_checkpoint(&self) {
        let get_sequence =
            || self.0.get_json("process inspect worker-0")["held_checkpoint_sequence"].as_u64();
        let mut sequence = get_sequence();
        for _ in 0..2 {
            sequence = Some(wait_until("a holder has a newer part", || {
                get_sequence().filter(|&newer| Some(newer) > sequence)
            }));
        }
    }

    /// Returns the step of the durable checkpoint, whose parts it checks.
    fn read_durable_step(&self) -> i64 {
        let parts = [0, 1, 2].map(|index| {
            let options =
                OpenOptions::new().cluster(self.0.0.cluster_file()).space("test").name("worker-0");
            decode_part(
                options
                    .stream(index)
                    .read_only(true)
                    .open()
                    .unwrap()
                    .restored_checkpoint()
                    .unwrap(),
            )
        });
        assert_eq!(parts, compute_values(parts[0].0).map(|value| (parts[0].0, value)));
        parts[0].0
    }

    fn finish_job(&self) {
        let mut process = self.0.open_process("collector");
        process.put(tuple!["stop"]).unwrap();
        self.0.expect_exit("job attach test", 0);
        for index in 0..STREAM_COUNT {
            let result = process
                .take(&template!["result", index as i64, FieldType::Int, FieldType::Int])
                .unwrap();
            assert_eq!(
                result.get_int(3).unwrap(),
                compute_values(result.get_int(2).unwrap())[index]
            );
        }
        for tuple in [
            template!["value", FieldType::Int, FieldType::Int],
            template!["result", FieldType::Int, FieldType::Int, FieldType::Int],
        ] {
            assert_eq!(process.try_take(&tuple).unwrap(), None);
        }
    }
}

#[test]
fn streams_resume_from_holders_after_a_kill_and_a_rack_loss_and_keep_their_last_checkpoint() {
    let fixture = Fixture::start();
    let cluster = &fixture.0;
    assert_eq!(fixture.wait_for_restored_step(), 0);
    fixture.wait_for_complete_checkpoint();
    assert!(cluster.get_json("process inspect worker-0")["checkpoint_sequence"].is_null());

    cluster.find_worker("worker-0").handle.send_signal(Signal::KILL);
    let first_step = fixture.wait_for_restored_step();
    assert!(first_step > 0);
    wait_until("the restored checkpoint is durable", || {
        cluster.get_json("process inspect worker-0")["checkpoint_sequence"].as_u64()
    });
    fixture.wait_for_complete_checkpoint();
    let agent = cluster.get_json("process inspect worker-0")["agent"].as_str().unwrap().to_owned();
    cluster.0.kill_rack(&cluster.0.get_node(&agent).unwrap().rack).unwrap();
    let second_step = fixture.wait_for_restored_step();
    assert!(second_step > first_step);

    fixture.wait_for_complete_checkpoint();
    fixture.finish_job();
    assert!(fixture.read_durable_step() > second_step);
}

#[test]
fn streams_resume_from_their_suspension_and_after_the_loss_of_every_holder() {
    let mut fixture = Fixture::start();
    fixture.wait_for_restored_step();
    fixture.0.expect_exit("job suspend test", 0);
    let step = fixture.read_durable_step();
    fixture.0.expect_exit("job resume test", 0);
    assert_eq!(fixture.wait_for_restored_step(), step);
    fixture.wait_for_complete_checkpoint();

    fixture.0.0.kill_all().unwrap();
    fixture.0.0.start_stopped_nodes().unwrap();

    assert_eq!(fixture.wait_for_restored_step(), step);
    assert!(fixture.0.get_json("job events test").to_string().contains("no agent had a part"));
    fixture.finish_job();
}

#[test]
fn drain_moves_all_streams_without_a_replay() {
    let fixture = Fixture::start();
    let cluster = &fixture.0;
    fixture.wait_for_restored_step();
    fixture.wait_for_complete_checkpoint();
    let worker = cluster.get_json("process inspect worker-0");

    cluster.expect_exit(&format!("node drain {} --wait", worker["agent"].as_str().unwrap()), 0);

    assert!(fixture.wait_for_restored_step() > 0);
    let mut process = cluster.open_process("observer");
    for _ in 0..2 * STREAM_COUNT {
        assert_eq!(
            process.take(&template!["replays", FieldType::Int]).unwrap(),
            tuple!["replays", 0]
        );
    }
    fixture.finish_job();
}
