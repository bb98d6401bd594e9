//! Saves what a batch of writes is about to change, and decides who gives way if that fails.
//!
//! Invariant: a guest's write never fails for the sake of an earlier instant, unless its drive would refuse the write too.
//!
//! | trouble | a view or a backup | a pin or a snapshot |
//! | --- | --- | --- |
//! | no room | is given up | is given up next, the oldest first |
//! | a damaged layer | is given up | is given up |
//! | an old block that cannot be read, or a write that is refused | is given up, unless a pin needs the same | stays, while the write fails on a standby, and waits on an owner |
//!
//! [`Patience`](crate::patience::Patience) says when an unreadable block has become damage, and for how long an owner waits.
//! Such a block then costs a pin its instant, and a snapshot [only that block](super::doubt).

use std::io;
use std::path::Path;
use std::time::{Duration, Instant};

use super::appender::OldBlocks;
use super::chain::Chain;
use super::read_ahead::ReadAhead;
use super::unsaved::{Needs, STEP_BYTES};
use super::view::{Opener, TRIMMED};
use super::{FrozenView, History, Holder};
use crate::error::VolumeError;
use crate::image::Image;
use crate::storage::{Stake, expect_room, is_corrupt, is_out_of_space};
use crate::units::{BLOCK_BYTES, ByteRange};
use crate::write_op::WriteOp;

/// How long an owner waits between its tries to save an old block. The value is a judgement.
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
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

impl History {
    /// Whether [`History::preserve`] has anything to do for `writes`. This never waits for I/O.
    pub(crate) fn is_touched_by(&self, writes: &[WriteOp]) -> bool {
        self.is_active()
            && (self.views().iter().any(|view| view.is_touched_by(writes))
                || self.is_chain_touched_by(writes))
    }

