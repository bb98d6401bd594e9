//! The one trait between what guests speak and what stores their bytes.
//!
//! A request is a value, so that it can be forwarded to another host and tried again.

use bytes::Bytes;

/// Offsets and lengths are multiples of this.
pub const SECTOR_BYTES: u64 = 512;

/// The largest disk.
pub const DISK_BYTES_MAX: u64 = 64 << 40;

/// The most that one read or write may carry.
pub const PAYLOAD_BYTES_MAX: u32 = 32 << 20;

/// A disk as one guest connection sees it.
///
/// Each connection has a thread to itself, so `execute` may block briefly on that guest's own
/// disk (a write to the page cache, say). Anything slower yields.
pub trait BlockDevice: Send + Sync + 'static {
    fn size_bytes(&self) -> u64;

    fn is_read_only(&self) -> bool;

    /// Requests may overlap in time, and finish in any order. The caller has passed each through
    /// [`Request::check`], and polls it to its end, even if the guest has gone.
    fn execute(&self, request: Request) -> impl Future<Output = Result<Reply, Error>> + Send;

    /// The guest has gone without waiting for its answers. Requests that have not touched the disk
    /// should end now, or they could land over what it writes when it is back.
    fn hang_up(&self) {}

    /// Replies have been given to the guest's TCP socket. If the guest is dead, a reset will follow.
    fn replies_sent(&self) {}
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    Read {
        offset: u64,
        length: u32,
    },
    Write {
        offset: u64,
        data: Bytes,
        fua: bool,
    },
    /// A trim or a write of zeroes: either way the range reads as zeroes, and takes no space.
    Zero {
        offset: u64,
        length: u64,
        fua: bool,
    },
    /// Covers every write acknowledged before it, on any connection to the disk.
    Flush,
    /// Asks which parts of the range are holes.
    Extents {
        offset: u64,
        length: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    Done,
    Data(Bytes),
    /// At least one extent, consecutive from the request's offset. They may stop short of its end.
    Extents(Vec<Extent>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extent {
    pub length: u64,
    /// A hole takes no space and reads as zeroes.
    pub hole: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The request had no effect, and never will.
    #[error("this copy does not own the disk")]
    NotOwner,
    /// The export is a standby's, or it is a plain export of a disk that is attached.
    #[error("this export is read-only")]
    ReadOnly,
    /// The request had no effect, and neither will any other from the same attachment.
    #[error("this attachment has been fenced or detached")]
    Fenced,
    #[error("{length} bytes at {offset} are misaligned, too many or outside the disk")]
    Invalid { offset: u64, length: u64 },
    #[error("no space is left for the write")]
    NoSpace,
    /// A write that fails like this may or may not have landed.
    #[error("I/O error: {0}")]
    Io(String),
    /// Any answer could mislead the guest, so its connection must be dropped without one.
    #[error("the connection cannot go on: {0}")]
    MustDisconnect(String),
}

impl Request {
    /// The one gate for requests from outside.
    pub fn check(&self, device: &impl BlockDevice) -> Result<(), Error> {
        let (offset, length, carries_data) = match self {
            Self::Flush => return Ok(()),
            Self::Read { offset, length } => (*offset, u64::from(*length), true),
            Self::Write { offset, data, .. } => (*offset, data.len() as u64, true),
            Self::Zero { offset, length, .. } | Self::Extents { offset, length } => {
                (*offset, *length, false)
            }
        };
        if self.is_write() && device.is_read_only() {
            return Err(Error::ReadOnly);
        }
        let inside = offset
            .checked_add(length)
            .is_some_and(|end| end <= device.size_bytes());
        let aligned = offset.is_multiple_of(SECTOR_BYTES) && length.is_multiple_of(SECTOR_BYTES);
        let too_long = carries_data && length > u64::from(PAYLOAD_BYTES_MAX);
        if !inside && matches!(self, Self::Write { .. }) {
            Err(Error::NoSpace)
        } else if !inside || !aligned || too_long || length == 0 {
            Err(Error::Invalid { offset, length })
        } else {
            Ok(())
        }
    }

    pub fn is_write(&self) -> bool {
        matches!(self, Self::Write { .. } | Self::Zero { .. })
    }
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        match error.kind() {
            std::io::ErrorKind::StorageFull | std::io::ErrorKind::QuotaExceeded => Self::NoSpace,
            _ => Self::Io(error.to_string()),
        }
    }
}
