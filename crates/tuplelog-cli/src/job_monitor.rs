//! Follows a job until it stops: its output, its state, and the exit status that these lead to.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::io;
use std::process::ExitCode;
use std::rc::Rc;
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

use serde::Serialize;
use tokio::sync::oneshot;
use tuplelog_admin::Admin;
use tuplelog_admin::status::{format_variant, list_progress};
use tuplelog_protocol::ids::JobId;
use tuplelog_protocol::inspect::{JobSummary, ProcessFilter, ProcessState, ProcessSummary};
use tuplelog_protocol::job::{ExitCause, JobState};
use tuplelog_protocol::timing::{COMMANDS, POLLING};

use crate::GlobalOptions;
use crate::awaited_streams::AwaitedStreamCheck;
use crate::finished_peers::FinishedPeerCheck;
use crate::job_events::{build_rows, summarize_rows};
use crate::output_directory::find_job_directory;
use crate::report::print_notice;
use crate::report::{escape_lines, report_pending_shards};
use crate::worker_output::{OutputReader, Progress, Sink};

const FAILURE_LINE_COUNT: usize = 10;
/// The model time is first shown after the shorter of these, which then doubles up to the longer.
const PROGRESS_INTERVALS: [Duration; 2] = [Duration::from_secs(5), Duration::from_mins(10)];
/// `EX_TEMPFAIL` of sysexits.h.
const SUSPENDED_EXIT_CODE: u8 = 75;

/// One job, as reports show it.
#[derive(Serialize)]
pub struct JobRow<'a> {
    id: JobId,
    space: &'a str,
    state: String,
    suspended_by: Option<String>,
    shortfall: Option<String>,
    process_count: u64,
    finished_count: u64,
    /// Those of the finished processes that were retired.
    retired_count: u32,
    /// The members that `job scale` has removed, and that still run.
    leaving_count: u32,
    pending_count: u64,
    restart_count: u64,
    output_directory: Option<&'a str>,
}

impl<'a> From<&'a JobSummary> for JobRow<'a> {
    fn from(job: &'a JobSummary) -> Self {
        Self {
            id: job.id,
            space: &job.space,
            state: format_variant(job.state),
            suspended_by: job.suspension_requester.map(format_variant),
            shortfall: job.shortfall.map(|shortfall| shortfall.to_string()),
            process_count: job.process_count,
            finished_count: job.finished_count,
            retired_count: count_retired(job),
            leaving_count: job.ensembles.iter().map(|ensemble| ensemble.leaving_count).sum(),
            pending_count: job.pending_count,
            restart_count: job.restart_count,
            output_directory: job.output_directory.as_deref(),
        }
    }
}

fn count_retired(job: &JobSummary) -> u32 {
    job.ensembles.iter().map(|ensemble| ensemble.retired_count).sum()
}

struct OutputCopier {
    reader: OutputReader,
    sink: Sink,
    has_failed: bool,
}

impl OutputCopier {
    /// Fails only if the reader has closed the pipe, as `head` does. After any other error, such as
    /// a full disk, the next call tries the same lines again.
    fn copy_or_warn(&mut self, job: JobId, progress: Progress) -> io::Result<()> {
        match self.reader.copy_new_lines(&mut self.sink, progress) {
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => return Err(error),
            Err(error) if !self.has_failed => {
                self.has_failed = true;
                print_notice!(
                    "tuplelog: cannot copy the output: {error}; see `tuplelog job logs {job}`"
                );
            }
            _ => {}
        }
        Ok(())
    }
}

fn lock_copier(copier: &Mutex<OutputCopier>) -> MutexGuard<'_, OutputCopier> {
    copier.lock().expect("the copy does not panic")
}

/// Follows one job.
pub struct JobMonitor {
    admin: Admin,
    job: JobId,
    copier: Arc<Mutex<OutputCopier>>,
    /// The number of the first event that has not been shown.
    next_event: Rc<Cell<u64>>,
    is_broken_pipe_ignored: bool,
}

impl JobMonitor {
    /// Follows the processes in `names`, or all if it is empty. With `--json`, their output goes to
    /// standard error.
    pub fn new(
        global: &GlobalOptions,
        admin: &Admin,
        job: &JobSummary,
        names: BTreeSet<String>,
    ) -> Self {
        let cluster_path = global.get_cluster_path().unwrap_or_default();
        let directory = find_job_directory(&cluster_path, job).unwrap_or_default();
        Self {
            admin: admin.with_timeout(Duration::MAX),
            job: job.id,
            next_event: Rc::new(Cell::new(job.event_count)),
            is_broken_pipe_ignored: false,
            copier: Arc::new(Mutex::new(OutputCopier {
                reader: OutputReader::new(directory, names),
                sink: if global.json { Sink::new(io::stderr()) } else { Sink::new(io::stdout()) },
                has_failed: false,
            })),
        }
    }

