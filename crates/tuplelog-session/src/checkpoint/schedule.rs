//! Decides when a checkpoint is due, from what a replay since the last one would cost.

use std::cell::Cell;
use std::ops::Sub;
use std::time::{Duration, Instant};

use tuplelog_protocol::admission::Reservation;
use tuplelog_protocol::control::Opened;
use tuplelog_protocol::job::StandbyMode;
use tuplelog_protocol::peer::{CopyHeader, LogSize, TransferCost};
use tuplelog_protocol::recovery_time::{EarlyStart, RecoveryEstimate, RecoveryForecast};
use tuplelog_protocol::space::SpaceLimits;
use tuplelog_protocol::timing::CHECKPOINTS;

use crate::agent::PeerCheckpointConfig;
use crate::checkpoint::period::{CheckpointPeriod, PeriodGoal};
use crate::checkpoint::start_time::StartTime;
use crate::checkpoint::streamed_rate::StreamedRate;
use crate::context::Context;
use crate::fetch::fetch_rate::FetchRate;

/// What a determinant or a match retains besides payload. It makes the retention limit bound the
/// memory of the shards and of a replay, even for a process that only polls an empty space.
const RECORD_OVERHEAD_BYTES: u64 = 128;
/// A checkpoint is due before the log has this many determinants.
const MAX_DETERMINANT_COUNT: u64 = 250_000;
/// The assumed cost of answering one call from the log.
const REPLAY_SECONDS_PER_CALL: f64 = 5e-6;
/// So much of a flush does not count toward the write budget.
const CHEAP_FLUSH_BYTES: u64 = 1 << 20;
/// On a full cluster, a checkpoint may have this many bytes for each that it frees. Otherwise only one.
const MAX_FULL_WRITE_RATIO: u64 = 16;
/// A checkpoint is due at a random fraction of each limit, so that processes drift apart.
const MIN_DUE_FRACTION: f64 = 0.7;
const MAX_DUE_FRACTION: f64 = 0.95;
/// A transfer yields to calls for at most this fraction of the period,
const MAX_YIELD_PER_PERIOD: f64 = 0.25;
/// and for at most this fraction of what the period leaves of the replay limit.
const MAX_YIELD_PER_HEADROOM: f64 = 0.125;
/// A process that mostly waits skips a period that is this many times its replay, which includes the
/// download of its log.
const MAX_PERIOD_PER_REPLAY: u32 = 8;
/// It skips none after it has retained this many bytes, and `TRIMMED_BYTES_PER_WRITTEN_BYTE` for each of its checkpoint.
/// It may be waiting for saturated servers, from which a whole rack downloads far slower than estimated.
const MAX_SKIPPED_LOG_BYTES: u64 = 512 << 10;
/// A flush is worth its writes once it trims this many bytes for each.
const TRIMMED_BYTES_PER_WRITTEN_BYTE: u64 = 4;
/// A flush for the deadline comes within this many replay budgets, however large the checkpoint is.
const MAX_BUDGETS_PER_FLUSH: f64 = 10.0;
const HOLDER_TIMEOUTS_PER_BUDGET: u32 = 3;
/// The share of one process in the rate of a machine on a congested network.
const MIN_TRANSFER_BYTES_PER_SECOND: u64 = 5_000_000;

/// What a process has done since it was opened.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Usage {
    compute_time: Duration,
    /// The time in completed waits, during which another thread of the program may have computed.
    wait_time: Duration,
    call_count: u64,
    determinant_count: u64,
    match_count: u64,
    retained_bytes: u64,
    /// The length of the tuples that it has taken.
    taken_bytes: u64,
    /// The part of `retained_bytes` that is downloaded only on request, and what has been requested.
    located_bytes: u64,
    requested_bytes: u64,
}

impl Usage {
    fn measure_fraction(self, reservation: Reservation) -> f64 {
        reservation
            .measure_fraction(self.retained_bytes, self.match_count.max(self.determinant_count))
    }

    fn estimate_replay_time(self, fetch_rate: &FetchRate) -> Duration {
        self.compute_time
            + fetch_rate
                .estimate_time(self.retained_bytes - self.located_bytes + self.requested_bytes)
            + Duration::from_secs_f64(self.call_count as f64 * REPLAY_SECONDS_PER_CALL)
    }
}

