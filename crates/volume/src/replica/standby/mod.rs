//! Routes what a stream brings to the image, the journal or the spill, and commits points.

mod reload;

use std::io;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_ownership::Position;

use super::journal::Journal;
use super::snapshot::{CopyOnWriteImage, SnapshotReader};
use super::spill::{SPILL_FILES, Spill};
use crate::crash;
use crate::image::Image;
use crate::state::{Checkpoint, RecoveryPoint, Staging, State, StateFile};
use crate::storage::Directory;
use crate::units::ByteRange;
use crate::write_op::WriteOp;

/// A replica stops at least this far short of a full file system, so that a fold can finish.
const HEADROOM_BYTES_MIN: u64 = 8 << 20;
/// The free space is looked up once for this much data, which is small beside the headroom.
const ROOM_CHECK_BYTES: u64 = 1 << 20;

#[derive(Debug)]
pub struct Replica {
    directory: Arc<dyn Directory>,
    state: Arc<StateFile>,
    image: Arc<Image>,
    inner: Mutex<Inner>,
    /// Apart from `inner`, so that a report never waits for a fold.
    points: Mutex<Points>,
    /// An older image of the disk that this copy may read, but not take for its own.
    seed: Mutex<Option<Arc<Image>>>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Points {
    newest: Option<RecoveryPoint>,
    durable: Option<RecoveryPoint>,
}

#[derive(Debug)]
struct Inner {
    image: CopyOnWriteImage,
    area: StagingArea,
    /// The point at which the journal's previous segment ended, until that is retired.
    retiring: Option<RecoveryPoint>,
    /// The image has passed to a guest or to another copy, so it has no point to offer.
    is_given_up: bool,
    /// How much more data may be written before the free space is looked up again.
    unchecked_bytes_left: u64,
}

#[derive(Debug)]
enum StagingArea {
    /// There is nothing outside the image.
    Empty,
    Journal(Journal),
    Spill(Spill),
    /// An error left memory out of step with the files, which must be read again.
    Unknown,
}

impl Replica {
    pub(crate) fn recover(
        directory: &Arc<dyn Directory>,
        state: &Arc<StateFile>,
        image: &Arc<Image>,
    ) -> io::Result<Self> {
        let replica = Self {
            directory: Arc::clone(directory),
            state: Arc::clone(state),
            image: Arc::clone(image),
            inner: Mutex::new(Inner {
                image: CopyOnWriteImage::new(image),
                area: StagingArea::Unknown,
                retiring: None,
                is_given_up: false,
                unchecked_bytes_left: 0,
            }),
            points: Mutex::default(),
            seed: Mutex::default(),
        };
        replica.reset_to_last_point()?;
        Ok(replica)
    }

    /// The last checkpoint that is durable here.
    pub fn checkpoint(&self) -> Option<Checkpoint> {
        self.state.get().checkpoint
    }

    /// The newest committed point.
    pub fn point(&self) -> Option<RecoveryPoint> {
        self.points.lock().newest
    }

    pub fn durable_position(&self) -> Position {
        self.points
            .lock()
            .durable
            .map(|point| point.position)
            .unwrap_or_default()
    }

    /// Call between streams. Drops edits that belong to no point, and makes the image durable
    /// and equal to the newest point, if there is one. A catch-up stays staged.
    pub fn reset_to_last_point(&self) -> io::Result<()> {
        let inner = &mut *self.inner.lock();
        self.image.check()?;
        if matches!(inner.area, StagingArea::Journal(_) | StagingArea::Unknown) {
            self.reload(inner)?;
        }
        Ok(())
    }

    /// Call between streams. Keeps the point and a staged catch-up while `enlarge` runs.
    pub(crate) fn grow(
        &self,
        size_bytes: u64,
        enlarge: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        self.reset_to_last_point()?;
        self.run_step(|inner| {
            let StagingArea::Spill(spill) = &inner.area else {
                return enlarge();
            };
            spill.lengthen(size_bytes)?;
            enlarge()?;
            self.reload(inner)
        })
    }

