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
//! 3...   for each ring: the completion in progress, then a bit for each head that was taken
//! ```
//!
//! Only older versions of the server wrote the words for each ring. This version reads them when a
//! guest keeps running through an upgrade.

use std::fs::File;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};

use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};
use vm_memory::{MmapRegion, VolatileMemory};

use crate::disk::WriteSessionId;
use crate::faults::{FaultGuard, contains};
use crate::memory;

/// The most entries that a ring may have. The region's layout depends on this value.
pub(crate) const RING_SIZE_MAX: u16 = 1024;
const HEADER_WORDS: usize = 3;
const RING_WORDS: usize = 1 + RING_SIZE_MAX as usize / 64;

/// The values of the state word. A new layout must use new values, because a server treats any
/// value that it does not know as `WRITES_LOST`, which is safe.
const NEW: u64 = 0;
const BOUND: u64 = 1;
const WRITES_LOST: u64 = 2;
/// The bit that marks a ring's first word as a completion in progress. Bits 0 to 15 of that word
/// are the request's head, and bits 16 to 31 are the used index after the completion.
const COMPLETING: u64 = 1 << 32;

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
pub(crate) struct InflightRegion {
    mapping: MmapRegion,
    rings: u16,
    faults: FaultGuard,
}

/// The part of the inflight region that belongs to one ring.
#[derive(Clone, Copy)]
pub(crate) struct InflightQueue<'a> {
    inflight: &'a InflightRegion,
    first_word: usize,
}

impl InflightRegion {
    pub(crate) fn size_bytes(rings: u16) -> u64 {
        8 * (HEADER_WORDS + usize::from(rings) * RING_WORDS) as u64
    }

    /// Creates a zeroed region for the hypervisor to keep. It is sealed against shrinking, which
    /// would make an access to the mapping fault.
    pub(crate) fn blank_file(rings: u16) -> io::Result<File> {
        let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
        let file = File::from(memfd_create("tidewater-inflight", flags)?);
        file.set_len(Self::size_bytes(rings))?;
        fcntl_add_seals(&file, SealFlags::SHRINK)?;
        Ok(file)
    }

    /// Maps a region that the hypervisor has handed over.
    pub(crate) fn open(
        file: File,
        offset: u64,
        rings: u16,
        faults: FaultGuard,
    ) -> io::Result<Self> {
        Ok(Self {
            mapping: memory::map(file, offset, Self::size_bytes(rings))?,
            rings,
            faults,
        })
    }

    pub(crate) fn session_state(&self) -> SessionState {
        match self.load(0) {
            NEW => SessionState::New,
            BOUND => SessionState::Bound([self.load(1), self.load(2)]),
            _ => SessionState::WritesLost,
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

    /// Returns one ring's part of the region, or `None` if the region was made for fewer rings.
    pub(crate) fn ring(&self, ring: usize) -> Option<InflightQueue<'_>> {
        let first_word = HEADER_WORDS + ring * RING_WORDS;
        (ring < self.rings.into()).then_some(InflightQueue {
            inflight: self,
            first_word,
        })
    }

    /// Makes one access to a word. After a fault, stores are dropped and every word reads as
    /// `WRITES_LOST`, so nothing more reaches the disk before the connection ends.
    fn access(&self, word: usize, work: impl FnOnce(&AtomicU64) -> u64) -> u64 {
        let word = self.mapping.get_atomic_ref(8 * word);
        let word = word.expect("rings and heads are checked against the size");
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

impl InflightQueue<'_> {
    /// Returns the heads of the requests that an older server took and did not complete.
    ///
    /// `used` is the ring's used index. If the server died during a completion, that request counts
    /// as complete only if the used index had already advanced, so that the guest can see it.
    pub(crate) fn unanswered(self, used: u16) -> Vec<u16> {
        let answer = self.inflight.load(self.first_word);
        let [low, high, ..] = answer.to_le_bytes();
        let is_visible = answer >> 16 == COMPLETING >> 16 | u64::from(used);
        let answered = is_visible.then(|| u16::from_le_bytes([low, high]) % RING_SIZE_MAX);
        let is_taken = |head: u16| {
            self.inflight
                .load(self.first_word + 1 + usize::from(head / 64))
                & 1 << (head % 64)
                != 0
        };
        (0..RING_SIZE_MAX)
            .filter(|head| is_taken(*head) && answered != Some(*head))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_older_server_that_died_while_answering_has_answered_if_the_guest_can_see_it() {
        for (used_after_death, unanswered) in [(u16::MAX, vec![7, 900]), (0, vec![7])] {
            let inflight = InflightRegion::open(
                InflightRegion::blank_file(2).unwrap(),
                0,
                2,
                FaultGuard::default(),
            )
            .unwrap();
            let ring = inflight.ring(1).unwrap();
            inflight.store(ring.first_word, COMPLETING | 900);
            inflight.store(ring.first_word + 1, 1 << 7);
            inflight.store(ring.first_word + 1 + 900 / 64, 1 << (900 % 64));
            assert_eq!(ring.unanswered(used_after_death), unanswered);
            assert!(inflight.ring(0).unwrap().unanswered(0).is_empty());
        }
    }
}
