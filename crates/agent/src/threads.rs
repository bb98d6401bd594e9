//! The pools of threads that run this host's connections. The NBD server has one more of its own.
//! `journal/footprint.md` gives the reasons for the limits.
//!
//! A connection's group stands for the devices of its copy's drive and of its image, so that one which
//! hangs blocks no thread of the disks that do not depend on it.

use tidewater_nbd::HELPERS_MAX;
use tidewater_transport::ThreadPool;
use tidewater_volume::storage::DEPENDENT_JOBS_MAX;

// Every pool that runs guests' requests has the same number of helpers.
const _: () = assert!(HELPERS_MAX > DEPENDENT_JOBS_MAX);

/// The group of the connections that use no drive of this host.
pub(crate) const NO_DRIVE: u64 = 0;

/// Serves hypervisors over vhost-user-blk.
pub(crate) static VHOST: ThreadPool = ThreadPool::new("vhost", 8, HELPERS_MAX);
/// Serves the rings that those threads are too busy for.
pub(crate) static VHOST_HELPER: ThreadPool = ThreadPool::new("vhost-helper", 6, HELPERS_MAX);
/// Serves the guests' requests that other hosts forward.
pub(crate) static FORWARDED: ThreadPool = ThreadPool::new("forwarded", 8, HELPERS_MAX);
/// Sends streams to replicas. A stream that hashes or compresses uses eight helpers.
pub(crate) static SEND: ThreadPool = ThreadPool::new("send", 8, 12);
/// Receives streams from owners. These threads sync standbys' journals themselves, so there are more.
/// A stream that decompresses uses four helpers.
pub(crate) static RECEIVE: ThreadPool = ThreadPool::new("receive", 16, 8);
/// Sends a standby's data to an owner that is being rebuilt from it, a template's to a new disk, and snapshots to replicas.
pub(crate) static LEND: ThreadPool = ThreadPool::new("lend", 8, 8);
/// Copies the first contents of new disks, each with up to eight reads and one write under way. It also receives snapshots.
pub(crate) static FILL: ThreadPool = ThreadPool::new("fill", 4, 12);
/// Reads and sends for the lanes of fast streams. One stream can have all of a drive's threads.
pub(crate) static SEND_LANE: ThreadPool = ThreadPool::new("send-lane", 32, 1);
/// Receives and writes for the lanes of fast streams.
pub(crate) static RECEIVE_LANE: ThreadPool = ThreadPool::new("receive-lane", 32, 1);
