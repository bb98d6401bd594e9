//! Runs other programs, to their end or in the background.

use std::{
    fs::File,
    io,
    path::{Path, PathBuf},
    process::{Child, Command, ExitStatus, Stdio},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};

use crate::{
    stutter::stutter_if_asked,
    threads::{are_all_stopped, has_ended},
    usage::Usage,
};

/// Adds a checked way to run a [`Command`].
pub trait Run {
    /// Runs to the end and returns stdout. A failure quotes the command and its stderr.
    fn run(&mut self) -> Result<String>;
}

impl Run for Command {
    fn run(&mut self) -> Result<String> {
        let output = self
            .output()
            .with_context(|| format!("cannot start {self:?}"))?;
        let stderr = String::from_utf8_lossy(&output.stderr);
        ensure!(
            output.status.success(),
            "{self:?}: {}: {}",
            output.status,
            stderr.trim()
        );
        Ok(String::from_utf8_lossy(&output.stdout).into_owned())
    }
}

/// A program in the background, killed when this is dropped.
#[derive(Debug)]
pub struct Process {
    child: Child,
    log: PathBuf,
    pub(crate) started: Instant,
    is_paused: Arc<Mutex<bool>>,
    /// Files to remove once the process has ended.
    pub(crate) leftovers: Vec<PathBuf>,
}

impl Process {
    /// Appends the program's stdout and stderr to `log`.
    pub fn spawn(command: &mut Command, log: &Path) -> Result<Self> {
        let file = File::options().create(true).append(true).open(log)?;
        command
            .stdin(Stdio::null())
            .stdout(file.try_clone()?)
            .stderr(file);
        let started = Instant::now();
        let child = command
            .spawn()
            .with_context(|| format!("cannot start {command:?}"))?;
        let is_paused = Arc::default();
        stutter_if_asked(Pid::from_child(&child), Arc::clone(&is_paused))?;
        Ok(Self {
            child,
            is_paused,
            log: log.into(),
            started,
            leftovers: Vec::new(),
        })
    }

    /// The process id.
    pub fn id(&self) -> u32 {
        self.child.id()
    }

    /// The path of the file that receives the program's output.
    pub fn log(&self) -> &Path {
        &self.log
    }

    /// What the process has used since it started.
    pub fn usage(&self) -> Result<Usage> {
        Usage::of(self.id())
    }

    /// How the process ended, or `None` while it runs.
    pub fn exit_status(&mut self) -> Result<Option<ExitStatus>> {
        // An error means that it has been reaped, and then `try_wait` remembers its status.
        if !has_ended(self.id().cast_signed()).unwrap_or(true) {
            return Ok(None);
        }
        Ok(self.child.try_wait()?)
    }

    /// Waits until the process has ended.
    pub fn wait(&mut self) -> Result<ExitStatus> {
        Ok(self.child.wait()?)
    }

    /// Sends SIGSTOP, and returns once no thread can run any more of the program's code.
    ///
    /// It cannot wait for the kernel to report the stop. A thread that has used io_uring and is
    /// ending waits for the ring's workers, which have been stopped too, so that report may never
    /// come.
    pub fn pause(&mut self) -> Result<()> {
        *self.is_paused.lock() = true;
        if self.signal(Signal::STOP)? {
            let id = self.child.id();
            // The second look finds a thread that was created during the first.
            while !(are_all_stopped(id)? && are_all_stopped(id)?) {
                thread::sleep(Duration::from_micros(200));
            }
        }
        Ok(())
    }

    /// Sends SIGCONT.
    pub fn resume(&mut self) -> Result<()> {
        *self.is_paused.lock() = false;
        self.signal(Signal::CONT).map(drop)
    }

    /// Sends SIGTERM, and does not wait for the process to end.
    pub fn terminate(&mut self) -> Result<()> {
        self.signal(Signal::TERM).map(drop)
    }

    /// Sends `signal` and returns true, unless the process has ended. Its id may belong to another
    /// process by then.
    fn signal(&mut self, signal: Signal) -> Result<bool> {
        let running = self.exit_status()?.is_none();
        if running {
            kill_process(Pid::from_child(&self.child), signal)?;
        }
        Ok(running)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        report_cleanup("kill a process", self.child.kill());
        report_cleanup("wait for a process", self.child.wait());
        for path in &self.leftovers {
            match std::fs::remove_file(path) {
                // A process that ended in good order has removed the file itself.
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                removed => report_cleanup("remove a process's file", removed),
            }
        }
    }
}

/// Prints the error of a step of cleaning up, which a destructor has no way to return.
pub(crate) fn report_cleanup<T>(step: &str, result: io::Result<T>) {
    if let Err(error) = result {
        eprintln!("the rig could not {step}: {error}");
    }
}
