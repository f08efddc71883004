//! Copies buffers and mappings into checkpoints, each byte once, and restores mappings.

use pyo3::exceptions::{PyTypeError, PyValueError};
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use pyo3::types::{PyBytes, PyDict, PyList, PyMapping};
use tuplelog::limits::MAX_CHECKPOINT_BYTES;
use tuplelog::{
    ArgumentError, ArrayLayout, ArrayView, Bytes, CheckpointBuffer, CheckpointBuilder, ElementType,
    Order, Value, Variables,
};

use crate::blocking::share_memory;
use crate::errors::convert_error;
use crate::fields::{
    add_context, borrow_memory, convert_to_owning_array, convert_value, extract_field,
    extract_layout,
};
use crate::modules::get_module;

type Object<'py> = Bound<'py, PyAny>;
/// `View` of `_views.py`.
type StridedView = (u64, u64, Vec<i64>, bool);

/// More than the name, the layout and the view of a variable need.
const MAX_HEADER_BYTES: u64 = 1 << 10;

/// What a checkpoint stores of one item of a mapping.
enum Variable {
    Value(Value),
    /// The elements are read later.
    Array(ArrayLayout),
    /// A `Composite` of `_composites.py` with this many bytes. It is converted once it has its views.
    Composite(u64),
}

