//! Makes a new disk from a raw image on this host, by cloning it, copying it or taking it.

use std::cell::Cell;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::{fs, io};

use bytes::Bytes;
use tidewater_device::{Buffer, Extent};
use tidewater_ownership::{Change, DiskRecord, Epoch, Origin, Position};
use tidewater_volume::storage::{File, data_in};
use tidewater_volume::{BLOCK_BYTES, ByteRange, NewImage, WriteOp, extents, unblock};

use super::transfer::Source;
use super::{FillError, Filler};
use crate::host::copy_store::{CopyStore, StoreError};
use crate::host::disk::{Disk, Stored};
use crate::host::import::{ImportError, ImportPolicy, RawFile};

impl Disk {
    /// Makes the disk's first copy from the raw image at `path`, which is only read unless it `is_moved`.
    pub(in crate::host) async fn import_raw(
        &self,
        record: Arc<DiskRecord>,
        path: PathBuf,
        is_declared_raw: bool,
        is_moved: bool,
    ) -> Result<Stored, StoreError> {
        let (drives, disk, found) = (&self.context.drives, record.id, path.clone());
        let found = unblock(move || fs::metadata(found).ok()).await;
        let size_bytes = found.as_ref().map_or(0, fs::Metadata::len);
        let data_bytes = found.as_ref().map_or(0, |file| file.blocks() * 512);
        // A file can be taken, and its blocks be shared, only within its own file system.
        let device = found.map(|file| file.dev());
        let beside = (drives.usable().into_iter()).find(|it| Some(it.device) == device);
        let present_bytes = if is_moved { data_bytes } else { 0 };
        let beside = beside.as_ref().map(|drive| (drive, present_bytes));
        let drive = drives.choose(record.owner.copy, size_bytes, data_bytes, beside)?;

        let open = move |store: CopyStore| {
            let check = |policy: &ImportPolicy| {
                let file = policy.open_raw(&path, disk, is_declared_raw)?;
                if is_moved {
                    file.expect_movable()?;
                    file.expect_no_reader()?;
                }
                Ok(file)
            };
            let file = store.check_import(&path, check)?;
            let is_thick = data_bytes >= file.size_bytes && has_unused_blocks(&file)?;
            Ok::<_, StoreError>((Arc::new(file), is_thick))
        };
        let (file, is_thick) = self.work_on(&drive, open).await?;
        // Only a cluster that can store a disk's provisioning has records with this origin.
        if is_thick && matches!(record.origin, Origin::Raw { .. }) {
            let change = Change::ImportThick {
                copy: record.owner.copy,
            };
            (self
                .context
                .compare_and_swap(disk, change, Position::default(), false))
            .await;
        }
        let (new, source) = (Arc::clone(&record), Arc::clone(&file));
        // A writer that cannot be seen would go on writing to the disk, so such a file is copied.
        let take = move |store: CopyStore| match is_moved && source.shows_writers {
            true => store.create_by_taking(&new, &source),
            false => Ok(None),
        };
        let taken = self.work_on(&drive, take).await?;
        if let Some(volume) = taken {
            return Ok(Stored { volume, drive });
        }

        let raw = Arc::clone(&file);
        let copy = async move |filler: &Filler| {
            let source = RawSource {
                data: run(&raw, |raw| Ok(raw.file.opened().as_source()?)).await?,
                is_thick: data_bytes >= raw.size_bytes,
                can_share: true.into(),
                raw,
            };
            filler.transfer(&source).await?;
            let check = move |raw: &RawFile| {
                is_moved.then(|| raw.expect_movable()).transpose()?;
                raw.file.expect_unchanged()
            };
            run(&source.raw, check).await?;
            Ok(())
        };
        let create = move |store: CopyStore, record: &_, filled: &_| match is_moved {
            true => store.create_replacing(record, &file, filled),
            false => store.create_filled(record, filled),
        };
        self.fill_and(record, drive, copy, create).await
    }

