//! What a process knows, across calls, about where the matches of its recent scatters are.
//!
//! All of this is advisory: a wrong hint costs one missed attempt, and never a wrong result.

use std::time::Instant;

use tuplelog_protocol::call::{Access, Selector, Watch};
use tuplelog_protocol::ids::ShardId;
use tuplelog_protocol::key::TemplateKey;
use tuplelog_protocol::limits::WATCH_SLOT_COUNT;
use tuplelog_protocol::message::Request;
use tuplelog_protocol::space::Candidates;
use xxhash_rust::xxh3::xxh3_64;

use crate::context::{Context, Purpose};

/// How many attempts a taker parks after one hint. Parked takers get every tuple of their shard, so
/// each must then wait for a hint again, which goes to any idle taker with the same probability.
const PARKED_ATTEMPTS_PER_HINT: u32 = 16;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Hint {
    Absent,
    /// Waiters get all its matches, so only a parked attempt can have one.
    Contended,
    /// The shard had a match recently.
    Remembered,
    /// The shard woke this process rather than another taker, so it must attempt or decline.
    Assigned,
}

struct Candidate {
    shard: ShardId,
    is_watched: bool,
    hint: Hint,
}

struct Slot {
    template: TemplateKey,
    access: Access,
    candidates: Vec<Candidate>,
    /// Where the search for a hint starts. It moves past each attempted shard, so none starves.
    next_index: usize,
    last_activation: u64,
    /// How many more attempts may be parked.
    park_budget: u32,
}

impl Slot {
    fn get_candidate(&mut self, shard: ShardId) -> &mut Candidate {
        let mut candidates = self.candidates.iter_mut();
        candidates.find(|candidate| candidate.shard == shard).expect("only candidates are asked")
    }

    fn forget_remembered_hints(&mut self) {
        for candidate in self.candidates.iter_mut().filter(|entry| entry.hint == Hint::Remembered) {
            candidate.hint = Hint::Absent;
        }
    }

    /// Passes the unused hints on to other takers. They stay as remembered hints, because in a full
    /// bag they stay true, and watching the shard again would only bring them back.
    fn decline_hints(&mut self, context: &mut Context) {
        for candidate in self.candidates.iter_mut().filter(|entry| entry.hint == Hint::Assigned) {
            candidate.hint = Hint::Remembered;
            if self.access == Access::Take {
                let (space, template) = (context.space, self.template.clone());
                let request = Request::DeclineHint { space, template };
                context.send(candidate.shard, request, Purpose::DeclineHint);
            }
        }
    }
}

#[derive(Default)]
pub(crate) struct Watches {
    slots: Vec<Slot>,
    /// The slot of the scatter in progress, and when it started.
    active: Option<(usize, Instant)>,
    activation_count: u64,
}

impl Watches {
    /// Makes the slot of `selector` the one that the other methods act on.
    pub fn activate(&mut self, context: &mut Context, selector: &Selector, candidates: Candidates) {
        let is_same =
            |slot: &Slot| slot.access == selector.access && slot.template == selector.template;
        let index = match self.slots.iter().position(is_same) {
            Some(index) => index,
            None => self.insert_slot(context, selector, candidates),
        };
        self.activation_count += 1;
        let slot = &mut self.slots[index];
        slot.last_activation = self.activation_count;
        if slot.park_budget > 0 {
            // Other takers are idle, so they have used the hints that this one declined.
            slot.forget_remembered_hints();
        }
        self.active = Some((index, context.now));
    }

    /// Uses a free slot, or else the least recently used one.
    fn insert_slot(
        &mut self,
        context: &mut Context,
        selector: &Selector,
        candidates: Candidates,
    ) -> usize {
        let create_candidate = |shard| Candidate { shard, is_watched: false, hint: Hint::Absent };
        let candidates: Vec<_> = candidates.shards().map(create_candidate).collect();
        let slot = Slot {
            template: selector.template.clone(),
            access: selector.access,
            next_index: xxh3_64(&context.process.0.to_le_bytes()) as usize % candidates.len(),
            candidates,
            last_activation: 0,
            park_budget: 0,
        };
        let indexes = 0..self.slots.len();
        match indexes.min_by_key(|&index| self.slots[index].last_activation) {
            Some(index) if self.slots.len() == usize::from(WATCH_SLOT_COUNT) => {
                context
                    .cancel(|purpose| matches!(purpose, Purpose::Watch { slot } if *slot == index));
                self.slots[index] = slot;
                index
            }
            _ => {
                self.slots.push(slot);
                self.slots.len() - 1
            }
        }
    }

    pub fn deactivate(&mut self, context: &mut Context) {
        self.get_active_slot().decline_hints(context);
        self.active = None;
    }

