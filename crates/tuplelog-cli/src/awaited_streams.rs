//! Names the streams for which a replay barrier waits. The barrier has no timeout, so only the user can end
//! a wait for a stream that is never opened.

use std::time::Instant;

use tuplelog_protocol::inspect::JobSummary;
use tuplelog_protocol::job::JobState;
use tuplelog_protocol::timing::COMMANDS;

#[derive(Default)]
pub struct AwaitedStreamCheck {
    awaited_count: u64,
    awaited_names: Vec<String>,
    /// `None` while no stream is awaited, and after the notice.
    notice_at: Option<Instant>,
}

impl AwaitedStreamCheck {
    /// Returns a notice once for each set of awaited streams.
    pub fn check_job(&mut self, now: Instant, job: &JobSummary) -> Option<String> {
        let (count, names) = (job.unverified_count, &job.unverified_names);
        if (count, names) != (self.awaited_count, &self.awaited_names) {
            let notice_at = (count > 0).then(|| now + COMMANDS.blocked_notice_delay);
            *self = Self { awaited_count: count, awaited_names: names.clone(), notice_at };
        }
        self.notice_at.take_if(|time| *time <= now && job.state == JobState::Running)?;
        let omitted_count = count - names.len() as u64;
        let others =
            if omitted_count > 0 { format!(" and {omitted_count} more") } else { String::new() };
        Some(format!(
            "the replay barrier of job {} waits for {}{others}; each must open, restore its state and \
             repeat its logged calls; `tuplelog process skip-verification NAME` ends the wait for a worker",
            job.id,
            names.join(", "),
        ))
    }
}