    /// Makes sure that no stream resumes from the stored checkpoint. Call this when the sender
    /// starts its first pass over.
    ///
    /// A copy that has asked for a later epoch than its sender's keeps the checkpoint's position, under
    /// the number 0, from which no stream resumes. Its commit of the handoff may still take effect. If
    /// it then started as the owner from position zero, its replicas would take that for a rollback.
    pub fn forget_checkpoint(&self) -> io::Result<()> {
        // The image may come from an earlier copy whose sync failed. Pages that were never written
        // look clean, and would compare equal.
        self.image.file().evict(0..self.image.size_bytes());
        self.state.update(|state| {
            let may_win = state.epochs.asked > state.epochs.fence;
            state.checkpoint = state.checkpoint.filter(|_| may_win).map(|old| Checkpoint {
                lineage: 0,
                number: 0,
                position: old.position,
            });
        })
    }

    /// What follows, until the next point, may be of any length.
    pub fn begin_catch_up(&self) -> io::Result<()> {
        self.run_step(|inner| {
            if self.point().is_none() || matches!(inner.area, StagingArea::Spill(_)) {
                return Ok(());
            }
            self.reload(inner)?;
            let spill = Spill::create(&*self.directory, self.image.size_bytes())?;
            let staging = Staging::Spill {
                salt: spill.salt(),
                index_bytes: 0,
                is_sealed: false,
            };
            self.state.update(|state| state.staging = staging)?;
            inner.area = StagingArea::Spill(spill);
            Ok(())
        })
    }

    pub fn apply(&self, write: WriteOp) -> io::Result<()> {
        self.run_step(|inner| {
            self.take_room(inner, write.cost_bytes())?;
            match &mut inner.area {
                StagingArea::Spill(spill) => spill.push(&write, &self.image),
                _ if self.point().is_none() => self.image.apply(&write),
                _ => self.journal(inner)?.push(write),
            }
        })
    }

    /// Applies `parts`, one after the other from `offset` on.
    pub fn fill(&self, mut offset: u64, parts: Vec<Bytes>) -> io::Result<()> {
        if self.point().is_none() {
            return self.run_step(|inner| {
                self.take_room(inner, parts.iter().map(|part| part.len() as u64).sum())?;
                self.image.fill(offset, &parts)
            });
        }
        parts.into_iter().try_for_each(|data| {
            let write = WriteOp::Data { offset, data };
            offset = write.bytes().end;
            self.apply(write)
        })
    }

    /// Reads what the stream has made of the disk so far. In the journal that must be a point.
    pub fn read(&self, bytes: ByteRange) -> io::Result<Bytes> {
        if self.point().is_none() {
            // Nothing is staged, so several threads can read at once.
            return self
                .image
                .check()
                .and_then(|()| self.image.read_once(bytes));
        }
        self.run_step(|inner| {
            self.apply_to_image(inner)?;
            let mut buffer = self.image.read(bytes.clone())?;
            if let StagingArea::Spill(spill) = &inner.area {
                spill.overlay(&mut buffer, bytes.start)?;
            }
            Ok(buffer.into())
        })
    }

    pub(crate) fn set_seed(&self, seed: &Arc<Image>) {
        *self.seed.lock() = Some(Arc::clone(seed));
    }

    pub fn has_seed(&self) -> bool {
        self.seed.lock().is_some()
    }

    /// What the seed has at `bytes`, if this copy has nothing there yet. Nothing vouches for it.
    pub fn read_seed(&self, bytes: ByteRange) -> Option<Bytes> {
        let seed = self.seed.lock().clone()?;
        self.image
            .is_hole(&bytes)
            .ok()?
            .then(|| seed.read_once(bytes).ok())?
    }

