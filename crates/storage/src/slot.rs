//! One small value in a file of its own, replaced in place with a single sync.
//!
//! ```text
//! crc: u32 | magic: u32 | version: u32 | revision: u64 | length: u32 | value
//! ```
//!
//! The file holds this twice. A value that is replaced fits one sector, so a power cut leaves each
//! copy old or new. Once stored, both are new, so damage to one doesn't bring back an old value,
//! and is repaired when the file is next opened.

use std::io;
use std::marker::PhantomData;
use std::path::Path;
use std::sync::Arc;

use bytes::{Buf, BufMut};
use crc_fast::crc32_iscsi as crc;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewater_version::{FILE_FORMAT, FILE_FORMAT_MIN, FILE_FORMAT_USUAL};

use super::bad_sectors::{set_aside_if_bad, write_over};
use super::{Directory, File, Reserve, is_media_error, is_stopped, read_around};
use crate::error::{Corruption, VolumeError};

const MAGIC: u32 = u32::from_le_bytes(*b"TIDE");
const HEADER_BYTES: usize = 24;
/// The room for each of the two copies of the value.
const COPY_BYTES: usize = 8192;

/// An open file that holds one value of type `T`.
#[derive(Debug)]
pub struct Slot<T> {
    file: Arc<dyn File>,
    /// A file system that copies on write needs room even to replace the value.
    reserve: Arc<Reserve>,
    revision: u64,
    /// The format that the file had when it was opened, or was raised to.
    format: u32,
    value: PhantomData<fn(T)>,
}

impl<T: Serialize + DeserializeOwned> Slot<T> {
    /// Creates the file atomically and durably, in place of any that has the name. On a full file
    /// system its space comes out of the reserve.
    pub fn create(directory: &dyn Directory, name: &Path, value: &T) -> io::Result<Self> {
        Self::create_as(directory, name, value, FILE_FORMAT_USUAL)
    }

    fn create_as(
        directory: &dyn Directory,
        name: &Path,
        value: &T,
        format: u32,
    ) -> io::Result<Self> {
        let draft = name.with_extension("new");
        let (reserve, bytes) = (directory.reserve(), 2 * COPY_BYTES as u64);
        let slot = reserve.spend(bytes, || {
            let file = reserve.create(directory, &draft, bytes)?;
            let mut slot = Self {
                file,
                reserve: Arc::clone(&reserve),
                revision: 0,
                format,
                value: PhantomData,
            };
            (slot.store_large(value))
                .inspect_err(|error| set_aside_if_bad(directory, &draft, error))?;
            directory.rename(&draft, name)?;
            Ok(slot)
        })?;
        directory.sync()?;
        Ok(slot)
    }

    /// Returns the value, as [`Slot::open`] does. It also answers on a stopped drive, where the value may not be
    /// durable, so that an agent can still tell which drive that is and which copies it holds.
    pub fn read(directory: &dyn Directory, name: &Path) -> io::Result<Option<T>> {
        let opened = Self::open(directory, name).map(|it| it.map(|(_, value)| value));
        opened.or_else(|error| match directory.open(name) {
            Ok(Some(file)) if is_stopped(&*file) => Ok(Some(
                Self::load(&file, name, &mut vec![0; 2 * COPY_BYTES])?.2,
            )),
            _ => Err(error),
        })
    }

    /// Reads `both` copies, and returns the revision, the format and the value of the later one.
    fn load(file: &Arc<dyn File>, name: &Path, both: &mut [u8]) -> io::Result<(u64, u32, T)> {
        read_around(file, both, 0)?;
        let (revision, format, encoded) = (both.chunks(COPY_BYTES).filter_map(parse).max())
            .ok_or_else(|| Corruption::Checksum {
                file: name.to_owned(),
            })?;
        check_format(name, format)?;
        let value = postcard::from_bytes(encoded).map_err(Corruption::Undecodable)?;
        Ok((revision, format, value))
    }

    /// Returns the file and its value, if it exists. This makes the value durable, and repairs a
    /// damaged or older copy of it if the drive allows.
    pub fn open(directory: &dyn Directory, name: &Path) -> io::Result<Option<(Self, T)>> {
        let Some(file) = directory.open(name)? else {
            return Ok(None);
        };
        let mut both = vec![0; 2 * COPY_BYTES];
        let (revision, format, value) = Self::load(&file, name, &mut both)?;
        // A crash may have come between the write and its sync. What is read now is relied on.
        file.sync()?;
        let (first, second) = both.split_at(COPY_BYTES);
        for (copy, sound, offset) in [(first, second, 0), (second, first, COPY_BYTES as u64)] {
            // An older copy would come back if the next store tore the other one.
            if parse(copy) < parse(sound) {
                // The file has blocks only as far as its values have reached.
                let write = || file.write_at(&[sound], offset);
                let written = directory.reserve().spend(COPY_BYTES as u64, write);
                match written.and_then(|()| file.sync()) {
                    Err(error) if is_media_error(&error) => {
                        tracing::warn!(%error, file = %name.display(), "cannot repair a file");
                    }
                    result => result?,
                }
            }
        }
        Ok(Some((
            Self {
                file,
                reserve: directory.reserve(),
                revision,
                format,
                value: PhantomData,
            },
            value,
        )))
    }

    /// Like [`Slot::open`], for a value that is replaced in place. A process may have died in a sync that
    /// failed, and left a value that only the page cache has. Its page looks clean, so it is written again.
    pub fn open_and_rewrite(
        directory: &dyn Directory,
        name: &Path,
    ) -> io::Result<Option<(Self, T)>> {
        let mut opened = Self::open(directory, name)?;
        // The first value was synced before the file got its name.
        if let Some((slot, value)) = opened.as_mut().filter(|(slot, _)| slot.revision > 1) {
            slot.store_anywhere(directory, name, value)?;
        }
        Ok(opened)
    }

