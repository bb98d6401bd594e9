//! Reads a stream's own connection ahead of the frames that are being applied.
//!
//! Lanes cannot write a frame until its placeholder has been read here, so this must keep going while
//! earlier frames wait for the drive. The constants are judgements.

use std::cell::RefCell;
use std::convert::Infallible;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures_util::FutureExt;
use tidewater_volume::{CopyQueue, Volume};
use tokio::io::{AsyncRead, BufReader};
use tokio::sync::{OwnedSemaphorePermit, RwLock, Semaphore, mpsc, oneshot};
use tokio::task::JoinHandle;

use crate::pacing::drive_share::DriveShare;
use crate::pacing::inspectors::Ticket;
use crate::protocol::error::ProtocolError;
use crate::protocol::lane::StreamId;
use crate::protocol::message::Message;
use crate::protocol::wire::{FRAME_BYTES_MAX, FrameReader};
use crate::receiver::decompressor::{Arrival, Decompressor};
use crate::receiver::driver::HandoffTarget;
use crate::receiver::early::EarlyComparison;
use crate::receiver::lanes::{LaneResult, LaneTable, Lanes};
use crate::receiver::order::Order;

/// The stream ends if no frame arrives for this long. A sender sends at least once a second, but a
/// low rate limit can delay a frame for much longer.
pub(super) const SILENCE_TIMEOUT: Duration = Duration::from_secs(60);
/// How much may wait for its turn, in units of [`UNIT_BYTES`]. Every frame takes at least one.
const UNITS_MAX: usize = 512;
const UNIT_BYTES: u64 = 32 << 10;
/// A frame that a lane will hand over is counted as one of full size, whatever the sender has announced.
const HANDED_OVER_BYTES: u64 = 512 << 10;

/// A frame that has its place in the stream. It is a future of what there is to apply in its turn.
pub(super) struct PendingArrival {
    source: Source,
    _room: Option<OwnedSemaphorePermit>,
}

enum Source {
    /// The frame, or the error that ended the reading.
    Ready(Option<io::Result<Arrival>>),
    Decompressing(JoinHandle<io::Result<Arrival>>),
    Comparing(oneshot::Receiver<io::Result<Arrival>>),
    OnLane(LaneResult),
}

impl PendingArrival {
    pub(super) fn is_on_lane(&self) -> bool {
        matches!(self.source, Source::OnLane(_))
    }

    pub(super) fn is_being_compared(&self) -> bool {
        matches!(self.source, Source::Comparing(_))
    }
}

impl Future for PendingArrival {
    type Output = io::Result<Arrival>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        match &mut self.source {
            Source::Ready(arrival) => Poll::Ready(arrival.take().expect("it is awaited once")),
            Source::Decompressing(job) => job.poll_unpin(context).map(|result| result?),
            Source::Comparing(job) => {
                (job.poll_unpin(context)).map(|it| it.map_err(io::Error::other)?)
            }
            Source::OnLane(result) => (result.poll_unpin(context))
                .map(|result| result.or(Err(ProtocolError::MissingFromLane))?),
        }
    }
}

/// What the reading of one stream needs.
pub(super) struct Intake<'a> {
    pub volume: &'a Arc<Volume>,
    /// Each comparison on another thread holds this for reading.
    pub comparing: &'a Arc<RwLock<()>>,
    pub table: &'a LaneTable,
    pub lanes: &'a Lanes,
    pub order: &'a RefCell<Order>,
    pub decompressor: &'a Arc<Decompressor>,
    pub arrivals: mpsc::UnboundedSender<PendingArrival>,
}

