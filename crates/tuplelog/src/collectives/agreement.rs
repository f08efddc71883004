//! Lets the members of an elastic group agree on one value, although any of them may end at any moment.
//!
//! Each member puts a vote. The *coordinator* is the first member that has not ended. It reads each vote,
//! or learns that its sender has ended without one. Then it takes the votes and puts a decision for each
//! voter. All these tuples have one routing key, so that call is one log record: either every voter has the
//! decision, or the votes are still there for the next coordinator. A member follows that one only after
//! its take from the previous one has timed out, which is final. So a round has exactly one decision.
//!
//! As with other collectives, the queues are FIFO, and no checkpoint has to hold a counter. The calls enter
//! the hash chain of the log, so they must not change.

use std::collections::BTreeMap;
use std::sync::Arc;

use tuplelog_protocol::call::Access;
use tuplelog_session::{COLLECTIVE_TAG, Call, Senders};

use super::message::{FIELD_COUNT, PADDING};
use crate::calls::{expect_tuple, expect_tuples};
use crate::{ANY, AsyncProcess, Error, Result, Template, Tuple, Value, template, tuple};

/// What a tuple of a round is.
#[derive(Clone, Copy)]
pub(super) enum Kind {
    Vote,
    Decision,
    /// A process that is no member asks to become one.
    Admission,
    /// The members, once they differ from the submitted ones.
    Members,
}

/// Where the rounds of one list of members, or all updates of one group, have their tuples.
pub(super) struct Channel {
    /// The name of the elastic group.
    pub group: String,
    pub routing_key: String,
    pub own_rank: u32,
}

/// The role of a member in a round.
pub(super) enum Role {
    /// It has received this decision.
    Follower(Value),
    /// It has read these votes, by rank, and must decide. The other members have ended.
    Coordinator(BTreeMap<u32, Value>),
}

impl Channel {
    /// The tuple has the field types of a message, so no wildcard takes it.
    pub fn create_tuple(&self, kind: Kind, rank: u32, value: Value) -> Tuple {
        let mut tuple = tuple![COLLECTIVE_TAG, &*self.routing_key, kind as i64, rank, "", 0, value];
        tuple.0.resize(FIELD_COUNT, PADDING);
        tuple
    }

    /// Without a `rank`, the template matches those of all.
    pub fn create_template(&self, kind: Kind, rank: Option<u32>) -> Template {
        let mut template = template![COLLECTIVE_TAG, &*self.routing_key, kind as i64];
        template.0.extend(rank.map(|rank| crate::Pattern::Equal(rank.into())));
        template.0.resize(FIELD_COUNT, ANY);
        template
    }

    fn create_senders(&self, ranks: impl Into<Arc<[u32]>>) -> Senders {
        Senders { group: self.group.clone(), ranks: ranks.into() }
    }
}

impl AsyncProcess {
    /// Returns the rank and the value of a tuple of a channel.
    pub(super) fn open_tuple(&mut self, tuple: Tuple) -> Result<(u32, Value)> {
        match &tuple.0[3..] {
            [Value::Int(rank), _, _, value, ..] => Ok((*rank as u32, value.clone())),
            _ => Err(self.report_malformed(&tuple)),
        }
    }

    pub(super) fn report_malformed(&mut self, contents: &impl std::fmt::Display) -> Error {
        let cause = format!("{contents} is malformed; the tag {COLLECTIVE_TAG:?} is reserved");
        self.report_failure(Error::InvalidResponse(cause))
    }

    /// Puts the `vote` of this process, which is one of `ranks`.
    pub(super) async fn submit_vote(
        &mut self,
        channel: &Channel,
        ranks: &[u32],
        vote: Value,
    ) -> Result<Role> {
        self.put_message(channel.create_tuple(Kind::Vote, channel.own_rank, vote)).await?;
        let predecessor_count = ranks.iter().take_while(|&&rank| rank != channel.own_rank).count();
        Ok(match self.take_decision(channel, &ranks[..predecessor_count]).await? {
            Some(decision) => Role::Follower(decision),
            None => Role::Coordinator(self.read_votes(channel, ranks).await?),
        })
    }