impl Sub for Usage {
    type Output = Self;

    fn sub(self, earlier: Self) -> Self {
        Self {
            compute_time: self.compute_time.saturating_sub(earlier.compute_time),
            wait_time: self.wait_time.saturating_sub(earlier.wait_time),
            call_count: self.call_count - earlier.call_count,
            determinant_count: self.determinant_count - earlier.determinant_count,
            match_count: self.match_count - earlier.match_count,
            retained_bytes: self.retained_bytes - earlier.retained_bytes,
            taken_bytes: self.taken_bytes - earlier.taken_bytes,
            located_bytes: self.located_bytes - earlier.located_bytes,
            requested_bytes: self.requested_bytes - earlier.requested_bytes,
        }
    }
}

pub(crate) struct CheckpointSchedule {
    pub fetch_rate: FetchRate,
    limits: SpaceLimits,
    usage: Usage,
    /// The length of the matches of the current call.
    match_bytes: u64,
    /// The lease, if an agent would restart the process.
    detection_time: Option<Duration>,
    early_start: EarlyStart,
    start_time: StartTime,
    /// Since when the program has been computing; `None` while it waits for the session.
    computing_since: Option<Instant>,
    waiting_since: Option<Instant>,
    /// The last reading of the processor clock of the OS process during a wait, and when it was taken.
    processor_sample: Option<(Instant, Duration)>,
    /// When the program was last told that a checkpoint is due, if it has made no call since.
    due_answered_at: Cell<Option<Instant>>,
    /// The retained bytes of `usage` at the last answer, if that was that no checkpoint is due.
    declined_bytes: Cell<u64>,
    /// The usage that the newest checkpoint covers, committed or not.
    started_usage: Usage,
    /// The replay time between the checkpoint before that and it.
    last_replay_time: Duration,
    /// The usage that the last committed checkpoint covers. Retention counts from here (R18).
    committed_usage: Usage,
    committed_at: Instant,
    /// The length of that checkpoint.
    committed_bytes: u64,
    /// The replay time between that checkpoint and the restored peer checkpoint, if that is newer.
    restored_replay_time: Duration,
    /// The last result of `get_idle_flush_time` and its argument, since every call needs it several times.
    idle_flush_time: Cell<Option<(Usage, Instant)>>,
    /// Whether a holder has been lost since that commit.
    has_lost_holder: bool,
    /// How long the last flush took.
    flush_time: Duration,
    /// What the incarnation has measured, if its checkpoints are streamed.
    pub streamed_rate: Option<StreamedRate>,
    /// The longest of `last_replay_time`, if the program saves at intervals of its own, or streams.
    longest_interval: Option<Duration>,
    /// The length of the newest checkpoint.
    checkpoint_bytes: u64,
    due_fraction: f64,
    /// `None` without an agent.
    period: Option<CheckpointPeriod>,
    goal: PeriodGoal,
    /// Whether a replay gives checkpoints to peers. That of several streams saves none.
    saves_in_replay: bool,
}

impl CheckpointSchedule {
    pub fn new(context: &mut Context, opened: &Opened) -> Self {
        let peer_config = context.options.peer_checkpoints;
        let is_supervised = context.options.assignment.is_some() || peer_config.is_some();
        let checkpoint_bytes = opened.checkpoint.map_or(0, |manifest| manifest.length);
        let mut schedule = Self {
            fetch_rate: FetchRate::default(),
            limits: opened.space.settings.limits,
            usage: Usage::default(),
            match_bytes: 0,
            detection_time: is_supervised.then_some(opened.lease),
            early_start: EarlyStart::new(opened, context.options.time_since_launch),
            start_time: StartTime::new(context.options.time_since_launch),
            computing_since: None,
            waiting_since: None,
            processor_sample: None,
            due_answered_at: Cell::new(None),
            declined_bytes: Cell::new(0),
            started_usage: Usage::default(),
            last_replay_time: Duration::ZERO,
            committed_usage: Usage::default(),
            committed_at: context.now,
            committed_bytes: checkpoint_bytes,
            restored_replay_time: Duration::ZERO,
            idle_flush_time: Cell::new(None),
            has_lost_holder: false,
            flush_time: Duration::ZERO,
            streamed_rate: None,
            longest_interval: context.options.has_fixed_intervals.then_some(Duration::ZERO),
            checkpoint_bytes,
            due_fraction: MAX_DUE_FRACTION,
            saves_in_replay: !context.has_other_streams(),
            period: None,
            goal: PeriodGoal {
                recovery_target: opened.space.settings.limits.schedule.recovery_target,
                has_hot_standby: opened.standby_mode == StandbyMode::Hot,
            },
        };
        schedule.set_period(context, peer_config);
        schedule.record_commit(
            context,
            Usage::default(),
            checkpoint_bytes,
            schedule.fetch_rate.estimate_time(checkpoint_bytes),
        );
        schedule
    }

