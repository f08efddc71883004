//! Fields, tuples and templates as C sees them.

use std::ffi::{c_char, c_void};
use std::mem::MaybeUninit;
use std::ptr;

use tuplelog::limits::{MAX_FIELD_COUNT, MAX_TUPLE_BYTES};
use tuplelog::{
    Array, Bytes, Composite, ElementType, FieldType, Pattern, Result, ResultLayout, Template,
    Tuple, Value,
};

use crate::array::{ELEMENT_TYPES, Layout, ORDERS};
use crate::pointer::{
    borrow_bytes, borrow_slice, decode_enumerator, decode_text, encode_enumerator, require_pointer,
};
use crate::status::{Status, reject_argument, run_guarded};

/// The type of a field. Types never match across each other.
#[repr(C)]
#[derive(Clone, Copy)]
pub enum TypeCode {
    /// Only for a wildcard: it accepts every type.
    Any = 0,
    /// A 64-bit signed integer.
    Int = 1,
    /// A 64-bit floating-point number.
    Float = 2,
    /// A boolean.
    Bool = 3,
    /// UTF-8 text.
    Str = 4,
    /// A byte string.
    Bytes = 5,
    /// An n-dimensional numeric array.
    Array = 6,
    /// A masked array, an array of times or an xarray object of the Python client, which the wildcard of
    /// arrays matches. Its `data` is opaque, and can be passed on.
    Composite = 7,
}

/// By [`TypeCode`].
const FIELD_TYPES: [Option<FieldType>; 8] = [
    None,
    Some(FieldType::Int),
    Some(FieldType::Float),
    Some(FieldType::Bool),
    Some(FieldType::Str),
    Some(FieldType::Bytes),
    Some(FieldType::Array),
    Some(FieldType::Array),
];

/// One field of a tuple or template. It borrows `data` and `shape`.
#[repr(C)]
#[derive(Clone, Copy)]
pub struct Field {
    /// A `tuplelog_type`.
    pub field_type: u32,
    /// Whether the field accepts any value of its type. Only a template may have such a field.
    pub is_wildcard: bool,
    /// The `tuplelog_element` of an array.
    pub element_type: u32,
    /// The `tuplelog_order` of an array.
    pub order: u32,
    /// The value of an int, or 0 or 1 for a bool.
    pub integer: i64,
    /// The value of a float.
    pub real: f64,
    /// The contents of a string, bytes or an array. In a match, a string is also NUL-terminated, and
    /// an array may be unaligned: read it with `tuplelog_copy_array`.
    pub data: *const c_void,
    /// The length of `data` in bytes.
    pub length: usize,
    /// The extent of each dimension of an array.
    pub shape: *const u64,
    /// The number of dimensions of an array.
    pub rank: usize,
}

/// A tuple or a template. It borrows `fields`.
#[repr(C)]
#[derive(Clone, Copy)]
pub struct TupleView {
    /// The fields.
    pub fields: *const Field,
    /// The number of fields.
    pub field_count: usize,
}

impl Field {
    pub(crate) fn new(type_code: TypeCode) -> Self {
        Self {
            field_type: type_code as u32,
            is_wildcard: false,
            element_type: 0,
            order: 0,
            integer: 0,
            real: 0.0,
            data: ptr::null(),
            length: 0,
            shape: ptr::null(),
            rank: 0,
        }
    }

    /// Describes `value`, whose heap memory must outlive the result.
    pub(crate) fn borrow_value(value: &mut Value) -> Self {
        match value {
            Value::Int(number) => tuplelog_int(*number),
            Value::Float(number) => tuplelog_float(*number),
            Value::Bool(flag) => tuplelog_bool(*flag),
            Value::Str(text) => {
                text.push('\0');
                Self {
                    data: text.as_ptr().cast(),
                    length: text.len() - 1,
                    ..Self::new(TypeCode::Str)
                }
            }
            Value::Bytes(bytes) => tuplelog_bytes(bytes.as_ptr().cast(), bytes.len()),
            Value::Array(array) => Self {
                element_type: encode_enumerator(&ELEMENT_TYPES, array.element_type()),
                order: encode_enumerator(&ORDERS, array.order()),
                data: array.data().as_ptr().cast(),
                length: array.data().len(),
                shape: array.shape().as_ptr(),
                rank: array.shape().len(),
                ..Self::new(TypeCode::Array)
            },
            Value::Composite(composite) => {
                *value = composite.encode().into();
                Self { field_type: TypeCode::Composite as u32, ..Self::borrow_value(value) }
            }
        }
    }

