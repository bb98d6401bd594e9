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
use crate::inflight::{InflightQueue, RING_SIZE_MAX, SessionState};
use crate::memory::MappedMemory;
use crate::outstanding::Outstanding;

const DESCRIPTOR_BYTES: u32 = 16;
/// Both halves of a ring start with flags, then an index, then their entries.
const INDEX: u64 = 2;
const ENTRIES: u64 = 4;
/// Drivers read only the lowest bit of the used half's flags. This bit says that the ring is in use:
/// it may have unanswered requests, and its guest may rely on writes that are not durable.
const IN_USE: u16 = 1 << 15;

/// What a ring that is in use says about its guest's stamp, in the other 14 bits of its flags.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct WriteSessionCode(u16);

impl WriteSessionCode {
    /// An older server used the ring, and listed its unanswered requests only in its notes.
    const OLDER_SERVER: Self = Self(0);
    /// The guest must get errors on another host: it gets them here, or its stamp does not fit.
    const UNUSABLE: Self = Self(1);
    const FIRST_SESSION: u64 = 2;
    const MAX: u16 = (1 << 14) - 1;

    pub(crate) fn of(session_state: SessionState) -> Self {
        let SessionState::Bound([word, _]) = session_state else {
            return Self::UNUSABLE;
        };
        let code = u16::try_from(word.saturating_add(Self::FIRST_SESSION)).ok();
        code.filter(|code| *code <= Self::MAX)
            .map_or(Self::UNUSABLE, Self)
    }

