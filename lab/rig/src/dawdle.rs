//! Makes a test as slow as a busy machine would, to bring out its races at no cost in CPU time.

use std::{env, sync::LazyLock, thread, time::Duration};

/// The longest pause in ms, from `TIDEWATER_DAWDLE`. It finds tests that must catch a passing state, and is off
/// by default because tests then take several times as long. Set it for every new test (journal/dawdling.md).
static LONGEST_MS: LazyLock<u64> = LazyLock::new(|| {
    env::var("TIDEWATER_DAWDLE").map_or(0, |ms| {
        ms.parse().expect("TIDEWATER_DAWDLE is a number of ms")
    })
});

/// Pauses at one call in three, so that a run has both fast and slow steps.
pub(crate) fn dawdle() {
    if *LONGEST_MS > 0 && fastrand::u8(..3) == 0 {
        thread::sleep(Duration::from_millis(fastrand::u64(..=*LONGEST_MS)));
    }
}