impl Intake<'_> {
    /// Reads frames into `arrivals`. It never returns, because the loop that applies them ends the
    /// stream. An error is queued like a frame, so that all frames before it are applied first.
    pub(super) async fn run(
        self,
        reader: impl AsyncRead + Unpin,
        target: &impl HandoffTarget,
    ) -> Infallible {
        let ticket = Ticket::new(&target.drive());
        let Err(error) = self.read_frames(reader, target, &ticket).await;
        self.queue(Source::Ready(Some(Err(error))), None);
        std::future::pending().await
    }

    async fn read_frames(
        &self,
        reader: impl AsyncRead + Unpin,
        target: &impl HandoffTarget,
        ticket: &Ticket,
    ) -> io::Result<Infallible> {
        let reader = BufReader::with_capacity(4 << 10, reader);
        let mut frames = FrameReader::new(reader, FRAME_BYTES_MAX);
        let room = Arc::new(Semaphore::new(UNITS_MAX));
        let mut earlier_bytes = target.bytes_received();
        let mut admission = None;
        let mut number = 0;
        let drive = target.drive();
        let mut is_handing_over = false;
        loop {
            let bytes_before = frames.bytes_read();
            let (message, payload) = tokio::time::timeout(SILENCE_TIMEOUT, frames.read()).await??;
            if let Message::Start {
                bytes_sent, key, ..
            } = &message
                && number == 0
            {
                earlier_bytes = *bytes_sent;
                admission = Some(self.lanes.admit(self.table, StreamId::of(key)));
            }
            let bytes_read = frames.bytes_read() + self.lanes.bytes_read();
            target.heard(earlier_bytes.saturating_add(bytes_read));

            // Lanes write nothing that has not been announced here, so they rest too. A guest may be waiting for a
            // handoff's frames, or for those of a standby that has a recovery point.
            is_handing_over |= matches!(message, Message::Prepare(_));
            if message.can_fill_link()
                && !is_handing_over
                && self.volume.replica().point().is_none()
            {
                drive.rest().await;
            }
            let early = self.order.borrow().early_comparison(&message, self.volume);
            let clearance = self.order.borrow_mut().arrive(&message, self.volume);
            let mut held_bytes = frames.bytes_read() - bytes_before;
            let mut payload_bytes = payload.len() as u64;
            let source = match (message, &admission) {
                (Message::OnLane(placeholder), Some(admission)) => {
                    payload_bytes = placeholder.payload_bytes();
                    held_bytes += clearance.as_ref().map_or(HANDED_OVER_BYTES, |_| 0);
                    Source::OnLane(admission.expect(number, clearance))
                }
                (message, _) if Decompressor::is_needed_for(&message) => {
                    Source::Decompressing(self.decompressor.start((message, payload)).await)
                }
                (message, _) => match early {
                    Some(early) => {
                        self.compare(early, (message, payload), &drive, ticket)
                            .await
                    }
                    None => Source::Ready(Some(Ok((message, payload)))),
                },
            };
            let pause = (payload_bytes > 0).then(|| target.pause_after(payload_bytes));
            let units = held_bytes.div_ceil(UNIT_BYTES).min(UNITS_MAX as u64);
            let units = u32::try_from(units).expect("there are few units");
            let room = Arc::clone(&room).acquire_many_owned(units).await;
            self.queue(source, room.ok());
            if let Some(pause) = pause.filter(|pause| !pause.is_zero()) {
                tokio::time::sleep(pause).await;
            }
            number += 1;
        }
    }

    /// Has `frame` compared by one of the threads that `drive` has for reading its replicas.
    async fn compare(
        &self,
        early: EarlyComparison,
        frame: Arrival,
        drive: &DriveShare,
        ticket: &Ticket,
    ) -> Source {
        let (volume, turns) = (Arc::clone(self.volume), CopyQueue::new(&drive.queue));
        let (result, pending) = oneshot::channel();
        let held = Arc::clone(self.comparing).read_owned().await;
        let mut once = Some(move || {
            result.send(early.run(&volume, frame, &turns)).ok();
            drop((volume, held));
        });
        ticket.queue(move || {
            once.take().into_iter().for_each(|compare| compare());
            false
        });
        Source::Comparing(pending)
    }

    fn queue(&self, source: Source, _room: Option<OwnedSemaphorePermit>) {
        // This fails only if the stream is ending.
        self.arrivals.send(PendingArrival { source, _room }).ok();
    }
}
