//! Reads a stream's copy batches on a few other threads, in the order in which they were planned.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use tidewater_volume::CopyBatch;
use tokio::sync::oneshot;

use crate::pacing::drive_share::DriveShare;
use crate::protocol::message::Frame;
use crate::sender::reader::Reader;

/// Hashing or compressing a batch takes longer than reading it, so it gets this many more threads.
/// The value is a judgement.
const ENCODING_THREADS: usize = 4;

/// The frame of a copy batch, once that has been read. Dropping it cancels a read that has not begun.
pub(super) type PendingFrame = oneshot::Receiver<io::Result<Frame>>;

/// The copy batches of one stream that have yet to be read.
///
/// A thread goes from one batch to the next without being woken, and ends when none is left.
pub(super) struct ReadQueue {
    reader: Arc<Reader>,
    drive: Arc<DriveShare>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    waiting: VecDeque<(CopyBatch, oneshot::Sender<io::Result<Frame>>)>,
    threads: usize,
    threads_max: usize,
}

impl ReadQueue {
    pub(super) fn new(reader: &Arc<Reader>, drive: &Arc<DriveShare>) -> Arc<Self> {
        Arc::new(Self {
            reader: Arc::clone(reader),
            drive: Arc::clone(drive),
            state: Mutex::default(),
        })
    }

    pub(super) fn push(self: &Arc<Self>, copy_batch: CopyBatch, now: Instant) -> PendingFrame {
        let (frame, pending) = oneshot::channel();
        let must_encode = copy_batch.compare || self.reader.compressor.is_compressing();
        let mut state = self.state.lock();
        state.threads_max =
            self.drive.depth(now).requests + usize::from(must_encode) * ENCODING_THREADS;
        state.waiting.push_back((copy_batch, frame));
        if state.threads < state.threads_max {
            state.threads += 1;
            let queue = Arc::clone(self);
            tokio::task::spawn_blocking(move || queue.read_waiting());
        }
        pending
    }

    /// Returns whether any batch is waiting for a thread.
    pub(super) fn has_waiting(&self) -> bool {
        !self.state.lock().waiting.is_empty()
    }

    fn read_waiting(&self) {
        loop {
            let mut state = self.state.lock();
            let is_needed = state.threads <= state.threads_max;
            let Some((copy_batch, frame)) = state.waiting.pop_front_if(|_| is_needed) else {
                state.threads -= 1;
                return;
            };
            drop(state);
            if !frame.is_closed() {
                frame
                    .send(self.reader.read_in_turn(&copy_batch, &self.drive))
                    .ok();
            }
        }
    }
}
