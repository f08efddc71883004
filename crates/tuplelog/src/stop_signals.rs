//! Observes the signals that ask a worker to stop. Its handler may only set a flag, and the program then
//! leaves its loop, puts its result, calls `finish` and exits with 0, exactly as if its work were complete.
//!
//! Invariant: every stream of the worker is fenced before such a handler runs.
//!
//! Each handler of the program is replaced by a *wrapper* that has the shim do that and then calls the handler,
//! with the same flags and mask. A default or ignored disposition is left alone, since it lets no program
//! end early with code 0. A wrapper stays bound to one handler, so a program may save it, call it from a
//! later handler, or install it again. [`crate::signal_exports`] wraps a handler when it is installed, and scans find
//! those that bypass it.

use std::ffi::{c_int, c_void};
use std::os::fd::{AsFd, AsRawFd};
use std::sync::atomic::{AtomicI32, AtomicPtr, AtomicU32, AtomicUsize, Ordering};
use std::time::Instant;
use std::{env, io, mem, process, ptr};

use libc::{SIG_DFL, SIG_IGN, sighandler_t};
use tuplelog_protocol::codec;
use tuplelog_protocol::job::environment;
use tuplelog_protocol::shim::ShimRequest;
use tuplelog_protocol::timing::POLLING;
use tuplelog_transport::{STOP_SIGNALS, ShimSocket};

use crate::shim_connection::connect_to_shim;
use crate::signal_exports::__sigaction;

/// A scan takes a system call for each signal, so only the first operations of a stream each have one.
const UNLIMITED_SCAN_COUNT: u32 = 64;
const WRAPPER_COUNT: usize = 16;

/// A handler without `SA_SIGINFO` ignores the registers of the last two arguments.
type Handler = unsafe extern "C-unwind" fn(c_int, *mut libc::siginfo_t, *mut c_void);

macro_rules! list_wrappers {
    ($($index:literal)*) => {
        [[$(forward_signal::<$index, false>),*], [$(forward_signal::<$index, true>),*]]
    };
}

/// Those of the second row read the sender of the signal, so they need `SA_SIGINFO`.
static WRAPPERS: [[Handler; WRAPPER_COUNT]; 2] =
    list_wrappers!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
/// The handler that each column of `WRAPPERS` calls, or `SIG_DFL` while it is unused.
static HANDLERS: [AtomicUsize; WRAPPER_COUNT] = [const { AtomicUsize::new(SIG_DFL) }; _];
/// The last stop signal that a wrapper has received, or 0. A forked child inherits it with the program's flag.
static RECEIVED_SIGNAL: AtomicI32 = AtomicI32::new(0);
/// The OS process that has loaded the client as part of a worker with streams, or 0.
static LOADER_PID: AtomicU32 = AtomicU32::new(0);
/// The parent whose SIGTERM is a regular end of this program, or 0.
pub(crate) static POOL_OWNER_PID: AtomicI32 = AtomicI32::new(0);
/// Null until the first wrapper or open. A handler may use it at any time, so it is never freed.
static REPORTER: AtomicPtr<SignalReporter> = AtomicPtr::new(ptr::null_mut());

/// Tells the shim of each stop signal, also of one that precedes the open or follows `finish`, and of the exit.
struct SignalReporter {
    pid: u32,
    /// Whether this OS process has opened a stream.
    has_opened: bool,
    socket: ShimSocket,
    /// The encoded `Signal` for each of `STOP_SIGNALS`, because a handler cannot allocate.
    signal_requests: [Vec<u8>; STOP_SIGNALS.len()],
    /// The same for `Stop`, by `is_from_pool`.
    stop_requests: [Vec<u8>; 2],
    /// The same for each exit code.
    exit_requests: Vec<Vec<u8>>,
    /// The reporter that this one has replaced. LeakSanitizer fails a program unless that stays reachable.
    previous: AtomicPtr<Self>,
}

impl SignalReporter {
    /// Connects to the shim, and replaces the reporter. A program may close every descriptor before its open.
    fn install(has_opened: bool) -> io::Result<()> {
        let path = env::var_os(environment::SHIM_SOCKET).unwrap_or_default();
        let encode_request = |request| codec::encode(&request).to_vec();
        let reporter = Box::new(Self {
            pid: process::id(),
            has_opened,
            socket: connect_to_shim(path.as_ref())?,
            signal_requests: STOP_SIGNALS
                .map(|signal| encode_request(ShimRequest::Signal(signal as c_int))),
            stop_requests: [false, true]
                .map(|is_from_pool| encode_request(ShimRequest::Stop { is_from_pool })),
            exit_requests: (0..=u8::MAX).map(ShimRequest::Exit).map(encode_request).collect(),
            previous: AtomicPtr::default(),
        });
        let reporter = Box::into_raw(reporter);
        // Another thread may have opened a stream meanwhile.
        let result = REPORTER.fetch_update(Ordering::AcqRel, Ordering::Acquire, |previous| {
            (has_opened || previous.is_null()).then_some(reporter)
        });
        // SAFETY: the pointer is that of the box, which is shared only if it has been stored.
        unsafe {
            match result {
                Ok(previous) => (*reporter).previous.store(previous, Ordering::Relaxed),
                Err(_) => drop(Box::from_raw(reporter)),
            }
        }
        Ok(())
    }

