//! Lets a catch-up end on any host that has room for its blocks once, and a little more.
//!
//! The log is the faster place, but it keeps every version of a block, and is freed only as a whole.
//! So a catch-up leaves it while there is still room for that, and the spill is freed as it is applied.
//! Catch-ups that do not fit together take turns.
//!
//! Invariant: nothing is staged or sealed in the room that applying the sealed writes will take. That is the room of the
//! image's holes, and of the old blocks that a pinned cut or a snapshot must save, which is claimed against the drive's other copies. Suppose that a catch-up has put 100 MiB into the log
//! of a full image, and 60 MiB are free. Without a pin it is sealed. With one it starts over, and goes to the spill.

use std::cell::LazyCell;
use std::io;
use std::path::Path;
use std::time::Instant;

use super::{Folder, Replica, StagingArea, expect_room};
use crate::crash;
use crate::error::VolumeError;
use crate::replica::log::StandbyLog;
use crate::replica::spill::{PIECE_BYTES, SPILL_FILES, Spill};
use crate::state::Staging;
use crate::storage::is_out_of_space;
use crate::units::{BLOCK_BYTES, BlockRange};

impl Replica {
    /// Like [`expect_room`], with room as well for applying `unfolded_bytes` to the image.
    pub(super) fn expect_room_to_fold(&self, bytes: u64, unfolded_bytes: u64) -> io::Result<()> {
        let expect = |more| expect_room(&*self.directory, bytes + more);
        let history = self.image.history();
        if history.has_stake() || !self.pinned_cuts().is_empty() {
            // A block either fills a hole or is saved. One step more covers any trim.
            let more_bytes = bytes + history.short_step_bytes();
            return (self.fold_claim).renew(&*self.directory, unfolded_bytes, more_bytes);
        }
        self.fold_claim.shrink_to(0);
        expect(unfolded_bytes).or_else(|_| {
            expect(unfolded_bytes.min(self.image.size_bytes() - self.image.allocated_bytes()))
        })
    }

    /// Whether the log's catch-up should move to the spill now. On a host that is short of space it
    /// does so once it has taken a third, so that the move leaves a third to the host's other standbys.
    pub(super) fn must_spill(&self, log: &StandbyLog) -> io::Result<bool> {
        if !log.is_catching_up() || log.is_catch_up_wasteful() {
            return Ok(log.is_catching_up());
        }
        Ok(!self.has_room(2 * log.unsealed_bytes())?
            && self.has_room(log.catch_up_distinct_bytes())?)
    }

    /// Passes on the `result` of a step that was to stage `bytes`. If that has found no room, the catch-up
    /// may be dropped with its checkpoint: if there would be room with it in the spill, or if another
    /// standby's should go first. The recovery point stays, and the next stream compares hashes.
    pub(super) fn or_start_over<T>(&self, bytes: u64, result: io::Result<T>) -> io::Result<T> {
        let cause = (result.as_ref().err()).and_then(|error| error.get_ref()?.downcast_ref());
        let Some(&VolumeError::NoHeadroom { free_bytes, .. }) = cause else {
            return result;
        };
        if self.is_own_log_in_the_way(bytes, free_bytes) {
            tracing::warn!("a standby's catch-up has run out of room in the log, and starts over");
        } else if self.must_give_way(free_bytes) {
            tracing::warn!("a standby's catch-up has run out of room, and gives way to another's");
        } else {
            return result;
        }
        self.drop_catch_up().and(result)
    }

    pub(super) fn drop_catch_up(&self) -> io::Result<()> {
        self.forget_checkpoint()?;
        self.run_step(|inner| match &mut inner.area {
            StagingArea::Log(log) => {
                log.forget_catch_up();
                (self.state).update(|state| state.staging = log.staging())?;
                log.rewind()
            }
            StagingArea::Spill(_) => {
                (self.state).update(|state| state.staging = Staging::Nothing)?;
                inner.area = StagingArea::Empty;
                self.remove_files(SPILL_FILES)
            }
            StagingArea::Empty | StagingArea::Unknown => Ok(()),
        })
    }

    fn catch_up_bytes(&self) -> u64 {
        match &self.inner.lock().area {
            StagingArea::Log(log) if log.is_catching_up() => log.unsealed_bytes(),
            StagingArea::Spill(spill) => spill.staged_bytes(),
            _ => 0,
        }
    }

    /// Tells the standbys that wait for this one's catch-up how far it has come.
    pub(super) fn note_room_taken(&self) {
        if self.place.lock().is_crowded() {
            let staged_bytes = self.catch_up_bytes();
            self.place.lock().note_staged(staged_bytes, Instant::now());
        }
    }

