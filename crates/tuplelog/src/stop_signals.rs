//! Observes the signals that ask a worker to stop. Its handler may only set a flag, and the program then
//! leaves its loop, calls `finish` and exits with 0, exactly as if its work were complete.
//!
//! Each handler of the program is replaced by a *wrapper* that records the signal and calls that handler,
//! with the same flags and mask. A default or ignored disposition is left alone, since it lets no program
//! end early with code 0. A wrapper stays bound to one handler, so a program may save it, call it from a
//! later handler, or install it again.

use std::ffi::{c_int, c_void};
use std::os::fd::{AsFd, AsRawFd};
use std::sync::atomic::{AtomicI32, AtomicPtr, AtomicUsize, Ordering};
use std::time::Instant;
use std::{io, mem, process, ptr};

use libc::{SIG_DFL, SIG_IGN, sighandler_t};
use tuplelog_protocol::codec;
use tuplelog_protocol::shim::ShimRequest;
use tuplelog_protocol::timing::POLLING;
use tuplelog_transport::{STOP_SIGNALS, ShimSocket};

/// A scan takes a system call for each signal, so only the first operations of a stream each have one.
const UNLIMITED_SCAN_COUNT: u32 = 64;

/// A handler without `SA_SIGINFO` ignores the registers of the last two arguments.
type Handler = unsafe extern "C-unwind" fn(c_int, *mut libc::siginfo_t, *mut c_void);

macro_rules! list_wrappers {
    ($($index:literal)*) => { [$(forward_signal::<$index>),*] };
}

static WRAPPERS: [Handler; 16] = list_wrappers!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
/// The handler that each of `WRAPPERS` calls, or `SIG_DFL` while it is unused.
static HANDLERS: [AtomicUsize; WRAPPERS.len()] = [const { AtomicUsize::new(SIG_DFL) }; _];
/// The last stop signal that a wrapper has received, or 0. A forked child inherits it with the program's flag.
static RECEIVED_SIGNAL: AtomicI32 = AtomicI32::new(0);
/// Null until the first stream opens. A handler may use it at any time, so it is never freed.
static REPORTER: AtomicPtr<SignalReporter> = AtomicPtr::new(ptr::null_mut());

/// Tells the shim of each stop signal, also of one that cuts short what follows `finish`, and of the exit.
struct SignalReporter {
    pid: u32,
    socket: ShimSocket,
    /// The encoded request for each of `STOP_SIGNALS`, because a handler cannot allocate.
    requests: [Vec<u8>; STOP_SIGNALS.len()],
    /// The same for each exit code.
    exit_requests: Vec<Vec<u8>>,
}

impl SignalReporter {
    /// It is async-signal-safe, and preserves `errno`.
    fn send_request(&self, request: &[u8]) {
        let (socket, flags) = (self.socket.as_fd(), libc::MSG_DONTWAIT | libc::MSG_NOSIGNAL);
        // SAFETY: `errno` belongs to this thread, and the buffer has that length.
        unsafe {
            let errno = *libc::__errno_location();
            libc::send(socket.as_raw_fd(), request.as_ptr().cast(), request.len(), flags);
            *libc::__errno_location() = errno;
        }
    }
}

/// Tells the shim that this OS process is exiting with `status`, which a wrapper may hide. It is
/// async-signal-safe.
pub fn report_exit(status: c_int) {
    if let Some(reporter) = get_reporter() {
        reporter.send_request(&reporter.exit_requests[usize::from(status as u8)]);
    }
}

fn iterate_stop_signals() -> impl Iterator<Item = c_int> {
    STOP_SIGNALS.into_iter().map(|signal| signal as c_int)
}

fn get_reporter() -> Option<&'static SignalReporter> {
    // SAFETY: the pointer is null or a leaked box.
    unsafe { REPORTER.load(Ordering::Acquire).as_ref() }
        .filter(|reporter| reporter.pid == process::id())
}

/// Wraps the handlers that the program installs while one of its streams is open.
pub(crate) struct SignalObserver {
    unlimited_scan_count: u32,
    next_scan_time: Instant,
}

