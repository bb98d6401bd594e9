//! The files in `/dev/shm` through which a killed agent leaves things to the next one.
//!
//! Each piece of a copy's [`Memory`] is such a file. Its first page says where the copy's directory is, so that the
//! file of a copy that was removed can be told from one that is still needed, even by an agent that sees other mounts.

use std::ffi::OsStr;
use std::fs;
use std::io::{self, Read, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, UNIX_EPOCH};

use memmap2::{Advice, MmapRaw};
use parking_lot::Mutex;
use rustix::fs::FallocateFlags;
use rustix::time::{ClockId, clock_gettime};

use super::LocalDirectory;
use crate::queue::read_all;
use crate::units::{BLOCK_BYTES, ByteRange, in_memory};
use crate::{Mapping, Memory, Piece};

pub(super) const DIRECTORY: &str = "/dev/shm";
const NOTE_PREFIX: &str = "tidewater-guests-";
/// The room for what [`describe_place`] returns.
const PATH_BYTES: u64 = 4096;
/// Write buffers leave this much for the record of flushes, without which a kill during a sync counts as a power
/// cut. It is enough for 128 syncs at once.
const SPARE_BYTES: u64 = 1 << 20;
/// The mode of a file whose directory was not found at the time of its last change. That time counts from the boot,
/// because the wall clock may jump.
const ORPHAN_MODE: u32 = 0o1600;
/// Such a file is kept this long, because its directory may only have been renamed.
const ORPHAN_TIME: Duration = Duration::from_secs(300);

/// Returns a name that begins with `prefix`, and that no other directory has in this boot.
pub(super) fn name_for(prefix: &str, directory: &Path) -> io::Result<String> {
    let found = fs::metadata(directory)?;
    let created = (found.created().ok()).and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    let created = created.unwrap_or_default().as_nanos();
    let (device, inode, user) = (found.dev(), found.ino(), user());
    Ok(format!("{prefix}{user}-{device:x}-{inode:x}-{created:x}"))
}

fn user() -> u32 {
    // SAFETY: the call takes no memory.
    unsafe { libc::geteuid() }
}

fn is_own(metadata: &fs::Metadata) -> bool {
    metadata.is_file() && metadata.uid() == user() && metadata.nlink() <= 1
}

/// Opens a file in a directory to which every user may write, unless another user has made it.
pub(super) fn open_own(path: &Path, create: bool) -> io::Result<fs::File> {
    let mut options = fs::File::options();
    options.read(true).write(true).create(create).mode(0o600);
    let file = options.custom_flags(libc::O_NOFOLLOW).open(path)?;
    match is_own(&file.metadata()?) {
        true => Ok(file),
        false => Err(io::ErrorKind::PermissionDenied.into()),
    }
}

/// Removes each file with this `prefix` that no process has locked, if it `is_needless`.
pub(super) fn remove_unused(
    directory: &Path,
    prefix: &str,
    is_needless: impl Fn(&OsStr, &fs::File) -> io::Result<bool>,
) {
    for entry in fs::read_dir(directory).into_iter().flatten().flatten() {
        if entry.file_name().to_string_lossy().starts_with(prefix)
            && let Ok(file) = open_own(&entry.path(), false)
            && file.try_lock().is_ok()
            && file.metadata().is_ok_and(|metadata| metadata.nlink() > 0)
            && is_needless(&entry.file_name(), &file).unwrap_or(false)
        {
            fs::remove_file(entry.path()).ok();
        }
    }
}

fn prefix_of(piece: Piece) -> &'static str {
    match piece {
        Piece::Writes => "tidewater-writes-",
        Piece::Frames => "tidewater-frames-",
        Piece::Witness => "tidewater-witness-",
        Piece::Mounts => "tidewater-mounts-",
        Piece::Written => "tidewater-written-",
    }
}

