//! The definition of [`NETWORK`].

use super::{HOUR, MILLISECOND, MINUTE, POLLING, SECOND, get_micros};
use crate::define_timing;

define_timing! {
    /// The timeouts of connections, name resolution and single requests.
    pub const NETWORK: NetworkTiming {
        /// The time after which Linux repeats a SYN. A connection that is unanswered for this long
        /// has its retransmissions counted.
        syn_timeout = SECOND;
        /// The time between the SYNs of a connection attempt.
        syn_interval = 400 * MILLISECOND;
        /// Limits a TCP connection attempt or a resolution. The caller then starts over, instead of
        /// waiting through the exponential backoff of the kernel.
        connect_timeout = 2 * syn_timeout;
        /// Long enough for a server at which every client connects at once.
        dialer_handshake_timeout = 15 * SECOND;
        /// How long a listener or a holder of checkpoints has to complete its side of a first
        /// exchange.
        listener_handshake_timeout = 10 * SECOND;
        /// While no permit is free, a handshake of this age yields its own. So peers that never
        /// complete theirs delay a connection by about twice this, the time to drain the backlog.
        handshake_eviction_age = 500 * MILLISECOND;
        /// A resolution that ended less than this long ago is not repeated.
        min_resolution_interval = 50 * MILLISECOND;
        /// The pause before the next seed is asked, and the first between two announcements to the
        /// seeds.
        seed_interval = 100 * MILLISECOND;
        /// The longest pause between two announcements of a server, and the shortest between two
        /// resolutions by one that gets the addresses from the control leader.
        address_refresh_interval = 5 * SECOND;
        /// Limits a request to all servers on the path of a start, which one silent machine delays
        /// by this much.
        ping_timeout = SECOND;
        /// A server or an agent that is silent for this long is skipped, or its address is checked.
        reply_timeout = 3 * SECOND;
        /// The time between two checks of the address of a silent peer equals the length of the
        /// silence, up to this.
        max_address_check_interval = 5 * reply_timeout;
        /// Limits a request whose peer may be starting or loaded.
        request_timeout = 5 * SECOND;
        /// How long the side that reconnects lets sent data stay unacknowledged. It bounds the
        /// retransmission backoff, and so the delay after a partition heals.
        dialer_user_timeout = 5 * SECOND;
        /// How often a server tells a client that it leaves its connection unread. Linux counts that
        /// time toward the user timeouts, so the client suspends those meanwhile.
        back_pressure_interval = SECOND;
        /// Like `dialer_user_timeout`, for uploads. Closing the connection would repeat the upload
        /// and add to an overload.
        bulk_user_timeout = MINUTE;
        /// The same for a command on another machine of a gang, which cannot reconnect. The leases
        /// end the gang sooner.
        launch_user_timeout = 24 * HOUR;
        /// How long a connection to another machine of a gang is retried after errors of the
        /// network. It exceeds any practical lease, so only a route or a firewall rule lasts as long.
        launch_retry_timeout = 5 * MINUTE;
        /// How long the side that reconnects lets a connection be silent before it probes the peer.
        /// With calls in datagrams most connections are silent, and an overdue request tests its
        /// own sooner.
        dialer_keepalive_time = MINUTE;
        /// The time between two keepalive probes.
        keepalive_interval = 2 * SECOND;
        /// A server withdraws the calls of a client that has been silent for this long.
        silent_client_timeout = 30 * SECOND;
        /// Data that a listener sends just before the keepalive would give up starts this timeout
        /// again, so a connection can last for twice as long.
        listener_user_timeout = (silent_client_timeout - keepalive_interval) / 2;
        /// Leaves the time for two probes.
        listener_keepalive_time = listener_user_timeout - 2 * keepalive_interval;
    }
    requires {
        syn_interval < syn_timeout;
        connect_timeout < reply_timeout;
        reply_timeout < request_timeout;
        2 * handshake_eviction_age < listener_handshake_timeout;
        listener_handshake_timeout < dialer_handshake_timeout;
        2 * back_pressure_interval < dialer_user_timeout;
        dialer_user_timeout < bulk_user_timeout;
        get_micros(POLLING.retry_interval) < reply_timeout;
    }
}
