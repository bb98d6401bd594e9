//! The receiver's end of a stream's [lanes](crate::protocol::lane).
//!
//! A lane reads a frame, and waits until the stream's own connection has announced it. If the frame has a
//! [`Clearance`], the lane writes it to the image. Otherwise the lane hands it to the stream's thread.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_bitmap::RangeSet;
use tidewater_volume::{CopyQueue, DriveQueue, LaneQueue, Volume};
use tokio::io::AsyncRead;
use tokio::sync::{Notify, OwnedRwLockReadGuard, RwLock, oneshot, watch};

use crate::protocol::error::ProtocolError;
use crate::protocol::lane::{LANES_MAX, LaneId, StreamId};
use crate::protocol::message::Message;
use crate::protocol::wire::{FRAME_BYTES_MAX, FrameReader};
use crate::receiver::decompressor::{Arrival, Decompressor};
use crate::receiver::order::Clearance;

/// Where lanes find the stream that one replica is receiving.
#[derive(Debug, Default)]
pub struct LaneTable {
    running: Mutex<Option<(StreamId, Arc<Junction>)>>,
}

/// The work of one lane's thread at the receiver.
#[derive(Debug)]
pub struct IncomingLane {
    junction: Arc<Junction>,
    is_over: watch::Receiver<bool>,
}

/// A stream's handle on its lanes. Dropping it ends them all.
#[derive(Debug)]
pub(super) struct Lanes(Arc<Junction>);

/// Lets a stream's lanes join and gives them their frames, until it is dropped.
pub(super) struct Admission<'a> {
    table: &'a LaneTable,
    junction: &'a Junction,
}

/// What is left to apply of a frame on a lane, once that lane has done with it.
pub(super) type LaneResult = oneshot::Receiver<io::Result<Arrival>>;

/// What a stream and its lanes share.
#[derive(Debug)]
struct Junction {
    volume: Arc<Volume>,
    turns: LaneQueue,
    decompressor: Arc<Decompressor>,
    tickets: Mutex<Tickets>,
    announced: Notify,
    /// Where the announced frames will write. The next lane tells the image of them all at once.
    expected: Mutex<RangeSet>,
    /// Held meanwhile, so that no frame is written before that.
    expecting: Mutex<()>,
    /// Each ticket with a clearance holds this, until its frame has been written.
    may_write: Arc<RwLock<()>>,
    writing_lanes: AtomicU64,
    bytes_read: AtomicU64,
    is_over: watch::Sender<bool>,
}

#[derive(Debug, Default)]
struct Tickets {
    /// The frames that have been announced, and that no lane has brought yet.
    by_number: HashMap<u64, Ticket>,
    newest: u64,
}

#[derive(Debug)]
struct Ticket {
    clearance: Option<(Clearance, OwnedRwLockReadGuard<()>)>,
    done: oneshot::Sender<io::Result<Arrival>>,
}

impl LaneTable {
    /// Adds a lane to the running stream. Returns `None` if that stream is not running, or has all the
    /// lanes that it may have. The caller must have authorized the peer as the owner.
    pub fn join(&self, id: LaneId) -> Option<IncomingLane> {
        let running = self.running.lock();
        let (stream, junction) = running.as_ref()?;
        let has_room = junction.is_over.receiver_count() < LANES_MAX.into();
        (*stream == id.stream && has_room).then(|| IncomingLane {
            junction: Arc::clone(junction),
            is_over: junction.is_over.subscribe(),
        })
    }
}

impl Lanes {
    pub(super) fn new(
        volume: &Arc<Volume>,
        drive: &Arc<DriveQueue>,
        decompressor: &Arc<Decompressor>,
    ) -> Self {
        Self(Arc::new(Junction {
            volume: Arc::clone(volume),
            turns: LaneQueue::for_writing(drive),
            decompressor: Arc::clone(decompressor),
            tickets: Mutex::default(),
            announced: Notify::new(),
            expected: Mutex::default(),
            expecting: Mutex::default(),
            may_write: Arc::default(),
            writing_lanes: 0.into(),
            bytes_read: 0.into(),
            is_over: watch::Sender::new(false),
        }))
    }

    /// Lets the lanes of `stream` join. No other stream may be running.
    pub(super) fn admit<'a>(&'a self, table: &'a LaneTable, stream: StreamId) -> Admission<'a> {
        let junction = &self.0;
        *table.running.lock() = Some((stream, Arc::clone(junction)));
        Admission { table, junction }
    }

