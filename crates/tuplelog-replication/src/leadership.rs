//! What a replica keeps for one term in which it leads.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use serde::Serialize;
use tuplelog_protocol::ids::ReplicaId;
use tuplelog_storage::{OwnershipTicket, ReadId};

use crate::append_window::AppendWindow;
use crate::config::count_ticks;
use crate::entry::EntryBuilder;
use crate::lag_limit::LagLimit;
use crate::transfer::Export;

/// A follower is current if it has everything that was committed this long ago.
const CURRENT_LAG_TICKS: usize = count_ticks(1_000) as usize;

pub(crate) struct Leadership<T> {
    pub term: u64,
    /// Whether an entry of `term` has been applied.
    pub is_started: bool,
    /// An entry that was appended after the last membership change was committed. A replica syncs
    /// its commit index with every entry, so once this one commits, a majority knows the new
    /// membership even after a restart.
    pub membership_barrier_index: u64,
    /// No transfer of the leadership starts before this tick.
    pub next_transfer_tick: u64,
    pub proposals: Proposals<T>,
    pub confirmations: Confirmations<T>,
    pub followers: BTreeMap<ReplicaId, Follower>,
    /// The commit index at each of the recent ticks, oldest first.
    commit_history: VecDeque<u64>,
    /// The applied index, and the tick since which the next entry has waited to be applied.
    apply_wait: Option<(u64, u64)>,
}

/// What a leader knows of a follower, beyond the progress in raft-rs.
#[derive(Default)]
pub(crate) struct Follower {
    /// The read of the entries that it needs next.
    pub entry_read: Option<ReadId>,
    /// The tick at which `entry_read` started.
    pub entry_read_tick: u64,
    /// The applied index of the leader, and the tick since which the follower has been ahead of the
    /// leader at that index.
    pub ahead_since: Option<(u64, u64)>,
    /// An entry that it needs and that the leader failed to read.
    pub unreadable_index: Option<u64>,
    pub window: AppendWindow,
    /// While its window is full, it gets an empty append at this tick.
    pub next_probe_tick: u64,
    /// An entry that it lacks, and the tick at which that was the last of the log.
    pub backlog: Option<(u64, u64)>,
    /// The tick of its last `PauseRequest`.
    pub pause_tick: Option<u64>,
    /// Its matched index and the tick when a connection to it failed, if it was responsive until then.
    pub connection_failure: Option<(u64, u64)>,
    pub lag_limit: LagLimit,
    pub export: Option<Export>,
    pub next_invitation_tick: u64,
    /// Whether it has asked for a snapshot since the last invitation.
    pub is_snapshot_requested: bool,
    /// For how many consecutive ticks it has been current.
    pub current_tick_count: u64,
    /// For how many consecutive ticks it has been silent.
    pub silent_tick_count: u64,
}

impl<T> Leadership<T> {
    pub fn new(term: u64, commit_index: u64) -> Self {
        Self {
            term,
            is_started: false,
            membership_barrier_index: 0,
            next_transfer_tick: 0,
            proposals: Proposals {
                builder: EntryBuilder::default(),
                open_count: 0,
                sealed: VecDeque::new(),
                urgent_builder: EntryBuilder::default(),
                urgent_tokens: Vec::new(),
                appended_count: 0,
                tokens: VecDeque::new(),
                command_count: 0,
            },
            confirmations: Confirmations {
                waiting: Vec::new(),
                round: 0,
                is_paused: false,
                in_flight: Vec::new(),
                ownership_ticket: OwnershipTicket::default(),
                confirmed: VecDeque::new(),
            },
            followers: BTreeMap::new(),
            commit_history: VecDeque::from([commit_index]),
            apply_wait: None,
        }
    }

    /// Returns whether the followers have long since committed an entry that the leader has not synced.
    pub fn is_disk_stalled(&self, persisted_index: u64) -> bool {
        self.commit_history.len() == CURRENT_LAG_TICKS && persisted_index < self.get_current_index()
    }

    /// Returns whether the entry after `applied_index` has long waited for a disk or a majority.
    pub fn detect_apply_stall(&mut self, tick: u64, applied_index: u64, last_index: u64) -> bool {
        self.apply_wait.take_if(|(index, _)| *index != applied_index);
        applied_index < last_index && {
            let (_, start_tick) = *self.apply_wait.get_or_insert((applied_index, tick));
            tick - start_tick >= CURRENT_LAG_TICKS as u64
        }
    }

    /// Returns the urgent commands, and the sealed entries that every follower allows.
    pub fn take_allowed_entries(&mut self) -> Vec<Bytes> {
        let mut entries = Vec::from_iter(self.proposals.take_urgent_entry());
        while self.followers.values().all(|follower| follower.lag_limit.allows_entry())
            && let Some((entry, command_count)) = self.proposals.sealed.pop_front()
        {
            self.proposals.appended_count += command_count;
            let followers = self.followers.values_mut();
            followers.for_each(|follower| follower.lag_limit.record_entry(entry.len()));
            entries.push(entry);
        }
        entries
    }

