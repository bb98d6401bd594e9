//! The requests that have been taken from a ring and not yet completed, listed in the guest's
//! memory.
//!
//! A server may die at any moment, and the guest may then migrate before another server starts.
//! Only the guest's memory reaches the other host. The list is therefore kept in the used ring's free
//! entries, which belong to the device and which the driver does not read. Nothing beyond the last entry
//! is ever written, because a driver may keep a variable of its own there.
//!
//! - The entries from the used index onward hold the heads of the outstanding requests. There is a
//!   free entry for each request, because each will need one for its completion. Such an entry's id
//!   has the bit [`LISTED`], which no completion has. Storing that id takes the request.
//! - The length of the last listed entry is the ring's [`Mark`]. An empty list is one entry with the id [`END`].
//! - The first entry must become a completion before the used index passes it. Meanwhile the second
//!   shows that the first is still outstanding, so [`END`] goes there before the last request is completed.
//!
//! A ring is *full* if every entry may be a completion that the driver has yet to read, which takes indirect
//! descriptors. It has no room for [`END`], so its mark is in its flags while it is idle. Their lowest bit,
//! which tells the driver not to kick, is clear if it runs.
//!
//! After every single store, a successor must be able to recover the whole list. The guest can
//! damage the list, but that harms only the guest itself.

use std::collections::VecDeque;

use crate::error::GuestError;
use crate::mark::Mark;
use crate::memory::MappedMemory;
use crate::ring::RING_SIZE_MAX;

/// The offsets of the used ring's index and of its first entry, in bytes.
const INDEX: u64 = 2;
const ENTRIES: u64 = 4;
const ENTRY_BYTES: u64 = 8;
/// The offset of the length within an entry. The entry's first four bytes are its id, a head.
const LENGTH: u64 = 4;
/// The bit of an entry's id which says that the entry is part of the list.
const LISTED: u32 = 1 << 31;
/// The id of a listed entry that holds no request. Its lower half is no ring's head.
const END: u32 = LISTED | 0x7e1d;
/// The flags of a full ring during the few stores that complete its last request.
const FULL_AND_ANSWERING: u16 = 0b011;
/// The lowest flags of a full ring whose mark is [`Mark::Stopped`]. The others hold its code.
const FULL_AND_STOPPED: u16 = 0b101;
const STATE_BITS: u32 = 3;
/// The word that a server of version 9 left behind a ring was zero or at least this if its guest had stopped.
const OLD_STOPPED: u16 = 0xc000;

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
    /// The mark that was last found or given. A full ring shows only a part of it.
    mark: Option<Mark>,
    /// Whether a request has ever been taken from the ring.
    is_used: bool,
    /// Whether the ring is full and idle.
    is_filled: bool,
}

impl Outstanding {
    /// Starts an empty list, without touching the guest's memory. Follow this with [`Self::load`].
    pub(crate) fn new(address: u64, ring_size: u16, next_used: u16) -> Self {
        Self {
            address,
            ring_size,
            next_used,
            is_used: next_used != 0,
            ..Self::default()
        }
    }

    /// Reads the list that an earlier server left, and returns the ring's mark. If that server died in
    /// [`Self::answer`], this lists the request again. The ring `is_old` if that server was of version 9.
    pub(crate) fn load(
        &mut self,
        memory: &MappedMemory,
        is_old: bool,
    ) -> Result<Option<Mark>, GuestError> {
        let mut count = 1;
        while count < usize::from(self.ring_size) && self.id(count, memory)? & LISTED != 0 {
            count += 1;
        }
        let last = self.id(count - 1, memory)?;
        let length = memory.load_word(self.entry_address(count - 1).wrapping_add(LENGTH))?;
        let mut mark = Mark::decode(length).filter(|_| last & LISTED != 0);
        if mark.is_some() {
            count -= usize::from(last == END);
        } else {
            let is_full = self.is_full(memory)?;
            self.is_used |= is_full && self.ring_size > 1;
            (count, mark) = match memory.load_index(self.address)? {
                FULL_AND_ANSWERING => (1, None),
                flags if is_full && flags % (1 << STATE_BITS) == FULL_AND_STOPPED => {
                    (0, Some(Mark::Stopped(flags >> STATE_BITS)))
                }
                flags @ 2.. if is_full && flags % 2 == 0 => {
                    self.is_filled = true;
                    (0, Some(Mark::Brief(flags)))
                }
                // This version marks every used ring that has room.
                _ if is_old || (self.is_used && !is_full) => self.read_old(count, last, memory)?,
                _ => (0, None),
            };
        }
        let heads = (0..count).map(|position| memory.load_index(self.entry_address(position)));
        let heads = heads.collect::<Result<VecDeque<_>, _>>()?;
        (heads.iter()).try_for_each(|head| self.check_in_ring(*head))?;
        self.heads = heads;
        self.mark = mark;
        self.is_used |= mark.is_some() || count > 0;
        if count > 0 {
            self.undo_answer(last == END, memory)?;
        }
        Ok(self.mark)
    }

