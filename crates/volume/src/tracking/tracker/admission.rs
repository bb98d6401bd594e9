//! Takes a guest's edit into the stage, but only if it is sure to find room in the image later.

use std::io;

use super::Tracker;
use crate::tracking::staging_log::{Staged, StagingFiles};
use crate::write_op::WriteOp;

use tidewater_ownership::Sequence;

/// What only the thread that is staging an edit may use.
#[derive(Debug)]
pub(super) struct Admission {
    files: StagingFiles,
    /// The last batch for which the free space was looked up, and whether there was plenty.
    space: Option<(Sequence, bool)>,
    /// The last batch whose file may hold an edit that was then not staged.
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
    /// Stages `edit`. A write that needs new blocks on a full file system is refused.
    pub(crate) fn stage(&self, edit: &WriteOp) -> io::Result<Staged> {
        self.image.check()?;
        let mut admission = self.admission.lock();
        let front = self.front.lock();
        if let Some((kind, message)) = &front.fault {
            return Err(io::Error::new(*kind, message.clone()));
        }
        if front.stage.is_full() {
            return Ok(Staged::Full);
        }
        let sequence = front.stage.open_sequence();
        drop(front);

        let mut pledge = None;
        if matches!(edit, WriteOp::Data { .. }) {
            if self.has_plenty_of_space(&mut admission, sequence)? {
                pledge = self.image.pledge(edit.bytes());
            }
            if pledge.is_none() {
                // A staged trim would free the blocks again before this write reaches them.
                if self.front.lock().stage.has_trim_in(&edit.bytes()) {
                    return Ok(Staged::Full);
                }
                self.image.allocate(edit.bytes())?;
            }
        }
        let appended = admission.files.append(sequence, edit);
        let Ok(Some(open_bytes)) = appended else {
            admission.last_refused = sequence;
            return appended.map(|_| Staged::Full);
        };

        let mut front = self.front.lock();
        let was_idle = front.stage.waiting_since().is_none();
        front.stage.push(edit.clone(), pledge, open_bytes);
        self.backpressure.count(edit.cost_bytes());
        if was_idle || front.stage.is_filling() {
            self.commit_due.notify_one();
        }
        Ok(Staged::Yes)
    }

    /// The highest sequence that recovery could find in any snapshot that has been taken so far.
    pub(crate) fn highest_recoverable_sequence(&self) -> Sequence {
        let admission = self.admission.lock();
        self.newest_sequence().max(admission.last_refused)
    }

    /// Whether batch `sequence` and the one before it are likely to fit into the free space. This is
    /// looked up once for each batch. If the space is gone when they are applied, the reserve pays.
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
