//! Detects whether another thread can run the code of the program, and so use its buffered files.
//!
//! A thread belongs to the library that contains its start routine. Any unidentified thread is the program's.

use std::collections::BTreeSet;
use std::ffi::{CStr, c_int, c_void};
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};
use std::{io, mem, ptr, thread};

use crate::host_program::spawn_isolated_thread;
use crate::loaded_objects::visit_loaded_objects;

/// The prefixes of the libraries whose threads run only library code.
const SELF_CONTAINED_LIBRARIES: [&str; 16] = [
    "libblas.",
    "libblis",
    "libfabric.",
    "libgfortran",
    "libmkl_",
    "libmpi.",
    "libmpich.",
    "libopen-pal.",
    "libopen-rte.",
    "libopenblas",
    "libpmix.",
    "libpsm2.",
    "libpsm_infinipath.",
    "libscipy_openblas",
    "libucs.",
    "mca_",
];
/// The prefixes of the libraries whose threads run the program only within a parallel region.
const OPENMP_LIBRARIES: [&str; 5] = ["libgomp.", "libgomp-", "libiomp5", "libomp.", "libomp-"];
/// jemalloc gives its threads this name, in whichever library has linked it, such as `libarrow` of pyarrow.
const ALLOCATOR_THREAD_NAME: &str = "jemalloc_bg_thd\n";
/// The size of `struct pthread` exceeds it, and the offset of its start routine does not.
const MAX_START_ROUTINE_OFFSET: usize = 1664;
/// The offset of `__owner` in the `pthread_mutex_t` of glibc.
const MUTEX_OWNER_OFFSET: u64 = 8;
const POLL_INTERVAL: Duration = Duration::from_millis(2);
/// The owner of a mutex may be waiting for the caller, as in a critical section.
const MUTEX_TIMEOUT: Duration = Duration::from_millis(100);
/// A new thread has no robust list until it is scheduled. A thread of the kernel never has one.
const THREAD_START_TIMEOUT: Duration = Duration::from_secs(1);

/// The offset of the start routine from the head of the robust list of a thread, or 0 before the first probe.
static START_ROUTINE_OFFSET: AtomicUsize = AtomicUsize::new(0);
/// The start routine of every thread of this client.
static CLIENT_START_ROUTINE: AtomicUsize = AtomicUsize::new(0);

/// Returns whether no other thread can run the program until the caller returns to it.
pub fn is_only_program_thread() -> bool {
    let _guard = crate::defer_fork();
    list_start_routines().is_ok_and(|routines| routines.into_iter().all(is_library_routine))
}

/// Lists the start routines of the other threads, except those of this client and of an allocator. That of the main thread is 0.
fn list_start_routines() -> io::Result<BTreeSet<usize>> {
    let mut routines = BTreeSet::new();
    for entry in fs::read_dir("/proc/self/task")? {
        let name = entry?.file_name();
        let thread_id: c_int = name.to_string_lossy().parse().map_err(io::Error::other)?;
        if thread_id == get_thread_id() {
            continue;
        }
        if thread_id as u32 == std::process::id() {
            return Ok(BTreeSet::from([0]));
        }
        let routine = read_start_routine(thread_id)?;
        let is_allocator = || {
            fs::read_to_string(format!("/proc/self/task/{thread_id}/comm"))
                .is_ok_and(|name| name == ALLOCATOR_THREAD_NAME)
        };
        routines.extend(routine.filter(|routine| !routines.contains(routine) && !is_allocator()));
    }
    routines.remove(&CLIENT_START_ROUTINE.load(Ordering::Acquire));
    Ok(routines)
}

/// Returns `None` if the thread has exited, or is a worker of `io_uring`.
fn read_start_routine(thread_id: c_int) -> io::Result<Option<usize>> {
    let start_time = Instant::now();
    loop {
        let routine = get_robust_list(thread_id)
            .and_then(|head| read_word(head.wrapping_add(get_start_routine_offset()?)));
        let Err(cause) = routine else { return routine.map(Some) };
        match fs::read_to_string(format!("/proc/self/task/{thread_id}/comm")) {
            Ok(name) if name.starts_with("iou-") => return Ok(None),
            Err(error) if matches!(error.raw_os_error(), Some(libc::ENOENT | libc::ESRCH)) => {
                return Ok(None);
            }
            _ if cause.kind() == io::ErrorKind::WouldBlock
                && start_time.elapsed() < THREAD_START_TIMEOUT => {}
            _ => return Err(cause),
        }
        thread::sleep(POLL_INTERVAL);
    }
}

fn get_thread_id() -> c_int {
    // SAFETY: it takes no arguments.
    unsafe { libc::syscall(libc::SYS_gettid) as c_int }
}

