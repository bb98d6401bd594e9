//! Stages a guest's write, but only if the write is sure to find room later, in the image and for the old blocks that it overwrites.
//!
//! With plenty of free space, a part of the host's reserve stands for both. Otherwise the image is given its blocks, and the
//! old ones are saved, while the guest can still be told that they do not fit.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::RwLock;
use tokio::sync::futures::Notified;

use super::Tracker;
use crate::error::VolumeError;
use crate::image::Room;
use crate::log::{Hashing, checksums};
use crate::storage::{Reservation, on_blocking_thread};
use crate::tracking::batch::{Patience, Staged, is_memory_short};
use crate::units::{BLOCK_BYTES, ByteRange};
use crate::write_op::WriteOp;

/// How long a guest's thread waits for a write that is being staged alone. A trim takes less.
const TURN_TIMEOUT: Duration = Duration::from_millis(1);

/// Where the reserve promises nothing, old blocks are saved later only with this much free space beside the headroom. It is
/// twice what a host can stage.
const ABUNDANT_BYTES: u64 = 256 << 20;

/// What the threads that stage writes share.
#[derive(Debug, Default)]
pub(super) struct Admission {
    /// Ordinary writes share this lock. A write that may trim or allocate blocks has it alone.
    pub turn: RwLock<()>,
    /// Whether the file system had plenty of free space at a recent look.
    has_plenty: AtomicBool,
    /// Whether it even had [`ABUNDANT_BYTES`].
    has_abundance: AtomicBool,
    /// The last batch that was open at such a look.
    looked_at: AtomicU64,
}

impl Tracker {
    /// Stages `write`. A write that needs new blocks on a full file system is refused. This fails with
    /// `WouldBlock` if it needs more `patience`, as a trim always does.
    pub(crate) fn stage(
        self: &Arc<Self>,
        write: &WriteOp,
        patience: Patience,
    ) -> io::Result<Staged> {
        self.image.check()?;
        let would_block = io::ErrorKind::WouldBlock;
        let turn = &self.admission.turn;
        let _turn = match patience {
            Patience::Any => (Some(turn.write()), None),
            _ if write.data().is_none() => return Err(would_block.into()),
            _ => (
                None,
                Some(turn.try_read_for(TURN_TIMEOUT).ok_or(would_block)?),
            ),
        };
        let Some(reservation) = self.secure_room(write, patience)? else {
            return Ok(Staged::Full);
        };

        let mut pipeline = self.pipeline.lock();
        if let Some(fault) = pipeline.fault().cloned() {
            let (kind, message) = (fault.kind, fault.message);
            return Err(VolumeError::TrackerFault { kind, message }.into());
        }
        let Some(batch) = pipeline.begin_write() else {
            return Ok(Staged::Full);
        };
        let claim = self.buffer.claim(batch.sequence, &mut batch.cursor, write);
        // A write that finds no memory is applied before it is answered. Recovery skips a batch that the
        // buffer lacks and those before it, so no other write may be staged then.
        let may_bypass = pipeline.applied() == pipeline.newest();
        drop(pipeline);

        let checksums = checksums(write, Hashing::for_copy(&self.state));
        let is_buffered = self.buffer.fill(&claim, write);
        let is_staged = is_buffered || (may_bypass && patience == Patience::Any);
        let has_sealed = self.update(|pipeline| {
            pipeline.end_write(|batch| {
                if is_buffered {
                    self.buffer
                        .publish(&claim, &mut batch.cursor, write, &checksums);
                }
                if is_staged {
                    batch.push(write.clone(), &checksums, reservation);
                    self.backpressure.count(write.cost_bytes());
                }
            })
        });
        if has_sealed {
            self.progress.notify_waiters();
        }
        match (is_buffered, is_staged) {
            (true, _) => Ok(Staged::Yes),
            (false, true) => self.apply_staged().map(|()| Staged::Yes),
            (false, false) if may_bypass => Err(would_block.into()),
            (false, false) => Ok(Staged::Full),
        }
    }

