//! `tuplelog.open` and `tuplelog.Process`. `tuplelog/_native.pyi` has their types.

use std::path::PathBuf;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, UNIX_EPOCH};

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use pyo3::exceptions::{PyRuntimeError, PySystemExit, PyTypeError, PyValueError};
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyDict, PyList, PyString, PyTuple};
use tuplelog::{Bytes, OpenOptions, Reduction, Script, Template, Tuple, Value};

use crate::blocking::{check_interrupt, run_blocking, run_without_gil};
use crate::call::{ActiveCall, Progress};
use crate::checkpoints::{convert_variables, extract_checkpoint};
use crate::errors::{convert_error, create_exception};
use crate::fields::{
    BorrowsArrays, convert_tuple, convert_value, extract_each, extract_path, extract_template,
    extract_tuple, extract_value,
};
use crate::finalization::register_finalization_handler;
use crate::group::{Group, convert_rank};
use crate::keyboard_interrupts::InterruptMonitor;
use crate::modules::get_module;
use crate::slices::extract_selections;
use crate::stdio::flush_output;

type Object<'py> = Bound<'py, PyAny>;
type OptionalTuple<'py> = PyResult<Option<Bound<'py, PyTuple>>>;
type Extremum = tuplelog::Result<(Value, Value)>;
type Tuples<'py> = PyResult<Bound<'py, PyList>>;

/// Open the process `name` in `space`, and fence its earlier incarnations.
///
/// An argument that is None comes from the environment that `tuplelog run` sets up. With a
/// `deadline` in seconds, an unavailable cluster raises UnavailableError instead of blocking.
///
/// A worker that declares several streams opens each by its index `stream`. It opens any other name,
/// space or cluster only with `external`. With `read_only`, the handle has the durable checkpoint,
/// makes no calls, and fences and finishes nothing.
#[pyfunction]
#[pyo3(signature = (cluster=None, space=None, name=None, *, deadline=None, stream=None, external=false, read_only=false))]
#[allow(clippy::too_many_arguments, reason = "they are keyword arguments in Python")]
pub fn open(
    py: Python<'_>,
    cluster: Option<&Object<'_>>,
    space: Option<String>,
    name: Option<String>,
    deadline: Option<f64>,
    stream: Option<i128>,
    external: bool,
    read_only: bool,
) -> PyResult<Process> {
    register_finalization_handler();
    let mut options =
        OpenOptions::new().interrupt_hook(check_interrupt).external(external).read_only(read_only);
    let module_count = options.is_worker_stream().then(|| count_modules(py)).transpose()?;
    if options.is_worker_stream() {
        get_module(py, "tuplelog._program").call_method0("start_import_timer")?;
        let files = get_module(py, "tuplelog._program").call_method0("list_loaded_files")?;
        let (path, modules) = files.extract()?;
        options = options.script(Script { path, modules });
    }
    if let Some(stream) = stream {
        options = options.stream(convert_rank("stream", stream)?);
    }
    if let Some(cluster) = cluster {
        options = options.cluster(extract_path(cluster)?);
    }
    if let Some(space) = space {
        options = options.space(space);
    }
    if let Some(name) = name {
        options = options.name(name);
    }
    if let Some(deadline) = deadline {
        options = options.deadline(convert_seconds("deadline", deadline)?);
    }
    let earlier_interrupt = find_interrupt(py)?.unbind();
    let checks_unwinding = !options.is_worker_stream() && !read_only && !is_within_cleanup(py)?;
    let process = run_blocking(py, || options.open())?;
    if process.stream_count() > 1 && !read_only {
        get_module(py, "tuplelog._shutdown")
            .call_method1("record_open", (process.stream_index(),))?;
    }
    Ok(Process {
        space: process.space().to_owned(),
        name: process.name().to_owned(),
        rank: process.rank(),
        size: process.size(),
        stream_index: process.stream_index(),
        stream_count: process.stream_count(),
        incarnation: process.incarnation().0,
        checkpoint: process.share_restored_checkpoint(),
        checkpoint_object: OnceLock::new(),
        owner_pid: std::process::id(),
        earlier_interrupt,
        checks_unwinding,
        module_count: module_count.map(AtomicUsize::new),
        interrupts: InterruptMonitor::default(),
        progress: Progress::default(),
        handle: Mutex::new(Handle::Open(Box::new(process))),
    })
}

fn count_modules(py: Python<'_>) -> PyResult<usize> {
    get_module(py, "sys").getattr("modules")?.len()
}

