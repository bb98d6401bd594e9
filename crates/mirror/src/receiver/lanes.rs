//! The receiver's end of a stream's [lanes](crate::protocol::lane).
//!
//! A lane's thread only reads and checks payloads, and never touches the volume. What it has read
//! takes effect only when the stream's own connection names it.

use std::io;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::io::AsyncRead;
use tokio::sync::mpsc;

use crate::protocol::error::ProtocolError;
use crate::protocol::lane::{LANES, LaneId, StreamId};
use crate::protocol::wire::{FRAME_BYTES_MAX, FrameReader};

/// How many payloads a lane may read ahead of the stream. The value is a judgement.
const WAITING_PAYLOADS_MAX: usize = 8;

/// A payload and the number of its frame, or the error that ended the lane.
type Arrival = io::Result<(u64, Bytes)>;
type Slots = [Option<mpsc::Receiver<Arrival>>; LANES as usize];

/// Where lanes find the stream that one replica is receiving.
#[derive(Debug, Default)]
pub struct LaneTable {
    /// The running stream, and the lanes that have joined it and that it has not yet used.
    running: Mutex<Option<(StreamId, Slots)>>,
}

/// The work of one lane's thread at the receiver.
#[derive(Debug)]
pub struct IncomingLane(mpsc::Sender<Arrival>);

/// The lanes of one stream. Dropping it ends them all, and lets no more join.
pub(crate) struct JoinedLanes<'a> {
    table: &'a LaneTable,
    in_use: Slots,
}

impl LaneTable {
    /// Adds a lane to the running stream, in place of any earlier one with the same `id`. Returns
    /// `None` if that stream is not running. The caller must have authorized the peer as the owner.
    pub fn join(&self, id: LaneId) -> Option<IncomingLane> {
        let mut running = self.running.lock();
        let (_, slots) = running
            .as_mut()
            .filter(|(stream, _)| *stream == id.stream)?;
        let (sender, arrivals) = mpsc::channel(WAITING_PAYLOADS_MAX);
        *slots.get_mut(usize::from(id.index))? = Some(arrivals);
        Some(IncomingLane(sender))
    }

    /// Lets the lanes of `stream` join. No other stream may be running.
    pub(crate) fn open(&self, stream: StreamId) -> JoinedLanes<'_> {
        *self.running.lock() = Some((stream, Slots::default()));
        JoinedLanes {
            table: self,
            in_use: Slots::default(),
        }
    }
}

impl IncomingLane {
    /// Reads payloads from `connection` until that fails or the stream ends.
    ///
    /// A failure is queued like a payload. It therefore ends the stream only if the stream needs
    /// another payload from this lane, and the sender may close a lane that is empty.
    pub async fn run(self, connection: impl AsyncRead + Unpin) {
        let mut frames = FrameReader::new(connection, FRAME_BYTES_MAX);
        let reading = async {
            loop {
                let arrival = frames.read().await;
                let has_failed = arrival.is_err();
                if self.0.send(arrival).await.is_err() || has_failed {
                    return;
                }
            }
        };
        tokio::select! {
            () = self.0.closed() => {}
            () = reading => {}
        }
    }
}

impl JoinedLanes<'_> {
    /// Waits for the next payload on lane `index`, which must be that of frame `number`.
    pub(crate) async fn payload(&mut self, index: u8, number: u64) -> io::Result<Bytes> {
        let index = usize::from(index);
        let slot = (self.in_use.get_mut(index)).ok_or(ProtocolError::MissingFromLane)?;
        if let Some((_, joined)) = &mut *self.table.running.lock() {
            *slot = joined[index].take().or(slot.take());
        }
        let arrivals = slot.as_mut().ok_or(ProtocolError::MissingFromLane)?;
        match arrivals.recv().await.transpose()? {
            Some((its_number, payload)) if its_number == number => Ok(payload),
            _ => Err(ProtocolError::MissingFromLane.into()),
        }
    }
}

impl Drop for JoinedLanes<'_> {
    fn drop(&mut self) {
        *self.table.running.lock() = None;
    }
}