    /// Copies the output until the job has stopped, through any outage of the cluster. It is safe to
    /// cancel.
    pub async fn follow_job(&mut self) -> anyhow::Result<JobSummary> {
        let (admin, next_event) = (self.admin.clone(), Rc::clone(&self.next_event));
        let [min_interval, max_interval] = PROGRESS_INTERVALS;
        let progress_timer = Cell::new((Instant::now(), min_interval));
        let stopped = wait_until_stopped(&admin, self.job, async |job| {
            let (shown_at, interval) = progress_timer.get();
            if shown_at.elapsed() >= interval {
                progress_timer.set((Instant::now(), max_interval.min(2 * interval)));
                let processes = admin.list_processes(ProcessFilter::Job(job.id)).await?;
                for row in list_progress(processes.iter()) {
                    print_notice!("tuplelog: {}", escape_lines(&row.to_string()));
                }
            }
            if job.event_count > next_event.get() {
                let events = admin.list_job_events(job.id, next_event.get()).await?;
                next_event.set(events.last().map_or(job.event_count, |(number, _)| number + 1));
                for row in build_rows(&events).iter().filter(|row| row.is_interruption()) {
                    print_notice!("tuplelog: {}", escape_lines(&row.to_string()));
                }
            }
            Ok(())
        });
        tokio::pin!(stopped);
        loop {
            let start_time = Instant::now();
            self.copy_in_thread(Progress::Ongoing).await?;
            // Thousands of files on a shared file system take long to list, so list them less often.
            let delay =
                (4 * start_time.elapsed()).clamp(POLLING.query_interval, COMMANDS.notice_delay);
            if let Ok(job) = tokio::time::timeout(delay, &mut stopped).await {
                self.copy_in_thread(Progress::Ended).await?;
                return job;
            }
        }
    }

    /// Copies in a thread, because a stalled reader must not delay the handling of a signal. The
    /// runtime would wait for a task of `spawn_blocking` at the exit.
    async fn copy_in_thread(&self, progress: Progress) -> io::Result<()> {
        let (copier, job) = (Arc::clone(&self.copier), self.job);
        let (sender, receiver) = oneshot::channel();
        let copy_output = move || sender.send(lock_copier(&copier).copy_or_warn(job, progress));
        self.filter_write_error(match thread::Builder::new().spawn(copy_output) {
            Ok(_) => receiver.await.expect("the copy does not panic"),
            // The process ids are exhausted, which must not look like a failure of the job.
            Err(_) => lock_copier(&self.copier).copy_or_warn(job, progress),
        })
    }

    /// Makes the monitor follow and report the job even if the reader has closed the pipe.
    pub fn ignore_broken_pipe(&mut self) {
        self.is_broken_pipe_ignored = true;
    }

    fn filter_write_error(&self, result: io::Result<()>) -> io::Result<()> {
        let is_broken_pipe =
            result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::BrokenPipe);
        if is_broken_pipe && self.is_broken_pipe_ignored { Ok(()) } else { result }
    }

    /// Leaves out the output so far.
    pub fn skip_existing_output(&mut self) {
        lock_copier(&self.copier).reader.skip_existing_output();
    }

    /// Copies the output so far.
    pub fn copy_output(&mut self) -> io::Result<()> {
        let OutputCopier { reader, sink, .. } = &mut *lock_copier(&self.copier);
        reader.copy_new_lines(sink, Progress::Ended)
    }

    /// Says how `job` stopped, and returns the exit status of `run` and `job attach`.
    pub async fn report_outcome(
        &self,
        global: &GlobalOptions,
        job: &JobSummary,
    ) -> anyhow::Result<ExitCode> {
        let JobSummary { id, process_count, finished_count, restart_count, .. } = job;
        let processes = self.admin.list_processes(ProcessFilter::Job(*id)).await?;
        processes.iter().for_each(report_failure);
        if let Some(summary) =
            summarize_rows(&build_rows(&self.admin.list_job_events(*id, 0).await?))
        {
            print_notice!("tuplelog: {summary}; see `tuplelog job events {id}`");
        }
        print_notice!(
            "tuplelog: job {id} {}: {finished_count} of {process_count} processes finished, \
             restart count {restart_count}",
            format_variant(job.state)
        );
        let retired = processes.iter().filter(|process| process.is_retired);
        if let names @ [_, ..] = &Vec::from_iter(retired.map(|process| &*process.name))[..] {
            print_notice!("tuplelog: of those, these were retired: {}", names.join(", "));
        }
        if let Some(shortfall) = job.shortfall {
            print_notice!("tuplelog: {shortfall}; the job then resumes by itself");
        }
        if global.json {
            self.filter_write_error(global.print_record(&JobRow::from(job)))?;
        }
        Ok(match job.state {
            JobState::Finished if let Some(name) = &job.unconfirmed_worker => {
                print_notice!(
                    "tuplelog: {name:?} had called `finish` before an upgrade, and had not exited with \
                     0, so its output may be missing"
                );
                ExitCode::FAILURE
            }
            JobState::Finished => ExitCode::SUCCESS,
            JobState::Failed | JobState::Cancelled => ExitCode::FAILURE,
            JobState::Running | JobState::Suspending | JobState::Suspended => {
                ExitCode::from(SUSPENDED_EXIT_CODE)
            }
        })
    }
}

