//! Reads the disk inside a qcow2 image, so that the image can be imported.
//!
//! A qcow2 file divides its disk into *clusters*. The *L1 table* points to *L2 tables*, whose entries say
//! where in the file each cluster is, if it has data. [`Image`] follows those tables, and ignores the
//! reference counts and internal snapshots.
//!
//! The image may be hostile. This crate is given one open file and never opens another, so an image that
//! names a backing file or a data file is refused. No table is loaded whole, and no number in the file
//! can make the reader allocate more than a few MiB.

mod header;
mod tables;

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use miniz_oxide::inflate::decompress_slice_iter_to_slice;
use tidewater_device::Extent;

use crate::header::{Compression, Header};
use crate::tables::{Place, Run};

/// Why an image cannot be read. Each message is written to follow the file's name.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The file does not begin as a qcow2 image of version 2 or 3 does.
    #[error("it is not a qcow2 image. A raw image is imported without --format qcow2")]
    NotQcow2,
    /// Part of the disk is in another file, which is a "backing" or a "data" file.
    #[error(
        "it names a {0} file, and Tidewater opens no file that an image names. If you trust the \
         image, make one that stands alone with `qemu-img convert -f qcow2 -O qcow2`"
    )]
    NamesAnotherFile(&'static str),
    /// The image is encrypted, or has a feature that is newer than this reader.
    #[error("it {0}, which Tidewater cannot read. Convert it to raw with `qemu-img convert`")]
    Unsupported(&'static str),
    /// The image breaks the format's rules.
    #[error("it is damaged: {0}. `qemu-img check -f qcow2` says more")]
    Damaged(&'static str),
    /// The image's tables point past the end of the file. QEMU reads zeroes there, so its check may pass.
    #[error(
        "it points past its own end, so it may have been cut short. Copy it again. If it is complete, \
         `qemu-img convert -f qcow2 -O qcow2` makes one that can be imported"
    )]
    CutShort,
    /// The file could not be read.
    #[error(transparent)]
    Io(io::Error),
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::UnexpectedEof => Self::CutShort,
            _ => Self::Io(error),
        }
    }
}

/// An open qcow2 image, which nothing else may be writing. Every method blocks.
#[derive(Debug)]
pub struct Image {
    file: File,
    file_bytes: u64,
    header: Header,
}

impl Image {
    /// Checks the header of `file`.
    pub fn open(file: File) -> Result<Self, Error> {
        Ok(Self {
            header: Header::read(&file)?,
            file_bytes: file.metadata()?.len(),
            file,
        })
    }

    /// Returns the size of the disk inside the image.
    pub fn size_bytes(&self) -> u64 {
        self.header.size_bytes
    }

    /// Describes the data and holes in a first part of `bytes`, which must be within the disk.
    pub fn extents(&self, bytes: Range<u64>) -> Result<Vec<Extent>, Error> {
        let mut extents = Vec::<Extent>::new();
        for Run { length, place } in tables::runs(&self.file, &self.header, bytes)? {
            let hole = place == Place::Zeroes;
            match extents.last_mut() {
                Some(last) if last.hole == hole => last.length += length,
                _ => extents.push(Extent { length, hole }),
            }
        }
        Ok(extents)
    }

    /// Fills `buffer` with the disk's contents from `offset` on, which must be within the disk.
    pub fn read(&self, mut offset: u64, mut buffer: &mut [u8]) -> Result<(), Error> {
        let end = offset + buffer.len() as u64;
        while offset < end {
            for Run { length, place } in tables::runs(&self.file, &self.header, offset..end)? {
                let part;
                (part, buffer) = buffer.split_at_mut(in_memory(length));
                match place {
                    Place::Zeroes => part.fill(0),
                    Place::Plain(at) => self.file.read_exact_at(part, at)?,
                    Place::Compressed(stored) => {
                        let skipped = in_memory(offset % self.header.cluster_bytes());
                        part.copy_from_slice(&self.decompress(stored)?[skipped..][..part.len()]);
                    }
                }
                offset += length;
            }
        }
        Ok(())
    }

    /// Returns the cluster that is `stored` in compressed form. That range is rounded up to a sector, so
    /// it may take in other data, or reach past the end of the file.
    fn decompress(&self, stored: Range<u64>) -> Result<Vec<u8>, Error> {
        let stored_bytes = stored.end.min(self.file_bytes).saturating_sub(stored.start);
        let mut input = vec![0; in_memory(stored_bytes)];
        self.file.read_exact_at(&mut input, stored.start)?;
        let mut cluster = vec![0; in_memory(self.header.cluster_bytes())];
        let filled_bytes = match self.header.compression {
            Compression::Deflate => {
                let input = std::iter::once(&input[..]);
                decompress_slice_iter_to_slice(&mut cluster, input, false, true).ok()
            }
            // This call uses `cluster` as its only window, whatever the frame's header asks for.
            Compression::Zstd => zstd_safe::find_frame_compressed_size(&input)
                .and_then(|length| zstd_safe::decompress(&mut cluster[..], &input[..length]))
                .ok(),
        };
        match filled_bytes == Some(cluster.len()) {
            true => Ok(cluster),
            false => Err(Error::Damaged("a cluster cannot be decompressed")),
        }
    }
}

fn in_memory(bytes: u64) -> usize {
    usize::try_from(bytes).expect("it is at most a buffer or two clusters")
}

/// Decodes a number of up to eight bytes. All of qcow2's numbers are big-endian.
fn number(bytes: &[u8]) -> u64 {
    (bytes.iter()).fold(0, |number, byte| number << 8 | u64::from(*byte))
}
