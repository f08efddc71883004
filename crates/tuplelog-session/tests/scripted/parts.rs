//! Checkpoints in parts: when they are due, complete and flushed, and how they are restored (R33 to R35).

use std::time::Duration;

use tuplelog_protocol::call::Gathered;
use tuplelog_protocol::control::{ControlRequest, Opened};
use tuplelog_protocol::ids::{CheckpointId, Digest, Incarnation};
use tuplelog_protocol::message::{BusyCause, Refusal, Request, Response};
use tuplelog_protocol::parts::CommitKind;
use tuplelog_protocol::peer::OutputState;
use tuplelog_protocol::peer::{CheckpointCopy, TransferCost};
use tuplelog_protocol::tuple::ANY;
use tuplelog_protocol::{template, tuple};
use tuplelog_session::{AgentEvent, AgentRequest, Call, Durability, Error, Event};

use crate::script::{Script, create_take, inline};
use crate::worker::{STREAM_COUNT, Worker, create_stream_opened, create_worker_options};

const LARGE_LENGTH: usize = 3 << 20;
const RETENTION_LIMIT_BYTES: usize = 100_000;

fn create_id(incarnation: u64, counter: u64) -> CheckpointId {
    CheckpointId { incarnation: Incarnation(incarnation), counter }
}

fn open_with_retention_limit() -> Worker {
    Worker::open_with(|_, opened| {
        opened.space.settings.limits.retention_limit_bytes = RETENTION_LIMIT_BYTES as u64
    })
}

/// Takes a tenth of the retention limit, and returns whether the stream has sent the call.
fn try_take_tuple(worker: &mut Worker, index: usize) -> bool {
    worker.streams[index].start_call(create_take(template!["field", ANY], None));
    worker.exchange_messages();
    complete_take(worker, index)
}

fn complete_take(worker: &mut Worker, index: usize) -> bool {
    let stream = &mut worker.streams[index];
    let Some(take) = stream.take_matching(|request| matches!(request, Request::Call(_))).pop()
    else {
        return false;
    };
    stream.reply_with_matches(
        &take,
        vec![inline(&tuple!["field", vec![0_u8; RETENTION_LIMIT_BYTES / 10]])],
    );
    worker.exchange_messages();
    true
}

fn assert_refused(error: &Error, expected: &str) {
    assert!(matches!(error, Error::Refused(message) if message.contains(expected)), "{error}");
}

#[test]
fn checkpoint_is_complete_once_holders_have_every_part_and_none_is_due_before() {
    let mut worker = Worker::open();
    worker.wait_until_due();
    worker.save_held_part(0, 10);
    worker.save_held_part(1, 10);
    worker.advance_time(3);
    assert_eq!(worker.directive.awaited_stream, Some(2));
    let copy = worker.save_part(2, 10).unwrap();
    worker.advance_time(3);
    assert!(worker.completions.is_empty() && !worker.is_checkpoint_due());

    worker.report_held(2, &copy, TransferCost::default());

    assert_eq!(worker.completions, [create_id(1, 1)]);
    let copies = worker.save_complete_checkpoint(10);
    assert!(copies.iter().all(|copy| copy.header.label.previous_id == Some(create_id(1, 1))));
    assert!(worker.commits.is_empty());
}

#[test]
fn most_expensive_part_sets_the_period_within_a_deadline_that_allows_two_whole_replays() {
    for (cpu_ms, expected_seconds) in [(660, 8), (4000, 18)] {
        let mut worker = Worker::open();
        let seconds = [(); 5].map(|()| {
            let seconds = worker.wait_until_due();
            for (index, cpu_ms) in [0, cpu_ms, 0].into_iter().enumerate() {
                let copy = worker.save_part(index, 10).unwrap();
                let cpu_time = Duration::from_millis(cpu_ms);
                worker.report_held(
                    index,
                    &copy,
                    TransferCost { cpu_time, ..TransferCost::default() },
                );
            }
            seconds
        });
        assert!(
            seconds[0] == 1
                && seconds[3..].iter().all(|seconds| seconds.abs_diff(expected_seconds) <= 1),
            "{seconds:?}"
        );
    }
}

