//! When each sender of one kind was last heard, and the rule for faults that most of them share.

use std::hash::Hash;
use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::control::clock::Uptime;

/// Returns whether a fault of `affected_count` among `total_count` machines is more likely one of the
/// observer or of the load. It is, if they are more than half and at least two.
pub(super) fn is_widespread(affected_count: usize, total_count: usize) -> bool {
    affected_count > (total_count / 2).max(1)
}

pub(in crate::control) struct SilenceTable<K> {
    /// When the leader last learned of each sender, and how long that had been silent by then.
    rows: FxHashMap<K, (Uptime, Duration)>,
    /// The last census at which silence was widespread.
    mass_silence_at: Option<Uptime>,
    /// The last census at which nobody was heard.
    total_silence_at: Uptime,
}

impl<K> Default for SilenceTable<K> {
    fn default() -> Self {
        Self { rows: FxHashMap::default(), mass_silence_at: None, total_silence_at: Uptime::ZERO }
    }
}

impl<K: Copy + Eq + Hash> SilenceTable<K> {
    /// Records that `sender` was heard `age` before `now`.
    pub fn record_message(&mut self, sender: K, age: Duration, now: Uptime) {
        let row = self.rows.entry(sender).or_insert((now, age));
        if age < now - row.0 + row.1 {
            *row = (now, age);
        }
    }

    /// Returns `None` if this leader has not heard of `sender`.
    pub fn get_silence(&self, sender: K, now: Uptime) -> Option<Duration> {
        self.rows.get(&sender).map(|&(time, age)| (now + age).saturating_sub(time))
    }

    pub fn is_heard_within(&self, sender: K, timeout: Duration, now: Uptime) -> bool {
        self.get_silence(sender, now).is_some_and(|silence| silence < timeout)
    }

    /// Returns the silence of `sender` within this term.
    pub fn measure_silence(&self, sender: K, now: Uptime) -> Duration {
        self.get_silence(sender, now).unwrap_or(now)
    }

    /// Returns the part of the silence of `sender` that most others did not share.
    pub fn measure_own_silence(&self, sender: K, now: Uptime) -> Duration {
        self.measure_silence(sender, now).min(now - self.mass_silence_at.unwrap_or_default())
    }

    /// Returns whether silence was widespread at the census of `now`.
    pub(super) fn has_mass_silence(&self, now: Uptime) -> bool {
        self.mass_silence_at == Some(now)
    }

    /// Returns for how long at least one sender has been heard.
    pub fn measure_contact(&self, now: Uptime) -> Duration {
        now - self.total_silence_at
    }

    /// Counts which of `members` have been silent for `timeout`. If most have, `is_explained` tells
    /// whether one ordinary fault accounts for them.
    pub(super) fn take_census(
        &mut self,
        members: impl Iterator<Item = K>,
        is_explained: impl Fn(&[K]) -> bool,
        timeout: Duration,
        now: Uptime,
    ) {
        let (heard, silent): (Vec<_>, Vec<_>) =
            members.partition(|&member| self.is_heard_within(member, timeout, now));
        if is_widespread(silent.len(), silent.len() + heard.len()) && !is_explained(&silent) {
            self.mass_silence_at = Some(now);
        }
        if heard.is_empty() {
            self.total_silence_at = now;
        }
    }

    /// Drops the senders that have been silent for `timeout`, except those for which `is_known` holds.
    pub(super) fn drop_silent_senders(
        &mut self,
        timeout: Duration,
        is_known: impl Fn(K) -> bool,
        now: Uptime,
    ) {
        self.rows.retain(|&sender, (time, _)| now - *time < timeout || is_known(sender));
    }
}
