//! Keeps the result of a flush for the next process, in case this one is killed while it waits.
//!
//! A drive that fails a flush may drop its cache, and the kernel tells only the thread that asked. So each
//! flush is made through a small io_uring whose memory is a file in `/dev/shm`. The kernel writes the result
//! there even if the thread has been killed meanwhile, and the next process reads it. Like the page cache,
//! that file lasts until a reboot, after which unflushed writes count as lost anyway.
//!
//! Where there is no such ring, the file only has a mark for as long as the flush runs. A mark that is left
//! puts its file system in doubt.
//!
//! The file consists of *slots* of two pages. A slot is empty, a table of marks, or a ring:
//!
//! ```text
//! first page:  the ring's counters and its completion, or the marks
//! second page: the ring's request | at HEADER: kind, mounting, and where the kernel keeps the counters
//! ```

use std::collections::BTreeSet;
use std::fs;
use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::fs::FallocateFlags;

use super::shared_memory::{DIRECTORY, name_for, open_own, remove_unused};
use super::{Mounting, drives, stopped_file_systems};
use crate::drive_cache::is_failed_flush;
use crate::units::in_memory;

const PREFIX: &str = "tidewater-flushes-";

/// Where a slot's header is in its second page. It has eight bytes each for the kind and the mounting, and
/// then for each field of [`Places`].
const HEADER: usize = 512;
const RING: u64 = 1;
const MARKS: u64 = 2;

/// How long a killed process's durable write is waited for, before its result counts as unknown. A sync has ended
/// by the time that its process is gone. The value is a judgement.
const UNFINISHED_TIMEOUT: Duration = Duration::from_secs(5);

// These are from the kernel's `io_uring.h`. Linux 6.5 has them all.
const SETUP_CQSIZE: u32 = 1 << 3;
const SETUP_COOP_TASKRUN: u32 = 1 << 8;
const SETUP_NO_MMAP: u32 = 1 << 14;
const ENTER_GETEVENTS: u32 = 1;
const OP_WRITEV: u8 = 2;
const OP_FSYNC: u8 = 3;
const FSYNC_DATASYNC: u32 = 1;

/// It holds `None` if the file could not be opened.
static RECORD: OnceLock<Option<Record>> = OnceLock::new();

/// Records this process's flushes from now on, and stops the drives that failed one for the last process that had the
/// data directory `data`. Returns the file systems on which that has left a flush without a result. Call this once
/// that directory is locked, and before any copy is opened.
pub fn record_flushes(data: &Path) -> BTreeSet<Mounting> {
    let (stopped, mut doubted) = (stopped_file_systems(), BTreeSet::new());
    RECORD.get_or_init(|| {
        let opened = name_for(PREFIX, data).and_then(|name| Record::open(Path::new(DIRECTORY), &name));
        match opened {
            Ok((record, found)) => {
                for failed in found.failed.difference(&stopped).filter(|it| !it.has_ended()) {
                    tracing::error!("a sync failed as the last agent died, so its drive is stopped");
                    drives::stop_drive_of(*failed);
                }
                for it in found.unknown.iter().filter(|it| !it.has_ended()) {
                    tracing::error!("a drive may have failed a flush as the last agent died");
                    doubted.extend(drives::neighbours_of(*it).into_iter().chain([*it]));
                }
                drives::inherit_doubts(Some(&doubted | &found.failed));
                Some(record)
            }
            Err(error) => {
                tracing::warn!(%error, "cannot use {DIRECTORY}, so every crash counts as a power cut");
                drives::inherit_doubts(None);
                None
            }
        }
    });
    doubted
}

/// Erases the last process's failures. Call this once every copy has been opened, and has so stored its loss.
pub fn forget_earlier_flushes() {
    if let Some(Some(record)) = RECORD.get()
        && let Err(error) = record.forget_earlier()
    {
        tracing::warn!(%error, "the next crash will count as a power cut");
    }
}

fn page_bytes() -> usize {
    // SAFETY: the call takes no memory.
    usize::try_from(unsafe { libc::sysconf(libc::_SC_PAGESIZE) }).expect("pages have a size")
}

/// Makes the flushes of one file system.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Flusher {
    /// It is `None` for a file system that has no drive, or in a process that records nothing.
    record: Option<&'static Record>,
    mounting: Mounting,
}