/// Returns an address within the `struct pthread` of a thread. A `thread_id` of 0 is the caller.
fn get_robust_list(thread_id: c_int) -> io::Result<usize> {
    let (mut head, mut length) = (0_usize, 0_usize);
    // SAFETY: both pointers are those of local variables.
    match unsafe { libc::syscall(libc::SYS_get_robust_list, thread_id, &mut head, &mut length) } {
        0 if head == 0 => Err(io::ErrorKind::WouldBlock.into()),
        0 => Ok(head),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Unlike a dereference, it returns an error if `address` has been unmapped.
fn read_word(address: usize) -> io::Result<usize> {
    let mut bytes = [0; size_of::<usize>()];
    File::open("/proc/self/mem")?.read_exact_at(&mut bytes, address as u64)?;
    Ok(usize::from_ne_bytes(bytes))
}

/// The layout of `struct pthread` depends on the release, so a probe thread searches for its own start routine.
fn get_start_routine_offset() -> io::Result<usize> {
    extern "C" fn find_own_routine(_: *mut c_void) -> *mut c_void {
        let routine = find_own_routine as *const () as usize;
        let find_offset = || {
            // SAFETY: it takes no arguments.
            let (start, head) =
                (unsafe { libc::pthread_self() } as usize, get_robust_list(0).ok()?);
            let mut addresses =
                (start..start + MAX_START_ROUTINE_OFFSET).step_by(size_of::<usize>());
            // SAFETY: each address is aligned, and within the descriptor of this thread.
            let address =
                addresses.find(|&it| unsafe { (it as *const usize).read_volatile() } == routine)?;
            Some(address.wrapping_sub(head))
        };
        find_offset().unwrap_or(0) as *mut c_void
    }
    let run_probe = || {
        let (mut probe, mut result) = (0, ptr::null_mut());
        // SAFETY: the routine ignores its argument, and only a created thread is joined.
        unsafe {
            if libc::pthread_create(&mut probe, ptr::null(), find_own_routine, result) == 0 {
                libc::pthread_join(probe, &mut result);
            }
        }
        let offset = Some(result as usize).filter(|&offset| offset != 0)?;
        let routine = read_word(get_robust_list(0).ok()?.wrapping_add(offset)).ok()?;
        CLIENT_START_ROUTINE.store(routine, Ordering::Release);
        START_ROUTINE_OFFSET.store(offset, Ordering::Release);
        Some(offset)
    };
    match START_ROUTINE_OFFSET.load(Ordering::Acquire) {
        0 => (spawn_isolated_thread(|builder| builder.spawn(run_probe))?.join().ok().flatten())
            .ok_or_else(|| io::ErrorKind::Unsupported.into()),
        offset => Ok(offset),
    }
}

fn is_library_routine(address: usize) -> bool {
    // SAFETY: `dladdr` accepts any address. A library stays loaded while it has a thread, and the type of
    // `omp_in_parallel` is that of the OpenMP specification.
    unsafe {
        let mut symbol: libc::Dl_info = mem::zeroed();
        if libc::dladdr(address as *const c_void, &mut symbol) == 0 || symbol.dli_fname.is_null() {
            return false;
        }
        let (path, mut is_openmp, mut is_self_contained) =
            (CStr::from_ptr(symbol.dli_fname), false, false);
        visit_loaded_objects(&mut |object| {
            if object.path == path {
                let has_prefix = |prefixes: &[&str]| {
                    prefixes.iter().any(|prefix| object.has_file_name_prefix(prefix))
                };
                (is_openmp, is_self_contained) =
                    (has_prefix(&OPENMP_LIBRARIES), has_prefix(&SELF_CONTAINED_LIBRARIES));
            }
        });
        if !is_openmp {
            return is_self_contained;
        }
        let library = libc::dlopen(symbol.dli_fname, libc::RTLD_LAZY | libc::RTLD_NOLOAD);
        if library.is_null() {
            return false;
        }
        let is_in_parallel: Option<extern "C" fn() -> c_int> =
            mem::transmute(libc::dlsym(library, c"omp_in_parallel".as_ptr()));
        let is_idle = is_in_parallel.is_some_and(|is_in_parallel| is_in_parallel() == 0);
        libc::dlclose(library);
        is_idle
    }
}

/// Applies `function` to `items` on another thread. Returns `None` if that waits for a mutex that the caller
/// holds, and omits an item for which it waits `MUTEX_TIMEOUT` for another one. The thread then ends after that item.
pub fn map_without_deadlock<T: Copy + Send + 'static, R: Send + 'static>(
    mut items: &[T],
    function: impl Fn(T) -> R + Copy + Send + 'static,
) -> io::Result<Option<Vec<R>>> {
    let mut results = Vec::new();
    while !items.is_empty() {
        let ((id_sender, id_receiver), (sender, receiver)) = (mpsc::channel(), mpsc::channel());
        let own_items = items.to_vec();
        let send_results = move || {
            let _ = id_sender.send(get_thread_id());
            let _ = own_items.into_iter().try_for_each(|item| sender.send(function(item)));
        };
        spawn_isolated_thread(|builder| builder.spawn(send_results))?;
        let thread_id = id_receiver.recv().map_err(io::Error::other)?;
        let mut unblocked_at = Instant::now();
        while !items.is_empty() && unblocked_at.elapsed() < MUTEX_TIMEOUT {
            match receiver.recv_timeout(POLL_INTERVAL) {
                Ok(result) => {
                    results.push(result);
                    (items, unblocked_at) = (&items[1..], Instant::now());
                }
                Err(RecvTimeoutError::Disconnected) => return Ok(Some(results)),
                Err(_) => match find_awaited_owner(thread_id) {
                    Some(owner) if owner == get_thread_id() => return Ok(None),
                    Some(_) => {}
                    None => unblocked_at = Instant::now(),
                },
            }
        }
        items = items.get(1..).unwrap_or_default();
    }
    Ok(Some(results))
}

/// Returns the owner of the mutex on which the thread `thread_id` is blocked.
fn find_awaited_owner(thread_id: c_int) -> Option<c_int> {
    let text = fs::read_to_string(format!("/proc/self/task/{thread_id}/syscall")).ok()?;
    let arguments = text.strip_prefix(&format!("{} 0x", libc::SYS_futex))?;
    let address = u64::from_str_radix(arguments.split(' ').next()?, 16).ok()?;
    let mut owner = [0; size_of::<c_int>()];
    File::open("/proc/self/mem")
        .ok()?
        .read_exact_at(&mut owner, address + MUTEX_OWNER_OFFSET)
        .ok()?;
    Some(c_int::from_ne_bytes(owner))
}