fn report_failure(process: &ProcessSummary) {
    let Some((cause, output_tail)) = &process.last_failure else { return };
    if process.state != ProcessState::Failed {
        return;
    }
    let event = match cause {
        ExitCause::NeverOpened | ExitCause::ProgramChanged { .. } => "failed",
        _ => "failed repeatedly without progress",
    };
    let mut message = format!("tuplelog: {} {event}: {cause}", process.name);
    let lines: Vec<&str> = output_tail.lines().collect();
    for line in &lines[lines.len().saturating_sub(FAILURE_LINE_COUNT)..] {
        message += &format!("\n    {line}");
    }
    print_notice!("{}", escape_lines(&message));
}

/// Returns the job once it is neither running nor suspending, and that is in effect on every shard.
/// `observe` sees each state of the job on the way.
pub async fn wait_until_stopped(
    admin: &Admin,
    id: JobId,
    observe: impl AsyncFn(&JobSummary) -> anyhow::Result<()>,
) -> anyhow::Result<JobSummary> {
    let mut slot_warning_time = Some(Instant::now() + COMMANDS.notice_delay);
    let mut awaited_streams = AwaitedStreamCheck::default();
    let mut finished_peers = FinishedPeerCheck::default();
    loop {
        let job = warn_if_slow(admin, admin.get_job(id)).await?;
        observe(&job).await?;
        if !matches!(job.state, JobState::Running | JobState::Suspending) {
            admin.propagate_job_stop(&job, report_pending_shards).await?;
            return Ok(job);
        }
        if job.pending_count == 0 || job.state != JobState::Running {
            slot_warning_time = Some(Instant::now() + COMMANDS.notice_delay);
        } else if slot_warning_time.take_if(|time| *time <= Instant::now()).is_some() {
            print_notice!(
                "tuplelog: {} of {} processes wait for a free slot; start agents with `tuplelog \
                 agent` or `tuplelog local start --agents COUNT`",
                job.pending_count,
                job.process_count
            );
            if let Some(shortage) = &job.shortage {
                print_notice!("tuplelog: {}", escape_lines(shortage));
            }
        }
        if let Some(notice) = awaited_streams.check_job(Instant::now(), &job) {
            print_notice!("tuplelog: {}", escape_lines(&notice));
        }
        finished_peers.check_job(admin, &job).await?;
        tokio::time::sleep(POLLING.query_interval).await;
    }
}

/// Awaits a control request, and tells the user if that takes long.
pub async fn warn_if_slow<T>(admin: &Admin, request: impl Future<Output = T>) -> T {
    tokio::pin!(request);
    if let Ok(response) = tokio::time::timeout(COMMANDS.notice_delay, &mut request).await {
        return response;
    }
    print_notice!("tuplelog: waiting for the control shard; `tuplelog status` shows what is down");
    let report_remedy = async {
        // Servers that have just started still wait for each other.
        tokio::time::sleep(COMMANDS.notice_delay).await;
        admin.find_remedy().await.inspect(|remedy| print_notice!("tuplelog: {remedy}"));
        std::future::pending().await
    };
    tokio::select! {
        response = request => response,
        never = report_remedy => never,
    }
}
