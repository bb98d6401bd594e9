//! The inflight region, in which a server leaves the guest's write session for the next server.
//!
//! The region is shared memory that the vhost-user protocol provides. The hypervisor keeps it
//! across reconnections, never reads it, and replaces it when the guest resets the device. The
//! guest cannot reach it, and it does not migrate. A server may die between any two stores, so
//! every store must leave the region valid. The layout, in 64-bit words, is:
//!
//! ```text
//! 0      the state: NEW, BOUND or WRITES_LOST
//! 1, 2   the write session's id, which is valid in state BOUND
//! ```

use std::fs::File;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};
use vm_memory::{MmapRegion, VolatileMemory};

use crate::disk::WriteSessionId;
use crate::faults::{FaultGuard, contains};
use crate::memory;

/// The size of the region, which is three words.
pub(crate) const REGION_BYTES: u64 = 3 * 8;

/// The values of the state word. A new layout must use new values, because a server treats any
/// value that it does not know as `WRITES_LOST`, which is safe.
const NEW: u64 = 0;
const BOUND: u64 = 3;
const WRITES_LOST: u64 = 2;
/// As `BOUND`, but the rings are as a server of version 9 left them.
const OLD_BOUND: u64 = 1;

/// Which write session a guest relies on. The state never returns to `New`: only a fresh region is
/// new.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SessionState {
    /// No request has been taken since the guest reset the device, or came to this host.
    New,
    /// The guest relies on every write that was acknowledged in this write session.
    Bound(WriteSessionId),
    /// Writes that were acknowledged to this guest may be gone, or the guest has been fenced. It
    /// gets only errors from the disk.
    WritesLost,
}

/// A mapping of the inflight region.
#[derive(Clone)]
pub(crate) struct InflightRegion {
    mapping: Arc<MmapRegion>,
    faults: FaultGuard,
}

impl InflightRegion {
    /// Creates a zeroed region for the hypervisor to keep. It is sealed against shrinking, which
    /// would make an access to the mapping fault.
    pub(crate) fn blank_file() -> io::Result<File> {
        let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
        let file = File::from(memfd_create("tidewater-inflight", flags)?);
        file.set_len(REGION_BYTES)?;
        fcntl_add_seals(&file, SealFlags::SHRINK)?;
        Ok(file)
    }

    /// Maps a region that the hypervisor has handed over.
    pub(crate) fn open(file: File, offset: u64, faults: FaultGuard) -> io::Result<Self> {
        Ok(Self {
            mapping: memory::map(file, offset, REGION_BYTES)?,
            faults,
        })
    }

    pub(crate) fn session_state(&self) -> SessionState {
        match self.load(0) {
            NEW => SessionState::New,
            BOUND | OLD_BOUND => SessionState::Bound([self.load(1), self.load(2)]),
            _ => SessionState::WritesLost,
        }
    }

    /// Whether the guest's rings are as a server of version 9 left them.
    pub(crate) fn is_old(&self) -> bool {
        self.load(0) == OLD_BOUND
    }

    /// Notes that the rings have been given this version's marks.
    pub(crate) fn note_converted(&self) {
        if self.is_old() {
            self.store(0, BOUND);
        }
    }

    /// Binds a new guest to a write session. Does nothing unless the state is `New`. The state word
    /// is stored last, so a server that dies here leaves no half-written id.
    pub(crate) fn bind(&self, write_session: WriteSessionId) {
        if self.session_state() == SessionState::New {
            self.store(1, write_session[0]);
            self.store(2, write_session[1]);
            self.store(0, BOUND);
        }
    }

    /// Records that the guest must get errors until it reboots. Closing the connection would not
    /// do, because the hypervisor would reconnect and the guest would never learn of the loss.
    pub(crate) fn mark_writes_lost(&self, why: &str) {
        if self.access(0, |word| word.swap(WRITES_LOST, Ordering::AcqRel)) != WRITES_LOST {
            tracing::error!(
                why,
                "the guest will get only errors from this disk until it reboots"
            );
        }
    }

    /// Makes one access to a word. After a fault, stores are dropped and every word reads as
    /// `WRITES_LOST`, so nothing more reaches the disk before the connection ends.
    fn access(&self, word: usize, work: impl FnOnce(&AtomicU64) -> u64) -> u64 {
        let word = self.mapping.get_atomic_ref(8 * word);
        let word = word.expect("the region has three words");
        let is_shared = |address| contains(&self.mapping, address);
        self.faults
            .run(is_shared, || work(word))
            .unwrap_or(WRITES_LOST)
    }

    fn load(&self, word: usize) -> u64 {
        self.access(word, |word| word.load(Ordering::Acquire))
    }

    fn store(&self, word: usize, value: u64) {
        self.access(word, |word| word.swap(value, Ordering::Release));
    }
}
