//! One thread's io_uring, and the table that owns each transfer until the kernel has finished it.

use std::cell::OnceCell;
use std::collections::VecDeque;
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::sync::Arc;
use std::task::Waker;

use io_uring::{IoUring, opcode, squeue, types};
use parking_lot::Mutex;
use slab::Slab;
use tokio::sync::oneshot;

use super::transfer::{Direction, Transfer};
use crate::local::Receipt;

/// The most transfers of one file that the kernel has at once. It is a guest's usual queue size. Files
/// are counted apart, so that a busy or hung one keeps no other waiting.
const DEPTH_MAX: u32 = 128;
/// Transfers are submitted once this many are queued, so that the device starts on them while the
/// next are prepared.
const SUBMIT_BATCH: usize = 8;
/// The most kernel threads that work for one ring. They take the transfers that would block, such as
/// writes into holes, and those mostly wait for the same lock.
const WORKERS_MAX: u32 = 4;
/// The same limit for a thread that blocks on its transfers, and so works for one disk at a time.
const WORKERS_OF_BLOCKING_MAX: u32 = 2;

thread_local! {
    /// Holds `None` where io_uring is missing or forbidden.
    static RING: OnceCell<Option<Arc<Mutex<Ring>>>> = const { OnceCell::new() };
}

/// A transfer that the ring has finished with. The result is `None` if the transfer was cut short
/// and must be made again.
pub(super) type Completed = (Transfer, Option<io::Result<()>>);

pub(super) struct Ring {
    ring: IoUring,
    /// The transfers whose memory the kernel may be using.
    in_flight: Slab<Entry>,
    /// The files that have transfers in flight.
    files: Vec<FileQueue>,
    /// Whether a task is driving this ring.
    pub has_driver: bool,
    /// Wakes that task while it sleeps.
    pub driver: Option<Waker>,
}

struct FileQueue {
    descriptor: RawFd,
    in_flight: u32,
    /// The transfers that wait because the file has [`DEPTH_MAX`] in flight.
    waiting: VecDeque<Entry>,
}

struct Entry {
    transfer: Transfer,
    attempt: Attempt,
    /// Where a write's parts are, if it has several. The kernel reads this list as `iovec`s.
    vectors: Vec<[usize; 2]>,
    /// A recorded write runs on a ring in shared memory, and this ring only waits for that one.
    receipt: Receipt,
    done: oneshot::Sender<Completed>,
}

/// What the kernel does with a write that would have to wait, such as one that needs new blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Attempt {
    /// It makes the write on one of its own threads.
    MayWait,
    /// It gives the write back.
    WithoutWaiting,
}

impl Ring {
    /// Returns this thread's ring, which is made on the first call.
    pub(super) fn of_this_thread() -> Option<Arc<Mutex<Self>>> {
        let create = || {
            Self::new()
                .inspect_err(|error| tracing::debug!(%error, "cannot make an io_uring"))
                .ok()
                .map(|ring| Arc::new(Mutex::new(ring)))
        };
        RING.with(|ring| ring.get_or_init(create).clone())
    }

    /// Returns this thread's ring, if it has made one.
    pub(super) fn existing() -> Option<Arc<Mutex<Self>>> {
        RING.with(|ring| ring.get()?.clone())
    }

    /// Whether this thread has ever tried to make a transfer.
    pub(super) fn was_wanted() -> bool {
        RING.with(|ring| ring.get().is_some())
    }

    fn new() -> io::Result<Self> {
        // Linux 5.19 can leave completions until the thread's next system call, and not interrupt it.
        let ring = (IoUring::builder()
            .setup_coop_taskrun()
            .setup_taskrun_flag()
            .build(DEPTH_MAX))
        .or_else(|_| IoUring::new(DEPTH_MAX))?;
        let submitter = ring.submitter();
        let workers_max = if super::is_blocking() {
            WORKERS_OF_BLOCKING_MAX
        } else {
            WORKERS_MAX
        };
        if let Err(error) = submitter.register_iowq_max_workers(&mut [workers_max; 2]) {
            tracing::debug!(%error, "cannot limit the kernel's threads for an io_uring");
        }
        Ok(Self {
            ring,
            in_flight: Slab::new(),
            files: Vec::new(),
            has_driver: false,
            driver: None,
        })
    }

