//! Converts between Python objects and fields, tuples and templates.
//!
//! Built-in types are handled here. `tuplelog/_fields.py` reduces everything else to them, so a
//! program without arrays never imports NumPy.

use std::fmt;
use std::path::PathBuf;
use std::sync::OnceLock;

use pyo3::buffer::PyBuffer;
use pyo3::exceptions::{PyMemoryError, PyTypeError, PyValueError};
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use pyo3::types::{
    PyBool, PyBytes, PyFloat, PyInt, PyList, PyMemoryView, PyString, PyTuple, PyType,
};
use tuplelog::limits::MAX_TUPLE_BYTES;
use tuplelog::{
    Array, ArrayLayout, Bytes, Composite, ElementType, FieldType, Order, Pattern, Template, Tuple,
    Value,
};

use crate::array_memory::convert_to_buffer;
use crate::blocking::share_memory;
use crate::finalization::register_finalization_handler;
use crate::modules::get_module;

const DTYPE_NAMES: [(ElementType, &str); 13] = [
    (ElementType::Int8, "i1"),
    (ElementType::Int16, "i2"),
    (ElementType::Int32, "i4"),
    (ElementType::Int64, "i8"),
    (ElementType::Uint8, "u1"),
    (ElementType::Uint16, "u2"),
    (ElementType::Uint32, "u4"),
    (ElementType::Uint64, "u8"),
    (ElementType::Float32, "f4"),
    (ElementType::Float64, "f8"),
    (ElementType::Complex64, "c8"),
    (ElementType::Complex128, "c16"),
    (ElementType::Bool, "b1"),
];

macro_rules! import_helper {
    ($py:expr, $name:literal) => {{
        static HELPER: std::sync::OnceLock<Py<PyAny>> = std::sync::OnceLock::new();
        let find_helper = || $crate::modules::get_module($py, "tuplelog._fields").getattr($name);
        $crate::fields::get_cached($py, &HELPER, find_helper)?
    }};
}
pub(crate) use import_helper;

/// Sets `cache` while it holds the GIL. A `PyOnceLock` releases the GIL during its initialization,
/// and the child of a fork at that point would wait for it forever.
pub fn get_cached<'a, 'py>(
    py: Python<'py>,
    cache: &'a OnceLock<Py<PyAny>>,
    find_object: impl FnOnce() -> PyResult<Bound<'py, PyAny>>,
) -> PyResult<&'a Bound<'py, PyAny>> {
    register_finalization_handler();
    if let Some(object) = cache.get() {
        return Ok(object.bind(py));
    }
    let object = find_object()?.unbind();
    Ok(cache.get_or_init(|| object).bind(py))
}

/// The memory of an array, which a call reads in place.
struct ExportedMemory {
    /// Keeps the export alive. Unlike a `PyBuffer`, it can be dropped without waiting for the GIL.
    _view: Py<PyMemoryView>,
    address: usize,
    length: usize,
}

impl AsRef<[u8]> for ExportedMemory {
    fn as_ref(&self) -> &[u8] {
        // SAFETY: `_view` is private and never released, so its exporter keeps these `length`
        // contiguous bytes allocated. As with `socket.send`, the caller must not modify them from
        // another thread during the call, and the client has copied them before the call returns.
        unsafe { std::slice::from_raw_parts(self.address as *const u8, self.length) }
    }
}

pub fn borrow_memory(object: &Bound<'_, PyAny>) -> PyResult<Bytes> {
    let view = PyMemoryView::from(object)?;
    let buffer = PyBuffer::<u8>::get(&view)?;
    Ok(match buffer.as_slice_ptr().filter(|memory| !memory.is_empty()) {
        Some(memory) => {
            let address = memory.as_ptr().cast::<u8>() as usize;
            share_memory(
                object.py(),
                ExportedMemory { _view: view.unbind(), address, length: memory.len() },
            )
        }
        None => buffer.to_vec(object.py())?.into(),
    })
}

pub fn extract_value(object: &Bound<'_, PyAny>) -> PyResult<Value> {
    extract_field(object, MAX_TUPLE_BYTES as u64)
}

