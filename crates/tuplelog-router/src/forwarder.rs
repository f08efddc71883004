//! The side of forwarding that runs on a server: it passes requests on to their leaders in batches.
//!
//! It never retries. A client whose forwarded call is lost sends it again. The connection to the leader
//! outlives the clients, so the forwarder withdraws each blocked call whose reply it can no longer deliver.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Instant;

use tuplelog_protocol::ids::{ProcessId, ShardId, StoreId};
use tuplelog_protocol::message::{
    Channel, ClientMessage, ClientMessageBody, ForwardedRequest, Refusal, Request, RequestId,
    Response, ServerMessage,
};

use crate::config::RouterConfig;
use crate::endpoint::{Endpoint, Transmit};
use crate::router::fan_out::{count_groups, get_group};

/// The answer of a leader to a forwarded call.
#[derive(Debug)]
pub struct ForwardedReply<T> {
    /// What was passed to [`Forwarder::forward_request`].
    pub token: T,
    /// The answer.
    pub result: Result<Response, Refusal>,
}

#[derive(Debug)]
struct Entry<T> {
    token: T,
    created_at: Instant,
    /// Alive until a connection has taken the message or dropped it.
    message: Weak<ClientMessage>,
    /// The leader, the shard and the process of a call that may block.
    waiter: Option<(StoreId, ShardId, ProcessId)>,
}

impl<T> Entry<T> {
    /// Returns the message that withdraws the call with the request id `number`, if it may block.
    fn into_withdrawal(self, number: u64) -> Option<Transmit> {
        let (store, shard, process) = self.waiter?;
        let body = ClientMessageBody::Shard(shard, Request::WithdrawCall(process));
        let message = Arc::new(ClientMessage { id: RequestId(number), body });
        Some(Transmit { store, channel: Channel::Interactive, message })
    }
}

/// Forwards calls, and pairs their replies with tokens of type `T`. A token lives as long as its
/// call occupies memory here, so it can hold a share of a budget.
#[derive(Debug)]
pub struct Forwarder<T> {
    config: RouterConfig,
    /// The calls from `first_number` on; `None` once answered.
    entries: VecDeque<Option<Entry<T>>>,
    first_number: u64,
    batch: VecDeque<Transmit>,
    next_batch_at: Instant,
    next_expiry_check_at: Instant,
    next_connection_check_at: Instant,
    expected_stores: Vec<StoreId>,
    transmits: VecDeque<Transmit>,
    replies: VecDeque<ForwardedReply<T>>,
}

impl<T> Forwarder<T> {
    /// Creates a forwarder. `first_number` must differ widely from the request ids of any other
    /// sender whose replies can reach this one.
    pub fn new(now: Instant, first_number: u64) -> Self {
        Self {
            config: RouterConfig::default(),
            entries: VecDeque::new(),
            first_number,
            batch: VecDeque::new(),
            next_batch_at: now,
            next_expiry_check_at: now,
            next_connection_check_at: now,
            expected_stores: Vec::new(),
            transmits: VecDeque::new(),
            replies: VecDeque::new(),
        }
    }

    /// Adds `request` to the next batch.
    pub fn forward_request(&mut self, now: Instant, request: ForwardedRequest, token: T) {
        let ForwardedRequest { leader, shard, request } = request;
        let number = self.first_number + self.entries.len() as u64;
        let blocking_call = request.get_call().filter(|call| call.operation.may_block());
        let waiter = blocking_call.map(|call| (leader, shard, call.header.process));
        let body = ClientMessageBody::Shard(shard, request.into());
        let message = Arc::new(ClientMessage { id: RequestId(number), body });
        let entry = Entry { token, created_at: now, message: Arc::downgrade(&message), waiter };
        self.entries.push_back(Some(entry));
        self.batch.push_back(Transmit { store: leader, channel: Channel::Interactive, message });
    }

    /// Connects to the servers whose fences `own_store` would relay, so that a recovery waits for no handshake
    /// between servers. It does nothing within `suspicion_duration` of the last time.
    pub fn connect_group(
        &mut self,
        now: Instant,
        own_store: StoreId,
        list_stores: impl FnOnce() -> Vec<StoreId>,
    ) {
        if now < self.next_connection_check_at {
            return;
        }
        self.next_connection_check_at = now + self.config.suspicion_duration;
        let mut stores = list_stores();
        // Clients count only the leaders, so their groups may be twice as large.
        let group_count = count_groups(&self.config, stores.len() / 2);
        let own_group = get_group(own_store, group_count);
        stores.retain(|&store| store != own_store && get_group(store, group_count) == own_group);
        self.expected_stores = stores;
    }

    /// Withdraws the unanswered calls that may block and whose token `is_selected`.
    pub fn withdraw_calls(&mut self, is_selected: impl Fn(&T) -> bool) {
        for (slot, number) in self.entries.iter_mut().zip(self.first_number..) {
            let entry = slot.take_if(|entry| entry.waiter.is_some() && is_selected(&entry.token));
            self.batch.extend(entry.and_then(|entry| entry.into_withdrawal(number)));
        }
    }

    /// Returns the next reply to pass to a client.
    pub fn poll_reply(&mut self) -> Option<ForwardedReply<T>> {
        self.replies.pop_front()
    }

    fn remove_finished_entries(&mut self, now: Instant) {
        let is_expired = |entry: &Entry<T>| {
            now - entry.created_at >= self.config.forward_expiry_time
                && entry.message.strong_count() == 0
        };
        while let Some(entry) =
            self.entries.pop_front_if(|entry| entry.as_ref().is_none_or(is_expired))
        {
            self.batch.extend(entry.and_then(|entry| entry.into_withdrawal(self.first_number)));
            self.first_number += 1;
        }
    }
}

impl<T> Endpoint for Forwarder<T> {
    fn handle_servers(&mut self, _: Instant, _: Vec<StoreId>) {}

    fn handle_message(&mut self, now: Instant, _: StoreId, message: ServerMessage) {
        if let ServerMessage::Reply { id, result, .. } = message
            && let Some(index) = id.0.checked_sub(self.first_number)
            && let Some(entry) = self.entries.get_mut(index as usize).and_then(Option::take)
        {
            self.replies.push_back(ForwardedReply { token: entry.token, result });
            self.remove_finished_entries(now);
        }
    }

    fn handle_disconnect(&mut self, _: Instant, _: StoreId, _: Channel) {}

    fn handle_timeout(&mut self, now: Instant) {
        if self.next_batch_at <= now && !self.batch.is_empty() {
            self.transmits.append(&mut self.batch);
            self.next_batch_at = now + self.config.forward_batch_interval;
        }
        self.remove_finished_entries(now);
        self.next_expiry_check_at = now + self.config.forward_expiry_interval;
    }

    fn poll_timeout(&self) -> Option<Instant> {
        if !self.batch.is_empty() {
            return Some(self.next_batch_at);
        }
        (!self.entries.is_empty()).then_some(self.next_expiry_check_at)
    }

    fn poll_transmit(&mut self) -> Option<Transmit> {
        self.transmits.pop_front()
    }

    fn poll_expected_connection(&mut self) -> Option<(StoreId, Channel)> {
        Some((self.expected_stores.pop()?, Channel::Interactive))
    }
}