    pub fn start_computing(&mut self, now: Instant) {
        self.computing_since.get_or_insert(now);
        let Some(since) = self.waiting_since.take() else { return };
        self.usage.wait_time += now - since;
        if let Some(period) = &mut self.period {
            period.record_wait(now - since);
        }
    }

    /// Time spent in calls is not part of the estimate, because a replay does not wait.
    pub fn stop_computing(&mut self, now: Instant) {
        self.usage = self.get_usage(now);
        self.start_time.record_step(self.usage.compute_time);
        self.computing_since = None;
        self.waiting_since.get_or_insert(now);
        self.due_answered_at.set(None);
    }

    /// Counts the time since the last sample as computation if it lies within one wait, and other threads have kept
    /// a core busy for most of it. Less is housekeeping, which a replay does not repeat.
    pub fn record_processor_time(&mut self, now: Instant, total_time: Duration) {
        let previous = self.processor_sample.replace((now, total_time));
        if let (Some((sampled_at, previous_time)), Some(since)) =
            (previous, &mut self.waiting_since)
            && *since <= sampled_at
            && 2 * total_time.saturating_sub(previous_time) >= now - sampled_at
        {
            self.usage.compute_time += now - sampled_at;
            *since += now - sampled_at;
        }
    }

    /// Learns that the program has waited since the newest checkpoint started. That must not make the
    /// next one due.
    pub fn discard_flush_wait(&mut self, now: Instant) {
        self.usage.compute_time = self.started_usage.compute_time;
        self.computing_since = Some(now);
        if let Some(period) = &mut self.period {
            period.restart_at(now);
        }
        self.update_period();
    }

    pub fn record_call(&mut self, determinant_count: usize, is_take: bool) {
        let match_bytes = std::mem::take(&mut self.match_bytes);
        self.usage.taken_bytes += if is_take { match_bytes } else { 0 };
        self.usage.call_count += 1;
        self.usage.determinant_count += determinant_count as u64;
        self.usage.retained_bytes += determinant_count as u64 * RECORD_OVERHEAD_BYTES;
    }

    pub fn record_match(&mut self, now: Instant, length: usize) {
        self.fetch_rate.record_payload(now, length);
        self.match_bytes += length as u64;
        self.usage.match_count += 1;
        self.usage.retained_bytes += length as u64 + RECORD_OVERHEAD_BYTES;
    }

    /// Counts a large match whose chunks the call requests itself. Unless it `is_new`, the log already pins it.
    pub fn record_located_match(&mut self, length: u64, is_new: bool) {
        let pinned_bytes = if is_new { length } else { 0 };
        self.match_bytes += length;
        self.usage.match_count += 1;
        self.usage.retained_bytes += pinned_bytes + RECORD_OVERHEAD_BYTES;
        self.usage.located_bytes += pinned_bytes;
    }

    /// Counts a requested chunk of such a match.
    pub fn record_download(&mut self, length: usize) {
        self.usage.requested_bytes += length as u64;
    }

    /// Counts the matches that a call has pinned and does not fetch.
    pub fn record_surplus_matches(&mut self, match_count: u64, mean_length: u64) {
        self.usage.retained_bytes += match_count * (mean_length + RECORD_OVERHEAD_BYTES);
    }

