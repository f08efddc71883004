//! The ticket by which full shards order the large reads of this client.

#[derive(Debug, Default)]
pub(crate) struct ReadTicket {
    current: Option<u64>,
    /// A shard that has seen few tickets offers a low one, which must not overtake at every read.
    max_offer: u64,
}

impl ReadTicket {
    /// Learns that a shard offers `next_ticket`, and returns the ticket to send.
    pub fn acquire_ticket(&mut self, next_ticket: u64) -> u64 {
        self.max_offer = self.max_offer.max(next_ticket);
        *self.current.get_or_insert(self.max_offer)
    }

    pub fn release_ticket(&mut self) {
        self.current = None;
    }
}
