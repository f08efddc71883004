//! Maps the errors of the client to the exceptions in `tuplelog/_errors.py`.

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::PyType;
use tuplelog::Error;

use crate::modules::get_module;

pub fn convert_error(py: Python<'_>, error: &Error) -> PyErr {
    let class_name = match error {
        Error::InvalidArgument(_) => return PyValueError::new_err(error.to_string()),
        Error::Fenced { .. } => "FencedError",
        Error::Divergence { .. } => "DivergenceError",
        Error::ProgramChanged { .. } => "ProgramChangedError",
        Error::Collective { .. } => "CollectiveError",
        Error::MembershipChanged { .. } => "MembershipChangedError",
        Error::AlreadyFinished { .. } => "AlreadyFinishedError",
        Error::RetentionLimit { .. } => "RetentionLimitError",
        Error::Authentication(_) => "AuthenticationError",
        Error::Unavailable { .. } => "UnavailableError",
        Error::ReplayComplete { .. } => "ReplayCompleteError",
        Error::Configuration(_) => "ConfigurationError",
        Error::Forked => "ForkedError",
        Error::LogTrimmed { .. }
        | Error::Suspended { .. }
        | Error::Refused(_)
        | Error::OutputSync(_)
        | Error::Interrupted
        | Error::InvalidResponse(_) => "Error",
    };
    create_exception(py, class_name, error.to_string())
}

pub fn create_exception(py: Python<'_>, class_name: &str, message: String) -> PyErr {
    let get_class = || -> PyResult<Bound<'_, PyType>> {
        Ok(get_module(py, "tuplelog._errors").getattr(class_name)?.cast_into()?)
    };
    get_class().map_or_else(|error| error, |class| PyErr::from_type(class, message))
}
