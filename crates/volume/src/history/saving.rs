//! Saves what a batch of writes is about to change, and decides who gives way if that fails.
//!
//! Invariant: no write is made at the cost of a snapshot or a pin for which there is no room.
//!
//! | trouble | a view or a backup | a pin or a snapshot |
//! | --- | --- | --- |
//! | no room | [gives way](crate::storage::Rank) | stays, and the write fails, unless it has been promised the reserve |
//! | a damaged layer | is given up | is given up |
//! | an old block that cannot be read, or a write that is refused | is given up, unless a pin needs the same | stays, while the write fails on a standby, and waits on an owner |
//!
//! [`Patience`](crate::patience::Patience) says when an unreadable block has become damage, and for how long an owner waits.
//! Such a block then costs a pin or a snapshot [only that block](super::doubt).

use std::io;
use std::path::Path;
use std::time::{Duration, Instant};

use parking_lot::MutexGuard;

use super::appender::OldBlocks;
use super::chain::Chain;
use super::read_ahead::ReadAhead;
use super::unsaved::{Needs, STEP_BYTES};
use super::view::{Opener, TRIMMED};
use super::{FrozenView, History, Holder};
use crate::error::VolumeError;
use crate::image::{Image, Room};
use crate::storage::{Rank, Stake, expect_room, is_corrupt, is_media_error, is_out_of_space};
use crate::units::{BLOCK_BYTES, ByteRange};
use crate::write_op::WriteOp;

/// How long an owner waits between its tries to save an old block. The value is a judgement.
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// An owner waits for one of this many shares of the usual time before it gives up an old block, if its drive reads those
/// around that. All of its guest's flushes wait meanwhile. The value is a judgement.
const BAD_SECTOR_SHARES: u32 = 3;
/// A scratch file, which exists only during [`History::check_drive`].
const PROBE_FILE: &str = "history.probe";

/// What the tries to save one batch have found out about the blocks that it overwrites.
#[derive(Clone, Copy, PartialEq, Eq)]
enum OldBlockState {
    Sound,
    /// The last try has failed because of one.
    Unreadable,
    /// That has lasted, so the snapshots do without it.
    MayBeLost,
}

/// How the next try to save one batch is made.
struct Attempt {
    room: Room,
    old_blocks: OldBlockState,
    /// What the last try was about to save.
    bytes: u64,
    /// Whether nothing on the drive is left to give way.
    is_last_resort: bool,
}

impl History {
    /// Whether [`History::preserve`] has anything to do for `writes`. This never waits for I/O.
    pub(crate) fn is_touched_by(&self, writes: &[WriteOp]) -> bool {
        self.is_active()
            && (self.views().iter().any(|view| view.is_touched_by(writes))
                || self.is_chain_touched_by(writes))
    }

    /// Whether the chain may need room for `writes`. This never waits for I/O.
    pub(crate) fn is_chain_touched_by(&self, writes: &[WriteOp]) -> bool {
        if !self.is_active() {
            return false;
        }
        let shown = self.shown.lock();
        let (is_ready, saved) = (shown.is_ready, shown.saved.clone());
        drop(shown);
        !is_ready
            || saved.is_some_and(|it| {
                Needs {
                    saved: &it,
                    kept: None,
                }
                .is_touched_by(writes)
            })
    }

    /// Saves what `writes` are about to change in `image`. They must not be made after an error. It blocks.
    pub(crate) fn preserve(&self, image: &Image, writes: &[WriteOp], room: Room) -> io::Result<()> {
        self.preserve_for(image, writes, room, &ReadAhead::default(), |_| true)
    }

    /// Does the chain's part of that for `writes` which will come later. Earlier ones may be under way. It blocks.
    pub(crate) fn preserve_early(
        &self,
        image: &Image,
        writes: &[WriteOp],
        room: Room,
    ) -> io::Result<()> {
        let ahead = self.read_ahead(image, writes);
        self.preserve_for(image, writes, room, &ahead, |view| view.serial().is_some())
    }

    /// Returns how much of `bytes` the newest layer lacks. This never waits for I/O.
    pub(crate) fn unsaved_bytes_in(&self, bytes: ByteRange) -> u64 {
        let Some(saved) = self.shown.lock().saved.clone() else {
            return 0;
        };
        let needs = Needs {
            saved: &saved,
            kept: None,
        };
        let unsaved = needs.touched_by([WriteOp::zero(bytes)].iter());
        unsaved.iter().map(|it| it.len_bytes()).sum()
    }

