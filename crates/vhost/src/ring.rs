//! One split virtqueue, called a ring here.
//!
//! A ring has three parts in the guest's memory: a table of descriptors that point to buffers, the
//! available ring in which the guest offers requests, and the used ring in which the server
//! completes them. The guest signals new requests with a *kick*, and the server interrupts the
//! guest with a *call*. Both are eventfds.
//!
//! Requests are completed in any order. No request may be lost or completed twice, at whatever
//! moment a server dies.

use std::fs::File;
use std::io::Write;
use std::os::fd::OwnedFd;
use std::sync::atomic::{Ordering, fence};
use std::task::{Context, Poll};

use smallvec::SmallVec;
use tokio::io::unix::AsyncFd;
use virtio_bindings::virtio_ring::{
    VRING_AVAIL_F_NO_INTERRUPT, VRING_DESC_F_INDIRECT, VRING_DESC_F_NEXT, VRING_DESC_F_WRITE,
    VRING_USED_F_NO_NOTIFY,
};

use crate::error::GuestError;
use crate::mark::Mark;
use crate::memory::MappedMemory;
use crate::outstanding::Outstanding;
use crate::setup::watch;

/// The most entries that a ring may have. It is the most that QEMU allows.
pub(crate) const RING_SIZE_MAX: u16 = 1024;
const DESCRIPTOR_BYTES: u32 = 16;
/// The available ring and the used ring both start with 16 bits of flags, then a 16-bit index, then
/// their entries. These are the offsets of the index and of the entries.
const INDEX: u64 = 2;
const ENTRIES: u64 = 4;

/// Where a ring has come from, if it is already in use when it is started. The inflight region
/// tells which.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Origin {
    /// The region names the guest's write session.
    ThisHost,
    /// The same, but the last server was of version 9.
    OldServer,
    /// The region is blank, so the guest has migrated.
    AnotherHost,
    /// The hypervisor keeps no region. Nothing says whether the guest has been fenced since it last
    /// used the ring, so it gets errors.
    #[default]
    Unknown,
}

/// What the used ring's flags tell the guest about kicks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Kicks {
    #[default]
    Wanted,
    Suppressed,
    /// The flags may say either, and the guest may have left a kick out.
    Unsure,
}

/// The guest addresses of a ring's three parts.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Layout {
    pub descriptors: u64,
    pub available: u64,
    pub used: u64,
}

/// The server's state for one ring.
///
/// The hypervisor's messages set the public fields, and then start, enable and stop the ring. While
/// the ring is started and enabled, the session calls [`Self::take`] and [`Self::chain`] to get a
/// request, [`Self::answer`] to complete it, and [`Self::call_if_due`] after a group of
/// completions.
#[derive(Debug, Default)]
pub(crate) struct Ring {
    /// The number of entries, which is a power of two once the hypervisor has set it.
    pub size: u16,
    pub layout: Layout,
    /// The eventfd that interrupts the guest.
    pub call: Option<File>,
    /// Whether requests may be taken. The server clears this if the guest corrupts the ring.
    pub is_enabled: bool,
    /// The eventfd that the guest signals. It is present exactly while the ring is started.
    kick: Option<AsyncFd<OwnedFd>>,
    outstanding: Outstanding,
    /// The heads of requests that an earlier server took, and that this one has yet to run again.
    replay: Vec<u16>,
    /// Whether a request has been completed since the last [`Self::call_if_due`].
    is_call_due: bool,
    kicks: Kicks,
    /// The mark, if any, that a used ring arrived with from another host, until it has been checked.
    pub inherited: Option<Option<Mark>>,
    /// Whether the ring had been used elsewhere, before it was started here.
    pub has_past: bool,
}

/// A range of the guest's memory that a descriptor points to. It is checked only when accessed.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Buffer {
    pub address: u64,
    pub length: u32,
}

/// A list of buffers. A small request has at most two in each direction, which need no allocation.
pub(crate) type Buffers = SmallVec<[Buffer; 2]>;

