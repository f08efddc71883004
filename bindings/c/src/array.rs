//! Numeric arrays, in the order of C or of Fortran.

use std::ffi::c_void;
use std::mem::MaybeUninit;

use tuplelog::limits::{MAX_ARRAY_RANK, MAX_CHECKPOINT_BYTES};
use tuplelog::{ElementType, Order, Result};

use crate::field::{Field, TypeCode};
use crate::pointer::{borrow_slice, decode_enumerator, require_pointer};
use crate::status::{Status, reject_argument, run_guarded};

/// The type of the elements of an array. A complex number is its real part, then its imaginary part.
#[repr(C)]
#[expect(dead_code, reason = "only the header uses it")]
pub enum ElementCode {
    Int8 = 0,
    Int16 = 1,
    Int32 = 2,
    Int64 = 3,
    Uint8 = 4,
    Uint16 = 5,
    Uint32 = 6,
    Uint64 = 7,
    Float32 = 8,
    Float64 = 9,
    Complex64 = 10,
    Complex128 = 11,
    /// One byte, which is 0 or 1.
    Bool = 12,
}

/// By [`ElementCode`].
pub(crate) const ELEMENT_TYPES: [ElementType; 13] = {
    use ElementType::*;
    [
        Int8, Int16, Int32, Int64, Uint8, Uint16, Uint32, Uint64, Float32, Float64, Complex64,
        Complex128, Bool,
    ]
};

/// The order of the elements of an array in memory.
#[repr(C)]
#[expect(dead_code, reason = "only the header uses it")]
pub enum OrderCode {
    /// The last index varies fastest, as in C.
    RowMajor = 0,
    /// The first index varies fastest, as in Fortran.
    ColumnMajor = 1,
}

/// By [`OrderCode`].
pub(crate) const ORDERS: [Order; 2] = [Order::RowMajor, Order::ColumnMajor];

pub(crate) struct Layout<'a> {
    pub element_type: ElementType,
    pub order: Order,
    pub shape: &'a [u64],
}

impl Layout<'_> {
    pub unsafe fn new(
        element_type: u32,
        order: u32,
        shape: *const u64,
        rank: usize,
    ) -> Result<Self> {
        Ok(Self {
            element_type: decode_enumerator(&ELEMENT_TYPES, element_type, "the element type")?,
            order: decode_enumerator(&ORDERS, order, "the order of an array")?,
            // SAFETY: the contract is the same.
            shape: unsafe { borrow_slice(shape, rank, MAX_ARRAY_RANK, "the shape of an array") }?,
        })
    }

    fn measure_bytes(&self) -> usize {
        let extents = self.shape.iter().map(|&extent| extent as usize);
        extents.fold(self.element_type.size(), usize::saturating_mul)
    }
}

/// Returns an array field that borrows `data` and the `rank` extents of `shape`. `element_type` is a
/// `tuplelog_element`, and `order` a `tuplelog_order`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_array(
    element_type: u32,
    order: u32,
    shape: *const u64,
    rank: usize,
    data: *const c_void,
) -> Field {
    // SAFETY: the contract is the same. The call that gets an invalid field reports it.
    let layout = unsafe { Layout::new(element_type, order, shape, rank) };
    let length = layout.map_or(0, |layout| layout.measure_bytes());
    Field { element_type, order, data, length, shape, rank, ..Field::new(TypeCode::Array) }
}

/// Copies the array in `field` to `destination`, in `order`, whichever order it is stored in. Fails
/// unless it has `element_type` and the `rank` extents of `shape`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tuplelog_copy_array(
    field: Option<&Field>,
    element_type: u32,
    order: u32,
    shape: *const u64,
    rank: usize,
    destination: *mut c_void,
) -> Status {
    run_guarded(|| {
        let field = require_pointer(field, "field")?;
        // SAFETY: the contract is the same.
        let (data, stored, expected) = unsafe {
            (
                field.borrow_data(MAX_CHECKPOINT_BYTES as usize)?,
                field.borrow_layout()?,
                Layout::new(element_type, order, shape, rank)?,
            )
        };
        if field.field_type != TypeCode::Array as u32 || data.len() != stored.measure_bytes() {
            return Err(reject_argument("the field is not an array of plain elements"));
        }
        if (stored.element_type, stored.shape) != (expected.element_type, expected.shape) {
            return Err(reject_argument(format!(
                "the array is {:?} with shape {:?}; the destination is {:?} with shape {:?}",
                stored.element_type, stored.shape, expected.element_type, expected.shape,
            )));
        }
        if data.is_empty() {
            return Ok(());
        }
        require_pointer((!destination.is_null()).then_some(()), "destination")?;
        // SAFETY: it is not null, so by the contract it has capacity for `shape`, which `data` fills.
        let destination = unsafe { std::slice::from_raw_parts_mut(destination.cast(), data.len()) };
        if stored.order == expected.order || rank < 2 {
            <[MaybeUninit<u8>]>::write_copy_of_slice(destination, data);
        } else {
            let Layout { element_type, order, shape } = stored;
            let elements = tuplelog::iterate_in_other_order(data, element_type, order, shape);
            for (slot, element) in destination.chunks_exact_mut(element_type.size()).zip(elements) {
                slot.write_copy_of_slice(element);
            }
        }
        Ok(())
    })
}
