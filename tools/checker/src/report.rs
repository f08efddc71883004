//! The result of a check.

use std::collections::BTreeMap;

use serde::Serialize;

/// The report describes this many violations of each check, and counts the rest.
const MAX_DESCRIBED_COUNT: u64 = 10;

/// What must hold in a history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Check {
    /// P1, P4: a tuple that was acknowledged or seen stays until a take returns it.
    NoLoss,
    /// P2, P3: a tuple is taken by one logical call, and no result has it twice. Clients cannot tell
    /// a tuple that was taken twice from one that was created twice.
    ExactlyOnce,
    /// P2: every incarnation makes the same calls and gets the same outcomes.
    IdenticalReplay,
    /// P4: a returned tuple or `record` value was sent earlier, with the same contents.
    NoPhantom,
    /// P5: no read returns a tuple whose take had returned before the read began.
    NoStaleRead,
    /// P5: `try_take` and `try_read` have no match only if there was none at some instant of the call.
    LinearizableNoMatch,
    /// A timeout has elapsed, and neither it nor `read_all` omits a match that lasted the whole call.
    NoOmission,
    /// A take or a read with a tag and a key passes over no older match.
    OldestMatch,
    /// P5: no call begins and returns while no shard has a majority.
    NoMinorityAnswer,
    /// Results match their templates and have a permitted length.
    ValidResult,
    /// A collective returns what the operands of its members yield, and only after they were passed.
    CollectiveResult,
    /// Incarnations are unique, and a replaced one completes no new call.
    Fencing,
    /// P6: a restored checkpoint was written, and is not older than one known to be committed.
    LatestCheckpoint,
    /// P6: the streams of an incarnation restore the parts of one checkpoint.
    ConsistentCheckpoint,
    /// No stream completes a new call before every stream of its incarnation has repeated its log.
    ReplayBarrier,
    /// P6: only a process that was killed, or whose machine was suspected or drained, is restarted.
    NoSurvivorRestart,
    /// A program does not start beside a running predecessor that has a lease, unless its job allows it.
    NoEarlyStart,
    /// P6: a killed process catches up, and a call that waits for no tuple returns, in time.
    BoundedDelay,
    /// Every process, spawned ones included, reaches `finish`, and none gets an error but a fence.
    Completion,
}

/// One counterexample.
#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    /// What does not hold.
    pub check: Check,
    /// The calls and tuples that show it.
    pub description: String,
}

/// What a history contains, and what is wrong with it.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    /// Whether there is no violation.
    pub verified: bool,
    /// The number of logical processes.
    pub process_count: u64,
    /// The number of incarnations after the first of each process.
    pub restart_count: u64,
    /// The workers that opened their process as a standby.
    pub standby_count: u64,
    /// Those of them that saw their promotion.
    pub promotion_count: u64,
    /// The number of workers that ended with a fence.
    pub fenced_count: u64,
    /// The number of logical calls.
    pub call_count: u64,
    /// The number of outcomes that were compared with that of another incarnation.
    pub replayed_call_count: u64,
    /// The number of tuples that were put.
    pub tuple_count: u64,
    /// The number of collectives, each counted once for all its members.
    pub collective_count: u64,
    /// The number of takes and reads without a match.
    pub no_match_count: u64,
    /// The number of injected faults.
    pub fault_count: u64,
    /// The longest time from a kill until the process had repeated its calls and, if it is a
    /// standby, was promoted. Outages are excluded.
    pub recovery_seconds_max: f64,
    /// The longest time from the last invocation of a standby to its promotion, outages included.
    pub promotion_seconds_max: f64,
    /// The longest call that waits for no tuple, outages excluded.
    pub call_seconds_max: f64,
    /// The number of violations of each check that has any.
    pub violation_counts: BTreeMap<Check, u64>,
    /// The first violations of each check.
    pub violations: Vec<Violation>,
}

impl Report {
    pub(crate) fn add_violation(&mut self, check: Check, description: String) {
        let count = self.violation_counts.entry(check).or_default();
        *count += 1;
        if *count <= MAX_DESCRIBED_COUNT {
            self.violations.push(Violation { check, description });
        }
    }
}