/// A request's buffers, copied from its descriptors so that the guest cannot change them later.
#[derive(Debug, Default)]
pub(crate) struct Chain {
    /// The buffers that the server reads: the header, and a write's data.
    pub readable: Buffers,
    /// The buffers that the server writes: a read's data, and the status.
    pub writable: Buffers,
}

impl Ring {
    /// Starts the ring, and recovers the requests that the last server left outstanding. The ring
    /// must have been given a size.
    pub(crate) fn start(
        &mut self,
        kick: AsyncFd<OwnedFd>,
        memory: &MappedMemory,
        origin: Origin,
    ) -> Result<(), GuestError> {
        let used = self.layout.used;
        let next_used = memory.load_index(used.wrapping_add(INDEX))?;
        self.outstanding = Outstanding::new(used, self.size, next_used);
        let is_old = origin == Origin::OldServer;
        let loaded = self.outstanding.load(memory, is_old);
        self.has_past = self.outstanding.is_used() && !is_old && origin != Origin::ThisHost;
        self.inherited = match loaded {
            Ok(_) if !self.has_past => None,
            Ok(mark) if origin == Origin::AnotherHost => Some(mark),
            Ok(_) => Some(Some(Mark::Unusable)),
            Err(GuestError::Fault(fault)) => return Err(fault.into()),
            Err(error) => {
                tracing::warn!(%error, "a guest has damaged the list of its unanswered requests");
                self.outstanding.mark(Mark::Unusable, memory)?;
                Some(Some(Mark::Unusable))
            }
        };
        self.replay = self.outstanding.heads().collect();
        self.kick = Some(kick);
        // The last server may have died with kicks suppressed.
        self.kicks = Kicks::Unsure;
        self.resume_kicks(memory);
        Ok(())
    }

    /// Stores `mark` in the ring, if that is started. An unused ring needs none, unless its guest must get errors.
    pub(crate) fn mark(&mut self, mark: Mark, memory: &MappedMemory) -> Result<(), GuestError> {
        if self.is_started() && (self.outstanding.is_used() || mark == Mark::Unusable) {
            self.outstanding.mark(mark, memory)?;
        }
        Ok(())
    }

    /// Marks the used ring as dirty and interrupts the guest. The last server may have died after
    /// completing a request and before doing either.
    pub(crate) fn announce(&mut self, memory: &MappedMemory) {
        if self.is_started() {
            self.outstanding.mark_dirty(memory);
            self.interrupt();
        }
    }

    /// Stops the ring, and returns the number of requests that have been completed.
    pub(crate) fn stop(&mut self) -> u16 {
        self.kick = None;
        self.is_enabled = false;
        self.outstanding.answered()
    }

    /// Forgets how far a ring that has stopped had got. Its memory says that when it is started again.
    pub(crate) fn forget_requests(&mut self) {
        self.outstanding = Outstanding::default();
    }

    /// The number of requests that have been completed, modulo 65,536.
    pub(crate) fn answered(&self) -> u16 {
        self.outstanding.answered()
    }

    pub(crate) fn is_started(&self) -> bool {
        self.kick.is_some()
    }

    /// Has kicks wake this thread's runtime. If that fails they still arrive, by way of the last one's.
    pub(crate) fn watch_kicks_here(&mut self) {
        let copy = self.kick.as_ref().map(|kick| kick.get_ref().try_clone());
        if let Some(Ok(kick)) = copy.map(|it| it.and_then(watch)) {
            self.kick = Some(kick);
        }
    }

    /// Is ready if the guest has kicked the ring since the last poll. The eventfd is polled
    /// edge-triggered and each kick makes a new edge, so its counter never needs to be read.
    pub(crate) fn poll_kick(&self, context: &mut Context<'_>) -> Poll<()> {
        match self.kick.as_ref().map(|kick| kick.poll_read_ready(context)) {
            Some(Poll::Ready(Ok(mut ready))) => {
                ready.clear_ready();
                Poll::Ready(())
            }
            _ => Poll::Pending,
        }
    }