    /// Whether a guest that left this code on another host may carry on under `standing` here.
    pub(crate) fn is_valid_for(self, session_state: SessionState) -> bool {
        self != Self::UNUSABLE && self == Self::of(session_state)
    }
}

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
    outstanding: Outstanding,
    /// Taken by an earlier server.
    replay: Vec<u16>,
    is_call_due: bool,
    /// What the ring's flags hold, while it is in use.
    code: Option<WriteSessionCode>,
    /// The code that the ring came with from another host, until it has been checked.
    pub inherited: Option<WriteSessionCode>,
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
    /// Picks up where the last server left off. `is_new_here` says that the notes are blank, so a
    /// ring that is in use has come from another host.
    pub(crate) fn start(
        &mut self,
        kick: AsyncFd<OwnedFd>,
        memory: &MappedMemory,
        inflight: InflightQueue<'_>,
        is_new_here: bool,
    ) -> Result<(), Fault> {
        require(self.size > 0, "a ring has no size")?;
        let used = self.layout.used;
        let next_used = memory.load_index(used.wrapping_add(INDEX))?;
        let flags = memory.load_index(used)?;
        self.code = (flags & IN_USE != 0).then_some(WriteSessionCode((flags & !IN_USE) >> 1));
        self.inherited = self.code.filter(|_| is_new_here);
        self.outstanding = Outstanding::new(used, self.size, next_used, Vec::new());
        match self.code {
            None => {}
            Some(WriteSessionCode::OLDER_SERVER) => {
                let mut heads = inflight.unanswered(next_used);
                heads.retain(|head| *head < self.size);
                self.outstanding = Outstanding::new(used, self.size, next_used, heads);
            }
            Some(_) => {
                if let Err(fault) = self.outstanding.load(memory) {
                    tracing::warn!(%fault, "a guest has damaged the list of its unanswered requests");
                    self.inherited = Some(WriteSessionCode::UNUSABLE);
                }
            }
        }
        self.replay = self.outstanding.heads().collect();
        self.kick = Some(kick);
        Ok(())
    }

    /// Marks the ring as in use, under this stamp. From then on its list of requests is valid.
    fn mark_in_use(&mut self, code: WriteSessionCode, memory: &MappedMemory) -> Result<(), Fault> {
        if self.code != Some(code) {
            if self
                .code
                .is_none_or(|old| old == WriteSessionCode::OLDER_SERVER)
            {
                self.outstanding.store(memory)?;
            }
            memory.store_index(self.layout.used, IN_USE | code.0 << 1)?;
            self.code = Some(code);
        }
        Ok(())
    }

    /// Call once every request has been answered, and every write is durable.
    pub(crate) fn mark_quiesced(&mut self, memory: &MappedMemory) -> Result<(), Fault> {
        if self.is_started() && self.code.is_some() {
            memory.store_index(self.layout.used, 0)?;
            self.code = None;
        }
        Ok(())
    }

    /// The last server may have died between an answer and telling anybody of it.
    pub(crate) fn announce(&mut self, memory: &MappedMemory) {
        if self.is_started() {
            memory.mark_dirty(self.layout.used, ENTRIES + 8 * u64::from(self.size) + 2);
            self.interrupt();
        }
    }

    /// Returns the number of requests that have been answered.
    pub(crate) fn stop(&mut self) -> u16 {
        self.kick = None;
        self.is_enabled = false;
        self.outstanding.answered()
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

    pub(crate) fn has_requests(&self, memory: &MappedMemory) -> bool {
        let index = || memory.load_index(self.layout.available.wrapping_add(INDEX));
        self.is_started()
            && self.is_enabled
            && index().is_ok_and(|index| index != self.outstanding.taken())
    }

    /// A request that an earlier server took and did not answer.
    pub(crate) fn take_again(&mut self) -> Option<u16> {
        self.replay.pop_if(|_| self.kick.is_some())
    }

    pub(crate) fn take(
        &mut self,
        memory: &MappedMemory,
        code: WriteSessionCode,
    ) -> Result<Option<u16>, Fault> {
        if self.is_enabled && !self.replay.is_empty() {
            return Ok(self.take_again());
        } else if !self.has_requests(memory) {
            return Ok(None);
        }
        let entry = ENTRIES + 2 * u64::from(self.outstanding.taken() % self.size);
        let head = memory.load_index(self.layout.available.wrapping_add(entry))?;
        self.mark_in_use(code, memory)?;
        self.outstanding.take(head, memory)?;
        Ok(Some(head))
    }

    pub(crate) fn chain(&self, head: u16, memory: &MappedMemory) -> Result<Chain, Fault> {
        let mut table = self.layout.descriptors;
        let mut entries = u32::from(self.size);
        let mut next = head;
        let mut is_indirect = false;
        let mut chain = Chain::default();
        for _ in 0..=RING_SIZE_MAX {
            require(
                u32::from(next) < entries,
                "a descriptor is outside its table",
            )?;
            let place = table.wrapping_add(u64::from(next) * u64::from(DESCRIPTOR_BYTES));
            let descriptor = Descriptor::decode(memory.read_value(place)?);
            let Descriptor { buffer, flags, .. } = descriptor;
            if flags & VRING_DESC_F_INDIRECT != 0 {
                require(!is_indirect, "indirect tables are nested")?;
                table = buffer.address;
                entries = buffer.length / DESCRIPTOR_BYTES;
                next = 0;
                is_indirect = true;
                continue;
            } else if flags & VRING_DESC_F_WRITE != 0 {
                chain.writable.push(buffer);
            } else {
                require(
                    chain.writable.is_empty(),
                    "a readable buffer follows a writable one",
                )?;
                chain.readable.push(buffer);
            }
            if flags & VRING_DESC_F_NEXT == 0 {
                return Ok(chain);
            }
            next = descriptor.next;
        }
        Err(Fault::Rule("a chain of descriptors has no end"))
    }

    pub(crate) fn answer(
        &mut self,
        head: u16,
        written_bytes: u32,
        memory: &MappedMemory,
        code: WriteSessionCode,
    ) -> Result<(), Fault> {
        self.mark_in_use(code, memory)?;
        self.outstanding.answer(head, written_bytes, memory)?;
        self.is_call_due = true;
        Ok(())
    }

    /// Interrupts the guest once for all the answers since the last time, if it wants that.
    pub(crate) fn call_if_due(&mut self, memory: &MappedMemory) {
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