    /// Counts the log before the restored peer checkpoint of `header`, and returns that usage.
    pub fn record_restore(&mut self, header: &CopyHeader) -> Usage {
        let LogSize { determinant_count, retained_bytes, replay_time, .. } =
            header.label.untrimmed_log;
        self.restored_replay_time = replay_time;
        self.usage = Usage { determinant_count, retained_bytes, ..Usage::default() };
        self.started_usage = self.usage;
        self.checkpoint_bytes = header.length;
        self.usage
    }

    /// Starts to time the serialization of a checkpoint.
    pub fn record_due_answer(&self, now: Instant) {
        self.due_answered_at.set(Some(now));
    }

    /// Starts to time it, unless that has begun. Only stream 0 is told that a checkpoint is due.
    pub fn record_serialization_start(&self, now: Instant) {
        self.due_answered_at.set(self.due_answered_at.get().or(Some(now)));
    }

    /// Learns whether the program was told that a checkpoint is due.
    pub fn record_answer(&self, is_due: bool) {
        self.declined_bytes.set(if is_due { 0 } else { self.usage.retained_bytes });
    }

    /// Returns the retained bytes that follow the last negative answer.
    pub fn measure_bytes_since_declined(&self) -> u64 {
        self.usage.retained_bytes - self.declined_bytes.get()
    }

    /// Learns that another incarnation has committed a checkpoint that covers `usage`.
    pub fn record_trim(&mut self, usage: Usage) {
        (self.started_usage, self.committed_usage) = (usage, usage);
        self.idle_flush_time.take();
    }

    /// Returns the usage that a checkpoint of the current state covers.
    pub fn record_checkpoint_start(&mut self, now: Instant, length: u64) -> Usage {
        self.record_adoption(self.get_usage(now), length);
        self.start_time.record_checkpoint(self.started_usage.compute_time);
        self.record_pause(now);
        self.started_usage
    }

    /// Learns that the newest checkpoint covers `usage`, and has `length` bytes.
    pub fn record_adoption(&mut self, usage: Usage, length: u64) {
        self.last_replay_time = (usage - self.started_usage).estimate_replay_time(&self.fetch_rate);
        self.longest_interval =
            self.longest_interval.map(|longest| longest.max(self.last_replay_time));
        (self.started_usage, self.checkpoint_bytes) = (usage, length);
    }

    pub fn record_streamed_checkpoint(&mut self) {
        self.streamed_rate.get_or_insert_default();
        self.longest_interval.get_or_insert_default();
    }

    /// Returns whether `status` shows the estimate, because no period bounds the replay.
    pub fn is_estimate_shown(&self) -> bool {
        self.longest_interval.is_some()
    }

    /// Learns that the program has restored `offset` bytes of a streamed checkpoint. That is no computation.
    pub fn record_download_step(&mut self, now: Instant, offset: u64) {
        self.streamed_rate.iter_mut().for_each(|rate| rate.record_download_step(now, offset));
        if offset == 0 {
            self.usage = self.get_usage(now);
        }
        self.computing_since = Some(now);
    }

    /// Learns that the program has saved its state, whether or not that is stored.
    pub fn record_pause(&mut self, now: Instant) {
        if let Some(period) = &mut self.period {
            period.record_checkpoint(now, now - self.due_answered_at.take().unwrap_or(now));
        }
        self.update_period();
    }

    /// Learns what it took to get a checkpoint to a holder.
    pub fn record_transfer(&mut self, duration: Duration, cost: TransferCost) {
        if let Some(period) = &mut self.period {
            period.record_transfer(duration, cost);
        }
        self.update_period();
    }

    pub fn record_holder_loss(&mut self) {
        self.has_lost_holder = true;
        self.idle_flush_time.take();
    }

    pub fn record_commit(
        &mut self,
        context: &mut Context,
        usage: Usage,
        length: u64,
        flush_time: Duration,
    ) {
        (self.committed_bytes, self.restored_replay_time) = (length, Duration::ZERO);
        self.committed_usage = usage;
        (self.committed_at, self.has_lost_holder) = (context.now, false);
        self.flush_time = flush_time;
        self.streamed_rate.iter_mut().for_each(|rate| rate.record_flush(length, flush_time));
        if let Some(period) = self.period.as_mut().filter(|period| period.is_in_transfer())
            && usage.call_count == self.started_usage.call_count
        {
            period.forget_holders();
        }
        self.due_fraction = draw_due_fraction(&mut context.random);
        self.update_period();
    }

