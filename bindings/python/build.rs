//! Builds the `tuplelog` command into `OUT_DIR`, from where maturin puts it in the wheel.
//!
//! Maturin builds either an extension module or a binary, and Cargo has no stable way to depend on
//! a binary, so this script runs a second Cargo with a target directory of its own.

use std::path::PathBuf;
use std::process::Command;
use std::{env, fs};

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    if env::var_os("CARGO_FEATURE_BUNDLE_COMMAND").is_none() {
        return;
    }
    for source in ["crates", "examples", "tools", "Cargo.toml", "Cargo.lock"] {
        println!("cargo::rerun-if-changed=../../{source}");
    }
    let get_variable = |name| env::var_os(name).expect("Cargo sets it for build scripts");
    let output_directory = PathBuf::from(get_variable("OUT_DIR"));
    let (target, target_directory) = (get_variable("TARGET"), output_directory.join("target"));
    let status = Command::new(get_variable("CARGO"))
        .args(["build", "--release", "--package", "tuplelog-cli", "--target"])
        .arg(&target)
        .arg("--target-dir")
        .arg(&target_directory)
        .env("CARGO_PROFILE_RELEASE_DEBUG", "false")
        .status()
        .expect("cannot start Cargo");
    assert!(status.success(), "building the tuplelog command failed: {status}");
    let command = target_directory.join(target).join("release/tuplelog");
    fs::copy(command, output_directory.join("tuplelog")).expect("cannot copy the command");
}
