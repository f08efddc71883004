//! Runs collectives on a handle, and decides when one that has failed is attempted again.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tuplelog_protocol::call::Access;
use tuplelog_protocol::group::{GroupSpec, SPACE_PREFIX};
use tuplelog_protocol::ids::{GroupId, JobId};
use tuplelog_protocol::space::SpaceVersion;
use tuplelog_protocol::staging::{SliceKey, StagedSlice};
use tuplelog_session::{Call, CallOutput, Exchange, OpenMode, Session};

use super::elastic::ElasticGroup;
use super::message::{Envelope, Failure};
use super::patterns::{ABORT_REMEDY, Collective};
use super::{
    BoundGroup, ElasticAttempt, Group, Member, TupleSpace, Version, decode_value, encode_value,
    run_each_exchange,
};
use crate::calls::expect_tuples;
use crate::{AsyncProcess, Error, Result, Template, Tuple, Value};

/// What the log holds in place of the calls of a failed collective. This is a stored format.
#[derive(Serialize, Deserialize)]
struct AbortRecord<G = GroupSpec> {
    /// That of the job when the collective failed, or `None` outside a job.
    resume_count: Option<u64>,
    /// Only the name in version 2, and an [`ElasticGroup`] in a member of one.
    group: G,
    cause: String,
}

/// The highest `resume_count` of the members in each job. Those of different jobs are not comparable.
type ResumeCounts = BTreeMap<Option<JobId>, Option<u64>>;

impl AsyncProcess {
    /// Finds this process in `group`, or else in the group of the process in its job.
    pub(crate) fn bind_group(&self, group: Option<&Group>) -> Result<BoundGroup> {
        let mut cache = self.group_cache.lock().expect("binding a group does not panic");
        match group {
            Some(group) => cache.bind_group(&self.identity, group),
            None => cache.bind_group(&self.identity, &Group::from_job(&self.identity)?),
        }
    }

    /// Prepares a collective over `group`, or else over the group of the process in its job.
    pub(crate) fn create_member(&mut self, group: Option<&Group>) -> Result<Member<'_, Self>> {
        let group = self.bind_group(group)?;
        let latest_version = match self.inspect_session(Session::get_space_version) {
            Some(SpaceVersion::Format10) => Version::V5,
            Some(SpaceVersion::Format5) => Version::V4,
            _ => Version::V3,
        };
        let version =
            self.inspect_session(Session::get_group_origin).map_or(latest_version, |origin| {
                match origin.job.filter(|_| !group.name().starts_with(SPACE_PREFIX)) {
                    None if origin.is_format_2_space => Version::V1,
                    job => Version::V2(job),
                }
            });
        self.elastic_attempt = ElasticAttempt::new(&self.identity, &group, version);
        Ok(Member { space: self, group, version })
    }

    /// Makes the calls that follow the abort record `value`, of which version 2 has none.
    async fn complete_abort(&mut self, value: &Value) -> Result<AbortRecord<String>> {
        let is_version_2 = self.inspect_session(Session::get_group_origin).is_some();
        let is_elastic = self.identity.ensemble.is_some();
        let mut report_invalid = |cause| self.report_failure(Error::InvalidResponse(cause));
        if is_elastic {
            let AbortRecord::<ElasticGroup> { resume_count, group, cause } =
                decode_value(value).map_err(report_invalid)?;
            let resume_count = Box::pin(self.confirm_elastic_abort(&group, resume_count)).await?;
            return Ok(AbortRecord { resume_count, group: group.name, cause });
        }
        if is_version_2 {
            return decode_value(value).map_err(report_invalid);
        }
        let record: AbortRecord = decode_value(value).map_err(&mut report_invalid)?;
        let resume_count = self.confirm_abort(&record).await?;
        Ok(AbortRecord { resume_count, group: record.group.name, cause: record.cause })
    }

    /// Waits until every member has logged its abort, and returns the highest `resume_count` of those
    /// in the job of this one.
    ///
    /// Until then no member reports the error, so the job keeps running the program that a slow or
    /// restarted member needs in order to reach its abort. These calls follow from `record` alone, so
    /// any program repeats them.
    async fn confirm_abort(&mut self, record: &AbortRecord) -> Result<Option<u64>> {
        let name = &record.group.name;
        let envelope = Envelope::new(record.group.clone().into(), Version::V3, "abort()");
        let select_max = |values: Vec<(u32, Value)>| {
            let counts = values.iter().map(|(_, value)| decode_value::<ResumeCounts>(value));
            let counts =
                BTreeSet::from_iter(counts.collect::<Result<Vec<_>, _>>()?.into_iter().flatten());
            encode_value(&ResumeCounts::from_iter(counts))
        };
        let job = self.inspect_session(Session::get_group_job);
        let count = encode_value(&ResumeCounts::from([(job, record.resume_count)]))
            .expect("a count is short");
        let mut collective = Collective::join(self, envelope).await?;
        let outcome = collective.compute_outcome(count, 0, select_max).await?;
        let counts = outcome.and_then(|value| decode_value(&value).map_err(Failure::Misaligned));
        counts.map(|mut counts: ResumeCounts| counts.remove(&job).flatten()).map_err(
            |(Failure::Aborted(cause) | Failure::Misaligned(cause))| {
                self.report_failure(Error::Collective { group: name.clone(), cause })
            },
        )
    }

    pub(super) fn report_failure(&mut self, error: Error) -> Error {
        self.fail_session(error.clone());
        error
    }
}