    /// Whether the chain lacks anything that `trim` would change. It blocks, but waits for no save.
    pub(crate) fn lacks_data_of(&self, image: &Image, trim: &WriteOp) -> io::Result<bool> {
        let shown = self.shown.lock();
        let (is_ready, saved) = (shown.is_ready, shown.saved.clone());
        drop(shown);
        let Some(saved) = saved.filter(|_| is_ready) else {
            return Ok(!is_ready);
        };
        let needs = Needs {
            saved: &saved,
            kept: None,
        };
        let unsaved = needs.touched_by(std::iter::once(trim));
        let mut data =
            (unsaved.iter()).flat_map(|it| image.data_in(it.to_bytes(image.size_bytes())));
        Ok(data.next().transpose()?.is_some())
    }

    fn preserve_for(
        &self,
        image: &Image,
        writes: &[WriteOp],
        room: Room,
        ahead: &ReadAhead,
        is_due: impl Fn(&FrozenView) -> bool,
    ) -> io::Result<()> {
        let is_chain_touched = self.is_chain_touched_by(writes);
        if is_chain_touched {
            let chain = &mut self.chain.lock();
            let saved = self.save_or_give_way(chain, image, writes, room, ahead);
            self.show(chain);
            saved?;
        }
        for view in self.views().iter().filter(|it| is_due(it)) {
            if view.is_touched_by(writes) || (is_chain_touched && view.serial().is_some()) {
                view.save(writes);
                view.enforce_budget();
            }
        }
        Ok(())
    }

    /// Saves a first part of `bytes`, which a guest is about to trim, and returns the rest. Once the trim is staged, every
    /// later write and flush would wait for all of it. From `deadline` on, an owner's views are given up instead. The part is
    /// small if the drive `is_short` of space. It blocks.
    pub(crate) fn preserve_ahead_of_trim(
        &self,
        image: &Image,
        bytes: ByteRange,
        deadline: Instant,
        is_short: bool,
    ) -> io::Result<ByteRange> {
        let Some(data) = image.data_in(bytes.clone()).next().transpose()? else {
            return Ok(bytes.end..bytes.end);
        };
        let step_bytes = if is_short {
            self.short_step_bytes()
        } else {
            STEP_BYTES
        };
        let end = bytes
            .end
            .min(data.start - data.start % BLOCK_BYTES + step_bytes);
        let trim = [WriteOp::zero(data.start..end)];
        for view in self.views().iter().filter(|_| Instant::now() >= deadline) {
            let is_touched = view.is_touched_by(&trim)
                || (view.serial().is_some() && self.is_chain_touched_by(&trim));
            if is_touched && matches!(view.opener(), Opener::Owner | Opener::Backup) {
                view.disconnect(TRIMMED);
            }
        }
        // A stream's view must not hold the guest up at all.
        self.preserve_for(image, &trim, Room::Spare, &ReadAhead::default(), |view| {
            view.opener() != Opener::Stream
        })?;
        Ok(end..bytes.end)
    }

    /// Whether [`History::preserve_ahead_of_trim`] may have anything to do for `bytes`. This never waits for I/O.
    pub(crate) fn is_ahead_of_trim_due(&self, bytes: &ByteRange) -> bool {
        let trim = [WriteOp::zero(bytes.clone())];
        let is_due =
            |view: &FrozenView| view.opener() != Opener::Stream && view.is_touched_by(&trim);
        self.is_active()
            && !bytes.is_empty()
            && (self.is_chain_touched_by(&trim) || self.views().iter().any(|it| is_due(it)))
    }

    fn save_or_give_way(
        &self,
        chain: &mut MutexGuard<Chain>,
        image: &Image,
        writes: &[WriteOp],
        room: Room,
        ahead: &ReadAhead,
    ) -> io::Result<()> {
        let (is_owner, mut failed_at) = (self.patience.is_owner(), None::<Instant>);
        let mut attempt = Attempt {
            room,
            old_blocks: OldBlockState::Sound,
            bytes: 0,
            is_last_resort: false,
        };
        while let Err(error) = self.save(chain, image, writes, ahead, &mut attempt) {
            if chain.is_closed() {
                return Err(error);
            } else if is_out_of_space(&error) {
                self.find_room(chain, &mut attempt, error)?;
                continue;
            }
            let spares_instants =
                attempt.old_blocks == OldBlockState::Unreadable && chain.stake().is_some();
            let has_failed = failed_at.is_some();
            let waited = failed_at.get_or_insert_with(Instant::now).elapsed();
            let judged = match spares_instants {
                true => (self.give_up_block(chain, image, error, waited))
                    .map(|()| OldBlockState::MayBeLost),
                false => (self.discard_or_fail(chain, error)).map(|()| OldBlockState::Sound),
            };
            let error = match judged {
                Ok(OldBlockState::MayBeLost) => {
                    attempt.old_blocks = OldBlockState::MayBeLost;
                    continue;
                }
                Ok(_) => break,
                Err(error) => error,
            };
            self.show(chain);
            if !is_owner {
                return Err(error);
            } else if has_failed && !spares_instants && self.patience.has_run_out() {
                self.discard(chain, &error)?;
                break;
            } else if has_failed {
                let stake = chain.stake().unwrap_or("an earlier instant");
                tracing::warn!(%error, "a write waits, because an old block cannot be saved for {stake}");
                MutexGuard::unlocked(chain, || std::thread::sleep(RETRY_INTERVAL));
            }
            // It would not help the guest to give anything up on a drive that refuses all writes.
            self.check_drive()?;
        }
        if is_owner || attempt.old_blocks == OldBlockState::MayBeLost {
            self.patience.reset();
        }
        Ok(())
    }