    /// Returns since when a scatter has been waiting on `slot`, if one is.
    pub fn get_activation_time(&self, slot: usize) -> Option<Instant> {
        self.active.filter(|(index, _)| *index == slot).map(|(_, activated_at)| activated_at)
    }

    fn get_active_index(&self) -> usize {
        self.active.expect("a scatter is in progress").0
    }

    fn get_active_slot(&mut self) -> &mut Slot {
        let index = self.get_active_index();
        &mut self.slots[index]
    }

    /// Shards are watched even while others have matches, so that their tuples do not starve.
    pub fn watch_unhinted_shards(&mut self, context: &mut Context) {
        let index = self.get_active_index();
        let Slot { template, access, candidates, next_index, .. } = &mut self.slots[index];
        let (before, after) = candidates.split_at_mut(*next_index);
        for candidate in after.iter_mut().chain(before) {
            if candidate.hint == Hint::Absent && !candidate.is_watched {
                candidate.is_watched = true;
                let watch = Watch {
                    space: context.space,
                    process: context.process,
                    incarnation: context.incarnation,
                    slot: index as u8,
                    template: template.clone(),
                    access: *access,
                };
                context.send(
                    candidate.shard,
                    Request::Watch(watch),
                    Purpose::Watch { slot: index },
                );
            }
        }
    }

    /// Uses up the hint that is next in the rotation. Returns its shard, and whether that is contended.
    pub fn take_hint(&mut self) -> Option<(ShardId, bool)> {
        let slot = self.get_active_slot();
        let candidate_count = slot.candidates.len();
        let index = (slot.next_index..candidate_count)
            .chain(0..slot.next_index)
            .find(|&index| slot.candidates[index].hint != Hint::Absent)?;
        slot.next_index = (index + 1) % candidate_count;
        let hint = std::mem::replace(&mut slot.candidates[index].hint, Hint::Absent);
        Some((slot.candidates[index].shard, hint == Hint::Contended))
    }

    /// Watches the contended shards again. To follow their hints would cost a parked attempt its
    /// position in one queue for the end of another.
    pub fn ignore_contended_shards(&mut self, context: &mut Context) {
        let candidates = self.get_active_slot().candidates.iter_mut();
        let mut contended =
            candidates.filter(|candidate| candidate.hint == Hint::Contended).peekable();
        if contended.peek().is_some() {
            contended.for_each(|candidate| candidate.hint = Hint::Absent);
            self.watch_unhinted_shards(context);
        }
    }

    pub fn has_hint(&mut self) -> bool {
        self.get_active_slot().candidates.iter().any(|candidate| candidate.hint != Hint::Absent)
    }

    /// Returns the shard on which to park an attempt, if the last hint allows one more. It is the
    /// shard of the last attempt, so takers gather where the tuples arrive.
    pub fn take_parking_shard(&mut self) -> Option<ShardId> {
        let slot = self.get_active_slot();
        slot.park_budget = slot.park_budget.checked_sub(1)?;
        let candidate_count = slot.candidates.len();
        Some(slot.candidates[(slot.next_index + candidate_count - 1) % candidate_count].shard)
    }

    /// Notes that `shard` has a match for which it has woken nobody, so no taker is idle.
    pub fn add_hint(&mut self, shard: ShardId) {
        let slot = self.get_active_slot();
        slot.park_budget = 0;
        let candidate = slot.get_candidate(shard);
        candidate.hint = candidate.hint.max(Hint::Remembered);
    }

    /// After a miss the other remembered hints are probably stale too. A watch checks one without a
    /// log entry, and all of them in parallel. Parking resumes only with a new hint.
    pub fn handle_miss(&mut self) {
        self.get_active_slot().forget_remembered_hints();
        if !self.has_hint() {
            self.get_active_slot().park_budget = 0;
        }
    }

    /// Handles `Contended` as the response to a watch.
    pub fn handle_contention(&mut self, slot: usize, shard: ShardId) {
        let candidate = self.slots[slot].get_candidate(shard);
        candidate.is_watched = false;
        candidate.hint = candidate.hint.max(Hint::Contended);
    }

    /// Handles a hint as the response to a watch.
    pub fn handle_hint(
        &mut self,
        context: &mut Context,
        slot: usize,
        shard: ShardId,
        idle_taker_count: u32,
    ) {
        let idle_takers_per_shard = idle_taker_count / self.slots[slot].candidates.len() as u32;
        let should_park = idle_takers_per_shard >= context.options.min_idle_takers_per_shard;
        self.slots[slot].park_budget = if should_park { PARKED_ATTEMPTS_PER_HINT } else { 0 };
        let candidate = self.slots[slot].get_candidate(shard);
        candidate.is_watched = false;
        candidate.hint = Hint::Assigned;
        if self.get_activation_time(slot).is_none() {
            self.slots[slot].decline_hints(context);
        }
    }
}