    /// The stream so far equals the disk at `point`. Unless `durably`, a power cut may take the
    /// standby back to an earlier point.
    pub fn seal_point(&self, point: RecoveryPoint, durably: bool) -> io::Result<()> {
        self.run_step(|inner| {
            let newest = self.point();
            let is_new_point = newest.is_none_or(|newest| newest.position != point.position);
            match &mut inner.area {
                StagingArea::Spill(spill) => {
                    self.expect_room(spill.apply_bytes_max(&self.image))?;
                    let salt = spill.salt();
                    let index_bytes = spill.sync()?;
                    self.store_point(
                        point,
                        Staging::Spill {
                            salt,
                            index_bytes,
                            is_sealed: true,
                        },
                    )?;
                    self.reload(inner)?;
                }
                _ if newest.is_none() => {
                    self.image.sync()?;
                    self.store_point(point, Staging::Nothing)?;
                }
                StagingArea::Journal(journal) if is_new_point || journal.has_unsealed_writes() => {
                    self.seal_point_in(journal, point)?;
                }
                StagingArea::Empty if is_new_point => {
                    self.seal_point_in(self.journal(inner)?, point)?
                }
                _ => {}
            }
            self.points.lock().newest = Some(point);
            let bytes_max = self.directory.limits().unapplied_bytes;
            let is_over_limit = match &inner.area {
                StagingArea::Journal(journal) => journal.unapplied_bytes() > bytes_max,
                _ => false,
            };
            if durably || is_over_limit {
                self.apply_to_image(inner)
            } else {
                Ok(())
            }
        })
    }

    /// Makes durable all that came before the call, as `checkpoint`. A copy with no point can go
    /// on applying edits meanwhile.
    pub fn save(&self, checkpoint: Checkpoint) -> io::Result<()> {
        let store = |state: &mut State| state.checkpoint = Some(checkpoint);
        crash::point("checkpoint-before-sync");
        if self.point().is_none() {
            self.image.sync()?;
            crash::point("checkpoint-after-sync");
            return self.state.update(store);
        }
        self.run_step(|inner| match &mut inner.area {
            StagingArea::Spill(spill) => {
                let salt = spill.salt();
                let index_bytes = spill.sync()?;
                crash::point("checkpoint-after-sync");
                self.state.update(|state| {
                    state.staging = Staging::Spill {
                        salt,
                        index_bytes,
                        is_sealed: false,
                    };
                    store(state);
                })
            }
            StagingArea::Journal(journal) if journal.has_unsealed_writes() => Err(
                io::Error::other("the sender began a checkpoint in the middle of a recovery point"),
            ),
            _ => self
                .apply_to_image(inner)
                .and_then(|()| self.state.update(store)),
        })
    }

    /// Whether [`Replica::retire_segment`] has work to do.
    pub fn needs_retiring(&self) -> bool {
        self.inner.lock().retiring.is_some()
    }

    /// Frees the journal's older segment by syncing the image. The stream can go on meanwhile.
    pub fn retire_segment(&self) -> io::Result<()> {
        let before = self.state.get().staging;
        let Some(point) = self.inner.lock().retiring else {
            return Ok(());
        };
        self.image.sync()?;
        self.run_step(|inner| {
            let is_same = self.state.get().staging == before && inner.retiring == Some(point);
            if is_same {
                self.finish_retiring(inner)
            } else {
                Ok(())
            }
        })
    }

    /// A reader of the newest point. It is cut off once it pins more than `pinned_bytes_max`.
    pub fn open_snapshot(&self, pinned_bytes_max: u64) -> io::Result<Option<Arc<SnapshotReader>>> {
        let inner = &mut *self.inner.lock();
        self.image.check()?;
        if matches!(inner.area, StagingArea::Unknown) {
            self.reload(inner)?;
            // A stream that was under way has lost its place.
            inner.area = StagingArea::Unknown;
        }
        self.apply_to_image(inner)
            .inspect_err(|_| inner.area = StagingArea::Unknown)?;
        let Some(point) = self.point().filter(|_| !inner.is_given_up) else {
            return Ok(None);
        };
        inner
            .image
            .open_snapshot(&*self.directory, point, pinned_bytes_max)
            .map(Some)
    }

    pub(crate) fn disconnect_readers(&self) {
        *self.seed.lock() = None;
        let inner = &mut *self.inner.lock();
        inner.image.disconnect_all();
        inner.is_given_up = true;
    }

    /// The image is about to be written by a guest. Cuts off its frozen
    /// readers, and drops an unfinished catch-up.
    pub fn become_owner(&self) -> io::Result<()> {
        self.disconnect_readers();
        let inner = &mut *self.inner.lock();
        if matches!(inner.area, StagingArea::Spill(_)) {
            self.state.update(|state| {
                state.checkpoint = None;
                state.staging = Staging::Nothing;
            })?;
            inner.area = StagingArea::Empty;
            SPILL_FILES
                .iter()
                .try_for_each(|name| self.directory.remove(Path::new(name)))?;
        }
        Ok(())
    }

