//! Decides who gives way on a drive that is short of space.
//!
//! Invariant: nothing is given up while something cheaper on the same drive could be, and a snapshot or a pin never is.
//! Suppose that one disk's guest needs room for a snapshot's old blocks, beside a stale copy and another disk's backup. The
//! stale copy goes first. The backup goes only if that was too little, and after that the guest's write is refused.
//!
//! Everything here may take the locks of any copy on the drive, so its caller must hold none of a chain's.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;

use super::{Directory, Reserve};
use crate::error::VolumeError;

/// What takes space on a drive, in the order in which it gives way.
///
/// [Overwritten blocks](super::Overwritten) come before all of these, and stale copies after the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rank {
    /// A layer that only waits for its merge.
    UnwantedLayer,
    /// What tells a reader where its old blocks are.
    Index,
    /// An instant that is kept only for its reader.
    View,
    /// A snapshot that is being received.
    IncomingLayer,
    /// An open backup.
    Backup,
    /// An image, a snapshot or a pin. These never give way.
    Lasting,
}

/// A copy, which may use free space for some things only until others need it.
pub trait Borrower: Send + Sync {
    /// Whether it has anything that would give way, and that somebody would miss. This never waits for I/O.
    fn has_borrowed(&self) -> bool;

    /// Frees some of what it has of this `rank`, and returns whether there was any. It blocks.
    fn give_back(&self, rank: Rank) -> bool;
}

/// Whoever can have a drive's stale copies deleted.
pub trait RoomMaker: std::fmt::Debug + Send + Sync {
    /// Asks for room for `bytes`, and blocks for a moment. Returns false if waiting longer is of no use.
    fn await_room(&self, bytes: u64) -> bool;
}

/// Those who share the free space of one drive.
#[derive(Debug, Default)]
pub(crate) struct Sharers {
    borrowers: Mutex<Vec<Weak<dyn Borrower>>>,
    room_maker: OnceLock<Box<dyn RoomMaker>>,
    /// The sum of all [`RoomClaim`]s.
    claimed_bytes: AtomicU64,
    /// The free space that the last write which [`expect_room`] refused would have needed.
    refused_bytes: AtomicU64,
}

/// Free space that [`expect_room`] gives to nobody else, until this is dropped.
#[derive(Debug)]
pub struct RoomClaim {
    reserve: Arc<Reserve>,
    bytes: AtomicU64,
}

impl RoomClaim {
    /// Returns a claim to nothing so far.
    pub fn new(reserve: Arc<Reserve>) -> Self {
        let bytes = 0.into();
        Self { reserve, bytes }
    }

    /// Claims `bytes` in place of what it had, if the drive of `directory` has that much and `more_bytes` to spare.
    pub fn renew(&self, directory: &dyn Directory, bytes: u64, more_bytes: u64) -> io::Result<()> {
        // Two claims that are renewed at once must see each other.
        let before = self.set(bytes);
        expect_room(directory, more_bytes).inspect_err(|_| self.shrink_to(before))
    }

    /// Gives up all but `bytes` of the claim.
    pub fn shrink_to(&self, bytes: u64) {
        let before = self.bytes.fetch_min(bytes, Relaxed);
        (self.reserve.sharers.claimed_bytes).fetch_sub(before.saturating_sub(bytes), Relaxed);
    }

    /// Returns how much is claimed.
    pub fn bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }

    fn set(&self, bytes: u64) -> u64 {
        let all = &self.reserve.sharers.claimed_bytes;
        all.fetch_add(bytes, Relaxed);
        let before = self.bytes.swap(bytes, Relaxed);
        all.fetch_sub(before, Relaxed);
        before
    }
}

impl Drop for RoomClaim {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}

/// How a request for room has been met.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Relief {
    Freed,
    /// A stale copy is about to go.
    Awaited,
}

impl Reserve {
    /// Has `borrower` give way for as long as it lives.
    pub fn add_borrower(&self, borrower: Weak<impl Borrower + 'static>) {
        let mut borrowers = self.sharers.borrowers.lock();
        borrowers.retain(|old| old.strong_count() > 0);
        borrowers.push(borrower);
    }

