//! `tuplelog.Group`.

use pyo3::exceptions::{PyTypeError, PyValueError};
use pyo3::prelude::*;
use pyo3::types::{PyFrozenSet, PySet, PyString};
use tuplelog::GroupMember;
use tuplelog::limits::MAX_GROUP_SIZE;

use crate::errors::convert_error;

/// The members of a collective: an ordered list of job ranks or process names, which each of them
/// gives. The rank of a member is its index.
#[pyclass(frozen, module = "tuplelog")]
pub struct Group(pub tuplelog::Group);

#[pymethods]
impl Group {
    #[new]
    fn new(name: &str, members: &Bound<'_, PyAny>) -> PyResult<Self> {
        let py = members.py();
        // A set has no order that other processes share, and a string would list its characters.
        if members.is_instance_of::<PyString>()
            || members.is_instance_of::<PySet>()
            || members.is_instance_of::<PyFrozenSet>()
        {
            let kind = members.get_type().name()?;
            return Err(PyTypeError::new_err(format!(
                "members is a {kind}; pass a list or a range"
            )));
        }
        let extract_member = |member: Bound<'_, PyAny>| match member.is_instance_of::<PyString>() {
            true => member.extract().map(GroupMember::Name),
            false => convert_rank("a job rank", member.extract()?).map(GroupMember::JobRank),
        };
        let members = members.try_iter()?.take(MAX_GROUP_SIZE as usize + 1);
        let members =
            members.map(|member| extract_member(member?)).collect::<PyResult<Vec<_>>>()?;
        tuplelog::Group::new(name, members).map(Self).map_err(|error| convert_error(py, &error))
    }

    /// The name of the group.
    #[getter]
    fn name(&self) -> &str {
        self.0.name()
    }

    /// The number of members.
    #[getter]
    fn size(&self) -> u32 {
        self.0.size()
    }

    fn __repr__(&self) -> String {
        format!("<tuplelog.Group {:?} of {} members>", self.name(), self.size())
    }
}

pub fn convert_rank(parameter: &str, number: i128) -> PyResult<u32> {
    let describe_error = || format!("{parameter} is {number}; it must be 0 to {}", u32::MAX);
    number.try_into().map_err(|_| PyValueError::new_err(describe_error()))
}
