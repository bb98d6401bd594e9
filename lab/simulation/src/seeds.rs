//! Runs a test for each seed of a range, on all processors.

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};

/// Runs `story` for each seed in `TIDEWATER_SEEDS` (`7`, or `0..100000`), or else in `default`.
pub fn seeds(default: Range<u64>, story: impl Fn() + Sync) {
    let parse = |text: &str| {
        text.parse::<u64>()
            .expect("TIDEWATER_SEEDS is N or FIRST..END")
    };
    let seeds =
        std::env::var("TIDEWATER_SEEDS").map_or(default, |text| match text.split_once("..") {
            Some((first, end)) => parse(first)..parse(end),
            None => parse(&text)..parse(&text) + 1,
        });
    let seeds = parking_lot::Mutex::new(seeds);
    let failed = std::sync::OnceLock::new();
    let next = || seeds.lock().next().filter(|_| failed.get().is_none());
    std::thread::scope(|scope| {
        for _ in 0..std::thread::available_parallelism().map_or(1, usize::from) {
            scope.spawn(|| {
                while let Some(seed) = next() {
                    fastrand::seed(seed);
                    if catch_unwind(AssertUnwindSafe(&story)).is_err() {
                        failed.get_or_init(|| seed);
                    }
                }
            });
        }
    });
    if let Some(seed) = failed.get() {
        panic!("replay with TIDEWATER_SEEDS={seed}, and TIDEWATER_TRACE=1 for each step");
    }
}
