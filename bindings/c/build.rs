//! Keeps the library loaded after `dlclose`, because the exit handler and the signal handlers of a worker point into it.

fn main() {
    println!("cargo::rustc-link-arg-cdylib=-Wl,-z,nodelete");
    println!("cargo::rerun-if-changed=build.rs");
}
