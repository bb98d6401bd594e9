//! Stopping one thread of a process while its other threads carry on, with `ptrace`.

use std::{
    fs, io,
    mem::MaybeUninit,
    ptr,
    sync::mpsc::{self, Receiver, RecvTimeoutError, Sender},
    thread::{self, JoinHandle},
    time::Duration,
};

use anyhow::{Context, Result};

/// How often the tracer looks whether its thread has been killed. A killed process cannot be
/// reaped until the tracer lets go, so this is the most that a stopped thread delays a kill.
const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// One thread of a running process.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Thread {
    /// The kernel's id. The main thread's is the id of its process.
    pub id: u32,
    /// The name that the thread gave itself, which the kernel cuts to 15 bytes.
    pub name: String,
    process_id: u32,
}

/// Keeps one thread stopped until this value is dropped.
///
/// The process may be killed or lose power meanwhile. Do not pause it: a pause waits for every
/// thread to stop, and this one cannot take part.
#[derive(Debug)]
#[must_use = "the thread runs again as soon as this is dropped"]
pub struct StoppedThread {
    release: Option<Sender<()>>,
    tracer: Option<JoinHandle<()>>,
}

impl Thread {
    /// Lists the threads of a process, oldest first.
    pub fn all_of(process_id: u32) -> Result<Vec<Self>> {
        let mut threads = Vec::new();
        for entry in fs::read_dir(format!("/proc/{process_id}/task"))? {
            let entry = entry?;
            let id = entry.file_name().to_string_lossy().parse()?;
            // A thread that has ended since the directory was read has no name any more.
            if let Ok(name) = fs::read_to_string(entry.path().join("comm")) {
                threads.push(Self {
                    id,
                    name: name.trim_end().into(),
                    process_id,
                });
            }
        }
        Ok(threads)
    }

    /// Stops the thread, which runs none of its own code after this returns. A system call that
    /// cannot be interrupted, such as a sync, still finishes. Fails if the thread has ended.
    pub fn stop(&self) -> Result<StoppedThread> {
        let id = self.id.cast_signed();
        // A busy machine gives an ended thread's id to another process within seconds.
        fs::metadata(format!("/proc/{}/task/{id}", self.process_id))
            .with_context(|| format!("{self:?} has ended"))?;
        let (release, released) = mpsc::channel();
        let (report, reported) = mpsc::channel();
        // The kernel lets a traced thread go when its tracer ends, whatever state it is in by
        // then. So each stop has a tracer thread of its own, and needs no `PTRACE_DETACH`.
        let tracer = thread::spawn(move || {
            let seized = seize(id);
            let is_seized = seized.is_ok();
            if report.send(seized).is_ok() && is_seized {
                hold(id, &released);
            }
        });
        reported
            .recv()?
            .with_context(|| format!("cannot stop {self:?}"))?;
        Ok(StoppedThread {
            release: Some(release),
            tracer: Some(tracer),
        })
    }
}

impl Drop for StoppedThread {
    fn drop(&mut self) {
        self.release = None;
        if let Some(tracer) = self.tracer.take() {
            tracer.join().expect("the tracer does not panic");
        }
    }
}

fn seize(id: libc::pid_t) -> io::Result<()> {
    for request in [libc::PTRACE_SEIZE, libc::PTRACE_INTERRUPT] {
        let nothing = ptr::null_mut::<libc::c_void>();
        // SAFETY: neither request reads or writes memory.
        if unsafe { libc::ptrace(request, id, nothing, nothing) } < 0 {
            return Err(io::Error::last_os_error());
        }
    }
    Ok(())
}

/// Returns once the other end of `released` is dropped, or the traced thread has ended.
fn hold(id: libc::pid_t, released: &Receiver<()>) {
    while released.recv_timeout(POLL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
        // An error means that the thread has already been reaped.
        if has_ended(id).unwrap_or(true) {
            return;
        }
    }
}

/// Whether every thread of a process is stopped or has begun to end.
pub(crate) fn are_all_stopped(process_id: u32) -> Result<bool> {
    for Thread { id, .. } in Thread::all_of(process_id)? {
        let Ok(status) = fs::read_to_string(format!("/proc/{process_id}/task/{id}/stat")) else {
            continue;
        };
        // The fields after the name begin with the state, and the seventh holds the flags.
        let (_, fields) = status.rsplit_once(')').context("a thread has no name")?;
        let mut fields = fields.split_whitespace();
        let is_stopped = fields.next() == Some("T");
        let flags: i64 = fields.nth(5).context("a thread has no flags")?.parse()?;
        // A thread waits for its ring's workers after it sets the first of these flags, and
        // before it sets the second.
        let is_ending = flags & i64::from(libc::PF_POSTCOREDUMP | libc::PF_EXITING) != 0;
        if !is_stopped && !is_ending {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Whether a child process or a traced thread has ended. It is not reaped.
///
/// `Child::try_wait` cannot be asked this: the kernel reports a `ptrace` stop to every thread of
/// the tracer's process, and `try_wait` would remember the stop as the child's exit status.
pub(crate) fn has_ended(id: libc::pid_t) -> io::Result<bool> {
    let mut status = MaybeUninit::<libc::siginfo_t>::zeroed();
    let options = libc::WEXITED | libc::WNOHANG | libc::WNOWAIT | libc::__WALL;
    // SAFETY: the call writes one `siginfo_t`, and `status` has room for it.
    if unsafe {
        libc::waitid(
            libc::P_PID,
            id.cast_unsigned(),
            status.as_mut_ptr(),
            options,
        )
    } < 0
    {
        return Err(io::Error::last_os_error());
    }
    // SAFETY: all zeroes is a valid `siginfo_t`, and so is what the kernel wrote.
    let code = unsafe { status.assume_init() }.si_code;
    Ok(matches!(
        code,
        libc::CLD_EXITED | libc::CLD_KILLED | libc::CLD_DUMPED
    ))
}
