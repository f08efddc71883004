//! Makes a follower whose log syncs nothing count as silent, so that the other two voters exclude it.
//!
//! It answers heartbeats, but cannot sync the mark of a peer that reboots, which would therefore wait
//! for it. So it reports `WriteStall`, and its leader ignores it while the third voter responds and
//! writes. Safety depends on none of this: a voter may be excluded at any time.

use tuplelog_protocol::cluster::Member;
use tuplelog_protocol::timing::SERVERS;
use tuplelog_state::StateMachine;
use tuplelog_storage::{LogMark, LogStore};

use super::Replica;
use crate::config::{HEARTBEAT_TICKS, count_ticks};
use crate::context::Resources;
use crate::message::Body;

/// A log is stalled once one frame has been pending for this long.
const STALL_TICKS: u64 = count_ticks(SERVERS.disk_stall_timeout.as_millis() as u64);
/// Once a frame has been pending for this long, the idle logs of the server write one too.
const PROBE_TICKS: u64 = count_ticks(1_000);

/// Times the pending frame of a log.
#[derive(Default)]
pub(crate) struct WriteTimer {
    mark: LogMark,
    pending_tick_count: u64,
}

impl WriteTimer {
    pub fn handle_tick(&mut self, store: &LogStore) {
        let has_synced = std::mem::replace(&mut self.mark, store.get_mark()) != self.mark;
        self.pending_tick_count =
            if store.has_pending_frame() && !has_synced { self.pending_tick_count + 1 } else { 0 };
    }

    /// Returns whether the idle logs of the server should write now, to learn whether they stall too.
    pub fn is_probe_due(&self) -> bool {
        self.pending_tick_count > 0 && self.pending_tick_count.is_multiple_of(PROBE_TICKS)
    }

    fn is_stalled(&self) -> bool {
        self.pending_tick_count >= STALL_TICKS
    }
}

impl<M: StateMachine, T> Replica<M, T> {
    /// It is called on every tick.
    pub(super) fn report_write_stall(&self, resources: &mut Resources) {
        if resources.write_timer.is_stalled()
            && resources.tick.is_multiple_of(HEARTBEAT_TICKS as u64)
        {
            for peer in self.peers.iter().filter(|peer| peer.check.is_some()) {
                resources.send_message(self.address, peer.member, Body::WriteStall);
            }
        }
    }

    pub(super) fn is_peer_stalled(&self, member: &Member, tick: u64) -> bool {
        self.peers.get_peer(member.replica).is_some_and(|peer| peer.is_stalled(tick))
    }

    /// Returns whether this replica leads, and `member` is the only one of three voters that cannot write.
    pub(super) fn ignores_stalled_follower(&self, resources: &Resources, member: Member) -> bool {
        let tick = resources.tick;
        self.leadership.is_some()
            && self.is_peer_stalled(&member, tick)
            && resources.config.token_store.is_some()
            && !resources.write_timer.is_stalled()
            && (self.find_partner(member).and_then(|own| self.peers.get_peer(own.replica)))
                .is_some_and(|partner| partner.is_responsive(tick) && !partner.is_stalled(tick))
    }
}