    /// Starts a new period with `config`, or continues without one, as if there were no agent.
    pub fn set_period(&mut self, context: &Context, config: Option<PeerCheckpointConfig>) {
        let Context { created_at, now, .. } = *context;
        self.period =
            config.map(|config| CheckpointPeriod::new(config, self.goal, created_at, now));
        self.update_period();
    }

    fn update_period(&mut self) {
        self.idle_flush_time.take();
        let (max_period, transfer_time) =
            (self.get_max_unsaved_time(), self.estimate_download_time());
        if let Some(period) = &mut self.period {
            period.update_end(max_period, transfer_time);
        }
    }

    pub fn checkpoint_bytes(&self) -> u64 {
        self.checkpoint_bytes
    }

    pub fn get_retained_bytes(&self) -> u64 {
        self.measure_untrimmed_log(self.usage).retained_bytes
    }

    /// Returns the length of the tuples that were taken since the last committed checkpoint.
    pub fn get_taken_bytes(&self) -> u64 {
        (self.usage - self.committed_usage).taken_bytes
    }

    /// Returns the bytes that only a commit frees: the durable checkpoint, and the tuples taken since.
    pub fn measure_pinned_bytes(&self) -> u64 {
        self.committed_bytes + self.get_taken_bytes()
    }

    /// Returns the bytes that the commit of a checkpoint that covers `usage` frees.
    pub fn measure_freed_bytes(&self, usage: Usage) -> u64 {
        self.committed_bytes + self.measure_untrimmed_log(usage).retained_bytes
    }

    /// Returns for how long the program has been waiting for the session.
    pub fn get_wait_duration(&self, now: Instant) -> Option<Duration> {
        self.waiting_since.map(|since| now - since)
    }

    /// Returns the size of the log between the last committed checkpoint and `usage`.
    pub fn measure_untrimmed_log(&self, usage: Usage) -> LogSize {
        let Usage { determinant_count, retained_bytes, .. } = usage - self.committed_usage;
        LogSize { determinant_count, retained_bytes, ..LogSize::default() }
    }

    /// Like [`Self::measure_untrimmed_log`], with what a recovery from that checkpoint would take.
    pub fn describe_untrimmed_log(&self, usage: Usage) -> LogSize {
        let untrimmed = usage - self.committed_usage;
        let replay_time = self.restored_replay_time
            + untrimmed.estimate_replay_time(&self.fetch_rate)
            + untrimmed.wait_time;
        let checkpoint_bytes = self.committed_bytes;
        LogSize { replay_time, checkpoint_bytes, ..self.measure_untrimmed_log(usage) }
    }

    pub fn get_retention_limit_bytes(&self) -> u64 {
        self.limits.retention_limit_bytes
    }

    /// Returns when the flush of a checkpoint that covers `usage` is due although nothing waits for it:
    /// at the maximum age, or one replay budget after the last commit if it is worth its writes or a holder
    /// has been lost. That delay keeps holders that come and go from causing a flush in every period.
    pub fn get_idle_flush_time(&self, usage: Usage) -> Instant {
        let cached = self.idle_flush_time.get().filter(|(argument, _)| *argument == usage);
        let time = cached.map_or_else(|| self.compute_idle_flush_time(usage), |(_, time)| time);
        self.idle_flush_time.set(Some((usage, time)));
        time
    }

    fn compute_idle_flush_time(&self, usage: Usage) -> Instant {
        let untrimmed = usage - self.committed_usage;
        let written_bytes = self.checkpoint_bytes.saturating_sub(CHEAP_FLUSH_BYTES);
        let min_age = self.limits.replay_budget.mul_f64(self.due_fraction);
        let max_age = self.limits.schedule.max_flush_age.mul_f64(self.due_fraction.midpoint(1.0));
        let is_worthwhile =
            untrimmed.retained_bytes >= TRIMMED_BYTES_PER_WRITTEN_BYTE * written_bytes;
        let age = match is_worthwhile || self.has_lost_holder {
            true => Some(min_age),
            false => self.get_flush_age_for_deadline(untrimmed, written_bytes, min_age),
        };
        self.committed_at + age.map_or(max_age, |age| age.min(max_age))
    }