    /// Follows the `error` of an old block that a snapshot or a pin needs, and for which the write has `waited`. Unless that may
    /// pass, it gives up every other instant.
    fn give_up_block(
        &self,
        chain: &mut Chain,
        image: &Image,
        error: io::Error,
        waited: Duration,
    ) -> io::Result<()> {
        // A replica is sent its snapshots again.
        let is_rotten = image
            .checksums()
            .is_some_and(|it| !it.damaged_blocks().is_empty());
        let (is_owner, time) = (
            self.patience.is_owner(),
            self.directory.limits().unreadable_time,
        );
        let error = match chain.holders().any(|it| matches!(it, Holder::Pin(_))) {
            _ if is_owner && waited >= time / BAD_SECTOR_SHARES => error,
            true => self.patience.judge_for(Stake::CommonPoint, error),
            false if is_rotten && !is_owner => error,
            false => self.patience.judge(error),
        };
        // A long stretch of bad sectors looks like a drive that answers nothing.
        let is_stretch = is_owner && is_media_error(&error) && waited >= time;
        if is_stretch {
            self.check_drive()?;
        } else if !is_corrupt(&error) {
            return Err(error);
        }
        let mut others = chain.links.clone();
        others.retain(|link| !link.holders.iter().any(|it| it.is_precious()));
        self.fail_views(&others, &error.to_string());
        chain.release(|holder| !holder.is_precious());
        Ok(())
    }

    /// Follows the `error` of a try that has found no room. Fails unless there should be another.
    fn find_room(
        &self,
        chain: &mut MutexGuard<Chain>,
        attempt: &mut Attempt,
        error: io::Error,
    ) -> io::Result<()> {
        let rank = match chain.has_stake() {
            true => Rank::Lasting,
            false => Rank::Backup,
        };
        self.show(chain);
        let free = || self.reserve.free_cheapest(attempt.bytes, rank);
        if MutexGuard::unlocked(chain, free) {
            Ok(())
        } else if chain.is_closed() || (chain.links.is_empty() && !chain.is_unread) {
            Err(error)
        } else if !chain.has_stake() {
            chain.empty_incoming();
            self.discard(chain, &VolumeError::FrozenViewWithoutRoom.into())
        } else if std::mem::replace(&mut attempt.is_last_resort, true) {
            Err(error)
        } else {
            Ok(())
        }
    }

    /// Fails if the drive refuses a write to a new file too, for another reason than a lack of space.
    fn check_drive(&self) -> io::Result<()> {
        let name = Path::new(PROBE_FILE);
        let written = self.directory.create(name).and_then(|file| {
            file.write_at(&[&[1; 4096]], 0)?;
            file.sync()
        });
        match written.and(self.directory.remove(name)) {
            Err(error) if is_out_of_space(&error) => Ok(()),
            result => result,
        }
    }

