//! Tuples and templates on the command line, one argument per field, and tuples in JSON.

use std::fs::File;
use std::io::Read;

use anyhow::{Context, bail, ensure};
use serde_json::json;
use tuplelog::Selection;
use tuplelog_protocol::tuple::{Pattern, Tuple};
use tuplelog_protocol::value::{Array, FieldType, Value};

/// The argument `file:PATH` is read into memory.
const MAX_FILE_FIELD_BYTES: usize = 64 << 20;

/// Parses a wildcard (`any`, or the name of a type) or a value.
pub fn parse_pattern(text: &str) -> anyhow::Result<Pattern> {
    parse_wildcard(text).map_or_else(|| parse_value(text).map(Pattern::Equal), Ok)
}

fn parse_wildcard(text: &str) -> Option<Pattern> {
    use FieldType::{Array, Bool, Bytes, Float, Int, Str};
    let types = [Int, Float, Bool, Str, Bytes, Array].map(Pattern::Type);
    types.into_iter().chain([Pattern::Any]).find(|pattern| pattern.to_string() == text)
}

/// Parses `7`, `0.5`, `true`, `str:TEXT`, `float:nan`, `hex:00ff`, `file:PATH`, or any other text.
pub fn parse_value(text: &str) -> anyhow::Result<Value> {
    if parse_wildcard(text).is_some() {
        bail!("a tuple cannot hold a wildcard; write str:{text} for the string");
    }
    let digits = text.strip_prefix(['-', '+']).unwrap_or(text);
    Ok(match text.split_once(':') {
        Some(("str", text)) => text.into(),
        Some(("float", text)) => Value::Float(text.parse()?),
        Some(("hex", text)) => hex::decode(text)?.into(),
        Some(("file", path)) => read_file(path)?.into(),
        _ if !digits.is_empty() && digits.bytes().all(|byte| byte.is_ascii_digit()) => Value::Int(
            text.parse().ok().context("an int has 64 bits; use the prefix str: or float:")?,
        ),
        _ => match (text.parse::<bool>(), text.parse::<f64>()) {
            (Ok(flag), _) => flag.into(),
            (_, Ok(number)) if number.is_finite() => number.into(),
            (_, Ok(_)) if text.contains(|character: char| character.is_ascii_digit()) => {
                bail!("the number overflows a float; use the prefix str:, or float:inf")
            }
            _ => text.into(),
        },
    })
}

/// Stops at the limit, since the file may be a pipe or a device without an end.
fn read_file(path: &str) -> anyhow::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    File::open(path)?.take(MAX_FILE_FIELD_BYTES as u64 + 1).read_to_end(&mut bytes)?;
    ensure!(
        bytes.len() <= MAX_FILE_FIELD_BYTES,
        "the file exceeds the limit of {MAX_FILE_FIELD_BYTES} bytes for `file:`; use --file"
    );
    Ok(bytes)
}

/// Parses an int or a slice of NumPy, such as `3`, `10:20` or `::2`.
pub fn parse_selection(text: &str) -> anyhow::Result<Selection> {
    let parse_part = |part: Option<&str>, default| {
        part.map(str::trim).filter(|part| !part.is_empty()).map_or(Ok(default), str::parse::<i64>)
    };
    if !text.contains(':') {
        return Ok(Selection::Index(text.trim().parse()?));
    }
    let mut parts = text.splitn(3, ':');
    let (start, stop) = (parse_part(parts.next(), 0)?, parse_part(parts.next(), i64::MAX)?);
    let step = parse_part(parts.next(), 1)?;
    ensure!(step > 0, "the step is {step}; it must be at least 1");
    Ok(Selection::Clipped { start, stop, step: step.unsigned_abs() })
}

/// Formats `tuple` with the contents of its bytes and arrays, which `Display` leaves out.
pub fn format_contents(tuple: &Tuple) -> String {
    format!("({})", tuple.0.iter().map(format_field).collect::<Vec<_>>().join(", "))
}

pub fn format_field(field: &Value) -> String {
    match field {
        Value::Bytes(bytes) => format!("hex:{}", hex::encode(bytes)),
        Value::Array(array) => {
            format!("{field} {:?} hex:{}", array.order(), hex::encode(array.data()))
        }
        Value::Composite(composite) => {
            let arrays = Tuple(composite.arrays.iter().cloned().map(Value::Array).collect());
            format!("{field} {:?} {}", composite.description, format_contents(&arrays))
        }
        _ => field.to_string(),
    }
}

/// Returns a JSON list. The types that JSON lacks become objects.
pub fn convert_to_json(tuple: &Tuple) -> serde_json::Value {
    let convert_array = |array: &Array| {
        json!({
            "element_type": array.element_type(),
            "order": array.order(),
            "shape": array.shape(),
            "hex": hex::encode(array.data()),
        })
    };
    let fields = tuple.0.iter().map(|field| match field {
        Value::Int(number) => json!(number),
        Value::Float(number) if number.is_finite() => json!(number),
        Value::Float(number) => json!({ "float": number.to_string() }),
        Value::Bool(flag) => json!(flag),
        Value::Str(text) => json!(text),
        Value::Bytes(bytes) => json!({ "hex": hex::encode(bytes) }),
        Value::Array(array) => convert_array(array),
        Value::Composite(composite) => json!({
            "description": composite.description,
            "arrays": Vec::from_iter(composite.arrays.iter().map(convert_array)),
        }),
    });
    fields.collect()
}

#[cfg(test)]
mod tests {
    use tuplelog_protocol::tuple::{ANY, Template};
    use tuplelog_protocol::{template, tuple};

    use super::*;

    #[test]
    fn type_of_a_value_is_inferred_unless_a_prefix_gives_it() {
        let texts = ["task", "-7", "1e3", "true", "nan", "str:7", "float:1", "hex:00ff", "a:b", ""];
        let expected = tuple!["task", -7, 1e3, true, "nan", "7", 1.0, vec![0, 255], "a:b", ""];
        assert_eq!(Tuple(texts.map(|text| parse_value(text).unwrap()).into()), expected);
    }

    #[test]
    fn type_names_are_wildcards_in_templates_and_errors_in_tuples() {
        let patterns = ["int", "any", "str:int"].map(|text| parse_pattern(text).unwrap());
        assert_eq!(Template(patterns.into()), template![FieldType::Int, ANY, "int"]);
        for text in ["int", "any", "9223372036854775808", "1e999", "hex:0", "file:/dev/zero"] {
            assert!(parse_value(text).is_err(), "{text}");
        }
    }
}