    pub(crate) unsafe fn borrow_data<'a>(&self, max_length: usize) -> Result<&'a [u8]> {
        // SAFETY: the contract covers the pointers in a field.
        unsafe { borrow_slice(self.data.cast(), self.length, max_length, "the data of a field") }
    }

    pub(crate) unsafe fn borrow_layout(&self) -> Result<Layout<'_>> {
        // SAFETY: the contract covers the pointers in a field.
        unsafe { Layout::new(self.element_type, self.order, self.shape, self.rank) }
    }

    pub(crate) unsafe fn copy_value(&self) -> Result<Value> {
        // SAFETY: the contract is the same.
        unsafe { self.convert_value(MAX_TUPLE_BYTES, Bytes::copy_from_slice) }
    }

    /// `convert_data` gets the memory of the caller, which is valid until the call returns.
    pub(crate) unsafe fn convert_value<'a>(
        &self,
        max_length: usize,
        convert_data: fn(&'a [u8]) -> Bytes,
    ) -> Result<Value> {
        let Some(field_type) = self.get_type()?.filter(|_| !self.is_wildcard) else {
            return Err(reject_argument("a field is a wildcard, which only a template may have"));
        };
        // SAFETY: the contract is the same.
        let (data, layout) = unsafe { (self.borrow_data(max_length)?, self.borrow_layout()?) };
        Ok(match field_type {
            FieldType::Int => Value::Int(self.integer),
            FieldType::Float => Value::Float(self.real),
            FieldType::Bool => Value::Bool(self.integer != 0),
            FieldType::Str => decode_text(data, "a string field")?.into(),
            FieldType::Bytes => convert_data(data).into(),
            FieldType::Array if self.field_type == TypeCode::Composite as u32 => {
                Composite::decode(&convert_data(data))?.into()
            }
            FieldType::Array => {
                let Layout { element_type, order, shape } = layout;
                Array::new(element_type, order, shape.to_vec(), convert_data(data))?.into()
            }
        })
    }

    /// Returns `None` for `TUPLELOG_TYPE_ANY`. It does not read the value.
    pub(crate) unsafe fn get_layout(&self) -> Result<Option<ResultLayout>> {
        // SAFETY: the contract is the same.
        let Layout { element_type, shape, .. } = unsafe { self.borrow_layout() }?;
        Ok(self.get_type()?.map(|field_type| match field_type {
            FieldType::Array if self.field_type != TypeCode::Composite as u32 => {
                ResultLayout::Array(element_type, shape.to_vec())
            }
            FieldType::Str if self.integer > 0 => ResultLayout::BoundedStr(self.integer as usize),
            _ if matches!(element_type, ElementType::Int32 | ElementType::Float32) => {
                ResultLayout::Scalar32(field_type)
            }
            _ => ResultLayout::Scalar(field_type),
        }))
    }

    unsafe fn copy_pattern(&self) -> Result<Pattern> {
        if self.is_wildcard {
            return Ok(self.get_type()?.map_or(Pattern::Any, Pattern::Type));
        }
        // SAFETY: the contract is the same.
        unsafe { self.copy_value() }.map(Pattern::Equal)
    }

    pub(crate) fn get_type(&self) -> Result<Option<FieldType>> {
        decode_enumerator(&FIELD_TYPES, self.field_type, "the type of a field")
    }
}

impl TupleView {
    /// The result points to the memory of the caller, so nothing may read it after the call returns.
    pub(crate) unsafe fn borrow_tuple(&self) -> Result<Tuple> {
        // SAFETY: the contract is the same.
        unsafe {
            let borrow = |field: &Field| field.convert_value(MAX_TUPLE_BYTES, Bytes::from_static);
            convert_each("field", self.borrow_fields()?, borrow).map(Tuple)
        }
    }

