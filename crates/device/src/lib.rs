//! The interface between the protocols that guests speak and the storage behind them.
//!
//! The NBD and vhost-user servers translate each guest's command into a [`Request`], and pass it to
//! a [`BlockDevice`]. A request is a plain value, so it can be forwarded to another host and
//! retried.

mod buffer;
mod pages;
mod polling;
mod sector_hashes;
mod zeroing;

use std::ops::Range;

pub use buffer::Buffer;
use bytes::Bytes;
pub use polling::{Polling, give_way};
pub use sector_hashes::sector_hashes;
pub use zeroing::zero_in_place;

/// The size of a sector. Every request's offset and length is a multiple of it.
pub const SECTOR_BYTES: u64 = 512;

/// The size of the largest disk that Tidewater accepts, which is 64 TiB.
pub const DISK_BYTES_MAX: u64 = 64 << 40;

/// The most data that one read or write may carry. The NBD specification advises clients to assume
/// this maximum when a server states none.
pub const PAYLOAD_BYTES_MAX: u32 = 32 << 20;

/// Returns whether a disk can have this size.
pub fn is_disk_size(size_bytes: u64) -> bool {
    (1..=DISK_BYTES_MAX).contains(&size_bytes) && size_bytes.is_multiple_of(SECTOR_BYTES)
}

/// A disk as one guest connection sees it.
///
/// A connection's requests all run on one thread, which it may share with a few other connections. So
/// `execute` may block briefly, for example to stage a write. It must yield during anything slower.
pub trait BlockDevice: Send + Sync + 'static {
    /// Returns the disk's size.
    fn size_bytes(&self) -> u64;

    /// Returns whether every write to this device is refused.
    fn is_read_only(&self) -> bool;

    /// Carries out one request. Several may be in progress at once, and may finish in any order.
    ///
    /// The caller must have passed the request through [`Request::check`]. It must poll the future
    /// to its end, even if the guest has disconnected.
    fn execute(&self, request: Request) -> impl Future<Output = Result<Reply, Error>> + Send;

    /// Carries out a request for zeroes that forbids holes. It must have been checked like a [`Request::Zero`].
    fn zero_in_place(
        &self,
        bytes: Range<u64>,
        fua: bool,
    ) -> impl Future<Output = Result<Reply, Error>> + Send
    where
        Self: Sized,
    {
        zero_in_place(self, bytes, fua, true)
    }

    /// Describes which parts of `bytes` have changed since an earlier backup, in one or more consecutive
    /// extents that may stop short of its end. Only a backup's export knows that. It never blocks.
    fn changes(&self, _bytes: Range<u64>) -> Result<Vec<ChangeExtent>, Error> {
        Err(Error::Io("this export has no record of changes".into()))
    }

    /// Tells the device that the calling thread, which has a runtime, is about to serve its guest.
    fn start(&self) {}

    /// Tells the device that the guest has disconnected without waiting for its replies.
    ///
    /// Requests that have not touched the disk should end now. They could otherwise overwrite what
    /// the guest writes after it reconnects.
    fn hang_up(&self) {}

    /// Tells the device that the guest has said goodbye, so it has not merely lost its connection.
    fn note_goodbye(&self) {}

    /// A server whose guest may be on a TCP socket calls this after it has polled its requests. A
    /// device that needs a sign of life calls `send`, which makes the server send bytes for the
    /// guest's host to acknowledge. A server that will have none to send closes the connection.
    fn probe_client(&self, _send: impl FnOnce()) {}

    /// Advances this thread's exchanges with sync standbys without its runtime's help, and returns whether it has any.
    /// A server calls this whenever it polls its requests. It never blocks.
    fn poll_standbys(&self) -> bool {
        false
    }
}

