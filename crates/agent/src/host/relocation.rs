//! Moves a closed copy's directory to another drive of this host. Every function here that does I/O blocks, unless it is `async`.
//!
//! The copy keeps its id, its epochs and its backlogs, so to the rest of the cluster a relocation looks like a
//! restart of that one copy. No rename spans two file systems, so these rules make it atomic:
//!
//! 1. The new directory is *marked* before it gets any other file, and loses the mark before it is first opened.
//!    So a marked directory has no write that the old one lacks.
//! 2. It gets its identity last. Then the old directory loses its own, which *commits* the relocation.
//! 3. A marked directory is deleted if another has the copy's identity, on a drive that answers. It is opened only
//!    if no drive that might have one is missing.
//! 4. The new drive *holds* the copy only once it has answered after the commit. Until then nothing else looks at
//!    that drive for the copy, and the old directory takes its identity back if the drive is lost.
//! 5. The old directory is deleted last, once the new one has been opened and before that serves. If the new one
//!    cannot be opened, the old one *disowns* it, which stands for a mark that may have been removed.

use std::ffi::OsStr;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::UNIX_EPOCH;
use std::{fs, io};

use tidewater_api::agent::{IMAGE_FILE, copy_directory};
use tidewater_ownership::CopyId;
use tidewater_volume::storage::{
    Directory, LocalDirectory, OVERWRITTEN_FILES, data_in, expect_room,
};
use tidewater_volume::{IDENTITY_FILE, Migration, STATE_FILE, Volume, crash, pieces, unblock};

use super::copy_store::{CopyStore, StoreError};
use super::disk::Stored;
use super::migration::WATCH_INTERVAL;
use crate::context::Context;
use crate::copy::LocalCopy;
use crate::drives::Drive;
use crate::drives::drive::{FILLING_FILE, copies_root, sync_directory};

/// An empty file in the new directory, which is its mark.
const MARK_FILE: &str = "arriving";
/// The identity is copied to this name, and then renamed. No other file is, because a state file that has been
/// renamed looks as if it had been put back from a backup.
const PART_FILE: &str = "arriving.part";
/// The old directory keeps its identity under this name, from the commit until the new one has been opened.
const DEPARTED_FILE: &str = "departed";
/// The beginning of the name of an empty file that disowns one other directory.
const DISOWNED_PREFIX: &str = "disowned.";
/// An owner's guest waits while the files beside its image are copied, so they may take no more than this. They
/// usually take a few megabytes. It is a judgement.
const OWNERS_FILES_BYTES_MAX: u64 = 256 << 20;
const PIECE_BYTES: u64 = 1 << 20;

/// Makes the marked directory for `copy` on the drive of `to`.
pub(super) fn prepare(copy: &LocalCopy, to: &CopyStore) -> io::Result<Arc<dyn Directory>> {
    let bytes: u64 = other_files(copy)?.iter().map(|(_, bytes)| bytes).sum();
    if copy.may_own() && bytes > OWNERS_FILES_BYTES_MAX {
        return Err(io::Error::other(
            "its guest would wait too long for the files beside its image",
        ));
    }
    remove_unfinished(to, copy.id());
    let path = to.path(copy.id());
    fs::DirBuilder::new().mode(0o700).create(&path)?;
    for name in [FILLING_FILE, MARK_FILE] {
        fs::File::create(path.join(name))?;
    }
    sync_directory(&path)?;
    sync_directory(&copies_root(&to.drive.path))?;
    Ok(to.drive.with_reserve(path))
}

/// Removes what a relocation to `store` has left, unless it has got as far as [`settle`] has to decide.
pub(super) fn remove_unfinished(store: &CopyStore, copy: CopyId) {
    let is_unfinished = !store.drive.holds(copy)
        && Found::on(&store.drive, copy).is_ok_and(|it| it.is_marked || !it.has_identity);
    // Nothing on a retired drive is deleted.
    if is_unfinished
        && !store.context.drives.is_retired(&store.drive)
        && let Err(error) = store.delete(copy)
    {
        tracing::warn!(%copy, %error, "cannot delete what a relocation has left");
    }
}

