//! Stages a guest's write, but only if the write is sure to find room in the image later.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_ownership::Sequence;
use tokio::sync::futures::Notified;

use super::Tracker;
use crate::error::VolumeError;
use crate::storage::{Reservation, on_blocking_thread};
use crate::tracking::staging_log::{Patience, Staged, StagingFiles};
use crate::units::{BLOCK_BYTES, ByteRange};
use crate::write_op::WriteOp;

/// How long a thread with no patience waits for another to stage its write. Copying the largest
/// write takes less.
const TURN_TIMEOUT: Duration = Duration::from_millis(1);

/// The state that only the thread which is staging a write may use.
#[derive(Debug)]
pub(super) struct Admission {
    files: StagingFiles,
    /// The last batch for which the free space was looked up, and whether there was plenty.
    space: Option<(Sequence, bool)>,
}

impl Admission {
    pub(super) fn new(files: StagingFiles) -> Self {
        Self { files, space: None }
    }
}

impl Tracker {
    /// Stages `write`. A write that needs new blocks on a full file system is refused. Without
    /// `patience`, this fails with `WouldBlock` instead of waiting for a lock.
    pub(crate) fn stage(&self, write: &WriteOp, patience: Patience) -> io::Result<Staged> {
        self.image.check()?;
        let would_block = io::ErrorKind::WouldBlock;
        let mut admission = match patience {
            Patience::None => self
                .admission
                .try_lock_for(TURN_TIMEOUT)
                .ok_or(would_block)?,
            Patience::Any => self.admission.lock(),
        };
        let mut pipeline = self.pipeline.lock();
        if let Some(fault) = pipeline.fault().cloned() {
            let (kind, message) = (fault.kind, fault.message);
            return Err(VolumeError::TrackerFault { kind, message }.into());
        }
        let Some(sequence) = pipeline.begin_write() else {
            return Ok(Staged::Full);
        };
        drop(pipeline);

        let appended = self.append(&mut admission, sequence, write, patience);
        let (staged, has_sealed) = self.update(|pipeline| {
            let staged = appended.map(|appended| {
                appended.map_or(Staged::Full, |reservation| {
                    pipeline.push(write.clone(), reservation, Instant::now());
                    self.backpressure.count(write.cost_bytes());
                    Staged::Yes
                })
            });
            (staged, pipeline.end_write())
        });
        if has_sealed {
            self.progress.notify_waiters();
        }
        staged
    }

    /// Returns a future for [`Tracker::make_room`]. Call this before the write is tried.
    pub(crate) fn progress(&self) -> Notified<'_> {
        self.progress.notified()
    }

    /// Waits until a write that has found the staging log full should be tried again.
    pub(crate) async fn make_room(self: &Arc<Self>, progress: Notified<'_>) -> io::Result<()> {
        let has_task = self.update(|pipeline| {
            pipeline.want_room();
            pipeline.has_task()
        });
        if !has_task {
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

    /// Secures room in the image for `write`, and appends it to the file of batch `sequence`. Returns
    /// the write's reservation, if it has one, or `None` if earlier writes must be applied first.
    fn append(
        &self,
        admission: &mut Admission,
        sequence: Sequence,
        write: &WriteOp,
        patience: Patience,
    ) -> io::Result<Option<Option<Reservation>>> {
        let mut reservation = None;
        if matches!(write, WriteOp::Data { .. }) {
            if self.has_plenty_of_space(admission, sequence)? {
                reservation = self.image.reserve_for(write.bytes());
            }
            if reservation.is_none() && !self.secure_blocks(write.bytes(), patience)? {
                return Ok(None);
            }
        } else {
            for part in self.image.admit_zeroing(&write.bytes())? {
                if !self.secure_blocks(part, patience)? {
                    return Ok(None);
                }
            }
        }
        let staged = admission.files.append(sequence, write, patience)?;
        Ok((staged == Staged::Yes).then_some(reservation))
    }

    /// Gives `bytes` their blocks in the image. Returns `false` if earlier writes must be applied first.
    fn secure_blocks(&self, bytes: ByteRange, patience: Patience) -> io::Result<bool> {
        // A staged trim would free the blocks again before the write reaches them.
        if self.pipeline.lock().has_trim_in(&bytes) {
            return Ok(false);
        }
        if patience == Patience::None {
            return match self.image.has_blocks(bytes)? {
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

    /// Whether batch `sequence` and the ones before it are likely to fit into the free space. This
    /// is looked up once for each batch. If the space is gone when they are applied, they use the
    /// reserve.
    fn has_plenty_of_space(
        &self,
        admission: &mut Admission,
        sequence: Sequence,
    ) -> io::Result<bool> {
        match admission.space {
            Some((batch, is_plenty)) if batch == sequence => Ok(is_plenty),
            _ => {
                let batches_bytes = 8 * self.directory.limits().batch_bytes;
                // Small writes may each take a whole unit, but never more than is reserved for them.
                let units_bytes = batches_bytes / BLOCK_BYTES * self.image.allocation_unit_bytes();
                let needed_bytes =
                    units_bytes.min(batches_bytes + self.directory.reserve().held_bytes() / 2);
                let is_plenty = self.directory.free_bytes()? >= needed_bytes;
                admission.space = Some((sequence, is_plenty));
                Ok(is_plenty)
            }
        }
    }
}