    /// Starts out as the standby that this image is known to be.
    pub fn become_standby(&self, checkpoint: Checkpoint, point: RecoveryPoint) -> io::Result<()> {
        self.state
            .update(|state| state.checkpoint = Some(checkpoint))?;
        self.store_point(point, Staging::Nothing)
    }

    /// Runs a step of the stream. After an error, nothing more is taken until `settle`.
    fn run_step<T>(&self, step: impl FnOnce(&mut Inner) -> io::Result<T>) -> io::Result<T> {
        let inner = &mut *self.inner.lock();
        self.image.check()?;
        if matches!(inner.area, StagingArea::Unknown) {
            return Err(io::Error::other(
                "the copy is recovering from an earlier error",
            ));
        }
        step(inner).inspect_err(|_| inner.area = StagingArea::Unknown)
    }

    fn journal<'a>(&self, inner: &'a mut Inner) -> io::Result<&'a mut Journal> {
        if matches!(inner.area, StagingArea::Empty) {
            let journal = Journal::create(&*self.directory, self.directory.salt()?)?;
            let staging = Staging::Journal {
                salt: journal.salt(),
                first: 0,
            };
            self.state.update(|state| state.staging = staging)?;
            inner.area = StagingArea::Journal(journal);
        }
        let StagingArea::Journal(journal) = &mut inner.area else {
            unreachable!("a catch-up has no journal")
        };
        Ok(journal)
    }

    fn seal_point_in(&self, journal: &mut Journal, point: RecoveryPoint) -> io::Result<()> {
        self.expect_room(journal.unapplied_bytes())?;
        journal.seal_point(point)
    }

    fn apply_to_image(&self, inner: &mut Inner) -> io::Result<()> {
        let StagingArea::Journal(journal) = &mut inner.area else {
            return Ok(());
        };
        let Some(point) = journal.apply_to_image(&mut inner.image)? else {
            return Ok(());
        };
        self.points.lock().durable = Some(point);
        let bytes = journal.segment_bytes();
        let is_at_point = !journal.has_unsealed_writes();
        let segment_bytes = self.directory.limits().segment_bytes;
        if bytes >= 16 * segment_bytes {
            self.image.sync()?;
            self.finish_retiring(inner)?;
        }
        if bytes >= segment_bytes && is_at_point && inner.retiring.is_none() {
            self.journal(inner)?.rotate();
            inner.retiring = Some(point);
        }
        Ok(())
    }

    fn finish_retiring(&self, inner: &mut Inner) -> io::Result<()> {
        let (Some(point), StagingArea::Journal(journal)) = (inner.retiring.take(), &inner.area)
        else {
            return Ok(());
        };
        let staging = Staging::Journal {
            salt: journal.salt(),
            first: journal.segment(),
        };
        self.state.update(|state| {
            state.point = Some(point);
            state.staging = staging;
        })
    }

    fn store_point(&self, point: RecoveryPoint, staging: Staging) -> io::Result<()> {
        self.state.update(|state| {
            state.point = Some(point);
            state.staging = staging;
        })?;
        *self.seed.lock() = None;
        *self.points.lock() = Points {
            newest: Some(point),
            durable: Some(point),
        };
        Ok(())
    }

    /// Call before writing `bytes` of what a stream has brought.
    fn take_room(&self, inner: &mut Inner, bytes: u64) -> io::Result<()> {
        if inner.unchecked_bytes_left < bytes {
            self.expect_room(bytes)?;
            inner.unchecked_bytes_left = bytes.max(ROOM_CHECK_BYTES);
        }
        inner.unchecked_bytes_left -= bytes;
        Ok(())
    }

    /// A replica can wait for space, but the guests of the disks that its host owns cannot. So it
    /// leaves them as much free space as the reserve has, which grows with what the host owns.
    fn expect_room(&self, bytes: u64) -> io::Result<()> {
        let headroom_bytes = self
            .directory
            .reserve()
            .wanted_bytes()
            .max(HEADROOM_BYTES_MIN);
        if self.directory.free_bytes()? < bytes + headroom_bytes {
            let message = "No space left for this copy; it carries on once its host has room";
            return Err(io::Error::new(io::ErrorKind::StorageFull, message));
        }
        Ok(())
    }
}
