//! Tells a guest that reconnects whether the disk still has every write that was acknowledged to
//! it.

use std::fmt;
use std::str::FromStr;

use crate::ids::Epoch;
use crate::record::DiskRecord;

/// A period of one disk's life in which no acknowledged write can have been lost.
///
/// Moves and restarts of an agent do not end a session. A power loss at the owner does, because it
/// may drop writes that were not flushed, and so does deleting the disk. A guest presents its
/// session when it reconnects, as the text after the `@` in an export's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WriteSession {
    /// The epoch in which the session began.
    pub since: Epoch,
    /// 32 bits from the disk's id, which distinguish it from a later disk of the same name.
    pub disk: u64,
}

/// The error for text that is not a [`WriteSession`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("what follows the @ must be as `tidewater disk attach` printed it")]
pub struct InvalidWriteSession;

impl DiskRecord {
    /// Returns the disk's current write session.
    pub fn write_session(&self) -> WriteSession {
        WriteSession {
            since: self.no_loss_since,
            disk: self.tag().into(),
        }
    }

    /// Returns whether this record shows that `write_session` has ended. A record from before that
    /// session began does not.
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
