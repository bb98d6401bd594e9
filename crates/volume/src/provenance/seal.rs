//! A block that is allocated far past a file's end, and so shows that no program has truncated the file.
//!
//! Invariant: the file `seal` names an image only once that image durably has its seal. `cp`, `dd`, `tar` and `qemu-img`
//! truncate a file before they overwrite it, which frees the block. A crash, a trim or a `chown` leaves it. A program that
//! does not truncate leaves it too, so an intact seal counts only together with the other evidence.
//!
//! A file system that does not tell what is allocated, such as ZFS or NFS, gets no seals.

use std::io;
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::image::Image;
use crate::state::Identity;
use crate::storage::{Directory, File, FileTime, Slot, is_corrupt};
use crate::units::{BLOCK_BYTES, ByteRange};

const SEAL_FILE: &str = "seal";
/// A seal lies at least this far past its file's end. XFS allocates up to 8 GiB ahead of a file that is being copied.
const GAP_BYTES: u64 = 64 << 30;

/// What has become of an image's seal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Seal {
    /// This file is not known to have had one.
    #[default]
    Unknown,
    Intact,
    Broken,
}

/// The contents of [`SEAL_FILE`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct SealedImage {
    inode: u64,
    created: FileTime,
    /// Where the seal is. It counts only until the disk has grown over that place.
    offset: u64,
}

impl SealedImage {
    /// Returns `None` if another file could pass for the image, because the file system keeps no time of creation.
    fn now(directory: &dyn Directory, identity: &Identity, offset: u64) -> Option<Self> {
        let image = directory.metadata(&identity.image)?;
        (image.created != (0, 0) && !identity.is_in_place()).then_some(Self {
            inode: image.inode,
            created: image.created,
            offset,
        })
    }

    fn load(directory: &dyn Directory) -> io::Result<Option<Self>> {
        match Slot::open(directory, Path::new(SEAL_FILE)) {
            Err(error) if is_corrupt(&error) => Ok(None),
            found => Ok(found?.map(|(_, stored)| stored)),
        }
    }
}

/// Returns the place of the seal of a file that has up to `length` bytes.
fn place_past(length: u64) -> ByteRange {
    let offset = length.next_multiple_of(GAP_BYTES) + GAP_BYTES;
    offset..offset + BLOCK_BYTES
}

/// Whether `file`, which has up to `length` bytes, is known to have a seal.
pub(crate) fn is_on(file: &dyn File, length: u64) -> bool {
    (file.is_allocated_past_end(&place_past(length))).unwrap_or(false)
}

/// Whether `file`, which has up to `length` bytes, could have a seal and has none.
pub(crate) fn is_lacking(file: &dyn File, length: u64) -> bool {
    (file.is_allocated_past_end(&place_past(length))).is_ok_and(|has_one| !has_one)
}

/// Gives `file` a seal if it lacks one, and returns whether it has done so. That changes its times, and is not durable yet.
pub(crate) fn put_on(file: &dyn File, length: u64) -> bool {
    is_lacking(file, length)
        && (file.allocate(place_past(length)))
            .inspect_err(|error| tracing::debug!(%error, "cannot seal a file"))
            .is_ok()
}

/// Durably notes whether `image` has a seal, which `is_new` if it has just been put on.
pub(crate) fn store(
    directory: &dyn Directory,
    identity: &Identity,
    image: &Image,
    is_new: bool,
) -> io::Result<()> {
    let (name, size_bytes) = (Path::new(SEAL_FILE), image.size_bytes());
    let is_sealed = is_on(image.file(), size_bytes);
    image.set_sealed(is_sealed);
    let now =
        SealedImage::now(directory, identity, place_past(size_bytes).start).filter(|_| is_sealed);
    let is_stored = SealedImage::load(directory)? == now;
    if is_new || (is_sealed && !is_stored) {
        image.sync_attributes()?;
    }
    match now {
        _ if is_stored => Ok(()),
        None => directory.remove(name).and_then(|()| directory.sync()),
        Some(now) => {
            if let Err(error) = Slot::create(directory, name, &now) {
                tracing::warn!(%error, "an overwritten image could go unnoticed after a crash");
            }
            Ok(())
        }
    }
}

/// Returns what has become of the seal of the image of a disk of `size_bytes`.
pub(crate) fn find(
    directory: &dyn Directory,
    identity: &Identity,
    size_bytes: u64,
) -> io::Result<Seal> {
    let is_current = |it: &SealedImage| {
        (size_bytes..u64::MAX / 2).contains(&it.offset)
            && Some(*it) == SealedImage::now(directory, identity, it.offset)
    };
    let Some(SealedImage { offset, .. }) = SealedImage::load(directory)?.filter(is_current) else {
        return Ok(Seal::Unknown);
    };
    let image = directory.open(&identity.image)?;
    Ok(
        match image.map(|it| it.is_allocated_past_end(&(offset..offset + BLOCK_BYTES))) {
            Some(Ok(true)) => Seal::Intact,
            Some(Ok(false)) => Seal::Broken,
            Some(Err(_)) | None => Seal::Unknown,
        },
    )
}
