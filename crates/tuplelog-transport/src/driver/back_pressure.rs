//! Keeps a connection open while its server is alive and leaves it unread.
//!
//! Linux applies `TCP_USER_TIMEOUT` to a closed window too, however promptly the peer answers the probes.
//! So the option is off for as long as bytes of the server arrive, and this timer takes its place.

use std::io;
use std::time::{Duration, Instant};

use crate::connection::Connection;
use crate::socket;

#[derive(Default)]
pub(super) struct UserTimeoutSuspension {
    /// When the suspension ends, and the value of the option.
    suspension: Option<(Instant, Duration)>,
}

impl UserTimeoutSuspension {
    /// Suspends the timeout of `connection` for its own duration from `now` on.
    pub fn extend_suspension(&mut self, now: Instant, connection: &Connection) -> io::Result<()> {
        let timeout = match self.suspension {
            Some((_, timeout)) => Some(timeout),
            None => socket::replace_user_timeout(connection.socket(), None)?,
        };
        self.suspension = timeout.map(|timeout| (now + timeout, timeout));
        Ok(())
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.suspension.map(|(end, _)| end)
    }

    /// Ends an expired suspension. Fails if the window has been closed throughout, because the kernel
    /// would notice that only with its next probe, which can be two minutes away.
    pub fn handle_timeout(&mut self, now: Instant, connection: &Connection) -> io::Result<()> {
        let Some((_, timeout)) = self.suspension.take_if(|(end, _)| *end <= now) else {
            return Ok(());
        };
        socket::replace_user_timeout(connection.socket(), Some(timeout))?;
        let info = socket::read_tcp_info(connection.socket())?;
        let idle_time = Duration::from_millis(info.tcpi_last_data_sent.into());
        if info.tcpi_notsent_bytes > 0 && info.tcpi_backoff > 0 && idle_time >= timeout / 2 {
            let cause = "the server neither reads the connection nor announces back-pressure";
            return Err(io::Error::new(io::ErrorKind::TimedOut, cause));
        }
        Ok(())
    }
}
