//! Isolates the client from the floating-point mode, the signals and the thread-local data of the
//! program that links it.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::mem::MaybeUninit;
use std::{io, ptr, slice, thread};

/// The default of `std`.
const USABLE_STACK_BYTES: usize = 2 << 20;
/// The kernel sends these to the thread that caused them, and kills the program if it blocks them.
const SYNCHRONOUS_SIGNALS: [c_int; 6] =
    [libc::SIGBUS, libc::SIGFPE, libc::SIGILL, libc::SIGSEGV, libc::SIGSYS, libc::SIGTRAP];

/// Storage for a `fenv_t`, which has 32 bytes on x86-64, and fewer on the other targets of Linux.
type FloatEnvironment = MaybeUninit<[u64; 4]>;
const FE_DFL_ENV: *const FloatEnvironment = ptr::without_provenance(usize::MAX);

unsafe extern "C" {
    fn fegetenv(environment: *mut FloatEnvironment) -> c_int;
    fn fesetenv(environment: *const FloatEnvironment) -> c_int;
    fn feholdexcept(environment: *mut FloatEnvironment) -> c_int;
}

thread_local! {
    /// What the outermost `run_in_default_float_mode` on this thread has saved.
    static PROGRAM_ENVIRONMENT: Cell<Option<FloatEnvironment>> = const { Cell::new(None) };
}

/// Restores the floating-point environment and `PROGRAM_ENVIRONMENT` when it is dropped.
struct SavedEnvironment {
    environment: FloatEnvironment,
    program_environment: Option<FloatEnvironment>,
}

impl SavedEnvironment {
    fn new() -> Self {
        let mut environment = MaybeUninit::uninit();
        // SAFETY: the storage is large enough.
        unsafe { fegetenv(&mut environment) };
        Self { environment, program_environment: PROGRAM_ENVIRONMENT.get() }
    }
}

impl Drop for SavedEnvironment {
    fn drop(&mut self) {
        PROGRAM_ENVIRONMENT.set(self.program_environment);
        // SAFETY: `fegetenv` has written it.
        unsafe { fesetenv(&self.environment) };
    }
}

/// The compiler cannot move the arithmetic of `action` out of a call that it does not inline.
#[inline(never)]
fn run_action<T>(action: impl FnOnce() -> T) -> T {
    action()
}

/// Runs `action` without floating-point traps, with subnormals, and rounding to nearest. Then it
/// restores the mode and the exception flags of the caller.
pub fn run_in_default_float_mode<T>(action: impl FnOnce() -> T) -> T {
    let saved = SavedEnvironment::new();
    PROGRAM_ENVIRONMENT.set(saved.program_environment.or(Some(saved.environment)));
    // SAFETY: the default mode is the one that Rust assumes.
    unsafe { fesetenv(FE_DFL_ENV) };
    run_action(action)
}

/// Runs `action` with the rounding and the flush-to-zero mode of the program, but without its traps.
pub(crate) fn run_in_program_float_mode<T>(action: impl FnOnce() -> T) -> T {
    let saved = SavedEnvironment::new();
    // SAFETY: `fegetenv` has written both environments, and the storage is large enough.
    unsafe {
        fesetenv(&saved.program_environment.unwrap_or(saved.environment));
        feholdexcept(&mut MaybeUninit::uninit());
    }
    run_action(action)
}

/// Creates the thread-local variables of a blocking call that have a destructor. A thread destroys its
/// variables in the reverse order of their creation.
pub fn initialize_thread_locals() {
    tuplelog_transport::initialize_read_buffer();
    // It returns at once, and creates the context and the parker of tokio.
    let (sender, receiver) = tokio::sync::oneshot::channel::<()>();
    drop(sender);
    let _ = receiver.blocking_recv();
}

/// Calls `spawn`, which starts a thread of the client with the builder that it gets. That thread has
/// the default floating-point mode, and receives no signal that is sent to the program.
pub fn spawn_isolated_thread<T>(spawn: impl FnOnce(thread::Builder) -> T) -> T {
    let builder = thread::Builder::new().name("tuplelog".into()).stack_size(compute_stack_size());
    // glibc frees the thread-local blocks of a cached stack before it clears their pointers. The child of a
    // fork in between would free them again, when it starts a thread on that stack.
    let _guard = crate::defer_fork();
    let previous_mask = block_signals();
    let result = run_in_default_float_mode(|| spawn(builder));
    // SAFETY: the mask is initialized.
    unsafe { libc::pthread_sigmask(libc::SIG_SETMASK, &previous_mask, ptr::null_mut()) };
    result
}

