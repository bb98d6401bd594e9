//! Limits how fast streams send, so that they share links and devices with guests.
//!
//! [`token_bucket`] divides a network link among classes of traffic, and [`bandwidth`] estimates
//! the rate of a link for which none was configured. [`drive_share`] limits how much the copies
//! have on a host's drive at once, and [`precedence`] says which copy goes first there. [`turns`] says
//! when a move that is behind others opens its stream. [`downlink`] keeps a share of what the host
//! receives for its standbys. Nothing here does I/O.
//! [`rests`] leaves a drive to its guests for as long as the [`harm`] of copying calls for.
//! [`arrivals`] puts background streams last at their destination.
//!
//! `docs/pacing.md` relates these to the mechanisms that slow a guest.

pub(crate) mod arrivals;
pub(crate) mod awake;
pub(crate) mod bandwidth;
pub(crate) mod blame;
pub(crate) mod burst_limit;
pub(crate) mod cpu;
pub(crate) mod downlink;
pub(crate) mod drive_share;
mod harm;
pub(crate) mod inspectors;
pub(crate) mod precedence;
mod rests;
pub(crate) mod token_bucket;
pub(crate) mod turns;

use std::time::Duration;

/// Returns how many bytes pass in `time` at the given rate.
pub(crate) fn bytes_in(time: Duration, bytes_per_second: u64) -> u64 {
    let bytes = time.as_micros() * u128::from(bytes_per_second) / 1_000_000;
    u64::try_from(bytes).unwrap_or(u64::MAX)
}

/// Rounds `value` towards zero, and clamps it to the range of a `u64`.
#[expect(
    clippy::cast_possible_truncation,
    clippy::cast_sign_loss,
    reason = "it saturates"
)]
pub(crate) fn saturating_u64(value: f64) -> u64 {
    value as u64
}
