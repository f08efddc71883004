//! The settings of a space, as command-line options.

use std::time::Duration;

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use tuplelog_protocol::limits::{MAX_FIELD_COUNT, MAX_INLINE_BYTES};
use tuplelog_protocol::space::{KeyDeclaration, ScheduleLimits, SpaceLimits, SpaceSettings};
use tuplelog_transport::config_value::parse_duration;

#[derive(Clone, Debug, clap::Args)]
pub struct LimitOptions {
    /// The download and replay after the loss of a machine that checkpoints aim at [initially: 4s]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    pub recovery_target: Option<Duration>,
    /// The longest time between two flushes of a worker's checkpoints [initially: 5m]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    pub max_flush_age: Option<Duration>,
    /// A checkpoint is due when a replay would take this long [initially: 30s]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    pub replay_budget: Option<Duration>,
    /// The most tuple bytes that the log of one process may pin [initially: 64GiB]
    #[arg(long, value_name = "SIZE")]
    pub retention_limit: Option<ByteSize>,
}

impl LimitOptions {
    /// Returns `limits` with the given options replaced.
    pub fn override_limits(&self, limits: SpaceLimits) -> anyhow::Result<SpaceLimits> {
        let replay_budget = self.replay_budget.unwrap_or(limits.replay_budget);
        let retention_limit_bytes =
            self.retention_limit.map_or(limits.retention_limit_bytes, |size| size.0);
        let schedule = ScheduleLimits {
            recovery_target: self.recovery_target.unwrap_or(limits.schedule.recovery_target),
            max_flush_age: self.max_flush_age.unwrap_or(limits.schedule.max_flush_age),
        };
        for (name, duration) in [
            ("replay budget", replay_budget),
            ("recovery target", schedule.recovery_target),
            ("maximum flush age", schedule.max_flush_age),
        ] {
            ensure!(!duration.is_zero(), "the {name} is 0; it must be positive");
        }
        ensure!(retention_limit_bytes > 0, "the retention limit is 0; it must be positive");
        Ok(SpaceLimits { replay_budget, retention_limit_bytes, schedule })
    }
}

#[derive(Clone, Debug, clap::Args)]
pub struct SpaceOptions {
    /// Route the tuples whose first field is TAG by these fields, counted from 0; repeatable
    #[arg(long = "key", value_name = "TAG=INDEX,...", value_parser = parse_key_declaration)]
    pub keys: Vec<KeyDeclaration>,
    /// Store larger tuples on the chunk shards [default: 32KiB]
    #[arg(long, value_name = "SIZE")]
    pub chunk_threshold: Option<ByteSize>,
    #[command(flatten)]
    pub limits: LimitOptions,
}

impl SpaceOptions {
    pub fn build_settings(&self) -> anyhow::Result<SpaceSettings> {
        for (position, KeyDeclaration { tag, field_indexes }) in self.keys.iter().enumerate() {
            ensure!(
                field_indexes.iter().all(|&index| (1..MAX_FIELD_COUNT).contains(&index.into())),
                "the key of {tag:?} is {field_indexes:?}; each index must be 1 to {}, since field 0 \
                 is the tag",
                MAX_FIELD_COUNT - 1
            );
            let is_repeated = self.keys[..position].iter().any(|key| key.tag == *tag);
            ensure!(!is_repeated, "the key of {tag:?} is declared twice");
        }
        let defaults = SpaceSettings::default();
        let threshold =
            self.chunk_threshold.map_or(defaults.chunk_threshold_bytes.into(), |size| size.0);
        ensure!(
            threshold <= MAX_INLINE_BYTES as u64,
            "the chunk threshold is {threshold} bytes; the limit is {MAX_INLINE_BYTES}"
        );
        Ok(SpaceSettings {
            key_declarations: self.keys.clone(),
            chunk_threshold_bytes: threshold as u32,
            limits: self.limits.override_limits(defaults.limits)?,
        })
    }
}

fn parse_key_declaration(text: &str) -> anyhow::Result<KeyDeclaration> {
    const FORM: &str = "expected TAG=INDEX,... such as halo=1,2";
    let (tag, indexes) = text.rsplit_once('=').context(FORM)?;
    let indexes = indexes.split_terminator(',').map(|index| index.trim().parse());
    Ok(KeyDeclaration {
        tag: tag.into(),
        field_indexes: indexes.collect::<Result<_, _>>().context(FORM)?,
    })
}
