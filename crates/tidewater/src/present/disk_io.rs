//! The limits on a disk's I/O, and the statistics of it.

use tidewater_api::units::{show_rate, show_seconds, show_size};
use tidewater_api::{DiskStats, LATENCY_BOUNDS_MICROS, RequestStats};
use tidewater_ownership::IoLimits;

use super::layout::{cells, fields, or_dash, table};
use crate::output::ForPeople;

/// Describes the limits, if there are any.
pub(super) fn limits(limits: IoLimits) -> Option<String> {
    let iops = limits.iops.map(|count| format!("{count} IOPS"));
    let rate = limits.bytes_per_second.map(|rate| show_rate(rate.get()));
    let each = Vec::from_iter(iops.into_iter().chain(rate));
    (!each.is_empty()).then(|| each.join(", "))
}

impl ForPeople for DiskStats {
    fn for_people(&self) -> String {
        let seconds = self.io.seconds.max(f64::EPSILON);
        let limited = self.io.limited_seconds;
        let summary = fields([
            ("Disk", Some(format!("{}, on {}", self.disk, self.owner))),
            ("Counted for", Some(show_seconds(seconds))),
            (
                "At its limit",
                (limited > 0.0).then(|| show_seconds(limited)),
            ),
        ]);
        let rows = self.io.by_kind().map(|(kind, stats)| {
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
}

/// Names the bucket that holds the 99th percentile of the latencies, if there are any.
fn p99(stats: &RequestStats) -> Option<String> {
    let mut counted = 0;
    let bucket = stats.latency_buckets.iter().position(|count| {
        counted += count;
        counted > 0 && counted >= stats.count - stats.count / 100
    })?;
    let [.., longest] = LATENCY_BOUNDS_MICROS;
    Some(match LATENCY_BOUNDS_MICROS.get(bucket) {
        Some(micros) => format!("< {} ms", *micros as f64 / 1e3),
        None => format!("> {} ms", longest / 1000),
    })
}
