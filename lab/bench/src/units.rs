//! Sizes, and the one clock that the bench shares with fio.

use std::time::{Duration, SystemTime};

pub(crate) const BLOCK: u64 = 4096;
pub(crate) const MIB: u64 = 1 << 20;
pub(crate) const GIB: u64 = 1 << 30;

/// The current time in seconds of Unix time, which is the clock of fio's logs.
pub(crate) fn now() -> f64 {
    SystemTime::UNIX_EPOCH
        .elapsed()
        .unwrap_or_default()
        .as_secs_f64()
}

pub(crate) fn sleep(seconds: f64) {
    std::thread::sleep(Duration::from_secs_f64(seconds));
}

pub(crate) fn mib(bytes: u64) -> f64 {
    bytes as f64 / MIB as f64
}

#[expect(
    clippy::cast_possible_truncation,
    clippy::cast_sign_loss,
    reason = "it saturates"
)]
pub(crate) fn whole(number: f64) -> u64 {
    number.round() as u64
}

#[expect(
    clippy::cast_possible_truncation,
    reason = "the lab runs on 64-bit machines"
)]
pub(crate) const fn index(number: u64) -> usize {
    number as usize
}

/// Returns the highest of the values, or NaN if there are none.
pub(crate) fn highest(values: impl IntoIterator<Item = f64>) -> f64 {
    values.into_iter().fold(f64::NAN, f64::max)
}

/// Returns the lowest of the values, or NaN if there are none.
pub(crate) fn lowest(values: impl IntoIterator<Item = f64>) -> f64 {
    values.into_iter().fold(f64::NAN, f64::min)
}