/// Whether `copy` still has the files without which it could not be opened again. Its image need only be open.
pub(super) fn has_files(copy: &LocalCopy) -> bool {
    let directory = copy_directory(&copy.drive.path, copy.id());
    [IDENTITY_FILE, STATE_FILE]
        .iter()
        .all(|name| directory.join(name).exists())
}

/// Completes the new directory of the closed `copy`. This changes nothing in the old one, which may therefore be
/// opened again without waiting for the result.
pub(super) fn complete(
    copy: &LocalCopy,
    to: &CopyStore,
    migration: &mut Migration,
) -> io::Result<()> {
    migration.finish_image(Path::new(IMAGE_FILE))?;
    let old = LocalDirectory(copy_directory(&copy.drive.path, copy.id()));
    let new = LocalDirectory(to.path(copy.id()));
    for (name, _) in other_files(copy)? {
        copy_file(&old, &name, &new, &name)?;
    }
    copy_replaced_blocks(copy, to)?;
    migration.adopt_state()?;
    new.remove(Path::new(FILLING_FILE))?;
    new.sync()?;
    crash::point("relocation-before-identity");
    let [identity, part] = [IDENTITY_FILE, PART_FILE].map(Path::new);
    copy_file(&old, identity, &new, part)?;
    new.rename(part, identity)?;
    new.sync()?;
    crash::point("relocation-before-commit");
    Ok(())
}

/// Copies the blocks that `copy` has kept from repairs and comparisons, unless an earlier call has copied them as they
/// are. They can be as large as the image, so the first call comes before the copy is closed. Whatever adds
/// any also lengthens their list.
pub(super) fn copy_replaced_blocks(copy: &LocalCopy, to: &CopyStore) -> io::Result<()> {
    let old = LocalDirectory(copy_directory(&copy.drive.path, copy.id()));
    let new = to.drive.with_reserve(to.path(copy.id()));
    for entry in fs::read_dir(&old.0)? {
        let name = PathBuf::from(entry?.file_name());
        let [list, data] = ["txt", "raw"].map(|it| name.with_extension(it));
        let length_in = |directory: &Path| directory.join(&name).metadata().ok().map(|it| it.len());
        if !has_replaced_blocks(name.as_os_str())
            || length_in(&old.0) == length_in(&to.path(copy.id()))
        {
            continue;
        }
        let copied =
            [&list, &data]
                .into_iter()
                .try_for_each(|name| match old.0.join(name).metadata() {
                    // An operator may have deleted one of the two.
                    Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
                    found => {
                        expect_room(&*new, found?.blocks() * 512)?;
                        copy_file(&old, name, &*new, name)
                    }
                });
        match copied {
            // These may expire at any moment, and give way to anything that needs their space.
            Err(error) if data == Path::new(OVERWRITTEN_FILES[0]) => {
                tracing::warn!(%error, "the blocks that a comparison had overwritten stay behind");
                new.remove(&list)?;
                new.remove(&data)?;
            }
            copied => copied?,
        }
    }
    Ok(())
}

fn has_replaced_blocks(name: &OsStr) -> bool {
    name.as_encoded_bytes().starts_with(b"replaced-")
}

/// Commits a relocation that is complete. After an error either directory may be the copy.
pub(super) fn commit(copy: &LocalCopy) -> io::Result<()> {
    let old = LocalDirectory(copy_directory(&copy.drive.path, copy.id()));
    old.rename(Path::new(IDENTITY_FILE), Path::new(DEPARTED_FILE))?;
    Volume::erase_identity(&old)
}

/// Makes the new directory of a committed relocation ready to be opened.
pub(super) fn confirm(copy: &LocalCopy, to: &CopyStore, migration: &Migration) -> io::Result<()> {
    migration.vouch_for_files();
    crash::point("relocation-after-commit");
    to.drive.probe()?;
    to.context.index().add(&to.drive, copy.volume.identity())
}

