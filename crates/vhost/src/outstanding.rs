//! The requests that have been taken from a ring and not yet completed, listed in the guest's
//! memory.
//!
//! A server may die at any moment, and the guest may then migrate before another server starts.
//! Only the guest's memory reaches the other host. The list is therefore kept in the used ring,
//! which is the half of a ring that the device writes, in places that the driver does not read:
//!
//! - The entries from the used index onward hold the heads of the outstanding requests. There is a
//!   free entry for each request, because each will need one for its completion.
//! - The word after the last entry holds the number of requests taken. The driver would read it
//!   only with `VIRTIO_RING_F_EVENT_IDX`, which this server must therefore not offer.
//!
//! After every single store, a successor must be able to recover the whole list. The guest can
//! damage the list, but that harms only the guest itself.

use std::collections::VecDeque;

use crate::error::GuestError;
use crate::memory::MappedMemory;

/// The offsets of the used ring's index and of its first entry, in bytes.
const INDEX: u64 = 2;
const ENTRIES: u64 = 4;
const ENTRY_BYTES: u64 = 8;
/// The offset of the length within an entry. The entry's first four bytes are its id, a head.
const LENGTH: u64 = 4;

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
}

impl Outstanding {
    /// Starts an empty list, without touching the guest's memory. Follow this with
    /// [`Self::load`] if the memory holds a list, and otherwise with [`Self::store`].
    pub(crate) fn new(address: u64, ring_size: u16, next_used: u16) -> Self {
        Self {
            address,
            ring_size,
            next_used,
            heads: VecDeque::new(),
        }
    }

    /// Reads the list that an earlier server left. If that server died while [`Self::answer`] was
    /// exchanging two heads, this finishes the exchange.
    pub(crate) fn load(&mut self, memory: &MappedMemory) -> Result<(), GuestError> {
        let count = memory
            .load_index(self.taken_address())?
            .wrapping_sub(self.next_used);
        if count > self.ring_size {
            let ring_size = self.ring_size;
            return Err(GuestError::TooManyOutstanding { count, ring_size });
        }
        let heads =
            (0..count.into()).map(|position| memory.load_index(self.entry_address(position)));
        let mut heads = heads.collect::<Result<VecDeque<_>, _>>()?;
        // A nonzero upper half in the first entry's id means that an exchange was interrupted. If
        // the first head appears a second time, the displaced head has yet to be stored there.
        if let Some(&first) = heads.front()
            && let Some(displaced) = memory
                .load_index(self.entry_address(0).wrapping_add(2))?
                .checked_sub(1)
        {
            if let Some(position) = heads
                .iter()
                .rposition(|head| *head == first)
                .filter(|at| *at > 0)
            {
                memory.store_word(self.entry_address(position), displaced.into())?;
                heads[position] = displaced;
            }
            memory.store_word(self.entry_address(0), first.into())?;
        }
        for &head in &heads {
            self.check_in_ring(head)?;
        }
        self.heads = heads;
        Ok(())
    }

    fn check_in_ring(&self, head: u16) -> Result<(), GuestError> {
        let ring_size = self.ring_size;
        if head >= ring_size {
            return Err(GuestError::HeadOutsideRing { head, ring_size });
        }
        Ok(())
    }

    /// Writes the whole list to the guest's memory.
    pub(crate) fn store(&self, memory: &MappedMemory) -> Result<(), GuestError> {
        for (position, head) in self.heads.iter().enumerate() {
            memory.store_word(self.entry_address(position), (*head).into())?;
        }
        memory.store_index(self.taken_address(), self.taken())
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
    /// count, so a successor never counts an entry that was not written.
    pub(crate) fn take(&mut self, head: u16, memory: &MappedMemory) -> Result<(), GuestError> {
        self.check_in_ring(head)?;
        if self.heads.contains(&head) {
            return Err(GuestError::HeadInUse { head });
        }
        memory.store_word(self.entry_address(self.heads.len()), head.into())?;
        memory.store_index(self.taken_address(), self.taken().wrapping_add(1))?;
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
            let displaced = u32::from(self.heads[0]);
            memory.store_word(first, (displaced + 1) << 16 | u32::from(head))?;
            memory.store_word(self.entry_address(position), displaced)?;
            memory.store_word(first, head.into())?;
            self.heads.swap(0, position);
        }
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
        let entry = (u64::from(self.next_used) + position as u64) % u64::from(self.ring_size);
        self.address.wrapping_add(ENTRIES + ENTRY_BYTES * entry)
    }

    fn taken_address(&self) -> u64 {
        self.address
            .wrapping_add(ENTRIES + ENTRY_BYTES * u64::from(self.ring_size))
    }
}
