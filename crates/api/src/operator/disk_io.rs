//! The limits on a disk's I/O, and the statistics of it.

use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};
use tidewater_ownership::{DiskName, HostName, IoLimits};
use utoipa::ToSchema;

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
}

/// The counters of one kind of request. A request's latency runs from its arrival at the owner to its
/// reply. It includes any wait for a limit, a handoff or a sync standby, but not a trip from another host.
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
            errors: self.errors.saturating_sub(earlier.errors),
        }
    }
}
