//! The calls that depend on the membership of an elastic group. All are built from logged takes, reads and
//! records, so a replay and a branch repeat them like any other call.
//!
//! A collective of such members is an *attempt*, whose waits time out when one of them has ended, and then
//! an [agreement](super::agreement) on whether every member has its result.

use serde::{Deserialize, Serialize};
use tuplelog_protocol::call::Access;
use tuplelog_protocol::codec;
use tuplelog_protocol::ensemble::{ADMISSION_GROUP, EnsemblePosition, split_member_name};
use tuplelog_protocol::ids::{Digest, GroupId};
use tuplelog_protocol::limits::{MAX_CALL_PART_COUNT, MAX_ELASTIC_RANK_COUNT};
use tuplelog_protocol::tuple::validate_name;
use tuplelog_session::{Call, CallOutput, Senders, Session};

use super::agreement::{Channel, Kind, Role};
use super::message::Envelope;
use super::{BoundGroup, MEMBERS_PER_LEADER, NO_VALUE, TupleSpace, Version, decode_value};
use crate::async_process::Identity;
use crate::calls::expect_tuples;
use crate::transfers::match_reader::MatchWait;
use crate::{ANY, ArgumentError, AsyncProcess, Error, Result, Template, Tuple, Value};

/// The most messages that one call removes after a failed attempt.
const MAX_DISCARD_COUNT: u64 = 256;

// A decision is one call, which takes and puts a tuple for each rank and replaces the list.
const _: () = assert!(2 * (MAX_ELASTIC_RANK_COUNT as usize + 1) <= MAX_CALL_PART_COUNT);

/// A collective of members of an elastic group, until they have agreed on its outcome.
pub(crate) struct ElasticAttempt {
    /// Takes the place of the id of a formed group. Each list has its own, so no formation is needed.
    pub id: GroupId,
    senders: Senders,
    group: BoundGroup,
    version: Version,
}

/// The list of a collective, as the record of its abort stores it.
#[derive(Serialize, Deserialize)]
pub(super) struct ElasticGroup {
    pub name: String,
    id: GroupId,
    ranks: Vec<u32>,
}

impl ElasticAttempt {
    fn describe_group(&self) -> ElasticGroup {
        ElasticGroup {
            name: self.group.name().into(),
            id: self.id,
            ranks: self.senders.ranks.to_vec(),
        }
    }

    /// Returns `None` unless `process` is a member of an elastic group.
    pub(super) fn new(process: &Identity, group: &BoundGroup, version: Version) -> Option<Self> {
        let (position, ranks) = process.ensemble.as_ref().zip(group.elastic_ranks.clone())?;
        let members_digest = group.members.as_ref()?.digest;
        let digest = Digest::compute(&codec::encode(&(position.id, members_digest)));
        Some(Self {
            id: GroupId(u128::from_le_bytes(digest.0) as u64),
            senders: Senders { group: position.group.clone(), ranks },
            group: group.clone(),
            version,
        })
    }

    fn build_error(&self) -> Error {
        Error::MembershipChanged { group: self.group.name().into() }
    }

    /// Lists a template for the messages of each routing key of the collective.
    fn list_message_templates(&self) -> Vec<Template> {
        let mut envelope = Envelope::new(self.group.clone(), self.version, "");
        envelope.group_id = Some(self.id);
        let create_template = |recipient| {
            let mut template = envelope.create_template(recipient, 0);
            template.0[2..].fill(ANY);
            template
        };
        (0..self.group.size()).step_by(MEMBERS_PER_LEADER as usize).map(create_template).collect()
    }
}

fn parse_sender(sender: &str) -> Result<Senders> {
    let (group, rank) = split_member_name(sender).ok_or_else(|| {
        ArgumentError::Other(format!("sender is {sender:?}; it must have the form GROUP-RANK"))
    })?;
    validate_name(group)?;
    Ok(Senders { group: group.into(), ranks: [rank].into() })
}

impl AsyncProcess {
    /// For the command: a `take_file` or a `read_file` that waits as `take_from` does.
    #[doc(hidden)]
    pub async fn match_file_from(
        &mut self,
        sender: &str,
        template: &Template,
        access: Access,
        path: std::path::PathBuf,
    ) -> Result<Option<Tuple>> {
        self.download_file(template, access, path, MatchWait::Senders(parse_sender(sender)?)).await
    }

    /// Does a `take_from` or a `read_from`.
    pub(crate) async fn match_from(
        &mut self,
        sender: &str,
        template: &Template,
        access: Access,
    ) -> Result<Option<Tuple>> {
        let senders = parse_sender(sender)?;
        let call = Call::MatchFrom { senders, templates: vec![template.clone()], access };
        Ok(self.run_call(call, expect_tuples).await?.pop())
    }

