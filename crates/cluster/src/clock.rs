//! The wall clock. It gives the times that people see, and decides when retention ends. No promise
//! rests on it, and timeouts use the monotonic clock.

use jiff::{SignedDuration, Timestamp};
use tidewater_ownership::UnixSeconds;

/// The present time, in the form that disk records store.
pub fn unix_seconds() -> UnixSeconds {
    Timestamp::now().as_second().unsigned_abs()
}

/// Converts a stored time. A value that is out of range becomes the latest possible time.
pub fn from_unix_seconds(seconds: UnixSeconds) -> Timestamp {
    from_unix_millis(seconds.saturating_mul(1000))
}

/// Converts a reported time. A value that is out of range becomes the latest possible time.
pub fn from_unix_millis(millis: u64) -> Timestamp {
    let millis = i64::try_from(millis).unwrap_or(i64::MAX);
    Timestamp::from_millisecond(millis).unwrap_or(Timestamp::MAX)
}

/// The time since `moment`, or zero if the clock has been set back to before it.
pub fn age(moment: Timestamp) -> SignedDuration {
    Timestamp::now()
        .duration_since(moment)
        .max(SignedDuration::ZERO)
}
