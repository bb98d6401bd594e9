//! The few things that setting up asks of the operating system.

use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use tidewater_transport::authority::{PUBLIC_MODE, write_atomically};

/// Runs a program, and fails with what it printed unless it succeeds.
pub(super) fn run(program: &str, arguments: &[&str]) -> Result<()> {
    let line = format!("{program} {}", arguments.join(" "));
    let output = Command::new(program).args(arguments).output();
    let output = output.with_context(|| format!("cannot run `{line}`"))?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(
        output.status.success(),
        "`{line}` failed: {}",
        complaint.trim()
    );
    Ok(())
}

/// Gives a directory and all that is in it to `user`, and closes it to everyone else.
pub(super) fn give(directory: &Path, user: &str) -> Result<()> {
    let directory = directory.to_string_lossy();
    run("chown", &["--recursive", &format!("{user}:"), &directory])?;
    run("chmod", &["700", &directory])
}

/// Starts a unit now and at every boot. One that is running is left alone, because restarting an agent
/// pauses its guests.
pub(super) fn enable(unit: &str) -> Result<()> {
    run("systemctl", &["enable", "--now", "--no-block", unit])
}

/// Replaces a file that anyone may read, durably and in one step.
pub(super) fn write_public(path: &Path, contents: &str) -> Result<()> {
    let name = path.file_name().and_then(|name| name.to_str());
    let (directory, name) = path.parent().zip(name).context("the path names no file")?;
    Ok(write_atomically(directory, name, contents, PUBLIC_MODE)?)
}
