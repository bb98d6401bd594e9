//! The metrics of what guests wait for. Only the host as a whole has a fine histogram, because Prometheus would
//! otherwise store 72 more series for each disk.

use std::sync::Arc;

use tidewater_api::metrics::{Histogram, Scrape};
use tidewater_waits::{FINE_BOUNDS_MICROS, Requests, Totals, coarsen};

use crate::copy::LocalCopy;
use crate::host::Host;
use crate::request_stats::seconds;

pub(super) fn add(host: &Host, owners: &[Arc<LocalCopy>], scrape: &mut Scrape) {
    let guest_waits = &host.context.guest_waits;
    let sums = ["read", "write", "flush"]
        .into_iter()
        .zip(guest_waits.sums());
    scrape.histograms(
        "guest_request_seconds",
        "How long the guests on this host waited for their reads, writes and flushes",
        sums.map(|(kind, requests)| (vec![("request", kind.into())], latencies(&requests))),
    );

    let guests = guest_waits.all().into_values();
    let guests = Vec::from_iter(guests.map(|it| (it.name, it.waits.totals())));
    let of_guests = |measure: fn(&Totals) -> f64| {
        let used = guests.iter().filter(|(_, totals)| totals.waited.nanos > 0);
        used.map(move |(disk, totals)| (disk, measure(totals)))
    };
    scrape.counters(
        "guest_requests",
        "The requests of guests on this host that have succeeded",
        "disk",
        of_guests(|it| it.requests.iter().flat_map(|it| it.buckets).sum::<u64>() as f64),
    );
    scrape.counters(
        "guest_wait_seconds",
        "How long their requests have waited in all, including those that still wait",
        "disk",
        of_guests(|it| seconds(it.waited.nanos)),
    );
    scrape.family(
        "guest_oldest_request_seconds",
        "The age of their oldest request that still waits",
        "disk",
        of_guests(|it| it.oldest.as_secs_f64()),
    );

    let owners = (owners.iter()).map(|copy| (copy.disk_name(), copy.volume.waits.totals()));
    let causes = owners.chain(guests).flat_map(|(disk, totals)| {
        totals.waited.causes().map(move |(cause, nanos)| {
            let labels = vec![("disk", disk.to_string()), ("cause", cause.to_string())];
            (labels, seconds(nanos))
        })
    });
    scrape.counters_by(
        "disk_wait_seconds",
        "How long any guest's requests have waited on this host",
        causes,
    );
}

/// Every other bound makes 1, 2 and 5 times each power of ten.
fn latencies(requests: &Requests) -> Histogram {
    let bounds = Vec::from_iter(FINE_BOUNDS_MICROS.into_iter().step_by(2));
    let in_seconds = bounds.iter().map(|micros| *micros as f64 / 1e6);
    Histogram {
        sum: seconds(requests.nanos),
        buckets: (in_seconds.chain([f64::INFINITY]))
            .zip(coarsen(&requests.buckets, &bounds))
            .collect(),
    }
}
