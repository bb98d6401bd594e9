//! Named points at which a test can end the process or stall one thread.
//!
//! The points exist only in debug builds and in builds with the feature `crash-points`.
//! `lab/crash-points.md` lists them all.

use std::path::PathBuf;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

/// Marks a place at which a test may inject a fault. Release builds do nothing here.
///
/// The process aborts if `name` is listed in `TIDEWATER_CRASH_AT`, which holds names separated by
/// commas. The calling thread sleeps once if the directory `TIDEWATER_STALL_DIR` holds a file
/// called `name`. That file contains the number of milliseconds to sleep for. A file called `name.end`
/// ends the sleep early.
#[inline]
pub fn point(name: &str) {
    if cfg!(any(debug_assertions, feature = "crash-points")) {
        crash_if_armed(name);
        if let Some(duration) = take_stall(name) {
            eprintln!("stalling at {name} for {duration:?}");
            stall(name, duration);
        }
    }
}

fn crash_if_armed(name: &str) {
    static ARMED: LazyLock<String> =
        LazyLock::new(|| std::env::var("TIDEWATER_CRASH_AT").unwrap_or_default());
    if ARMED.split(',').any(|armed| armed == name) {
        eprintln!("crashing at {name}");
        std::process::abort();
    }
}

fn stall_file(name: &str) -> Option<PathBuf> {
    static DIRECTORY: LazyLock<Option<PathBuf>> =
        LazyLock::new(|| std::env::var_os("TIDEWATER_STALL_DIR").map(PathBuf::from));
    Some(DIRECTORY.as_ref()?.join(name))
}

fn stall(name: &str, duration: Duration) {
    let (deadline, end) = (Instant::now() + duration, format!("{name}.end"));
    while let Some(left) = deadline.checked_duration_since(Instant::now())
        && stall_file(&end).is_some_and(|path| std::fs::remove_file(path).is_err())
    {
        std::thread::sleep(left.min(Duration::from_millis(50)));
    }
}

/// Removes the file that asks for a stall at `name`, so that only one thread obeys it.
fn take_stall(name: &str) -> Option<Duration> {
    let path = stall_file(name)?;
    let millis = std::fs::read_to_string(&path).ok()?.trim().parse().ok()?;
    std::fs::remove_file(&path).ok()?;
    Some(Duration::from_millis(millis))
}