#[test]
fn flush_is_admitted_once_and_commits_every_manifest_together_without_holders() {
    let mut worker = Worker::open_with(|options, _| options.peer_checkpoints = None);
    worker.stalled_stream = Some(1);
    worker.wait_until_due();
    (0..STREAM_COUNT).for_each(|index| _ = worker.save_part(index, LARGE_LENGTH + index));
    let [admission] = worker.admissions[..] else { panic!("{:?}", worker.admissions) };
    assert_eq!((admission.length, admission.part_count), (3 * LARGE_LENGTH as u64 + 3, 3));
    worker.advance_time(40);
    assert!(worker.commits.is_empty() && !worker.is_checkpoint_due());

    worker.stalled_stream = None;
    worker.exchange_messages();

    let [(manifests, CommitKind::Current)] = &worker.commits[..] else {
        panic!("{:?}", worker.commits)
    };
    for (index, stream) in worker.streams.iter_mut().enumerate() {
        assert_eq!(
            manifests[index].digest,
            Digest::compute(&vec![index as u8; LARGE_LENGTH + index])
        );
        assert_eq!(stream.take_events(), [Event::CheckpointCommitted(create_id(1, 1))]);
    }
    assert!(worker.is_checkpoint_due());
}

#[test]
fn part_that_no_holder_takes_makes_every_stream_flush() {
    let mut worker = Worker::open();
    worker.wait_until_due();
    worker.save_held_part(0, 10);
    worker.save_part(1, 10);
    worker.save_held_part(2, 10);
    worker.advance_time(11);
    assert_eq!(worker.list_committed_counters(), [1]);
}

#[test]
fn flush_takes_the_complete_checkpoint_while_a_stream_has_yet_to_save_the_next() {
    let mut worker = Worker::open();
    worker.save_complete_checkpoint(10);
    worker.wait_until_due();
    worker.save_held_part(0, 20);
    worker.save_held_part(1, 20);

    worker.advance_time(31);

    assert_eq!(worker.list_committed_counters(), [1]);
    assert!(worker.commits[0].0.iter().all(|manifest| manifest.length == 10));
}

#[test]
fn slow_flush_keeps_its_checkpoint_while_newer_ones_become_complete() {
    let mut worker = Worker::open();
    worker.stalled_stream = Some(2);
    while worker.directive.flush.is_none() {
        worker.save_complete_checkpoint(LARGE_LENGTH);
    }
    let counter = worker.directive.flush.unwrap().counter;
    (0..3).for_each(|_| _ = worker.save_complete_checkpoint(10));

    worker.stalled_stream = None;
    worker.exchange_messages();

    assert_eq!(worker.list_committed_counters(), [counter]);
    assert!(worker.completions.last().unwrap().counter >= counter + 3);
}

#[test]
fn retention_of_any_stream_makes_a_checkpoint_due_and_flushed() {
    let mut worker = open_with_retention_limit();
    for counter in 1..=3 {
        let take_count =
            (1..10).find(|_| try_take_tuple(&mut worker, 2) && worker.is_checkpoint_due());
        assert!(matches!(take_count, Some(4..=5)), "{take_count:?}");
        (0..STREAM_COUNT).for_each(|index| _ = worker.save_held_part(index, 10));
        assert_eq!(worker.progress.durable_counter, counter);
    }
}

#[test]
fn stream_at_its_retention_limit_names_the_stream_whose_part_it_waits_for() {
    let mut worker = open_with_retention_limit();
    (0..5).for_each(|_| assert!(try_take_tuple(&mut worker, 1)));
    assert!(worker.is_checkpoint_due());
    worker.save_held_part(0, 10);
    worker.save_held_part(1, 10);
    while try_take_tuple(&mut worker, 1) {}
    let warning = worker.streams[1].session.poll_warning().unwrap();
    assert!(warning.contains("waits until stream 2 has saved its part"), "{warning}");

    worker.save_held_part(2, 10);

    assert!(complete_take(&mut worker, 1));
}

