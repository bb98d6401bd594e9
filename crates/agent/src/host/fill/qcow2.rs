//! Fills a new disk from a qcow2 image on this host.

use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use tidewater_device::{Buffer, Extent};
use tidewater_ownership::DiskRecord;
use tidewater_volume::{ByteRange, unblock};

use super::transfer::Source;
use super::{FillError, Filler};
use crate::host::copy_store::StoreError;
use crate::host::disk::{Disk, Stored};
use crate::host::import::{ImportError, Qcow2File};

impl Disk {
    /// Makes the disk's first copy from the qcow2 image at `path`, which is only read.
    pub(in crate::host) async fn convert_qcow2(
        &self,
        record: Arc<DiskRecord>,
        path: PathBuf,
    ) -> Result<Stored, StoreError> {
        let drive = self
            .context
            .drives
            .choose(record.owner.copy, record.size_bytes, 0, None)?;
        let convert = async move |filler: &Filler| {
            let (store, disk, opened) = (filler.store.clone(), filler.record.id, path.clone());
            let open = move || store.check_import(&opened, |it| it.open_qcow2(&opened, disk));
            let file = Arc::new(unblock(open).await?);
            let source = Qcow2Source { file, path };
            filler.transfer(&source).await?;
            source.run(|it| it.file.expect_unchanged()).await?;
            Ok(())
        };
        self.fill(record, drive, convert).await
    }
}

struct Qcow2Source {
    file: Arc<Qcow2File>,
    path: PathBuf,
}

impl Qcow2Source {
    /// Runs `work` on a thread that may block.
    async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Qcow2File) -> Result<T, ImportError> + Send + 'static,
    ) -> Result<T, FillError> {
        let file = Arc::clone(&self.file);
        let path = self.path.display();
        let result = unblock(move || work(&file)).await;
        result.map_err(|cause| FillError::Source(format!("cannot convert {path}: {cause}")))
    }
}

impl Source for Qcow2Source {
    fn size_bytes(&self) -> u64 {
        self.file.image.size_bytes()
    }

    async fn extents(&self, bytes: ByteRange) -> Result<Vec<Extent>, FillError> {
        self.run(|file| Ok(file.image.extents(bytes)?)).await
    }

    async fn read(&self, bytes: ByteRange) -> Result<Bytes, FillError> {
        let length = usize::try_from(bytes.end - bytes.start).expect("a piece fits in memory");
        let read = move |file: &Qcow2File| {
            let mut buffer = Buffer::new(length);
            file.image.read(bytes.start, &mut buffer)?;
            Ok(buffer.freeze())
        };
        self.run(read).await
    }
}
