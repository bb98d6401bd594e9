//! Checks when a guest's connection must go on working, and when it must not.

use crate::{
    Claim, Record, Verdict,
    record::{Connection, Span},
};

/// A host cannot count a guest that has only just connected, so a guest must be this old to make it unsafe.
const COUNTED_GUEST_SECONDS: f64 = 3.0;

/// Checks that a `follow/` connection failed only for a documented reason: a power cut, a promotion, or the
/// crash of its own agent. That must have come after the last recovery that preceded the connection.
pub(super) fn check_errors(record: &Record, verdict: &mut Verdict) {
    let is_fenced = |uri| record.fences.iter().any(|(_, fenced)| fenced == uri);
    for connection in record
        .connections
        .iter()
        .filter(|it| !it.is_own_copy && !is_fenced(&it.uri))
    {
        let Some(first) = connection.requests.first() else {
            continue;
        };
        let calm = record.last_recovery(first.span.start);
        let kills = record
            .kills
            .iter()
            .filter(|(_, node)| *node == connection.host);
        let mut causes = (kills.map(|(span, _)| *span))
            .chain(record.power_cuts.iter().copied())
            .chain(record.promotions());
        let is_explained = connection.failure.is_none_or(|(failed, _)| {
            causes.any(|Span { start, end }| start < failed && end > calm)
        });
        verdict.test(Claim::GuestsOnlyPause, is_explained, || {
            format!(
                "{} on {} failed: {:?}",
                connection.uri, connection.host, connection.failure
            )
        });
    }
}

pub(super) fn check_fences(record: &Record, verdict: &mut Verdict) {
    for (fenced, uri) in &record.fences {
        let connections = record.connections.iter().filter(|it| it.uri == *uri);
        let late = (connections.flat_map(Connection::acknowledged_writes))
            .find(|it| it.span.start > *fenced);
        verdict.test(Claim::FencedGuestCannotWrite, late.is_none(), || {
            format!("{uri} was fenced at {fenced:.3}, and took {late:?}")
        });
    }
}

/// Checks that no guest had been writing through a host when it was called safe, and went on doing so.
pub(super) fn check_safe_hosts(record: &Record, verdict: &mut Verdict) {
    for (time, host) in &record.safe_hosts {
        let mut connections = record.connections.iter().filter(|it| it.host == *host);
        let guest = connections.find(|connection| {
            let answered = || connection.acknowledged_writes().map(|write| write.span.end);
            answered().any(|end| end < time - COUNTED_GUEST_SECONDS)
                && answered().any(|end| end > *time)
        });
        verdict.test(Claim::SafeHostCanBePoweredOff, guest.is_none(), || {
            format!("{:?} was in use at {time:.3}", guest.map(|it| &it.uri))
        });
    }
}