/// One command from a guest. Offsets and lengths are in bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    /// Reads a range, and is answered with [`Reply::Data`].
    Read {
        /// Where the range starts.
        offset: u64,
        /// How many bytes to read.
        length: u32,
    },
    /// Writes a range.
    Write {
        /// Where the range starts.
        offset: u64,
        /// The bytes to write.
        data: Bytes,
        /// Force unit access: the write must be durable before it is acknowledged.
        fua: bool,
    },
    /// Trims a range or writes zeroes to it. Either way the range then reads as zeroes, and takes
    /// no space unless the disk is thick.
    Zero {
        /// Where the range starts.
        offset: u64,
        /// How many bytes to set to zero.
        length: u64,
        /// Force unit access: the change must be durable before it is acknowledged.
        fua: bool,
    },
    /// Makes every write durable that was acknowledged before it, on any connection to the disk.
    Flush,
    /// Asks which parts of a range are holes, and is answered with [`Reply::Extents`].
    Extents {
        /// Where the range starts.
        offset: u64,
        /// How many bytes to describe.
        length: u64,
    },
}

/// The result of a [`Request`] that has succeeded.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    /// A write, a zeroing or a flush has finished.
    Done,
    /// The bytes that were read.
    Data(Bytes),
    /// One or more consecutive extents, starting at the request's offset. They may stop short of
    /// the end of the requested range.
    Extents(Vec<Extent>),
}

/// A range of a disk that is either all hole or all data.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extent {
    /// The extent's length in bytes.
    pub length: u64,
    /// Whether the extent is a hole, which takes no space and reads as zeroes.
    pub hole: bool,
}

/// A range of a disk of which either every block or none is marked as changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChangeExtent {
    /// The extent's length in bytes.
    pub length: u64,
    /// Whether the extent may have been written.
    pub is_changed: bool,
}

/// Why a [`Request`] failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The copy does not own the disk. The request had no effect and never will, so it can be
    /// retried at the owner.
    #[error("this copy does not own the disk")]
    NotOwner,
    /// The export is a standby's, or it is a plain export of a disk that is attached.
    #[error("this export is read-only")]
    ReadOnly,
    /// The request had no effect, and neither will any other from the same attachment.
    #[error("this attachment has been fenced or detached")]
    Fenced,
    /// The request's range is empty, misaligned, too long or outside the disk.
    #[error("{length} bytes at {offset} are misaligned, too many or outside the disk")]
    Invalid {
        /// The request's offset.
        offset: u64,
        /// The request's length.
        length: u64,
    },
    /// The host's file system is full, or a write reaches past the end of the disk.
    #[error("no space is left for the write")]
    NoSpace,
    /// The storage failed. A write that fails in this way may or may not have reached the disk.
    #[error("I/O error: {0}")]
    Io(String),
    /// Any reply could mislead the guest, so its connection must be closed without one.
    #[error("the connection cannot go on: {0}")]
    MustDisconnect(String),
}

impl Request {
    /// Checks that `device` can carry out this request. Every request from a guest or a peer must
    /// pass this check before it is executed.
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

    /// Returns how much data this request reads or writes.
    pub fn data_bytes(&self) -> u64 {
        match self {
            Self::Read { length, .. } => u64::from(*length),
            Self::Write { data, .. } => data.len() as u64,
            Self::Zero { .. } | Self::Flush | Self::Extents { .. } => 0,
        }
    }

    /// Returns whether this request changes the disk's contents.
    pub fn is_write(&self) -> bool {
        matches!(self, Self::Write { .. } | Self::Zero { .. })
    }
}

impl Error {
    /// Whether this promises that its request has had no effect.
    pub fn is_refusal(&self) -> bool {
        match self {
            Self::NotOwner | Self::ReadOnly | Self::Fenced | Self::Invalid { .. } => true,
            Self::NoSpace | Self::Io(_) | Self::MustDisconnect(_) => false,
        }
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

/// Returns the 64-bit XXH3 hash of some of a disk's data.
#[inline(never)]
pub fn xxh3(seed: u64, data: &[u8]) -> u64 {
    twox_hash::XxHash3_64::oneshot_with_seed(seed, data)
}
