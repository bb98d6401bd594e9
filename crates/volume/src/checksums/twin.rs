//! The file `sums.twin`, which repeats the records of `sums.log`, so that damage to one of those costs no checksum.
//!
//! Invariant: a record is taken from the twin only where the log proves that it had one. The twin is not synced with each
//! record, so it may lag, and it may be from another time. But a record is valid only with its log's salt and at its own
//! offset. Suppose that a bit has flipped in the third record. The twin's third is read, and then the log's fourth.

use std::io;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;

use super::log::SumsEntry;
use super::{TWIN_FILE, remove_files};
use crate::storage::{Directory, File, Reader, Writer, is_corrupt, read_around, sync_and_evict};

/// Reads the records of a log.
pub(super) struct TwinReader {
    file: Arc<dyn File>,
    twin: Option<Arc<dyn File>>,
    pub salt: u64,
    /// Where the next record is.
    pub offset: u64,
    /// Whether the log has turned out to be damaged.
    pub has_used_twin: bool,
}

impl TwinReader {
    /// Reads `file` alone.
    pub(super) fn alone(file: Arc<dyn File>) -> io::Result<Self> {
        Ok(Self {
            salt: salt_of(&file)?,
            file,
            twin: None,
            offset: 0,
            has_used_twin: false,
        })
    }

    /// Reads `file` with the help of the twin in `directory`.
    pub(super) fn new(directory: &dyn Directory, file: Arc<dyn File>) -> io::Result<Self> {
        let mut this = Self::alone(file)?;
        this.twin = directory.open(Path::new(TWIN_FILE))?;
        // The log's first bytes are damaged if its later records have another salt.
        if let Some(salt) = this.twin.as_ref().and_then(|twin| salt_of(twin).ok())
            && ![0, this.salt].contains(&salt)
            && (Reader::new(Arc::clone(&this.file), salt).finish()).is_err_and(|it| is_corrupt(&it))
        {
            this.salt = salt;
        }
        Ok(this)
    }

    /// Returns the next entry and its payload, or `None` where the log ends without any sign of damage.
    pub(super) fn read(&mut self) -> io::Result<Option<(SumsEntry, Bytes)>> {
        loop {
            let mut reader = self.reader();
            let read = reader.read();
            self.offset = reader.offset();
            let damage = match read
                .and_then(|it| it.map_or_else(|| reader.finish().map(|_| None), |it| Ok(Some(it))))
            {
                Err(error) if is_corrupt(&error) => error,
                read => return read,
            };
            let Some(twin) = &self.twin else {
                return Err(damage);
            };
            if !std::mem::replace(&mut self.has_used_twin, true) {
                tracing::warn!(%damage, "the log of the checksums is damaged, so its twin is read");
                sync_and_evict(&**twin)?;
            }
            let mut reader = Reader::new(Arc::clone(twin), self.salt).skip_to(self.offset);
            let read = reader.read();
            let has_advanced = std::mem::replace(&mut self.offset, reader.offset()) < self.offset;
            match read {
                Ok(None) if has_advanced => {}
                Ok(None) => return Err(damage),
                read => return read,
            }
        }
    }

    /// Returns a reader of the log itself, from the next record on.
    pub(super) fn reader(&self) -> Reader {
        Reader::new(Arc::clone(&self.file), self.salt).skip_to(self.offset)
    }

    /// Gives the twin to `writer`, which goes on where the log ends, if both have all the records.
    pub(super) fn pass_twin_to(
        self,
        directory: &dyn Directory,
        writer: &mut Writer,
    ) -> io::Result<()> {
        let Some(twin) = self.twin else {
            return Ok(());
        };
        let mut reader = Reader::new(Arc::clone(&twin), self.salt);
        while matches!(reader.read::<SumsEntry>(), Ok(Some(_))) {}
        // Other records will take the place of those that only the twin has.
        let shorten = || twin.set_length(self.offset).and_then(|()| twin.sync());
        if twin.length()? > self.offset && shorten().is_err() {
            return remove_files(directory, &[TWIN_FILE]);
        }
        // A log that is shorter than its twin may have lost the proof of its last entry, so it is written anew too.
        writer.set_twin((reader.offset() == self.offset && !self.has_used_twin).then_some(twin));
        Ok(())
    }
}

fn salt_of(file: &Arc<dyn File>) -> io::Result<u64> {
    let mut salt = [0; 8];
    read_around(file, &mut salt, 0)?;
    Ok(u64::from_le_bytes(salt))
}
