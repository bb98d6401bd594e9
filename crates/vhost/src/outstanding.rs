//! The requests that have been taken from a ring and not yet completed, listed in the guest's
//! memory.
//!
//! A server may die at any moment, and the guest may then migrate before another server starts.
//! Only the guest's memory reaches the other host. The list is therefore kept in the used ring,
//! which is the half of a ring that the device writes, in places that the driver does not read:
//!
//! - The entries from the used index onward hold the heads of the outstanding requests. There is a
//!   free entry for each request, because each will need one for its completion. Such an entry's id
//!   has the bit [`LISTED`], which no completion has.
//! - The word after the last entry is the *mark*. The driver would read it only with
//!   `VIRTIO_RING_F_EVENT_IDX`, which this server must therefore not offer. It is zero in a new
//!   ring. Otherwise the ring is *in use*, which means that it may have outstanding requests, and
//!   that its guest relies on what the disk held. Its upper 15 bits are a [`WriteSessionCode`], and its
//!   lowest is that of the number of requests taken.
//!
//! The first entry must lose its `LISTED` bit before the used index passes it, so that bit is not
//! consulted. The bits of the later entries give the list's length to within one, and the mark's
//! lowest bit settles it. Taking a request and completing one thus each take effect in one store,
//! to the mark and to the used index.
//!
//! After every single store, a successor must be able to recover the whole list. The guest can
//! damage the list, but that harms only the guest itself.

use std::collections::VecDeque;

use tidewater_device::marks;

use crate::disk::Provenance;
use crate::error::GuestError;
use crate::inflight::SessionState;
use crate::memory::MappedMemory;

/// The offsets of the used ring's index and of its first entry, in bytes.
const INDEX: u64 = 2;
const ENTRIES: u64 = 4;
const ENTRY_BYTES: u64 = 8;
/// The offset of the length within an entry. The entry's first four bytes are its id, a head.
const LENGTH: u64 = 4;
/// The offset of the upper half of an entry's id.
const UPPER_HALF: u64 = 2;
/// The bit, in the upper half of an entry's id, which says that the entry is part of the list.
const LISTED: u16 = 1 << 15;
/// Earlier versions set this bit of the used ring's flags in a ring that was in use. They kept the
/// code in the bits below it, except for the lowest, and the number of requests taken in the mark.
const OLD_IN_USE: u16 = 1 << 15;
/// This bit of such flags says that the entries have been given their `LISTED` bits.
const OLD_CONVERTED: u16 = 1;

/// What a guest relies on, encoded in 15 bits that are never all zero.
///
/// A server on a migration's destination compares this code with those that the disk's rightful guest could
/// have, to learn whether the guest has been fenced, or whether its writes may have been lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct WriteSessionCode(u16);

impl WriteSessionCode {
    /// This stands for a ring that has been used and has no mark. Its guest stopped before rings named
    /// attachments. It is never stored.
    pub(crate) const UNMARKED: Self = Self(0);
    /// The guest must get errors on another host, either because it gets them here, or because its
    /// write session is too large to encode.
    pub(crate) const UNUSABLE: Self = Self(1);
    /// The codes from here up to [`Self::RUNNING`] are a write session alone, beginning with session 0.
    const FIRST_SESSION: u64 = 2;
    /// The codes from here on combine a disk and a write session with an attachment.
    const RUNNING: u16 = 0x4000;
    /// The codes from here on combine a disk with an attachment. Such a guest has flushed all
    /// its writes and stopped, so it depends on no write session.
    const STOPPED: u16 = 0x6000;

    /// The code for a ring that is in use.
    pub(crate) fn of(session_state: SessionState, provenance: &Provenance) -> Self {
        match session_state {
            SessionState::Bound([word, _]) if provenance.is_carried => {
                Self::combine(Self::RUNNING, provenance.disk, word, provenance.attachment)
            }
            SessionState::Bound([word, _]) => Self::of_session(word),
            SessionState::New | SessionState::WritesLost => Self::UNUSABLE,
        }
    }

    /// The code for a ring whose guest has stopped with all its writes durable, if it needs one.
    pub(crate) fn of_stopped(provenance: &Provenance) -> Option<Self> {
        (provenance.is_carried)
            .then(|| Self::combine(Self::STOPPED, provenance.disk, 0, provenance.attachment))
    }

    fn of_session(word: u64) -> Self {
        let code = u16::try_from(word.saturating_add(Self::FIRST_SESSION)).ok();
        code.filter(|code| *code < Self::RUNNING)
            .map_or(Self::UNUSABLE, Self)
    }

    fn combine(kind: u16, disk: u64, word: u64, attachment: u32) -> Self {
        Self(kind + marks::mark(disk, word, attachment))
    }