    /// Returns the slot's file.
    pub fn file(&self) -> &dyn File {
        &*self.file
    }

    /// Returns a number that rises by one with each attempt to store a value.
    pub fn revision(&self) -> u64 {
        self.revision
    }

    /// Returns the format that the file has, or has been raised to.
    pub fn format(&self) -> u32 {
        self.format
    }

    /// Whether an older version can still read the file.
    pub fn has_older_format(&self) -> bool {
        self.format < FILE_FORMAT_USUAL
    }

    /// Gives the values that are stored from now on at least this `format`. Returns whether that is a change.
    pub fn raise_format(&mut self, format: u32) -> bool {
        let is_higher = format > self.format;
        self.format = self.format.max(format);
        is_higher
    }

    /// Rewrites the file in the present format, if it exists and has an older one. From then on an
    /// older version refuses the file.
    pub fn upgrade(directory: &dyn Directory, name: &Path) -> io::Result<()> {
        match Self::open(directory, name)? {
            Some((mut slot, value)) if slot.has_older_format() => slot.store_large(&value),
            _ => Ok(()),
        }
    }

    /// Durably replaces the value with one that fits in a sector, with a single sync.
    pub fn store(&mut self, value: &T) -> io::Result<()> {
        self.store_without_sync(value)?;
        self.file.sync()
    }

    /// Like [`Slot::store`], but a power cut may bring back the last value that was synced.
    pub fn store_without_sync(&mut self, value: &T) -> io::Result<()> {
        self.write(value, 512)
    }

    /// Like [`Slot::store`], for a value that may outgrow a sector. If it does, each of the two
    /// copies takes a sync of its own.
    pub fn store_large(&mut self, value: &T) -> io::Result<()> {
        self.write(value, COPY_BYTES)?;
        self.file.sync()
    }

    /// Like [`Slot::store_large`], but puts a new file in the place of one that has a bad sector.
    pub fn store_anywhere(
        &mut self,
        directory: &dyn Directory,
        name: &Path,
        value: &T,
    ) -> io::Result<()> {
        match self.store_large(value) {
            Err(error) if is_media_error(&error) => {
                tracing::warn!(%error, file = %name.display(), "moving a file off a bad sector");
                *self = Self::create_as(directory, name, value, self.format)?;
                // A file that was last changed by anything but a write is taken for a restored one.
                self.store_large(value)
            }
            result => result,
        }
    }

    fn write(&mut self, value: &T, bytes_max: usize) -> io::Result<()> {
        let encoded = postcard::to_stdvec(value).map_err(VolumeError::Encoding)?;
        let bytes = HEADER_BYTES + encoded.len();
        if bytes > bytes_max {
            return Err(VolumeError::ValueTooLarge { bytes, bytes_max }.into());
        }
        self.revision += 1;
        let mut checked = Vec::new();
        checked.put_u32_le(MAGIC);
        checked.put_u32_le(self.format.max(FILE_FORMAT_USUAL));
        checked.put_u64_le(self.revision);
        checked.put_uint_le(encoded.len() as u64, 4);
        checked.put_slice(&encoded);
        // Whole sectors, so that replacing a value never has to grow the file.
        let mut copy = [&crc(&checked).to_le_bytes(), &checked[..]].concat();
        copy.resize(copy.len().next_multiple_of(512), 0);
        let write_at =
            |at| (self.reserve).spend(COPY_BYTES as u64, || write_over(&*self.file, &[&copy], at));
        write_at(0)?;
        if copy.len() > 512 {
            self.file.sync()?;
        }
        write_at(COPY_BYTES as u64)
    }
}

/// A [`Slot`] whose file is created by the first store, and that can be closed.
#[derive(Debug)]
pub enum LazySlot<T> {
    /// The file does not exist yet.
    Absent,
    /// The file exists.
    Open(Slot<T>),
    /// The directory may be deleted or opened anew by now, so a late store must not touch it.
    Closed,
}

impl<T> From<Option<Slot<T>>> for LazySlot<T> {
    fn from(slot: Option<Slot<T>>) -> Self {
        slot.map_or(Self::Absent, Self::Open)
    }
}

impl<T: Serialize + DeserializeOwned> LazySlot<T> {
    /// Makes `value` durable in the file `name`. An existing file is overwritten in place.
    pub fn store(&mut self, directory: &dyn Directory, name: &Path, value: &T) -> io::Result<()> {
        match self {
            Self::Absent => *self = Self::Open(Slot::create(directory, name, value)?),
            Self::Open(slot) => slot.store_anywhere(directory, name, value)?,
            Self::Closed => return Err(VolumeError::Closed.into()),
        }
        Ok(())
    }
}

/// Fails unless this version can read a file of format `found`.
fn check_format(file: &Path, found: u32) -> Result<(), VolumeError> {
    let file = file.to_owned();
    match found {
        ..FILE_FORMAT_MIN => Err(VolumeError::FormatTooOld { file, found }),
        FILE_FORMAT_MIN..=FILE_FORMAT => Ok(()),
        _ => Err(VolumeError::FormatTooNew { file, found }),
    }
}

/// Returns the revision, the format version and the encoded value, if this copy of them is intact.
fn parse(copy: &[u8]) -> Option<(u64, u32, &[u8])> {
    let mut rest = copy;
    let check = rest.get_u32_le();
    let magic = rest.get_u32_le();
    let version = rest.get_u32_le();
    let revision = rest.get_u64_le();
    let length = rest.get_u32_le() as usize;
    let value = rest.get(..length)?;
    let intact = magic == MAGIC && check == crc(&copy[4..HEADER_BYTES + length]);
    intact.then_some((revision, version, value))
}
