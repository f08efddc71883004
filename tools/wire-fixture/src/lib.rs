//! Keeps messages compatible with earlier releases.
//!
//! A file in `testdata` has one line for each variant of each enum that one type of message can contain: the wire
//! version that has added the variant, its name, the encoding of a message with it, and the `Debug` text of that.
//! `TUPLELOG_RECORD_WIRE=1` makes the tests append the lines of new variants.
//!
//! The [`Fuzzer`] builds random messages in the same way.

mod fuzzer;
mod generator;

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::fs;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tuplelog_protocol::codec;
use tuplelog_protocol::version::WIRE_VERSION;

pub use self::fuzzer::{Fuzzer, list_seeds};

/// Panics unless the file `name` has every variant of `T`, and each of its lines still decodes to the same value.
/// Returns those values, each with its wire version.
pub fn assert_compatible<T: DeserializeOwned + Serialize + Debug>(name: &str) -> Vec<(u32, T)> {
    let path = format!("{}/testdata/{name}.tsv", env!("CARGO_MANIFEST_DIR"));
    let mut text = fs::read_to_string(&path).unwrap_or_default();
    let (mut variants, mut values) = (BTreeSet::new(), Vec::new());
    for line in text.lines() {
        let [version, variant, encoding, description] = Vec::from_iter(line.split('\t'))[..] else {
            panic!("{path} has the invalid line {line:?}");
        };
        let problem = format!(
            "{variant} of wire version {version} has changed; only append variants, and repeat a rename in {path}"
        );
        let encoding = hex::decode(encoding).expect("the third column is hexadecimal").into();
        let value: T = codec::decode(&encoding).expect(&problem);
        assert_eq!(format!("{value:?}"), description, "{problem}");
        assert_eq!(codec::encode(&value), encoding, "{problem}");
        variants.insert(variant.to_owned());
        values.push((version.parse().expect("the first column is a number"), value));
    }
    for (variant, value) in generator::generate_samples::<T>() {
        if !variants.contains(&variant) {
            assert!(
                std::env::var_os("TUPLELOG_RECORD_WIRE").is_some(),
                "{path} lacks {variant}; see docs/internals/versions.md, and run this test with TUPLELOG_RECORD_WIRE=1"
            );
            let encoding = hex::encode(codec::encode(&value));
            text += &format!("{WIRE_VERSION}\t{variant}\t{encoding}\t{value:?}\n");
            fs::write(&path, &text).expect("the source directory is writable");
            values.push((WIRE_VERSION, value));
        }
    }
    values
}