/// Keeps a flush's result in the record. Drop it once a failure has been acted on.
#[derive(Debug, Default)]
pub(crate) struct Receipt(Option<Held>);

#[derive(Debug)]
enum Held {
    Ring(&'static Record, Ring),
    Mark(&'static AtomicU64),
}

impl Flusher {
    pub(super) fn new(mounting: Mounting) -> Self {
        let record = RECORD.get().and_then(Option::as_ref);
        let record = record.filter(|_| !mounting.is_in_memory());
        Self { record, mounting }
    }

    pub(super) fn is_recording(self) -> bool {
        self.record.is_some()
    }

    /// Syncs `file`, and unless `data_only` its attributes too.
    pub(crate) fn sync(
        self,
        file: &fs::File,
        data_only: bool,
        receipt: &mut Receipt,
    ) -> io::Result<()> {
        let request = Request::sync(file, data_only);
        self.run(request, 0, receipt, || match data_only {
            true => file.sync_data(),
            false => file.sync_all(),
        })
    }

    /// Writes `parts` durably. `plainly` must do the same with an ordinary call.
    pub(crate) fn write(
        self,
        file: &fs::File,
        parts: &[&[u8]],
        offset: u64,
        receipt: &mut Receipt,
        plainly: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let vectors = Vec::from_iter(
            parts
                .iter()
                .map(|part| [part.as_ptr().expose_provenance(), part.len()]),
        );
        let bytes = parts.iter().map(|part| part.len()).sum();
        self.run(
            Request::durable_write(file, &vectors, offset),
            bytes,
            receipt,
            plainly,
        )
    }

    /// Starts a durable write of the memory in `vectors`, without waiting for it. If the receipt has no
    /// [`Receipt::descriptor`], the write has only been marked, and the caller must make it.
    ///
    /// # Safety
    ///
    /// `vectors` and that memory must stay as they are until [`Receipt::result`] has returned.
    pub(crate) unsafe fn start_write(
        self,
        file: &fs::File,
        vectors: &[[usize; 2]],
        offset: u64,
    ) -> Receipt {
        let request = Request::durable_write(file, vectors, offset);
        Receipt(
            self.record
                .map(|record| match record.start(self.mounting, request) {
                    Some(ring) => Held::Ring(record, ring),
                    None => Held::Mark(record.mark(self.mounting)),
                }),
        )
    }

    /// Starts a sync of the data of `file`, unless the receipt has no [`Receipt::descriptor`].
    pub(crate) fn start_sync(self, file: &fs::File) -> Receipt {
        let start = |record: &'static Record| {
            let ring = record.start(self.mounting, Request::sync(file, true))?;
            Some(Held::Ring(record, ring))
        };
        Receipt(self.record.and_then(start))
    }

    fn run(
        self,
        request: Request,
        bytes: usize,
        receipt: &mut Receipt,
        plainly: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let Some(record) = self.record else {
            return plainly();
        };
        if let Some(ring) = record.start(self.mounting, request) {
            let result = ring.result();
            receipt.0 = Some(Held::Ring(record, ring));
            if usize::try_from(result) == Ok(bytes) {
                return Ok(());
            } else if result < 0 && !was_called_off(result) {
                return Err(io::Error::from_raw_os_error(-result));
            }
        }
        *receipt = Receipt(Some(Held::Mark(record.mark(self.mounting))));
        plainly()
    }
}

/// Whether a request with this `result` has ended before it came to the flush.
fn was_called_off(result: i32) -> bool {
    matches!(-result, libc::ECANCELED | libc::EINTR | libc::EAGAIN)
}

impl Receipt {
    /// Returns a descriptor that is readable once the kernel has recorded the result.
    pub(crate) fn descriptor(&self) -> Option<RawFd> {
        self.ring().map(|ring| ring.descriptor.as_raw_fd())
    }

    /// Waits for the result of the request, if that was made through the record.
    pub(crate) fn result(&self) -> Option<i32> {
        self.ring().map(Ring::result)
    }

