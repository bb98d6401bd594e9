//! The requests that have been taken from a ring and not yet answered, kept in the guest's memory.
//!
//! A server may die at any moment, and the guest may then migrate before another server starts. The
//! guest's memory is all that reaches the other host, so the list is kept in the half of the ring
//! that belongs to the device, in places that the driver does not read:
//!
//! - The entries from the used index onward hold the heads of the unanswered requests. There is one
//!   free entry for each, because each will be answered in one.
//! - The word after the last entry holds the number of requests taken. The driver would read it only
//!   with `VIRTIO_RING_F_EVENT_IDX`, which this server does not offer.
//!
//! Each store leaves the list complete. The guest can damage the list, which harms only that guest.

use std::collections::VecDeque;

use crate::fault::{Fault, require};
use crate::memory::MappedMemory;

const INDEX: u64 = 2;
const ENTRIES: u64 = 4;
const ENTRY_BYTES: u64 = 8;
/// Where an entry's length is, after its id.
const LENGTH: u64 = 4;

/// The used half of one ring, and this server's copy of the list in it.
#[derive(Debug, Default)]
pub(crate) struct Outstanding {
    /// The guest address of the used half.
    address: u64,
    ring_size: u16,
    next_used: u16,
    /// In the order of their entries.
    heads: VecDeque<u16>,
}

impl Outstanding {
    /// Starts a list with these heads, for a ring whose memory holds none. See [`Self::store`].
    pub(crate) fn new(address: u64, ring_size: u16, next_used: u16, heads: Vec<u16>) -> Self {
        Self {
            address,
            ring_size,
            next_used,
            heads: heads.into(),
        }
    }

    /// Reads the list that an earlier server left, and finishes an exchange that it had begun.
    pub(crate) fn load(&mut self, memory: &MappedMemory) -> Result<(), Fault> {
        let count = memory
            .load_index(self.taken_address())?
            .wrapping_sub(self.next_used);
        require(
            count <= self.ring_size,
            "more requests are unanswered than the ring holds",
        )?;
        let heads =
            (0..count.into()).map(|position| memory.load_index(self.entry_address(position)));
        let mut heads = heads.collect::<Result<VecDeque<_>, _>>()?;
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
        require(
            heads.iter().all(|head| *head < self.ring_size),
            "a request is outside its ring",
        )?;
        self.heads = heads;
        Ok(())
    }

    /// Writes the whole list to the guest's memory.
    pub(crate) fn store(&self, memory: &MappedMemory) -> Result<(), Fault> {
        for (position, head) in self.heads.iter().enumerate() {
            memory.store_word(self.entry_address(position), (*head).into())?;
        }
        memory.store_index(self.taken_address(), self.taken())
    }

    pub(crate) fn heads(&self) -> impl Iterator<Item = u16> {
        self.heads.iter().copied()
    }

    /// The number of requests that have been answered, as the ring counts them.
    pub(crate) fn answered(&self) -> u16 {
        self.next_used
    }

    /// The number of requests that have been taken, as the ring counts them.
    #[expect(
        clippy::cast_possible_truncation,
        reason = "there are at most `ring_size` heads"
    )]
    pub(crate) fn taken(&self) -> u16 {
        self.next_used.wrapping_add(self.heads.len() as u16)
    }

    /// Adds the next request of the ring.
    pub(crate) fn take(&mut self, head: u16, memory: &MappedMemory) -> Result<(), Fault> {
        require(head < self.ring_size, "a request starts outside its ring")?;
        require(
            !self.heads.contains(&head),
            "a request was made again before its answer",
        )?;
        memory.store_word(self.entry_address(self.heads.len()), head.into())?;
        memory.store_index(self.taken_address(), self.taken().wrapping_add(1))?;
        self.heads.push_back(head);
        Ok(())
    }

    /// Shows the guest the answer to a request, which thereby leaves the list.
    pub(crate) fn answer(
        &mut self,
        head: u16,
        written_bytes: u32,
        memory: &MappedMemory,
    ) -> Result<(), Fault> {
        let position = self.heads.iter().position(|listed| *listed == head);
        let position = position.ok_or(Fault::Rule("an answered request was never taken"))?;
        let first = self.entry_address(0);
        if position > 0 {
            // The answer must be in the first entry, so the two heads change places. The upper half
            // of the first entry's id holds the displaced head, plus one, until that has its place.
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
