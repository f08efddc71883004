//! The calls and checkpoints that a program starts.

use std::time::Duration;

use tuplelog_checker::history::Event as HistoryEvent;
use tuplelog_session::{Call, Durability, Error};
use tuplelog_transport::BufferPool;

use super::{Execution, LastCheckpoint};
use crate::Violation;
use crate::environment::{Environment, Node};
use crate::history::describe_checkpoint;
use crate::program::count_chunked_tuples;
use crate::script::Step;
use crate::worker::Job;

/// The time in which the receiver of one tuple of an interrupted put can take it and release its chunk.
const INTERRUPTED_PUT_DURATION: Duration = Duration::from_millis(1500);

impl Job {
    pub(super) fn start_call_if_due(
        &mut self,
        environment: &mut Environment,
        index: usize,
    ) -> Result<(), Violation> {
        let now = environment.now;
        let Some(execution) = self.executions.get_mut(&index) else { return Ok(()) };
        if execution.next_call_at.take_if(|time| *time <= now).is_none() {
            return Ok(());
        }
        let script = &self.processes[execution.process_index].script;
        if script.has_siblings() {
            if !execution.has_completed_restore {
                return self.complete_restore(environment, index);
            }
            if let Step::Local(step) = *execution.program.get_step(script) {
                return self.run_local_step(environment, index, step);
            }
            return self.start_call(environment, index);
        }
        if environment.is_faulty
            && execution.session.needs_promotion()
            && environment.random.u8(..3) == 0
        {
            environment.increment_count("fault: standby killed during its promotion");
            let latency = environment.scenario.network_latency + environment.scenario.disk_latency;
            execution.crash_at = Some(now + environment.draw_duration(8 * latency));
        }
        let Execution { session, program, .. } = execution;
        if program.must_suspend && session.needs_promotion() {
            return session.start_promotion(now).map_err(describe_refusal);
        }
        if program.must_suspend {
            return self.save_checkpoint(environment, index, Durability::Final);
        }
        if !program.is_in_collective()
            && (session.is_checkpoint_due(now).map_err(describe_refusal)?
                || environment.random.f64() < environment.scenario.checkpoint_probability)
        {
            self.save_checkpoint(environment, index, Durability::Eventual)?;
        }
        self.start_call(environment, index)
    }

    fn complete_restore(
        &mut self,
        environment: &Environment,
        index: usize,
    ) -> Result<(), Violation> {
        let now = environment.now;
        let execution = self.executions.get_mut(&index).expect("the execution runs");
        self.history.record_event(now, index, HistoryEvent::CompleteRestore);
        execution.session.complete_restore(now).map_err(describe_refusal)?;
        (execution.has_completed_restore, execution.next_call_at) = (true, Some(now));
        let call_count = execution.program.call_count;
        self.record_replay_position(index, call_count);
        Ok(())
    }

    /// Records that the execution `index` has restored or invoked `call_count` calls.
    fn record_replay_position(&mut self, index: usize, call_count: usize) {
        let execution = self.executions.get_mut(&index).expect("the execution runs");
        execution.invoked_call_count = call_count;
        if call_count >= execution.min_logged_call_count {
            let worker = self.workers.get_mut(&execution.worker_id).expect("the worker runs");
            worker.unverified_executions.remove(&index);
        }
    }

    pub(super) fn save_checkpoint(
        &mut self,
        environment: &mut Environment,
        index: usize,
        durability: Durability,
    ) -> Result<(), Violation> {
        let Environment { now, random, scenario, .. } = environment;
        let execution = self.executions.get_mut(&index).expect("the execution runs");
        let Execution { process_index, session, program, checkpoint_buffers, .. } = execution;
        let bytes = program.encode_checkpoint(random, scenario);
        let checkpoint = describe_checkpoint(program.call_count, &bytes);
        self.history.record_event(*now, index, HistoryEvent::Checkpoint(checkpoint));
        execution.unsynced_checkpoints.push(checkpoint.digest);
        execution.last_checkpoint = Some(LastCheckpoint::new(session, &bytes, false));
        session.release_checkpoint(*now);
        let bytes = copy_into_buffer(checkpoint_buffers, &bytes);
        match session.start_checkpoint(*now, bytes, durability) {
            Ok(id) => {
                execution.checkpoint_call_counts.extend(id.map(|id| (id, program.call_count)))
            }
            // A session that has failed reports its error as an event.
            Err(_) if session.failure().is_some() => {}
            Err(error) => return Err(describe_refusal(error)),
        }
        if !program.is_changed() {
            let original = &mut self.processes[*process_index].original;
            original.checkpointed_count = original.checkpointed_count.max(program.call_count);
        }
        Ok(())
    }

    fn start_call(&mut self, environment: &mut Environment, index: usize) -> Result<(), Violation> {
        self.record_replay_position(index, self.executions[&index].program.call_count + 1);
        let execution = self.executions.get_mut(&index).expect("the execution runs");
        let Execution { process_index, session, program, .. } = execution;
        let (now, Environment { random, scenario, .. }) = (environment.now, &mut *environment);
        let process = &mut self.processes[*process_index];
        if !program.is_changed() {
            let original = &mut process.original;
            original.invoked_count = original.invoked_count.max(program.call_count + 1);
        }
        let call = program.create_call(&process.script, scenario, random.i64(..));
        if call == Call::Finish && scenario.agent_count == 0 {
            process.finish.record_request(session.incarnation());
        }
        // The program has started another checkpoint, and failed to write it (R27).
        if call == Call::Finish && session.options().seed.is_multiple_of(3) {
            session.release_checkpoint(now);
        }
        tracing::trace!(process_index, index, call = program.call_count, step = ?program.get_step(&process.script), "call started");
        if let Some(invocation) = program.describe_invocation(&process.script, &call) {
            self.history.record_event(now, index, HistoryEvent::Invoke(invocation));
        }
        let is_overlapped = scenario.workload.has_overlapped_exchanges
            && matches!(program.get_step(&process.script), Step::PutAndTakeEach(..));
        if scenario.workload.has_interrupted_puts
            && !(session.is_replaying() || session.is_standby())
            && count_chunked_tuples(&call) > 1
            && environment.draw_fault(0.5)
        {
            environment.increment_count("fault: worker killed in a partly applied put");
            let server_index = environment.random.choice(environment.stores.values());
            let link = server_index.map(|&own| (Node::Worker(index), Node::Server(own)));
            environment.lost_worker_links.extend(link);
            execution.crash_at.get_or_insert(now + INTERRUPTED_PUT_DURATION);
        }
        session.start_call(now, call).map_err(describe_refusal)?;
        if is_overlapped {
            environment.increment_count("overlapped exchange");
            session.set_computing(now, true);
            execution.wait_at =
                Some(now + environment.draw_duration(environment.scenario.compute_time));
        }
        Ok(())
    }
}

pub(super) fn describe_refusal(error: Error) -> Violation {
    Violation(format!("a call was refused: {error}"))
}

/// Copies `data` into a reused buffer, as a client does (R27).
fn copy_into_buffer(buffers: &mut BufferPool, data: &[u8]) -> bytes::Bytes {
    let mut buffer = buffers.take_buffer(data.len()).expect("a descriptor is free");
    buffer.get_prefix_mut(data.len()).expect("memory is free").copy_from_slice(data);
    buffers.freeze_buffer(buffer, data.len()).into()
}
