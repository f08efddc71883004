//! Converts the index of a NumPy array to the argument of `read_slice`.

use pyo3::exceptions::{PyTypeError, PyValueError};
use pyo3::prelude::*;
use pyo3::types::{PyBool, PySlice, PyTuple};
use tuplelog::Selection;

pub fn extract_selections(index: &Bound<'_, PyAny>) -> PyResult<Vec<Selection>> {
    match index.cast::<PyTuple>() {
        Ok(items) => items.iter().map(|item| extract_selection(&item)).collect(),
        Err(_) => Ok(vec![extract_selection(index)?]),
    }
}

fn extract_selection(item: &Bound<'_, PyAny>) -> PyResult<Selection> {
    let Ok(slice) = item.cast::<PySlice>() else {
        return extract_index(item).map(Selection::Index);
    };
    let extract_part = |name, default| {
        let part = slice.getattr(name)?;
        if part.is_none() { Ok(default) } else { extract_index(&part) }
    };
    let (start, stop) = (extract_part("start", 0)?, extract_part("stop", i64::MAX)?);
    match extract_part("step", 1)? {
        step @ 1.. => Ok(Selection::Clipped { start, stop, step: step.unsigned_abs() }),
        step => Err(PyValueError::new_err(format!(
            "a step of the slice is {step}; it must be at least 1; reverse the result instead"
        ))),
    }
}

/// NumPy takes a bool for a mask.
fn extract_index(item: &Bound<'_, PyAny>) -> PyResult<i64> {
    item.extract().ok().filter(|_| !item.is_instance_of::<PyBool>()).ok_or_else(|| {
        PyTypeError::new_err(format!(
            "the index has the item {item:?}; it must have an int of 64 bits or a slice for each \
             dimension, as in numpy.s_[3, 10:20]"
        ))
    })
}