    /// Returns the total size of the frames that the lanes have read.
    pub(super) fn bytes_read(&self) -> u64 {
        self.0.bytes_read.load(Relaxed)
    }

    /// Returns whether any lane is waiting for the drive.
    pub(super) fn are_writing(&self) -> bool {
        self.0.writing_lanes.load(Relaxed) > 0
    }

    /// Waits until no lane can write any more. The [`Admission`] must have been dropped.
    pub(super) async fn writes_ended(&self) {
        drop(self.0.may_write.write().await);
    }
}

impl Drop for Lanes {
    fn drop(&mut self) {
        self.0.is_over.send_replace(true);
    }
}

impl Admission<'_> {
    /// Announces that frame `number` comes on a lane.
    pub(super) fn expect(&self, number: u64, clearance: Option<Clearance>) -> LaneResult {
        let (done, result) = oneshot::channel();
        let likely_data = clearance
            .iter()
            .flat_map(|it| it.likely_data.iter().cloned());
        self.junction.expected.lock().extend(likely_data);
        let clearance = clearance.zip(Arc::clone(&self.junction.may_write).try_read_owned().ok());
        let mut tickets = self.junction.tickets.lock();
        tickets.by_number.insert(number, Ticket { clearance, done });
        tickets.newest = number;
        drop(tickets);
        self.junction.announced.notify_waiters();
        result
    }
}

impl Drop for Admission<'_> {
    fn drop(&mut self) {
        *self.table.running.lock() = None;
        self.junction.tickets.lock().by_number.clear();
    }
}

impl IncomingLane {
    /// Takes frames from `connection` until that fails or the stream ends. It blocks its thread while
    /// it writes.
    ///
    /// A failure does not end the stream here, because the sender may close a lane that is empty. The
    /// sender sees the connection close, and knows whether a frame was lost.
    pub async fn run(mut self, connection: impl AsyncRead + Unpin, is_tls: bool) -> io::Result<()> {
        let junction = &*self.junction;
        let mut frames =
            FrameReader::new(connection, FRAME_BYTES_MAX).leaving_payloads_to_tls(is_tls);
        let receiving = async {
            loop {
                let bytes_before = frames.bytes_read();
                let ((number, message), payload) = frames.read().await?;
                (junction.bytes_read).fetch_add(frames.bytes_read() - bytes_before, Relaxed);
                let Ticket { clearance, done } = junction.ticket(number).await?;
                done.send(junction.take_in((message, payload), clearance))
                    .ok();
            }
        };
        tokio::select! {
            biased;
            _ = self.is_over.wait_for(|is_over| *is_over) => Ok(()),
            result = receiving => result,
        }
    }
}

impl Junction {
    /// Waits until frame `number` has been announced.
    async fn ticket(&self, number: u64) -> Result<Ticket, ProtocolError> {
        loop {
            let announced = self.announced.notified();
            if let tickets = &mut *self.tickets.lock()
                && tickets.newest >= number
            {
                return (tickets.by_number.remove(&number)).ok_or(ProtocolError::NotAsAnnounced);
            }
            announced.await;
        }
    }

    /// Tells the image of all announced frames, unless it has been told of the one with this `clearance`.
    fn pass_on_expected(&self, clearance: &Clearance) {
        let _expecting = self.expecting.lock();
        let mut expected = self.expected.lock();
        if (clearance.likely_data.iter())
            .any(|run| expected.overlapping(run.clone()).next().is_some())
        {
            let runs = std::mem::take(&mut *expected);
            drop(expected);
            self.volume.replica().expect_writes(&runs);
        }
    }

    /// Does as much with `frame` as a lane may, and returns what is left for its turn.
    fn take_in(
        &self,
        frame: Arrival,
        clearance: Option<(Clearance, OwnedRwLockReadGuard<()>)>,
    ) -> io::Result<Arrival> {
        let frame = self.decompressor.decompress(frame)?;
        let Some((clearance, _may_write)) = clearance else {
            return Ok(frame);
        };
        self.writing_lanes.fetch_add(1, Relaxed);
        self.pass_on_expected(&clearance);
        let bytes = frame.1.len() as u64;
        let write = || clearance.write(&self.volume, frame, &CopyQueue::default());
        let written = self.turns.in_turn(bytes, write);
        self.writing_lanes.fetch_sub(1, Relaxed);
        written.map(|()| (Message::Blocks(Vec::new()), Bytes::new()))
    }
}
