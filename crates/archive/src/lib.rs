//! Backs disks up to object storage, and restores them into any cluster.
//!
//! This crate is only a client of the backups' API and their NBD exports. Blocks never pass through a controller, and
//! no hypervisor holds the bucket's keys.
//!
//! Every *point* restores by itself. It names a *map* for each GiB of its disks, and a map says which *chunk* holds each
//! range. Those objects never change. For example, Tuesday's backup finds that 64 KiB have changed. It stores one small
//! chunk and one new map, and its point names Monday's maps for the rest.
//!
//! `lab/formats/archive.md` describes the objects, and `journal/archive.md` gives the reasons.

mod bucket;
mod catalog;
mod header;
mod key;
mod map;
mod namesakes;
mod point;
mod prune;
mod push;
mod restore;
mod retention;
mod runs;
mod serve;
mod silence;
mod store;
#[cfg(test)]
mod tests;
mod turn;
mod verify;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use tidewater_api::{ArchiveId, Client};
use tidewater_transport::Security;
use tokio::sync::Semaphore;

use self::bucket::Bucket;
pub use self::catalog::ListedPoint;
pub use self::prune::Pruned;
pub use self::push::Pushed;
pub use self::restore::Restore;
pub use self::verify::Verified;

/// How many chunks a process has in memory at once. Each takes up to 12 MiB while it is packed.
const CHUNKS_IN_FLIGHT: usize = 16;
/// How many small objects are asked for at once. It is a judgement.
const REQUESTS_IN_FLIGHT: usize = 8;

/// The backups under one URL.
#[derive(Clone, Debug)]
pub struct Archive {
    bucket: Arc<Bucket>,
    id: ArchiveId,
    chunks: Arc<Semaphore>,
}

/// The cluster that is backed up, or restored into.
#[derive(Clone, Debug)]
pub struct Cluster {
    /// Reaches its controllers.
    pub client: Client,
    /// Reaches its agents' exports.
    pub security: Security,
}

/// How far a command has got, in bytes of disks' data.
#[derive(Debug, Default)]
pub struct Progress {
    done: AtomicU64,
    total: AtomicU64,
}

impl Progress {
    /// Returns what has been done, and what is known to be left.
    pub fn done_and_left(&self) -> (u64, u64) {
        let done = self.done.load(Ordering::Relaxed);
        (
            done,
            (self.total.load(Ordering::Relaxed)).saturating_sub(done),
        )
    }

    fn expect(&self, bytes: u64) {
        self.total.fetch_add(bytes, Ordering::Relaxed);
    }

    fn advance(&self, bytes: u64) {
        self.done.fetch_add(bytes, Ordering::Relaxed);
    }
}

impl Archive {
    fn new(bucket: Bucket, id: ArchiveId) -> Self {
        Self {
            bucket: bucket.into(),
            id,
            chunks: Semaphore::new(CHUNKS_IN_FLIGHT).into(),
        }
    }

    /// The name by which a cluster knows this archive.
    pub fn id(&self) -> ArchiveId {
        self.id
    }
}