impl SignalObserver {
    /// Calls `connect` for a connection to the shim, unless this OS process already has one.
    pub fn start(connect: impl FnOnce() -> io::Result<ShimSocket>) -> io::Result<Self> {
        crate::exit_hooks::link_exit_handler();
        let previous = REPORTER.load(Ordering::Acquire);
        if get_reporter().is_none() {
            let requests = STOP_SIGNALS
                .map(|signal| codec::encode(&ShimRequest::Signal(signal as c_int)).to_vec());
            let encode_exit = |code| codec::encode(&ShimRequest::Exit(code)).to_vec();
            let exit_requests = (0..=u8::MAX).map(encode_exit).collect();
            let reporter =
                SignalReporter { pid: process::id(), socket: connect()?, requests, exit_requests };
            let reporter = Box::into_raw(Box::new(reporter));
            if (REPORTER.compare_exchange(previous, reporter, Ordering::AcqRel, Ordering::Acquire))
                .is_err()
            {
                // SAFETY: another thread has published its reporter, so this one is not shared.
                drop(unsafe { Box::from_raw(reporter) });
            }
        }
        wrap_signal_handlers();
        Ok(Self { unlimited_scan_count: UNLIMITED_SCAN_COUNT, next_scan_time: Instant::now() })
    }

    pub fn scan_handlers(&mut self) {
        let now = Instant::now();
        if self.unlimited_scan_count > 0 || now >= self.next_scan_time {
            self.unlimited_scan_count = self.unlimited_scan_count.saturating_sub(1);
            self.next_scan_time = now + POLLING.thread_interval;
            wrap_signal_handlers();
        }
    }
}

/// Wraps the current handlers of the stop signals, if this program has opened a stream of a worker.
pub fn wrap_signal_handlers() {
    if !REPORTER.load(Ordering::Relaxed).is_null() {
        iterate_stop_signals().for_each(wrap_handler);
    }
}

/// Returns the handler that `handler` calls if it is a wrapper, and otherwise `handler`.
pub fn unwrap_signal_handler(handler: sighandler_t) -> sighandler_t {
    let index = WRAPPERS.iter().position(|&wrapper| wrapper as sighandler_t == handler);
    index.map_or(handler, |index| HANDLERS[index].load(Ordering::Acquire))
}

/// Returns a stop signal that the program has handled, or that it blocks and can see as pending.
pub(crate) fn find_stop_signal() -> Option<c_int> {
    // SAFETY: zeros are a valid set, and the signal numbers are valid.
    let is_pending = |&signal: &c_int| unsafe {
        let mut signals = mem::zeroed();
        libc::sigpending(&raw mut signals) == 0
            && libc::sigismember(&raw const signals, signal) == 1
    };
    iterate_stop_signals().filter(is_pending).for_each(record_signal);
    Some(RECEIVED_SIGNAL.load(Ordering::SeqCst)).filter(|&signal| signal != 0)
}

fn wrap_handler(signal: c_int) {
    let mut expected = swap_action(signal, None);
    let mut action = wrap_action(expected);
    // The kernel has no compare-and-swap, so an action that another thread has just set is set again.
    while (action.sa_sigaction, action.sa_flags) != (expected.sa_sigaction, expected.sa_flags) {
        let previous = swap_action(signal, Some(&action));
        if (previous.sa_sigaction, previous.sa_flags) == (expected.sa_sigaction, expected.sa_flags)
        {
            return;
        }
        (expected, action) = (action, wrap_action(previous));
    }
}

/// Returns `action` unchanged if it needs no wrapper, or if every wrapper has another handler.
fn wrap_action(action: libc::sigaction) -> libc::sigaction {
    let handler = action.sa_sigaction;
    if [SIG_DFL, SIG_IGN].contains(&handler) || unwrap_signal_handler(handler) != handler {
        return action;
    }
    let claim_slot = |slot: &AtomicUsize| {
        let result = slot.compare_exchange(SIG_DFL, handler, Ordering::AcqRel, Ordering::Acquire);
        result.is_ok() || result == Err(handler)
    };
    let wrapper = HANDLERS.iter().position(claim_slot).map(|index| WRAPPERS[index] as sighandler_t);
    libc::sigaction { sa_sigaction: wrapper.unwrap_or(handler), ..action }
}

