//! Polls for a condition, so that tests need no fixed sleeps.

use std::{
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, bail};

use crate::dawdle::dawdle;

/// How long a test waits for something that must happen. It is a generous guess and not a speed
/// target, so that a busy machine does not fail a test.
pub const TIMEOUT: Duration = Duration::from_secs(120);

/// Polls until `probe` returns a value. An error means that it must be tried again. After
/// `timeout`, the call fails with `what` and the last error.
pub fn wait_for<T>(
    what: &str,
    timeout: Duration,
    mut probe: impl FnMut() -> Result<T>,
) -> Result<T> {
    dawdle();
    let start = Instant::now();
    loop {
        match probe() {
            Ok(value) => return Ok(value),
            Err(last) if start.elapsed() > timeout => {
                bail!("waited {timeout:?} for {what}: {last:#}")
            }
            Err(_) => {}
        }
        let interval = start.elapsed() / 10;
        thread::sleep(interval.clamp(Duration::from_millis(2), Duration::from_millis(200)));
    }
}

/// Polls until `condition` holds. Its errors count as "not yet".
pub fn wait_until(
    what: &str,
    timeout: Duration,
    mut condition: impl FnMut() -> Result<bool>,
) -> Result<()> {
    wait_for(what, timeout, || {
        if condition()? {
            Ok(())
        } else {
            bail!("it did not happen")
        }
    })
}
