//! Lets another thread write a sync standby's [buffered](super::buffer) frames, so that its stream need not wait for the drive.

use std::sync::Arc;

use super::buffer::Unwritten;
use super::file::LogFile;
use super::{Segment, StandbyLog};
use crate::storage::Limits;

/// Work that may be done at any time while the stream lasts, or never. The log's next sync does whatever is left of it.
#[derive(Debug)]
pub struct WriteBehind {
    segment: Arc<Segment<LogFile>>,
    frames: Arc<Unwritten>,
    limits: Limits,
}

impl StandbyLog {
    pub(in crate::replica) fn write_behind(&self) -> Option<WriteBehind> {
        Some(WriteBehind {
            frames: self.buffer.due()?,
            segment: Arc::clone(&self.current),
            limits: self.limits,
        })
    }
}

impl WriteBehind {
    /// Writes until little is left. It blocks. After an error the frames stay, and the stream meets that error itself.
    pub fn run(self) {
        while self.frames.is_due(self.limits) {
            if let Err(error) = self.segment.file.write_behind(&self.frames) {
                return tracing::debug!(%error, "cannot write a standby's log ahead of its sync");
            }
        }
    }
}