/// Undoes [`commit`]. The new directory must still be marked.
pub(super) fn take_back(copy: &LocalCopy) -> io::Result<()> {
    restore_identity(&copy.drive, copy.id())
}

fn restore_identity(drive: &Drive, copy: CopyId) -> io::Result<()> {
    let old = LocalDirectory(copy_directory(&drive.path, copy));
    if !old.0.join(IDENTITY_FILE).try_exists()? {
        old.rename(Path::new(DEPARTED_FILE), Path::new(IDENTITY_FILE))?;
    }
    old.sync()
}

/// The files of `copy` beside its image, its layers, its identity and its replaced blocks, each with its space.
fn other_files(copy: &LocalCopy) -> io::Result<Vec<(PathBuf, u64)>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(copy_directory(&copy.drive.path, copy.id()))? {
        let entry = entry?;
        let name = entry.file_name();
        // Such a file only keeps a bad sector of the old drive out of use.
        let is_unreadable = name.as_encoded_bytes().starts_with(b"bad-sector.");
        // The new image has been given its own checksums, with its data.
        let has_checksums = tidewater_volume::CHECKSUM_FILES
            .iter()
            .any(|it| name == *it);
        if name != IMAGE_FILE
            && name != IDENTITY_FILE
            && !is_unreadable
            && !has_checksums
            && !has_replaced_blocks(&name)
            && !tidewater_volume::is_layer_file(name.as_ref())
        {
            files.push((
                name.into(),
                entry.metadata().map_or(0, |it| it.blocks() * 512),
            ));
        }
    }
    Ok(files)
}

/// Copies a file with its holes, and syncs it.
fn copy_file(
    from: &dyn Directory,
    name: &Path,
    to: &dyn Directory,
    new_name: &Path,
) -> io::Result<()> {
    let source = from.open(name)?.ok_or(io::ErrorKind::NotFound)?;
    let (target, length) = (to.create(new_name)?, source.length()?);
    target.set_length(length)?;
    for data in data_in(&*source, 0..length) {
        for piece in pieces(data?, PIECE_BYTES) {
            let mut buffer =
                vec![0; usize::try_from(piece.end - piece.start).expect("a piece is small")];
            source.read_at(&mut buffer, piece.start)?;
            target.write_at(&[&buffer], piece.start)?;
        }
    }
    target.sync()
}

/// What one drive has of a copy.
#[derive(Clone, Copy, Debug)]
struct Found {
    has_identity: bool,
    is_marked: bool,
}

impl Found {
    fn on(drive: &Drive, copy: CopyId) -> io::Result<Self> {
        let has = |name| copy_directory(&drive.path, copy).join(name).try_exists();
        Ok(Self {
            has_identity: has(IDENTITY_FILE)?,
            is_marked: has(MARK_FILE)?,
        })
    }
}

/// Which of the directories that a relocation has left is the copy. It is `None` if none is, and if several are,
/// which only an operator can have brought about.
fn winner(found: &[Found]) -> Option<usize> {
    let with = |is_marked| {
        Vec::from_iter(
            (0..found.len())
                .filter(|it| found[*it].has_identity && found[*it].is_marked == is_marked),
        )
    };
    match (&with(false)[..], &with(true)[..]) {
        (&[only], _) | ([], &[only]) => Some(only),
        _ => None,
    }
}

/// Returns the name of the file that disowns the present directory of `copy` on `drive`, and no later one.
fn disowning_name(drive: &Drive, copy: CopyId) -> io::Result<PathBuf> {
    let found = copy_directory(&drive.path, copy).metadata()?;
    let created = (found.created().ok()).and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    let (inode, nanos) = (found.ino(), created.unwrap_or_default().as_nanos());
    Ok(format!("{DISOWNED_PREFIX}{inode:x}-{nanos:x}").into())
}

fn has_file(drive: &Drive, copy: CopyId, name: impl AsRef<Path>) -> io::Result<bool> {
    copy_directory(&drive.path, copy).join(name).try_exists()
}