fn find_interrupt(py: Python<'_>) -> PyResult<Object<'_>> {
    get_module(py, "tuplelog._interrupts").call_method0("find_interrupt")
}

fn is_unwinding(py: Python<'_>) -> PyResult<bool> {
    get_module(py, "tuplelog._unwinding").call_method0("is_unwinding")?.is_truthy()
}

fn is_within_cleanup(py: Python<'_>) -> PyResult<bool> {
    get_module(py, "tuplelog._unwinding").call_method0("is_within_cleanup")?.is_truthy()
}

enum Handle {
    Open(Box<tuplelog::Process>),
    Finished,
    Closed,
}

/// One incarnation of a logical process. `tuplelog.open` returns it.
///
/// Leaving a `with` block normally finishes the process. An exception only closes the handle, so the
/// next `open` of the name recovers it.
#[pyclass(frozen, module = "tuplelog")]
pub struct Process {
    /// The name of the space.
    #[pyo3(get)]
    space: String,
    /// The name of the process.
    #[pyo3(get)]
    name: String,
    /// The index of the process in its group, or None outside a job.
    #[pyo3(get)]
    rank: Option<u32>,
    /// The number of processes in the group, or None outside a job.
    #[pyo3(get)]
    size: Option<u32>,
    /// The index of this stream among those of its worker.
    #[pyo3(get)]
    stream_index: u32,
    /// The number of streams of the worker, or 1 for an external process.
    #[pyo3(get)]
    stream_count: u32,
    /// Counts the opens of the process, from 1. Calls must not depend on it.
    #[pyo3(get)]
    incarnation: u64,
    checkpoint: Option<Bytes>,
    /// A copy of `checkpoint`, which a program with variables or a restart file never needs.
    checkpoint_object: OnceLock<Py<PyBytes>>,
    owner_pid: u32,
    /// The result of `find_interrupt` at the open.
    earlier_interrupt: Py<PyAny>,
    /// The `finish` of an external process frees its log at once, whereas a worker keeps that until it exits with 0.
    /// A handle that a `finally` block has opened is no part of the failed work.
    checks_unwinding: bool,
    /// The length of `sys.modules` when the modules were last pinned, in a stream of a worker.
    module_count: Option<AtomicUsize>,
    interrupts: InterruptMonitor,
    progress: Progress,
    handle: Mutex<Handle>,
}

impl Process {
    /// Never waits: calls from two threads have no order that a replay could repeat.
    fn lock_handle(&self, py: Python<'_>) -> PyResult<MutexGuard<'_, Handle>> {
        register_finalization_handler();
        self.handle.try_lock().ok_or_else(|| {
            if std::process::id() != self.owner_pid {
                return convert_error(py, &tuplelog::Error::Forked);
            }
            let name = &self.name;
            PyRuntimeError::new_err(format!(
                "process {name:?} is already in a call; open one stream per thread"
            ))
        })
    }

    fn lock_process(&self, py: Python<'_>) -> PyResult<MappedMutexGuard<'_, tuplelog::Process>> {
        let process = MutexGuard::try_map(self.lock_handle(py)?, |handle| match handle {
            Handle::Open(process) => Some(&mut **process),
            Handle::Finished | Handle::Closed => None,
        });
        let process = process.inspect(|process| self.progress.copy_from(process));
        process.map_err(|handle| {
            let process = self.name.clone();
            if matches!(*handle, Handle::Finished) {
                return convert_error(py, &tuplelog::Error::AlreadyFinished { process });
            }
            let message = format!("the handle of process {process:?} is closed; open it again");
            create_exception(py, "Error", message)
        })
    }

    /// Lets the main thread end although it has opened this stream.
    fn record_end(&self, py: Python<'_>) -> PyResult<()> {
        if self.stream_count > 1 {
            get_module(py, "tuplelog._shutdown")
                .call_method1("record_end", (self.stream_index,))?;
        }
        Ok(())
    }

    fn raise_suspension(&self, py: Python<'_>) -> PyResult<()> {
        self.record_end(py)?;
        Err(PySystemExit::new_err(tuplelog::SUSPENDED_EXIT_CODE))
    }

    fn begin_call(&self, py: Python<'_>) -> PyResult<ActiveCall<'_>> {
        let mut process = self.lock_process(py)?;
        self.pin_new_modules(py, &mut process)?;
        Ok(ActiveCall::new(process, &self.progress, &self.interrupts))
    }

    /// Must precede each call, which may depend on a module that was imported since the last one.
    fn pin_new_modules(&self, py: Python<'_>, process: &mut tuplelog::Process) -> PyResult<()> {
        let Some(pinned_count) = &self.module_count else { return Ok(()) };
        // The interpreter removes its modules before it calls the last destructors.
        let count = count_modules(py).unwrap_or(0);
        if count == 0 || count == pinned_count.load(Ordering::Relaxed) {
            return Ok(());
        }
        let modules: Vec<(String, PathBuf, Option<f64>, _)> =
            get_module(py, "tuplelog._program").call_method0("list_modules")?.extract()?;
        let convert_time = |seconds| Some(UNIX_EPOCH + Duration::try_from_secs_f64(seconds).ok()?);
        let modules = modules
            .into_iter()
            .map(|(name, path, time, source)| (name, path, time.and_then(convert_time), source));
        run_blocking(py, || process.pin_modules(modules.collect()))?;
        pinned_count.store(count, Ordering::Relaxed);
        Ok(())
    }

    /// During a call, returns the progress at its start or its completion.
    fn read_progress(&self, py: Python<'_>) -> PyResult<&Progress> {
        if !self.handle.is_locked() || std::process::id() != self.owner_pid {
            drop(self.lock_process(py)?);
        }
        Ok(&self.progress)
    }

    /// Runs a call whose output needs no conversion that can fail.
    fn run_call<T: Send>(
        &self,
        py: Python<'_>,
        call: impl FnOnce(&mut tuplelog::Process) -> tuplelog::Result<T> + Send,
    ) -> PyResult<T> {
        self.begin_call(py)?.run(py, call, Ok)
    }

    fn run_value_call<'py>(
        &self,
        py: Python<'py>,
        call: impl FnOnce(&mut tuplelog::Process) -> tuplelog::Result<Value> + Send,
    ) -> PyResult<Object<'py>> {
        self.begin_call(py)?.run(py, call, |value| convert_value(py, value))
    }

    fn find_rank(&self, py: Python<'_>, group: &tuplelog::Group) -> PyResult<u32> {
        self.lock_process(py)?.get_group_rank(group).map_err(|error| convert_error(py, &error))
    }

    fn resolve_group(&self, py: Python<'_>, group: Option<&Group>) -> PyResult<tuplelog::Group> {
        match group {
            Some(Group(group)) => Ok(group.clone()),
            None => {
                self.lock_process(py)?.default_group().map_err(|error| convert_error(py, &error))
            }
        }
    }

    /// Returns whether a signal handler has interrupted the program since the open, and the program is
    /// still in that handler or handles its exception.
    fn is_handling_interrupt(&self, py: Python<'_>) -> PyResult<bool> {
        let interrupt = find_interrupt(py)?;
        Ok(!interrupt.is_none() && !interrupt.is(&self.earlier_interrupt))
    }

    /// Refuses a state that an interrupt may have left incomplete, and flushes the output.
    fn prepare_checkpoint(&self, py: Python<'_>, process: &mut tuplelog::Process) -> PyResult<()> {
        if self.is_handling_interrupt(py)? || self.interrupts.has_interrupt() {
            // An interrupted call has failed the handle, and every later call returns that error.
            process.check_failure().map_err(|error| convert_error(py, &error))?;
            return Err(PyRuntimeError::new_err(
                "a signal handler or a KeyboardInterrupt may have left the state without the result \
                 of a call, so this checkpoint is refused; exit without one, or let the handler \
                 only set a flag",
            ));
        }
        flush_output(py)?.map_err(|cause| convert_error(py, &process.fail_output(&cause)))
    }

    /// Holds the handle throughout, so that no call comes between the copy of `data` and `call`.
    fn store_checkpoint(
        &self,
        data: &Object<'_>,
        call: impl FnOnce(&mut tuplelog::Process, Bytes) -> tuplelog::Result<()> + Send,
    ) -> PyResult<()> {
        let py = data.py();
        let mut active_call = self.begin_call(py)?;
        self.prepare_checkpoint(py, &mut active_call.process)?;
        let process = &mut *active_call.process;
        let create_buffer = || run_blocking(py, move || Ok(process.create_checkpoint_buffer()));
        let data = extract_checkpoint(data, create_buffer)?;
        active_call.run(py, |process| call(process, data), Ok)
    }

    /// Holds the handle during the flush too, so that no call comes before `call`.
    fn store_checkpoint_file(
        &self,
        py: Python<'_>,
        call: impl FnOnce(&mut tuplelog::Process) -> tuplelog::Result<()> + Send,
    ) -> PyResult<()> {
        let mut active_call = self.begin_call(py)?;
        self.prepare_checkpoint(py, &mut active_call.process)?;
        active_call.run(py, call, Ok)
    }

    fn locate_extremum<'py>(
        &self,
        value: &Object<'py>,
        group: Option<&Group>,
        call: fn(&mut tuplelog::Process, Value, Option<&tuplelog::Group>) -> Extremum,
    ) -> PyResult<(Object<'py>, Object<'py>)> {
        let (py, value) = (value.py(), extract_value(value)?);
        let group = self.resolve_group(py, group)?;
        let convert = |(value, rank)| Ok((convert_value(py, value)?, convert_value(py, rank)?));
        self.begin_call(py)?.run(py, |process| call(process, value, Some(&group)), convert)
    }

    fn run_selection<'py>(
        &self,
        template: &Object<'py>,
        call: impl FnOnce(&mut tuplelog::Process, &Template) -> tuplelog::Result<Option<Tuple>> + Send,
    ) -> OptionalTuple<'py> {
        let (py, template) = (template.py(), extract_template(template)?);
        let convert =
            |tuple: Option<Tuple>| tuple.map(|found| convert_tuple(py, found)).transpose();
        self.begin_call(py)?.run(py, move |process| call(process, &template), convert)
    }

    fn run_batch<'py>(
        &self,
        py: Python<'py>,
        call: impl FnOnce(&mut tuplelog::Process) -> tuplelog::Result<Vec<Tuple>> + Send,
    ) -> Tuples<'py> {
        self.begin_call(py)?.run(py, call, |tuples| {
            let objects = tuples.into_iter().map(|tuple| convert_tuple(py, tuple));
            PyList::new(py, objects.collect::<PyResult<Vec<_>>>()?)
        })
    }
}

