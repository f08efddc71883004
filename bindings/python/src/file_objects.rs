//! Finds and flushes the file objects that buffer writes to regular files.
//!
//! The interpreter has no list of them, so a search visits every object. While another would take a noticeable share
//! of the run time, its result is reused, and updated from the youngest objects.
//!
//! Invariant: no other thread runs from the search to the end of the flush, and none is within a call on a flushed
//! stream. A reference to its stream would postpone the implicit close, and neither a text stream nor `tell` takes a lock.

use std::ffi::c_int;
use std::os::fd::RawFd;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};
use std::{io, thread};

use pyo3::buffer::PyBuffer;
use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyList, PyType, PyWeakrefReference};
use tuplelog::OutputFile;

use crate::blocking::run_without_gil;
use crate::modules::get_module;

/// The result of a search is reused for this multiple of its duration.
const SEARCH_REUSE_FACTOR: u32 = 100;
const YOUNG_GENERATIONS: [u32; 2] = [0, 1];
/// How long a flush waits for a moment at which no thread is within `tell`, which blocks every stream.
const TELL_TIMEOUT: Duration = Duration::from_millis(100);
/// The same for one locked stream. A thread that logs may release the GIL only within its writes.
const LOCK_TIMEOUT: Duration = Duration::from_millis(10);
const POLL_INTERVAL: Duration = Duration::from_micros(200);
/// Those of <asm-generic/fcntl.h>.
const F_SETSIG: c_int = 10;
const F_GETSIG: c_int = 11;
/// The methods of [`RawFile`].
const REPLACED_METHOD_NAMES: [&str; 2] = ["seek", "write"];

/// Only a thread with the GIL locks it.
static CACHE: Mutex<Option<WriterCache>> = Mutex::new(None);

type Writer<'py> = (Bound<'py, PyAny>, RawFd);

struct WriterCache {
    files: Vec<OutputFile>,
    writers: Vec<(Py<PyWeakrefReference>, RawFd)>,
    expiry_time: Instant,
}

fn lock_cache(_: Python<'_>) -> MutexGuard<'_, Option<WriterCache>> {
    CACHE.lock().unwrap_or_else(PoisonError::into_inner)
}

pub fn clear_writer_cache(py: Python<'_>) {
    let cache = lock_cache(py).take();
    drop(cache);
}

/// Marks an open file description, since a file that is opened again may get the same descriptor and inode.
/// The mark selects SIGIO as the signal of its leases, which that is by default.
fn mark_file_description(descriptor: RawFd) {
    if !is_marked_file_description(descriptor) {
        // SAFETY: it takes no pointer.
        unsafe { libc::fcntl(descriptor, F_SETSIG, libc::SIGIO) };
    }
}

fn is_marked_file_description(descriptor: RawFd) -> bool {
    // SAFETY: it takes no pointer.
    unsafe { libc::fcntl(descriptor, F_GETSIG) > 0 }
}

/// Returns whether a thread may be within `FileIO.tell`, on any file. Each call holds a reference to its method.
fn has_tell_call(py: Python<'_>) -> bool {
    /// That of the class, and the one below.
    const IDLE_REFERENCE_COUNT: isize = 2;
    let method = get_module(py, "_io").getattr("FileIO").and_then(|class| class.getattr("tell"));
    // SAFETY: the object is live, and this thread has the GIL.
    !method.is_ok_and(|method| unsafe { ffi::Py_REFCNT(method.as_ptr()) } == IDLE_REFERENCE_COUNT)
}

/// Returns the thread that holds the lock of `buffer`, or 0, and its size. `buffer` is exactly a `BufferedWriter` or a
/// `BufferedRandom`, in which these two fields and a third precede the dictionary.
fn read_owner_and_size(buffer: &Bound<'_, PyAny>) -> PyResult<[usize; 2]> {
    let dictionary_offset: usize = buffer.get_type().getattr("__dictoffset__")?.extract()?;
    let Some(offset) = dictionary_offset.checked_sub(size_of::<[usize; 3]>()) else {
        return Ok([usize::MAX; 2]);
    };
    // SAFETY: the offset is within the object, and the GIL protects both fields.
    Ok(unsafe { buffer.as_ptr().byte_add(offset).cast::<[usize; 2]>().read() })
}

/// Returns whether [`read_owner_and_size`] is right for this interpreter.
fn has_known_layout(py: Python<'_>) -> PyResult<bool> {
    const PROBE_BYTES: usize = 1237;
    let module = get_module(py, "_io");
    let probe =
        module.call_method1("BufferedWriter", (module.call_method0("BytesIO")?, PROBE_BYTES))?;
    Ok(read_owner_and_size(&probe).is_ok_and(|fields| fields == [0, PROBE_BYTES]))
}

/// Disables the garbage collector, whose finalizers could release the GIL.
struct CollectorGuard<'py> {
    was_enabled: bool,
    _py: Python<'py>,
}