    fn must_give_way(&self, free_bytes: u64) -> bool {
        let staged_bytes = self.catch_up_bytes();
        let (all, now) = (&self.directory.reserve().crowded_catch_ups, Instant::now());
        // A few writes are not worth a comparison of the whole disk.
        if staged_bytes < self.spill_step_bytes() {
            all.note_waiter(now);
            return false;
        }
        let had_bytes =
            staged_bytes + free_bytes.saturating_sub(self.directory.reserve().headroom_bytes());
        let mut place = self.place.lock();
        place.must_give_way(all, staged_bytes, free_bytes, now)
            || place.must_step_aside(all, had_bytes + self.spill_step_bytes(), now)
    }

    /// Fails while the room that this standby has given up is meant for other catch-ups.
    pub(super) fn expect_turn_to_catch_up(&self) -> io::Result<()> {
        let now = Instant::now();
        let awaited_bytes = self.place.lock().awaited_bytes(now);
        let Some(bytes) = awaited_bytes else {
            return Ok(());
        };
        let room = expect_room(&*self.directory, bytes);
        let mut place = self.place.lock();
        if room.is_ok() {
            place.leave();
        } else if place.is_behind() {
            (self.directory.reserve().crowded_catch_ups).note_waiter(now);
        }
        room
    }

    fn is_own_log_in_the_way(&self, bytes: u64, free_bytes: u64) -> bool {
        let waste_bytes = match &self.inner.lock().area {
            StagingArea::Log(log) if log.is_catching_up() => {
                // Nothing is gained while earlier points, or a few writes, are what lacks the room.
                if log.unsealed_bytes() < self.spill_step_bytes().max(log.foldable_bytes()) {
                    return false;
                }
                log.unsealed_bytes() - log.catch_up_distinct_bytes()
            }
            _ => return false,
        };
        let needed_bytes = self.directory.reserve().headroom_bytes() + 2 * self.spill_step_bytes();
        free_bytes + waste_bytes >= needed_bytes + bytes
    }

    /// Fails unless the image has room for all of `spill`, or for a step at a time if that will do.
    pub(super) fn expect_room_to_apply(&self, spill: &Spill) -> io::Result<()> {
        let whole = self.expect_room_to_fold(0, spill.staged_bytes());
        let suffices = whole.as_ref().is_err_and(is_out_of_space)
            && self.has_room(2 * self.spill_step_bytes())?
            && self.can_free_parts_of_files()?;
        if suffices { Ok(()) } else { whole }
    }

    /// Applies a sealed spill to the image. If room is short, the spill is freed on the way. The image's
    /// holes need that room, and so do the old blocks that are saved for pins and for readers.
    pub(super) fn apply_spill(&self, folder: &mut Folder, mut spill: Spill) -> io::Result<()> {
        let can_release = LazyCell::new(|| self.can_free_parts_of_files().unwrap_or(true));
        let (mut applied, mut applied_bytes) = (BlockRange::default(), 0);
        loop {
            let writes = spill.read_from(&mut applied.end, self.directory.limits().fold_bytes)?;
            if writes.is_empty() {
                return Ok(());
            }
            folder.apply_all(&writes, &[], None)?;
            crash::point("spill-while-folding");
            applied_bytes += (writes.iter().map(|it| it.payload().len() as u64)).sum::<u64>();
            // Each release costs three syncs, so it waits until about half of the room is used.
            if applied_bytes > 0
                && !self.has_room(applied_bytes + self.spill_step_bytes())?
                && *can_release
            {
                self.image.sync()?;
                spill.release(applied, |staging| {
                    self.state.update(|state| state.staging = staging)
                })?;
                (applied.start, applied_bytes) = (applied.end, 0);
            }
        }
    }

    /// Returns the most that one step of applying a spill writes.
    fn spill_step_bytes(&self) -> u64 {
        self.directory.limits().fold_bytes + PIECE_BYTES
    }

    fn has_room(&self, bytes: u64) -> io::Result<bool> {
        let reserve = self.directory.reserve();
        let bytes = bytes + (reserve.claimed_bytes()).saturating_sub(self.fold_claim.bytes());
        reserve.overwritten.give_way_to(bytes);
        Ok(self.directory.free_bytes()? >= bytes + reserve.headroom_bytes())
    }

    /// Finds out whether the file system can punch holes.
    fn can_free_parts_of_files(&self) -> io::Result<bool> {
        let name = Path::new("probe");
        let file = self.directory.create(name)?;
        self.directory.remove(name)?;
        file.write_at(&[&[1]], 0)?;
        file.set_length(PIECE_BYTES + BLOCK_BYTES)?;
        file.punch(0..PIECE_BYTES)?;
        Ok(file.seek_data(0)?.is_none())
    }
}
