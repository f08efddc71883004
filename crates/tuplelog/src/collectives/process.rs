//! Runs collectives on a handle, and decides when one that has failed is attempted again.

use serde::{Deserialize, Serialize};
use tuplelog_session::{Call, CallOutput, Session};

use super::{Group, Member, TupleSpace, decode_value, encode_value};
use crate::{AsyncProcess, Error, Result, Template, Tuple};

/// What the log holds in place of the calls of a failed collective. This is a stored format.
#[derive(Serialize, Deserialize)]
struct AbortRecord {
    /// That of the job when the collective failed, or `None` outside a job.
    resume_count: Option<u64>,
    group: String,
    cause: String,
}

impl AsyncProcess {
    /// Prepares a collective over `group`, or else over the group of the process in its job.
    pub(crate) fn join_group(&mut self, group: Option<&Group>) -> Result<Member<'_, Self>> {
        let group = group.cloned().map_or_else(|| Group::from_job(self), Ok)?;
        let (job, is_format_2_space) =
            self.inspect_session(|session| (session.group_job(), session.is_format_2_space()));
        let scope = group.select_scope(job, is_format_2_space);
        Ok(Member { space: self, group, scope })
    }
}

impl TupleSpace for AsyncProcess {
    async fn exchange(&mut self, tuples: Vec<Tuple>, templates: &[Template]) -> Result<Vec<Tuple>> {
        self.put_and_take_each(tuples, templates).await
    }

    async fn read_match(&mut self, template: &Template) -> Result<Tuple> {
        self.read(template).await
    }

    /// A restart by an agent runs the same program, and so gets the same error without a new call.
    /// A second attempt would count as progress, and the job might stop in the middle of it.
    async fn begin_attempt(&mut self) -> Result<()> {
        while let CallOutput::Value(value) = self.run_call(Call::BeginAttempt, Some).await? {
            let error = match decode_value(&value) {
                Ok(AbortRecord { resume_count: Some(count), group, cause })
                    if self.inspect_session(Session::resume_count) == Some(count) =>
                {
                    Error::Collective { group, cause }
                }
                Ok(_) => continue,
                Err(cause) => Error::InvalidResponse(cause),
            };
            self.fail_handle(error.clone());
            return Err(error);
        }
        Ok(())
    }

    async fn abort_attempt(&mut self, group: &str, cause: &str) -> Result<()> {
        let resume_count = self.inspect_session(Session::resume_count);
        let record = AbortRecord { resume_count, group: group.into(), cause: cause.into() };
        let value = encode_value(&record).expect("a cause is short");
        self.run_call(Call::AbortAttempt(value), Some).await.map(drop)
    }

    fn fail_handle(&mut self, error: Error) {
        self.fail_session(error);
    }
}
