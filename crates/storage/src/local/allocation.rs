//! Finds out how a file system gives a file its blocks.

use std::fs;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::{IFlags, SeekFrom};

use super::ZFS_MAGIC;
use crate::Allocation;
use crate::units::BLOCK_BYTES;

/// `FS_IOC_FSGETXATTR`.
const GET_ATTRIBUTES: u32 = 0x801c_581f;
/// Without a hint, XFS takes this many blocks for a write to a shared one.
const XFS_COPIED_BLOCKS: u64 = 32;

/// The kernel's `struct fsxattr`.
#[derive(Default)]
#[repr(C)]
struct Attributes {
    flags: u32,
    extent_hint_bytes: u32,
    extent_count: u32,
    project: u32,
    copy_hint_bytes: u32,
    reserved: [u8; 8],
}

/// Returns how `file`, which is in `directory`, gets its blocks.
pub(super) fn of(file: &fs::File, directory: &Path) -> io::Result<Allocation> {
    let system = rustix::fs::fstatfs(file)?;
    let block_bytes = u64::try_from(system.f_bsize).unwrap_or(0).max(1);
    let mut hides_holes = false;
    let unit_bytes = match system.f_type {
        libc::XFS_SUPER_MAGIC => xfs_unit_bytes(file, block_bytes)?,
        // No call tells the size of a cluster. It is a power of two that divides both of these.
        libc::EXT4_SUPER_MAGIC => {
            let directory_blocks = fs::metadata(directory)?.blocks() * 512 / block_bytes;
            let both = directory_blocks | system.f_bfree;
            block_bytes << both.trailing_zeros().min(16)
        }
        libc::BTRFS_SUPER_MAGIC | libc::TMPFS_MAGIC | ZFS_MAGIC => block_bytes,
        _ => {
            let metadata = file.metadata()?;
            hides_holes = metadata.blocks() * 512 < metadata.len()
                && rustix::fs::seek(file, SeekFrom::Hole(0))? >= metadata.len();
            block_bytes
        }
    };
    let copies_on_write = match system.f_type {
        libc::BTRFS_SUPER_MAGIC => !rustix::fs::ioctl_getflags(file)?.contains(IFlags::NOCOW),
        other => other == ZFS_MAGIC,
    };
    Ok(Allocation {
        copies_on_write,
        unit_bytes: unit_bytes.max(BLOCK_BYTES),
        hides_holes,
    })
}

/// Has Btrfs overwrite the blocks of `file`, which must be empty, in place. Otherwise every write would
/// need free space, and nothing could be promised to one that has been acknowledged.
pub(super) fn overwrite_in_place(file: &fs::File) -> io::Result<()> {
    if rustix::fs::fstatfs(file)?.f_type == libc::BTRFS_SUPER_MAGIC {
        let flags = rustix::fs::ioctl_getflags(file)? - IFlags::COMPRESSED;
        rustix::fs::ioctl_setflags(file, flags | IFlags::NOCOW)?;
    }
    Ok(())
}

/// Any file may come to share its blocks while it is open, so the unit for shared ones always counts.
fn xfs_unit_bytes(file: &fs::File, block_bytes: u64) -> io::Result<u64> {
    let mut attributes = Attributes::default();
    // SAFETY: the call writes only to `attributes`, which has the size that the request names.
    if unsafe { libc::ioctl(file.as_raw_fd(), GET_ATTRIBUTES as _, &raw mut attributes) } != 0 {
        return Err(io::Error::last_os_error());
    }
    let hint_bytes = attributes.extent_hint_bytes.max(attributes.copy_hint_bytes);
    Ok(u64::from(hint_bytes).max(XFS_COPIED_BLOCKS * block_bytes))
}
