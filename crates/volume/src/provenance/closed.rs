//! Notices that another program has written to a copy's image while the copy was closed.
//!
//! An orderly close stores the time of the image's last write. The file with that time is removed
//! before the image is next written, so a different time is never the agent's own doing.

use std::io;
use std::path::Path;

use serde::{Deserialize, Serialize};
use tidewater_ownership::Position;

use crate::checksums;
use crate::image::Image;
use crate::state::{IDENTITY_FILE, Identity, State};
use crate::storage::{
    Directory, FileTime, Slot, is_corrupt, is_earlier, is_same_moment, is_same_time,
};

const CLOSED_FILE: &str = "closed";

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct ClosedImage {
    modified: FileTime,
    /// The identity file's inode and time of change, and the copy's position. They tell whether the other
    /// files are still the ones that were closed together with the image.
    identity: (u64, FileTime),
    position: Position,
}

/// How an image differs from what its copy left.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Edit {
    /// It does not.
    Unchanged,
    /// It has been written since.
    Written,
    /// It has the time of an earlier write, so an older image has been put back.
    Older,
}

fn describe(directory: &dyn Directory, identity: &Identity, state: &State) -> Option<ClosedImage> {
    let identity_file = directory.metadata(Path::new(IDENTITY_FILE))?;
    Some(ClosedImage {
        modified: directory.metadata(&identity.image)?.modified,
        identity: (identity_file.inode, identity_file.changed),
        position: state.position(),
    })
}

/// The time of the open image's last write, if it has been deleted or another file has replaced it. It blocks.
pub(crate) fn last_write_if_deleted(
    directory: &dyn Directory,
    identity: &Identity,
    image: &Image,
) -> Option<FileTime> {
    let open = rustix::fs::fstat(image.file().descriptor()?).ok()?;
    let is_deleted = match directory.metadata(&identity.image) {
        // A replaced file may still have another name, and some file systems count no links at all.
        Some(named) => named.inode != open.st_ino,
        None => open.st_nlink == 0,
    };
    let modified = (open.st_mtime, open.st_mtime_nsec.try_into().ok()?);
    is_deleted.then_some(modified)
}

/// Describes the image of a copy that has been closed. Nothing may write to it any more.
pub(crate) fn store(
    directory: &dyn Directory,
    identity: &Identity,
    state: &State,
    image: &Image,
) -> io::Result<()> {
    let Some(mut closed) = describe(directory, identity, state) else {
        return Ok(());
    };
    // A file that has taken the image's name lacks what was written since.
    closed.modified = last_write_if_deleted(directory, identity, image).unwrap_or(closed.modified);
    // An ordinary sync may leave out the time of the last write.
    image.sync_attributes()?;
    Slot::create(directory, Path::new(CLOSED_FILE), &closed).map(drop)
}

/// Makes the description that has been copied to `directory` fit the new image there, which is as the close left the old one.
pub(crate) fn carry_over(directory: &dyn Directory, identity: &Identity) -> io::Result<()> {
    let Some((closed, image)) = load(directory)?.zip(directory.metadata(&identity.image)) else {
        return Ok(());
    };
    let modified = image.modified;
    Slot::create(
        directory,
        Path::new(CLOSED_FILE),
        &ClosedImage { modified, ..closed },
    )
    .map(drop)
}

fn load(directory: &dyn Directory) -> io::Result<Option<ClosedImage>> {
    match Slot::open(directory, Path::new(CLOSED_FILE)) {
        Err(error) if is_corrupt(&error) => Ok(None),
        found => Ok(found?.map(|(_, stored)| stored)),
    }
}

/// What an orderly close says about the files. After a crash, nothing here is true.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Closing {
    /// Whether the image has the time that the close has stored, in these files or in those that they were copied from.
    pub has_same_time: Option<bool>,
    /// What has been done to the image, if the other files are still the ones that were closed together with it.
    pub edit: Option<Edit>,
    /// Whether the log of the checksums was written between the image's last write and the close.
    pub has_last_sums_log: bool,
    /// The same for the end of the history.
    pub has_last_history: bool,
}

impl Closing {
    pub(crate) fn find(
        directory: &dyn Directory,
        identity: &Identity,
        state: &State,
    ) -> io::Result<Self> {
        let Some((then, now)) = load(directory)?.zip(describe(directory, identity, state)) else {
            return Ok(Self::default());
        };
        let is_alone = then.identity == now.identity && then.position == now.position;
        let edit = if is_same_time(now.modified, then.modified) {
            Edit::Unchanged
        } else if is_earlier(now.modified, then.modified) {
            Edit::Older
        } else {
            Edit::Written
        };
        let modified = |name| directory.metadata(Path::new(name)).map(|it| it.modified);
        let is_last = |time: Option<FileTime>| {
            (time.zip(modified(CLOSED_FILE)))
                .is_some_and(|(it, close)| (now.modified..=close).contains(&it))
        };
        Ok(Self {
            has_same_time: Some(is_same_moment(now.modified, then.modified)),
            edit: is_alone.then_some(edit),
            has_last_sums_log: is_last(modified(checksums::LOG_FILE)),
            has_last_history: is_last(crate::history::end_stored_at(directory)),
        })
    }
}

/// Durably removes the description, which must happen before the image is written.
pub(crate) fn forget(directory: &dyn Directory) -> io::Result<()> {
    if directory.open(Path::new(CLOSED_FILE))?.is_some() {
        directory.remove(Path::new(CLOSED_FILE))?;
        directory.sync()?;
    }
    Ok(())
}