    fn ring(&self) -> Option<&Ring> {
        match &self.0 {
            Some(Held::Ring(_, ring)) => Some(ring),
            Some(Held::Mark(_)) | None => None,
        }
    }
}

impl Drop for Receipt {
    fn drop(&mut self) {
        match self.0.take() {
            Some(Held::Ring(record, ring)) => {
                ring.word(ring.places.taken).fetch_add(1, SeqCst);
                record.idle.lock().push(ring);
            }
            Some(Held::Mark(mark)) => mark.store(0, SeqCst),
            None => {}
        }
    }
}

/// The open file. Its lock keeps other processes from removing it.
#[derive(Debug)]
struct Record {
    file: fs::File,
    /// How much of the file an earlier process has left.
    earlier_bytes: u64,
    /// The mounting of each flush that is running without a ring, plus one.
    marks: &'static [AtomicU64],
    idle: Mutex<Vec<Ring>>,
    /// The offset of the next new slot, and a slot whose ring could not be made.
    spare: Mutex<(u64, Option<Slot>)>,
}

/// The memory of a slot, which stays mapped for as long as the process lives.
type Slot = &'static [AtomicU64];

impl Record {
    /// Opens or makes the file, and returns what the last process has left in it.
    fn open(directory: &Path, name: &str) -> io::Result<(Self, Findings)> {
        let file = loop {
            let file = open_own(&directory.join(name), true)?;
            file.lock()?;
            if file.metadata()?.nlink() > 0 {
                break file;
            }
        };
        let deadline = Instant::now() + UNFINISHED_TIMEOUT;
        let mut found = Findings::in_file(&file)?;
        while found.has_unfinished && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(5));
            found = Findings::in_file(&file)?;
        }
        if found.is_empty() {
            file.set_len(0)?;
        }
        let slot_bytes = 2 * page_bytes() as u64;
        let earlier_bytes = file.metadata()?.len().next_multiple_of(slot_bytes);
        let (marks, header) = map_slot(&file, earlier_bytes)?.split_at(page_bytes() / 8);
        header[HEADER / 8].store(MARKS, SeqCst);
        // A missing file says the same as that of a process which has ended without a failure.
        remove_unused(directory, PREFIX, |_, file| {
            Ok(Findings::in_file(file)?.is_empty())
        });
        let record = Self {
            file,
            earlier_bytes,
            marks,
            idle: Mutex::default(),
            spare: Mutex::new((earlier_bytes + slot_bytes, None)),
        };
        Ok((record, found))
    }

    fn forget_earlier(&self) -> io::Result<()> {
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        match self.earlier_bytes {
            0 => Ok(()),
            bytes => Ok(rustix::fs::fallocate(&self.file, flags, 0, bytes)?),
        }
    }

    /// Submits `request` to a ring of its own, unless the kernel offers none.
    fn start(&self, mounting: Mounting, request: Request) -> Option<Ring> {
        self.take_ring()
            .filter(|ring| ring.submit(mounting, request))
    }

    fn take_ring(&self) -> Option<Ring> {
        if let Some(ring) = self.idle.lock().pop() {
            return Some(ring);
        }
        let (offset, spare) = &mut *self.spare.lock();
        if spare.is_none() {
            *spare = Some(map_slot(&self.file, *offset).ok()?);
            *offset += 2 * page_bytes() as u64;
        }
        let ring = Ring::new((*spare)?).ok()?;
        *spare = None;
        Some(ring)
    }

    fn mark(&self, mounting: Mounting) -> &'static AtomicU64 {
        let take = |mark: &&AtomicU64| {
            mark.compare_exchange(0, mounting.0 + 1, SeqCst, SeqCst)
                .is_ok()
        };
        loop {
            match self.marks.iter().find(take) {
                Some(mark) => return mark,
                None => std::thread::sleep(Duration::from_millis(1)),
            }
        }
    }
}

fn map_slot(file: &fs::File, offset: u64) -> io::Result<Slot> {
    let bytes = 2 * page_bytes();
    // A page that a full file system could not supply would kill the process.
    rustix::io::retry_on_intr(|| {
        rustix::fs::fallocate(file, FallocateFlags::empty(), offset, bytes as u64)
    })?;
    let (access, null) = (libc::PROT_READ | libc::PROT_WRITE, std::ptr::null_mut());
    let (descriptor, offset) = (file.as_raw_fd(), offset.cast_signed());
    // SAFETY: this makes a new mapping, which is aligned, is never removed, and is used only atomically.
    unsafe {
        match libc::mmap(null, bytes, access, libc::MAP_SHARED, descriptor, offset) {
            libc::MAP_FAILED => Err(io::Error::last_os_error()),
            memory => Ok(std::slice::from_raw_parts(memory.cast(), bytes / 8)),
        }
    }
}

