//! The timeouts and intervals of the product, as one configuration for each subsystem.
//!
//! Durations with the same meaning are one field, and a duration that follows from others is
//! computed from them. The compiler checks the relations under `requires`. Programs of adjacent
//! releases run together, so a changed value must also satisfy them beside the previous release's.

mod calls;
mod checkpoints;
mod commands;
mod network;
mod polling;
mod servers;
mod supervision;

use std::time::Duration;

pub use self::calls::{CALLS, CallTiming};
pub use self::checkpoints::{CHECKPOINTS, CheckpointTiming};
pub use self::commands::{COMMANDS, CommandTiming};
pub use self::network::{NETWORK, NetworkTiming};
pub use self::polling::{POLLING, PollingTiming};
pub use self::servers::{SERVERS, ServerTiming};
pub use self::supervision::{SUPERVISION, SupervisionTiming};

const MICROSECOND: u64 = 1;
const MILLISECOND: u64 = 1000 * MICROSECOND;
/// One second in the unit of [`define_timing`](crate::define_timing).
pub const SECOND: u64 = 1000 * MILLISECOND;
const MINUTE: u64 = 60 * SECOND;
const HOUR: u64 = 60 * MINUTE;

/// Converts `duration` to the unit of [`define_timing`](crate::define_timing).
pub const fn get_micros(duration: Duration) -> u64 {
    duration.as_micros() as u64
}

/// Defines a struct of [`Duration`]s and its one constant, and validates it at compile time.
///
/// The operators of `Duration` are not `const`, so the values and the conditions are expressions in
/// microseconds. They may name the fields before them.
///
/// ```compile_fail,E0080
/// tuplelog_protocol::define_timing! {
///     pub const RETRIES: RetryTiming {
///         interval = 1000;
///         timeout = interval / 2;
///     }
///     requires {
///         interval < timeout;
///     }
/// }
/// ```
#[macro_export]
macro_rules! define_timing {
    (
        $(#[$documentation:meta])*
        pub const $name:ident: $type:ident {
            $($(#[$field_documentation:meta])* $field:ident = $micros:expr;)*
        }
        requires { $($condition:expr;)* }
    ) => {
        #[doc = concat!("The type of [`", stringify!($name), "`].")]
        #[derive(Debug)]
        pub struct $type {
            $($(#[$field_documentation])* pub $field: std::time::Duration,)*
        }

        $(#[$documentation])*
        pub const $name: $type = {
            $(let $field: u64 = $micros;)*
            $(assert!($condition);)*
            $type { $($field: std::time::Duration::from_micros($field),)* }
        };
    };
}