impl<'py> CollectorGuard<'py> {
    fn disable_collector(py: Python<'py>) -> Self {
        // SAFETY: this thread has the GIL.
        Self { was_enabled: unsafe { ffi::PyGC_Disable() } != 0, _py: py }
    }
}

impl Drop for CollectorGuard<'_> {
    fn drop(&mut self) {
        if self.was_enabled {
            // SAFETY: this thread has the GIL.
            unsafe { ffi::PyGC_Enable() };
        }
    }
}

/// Flushes each buffered stream of `files`. Returns each error with its descriptor.
pub fn flush_file_objects(py: Python<'_>, files: &[OutputFile]) -> PyResult<Vec<(RawFd, PyErr)>> {
    let (start_time, classes) = (Instant::now(), StreamClasses::load(py)?);
    loop {
        let guard = CollectorGuard::disable_collector(py);
        // `threading.active_count` would miss foreign threads.
        let has_other_threads = get_module(py, "sys").call_method0("_current_frames")?.len()? > 1;
        if has_other_threads && !has_known_layout(py)? {
            return Ok(Vec::new());
        }
        let mut timeout = (has_other_threads && has_tell_call(py)).then_some(TELL_TIMEOUT);
        let writers = if timeout.is_some() { Vec::new() } else { classes.list_writers(files)? };
        let mut failures = Vec::new();
        for (stream, descriptor) in writers {
            let result = match has_other_threads {
                true => classes.flush_with_gil(&stream, descriptor),
                false => stream.call_method0("flush").map(|_| true),
            };
            match result {
                Ok(true) => {}
                Ok(false) => timeout = Some(LOCK_TIMEOUT),
                Err(error) => failures.push((descriptor, error)),
            }
        }
        drop(guard);
        if !failures.is_empty() || timeout.is_none_or(|timeout| start_time.elapsed() >= timeout) {
            return Ok(failures);
        }
        run_without_gil(py, || thread::sleep(POLL_INTERVAL));
    }
}

struct StreamClasses<'py> {
    text: Bound<'py, PyType>,
    writer: Bound<'py, PyType>,
    random: Bound<'py, PyType>,
    raw: Bound<'py, PyType>,
}

impl<'py> StreamClasses<'py> {
    fn load(py: Python<'py>) -> PyResult<Self> {
        let get_class = |name| PyResult::Ok(get_module(py, "_io").getattr(name)?.cast_into()?);
        Ok(Self {
            text: get_class("TextIOWrapper")?,
            writer: get_class("BufferedWriter")?,
            random: get_class("BufferedRandom")?,
            raw: get_class("FileIO")?,
        })
    }

