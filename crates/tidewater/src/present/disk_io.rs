//! The limits on a disk's I/O, and the statistics of it.

use tidewater_api::units::{show_rate, show_seconds, show_size};
use tidewater_api::{
    DiskLoad, DiskStats, FINE_BOUNDS_MICROS, IoStats, LATENCY_BOUNDS_MICROS, RequestStats,
};
use tidewater_ownership::IoLimits;

use super::layout::{cells, fields, joined, or_dash, table};
use super::slowness::{causes, iops, latency};
use crate::output::ForPeople;

/// A cause with a smaller share of the time is not listed.
const SHARE_MIN: f64 = 0.01;

/// Describes the limits, if there are any.
pub(super) fn limits(limits: IoLimits) -> Option<String> {
    let iops = limits.iops.map(|count| format!("{count} IOPS"));
    let rate = limits.bytes_per_second.map(|rate| show_rate(rate.get()));
    let each = Vec::from_iter(iops.into_iter().chain(rate));
    (!each.is_empty()).then(|| each.join(", "))
}

impl ForPeople for DiskStats {
    fn for_people(&self) -> String {
        let recent = self.recent.as_ref();
        let unheard = recent.filter(|it| !it.unheard.is_empty());
        let mut parts = vec![fields([
            ("Disk", Some(format!("{}, on {}", self.disk, self.owner))),
            ("Guests now", recent.map(pace)),
            (
                "They wait for",
                recent.and_then(|it| causes(&it.causes, SHARE_MIN)),
            ),
            ("No figures from", unheard.map(|it| joined(&it.unheard))),
        ])];
        // A guest on the owner's host sees what the owner does.
        for guest in self.guests.iter().filter(|it| it.host != self.owner) {
            let place = format!("{}, where a guest is", guest.host);
            parts.push(match &guest.io {
                Some(io) => counters(place, io, None),
                None => format!("{place}, has not sent its counters."),
            });
        }
        let waited = causes(&self.io.waited_seconds, SHARE_MIN);
        parts.push(counters(
            format!("{}, the owner", self.owner),
            &self.io,
            waited,
        ));
        parts.join("\n\n")
    }
}

fn pace(load: &DiskLoad) -> String {
    match load.mean_seconds.zip(load.longest_seconds) {
        Some((mean, longest)) => format!(
            "{:.0} IOPS, {} on average, {} at most",
            iops(load),
            latency(mean),
            latency(longest)
        ),
        None if load.unheard.is_empty() => "idle".to_owned(),
        None => "not known".to_owned(),
    }
}

fn counters(place: String, io: &IoStats, waited: Option<String>) -> String {
    let (seconds, limited) = (io.seconds.max(f64::EPSILON), io.limited_seconds);
    let waiting = io.waiting.zip(io.oldest_seconds);
    let summary = fields([
        ("Measured on", Some(place)),
        ("Counted for", Some(show_seconds(seconds))),
        ("Time there", waited),
        (
            "At its limit",
            (limited > 0.0).then(|| show_seconds(limited)),
        ),
        (
            "Still waiting",
            waiting.map(|(count, age)| format!("{count}, the oldest for {}", latency(age))),
        ),
    ]);
    let rows = io.by_kind().map(|(kind, stats)| {
        let mean = (stats.count > 0).then(|| stats.seconds / stats.count as f64);
        cells![
            kind,
            stats.count,
            show_size(stats.bytes),
            format!("{:.0}", stats.count as f64 / seconds),
            format!("{:.1}", stats.bytes as f64 / seconds / 1e6),
            or_dash(mean.map(|mean| format!("{:.2} ms", mean * 1e3))),
            or_dash(p99(stats)),
            stats.errors
        ]
    });
    let headings = [
        "KIND", "COUNT", "DATA", "IOPS", "MB/S", "MEAN", "P99", "ERRORS",
    ];
    format!("{summary}\n\n{}", table(&headings, rows.into_iter()))
}

/// Names the bucket that holds the 99th percentile of the latencies, if there are any.
fn p99(stats: &RequestStats) -> Option<String> {
    let mut counted = 0;
    let (buckets, bounds): (&[u64], &[u64]) = match stats.fine_buckets.is_empty() {
        true => (&stats.latency_buckets, &LATENCY_BOUNDS_MICROS),
        false => (&stats.fine_buckets, &FINE_BOUNDS_MICROS),
    };
    let bucket = buckets.iter().position(|count| {
        counted += count;
        counted > 0 && counted >= stats.count - stats.count / 100
    })?;
    Some(match bounds.get(bucket) {
        Some(micros) => format!("< {} ms", *micros as f64 / 1e3),
        None => format!("> {} ms", bounds.last()? / 1000),
    })
}