/// What the file of a dead process says.
#[derive(Debug, Default, PartialEq, Eq)]
struct Findings {
    /// The file systems on which a flush has failed, and those on which one has no result.
    failed: BTreeSet<Mounting>,
    unknown: BTreeSet<Mounting>,
    /// Whether the kernel may yet supply a result.
    has_unfinished: bool,
}

impl Findings {
    fn is_empty(&self) -> bool {
        self.failed.is_empty() && self.unknown.is_empty()
    }

    fn in_file(file: &fs::File) -> io::Result<Self> {
        let mut found = Self::default();
        let mut slot = vec![0; 2 * page_bytes()];
        for index in 0..file.metadata()?.len() / slot.len() as u64 {
            file.read_exact_at(&mut slot, index * 2 * page_bytes() as u64)?;
            found.add(&slot).ok_or(io::ErrorKind::InvalidData)?;
        }
        Ok(found)
    }

    fn add(&mut self, slot: &[u8]) -> Option<()> {
        let (page, second) = slot.split_at(page_bytes());
        let numbers = |bytes: &[u8]| {
            Vec::from_iter((bytes.as_chunks().0.iter()).map(|it| u64::from_ne_bytes(*it)))
        };
        let word = |at: &u64| page.get(in_memory(*at)..)?.first_chunk().copied();
        match &numbers(&second[HEADER..])[..] {
            [MARKS, ..] => {
                let marks = numbers(page).into_iter();
                (self.unknown).extend(marks.filter_map(|mark| mark.checked_sub(1).map(Mounting)));
            }
            [RING, mounting, accepted, completed, taken, result, ..] => {
                let is_unfinished = word(accepted)? != word(completed)?;
                let result = i32::from_ne_bytes(word(result)?);
                let has_failed = word(taken)? != word(completed)?
                    && result < 0
                    && !was_called_off(result)
                    && is_failed_flush(&io::Error::from_raw_os_error(-result));
                self.has_unfinished |= is_unfinished;
                (self.unknown).extend(is_unfinished.then_some(Mounting(*mounting)));
                (self.failed).extend(has_failed.then_some(Mounting(*mounting)));
            }
            _ => {}
        }
        Some(())
    }
}

/// An io_uring with room for one request.
#[derive(Debug)]
struct Ring {
    descriptor: OwnedFd,
    slot: Slot,
    places: Places,
}

/// The offsets of a ring's counters of requests, and of its one result.
#[derive(Debug)]
struct Places {
    accepted: u32,
    completed: u32,
    taken: u32,
    result: u32,
    submitted: u32,
}

/// The kernel's `io_uring_params`.
#[repr(C)]
#[derive(Default)]
struct Parameters {
    submission_entries: u32,
    completion_entries: u32,
    flags: u32,
    unused: [u32; 7],
    submissions: Offsets,
    completions: Offsets,
}

/// The kernel's `io_sqring_offsets` and `io_cqring_offsets`, as far as they are needed.
#[repr(C)]
#[derive(Default)]
struct Offsets {
    head: u32,
    tail: u32,
    unused: [u32; 3],
    entries: u32,
    reserved: [u32; 2],
    memory: u64,
}

/// The kernel's `io_uring_sqe`.
#[repr(C)]
#[derive(Clone, Copy, Default)]
struct Request {
    opcode: u8,
    unused: [u8; 3],
    descriptor: RawFd,
    offset: u64,
    address: u64,
    length: u32,
    flags: u32,
    reserved: [u64; 4],
}

impl Request {
    fn sync(file: &fs::File, data_only: bool) -> Self {
        Self {
            opcode: OP_FSYNC,
            descriptor: file.as_raw_fd(),
            flags: if data_only { FSYNC_DATASYNC } else { 0 },
            ..Self::default()
        }
    }

    /// The kernel reads `vectors` as `iovec`s.
    fn durable_write(file: &fs::File, vectors: &[[usize; 2]], offset: u64) -> Self {
        Self {
            opcode: OP_WRITEV,
            descriptor: file.as_raw_fd(),
            offset,
            address: vectors.as_ptr().expose_provenance() as u64,
            length: u32::try_from(vectors.len()).expect("a write has few parts"),
            flags: libc::RWF_DSYNC.cast_unsigned(),
            ..Self::default()
        }
    }
}