    pub(crate) fn is_stopped(self) -> bool {
        self.0 >= Self::STOPPED
    }

    /// Whether a guest that arrived from another host with this code may continue here, where it is
    /// bound as `session_state` says.
    pub(crate) fn is_valid_for(self, session_state: SessionState, provenance: &Provenance) -> bool {
        let SessionState::Bound([word, _]) = session_state else {
            return false;
        };
        let (kind, word) = match self.0 {
            Self::STOPPED.. => (Self::STOPPED, 0),
            Self::RUNNING.. => (Self::RUNNING, word),
            _ if provenance.needs_attachment => return false,
            0 => return true,
            _ => return self != Self::UNUSABLE && self == Self::of_session(word),
        };
        let mut attachments = provenance.ancestors.iter().chain([&provenance.attachment]);
        attachments
            .any(|attachment| self == Self::combine(kind, provenance.disk, word, *attachment))
    }
}

/// One used ring, and this server's private copy of the list in it. A *position* counts entries
/// from the used index, so position 0 is the entry that the next completion will fill.
#[derive(Debug, Default)]
pub(crate) struct Outstanding {
    /// The guest address of the used ring.
    address: u64,
    ring_size: u16,
    /// The used index: the number of requests completed, modulo 65,536.
    next_used: u16,
    /// The heads of the outstanding requests, by position. There are at most `ring_size`.
    heads: VecDeque<u16>,
    /// The code in the mark, or `None` if the ring is not in use.
    code: Option<WriteSessionCode>,
}

impl Outstanding {
    /// Starts an empty list, without touching the guest's memory. Follow this with [`Self::load`].
    pub(crate) fn new(address: u64, ring_size: u16, next_used: u16) -> Self {
        Self {
            address,
            ring_size,
            next_used,
            heads: VecDeque::new(),
            code: None,
        }
    }

    /// Reads the list that an earlier server left, and returns its code if the ring is in use. If
    /// that server died while [`Self::answer`] was exchanging two heads, this finishes the exchange.
    /// The caller must clear the used ring's flags afterwards.
    pub(crate) fn load(
        &mut self,
        memory: &MappedMemory,
    ) -> Result<Option<WriteSessionCode>, GuestError> {
        self.convert_old_list(memory)?;
        let mark = memory.load_index(self.mark_address())?;
        if mark >> 1 == 0 {
            return Ok(None);
        }
        let mut count = 1;
        while count < self.ring_size && self.upper_half(count.into(), memory)? & LISTED != 0 {
            count += 1;
        }
        count -= (self.next_used.wrapping_add(count) ^ mark) & 1;
        let heads =
            (0..count.into()).map(|position| memory.load_index(self.entry_address(position)));
        let mut heads = heads.collect::<Result<VecDeque<_>, _>>()?;
        // Other bits in the upper half of the first entry's id mean that an exchange was
        // interrupted. If the first head appears a second time, the displaced head has yet to be
        // stored there.
        if let Some(&first) = heads.front()
            && let Some(displaced) = (self.upper_half(0, memory)? & !LISTED).checked_sub(1)
        {
            if let Some(position) = heads
                .iter()
                .rposition(|head| *head == first)
                .filter(|at| *at > 0)
            {
                self.list(position, displaced, memory)?;
                heads[position] = displaced;
            }
            memory.store_word(self.entry_address(0), first.into())?;
        }
        for &head in &heads {
            self.check_in_ring(head)?;
        }
        self.heads = heads;
        self.code = Some(WriteSessionCode(mark >> 1));
        Ok(self.code)
    }

    /// Rewrites a list that an earlier version left, so that its guest survives an upgrade. A server
    /// that dies here leaves a state from which the next one can do the same.
    fn convert_old_list(&self, memory: &MappedMemory) -> Result<(), GuestError> {
        let flags = memory.load_index(self.address)?;
        if flags & OLD_IN_USE == 0 {
            return Ok(());
        }
        let code = (flags & !OLD_IN_USE) >> 1;
        if code == 0 {
            return Err(GuestError::NoList);
        }
        let taken = memory.load_index(self.mark_address())?;
        if flags & OLD_CONVERTED == 0 {
            let (count, ring_size) = (taken.wrapping_sub(self.next_used), self.ring_size);
            if count > ring_size {
                return Err(GuestError::TooManyOutstanding { count, ring_size });
            }
            for position in 1..count.into() {
                let head = memory.load_index(self.entry_address(position))?;
                self.list(position, head, memory)?;
            }
            memory.store_index(self.address, flags | OLD_CONVERTED)?;
        }
        memory.store_index(self.mark_address(), code << 1 | taken & 1)
    }

    fn check_in_ring(&self, head: u16) -> Result<(), GuestError> {
        let ring_size = self.ring_size;
        if head >= ring_size {
            return Err(GuestError::HeadOutsideRing { head, ring_size });
        }
        Ok(())
    }