/// Ends any relocation of `copy`, which must be closed, and opens it on the drive that has it.
pub(super) async fn open(
    context: &Arc<Context>,
    copy: CopyId,
    is_only_copy: bool,
) -> Result<Option<Stored>, StoreError> {
    let shared = Arc::clone(context);
    let drive = match unblock(move || settle(&shared, copy)).await? {
        None => context.drives.locate(copy)?,
        Some(Arrival {
            from,
            to,
            disowning,
        }) => {
            let [old, new] = [&from, &to].map(|drive| CopyStore::new(context, drive));
            match open_arrived(new.clone(), copy).await {
                Ok(volume) => {
                    unblock(move || leave(&old, copy)).await?;
                    return Ok(Some(Stored { volume, drive: to }));
                }
                Err(error) => {
                    tracing::error!(%copy, %error, "a copy stays on its old drive, because the new one fails");
                    unblock(move || disown(&old.drive, copy, &disowning)).await?;
                    to.set_held(copy, false);
                    if is_usable(&new) {
                        unblock(move || delete_marked(&new, copy)).await;
                    }
                    Some(from)
                }
            }
        }
    };
    let Some(drive) = drive else { return Ok(None) };
    let store = CopyStore::new(context, &drive);
    let volume = unblock(move || store.open(copy, is_only_copy)).await?;
    Ok(volume.map(|volume| Stored { volume, drive }))
}

/// Whether the drive of `store` has not failed, does not hang and is not retired.
pub(super) fn is_usable(store: &CopyStore) -> bool {
    (store.context.drives.usable().iter()).any(|it| Arc::ptr_eq(it, &store.drive))
}

/// Unmarks and opens the new directory, unless its drive ceases to be usable first.
async fn open_arrived(new: CopyStore, copy: CopyId) -> io::Result<Volume> {
    let (store, _making) = (new.clone(), Arc::clone(&new.drive.making));
    let mut opening = std::pin::pin!(unblock(move || {
        crash::point("relocation-before-unmarking");
        unmark(&store.drive, copy)?;
        // The directory may have been disowned while its drive hung.
        let volume = store
            .drive
            .holds(copy)
            .then(|| store.open(copy, false))
            .transpose()?;
        volume.flatten().ok_or(io::ErrorKind::NotFound.into())
    }));
    loop {
        match tokio::time::timeout(WATCH_INTERVAL, &mut opening).await {
            Ok(opened) => return opened,
            Err(_) if is_usable(&new) => {}
            Err(_) => return Err(io::Error::other("it has failed, hangs or is retired")),
        }
    }
}

/// Gives up the old directory, after which the new one may serve.
fn leave(old: &CopyStore, copy: CopyId) -> io::Result<()> {
    crash::point("relocation-before-deletion");
    let directory = LocalDirectory(old.path(copy));
    directory.rename(Path::new(DEPARTED_FILE), Path::new(MARK_FILE))?;
    directory.sync()?;
    delete_marked(old, copy);
    crash::point("relocation-after-deletion");
    Ok(())
}

/// Makes the old directory the copy again, whether or not the new one still has its mark.
fn disown(old: &Drive, copy: CopyId, name: &Path) -> io::Result<()> {
    let directory = old.with_reserve(copy_directory(&old.path, copy));
    directory.reserve().spend(0, || directory.create(name))?;
    directory.sync()?;
    restore_identity(old, copy)
}

fn unmark(drive: &Drive, copy: CopyId) -> io::Result<()> {
    let directory = LocalDirectory(copy_directory(&drive.path, copy));
    directory.remove(Path::new(MARK_FILE))?;
    directory.sync()
}

