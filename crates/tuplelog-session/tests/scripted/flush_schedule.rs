//! When a checkpoint that a holder has is flushed, although nothing waits for that.

use std::time::Duration;

use bytes::Bytes;
use tuplelog_protocol::control::ControlRequest;
use tuplelog_protocol::message::{Request, Response};
use tuplelog_protocol::peer::{CheckpointCopy, CopyHeader, TransferCost};
use tuplelog_session::{AgentEvent, AgentRequest, Durability};

use crate::checkpoints::{complete_take, start_take};
use crate::peer_checkpoints::{create_peer_options, report_held};
use crate::script::{Script, create_opened};

/// What a worker does in each second.
#[derive(Clone, Copy)]
struct Load {
    checkpoint_bytes: usize,
    taken_bytes: usize,
    compute_ms: u64,
    max_flush_age: Duration,
    /// The second in which one of its holders is lost.
    holder_loss_second: Option<u64>,
}

/// One of 6,400 workers that make 300,000 calls/s with tuples of 16 KB.
const FULL_LOAD: Load = Load {
    checkpoint_bytes: 100_000_000,
    taken_bytes: 256_000,
    compute_ms: 1000,
    max_flush_age: Duration::from_mins(5),
    holder_loss_second: None,
};

/// Returns the second in which the worker first asks to flush.
fn find_flush_second(load: Load) -> u64 {
    let mut opened = create_opened(1);
    opened.space.settings.limits.schedule.max_flush_age = load.max_flush_age;
    let mut script = Script::open_with(create_peer_options(Duration::ZERO), opened);
    let data = Bytes::from(vec![0; load.checkpoint_bytes]);
    let is_flush = |request: &Request| match request {
        Request::Control(request) => matches!(**request, ControlRequest::AdmitFlush(_)),
        request => request.get_chunk().is_some(),
    };
    for second in 1..1000 {
        script.advance_time(Duration::from_millis(load.compute_ms));
        start_take(&mut script);
        script.advance_time(Duration::from_millis(1000 - load.compute_ms));
        complete_take(&mut script, load.taken_bytes);
        if script.is_checkpoint_due() {
            let _ = script.session.start_checkpoint(script.now, data.clone(), Durability::Eventual);
        }
        if let Some(AgentRequest::Save { label, data, .. }) = script.session.poll_agent_request() {
            let copy = CheckpointCopy { header: CopyHeader::compute(label, &[]), data };
            script.session.handle_agent_event(script.now, AgentEvent::Saved(copy));
            report_held(&mut script, label.id, TransferCost::default());
        }
        if load.holder_loss_second == Some(second) {
            script.session.handle_agent_event(script.now, AgentEvent::HolderLost);
        }
        if !script.take_matching(is_flush).is_empty() {
            return second;
        }
        script.take_requests().iter().for_each(|sent| script.reply(sent, Response::Done));
    }
    panic!("no checkpoint is flushed");
}

#[test]
fn large_checkpoint_is_flushed_at_the_maximum_age() {
    for compute_ms in [0, 1000] {
        let second = find_flush_second(Load { compute_ms, ..FULL_LOAD });
        assert!((255..=300).contains(&second), "{second}");
    }
}

#[test]
fn checkpoint_is_flushed_once_that_trims_four_times_its_length() {
    let second = find_flush_second(Load {
        taken_bytes: 512_000,
        max_flush_age: Duration::from_hours(1),
        ..FULL_LOAD
    });
    assert!((770..=780).contains(&second), "{second}");
}

#[test]
fn checkpoint_is_flushed_early_if_that_lets_a_recovery_without_holders_meet_the_deadline() {
    for (checkpoint_bytes, compute_ms) in [(1000, 1000), (10_000_000, 1000), (100_000_000, 250)] {
        let second = find_flush_second(Load { checkpoint_bytes, compute_ms, ..FULL_LOAD });
        assert!(second > 20 && second * compute_ms <= 45_000, "{second} for {checkpoint_bytes}");
    }
}

#[test]
fn checkpoint_is_flushed_when_a_holder_is_lost_but_not_within_a_replay_budget_of_the_last() {
    for (loss_second, expected_seconds) in [(100, 100..=100), (5, 21..=29)] {
        let second = find_flush_second(Load { holder_loss_second: Some(loss_second), ..FULL_LOAD });
        assert!(expected_seconds.contains(&second), "{second}");
    }
}
