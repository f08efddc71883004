//! Seals and opens datagrams.
//!
//! A datagram is the path id of its receiver and its packet number, each 8 bytes in little-endian
//! order, then the encrypted [`Packet`], then a 16-byte tag that also covers the two numbers.

use bytes::Bytes;
use ring::aead::{AES_128_GCM, Aad, LessSafeKey, MAX_TAG_LEN, NONCE_LEN, Nonce, UnboundKey};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tuplelog_protocol::codec;
use tuplelog_protocol::datagram::{PacketNumber, PathId, PathOffer};

use crate::packet::{Packet, SizeClass};
use crate::replay_window::ReplayWindow;

const HEADER_BYTES: usize = 16;
pub(crate) const OVERHEAD_BYTES: usize = HEADER_BYTES + MAX_TAG_LEN;

/// Returns the path that `datagram` claims to belong to. Only that path can verify the claim.
pub fn read_path_id(datagram: &[u8]) -> Option<PathId> {
    Some(PathId(u64::from_le_bytes(*datagram.first_chunk()?)))
}

/// One end of a path. No nonce repeats, because each key seals in one `Cipher` only, which cannot be
/// cloned and whose counter only grows.
pub(crate) struct Cipher {
    sealing_key: LessSafeKey,
    opening_key: LessSafeKey,
    peer_path_id: PathId,
    sealed_count: u64,
    window: ReplayWindow,
    max_datagram_bytes: usize,
}

impl Cipher {
    pub fn for_client(offer: &PathOffer) -> Self {
        Self::new(&offer.keys.client_key, &offer.keys.server_key, offer.path_id, offer)
    }

    pub fn for_server(offer: &PathOffer, client_path_id: PathId) -> Self {
        Self::new(&offer.keys.server_key, &offer.keys.client_key, client_path_id, offer)
    }

    fn new(
        sealing_key: &[u8; 16],
        opening_key: &[u8; 16],
        peer_path_id: PathId,
        offer: &PathOffer,
    ) -> Self {
        let [sealing_key, opening_key] = [sealing_key, opening_key].map(|key| {
            LessSafeKey::new(UnboundKey::new(&AES_128_GCM, key).expect("the key has 128 bits"))
        });
        Self {
            sealing_key,
            opening_key,
            peer_path_id,
            sealed_count: 0,
            window: ReplayWindow::default(),
            max_datagram_bytes: offer.max_datagram_bytes,
        }
    }

    pub fn get_next_number(&self) -> PacketNumber {
        PacketNumber(self.sealed_count)
    }

    /// Returns the length of the largest datagram of `class` on the path.
    pub fn get_max_bytes(&self, class: SizeClass) -> usize {
        self.max_datagram_bytes.min(class.get_max_bytes())
    }

    /// Returns the datagram for `packet`, unless it would exceed the limit of `class` on the path.
    pub fn seal_packet<T: Serialize>(
        &mut self,
        packet: &Packet<T>,
        class: SizeClass,
    ) -> Option<Vec<u8>> {
        let datagram_bytes = packet.measure_datagram();
        if datagram_bytes > self.get_max_bytes(class) {
            return None;
        }
        let number = self.get_next_number();
        self.sealed_count = self.sealed_count.strict_add(1);
        let mut datagram = Vec::with_capacity(datagram_bytes);
        datagram.extend(self.peer_path_id.0.to_le_bytes());
        datagram.extend(number.0.to_le_bytes());
        codec::encode_into(packet, &mut datagram);
        let (header, body) = datagram.split_at_mut(HEADER_BYTES);
        let tag = (self.sealing_key)
            .seal_in_place_separate_tag(create_nonce(number), Aad::from(header), body)
            .expect("a datagram is within the length limit of AES-GCM");
        datagram.extend(tag.as_ref());
        Some(datagram)
    }

    pub fn seal_probe(&mut self, class: SizeClass) -> Option<Vec<u8>> {
        self.seal_packet(&Packet::create_probe(self.get_max_bytes(class)), class)
    }

    /// Returns the packet in `datagram` if it is authentic and new. A forgery changes no state.
    pub fn open_packet<T: DeserializeOwned>(&mut self, datagram: &mut [u8]) -> Option<Packet<T>> {
        let (header, body) = datagram.split_first_chunk_mut::<HEADER_BYTES>()?;
        let number = PacketNumber(u64::from_le_bytes(*header.last_chunk()?));
        let plaintext =
            self.opening_key.open_in_place(create_nonce(number), Aad::from(header), body).ok()?;
        if !self.window.insert(number) {
            return None;
        }
        codec::decode(&Bytes::copy_from_slice(plaintext)).ok()
    }

    /// Refuses the datagram with `number` if it still arrives.
    pub fn refuse_number(&mut self, number: PacketNumber) {
        self.window.insert(number);
    }
}

fn create_nonce(number: PacketNumber) -> Nonce {
    let mut nonce = [0; NONCE_LEN];
    nonce[..size_of::<u64>()].copy_from_slice(&number.0.to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}
