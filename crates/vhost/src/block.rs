//! The virtio-blk device: its features and configuration, and the format of its requests.
//!
//! The guest sends a 16-byte header and any data in buffers that the device reads. The device
//! returns any data and then one status byte in buffers that it writes. The guest may divide these
//! bytes among buffers in any way, so this module treats each list of buffers as one run of bytes.

use bytes::Bytes;
use tidewater_device::{PAYLOAD_BYTES_MAX, Request, SECTOR_BYTES};
use virtio_bindings::virtio_blk::*;

use crate::error::GuestError;
use crate::memory::MappedMemory;
use crate::ring::{Buffer, Chain};

/// The virtio-blk features that the device offers.
pub(crate) const FEATURES: u64 = 1 << VIRTIO_BLK_F_SIZE_MAX
    | 1 << VIRTIO_BLK_F_SEG_MAX
    | 1 << VIRTIO_BLK_F_FLUSH
    | 1 << VIRTIO_BLK_F_MQ
    | 1 << VIRTIO_BLK_F_DISCARD
    | 1 << VIRTIO_BLK_F_WRITE_ZEROES;
/// The most rings that a guest may use. Drivers usually want one for each processor. The value is a
/// judgement, and was not measured.
pub(crate) const RINGS_MAX: u16 = 256;

/// The most data buffers in one request. With the header and the status, that many fill a ring of
/// QEMU's usual size, which is 128.
const SEGMENTS_MAX: u32 = 126;
/// The largest data buffer. It keeps a request of [`SEGMENTS_MAX`] buffers within the largest
/// payload that a device accepts.
const SEGMENT_BYTES_MAX: u32 = PAYLOAD_BYTES_MAX / 128;
/// The guest is asked to discard or zero at most 1 GiB in one request. This is a judgement.
const ZERO_SECTORS_MAX: u32 = 1 << 21;
/// The guest is asked to align discards to 4 KiB, the size of a block.
const DISCARD_ALIGNMENT_SECTORS: u32 = 8;

/// A guest's request, decoded and copied out of its memory.
#[derive(Debug)]
pub(crate) enum Command {
    /// A read, write, flush, discard or write of zeroes, which the device executes.
    Disk(Request),
    /// A [`Request::Zero`] that must not free any space.
    ZeroInPlace(Request),
    /// A request for the disk's serial number.
    Identify,
    /// A type of request, or a flag, that this device does not offer.
    Unsupported,
}

/// The result of a request, as the guest is told it.
#[derive(Debug)]
pub(crate) enum Outcome {
    /// The request succeeded. The bytes are the data to return, and are empty for a write.
    Done(Bytes),
    Failed,
    Unsupported,
}

/// Builds the device's configuration space. It is padded with zeroes, because a newer hypervisor
/// may ask for fields that this server does not know.
pub(crate) fn configuration(size_bytes: u64) -> [u8; 256] {
    use std::mem::offset_of;
    type Config = virtio_blk_config;

    let mut space = [0; 256];
    let mut set =
        |offset: usize, value: &[u8]| space[offset..][..value.len()].copy_from_slice(value);
    set(
        offset_of!(Config, capacity),
        &(size_bytes / SECTOR_BYTES).to_le_bytes(),
    );
    set(offset_of!(Config, num_queues), &RINGS_MAX.to_le_bytes());
    set(offset_of!(Config, write_zeroes_may_unmap), &[1]);
    for (offset, value) in [
        (offset_of!(Config, size_max), SEGMENT_BYTES_MAX),
        (offset_of!(Config, seg_max), SEGMENTS_MAX),
        (offset_of!(Config, max_discard_sectors), ZERO_SECTORS_MAX),
        (offset_of!(Config, max_discard_seg), 1),
        (
            offset_of!(Config, discard_sector_alignment),
            DISCARD_ALIGNMENT_SECTORS,
        ),
        (
            offset_of!(Config, max_write_zeroes_sectors),
            ZERO_SECTORS_MAX,
        ),
        (offset_of!(Config, max_write_zeroes_seg), 1),
    ] {
        set(offset, &value.to_le_bytes());
    }
    space
}