    fn is_chain_touched_by(&self, writes: &[WriteOp]) -> bool {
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
    pub(crate) fn preserve(&self, image: &Image, writes: &[WriteOp]) -> io::Result<()> {
        self.preserve_for(image, writes, &ReadAhead::default(), |_| true)
    }

    /// Does the chain's part of that for `writes` which will come later. Earlier ones may be under way. It blocks.
    pub(crate) fn preserve_early(&self, image: &Image, writes: &[WriteOp]) -> io::Result<()> {
        let ahead = self.read_ahead(image, writes);
        self.preserve_for(image, writes, &ahead, |view| view.serial().is_some())
    }

    fn preserve_for(
        &self,
        image: &Image,
        writes: &[WriteOp],
        ahead: &ReadAhead,
        is_due: impl Fn(&FrozenView) -> bool,
    ) -> io::Result<()> {
        let is_chain_touched = self.is_chain_touched_by(writes);
        if is_chain_touched {
            let chain = &mut *self.chain.lock();
            let saved = self.save_or_give_way(chain, image, writes, ahead);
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
    /// later write and flush would wait for all of it. From `deadline` on, an owner's views are given up instead. It blocks.
    pub(crate) fn preserve_ahead_of_trim(
        &self,
        image: &Image,
        bytes: ByteRange,
        deadline: Instant,
    ) -> io::Result<ByteRange> {
        let Some(data) = image.data_in(bytes.clone()).next().transpose()? else {
            return Ok(bytes.end..bytes.end);
        };
        let end = bytes.end.min(data.start + STEP_BYTES);
        let trim = [WriteOp::zero(data.start..end)];
        for view in self.views().iter().filter(|_| Instant::now() >= deadline) {
            let is_touched = view.is_touched_by(&trim)
                || (view.serial().is_some() && self.is_chain_touched_by(&trim));
            if is_touched && matches!(view.opener(), Opener::Owner | Opener::Backup) {
                view.disconnect(TRIMMED);
            }
        }
        // A stream's view must not hold the guest up at all.
        self.preserve_for(image, &trim, &ReadAhead::default(), |view| {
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
        chain: &mut Chain,
        image: &Image,
        writes: &[WriteOp],
        ahead: &ReadAhead,
    ) -> io::Result<()> {
        if chain.is_closed() {
            return Err(VolumeError::Closed.into());
        }
        let (is_owner, mut has_failed) = (self.patience.is_owner(), false);
        let mut old_blocks = OldBlockState::Sound;
        while let Err(error) = self.save(chain, image, writes, ahead, &mut old_blocks) {
            if is_out_of_space(&error) && (chain.is_unread || !chain.links.is_empty()) {
                self.give_room(chain, &error);
                continue;
            }
            let spares_snapshots =
                old_blocks == OldBlockState::Unreadable && chain.holders().any(Holder::is_snapshot);
            let judged = match spares_snapshots {
                true => {
                    (self.give_up_block(chain, image, error)).map(|()| OldBlockState::MayBeLost)
                }
                false => (self.discard_or_fail(chain, error)).map(|()| OldBlockState::Sound),
            };
            let error = match judged {
                Ok(OldBlockState::MayBeLost) => {
                    old_blocks = OldBlockState::MayBeLost;
                    continue;
                }
                Ok(_) => break,
                Err(error) => error,
            };
            self.show(chain);
            if !is_owner {
                return Err(error);
            } else if has_failed && !spares_snapshots && self.patience.has_run_out() {
                self.discard(chain, &error)?;
                break;
            } else if std::mem::replace(&mut has_failed, true) {
                let stake = chain.stake().unwrap_or("an earlier instant");
                tracing::warn!(%error, "a write waits, because an old block cannot be saved for {stake}");
                std::thread::sleep(RETRY_INTERVAL);
            }
            // It would not help the guest to give anything up on a drive that refuses all writes.
            self.check_drive()?;
        }
        if is_owner || old_blocks == OldBlockState::MayBeLost {
            self.patience.reset();
        }
        Ok(())
    }

    /// Follows the `error` of an old block that a snapshot needs. Unless that may pass, it gives up every other instant.
    fn give_up_block(&self, chain: &mut Chain, image: &Image, error: io::Error) -> io::Result<()> {
        // An owner mends such a block from another copy within seconds. A replica is sent its snapshots again.
        let is_rotten = image
            .checksums()
            .is_some_and(|it| !it.damaged_blocks().is_empty());
        let error = match chain.holders().any(|it| matches!(it, Holder::Pin(_))) {
            true => self.patience.judge_for(Stake::CommonPoint, error),
            false if is_rotten && !self.patience.is_owner() => error,
            false => self.patience.judge(error),
        };
        if !is_corrupt(&error) {
            return Err(error);
        }
        let mut others = chain.links.clone();
        others.retain(|link| !link.holders.iter().any(|it| it.is_snapshot()));
        self.fail_views(&others, &error.to_string());
        chain.release(|holder| !holder.is_snapshot());
        Ok(())
    }

    /// Gives up the views and the backups in the chain, or if there are none, its oldest instant.
    fn give_room(&self, chain: &mut Chain, error: &io::Error) {
        let mut views = self.views();
        views.retain(|view| view.serial().is_some());
        let why = VolumeError::FrozenViewWithoutRoom.to_string();
        views.iter().for_each(|view| view.fail(&why));
        chain.empty_incoming();
        if !views.is_empty() || chain.holders().any(|it| !it.is_precious()) {
            tracing::warn!(%error, "cannot keep a frozen view, so its reader is disconnected");
            return chain.release(|holder| !holder.is_precious());
        }
        let stake = chain.stake().unwrap_or("its earlier instants");
        tracing::error!(%error, "a copy has no space to keep {stake}");
        match chain.links.len() {
            0 | 1 => drop(chain.drop_all()),
            _ => drop(chain.drop_oldest(1)),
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
        old_blocks: &mut OldBlockState,
    ) -> io::Result<()> {
        let may_be_lost = *old_blocks == OldBlockState::MayBeLost;
        if !may_be_lost {
            *old_blocks = OldBlockState::Sound;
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
            if found.as_ref().is_err_and(is_corrupt) && !may_be_lost {
                *old_blocks = OldBlockState::Unreadable;
            }
            for (piece, data) in pieces.iter().zip(found?) {
                old.add(piece.start / BLOCK_BYTES, &data);
            }
            batch_bytes += old.data_bytes();
            self.enforce_limits(chain, batch_bytes);
            if !chain.links.iter().any(|it| self.is_wanted(it)) {
                return Ok(());
            }
            self.await_room(chain, old.data_bytes())?;
            is_torn = true;
            appender.append(old)?;
            if appender.has_full_batch() {
                chain.commit(&mut appender)?;
                (batch_bytes, is_torn) = (0, false);
            }
            Ok(())
        });
        let result = result.and_then(|()| chain.commit(&mut appender));
        chain.appender = (result.is_ok() || !is_torn).then_some(appender);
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

    /// Fails unless `bytes` more may be saved. If no pin depends on it, this waits for other files to be deleted.
    fn await_room(&self, chain: &Chain, bytes: u64) -> io::Result<()> {
        let is_patient = chain.stake().is_none();
        loop {
            match expect_room(&*self.directory, bytes) {
                Err(error)
                    if is_out_of_space(&error)
                        && is_patient
                        && bytes > 0
                        && self.directory.reserve().await_room(bytes) => {}
                result => return result,
            }
        }
    }
}
