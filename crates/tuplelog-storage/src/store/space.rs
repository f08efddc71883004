//! The capacity of a log, its pressure, and the size and preparation of segments.
//!
//! The logs of a server have one budget: each computes the same reserves and the same pressure, from
//! the capacity of the server.

use std::io::{self, Read};

use tuplelog_protocol::admission::{Budgets, Priority};
use tuplelog_protocol::cluster::{DiskCapacity, Pressure};

use super::LogStore;
use super::cleaner::FULL_LIVE_PER_GARBAGE;
use crate::disk::{allocate_file, measure_free_bytes, write_file};
use crate::error::IoError;
use crate::files::FileState;
use crate::format::{FileId, FileKind};
use crate::fs::{BLOCK_BYTES, FileSystem, LogUsage};
use crate::job::JobQueue;
use crate::types::{DiskUsage, OtherLogs};

const MIN_SEGMENT_BYTES: u64 = 4 * BLOCK_BYTES as u64;
const MAX_SEGMENT_BYTES: u64 = 1 << 30;
/// The recent bytes of a log that writes about 2 MB/s.
const MAX_ZERO_FILL_RECENT_BYTES: u64 = 8 << 20;
/// About the entries that a leader keeps for a follower. One that is further behind gets a snapshot.
const MIN_LAG_RESERVE_BYTES: u64 = 256 << 20;
/// The puts that lengthen a backlog leave this fraction of the capacity. The shares of the tags get half of it.
const DRAIN_RESERVE_DIVISOR: u64 = 10;

#[derive(Default)]
pub(super) struct Space {
    /// The free space at the last measurement plus the length of the files at that time.
    file_system_capacity_bytes: u64,
    other_logs: OtherLogs,
    is_measuring: bool,
    has_exceeded_quota: bool,
    /// The length of the files that wait for reuse.
    recyclable_bytes: u64,
    checkpoint_reserve_bytes: u64,
    pressure: Pressure,
    budgets: Budgets,
    /// What is available beyond the reserve.
    put_bytes: u64,
    head_segment_bytes: u64,
    is_preparing_spare: bool,
}

impl LogStore {
    /// Returns the disk space of the log.
    pub fn get_usage(&self) -> DiskUsage {
        let used_bytes = self.files.get_total_bytes();
        DiskUsage {
            used_bytes,
            recyclable_bytes: self.space.recyclable_bytes,
            available_bytes: self.get_available_bytes(),
            disk_capacity: self.get_disk_capacity(),
            reserve_bytes: self.get_shared_reserve_bytes(),
            live_bytes: self.sum_live_bytes(),
            written_bytes: self.commit.written_bytes,
            cleaned_bytes: self.cleaner.cleaned_bytes,
        }
    }

    /// Returns what each priority may write to the logs of the server.
    pub fn get_budgets(&self) -> Budgets {
        match self.commit.is_out_of_space {
            true => self.space.budgets.zip_with(Budgets([0; 4]), i64::min),
            false => self.space.budgets,
        }
    }

    /// Returns what flushes may write to the logs of the server.
    pub fn get_disk_capacity(&self) -> DiskCapacity {
        let get_empty_capacity_bytes =
            |quota_bytes: u64| quota_bytes.saturating_sub(self.get_write_reserve_bytes() / 4);
        DiskCapacity {
            put_bytes: self.space.put_bytes,
            checkpoint_bytes: self.get_available_bytes().saturating_sub(self.get_kept_bytes()),
            garbage_bytes: self.get_server_used_bytes() / (FULL_LIVE_PER_GARBAGE + 1)
                + self.sum_maintenance_reserves() / 8,
            checkpoint_reserve_bytes: self.space.checkpoint_reserve_bytes,
            quota_bytes: self.options.quota_bytes.map(get_empty_capacity_bytes),
        }
    }

    /// Returns how close the log is to its quota or to a full file system.
    ///
    /// The store refuses no write. The caller's admission has to keep the reserve free that
    /// [`Pressure::Depleted`] marks, which snapshots and the cleaner need to drain the disk.
    pub fn get_pressure(&self) -> Pressure {
        if self.commit.is_out_of_space { Pressure::Depleted } else { self.space.pressure }
    }