    /// Returns the length of a list that version 9 left, and its mark, given the `count` and the `last` id that
    /// [`Self::load`] has found. That version used no [`END`]. In the word behind the ring it kept a code,
    /// which is zero in a new ring, and the lowest bit of the number of requests taken.
    fn read_old(
        &self,
        count: usize,
        last: u32,
        memory: &MappedMemory,
    ) -> Result<(usize, Option<Mark>), GuestError> {
        let behind = ENTRIES + ENTRY_BYTES * u64::from(self.ring_size);
        let word = memory.load_index(self.address.wrapping_add(behind))?;
        let count = match word {
            0 | 1 => 0,
            _ if last & LISTED != 0 => count,
            _ => usize::from((word ^ self.next_used) & 1),
        };
        let mark = match word {
            0 => Some(Mark::OLD_STOPPED),
            OLD_STOPPED.. => Some(Mark::Stopped(1 + (word - OLD_STOPPED) / 2)),
            _ => None,
        };
        Ok((count, mark.filter(|_| count == 0 && self.is_used)))
    }

    /// Makes the first entry a listed one again, and removes the [`END`] behind it if it `has_end`.
    fn undo_answer(&mut self, has_end: bool, memory: &MappedMemory) -> Result<(), GuestError> {
        let first = self.heads[0];
        // Other bits in the upper half of the first id mean that an exchange was interrupted. If the first head
        // appears a second time, the displaced head has yet to be stored there.
        let upper_half = ((self.id(0, memory)? & !LISTED) >> 16) as u16;
        let twin = (self.heads.iter().rposition(|head| *head == first)).filter(|at| *at > 0);
        if let Some((displaced, position)) = upper_half.checked_sub(1).zip(twin) {
            self.check_in_ring(displaced)?;
            self.store_id(position, LISTED | u32::from(displaced), memory)?;
            self.heads[position] = displaced;
        }
        self.mark.get_or_insert(Mark::Unusable);
        self.store_mark(self.heads.len() - 1, memory)?;
        self.store_id(0, LISTED | u32::from(first), memory)?;
        if has_end {
            self.store_id(self.heads.len(), 0, memory)?;
        }
        Ok(())
    }

    fn check_in_ring(&self, head: u16) -> Result<(), GuestError> {
        let ring_size = self.ring_size;
        if head >= ring_size {
            return Err(GuestError::HeadOutsideRing { head, ring_size });
        }
        Ok(())
    }

    /// Whether the entries all name different heads. Otherwise the driver has read the oldest, because it
    /// offers a head again only after that. Most drivers reuse the latest, so the search begins there.
    pub(crate) fn is_full(&self, memory: &MappedMemory) -> Result<bool, GuestError> {
        let mut seen = [0_u64; RING_SIZE_MAX as usize / 64];
        for position in (1..=self.ring_size.into()).rev() {
            let head = memory.load_index(self.entry_address(position))?;
            let (word, bit) = (usize::from(head / 64), 1 << (head % 64));
            if head >= self.ring_size || seen[word] & bit != 0 {
                return Ok(false);
            }
            seen[word] |= bit;
        }
        Ok(true)
    }

    /// Gives the ring this mark. That must precede [`Self::take`] and [`Self::answer`].
    pub(crate) fn mark(&mut self, mark: Mark, memory: &MappedMemory) -> Result<(), GuestError> {
        let before = self.mark.replace(mark);
        self.is_used = true;
        if before.is_none() {
            // A driver may not have cleared the entries of a new ring, so they may look like a list.
            for position in (0..self.ring_size.into()).rev() {
                if self.id(position, memory)? & LISTED != 0 {
                    self.store_id(position, 0, memory)?;
                }
            }
        }
        let flags = match mark {
            Mark::Stopped(code) => code << STATE_BITS | FULL_AND_STOPPED,
            _ => mark.brief(),
        };
        match self.heads.len().checked_sub(1) {
            _ if before == Some(mark) && !matches!(mark, Mark::Stopped(_)) => Ok(()),
            Some(last) => self.store_mark(last, memory),
            None if !self.is_full(memory)? => self.list(0, END, memory),
            None => {
                self.is_filled = true;
                memory.store_index(self.address, flags)
            }
        }
    }

