//! Converts between mappings and checkpoints of named variables.
//!
//! The dtype of a NumPy scalar affects later arithmetic, so it must not come back as a built-in
//! number. It is stored as a column-major array without dimensions. A 0-d `ndarray` is row-major.

use pyo3::exceptions::PyTypeError;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyMapping};
use tuplelog::{Bytes, CheckpointBuilder, Order, Value, Variables};

use crate::errors::convert_error;
use crate::fields::{add_context, convert_value, extract_variable};

/// Copies each array once, from its own memory into the checkpoint.
pub fn extract_variables(mapping: &Bound<'_, PyMapping>) -> PyResult<Bytes> {
    let (py, mut builder) = (mapping.py(), CheckpointBuilder::new());
    for item in mapping.items()? {
        let (key, object): (Bound<'_, PyAny>, Bound<'_, PyAny>) = item.extract()?;
        let name: String = (key.extract())
            .map_err(|_| PyTypeError::new_err(format!("variable name {key:?} is not a str")))?;
        let value = extract_variable(&object)
            .map_err(|error| add_context(py, error, format_args!("variable {name:?}")))?;
        builder.add_value(&name, value).map_err(|error| convert_error(py, &error))?;
    }
    Ok(builder.into())
}

pub fn convert_variables<'py>(py: Python<'py>, checkpoint: &Bytes) -> PyResult<Bound<'py, PyDict>> {
    let variables = Variables::decode(checkpoint).map_err(|error| convert_error(py, &error))?;
    let dictionary = PyDict::new(py);
    for (name, value) in variables.iter() {
        let object = convert_value(py, value)?;
        let is_numpy_scalar = matches!(value, Value::Array(array)
            if array.shape().is_empty() && array.order() == Order::ColumnMajor);
        dictionary.set_item(name, if is_numpy_scalar { object.get_item(())? } else { object })?;
    }
    Ok(dictionary)
}