    /// Returns whether an import may write `length` more bytes. It gets half of the reserve, so that
    /// a replica can follow a leader that has an equal disk and has filled it.
    pub fn has_capacity_for_import(&self, length: u64) -> bool {
        self.get_available_bytes() >= length + self.get_reserve_bytes() / 2
    }

    /// Returns the total length of the files.
    pub fn get_used_bytes(&self) -> u64 {
        self.files.get_total_bytes()
    }

    /// Returns the length of the files that do not wait for reuse.
    pub fn get_needed_bytes(&self) -> u64 {
        self.files.get_total_bytes().saturating_sub(self.space.recyclable_bytes)
    }

    /// Learns what the other logs of the server occupy and need.
    pub fn set_other_logs(&mut self, other_logs: OtherLogs) {
        let old_bytes = std::mem::replace(&mut self.space.other_logs, other_logs).used_bytes;
        // The first report is no growth, and what they free counts from the next measurement on.
        if old_bytes > 0 {
            let capacity_bytes = &mut self.space.file_system_capacity_bytes;
            *capacity_bytes =
                capacity_bytes.saturating_sub(other_logs.used_bytes.saturating_sub(old_bytes));
        }
        self.update_pressure();
    }

    /// Changes [`Options::quota_bytes`](crate::Options::quota_bytes).
    pub fn set_quota_bytes(&mut self, quota_bytes: Option<u64>) {
        self.options.quota_bytes = quota_bytes;
        self.update_pressure();
    }

    /// Makes every level of pressure below [`Pressure::Depleted`] begin `reserve_bytes` earlier, but
    /// by at most a third of the capacity of the server.
    pub fn set_checkpoint_reserve_bytes(&mut self, reserve_bytes: u64) {
        self.space.checkpoint_reserve_bytes = reserve_bytes;
        self.update_pressure();
    }

    pub(super) fn measure_free_space(&mut self) {
        if !std::mem::replace(&mut self.space.is_measuring, true) {
            let usage = self.take_usage();
            let measure =
                move |file_system: &dyn FileSystem| measure_free_bytes(file_system, usage);
            self.submit_job(JobQueue::Read, Vec::new(), measure, move |store, result| {
                store.space.is_measuring = false;
                if let Some(free_bytes) = store.check_job_result(result) {
                    // The files that were created meanwhile may not have been counted.
                    let new_bytes = store.get_used_bytes().saturating_sub(usage.used_bytes);
                    store.record_free_bytes(free_bytes.saturating_sub(new_bytes));
                }
            });
        }
    }

    pub(super) fn take_usage(&mut self) -> LogUsage {
        let has_exceeded_quota = std::mem::take(&mut self.space.has_exceeded_quota);
        LogUsage { used_bytes: self.get_used_bytes(), has_exceeded_quota }
    }

    pub(super) fn record_lack_of_space(&mut self, error: &IoError) {
        self.space.has_exceeded_quota |= error.is_quota_exceeded();
        self.record_free_bytes(0);
    }

    pub(super) fn record_free_bytes(&mut self, free_bytes: u64) {
        self.space.file_system_capacity_bytes =
            free_bytes.saturating_add(self.files.get_total_bytes());
        self.update_pressure();
    }

    pub(super) fn record_new_segment(&mut self, length: u64) {
        self.space.head_segment_bytes = length;
        self.update_pressure();
        // Other logs share the file system, and can fill a reserve in less than a second.
        self.measure_free_space();
    }

