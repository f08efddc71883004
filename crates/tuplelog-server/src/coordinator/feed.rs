//! Carries the control feed to the shards that this server leads.

use std::collections::BTreeMap;
use std::time::Instant;

use tuplelog_protocol::cluster::ClusterHistory;
use tuplelog_protocol::control::{ControlResponse, FeedUpdate};
use tuplelog_protocol::ids::{FeedVersion, ShardId};
use tuplelog_protocol::message::{RelayRequest, RequestId, Response};
use tuplelog_router::Router;
use tuplelog_service::Backlog;

/// An update with this many rows may be one page of several, so the next pull does not wait.
const LARGE_UPDATE_ROW_COUNT: usize = 1024;

#[derive(Debug)]
struct Subscriber {
    cursor: FeedVersion,
    /// The unanswered `ApplyFeed`, and the cursor after it.
    pending_update: Option<(RequestId, FeedVersion)>,
}

/// Pulls the feed once for all shards, from the lowest cursor among them.
#[derive(Debug, Default)]
pub(super) struct FeedRelay {
    subscribers: BTreeMap<ShardId, Subscriber>,
    pending_pull: Option<RequestId>,
    may_have_next_page: bool,
    /// The history of this server. The feed of another one would delete its spaces and logs.
    pub history: ClusterHistory,
}

impl FeedRelay {
    /// Adopts the current set of led shards, and pulls the feed for them.
    pub fn handle_backlogs(
        &mut self,
        now: Instant,
        router: &mut Router,
        backlogs: &BTreeMap<ShardId, Backlog>,
    ) {
        let departed = self.subscribers.extract_if(.., |shard, _| !backlogs.contains_key(shard));
        departed
            .filter_map(|(_, subscriber)| subscriber.pending_update)
            .for_each(|(id, _)| router.cancel(id));
        for (&shard, backlog) in backlogs {
            let cursor = backlog.feed_cursor;
            let subscriber = self
                .subscribers
                .entry(shard)
                .or_insert(Subscriber { cursor, pending_update: None });
            subscriber.cursor = subscriber.cursor.max(cursor);
        }
        self.pull_feed(now, router);
    }

    pub fn is_waiting_for(&self, id: RequestId) -> bool {
        self.pending_pull == Some(id)
            || self.subscribers.values().any(|subscriber| {
                subscriber.pending_update.is_some_and(|(pending, _)| pending == id)
            })
    }

    /// Handles the answer to a request of this relay; `None` is a refusal.
    pub fn handle_response(
        &mut self,
        now: Instant,
        router: &mut Router,
        id: RequestId,
        response: Option<Response>,
    ) {
        if self.pending_pull.take_if(|pending| *pending == id).is_some() {
            if let Some(Response::Control(response)) = response
                && let ControlResponse::Feed(update) = *response
            {
                self.distribute_update(now, router, &update);
            }
            return;
        }
        for subscriber in self.subscribers.values_mut() {
            let finished_update = subscriber.pending_update.take_if(|(pending, _)| *pending == id);
            if let (Some((_, cursor)), Some(Response::Done)) = (finished_update, &response) {
                subscriber.cursor = subscriber.cursor.max(cursor);
            }
        }
        if self.may_have_next_page
            && self.subscribers.values().all(|subscriber| subscriber.pending_update.is_none())
        {
            self.pull_feed(now, router);
        }
    }

    fn pull_feed(&mut self, now: Instant, router: &mut Router) {
        let idle_subscribers =
            self.subscribers.values().filter(|subscriber| subscriber.pending_update.is_none());
        let lowest_cursor = idle_subscribers.map(|subscriber| subscriber.cursor).min();
        if let (None, Some(after)) = (self.pending_pull, lowest_cursor) {
            self.pending_pull = Some(router.send(
                now,
                ShardId::CONTROL,
                RelayRequest::GetFeed(after).with_history(&self.history),
            ));
        }
    }

    fn distribute_update(&mut self, now: Instant, router: &mut Router, update: &FeedUpdate) {
        self.may_have_next_page =
            update.checkpoints.len() + update.finished.len() >= LARGE_UPDATE_ROW_COUNT;
        for (&shard, subscriber) in &mut self.subscribers {
            if subscriber.pending_update.is_none()
                && (update.from..update.to).contains(&subscriber.cursor)
            {
                let id = router.send(
                    now,
                    shard,
                    RelayRequest::ApplyFeed(update.clone()).with_history(&self.history),
                );
                subscriber.pending_update = Some((id, update.to));
            }
        }
    }
}
