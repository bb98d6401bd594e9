//! One read or write of a file, with everything that must stay alive until it has ended.

use std::fs;
use std::io::{self, IoSlice};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;
use rustix::io::ReadWriteFlags;
use tidewater_device::Buffer;

use crate::local::{Flusher, ListedWrite, Receipt, write_out};
use crate::range_lock::RangeGuard;
use crate::{Flush, is_media_error};

/// A read or a write that is ready for the kernel.
#[derive(Debug)]
pub(crate) struct Transfer {
    pub file: Arc<fs::File>,
    pub offset: u64,
    pub direction: Direction,
    /// Set for a write that gives its file new blocks. It is dropped before `guard`.
    pub listed: Option<ListedWrite>,
    /// Keeps conflicting transfers waiting until this one has ended.
    pub guard: Option<RangeGuard>,
    /// Set for a sync, and for a write that is synced as it is made. Its result counts even if nobody waits for it any more.
    pub flush: Option<Flush>,
    /// Set if that result must also outlive the process.
    pub flusher: Option<Flusher>,
}

/// Which way a transfer's data goes, and the memory that holds it.
#[derive(Debug)]
pub(crate) enum Direction {
    Read(Buffer),
    Write {
        parts: Vec<Bytes>,
        durably: bool,
    },
    /// No data moves, and the file is synced.
    Sync,
}

impl Transfer {
    pub(crate) fn new(
        file: &Arc<fs::File>,
        offset: u64,
        direction: Direction,
        guard: Option<RangeGuard>,
    ) -> Self {
        Self {
            file: Arc::clone(file),
            offset,
            direction,
            listed: None,
            guard,
            flush: None,
            flusher: None,
        }
    }

    /// Tells the drive's other files how the transfer has ended.
    pub(super) fn end(&mut self, result: &io::Result<()>) {
        match self.flush.take() {
            Some(flush)
                if result.as_ref().is_err_and(is_media_error) && self.meets_bad_sector() =>
            {
                flush.end_as_refused();
            }
            Some(flush) => flush.end(result),
            None => {}
        }
        self.listed = None;
    }

    /// Whether the drive takes a flush, and then refuses this write's data again. A durable write fails in the same way
    /// for its data as for its flush, and only this tells that it never came to the flush. It blocks.
    fn meets_bad_sector(&self) -> bool {
        let Direction::Write { parts, .. } = &self.direction else {
            return false;
        };
        let parts = Vec::from_iter(parts.iter().map(|part| &part[..]));
        let write = || write_all(&self.file, &parts, self.offset, false);
        self.file.sync_data().is_ok()
            && (write().and_then(|()| write_out(&self.file))).is_err_and(|it| is_media_error(&it))
    }

    /// Whether this is a write that is synced as it is made.
    pub(crate) fn is_synced(&self) -> bool {
        matches!(self.direction, Direction::Write { durably: true, .. })
    }

    /// Returns how many bytes the transfer moves.
    pub(super) fn length(&self) -> usize {
        match &self.direction {
            Direction::Read(buffer) => buffer.len(),
            Direction::Write { parts, .. } => parts.iter().map(Bytes::len).sum(),
            Direction::Sync => 0,
        }
    }

    /// Returns what was read, which is nothing for a write.
    pub(super) fn into_buffer(self) -> Buffer {
        match self.direction {
            Direction::Read(buffer) => buffer,
            Direction::Write { .. } | Direction::Sync => Buffer::new(0),
        }
    }

    /// Makes the whole transfer on this thread. What lies past the end of the file reads as zeroes.
    pub(crate) fn run_with_plain_calls(mut self) -> io::Result<Buffer> {
        let mut receipt = Receipt::default();
        let result = match &mut self.direction {
            Direction::Read(buffer) => read_all(&self.file, buffer, self.offset),
            Direction::Sync => match self.flusher {
                Some(flusher) => flusher.sync(&self.file, true, &mut receipt),
                None => self.file.sync_data(),
            },
            Direction::Write { parts, durably } => {
                let parts: Vec<_> = parts.iter().map(|part| &part[..]).collect();
                let plainly = || write_all(&self.file, &parts, self.offset, *durably);
                match self.flusher {
                    Some(it) => it.write(&self.file, &parts, self.offset, &mut receipt, plainly),
                    None => plainly(),
                }
            }
        };
        self.end(&result);
        result.map(|()| self.into_buffer())
    }
}

/// Fills `buffer`, with zeroes where it reaches past the end of the file.
pub(crate) fn read_all(file: &fs::File, mut buffer: &mut [u8], mut offset: u64) -> io::Result<()> {
    while !buffer.is_empty() {
        match file.read_at(buffer, offset) {
            Ok(0) => break,
            Ok(read) => {
                buffer = &mut buffer[read..];
                offset += read as u64;
                // Direct I/O could refuse another read from an end that is not aligned.
                if !buffer.is_empty() && offset >= file.metadata()?.len() {
                    break;
                }
            }
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    buffer.fill(0);
    Ok(())
}

/// Writes `parts` one after the other.
pub(crate) fn write_all(
    file: &fs::File,
    parts: &[&[u8]],
    mut offset: u64,
    durably: bool,
) -> io::Result<()> {
    let mut flags = ReadWriteFlags::empty();
    flags.set(ReadWriteFlags::DSYNC, durably);
    let mut slices: Vec<_> = parts.iter().map(|part| IoSlice::new(part)).collect();
    let mut left = &mut slices[..];
    IoSlice::advance_slices(&mut left, 0);
    while !left.is_empty() {
        let written =
            rustix::io::retry_on_intr(|| rustix::io::pwritev2(file, left, offset, flags))?;
        IoSlice::advance_slices(&mut left, written);
        offset += written as u64;
    }
    Ok(())
}