    pub(super) fn update_pressure(&mut self) {
        self.space.recyclable_bytes =
            self.files.list_recyclable().map(|(_, info)| info.length).sum();
        let capacity_bytes = self.get_server_capacity_bytes();
        let reserve_bytes =
            self.get_reserve_bytes() + self.space.checkpoint_reserve_bytes.min(capacity_bytes / 3);
        let available_bytes =
            self.get_available_bytes().min(Budgets::UNLIMITED_BYTES as u64) as i64;
        let put_bytes = available_bytes - reserve_bytes as i64;
        let drain_bytes = (capacity_bytes / DRAIN_RESERVE_DIVISOR) as i64;
        let checkpoint_bytes = available_bytes - self.get_kept_bytes() as i64;
        let budgets = Budgets([
            put_bytes - drain_bytes,
            put_bytes - drain_bytes / 2,
            put_bytes,
            checkpoint_bytes,
        ]);
        (self.space.budgets, self.space.put_bytes) = (budgets, put_bytes.max(0) as u64);
        let pressure = match self.space.put_bytes {
            _ if checkpoint_bytes <= 0 => Pressure::Depleted,
            0 => Pressure::Exhausted,
            _ if budgets[Priority::Backlog] <= 0 => Pressure::Full,
            put_bytes if put_bytes < self.get_headroom_bytes() => Pressure::High,
            _ => Pressure::Normal,
        };
        self.reclaim.is_due |= std::mem::replace(&mut self.space.pressure, pressure) < pressure;
    }

    /// Returns the capacity at which [`Pressure::High`] begins.
    fn get_headroom_bytes(&self) -> u64 {
        self.get_server_capacity_bytes() / 4
    }

    /// Returns what is available beyond the reserve.
    pub(super) fn get_put_bytes(&self) -> u64 {
        self.space.put_bytes
    }

    /// Returns the part of `optional_bytes` that the log can afford: none at [`Pressure::High`], and
    /// all with twice the capacity at which that begins. With a step instead, the log would release
    /// all of it at once, and the cleaner would then alternate between a burst and a pause.
    pub(super) fn scale_by_put_capacity(&self, optional_bytes: u64) -> u64 {
        let headroom_bytes = self.get_headroom_bytes().max(1);
        let surplus_bytes = self.space.put_bytes.saturating_sub(headroom_bytes);
        (optional_bytes as f64 * (surplus_bytes as f64 / headroom_bytes as f64).min(1.0)) as u64
    }

    fn get_reserve_bytes(&self) -> u64 {
        self.sum_maintenance_reserves() + self.get_write_reserve_bytes()
    }

    fn sum_maintenance_reserves(&self) -> u64 {
        let sum_bytes = self.get_shared_reserve_bytes() + self.space.other_logs.reserve_bytes;
        sum_bytes.max(self.get_maintenance_reserve_bytes())
    }

    /// Returns what this log adds to the reserve of its server. One without data cleans nothing.
    fn get_shared_reserve_bytes(&self) -> u64 {
        let unneeded_bytes = (4 * self.get_segment_bytes()).saturating_sub(self.sum_live_bytes());
        self.get_maintenance_reserve_bytes() - unneeded_bytes
    }

    fn sum_live_bytes(&self) -> u64 {
        self.replicas.values().map(|replica| replica.table.get_payload_bytes()).sum()
    }

    /// Capacity for the head segment, a pack of the cleaner, and the new snapshots.
    fn get_maintenance_reserve_bytes(&self) -> u64 {
        4 * self.get_segment_bytes() + 2 * self.estimate_concurrent_snapshot_bytes()
    }

    /// Capacity for checkpoints, and for the writes that were admitted before the pressure rose: the
    /// proposals in flight, and the committed entries by which this log is behind its leaders.
    fn get_write_reserve_bytes(&self) -> u64 {
        let capacity_bytes = self.get_server_capacity_bytes();
        (capacity_bytes / 32)
            .max(MIN_LAG_RESERVE_BYTES.min(capacity_bytes / 8))
            .max(self.options.in_flight_bytes.min(capacity_bytes / 4))
    }

    /// Returns what is left at [`Pressure::Depleted`]. Few proposals are in flight by then, so it has a
    /// quarter of the write reserve for them and for takes.
    fn get_kept_bytes(&self) -> u64 {
        self.sum_maintenance_reserves() + self.get_write_reserve_bytes() / 4
    }

