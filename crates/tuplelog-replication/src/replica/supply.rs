//! Answers the requests of a peer that catches up. Any replica serves the payloads of a round.

use tuplelog_protocol::cluster::Member;
use tuplelog_state::StateMachine;
use tuplelog_storage::PayloadInfo;

use super::Replica;
use crate::context::Resources;
use crate::leadership::Follower;
use crate::message::Body;
use crate::transfer::{Export, MAX_PIECE_PAYLOAD_COUNT, PayloadRequest, Piece, PieceRequest};

impl<M: StateMachine, T> Replica<M, T> {
    fn get_follower(&mut self, member: Member) -> Option<&mut Follower> {
        self.leadership.as_mut()?.followers.get_mut(&member.replica)
    }

    fn get_export(&mut self, member: Member, index: u64) -> Option<&mut Export> {
        self.get_follower(member)?.export.as_mut().filter(|export| export.get_index() == index)
    }

    pub(super) fn handle_snapshot_request(&mut self, from: Member) {
        if let Some(follower) = self.get_follower(from) {
            follower.is_snapshot_requested = true;
        }
    }

    pub(super) fn handle_offer_accepted(&mut self, tick: u64, from: Member, index: u64) {
        if let Some(export) = self.get_export(from, index) {
            export.renew_pin(tick);
        }
    }

    /// `index` is that of the snapshot, or `None` in a round.
    pub(super) fn handle_piece_request(
        &mut self,
        resources: &mut Resources,
        from: Member,
        index: Option<u64>,
        request: PieceRequest,
    ) {
        let (source, piece_bytes) = (self.address, resources.config.transfer_piece_bytes);
        let mut export = index.and_then(|index| self.get_export(from, index));
        let pin = export.as_mut().and_then(|export| export.renew_pin(resources.tick));
        if pin.is_some() != index.is_some() {
            return;
        }
        let piece = match request {
            PieceRequest::State { offset } => {
                export.and_then(|export| export.read_state(offset, piece_bytes))
            }
            PieceRequest::List { start } => {
                let count =
                    (piece_bytes / size_of::<PayloadInfo>()).clamp(1, MAX_PIECE_PAYLOAD_COUNT);
                let payloads =
                    resources.store.list_transfer_payloads(source.shard, pin, start, count);
                Some(Piece::List { start, payloads })
            }
            PieceRequest::Payloads(ids) => {
                if ids.len() <= MAX_PIECE_PAYLOAD_COUNT {
                    let snapshot = index.zip(pin);
                    resources.supply_payloads(PayloadRequest {
                        source,
                        follower: from,
                        snapshot,
                        ids,
                    });
                }
                None
            }
        };
        if let Some(piece) = piece {
            resources.send_message(source, from, Body::Piece { index, piece });
        }
    }
}