/// Copies nothing that is longer than `limit_bytes`.
pub fn extract_field(object: &Bound<'_, PyAny>, limit_bytes: u64) -> PyResult<Value> {
    if let Some(value) = extract_builtin(object)? {
        if !is_exact_builtin(object) {
            import_helper!(object.py(), "check_attributes").call1((object,))?;
        }
        return Ok(value);
    }
    let reduced = import_helper!(object.py(), "reduce_field").call1((object, limit_bytes))?;
    if let Some(value) = extract_builtin(&reduced)? {
        return Ok(value);
    }
    if reduced.len()? == 2 {
        return extract_array(&reduced).map(Value::Array);
    }
    let (description, is_elementwise, arrays): (_, _, Vec<Bound<'_, PyAny>>) = reduced.extract()?;
    let arrays = arrays.iter().map(extract_array).collect::<PyResult<_>>()?;
    Ok(Composite { description, is_elementwise, arrays }.into())
}

fn is_exact_builtin(object: &Bound<'_, PyAny>) -> bool {
    object.is_exact_instance_of::<PyString>()
        || object.is_exact_instance_of::<PyInt>()
        || object.is_exact_instance_of::<PyBytes>()
        || object.is_exact_instance_of::<PyFloat>()
        || object.is_exact_instance_of::<PyBool>()
}

fn extract_builtin(object: &Bound<'_, PyAny>) -> PyResult<Option<Value>> {
    Ok(Some(if let Ok(text) = object.cast::<PyString>() {
        Value::Str(text.to_str()?.to_owned())
    } else if let Ok(flag) = object.cast::<PyBool>() {
        Value::Bool(flag.is_true())
    } else if object.is_instance_of::<PyInt>() {
        let message = "int field does not fit in 64 signed bits; pass it as str or bytes";
        Value::Int(object.extract().map_err(|_| PyValueError::new_err(message))?)
    } else if let Ok(bytes) = object.cast::<PyBytes>() {
        Value::Bytes(share_memory(object.py(), PyBackedBytes::from(bytes.clone())))
    } else if let Ok(number) = object.cast::<PyFloat>() {
        Value::Float(number.value())
    } else {
        return Ok(None);
    }))
}

/// `description` is the result of `describe_array`.
pub fn extract_layout(description: &Bound<'_, PyAny>) -> PyResult<ArrayLayout> {
    let (dtype, is_column_major, shape): (String, bool, Vec<u64>) = description.extract()?;
    let entry = DTYPE_NAMES.iter().find(|(_, name)| *name == dtype);
    let (element_type, _) = entry.ok_or_else(|| {
        PyTypeError::new_err(format!("an array of dtype {dtype} is not a field; use astype"))
    })?;
    let order = if is_column_major { Order::ColumnMajor } else { Order::RowMajor };
    Ok(ArrayLayout { element_type: *element_type, order, shape, view: None })
}

fn extract_array(parts: &Bound<'_, PyAny>) -> PyResult<Array> {
    let (description, memory): (Bound<'_, PyAny>, Bound<'_, PyAny>) = parts.extract()?;
    let ArrayLayout { element_type, order, shape, .. } = extract_layout(&description)?;
    let array = Array::new(element_type, order, shape, borrow_memory(&memory)?);
    array.map_err(|error| PyValueError::new_err(error.to_string()))
}

pub fn extract_path(object: &Bound<'_, PyAny>) -> PyResult<PathBuf> {
    register_finalization_handler();
    object.extract()
}

fn extract_pattern(object: &Bound<'_, PyAny>) -> PyResult<Pattern> {
    let py = object.py();
    let Ok(class) = object.cast::<PyType>() else {
        if object.is(import_helper!(py, "ANY")) {
            return Ok(Pattern::Any);
        }
        if object.is_none() {
            return Err(PyTypeError::new_err(
                "None is not a wildcard; use tuplelog.ANY, or a type",
            ));
        }
        return extract_value(object).map(Pattern::Equal);
    };
    let builtin_types = [
        (py.get_type::<PyInt>(), FieldType::Int),
        (py.get_type::<PyFloat>(), FieldType::Float),
        (py.get_type::<PyBool>(), FieldType::Bool),
        (py.get_type::<PyString>(), FieldType::Str),
        (py.get_type::<PyBytes>(), FieldType::Bytes),
    ];
    if let Some((_, field_type)) = builtin_types.iter().find(|(builtin, _)| class.is(builtin)) {
        return Ok(Pattern::Type(*field_type));
    }
    import_helper!(py, "check_array_wildcard").call1((class,))?;
    Ok(Pattern::Type(FieldType::Array))
}

/// Puts the refused field, item or variable before the message of `error`.
pub fn add_context(py: Python<'_>, error: PyErr, subject: fmt::Arguments<'_>) -> PyErr {
    let message = format!("{subject}: {}", error.value(py));
    if error.is_instance_of::<PyTypeError>(py) {
        PyTypeError::new_err(message)
    } else if error.is_instance_of::<PyValueError>(py) {
        PyValueError::new_err(message)
    } else {
        error
    }
}

/// Other iterables are refused, or `put("task")` would put four one-letter fields.
fn extract_fields<T>(
    object: &Bound<'_, PyAny>,
    extract: fn(&Bound<'_, PyAny>) -> PyResult<T>,
) -> PyResult<Vec<T>> {
    let extract_item = |(index, field)| {
        extract(&field)
            .map_err(|error| add_context(object.py(), error, format_args!("field {index}")))
    };
    if let Ok(fields) = object.cast::<PyTuple>() {
        fields.iter().enumerate().map(extract_item).collect()
    } else if let Ok(fields) = object.cast::<PyList>() {
        fields.iter().enumerate().map(extract_item).collect()
    } else {
        let type_name = object.get_type().name()?;
        Err(PyTypeError::new_err(format!(
            "expected a tuple of fields, not {type_name}; write one field as (value,)"
        )))
    }
}

pub fn extract_tuple(object: &Bound<'_, PyAny>) -> PyResult<Tuple> {
    let tuple = Tuple(extract_fields(object, extract_value)?);
    // The call checks it too, but `copy_arrays` may come first.
    if tuple.0.iter().map(Value::content_length).sum::<usize>() > MAX_TUPLE_BYTES {
        tuple.validate().map_err(|error| PyValueError::new_err(error.to_string()))?;
    }
    Ok(tuple)
}

pub fn extract_template(object: &Bound<'_, PyAny>) -> PyResult<Template> {
    extract_fields(object, extract_pattern).map(Template)
}

/// Converts the tuples or templates of a batch.
pub fn extract_each<T: BorrowsArrays>(
    iterable: &Bound<'_, PyAny>,
    extract: fn(&Bound<'_, PyAny>) -> PyResult<T>,
) -> PyResult<Vec<T>> {
    register_finalization_handler();
    // A generator may refill one array for each item, so its arrays cannot be read later.
    let is_lazy = !iterable.is_instance_of::<PyList>() && !iterable.is_instance_of::<PyTuple>();
    let extract_item = |(index, item): (usize, PyResult<Bound<'_, PyAny>>)| {
        let mut converted = extract(&item?)
            .map_err(|error| add_context(iterable.py(), error, format_args!("item {index}")))?;
        if is_lazy {
            converted.copy_arrays()?;
        }
        Ok(converted)
    };
    iterable.try_iter()?.enumerate().map(extract_item).collect()
}

pub trait BorrowsArrays {
    fn list_values(&mut self) -> impl Iterator<Item = &mut Value>;

    /// Lets the program modify the arrays that were read in place.
    fn copy_arrays(&mut self) -> PyResult<()> {
        self.list_values().try_for_each(copy_array)
    }
}

impl BorrowsArrays for Value {
    fn list_values(&mut self) -> impl Iterator<Item = &mut Value> {
        std::iter::once(self)
    }
}

impl BorrowsArrays for Tuple {
    fn list_values(&mut self) -> impl Iterator<Item = &mut Value> {
        self.0.iter_mut()
    }
}

impl BorrowsArrays for Template {
    fn list_values(&mut self) -> impl Iterator<Item = &mut Value> {
        self.0.iter_mut().filter_map(|pattern| match pattern {
            Pattern::Equal(value) => Some(value),
            _ => None,
        })
    }
}

fn copy_array(value: &mut Value) -> PyResult<()> {
    let arrays = match value {
        Value::Array(array) => std::slice::from_mut(array),
        Value::Composite(composite) => &mut composite.arrays[..],
        _ => &mut [],
    };
    for array in arrays {
        let (shape, length, mut data) = (array.shape().to_vec(), array.data().len(), Vec::new());
        data.try_reserve_exact(length).map_err(|_| {
            PyMemoryError::new_err(format!(
                "cannot allocate {length} bytes for the copy of an array; `put_many` and \
                 `put_and_take_each` read the arrays of a list in place"
            ))
        })?;
        data.extend_from_slice(array.data());
        *array = Array::new(array.element_type(), array.order(), shape, Bytes::from(data))
            .expect("the copy has the length of a valid array");
    }
    Ok(())
}

pub fn convert_value(py: Python<'_>, value: Value) -> PyResult<Bound<'_, PyAny>> {
    Ok(match value {
        Value::Int(number) => PyInt::new(py, number).into_any(),
        Value::Float(number) => PyFloat::new(py, number).into_any(),
        Value::Bool(flag) => PyBool::new(py, flag).to_owned().into_any(),
        Value::Str(text) => PyString::new(py, &text).into_any(),
        Value::Bytes(bytes) => PyBytes::new(py, &bytes).into_any(),
        Value::Array(array) => convert_array(py, array)?,
        Value::Composite(composite) => {
            let arrays = composite.arrays.into_iter().map(|array| convert_array(py, array));
            let arguments = (&composite.description, arrays.collect::<PyResult<Vec<_>>>()?);
            get_module(py, "tuplelog._composites").call_method1("decode_composite", arguments)?
        }
    })
}

fn convert_array(py: Python<'_>, array: Array) -> PyResult<Bound<'_, PyAny>> {
    let layout = ArrayLayout::from(&array);
    create_array(py, &layout, Some(convert_to_buffer(py, array.into_data())?))
}

/// Returns a copy that owns its memory, as `ndarray.resize` requires.
///
/// It is not for the result of a call: NumPy computes in place in such a temporary, possibly with
/// swapped operands, so the replay of an earlier log could get other bits.
pub fn convert_to_owning_array<'py>(py: Python<'py>, array: &Array) -> PyResult<Bound<'py, PyAny>> {
    let object = create_array(py, &array.into(), None)?;
    let memory = object.call_method1("ravel", ("K",))?.call_method1("view", ("u1",))?;
    PyBuffer::<u8>::get(&memory)?.copy_from_slice(py, array.data())?;
    Ok(object)
}

/// Returns an array with `layout`, in `memory` or else uninitialized.
fn create_array<'py>(
    py: Python<'py>,
    layout: &ArrayLayout,
    memory: Option<Bound<'py, PyAny>>,
) -> PyResult<Bound<'py, PyAny>> {
    static NDARRAY: OnceLock<Py<PyAny>> = OnceLock::new();
    let entry = DTYPE_NAMES.iter().find(|(element_type, _)| *element_type == layout.element_type);
    let (_, dtype) = entry.expect("every element type has a dtype");
    let order = if layout.order == Order::ColumnMajor { "F" } else { "C" };
    let shape = PyTuple::new(py, &layout.shape)?;
    let class = get_cached(py, &NDARRAY, || {
        let imports = get_module(py, "tuplelog._imports");
        imports.call_method1("import_module", ("numpy",))?.getattr("ndarray")
    })?;
    class.call1((shape, *dtype, memory, 0, py.None(), order))
}

pub fn convert_tuple(py: Python<'_>, tuple: Tuple) -> PyResult<Bound<'_, PyTuple>> {
    let fields: PyResult<Vec<_>> =
        tuple.0.into_iter().map(|value| convert_value(py, value)).collect();
    PyTuple::new(py, fields?)
}
