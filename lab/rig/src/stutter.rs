//! Stops processes at random, as a starved machine does, to show which tests count on a daemon being prompt.

use std::{env, os::fd::OwnedFd, sync::Arc, thread, time::Duration};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

/// If `TIDEWATER_STUTTER` is set, stops `process` for a quarter of its life, and for up to that many
/// milliseconds at a time. The process is left stopped while `is_paused` says that a test wants that.
pub(crate) fn stutter_if_asked(process: Pid, is_paused: Arc<Mutex<bool>>) -> Result<()> {
    let Ok(millis) = env::var("TIDEWATER_STUTTER") else {
        return Ok(());
    };
    let millis = millis.parse().context("TIDEWATER_STUTTER is no number")?;
    let process = pidfd_open(process, PidfdFlags::empty())?;
    thread::spawn(move || stutter(&process, millis, &is_paused));
    Ok(())
}

/// Goes on until a signal fails, because the process has ended.
fn stutter(process: &OwnedFd, millis: u64, is_paused: &Mutex<bool>) -> Result<()> {
    let sleep_up_to = |millis| thread::sleep(Duration::from_millis(fastrand::u64(..=millis)));
    loop {
        sleep_up_to(3 * millis);
        pidfd_send_signal(process, Signal::STOP)?;
        sleep_up_to(millis);
        let is_paused = is_paused.lock();
        if !*is_paused {
            pidfd_send_signal(process, Signal::CONT)?;
        }
    }
}