    fn list_writers(&self, files: &[OutputFile]) -> PyResult<Vec<Writer<'py>>> {
        let (py, start_time) = (self.text.py(), Instant::now());
        let cache = lock_cache(py).take().filter(|cache| start_time < cache.expiry_time);
        let update_writers = |cache| self.update_writers(cache, files).transpose();
        let (writers, expiry_time) = match cache.as_ref().and_then(update_writers) {
            Some(writers) => (writers?, cache.map_or(start_time, |cache| cache.expiry_time)),
            None => {
                let descriptors = Vec::from_iter(files.iter().map(|file| file.descriptor));
                let writers = self.find_writers(&descriptors, None)?;
                (writers, start_time + start_time.elapsed() * SEARCH_REUSE_FACTOR)
            }
        };
        let has_no_writer =
            |file: &&OutputFile| writers.iter().all(|(_, other)| *other != file.descriptor);
        files.iter().filter(has_no_writer).for_each(|file| mark_file_description(file.descriptor));
        let references = writers.iter().map(|(stream, descriptor)| {
            Ok((PyWeakrefReference::new(stream)?.unbind(), *descriptor))
        });
        let references = references.collect::<PyResult<_>>()?;
        *lock_cache(py) =
            Some(WriterCache { files: files.to_vec(), writers: references, expiry_time });
        Ok(writers)
    }

    /// Returns `None` unless each newly opened file has a stream among the young objects.
    fn update_writers(
        &self,
        cache: &WriterCache,
        files: &[OutputFile],
    ) -> PyResult<Option<Vec<Writer<'py>>>> {
        let (mut writers, mut missing, mut unbuffered) = (Vec::new(), Vec::new(), Vec::new());
        for file @ &OutputFile { descriptor, .. } in files {
            let references = cache.writers.iter().filter(|(_, other)| *other == descriptor);
            let open_writers = references.map(|(reference, _)| {
                let stream = reference.bind(self.text.py()).upgrade()?;
                (self.find_descriptor(&stream) == Some(descriptor)).then_some((stream, descriptor))
            });
            match open_writers.collect::<Option<Vec<_>>>() {
                _ if !cache.files.contains(file) => missing.push(descriptor),
                Some(open_writers) if !open_writers.is_empty() => writers.extend(open_writers),
                Some(_) if is_marked_file_description(descriptor) => unbuffered.push(descriptor),
                _ => missing.push(descriptor),
            }
        }
        // `os.fdopen` may have given a stream to a file in `unbuffered`.
        let descriptors = [&missing[..], &unbuffered].concat();
        for generation in YOUNG_GENERATIONS.into_iter().filter(|_| !descriptors.is_empty()) {
            writers.extend(self.find_writers(&descriptors, Some(generation))?);
        }
        missing.retain(|descriptor| writers.iter().all(|(_, other)| other != descriptor));
        Ok(missing.is_empty().then_some(writers))
    }

    /// Searches one `generation` of the collector, or all.
    fn find_writers(
        &self,
        descriptors: &[RawFd],
        generation: Option<u32>,
    ) -> PyResult<Vec<Writer<'py>>> {
        let objects =
            get_module(self.text.py(), "gc").call_method1("get_objects", (generation,))?;
        let mut other_class = std::ptr::null_mut();
        let is_stream = |object: &Bound<'py, PyAny>| {
            let mut classes = [&self.text, &self.writer, &self.random].into_iter();
            let is_stream = object.get_type_ptr() != other_class
                && classes.any(|class| is_instance(object, class));
            if !is_stream {
                other_class = object.get_type_ptr();
            }
            is_stream
        };
        let streams = objects.cast_into::<PyList>()?.into_iter().filter(is_stream);
        let writers = streams.filter_map(|stream| {
            let descriptor = self.find_descriptor(&stream)?;
            descriptors.contains(&descriptor).then_some((stream, descriptor))
        });
        Ok(writers.collect())
    }

    /// Returns the descriptor below `stream`, without running any code of the program. A stream may be closed,
    /// detached or uninitialized.
    fn find_descriptor(&self, stream: &Bound<'py, PyAny>) -> Option<RawFd> {
        let stream = get_member(stream, &self.text, "buffer").unwrap_or_else(|| stream.clone());
        let raw = self.find_raw_stream(&stream).unwrap_or(stream);
        is_instance(&raw, &self.raw)
            .then(|| self.raw.call_method1("fileno", (&raw,)).ok()?.extract().ok())?
    }

    fn find_raw_stream(&self, buffer: &Bound<'py, PyAny>) -> Option<Bound<'py, PyAny>> {
        get_member(buffer, &self.writer, "raw").or_else(|| get_member(buffer, &self.random, "raw"))
    }

    /// Skips a `stream` that has any layer in Python. Returns false if another thread holds its lock.
    fn flush_with_gil(&self, stream: &Bound<'py, PyAny>, descriptor: RawFd) -> PyResult<bool> {
        let py = stream.py();
        let buffer = get_member(stream, &self.text, "buffer").unwrap_or_else(|| stream.clone());
        let Some(raw) = self.find_raw_stream(&buffer) else { return Ok(true) };
        let is_unmodified = |layer: &&Bound<'py, PyAny>| {
            let mut names = REPLACED_METHOD_NAMES.into_iter().chain(["flush"]);
            let classes = [&self.text, &self.writer, &self.random, &self.raw];
            classes.into_iter().any(|class| layer.get_type().is(class))
                && names.all(|name| get_own_attribute(layer, name).is_none())
        };
        if ![stream, &buffer, &raw].iter().all(is_unmodified) {
            return Ok(true);
        }
        if read_owner_and_size(&buffer)?[0] != 0 {
            return Ok(false);
        }
        let replacement = Bound::new(py, RawFile(descriptor))?;
        let result = (REPLACED_METHOD_NAMES.into_iter())
            .try_for_each(|name| raw.setattr(name, replacement.getattr(name)?))
            .and_then(|()| stream.call_method0("flush").map(|_| true));
        REPLACED_METHOD_NAMES.into_iter().for_each(|name| _ = raw.delattr(name));
        result
    }
}