    /// Tells the guest that it need not kick, because the server will look at the ring again.
    fn suppress_kicks(&mut self, memory: &MappedMemory) -> Result<(), GuestError> {
        const NO_NOTIFY: u16 = VRING_USED_F_NO_NOTIFY.to_le_bytes()[0] as u16;
        if std::mem::replace(&mut self.kicks, Kicks::Suppressed) != Kicks::Suppressed {
            memory.store_index(self.layout.used, NO_NOTIFY)?;
        }
        Ok(())
    }

    /// Tells the guest to kick again. Returns true if it has offered a request for which it may not
    /// have kicked, so that the server must not sleep yet.
    pub(crate) fn resume_kicks(&mut self, memory: &MappedMemory) -> bool {
        // The flags of a ring that has arrived may be its mark.
        if self.kicks == Kicks::Wanted || !self.is_started() || self.inherited.is_some() {
            return false;
        }
        self.kicks = Kicks::Wanted;
        if let Err(error) = memory.store_index(self.layout.used, self.outstanding.open_flags()) {
            tracing::debug!(%error, "cannot ask a guest to kick");
        }
        // The guest offers a request and then reads the flags. The fence makes at least one side
        // see the other's store.
        fence(Ordering::SeqCst);
        self.has_requests(memory)
    }

    /// Whether the flags hold a mark. A driver that looks at more than their lowest bit would then not kick.
    pub(crate) fn may_miss_kicks(&self) -> bool {
        self.is_started() && self.outstanding.open_flags() != 0
    }

    /// Whether the ring is running and the guest has offered a request that was not yet taken. A
    /// ring whose index lies outside the guest's memory offers none.
    pub(crate) fn has_requests(&self, memory: &MappedMemory) -> bool {
        let index = || memory.load_index(self.layout.available.wrapping_add(INDEX));
        self.is_started()
            && self.is_enabled
            && index().is_ok_and(|index| index != self.outstanding.taken())
    }

    /// Returns the head of a request that an earlier server took and did not complete.
    pub(crate) fn take_again(&mut self) -> Option<u16> {
        self.replay.pop_if(|_| self.kick.is_some())
    }

    /// Returns the head of the next request to run, if there is one. Requests that an earlier
    /// server left come before new ones. Taking a new one suppresses kicks, so the caller must call
    /// [`Self::resume_kicks`] before it sleeps.
    pub(crate) fn take(
        &mut self,
        memory: &MappedMemory,
        mark: Mark,
    ) -> Result<Option<u16>, GuestError> {
        if self.is_enabled && !self.replay.is_empty() {
            return Ok(self.take_again());
        } else if !self.has_requests(memory) {
            return Ok(None);
        }
        let entry = ENTRIES + 2 * u64::from(self.outstanding.taken() % self.size);
        let head = memory.load_index(self.layout.available.wrapping_add(entry))?;
        self.outstanding.mark(mark, memory)?;
        self.outstanding.take(head, memory)?;
        self.suppress_kicks(memory)?;
        Ok(Some(head))
    }

