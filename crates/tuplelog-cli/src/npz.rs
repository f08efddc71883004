//! Writes values as a NumPy `.npz` archive: a ZIP file with one `.npy` file of version 1.0 for each.

use std::borrow::Cow;
use std::io::{Seek, Write};

use tuplelog::{ElementType, Order, Value};
use zip::write::{SimpleFileOptions, ZipWriter};

const NPY_MAGIC: &[u8] = b"\x93NUMPY\x01\x00";
/// The format aligns the elements to this many bytes.
const ALIGNMENT: usize = 64;

pub struct NpzWriter<W: Write + Seek>(ZipWriter<W>);

impl<W: Write + Seek> NpzWriter<W> {
    pub fn new(output: W) -> Self {
        Self(ZipWriter::new(output))
    }

    /// A scalar or a string becomes an array without dimensions, and bytes an array of `uint8`. A
    /// composite becomes `NAME/description` and its arrays `NAME/0` and so on.
    pub fn add_value(&mut self, name: &str, value: &Value) -> anyhow::Result<()> {
        let scalar_header = |dtype: &str| encode_header(dtype, Order::RowMajor, &[]);
        let (header, data): (_, Cow<[u8]>) = match value {
            Value::Int(number) => (scalar_header("<i8"), number.to_le_bytes().to_vec().into()),
            Value::Float(number) => (scalar_header("<f8"), number.to_le_bytes().to_vec().into()),
            Value::Bool(flag) => (scalar_header("|b1"), vec![u8::from(*flag)].into()),
            Value::Str(text) => {
                let data = text.chars().flat_map(|character| u32::from(character).to_le_bytes());
                (scalar_header(&format!("<U{}", text.chars().count())), data.collect())
            }
            Value::Bytes(bytes) => {
                return Ok(self.start_bytes(name, bytes.len() as u64)?.write_all(bytes)?);
            }
            Value::Array(array) => {
                let dtype = format_dtype(array.element_type());
                (encode_header(&dtype, array.order(), array.shape()), array.data()[..].into())
            }
            Value::Composite(composite) => {
                self.add_value(
                    &format!("{name}/description"),
                    &composite.description.as_str().into(),
                )?;
                return composite.arrays.iter().enumerate().try_for_each(|(index, array)| {
                    self.add_value(&format!("{name}/{index}"), &array.clone().into())
                });
            }
        };
        Ok(self.start_array(name, &header)?.write_all(&data)?)
    }

    /// Starts an array of `length` bytes, which the caller must then write.
    pub fn start_bytes(&mut self, name: &str, length: u64) -> anyhow::Result<&mut dyn Write> {
        self.start_array(name, &encode_header("|u1", Order::RowMajor, &[length]))
    }

    fn start_array(&mut self, name: &str, header: &[u8]) -> anyhow::Result<&mut dyn Write> {
        self.0.start_file(format!("{name}.npy"), SimpleFileOptions::default().large_file(true))?;
        self.0.write_all(header)?;
        Ok(&mut self.0)
    }

    pub fn finish_archive(self) -> anyhow::Result<()> {
        Ok(self.0.finish()?.flush()?)
    }
}

fn format_dtype(element_type: ElementType) -> String {
    use ElementType::*;

    let kind = match element_type {
        Int8 | Int16 | Int32 | Int64 => 'i',
        Uint8 | Uint16 | Uint32 | Uint64 => 'u',
        Float32 | Float64 => 'f',
        Complex64 | Complex128 => 'c',
        Bool => 'b',
    };
    format!("<{kind}{}", element_type.size())
}

fn encode_header(dtype: &str, order: Order, shape: &[u64]) -> Vec<u8> {
    let fortran_order = if order == Order::ColumnMajor { "True" } else { "False" };
    let shape: String = shape.iter().map(|extent| format!("{extent},")).collect();
    let fields =
        format!("{{'descr': '{dtype}', 'fortran_order': {fortran_order}, 'shape': ({shape})}}");
    let prefix_length = NPY_MAGIC.len() + size_of::<u16>();
    let length = (prefix_length + fields.len() + 1).next_multiple_of(ALIGNMENT) - prefix_length;
    let text = format!("{fields:width$}\n", width = length - 1);
    let length = u16::try_from(length).expect("MAX_ARRAY_RANK bounds the header");
    [NPY_MAGIC, &length.to_le_bytes(), text.as_bytes()].concat()
}
