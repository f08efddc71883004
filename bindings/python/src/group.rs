//! `tuplelog.Group`.

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

use crate::errors::convert_error;

/// The members of a collective. Each gives the same `name` and `size`, and its own `rank`.
#[pyclass(frozen, module = "tuplelog")]
pub struct Group(pub tuplelog::Group);

#[pymethods]
impl Group {
    #[new]
    fn new(py: Python<'_>, name: &str, rank: i128, size: i128) -> PyResult<Self> {
        let group =
            tuplelog::Group::new(name, convert_rank("rank", rank)?, convert_rank("size", size)?);
        group.map(Self).map_err(|error| convert_error(py, &error))
    }

    /// The name of the group in its space.
    #[getter]
    fn name(&self) -> &str {
        self.0.name()
    }

    /// The index of this member, from 0.
    #[getter]
    fn rank(&self) -> u32 {
        self.0.rank()
    }

    /// The number of members.
    #[getter]
    fn size(&self) -> u32 {
        self.0.size()
    }

    fn __repr__(&self) -> String {
        format!("<tuplelog.Group {:?}, rank {} of {}>", self.name(), self.rank(), self.size())
    }
}

pub fn convert_rank(parameter: &str, number: i128) -> PyResult<u32> {
    let describe_error = || format!("{parameter} is {number}; it must be 0 to {}", u32::MAX);
    number.try_into().map_err(|_| PyValueError::new_err(describe_error()))
}
