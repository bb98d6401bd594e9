//! One split virtqueue. Requests are answered in any order, and none is lost or answered twice,
//! whenever a server dies.

use std::fs::File;
use std::io::Write;
use std::os::fd::OwnedFd;
use std::sync::atomic::{Ordering, fence};
use std::task::{Context, Poll};

use tokio::io::unix::AsyncFd;
use virtio_bindings::virtio_ring::{
    VRING_AVAIL_F_NO_INTERRUPT, VRING_DESC_F_INDIRECT, VRING_DESC_F_NEXT, VRING_DESC_F_WRITE,
};

use crate::fault::{Fault, require};
use crate::memory::Memory;
use crate::notes::{RING_SIZE_MAX, RingNotes};

const DESCRIPTOR_BYTES: u32 = 16;
/// Both halves of a ring start with flags, then an index, then their entries.
const INDEX: u64 = 2;
const ENTRIES: u64 = 4;
/// In the used half's flags, of which drivers read only the lowest bit: this ring cannot be taken
/// over without its notes. The guest's memory is all that reaches another host.
const NEEDS_NOTES: u16 = 1 << 15;

/// Guest addresses.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Layout {
    pub descriptors: u64,
    pub available: u64,
    pub used: u64,
}

#[derive(Debug, Default)]
pub(crate) struct Ring {
    pub size: u16,
    pub layout: Layout,
    pub call: Option<File>,
    pub is_enabled: bool,
    /// From its start until the hypervisor stops it.
    kick: Option<AsyncFd<OwnedFd>>,
    next_available: u16,
    next_used: u16,
    /// Taken by an earlier server.
    replay: Vec<u16>,
    is_call_due: bool,
    needs_notes: bool,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Buffer {
    pub address: u64,
    pub length: u32,
}

/// A request's buffers, as its descriptors were when it was taken.
#[derive(Debug, Default)]
pub(crate) struct Chain {
    pub readable: Vec<Buffer>,
    pub writable: Vec<Buffer>,
}

impl Ring {
    /// Picks up where the last server left off. Returns whether that needs its notes.
    pub(crate) fn start(
        &mut self,
        kick: AsyncFd<OwnedFd>,
        memory: &Memory,
        notes: RingNotes<'_>,
    ) -> Result<bool, Fault> {
        require(self.size > 0, "a ring has no size")?;
        self.next_used = memory.load_index(self.layout.used.wrapping_add(INDEX))?;
        self.replay = notes.recover(self.next_used);
        self.next_available =
            self.replay.iter().fold(self.next_used, |next, _| next.wrapping_add(1));
        self.needs_notes = memory.load_index(self.layout.used)? & NEEDS_NOTES != 0;
        self.kick = Some(kick);
        Ok(self.needs_notes)
    }

    pub(crate) fn set_needs_notes(
        &mut self,
        needs_notes: bool,
        memory: &Memory,
    ) -> Result<(), Fault> {
        if self.is_started() && self.needs_notes != needs_notes {
            memory.store_index(self.layout.used, if needs_notes { NEEDS_NOTES } else { 0 })?;
            self.needs_notes = needs_notes;
        }
        Ok(())
    }

    /// The last server may have died between an answer and telling anybody of it.
    pub(crate) fn announce(&mut self, memory: &Memory) {
        if self.is_started() {
            memory.touch(self.layout.used, ENTRIES + 8 * u64::from(self.size));
            self.interrupt();
        }
    }

    /// Returns the number of requests that have been answered.
    pub(crate) fn stop(&mut self) -> u16 {
        (self.kick, self.is_enabled) = (None, false);
        self.next_used
    }

    pub(crate) fn is_started(&self) -> bool {
        self.kick.is_some()
    }

    /// Each kick is an edge of its own, so the counter is never read.
    pub(crate) fn poll_kick(&self, context: &mut Context<'_>) -> Poll<()> {
        match self.kick.as_ref().map(|kick| kick.poll_read_ready(context)) {
            Some(Poll::Ready(Ok(mut ready))) => {
                ready.clear_ready();
                Poll::Ready(())
            }
            _ => Poll::Pending,
        }
    }

    pub(crate) fn has_requests(&self, memory: &Memory) -> bool {
        let index = || memory.load_index(self.layout.available.wrapping_add(INDEX));
        self.is_started() && self.is_enabled && index().is_ok_and(|it| it != self.next_available)
    }

