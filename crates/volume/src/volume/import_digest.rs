//! Tells by its contents whether a retired copy's imported file is as the disk left it.
//!
//! A return and a recovery go by the file's time of change. A power cut can undo that time and keep another
//! program's write, so it counts only within one mount. The copy therefore reads the file once it is retired, and
//! stores a digest. After a reboot it reads the file again, and neither uses it unless the digests agree.

use std::io;
use std::path::Path;
use std::time::{Duration, Instant};

use crc_fast::{CrcAlgorithm, Digest};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::Volume;
use crate::storage::Slot;
use crate::units::{BlockRange, pieces};

const DIGEST_FILE: &str = "digest";
/// How much is read at once. The value is a judgement.
const READ_BYTES: u64 = 4 << 20;
/// Nothing waits for a reading that has not advanced for this long, since its drive may hang. The value is a judgement.
const STALL_TIME: Duration = Duration::from_secs(30);

#[derive(Debug, Serialize, Deserialize)]
struct ImportDigest {
    /// The CRC-64 of the offset and the data of each block that is not all zeroes.
    checksum: u64,
}

/// Why a retired copy is reading its imported file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ImportReading {
    /// It is taking the digest, without which no return or recovery uses the file after a reboot.
    Digest,
    /// It is comparing the file with the digest.
    Comparison,
}

/// What is known about the imported file. Neither lock is held over I/O, except `reading`.
#[derive(Debug)]
pub(super) struct ImportCheck {
    /// Whether the file's time of change shows every edit. It is `None` until the file has been compared.
    are_times_true: Mutex<Option<bool>>,
    /// The reading that is under way, and when it last advanced.
    progress: Mutex<Option<(ImportReading, Instant)>>,
    reading: Mutex<()>,
}

impl ImportCheck {
    pub(super) fn new(is_same_mount: bool) -> Self {
        Self {
            are_times_true: is_same_mount.then_some(true).into(),
            progress: Mutex::default(),
            reading: Mutex::default(),
        }
    }

    /// Records that the file has been watched since before the disk left it.
    pub(super) fn trust_times(&self) {
        *self.are_times_true.lock() = Some(true);
    }

    fn advancing_reading(&self, now: Instant) -> Option<ImportReading> {
        let (reading, advanced_at) = (*self.progress.lock())?;
        (now.saturating_duration_since(advanced_at) < STALL_TIME).then_some(reading)
    }
}

impl Volume {
    /// Announces [`Volume::read_import`], and returns whether that has anything to do. It blocks, but only briefly.
    pub fn begin_reading_import(&self) -> bool {
        let due = self.due_reading();
        *self.import_check.progress.lock() = due.map(|reading| (reading, Instant::now()));
        due.is_some()
    }

    /// Takes the digest of a retired copy's imported file, or compares the file with it, if either is due.
    /// This reads the whole file, unless the copy is closed meanwhile.
    pub fn read_import(&self) -> io::Result<()> {
        let _reading = self.import_check.reading.lock();
        let result = (self.due_reading()).map_or(Ok(()), |reading| self.carry_out(reading));
        *self.import_check.progress.lock() = None;
        result
    }

    /// Returns the reading that is under way and advancing, if any. This never blocks.
    pub fn import_reading(&self) -> Option<ImportReading> {
        self.import_check.advancing_reading(Instant::now())
    }

    /// Returns whether the imported file's time of change would show any edit of it. After a reboot
    /// this waits for the comparison, and a file that cannot be compared counts as edited.
    pub fn would_import_show_edits(&self) -> bool {
        let known = || *self.import_check.are_times_true.lock();
        if known().is_none()
            && let Err(error) = self.read_import()
        {
            tracing::warn!(%error, "cannot compare the imported file, so it will only be read");
        }
        known() == Some(true)
    }

    /// Whether a return or a recovery could use the imported file, to judge by its times.
    fn is_import_usable(&self) -> bool {
        self.is_import_as_released() || self.final_checkpoint().is_some()
    }

    fn due_reading(&self) -> Option<ImportReading> {
        if self.identity.image.is_relative() || !self.is_import_usable() {
            return None;
        }
        let has_digest = self.directory.metadata(Path::new(DIGEST_FILE)).is_some();
        match (*self.import_check.are_times_true.lock(), has_digest) {
            (Some(true), false) => Some(ImportReading::Digest),
            (None, true) => Some(ImportReading::Comparison),
            _ => None,
        }
    }

    fn carry_out(&self, reading: ImportReading) -> io::Result<()> {
        let (directory, name) = (&*self.directory, Path::new(DIGEST_FILE));
        let checksum = self.checksum_image(reading)?;
        if reading == ImportReading::Comparison {
            let stored = Slot::<ImportDigest>::open(directory, name)?;
            let is_same = stored.is_some_and(|(_, stored)| stored.checksum == checksum);
            if !is_same {
                tracing::warn!("the imported file has changed, so it will only be read");
            }
            *self.import_check.are_times_true.lock() = Some(is_same);
            return Ok(());
        }
        let _switching = self.switching.lock();
        self.state.check_open()?;
        // The file may have been edited while it was read.
        if self.is_import_usable() {
            Slot::create(directory, name, &ImportDigest { checksum })?;
        }
        Ok(())
    }

    /// Blocks of zeroes are left out, because a file system may call them holes at one time and data at another.
    fn checksum_image(&self, reading: ImportReading) -> io::Result<u64> {
        const ZEROES: [u8; 4096] = [0; 4096];
        let (size_bytes, mut end) = (self.size_bytes(), 0);
        let mut digest = Digest::new(CrcAlgorithm::Crc64Nvme);
        for extent in self.image.data_in(0..size_bytes) {
            let extent = BlockRange::covering(extent?).to_bytes(size_bytes);
            for piece in pieces(extent.start.max(end)..extent.end, READ_BYTES) {
                self.state.check_open()?;
                *self.import_check.progress.lock() = Some((reading, Instant::now()));
                let data = self.image.read_shared(piece.clone())?;
                for (offset, block) in piece.step_by(ZEROES.len()).zip(data.chunks(ZEROES.len())) {
                    if block != &ZEROES[..block.len()] {
                        digest.update(&offset.to_le_bytes());
                        digest.update(block);
                    }
                }
            }
            end = extent.end;
        }
        Ok(digest.finalize())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nothing_waits_for_a_reading_that_has_stalled() {
        let (check, start) = (ImportCheck::new(true), Instant::now());
        for reading in [ImportReading::Digest, ImportReading::Comparison] {
            *check.progress.lock() = Some((reading, start));
            let shown_after = |time| check.advancing_reading(start + time);
            assert_eq!(shown_after(STALL_TIME / 2), Some(reading));
            assert_eq!(shown_after(STALL_TIME), None);
        }
    }
}
