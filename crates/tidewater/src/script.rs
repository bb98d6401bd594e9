//! Runs one of an operator's commands, and says why it has failed, with the end of its output.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::pin::pin;
use std::process::Stdio;
use std::time::Duration;

use tokio::process::Command;
use tokio::time::timeout;

/// How much of the output goes into a failure. A controller stores 500 characters for each host.
const TAIL_BYTES: u16 = 300;
const RELAY_INTERVAL: Duration = Duration::from_millis(100);

/// Runs `command`, which is called `what`, and says why it has failed if it has. Its output is copied to `relay` as it comes.
pub(crate) async fn failure_of(
    command: &mut Command,
    what: &str,
    mut relay: impl Write,
) -> Option<String> {
    // A pipe would kill the command if this process died. Without a file, the command has this process's own output.
    let mut log = capture(command).ok();
    let mut ended = pin!(command.stdin(Stdio::null()).status());
    let status = loop {
        let status = timeout(RELAY_INTERVAL, &mut ended).await;
        if let Some(log) = &mut log {
            io::copy(log, &mut relay).ok();
        }
        if let Ok(status) = status {
            break status;
        }
    };
    match status {
        Ok(status) if status.success() => None,
        Ok(status) => {
            let tail = log
                .and_then(|it| tail(&it).ok())
                .filter(|it| !it.is_empty());
            let tail = tail.map(|it| format!(". Its output ended with: {it}"));
            Some(format!(
                "{what} ended with {status}{}",
                tail.unwrap_or_default()
            ))
        }
        Err(error) => Some(format!("{what} could not be run: {error}")),
    }
}

/// Sends the output of `command` to a file that has no name, and returns a reader of that.
fn capture(command: &mut Command) -> io::Result<File> {
    let log = tempfile::Builder::new().append(true).tempfile()?;
    let (reader, stdout, stderr) = (log.reopen()?, log.as_file().try_clone()?, log.into_file());
    command.stdout(stdout).stderr(stderr);
    Ok(reader)
}

/// The last lines of `log`, as one.
fn tail(log: &File) -> io::Result<String> {
    let start = log.metadata()?.len().saturating_sub(TAIL_BYTES.into());
    let mut bytes = [0; TAIL_BYTES as usize];
    let count = log.read_at(&mut bytes, start)?;
    let text = String::from_utf8_lossy(&bytes[..count]);
    let lines = text.split(['\n', '\r']).map(str::trim);
    let lines = Vec::from_iter(lines.filter(|it| !it.is_empty()));
    // The first line may have lost its start.
    Ok(lines[usize::from(start > 0 && lines.len() > 1)..].join(" | "))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_failure_has_the_last_lines_and_all_are_relayed() {
        let (mut shell, mut relayed) = (Command::new("sh"), Vec::new());
        shell.args(["-c", "seq 1000; echo no space >&2; exit 3"]);
        let failure = failure_of(&mut shell, "it", &mut relayed).await.unwrap();
        assert!(failure.starts_with("it ended with exit status: 3. Its output ended with: 9"));
        assert!(failure.ends_with("999 | 1000 | no space"), "{failure}");
        assert_eq!(String::from_utf8(relayed).unwrap().lines().count(), 1001);
    }
}
