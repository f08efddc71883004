//! The snapshot with which a leader ends a catch-up.

use bytes::Bytes;
use tuplelog_protocol::cluster::Member;
use tuplelog_protocol::codec::Payload;
use tuplelog_protocol::ids::{Digest, LogIndex};
use tuplelog_state::StateSnapshot;
use tuplelog_storage::TransferId;

use super::{Offer, PEER_TIMEOUT_TICKS, Piece, REPEAT_INTERVAL_TICKS, SnapshotHeader};
use crate::config::count_ticks;
use crate::context::{Address, Resources};
use crate::job::Computed;
use crate::message::Body;

/// After the installation, the lag of the follower must shrink in every period of this length.
const LAG_PERIOD_TICKS: u64 = count_ticks(15_000);

enum Phase {
    Serializing,
    Sending {
        state: Bytes,
        digest: Digest,
        response_tick: u64,
        next_offer_tick: u64,
    },
    /// The follower has the snapshot. The pin still keeps the entries that it needs next.
    Following {
        lag: u64,
        lag_tick: u64,
    },
}

/// A snapshot that is pinned for one follower.
pub(crate) struct Export {
    leader: Address,
    follower: Member,
    header: SnapshotHeader,
    pin: TransferId,
    phase: Phase,
}

impl Export {
    /// Pins the payloads of the replica, which must be those of `header` and `snapshot`.
    pub fn begin(
        resources: &mut Resources,
        leader: Address,
        follower: Member,
        header: SnapshotHeader,
        snapshot: Box<dyn StateSnapshot>,
    ) -> Self {
        let index = header.index;
        let serialize = move || {
            let mut state = Vec::new();
            snapshot.write_to(&mut state)?;
            Ok(Computed::Serialized { index, digest: Digest::compute(&state), state: state.into() })
        };
        resources.computations.push_back((leader.shard, Box::new(serialize)));
        resources.export_count += 1;
        Self {
            leader,
            follower,
            header,
            pin: resources.store.begin_transfer(leader.shard, LogIndex(index)),
            phase: Phase::Serializing,
        }
    }

    pub fn end(mut self, resources: &mut Resources) {
        self.stop_sending(resources, Phase::Following { lag: 0, lag_tick: 0 });
        resources.store.end_transfer(self.pin);
    }

    fn stop_sending(&mut self, resources: &mut Resources, next_phase: Phase) {
        if !self.is_installed() {
            resources.export_count -= 1;
            let snapshot = Some((self.header.index, self.pin));
            resources.transfer_source.cancel_requests(|request| request.snapshot == snapshot);
            resources.store.unpin_transfer_payloads(self.pin);
            self.phase = next_phase;
        }
    }

    pub fn get_index(&self) -> u64 {
        self.header.index
    }

    pub fn is_serializing(&self) -> bool {
        matches!(self.phase, Phase::Serializing)
    }

    pub fn is_installed(&self) -> bool {
        matches!(self.phase, Phase::Following { .. })
    }

    pub fn handle_serialized(&mut self, tick: u64, state: Bytes, digest: Digest) {
        if matches!(self.phase, Phase::Serializing) {
            self.phase =
                Phase::Sending { state, digest, response_tick: tick, next_offer_tick: tick };
        }
    }

    /// Notes that the follower is still importing. Returns the pin if the export serves requests.
    pub fn renew_pin(&mut self, tick: u64) -> Option<TransferId> {
        let Phase::Sending { response_tick, .. } = &mut self.phase else { return None };
        *response_tick = tick;
        Some(self.pin)
    }

    /// Returns up to `max_bytes` of the state from `offset` on, unless that is its end.
    pub fn read_state(&self, offset: u64, max_bytes: usize) -> Option<Piece> {
        let Phase::Sending { state, digest, .. } = &self.phase else { return None };
        let start = usize::try_from(offset).ok().filter(|start| *start < state.len())?;
        let bytes = Payload(state.slice(start..state.len().min(start + max_bytes)));
        Some(Piece::State { digest: *digest, offset, bytes })
    }

    /// Sends what is due to a follower that has the log up to `matched_index` and lacks `lag`
    /// entries. Returns false when the export should end.
    pub fn advance(
        &mut self,
        resources: &mut Resources,
        leader_term: u64,
        matched_index: u64,
        lag: u64,
    ) -> bool {
        let tick = resources.tick;
        if matched_index >= self.header.index {
            self.stop_sending(resources, Phase::Following { lag, lag_tick: tick });
        }
        match &mut self.phase {
            Phase::Serializing => true,
            Phase::Sending { state, digest, response_tick, next_offer_tick } => {
                if tick >= *next_offer_tick {
                    *next_offer_tick = tick + REPEAT_INTERVAL_TICKS;
                    let offer = Offer {
                        leader_term,
                        header: self.header.clone(),
                        state_length: state.len() as u64,
                        state_digest: *digest,
                    };
                    resources.send_message(self.leader, self.follower, Body::Offer(offer));
                }
                tick - *response_tick < PEER_TIMEOUT_TICKS
            }
            Phase::Following { lag: earlier_lag, lag_tick } => {
                if tick - *lag_tick < LAG_PERIOD_TICKS {
                    return true;
                }
                *lag_tick = tick;
                lag < std::mem::replace(earlier_lag, lag)
            }
        }
    }
}