impl Drop for Process {
    /// Closing may wait, and drops the arguments of a failed call, so it must release the GIL.
    fn drop(&mut self) {
        Python::try_attach(|py| drop(self.close(py)));
    }
}

#[pymethods]
impl Process {
    /// Add `tuple` to the space, and return once it is durable.
    fn put(&self, tuple: &Object<'_>) -> PyResult<()> {
        let (py, tuple) = (tuple.py(), extract_tuple(tuple)?);
        self.run_call(py, |process| process.put(tuple))
    }

    /// Add `tuples` in one round trip. They may become visible in any order.
    fn put_many(&self, tuples: &Object<'_>) -> PyResult<()> {
        let (py, tuples) = (tuples.py(), extract_each(tuples, extract_tuple)?);
        self.run_call(py, |process| process.put_many(tuples))
    }

    /// Remove and return a match of `template`, or return None after `timeout` seconds.
    #[pyo3(signature = (template, timeout=None))]
    fn take<'py>(&self, template: &Object<'py>, timeout: Option<f64>) -> OptionalTuple<'py> {
        let timeout = convert_timeout(timeout)?;
        self.run_selection(template, |process, template| match timeout {
            Some(timeout) => process.take_timeout(template, timeout),
            None => process.take(template).map(Some),
        })
    }

    /// Return a match of `template` without removing it, or None after `timeout` seconds.
    #[pyo3(signature = (template, timeout=None))]
    fn read<'py>(&self, template: &Object<'py>, timeout: Option<f64>) -> OptionalTuple<'py> {
        let timeout = convert_timeout(timeout)?;
        self.run_selection(template, |process, template| match timeout {
            Some(timeout) => process.read_timeout(template, timeout),
            None => process.read(template).map(Some),
        })
    }

    /// Remove and return a match of `template`, or return None if the space has none.
    fn try_take<'py>(&self, template: &Object<'py>) -> OptionalTuple<'py> {
        self.run_selection(template, tuplelog::Process::try_take)
    }

    /// Return a match of `template` without removing it, or None if the space has none.
    fn try_read<'py>(&self, template: &Object<'py>) -> OptionalTuple<'py> {
        self.run_selection(template, tuplelog::Process::try_read)
    }

    /// Take one match per template, and return them in the order of `templates`.
    fn take_each<'py>(&self, templates: &Object<'py>) -> Tuples<'py> {
        let (py, templates) = (templates.py(), extract_each(templates, extract_template)?);
        self.run_batch(py, move |process| process.take_each(&templates))
    }

    /// Do `put_many(tuples)` and `take_each(templates)` in one round trip.
    fn put_and_take_each<'py>(&self, tuples: &Object<'py>, templates: &Object<'py>) -> Tuples<'py> {
        let (py, tuples) = (tuples.py(), extract_each(tuples, extract_tuple)?);
        let templates = extract_each(templates, extract_template)?;
        self.run_batch(py, move |process| process.put_and_take_each(tuples, &templates))
    }

    /// Start a `put_and_take_each` that continues while the program computes. It copies arrays.
    fn start_exchange(&self, tuples: &Object<'_>, templates: &Object<'_>) -> PyResult<()> {
        let (py, mut tuples) = (tuples.py(), extract_each(tuples, extract_tuple)?);
        tuples.iter_mut().try_for_each(Tuple::copy_arrays)?;
        let templates = extract_each(templates, extract_template)?;
        self.run_call(py, move |process| process.start_exchange(tuples, &templates))
    }

    /// Wait for the end of `start_exchange`, and return one match for each of its templates.
    fn wait_exchange<'py>(&self, py: Python<'py>) -> Tuples<'py> {
        self.run_batch(py, tuplelog::Process::wait_exchange)
    }

    /// Wait for the other members of the elastic group, and return the ranks of its members from now on.
    ///
    /// All callers get the same list. A worker whose rank is not in it should finish.
    fn update_members(&self, py: Python<'_>) -> PyResult<Vec<u32>> {
        self.run_call(py, tuplelog::Process::update_members)
    }

    /// Return the active ranks of the elastic group `group`, without waiting for them. The answer is logged.
    fn list_members(&self, py: Python<'_>, group: &str) -> PyResult<Vec<u32>> {
        self.run_call(py, |process| process.list_members(group))
    }

    /// Like `take`, but return None once the member `sender` of an elastic group has ended without a match.
    fn take_from<'py>(&self, sender: &str, template: &Object<'py>) -> OptionalTuple<'py> {
        self.run_selection(template, |process, template| process.take_from(sender, template))
    }

    /// Like `take_from`, but the tuple stays in the space.
    fn read_from<'py>(&self, sender: &str, template: &Object<'py>) -> OptionalTuple<'py> {
        self.run_selection(template, |process, template| process.read_from(sender, template))
    }

    /// Tell `status` the model time, and that at which the run ends. It does not wait, and is not logged.
    #[pyo3(signature = (model_time, end_time, unit=""))]
    fn report_progress(
        &self,
        py: Python<'_>,
        model_time: f64,
        end_time: f64,
        unit: &str,
    ) -> PyResult<()> {
        let result = self.lock_process(py)?.report_progress(model_time, end_time, unit);
        result.map_err(|error| convert_error(py, &error))
    }

    /// Return the index of this process in `group`. It makes no call.
    fn get_group_rank(&self, py: Python<'_>, group: &Group) -> PyResult<u32> {
        self.find_rank(py, &group.0)
    }

    /// Return once every member of `group` has called it. None is the group in the job.
    #[pyo3(signature = (group=None))]
    fn barrier(&self, py: Python<'_>, group: Option<&Group>) -> PyResult<()> {
        let group = self.resolve_group(py, group)?;
        self.run_call(py, |process| process.barrier(Some(&group)))
    }

    /// Return the `value` of rank `root`. That of another member is ignored.
    #[pyo3(signature = (value, root=0, group=None))]
    fn broadcast<'py>(
        &self,
        value: &Object<'py>,
        root: i128,
        group: Option<&Group>,
    ) -> PyResult<Object<'py>> {
        let py = value.py();
        let (root, group) = (convert_rank("root", root)?, self.resolve_group(py, group)?);
        let value =
            (self.find_rank(py, &group)? == root).then(|| extract_value(value)).transpose()?;
        self.run_value_call(py, |process| process.broadcast(value, root, Some(&group)))
    }

    /// Combine the values of all members in a fixed order, arrays element by element.
    ///
    /// `operation` is "sum", "product", "min", "max", "and" or "or".
    #[pyo3(signature = (value, operation="sum", group=None))]
    fn allreduce<'py>(
        &self,
        value: &Object<'py>,
        operation: &str,
        group: Option<&Group>,
    ) -> PyResult<Object<'py>> {
        let (py, value) = (value.py(), extract_value(value)?);
        let (operation, group) = (convert_operation(operation)?, self.resolve_group(py, group)?);
        self.run_value_call(py, |process| process.allreduce(value, operation, Some(&group)))
    }

    /// Like `allreduce`, but members other than rank `root` get None.
    #[pyo3(signature = (value, operation="sum", root=0, group=None))]
    fn reduce<'py>(
        &self,
        value: &Object<'py>,
        operation: &str,
        root: i128,
        group: Option<&Group>,
    ) -> PyResult<Option<Object<'py>>> {
        let (py, value, operation) =
            (value.py(), extract_value(value)?, convert_operation(operation)?);
        let (root, group) = (convert_rank("root", root)?, self.resolve_group(py, group)?);
        let convert =
            |value: Option<Value>| value.map(|found| convert_value(py, found)).transpose();
        self.begin_call(py)?.run(
            py,
            |process| process.reduce(value, operation, root, Some(&group)),
            convert,
        )
    }

    /// Return the least value of all members and the lowest rank that has it, element by element.
    #[pyo3(signature = (value, group=None))]
    fn minloc<'py>(
        &self,
        value: &Object<'py>,
        group: Option<&Group>,
    ) -> PyResult<(Object<'py>, Object<'py>)> {
        self.locate_extremum(value, group, |process, value, group| process.minloc(value, group))
    }

    /// Like `minloc`, for the greatest value.
    #[pyo3(signature = (value, group=None))]
    fn maxloc<'py>(
        &self,
        value: &Object<'py>,
        group: Option<&Group>,
    ) -> PyResult<(Object<'py>, Object<'py>)> {
        self.locate_extremum(value, group, |process, value, group| process.maxloc(value, group))
    }

    /// Send `values[rank]` to each rank, and return what each rank has sent to this member.
    #[pyo3(signature = (values, group=None))]
    fn alltoall<'py>(
        &self,
        values: &Object<'py>,
        group: Option<&Group>,
    ) -> PyResult<Bound<'py, PyList>> {
        let (py, values) = (values.py(), extract_each(values, extract_value)?);
        let group = self.resolve_group(py, group)?;
        let convert = |values| convert_values(py, values);
        self.begin_call(py)?.run(py, |process| process.alltoall(values, Some(&group)), convert)
    }

    /// Return the values of all members in rank order to rank `root`, and None to the others.
    #[pyo3(signature = (value, root=0, group=None))]
    fn gather<'py>(
        &self,
        value: &Object<'py>,
        root: i128,
        group: Option<&Group>,
    ) -> PyResult<Option<Bound<'py, PyList>>> {
        let (py, value) = (value.py(), extract_value(value)?);
        let (root, group) = (convert_rank("root", root)?, self.resolve_group(py, group)?);
        let convert = |values: Option<_>| values.map(|found| convert_values(py, found)).transpose();
        self.begin_call(py)?.run(py, |process| process.gather(value, root, Some(&group)), convert)
    }

    /// Return the values of all members in rank order.
    #[pyo3(signature = (value, group=None))]
    fn allgather<'py>(
        &self,
        value: &Object<'py>,
        group: Option<&Group>,
    ) -> PyResult<Bound<'py, PyList>> {
        let (py, value) = (value.py(), extract_value(value)?);
        let group = self.resolve_group(py, group)?;
        let convert = |values| convert_values(py, values);
        self.begin_call(py)?.run(py, |process| process.allgather(value, Some(&group)), convert)
    }

    /// Return `values[rank]` of rank `root`. The `values` of another member are ignored.
    #[pyo3(signature = (values, root=0, group=None))]
    fn scatter<'py>(
        &self,
        values: &Object<'py>,
        root: i128,
        group: Option<&Group>,
    ) -> PyResult<Object<'py>> {
        let py = values.py();
        let (root, group) = (convert_rank("root", root)?, self.resolve_group(py, group)?);
        let values = if self.find_rank(py, &group)? == root {
            extract_each(values, extract_value)?
        } else {
            Vec::new()
        };
        self.run_value_call(py, |process| process.scatter(values, root, Some(&group)))
    }

    /// Wait for a match of `template`, and take up to `max_count` matches.
    fn take_many<'py>(&self, template: &Object<'py>, max_count: i128) -> Tuples<'py> {
        let (py, template) = (template.py(), extract_template(template)?);
        let max_count = convert_max_count(max_count)?;
        self.run_batch(py, move |process| process.take_many(&template, max_count))
    }

    /// Return each match of `template` once, or `max_count` of them, without waiting for any.
    #[pyo3(signature = (template, max_count=None))]
    fn read_all<'py>(&self, template: &Object<'py>, max_count: Option<i128>) -> Tuples<'py> {
        let (py, template) = (template.py(), extract_template(template)?);
        let max_count = max_count.map(convert_max_count).transpose()?;
        self.run_batch(py, move |process| process.read_all(&template, max_count))
    }

    /// Put the tuple of `fields` and one more: the bytes of the closed file `path`, of any length.
    fn put_file(
        &self,
        fields: &Object<'_>,
        #[pyo3(from_py_with = extract_path)] path: PathBuf,
    ) -> PyResult<()> {
        let (py, fields) = (fields.py(), extract_tuple(fields)?);
        self.run_call(py, |process| process.put_file(fields, path))
    }

    /// Take a tuple whose fields match `template`, and are followed by bytes.
    ///
    /// Replace the file `path` with those, atomically. Return the other fields, or None after
    /// `timeout` seconds.
    #[pyo3(signature = (template, path, timeout=None))]
    fn take_file<'py>(
        &self,
        template: &Object<'py>,
        #[pyo3(from_py_with = extract_path)] path: PathBuf,
        timeout: Option<f64>,
    ) -> OptionalTuple<'py> {
        let timeout = convert_timeout(timeout)?;
        self.run_selection(template, |process, template| process.take_file(template, path, timeout))
    }

    /// Like `take_file`, but the tuple stays in the space.
    #[pyo3(signature = (template, path, timeout=None))]
    fn read_file<'py>(
        &self,
        template: &Object<'py>,
        #[pyo3(from_py_with = extract_path)] path: PathBuf,
        timeout: Option<f64>,
    ) -> OptionalTuple<'py> {
        let timeout = convert_timeout(timeout)?;
        self.run_selection(template, |process, template| process.read_file(template, path, timeout))
    }

    /// Like `read`, but return `field[index]` for each field whose wildcard is `numpy.ndarray`.
    ///
    /// Only the chunks that the result needs are downloaded. `index` has ints and slices, as in
    /// `numpy.s_[3, 10:20]`.
    #[pyo3(signature = (template, index, timeout=None))]
    fn read_slice<'py>(
        &self,
        template: &Object<'py>,
        index: &Object<'py>,
        timeout: Option<f64>,
    ) -> OptionalTuple<'py> {
        let (selections, timeout) = (extract_selections(index)?, convert_timeout(timeout)?);
        self.run_selection(template, |process, template| {
            process.read_slice(template, &selections, timeout)
        })
    }

    /// Log `value`, and return the value of the first execution of this call.
    fn record<'py>(&self, value: &Object<'py>) -> PyResult<Object<'py>> {
        let (py, value) = (value.py(), extract_value(value)?);
        self.run_value_call(py, |process| process.record(value))
    }

    /// Add the process `name`, which runs the argument list `command`, to the job of this process.
    /// It opens `stream_count` streams; 0 is for a command that never opens. It has
    /// `slots_per_machine` slots on each of `machine_count` machines, and reserves `cores`, `memory` bytes
    /// and `gpus` on each.
    #[pyo3(signature = (name, command, stream_count=1, *, machine_count=1, slots_per_machine=1, cores=0, memory=0, gpus=0))]
    #[expect(clippy::too_many_arguments, reason = "they are keywords in Python")]
    fn spawn(
        &self,
        py: Python<'_>,
        name: &str,
        command: &Object<'_>,
        stream_count: i128,
        machine_count: i128,
        slots_per_machine: i128,
        cores: i128,
        memory: i128,
        gpus: i128,
    ) -> PyResult<()> {
        if command.is_instance_of::<PyString>() || command.is_instance_of::<PyBytes>() {
            return Err(PyTypeError::new_err(
                "command must be a list of arguments, such as [\"echo\", \"hi\"], not one string; \
                 no shell runs it, so use shlex.split",
            ));
        }
        register_finalization_handler();
        let command: Vec<PathBuf> = command.extract()?;
        let arguments: Option<Vec<_>> = command.iter().map(|argument| argument.to_str()).collect();
        let arguments = arguments.ok_or_else(|| PyValueError::new_err("command is not UTF-8"))?;
        let stream_count = convert_rank("stream_count", stream_count)?;
        let describe_memory =
            |_| PyValueError::new_err(format!("memory is {memory}; it must be a number of bytes"));
        let shape = tuplelog::WorkerShape {
            machine_count: convert_rank("machine_count", machine_count)?,
            slots_per_machine: convert_rank("slots_per_machine", slots_per_machine)?,
            resources: tuplelog::Resources {
                core_count: convert_rank("cores", cores)?,
                memory_bytes: memory.try_into().map_err(describe_memory)?,
                gpu_count: convert_rank("gpus", gpus)?,
            },
        };
        self.run_call(py, |process| process.spawn_with_shape(name, arguments, stream_count, shape))
    }

    /// Declare that the program has accepted its restored checkpoint, or needs none.
    ///
    /// Each of several streams must call it before anything else. With one stream, any call implies it.
    fn complete_restore(&self, py: Python<'_>) -> PyResult<()> {
        self.run_call(py, tuplelog::Process::complete_restore)
    }

    /// Store `data` as the state after the last call. A replay flushes none until it ends.
    ///
    /// It is a buffer, or a mapping of names to fields. The upload runs in the background, unless
    /// `wait` is true.
    #[pyo3(signature = (data, wait=false))]
    fn checkpoint(&self, data: &Object<'_>, wait: bool) -> PyResult<()> {
        self.store_checkpoint(data, |process, data| {
            if wait { process.checkpoint_and_wait(data) } else { process.checkpoint(data) }
        })
    }

    /// Like `checkpoint`, with the contents of the file `path`, which the program has closed.
    #[pyo3(signature = (path, wait=false))]
    fn checkpoint_file(
        &self,
        py: Python<'_>,
        #[pyo3(from_py_with = extract_path)] path: PathBuf,
        wait: bool,
    ) -> PyResult<()> {
        self.store_checkpoint_file(py, |process| {
            if wait {
                process.checkpoint_file_and_wait(path)
            } else {
                process.checkpoint_file(path)
            }
        })
    }

    /// Like `checkpoint`, with the tree below the directory `path`, which may have any size. The program has
    /// closed its files.
    #[pyo3(signature = (path, wait=false))]
    fn checkpoint_directory(
        &self,
        py: Python<'_>,
        #[pyo3(from_py_with = extract_path)] path: PathBuf,
        wait: bool,
    ) -> PyResult<()> {
        self.store_checkpoint_file(py, |process| {
            if wait {
                process.checkpoint_directory_and_wait(path)
            } else {
                process.checkpoint_directory(path)
            }
        })
    }

    /// The newest surviving checkpoint of an earlier incarnation, or None.
    #[getter]
    fn restored_checkpoint(&self, py: Python<'_>) -> Option<&Py<PyBytes>> {
        let data = self.checkpoint.as_ref()?;
        Some(self.checkpoint_object.get_or_init(|| PyBytes::new(py, data).unbind()))
    }

    /// Return a copy of the mapping in the restored checkpoint, or None without a checkpoint.
    fn restore_variables<'py>(&self, py: Python<'py>) -> PyResult<Option<Bound<'py, PyDict>>> {
        self.checkpoint.as_ref().map(|data| convert_variables(py, data)).transpose()
    }

    /// A path for a restart file or directory that no other handle uses. Calls must not depend on it.
    #[getter]
    fn restart_path(&self, py: Python<'_>) -> PyResult<PathBuf> {
        self.run_call(py, |process| process.restart_path())
    }

    /// Replace the file `path` with the restored checkpoint, and return whether there is one.
    fn restore_file(
        &self,
        py: Python<'_>,
        #[pyo3(from_py_with = extract_path)] path: PathBuf,
    ) -> PyResult<bool> {
        self.run_call(py, |process| process.restore_file(path))
    }

    /// Replace the directory `path` with the tree of the restored checkpoint, and return whether there is one.
    ///
    /// Files that the tree lacks are moved to `PATH.displaced-N`.
    fn restore_directory(
        &self,
        py: Python<'_>,
        #[pyo3(from_py_with = extract_path)] path: PathBuf,
    ) -> PyResult<bool> {
        self.run_call(py, |process| process.restore_directory(path))
    }

    /// Return the path at which to write the file for `publish(path)`. Calls must not depend on it.
    fn create_staging_path(
        &self,
        py: Python<'_>,
        #[pyo3(from_py_with = extract_path)] path: PathBuf,
    ) -> PyResult<PathBuf> {
        self.run_call(py, |process| process.create_staging_path(path))
    }

    /// Rename the closed file at the staging path of `path` to `path`, durably and in order.
    fn publish(
        &self,
        py: Python<'_>,
        #[pyo3(from_py_with = extract_path)] path: PathBuf,
    ) -> PyResult<()> {
        self.run_call(py, |process| process.publish(path))
    }

    /// Return whether to call `checkpoint` now. The answer must decide nothing else.
    ///
    /// Only stream 0 may ask. After True, every stream saves its part of the checkpoint.
    fn is_checkpoint_due(&self, py: Python<'_>) -> PyResult<bool> {
        self.lock_process(py)?.query_checkpoint_due().map_err(|error| convert_error(py, &error))
    }

    /// Return whether the job is being suspended. The answer is logged, so calls may depend on it.
    fn is_suspend_requested(&self, py: Python<'_>) -> PyResult<bool> {
        self.run_call(py, tuplelog::Process::is_suspend_requested)
    }

    /// Commit `data` as `checkpoint` does, and raise SystemExit(75) without finishing the process.
    fn suspend(&self, data: &Object<'_>) -> PyResult<()> {
        self.store_checkpoint(data, |process, data| process.suspend(data))?;
        self.raise_suspension(data.py())
    }

    /// Like `suspend`, with the contents of the file `path`, which the program has closed.
    fn suspend_file(
        &self,
        py: Python<'_>,
        #[pyo3(from_py_with = extract_path)] path: PathBuf,
    ) -> PyResult<()> {
        self.store_checkpoint_file(py, |process| process.suspend_file(path))?;
        self.raise_suspension(py)
    }

    /// Like `suspend`, with the tree below the directory `path`.
    fn suspend_directory(
        &self,
        py: Python<'_>,
        #[pyo3(from_py_with = extract_path)] path: PathBuf,
    ) -> PyResult<()> {
        self.store_checkpoint_file(py, |process| process.suspend_directory(path))?;
        self.raise_suspension(py)
    }

    /// Declare the work of this stream complete. A worker is finished once all its streams are, and
    /// it exits with 0. It fails in a signal handler, and while the exception of one is handled.
    /// In an external process, it also fails in a `finally` block of this thread that must re-raise an error.
    fn finish(&self, py: Python<'_>) -> PyResult<()> {
        if !matches!(*self.lock_handle(py)?, Handle::Finished) {
            if let Err(cause) = flush_output(py)? {
                return Err(convert_error(py, &self.lock_process(py)?.fail_output(&cause)));
            }
            let is_failing = self.is_handling_interrupt(py)?
                || self.checks_unwinding && is_unwinding(py)?
                || get_module(py, "tuplelog._interrupts")
                    .call_method0("has_program_failed")?
                    .is_truthy()?;
            let mut process = self.lock_process(py)?;
            self.pin_new_modules(py, &mut process)?;
            let open_process = &mut *process;
            // It has no result to lose, so a pending signal is raised once the handle has changed.
            run_blocking(py, || {
                if is_failing { open_process.refuse_finish() } else { open_process.finish() }
            })?;
            drop(process);
            *self.lock_handle(py)? = Handle::Finished;
            self.record_end(py)?;
            crate::exits::install_exit_hooks(py)?;
        }
        Ok(())
    }

    /// Release the connections without finishing the process. To the cluster this is a crash.
    ///
    /// After an interrupted take, wait up to 3 s until that take can no longer match.
    fn close(&self, py: Python<'_>) -> PyResult<()> {
        let mut handle = self.lock_handle(py)?;
        if matches!(*handle, Handle::Open(_)) {
            let open_handle = std::mem::replace(&mut *handle, Handle::Closed);
            run_without_gil(py, || drop(open_handle));
        }
        Ok(())
    }

    /// Whether calls still repeat the log. Calls must not depend on it.
    #[getter]
    fn is_replaying(&self, py: Python<'_>) -> PyResult<bool> {
        Ok(self.read_progress(py)?.is_replaying())
    }

    /// The sequence number of the last completed call. An exchange completes in `wait_exchange`.
    #[getter]
    fn sequence(&self, py: Python<'_>) -> PyResult<u64> {
        Ok(self.read_progress(py)?.sequence())
    }

    fn __enter__(this: Bound<'_, Self>) -> Bound<'_, Self> {
        this
    }

    #[pyo3(signature = (exception_type, _exception, _traceback, /))]
    fn __exit__(
        &self,
        exception_type: &Object<'_>,
        _exception: &Object<'_>,
        _traceback: &Object<'_>,
    ) -> PyResult<()> {
        let py = exception_type.py();
        let is_open = matches!(*self.lock_handle(py)?, Handle::Open(_));
        let result = if is_open && exception_type.is_none() { self.finish(py) } else { Ok(()) };
        result.and(self.close(py))
    }

    fn __repr__(&self) -> String {
        let Self { name, space, incarnation, .. } = self;
        format!("<tuplelog.Process {name:?} in space {space:?}, incarnation {incarnation}>")
    }
}