    pub fn record_commit_index(&mut self, commit_index: u64) {
        if self.commit_history.len() == CURRENT_LAG_TICKS {
            self.commit_history.pop_front();
        }
        self.commit_history.push_back(commit_index);
    }

    /// Returns the index that a current follower has.
    pub fn get_current_index(&self) -> u64 {
        self.commit_history[0]
    }

    /// Returns the commit index of one tick ago.
    pub fn get_recent_commit_index(&self) -> u64 {
        self.commit_history[self.commit_history.len().saturating_sub(2)]
    }
}

/// The commands that are proposed and not yet applied, in order.
pub(crate) struct Proposals<T> {
    builder: EntryBuilder,
    /// The number of commands in `builder`.
    open_count: usize,
    /// Complete entries that are not yet in the log, each with the number of its commands.
    sealed: VecDeque<(Bytes, usize)>,
    /// The commands that enter the log before `sealed`, and their tokens.
    urgent_builder: EntryBuilder,
    urgent_tokens: Vec<(T, u64)>,
    /// How many of `tokens` belong to entries in the log.
    appended_count: usize,
    /// The token and the encoded length of each command.
    tokens: VecDeque<(T, u64)>,
    /// Counts the applied commands too.
    pub command_count: u64,
}

impl<T> Proposals<T> {
    /// Returns the encoded length of `command`.
    pub fn push_command(&mut self, command: &impl Serialize, token: T, target_bytes: usize) -> u64 {
        let length = self.builder.push_command(command) as u64;
        self.tokens.push_back((token, length));
        self.command_count += 1;
        self.open_count += 1;
        if self.builder.get_length() >= target_bytes {
            self.seal_entry();
        }
        length
    }

    /// Like [`Self::push_command`], but `command` precedes the others that are not yet in the log.
    pub fn push_urgent_command(&mut self, command: &impl Serialize, token: T) -> u64 {
        let length = self.urgent_builder.push_command(command) as u64;
        self.urgent_tokens.push((token, length));
        self.command_count += 1;
        length
    }

    fn take_urgent_entry(&mut self) -> Option<Bytes> {
        for token in self.urgent_tokens.drain(..) {
            self.tokens.insert(self.appended_count, token);
            self.appended_count += 1;
        }
        (!self.urgent_builder.is_empty()).then(|| self.urgent_builder.take_data())
    }

    /// Completes the entry that is accumulating, if it has a command.
    pub fn seal_entry(&mut self) {
        if !self.builder.is_empty() {
            self.sealed.push_back((self.builder.take_data(), std::mem::take(&mut self.open_count)));
        }
    }

    pub fn has_sealed_entry(&self) -> bool {
        !self.sealed.is_empty()
    }

    /// Returns the token and the encoded length of the oldest command.
    pub fn pop_token(&mut self) -> Option<(T, u64)> {
        self.tokens.pop_front().inspect(|_| self.appended_count -= 1)
    }

    pub fn sum_lengths(&self) -> u64 {
        self.tokens.iter().chain(&self.urgent_tokens).map(|(_, length)| length).sum()
    }
}

/// Requests to confirm the leadership. One round is in flight, and later requests share the next:
/// a round proves nothing for a request that was made after it began.
pub(crate) struct Confirmations<T> {
    /// No round starts while this is set.
    pub is_paused: bool,
    waiting: Vec<T>,
    /// The context of the latest round. It is unique within the term, so no duplicated response
    /// counts for a later round.
    round: u64,
    in_flight: Vec<T>,
    /// The check of the fence that was requested when the latest round began.
    ownership_ticket: OwnershipTicket,
    /// The requests that wait until an index is applied and a check has passed.
    confirmed: VecDeque<(u64, OwnershipTicket, Vec<T>)>,
}

impl<T> Confirmations<T> {
    pub fn push_request(&mut self, token: T) {
        self.waiting.push(token);
    }

    pub fn is_in_flight(&self) -> bool {
        !self.in_flight.is_empty()
    }

    pub fn can_start_round(&self) -> bool {
        !self.is_paused && self.in_flight.is_empty() && !self.waiting.is_empty()
    }

    /// Returns the context of the round.
    pub fn start_round(&mut self, ownership_ticket: OwnershipTicket) -> Vec<u8> {
        self.ownership_ticket = ownership_ticket;
        self.round += 1;
        self.in_flight = std::mem::take(&mut self.waiting);
        self.round.to_le_bytes().to_vec()
    }

    pub fn finish_round(&mut self, context: &[u8], commit_index: u64) {
        if context == self.round.to_le_bytes() {
            let tokens = std::mem::take(&mut self.in_flight);
            self.confirmed.push_back((commit_index, self.ownership_ticket, tokens));
        }
    }

    /// Returns the requests of the oldest round that `applied_index` and `passed_ticket` satisfy.
    pub fn pop_confirmed(
        &mut self,
        applied_index: u64,
        passed_ticket: OwnershipTicket,
    ) -> Option<Vec<T>> {
        let (.., tokens) = (self.confirmed).pop_front_if(|(index, ticket, _)| {
            *index <= applied_index && *ticket <= passed_ticket
        })?;
        Some(tokens)
    }
}
