//! Builds values of any type through its `Deserialize`.

use std::collections::{BTreeSet, VecDeque};

use serde::de::value::Error;
use serde::de::{self, DeserializeOwned, DeserializeSeed, IntoDeserializer, Visitor};
use serde::{Deserialize, Deserializer};
use tuplelog_protocol::codec::{self, Payload};

/// The contents of every byte string. It is also a valid match key.
const BYTES: &[u8] = b"ctag";

/// Returns one value for each variant of each enum in `T`, with the name of that variant. Every option and every
/// collection has one element, and consecutive numbers differ.
pub fn generate_samples<T: DeserializeOwned>() -> Vec<(String, T)> {
    let (mut samples, mut seen_enums) = (Vec::new(), BTreeSet::new());
    let mut pending = VecDeque::from([("default".to_owned(), Vec::new())]);
    while let Some((variant, choices)) = pending.pop_front() {
        let input = codec::encode(&(Payload(BYTES.into()), &choices));
        let Sample { value, enums } = codec::decode(&input).expect(&variant);
        samples.push((variant, value));
        for (position, (name, variants)) in enums.iter().enumerate() {
            // This system cannot decode the second variant of an `OsString`.
            if *name != "OsString" && seen_enums.insert((*name, *variants)) {
                for (index, variant) in (0..).zip(*variants) {
                    let mut choices = choices.clone();
                    choices.resize(position, 0u32);
                    choices.push(index);
                    pending.push_back((format!("{name}::{variant}"), choices));
                }
            }
        }
    }
    samples
}

pub(crate) type EnumDefinition = (&'static str, &'static [&'static str]);

/// It is decoded from the inputs of a [`Generator`], because a [`Payload`] exists only within [`codec::decode`].
struct Sample<T> {
    value: T,
    enums: Vec<EnumDefinition>,
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Sample<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (bytes, choices) = Deserialize::deserialize(deserializer)?;
        let mut source = SampleSource { bytes, choices, enums: Vec::new(), number: 0 };
        let value = T::deserialize(&mut Generator(&mut source));
        Ok(Self { value: value.unwrap_or_else(|cause| panic!("{cause}")), enums: source.enums })
    }
}

/// Makes the choices of a [`Generator`].
pub(crate) trait Source<'de> {
    fn choose_number(&mut self, max: u64) -> u64;
    fn choose_flag(&mut self) -> bool;
    fn choose_string(&mut self) -> String;
    fn choose_bytes(&mut self) -> &'de [u8];
    /// An option is absent if this is 0.
    fn choose_length(&mut self) -> usize;
    fn choose_variant(&mut self, definition: EnumDefinition) -> u32;
}

struct SampleSource<'de> {
    bytes: &'de [u8],
    /// The variant of each enum, in the order of decoding. Further enums get their first one.
    choices: Vec<u32>,
    /// The enums that have been decoded.
    enums: Vec<EnumDefinition>,
    number: u8,
}

impl<'de> Source<'de> for SampleSource<'de> {
    fn choose_number(&mut self, _: u64) -> u64 {
        // From 128 on, a `u8` and a wider integer have different encodings.
        self.number = self.number.wrapping_add(1) | 128;
        self.number.into()
    }

    fn choose_flag(&mut self) -> bool {
        self.number = self.number.wrapping_add(1);
        self.number.is_multiple_of(2)
    }

    fn choose_string(&mut self) -> String {
        self.number = self.number.wrapping_add(1);
        format!("text-{}", self.number)
    }

    fn choose_bytes(&mut self) -> &'de [u8] {
        self.bytes
    }

    fn choose_length(&mut self) -> usize {
        1
    }

    fn choose_variant(&mut self, definition: EnumDefinition) -> u32 {
        self.enums.push(definition);
        self.choices.get(self.enums.len() - 1).copied().unwrap_or(0)
    }
}

pub(crate) struct Generator<'a, 'de>(pub &'a mut dyn Source<'de>);