pub(crate) fn swap_action(signal: c_int, action: Option<&libc::sigaction>) -> libc::sigaction {
    // SAFETY: zeros are a valid `sigaction`, and `action` has a handler of the program or its wrapper.
    unsafe {
        let mut previous = mem::zeroed();
        libc::sigaction(signal, action.map_or(ptr::null(), ptr::from_ref), &raw mut previous);
        previous
    }
}

/// It is async-signal-safe. A program may install a saved wrapper for any `signal`.
fn record_signal(signal: c_int) {
    let Some(index) = iterate_stop_signals().position(|other| other == signal) else { return };
    RECEIVED_SIGNAL.store(signal, Ordering::SeqCst);
    if let Some(reporter) = get_reporter() {
        reporter.send_request(&reporter.requests[index]);
    }
}

/// The ABI lets `pthread_exit` or an exception of the handler unwind through it.
unsafe extern "C-unwind" fn forward_signal<const INDEX: usize>(
    signal: c_int,
    information: *mut libc::siginfo_t,
    context: *mut c_void,
) {
    record_signal(signal);
    let handler = HANDLERS[INDEX].load(Ordering::Acquire);
    // SAFETY: the slot was set before this wrapper was installed, and the handler gets its own arguments.
    unsafe { mem::transmute::<sighandler_t, Handler>(handler)(signal, information, context) };
}

#[cfg(test)]
mod tests {
    use super::*;

    static SENDER_PID: AtomicI32 = AtomicI32::new(0);
    static SAVED_HANDLER: AtomicUsize = AtomicUsize::new(SIG_DFL);

    unsafe extern "C-unwind" fn record_sender(
        _: c_int,
        information: *mut libc::siginfo_t,
        _: *mut c_void,
    ) {
        // SAFETY: it is installed with `SA_SIGINFO`.
        SENDER_PID.store(unsafe { (*information).si_pid() }, Ordering::Relaxed);
    }

    unsafe extern "C-unwind" fn call_saved_handler(
        signal: c_int,
        information: *mut libc::siginfo_t,
        context: *mut c_void,
    ) {
        let handler = SAVED_HANDLER.load(Ordering::Relaxed);
        // SAFETY: the test has stored a `Handler`.
        unsafe { mem::transmute::<sighandler_t, Handler>(handler)(signal, information, context) };
    }

    #[test]
    fn wrapper_keeps_the_flags_and_may_be_saved_called_and_installed_again() {
        const SIGNAL: c_int = libc::SIGHUP;
        const FLAGS: c_int = libc::SA_SIGINFO | libc::SA_RESTART;
        let original = swap_action(SIGNAL, None);
        let install_handler = |handler: sighandler_t| {
            let action = libc::sigaction { sa_sigaction: handler, sa_flags: FLAGS, ..original };
            let previous = swap_action(SIGNAL, Some(&action));
            wrap_handler(SIGNAL);
            previous.sa_sigaction
        };
        let expect_delivery = || {
            // SAFETY: the signal has a handler.
            unsafe { libc::raise(SIGNAL) };
            assert_eq!(SENDER_PID.swap(0, Ordering::Relaxed), process::id() as i32);
            assert_eq!(RECEIVED_SIGNAL.swap(0, Ordering::Relaxed), SIGNAL);
            assert_eq!(swap_action(SIGNAL, None).sa_flags & FLAGS, FLAGS);
        };

        install_handler(record_sender as Handler as sighandler_t);
        expect_delivery();
        let saved_handler = install_handler(call_saved_handler as Handler as sighandler_t);
        SAVED_HANDLER.store(saved_handler, Ordering::Relaxed);
        expect_delivery();
        install_handler(saved_handler);
        expect_delivery();
        assert_eq!(install_handler(SIG_IGN), saved_handler);
        assert_eq!(install_handler(SIG_DFL), SIG_IGN);
        assert_eq!(swap_action(SIGNAL, Some(&original)).sa_sigaction, SIG_DFL);
    }
}
