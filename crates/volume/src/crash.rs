//! Named points at which a test can end the process or stall one thread.
//!
//! The points exist only in debug builds and in builds with the feature `crash-points`.
//! `docs/crash-points.md` lists them all.

use std::path::PathBuf;
use std::sync::LazyLock;
use std::time::Duration;

/// Marks a place at which a test may inject a fault. Release builds do nothing here.
///
/// The process aborts if `name` is listed in `TIDEWATER_CRASH_AT`, which holds names separated by
/// commas. The calling thread sleeps once if the directory `TIDEWATER_STALL_DIR` holds a file
/// called `name`. That file contains the number of milliseconds to sleep for.
#[inline]
pub fn point(name: &str) {
    if cfg!(any(debug_assertions, feature = "crash-points")) {
        crash_if_armed(name);
        if let Some(duration) = take_stall(name) {
            eprintln!("stalling at {name} for {duration:?}");
            std::thread::sleep(duration);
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

/// Removes the file that asks for a stall at `name`, so that only one thread obeys it.
fn take_stall(name: &str) -> Option<Duration> {
    static DIRECTORY: LazyLock<Option<PathBuf>> =
        LazyLock::new(|| std::env::var_os("TIDEWATER_STALL_DIR").map(PathBuf::from));
    let path = DIRECTORY.as_ref()?.join(name);
    let millis = std::fs::read_to_string(&path).ok()?.trim().parse().ok()?;
    std::fs::remove_file(&path).ok()?;
    Some(Duration::from_millis(millis))
}