    pub(crate) async fn record_active_ranks(&mut self, group: &str) -> Result<Vec<u32>> {
        let expect_value =
            |output| if let CallOutput::Value(it) = output { Some(it) } else { None };
        let value = self.run_call(Call::ListMembers(group.into()), expect_value).await?;
        self.decode_ranks(&value)
    }

    fn decode_ranks(&mut self, value: &Value) -> Result<Vec<u32>> {
        decode_value(value).map_err(|_| self.report_malformed(value))
    }

    /// Returns a match for each of `templates`, or gives up the attempt.
    pub(super) async fn match_in_attempt(
        &mut self,
        templates: Vec<Template>,
        access: Access,
    ) -> Result<Vec<Tuple>> {
        let attempt = self.elastic_attempt.as_ref().expect("the collective is elastic");
        let (senders, error, count) =
            (attempt.senders.clone(), attempt.build_error(), templates.len());
        let call = Call::MatchFrom { senders, templates, access };
        let tuples = self.run_session_call(call, expect_tuples).await?;
        if tuples.len() == count { Ok(tuples) } else { Err(error) }
    }

    /// Returns the `result` of a collective. In an elastic group, some members may have completed their
    /// attempts while others gave up, so a result stands only if every member has voted for it.
    pub(crate) async fn conclude_collective<T>(&mut self, result: Result<T>) -> Result<T> {
        match (self.elastic_attempt.take(), &result) {
            (Some(attempt), Ok(_) | Err(Error::MembershipChanged { .. })) => {
                // The box keeps the future of every other collective small.
                let is_complete = Box::pin(self.agree_on_attempt(&attempt, result.is_ok())).await?;
                if is_complete { result } else { Err(attempt.build_error()) }
            }
            _ => result,
        }
    }

    /// Returns the group of an `attempt` that has found a mismatch, once every member is known to have found it.
    pub(super) async fn agree_on_abort(&mut self, attempt: ElasticAttempt) -> Result<ElasticGroup> {
        let is_complete = self.agree_on_attempt(&attempt, true).await?;
        if is_complete { Ok(attempt.describe_group()) } else { Err(attempt.build_error()) }
    }

    /// Waits until every member of `group` has logged its abort or has ended, and returns the highest
    /// `resume_count` of those that have logged it.
    pub(super) async fn confirm_elastic_abort(
        &mut self,
        group: &ElasticGroup,
        resume_count: Option<u64>,
    ) -> Result<Option<u64>> {
        let get_count =
            |value: &Value| if let Value::Int(count) = *value { Some(count) } else { None };
        let (channel, vote) = (self.create_vote_channel(group), resume_count.map(u64::cast_signed));
        let count = match self
            .submit_vote(&channel, &group.ranks, vote.map_or(NO_VALUE, Value::Int))
            .await?
        {
            Role::Follower(decision) => get_count(&decision),
            Role::Coordinator(votes) => {
                let count = votes.values().filter_map(get_count).max();
                let requests = votes.into_keys().map(|rank| (Kind::Vote, rank)).collect();
                let decision = count.map_or(NO_VALUE, Value::Int);
                self.publish_decision(&channel, requests, &decision, Default::default()).await?;
                count
            }
        };
        Ok(count.map(|count| count as u64))
    }

    fn create_vote_channel(&self, ElasticGroup { name, id, .. }: &ElasticGroup) -> Channel {
        let position = self.identity.ensemble.as_ref().expect("only a member votes");
        let routing_key = format!("{name}/votes/group-{id}");
        Channel { group: position.group.clone(), routing_key, own_rank: position.rank }
    }

    async fn agree_on_attempt(
        &mut self,
        attempt: &ElasticAttempt,
        has_result: bool,
    ) -> Result<bool> {
        let (channel, ranks) =
            (self.create_vote_channel(&attempt.describe_group()), &attempt.senders.ranks);
        let votes = match self.submit_vote(&channel, ranks, has_result.into()).await? {
            Role::Follower(decision) => return Ok(decision == Value::Bool(true)),
            Role::Coordinator(votes) => votes,
        };
        let is_complete =
            votes.len() == ranks.len() && votes.values().all(|vote| *vote == Value::Bool(true));
        // Every survivor has left the attempt, and none starts another before the decision.
        for template in attempt.list_message_templates().into_iter().filter(|_| !is_complete) {
            let call = Call::TryTakeMany { template, max_count: MAX_DISCARD_COUNT };
            while !self.run_session_call(call.clone(), expect_tuples).await?.is_empty() {}
        }
        let requests = votes.into_keys().map(|rank| (Kind::Vote, rank)).collect();
        self.publish_decision(&channel, requests, &is_complete.into(), Default::default()).await?;
        Ok(is_complete)
    }