    /// Returns the age of a flush that lets a recovery without any holder meet the deadline. `None` if that
    /// needs no flush yet, or would need one that writes too much for what it trims.
    fn get_flush_age_for_deadline(
        &self,
        untrimmed: Usage,
        written_bytes: u64,
        min_age: Duration,
    ) -> Option<Duration> {
        let ratio = written_bytes as f64 / untrimmed.retained_bytes.max(1) as f64;
        let age = min_age.mul_f64(ratio.clamp(1.0, MAX_BUDGETS_PER_FLUSH));
        let estimate = self.estimate_recovery_without_replay();
        let limit = estimate.get_max_single_replay_time(self.get_deadline())?;
        let replay_time =
            self.restored_replay_time + untrimmed.estimate_replay_time(&self.fetch_rate);
        // Other threads may compute during calls, so only the age bounds the replay for certain.
        let max_replay_time = age.max(replay_time + untrimmed.wait_time);
        (max_replay_time <= limit || (limit / 2..=limit).contains(&replay_time)).then_some(age)
    }

    /// Returns how long a checkpoint may take to reach a holder before it is flushed. A large one
    /// gets longer, because its flush would only slow a transfer that is waiting for the same link.
    pub fn get_holder_timeout(&self) -> Duration {
        let budget = self.limits.replay_budget;
        let transfer_time =
            Duration::from_secs(self.checkpoint_bytes / MIN_TRANSFER_BYTES_PER_SECOND);
        budget.min(budget / HOLDER_TIMEOUTS_PER_BUDGET + transfer_time)
    }

    /// Returns the time in which a checkpoint should reach a holder. A long period leaves an old copy
    /// there, so its deadline is earlier than that of a shorter one on the same link.
    pub fn get_transfer_deadline(&self) -> Duration {
        let period = self.period.as_ref().map_or(Duration::ZERO, CheckpointPeriod::get_duration);
        let headroom = self.get_replay_limit().saturating_sub(period);
        period.mul_f64(MAX_YIELD_PER_PERIOD).min(headroom.mul_f64(MAX_YIELD_PER_HEADROOM))
    }

    /// Returns the time until a replay from the durable checkpoint could exceed its limit.
    pub fn get_remaining_budget(&self, now: Instant) -> Duration {
        let replay_time = self.estimate_replay_time(now, self.committed_usage);
        self.get_replay_limit().saturating_sub(replay_time + self.estimate_download_time())
    }

    /// Estimates a recovery from the checkpoint that covers `saved_usage`, or from the oldest one that
    /// the period leaves on a holder.
    pub fn estimate_recovery(&self, now: Instant, saved_usage: Usage) -> RecoveryEstimate {
        let (max_age, period_excess) =
            self.period.as_ref().map_or_else(Default::default, |period| {
                let duration = period.get_duration().min(self.get_max_unsaved_time());
                // A replay has a shorter period, but the same steps and transfers.
                let excess = duration.saturating_sub(period.get_replay_duration());
                (duration + period.get_max_transfer_time(), excess)
            });
        let send_time =
            self.period.as_ref().map_or(self.flush_time, CheckpointPeriod::get_max_transfer_time);
        let max_age = self.longest_interval.map_or(max_age, |interval| interval + send_time);
        let replay_time = self.estimate_replay_time(now, saved_usage).max(max_age);
        RecoveryEstimate {
            replay_time,
            unreplicated_replay_time: match self.saves_in_replay && self.longest_interval.is_none()
            {
                true => replay_time - period_excess,
                false => replay_time,
            },
            start_time: self.start_time.get_total_at(self.get_usage(now).compute_time),
            ..self.estimate_recovery_without_replay()
        }
    }

    /// Returns the forecast for the period that the newest checkpoint has ended.
    pub fn forecast_recovery(&self) -> Option<RecoveryForecast> {
        self.period.as_ref()?.forecast_recovery(self.last_replay_time)
    }

