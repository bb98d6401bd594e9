//! What guests wait for, and what limits moves.

use std::collections::BTreeMap;

use tidewater_api::units::show_rate;
use tidewater_api::{Cause, DiskLoad, SharedBottleneck, Top};

use super::layout::{Row, cells, fields, joined, or_dash, table};
use super::moves::show_left;
use crate::output::ForPeople;

/// Renders a latency to about three digits.
pub(super) fn latency(seconds: f64) -> String {
    match seconds * 1e3 {
        millis if millis < 10.0 => format!("{millis:.2} ms"),
        millis if millis < 1000.0 => format!("{millis:.0} ms"),
        _ => format!("{seconds:.1} s"),
    }
}

/// Lists the causes that have at least `share_min` of all the time, with the largest first.
pub(super) fn causes(times: &BTreeMap<Cause, f64>, share_min: f64) -> Option<String> {
    let whole: f64 = times.values().sum();
    let mut shares = Vec::from_iter(times.iter().map(|(cause, time)| (cause, time / whole)));
    shares.retain(|(_, share)| *share >= share_min);
    shares.sort_by(|one, other| other.1.total_cmp(&one.1));
    let show =
        |(cause, share): &(&Cause, f64)| format!("{cause} {:.0}%", share * 100.0).replace('_', " ");
    (!shares.is_empty()).then(|| Vec::from_iter(shares.iter().map(show)).join(", "))
}

pub(super) fn bottlenecks(all: &[SharedBottleneck]) -> Option<String> {
    (!all.is_empty()).then(|| Vec::from_iter(all.iter().map(ToString::to_string)).join("; "))
}

pub(super) fn iops(load: &DiskLoad) -> f64 {
    load.reads_per_second + load.writes_per_second + load.flushes_per_second
}

impl Row for DiskLoad {
    const HEADINGS: &[&str] = &[
        "DISK",
        "GUEST ON",
        "OWNER",
        "IOPS",
        "MB/S",
        "MEAN",
        "LONGEST",
        "WAITS FOR",
    ];
    const MINOR: &[&str] = &["MB/S", "LONGEST", "GUEST ON"];
    const WHEN_NONE: &str = "No guest is known to have made a request.";

    fn cells(&self) -> Vec<String> {
        cells![
            self.disk,
            joined(&self.guest_hosts),
            self.owner,
            format!("{:.0}", iops(self)),
            format!("{:.1}", self.bytes_per_second as f64 / 1e6),
            or_dash(self.mean_seconds.map(latency)),
            or_dash(self.longest_seconds.map(latency)),
            or_dash(causes(&self.causes, 0.1))
        ]
    }
}

impl ForPeople for Top {
    fn for_people(&self) -> String {
        let (requests, rate) = (self.requests_per_second, show_rate(self.bytes_per_second));
        let unheard = self.unheard_hosts;
        let summary = fields([
            (
                "Busy disks",
                Some(format!(
                    "{}, with {requests:.0} IOPS and {rate}",
                    self.busy_disks
                )),
            ),
            (
                "Not counted",
                (unheard > 0)
                    .then(|| format!("{unheard} of the hosts, for lack of recent figures")),
            ),
            ("Moves", Some(self.active_moves.to_string())),
            ("Limited by", bottlenecks(&self.limited_by)),
        ]);
        let mut parts = vec![summary, self.disks.for_people()];
        if !self.moves.is_empty() {
            let rows = self.moves.iter().map(|job| {
                cells![
                    job.disk,
                    job.from,
                    job.to,
                    show_rate(job.copy_bytes_per_second),
                    show_left(job.bytes_remaining, job.is_unheard),
                    (job.limited_by.as_ref().map(ToString::to_string)).unwrap_or_else(|| format!(
                        "({})",
                        job.waiting.clone().unwrap_or(job.state.to_string())
                    ))
                ]
            });
            parts.push(table(
                &["MOVING", "FROM", "TO", "RATE", "LEFT", "LIMITED BY"],
                rows,
            ));
        }
        parts.join("\n\n")
    }
}