    /// Does an `update_members`.
    pub(crate) async fn agree_on_members(&mut self) -> Result<Vec<u32>> {
        let position = self.check_updater()?;
        let (rank, is_added) = (position.rank, position.rank >= position.initial_count);
        let ranks = self.decide_members(position).await?;
        // A join is no call of the log, and a log of release 0.8.0 continues without it.
        if is_added && ranks.contains(&rank) && !self.inspect_session(Session::is_replaying) {
            let name = &self.identity.name;
            let group = BoundGroup::new(ADMISSION_GROUP, std::slice::from_ref(name), name, 0)?;
            self.run_session_call(Call::JoinGroup(group.spec, group.members), Some).await?;
        }
        Ok(ranks)
    }

    /// The list changes only in the call that publishes a decision.
    async fn decide_members(&mut self, position: EnsemblePosition) -> Result<Vec<u32>> {
        let EnsemblePosition { group, id, rank, initial_count } = position;
        self.begin_attempt().await?;
        let routing_key = format!("{group}/members/group-{id}");
        let channel = Channel { group, routing_key, own_rank: rank };
        let stored_ranks = self.read_members(&channel).await?;
        let ranks = stored_ranks.clone().unwrap_or_else(|| (0..initial_count).collect());
        if !ranks.contains(&rank) {
            return self.request_admission(&channel, ranks).await;
        }
        let votes = match self.submit_vote(&channel, &ranks, NO_VALUE).await? {
            Role::Follower(decision) => return self.decode_ranks(&decision),
            Role::Coordinator(votes) => votes,
        };
        let mut requests = Vec::from_iter(votes.into_keys().map(|rank| (Kind::Vote, rank)));
        let template = channel.create_template(Kind::Admission, None);
        let call = Call::ReadAll { template, max_count: None };
        for tuple in self.run_session_call(call, expect_tuples).await? {
            requests.push((Kind::Admission, self.open_tuple(tuple)?.0));
        }
        // This follows the reads, so it knows of every process that has made a request.
        let mut new_ranks = self.record_active_ranks(&channel.group).await?;
        new_ranks.retain(|rank| requests.iter().any(|(_, requester)| requester == rank));
        let decision = Value::Bytes(codec::encode(&new_ranks));
        let (mut tuples, mut templates) = (Vec::new(), Vec::new());
        if new_ranks != ranks {
            // The take gets the older of the two lists.
            tuples.push(channel.create_tuple(Kind::Members, 0, decision.clone()));
            templates.extend(stored_ranks.map(|_| channel.create_template(Kind::Members, None)));
        }
        self.publish_decision(&channel, requests, &decision, (tuples, templates)).await?;
        Ok(new_ranks)
    }

    fn check_updater(&self) -> Result<EnsemblePosition, ArgumentError> {
        let Identity { name, ensemble, stream_index, .. } = &self.identity;
        match (ensemble, stream_index) {
            (Some(position), 0) => Ok(position.clone()),
            (Some(_), _) => Err(ArgumentError::Other(format!(
                "stream {stream_index} called `update_members`; only stream 0 may, and the program \
                 must send the answer to the other streams"
            ))),
            (None, _) => Err(ArgumentError::Other(format!(
                "process {name:?} is no member of an elastic group, which a job declares with \
                 min_count; other processes follow one with `list_members`"
            ))),
        }
    }

    async fn read_members(&mut self, channel: &Channel) -> Result<Option<Vec<u32>>> {
        let value =
            self.poll_message(channel.create_template(Kind::Members, None), Access::Read).await?;
        value.map(|value| self.decode_ranks(&value)).transpose()
    }

    /// Waits for the next update of the members `ranks`. Returns no ranks if all members end without one.
    async fn request_admission(
        &mut self,
        channel: &Channel,
        mut ranks: Vec<u32>,
    ) -> Result<Vec<u32>> {
        let own_rank = channel.own_rank;
        self.put_message(channel.create_tuple(Kind::Admission, own_rank, NO_VALUE)).await?;
        loop {
            if let Some(decision) = self.take_decision(channel, &ranks).await? {
                return self.decode_ranks(&decision);
            }
            // An update that preceded the request may have admitted others, which now decide.
            match self.read_members(channel).await? {
                Some(new_ranks) if new_ranks != ranks => ranks = new_ranks,
                _ => break,
            }
        }
        // A decision that has left no members has no coordinator to wait for.
        self.poll_message(channel.create_template(Kind::Admission, Some(own_rank)), Access::Take)
            .await?;
        self.poll_message(channel.create_template(Kind::Decision, Some(own_rank)), Access::Take)
            .await?;
        Ok(Vec::new())
    }
}
