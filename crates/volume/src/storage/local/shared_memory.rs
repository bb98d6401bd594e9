//! The files in `/dev/shm` through which a killed agent leaves things to the next one.
//!
//! Each piece of a copy's [`Memory`] is such a file. Its first page has the path of the copy's directory, so that the
//! file of a copy that was never opened again can be told from one that is still needed.

use std::ffi::OsStr;
use std::fs;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use memmap2::{Advice, MmapRaw};
use parking_lot::Mutex;
use rustix::fs::FallocateFlags;

use super::LocalDirectory;
use crate::storage::queue::read_all;
use crate::storage::{Mapping, Memory, Piece};
use crate::units::{ByteRange, in_memory};

pub(super) const DIRECTORY: &str = "/dev/shm";
/// The room for the path of the copy's directory.
const PATH_BYTES: u64 = 4096;
/// Write buffers leave this much for the record of flushes, without which a kill during a sync counts as a power
/// cut. It is enough for 128 syncs at once.
const SPARE_BYTES: u64 = 1 << 20;
/// The mode of a file whose directory was not found at the time of its last change.
const ORPHAN_MODE: u32 = 0o700;
/// Such a file is kept this long, because its agent may see other mounts, and be about to start again.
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
    }
}

/// Frees the memory of the copies that were removed while no agent was running. It blocks.
pub fn remove_orphaned_memory() {
    for piece in [Piece::Writes, Piece::Frames] {
        remove_orphans(prefix_of(piece));
    }
}

fn remove_orphans(prefix: &str) {
    remove_unused(Path::new(DIRECTORY), prefix, |name, file| {
        let mut path = vec![0; in_memory(PATH_BYTES)];
        read_all(file, &mut path, 0)?;
        path.retain(|byte| *byte != 0);
        let is_found =
            name_for(prefix, OsStr::from_bytes(&path).as_ref()).is_ok_and(|it| *it == *name);
        let metadata = file.metadata()?;
        if is_found {
            return Ok(false);
        } else if metadata.mode() & 0o777 == ORPHAN_MODE {
            return Ok(metadata
                .modified()?
                .elapsed()
                .is_ok_and(|age| age > ORPHAN_TIME));
        }
        file.set_modified(SystemTime::now())?;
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
        // The file is a new one, because a stalled thread may still write to the last.
        let draft = path.with_extension("new");
        unless_missing(fs::remove_file(&draft))?;
        let file = open_own(&draft, true)?;
        file.lock()?;
        file.set_len(PATH_BYTES + length)?;
        let head = Head {
            directory: std::path::absolute(&self.0)?,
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
    /// What the file is to begin with, for as long as there has been no room for that.
    head: Mutex<Option<Head>>,
}

#[derive(Debug)]
struct Head {
    directory: PathBuf,
    start: Vec<u8>,
}

impl MappedFile {
    fn of(file: fs::File, head: Option<Head>) -> io::Result<Self> {
        let (pages, head) = (MmapRaw::map_raw(&file)?, head.into());
        Ok(Self { file, pages, head })
    }

    fn write_head(&self) -> io::Result<()> {
        let mut head = self.head.lock();
        if let Some(Head { directory, start }) = &*head {
            self.file.write_all_at(start, PATH_BYTES)?;
            self.file
                .write_all_at(directory.as_os_str().as_bytes(), 0)?;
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

/// Copies `data` to `target`, where nobody is going to read it. An ordinary copy would first fetch the old bytes.
///
/// # Safety
///
/// `target` must be valid for writes of that length, and must not overlap `data`.
unsafe fn copy_past_cache(data: &[u8], target: *mut u8) {
    #[cfg(target_arch = "x86_64")]
    if data.len() >= 4096 && (target.addr() | data.len()).is_multiple_of(16) && !tidewater_device::off('n') {
        use std::arch::x86_64::{_mm_loadu_si128, _mm_sfence, _mm_stream_si128};
        // SAFETY: each piece is aligned and within both ranges. The fence orders the stores before any later one.
        return unsafe {
            for at in (0..data.len()).step_by(16) {
                _mm_stream_si128(target.add(at).cast(), _mm_loadu_si128(data.as_ptr().add(at).cast()));
            }
            _mm_sfence();
        };
    }
    // SAFETY: the caller has promised this.
    unsafe { target.copy_from_nonoverlapping(data.as_ptr(), data.len()) };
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
        unsafe { copy_past_cache(data, target) };
    }

    fn publish(&self, word: u64, offset: u64) {
        assert!(offset.is_multiple_of(8), "a word is aligned");
        if self.head.lock().is_some() {
            return;
        }
        // SAFETY: the word is mapped and aligned.
        let target = unsafe { AtomicU64::from_ptr(self.address(offset, 8).cast()) };
        target.store(word.to_le(), Ordering::Release);
    }

    fn read(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        read_all(&self.file, buffer, PATH_BYTES + offset)
    }
}
