//! A checksum of an untracked owner's last flushed write, which shows whether an older image was put in place.
//!
//! Such an owner has no log to say what it may have overwritten. So its sample is stored only once the
//! bytes are durable, and is durably withdrawn before anything writes to them again. The image must
//! therefore hold a stored sample after any crash. A tracked owner takes no new ones, and has
//! `tracking/samples.rs` instead. A log that starts for a guest's commits leaves the stored sample in force.

use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use crc_fast::crc32_iscsi as crc;
use parking_lot::{Mutex, RwLockWriteGuard};
use serde::{Deserialize, Serialize};
use tidewater_ownership::{Epoch, Validity};

use super::Volume;
use crate::data_hash::data_hash;
use crate::image::Image;
use crate::storage::{Directory, LazySlot, Slot, block_on, is_corrupt};
use crate::units::{BLOCK_BYTES, ByteRange};
use crate::write_op::WriteOp;

const LAST_WRITE_FILE: &str = "last-write";

#[derive(Clone, Debug, Serialize, Deserialize)]
struct SampledBlock {
    bytes: ByteRange,
    checksum: u32,
}

/// A sample and its [`data_hash`], which protocol version 10 neither writes nor reads.
type HashedBlock = (SampledBlock, Option<u32>);

/// The file with the sample.
#[derive(Debug)]
pub(crate) struct LastWrite {
    /// Where the guest's latest write of data began.
    offset: AtomicU64,
    /// The bytes that the file may describe. The lock is never held over I/O.
    sampled: Mutex<Vec<ByteRange>>,
    /// Held while a sample is taken or withdrawn.
    slot: Mutex<LazySlot<Option<HashedBlock>>>,
}

impl Default for LastWrite {
    fn default() -> Self {
        Self {
            offset: u64::MAX.into(),
            sampled: Mutex::default(),
            slot: Mutex::new(None.into()),
        }
    }
}

impl LastWrite {
    /// Makes `write` the next to be sampled.
    pub(super) fn note(&self, write: &WriteOp) {
        self.offset.store(write.bytes().start, Ordering::Relaxed);
    }

    /// Whether the sample must be withdrawn before `bytes` are written. This never blocks.
    pub(crate) fn covers(&self, bytes: &ByteRange) -> bool {
        (self.sampled.lock().iter()).any(|own| own.start < bytes.end && bytes.start < own.end)
    }

    /// Waits for a store that is under way, and refuses later ones.
    pub(super) fn close(&self) {
        *self.slot.lock() = LazySlot::Closed;
    }
}

impl Volume {
    /// Samples the last write of an untracked owner, if the guest has flushed all its writes. The caller
    /// holds `switching`, and `bar_writes` takes `write_barrier`.
    #[expect(clippy::disallowed_methods, reason = "it blocks")]
    pub(super) fn sample_last_write<'a>(
        &'a self,
        bar_writes: impl FnOnce() -> Option<RwLockWriteGuard<'a, ()>>,
    ) -> io::Result<()> {
        let (own, image, epochs) = (&self.last_write, &self.image, self.epochs());
        let is_owner = epochs.won > Epoch::UNINITIALIZED && epochs.validity == Validity::Live;
        if !is_owner || !image.has_synced(image.write_count()) {
            return Ok(());
        }
        // A write that is past its check of the sample is in the image's queue once this lock is free.
        let Some(no_writes) = bar_writes() else {
            return Ok(());
        };
        let offset = own.offset.swap(u64::MAX, Ordering::Relaxed);
        if offset >= image.size_bytes() {
            return Ok(());
        }
        let start = offset - offset % BLOCK_BYTES;
        let bytes = start..image.size_bytes().min(start + BLOCK_BYTES);
        let mut slot = own.slot.lock();
        own.sampled.lock().push(bytes.clone());
        drop(no_writes);
        block_on(image.drained())?;
        image.sync()?;
        let data = image.read(bytes.clone())?;
        let sample = SampledBlock {
            checksum: crc(&data),
            bytes: bytes.clone(),
        };
        let sample = (sample, Some(data_hash(&data)));
        let (directory, name) = (&*self.directory, Path::new(LAST_WRITE_FILE));
        // Only a file that is open gets a sample, so that no guest's write needs a descriptor to withdraw one.
        if matches!(*slot, LazySlot::Absent) {
            slot.store(directory, name, &None)?;
        }
        slot.store(directory, name, &Some(sample))?;
        *own.sampled.lock() = vec![bytes];
        Ok(())
    }

    /// Durably withdraws the sample if it is among `bytes`, which must not be written after an error.
    /// The caller holds `write_barrier` or `switching` until they are. It blocks.
    pub(crate) fn withdraw_sample(&self, bytes: &ByteRange) -> io::Result<()> {
        let own = &self.last_write;
        if !own.covers(bytes) {
            return Ok(());
        }
        let mut slot = own.slot.lock();
        if own.covers(bytes) {
            if !matches!(*slot, LazySlot::Absent) {
                slot.store(&*self.directory, Path::new(LAST_WRITE_FILE), &None)?;
            }
            own.sampled.lock().clear();
        }
        Ok(())
    }
}

/// Returns the sampled write, if `image` lacks it. What the image cannot read proves nothing.
pub(crate) fn lacking(directory: &dyn Directory, image: &Image) -> io::Result<Option<ByteRange>> {
    let name = Path::new(LAST_WRITE_FILE);
    let stored = match Slot::<Option<HashedBlock>>::open(directory, name) {
        Err(error) if is_corrupt(&error) => {
            match Slot::<Option<SampledBlock>>::open(directory, name) {
                Err(error) if is_corrupt(&error) => None,
                found => found?.and_then(|(_, stored)| Some((stored?, None))),
            }
        }
        found => found?.and_then(|(_, stored)| stored),
    };
    Ok(stored.and_then(|(SampledBlock { bytes, checksum }, hash)| {
        let differs =
            |data: Vec<u8>| crc(&data) != checksum || hash.is_some_and(|it| it != data_hash(&data));
        let is_possible = !bytes.is_empty()
            && bytes.start.is_multiple_of(BLOCK_BYTES)
            && bytes.end
                == image
                    .size_bytes()
                    .min(bytes.start.saturating_add(BLOCK_BYTES));
        (is_possible && (image.read(bytes.clone())).is_ok_and(differs)).then_some(bytes)
    }))
}

/// Durably removes the sample of an earlier process, which must happen before the image is written.
pub(super) fn forget(directory: &dyn Directory) -> io::Result<()> {
    if directory.open(Path::new(LAST_WRITE_FILE))?.is_some() {
        directory.remove(Path::new(LAST_WRITE_FILE))?;
        directory.sync()?;
    }
    Ok(())
}
