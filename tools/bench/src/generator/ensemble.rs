//! The steps of one member of a coupled ensemble.
//!
//! The members form a ring for the halo exchange, and a tree for the global sum. Member 0 is the
//! root, and decides by its recorded clock after which sum all of them stop.

use std::ops::Range;
use std::time::Instant;

use anyhow::{Result, ensure};
use tuplelog::{ANY, Template, Tuple, Value, template, tuple};

use super::checkpoint::Padding;
use super::meter::Transfer;
use super::worker::Worker;
use crate::data::{self, Selector};
use crate::plan::CYCLE_STEP_COUNT;

/// The number of children of a member in the tree of the global sum.
const TREE_FAN_OUT: u32 = 32;

impl Worker {
    /// Runs steps until the root stops the ensemble.
    pub(super) async fn run_ensemble_steps(&mut self) -> Result<()> {
        let mut model_state = Padding::new(self.setup.group.checkpoint_bytes);
        loop {
            let step_seed = self.seed_step();
            // A model changes all of its state in every step. That matters only before a checkpoint,
            // and counts as part of the computation of that step.
            let started_at = Instant::now();
            let is_checkpoint_due = self.process.is_checkpoint_due();
            if is_checkpoint_due {
                model_state.regenerate_bytes(step_seed);
            }
            self.simulate_computation(started_at).await;
            // The client times the serialization from the last answer, as a model would get it.
            if is_checkpoint_due && self.process.is_checkpoint_due() {
                self.process.checkpoint(model_state.encode_checkpoint(self.state)?).await?;
            }
            self.exchange_halos().await?;
            self.state.step += 1;
            if self.state.step.is_multiple_of(CYCLE_STEP_COUNT) {
                let is_last = self.compute_global_sum().await?;
                self.meter.record_cycle_end();
                if is_last {
                    self.meter.end_recovery();
                    return Ok(());
                }
            }
        }
    }

    async fn exchange_halos(&mut self) -> Result<()> {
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
        let received = self.exchange_tuples(halos.into(), &templates).await?;
        for (key, halo) in own_keys.into_iter().zip(received) {
            ensure!(halo.get_int(2)? == get_id(key), "step {step} received the halo {halo}");
            self.state.ledger.check_taken(Selector::Key(key), &halo)?;
        }
        Ok(())
    }

    /// Sums one term of each member and checks the total. Returns whether the ensemble stops.
    async fn compute_global_sum(&mut self) -> Result<bool> {
        let (index, step) = (self.index, self.state.step as i64);
        let count = self.setup.group.worker_count;
        let factor = compute_sum_factor(step);
        let children = get_children(index, count);
        let mut sum = factor.wrapping_mul(i64::from(index) + 1);
        let templates = vec![template!["sum", i64::from(index), ANY]; children.len()];
        for partial_sum in self.exchange_tuples(Vec::new(), &templates).await? {
            sum = sum.wrapping_add(partial_sum.get_int(2)?);
        }
        let (total, is_last) = if index == 0 {
            let has_ended = self.meter.interval.has_ended();
            (sum, self.process.get_unrecorded().record(has_ended).await? == Value::from(true))
        } else {
            let partial_sum = tuple!["sum", i64::from((index - 1) / TREE_FAN_OUT), sum];
            let template = template!["total", i64::from(index), ANY, ANY];
            let result = self.exchange_tuples(vec![partial_sum], &[template]).await?.remove(0);
            (result.get_int(2)?, result.get_bool(3)?)
        };
        let expected = factor.wrapping_mul(i64::from(count) * (i64::from(count) + 1) / 2);
        ensure!(total == expected, "the sum of step {step} is {total}; expected {expected}");
        let results = children.map(|child| tuple!["total", i64::from(child), total, is_last]);
        self.exchange_tuples(results.collect(), &[]).await?;
        Ok(is_last)
    }

    /// Makes one timed call, unless `tuples` and `templates` are both empty.
    async fn exchange_tuples(
        &mut self,
        tuples: Vec<Tuple>,
        templates: &[Template],
    ) -> Result<Vec<Tuple>> {
        let operation_count = tuples.len() + templates.len();
        if operation_count == 0 {
            return Ok(Vec::new());
        }
        let call = self.meter.start_call(self.process.is_replaying()).await;
        let received = self.process.get_unrecorded().put_and_take_each(tuples, templates).await?;
        let byte_count = received.iter().map(data::get_payload_length).sum();
        self.meter.complete_call(call, Transfer::Received(operation_count, byte_count));
        Ok(received)
    }
}

/// Returns a number that differs for each `step`, so that a term of another step changes the total.
fn compute_sum_factor(step: i64) -> i64 {
    data::hash_values(0, [step as u64, 0, 0]) as i64
}

fn get_children(index: u32, member_count: u32) -> Range<u32> {
    let first_child = index * TREE_FAN_OUT + 1;
    first_child.min(member_count)..(first_child + TREE_FAN_OUT).min(member_count)
}