impl Ring {
    fn new(slot: Slot) -> io::Result<Self> {
        let (first, second) = slot.split_at(page_bytes() / 8);
        let mut parameters = Parameters {
            completion_entries: 1,
            // The result is posted at the thread's next system call, or as it is killed. Interrupting a thread
            // that polls would take longer (`journal/commits-beside-a-copy.md`).
            flags: SETUP_CQSIZE | SETUP_NO_MMAP | SETUP_COOP_TASKRUN,
            ..Parameters::default()
        };
        parameters.completions.memory = first.as_ptr().expose_provenance() as u64;
        parameters.submissions.memory = second.as_ptr().expose_provenance() as u64;
        // SAFETY: the parameters have the kernel's layout, and the slot's pages are used for nothing else.
        let made = unsafe { libc::syscall(libc::SYS_io_uring_setup, 1_usize, &raw mut parameters) };
        let made = RawFd::try_from(made).ok().filter(|made| *made >= 0);
        // SAFETY: the descriptor is new.
        let descriptor =
            unsafe { OwnedFd::from_raw_fd(made.ok_or_else(io::Error::last_os_error)?) };
        let places = Places {
            accepted: parameters.submissions.head,
            completed: parameters.completions.tail,
            taken: parameters.completions.head,
            result: parameters.completions.entries + 8,
            submitted: parameters.submissions.tail,
        };
        let header = &second[HEADER / 8..];
        let stored = [
            places.accepted,
            places.completed,
            places.taken,
            places.result,
        ];
        for (field, place) in header[2..].iter().zip(stored) {
            field.store(place.into(), SeqCst);
        }
        header[0].store(RING, SeqCst);
        Ok(Self {
            descriptor,
            slot,
            places,
        })
    }

    fn word(&self, place: u32) -> &AtomicU32 {
        let place = place as usize;
        assert!(place + 4 <= page_bytes(), "a ring fits in a page");
        // SAFETY: the kernel aligns its counters, and the first page is used only through this function.
        unsafe { &*self.slot.as_ptr().cast::<AtomicU32>().add(place / 4) }
    }

    /// Starts `request`. Returns `false` if the kernel has not accepted it, and the ring must then be dropped.
    fn submit(&self, mounting: Mounting, request: Request) -> bool {
        let second = &self.slot[page_bytes() / 8..];
        second[HEADER / 8 + 1].store(mounting.0, SeqCst);
        // SAFETY: a request has 64 bytes, of which none is padding.
        let request: [u64; 8] = unsafe { std::mem::transmute(request) };
        for (field, value) in second.iter().zip(request) {
            field.store(value, SeqCst);
        }
        let before = self.word(self.places.submitted).fetch_add(1, SeqCst);
        self.enter(1, 0);
        self.word(self.places.accepted).load(SeqCst) != before
    }

    /// Waits for the result of the request that was submitted last.
    fn result(&self) -> i32 {
        let count = |place| self.word(place).load(SeqCst);
        while count(self.places.completed) != count(self.places.accepted) {
            self.enter(0, 1);
        }
        count(self.places.result).cast_signed()
    }

