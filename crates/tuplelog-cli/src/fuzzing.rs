//! No job file, argument or stored value makes the command panic.

use std::io::Cursor;

use tuplelog::{Array, Composite, Tuple};
use tuplelog_transport::config_value::parse_duration;
use tuplelog_wire_fixture::{Fuzzer, list_seeds};

use crate::fields::{convert_to_json, format_contents, parse_pattern, parse_selection};
use crate::job_file::JobFile;
use crate::npz::NpzWriter;
use crate::shape_options::ShapeOptions;
use crate::space_options::{LimitOptions, SpaceOptions};

const JOB_FILE: &str = r#"space = "ocean"
output_directory = "~/output"
max_failure_count = 3
standby = "warm"
progress_timeout = "1h 2m"
recovery_target = 30.5
max_flush_age = "10m"
retention_limit = "4.5 GiB"
chunk_threshold = 1000
keys = { halo = [1, 2] }
[[group]]
name = "tile"
count = 64
command = ["./model"]
stream_count = 1
machine_count = 2
memory = "4GB"
min_count = 60
on_failure = "retire"
program_files = ["ocean.nml"]
environment = { A = "1" }
"#;

const ARGUMENTS: [&str; 8] =
    ["-7", "1e3", "float:1.5", "hex:00ff", "1:2:3", "1h 2m 3s 4ms", "0.5", "1.5y"];

const EXTREME_NUMBERS: &str = "0 -1 255 256 4294967295 4294967296 9223372036854775807 -9223372036854775808 \
    18446744073709551615 18446744073709551616 1000000000 0.000000000000000000001 1e308 1e999 nan inf";

/// Replaces some numbers by extreme ones, or else changes a few bytes.
fn mutate_text(fuzzer: &mut Fuzzer, text: &str) -> String {
    if fuzzer.random.bool() {
        return String::from_utf8_lossy(&fuzzer.mutate_bytes(text.as_bytes())).into();
    }
    let parts =
        Vec::from_iter(text.as_bytes().chunk_by(|a, b| a.is_ascii_digit() == b.is_ascii_digit()));
    let numbers = Vec::from_iter(EXTREME_NUMBERS.split(' '));
    let mutate_part =
        |part: &&[u8]| match part[0].is_ascii_digit() && fuzzer.random.usize(..parts.len()) < 3 {
            true => fuzzer.random.choice(&numbers).unwrap().to_string(),
            false => String::from_utf8_lossy(part).into(),
        };
    parts.iter().map(mutate_part).collect()
}

fn build_job(text: &str) -> anyhow::Result<()> {
    let mut job: JobFile = toml::from_str(text)?;
    let (recovery_target, max_flush_age, replay_budget, retention_limit) = Default::default();
    let limits = LimitOptions { recovery_target, max_flush_age, replay_budget, retention_limit };
    job.merge_space_options(SpaceOptions { keys: Vec::new(), chunk_threshold: None, limits })
        .build_settings()?;
    job.groups.iter_mut().for_each(|group| group.working_directory = "/".into());
    job.build_groups(&[], &ShapeOptions::default()).map(drop)
}

#[test]
fn mutated_job_file_or_argument_is_parsed_or_refused() {
    build_job(JOB_FILE).unwrap();
    for seed in list_seeds(5000) {
        let fuzzer = &mut Fuzzer::new(seed);
        let _ = build_job(&mutate_text(fuzzer, JOB_FILE));
        for argument in ARGUMENTS.map(|argument| mutate_text(fuzzer, argument)) {
            let _ =
                (parse_pattern(&argument), parse_selection(&argument), parse_duration(&argument));
        }
    }
}

#[test]
fn every_decodable_tuple_is_printed_and_exported() {
    let arrays = vec![Array::from_elements::<f32>(&[0, 2, 3], &[]).unwrap()];
    let composite = Composite { description: "{}".into(), is_elementwise: true, arrays };
    let array = Array::from_elements(&[2, 1], &[1_u8; 2]).unwrap();
    for seed in list_seeds(20_000) {
        let mut fuzzer = Fuzzer::new(seed);
        let tuple =
            Tuple(vec![fuzzer.generate_value(), array.clone().into(), composite.clone().into()]);
        let Ok(tuple) = Tuple::decode(&fuzzer.mutate_bytes(&tuple.encode())) else { continue };
        assert!(!format_contents(&tuple).is_empty() && convert_to_json(&tuple).is_array());
        let mut writer = NpzWriter::new(Cursor::new(Vec::new()));
        for (index, value) in tuple.0.iter().enumerate() {
            writer.add_value(&index.to_string(), value).unwrap();
        }
        writer.finish_archive().unwrap();
    }
}