/// Starts `work` on an isolated thread, and returns a future of its result. The blocking pool of tokio
/// would start its threads while another thread forks.
pub(crate) fn spawn_work<T: Send + 'static, F: FnOnce() -> T + Send + 'static>(
    work: F,
) -> io::Result<impl Future<Output = T> + use<T, F>> {
    let (sender, receiver) = tokio::sync::oneshot::channel();
    spawn_isolated_thread(|builder| builder.spawn(move || drop(sender.send(work()))))?;
    Ok(async { receiver.await.expect("background work does not panic") })
}

/// Runs `work` on another thread, so that the session renews its lease meanwhile.
pub(crate) async fn run_blocking<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    spawn_work(work).expect("the OS starts a thread for a file operation").await
}

/// Returns whether the stack of this thread has the frame of a signal, as far as it has unwind tables.
pub(crate) fn is_in_signal_handler() -> bool {
    const NO_REASON: c_int = 0;
    const END_OF_STACK: c_int = 5;
    unsafe extern "C" {
        fn _Unwind_Backtrace(
            visit: unsafe extern "C" fn(*mut c_void, *mut c_int) -> c_int,
            argument: *mut c_int,
        ) -> c_int;
        fn _Unwind_GetIPInfo(context: *mut c_void, is_interrupted: *mut c_int) -> usize;
    }
    unsafe extern "C" fn visit_frame(context: *mut c_void, is_interrupted: *mut c_int) -> c_int {
        // SAFETY: `context` is that of the unwinder, and `is_interrupted` is the variable below.
        unsafe {
            _Unwind_GetIPInfo(context, is_interrupted);
            if *is_interrupted == 0 { NO_REASON } else { END_OF_STACK }
        }
    }
    let mut is_interrupted = 0;
    // The child of a fork would inherit the lock of the list of modules.
    let _guard = crate::defer_fork();
    // SAFETY: the callback does not unwind, and `is_interrupted` outlives the call.
    unsafe { _Unwind_Backtrace(visit_frame, &raw mut is_interrupted) };
    is_interrupted != 0
}

/// Blocks the asynchronous signals in this thread, and returns its previous mask.
fn block_signals() -> libc::sigset_t {
    // SAFETY: a set of zero bytes is valid, and so are the pointers and the signal numbers.
    unsafe {
        let [mut mask, mut previous_mask]: [libc::sigset_t; 2] = std::mem::zeroed();
        libc::sigfillset(&mut mask);
        for signal in SYNCHRONOUS_SIGNALS {
            libc::sigdelset(&mut mask, signal);
        }
        libc::pthread_sigmask(libc::SIG_BLOCK, &mask, &mut previous_mask);
        previous_mask
    }
}

/// glibc takes the static thread-local data of the program out of the stack of each thread.
fn compute_stack_size() -> usize {
    unsafe extern "C" fn add_module(
        module: *mut libc::dl_phdr_info,
        _: usize,
        stack_size: *mut c_void,
    ) -> c_int {
        // SAFETY: `module` is valid during this call, and `stack_size` is the variable below.
        let (headers, stack_size) = unsafe {
            let headers = slice::from_raw_parts((*module).dlpi_phdr, (*module).dlpi_phnum.into());
            (headers, &mut *stack_size.cast::<usize>())
        };
        for header in headers.iter().filter(|header| header.p_type == libc::PT_TLS) {
            *stack_size += (header.p_memsz + header.p_align) as usize;
        }
        0
    }
    let mut stack_size = USABLE_STACK_BYTES;
    // The child of a fork would inherit the lock of the list of modules.
    let _guard = crate::defer_fork();
    // SAFETY: the callback does not unwind, and `stack_size` outlives the call.
    unsafe { libc::dl_iterate_phdr(Some(add_module), (&raw mut stack_size).cast()) };
    stack_size
}
