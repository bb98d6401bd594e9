//! The work of one [lane](crate::protocol::lane) at the sender.
//!
//! A lane takes the next job, waits for its moment on the link, reads the blocks, and sends them. It has one
//! job at a time, and no other thread touches that job's bytes.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use parking_lot::Mutex;
use tidewater_volume::{CopyBatch, CopyQueue, DriveQueue, LaneQueue, block_on};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::sync::{Semaphore, oneshot};

use super::budget::Fare;
use crate::protocol::message::Frame;
use crate::protocol::wire::FrameWriter;
use crate::sender::planner::Item;
use crate::sender::reader::Reader;

/// A frame whose placeholder has been sent.
#[derive(Debug)]
pub(super) struct Job {
    pub number: u64,
    pub item: Item,
    pub fare: Fare,
}

/// What a stream and its lanes share. Jobs are taken in the stream's order, so each lane's frames are in
/// that order too, and the receiver never needs a frame that is stuck behind a later one.
#[derive(Debug)]
pub(super) struct Jobs {
    reader: Arc<Reader>,
    turns: LaneQueue,
    waiting: Mutex<VecDeque<Job>>,
    /// Has a permit for each waiting job.
    available: Semaphore,
    /// When each job that is being read began to wait for the drive, by its number.
    reading: Mutex<BTreeMap<u64, Instant>>,
    uncounted_bytes: AtomicU64,
}

/// The work of one lane's thread at the sender.
#[derive(Debug)]
pub struct OutgoingLane {
    pub(super) jobs: Arc<Jobs>,
    pub(super) started: oneshot::Sender<()>,
    /// Its sender is dropped when the lane must end, even in the middle of a write.
    pub(super) closed: oneshot::Receiver<Infallible>,
}

impl OutgoingLane {
    /// Sends frames on `connection`, until either end closes the lane. It blocks its thread while it reads
    /// the image.
    pub async fn run(
        self,
        connection: impl AsyncRead + AsyncWrite,
        is_tls: bool,
    ) -> io::Result<()> {
        self.started.send(()).ok();
        let (mut reader, writer) = tokio::io::split(connection);
        let writer = FrameWriter::new(writer).leaving_payloads_to_tls(is_tls);
        tokio::select! {
            biased;
            _ = self.closed => Ok(()),
            // The peer never sends anything.
            result = reader.read_u8() => result.map(drop),
            Err(error) = self.jobs.send_all(writer) => Err(error),
        }
    }
}

impl Jobs {
    pub(super) fn new(reader: &Arc<Reader>, drive: &Arc<DriveQueue>) -> Arc<Self> {
        Arc::new(Self {
            reader: Arc::clone(reader),
            turns: LaneQueue::for_reading(drive),
            waiting: Mutex::default(),
            available: Semaphore::new(0),
            reading: Mutex::default(),
            uncounted_bytes: 0.into(),
        })
    }

    pub(super) fn push(&self, job: Job) {
        self.waiting.lock().push_back(job);
        self.available.add_permits(1);
    }

    /// Returns how much the lanes have sent since the previous call.
    pub(super) fn take_sent_bytes(&self) -> u64 {
        self.uncounted_bytes.swap(0, Relaxed)
    }

    /// Returns whether any job is waiting for a lane.
    pub(super) fn has_waiting(&self) -> bool {
        !self.waiting.lock().is_empty()
    }

    /// Returns how many lanes are waiting for the drive.
    pub(super) fn reading_count(&self) -> usize {
        self.reading.lock().len()
    }

    /// Returns since when the oldest job has been waiting for the drive, if any is.
    pub(super) fn reading_since(&self) -> Option<Instant> {
        self.reading.lock().values().min().copied()
    }

    async fn send_all(
        &self,
        mut writer: FrameWriter<impl AsyncWrite + Unpin>,
    ) -> io::Result<Infallible> {
        loop {
            let permit = self.available.acquire().await;
            permit.map_err(io::Error::other)?.forget();
            let job = self.waiting.lock().pop_front();
            let Job { number, item, fare } = job.expect("each permit has a job");
            let delay = fare.book(Instant::now());
            let Frame { message, payload } = match item {
                Item::Ready(frame) => frame,
                Item::Unread(copy_batch) => {
                    // A runtime's timers are too coarse: one tick is several frames of a fast link.
                    std::thread::sleep(delay);
                    self.read(number, &copy_batch)?
                }
            };
            let sent_bytes = writer.write(&(number, message), &payload).await?;
            self.uncounted_bytes.fetch_add(sent_bytes, Relaxed);
            fare.settle(sent_bytes);
        }
    }

    #[expect(clippy::disallowed_methods, reason = "a lane has its thread to itself")]
    fn read(&self, number: u64, copy_batch: &CopyBatch) -> io::Result<Frame> {
        self.reading.lock().insert(number, Instant::now());
        let read = || block_on(self.reader.read_writes(copy_batch, &CopyQueue::default()));
        let writes = self.turns.in_turn(copy_batch.data_bytes(), read);
        self.reading.lock().remove(&number);
        Ok(self.reader.encode(copy_batch, writes?))
    }
}
