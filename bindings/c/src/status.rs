//! Turns errors and panics into status codes.

use std::ffi::c_char;
use std::panic::{AssertUnwindSafe, catch_unwind};

use tuplelog::{ArgumentError, Error, Result, run_in_default_float_mode};

use crate::pointer::borrow_text;
use crate::thread_state::{get_last_error, run_with_thread_locals, set_last_error};

/// The result of a call. After any error but `INVALID_ARGUMENT` and `MEMBERSHIP_CHANGED`, every later
/// call on the process fails, and the program recovers by opening it again.
#[repr(C)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    /// The call succeeded.
    Ok = 0,
    /// The call was rejected locally, and had no effect.
    InvalidArgument = 1,
    /// A newer incarnation has replaced this one.
    Fenced = 2,
    /// The program did not repeat its logged calls.
    Divergence = 3,
    /// The process has finished, or its job was cancelled or its space deleted.
    AlreadyFinished = 4,
    /// The process retains too much since its last checkpoint.
    RetentionLimit = 5,
    /// The credential is missing, wrong or insufficient.
    Authentication = 6,
    /// The cluster was unavailable for longer than the deadline.
    Unavailable = 7,
    /// The cluster file, the space, the name or the stream is missing or invalid.
    Configuration = 8,
    /// A read-only replay has reached the end of the log.
    ReplayComplete = 9,
    /// Any other error.
    Failed = 10,
    /// A bug in the library.
    Internal = 11,
    /// The members of a group called different collectives, or their values cannot be combined.
    Collective = 12,
    /// A file of the program differs from the one that its job has pinned.
    ProgramChanged = 13,
    /// A member of an elastic group has ended, so this collective has no result in any member.
    MembershipChanged = 14,
}

impl From<&Error> for Status {
    fn from(error: &Error) -> Self {
        match error {
            Error::InvalidArgument(_) => Self::InvalidArgument,
            Error::Fenced { .. } => Self::Fenced,
            Error::Divergence { .. } => Self::Divergence,
            Error::AlreadyFinished { .. } => Self::AlreadyFinished,
            Error::RetentionLimit { .. } => Self::RetentionLimit,
            Error::Authentication(_) => Self::Authentication,
            Error::Unavailable { .. } => Self::Unavailable,
            Error::Configuration(_) => Self::Configuration,
            Error::ReplayComplete { .. } => Self::ReplayComplete,
            Error::Collective { .. } => Self::Collective,
            Error::ProgramChanged { .. } => Self::ProgramChanged,
            Error::MembershipChanged { .. } => Self::MembershipChanged,
            _ => Self::Failed,
        }
    }
}

/// Returns the message of the last error on this thread, or "". It is valid until the next error.
#[unsafe(no_mangle)]
pub extern "C" fn tuplelog_last_error() -> *const c_char {
    get_last_error()
}

/// Makes `message` the last error, and returns `TUPLELOG_STATUS_INVALID_ARGUMENT`. It is for a binding
/// that checks arguments of its own.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_reject_argument(message: *const c_char) -> Status {
    // SAFETY: the contract is the same.
    run_guarded(|| Err(reject_argument(unsafe { borrow_text(message, "message") }?)))
}

pub(crate) fn reject_argument(message: impl Into<String>) -> Error {
    ArgumentError::Other(message.into()).into()
}

/// Runs the body of an exported function, so that no panic unwinds into its caller, and the
/// floating-point mode of the caller does not apply.
pub(crate) fn run_guarded(body: impl FnOnce() -> Result<()>) -> Status {
    let run_body = || run_with_thread_locals(|| run_in_default_float_mode(body));
    match catch_unwind(AssertUnwindSafe(run_body)) {
        Ok(Ok(())) => Status::Ok,
        Ok(Err(error)) => {
            set_last_error(&error.to_string());
            Status::from(&error)
        }
        Err(_) => report_panic(),
    }
}

pub(crate) fn report_panic() -> Status {
    set_last_error("the tuplelog library panicked; see standard error, and open the process again");
    Status::Internal
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn panic_becomes_a_status_with_a_message() {
        assert_eq!(run_guarded(|| panic!("planted")), Status::Internal);
        // SAFETY: the message is valid until the next error.
        assert!(unsafe { borrow_text(get_last_error(), "message") }.unwrap().contains("panicked"));
    }
}
