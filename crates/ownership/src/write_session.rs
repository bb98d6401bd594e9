//! What a guest relies on when it reconnects.

use std::fmt;
use std::str::FromStr;

use crate::ids::Epoch;
use crate::record::DiskRecord;

/// One stretch of one disk's life in which no acknowledged write can have been lost. Moves and
/// restarts don't end it. The owner's loss of power does, and so does deleting the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WriteSession {
    pub since: Epoch,
    /// Random bits of the disk's id, which tell it from a later disk of the same name.
    pub disk: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("what follows the @ must be as `tidewater disk attach` printed it")]
pub struct InvalidWriteSession;

impl DiskRecord {
    pub fn write_session(&self) -> WriteSession {
        let disk = self.id.as_u64_pair().1 & u64::from(u32::MAX);
        WriteSession {
            since: self.no_loss_since,
            disk,
        }
    }

    /// Whether this record shows that `write_session` is over. An older record cannot.
    pub fn has_session_ended(&self, write_session: WriteSession) -> bool {
        let now = self.write_session();
        self.deleted || now.disk != write_session.disk || now.since > write_session.since
    }
}

impl fmt::Display for WriteSession {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}-{:08x}", self.since, self.disk)
    }
}

impl FromStr for WriteSession {
    type Err = InvalidWriteSession;

    fn from_str(text: &str) -> Result<Self, InvalidWriteSession> {
        let (since, disk) = text.split_once('-').ok_or(InvalidWriteSession)?;
        match (since.parse(), u64::from_str_radix(disk, 16)) {
            (Ok(since), Ok(disk)) => Ok(Self {
                since: Epoch(since),
                disk,
            }),
            _ => Err(InvalidWriteSession),
        }
    }
}