    /// Says whom [`Reserve::await_room`] asks. Only the first call counts.
    pub fn set_room_maker(&self, maker: impl RoomMaker + 'static) {
        self.sharers.room_maker.get_or_init(|| Box::new(maker));
    }

    /// See [`RoomMaker::await_room`].
    pub fn await_room(&self, bytes: u64) -> bool {
        (self.sharers.room_maker.get()).is_some_and(|it| it.await_room(bytes))
    }

    /// The free space that would have let in the last write which the headroom has kept out.
    pub fn last_refused_bytes(&self) -> u64 {
        self.sharers.refused_bytes.load(Relaxed)
    }

    /// The free space that is spoken for by [`RoomClaim`]s. This never waits.
    pub fn claimed_bytes(&self) -> u64 {
        self.sharers.claimed_bytes.load(Relaxed)
    }

    fn borrowers(&self) -> Vec<Arc<dyn Borrower>> {
        let borrowers = self.sharers.borrowers.lock();
        borrowers.iter().filter_map(Weak::upgrade).collect()
    }

    /// Whether any copy [has borrowed](Borrower::has_borrowed) space. This never waits for I/O.
    pub fn has_lent(&self) -> bool {
        self.borrowers().iter().any(|it| it.has_borrowed())
    }

    /// Frees the cheapest thing below `rank`, for a write of `bytes`. Returns whether that should be tried again. It blocks.
    pub fn free_cheapest(&self, bytes: u64, rank: Rank) -> bool {
        self.relieve(bytes, rank).is_some()
    }

    fn relieve(&self, bytes: u64, rank: Rank) -> Option<Relief> {
        let overwritten_bytes = self.overwritten.bytes();
        self.overwritten.give_way_to(bytes);
        let borrowers = self.borrowers();
        let frees = |lower: Rank| lower < rank && borrowers.iter().any(|it| it.give_back(lower));
        if self.overwritten.bytes() < overwritten_bytes || frees(Rank::UnwantedLayer) {
            return Some(Relief::Freed);
        }
        // With nothing else at stake, whoever is refused waits for the stale copies where that holds nobody up.
        if self.has_lent() && self.await_room(bytes) {
            return Some(Relief::Awaited);
        }
        let rest = [Rank::Index, Rank::View, Rank::IncomingLayer, Rank::Backup];
        rest.into_iter().any(frees).then_some(Relief::Freed)
    }

    /// Like [`expect_room`], but first frees as much of what is below `rank` as that takes. It blocks.
    pub fn make_room(&self, directory: &dyn Directory, bytes: u64, rank: Rank) -> io::Result<()> {
        loop {
            match expect_room(directory, bytes) {
                Err(error) if super::is_out_of_space(&error) && self.free_cheapest(bytes, rank) => {
                }
                result => return result,
            }
        }
    }

    /// Takes back what has been borrowed, while the file system is about to be full. It blocks.
    pub fn reclaim(&self) {
        self.overwritten.give_way_to(0);
        let is_short = || {
            self.free_bytes()
                .is_some_and(|it| it < self.headroom_bytes())
        };
        while is_short() && self.has_lent() && self.relieve(0, Rank::Lasting) == Some(Relief::Freed)
        {
        }
    }
}

/// Fails unless `bytes` more can be written in `directory`, and leave the headroom and all claims free. A copy that is being
/// made or kept current can wait for space, but the guests of the disks that its host owns cannot.
pub fn expect_room(directory: &dyn Directory, bytes: u64) -> io::Result<()> {
    let reserve = directory.reserve();
    let bytes = bytes.saturating_add(reserve.claimed_bytes());
    reserve.overwritten.give_way_to(bytes);
    let free_bytes = directory.free_bytes()?;
    let needed_bytes = bytes.saturating_add(reserve.headroom_bytes());
    if free_bytes < needed_bytes {
        reserve.sharers.refused_bytes.store(needed_bytes, Relaxed);
        return Err(VolumeError::NoHeadroom {
            needed_bytes,
            free_bytes,
        }
        .into());
    }
    Ok(())
}
