//! Serves Prometheus metrics at the address of `--metrics`.
//!
//! Each scrape is rendered from a fresh report, so the metrics cost nothing between scrapes.

mod waits;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use hyper::body::Incoming;
use hyper::{Request, Response, StatusCode, header};
use hyper_util::rt::TokioIo;
use tidewater_api::agent::{CopyState, MoveReport, Registration, Report};
use tidewater_api::drives::DriveReport;
use tidewater_api::metrics::{CONTENT_TYPE, Histogram, Scrape, count};
use tidewater_api::{LATENCY_BOUNDS_MICROS, RequestStats};
use tidewater_ownership::DiskId;
use tidewater_transport::{Connection, HandshakeLimiter, Listener, Role};
use tidewater_volume::Volume;

use crate::control::report::Reporter;
use crate::copy::LocalCopy;
use crate::host::Host;

/// How many scrapes may run at once. This and the next two limits are judgements that bound what a
/// hostile client can cost.
const SCRAPES_MAX: usize = 16;
const SCRAPE_TIMEOUT: Duration = Duration::from_secs(10);
const REQUEST_BYTES_MAX: usize = 16 << 10;

/// Answers scrapes for as long as the agent runs.
pub(crate) async fn serve(listener: Listener, host: Arc<Host>, registration: Registration) {
    let limiter = HandshakeLimiter::new(SCRAPES_MAX, SCRAPE_TIMEOUT);
    loop {
        let connection = listener.accept().await;
        let origin = connection.origin();
        tokio::spawn(limiter.admit(
            origin,
            answer(connection, Arc::clone(&host), registration.clone()),
        ));
    }
}

async fn answer(
    connection: Connection,
    host: Arc<Host>,
    registration: Registration,
) -> io::Result<()> {
    let connection = host.context.security.accept(connection).await?;
    let may_look = connection
        .peer()
        .is_none_or(|peer| matches!(peer.role, Role::Viewer | Role::Maintainer | Role::Operator));
    let respond = |request: Request<Incoming>| {
        let mut response = Response::new(String::new());
        if !may_look {
            *response.status_mut() = StatusCode::FORBIDDEN;
        } else if request.uri().path() != "/metrics" {
            *response.status_mut() = StatusCode::NOT_FOUND;
        } else {
            let report = Reporter::new(Arc::clone(&host), registration.clone()).measure();
            *response.body_mut() = render(&host, &report);
            response.headers_mut().insert(
                header::CONTENT_TYPE,
                header::HeaderValue::from_static(CONTENT_TYPE),
            );
        }
        std::future::ready(Ok::<_, Infallible>(response))
    };
    hyper::server::conn::http1::Builder::new()
        .keep_alive(false)
        .max_buf_size(REQUEST_BYTES_MAX)
        .serve_connection(
            TokioIo::new(connection),
            hyper::service::service_fn(respond),
        )
        .await
        .map_err(io::Error::other)
}

fn render(host: &Host, report: &Report) -> String {
    let mut scrape = Scrape::new("tidewater_agent");
    let is_in_touch = f64::from(host.context.is_in_touch());
    scrape.gauge(
        "controller_reachable",
        "Whether a controller has just taken a report",
        is_in_touch,
    );
    let service = report.health.drives.iter().map(|it| {
        let path = it
            .drive
            .and_then(|id| report.registration.drives.in_use.get(&id));
        let path = path.unwrap_or(&report.registration.data_directory);
        (path.display(), f64::from(it.service_micros.high) / 1e6)
    });
    let help = "How long each drive has lately been busy for each request";
    scrape.family("drive_service_seconds", help, "path", service);
    if let Some(system) = &report.system {
        let kernel = [(&system.kernel, 1.0)];
        scrape.family(
            "kernel_info",
            "The kernel that the host runs",
            "kernel",
            kernel,
        );
        scrape.gauge(
            "boot_time_seconds",
            "When the host booted",
            system.booted_at as f64,
        );
    }
    scrape.gauge(
        "capacity_bytes",
        "The size of the file systems under --data and each usable --drive",
        report.capacity_bytes as f64,
    );
    scrape.gauge(
        "free_bytes",
        "The free space of those file systems",
        report.free_bytes as f64,
    );
    drives(report, &mut scrape);
    copies(report, &mut scrape);
    guests(host, report, &mut scrape);
    mirrors(report, &mut scrape);
    scrape.finish()
}

fn drives(report: &Report, scrape: &mut Scrape) {
    let mut of_drives = |name, help, measure: fn(&DriveReport) -> u64| {
        let drives = report.drives.iter();
        let values = drives.map(|drive| (drive.path.display(), measure(drive) as f64));
        scrape.family(name, help, "path", values);
    };
    of_drives("drive_usable", "Whether a drive takes new copies", |it| {
        it.problem.is_none().into()
    });
    of_drives("drive_capacity_bytes", "The size of a drive", |it| {
        it.capacity_bytes
    });
    of_drives("drive_free_bytes", "The free space of a drive", |it| {
        it.free_bytes
    });
}