    /// It is async-signal-safe, and preserves `errno`.
    fn send_request(&self, request: &[u8], has_reply: bool) {
        let (socket, flags) =
            (self.socket.as_fd().as_raw_fd(), libc::MSG_DONTWAIT | libc::MSG_NOSIGNAL);
        // SAFETY: `errno` belongs to this thread, and each buffer has the length that follows it.
        unsafe {
            let errno = libc::__errno_location();
            let (previous_errno, mut reply) = (*errno, 0_u8);
            if libc::send(socket, request.as_ptr().cast(), request.len(), flags) > 0 && has_reply {
                while libc::recv(socket, (&raw mut reply).cast(), 1, 0) < 0 && *errno == libc::EINTR
                {
                }
            }
            *errno = previous_errno;
        }
    }
}

/// Tells the shim that this OS process is exiting with `status`, which a wrapper may hide. It is
/// async-signal-safe.
pub fn report_exit(status: c_int) {
    if let Some(reporter) = get_reporter().filter(|reporter| reporter.has_opened) {
        reporter.send_request(&reporter.exit_requests[usize::from(status as u8)], false);
    }
}

/// Returns whether this OS process has opened a stream of a worker.
pub(crate) fn has_opened_stream() -> bool {
    get_reporter().is_some_and(|reporter| reporter.has_opened)
}

fn iterate_stop_signals() -> impl Iterator<Item = c_int> {
    STOP_SIGNALS.into_iter().map(|signal| signal as c_int)
}

fn get_reporter() -> Option<&'static SignalReporter> {
    // SAFETY: the pointer is null or a leaked box.
    unsafe { REPORTER.load(Ordering::Acquire).as_ref() }
        .filter(|reporter| reporter.pid == process::id())
}

/// Starts to wrap handlers, if this program is part of a worker with streams. It runs when the client is loaded.
pub(crate) extern "C" fn observe_stop_signals() {
    if env::var_os(environment::SHIM_SOCKET).is_some()
        && env::var_os(environment::STREAM_COUNT).is_some_and(|count| count != "0")
    {
        LOADER_PID.store(process::id(), Ordering::Relaxed);
        wrap_signal_handlers();
    }
}

/// Returns whether this program is part of a worker with streams.
pub fn is_observing_stop_signals() -> bool {
    LOADER_PID.load(Ordering::Relaxed) != 0 || !REPORTER.load(Ordering::Relaxed).is_null()
}

/// Connects before the first handler can run. A forked child reports nothing unless it opens a stream.
pub fn prepare_signal_report() {
    if REPORTER.load(Ordering::Acquire).is_null()
        && LOADER_PID.load(Ordering::Relaxed) == process::id()
    {
        // The open reports this error, and any signal that precedes it.
        let _ = SignalReporter::install(false);
    }
}

/// Wraps the handlers that the program installs, without the exports, while one of its streams is open.
pub(crate) struct SignalObserver {
    unlimited_scan_count: u32,
    next_scan_time: Instant,
}

