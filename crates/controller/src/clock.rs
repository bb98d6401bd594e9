//! The wall clock, which is for people and for retention. No promise rests on it.

use jiff::{SignedDuration, Timestamp};
use tidewater_ownership::UnixSeconds;

pub(crate) fn unix_seconds() -> UnixSeconds {
    Timestamp::now().as_second().unsigned_abs()
}

pub(crate) fn from_unix_seconds(seconds: UnixSeconds) -> Timestamp {
    from_unix_millis(seconds.saturating_mul(1000))
}

pub(crate) fn from_unix_millis(millis: u64) -> Timestamp {
    let millis = i64::try_from(millis).unwrap_or(i64::MAX);
    Timestamp::from_millisecond(millis).unwrap_or(Timestamp::MAX)
}

pub(crate) fn age(moment: Timestamp) -> SignedDuration {
    Timestamp::now()
        .duration_since(moment)
        .max(SignedDuration::ZERO)
}
