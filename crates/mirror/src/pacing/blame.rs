//! Names the link that a sender waits for.

use std::sync::Arc;
use std::time::Instant;

use tidewater_waits::Cause;

use crate::pacing::token_bucket::{Class, PriorityTokenBucket};

/// Returns which of `links` holds `class` back longest, or else is the slowest. The host's uplink comes first among
/// them, and the only other is the host's share of its rack's cap.
pub fn tightest_link(links: &[Arc<PriorityTokenBucket>], class: Class, now: Instant) -> Cause {
    let tightness = |at: &usize| {
        let link = &links[*at];
        let rate = link.rate().filter(|_| !link.is_estimated());
        (
            link.delay(class, now),
            std::cmp::Reverse(rate.unwrap_or(u64::MAX)),
        )
    };
    match (0..links.len()).rev().max_by_key(tightness) {
        Some(1..) => Cause::RackCap,
        _ => Cause::Uplink,
    }
}
