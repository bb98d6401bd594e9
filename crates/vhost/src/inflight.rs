//! What a server leaves for the next: the stamp that the guest relies on.
//!
//! The notes are in the protocol's "inflight" memory, which the hypervisor keeps and never reads. The
//! guest cannot reach it. A server may die between any two stores. The layout, in 64-bit words:
//!
//! ```text
//! standing, stamp, stamp, then for each ring: the answer being given, and a bit for each head
//! ```
//!
//! Only older servers wrote the words for each ring. They are read when a guest outlives an upgrade.

use std::fs::File;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};

use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};
use vm_memory::{MmapRegion, VolatileMemory};

use crate::disk::WriteSessionId;
use crate::memory;

pub(crate) const RING_SIZE_MAX: u16 = 1024;
const HEADER_WORDS: usize = 3;
const RING_WORDS: usize = 1 + RING_SIZE_MAX as usize / 64;

/// Another layout needs other values, so that a server that doesn't know it gives errors.
const NEW: u64 = 0;
const BOUND: u64 = 1;
const WRITES_LOST: u64 = 2;
/// Set in the word of an answer, beside its head and the used index that it makes.
const COMPLETING: u64 = 1 << 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SessionState {
    /// No request has been taken since the guest reset the device, or came to this host.
    New,
    Bound(WriteSessionId),
    /// Writes that were acknowledged to this guest may be gone.
    WritesLost,
}

pub(crate) struct InflightRegion {
    mapping: MmapRegion,
    rings: u16,
}

#[derive(Clone, Copy)]
pub(crate) struct InflightQueue<'a> {
    inflight: &'a InflightRegion,
    first_word: usize,
}

impl InflightRegion {
    pub(crate) fn size_bytes(rings: u16) -> u64 {
        8 * (HEADER_WORDS + usize::from(rings) * RING_WORDS) as u64
    }

    pub(crate) fn blank_file(rings: u16) -> io::Result<File> {
        let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
        let file = File::from(memfd_create("tidewater-notes", flags)?);
        file.set_len(Self::size_bytes(rings))?;
        fcntl_add_seals(&file, SealFlags::SHRINK)?;
        Ok(file)
    }

    pub(crate) fn open(file: File, offset: u64, rings: u16) -> io::Result<Self> {
        Ok(Self {
            mapping: memory::map(file, offset, Self::size_bytes(rings))?,
            rings,
        })
    }

    pub(crate) fn session_state(&self) -> SessionState {
        match self.load(0) {
            NEW => SessionState::New,
            BOUND => SessionState::Bound([self.load(1), self.load(2)]),
            _ => SessionState::WritesLost,
        }
    }

    /// Does nothing unless the guest is new.
    pub(crate) fn bind(&self, write_session: WriteSessionId) {
        if self.session_state() == SessionState::New {
            self.store(1, write_session[0]);
            self.store(2, write_session[1]);
            self.store(0, BOUND);
        }
    }

    /// Hanging up would only make the hypervisor come back, with the guest none the wiser.
    pub(crate) fn mark_writes_lost(&self, why: &str) {
        if self.word(0).swap(WRITES_LOST, Ordering::AcqRel) != WRITES_LOST {
            tracing::error!(
                why,
                "the guest will get only errors from this disk until it reboots"
            );
        }
    }

    pub(crate) fn ring(&self, ring: usize) -> Option<InflightQueue<'_>> {
        let first_word = HEADER_WORDS + ring * RING_WORDS;
        (ring < self.rings.into()).then_some(InflightQueue {
            inflight: self,
            first_word,
        })
    }

    fn word(&self, word: usize) -> &AtomicU64 {
        self.mapping
            .get_atomic_ref(8 * word)
            .expect("rings and heads are checked against the size")
    }

    fn load(&self, word: usize) -> u64 {
        self.word(word).load(Ordering::Acquire)
    }

    fn store(&self, word: usize, value: u64) {
        self.word(word).store(value, Ordering::Release);
    }
}

impl InflightQueue<'_> {
    /// The heads that an older server took, and that the guest, whose used index is `used`, still
    /// waits for. The answer that was being given counts if the guest can see it.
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
            let inflight =
                InflightRegion::open(InflightRegion::blank_file(2).unwrap(), 0, 2).unwrap();
            let ring = inflight.ring(1).unwrap();
            inflight.store(ring.first_word, COMPLETING | 900);
            inflight.store(ring.first_word + 1, 1 << 7);
            inflight.store(ring.first_word + 1 + 900 / 64, 1 << (900 % 64));
            assert_eq!(ring.unanswered(used_after_death), unanswered);
            assert!(inflight.ring(0).unwrap().unanswered(0).is_empty());
        }
    }
}