#[test]
fn stream_fails_at_its_retention_limit_if_no_checkpoint_can_come() {
    for has_finished_stream in [false, true] {
        let mut worker = open_with_retention_limit();
        if has_finished_stream {
            worker.wait_until_due();
            (0..2).for_each(|index| _ = worker.save_held_part(index, 10));
            worker.streams[2].start_call(Call::Finish);
        }
        let take_count = (0..100).take_while(|_| try_take_tuple(&mut worker, 1)).count();
        assert!((10..=16).contains(&take_count), "{take_count}");
        assert!(matches!(worker.streams[1].take_failure(), Error::RetentionLimit { .. }));
    }
}

#[test]
fn unsolicited_part_of_any_stream_ends_stream_0() {
    for index in 0..STREAM_COUNT {
        let mut worker = Worker::open();
        worker.save_complete_checkpoint(10);
        _ = worker.try_save_part(index, 10, Durability::Eventual);
        assert_refused(&worker.streams[0].take_failure(), &format!("stream {index} of process"));
        assert_eq!(worker.completions.len(), 1);
    }
}

#[test]
fn waited_checkpoint_is_an_invalid_argument() {
    let mut worker = Worker::open();
    worker.wait_until_due();
    let result = worker.try_save_part(0, 10, Durability::Immediate);
    assert!(matches!(result, Err(Error::InvalidArgument(_))));
    worker.save_complete_checkpoint(10);
    assert_eq!(worker.completions, [create_id(1, 1)]);
}

#[test]
fn suspend_returns_on_every_stream_after_one_commit_and_reaches_no_peer() {
    let mut worker = Worker::open();
    for index in [1, 0, 2] {
        assert!(worker.commits.is_empty() && worker.streams[1].take_events().is_empty());
        worker.try_save_part(index, LARGE_LENGTH, Durability::Final).unwrap();
        assert_eq!(worker.streams[index].session.poll_agent_request(), None);
    }
    assert!(matches!(worker.commits[..], [(_, CommitKind::Final)]));
    for stream in &mut worker.streams {
        assert!(matches!(stream.take_failure(), Error::Suspended { .. }));
    }
}

#[test]
fn suspend_beside_a_checkpoint_or_a_finish_commits_nothing() {
    let mut worker = Worker::open();
    worker.wait_until_due();
    (0..2).for_each(|index| _ = worker.save_held_part(index, 10));
    worker.try_save_part(2, 10, Durability::Final).unwrap();
    assert_refused(&worker.streams[0].take_failure(), "streams 0 and 2");
    assert!(worker.commits.is_empty());

    let mut worker = Worker::open();
    worker.try_save_part(1, 10, Durability::Final).unwrap();
    worker.streams[2].start_call(Call::Finish);
    worker.exchange_messages();
    assert_refused(&worker.streams[1].take_failure(), "another stream called `finish`");
}

#[test]
fn suspension_of_the_job_waits_for_a_checkpoint_that_follows_it() {
    let mut worker = Worker::open();
    worker.save_complete_checkpoint(10);
    for stream in &mut worker.streams {
        stream.advance_time(Duration::from_secs(2));
        let renewal = *stream.lease_renewals.last().unwrap();
        stream.deliver(
            renewal,
            Ok(Response::LeaseRenewed { suspension_revision: Some(1), handover_step: None }),
        );
    }
    worker.exchange_messages();
    worker.save_complete_checkpoint(10);

    let kinds = Vec::from_iter(worker.commits.iter().map(|(_, kind)| *kind));
    assert_eq!(kinds, [CommitKind::Deferred, CommitKind::Current]);
    assert!(!worker.is_checkpoint_due());
}

#[test]
fn finish_of_one_stream_makes_the_last_checkpoint_durable_while_the_others_compute() {
    for first_index in 0..STREAM_COUNT {
        let mut worker = Worker::open();
        worker.save_complete_checkpoint(LARGE_LENGTH);
        worker.stalled_stream = Some((first_index + 1) % STREAM_COUNT);
        worker.streams[first_index].start_call(Call::Finish);
        worker.advance_time(3);
        assert!(worker.progress.finished_stream.is_none());

        worker.stalled_stream = None;
        worker.advance_time(3);

        assert_eq!(worker.list_committed_counters(), [1]);
        assert!(worker.streams[first_index].session.is_finished() && !worker.is_checkpoint_due());
    }
}

