//! Durations and paths, which mean the same in cluster files, job files and command lines.

use std::path::{Component, Path, PathBuf};
use std::time::Duration;

/// Why a duration or a path is refused.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum ConfigValueError {
    #[error("{text:?} is not a duration such as 500ms, 30s, 2m or a number of seconds: {cause}")]
    Duration { text: String, cause: String },
    #[error("the unit M in the duration {0:?} is ambiguous; write m for minutes, or months")]
    AmbiguousUnit(String),
    #[error("cannot expand the path {0:?}, because HOME is not set; write it in full")]
    NoHomeDirectory(PathBuf),
    #[error(
        "the path {0:?} starts with ~USER, which is not expanded; write it in full, or put ./ \
         before a name that starts with ~"
    )]
    UserHomeDirectory(PathBuf),
}

/// Parses a duration with a unit, such as `500ms` or `2m`, or a number of seconds.
pub fn parse_duration(text: &str) -> Result<Duration, ConfigValueError> {
    if text.split(|character: char| !character.is_alphabetic()).any(|unit| unit == "M") {
        return Err(ConfigValueError::AmbiguousUnit(text.into()));
    }
    let duration = match text.trim().parse() {
        Ok(seconds) => Duration::try_from_secs_f64(seconds).map_err(|cause| cause.to_string()),
        Err(_) => humantime::parse_duration(text).map_err(|cause| cause.to_string()),
    };
    duration.map_err(|cause| ConfigValueError::Duration { text: text.into(), cause })
}

/// Replaces a leading `~` with the home directory. No shell does that in a file or in `--dir=~/x`.
pub fn expand_home(path: &Path) -> Result<PathBuf, ConfigValueError> {
    let mut components = path.components();
    match components.next() {
        Some(Component::Normal(first)) if first == "~" => std::env::home_dir()
            .map(|home| home.join(components.as_path()))
            .ok_or_else(|| ConfigValueError::NoHomeDirectory(path.into())),
        Some(Component::Normal(first)) if first.as_encoded_bytes().starts_with(b"~") => {
            Err(ConfigValueError::UserHomeDirectory(path.into()))
        }
        _ => Ok(path.into()),
    }
}

/// For `#[serde(with)]`: a duration in a file, as text for [`parse_duration`] or as seconds.
pub mod duration {
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    use super::{Duration, parse_duration};

    /// Writes `duration` with units.
    pub fn serialize<S: Serializer>(duration: &Duration, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&humantime::format_duration(*duration))
    }

    /// Reads a `Duration` or an `Option<Duration>`.
    pub fn deserialize<'de, D: Deserializer<'de>, T: From<Duration>>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        let text = match toml::Value::deserialize(deserializer)? {
            toml::Value::String(text) => text,
            value => value.to_string(),
        };
        parse_duration(&text).map(T::from).map_err(D::Error::custom)
    }
}

/// For `#[serde(deserialize_with)]`: reads a `PathBuf` or an `Option<PathBuf>`, with [`expand_home`].
pub fn deserialize_path<'de, D: serde::Deserializer<'de>, T: From<PathBuf>>(
    deserializer: D,
) -> Result<T, D::Error> {
    let path: PathBuf = serde::Deserialize::deserialize(deserializer)?;
    expand_home(&path).map(T::from).map_err(serde::de::Error::custom)
}
