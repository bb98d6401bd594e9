//! Reads a stream's copy batches on other threads, in the order in which they were planned.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use tidewater_volume::{CopyBatch, CopyQueue, DriveQueue, block_on};
use tokio::sync::oneshot;

use crate::protocol::message::Frame;
use crate::sender::reader::Reader;

/// While one thread wakes and handles what it has read, the other keeps the drive busy.
const READING_THREADS: usize = 2;
/// Each reads this many batches together, which makes more than the drive is given at once.
const OPEN_BATCHES_MAX: usize = 3;
/// Hashing or compressing a batch takes longer than reading it, so up to this many threads do that,
/// with one batch each. The value is a judgement.
const ENCODING_THREADS: usize = 8;
/// After this many batches such a thread lets other work go first. Streams share their threads, and two
/// of them could otherwise keep all of those for a whole pass. The value is a judgement.
const TURN_BATCHES: usize = 64;

/// The frame of a copy batch, once that has been read. Dropping it cancels a read that has not begun.
pub(super) type PendingFrame = oneshot::Receiver<io::Result<Frame>>;

/// The copy batches of one stream that have yet to be read.
///
/// A thread goes from one batch to the next without being woken, and ends when none is left.
pub(super) struct ReadQueue {
    reader: Arc<Reader>,
    drive: Arc<DriveQueue>,
    state: Mutex<State>,
}

type Job = (CopyBatch, oneshot::Sender<io::Result<Frame>>);

#[derive(Default)]
struct State {
    waiting: VecDeque<Job>,
    threads: usize,
    /// Whether the newest batch is to be hashed or compressed.
    must_encode: bool,
}

impl State {
    fn threads_max(&self) -> usize {
        if self.must_encode {
            ENCODING_THREADS
        } else {
            READING_THREADS
        }
    }

    /// Returns the next batch for a thread that is reading `open` batches, if it should take one. A
    /// thread that is left with none must end, and is no longer counted.
    fn take(&mut self, open: usize) -> Option<Job> {
        let open_max = if self.must_encode {
            1
        } else {
            OPEN_BATCHES_MAX
        };
        let may_take = open < open_max && self.threads <= self.threads_max();
        let job = self.waiting.pop_front_if(|_| may_take);
        self.threads -= usize::from(job.is_none() && open == 0);
        job
    }
}

impl ReadQueue {
    pub(super) fn new(reader: &Arc<Reader>, drive: &Arc<DriveQueue>) -> Arc<Self> {
        Arc::new(Self {
            reader: Arc::clone(reader),
            drive: Arc::clone(drive),
            state: Mutex::default(),
        })
    }

    pub(super) fn push(self: &Arc<Self>, copy_batch: CopyBatch) -> PendingFrame {
        let (frame, pending) = oneshot::channel();
        let mut state = self.state.lock();
        state.must_encode = copy_batch.compare || self.reader.compressor.is_compressing();
        state.waiting.push_back((copy_batch, frame));
        if state.threads < state.threads_max() {
            state.threads += 1;
            self.start_thread();
        }
        pending
    }

    #[expect(clippy::disallowed_methods, reason = "another thread blocks")]
    fn start_thread(self: &Arc<Self>) {
        let queue = Arc::clone(self);
        tidewater_blocking::spawn_blocking(move || block_on(queue.read_waiting()));
    }

    /// Returns whether any batch is waiting for a thread.
    pub(super) fn has_waiting(&self) -> bool {
        !self.state.lock().waiting.is_empty()
    }

    async fn read_waiting(self: &Arc<Self>) {
        let turns = CopyQueue::new(&self.drive);
        let mut open = FuturesUnordered::new();
        let mut taken = 0;
        loop {
            if taken >= TURN_BATCHES && open.is_empty() {
                return self.start_thread();
            }
            let job = self.state.lock().take(open.len());
            if let Some(job) = job {
                taken += 1;
                open.push(self.read(job, &turns));
            } else if open.next().await.is_none() {
                return;
            }
        }
    }

    async fn read(&self, (copy_batch, frame): Job, turns: &CopyQueue) {
        if !frame.is_closed() {
            let result = self.reader.read_in_turns(&copy_batch, turns).await;
            frame.send(result).ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_ownership::{CopyId, DiskId};
    use tidewater_volume::storage::LocalDirectory;
    use tidewater_volume::{Identity, ResumeState, Runs, Volume};

    use super::*;

    fn reader_in(folder: &std::path::Path) -> Arc<Reader> {
        let identity = Identity {
            disk: DiskId::nil(),
            name: "db".parse().unwrap(),
            copy: CopyId(1),
            image: "image".into(),
        };
        let volume = Volume::create(Arc::new(LocalDirectory(folder.into())), &identity, 4096);
        let resume_state = ResumeState::new(CopyId(2), 1, true);
        let peer_tracker =
            (volume.unwrap()).track(|it| it.reset_peer_tracker(resume_state, Runs::new()));
        Arc::new(Reader {
            repair_id: Default::default(),
            reading: Default::default(),
            encoding: Default::default(),
            peer_tracker: peer_tracker.unwrap(),
            key: Default::default(),
            unread: Default::default(),
            compressor: Default::default(),
        })
    }

    #[test]
    fn other_work_gets_a_thread_while_batches_are_waiting_to_be_hashed() {
        let folder = tempfile::tempdir().unwrap();
        let queue = ReadQueue::new(&reader_in(folder.path()), &Arc::default());
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        let runtime = runtime.max_blocking_threads(1).build().unwrap();
        runtime.block_on(async {
            let (release, released) = std::sync::mpsc::channel();
            tidewater_blocking::spawn_blocking(move || released.recv());
            let push = |_| {
                let mut copy_batch = CopyBatch::default();
                copy_batch.compare = true;
                queue.push(copy_batch)
            };
            let frames: Vec<_> = (0..2 * ENCODING_THREADS * TURN_BATCHES).map(push).collect();
            let shared = Arc::clone(&queue);
            let other_work = tidewater_blocking::spawn_blocking(move || shared.has_waiting());
            release.send(()).unwrap();

            assert!(other_work.await.unwrap(), "it has waited for every batch");
            for frame in frames {
                frame.await.unwrap().unwrap();
            }
        });
    }
}