    pub(super) async fn put_message(&mut self, tuple: Tuple) -> Result<()> {
        let call = Call::PutAndTakeEach(vec![tuple], Vec::new());
        self.run_session_call(call, expect_tuples).await.map(drop)
    }

    /// Returns the match of `template` if there is one, without waiting.
    pub(super) async fn poll_message(
        &mut self,
        template: Template,
        access: Access,
    ) -> Result<Option<Value>> {
        let tuple = match access {
            Access::Take => {
                let call = Call::TryTakeMany { template, max_count: 1 };
                self.run_session_call(call, expect_tuples).await?.pop()
            }
            Access::Read => {
                let call = Call::Read { template, timeout: Some(std::time::Duration::ZERO) };
                self.run_session_call(call, expect_tuple).await?
            }
        };
        tuple.map(|tuple| Ok(self.open_tuple(tuple)?.1)).transpose()
    }

    /// Returns `None` if all of `coordinators` have ended without a decision for this process.
    pub(super) async fn take_decision(
        &mut self,
        channel: &Channel,
        coordinators: &[u32],
    ) -> Result<Option<Value>> {
        for &rank in coordinators {
            let templates = vec![channel.create_template(Kind::Decision, Some(channel.own_rank))];
            let senders = channel.create_senders([rank]);
            let call = Call::MatchFrom { senders, templates, access: Access::Take };
            if let Some(tuple) = self.run_session_call(call, expect_tuples).await?.pop() {
                return Ok(Some(self.open_tuple(tuple)?.1));
            }
        }
        Ok(None)
    }

    /// One call reads all votes, unless a member has ended. Then each missing vote needs a call of its own.
    async fn read_votes(
        &mut self,
        channel: &Channel,
        ranks: &[u32],
    ) -> Result<BTreeMap<u32, Value>> {
        let mut votes = self.read_votes_from(channel, ranks).await?;
        for &rank in ranks {
            if !votes.contains_key(&rank) {
                votes.extend(self.read_votes_from(channel, &[rank]).await?);
            }
            if !votes.contains_key(&rank) {
                // It may have ended between its last vote and the take of that decision.
                let decision = channel.create_template(Kind::Decision, Some(rank));
                self.poll_message(decision, Access::Take).await?;
            }
        }
        Ok(votes)
    }

    async fn read_votes_from(
        &mut self,
        channel: &Channel,
        ranks: &[u32],
    ) -> Result<BTreeMap<u32, Value>> {
        let create_template = |&rank: &u32| channel.create_template(Kind::Vote, Some(rank));
        let templates = ranks.iter().map(create_template).collect();
        let senders = channel.create_senders(ranks);
        let call = Call::MatchFrom { senders, templates, access: Access::Read };
        let votes = self.run_session_call(call, expect_tuples).await?;
        votes.into_iter().map(|tuple| self.open_tuple(tuple)).collect()
    }

    /// Takes each of `requests`, which the coordinator has read, and answers it with `decision`. The same
    /// log record puts and takes what `change` lists.
    pub(super) async fn publish_decision(
        &mut self,
        channel: &Channel,
        requests: Vec<(Kind, u32)>,
        decision: &Value,
        change: (Vec<Tuple>, Vec<Template>),
    ) -> Result<()> {
        let (mut tuples, mut templates) = change;
        for (kind, rank) in requests {
            templates.push(channel.create_template(kind, Some(rank)));
            if rank != channel.own_rank {
                tuples.push(channel.create_tuple(Kind::Decision, rank, decision.clone()));
            }
        }
        assert!(tuples.len() + templates.len() <= crate::limits::MAX_CALL_PART_COUNT);
        let call = Call::PutAndTakeEach(tuples, templates);
        self.run_session_call(call, expect_tuples).await.map(drop)
    }
}