    /// A budget that the deadline cannot hold twice extends the deadline.
    fn get_deadline(&self) -> Duration {
        CHECKPOINTS.recovery_deadline.max(2 * self.limits.replay_budget)
    }

    fn estimate_recovery_without_replay(&self) -> RecoveryEstimate {
        RecoveryEstimate {
            detection_time: self.detection_time,
            early_start: self.early_start,
            start_time: self.start_time.get_total(),
            download_time: self.estimate_download_time(),
            replay_time: Duration::ZERO,
            unreplicated_replay_time: Duration::ZERO,
            replay_budget: self.limits.replay_budget,
        }
    }

    /// Returns how long the download and the replay may take together: what the recovery deadline
    /// leaves for them, within the replay budget (R30).
    ///
    /// If even a recovery without a replay would miss the deadline, frequent checkpoints would not help,
    /// and only the budget counts.
    pub fn get_replay_limit(&self) -> Duration {
        let (estimate, budget) =
            (self.estimate_recovery_without_replay(), self.limits.replay_budget);
        let replay_period = self.period.as_ref().filter(|_| self.saves_in_replay);
        let max_unreplicated_time = replay_period.map_or(Duration::MAX, |period| {
            period.get_replay_duration() + period.get_max_transfer_time()
        });
        let deadline = self.get_deadline();
        estimate.get_max_replay_time(deadline, max_unreplicated_time).map_or(budget, |time| {
            time.max(CHECKPOINTS.min_replay_limit)
                .saturating_add(estimate.download_time)
                .min(budget)
        })
    }

    pub fn is_computing(&self) -> bool {
        self.computing_since.is_some()
    }

    /// Returns whether a checkpoint is due even if one is uploading. Otherwise a program that
    /// follows the schedule could reach the retention limit with nothing to wait for.
    /// `kept_usage` is that of a checkpoint of the replay, which has not been started.
    pub fn is_due_for_retention(&self, kept_usage: Option<Usage>) -> bool {
        self.is_near_retention_limit(self.usage - kept_usage.unwrap_or(self.started_usage))
    }

    /// Returns whether a checkpoint is due in order to shorten the replay.
    pub fn is_due_for_replay(&self, now: Instant) -> bool {
        let is_worthwhile = |period: &CheckpointPeriod| {
            let unsaved = self.get_usage(now) - self.started_usage;
            let max_log_bytes =
                MAX_SKIPPED_LOG_BYTES.max(TRIMMED_BYTES_PER_WRITTEN_BYTE * self.checkpoint_bytes);
            unsaved.retained_bytes - unsaved.located_bytes >= max_log_bytes
                || unsaved.estimate_replay_time(&self.fetch_rate)
                    >= period.get_duration() / MAX_PERIOD_PER_REPLAY
        };
        // A newer checkpoint could not overtake a transfer, and would need another buffer (R27).
        let has_period_ended = (self.period.as_ref()).is_some_and(|period| {
            now >= period.ends_at() && !period.is_in_transfer() && is_worthwhile(period)
        });
        has_period_ended || self.is_near_replay_limit(now)
    }

    /// Returns whether a checkpoint is due for the replay, whatever the period.
    pub fn is_near_replay_limit(&self, now: Instant) -> bool {
        let unsaved = self.get_usage(now) - self.started_usage;
        let replay_time = unsaved.estimate_replay_time(&self.fetch_rate);
        let is_due = match self.is_in_transfer() {
            true => replay_time >= self.get_replay_limit(),
            // No session sees the other threads, so only the elapsed time bounds what they have computed.
            false => replay_time + unsaved.wait_time >= self.get_max_unsaved_time(),
        };
        is_due || self.is_near_determinant_limit(unsaved)
    }

    fn is_in_transfer(&self) -> bool {
        self.period.as_ref().is_some_and(CheckpointPeriod::is_in_transfer)
    }

    /// Returns the period of the last checkpoint, or `None` without an agent.
    pub fn get_period(&self) -> Option<Duration> {
        self.period.as_ref().map(CheckpointPeriod::get_duration)
    }

    /// Returns whether that period would have ended if it lasted `duration`, which is not shorter.
    pub fn has_period_ended(&self, now: Instant, duration: Duration) -> bool {
        self.period.as_ref().is_some_and(|period| {
            now >= period.ends_at() + duration.saturating_sub(period.get_duration())
        })
    }