fn copies(report: &Report, scrape: &mut Scrape) {
    use CopyState::{Closed, Missing, Quarantined, Replica, Serving, Stale};
    let name = |state: CopyState| format!("{state:?}").to_lowercase();
    let all = [Serving, Closed, Replica, Stale, Quarantined, Missing].map(name);
    let states = count(all, report.copies.iter().map(|copy| name(copy.state)));
    scrape.family("copies", "Copies on this host", "state", states);
    let allocated = report
        .copies
        .iter()
        .map(|copy| (name(copy.state), copy.allocated_bytes as f64));
    scrape.family(
        "copies_allocated_bytes",
        "The space that the images on this host take",
        "state",
        allocated,
    );
}

fn guests(host: &Host, report: &Report, scrape: &mut Scrape) {
    let connections = report
        .guests
        .iter()
        .map(|(disk, count)| (disk, f64::from(*count)));
    scrape.family(
        "guest_connections",
        "Guests' connections to this host",
        "disk",
        connections,
    );
    let forwarded = [("write", host.forwarded_bytes.load(Ordering::Relaxed) as f64)];
    scrape.counters(
        "forwarded_bytes",
        "What guests here sent to owners elsewhere",
        "request",
        forwarded,
    );

    let mut owners = host.copies();
    owners.retain(|copy| copy.has_opened() && !copy.volume.gate().is_refusing());
    let mut of_owners = |name, help, measure: fn(&Volume) -> f64| {
        let values = owners
            .iter()
            .map(|copy| (copy.disk_name(), measure(&copy.volume)));
        scrape.counters(name, help, "disk", values);
    };
    of_owners(
        "disk_writes",
        "Writes and trims that this owner has taken",
        |volume| volume.activity().writes as f64,
    );
    of_owners(
        "disk_written_bytes",
        "The bytes that guests have written to this owner",
        |volume| volume.activity().written_bytes as f64,
    );
    of_owners(
        "disk_throttled_seconds",
        "How long backpressure has delayed the guest's writes",
        |volume| volume.backpressure().held().as_secs_f64(),
    );
    requests(&owners, scrape);
    waits::add(host, &owners, scrape);
}

fn requests(owners: &[Arc<LocalCopy>], scrape: &mut Scrape) {
    let sample = |copy: &Arc<LocalCopy>| (copy.disk_name(), copy.io_stats());
    let samples = BTreeMap::from_iter(owners.iter().map(sample));
    let series = || {
        samples.iter().flat_map(|(disk, io)| {
            let labels = |kind: &str| vec![("disk", disk.to_string()), ("request", kind.into())];
            io.by_kind().map(|(kind, stats)| (labels(kind), stats))
        })
    };
    scrape.histograms(
        "disk_request_seconds",
        "How long this owner took to answer guests' reads, writes and flushes",
        series().map(|(labels, stats)| (labels, latencies(stats))),
    );
    scrape.counters_by(
        "disk_request_bytes",
        "The data that those requests carried",
        series().map(|(labels, stats)| (labels, stats.bytes as f64)),
    );
    scrape.counters_by(
        "disk_request_errors",
        "Guests' requests that failed because the storage did, or was full",
        series().map(|(labels, stats)| (labels, stats.errors as f64)),
    );
    scrape.counters(
        "disk_limited_seconds",
        "How long the disk's limits have kept at least one request waiting",
        "disk",
        (samples.iter()).map(|(disk, io)| (disk, io.limited_seconds)),
    );
}

fn latencies(stats: &RequestStats) -> Histogram {
    let bounds = LATENCY_BOUNDS_MICROS.map(|micros| micros as f64 / 1e6);
    let bounds = bounds.into_iter().chain([f64::INFINITY]);
    Histogram {
        sum: stats.seconds,
        buckets: bounds.zip(stats.latency_buckets).collect(),
    }
}

fn mirrors(report: &Report, scrape: &mut Scrape) {
    let name = |disk: DiskId| {
        report
            .copies
            .iter()
            .find(|copy| copy.disk == disk)
            .map(|copy| &copy.name)
    };
    let of_moves = |measure: fn(&MoveReport) -> u64| {
        report
            .moves
            .iter()
            .filter_map(move |job| Some((name(job.disk)?, measure(job) as f64)))
    };
    scrape.counters(
        "move_sent_bytes",
        "What a move from this host has sent",
        "disk",
        of_moves(|job| job.move_stats.bytes_sent),
    );
    scrape.family(
        "move_remaining_bytes",
        "What a move from this host has left to send",
        "disk",
        of_moves(|job| job.bytes_remaining),
    );
    let unreplicated = report
        .standbys
        .iter()
        .filter_map(|standby| Some((name(standby.disk)?, standby.bytes_remaining as f64)));
    scrape.family(
        "standby_remaining_bytes",
        "The bytes not yet replicated to the standby of a disk here",
        "disk",
        unreplicated,
    );
}