macro_rules! generate_numbers {
    ($($method:ident $type:ty,)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.visit_u64(self.0.choose_number(<$type>::MAX as u64))
        }
    )*};
}

macro_rules! generate {
    ($($method:ident($($parameter:tt: $type:ty),*) |$this:ident, $visitor:ident| $body:expr;)*) => {$(
        fn $method<V: Visitor<'de>>(self, $($parameter: $type,)* $visitor: V) -> Result<V::Value, Error> {
            let $this = self;
            $body
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Generator<'_, 'de> {
    type Error = Error;

    generate_numbers! {
        deserialize_u8 u8, deserialize_u16 u16, deserialize_u32 u32, deserialize_u64 u64,
        deserialize_u128 u64, deserialize_i16 i16, deserialize_i32 i32, deserialize_i64 i64,
        deserialize_f32 u64, deserialize_f64 u64,
    }

    generate! {
        deserialize_any() |_this, _visitor| Err(de::Error::custom("the generator lacks this type"));
        deserialize_bool() |this, visitor| visitor.visit_bool(this.0.choose_flag());
        deserialize_str() |this, visitor| visitor.visit_string(this.0.choose_string());
        deserialize_string() |this, visitor| this.deserialize_str(visitor);
        deserialize_bytes() |this, visitor| visitor.visit_borrowed_bytes(this.0.choose_bytes());
        deserialize_byte_buf() |this, visitor| this.deserialize_bytes(visitor);
        deserialize_option() |this, visitor| match this.0.choose_length() {
            0 => visitor.visit_none(),
            _ => visitor.visit_some(this),
        };
        deserialize_unit() |_this, visitor| visitor.visit_unit();
        deserialize_newtype_struct(_: &'static str) |this, visitor| visitor.visit_newtype_struct(this);
        deserialize_seq() |this, visitor| visitor.visit_seq(Elements(this.0.choose_length(), this));
        deserialize_map() |this, visitor| visitor.visit_map(Elements(this.0.choose_length(), this));
        deserialize_tuple(length: usize) |this, visitor| visitor.visit_seq(Elements(length, this));
        deserialize_tuple_struct(_: &'static str, length: usize) |this, visitor| {
            this.deserialize_tuple(length, visitor)
        };
        deserialize_struct(_: &'static str, fields: &'static [&'static str]) |this, visitor| {
            this.deserialize_tuple(fields.len(), visitor)
        };
        deserialize_enum(name: &'static str, variants: &'static [&'static str]) |this, visitor| {
            visitor.visit_enum(Variant(this.0.choose_variant((name, variants)), this))
        };
    }

    serde::forward_to_deserialize_any! { i8 char unit_struct identifier ignored_any }

    fn is_human_readable(&self) -> bool {
        false
    }
}

/// An enum with the variant of this index.
struct Variant<G>(u32, G);

impl<'de, G: de::VariantAccess<'de, Error = Error>> de::EnumAccess<'de> for Variant<G> {
    type Error = Error;
    type Variant = G;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, G), Error> {
        Ok((seed.deserialize(self.0.into_deserializer())?, self.1))
    }
}

impl<'de> de::VariantAccess<'de> for &mut Generator<'_, 'de> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self)
    }

    generate! {
        tuple_variant(length: usize) |this, visitor| this.deserialize_tuple(length, visitor);
        struct_variant(fields: &'static [&'static str]) |this, visitor| {
            this.deserialize_tuple(fields.len(), visitor)
        };
    }
}

/// A sequence or a map with this many remaining elements.
struct Elements<'a, 'b, 'de>(usize, &'a mut Generator<'b, 'de>);

impl<'de> de::SeqAccess<'de> for Elements<'_, '_, 'de> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        let Some(remaining_count) = self.0.checked_sub(1) else { return Ok(None) };
        self.0 = remaining_count;
        seed.deserialize(&mut *self.1).map(Some)
    }
}

impl<'de> de::MapAccess<'de> for Elements<'_, '_, 'de> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(&mut *self.1)
    }
}