    /// A request that an earlier server took and did not answer.
    pub(crate) fn take_again(&mut self) -> Option<u16> {
        self.replay.pop_if(|_| self.kick.is_some())
    }

    pub(crate) fn take(
        &mut self,
        memory: &Memory,
        notes: RingNotes<'_>,
    ) -> Result<Option<u16>, Fault> {
        if self.is_enabled && !self.replay.is_empty() {
            return Ok(self.take_again());
        } else if !self.has_requests(memory) {
            return Ok(None);
        }
        let entry = ENTRIES + 2 * u64::from(self.next_available % self.size);
        let head = memory.load_index(self.layout.available.wrapping_add(entry))?;
        require(head < self.size, "a request starts outside its ring")?;
        require(!notes.is_taken(head), "a request was made again before its answer")?;
        self.set_needs_notes(true, memory)?;
        notes.set_taken(head, true);
        self.next_available = self.next_available.wrapping_add(1);
        Ok(Some(head))
    }

    pub(crate) fn chain(&self, head: u16, memory: &Memory) -> Result<Chain, Fault> {
        let (mut table, mut entries) = (self.layout.descriptors, u32::from(self.size));
        let (mut next, mut is_indirect, mut chain) = (head, false, Chain::default());
        for _ in 0..=RING_SIZE_MAX {
            require(u32::from(next) < entries, "a descriptor is outside its table")?;
            let place = table.wrapping_add(u64::from(next) * u64::from(DESCRIPTOR_BYTES));
            let (Buffer { address, length }, flags, link) = descriptor(memory.read_value(place)?);
            if flags & VRING_DESC_F_INDIRECT != 0 {
                require(!is_indirect, "indirect tables are nested")?;
                (table, entries, next, is_indirect) = (address, length / DESCRIPTOR_BYTES, 0, true);
                continue;
            } else if flags & VRING_DESC_F_WRITE != 0 {
                chain.writable.push(Buffer { address, length });
            } else {
                require(chain.writable.is_empty(), "a readable buffer follows a writable one")?;
                chain.readable.push(Buffer { address, length });
            }
            if flags & VRING_DESC_F_NEXT == 0 {
                return Ok(chain);
            }
            next = link;
        }
        Err(Fault::Rule("a chain of descriptors has no end"))
    }

    pub(crate) fn answer(
        &mut self,
        head: u16,
        written_bytes: u32,
        memory: &Memory,
        notes: RingNotes<'_>,
    ) -> Result<(), Fault> {
        let place = ENTRIES + 8 * u64::from(self.next_used % self.size);
        let entry = u64::from(written_bytes) << 32 | u64::from(head);
        memory.write(self.layout.used.wrapping_add(place), &entry.to_le_bytes())?;
        let (index, used) = (self.layout.used.wrapping_add(INDEX), self.next_used.wrapping_add(1));
        notes.answer(head, used, || memory.store_index(index, used))?;
        (self.next_used, self.is_call_due) = (used, true);
        Ok(())
    }

    /// Interrupts the guest once for all the answers since the last time, if it wants that.
    pub(crate) fn call_if_due(&mut self, memory: &Memory) {
        if std::mem::take(&mut self.is_call_due) {
            // The guest sets its flags, and then looks for answers. One of the two must see the other.
            fence(Ordering::SeqCst);
            let flags = memory.load_index(self.layout.available).unwrap_or_default();
            if u32::from(flags) & VRING_AVAIL_F_NO_INTERRUPT == 0 {
                self.interrupt();
            }
        }
    }

    fn interrupt(&self) {
        if let Some(mut call) = self.call.as_ref() {
            // It fails only if interrupts are waiting already.
            drop(call.write(&1u64.to_ne_bytes()));
        }
    }
}

/// Its buffer, its flags, and the next descriptor.
fn descriptor(bytes: [u8; 16]) -> (Buffer, u32, u16) {
    let [address @ .., l0, l1, l2, l3, f0, f1, n0, n1] = bytes;
    let (address, length) = (u64::from_le_bytes(address), u32::from_le_bytes([l0, l1, l2, l3]));
    (Buffer { address, length }, u16::from_le_bytes([f0, f1]).into(), u16::from_le_bytes([n0, n1]))
}
