//! Notices a server that has stopped answering, although its connection lasts.
//!
//! The kernel of a frozen server still acknowledges data. If another process has taken over its
//! store at another address, no failed connection would make the client look for that address.

use std::time::Instant;

use tuplelog_protocol::message::{ClientMessage, ClientMessageBody};
use tuplelog_protocol::timing::NETWORK;

#[derive(Default)]
pub(super) struct SilenceTimer {
    /// When the first unanswered request was sent, and when to check the address next.
    silence: Option<(Instant, Instant)>,
}

impl SilenceTimer {
    pub fn start(now: Instant) -> Self {
        Self { silence: Some((now, now + NETWORK.reply_timeout)) }
    }

    /// Only a request that a server answers by itself counts. One to a shard may wait for a tuple.
    pub fn record_request(&mut self, now: Instant, message: &ClientMessage) {
        if let (ClientMessageBody::Server(_), None) = (&message.body, self.silence) {
            *self = Self::start(now);
        }
    }

    pub fn record_answer(&mut self) {
        self.silence = None;
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.silence.map(|(_, check_at)| check_at)
    }

    /// Returns whether to check the address now.
    pub fn poll_check(&mut self, now: Instant) -> bool {
        let Some((since, _)) = self.silence.filter(|&(_, check_at)| check_at <= now) else {
            return false;
        };
        let interval =
            (now - since).clamp(NETWORK.reply_timeout, NETWORK.max_address_check_interval);
        self.silence = Some((since, now + interval));
        true
    }
}
