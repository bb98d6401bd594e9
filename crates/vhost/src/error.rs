//! The errors for a guest that breaks the rules of virtio, and for a hypervisor that breaks those
//! of vhost-user.

use std::io;

/// A mistake in what the guest put in its memory. It fails one request or disables one ring, and
/// never ends the process.
#[derive(Debug, thiserror::Error)]
pub(crate) enum GuestError {
    #[error("a request starts at descriptor {head}, outside its ring of {ring_size} entries")]
    HeadOutsideRing { head: u16, ring_size: u16 },
    #[error("the request at descriptor {head} was made again before it was completed")]
    HeadInUse { head: u16 },
    #[error("the request at descriptor {head} is being completed, but is not outstanding")]
    NotOutstanding { head: u16 },
    #[error("descriptor {index} is outside its table of {entries} entries")]
    DescriptorOutsideTable { index: u16, entries: u32 },
    #[error("the request at descriptor {head} has an indirect table inside another")]
    NestedIndirectTable { head: u16 },
    #[error("the request at descriptor {head} has a readable buffer after a writable one")]
    ReadableAfterWritable { head: u16 },
    #[error("the chain of descriptors from {head} is too long, or is a cycle")]
    ChainTooLong { head: u16 },
    #[error("a request cannot have {readable_bytes} readable and {writable_bytes} writable bytes")]
    RequestLength {
        readable_bytes: u64,
        writable_bytes: u64,
    },
    #[error("the offset of sector {sector} does not fit in 64 bits")]
    SectorOutOfRange { sector: u64 },
    #[error("a request to discard or zero has {bytes} bytes of ranges, and not exactly one range")]
    NotOneRange { bytes: u32 },
    #[error("the address {address:#x} is outside the guest's memory")]
    OutsideMemory { address: u64 },
    /// A ring's field is misaligned, or crosses the end of a region.
    #[error(transparent)]
    Memory(#[from] vm_memory::VolatileMemoryError),
    #[error(transparent)]
    Fault(#[from] MemoryFault),
}

/// The kernel could not supply a page of the memory that the hypervisor shared. This ends the
/// connection.
#[derive(Debug, thiserror::Error)]
#[error("a page of the guest's memory is unavailable; its file may be on a full file system")]
pub(crate) struct MemoryFault;

/// A message from the hypervisor that the server refuses. It ends the connection.
#[derive(Debug, thiserror::Error)]
pub(crate) enum HypervisorError {
    #[error(
        "shared memory is smaller than the hypervisor says: {length} bytes at offset {offset} are \
         not within its {file_bytes} bytes"
    )]
    SharedMemoryTooSmall {
        offset: u64,
        length: u64,
        file_bytes: u64,
    },
    #[error("a memory region of {length} bytes at {address:#x} wraps around")]
    RegionWraps { address: u64, length: u64 },
    #[error("the address {address:#x} of a ring is not in shared memory")]
    AddressNotShared { address: u64 },
    #[error("{size} bytes at offset {offset} are not within the configuration space")]
    OutsideConfiguration { offset: u32, size: u32 },
    #[error("the features {features:#x} change the layout of a ring, and were not offered")]
    OtherLayout { features: u64 },
    #[error("the device has no ring {ring}")]
    NoSuchRing { ring: u32 },
    #[error("ring {ring} cannot have {size} entries")]
    RingSize { ring: u32, size: u32 },
    #[error("ring {ring} was started before it was given a size")]
    RingWithoutSize { ring: u8 },
    #[error("ring {ring} cannot be changed while it is running")]
    RingRunning { ring: u32 },
    #[error("ring {ring} has no kick eventfd, and this server does not poll rings")]
    NoKick { ring: u8 },
    #[error("the hypervisor has shared more regions of memory than it was offered")]
    TooManyRegions,
    #[error("no memory region of {length} bytes at {address:#x} has been shared")]
    NoSuchRegion { address: u64, length: u64 },
    #[error("a ring cannot be stopped while requests are running")]
    RequestsRunning,
    #[error("the hypervisor sends messages, but does not read their replies")]
    RepliesUnread,
}

impl From<HypervisorError> for io::Error {
    fn from(error: HypervisorError) -> Self {
        Self::other(error)
    }
}

impl From<HypervisorError> for vhost::vhost_user::Error {
    fn from(error: HypervisorError) -> Self {
        Self::ReqHandlerError(error.into())
    }
}