/// Unlike `isinstance`, it runs no code of a proxy.
fn is_instance(object: &Bound<'_, PyAny>, class: &Bound<'_, PyType>) -> bool {
    // SAFETY: both are live type objects, and this thread has the GIL.
    unsafe { ffi::PyType_IsSubtype(object.get_type_ptr(), class.as_type_ptr()) != 0 }
}

/// Returns the member `name` of the built-in `class`, if `object` is an instance. A subclass may hide that member.
fn get_member<'py>(
    object: &Bound<'py, PyAny>,
    class: &Bound<'py, PyType>,
    name: &str,
) -> Option<Bound<'py, PyAny>> {
    is_instance(object, class)
        .then(|| class.getattr(name).ok()?.call_method1("__get__", (object,)).ok())?
}

/// Returns an entry of the dictionary of `object`, without running any code of the program.
fn get_own_attribute<'py>(object: &Bound<'py, PyAny>, name: &str) -> Option<Bound<'py, PyAny>> {
    // SAFETY: the object is live, and the result is a new reference or null.
    let dictionary = unsafe {
        let pointer = ffi::PyObject_GenericGetDict(object.as_ptr(), std::ptr::null_mut());
        Bound::from_owned_ptr_or_err(object.py(), pointer)
    };
    dictionary.ok()?.cast_into::<PyDict>().ok()?.get_item(name).ok()?
}

/// The methods of `FileIO` that a flush calls, without their release of the GIL.
#[pyclass(frozen)]
pub struct RawFile(RawFd);

#[pymethods]
impl RawFile {
    fn write(&self, data: PyBuffer<u8>) -> PyResult<i64> {
        // SAFETY: a buffered stream passes a contiguous buffer of that length.
        convert_status(unsafe { libc::write(self.0, data.buf_ptr(), data.len_bytes()) } as i64)
    }

    fn seek(&self, offset: i64, whence: c_int) -> PyResult<i64> {
        // SAFETY: it takes no pointer.
        convert_status(unsafe { libc::lseek64(self.0, offset, whence) })
    }
}

fn convert_status(status: i64) -> PyResult<i64> {
    match io::Error::last_os_error() {
        _ if status >= 0 => Ok(status),
        cause => {
            Err(pyo3::exceptions::PyOSError::new_err((cause.raw_os_error(), cause.to_string())))
        }
    }
}
