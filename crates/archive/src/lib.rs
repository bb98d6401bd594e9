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
mod key;
mod map;
mod point;
mod prune;
mod push;
mod restore;
mod runs;
mod serve;
mod turn;
mod verify;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tidewater_api::{ArchiveId, Client};
use tidewater_transport::Security;
use tokio::sync::Semaphore;

use self::bucket::Bucket;
pub use self::catalog::ListedPoint;
use self::key::Key;
pub use self::prune::Pruned;
pub use self::push::Pushed;
pub use self::restore::Restore;
pub use self::verify::Verified;

/// The newest format that this build reads, and the one that it writes.
const FORMAT: u32 = 1;
/// The object that makes a prefix an archive.
const HEADER: &str = "archive";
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

#[derive(Serialize, Deserialize)]
struct Header {
    format: u32,
    id: ArchiveId,
}

impl Archive {
    /// Makes an archive at `url`, and a key in `key_file` if that is missing. An archive that the key opens is left as it is.
    pub async fn init(url: &str, key_file: &Path) -> Result<Self> {
        let store = bucket::store_at(url, true)?;
        if bucket::is_empty(&*store).await? {
            let bucket = Bucket::new(store, url, Key::read_or_make(key_file)?);
            let (format, id) = (FORMAT, ArchiveId(fastrand::u32(..)));
            (bucket.put(HEADER, serde_json::to_vec(&Header { format, id })?)).await?;
        }
        (Self::open(url, key_file).await).with_context(|| format!("{url} is not empty"))
    }

    /// Opens the archive at `url`.
    pub async fn open(url: &str, key_file: &Path) -> Result<Self> {
        let bucket = Bucket::new(bucket::store_at(url, false)?, url, Key::read(key_file)?);
        let Some(header) = bucket.get_if_any(HEADER).await? else {
            bail!(
                "{} is missing. If this is a new archive, make it with `tidewater archive init`",
                bucket.url_of(HEADER)
            );
        };
        let Header { format, id } = serde_json::from_slice(&header)?;
        ensure!(
            format <= FORMAT,
            "{url} has format {format}, which needs a later release"
        );
        Ok(Self {
            bucket: bucket.into(),
            id,
            chunks: Semaphore::new(CHUNKS_IN_FLIGHT).into(),
        })
    }

    /// The name by which a cluster knows this archive.
    pub fn id(&self) -> ArchiveId {
        self.id
    }
}