    /// Follows the descriptors from `head`, through at most one indirect table. The number of steps
    /// is bounded, because the guest can link descriptors in a cycle.
    pub(crate) fn chain(&self, head: u16, memory: &MappedMemory) -> Result<Chain, GuestError> {
        let mut table = self.layout.descriptors;
        let mut entries = u32::from(self.size);
        let mut next = head;
        let mut is_indirect = false;
        let mut chain = Chain::default();
        for _ in 0..=RING_SIZE_MAX {
            if u32::from(next) >= entries {
                return Err(GuestError::DescriptorOutsideTable {
                    index: next,
                    entries,
                });
            }
            let place = table.wrapping_add(u64::from(next) * u64::from(DESCRIPTOR_BYTES));
            let descriptor = Descriptor::decode(memory.read_value(place)?);
            let Descriptor { buffer, flags, .. } = descriptor;
            if flags & VRING_DESC_F_INDIRECT != 0 {
                if is_indirect {
                    return Err(GuestError::NestedIndirectTable { head });
                }
                table = buffer.address;
                entries = buffer.length / DESCRIPTOR_BYTES;
                next = 0;
                is_indirect = true;
                continue;
            } else if flags & VRING_DESC_F_WRITE != 0 {
                chain.writable.push(buffer);
            } else if chain.writable.is_empty() {
                chain.readable.push(buffer);
            } else {
                return Err(GuestError::ReadableAfterWritable { head });
            }
            if flags & VRING_DESC_F_NEXT == 0 {
                return Ok(chain);
            }
            next = descriptor.next;
        }
        Err(GuestError::ChainTooLong { head })
    }

    /// Completes a request in the used ring. The interrupt is left to [`Self::call_if_due`].
    pub(crate) fn answer(
        &mut self,
        head: u16,
        written_bytes: u32,
        memory: &MappedMemory,
        mark: Mark,
    ) -> Result<(), GuestError> {
        self.outstanding.mark(mark, memory)?;
        let fills = self.outstanding.heads().len() == 1
            && !self.has_next_descriptor(head, memory)
            && self.outstanding.is_full(memory)?;
        if fills {
            self.kicks = Kicks::Unsure;
        }
        self.outstanding
            .answer(head, written_bytes, fills, memory)?;
        self.is_call_due = true;
        Ok(())
    }

    /// Whether a request takes two of the ring's descriptors, which leaves too few for it to be full.
    fn has_next_descriptor(&self, head: u16, memory: &MappedMemory) -> bool {
        let offset = u64::from(head) * u64::from(DESCRIPTOR_BYTES);
        let bytes = memory.read_value(self.layout.descriptors.wrapping_add(offset));
        let flags = bytes.map_or(0, |bytes| Descriptor::decode(bytes).flags);
        flags & (VRING_DESC_F_NEXT | VRING_DESC_F_INDIRECT) == VRING_DESC_F_NEXT
    }

    /// Interrupts the guest once for all the completions since the last time, unless the guest has
    /// suppressed interrupts.
    pub(crate) fn call_if_due(&mut self, memory: &MappedMemory) {
        if std::mem::take(&mut self.is_call_due) {
            // The guest enables interrupts and then looks for completions, while the server adds
            // completions and then reads the flags. The fence makes at least one see the other's
            // store.
            fence(Ordering::SeqCst);
            // If the flags cannot be read, the guest is interrupted, which is always safe.
            let flags = memory.load_index(self.layout.available).unwrap_or_default();
            if u32::from(flags) & VRING_AVAIL_F_NO_INTERRUPT == 0 {
                self.interrupt();
            }
        }
    }

    fn interrupt(&self) {
        // The write fails only if the eventfd's counter is full, so an interrupt is pending already.
        if let Some(mut call) = self.call.as_ref()
            && let Err(error) = call.write(&1u64.to_ne_bytes())
        {
            tracing::debug!(%error, "cannot interrupt a guest");
        }
    }
}

/// One entry of a descriptor table, copied out of the guest's memory.
struct Descriptor {
    buffer: Buffer,
    flags: u32,
    /// The index of the chain's next descriptor, if `flags` has `VRING_DESC_F_NEXT`.
    next: u16,
}

impl Descriptor {
    fn decode(bytes: [u8; 16]) -> Self {
        let [address @ .., l0, l1, l2, l3, f0, f1, n0, n1] = bytes;
        Self {
            buffer: Buffer {
                address: u64::from_le_bytes(address),
                length: u32::from_le_bytes([l0, l1, l2, l3]),
            },
            flags: u16::from_le_bytes([f0, f1]).into(),
            next: u16::from_le_bytes([n0, n1]),
        }
    }
}