/// The calls within an attempt need none of the checks of `run_call`.
impl TupleSpace for AsyncProcess {
    async fn exchange(&mut self, tuples: Vec<Tuple>, templates: &[Template]) -> Result<Vec<Tuple>> {
        if self.elastic_attempt.is_some() {
            self.run_session_call(Call::PutAndTakeEach(tuples, Vec::new()), expect_tuples).await?;
            return self.match_in_attempt(templates.to_vec(), Access::Take).await;
        }
        self.run_session_call(Call::PutAndTakeEach(tuples, templates.to_vec()), expect_tuples).await
    }

    async fn put_and_read(
        &mut self,
        tuples: Vec<Tuple>,
        templates: &[Template],
    ) -> Result<Vec<Tuple>> {
        if self.elastic_attempt.is_some() {
            self.run_session_call(Call::PutAndTakeEach(tuples, Vec::new()), expect_tuples).await?;
            return self.match_in_attempt(templates.to_vec(), Access::Read).await;
        }
        self.run_session_call(Call::PutAndReadEach(tuples, templates.to_vec()), expect_tuples).await
    }

    async fn run_exchanges(&mut self, exchanges: Vec<Exchange>) -> Result<Vec<Tuple>> {
        match self.elastic_attempt {
            Some(_) => run_each_exchange(self, exchanges).await,
            None => self.run_session_call(Call::Exchanges(exchanges), expect_tuples).await,
        }
    }

    async fn stage_slices(&mut self, slices: Vec<(SliceKey, StagedSlice)>) -> Result<()> {
        self.run_session_call(Call::StageSlices(slices), Some).await.map(drop)
    }

    async fn collect_slices(&mut self, keys: Vec<SliceKey>) -> Result<Vec<StagedSlice>> {
        let expect_slices =
            |output| if let CallOutput::Slices(slices) = output { Some(slices) } else { None };
        self.run_session_call(Call::CollectSlices(keys), expect_slices).await
    }

    async fn join_group(&mut self, group: &BoundGroup) -> Result<GroupId> {
        if let Some(attempt) = &self.elastic_attempt {
            return Ok(attempt.id);
        }
        let expect_group =
            |output| if let CallOutput::Group(id) = output { Some(id) } else { None };
        self.run_session_call(
            Call::JoinGroup(group.spec.clone(), group.members.clone()),
            expect_group,
        )
        .await
    }

    /// A restart by an agent runs the same program, and so gets the same error without a new call.
    /// A second attempt would count as progress, and the job might stop in the middle of it.
    async fn begin_attempt(&mut self) -> Result<()> {
        self.check_no_exchange()?;
        while let CallOutput::Value(value) = self.run_session_call(Call::BeginAttempt, Some).await?
        {
            let AbortRecord { resume_count, group, cause } = self.complete_abort(&value).await?;
            // A read-only replay tests the program that the next resume will run.
            if resume_count.is_some()
                && resume_count == self.inspect_session(Session::resume_count)
                && self.inspect_session(|session| session.options().mode) == OpenMode::Recover
            {
                return Err(self.report_failure(Error::Collective { group, cause }));
            }
        }
        Ok(())
    }

    async fn abort_attempt(&mut self, group: &BoundGroup, cause: &str) -> Result<()> {
        let resume_count = self.inspect_session(Session::resume_count);
        let cause = format!("{cause}{ABORT_REMEDY}");
        let value = match self.inspect_session(Session::get_group_origin) {
            _ if let Some(attempt) = self.elastic_attempt.take() => {
                let group = Box::pin(self.agree_on_abort(attempt)).await?;
                encode_value(&AbortRecord { resume_count, group, cause })
            }
            Some(_) => encode_value(&AbortRecord { resume_count, group: group.name(), cause }),
            None => encode_value(&AbortRecord { resume_count, group: &group.spec, cause }),
        };
        let value = value.expect("a cause is short");
        self.run_session_call(Call::AbortAttempt(value.clone()), Some).await?;
        self.complete_abort(&value).await.map(drop)
    }

    fn fail_handle(&mut self, error: Error) {
        self.fail_session(error);
    }
}
