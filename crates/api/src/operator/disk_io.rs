//! The limits on a disk's I/O, and the statistics of it.

use std::collections::BTreeMap;
use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};
use tidewater_ownership::{DiskName, HostName, IoLimits};
pub use tidewater_waits::FINE_BOUNDS_MICROS;
use utoipa::ToSchema;

use super::slowness::{Cause, DiskLoad};

/// The upper bounds of the buckets in [`RequestStats::latency_buckets`], in microseconds. They are
/// few, because Prometheus stores a series for each bucket, kind of request and disk.
pub const LATENCY_BOUNDS_MICROS: [u64; 5] = [100, 1_000, 10_000, 100_000, 1_000_000];

/// A request to change a disk's limits. A limit that is left out stays as it is, and 0 removes one.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LimitDisk {
    /// The most reads, writes and trims in a second.
    pub iops: Option<u64>,
    /// The most bytes that are read or written in a second.
    pub bytes_per_second: Option<u64>,
}

impl LimitDisk {
    /// Returns what this request makes of the limits `before`.
    pub fn applied_to(self, before: IoLimits) -> IoLimits {
        IoLimits {
            iops: self.iops.map_or(before.iops, NonZeroU64::new),
            bytes_per_second: (self.bytes_per_second)
                .map_or(before.bytes_per_second, NonZeroU64::new),
        }
    }
}

/// What guests have asked of a disk's present owner.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DiskStats {
    /// The disk's name.
    #[schema(value_type = String)]
    pub disk: DiskName,
    /// The host that has counted the requests.
    #[schema(value_type = String)]
    pub owner: HostName,
    /// The counters.
    #[serde(flatten)]
    pub io: IoStats,
    /// The same requests as the hosts of the present guests have measured them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub guests: Vec<GuestStats>,
    /// What the guests have lately waited for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recent: Option<DiskLoad>,
}

/// What the guests on one host have asked of a disk.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct GuestStats {
    /// The guests' host.
    #[schema(value_type = String)]
    pub host: HostName,
    /// The counters, unless the host has not answered. They go on when the disk moves, and their latencies include
    /// the trip to the owner.
    pub io: Option<IoStats>,
}

impl DiskStats {
    /// Leaves only what was counted after the `earlier` sample.
    pub fn subtract(&mut self, earlier: &Self) {
        self.io = self.io.since(&earlier.io);
        for guest in &mut self.guests {
            if let Some(before) = earlier.guests.iter().find(|it| it.host == guest.host) {
                let both = guest.io.as_ref().zip(before.io.as_ref());
                guest.io = both.map(|(now, before)| now.since(before));
            }
        }
    }
}

/// The counters of one copy of a disk. They start at zero when its agent opens the copy, and so after
/// a move or a restart.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct IoStats {
    /// A number that changes whenever the counters start again. Two samples can be subtracted only
    /// if they have the same.
    pub run: u32,
    /// For how long the counters have been running.
    pub seconds: f64,
    /// The reads.
    pub reads: RequestStats,
    /// The writes, with trims and writes of zeroes, which count as no bytes.
    pub writes: RequestStats,
    /// The flushes.
    pub flushes: RequestStats,
    /// For how long at least one request was waiting because of the disk's limits.
    pub limited_seconds: f64,
    /// How long requests have waited on this host for each cause, including those that still wait.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schema(value_type = BTreeMap<String, f64>)]
    pub waited_seconds: BTreeMap<Cause, f64>,
    /// How many requests are waiting now. An agent of version 9 does not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub waiting: Option<u64>,
    /// The age of the oldest of those.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub oldest_seconds: Option<f64>,
}

/// The counters of one kind of request. A request's latency runs from its arrival at the host that counts it
/// to its reply. It includes any wait for a limit, a handoff or a sync standby.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RequestStats {
    /// How many requests have succeeded. The other figures are about these, except `errors`.
    pub count: u64,
    /// The data that they carried.
    pub bytes: u64,
    /// The sum of their latencies.
    pub seconds: f64,
    /// How many took up to 0.1 ms, 1 ms, 10 ms, 100 ms and 1 s, and how many took longer. Each is in
    /// only one bucket.
    pub latency_buckets: [u64; 6],
    /// The same in 43 buckets, of up to 10, 15, 20, 30, 50, 70, 100, 150 µs and so on to 70 s, and longer. An agent of
    /// version 9 has none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub fine_buckets: Vec<u64>,
    /// How many requests have failed because the storage did, or was full.
    pub errors: u64,
}

impl IoStats {
    /// Returns the counters of each kind of request, with the name of that kind.
    pub fn by_kind(&self) -> [(&'static str, &RequestStats); 3] {
        [
            ("read", &self.reads),
            ("write", &self.writes),
            ("flush", &self.flushes),
        ]
    }

    /// Returns what was counted after the `earlier` sample. If the counters have started again since
    /// then, that is all of them.
    #[must_use]
    pub fn since(&self, earlier: &Self) -> Self {
        if self.run != earlier.run {
            return self.clone();
        }
        Self {
            run: self.run,
            seconds: self.seconds - earlier.seconds,
            reads: self.reads.since(&earlier.reads),
            writes: self.writes.since(&earlier.writes),
            flushes: self.flushes.since(&earlier.flushes),
            limited_seconds: self.limited_seconds - earlier.limited_seconds,
            waited_seconds: (self.waited_seconds.iter())
                .map(|(cause, now)| {
                    (
                        *cause,
                        now - earlier.waited_seconds.get(cause).unwrap_or(&0.0),
                    )
                })
                .collect(),
            ..*self
        }
    }
}

impl RequestStats {
    fn since(&self, earlier: &Self) -> Self {
        let bucket =
            |at: usize| self.latency_buckets[at].saturating_sub(earlier.latency_buckets[at]);
        Self {
            count: self.count.saturating_sub(earlier.count),
            bytes: self.bytes.saturating_sub(earlier.bytes),
            seconds: self.seconds - earlier.seconds,
            latency_buckets: std::array::from_fn(bucket),
            fine_buckets: (self.fine_buckets.iter().zip(&earlier.fine_buckets))
                .map(|(now, before)| now.saturating_sub(*before))
                .collect(),
            errors: self.errors.saturating_sub(earlier.errors),
        }
    }
}