#[test]
fn finish_waits_for_capacity_and_for_no_checkpoint_that_lacks_a_part() {
    for is_disk_full in [false, true] {
        let mut worker = Worker::open();
        worker.save_complete_checkpoint(LARGE_LENGTH);
        worker.wait_until_due();
        (0..2).for_each(|index| _ = worker.save_held_part(index, LARGE_LENGTH));
        let cause = BusyCause::NoCheckpointCapacity(crate::script::SHORTFALL);
        worker.admission_refusal = is_disk_full.then_some(Refusal::Busy(cause));

        for index in [1, 2, 0] {
            worker.streams[index].start_call(Call::Finish);
            worker.exchange_messages();
        }

        assert!(worker.streams.iter().all(|stream| stream.session.is_finished() != is_disk_full));
        let admission = worker.last_admission.clone().unwrap();
        worker.streams[0].reply(&admission, Response::Done);
        worker.exchange_messages();
        assert!(worker.streams.iter().all(|stream| stream.session.is_finished()));
        assert_eq!(worker.list_committed_counters(), [1]);
    }
}

#[test]
fn finish_flushes_the_last_parts_that_were_not_due_unless_a_checkpoint_has_followed() {
    for (first_index, is_followed) in
        (0..STREAM_COUNT).flat_map(|index| [(index, false), (index, true)])
    {
        let mut worker = Worker::open();
        worker.save_complete_checkpoint(LARGE_LENGTH);
        for (stream, length) in worker.streams.iter_mut().zip(1..) {
            let data = vec![0; length].into();
            assert_eq!(
                stream.session.start_checkpoint(stream.now, data, Durability::AtFinish),
                Ok(None)
            );
        }
        if is_followed {
            worker.save_complete_checkpoint(LARGE_LENGTH);
        }

        for index in (0..STREAM_COUNT).map(|offset| (first_index + offset) % STREAM_COUNT) {
            worker.streams[index].start_call(Call::Finish);
            worker.exchange_messages();
        }

        assert!(worker.streams.iter().all(|stream| stream.session.is_finished()));
        let lengths =
            worker.commits.last().unwrap().0.iter().map(|manifest| manifest.length as usize);
        assert_eq!(
            Vec::from_iter(lengths),
            if is_followed { [LARGE_LENGTH; 3] } else { [1, 2, 3] }
        );
    }
}

/// Starts the second incarnation of a stream, and answers its query for the part of checkpoint 1.
fn restore_stream(index: usize, copy: Option<CheckpointCopy>) -> Script {
    let opened =
        Opened { complete_checkpoint: Some(create_id(1, 1)), ..create_stream_opened(index, 2) };
    let mut stream = Script::start(create_worker_options(index), opened);
    let Some(AgentRequest::Restore(query)) = stream.session.poll_agent_request() else { panic!() };
    assert_eq!(query.min_id..query.end_id, create_id(1, 1)..create_id(1, 2));
    stream.session.handle_agent_event(stream.now, AgentEvent::Restored(copy));
    stream
}

#[test]
fn streams_restore_the_complete_checkpoint_and_flush_it_under_their_incarnation() {
    let copies = Worker::open().save_complete_checkpoint(10);
    let restore = |(index, copy): (usize, CheckpointCopy)| {
        let restored_checkpoint = Some(copy.data.clone());
        let mut stream = restore_stream(index, Some(copy));
        stream.answer_fences(|_| Gathered::default());
        assert_eq!(stream.take_events(), [Event::Opened { restored_checkpoint }]);
        stream
    };
    let mut worker = Worker::start(copies.into_iter().enumerate().map(restore).collect());

    assert_eq!(worker.commits[0].0[2].mark.id, create_id(2, 1));
    assert_eq!(worker.accept_part(2).unwrap().header.label.previous_id, Some(create_id(1, 1)));
}

