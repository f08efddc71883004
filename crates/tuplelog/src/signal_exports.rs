//! Replaces the functions of glibc with which a program installs a handler or waits for a signal, so that
//! [`crate::stop_signals`] misses none. They take effect in a program that links the client, and in its libraries.
//! Outside a worker they only forward.

use std::ffi::{c_int, c_long};
use std::{io, mem, ptr};

use libc::{sighandler_t, siginfo_t, sigset_t, timespec};

use crate::stop_signals::{
    find_wrapper, prepare_signal_report, record_accepted_signal, unwrap_signal_handler, wrap_action,
};

/// The size of the kernel's signal set.
const KERNEL_SET_BYTES: usize = 8;
const PTHREAD_CANCEL_ASYNCHRONOUS: c_int = 1;

// The cancellation of a thread unwinds through these.
unsafe extern "C-unwind" {
    fn pthread_setcanceltype(cancel_type: c_int, previous: *mut c_int) -> c_int;
    fn syscall(number: c_long, ...) -> c_long;
}

// The other names of `sigaction` and `signal` in glibc, which a static link has too.
unsafe extern "C" {
    pub(crate) fn __sigaction(
        signal: c_int,
        action: Option<&libc::sigaction>,
        previous: Option<&mut libc::sigaction>,
    ) -> c_int;
    fn ssignal(signal: c_int, handler: sighandler_t) -> sighandler_t;
}

#[unsafe(no_mangle)]
unsafe extern "C" fn sigaction(
    signal: c_int,
    action: *const libc::sigaction,
    previous: *mut libc::sigaction,
) -> c_int {
    // SAFETY: each pointer is null or valid. They may be equal, so `action` is copied first.
    unsafe {
        let action = action.as_ref().map(|action| wrap_action(signal, *action));
        let status = __sigaction(signal, action.as_ref(), previous.as_mut());
        if let Some(previous) = previous.as_mut().filter(|_| status == 0) {
            previous.sa_sigaction = unwrap_signal_handler(previous.sa_sigaction);
        }
        status
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn signal(signal: c_int, handler: sighandler_t) -> sighandler_t {
    let handler = find_wrapper(signal, handler, false).unwrap_or(handler);
    // SAFETY: the contract is the same.
    unwrap_signal_handler(unsafe { ssignal(signal, handler) })
}

/// The `signal` of a program that is compiled as strict ISO C.
#[unsafe(no_mangle)]
unsafe extern "C" fn __sysv_signal(signal: c_int, handler: sighandler_t) -> sighandler_t {
    // SAFETY: zeros are a valid `sigaction`.
    let mut action: libc::sigaction = unsafe { mem::zeroed() };
    (action.sa_sigaction, action.sa_flags) = (handler, libc::SA_RESETHAND | libc::SA_NODEFER);
    // SAFETY: both pointers are valid.
    match unsafe { sigaction(signal, &raw const action, &raw mut action) } {
        0 => action.sa_sigaction,
        _ => libc::SIG_ERR,
    }
}

/// The ABI lets the cancellation of the thread unwind through it.
#[unsafe(no_mangle)]
unsafe extern "C-unwind" fn sigtimedwait(
    signals: *const sigset_t,
    information: *mut siginfo_t,
    timeout: *const timespec,
) -> c_int {
    type Function =
        unsafe extern "C-unwind" fn(*const sigset_t, *mut siginfo_t, *const timespec) -> c_int;
    prepare_signal_report();
    // SAFETY: the symbol has that type, and a null address, as in a static program, becomes `None`. Zeros are a
    // valid `siginfo_t`, and the other arguments are those of the caller.
    unsafe {
        let function: Option<Function> =
            mem::transmute(libc::dlsym(libc::RTLD_NEXT, c"sigtimedwait".as_ptr()));
        let mut own_information = mem::zeroed();
        let information = information.as_mut().unwrap_or(&mut own_information);
        let signal = match function {
            Some(function) => function(signals, information, timeout),
            None => {
                let (number, information) = (libc::SYS_rt_sigtimedwait, &raw mut *information);
                // POSIX makes this wait a cancellation point, and `syscall` is none.
                let mut cancel_type = 0;
                pthread_setcanceltype(PTHREAD_CANCEL_ASYNCHRONOUS, &raw mut cancel_type);
                let signal = syscall(number, signals, information, timeout, KERNEL_SET_BYTES);
                pthread_setcanceltype(cancel_type, &raw mut cancel_type);
                signal as c_int
            }
        };
        if signal > 0 {
            record_accepted_signal(signal, information.si_pid());
        }
        signal
    }
}

#[unsafe(no_mangle)]
unsafe extern "C-unwind" fn sigwaitinfo(
    signals: *const sigset_t,
    information: *mut siginfo_t,
) -> c_int {
    // SAFETY: the contract is the same.
    unsafe { sigtimedwait(signals, information, ptr::null()) }
}

#[unsafe(no_mangle)]
unsafe extern "C-unwind" fn sigwait(signals: *const sigset_t, signal: *mut c_int) -> c_int {
    loop {
        // SAFETY: the contract is the same.
        let result = unsafe { sigwaitinfo(signals, ptr::null_mut()) };
        if result > 0 {
            // SAFETY: `signal` is valid.
            unsafe { signal.write(result) };
            return 0;
        }
        match io::Error::last_os_error().raw_os_error() {
            Some(libc::EINTR) => {}
            errno => return errno.unwrap_or(libc::EINVAL),
        }
    }
}
