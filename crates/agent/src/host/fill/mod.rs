//! Fills the image of a new disk with its first contents.
//!
//! The image is filled before its directory holds a copy, and the disk is served only once that copy
//! has claimed an epoch. So a disk is never served half filled. After a crash the directory still holds
//! no copy, and the filling starts again. If it fails, the leader deletes the disk.

mod qcow2;
mod raw;
mod template;
mod transfer;
mod upload;

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_api::Filling;
use tidewater_ownership::{DiskName, DiskRecord};
use tidewater_volume::storage::is_out_of_space;
use tidewater_volume::{NewImage, Volume, crash, unblock};

pub(crate) use self::upload::{UploadDevice, UploadInbox};
use crate::context::Context;
use crate::drives::Drive;
use crate::drives::Patience;
use crate::host::copy_store::{CopyStore, FilledFile, StoreError};
use crate::host::disk::{Disk, Stored};
use crate::threads;

/// Why a new disk could not be filled. The operator sees these messages.
#[derive(Debug, thiserror::Error)]
pub(crate) enum FillError {
    #[error("it was deleted while it was being filled")]
    Deleted,
    #[error("another program has deleted or replaced its image while that was being filled")]
    ImageGone,
    #[error("its template, {0}, has been deleted")]
    TemplateDeleted(DiskName),
    #[error("its host has too little free space")]
    NoSpace,
    #[error("cannot write its image: {0}")]
    Write(io::Error),
    /// The data to be copied could not be read. The message says so in full.
    #[error("{0}")]
    Source(String),
}

impl From<io::Error> for FillError {
    fn from(error: io::Error) -> Self {
        match is_out_of_space(&error) {
            true => Self::NoSpace,
            false => Self::Write(error),
        }
    }
}

/// What the thread that fills one image works with.
struct Filler {
    context: Arc<Context>,
    record: Arc<DiskRecord>,
    store: CopyStore,
    progress: Arc<Mutex<Option<Filling>>>,
    /// The file of the image that was begun last.
    file: Mutex<Option<FilledFile>>,
}

impl Filler {
    fn update_progress(&self, update: impl FnOnce(&mut Filling)) {
        update(self.progress.lock().get_or_insert_default());
    }

    async fn begin_image(&self, size_bytes: u64) -> io::Result<Arc<NewImage>> {
        let (store, copy) = (self.store.clone(), self.record.owner.copy);
        let (image, file) = unblock(move || store.begin_filling(copy, size_bytes)).await?;
        let abandoned = self.file.lock().replace(file);
        // Closing it frees its blocks, which may take long.
        unblock(move || drop(abandoned)).await;
        Ok(Arc::new(image))
    }

    /// Makes `image` durable, with all of its blocks if it `is_thick`.
    async fn end_image(&self, image: Arc<NewImage>, is_thick: bool) -> io::Result<()> {
        if is_thick {
            let image = Arc::clone(&image);
            self.expect_allowance(image.hole_bytes()).await?;
            self.with_room(move || image.allocate()).await?;
        }
        crash::point("filled-before-sync");
        unblock(move || image.sync().and_then(|()| image.finish())).await
    }

    async fn expect_allowance(&self, bytes: u64) -> io::Result<()> {
        let (context, drive) = (Arc::clone(&self.context), Arc::clone(&self.store.drive));
        let disk = self.record.id;
        unblock(move || drive.expect_allowance(&context, disk, bytes)).await
    }

    async fn with_room(
        &self,
        work: impl Fn() -> io::Result<()> + Send + Sync + 'static,
    ) -> io::Result<()> {
        self.store
            .drive
            .with_room(&self.context, Patience::Own, work)
            .await
    }
}

impl Disk {
    /// Makes the first copy of a thick disk of zeroes.
    pub(super) async fn make_thick(&self, record: Arc<DiskRecord>) -> Result<Stored, StoreError> {
        let size_bytes = record.size_bytes;
        let drive =
            (self.context.drives).choose(record.owner.copy, size_bytes, size_bytes, None)?;
        let allocate = async move |filler: &Filler| {
            let image = filler.begin_image(size_bytes).await?;
            (filler.end_image(image, true).await).map_err(FillError::from)?;
            Ok(())
        };
        self.fill(record, drive, allocate).await
    }

    /// Makes the disk's first copy on `drive`. `fill` runs on another thread.
    /// It is given up if the disk is deleted meanwhile.
    async fn fill(
        &self,
        record: Arc<DiskRecord>,
        drive: Arc<Drive>,
        fill: impl AsyncFnOnce(&Filler) -> Result<(), StoreError> + Send + 'static,
    ) -> Result<Stored, StoreError> {
        let create = |store: CopyStore, record: &_, file: &_| store.create_filled(record, file);
        self.fill_and(record, drive, fill, create).await
    }

    /// Like [`Disk::fill`], but `create` turns the filled image into a copy. That step is never given up.
    async fn fill_and(
        &self,
        record: Arc<DiskRecord>,
        drive: Arc<Drive>,
        fill: impl AsyncFnOnce(&Filler) -> Result<(), StoreError> + Send + 'static,
        create: impl FnOnce(CopyStore, &DiskRecord, &FilledFile) -> Result<Volume, StoreError>
        + Send
        + 'static,
    ) -> Result<Stored, StoreError> {
        let filler = Filler {
            context: Arc::clone(&self.context),
            record: Arc::clone(&record),
            store: CopyStore::new(&self.context, &drive),
            progress: Arc::clone(&self.filling),
            file: Mutex::default(),
        };
        *self.chosen_drive.lock() = drive.id();
        filler.update_progress(|_| {});
        let (mut records, deleted) = (self.record_cache.subscribe(), self.deleted.clone());
        let filled = threads::FILL.run(drive.device, async move || {
            let unwanted = records.wait_for(|newest| {
                newest.as_ref().is_some_and(|newest| {
                    newest.record.deleted || newest.record.owner != filler.record.owner
                })
            });
            tokio::select! {
                filled = fill(&filler) => filled?,
                _ = deleted.run_until_cancelled(unwanted) => return Err(FillError::Deleted.into()),
            }
            let file = filler.file.lock().take();
            Ok::<_, StoreError>(file.expect("a filling that has succeeded has begun an image"))
        });
        let stored = async {
            let file = filled.await??;
            let make = move |store| create(store, &record, &file);
            self.make(drive, make).await
        };
        let stored = stored.await;
        *self.filling.lock() = None;
        stored
    }
}
