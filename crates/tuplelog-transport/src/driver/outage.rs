//! Notices the end of a network outage sooner than TCP does.
//!
//! TCP doubles the time between retransmissions, so it can wait after an outage for as long as that
//! lasted. Linux can cap the time only since 6.15, and only at 1 s or more.

use std::io;
use std::task::{Context, Poll};
use std::time::Instant;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tuplelog_protocol::timing::NETWORK;

use crate::connection::Connection;
use crate::socket::{self, SynRepetition};

/// One retransmission is an ordinary loss or delay.
const MIN_RETRANSMISSION_COUNT: u8 = 2;

pub(super) enum OutageMonitor {
    /// Nothing was sent since the last frame arrived.
    Idle,
    Waiting {
        check_at: Instant,
    },
    /// The connection is retransmitting in vain. The future tries to open another one.
    Probing(BoxFuture<'static, io::Result<()>>),
}

impl OutageMonitor {
    pub fn record_write(&mut self, now: Instant) {
        if let Self::Idle = self {
            *self = Self::Waiting { check_at: now + NETWORK.syn_timeout };
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        let &Self::Waiting { check_at } = self else { return None };
        Some(check_at)
    }

    /// Fails when `connection` should be replaced, because its server has answered a new one.
    pub fn poll(
        &mut self,
        context: &mut Context<'_>,
        now: Instant,
        connection: &Connection,
    ) -> io::Result<()> {
        if self.poll_timeout().is_some_and(|check_at| check_at <= now) {
            *self = Self::check_connection(now, connection)?;
        }
        if let Self::Probing(probe) = self
            && let Poll::Ready(()) = probe.poll_unpin(context)?
        {
            // In a long queue the probe waits behind the data. Replacing the connection would repeat that.
            if socket::read_tcp_info(connection.socket())?.tcpi_retransmits > 0 {
                let cause = "an outage has ended, and the connection has not resumed";
                return Err(io::Error::new(io::ErrorKind::TimedOut, cause));
            }
            *self = Self::check_connection(now, connection)?;
        }
        Ok(())
    }

    fn check_connection(now: Instant, connection: &Connection) -> io::Result<Self> {
        let stream = connection.socket();
        let info = socket::read_tcp_info(stream)?;
        Ok(if info.tcpi_retransmits >= MIN_RETRANSMISSION_COUNT {
            let source_ip = Some(stream.local_addr()?.ip());
            let (address, user_timeout) = (stream.peer_addr()?, NETWORK.dialer_user_timeout);
            let probe = socket::connect(address, source_ip, user_timeout, SynRepetition::Frequent);
            Self::Probing(probe.map(|result| result.map(drop)).boxed())
        } else if info.tcpi_unacked > 0 {
            Self::Waiting { check_at: now + NETWORK.syn_timeout }
        } else {
            Self::Idle
        })
    }
}