    /// Returns the length of a full-size segment, the unit of every reserve.
    pub(super) fn get_segment_bytes(&self) -> u64 {
        let share_bytes = self.get_server_capacity_bytes() / (self.space.other_logs.count + 1);
        let capacity_bytes = self.get_capacity_bytes().min(share_bytes);
        round_segment_bytes(self.options.segment_bytes.min(capacity_bytes / 32))
    }

    pub(super) fn get_next_segment_bytes(&self) -> u64 {
        let full_bytes = self.get_segment_bytes();
        round_segment_bytes(match self.get_pressure() {
            Pressure::Exhausted | Pressure::Depleted => full_bytes / 64,
            _ => (2 * self.space.head_segment_bytes).clamp(full_bytes / 64, full_bytes),
        })
    }

    /// On a full disk, the space of a free segment is needed for snapshots and packs.
    pub(super) fn is_worth_recycling(&self, file: FileId, length: u64) -> bool {
        let lengths = self.get_next_segment_bytes() / 2..=2 * self.get_segment_bytes();
        matches!(file.kind(), FileKind::Segment | FileKind::Spare)
            && !self.ownership.is_inherited(file)
            && lengths.contains(&length)
            && length.is_multiple_of(BLOCK_BYTES as u64)
            && self.get_pressure() < Pressure::Exhausted
    }

    /// Allocates the next segment if none is free, so that no commit waits for that. A log with few and
    /// small frames also fills it with zeros: a sync of blocks that were written before needs no journal
    /// commit, which halves its latency. For other logs that is not worth writing everything twice.
    pub(super) fn prepare_spare_if_needed(&mut self) {
        let is_needed = self.space.recyclable_bytes == 0
            && self.commit.frames.is_head_half_full()
            && self.get_pressure() == Pressure::Normal;
        if !is_needed || self.space.is_preparing_spare || self.reclaim.is_paused {
            return;
        }
        self.space.is_preparing_spare = true;
        let length = self.get_next_segment_bytes();
        let file = self.files.allocate_id(FileKind::Spare, length);
        let needs_zeros = self.commit.frames.has_small_frames()
            && self.reclaim.recent_written_bytes < MAX_ZERO_FILL_RECENT_BYTES;
        let work = move |file_system: &dyn FileSystem| match needs_zeros {
            true => write_file(file_system, file, |output| {
                io::copy(&mut io::repeat(0).take(length), output).map(drop)
            })
            .map(drop),
            false => allocate_file(file_system, file, length),
        };
        self.submit_job(JobQueue::Background, vec![file], work, move |store, result| {
            store.space.is_preparing_spare = false;
            match store.check_job_result(result) {
                Some(()) => store.files.set_state(file, FileState::Recyclable),
                // The file may not exist; at this length it is removed and not recycled.
                None => store.files.set_length(file, 0),
            }
            store.update_pressure();
        });
    }

    /// Returns the length that the files may reach, by the quota and the file system.
    pub fn get_capacity_bytes(&self) -> u64 {
        let quota_bytes = self.options.quota_bytes.unwrap_or(u64::MAX);
        let share_bytes = quota_bytes.saturating_sub(self.space.other_logs.used_bytes);
        self.space.file_system_capacity_bytes.min(share_bytes)
    }

    /// Returns the length that the files of all logs of the server may reach.
    fn get_server_capacity_bytes(&self) -> u64 {
        self.get_capacity_bytes().saturating_add(self.space.other_logs.used_bytes)
    }

    fn get_server_used_bytes(&self) -> u64 {
        self.get_used_bytes() + self.space.other_logs.used_bytes
    }

    fn get_available_bytes(&self) -> u64 {
        let capacity_bytes =
            self.get_capacity_bytes().saturating_add(self.space.other_logs.recyclable_bytes);
        capacity_bytes.saturating_sub(self.get_needed_bytes())
    }
}

fn round_segment_bytes(length: u64) -> u64 {
    length.clamp(MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES).next_multiple_of(BLOCK_BYTES as u64)
}
