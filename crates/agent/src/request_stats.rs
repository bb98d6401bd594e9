//! Translates between guests' requests, the [`Waits`] that count them, and the API's statistics.

use std::time::Duration;

use tidewater_api::{IoStats, LATENCY_BOUNDS_MICROS, RequestStats};
use tidewater_device::{Error, Reply, Request};
use tidewater_waits::{Kind, Outcome, Requests, Timed, Waits, coarsen};

/// A request whose latency is being measured.
pub(crate) struct Stopwatch<'a> {
    timed: Timed<'a>,
    kind: Option<Kind>,
    bytes: u64,
}

impl<'a> Stopwatch<'a> {
    pub(crate) fn start(waits: &'a Waits, request: &Request) -> Self {
        Self {
            timed: waits.begin(),
            kind: match request {
                Request::Read { .. } => Some(Kind::Read),
                Request::Write { .. } | Request::Zero { .. } => Some(Kind::Write),
                Request::Flush => Some(Kind::Flush),
                Request::Extents { .. } => None,
            },
            bytes: request.data_bytes(),
        }
    }

    /// A request that was refused is not counted, because it goes on to the next owner or comes from a guest that
    /// has no right to the disk.
    pub(crate) fn stop(self, reply: &Result<Reply, Error>) {
        self.timed.end(self.kind.and_then(|kind| match reply {
            Ok(_) => Some(Outcome::Done(kind, self.bytes)),
            Err(Error::Io(_) | Error::NoSpace) => Some(Outcome::Failed(kind)),
            Err(_) => None,
        }));
    }
}

pub(crate) fn seconds(nanos: u128) -> f64 {
    nanos as f64 / 1e9
}

/// Reads the counters. `limited` is for how long the disk's limits have made requests wait.
pub(crate) fn io_stats(waits: &Waits, limited: Duration) -> IoStats {
    let totals = waits.totals();
    let [reads, writes, flushes] = totals.requests.each_ref().map(request_stats);
    IoStats {
        run: totals.run,
        seconds: totals.age.as_secs_f64(),
        reads,
        writes,
        flushes,
        limited_seconds: limited.as_secs_f64(),
        waited_seconds: (totals.waited.causes())
            .map(|(cause, nanos)| (cause, seconds(nanos)))
            .collect(),
        waiting: Some(totals.waiting),
        oldest_seconds: (totals.waiting > 0).then_some(totals.oldest.as_secs_f64()),
    }
}

fn request_stats(requests: &Requests) -> RequestStats {
    let coarse = coarsen(&requests.buckets, &LATENCY_BOUNDS_MICROS);
    RequestStats {
        count: coarse.iter().sum(),
        bytes: requests.bytes,
        seconds: seconds(requests.nanos),
        latency_buckets: std::array::from_fn(|at| coarse[at]),
        fine_buckets: requests.buckets.into(),
        errors: requests.errors,
    }
}
