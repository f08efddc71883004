//! The write errors that the processes of a user have found on the file systems of a machine (R32).
//!
//! Linux reports a failed writeback to each descriptor that was open at the time, but to a later one only
//! until anybody has seen the error. So whoever sees one records it here, for all others.
//!
//! The tables are indexed by device number. Two devices with one index share their errors, but not their checks.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, AtomicU64};

use rustix::io::Errno;

/// A prime, so that the major and the minor number both select the index.
const DEVICE_SLOT_COUNT: u32 = 1021;
/// Holds `u32::MAX / DEVICE_SLOT_COUNT`.
const DEVICE_TAG_BITS: u32 = 23;
const ERRNO_BITS: u32 = 12;

/// The `st_dev` of a file system, which has 32 bits in the kernel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Device(pub u32);

/// How long the descriptor of a check has been open.
#[derive(Clone, Copy)]
pub(crate) enum DescriptorAge {
    /// It misses an error that another program has seen.
    New,
    Retained,
}

/// The number of write errors that had been recorded on this machine at some time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WriteErrorCount(u64);

#[repr(C)]
struct DeviceSlot {
    /// The number of the last error, above its errno.
    last_error: AtomicU64,
    /// By [`DescriptorAge`]: the number of the last sync that a check has followed, above the tag of the device.
    last_checks: [AtomicU64; 2],
    /// The device, while each of its checks fails.
    broken_device: AtomicU32,
}

/// All zeros are an empty table.
#[repr(C)]
pub(crate) struct WriteErrors {
    error_count: AtomicU64,
    slots: [DeviceSlot; DEVICE_SLOT_COUNT as usize],
}

impl WriteErrors {
    fn get_slot(&self, device: Device) -> &DeviceSlot {
        &self.slots[(device.0 % DEVICE_SLOT_COUNT) as usize]
    }

    pub fn get_count(&self) -> WriteErrorCount {
        WriteErrorCount(self.error_count.load(SeqCst))
    }

    pub fn record_error(&self, device: Device, errno: Errno) {
        let number = self.error_count.fetch_add(1, SeqCst) + 1;
        let error = number << ERRNO_BITS | errno.raw_os_error() as u64;
        self.get_slot(device).last_error.fetch_max(error, SeqCst);
    }

    /// Returns the last error of `device`, if it was recorded after `baseline`.
    pub fn find_error(&self, device: Device, baseline: WriteErrorCount) -> Option<Errno> {
        let error = self.get_slot(device).last_error.load(SeqCst);
        (error >> ERRNO_BITS > baseline.0)
            .then(|| Errno::from_raw_os_error((error % (1 << ERRNO_BITS)) as i32))
    }

    /// Must follow the [`Self::record_error`] of the check, so that no reader skips its own check too early.
    pub fn record_check(&self, device: Device, age: DescriptorAge, sync_number: u64) {
        let check = sync_number << DEVICE_TAG_BITS | u64::from(device.0 / DEVICE_SLOT_COUNT);
        self.get_slot(device).last_checks[age as usize].fetch_max(check, SeqCst);
    }

    /// Returns whether some process has checked `device` after the sync `sync_number`, or a later one.
    pub fn is_checked(&self, device: Device, age: DescriptorAge, sync_number: u64) -> bool {
        let check = self.get_slot(device).last_checks[age as usize].load(SeqCst);
        check >> DEVICE_TAG_BITS >= sync_number
            && check % (1 << DEVICE_TAG_BITS) == u64::from(device.0 / DEVICE_SLOT_COUNT)
    }

    pub fn is_broken(&self, device: Device) -> bool {
        self.get_slot(device).broken_device.load(SeqCst) == device.0
    }

    pub fn set_broken(&self, device: Device, is_broken: bool) {
        self.get_slot(device).broken_device.store(if is_broken { device.0 } else { 0 }, SeqCst);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn devices_with_one_index_share_errors_but_not_checks() {
        // SAFETY: all fields are atomic integers.
        let errors: WriteErrors = unsafe { std::mem::zeroed() };
        let [first, other, alias] = [u32::MAX, 7, u32::MAX - DEVICE_SLOT_COUNT].map(Device);
        let baseline = errors.get_count();
        errors.record_error(first, Errno::NOSPC);
        let found = [first, other, alias].map(|device| errors.find_error(device, baseline));
        assert_eq!(found, [Some(Errno::NOSPC), None, Some(Errno::NOSPC)]);
        assert_eq!(errors.find_error(first, errors.get_count()), None);

        errors.record_check(first, DescriptorAge::New, 5);
        let checks = [4, 5, 6].map(|number| errors.is_checked(first, DescriptorAge::New, number));
        assert_eq!(checks, [true, true, false]);
        assert!(!errors.is_checked(first, DescriptorAge::Retained, 5));
        assert!(!errors.is_checked(alias, DescriptorAge::New, 5));
    }
}