/// Frees the memory of the copies that were removed while no agent was running. It blocks.
pub fn remove_orphaned_memory() {
    let uptime = (clock_gettime(ClockId::Monotonic).try_into()).expect("it is never negative");
    for prefix in Piece::ALL.map(prefix_of).into_iter().chain([NOTE_PREFIX]) {
        remove_orphans(Path::new(DIRECTORY), prefix, uptime);
    }
}

/// A few bytes that an agent leaves to the next one with the same data directory. Unlike a [`Memory`], it never looks at that
/// directory again, so it works while the drive hangs or has been shut down.
#[derive(Debug)]
pub struct SharedNote {
    path: PathBuf,
    place: Vec<u8>,
}

impl SharedNote {
    /// Returns the note of `directory`, whether or not that exists yet.
    pub fn of(directory: &Path) -> io::Result<Self> {
        let mut place = describe_place(directory)?;
        place.resize(in_memory(PATH_BYTES), 0);
        let path = Path::new(DIRECTORY).join(name_for(NOTE_PREFIX, directory)?);
        Ok(Self { path, place })
    }

    /// Returns what was last written, unless that has been removed.
    pub fn read(&self) -> io::Result<Option<Vec<u8>>> {
        if !fs::symlink_metadata(&self.path).is_ok_and(|found| is_own(&found)) {
            return Ok(None);
        }
        let mut all = Vec::new();
        open_own(&self.path, false)?.read_to_end(&mut all)?;
        Ok(Some(all.split_off(self.place.len().min(all.len()))))
    }

    /// Atomically replaces the note. After a failure there is none, so an outdated one is never read.
    pub fn write(&self, note: &[u8]) -> io::Result<()> {
        let draft = self.path.with_extension("new");
        let written = open_own(&draft, true).and_then(|mut file| {
            file.set_len(0)?;
            file.write_all(&[&self.place, note].concat())?;
            fs::rename(&draft, &self.path)
        });
        written.inspect_err(|_| {
            fs::remove_file(&draft).ok();
            self.remove();
        })
    }

    /// Removes the note, if there is one.
    pub fn remove(&self) {
        fs::remove_file(&self.path).ok();
    }
}

/// Returns the path of `directory`, and then what identifies each directory above it. Zeroes part them.
fn describe_place(directory: &Path) -> io::Result<Vec<u8>> {
    let directory = std::path::absolute(directory)?;
    let mut place = directory.as_os_str().as_bytes().to_vec();
    for above in directory.ancestors().skip(1) {
        place.push(0);
        place.extend(name_for("", above)?.bytes());
    }
    place.truncate(in_memory(PATH_BYTES));
    Ok(place)
}

/// Whether the directory at `place`, whose file is called `name`, is known to be gone. That takes the sight of the very
/// directory from which it, or one above it, is missing.
fn is_gone(place: &[u8], prefix: &str, name: &OsStr) -> bool {
    let mut fields = place.split(|byte| *byte == 0);
    let directory = Path::new(OsStr::from_bytes(fields.next().unwrap_or_default()));
    if name_for(prefix, directory).is_ok_and(|it| *it == *name) {
        return false;
    }
    let mut above = directory.ancestors().skip(1).zip(fields);
    let is_nearest_the_same = above.find_map(|(path, then)| {
        let now = unless_missing(name_for("", path)).transpose()?;
        Some(now.is_ok_and(|now| now.as_bytes() == then))
    });
    is_nearest_the_same == Some(true)
}

fn remove_orphans(directory: &Path, prefix: &str, uptime: Duration) {
    let now = UNIX_EPOCH + uptime;
    remove_unused(directory, prefix, |name, file| {
        let mut place = vec![0; in_memory(PATH_BYTES)];
        read_all(file, &mut place, 0)?;
        let metadata = file.metadata()?;
        if !is_gone(&place, prefix, name) {
            return Ok(false);
        } else if metadata.mode() & 0o7777 == ORPHAN_MODE {
            return Ok(now > metadata.modified()? + ORPHAN_TIME);
        }
        file.set_modified(now)?;
        file.set_permissions(fs::Permissions::from_mode(ORPHAN_MODE))?;
        Ok(false)
    });
}

