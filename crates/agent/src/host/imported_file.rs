//! Opens a copy that version 9 left in its operator's file, which is first copied to the copy's own drive.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::{fs, io};

use tidewater_api::agent::IMAGE_FILE;
use tidewater_volume::Volume;
use tidewater_volume::storage::Directory;

use super::copy_store::CopyStore;

/// No operator has asked for the new image, so it leaves this fraction of its drive free for the thin disks there. It is the
/// level of `host_space_low`.
const SPARE_DIVISOR: u64 = 10;

impl CopyStore {
    /// Opens the copy in `directory`, whose image is `file`. It blocks until all of that has been copied.
    ///
    /// Such copies do not take turns, because one file that hangs would then keep the others from being served. So each
    /// leaves room for all that began before it.
    pub(super) fn open_imported(
        &self,
        directory: Arc<dyn Directory>,
        file: &Path,
        is_only_copy: bool,
    ) -> io::Result<Option<Volume>> {
        let Self { context, drive } = self;
        let bytes = fs::metadata(file).map_or(0, |it| it.blocks() * 512);
        let queue = &context.drives.share_of(drive.device, &context.config).queue;
        let spare_bytes = drive.space().capacity_bytes / SPARE_DIVISOR
            + drive.imported_bytes.fetch_add(bytes, SeqCst);
        let name = Path::new(IMAGE_FILE);
        let opened = Volume::open_imported(directory, name, queue, spare_bytes, is_only_copy);
        drive.imported_bytes.fetch_sub(bytes, SeqCst);
        opened
    }
}
