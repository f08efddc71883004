//! Gives NumPy the memory into which a large array was downloaded.

use std::ffi::c_int;

use bytes::BytesMut;
use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::types::PyByteArray;
use tuplelog::Bytes;

/// A shorter array may be a small part of a network buffer, which it must not keep.
const MIN_ADOPTED_BYTES: usize = 1 << 20;
/// That of a `bytearray`. NumPy chooses its loops by the alignment.
const MIN_ALIGNMENT: usize = 16;

/// A writable buffer, like a `bytearray` that cannot be resized.
#[pyclass(module = "tuplelog")]
struct ArrayMemory(BytesMut);

#[pymethods]
impl ArrayMemory {
    unsafe fn __getbuffer__(
        this: Bound<'_, Self>,
        view: *mut ffi::Py_buffer,
        flags: c_int,
    ) -> PyResult<()> {
        let (address, length) = {
            let bytes = &mut this.borrow_mut().0;
            (bytes.as_mut_ptr(), bytes.len() as ffi::Py_ssize_t)
        };
        // SAFETY: the interpreter passes a valid `view`, which gets a reference to `this`. That owns the
        // bytes, and never moves or reads them.
        match unsafe {
            ffi::PyBuffer_FillInfo(view, this.as_ptr(), address.cast(), length, 0, flags)
        } {
            0 => Ok(()),
            _ => Err(PyErr::fetch(this.py())),
        }
    }
}

/// Returns `data` as an aligned and writable buffer. It is copied unless nothing else refers to it.
pub fn convert_to_buffer(py: Python<'_>, data: Bytes) -> PyResult<Bound<'_, PyAny>> {
    let is_usable =
        data.len() >= MIN_ADOPTED_BYTES && data.as_ptr().addr().is_multiple_of(MIN_ALIGNMENT);
    match if is_usable { data.try_into_mut() } else { Err(data) } {
        Ok(bytes) => Ok(Bound::new(py, ArrayMemory(bytes))?.into_any()),
        Err(data) => Ok(PyByteArray::new(py, &data).into_any()),
    }
}