    pub(crate) unsafe fn copy_tuple(&self) -> Result<Tuple> {
        // SAFETY: the contract is the same. The borrowed tuple is dropped before this returns.
        unsafe {
            let fields = self.borrow_fields()?;
            let length = fields.iter().map(|field| field.length).fold(0, usize::saturating_add);
            if length > MAX_TUPLE_BYTES {
                self.borrow_tuple()?.validate()?;
            }
            convert_each("field", fields, |field| field.copy_value()).map(Tuple)
        }
    }

    pub(crate) unsafe fn copy_template(&self) -> Result<Template> {
        // SAFETY: the contract is the same.
        unsafe { convert_each("field", self.borrow_fields()?, |field| field.copy_pattern()) }
            .map(Template)
    }

    unsafe fn borrow_fields<'a>(&self) -> Result<&'a [Field]> {
        // SAFETY: the contract covers the pointer in a tuple.
        unsafe { borrow_slice(self.fields, self.field_count, MAX_FIELD_COUNT, "fields") }
    }
}

/// Converts each of `items`. An error names the index of the item, which is a `subject`.
pub(crate) fn convert_each<S, T>(
    subject: &str,
    items: &[S],
    convert: impl Fn(&S) -> Result<T>,
) -> Result<Vec<T>> {
    let convert_item = |(index, item)| {
        convert(item)
            .map_err(|cause| reject_argument(format!("{subject} at offset {index}: {cause}")))
    };
    items.iter().enumerate().map(convert_item).collect()
}

/// Returns an int field.
#[unsafe(no_mangle)]
pub extern "C" fn tuplelog_int(value: i64) -> Field {
    Field { integer: value, ..Field::new(TypeCode::Int) }
}

/// Returns a float field.
#[unsafe(no_mangle)]
pub extern "C" fn tuplelog_float(value: f64) -> Field {
    Field { real: value, ..Field::new(TypeCode::Float) }
}

/// Returns a bool field.
#[unsafe(no_mangle)]
pub extern "C" fn tuplelog_bool(value: bool) -> Field {
    Field { integer: value.into(), ..Field::new(TypeCode::Bool) }
}

/// Returns a string field that borrows the UTF-8 string `text`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_str(text: *const c_char) -> Field {
    // SAFETY: the contract is the same. A null string gets a length, so that a call refuses it.
    let length = unsafe { borrow_bytes(text) }.map_or(1, <[u8]>::len);
    Field { data: text.cast(), length, ..Field::new(TypeCode::Str) }
}

/// Returns a bytes field that borrows `length` bytes of `data`.
#[unsafe(no_mangle)]
pub extern "C" fn tuplelog_bytes(data: *const c_void, length: usize) -> Field {
    Field { data, length, ..Field::new(TypeCode::Bytes) }
}

/// Returns a template field that accepts any value of `field_type`, which is a `tuplelog_type`.
#[unsafe(no_mangle)]
pub extern "C" fn tuplelog_wildcard(field_type: u32) -> Field {
    Field { field_type, is_wildcard: true, ..Field::new(TypeCode::Any) }
}

/// Sets `field` to field `index` of `tuple`, counted from 0. Fails unless it has `field_type`, which
/// is a `tuplelog_type`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_get_field(
    tuple: TupleView,
    index: usize,
    field_type: u32,
    field: Option<&mut MaybeUninit<Field>>,
) -> Status {
    run_guarded(|| {
        let expected_type = tuplelog_wildcard(field_type).get_type()?;
        // The result of a gather in Fortran may have more fields than a tuple in a space.
        let max_count = i32::MAX as usize;
        // SAFETY: the contract covers the pointer in a tuple.
        let fields = unsafe { borrow_slice(tuple.fields, tuple.field_count, max_count, "fields") }?;
        let candidate = fields.get(index);
        let is_expected =
            |field: &&Field| expected_type.is_none() || field.field_type == field_type;
        let found = candidate.filter(is_expected).ok_or_else(|| {
            reject_argument(format!(
                "a tuple of {} fields has no field of type {} at offset {index}",
                tuple.field_count,
                expected_type.map_or(Pattern::Any, Pattern::Type),
            ))
        })?;
        require_pointer(field, "field")?.write(*found);
        Ok(())
    })
}