impl LocalDirectory {
    fn memory_path(&self, piece: Piece) -> io::Result<PathBuf> {
        Ok(Path::new(DIRECTORY).join(name_for(prefix_of(piece), &self.0)?))
    }
}

fn unless_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

impl Memory for LocalDirectory {
    fn create(&self, piece: Piece, length: u64, start: &[u8]) -> io::Result<Box<dyn Mapping>> {
        let path = self.memory_path(piece)?;
        let place = describe_place(&self.0)?;
        // The file is a new one, because a stalled thread may still write to the last.
        let draft = path.with_extension("new");
        unless_missing(fs::remove_file(&draft))?;
        let file = open_own(&draft, true)?;
        file.lock()?;
        file.set_len(PATH_BYTES + length)?;
        let head = Head {
            place,
            start: start.to_vec(),
        };
        let mapping = MappedFile::of(file, Some(head))?;
        if let Err(error) = mapping.write_head() {
            tracing::warn!(%error, "each write waits for a sync until {DIRECTORY} has room");
        }
        fs::rename(&draft, path).inspect_err(|_| drop(fs::remove_file(&draft)))?;
        Ok(Box::new(mapping))
    }

    fn open(&self, piece: Piece) -> io::Result<Option<Box<dyn Mapping>>> {
        let path = self.memory_path(piece)?;
        // Anybody can take a name that is free, and that must not keep the copy from being opened.
        if !fs::symlink_metadata(&path).is_ok_and(|found| is_own(&found)) {
            return Ok(None);
        }
        Ok(Some(Box::new(MappedFile::of(
            open_own(&path, false)?,
            None,
        )?)))
    }

    fn remove(&self, piece: Piece) -> io::Result<()> {
        unless_missing(fs::remove_file(self.memory_path(piece)?)).map(drop)
    }
}

#[derive(Debug)]
struct MappedFile {
    file: fs::File,
    pages: MmapRaw,
    /// What the file is to begin with, for as long as there has been no room for that. It takes the published words.
    head: Mutex<Option<Head>>,
}

#[derive(Debug)]
struct Head {
    place: Vec<u8>,
    start: Vec<u8>,
}

impl MappedFile {
    fn of(file: fs::File, head: Option<Head>) -> io::Result<Self> {
        let (pages, head) = (MmapRaw::map_raw(&file)?, head.into());
        Ok(Self { file, pages, head })
    }

    /// Writes all of the head, or leaves the file blank. The first page describes the later ones, and so follows them.
    fn write_head(&self) -> io::Result<()> {
        let mut head = self.head.lock();
        if let Some(Head { place, start }) = &*head {
            let (first, later) = start.split_at(start.len().min(in_memory(BLOCK_BYTES)));
            let parts = [
                (later, PATH_BYTES + BLOCK_BYTES),
                (first, PATH_BYTES),
                (place, 0),
            ];
            let written = (parts.iter()).try_for_each(|(it, at)| self.file.write_all_at(it, *at));
            if written.is_err() {
                let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
                rustix::fs::fallocate(&self.file, flags, 0, self.pages.len() as u64)?;
                return written;
            }
            *head = None;
        }
        Ok(())
    }

    fn address(&self, offset: u64, length: usize) -> *mut u8 {
        let start = in_memory(PATH_BYTES + offset);
        assert!(start + length <= self.pages.len(), "a write is mapped");
        self.pages.as_mut_ptr().wrapping_add(start)
    }

    fn fallocate(&self, flags: FallocateFlags, bytes: &ByteRange) -> io::Result<()> {
        let (offset, length) = (PATH_BYTES + bytes.start, bytes.end - bytes.start);
        Ok(rustix::io::retry_on_intr(|| {
            rustix::fs::fallocate(&self.file, flags, offset, length)
        })?)
    }
}