/// Deletes a directory that counts as marked. Its mark goes last, so that what a crash leaves counts so too.
fn delete_marked(store: &CopyStore, copy: CopyId) {
    let directory = LocalDirectory(store.path(copy));
    let delete = || {
        Volume::erase_identity(&directory)?;
        for entry in fs::read_dir(&directory.0)? {
            let name = PathBuf::from(entry?.file_name());
            if name != Path::new(MARK_FILE) {
                directory.remove(&name)?;
            }
        }
        directory.sync()
    };
    if let Err(error) = delete().and_then(|()| store.delete(copy)) {
        tracing::warn!(%copy, %error, "cannot delete what a relocation has left");
        store.drive.set_held(copy, false);
    }
}

/// A relocation that has been committed, and whose old directory is still there.
struct Arrival {
    from: Arc<Drive>,
    to: Arc<Drive>,
    /// The name of the file that would disown the new directory.
    disowning: PathBuf,
}

/// Deletes what an unfinished relocation of `copy` has left. Returns one that has been committed, and has yet to end.
fn settle(context: &Arc<Context>, copy: CopyId) -> Result<Option<Arrival>, StoreError> {
    let holders = context.drives.holders(copy)?;
    let look = |drive: &Arc<Drive>| {
        let mut found = Found::on(drive, copy)?;
        for other in holders.iter().filter(|other| !Arc::ptr_eq(other, drive)) {
            let is_disowned = || has_file(other, copy, disowning_name(drive, copy)?);
            found.is_marked |=
                is_disowned().unwrap_or(false) && has_file(other, copy, IDENTITY_FILE)?;
        }
        io::Result::Ok(found)
    };
    let looks = Vec::from_iter(holders.iter().map(look));
    // Beside an unmarked copy, a relocation leaves only marked directories.
    let has_unmarked = (looks.iter().flatten()).any(|it| it.has_identity && !it.is_marked);
    let found = looks.into_iter().map(|look| match look {
        Err(_) if has_unmarked => Ok(Found {
            has_identity: false,
            is_marked: true,
        }),
        look => look,
    });
    let found = found.collect::<io::Result<Vec<_>>>()?;
    if let Some(winner) = winner(&found) {
        if found[winner].is_marked {
            context.drives.expect_none_missing()?;
        } else if found.iter().any(|it| it.is_marked && it.has_identity) {
            // The kernel's cache may show an identity on a drive that has died.
            holders[winner].probe()?;
        }
        let mut arrival = None;
        for (loser, drive) in holders.iter().enumerate().filter(|(it, _)| *it != winner) {
            if found[loser].is_marked {
                delete_marked(&CopyStore::new(context, drive), copy);
            } else if fs::remove_dir(copy_directory(&drive.path, copy)).is_ok() {
                // A crash has come between the making of the directory and of its mark.
                drive.set_held(copy, false);
            } else if has_file(drive, copy, DEPARTED_FILE)? {
                let (from, to) = (Arc::clone(drive), Arc::clone(&holders[winner]));
                let disowning = disowning_name(&to, copy)?;
                arrival = Some(Arrival {
                    from,
                    to,
                    disowning,
                });
            } else if found[winner].is_marked {
                // The previous release has begun to delete the old directory.
                CopyStore::new(context, drive).delete(copy)?;
            }
        }
        if found[winner].is_marked && arrival.is_none() {
            unmark(&holders[winner], copy)?;
        }
        return Ok(arrival);
    } else if let [drive] = &holders[..]
        && copy_directory(&drive.path, copy)
            .join(DEPARTED_FILE)
            .try_exists()?
    {
        context.drives.expect_none_missing()?;
        restore_identity(drive, copy)?;
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_old_directory_wins_until_it_has_lost_its_identity() {
        let [remains, old, draft, new] =
            [(false, false), (true, false), (false, true), (true, true)].map(
                |(has_identity, is_marked)| Found {
                    has_identity,
                    is_marked,
                },
            );
        assert_eq!(winner(&[old, draft]), Some(0));
        assert_eq!(winner(&[new, old]), Some(1));
        assert_eq!(winner(&[remains, new]), Some(1));
        assert_eq!(winner(&[new]), Some(0));
        assert_eq!(winner(&[remains, draft]), None);
        assert_eq!(winner(&[old, old, new]), None);
    }
}