    /// Marks the ring as in use under `code`. This must precede [`Self::take`] and [`Self::answer`].
    pub(crate) fn mark_in_use(
        &mut self,
        code: WriteSessionCode,
        memory: &MappedMemory,
    ) -> Result<(), GuestError> {
        if self.code.is_none() {
            // A driver need not clear the entries of a new ring, so they may look like a list.
            for position in 0..self.ring_size.into() {
                if self.upper_half(position, memory)? != 0 {
                    memory.store_word(self.entry_address(position), 0)?;
                }
            }
        }
        if self.code.replace(code) != Some(code) {
            self.store_mark(self.taken(), memory)?;
        }
        Ok(())
    }

    /// Clears the mark. The list must be empty.
    pub(crate) fn mark_unused(&mut self, memory: &MappedMemory) -> Result<(), GuestError> {
        if self.code.take().is_some() {
            memory.store_index(self.mark_address(), 0)?;
        }
        Ok(())
    }

    fn store_mark(&self, taken: u16, memory: &MappedMemory) -> Result<(), GuestError> {
        let code = self.code.expect("the ring has been marked as in use");
        memory.store_index(self.mark_address(), code.0 << 1 | taken & 1)
    }

    /// Stores `head` in the entry at `position`, as part of the list.
    fn list(&self, position: usize, head: u16, memory: &MappedMemory) -> Result<(), GuestError> {
        let id = u32::from(LISTED) << 16 | u32::from(head);
        memory.store_word(self.entry_address(position), id)
    }

    fn upper_half(&self, position: usize, memory: &MappedMemory) -> Result<u16, GuestError> {
        memory.load_index(self.entry_address(position).wrapping_add(UPPER_HALF))
    }

    /// Whether no request has ever been taken from the ring.
    pub(crate) fn is_new(&self) -> bool {
        self.code.is_none() && self.next_used == 0
    }

    pub(crate) fn heads(&self) -> impl Iterator<Item = u16> {
        self.heads.iter().copied()
    }

    /// Returns the number of requests that have been completed, modulo 65,536.
    pub(crate) fn answered(&self) -> u16 {
        self.next_used
    }

    /// Returns the number of requests that have been taken, modulo 65,536.
    #[expect(
        clippy::cast_possible_truncation,
        reason = "there are at most `ring_size` heads"
    )]
    pub(crate) fn taken(&self) -> u16 {
        self.next_used.wrapping_add(self.heads.len() as u16)
    }

    /// Adds the next request of the available ring to the list. The head is stored before the
    /// mark, so a successor never counts an entry that was not written.
    pub(crate) fn take(&mut self, head: u16, memory: &MappedMemory) -> Result<(), GuestError> {
        self.check_in_ring(head)?;
        if self.heads.contains(&head) {
            return Err(GuestError::HeadInUse { head });
        }
        self.list(self.heads.len(), head, memory)?;
        self.store_mark(self.taken().wrapping_add(1), memory)?;
        self.heads.push_back(head);
        Ok(())
    }

    /// Completes a request by advancing the used index past it, which also removes it from the
    /// list. Requests may be completed in any order.
    pub(crate) fn answer(
        &mut self,
        head: u16,
        written_bytes: u32,
        memory: &MappedMemory,
    ) -> Result<(), GuestError> {
        let position = self.heads.iter().position(|listed| *listed == head);
        let position = position.ok_or(GuestError::NotOutstanding { head })?;
        let first = self.entry_address(0);
        if position > 0 {
            // The completion must be in the first entry, so the two heads are exchanged. Until the
            // displaced head has been stored in its new entry, the upper half of the first entry's
            // id holds it, plus one. A crash between these stores therefore loses neither head.
            let displaced = self.heads[0];
            memory.store_word(first, u32::from(displaced + 1) << 16 | u32::from(head))?;
            self.list(position, displaced, memory)?;
            self.heads.swap(0, position);
        }
        memory.store_word(first, head.into())?;
        memory.store_word(first.wrapping_add(LENGTH), written_bytes)?;
        memory.store_index(
            self.address.wrapping_add(INDEX),
            self.next_used.wrapping_add(1),
        )?;
        self.next_used = self.next_used.wrapping_add(1);
        self.heads.pop_front();
        Ok(())
    }

    fn entry_address(&self, position: usize) -> u64 {
        let entry = (u64::from(self.next_used) + position as u64) & u64::from(self.ring_size - 1);
        self.address.wrapping_add(ENTRIES + ENTRY_BYTES * entry)
    }

    fn mark_address(&self) -> u64 {
        self.address
            .wrapping_add(ENTRIES + ENTRY_BYTES * u64::from(self.ring_size))
    }
}