    /// Returns a future for [`Tracker::make_room`]. Call this before the write is tried.
    pub(crate) fn progress(&self) -> Notified<'_> {
        self.progress.notified()
    }

    /// Waits until a write for which there was no room should be tried again.
    pub(crate) async fn make_room(self: &Arc<Self>, progress: Notified<'_>) -> io::Result<()> {
        let will_progress = self.update(|pipeline| {
            pipeline.want_room();
            pipeline.has_task() && pipeline.fault().is_none()
        });
        if !will_progress {
            return self.make_all_room().await;
        }
        progress.await;
        Ok(())
    }

    /// Applies every staged write, on a thread that may block.
    pub(crate) async fn make_all_room(self: &Arc<Self>) -> io::Result<()> {
        let this = Arc::clone(self);
        on_blocking_thread(async move { this.log_and_apply(this.newest_sequence()).await }).await
    }

    /// Gives back the memory that the write buffer is not using, if the guest is idle or memory is short. It blocks.
    pub(super) fn shrink_buffer(&self) {
        let is_idle = !self.has_unapplied_writes() && !self.pipeline.lock().is_sync_due();
        if is_idle {
            self.admission.has_plenty.store(false, Ordering::Relaxed);
            self.admission.looked_at.store(0, Ordering::Relaxed);
        }
        if (is_idle || is_memory_short())
            && let Some(_no_writes) = self.admission.turn.try_write_for(TURN_TIMEOUT)
        {
            for (sequence, cursor) in self.update(|pipeline| pipeline.slots()) {
                self.buffer.shrink(sequence, &cursor);
            }
        }
    }

    /// Secures room for `write`. Returns the write's reservation, if it has one, or `None`
    /// if earlier writes must be applied first.
    fn secure_room(
        &self,
        write: &WriteOp,
        patience: Patience,
    ) -> io::Result<Option<Option<Reservation>>> {
        let (history, writes) = (self.image.history(), std::slice::from_ref(write));
        // Any other instant gives way if its old blocks turn out not to fit.
        let mut must_save = history.has_stake() && history.is_chain_touched_by(writes);
        let parts = match write {
            WriteOp::Zero { .. } => {
                must_save = must_save && history.lacks_data_of(&self.image, write)?;
                self.image.admit_zeroing(&write.bytes())?
            }
            WriteOp::Data { .. } => {
                if self.has_plenty_of_space(patience)? {
                    if let Some(reservation) = self.image.reserve_for(write.bytes(), must_save) {
                        return Ok(Some(Some(reservation)));
                    }
                    must_save &= history.reserve().makes_promises()
                        || !self.admission.has_abundance.load(Ordering::Relaxed);
                }
                vec![write.bytes()]
            }
        };
        if must_save && patience != Patience::Any {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        for part in parts {
            if !self.secure_blocks(part, patience)? {
                return Ok(None);
            }
        }
        if must_save {
            history.preserve_early(&self.image, writes, Room::Spare)?;
        }
        Ok(Some(None))
    }

    /// Gives `bytes` their blocks in the image. Returns `false` if earlier writes must be applied first.
    fn secure_blocks(&self, bytes: ByteRange, patience: Patience) -> io::Result<bool> {
        // A staged trim would free the blocks again before the write reaches them.
        if self.pipeline.lock().has_trim_in(&bytes) {
            return Ok(false);
        }
        if patience != Patience::Any {
            return match patience == Patience::Brief && self.image.has_blocks(bytes)? {
                true => Ok(true),
                false => Err(io::ErrorKind::WouldBlock.into()),
            };
        }
        if !self.image.allocate(bytes.clone())? {
            // A staged write could land between the read of the old data and its write.
            if !self.staged_in(&bytes).is_empty() {
                return Ok(false);
            }
            self.image.allocate_by_writing(bytes)?;
        }
        Ok(true)
    }

    /// Whether the staged writes are likely to fit into the free space. If the space is gone when they are
    /// applied, they use the reserve. While it is scarce, it is looked up once for each batch.
    fn has_plenty_of_space(&self, patience: Patience) -> io::Result<bool> {
        let Admission {
            has_plenty,
            looked_at,
            ..
        } = &self.admission;
        if !has_plenty.load(Ordering::Relaxed) {
            let open = self.pipeline.lock().sealed().next();
            if patience == Patience::None {
                return Err(io::ErrorKind::WouldBlock.into());
            } else if looked_at.swap(open.0, Ordering::Relaxed) != open.0 {
                self.look_at_space()?;
            }
        }
        Ok(has_plenty.load(Ordering::Relaxed))
    }

    /// Looks up the free space. Whoever applies batches does that, so that the guest's thread need not.
    pub(super) fn look_at_space(&self) -> io::Result<()> {
        let batches_bytes = self.directory.limits().plenty_bytes();
        // Small writes may each take a whole unit, but never more than is reserved for them.
        let units_bytes = batches_bytes / BLOCK_BYTES * self.image.allocation_unit_bytes();
        let reserve = self.directory.reserve();
        let needed_bytes = units_bytes.min(batches_bytes + reserve.held_bytes() / 2);
        let free_bytes = (self.directory.free_bytes()?).saturating_sub(reserve.claimed_bytes());
        let Admission {
            has_plenty,
            has_abundance,
            ..
        } = &self.admission;
        let is_abundant = free_bytes >= ABUNDANT_BYTES + reserve.headroom_bytes();
        has_abundance.store(is_abundant, Ordering::Relaxed);
        has_plenty.store(free_bytes >= needed_bytes, Ordering::Relaxed);
        Ok(())
    }
}