    /// Ends an import with `--move` on this host, once `record` shows that the disk has come to exist.
    pub(in crate::host) async fn keep_taken_file(&self, record: &DiskRecord) {
        let is_due = matches!(record.origin, Origin::Raw { is_moved: true, .. })
            && record.epoch > Epoch::UNINITIALIZED
            && !record.has_no_known_owner();
        if !is_due || self.has_kept_taken_file.load(Ordering::Relaxed) {
            return;
        }
        let copies = self.copies.borrow().clone();
        let mut has_kept = self.unopened.lock().is_empty();
        for (id, copy) in copies {
            let store = CopyStore::new(&self.context, &copy.drive);
            if let Err(error) = unblock(move || store.keep_taken_file(id)).await {
                tracing::warn!(disk = %record.name, %error, "cannot remove the imported file");
                has_kept = false;
            }
        }
        self.has_kept_taken_file.store(has_kept, Ordering::Relaxed);
    }
}

/// Whether `raw` has blocks that were never written, or blocks of zeroes near one of its ends. If such a file
/// has no holes it was preallocated, whereas any other is merely full.
fn has_unused_blocks(raw: &RawFile) -> io::Result<bool> {
    /// A partition table, a file system's superblock or a LUKS header is followed by zeroes within this.
    const END_BYTES: u64 = 4 << 20;
    let file = raw.file.opened().as_source()?;
    let mut is_found = file.seek_hole(0)? < raw.size_bytes;
    let length = END_BYTES.min(raw.size_bytes);
    for offset in [0, raw.size_bytes - length] {
        let mut data = vec![0; usize::try_from(length).expect("an end fits in memory")];
        file.read_at(&mut data, offset)?;
        is_found |= WriteOp::sparse(offset, &data.into()).any(|run| run.data().is_none());
    }
    Ok(is_found)
}

struct RawSource {
    raw: Arc<RawFile>,
    data: Arc<dyn File>,
    is_thick: bool,
    /// It is cleared when the file system has refused to share.
    can_share: Cell<bool>,
}

/// Runs `work` on a thread that may block.
async fn run<T: Send + 'static>(
    raw: &Arc<RawFile>,
    work: impl FnOnce(&RawFile) -> Result<T, ImportError> + Send + 'static,
) -> Result<T, FillError> {
    let (file, path) = (Arc::clone(raw), raw.path.display());
    let result = unblock(move || work(&file)).await;
    result.map_err(|cause| FillError::Source(format!("cannot copy {path}: {cause}")))
}

impl Source for RawSource {
    fn size_bytes(&self) -> u64 {
        self.raw.size_bytes
    }

    fn is_thick(&self) -> bool {
        self.is_thick
    }

    async fn extents(&self, bytes: ByteRange) -> Result<Vec<Extent>, FillError> {
        let data = Arc::clone(&self.data);
        let find = move |_: &_| Ok(extents(data_in(&*data, bytes.clone()), bytes)?);
        run(&self.raw, find).await
    }

    async fn read(&self, bytes: ByteRange) -> Result<Bytes, FillError> {
        let length = usize::try_from(bytes.end - bytes.start).expect("a piece fits in memory");
        let data = Arc::clone(&self.data);
        let read = move |_: &_| {
            let mut buffer = Buffer::new(length);
            data.read_at(&mut buffer, bytes.start)?;
            data.evict(bytes);
            Ok(buffer.freeze())
        };
        run(&self.raw, read).await
    }

    async fn share(&self, bytes: ByteRange, image: &Arc<NewImage>) -> Result<bool, FillError> {
        let is_aligned = (bytes.start | bytes.end).is_multiple_of(BLOCK_BYTES);
        if !self.can_share.get() || !is_aligned {
            return Ok(false);
        }
        let (image, data) = (Arc::clone(image), Arc::clone(&self.data));
        // A failure that is not about sharing comes up again when the bytes are copied.
        let share = move || -> io::Result<bool> {
            let is_shared = image.share_from(&*data, bytes.clone()).is_ok();
            (!is_shared).then(|| image.erase(bytes)).transpose()?;
            Ok(is_shared)
        };
        self.can_share.set(unblock(share).await?);
        Ok(self.can_share.get())
    }
}
