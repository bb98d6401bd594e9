//! Finds or builds the `tidewater` binary that a rig tests.

use std::{env, path::PathBuf, process::Command};

use anyhow::{Context, Result};
use parking_lot::Mutex;

use crate::process::Run;

/// Returns `$TIDEWATER_BINARY` if it is set. Otherwise it builds this checkout's `tidewater` once,
/// in the caller's own profile, and returns the path of the result.
pub fn built_binary() -> Result<PathBuf> {
    static BUILT: Mutex<Option<PathBuf>> = Mutex::new(None);
    if let Some(path) = env::var_os("TIDEWATER_BINARY") {
        return Ok(std::path::absolute(path)?);
    }
    let mut built = BUILT.lock();
    match &*built {
        Some(path) => Ok(path.clone()),
        None => Ok(built.insert(build()?).clone()),
    }
}

fn build() -> Result<PathBuf> {
    let mut cargo = Command::new(env!("CARGO"));
    cargo.current_dir(env!("CARGO_MANIFEST_DIR"));
    // Cargo sets these variables for the caller's package. Build scripts that watch them would run
    // again if the inner Cargo inherited them.
    for (name, _) in env::vars_os() {
        let text = name.to_string_lossy();
        if text.starts_with("CARGO_PKG_") || text.starts_with("CARGO_MANIFEST_") {
            cargo.env_remove(name);
        }
    }
    cargo.args([
        "build",
        "--package=tidewater",
        "--bin=tidewater",
        "--message-format=json",
    ]);
    if !cfg!(debug_assertions) {
        cargo.arg("--release");
    }
    let messages = cargo.run()?;
    let executable = |line: &str| {
        let message: serde_json::Value = serde_json::from_str(line).ok()?;
        message["executable"].as_str().map(PathBuf::from)
    };
    messages
        .lines()
        .rev()
        .find_map(executable)
        .context("cargo built no executable")
}
