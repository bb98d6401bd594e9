//! Lets the first-ranked bulk copy have a drive to itself, as the token bucket does for a link.
//!
//! Copies that share a bottleneck equally all end late, and all of their guests' writes must be
//! mirrored until then. So a copy that could go faster, but for a drive, says so here, and the copies
//! ranked after it keep off that drive. `journal/device.md` has the measurements.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_ownership::HostName;

/// A copy must renew its claim within this time, and can do so only while it makes progress. The
/// value is a judgement, and is less than the time for which a stream has frames in flight.
const CLAIM_TIME: Duration = Duration::from_millis(15);

/// The drive that a copy keeps busy.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Bottleneck {
    /// This host's drive, which all of its copies read from.
    Source,
    /// The drive of the host that the copy goes to.
    Destination(HostName),
}

/// The claims of the bulk copies that leave one host.
#[derive(Debug, Default)]
pub(crate) struct Precedence(Mutex<Vec<Claim>>);

#[derive(Debug)]
struct Claim {
    rank: u64,
    bottleneck: Bottleneck,
    until: Instant,
}

impl Precedence {
    /// Records that a copy of this `rank` had as much work for `bottleneck` as it may have, and made
    /// progress at `progressed_at`.
    pub(crate) fn claim(&self, rank: u64, bottleneck: Bottleneck, progressed_at: Instant) {
        let mut claims = self.0.lock();
        claims.retain(|claim| {
            claim.until > progressed_at && (claim.rank, &claim.bottleneck) != (rank, &bottleneck)
        });
        claims.push(Claim {
            rank,
            bottleneck,
            until: progressed_at + CLAIM_TIME,
        });
    }

    /// Returns how long a copy of this `rank` to the host `to` must wait before it asks again.
    pub(crate) fn delay(&self, rank: u64, to: Option<&HostName>, now: Instant) -> Duration {
        let is_in_the_way = |claim: &&Claim| match &claim.bottleneck {
            _ if claim.rank >= rank => false,
            Bottleneck::Source => true,
            Bottleneck::Destination(host) => Some(host) == to,
        };
        let claims = self.0.lock();
        let until = claims
            .iter()
            .filter(is_in_the_way)
            .map(|claim| claim.until)
            .max();
        until.map_or(Duration::ZERO, |until| until.saturating_duration_since(now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_claim_holds_back_only_later_copies_that_need_the_same_drive_and_soon_lapses() {
        let [birch, cedar]: [HostName; 2] = ["birch", "cedar"].map(|name| name.parse().unwrap());
        let precedence = Precedence::default();
        let now = Instant::now();
        let waits = |rank, to, at| !precedence.delay(rank, Some(to), at).is_zero();
        precedence.claim(5, Bottleneck::Destination(birch.clone()), now);
        assert!(waits(6, &birch, now) && !waits(6, &cedar, now) && !waits(5, &birch, now));
        precedence.claim(5, Bottleneck::Source, now);
        assert!(waits(6, &cedar, now) && !waits(4, &cedar, now));
        assert!(!waits(6, &birch, now + CLAIM_TIME));
    }
}