    /// Returns a descriptor that is readable while there are completions to take.
    pub(super) fn descriptor(&self) -> io::Result<OwnedFd> {
        // SAFETY: the ring keeps its descriptor open while it is borrowed.
        unsafe { BorrowedFd::borrow_raw(self.ring.as_raw_fd()) }.try_clone_to_owned()
    }

    pub(super) fn is_idle(&self) -> bool {
        self.in_flight.is_empty()
    }

    pub(super) fn has_unsubmitted(&mut self) -> bool {
        !self.ring.submission().is_empty()
    }

    /// Queues `transfer`. It reaches the kernel by the next [`Ring::turn`] or [`Ring::wait`].
    pub(super) fn push(
        &mut self,
        transfer: Transfer,
        attempt: Attempt,
    ) -> oneshot::Receiver<Completed> {
        let (done, completed) = oneshot::channel();
        let index = self.index_of(&transfer);
        let entry = Entry {
            transfer,
            attempt,
            vectors: Vec::new(),
            receipt: Receipt::default(),
            done,
        };
        let file = &mut self.files[index];
        if file.in_flight == DEPTH_MAX {
            file.waiting.push_back(entry);
            return completed;
        }
        file.in_flight += 1;
        self.queue(entry);
        if self.ring.submission().len() >= SUBMIT_BATCH {
            self.enter(0);
        }
        completed
    }

    /// Returns where the file of `transfer` is in `files`, and adds it if necessary.
    fn index_of(&mut self, transfer: &Transfer) -> usize {
        let descriptor = transfer.file.as_raw_fd();
        let found = (self.files.iter()).position(|file| file.descriptor == descriptor);
        found.unwrap_or_else(|| {
            self.files.push(FileQueue {
                descriptor,
                in_flight: 0,
                waiting: VecDeque::new(),
            });
            self.files.len() - 1
        })
    }

    /// Submits what is queued, and takes the completions.
    pub(super) fn turn(&mut self) {
        // The kernel has completions that it posts at the thread's next system call.
        if self.ring.submission().taskrun() {
            self.enter(0);
        }
        self.take_completions();
        while self.has_unsubmitted() {
            self.enter(0);
            self.take_completions();
        }
    }

    /// Blocks until a transfer has ended. Returns `false` at once if there is none.
    pub(super) fn wait(&mut self) -> bool {
        if self.is_idle() {
            return false;
        }
        while !self.take_completions() {
            self.enter(1);
        }
        if self.has_unsubmitted() {
            self.enter(0);
        }
        true
    }

    /// Blocks until every transfer has ended.
    pub(super) fn drain(&mut self) {
        while self.wait() {}
    }

    /// The kernel refuses only for want of memory or because of a signal, so callers try again.
    fn enter(&mut self, completions: usize) {
        if let Err(error) = self.ring.submit_and_wait(completions)
            && error.kind() != io::ErrorKind::Interrupted
        {
            tracing::debug!(%error, "cannot submit to an io_uring");
            std::thread::yield_now();
        }
    }

    fn queue(&mut self, entry: Entry) {
        let key = self.in_flight.insert(entry);
        let request = self.in_flight[key].request().user_data(key as u64);
        // SAFETY: the entry owns the descriptor and the memory that the request points to, none of
        // which moves with it. It stays in `in_flight` until the request has completed.
        while unsafe { self.ring.submission().push(&request) }.is_err() {
            self.enter(0);
            // An old kernel takes no requests while it keeps completions that did not fit.
            if self.ring.submission().is_full() {
                self.take_completions();
            }
        }
    }

    fn take_completions(&mut self) -> bool {
        let mut has_completed = false;
        loop {
            let next = self.ring.completion().next();
            if let Some(completion) = next {
                let key = usize::try_from(completion.user_data()).expect("it was made from a key");
                let entry = self.in_flight.remove(key);
                self.make_room(&entry.transfer);
                entry.complete(completion.result());
                has_completed = true;
            } else if self.ring.submission().cq_overflow() {
                // The kernel has kept the completions that did not fit.
                self.enter(0);
            } else {
                return has_completed;
            }
        }
    }