fn get_helpers(py: Python<'_>) -> &Bound<'_, PyModule> {
    get_module(py, "tuplelog._checkpoints")
}

/// Returns the contents of a buffer or a mapping, which the program may modify afterwards.
///
/// `create_buffer` may take over the memory of the previous checkpoint, so it is called only once
/// `data` has been checked.
pub fn extract_checkpoint(
    data: &Object<'_>,
    create_buffer: impl FnOnce() -> PyResult<CheckpointBuffer>,
) -> PyResult<Bytes> {
    let py = data.py();
    if let Ok(mapping) = data.cast::<PyMapping>() {
        return extract_variables(mapping, create_buffer);
    }
    let (length, pieces): (usize, Object<'_>) =
        get_helpers(py).call_method1("split_buffer", (data, MAX_CHECKPOINT_BYTES))?.extract()?;
    if data.is_instance_of::<PyBytes>() {
        return Ok(share_memory(py, data.extract::<PyBackedBytes>()?));
    }
    let mut buffer = create_buffer()?;
    write_pieces(&pieces, |fill| buffer.append_with(length, fill))?;
    Ok(buffer.into())
}

fn extract_variables(
    mapping: &Bound<'_, PyMapping>,
    create_buffer: impl FnOnce() -> PyResult<CheckpointBuffer>,
) -> PyResult<Bytes> {
    let (py, helpers) = (mapping.py(), get_helpers(mapping.py()));
    get_module(py, "tuplelog._self_contained")
        .call_method1("check_mapping_attributes", (mapping,))?;
    let (mut objects, mut variables, mut length) = (Vec::new(), Vec::new(), 0_u64);
    for item in mapping.items()? {
        let (key, object): (Object<'_>, Object<'_>) = item.extract()?;
        let name: String = (key.extract())
            .map_err(|_| PyTypeError::new_err(format!("variable name {key:?} is not a str")))?;
        let (variable, object) = extract_variable(helpers, object)
            .map_err(|error| add_context(py, error, format_args!("variable {name:?}")))?;
        length = length.saturating_add(match &variable {
            Variable::Value(value) => value.content_length() as u64,
            Variable::Array(layout) => layout.measure_bytes(),
            Variable::Composite(length) => *length,
        });
        if length > MAX_CHECKPOINT_BYTES {
            let (subject, limit) = ("checkpoint", MAX_CHECKPOINT_BYTES);
            return Err(convert_error(
                py,
                &ArgumentError::TooLarge { subject, length, limit }.into(),
            ));
        }
        objects.push(object);
        variables.push((name, variable));
    }
    let views: Vec<Option<StridedView>> =
        get_module(py, "tuplelog._views").call_method1("list_views", (&objects,))?.extract()?;
    for ((name, variable), object) in variables.iter_mut().zip(&objects) {
        if let Variable::Composite(array_bytes) = *variable {
            let value = extract_field(object, MAX_CHECKPOINT_BYTES)
                .map_err(|error| add_context(py, error, format_args!("variable {name:?}")))?;
            length += value.content_length() as u64 - array_bytes;
            *variable = Variable::Value(value);
        }
    }
    check_variables(helpers, &variables, &objects)?;
    // Only the builder can tell whether the headers exceed the limit.
    let may_exceed_limit =
        length + variables.len() as u64 * MAX_HEADER_BYTES > MAX_CHECKPOINT_BYTES;
    let buffer = if may_exceed_limit { CheckpointBuffer::default() } else { create_buffer()? };
    let mut builder = CheckpointBuilder::with_buffer(buffer);
    for (((name, variable), object), view) in variables.into_iter().zip(objects).zip(views) {
        match variable {
            Variable::Value(value) => {
                builder.add_value(&name, value).map_err(|error| convert_error(py, &error))?;
            }
            Variable::Composite(_) => unreachable!("it has been converted"),
            Variable::Array(layout) => {
                let view = view.map(|(memory_index, offset, strides, is_big_endian)| {
                    ArrayView::Strided { memory_index, offset, strides, is_big_endian }
                });
                let is_column_major = layout.order == Order::ColumnMajor;
                let pieces = helpers.call_method1("split_array", (object, is_column_major))?;
                let layout = ArrayLayout { view, ..layout };
                write_pieces(&pieces, |fill| builder.add_array_with(&name, layout, fill))?;
            }
        }
    }
    Ok(builder.into())
}

/// Refuses the names, ranks and elements that the builder would refuse.
fn check_variables(
    helpers: &Bound<'_, PyModule>,
    variables: &[(String, Variable)],
    objects: &[Object<'_>],
) -> PyResult<()> {
    let (py, mut builder) = (helpers.py(), CheckpointBuilder::new());
    for ((name, variable), object) in variables.iter().zip(objects) {
        let result = match variable {
            Variable::Value(_) | Variable::Composite(_) => builder.add_value(name, false),
            Variable::Array(layout) => {
                if layout.element_type == ElementType::Bool {
                    (helpers.call_method1("check_bools", (object,))).map_err(|error| {
                        add_context(py, error, format_args!("variable {name:?}"))
                    })?;
                }
                let shape = vec![0; layout.shape.len().max(1)];
                builder.add_array_bytes(name, ArrayLayout { shape, ..layout.clone() }, &[])
            }
        };
        result.map_err(|error| convert_error(py, &error))?;
    }
    Ok(())
}

/// Returns the variable, and the object that has its arrays.
fn extract_variable<'py>(
    helpers: &Bound<'_, PyModule>,
    object: Object<'py>,
) -> PyResult<(Variable, Object<'py>)> {
    let composites = get_module(object.py(), "tuplelog._composites");
    if composites.call_method1("is_composite", (&object,))?.is_truthy()? {
        let composite = composites.call_method1("Composite", (object,))?;
        return Ok((Variable::Composite(composite.getattr("nbytes")?.extract()?), composite));
    }
    let description = helpers.call_method1("describe_variable", (&object,))?;
    let variable = match description.is_none() {
        true => Variable::Value(extract_field(&object, MAX_CHECKPOINT_BYTES)?),
        false => Variable::Array(extract_layout(&description)?),
    };
    Ok((variable, object))
}

/// Calls `append` with a function that copies `pieces`, an iterator of buffers, to its argument.
fn write_pieces(
    pieces: &Object<'_>,
    append: impl FnOnce(&mut dyn FnMut(&mut [u8]) -> tuplelog::Result<()>) -> tuplelog::Result<()>,
) -> PyResult<()> {
    let mut copy_result = Ok(());
    let append_result = append(&mut |destination| {
        copy_result = copy_pieces(pieces, destination);
        Ok(())
    });
    copy_result?;
    append_result.map_err(|error| convert_error(pieces.py(), &error))
}

fn copy_pieces(pieces: &Object<'_>, mut destination: &mut [u8]) -> PyResult<()> {
    let create_error = || PyValueError::new_err("another thread resized a part of the checkpoint");
    for piece in pieces.try_iter()? {
        let piece = borrow_memory(&piece?)?;
        let range = destination.split_off_mut(..piece.len()).ok_or_else(create_error)?;
        tuplelog::copy_streaming(range, &piece);
    }
    if destination.is_empty() { Ok(()) } else { Err(create_error()) }
}

pub fn convert_variables<'py>(py: Python<'py>, checkpoint: &Bytes) -> PyResult<Bound<'py, PyDict>> {
    let variables = Variables::decode(checkpoint).map_err(|error| convert_error(py, &error))?;
    let (dictionary, views) = (PyDict::new(py), PyDict::new(py));
    let descriptions = PyDict::new(py);
    for (name, value) in variables.iter() {
        let object = match value {
            Value::Composite(composite) => {
                descriptions.set_item(name, &composite.description)?;
                let arrays =
                    composite.arrays.iter().map(|array| convert_to_owning_array(py, array));
                PyList::new(py, arrays.collect::<PyResult<Vec<_>>>()?)?.into_any()
            }
            Value::Array(array) => convert_to_owning_array(py, array)?,
            value => convert_value(py, value.clone())?,
        };
        let is_numpy_scalar = matches!(value, Value::Array(array)
            if array.shape().is_empty() && array.order() == Order::ColumnMajor);
        dictionary.set_item(name, if is_numpy_scalar { object.get_item(())? } else { object })?;
        if let Some(ArrayView::Strided { memory_index, offset, strides, is_big_endian }) =
            variables.get_view(name)
        {
            views.set_item(name, (memory_index, offset, strides, is_big_endian))?;
        }
    }
    get_module(py, "tuplelog._views")
        .call_method1("restore_variables", (&dictionary, views, descriptions))?;
    Ok(dictionary)
}