/// Copies a request out of the guest's memory and decodes it. `features` are the features that the
/// guest accepted.
pub(crate) fn command(
    chain: &Chain,
    memory: &MappedMemory,
    features: u64,
) -> Result<Command, GuestError> {
    const HEADER_BYTES: u64 = 16;
    let readable_bytes = length(&chain.readable);
    let writable_bytes = length(&chain.writable);
    let bounded = |bytes: Option<u64>| {
        let bytes = bytes.and_then(|bytes| u32::try_from(bytes).ok());
        bytes
            .filter(|bytes| *bytes <= PAYLOAD_BYTES_MAX)
            .ok_or(GuestError::RequestLength {
                readable_bytes,
                writable_bytes,
            })
    };
    let in_bytes = bounded(readable_bytes.checked_sub(HEADER_BYTES))?;
    let out_bytes = bounded(writable_bytes.checked_sub(1))?;
    let read = |skip, into: &mut [u8]| {
        pieces(&chain.readable, skip, into.len())
            .try_for_each(|(address, range)| memory.read(address, &mut into[range]))
    };
    let offset_of = |sector| {
        let sector = u64::from_le_bytes(sector);
        sector
            .checked_mul(SECTOR_BYTES)
            .ok_or(GuestError::SectorOutOfRange { sector })
    };
    let mut header = [0; 16];
    read(0, &mut header)?;
    let [k0, k1, k2, k3, _, _, _, _, sector @ ..] = header;
    // A driver that has not accepted the flush feature assumes that every write is durable.
    let fua = features & 1 << VIRTIO_BLK_F_FLUSH == 0;
    Ok(Command::Disk(match u32::from_le_bytes([k0, k1, k2, k3]) {
        VIRTIO_BLK_T_IN => Request::Read {
            offset: offset_of(sector)?,
            length: out_bytes,
        },
        VIRTIO_BLK_T_OUT => {
            let mut data = tidewater_device::Buffer::new(in_bytes as usize);
            read(HEADER_BYTES, &mut data)?;
            Request::Write {
                offset: offset_of(sector)?,
                data: data.freeze(),
                fua,
            }
        }
        VIRTIO_BLK_T_FLUSH => Request::Flush,
        kind @ (VIRTIO_BLK_T_DISCARD | VIRTIO_BLK_T_WRITE_ZEROES) => {
            let mut range = [0; 16];
            if in_bytes as usize != range.len() {
                return Err(GuestError::NotOneRange { bytes: in_bytes });
            }
            read(HEADER_BYTES, &mut range)?;
            let [sector @ .., n0, n1, n2, n3, f0, f1, f2, f3] = range;
            let may_unmap = u32::from(kind == VIRTIO_BLK_T_WRITE_ZEROES);
            let flags = u32::from_le_bytes([f0, f1, f2, f3]);
            if flags & !may_unmap != 0 {
                return Ok(Command::Unsupported);
            }
            let zeroing = Request::Zero {
                offset: offset_of(sector)?,
                length: u64::from(u32::from_le_bytes([n0, n1, n2, n3])) * SECTOR_BYTES,
                fua,
            };
            if flags != may_unmap {
                return Ok(Command::ZeroInPlace(zeroing));
            }
            zeroing
        }
        VIRTIO_BLK_T_GET_ID => return Ok(Command::Identify),
        _ => return Ok(Command::Unsupported),
    }))
}

/// Cuts or pads `text` to the fixed length of a virtio serial number.
pub(crate) fn serial(text: &str) -> Bytes {
    text.bytes()
        .chain(std::iter::repeat(0))
        .take(VIRTIO_BLK_ID_BYTES as usize)
        .collect()
}

/// Writes a request's data into the guest's buffers, and its status into their last byte. Returns
/// the number of bytes written, which the guest is told in the used ring.
pub(crate) fn reply(writable: &[Buffer], outcome: &Outcome, memory: &MappedMemory) -> u32 {
    let Some(room) = length(writable).checked_sub(1) else {
        return 0;
    };
    let write = |skip, bytes: &[u8]| {
        pieces(writable, skip, bytes.len())
            .try_for_each(|(address, range)| memory.write(address, &bytes[range]))
            .inspect_err(|error| tracing::debug!(%error, "cannot write to a guest's buffer"))
    };
    let (status, data_bytes) = match outcome {
        Outcome::Done(data) if data.len() as u64 <= room && write(0, data).is_ok() => (
            VIRTIO_BLK_S_OK,
            u32::try_from(data.len()).unwrap_or_default(),
        ),
        Outcome::Done(_) | Outcome::Failed => (VIRTIO_BLK_S_IOERR, 0),
        Outcome::Unsupported => (VIRTIO_BLK_S_UNSUPP, 0),
    };
    data_bytes + u32::from(write(room, &status.to_le_bytes()[..1]).is_ok())
}

fn length(buffers: &[Buffer]) -> u64 {
    buffers.iter().map(|buffer| u64::from(buffer.length)).sum()
}

/// Locates a run of `bytes` bytes that starts `skip` bytes into `buffers`. Each item is the guest
/// address of one contiguous piece, and the range of the run that the piece holds.
fn pieces(
    buffers: &[Buffer],
    mut skip: u64,
    bytes: usize,
) -> impl Iterator<Item = (u64, std::ops::Range<usize>)> {
    let mut done = 0;
    buffers.iter().filter_map(move |buffer| {
        let skipped = u32::try_from(skip).unwrap_or(u32::MAX).min(buffer.length);
        skip -= u64::from(skipped);
        let range = done..bytes.min(done + (buffer.length - skipped) as usize);
        done = range.end;
        (!range.is_empty()).then(|| (buffer.address.saturating_add(skipped.into()), range))
    })
}