impl SignalObserver {
    /// Must follow the `Open` request, after which the shim takes each signal of this program for a stop.
    pub fn start() -> io::Result<Self> {
        crate::exit_hooks::link_exit_handler();
        if !has_opened_stream() {
            SignalReporter::install(true)?;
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

/// Wraps the current handlers of the stop signals, if this program is part of a worker with streams.
pub fn wrap_signal_handlers() {
    if is_observing_stop_signals() {
        iterate_stop_signals().for_each(wrap_handler);
    }
}

/// Returns the handler that `handler` calls if it is a wrapper, and otherwise `handler`.
pub(crate) fn unwrap_signal_handler(handler: sighandler_t) -> sighandler_t {
    let index = WRAPPERS.iter().flatten().position(|&wrapper| wrapper as sighandler_t == handler);
    index.map_or(handler, |index| HANDLERS[index % WRAPPER_COUNT].load(Ordering::Acquire))
}

/// Returns a stop signal that the program has handled, or that it blocks and can see as pending. The shim has
/// then fenced the worker.
pub(crate) fn find_stop_signal() -> Option<c_int> {
    // SAFETY: zeros are a valid set, and the signal numbers are valid.
    let pending_signal = unsafe {
        let mut signals = mem::zeroed();
        libc::sigpending(&raw mut signals);
        iterate_stop_signals().find(|&signal| libc::sigismember(&raw const signals, signal) == 1)
    };
    let received_signal = Some(RECEIVED_SIGNAL.load(Ordering::SeqCst)).filter(|&other| other != 0);
    received_signal.or(pending_signal).inspect(|&signal| record_signal(signal, false))
}

/// Must precede the return of `sigwait` or a similar function. A program ends its own waiting thread with a signal.
pub fn record_accepted_signal(signal: c_int, sender_pid: i32) {
    if is_observing_stop_signals() && sender_pid.cast_unsigned() != process::id() {
        record_signal(signal, is_from_pool(signal, sender_pid));
    }
}

fn wrap_handler(signal: c_int) {
    let mut expected = swap_action(signal, None);
    let mut action = wrap_action(signal, expected);
    // The kernel has no compare-and-swap, so an action that another thread has just set is set again.
    while (action.sa_sigaction, action.sa_flags) != (expected.sa_sigaction, expected.sa_flags) {
        let previous = swap_action(signal, Some(&action));
        if (previous.sa_sigaction, previous.sa_flags) == (expected.sa_sigaction, expected.sa_flags)
        {
            return;
        }
        (expected, action) = (action, wrap_action(signal, previous));
    }
}

/// Returns `action` with the wrapper of its handler.
pub(crate) fn wrap_action(signal: c_int, action: libc::sigaction) -> libc::sigaction {
    let reads_sender = signal == libc::SIGTERM && POOL_OWNER_PID.load(Ordering::Relaxed) != 0;
    let Some(wrapper) = find_wrapper(signal, action.sa_sigaction, reads_sender) else {
        return action;
    };
    let sa_flags = action.sa_flags | if reads_sender { libc::SA_SIGINFO } else { 0 };
    libc::sigaction { sa_sigaction: wrapper, sa_flags, ..action }
}

/// Returns `None` if `handler` needs no wrapper, or if every wrapper has another handler.
pub(crate) fn find_wrapper(
    signal: c_int,
    handler: sighandler_t,
    reads_sender: bool,
) -> Option<sighandler_t> {
    if [SIG_DFL, SIG_IGN, libc::SIG_ERR].contains(&handler)
        || !is_observing_stop_signals()
        || iterate_stop_signals().all(|other| other != signal)
    {
        return None;
    }
    prepare_signal_report();
    let handler = unwrap_signal_handler(handler);
    let claim_slot = |slot: &AtomicUsize| {
        let result = slot.compare_exchange(SIG_DFL, handler, Ordering::AcqRel, Ordering::Acquire);
        result.is_ok() || result == Err(handler)
    };
    let index = HANDLERS.iter().position(claim_slot)?;
    Some(WRAPPERS[usize::from(reads_sender)][index] as sighandler_t)
}

pub(crate) fn swap_action(signal: c_int, action: Option<&libc::sigaction>) -> libc::sigaction {
    // SAFETY: zeros are a valid `sigaction`, and `action` has a handler of the program or its wrapper.
    unsafe {
        let mut previous = mem::zeroed();
        __sigaction(signal, action, Some(&mut previous));
        previous
    }
}

pub(crate) fn is_from_pool(signal: c_int, sender_pid: i32) -> bool {
    signal == libc::SIGTERM
        && sender_pid != 0
        && sender_pid == POOL_OWNER_PID.load(Ordering::Relaxed)
}

/// Returns once the shim has acted. It is async-signal-safe. A program may install a saved wrapper for any `signal`.
fn record_signal(signal: c_int, is_from_pool: bool) {
    let Some(index) = iterate_stop_signals().position(|other| other == signal) else { return };
    RECEIVED_SIGNAL.store(signal, Ordering::SeqCst);
    if let Some(reporter) = get_reporter() {
        // A shim of release 0.9.0 knows only this request.
        if reporter.has_opened && !is_from_pool {
            reporter.send_request(&reporter.signal_requests[index], false);
        }
        reporter.send_request(&reporter.stop_requests[usize::from(is_from_pool)], true);
    }
}

/// The ABI lets `pthread_exit` or an exception of the handler unwind through it.
unsafe extern "C-unwind" fn forward_signal<const INDEX: usize, const READS_SENDER: bool>(
    signal: c_int,
    information: *mut libc::siginfo_t,
    context: *mut c_void,
) {
    // SAFETY: with `READS_SENDER`, it is installed with `SA_SIGINFO`.
    record_signal(signal, READS_SENDER && is_from_pool(signal, unsafe { (*information).si_pid() }));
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
        LOADER_PID.store(u32::MAX, Ordering::Relaxed);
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