    /// Makes one try to save the old blocks durably in the newest layer.
    fn save(
        &self,
        chain: &mut Chain,
        image: &Image,
        writes: &[WriteOp],
        ahead: &ReadAhead,
        attempt: &mut Attempt,
    ) -> io::Result<()> {
        if chain.is_closed() {
            return Err(VolumeError::Closed.into());
        }
        let may_be_lost = attempt.old_blocks == OldBlockState::MayBeLost;
        if !may_be_lost {
            attempt.old_blocks = OldBlockState::Sound;
        }
        self.prune(chain);
        // The dropped layers free their space only once nothing shows them.
        self.show(chain);
        chain.store_if_changed()?;
        chain.make_ready(image)?;
        let Some(mut appender) = chain.appender.take() else {
            return Ok(());
        };
        let (saved, size_bytes) = (appender.saved.clone(), appender.layer.size_bytes);
        let (needs, mut batch_bytes) = (
            Needs {
                saved: &saved,
                kept: None,
            },
            0,
        );
        // Most errors come before anything has been written, and the layer need not be read again for those.
        let mut is_torn = false;
        let result = needs.for_each_step(image, size_bytes, writes, |pieces| {
            if !chain.links.iter().any(|it| self.is_wanted(it)) {
                return Ok(());
            }
            let mut old = OldBlocks::default();
            let found = ahead.complete(&saved, pieces, |rest| {
                self.read_old_blocks(image, rest, writes, may_be_lost)
            });
            let is_unreadable = |error: &io::Error| is_corrupt(error) || is_media_error(error);
            if found.as_ref().is_err_and(is_unreadable) && !may_be_lost {
                attempt.old_blocks = OldBlockState::Unreadable;
            }
            for (piece, data) in pieces.iter().zip(found?) {
                old.add(piece.start / BLOCK_BYTES, &data);
            }
            batch_bytes += old.data_bytes();
            self.enforce_limits(chain, batch_bytes);
            if !chain.links.iter().any(|it| self.is_wanted(it)) {
                return Ok(());
            }
            attempt.bytes = old.space_bytes();
            let reserve = chain.stake().map(|_| &*self.reserve);
            self.expect_room_for(attempt, reserve.is_some())?;
            is_torn = true;
            appender.append_with(old, reserve)?;
            if appender.has_full_batch() {
                chain.commit(&mut appender)?;
                batch_bytes = 0;
            }
            is_torn = false;
            Ok(())
        });
        if !is_torn {
            chain.commit(&mut appender)?;
            chain.appender = Some(appender);
        }
        result?;
        self.prune(chain);
        chain.store_if_changed()
    }

    /// Gives up the views that would keep too much, were the newest layer to gain `bytes`.
    fn enforce_limits(&self, chain: &mut Chain, bytes: u64) {
        for view in self.views() {
            let index = view.serial().and_then(|serial| chain.position(serial));
            let later = index.iter().flat_map(|it| &chain.links[*it..]);
            if index.is_some()
                && !view.admits(later.map(|it| it.layer.data_bytes()).sum::<u64>() + bytes)
            {
                chain.release(|holder| Some(holder) == view.holder() && !holder.is_precious());
            }
        }
    }

    /// Fails unless `attempt` may go on. Only a snapshot or a pin, which `is_at_stake`, may take the headroom, and only once
    /// all that is cheaper has given way.
    fn expect_room_for(&self, attempt: &Attempt, is_at_stake: bool) -> io::Result<()> {
        match expect_room(&*self.directory, attempt.bytes) {
            Ok(()) if !is_at_stake || self.reserve.is_whole() => return Ok(()),
            // This asks every copy on the drive, so it comes last.
            Err(error) if !is_at_stake || (!attempt.is_last_resort && self.reserve.has_lent()) => {
                return Err(error);
            }
            _ => {}
        }
        let (held_bytes, wanted_bytes) = (self.reserve.held_bytes(), self.reserve.wanted_bytes());
        let may_spend = match attempt.room {
            Room::Reserve => true,
            // A standby has acknowledged its writes too, but the drive's own guests come first.
            Room::Free => held_bytes >= attempt.bytes + wanted_bytes / 4 * 3,
            Room::Spare => false,
        };
        if may_spend && attempt.is_last_resort {
            return Ok(());
        }
        // A standby's fold is what the claims are for.
        let claimed_bytes = self.reserve.claimed_bytes() * u64::from(attempt.room == Room::Spare);
        match self.is_full_for(attempt.bytes + claimed_bytes)? {
            true => Err(VolumeError::NoRoomForOldBlocks.into()),
            false => Ok(()),
        }
    }

    /// Whether `bytes` more would take from the reserve.
    pub(super) fn is_full_for(&self, bytes: u64) -> io::Result<bool> {
        match self.reserve.refill() {
            Err(error) if is_out_of_space(&error) => Ok(true),
            refilled => refilled.and_then(|()| Ok(self.directory.free_bytes()? < bytes)),
        }
    }

    /// Whether `bytes` more would take from the headroom. It blocks.
    pub(crate) fn is_short_of(&self, bytes: u64) -> io::Result<bool> {
        let kept_bytes = self.reserve.headroom_bytes() + self.reserve.claimed_bytes();
        Ok(!self.reserve.is_whole() || self.directory.free_bytes()? < bytes + kept_bytes)
    }

    /// Returns how much data is moved at a time on a drive that is short of space, by a trim or by a merge. A host that has been
    /// filled to its limit has half a headroom to spare, so this must be well below that.
    pub(crate) fn short_step_bytes(&self) -> u64 {
        (self.reserve.headroom_bytes() / 8 / BLOCK_BYTES).clamp(1, 256) * BLOCK_BYTES
    }
}
