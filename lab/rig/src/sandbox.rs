//! A directory and a process group that don't outlive the run, however it ends.

use std::{
    env,
    fs::{self, File},
    io::{Read, Seek, SeekFrom, Write},
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    sync::atomic::{AtomicBool, Ordering},
};

use anyhow::{Context, Result};

use crate::process::{Process, report_cleanup};

/// A script that cleans up after a sandbox. It waits for its stdin to close, which the kernel does
/// even if the rig is killed. It keeps the logs unless the rig wrote `passed`. Namespaces and loop
/// devices need no cleaning, because both go away with their last user.
const JANITOR: &str = r#"
trap '' INT TERM HUP
read -r verdict
kill -s KILL -- "-$2"
findmnt --list --noheadings --output TARGET | grep -F "$1/work/" | while read -r mount; do
  fsfreeze --unfreeze "$mount"
  umount --lazy --no-canonicalize "$mount"
done
if [ "$verdict" = passed ]; then doomed=$1; else doomed=$1/work; fi
rm -rf "$doomed" || { sleep 1; rm -rf "$doomed"; }
"#;

/// A temporary directory and a process group, in which a rig keeps everything that it makes.
///
/// A separate janitor process kills the group, unmounts the file systems and removes the directory
/// when the sandbox is dropped or the rig dies. Only the logs of a failed run stay.
#[derive(Debug)]
pub struct Sandbox {
    root: PathBuf,
    /// An idle process that leads the process group, and so keeps the group's id from being reused.
    anchor: Child,
    janitor: Child,
    keep_logs: AtomicBool,
}

impl Sandbox {
    /// Makes a directory of its own under `parent`.
    pub fn new(parent: &Path) -> Result<Self> {
        let root = tempfile::Builder::new()
            .prefix("tidewater-")
            .tempdir_in(parent);
        let root = root.with_context(|| format!("cannot work in {}", parent.display()))?;
        let root = root.keep().canonicalize()?;
        fs::create_dir(root.join("work"))?;
        fs::create_dir(root.join("logs"))?;
        let detached = |command: &mut Command| {
            command
                .process_group(0)
                .stdout(Stdio::null())
                .stderr(Stdio::null())
                .spawn()
        };
        let anchor = detached(Command::new("sleep").arg("infinity").stdin(Stdio::null()))?;
        let mut janitor = Command::new("sh");
        janitor
            .args(["-c", JANITOR, "janitor"])
            .arg(&root)
            .arg(anchor.id().to_string());
        let janitor = detached(janitor.stdin(Stdio::piped()))?;
        let keep_logs = env::var_os("TIDEWATER_KEEP_LOGS").is_some().into();
        Ok(Self {
            root,
            anchor,
            janitor,
            keep_logs,
        })
    }

    /// Returns a path that is removed at the end, and unmounted first if necessary.
    pub fn path(&self, name: &str) -> PathBuf {
        self.root.join("work").join(name)
    }

    /// Returns the path of the log called `name`, which is kept after a failure.
    pub fn log_path(&self, name: &str) -> PathBuf {
        self.root.join("logs").join(format!("{name}.log"))
    }

    /// Starts a program that logs under `name`, and that ends with the sandbox at the latest.
    pub fn spawn(&self, name: &str, command: &mut Command) -> Result<Process> {
        Process::spawn(
            command.process_group(self.anchor.id().cast_signed()),
            &self.log_path(name),
        )
    }

    /// Keeps the logs, and prints only where they are.
    pub fn keep_logs(&self) {
        self.keep_logs.store(true, Ordering::Relaxed);
    }

    /// Keeps the logs and prints their tails, as dropping the sandbox in a panic does.
    pub fn report_failure(&self) {
        if self.keep_logs.swap(true, Ordering::Relaxed) {
            return;
        }
        let logs = fs::read_dir(self.root.join("logs"))
            .into_iter()
            .flatten()
            .flatten();
        let mut logs: Vec<_> = logs.map(|entry| entry.path()).collect();
        logs.sort();
        for log in logs.iter().take(LOGS_SHOWN_MAX) {
            match tail(log) {
                Ok(text) if !text.is_empty() => eprintln!("==> {} <==\n{text}", log.display()),
                _ => {}
            }
        }
    }

    /// Returns `result`, after calling [`Sandbox::report_failure`] if it is an error.
    pub fn explain<T>(&self, result: Result<T>) -> Result<T> {
        result.inspect_err(|_| self.report_failure())
    }
}

impl Drop for Sandbox {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.report_failure();
        }
        if *self.keep_logs.get_mut() {
            eprintln!("logs are kept in {}", self.root.join("logs").display());
        } else if let Some(orders) = &mut self.janitor.stdin {
            report_cleanup("have its logs removed", orders.write_all(b"passed\n"));
        }
        report_cleanup("wait for its janitor", self.janitor.wait());
        report_cleanup("end its process group", self.anchor.kill());
        report_cleanup("wait for its process group", self.anchor.wait());
    }
}

/// A failure prints the end of at most this many logs, since a fleet has thousands.
const LOGS_SHOWN_MAX: usize = 16;

fn tail(log: &Path) -> Result<String> {
    let mut file = File::open(log)?;
    file.seek(SeekFrom::Start(
        file.metadata()?.len().saturating_sub(16 << 10),
    ))?;
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes)?;
    let text = String::from_utf8_lossy(&bytes);
    let lines: Vec<_> = text.lines().collect();
    Ok(lines[lines.len().saturating_sub(25)..].join("\n"))
}
