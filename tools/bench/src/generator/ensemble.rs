//! The steps of one member of a coupled ensemble.
//!
//! The members form a ring for the halo exchange, which overlaps the computation. Member 0 decides by
//! its recorded clock after which global sum all of them stop.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::{Signal, getpid, kill_process};
use tuplelog::{Group, Reduction, Value};
use tuplelog_protocol::job::{AssignmentId, environment};

use super::checkpoint::Padding;
use super::meter::Transfer;
use super::worker::Worker;
use crate::data::{self, Selector};
use crate::plan::{CYCLE_STEP_COUNT, SecondCrash};

/// This long after its launch, a replacement has opened its process and is fetching a large checkpoint.
const RESTORE_CRASH_DELAY: Duration = Duration::from_millis(100);

/// Makes the first replacement of a lost worker crash while it restores.
pub(super) fn schedule_restore_crash() -> Result<()> {
    let assignment: AssignmentId = std::env::var(environment::ASSIGNMENT)
        .context("a crash during the restore needs a job without spares")?
        .parse()
        .map_err(anyhow::Error::msg)?;
    if assignment.epoch.0 == 2 {
        std::thread::spawn(|| {
            std::thread::sleep(RESTORE_CRASH_DELAY);
            kill_own_process();
        });
    }
    Ok(())
}

fn kill_own_process() {
    kill_process(getpid(), Signal::KILL).expect("a process may signal itself");
}

impl Worker {
    /// Runs steps until member 0 stops the ensemble.
    pub(super) async fn run_ensemble_steps(&mut self) -> Result<()> {
        let mut model_state = Padding::new(self.setup.group.checkpoint_bytes);
        let members = Group::new(
            "ensemble",
            (0..self.setup.group.worker_count).map(|index| self.setup.group.get_worker_name(index)),
        )?;
        loop {
            let is_forced = self.poll_storm_start();
            let is_checkpoint_due = is_forced || self.process.is_checkpoint_due();
            // A model changes all of its state in every step. That matters only before a checkpoint.
            self.run_coupled_step(is_checkpoint_due.then_some(&mut model_state)).await?;
            self.state.step += 1;
            if self.state.step.is_multiple_of(CYCLE_STEP_COUNT) {
                let is_last = self.compute_global_sum(&members).await?;
                self.meter.record_cycle_end();
                if is_last {
                    self.meter.end_recovery();
                    return Ok(());
                }
            }
            // The client times the serialization from the last answer, as a model would get it.
            if is_forced || is_checkpoint_due && self.process.is_checkpoint_due() {
                let buffer = self.process.create_checkpoint_buffer();
                self.process.checkpoint(model_state.encode_checkpoint(self.state, buffer)?).await?;
            }
        }
    }

    /// Computes while the halos travel. Changing `model_state` counts as part of the computation.
    async fn run_coupled_step(&mut self, model_state: Option<&mut Padding>) -> Result<()> {
        let step_seed = self.seed_step();
        let (index, count) = (i64::from(self.index), i64::from(self.setup.group.worker_count));
        // Each member has a key for the halo from its left, and one for that from its right.
        let sent_keys = [2 * ((index + 1) % count), 2 * ((index + count - 1) % count) + 1];
        let own_keys = [2 * index, 2 * index + 1];
        let step = self.state.step as i64;
        let get_id = |key: i64| key << 36 | step;
        let halos = sent_keys.map(|key| {
            let length = self.setup.group.sizes.draw_length(&mut self.rng);
            self.state.ledger.create_item(key, get_id(key), length)
        });
        let templates = own_keys.map(|key| Selector::Key(key).to_template());
        let is_replayed = self.process.is_replaying();
        self.process.get_unrecorded().start_exchange(halos.into(), &templates).await?;

        let started_at = Instant::now();
        if let Some(model_state) = model_state {
            model_state.regenerate_bytes(step_seed);
        }
        self.simulate_computation(started_at).await;

        let call = self.meter.start_call(is_replayed).await;
        let received = self.process.get_unrecorded().wait_exchange().await?;
        self.crash_at_frontier_if_planned();
        let byte_count = received.iter().map(data::get_payload_length).sum();
        self.meter.complete_call(call, Transfer::Received(2 * own_keys.len(), byte_count));
        for (key, halo) in own_keys.into_iter().zip(received) {
            ensure!(halo.get_int(2)? == get_id(key), "step {step} received the halo {halo}");
            self.state.ledger.check_taken(Selector::Key(key), &halo)?;
        }
        Ok(())
    }

    /// Sums one term of each member and checks the total. Returns whether the ensemble stops, which
    /// member 0 adds as the lowest bit.
    async fn compute_global_sum(&mut self, members: &Group) -> Result<bool> {
        let (step, count) = (self.state.step, i64::from(members.size()));
        // It differs for each step, so that a term of another step changes the total.
        let factor = 2 * i64::from(data::hash_values(0, [step, 0, 0]) as u16);
        let mut term = factor * (i64::from(self.index) + 1);
        if self.index == 0 {
            let has_ended = self.meter.interval.has_ended();
            let recorded = self.process.get_unrecorded().record(has_ended).await?;
            term += i64::from(recorded == Value::from(true));
        }
        let call = self.meter.start_call(self.process.is_replaying()).await;
        let total =
            self.process.get_unrecorded().allreduce(term, Reduction::Sum, Some(members)).await?;
        self.crash_at_frontier_if_planned();
        self.meter.complete_call(call, Transfer::Received(1, 0));
        let expected = factor * (count * (count + 1) / 2);
        let is_last = total == Value::from(expected + 1);
        ensure!(
            is_last || total == Value::from(expected),
            "the sum of step {step} is {total}; expected {expected}"
        );
        Ok(is_last)
    }

    fn crash_at_frontier_if_planned(&self) {
        if self.setup.group.second_crash == Some(SecondCrash::Frontier)
            && self.process.incarnation().0 == 2
            && !self.process.is_replaying()
            && !self.process.is_standby()
        {
            kill_own_process();
        }
    }
}