fn convert_values<'py>(py: Python<'py>, values: Vec<Value>) -> PyResult<Bound<'py, PyList>> {
    let objects = values.into_iter().map(|value| convert_value(py, value));
    PyList::new(py, objects.collect::<PyResult<Vec<_>>>()?)
}

fn convert_operation(name: &str) -> PyResult<Reduction> {
    name.parse::<Reduction>().map_err(|error| PyValueError::new_err(error.to_string()))
}

fn convert_timeout(timeout: Option<f64>) -> PyResult<Option<Duration>> {
    timeout.map(|seconds| convert_seconds("timeout", seconds)).transpose()
}

fn convert_seconds(parameter: &str, seconds: f64) -> PyResult<Duration> {
    if seconds.is_nan() || seconds < 0.0 {
        let message = format!("{parameter} is {seconds}; it must be None or at least 0 seconds");
        return Err(PyValueError::new_err(message));
    }
    Ok(Duration::try_from_secs_f64(seconds.abs()).unwrap_or(Duration::MAX))
}

fn convert_max_count(max_count: i128) -> PyResult<usize> {
    if max_count < 1 {
        let message = format!("max_count is {max_count}; it must be at least 1");
        return Err(PyValueError::new_err(message));
    }
    Ok(usize::try_from(max_count).unwrap_or(usize::MAX))
}