    fn enter(&self, submissions: usize, completions: usize) {
        let ring = libc::c_long::from(self.descriptor.as_raw_fd());
        let (flags, none) = (ENTER_GETEVENTS as usize, 0_usize);
        let enter = libc::SYS_io_uring_enter;
        // SAFETY: whoever submits a request keeps what it points to until it has the result.
        unsafe { libc::syscall(enter, ring, submissions, completions, flags, none, none) };
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tidewater_ownership::{CopyId, DiskId, DurableEpochs, Epoch};
    use tidewater_volume::storage::{self, Directory, LocalDirectory};
    use tidewater_volume::{Identity, Volume, WriteOp};

    use super::*;

    const MOUNTING: Mounting = Mounting(7);

    /// Runs `process` with a new record, and returns what the next process would find in it.
    fn left_by(process: impl FnOnce(Flusher)) -> Findings {
        let directory = tempfile::tempdir_in(DIRECTORY).unwrap();
        let (record, _) = Record::open(directory.path(), "record").unwrap();
        let record = Box::leak(Box::new(record));
        process(Flusher {
            record: Some(record),
            mounting: MOUNTING,
        });
        record.file.unlock().unwrap();
        // A second kill, before the copies have been opened, must not hide the failure.
        let (killed, failed) = Record::open(directory.path(), "record").unwrap();
        killed.file.unlock().unwrap();
        let (next, again) = Record::open(directory.path(), "record").unwrap();
        assert_eq!(again, failed);
        next.forget_earlier().unwrap();
        assert!(Findings::in_file(&next.file).unwrap().is_empty());
        failed
    }

    /// Makes a durable write to something that cannot be written.
    fn fail(flusher: Flusher) -> Receipt {
        let mut receipt = Receipt::default();
        let file = fs::File::open("/dev/null").unwrap();
        let plainly = || file.write_all_at(b"a", 0);
        (flusher.write(&file, &[b"a"], 0, &mut receipt, plainly)).unwrap_err();
        receipt
    }

    #[test]
    fn the_next_process_finds_a_failure_unless_it_was_acted_on() {
        let found = left_by(|it| std::mem::forget(fail(it)));
        assert_eq!(&found.failed | &found.unknown, [MOUNTING].into());
        assert!(left_by(|it| drop(fail(it))).is_empty());
    }

    #[test]
    fn a_flush_that_has_succeeded_leaves_a_doubt_only_if_it_had_no_ring() {
        let file = tempfile::tempfile().unwrap();
        let mut has_ring = false;
        let failed = left_by(|flusher| {
            drop(fail(flusher));
            let mut receipt = Receipt::default();
            let plainly = || file.write_all_at(b"abc", 1);
            (flusher.write(&file, &[b"a", b"bc"], 1, &mut receipt, plainly)).unwrap();
            has_ring = matches!(receipt.0, Some(Held::Ring(..)));
            std::mem::forget(receipt);
        });
        assert_eq!(io::read_to_string(&file).unwrap(), "\0abc");
        assert!(failed.failed.is_empty());
        assert_eq!(failed.unknown.is_empty(), has_ring);
    }

    /// The record belongs to a whole process, so this test runs itself again for each of its steps.
    #[test]
    fn a_copy_admits_a_loss_if_its_process_died_during_a_sync_that_has_no_result() {
        if let (Ok(step), Some(data)) = (std::env::var("STEP"), std::env::var_os("STEP_DATA")) {
            return take_step(&step, Path::new(&data));
        }
        let data = tempfile::tempdir().unwrap();
        let name = std::thread::current().name().unwrap().to_owned();
        for step in ["write", "reopen", "fail", "open"] {
            let mut process = std::process::Command::new(std::env::current_exe().unwrap());
            process.args(["--exact", &name]).env("STEP", step);
            let output = process.env("STEP_DATA", data.path()).output().unwrap();
            assert!(output.status.success(), "{output:?}");
        }
    }

    fn take_step(step: &str, data: &Path) {
        // The volume links its own build of this crate, and only one of the two can keep the record.
        match step {
            "fail" => drop(record_flushes(data)),
            _ => drop(storage::record_flushes(data)),
        }
        let directory = Arc::new(LocalDirectory(data.to_owned()));
        let drive = drives::drive_under(&fs::File::open(data).unwrap()).unwrap();
        let has_drive = rustix::fs::statfs(data).unwrap().f_type != libc::TMPFS_MAGIC;
        if !has_drive || directory.cache_identity(Path::new(".")).is_none() {
            return eprintln!("skipped: the directory has no drive, or its cache no identity");
        }
        if step == "write" {
            let identity = Identity {
                disk: DiskId::nil(),
                name: "db".parse().unwrap(),
                copy: CopyId(1),
                image: "image".into(),
            };
            let volume = Arc::new(Volume::create(directory, &identity, 1 << 20).unwrap());
            let epochs = DurableEpochs {
                won: Epoch(1),
                asked: Epoch(1),
                ..DurableEpochs::default()
            };
            volume.persist_epochs(epochs).unwrap();
            let data = vec![1; 4096].into();
            return (volume.write_blocking(&WriteOp::Data { offset: 0, data })).unwrap();
        }
        let volume = Volume::open(directory).unwrap().unwrap();
        assert_eq!(volume.lost_writes(), step == "open");
        match step {
            "fail" => _ = drive.flusher.record.unwrap().mark(drive.flusher.mounting),
            _ => storage::forget_earlier_flushes(),
        }
    }

    #[test]
    fn a_mark_that_is_left_puts_its_file_system_in_doubt() {
        let mark = |flusher: Flusher| {
            flusher.record.unwrap().mark(MOUNTING);
        };
        assert_eq!(left_by(mark).unknown, [MOUNTING].into());
    }
}