impl Mapping for MappedFile {
    /// A page that a full file system could not supply at its first use would kill the process.
    fn allocate(&self, bytes: ByteRange) -> io::Result<()> {
        self.write_head()?;
        let space = rustix::fs::fstatvfs(&self.file)?;
        let is_limited = space.f_blocks > 0;
        if is_limited && space.f_bavail * space.f_frsize < bytes.end - bytes.start + SPARE_BYTES {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.fallocate(FallocateFlags::empty(), &bytes)?;
        let [offset, length] = [PATH_BYTES + bytes.start, bytes.end - bytes.start].map(in_memory);
        // Until a page is in use, another thread's `fallocate` takes it back if that fails. Linux before 5.14
        // refuses this.
        match self
            .pages
            .advise_range(Advice::PopulateWrite, offset, length)
        {
            Err(error) if error.raw_os_error() == Some(libc::EFAULT) => Err(error),
            _ => Ok(()),
        }
    }

    fn is_blank(&self) -> io::Result<bool> {
        let found = self.file.metadata()?;
        Ok(found.blocks() == 0 && found.len() > PATH_BYTES)
    }

    fn free(&self, bytes: ByteRange) {
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        if let Err(error) = self.fallocate(flags, &bytes) {
            tracing::debug!(%error, "cannot free shared memory");
        }
    }

    fn write(&self, data: &[u8], offset: u64) {
        let target = self.address(offset, data.len());
        // SAFETY: the bytes are mapped, and no reference to them exists, because reads go through the file.
        unsafe { target.copy_from_nonoverlapping(data.as_ptr(), data.len()) };
    }

    fn publish(&self, word: u64, offset: u64) {
        assert!(offset.is_multiple_of(8), "a word is aligned");
        if let Some(Head { start, .. }) = &mut *self.head.lock() {
            let place = in_memory(offset)..in_memory(offset) + 8;
            start.resize(start.len().max(place.end), 0);
            return start[place].copy_from_slice(&word.to_le_bytes());
        }
        // SAFETY: the word is mapped and aligned.
        let target = unsafe { AtomicU64::from_ptr(self.address(offset, 8).cast()) };
        target.store(word.to_le(), Ordering::Release);
    }

    fn read(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        read_all(&self.file, buffer, PATH_BYTES + offset)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_file_of_an_agent_that_sees_other_directories_is_kept() {
        let memory = tempfile::tempdir().unwrap();
        let [piece, data, hidden] = ["piece-1", "data", "hidden"].map(|it| memory.path().join(it));
        fs::create_dir_all(data.join("copy")).unwrap();
        fs::write(&piece, describe_place(&data.join("copy")).unwrap()).unwrap();
        fs::rename(&data, hidden).unwrap();
        fs::create_dir(data).unwrap();
        for seconds in [1000, 2000] {
            remove_orphans(memory.path(), "piece-", Duration::from_secs(seconds));
        }
        assert!(piece.exists());
    }

    #[test]
    fn a_head_that_has_waited_for_room_has_the_words_that_were_published_meanwhile() {
        let file = tempfile::tempfile().unwrap();
        file.set_len(PATH_BYTES + BLOCK_BYTES).unwrap();
        let (place, start) = (b"place".to_vec(), vec![1; 16]);
        let mapping = MappedFile::of(file, Some(Head { place, start })).unwrap();
        mapping.publish(0, 8);
        mapping.publish(u64::MAX, 16);
        mapping.write_head().unwrap();
        let mut words = [[0; 8]; 3];
        mapping.read(words.as_flattened_mut(), 0).unwrap();
        assert_eq!(words, [[1; 8], [0; 8], [u8::MAX; 8]]);
    }

    #[test]
    fn an_orphan_ages_by_the_uptime_alone() {
        let memory = tempfile::tempdir().unwrap();
        let orphan = memory.path().join("piece-1");
        fs::write(
            &orphan,
            describe_place(&memory.path().join("gone")).unwrap(),
        )
        .unwrap();
        for (seconds, is_kept) in [(1000, true), (1290, true), (1310, false)] {
            remove_orphans(memory.path(), "piece-", Duration::from_secs(seconds));
            assert_eq!(orphan.exists(), is_kept, "after {seconds} s");
        }
    }
}
