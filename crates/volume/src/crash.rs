//! Named points at which a test can end the process.
//!
//! Debug builds, and builds with the feature `crash-points`, abort on reaching a point that is
//! listed in `TIDEWATER_CRASH_AT` (names, separated by commas). `docs/crash-points.md` has them all.

#[inline]
pub fn point(name: &str) {
    if cfg!(any(debug_assertions, feature = "crash-points")) {
        static ARMED: std::sync::LazyLock<String> =
            std::sync::LazyLock::new(|| std::env::var("TIDEWATER_CRASH_AT").unwrap_or_default());
        if ARMED.split(',').any(|armed| armed == name) {
            eprintln!("crashing at {name}");
            std::process::abort();
        }
    }
}