    /// Returns whether a replay should save its progress, so that a second crash does not repeat it.
    pub fn has_replay_period_ended(&self, now: Instant) -> bool {
        self.period.as_ref().is_some_and(|period| now >= period.get_replay_end())
    }

    /// Returns whether the shards need a durable checkpoint in order to trim the log.
    pub fn is_trim_due(&self) -> bool {
        let untrimmed = self.usage - self.committed_usage;
        self.is_near_retention_limit(untrimmed) || self.is_near_determinant_limit(untrimmed)
    }

    /// Returns whether a checkpoint is due for `reservation`, even if one is uploading. A process that then
    /// blocks can trim all but half of its reservation without its program.
    pub fn is_due_for_reservation(&self, reservation: Reservation) -> bool {
        self.is_near_reservation(self.usage - self.started_usage, reservation)
    }

    /// Returns whether the flush of a checkpoint that covers `usage` is due for `reservation`.
    pub fn is_flush_due_for_reservation(&self, usage: Usage, reservation: Reservation) -> bool {
        self.is_near_reservation(usage - self.committed_usage, reservation)
    }

    pub fn exceeds_reservation(&self, reservation: Reservation) -> bool {
        (self.usage - self.committed_usage).measure_fraction(reservation) > 1.0
    }

    fn is_near_reservation(&self, usage: Usage, reservation: Reservation) -> bool {
        let write_ratio = if reservation.is_full { MAX_FULL_WRITE_RATIO } else { 1 };
        usage.retained_bytes > self.checkpoint_bytes / write_ratio
            && self.is_near(usage.measure_fraction(reservation), 0.5)
    }

    /// Returns the replay time at which a checkpoint must start, so that it leaves this machine and
    /// can be downloaded within the replay limit.
    fn get_max_unsaved_time(&self) -> Duration {
        // Without a cap, a large checkpoint would be due again before it has arrived. The lower one
        // leaves capacity for a period of over half the limit.
        let (send_time, max_transfer_fraction, due_fraction) = match &self.period {
            Some(period) => (period.get_max_transfer_time(), 0.4, 1.0),
            None => (self.flush_time, 0.5, self.due_fraction),
        };
        let (limit, transfer_time) =
            (self.get_replay_limit(), send_time + self.estimate_download_time());
        let time =
            limit.mul_f64(due_fraction) - transfer_time.min(limit.mul_f64(max_transfer_fraction));
        // A shorter one would keep the servers busy, and not even halve the recovery.
        if self.streamed_rate.is_some() { time.max(transfer_time) } else { time }
    }

    fn estimate_download_time(&self) -> Duration {
        let length = self.checkpoint_bytes;
        let measured_time = self.streamed_rate.and_then(|rate| rate.estimate_download_time(length));
        measured_time.unwrap_or_else(|| self.fetch_rate.estimate_time(length))
    }

    fn estimate_replay_time(&self, now: Instant, saved_usage: Usage) -> Duration {
        (self.get_usage(now) - saved_usage).estimate_replay_time(&self.fetch_rate)
    }

    /// The other half of the limit is for the calls that are made during the flush.
    fn is_near_retention_limit(&self, usage: Usage) -> bool {
        self.is_near(usage.retained_bytes as f64, self.limits.retention_limit_bytes as f64 / 2.0)
    }

    fn is_near_determinant_limit(&self, usage: Usage) -> bool {
        self.is_near(usage.determinant_count as f64, MAX_DETERMINANT_COUNT as f64)
    }

    fn is_near(&self, amount: f64, limit: f64) -> bool {
        amount >= limit * self.due_fraction
    }

    pub fn get_usage(&self, now: Instant) -> Usage {
        let elapsed = self.computing_since.map_or(Duration::ZERO, |since| now - since);
        Usage { compute_time: self.usage.compute_time + elapsed, ..self.usage }
    }
}

fn draw_due_fraction(random: &mut fastrand::Rng) -> f64 {
    MIN_DUE_FRACTION + random.f64() * (MAX_DUE_FRACTION - MIN_DUE_FRACTION)
}
