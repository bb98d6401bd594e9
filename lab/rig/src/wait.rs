//! Waiting on conditions.

use std::{
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, bail};

/// Long enough for anything that is going to happen, even on a busy machine.
pub const TIMEOUT: Duration = Duration::from_secs(120);

/// Polls until `probe` yields a value. Its errors count as "not yet"; a timeout quotes the last.
pub fn wait_for<T>(
    what: &str,
    timeout: Duration,
    mut probe: impl FnMut() -> Result<T>,
) -> Result<T> {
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
