//! Limits how fast streams send, so that they share links and devices with guests.
//!
//! [`token_bucket`] divides a network link among classes of traffic, and [`bandwidth`] estimates
//! the rate of a link for which none was configured. [`device_throttle`] slows bulk copy while
//! guests wait for the same device. Nothing here does I/O or reads a clock.
//!
//! `docs/pacing.md` relates these to the mechanisms that slow a guest.

pub(crate) mod bandwidth;
pub(crate) mod device_throttle;
pub(crate) mod token_bucket;
