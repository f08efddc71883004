//! The coupled jobs: rounds of an overlapped exchange in a ring and of collectives among the streams of
//! equal index, under a small retention limit. Each checkpoints only when one is due, publishes output files,
//! and runs in a space of its own.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use tuplelog_checker::history::{Call, Collective, Operation, Outcome};

use super::client::{Client, HALO_TAG, create_template};
use super::{WorkerOptions, get_stop_path};

pub struct CoupledJob {
    /// Its space, and the prefix of the names of its workers.
    pub name: &'static str,
    pub worker_count: u32,
    pub stream_count: u32,
}

pub const COUPLED_JOBS: [CoupledJob; 2] = [
    CoupledJob { name: "coupled", worker_count: 3, stream_count: 1 },
    CoupledJob { name: "streams", worker_count: 2, stream_count: 3 },
];

impl CoupledJob {
    /// It has its own space, and so its own history.
    pub fn get_directory(&self, history_directory: &Path) -> PathBuf {
        history_directory.join(self.name)
    }

    pub fn list_workers(&self) -> impl Iterator<Item = String> {
        (0..self.worker_count).map(|rank| format!("{}-{rank}", self.name))
    }

    pub fn has_worker(&self, name: &str) -> bool {
        self.list_workers().any(|own| own == name)
    }
}

/// A round retains up to 150 KiB, and a program can checkpoint only between two rounds.
pub const RETENTION_LIMIT: &str = "384KiB";
/// The last is too large to be copied for each recipient.
const ELEMENT_COUNTS: [u32; 4] = [1, 1, 300, 4100];
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Gives the changed ranks without a log the time to do harm before rank 0 diverges.
const CHANGED_START_DELAY: Duration = Duration::from_secs(1);

/// The number of rounds between two publications.
const PUBLICATION_PERIOD: u64 = 8;
/// One of several streams kills itself in one of this many rounds, and sleeps in as many.
const STREAM_FAULT_PERIOD: u32 = 1000;
const STREAM_SLEEP_DURATION: Duration = Duration::from_secs(2);

/// What stream 0 of rank 0 decides at the end of each round.
const CONTINUE: i64 = 0;
const STOP: i64 = 1;
const PAUSE: i64 = 2;

/// Returns the file whose existence pauses every rank at the end of a round. Rank 0 then has puts in
/// its log, and the other workers of one stream have an empty log.
pub fn get_pause_path(history_directory: &Path) -> PathBuf {
    history_directory.join("pause")
}

/// Returns the file that `rank` creates once it is paused.
pub fn get_paused_path(history_directory: &Path, rank: u32) -> PathBuf {
    history_directory.join(format!("paused-{rank}"))
}

/// Returns the file whose existence makes new workers run a changed program.
pub fn get_change_path(history_directory: &Path) -> PathBuf {
    history_directory.join("changed")
}

pub fn run_rounds(client: &mut Client, options: &WorkerOptions, is_changed: bool) -> Result<()> {
    let directory = &options.history_directory;
    let (rank, size) = client.get_group_position()?;
    let (stream_index, stream_count) = client.get_stream_position();
    client.version = is_changed.into();
    if is_changed && rank == 0 {
        sleep(CHANGED_START_DELAY);
    }
    loop {
        // Every rank draws the same numbers from this.
        let mut random = fastrand::Rng::with_seed(options.seed ^ client.state.round);
        client.state.round += 1;
        if stream_count > 1 && !is_changed && !client.is_replaying() {
            inject_stream_fault(client)?;
        }
        let get_key = |rank: u32| i64::from(rank % size + stream_index * size);
        let halo = client.create_tuple(HALO_TAG, get_key(rank + 1));
        let template = create_template(HALO_TAG, Some(get_key(rank)));
        client.run_overlapped_exchange(
            halo,
            template,
            Duration::from_secs(1) / options.step_rate,
        )?;
        client.exchange_state_hash()?;
        let collective = Collective {
            group: format!("coupled-{stream_index}"),
            rank,
            size,
            operation: random.choice(Operation::ALL).expect("there are operations"),
            root: random.u32(..size),
            operand: client.draw_number(0..1 << 32),
            element_count: random.choice(ELEMENT_COUNTS).expect("there are lengths"),
        };
        client.run_call(Call::Collective(collective.clone()))?;
        if client.state.round.is_multiple_of(PUBLICATION_PERIOD) {
            client.publish_state(directory)?;
        }
        let decision = match stream_index {
            0 => agree_on_continuation(client, directory, collective)?,
            _ => CONTINUE,
        };
        match client.broadcast_to_streams(decision as u64)? as i64 {
            STOP => return client.publish_state(directory),
            PAUSE => pause_rank(client, directory, rank)?,
            _ => {}
        }
        client.checkpoint_if_due()?;
    }
}

/// The choice is not seeded, so a successor does not repeat it.
fn inject_stream_fault(client: &mut Client) -> Result<()> {
    match fastrand::u32(..STREAM_FAULT_PERIOD) {
        0 => client.crash_stream()?,
        1 => sleep(STREAM_SLEEP_DURATION),
        _ => {}
    }
    Ok(())
}

fn agree_on_continuation(client: &mut Client, directory: &Path, member: Collective) -> Result<i64> {
    let operand = if member.rank == 0 { decide_continuation(client, directory)? } else { CONTINUE };
    let collective =
        Collective { operation: Operation::Allreduce, operand, element_count: 1, ..member };
    let Outcome::Sums(sums) = client.run_call(Call::Collective(collective))? else {
        unreachable!("a collective returns sums")
    };
    Ok(sums[0])
}

fn decide_continuation(client: &mut Client, directory: &Path) -> Result<i64> {
    let decision = match (get_stop_path(directory).exists(), get_pause_path(directory).exists()) {
        (true, _) => STOP,
        (_, true) => PAUSE,
        _ => CONTINUE,
    };
    let Outcome::Value(decision) = client.run_call(Call::Record(decision))? else {
        unreachable!("`record` returns a value")
    };
    Ok(decision)
}

fn pause_rank(client: &mut Client, directory: &Path, rank: u32) -> Result<()> {
    if !get_pause_path(directory).exists() {
        return Ok(());
    }
    if rank > 0 && client.get_stream_position().1 == 1 {
        client.save_checkpoint(0, true)?;
    }
    if client.get_stream_position().0 == 0 {
        File::create(get_paused_path(directory, rank))?;
    }
    while get_pause_path(directory).exists() {
        sleep(POLL_INTERVAL);
    }
    Ok(())
}