#[test]
fn stream_without_its_part_restores_nothing_and_has_the_worker_restarted() {
    let mut stream = restore_stream(1, None);
    let discard = stream.take_request();
    let &ControlRequest::DiscardCheckpoint { id, .. } = discard.get_control_request() else {
        panic!("{discard:?}")
    };
    assert_eq!((id, stream.take_events()), (create_id(1, 1), Vec::new()));
    stream.reply(&discard, Response::Done);
    assert!(matches!(stream.take_failure(), Error::Fenced { .. }));
}

#[test]
fn no_checkpoint_is_due_before_the_barrier_opens_or_while_a_stream_replays() {
    let opened = Opened { is_barrier_closed: true, ..create_stream_opened(0, 1) };
    let mut first = Script::open_with(create_worker_options(0), opened);
    let barrier = first.take_matching(crate::barrier::is_barrier_wait).remove(0);
    let open_stream =
        |index| Script::open_with(create_worker_options(index), create_stream_opened(index, 1));
    let mut worker = Worker::start(vec![first, open_stream(1), open_stream(2)]);
    worker.advance_time(5);
    assert!(!worker.is_checkpoint_due());
    worker.streams[0].reply(&barrier, Response::Done);
    assert!(worker.is_checkpoint_due());

    let mut replaying = Script::start(create_worker_options(2), create_stream_opened(2, 2));
    let last_call = tuplelog_protocol::call::LastCall { sequence: 1.into(), ..Default::default() };
    replaying.answer_fences(|_| Gathered { last_call, ..Gathered::default() });
    let mut worker = Worker::start(vec![open_stream(0), open_stream(1), replaying]);
    worker.advance_time(40);
    assert!(!worker.is_checkpoint_due());
}

#[test]
fn part_is_not_flushed_before_the_output_of_its_stream_is_synced() {
    let mut worker =
        Worker::open_with(|options, _| options.syncs_output = options.stream_index == 1);
    worker.wait_until_due();
    [0, 2].into_iter().for_each(|index| _ = worker.save_held_part(index, 10));
    worker.try_save_part(1, 10, Durability::Eventual).unwrap();
    let request = worker.streams[1].session.poll_agent_request();
    assert!(matches!(request, Some(AgentRequest::Save { output: OutputState::Unsynced, .. })));
    worker.advance_time(40);
    assert!(worker.commits.is_empty() && worker.completions.is_empty());

    let stream = &mut worker.streams[1];
    assert_eq!(stream.take_events(), [Event::SyncOutput]);
    stream.session.handle_output_sync(stream.now, Ok(()));
    worker.exchange_messages();

    assert_eq!(worker.list_committed_counters(), [1]);
}

#[test]
fn suspend_keeps_the_part_that_waits_for_the_sync_of_the_agent() {
    let mut worker =
        Worker::open_with(|options, _| options.syncs_output = options.stream_index == 1);
    worker.save_complete_checkpoint(LARGE_LENGTH);
    worker.admission_refusal = Some(Refusal::Busy(BusyCause::Initializing));
    worker.wait_until_due();
    worker.try_save_part(1, LARGE_LENGTH, Durability::Eventual).unwrap();
    worker.try_save_part(1, LARGE_LENGTH, Durability::Final).unwrap();
    let stream = &mut worker.streams[1];
    assert_eq!(stream.take_events(), [Event::SyncOutput]);
    stream.session.handle_output_sync(stream.now, Ok(()));
    worker.exchange_messages();
    [0, 2].into_iter().for_each(|index| _ = worker.save_part(index, LARGE_LENGTH));
    worker.exchange_messages();

    worker.admission_refusal = None;
    let admission = worker.last_admission.take().unwrap();
    worker.streams[0].reply(&admission, Response::Done);
    worker.exchange_messages();

    assert_eq!(worker.list_committed_counters(), [2]);
    for index in [0, 2] {
        worker.try_save_part(index, LARGE_LENGTH, Durability::Final).unwrap();
    }
    assert_eq!(worker.list_committed_counters(), [2, 3]);
}