    /// The flags that ask the driver for kicks.
    pub(crate) fn open_flags(&self) -> u16 {
        (self.mark.filter(|_| self.is_filled)).map_or(0, Mark::brief)
    }

    fn store_mark(&self, position: usize, memory: &MappedMemory) -> Result<(), GuestError> {
        let mark = self.mark.expect("the ring has been marked");
        let length = self.entry_address(position).wrapping_add(LENGTH);
        memory.store_word(length, mark.encode())
    }

    /// Makes the entry at `position` the list's last. Its mark is stored first, so a successor never finds it
    /// without one.
    fn list(&self, position: usize, id: u32, memory: &MappedMemory) -> Result<(), GuestError> {
        self.store_mark(position, memory)?;
        self.store_id(position, id, memory)
    }

    fn id(&self, position: usize, memory: &MappedMemory) -> Result<u32, GuestError> {
        memory.load_word(self.entry_address(position))
    }

    fn store_id(&self, position: usize, id: u32, memory: &MappedMemory) -> Result<(), GuestError> {
        memory.store_word(self.entry_address(position), id)
    }

    pub(crate) fn is_used(&self) -> bool {
        self.is_used
    }

    pub(crate) fn heads(&self) -> impl ExactSizeIterator<Item = u16> {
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

    /// Adds the next request of the available ring to the list.
    pub(crate) fn take(&mut self, head: u16, memory: &MappedMemory) -> Result<(), GuestError> {
        self.check_in_ring(head)?;
        if self.heads.contains(&head) {
            return Err(GuestError::HeadInUse { head });
        }
        self.list(self.heads.len(), LISTED | u32::from(head), memory)?;
        self.heads.push_back(head);
        self.is_filled = false;
        Ok(())
    }

    /// Completes a request by advancing the used index past it, which also removes it from the
    /// list. Requests may be completed in any order. If this one `fills` the ring, the flags are cleared too.
    pub(crate) fn answer(
        &mut self,
        head: u16,
        written_bytes: u32,
        fills: bool,
        memory: &MappedMemory,
    ) -> Result<(), GuestError> {
        let position = self.heads.iter().position(|listed| *listed == head);
        let position = position.ok_or(GuestError::NotOutstanding { head })?;
        if position > 0 {
            // The completion must be in the first entry, so the two heads are exchanged. Until the
            // displaced head has been stored in its new entry, the upper half of the first entry's
            // id holds it, plus one. A crash between these stores therefore loses neither head.
            let displaced = self.heads[0];
            self.store_id(0, u32::from(displaced + 1) << 16 | u32::from(head), memory)?;
            self.store_id(position, LISTED | u32::from(displaced), memory)?;
            self.heads.swap(0, position);
        } else if fills {
            memory.store_index(self.address, FULL_AND_ANSWERING)?;
        } else if self.heads.len() == 1 {
            self.list(1, END, memory)?;
        }
        self.store_id(0, head.into(), memory)?;
        memory.store_word(self.entry_address(0).wrapping_add(LENGTH), written_bytes)?;
        let next_used = self.next_used.wrapping_add(1);
        if fills {
            // The flags and the index are one word, and must change at once.
            self.is_filled = true;
            let word = u32::from(next_used) << 16 | u32::from(self.open_flags());
            memory.store_word(self.address, word)?;
        } else {
            memory.store_index(self.address.wrapping_add(INDEX), next_used)?;
        }
        self.next_used = next_used;
        self.heads.pop_front();
        Ok(())
    }

    /// Has the whole ring sent again to a migration's destination.
    pub(crate) fn mark_dirty(&self, memory: &MappedMemory) {
        let bytes = ENTRIES + ENTRY_BYTES * u64::from(self.ring_size);
        memory.mark_dirty(self.address, bytes);
    }

    fn entry_address(&self, position: usize) -> u64 {
        let entry = (u64::from(self.next_used) + position as u64) & u64::from(self.ring_size - 1);
        self.address.wrapping_add(ENTRIES + ENTRY_BYTES * entry)
    }
}

#[cfg(test)]
mod tests;
