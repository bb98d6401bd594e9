//! Finds or builds the `tidewater` binary that a rig tests.

use std::{env, path::PathBuf, process::Command};

use anyhow::{Context, Result};
use parking_lot::Mutex;

use crate::process::Run;

/// Returns `$TIDEWATER_BINARY` if it is set. Otherwise it builds this checkout's `tidewater` once,
/// in the caller's own profile, and returns the path of the result.
pub fn built_binary() -> Result<PathBuf> {
    static BUILT: Mutex<Option<PathBuf>> = Mutex::new(None);
    given_or_built("TIDEWATER_BINARY", &BUILT, build)
}

/// Returns `$TIDEWATER_PREVIOUS_BINARY` if it is set. Otherwise it has `scripts/build-previous` build
/// the last release from the repository's history, and returns the path of the result.
pub fn previous_binary() -> Result<PathBuf> {
    static BUILT: Mutex<Option<PathBuf>> = Mutex::new(None);
    given_or_built("TIDEWATER_PREVIOUS_BINARY", &BUILT, || build_release(None))
}

/// Like [`previous_binary`] for the release of protocol version 11, which `$TIDEWATER_VERSION_11_BINARY` may name.
pub fn version_11_binary() -> Result<PathBuf> {
    static BUILT: Mutex<Option<PathBuf>> = Mutex::new(None);
    given_or_built("TIDEWATER_VERSION_11_BINARY", &BUILT, || {
        build_release(Some("7fea7fea"))
    })
}

fn build_release(commit: Option<&str>) -> Result<PathBuf> {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/build-previous");
    Ok(building(script).args(commit).run()?.trim().into())
}

fn given_or_built(
    variable: &str,
    built: &Mutex<Option<PathBuf>>,
    build: impl FnOnce() -> Result<PathBuf>,
) -> Result<PathBuf> {
    if let Some(path) = env::var_os(variable) {
        return Ok(std::path::absolute(path)?);
    }
    let mut built = built.lock();
    match &*built {
        Some(path) => Ok(path.clone()),
        None => Ok(built.insert(build()?).clone()),
    }
}

/// Returns a command for `program`, which is Cargo or runs it.
fn building(program: &str) -> Command {
    let mut command = Command::new(program);
    command.current_dir(env!("CARGO_MANIFEST_DIR"));
    // Cargo sets these variables for the caller's package. Build scripts that watch them would run
    // again if the inner Cargo inherited them.
    for (name, _) in env::vars_os() {
        let text = name.to_string_lossy();
        if text.starts_with("CARGO_PKG_") || text.starts_with("CARGO_MANIFEST_") {
            command.env_remove(name);
        }
    }
    command
}

fn build() -> Result<PathBuf> {
    let mut cargo = building(env!("CARGO"));
    cargo.args([
        "build",
        "--package=tidewater",
        "--bin=tidewater",
        "--message-format=json",
    ]);
    // With the tests' features, a debug build shares their dependencies.
    cargo.arg(match cfg!(debug_assertions) {
        true => "--package=tidewater-features",
        false => "--release",
    });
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