    /// Gives the place of `ended` to the next transfer that waits for the same file.
    fn make_room(&mut self, ended: &Transfer) {
        let index = self.index_of(ended);
        let file = &mut self.files[index];
        match file.waiting.pop_front() {
            Some(next) => self.queue(next),
            None if file.in_flight > 1 => file.in_flight -= 1,
            None => drop(self.files.swap_remove(index)),
        }
    }
}

impl Drop for Ring {
    fn drop(&mut self) {
        self.drain();
    }
}

impl Entry {
    fn request(&mut self) -> squeue::Entry {
        let file = types::Fd(self.transfer.file.as_raw_fd());
        let count = |count: usize| u32::try_from(count).expect("a transfer is far below 4 GiB");
        let await_record = |receipt: &Receipt| {
            let recorder = types::Fd(receipt.descriptor()?);
            Some(opcode::PollAdd::new(recorder, libc::POLLIN as u32).build())
        };
        match &mut self.transfer.direction {
            Direction::Sync => {
                if let Some(flusher) = self.transfer.flusher {
                    self.receipt = flusher.start_sync(&self.transfer.file);
                }
                await_record(&self.receipt).unwrap_or_else(|| opcode::Nop::new().build())
            }
            Direction::Read(buffer) => {
                opcode::Read::new(file, buffer.as_mut_ptr(), count(buffer.len()))
                    .offset(self.transfer.offset)
                    .build()
            }
            Direction::Write { parts, durably } => {
                let mut flags = if *durably { libc::RWF_DSYNC } else { 0 };
                if self.attempt == Attempt::WithoutWaiting {
                    flags |= libc::RWF_NOWAIT;
                }
                if let ([part], None) = (&parts[..], self.transfer.flusher) {
                    return opcode::Write::new(file, part.as_ptr(), count(part.len()))
                        .offset(self.transfer.offset)
                        .rw_flags(flags)
                        .build();
                }
                let vectors = parts.iter();
                let vectors = vectors.map(|part| [part.as_ptr().expose_provenance(), part.len()]);
                self.vectors = vectors.collect();
                if let Some(flusher) = self.transfer.flusher {
                    let (file, offset) = (&self.transfer.file, self.transfer.offset);
                    // SAFETY: this entry owns the list and the parts, and takes the result before it lets go of them.
                    self.receipt = unsafe { flusher.start_write(file, &self.vectors, offset) };
                }
                if let Some(request) = await_record(&self.receipt) {
                    return request;
                }
                opcode::Writev::new(file, self.vectors.as_ptr().cast(), count(parts.len()))
                    .offset(self.transfer.offset)
                    .rw_flags(flags)
                    .build()
            }
        }
    }

    fn complete(mut self, result: i32) {
        let result = self
            .receipt
            .result()
            .unwrap_or(match self.transfer.direction {
                // A sync that could not be recorded has not been made. A helper makes it, and leaves a mark meanwhile.
                Direction::Sync => -libc::EAGAIN,
                Direction::Read(_) | Direction::Write { .. } => result,
            });
        let result = match usize::try_from(result) {
            Ok(bytes) => (bytes == self.transfer.length()).then_some(Ok(())),
            // An old kernel answers `EINVAL` to a kind of request that it does not know.
            Err(_) => match -result {
                libc::EAGAIN | libc::EINTR | libc::ECANCELED | libc::EINVAL => None,
                libc::EOPNOTSUPP if self.attempt == Attempt::WithoutWaiting => None,
                code => Some(Err(io::Error::from_raw_os_error(code))),
            },
        };
        if let Some(result) = &result {
            self.transfer.end(result);
            self.transfer.guard = None;
        }
        drop(self.receipt);
        // Nobody listens if the transfer's future was dropped.
        self.done.send((self.transfer, result)).ok();
    }
}
