//! Counts the requests that guests make of one copy, and how long they take.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use tidewater_api::{IoStats, LATENCY_BOUNDS_MICROS, RequestStats};
use tidewater_device::{Error, Reply, Request};

/// The counters of one copy, from when it was opened. Any thread may add to them.
#[derive(Debug)]
pub(super) struct IoCounters {
    run: u32,
    started: Instant,
    reads: RequestCounters,
    writes: RequestCounters,
    flushes: RequestCounters,
}

/// The counters of one kind of request.
#[derive(Debug, Default)]
pub(super) struct RequestCounters {
    bytes: AtomicU64,
    nanos: AtomicU64,
    latency_buckets: [AtomicU64; LATENCY_BOUNDS_MICROS.len() + 1],
    errors: AtomicU64,
}

impl IoCounters {
    pub(super) fn new() -> Self {
        Self {
            run: fastrand::u32(..),
            started: Instant::now(),
            reads: RequestCounters::default(),
            writes: RequestCounters::default(),
            flushes: RequestCounters::default(),
        }
    }

    /// Returns the counters for requests of this kind, if it has any.
    pub(super) fn of(&self, request: &Request) -> Option<&RequestCounters> {
        match request {
            Request::Read { .. } => Some(&self.reads),
            Request::Write { .. } | Request::Zero { .. } => Some(&self.writes),
            Request::Flush => Some(&self.flushes),
            Request::Extents { .. } => None,
        }
    }

    /// Reads the counters. `limited` is for how long the disk's limits have made requests wait.
    pub(super) fn sample(&self, limited: Duration) -> IoStats {
        IoStats {
            run: self.run,
            seconds: self.started.elapsed().as_secs_f64(),
            reads: self.reads.sample(),
            writes: self.writes.sample(),
            flushes: self.flushes.sample(),
            limited_seconds: limited.as_secs_f64(),
        }
    }
}

impl RequestCounters {
    /// Counts a request of `bytes` that has ended. One that was refused is not counted, because it
    /// goes on to the next owner or comes from a guest that has no right to the disk.
    pub(super) fn count(&self, bytes: u64, latency: Duration, reply: &Result<Reply, Error>) {
        match reply {
            Ok(_) => {
                let nanos = u64::try_from(latency.as_nanos()).unwrap_or(u64::MAX);
                let bucket = LATENCY_BOUNDS_MICROS.partition_point(|bound| bound * 1000 < nanos);
                self.latency_buckets[bucket].fetch_add(1, Relaxed);
                self.nanos.fetch_add(nanos, Relaxed);
                self.bytes.fetch_add(bytes, Relaxed);
            }
            Err(Error::Io(_) | Error::NoSpace) => {
                self.errors.fetch_add(1, Relaxed);
            }
            Err(_) => {}
        }
    }

    fn sample(&self) -> RequestStats {
        let latency_buckets = self.latency_buckets.each_ref().map(|it| it.load(Relaxed));
        RequestStats {
            count: latency_buckets.iter().sum(),
            bytes: self.bytes.load(Relaxed),
            seconds: Duration::from_nanos(self.nanos.load(Relaxed)).as_secs_f64(),
            latency_buckets,
            errors: self.errors.load(Relaxed),
        }
    }
}
