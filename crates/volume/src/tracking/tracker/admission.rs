//! Stages a guest's write, but only if the write is sure to find room in the image later.

use std::io;
use std::time::Duration;

use super::Tracker;
use crate::error::VolumeError;
use crate::tracking::staging_log::{Patience, Staged, StagingFiles};
use crate::write_op::WriteOp;

use tidewater_ownership::Sequence;

/// How long a thread with no patience waits for another to stage its write. Copying the largest
/// write takes less.
const TURN_TIMEOUT: Duration = Duration::from_millis(1);

/// The state that only the thread which is staging a write may use.
#[derive(Debug)]
pub(super) struct Admission {
    files: StagingFiles,
    /// The last batch for which the free space was looked up, and whether there was plenty.
    space: Option<(Sequence, bool)>,
    /// The last batch whose file may hold a write that was then not staged.
    last_refused: Sequence,
}

impl Admission {
    pub(super) fn new(files: StagingFiles) -> Self {
        Self {
            files,
            space: None,
            last_refused: Sequence::ZERO,
        }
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
        let shared = self.shared.lock();
        if let Some((kind, message)) = &shared.fault {
            return Err(VolumeError::TrackerFault {
                kind: *kind,
                message: message.clone(),
            }
            .into());
        }
        if shared.staging_log.is_full() {
            return Ok(Staged::Full);
        }
        let sequence = shared.staging_log.open_sequence();
        drop(shared);

        let mut reservation = None;
        if matches!(write, WriteOp::Data { .. }) {
            if self.has_plenty_of_space(&mut admission, sequence)? {
                reservation = self.image.reserve_for(write.bytes());
            }
            if reservation.is_none() {
                // A staged trim would free the blocks again before this write reaches them.
                if self.shared.lock().staging_log.has_trim_in(&write.bytes()) {
                    return Ok(Staged::Full);
                }
                if patience == Patience::Any {
                    self.image.allocate(write.bytes())?;
                } else if !self.image.has_blocks(write.bytes())? {
                    return Err(would_block.into());
                }
            }
        }
        let appended = admission.files.append(sequence, write, patience);
        let Ok(Some(open_bytes)) = appended else {
            admission.last_refused = sequence;
            return appended.map(|_| Staged::Full);
        };

        let mut shared = self.shared.lock();
        let was_idle = shared.staging_log.waiting_since().is_none();
        shared
            .staging_log
            .push(write.clone(), reservation, open_bytes);
        self.backpressure.count(write.cost_bytes());
        if was_idle || shared.staging_log.is_filling() {
            self.apply_due.notify_one();
        }
        Ok(Staged::Yes)
    }

    /// Whether a write is being staged, or is staged and has yet to reach the image.
    pub(crate) fn has_unapplied_writes(&self) -> bool {
        self.admission.is_locked() || self.applied_sequence() < self.newest_sequence()
    }

    /// The highest sequence that recovery could find in any snapshot that has been taken so far.
    pub(crate) fn highest_recoverable_sequence(&self) -> Sequence {
        let admission = self.admission.lock();
        self.newest_sequence().max(admission.last_refused)
    }

    /// Whether batch `sequence` and the one before it are likely to fit into the free space. This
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
                let needed_bytes = 2 * self.directory.limits().batch_bytes;
                let is_plenty = self.directory.free_bytes()? >= needed_bytes;
                admission.space = Some((sequence, is_plenty));
                Ok(is_plenty)
            }
        }
    }
}
