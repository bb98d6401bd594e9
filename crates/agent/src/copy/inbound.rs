//! A replica's end of a replication stream: which owner may write to the replica, and the replica's
//! part in a handoff.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use tidewater_mirror::{CpuShare, CutoverMessage, DriveShare, HandoffTarget, LaneId, receive};
use tidewater_ownership::{DiskRecord, Epoch, Event};
use tidewater_transport::{Connection, LowWaterReader, ThreadPool};
use tidewater_version::Version;
use tidewater_volume::{StandbyGroup, crash};
use tokio::sync::oneshot;
use tokio_util::sync::{CancellationToken, DropGuard};
use tracing::Instrument;

use super::command::Command;
use super::error::CopyError;
use super::handle::{LocalCopy, Received};
use crate::peer::handshake::{OwnerHistory, PeerResponse, send_response};
use crate::threads;

/// The one peer connection that is writing to this replica, or reading its recovery point.
///
/// A cutover is the *result* of its stream, and is delivered only once that stream has stopped
/// writing. So no stream is running when a cutover makes the copy ask for the disk, and the cutover
/// of a stream that was ended or replaced is never delivered.
#[derive(Debug, Default)]
pub(super) struct InboundSlot(Option<(DropGuard, oneshot::Receiver<ArrivedCutover>)>);

/// A cutover message, and where to send the record that answers it.
pub(super) type ArrivedCutover = (Box<CutoverMessage>, oneshot::Sender<DiskRecord>);

impl InboundSlot {
    /// Runs `serve` on a thread of `pool`. It must end soon after its token is cancelled, and must
    /// keep its sender for as long as it uses the volume. The slot must be empty.
    pub(super) fn start<Work: Future<Output = io::Result<()>> + 'static>(
        &mut self,
        pool: &'static ThreadPool,
        group: u64,
        connection: Connection,
        serve: impl FnOnce(Connection, CancellationToken, oneshot::Sender<ArrivedCutover>) -> Work
        + Send
        + 'static,
    ) {
        assert!(self.0.is_none(), "a replica has one stream at a time");
        let stop = CancellationToken::new();
        let (result, ended) = oneshot::channel();
        self.0 = Some((stop.clone().drop_guard(), ended));
        let serving = pool.serve(group, connection, move |connection| {
            serve(connection, stop, result)
        });
        let logged = async move {
            if let Err(error) = serving.await.flatten() {
                tracing::info!(%error, "the stream ended");
            }
        };
        tokio::spawn(logged.in_current_span());
    }

    /// Ends the connection, and waits until it can write and acknowledge nothing more.
    pub(super) async fn end(&mut self) {
        if let Some((stop, ended)) = self.0.take() {
            drop(stop);
            ended.await.ok();
        }
    }

    /// Waits until a stream ends with a cutover. Dropping the returned future loses nothing.
    pub(super) async fn cutover(&mut self) -> ArrivedCutover {
        if let Some((_, ended)) = &mut self.0 {
            let result = ended.await;
            self.0 = None;
            if let Ok(arrived) = result {
                return arrived;
            }
        }
        std::future::pending().await
    }
}

/// Whether a new stream would end as the last one did, having sent the same data in vain.
async fn still_lacks_room(copy: &LocalCopy) -> bool {
    let (awaited, drive) = (
        copy.awaited_free_bytes.load(Relaxed),
        Arc::clone(&copy.drive),
    );
    let is_short =
        awaited > 0 && tidewater_volume::unblock(move || drive.available_bytes()).await < awaited;
    match is_short {
        true => copy.drive.want_free(&copy.context, awaited),
        false => copy.awaited_free_bytes.store(0, Relaxed),
    }
    is_short
}

/// Takes a stream from the owner that `record` names, in place of any other.
pub(crate) async fn take_stream(
    copy: Arc<LocalCopy>,
    record: &DiskRecord,
    epoch: Epoch,
    history: OwnerHistory,
    mut connection: Connection,
) -> io::Result<()> {
    // A thick disk must not be handed to a copy that lacks its space. A standby with a point carries on.
    if record.provisioning.is_thick() && copy.volume.replica().point().is_none() {
        copy.reconcile_space(copy.record_cache.record().as_deref().unwrap_or(record));
        if let Err(error) = copy.provision().await {
            return send_response(&mut connection, &PeerResponse::Refused(error.to_string())).await;
        }
    }
    if copy.volume.replica().point().is_none() && still_lacks_room(&copy).await {
        let full = io::Error::from(rustix::io::Errno::NOSPC).to_string();
        return send_response(&mut connection, &PeerResponse::Refused(full)).await;
    }
    let connection = Box::new(connection);
    let registry_epoch = record.epoch;
    copy.offer(|reply| Command::TakeStream {
        registry_epoch,
        epoch,
        history,
        connection,
        reply,
    })
    .await
}

/// Reads one lane of the stream that `copy` is receiving, on another thread. A stream does not end
/// until its lanes have stopped writing, so the copy's task need not know of it.
pub(crate) async fn take_lane(
    copy: &LocalCopy,
    id: LaneId,
    mut connection: Connection,
) -> io::Result<()> {
    let Some(lane) = copy.lanes.join(id) else {
        let refusal = PeerResponse::Refused("the stream has ended".into());
        return send_response(&mut connection, &refusal).await;
    };
    send_response(&mut connection, &PeerResponse::Mirror).await?;
    let revoked = copy.context.security.revoked(connection.peer());
    let is_tls = connection.peer().is_some();
    threads::RECEIVE_LANE
        .serve(copy.thread_group, connection, async move |connection| {
            tokio::select! {
                biased;
                () = revoked => Ok(()),
                result = lane.run(LowWaterReader::new(connection), is_tls) => result,
            }
        })
        .await?
}

/// What a stream's thread may ask of the copy that it writes to.
pub(super) struct Receiver(pub Arc<LocalCopy>, pub Version);

impl Receiver {
    /// Receives one stream. If that ends with a cutover, it then waits for the task's answer.
    pub(super) async fn run(
        self,
        mut connection: Connection,
        revoked: impl Future<Output = ()>,
        stop: CancellationToken,
        result: oneshot::Sender<ArrivedCutover>,
    ) -> io::Result<()> {
        let response =
            (self.0.probation.get()).map_or(PeerResponse::Mirror, PeerResponse::MirrorOnProbation);
        send_response(&mut connection, &response).await?;
        let connection = LowWaterReader::new(connection);
        let stop = async { stop.run_until_cancelled(revoked).await.unwrap_or_default() };
        let received = receive(connection, &self.0.lanes, &self.0.volume, &self, stop).await;
        self.0
            .received
            .send_modify(|received| received.last_frame_at = None);
        if (received.as_ref()).is_err_and(tidewater_volume::storage::is_out_of_space) {
            let reserve = &self.0.drive.reserve;
            let free_bytes = (reserve.last_refused_bytes())
                .clamp(reserve.headroom_bytes(), 4 * reserve.headroom_bytes());
            self.0.awaited_free_bytes.store(free_bytes, Relaxed);
            self.0.drive.want_refused_room(&self.0.context);
        }
        let Some(cutover) = received? else {
            return Ok(());
        };
        crash::point("destination-before-commit");
        self.0.expect_undamaged().await?;
        let (reply, answer) = oneshot::channel();
        result.send((cutover.message.clone(), reply)).ok();
        let record = answer.await.or(Err(CopyError::CannotTakeDisk))?;
        cutover.answer(record).await
    }
}

impl HandoffTarget for Receiver {
    fn version(&self) -> Version {
        self.1
    }

    async fn prepare(&self, from: Epoch) -> io::Result<()> {
        crash::point("destination-before-prepare");
        // The cutover checks this again. A refusal now spares the guest its pause.
        self.0.expect_undamaged().await?;
        // This is read first, so that the record can lack part of it only after a restore.
        let enforced = self.0.volume.gate().enforced_attachments();
        let located = self.0.locate().await;
        let cached_record = located.map_err(CopyError::NoController)?;
        if !cached_record.record.attachments.includes(&enforced) {
            return Err(CopyError::LostFence.into());
        }
        let is_current = cached_record.record.epoch == from;
        self.0.record_cache.learn(cached_record);
        if is_current {
            self.0.raise(Event::Prepare(from)).await;
        }
        Ok(())
    }

    fn heard(&self, bytes: u64) {
        self.0.received.send_replace(Received {
            last_frame_at: Some(Instant::now()),
            bytes,
        });
    }

    fn cpu(&self) -> Arc<CpuShare> {
        Arc::clone(&self.0.context.cpu)
    }

    fn drive(&self) -> Arc<DriveShare> {
        Arc::clone(&self.0.drive_share)
    }

    fn pause_after(&self, bytes: u64) -> Duration {
        let (context, now) = (&self.0.context, Instant::now());
        let Some(record) = self.0.record_cache.record() else {
            return Duration::ZERO;
        };
        let mut own = record
            .replica_locations()
            .filter(|at| at.copy == self.0.id());
        let is_background = own.any(|own| record.is_background(own));
        let is_standby = !is_background && self.0.volume.replica().point().is_some();
        let mut pause = Duration::ZERO;
        if is_background {
            pause = context.arrivals.background_pause(bytes, now);
        } else if !is_standby {
            context.arrivals.count_move(bytes, now);
        }
        if context.downlink.is_reserved(now) {
            let from = &record.owner.host;
            pause = pause.max(context.downlink.count(from, is_standby, bytes, now));
        }
        if !pause.is_zero() {
            context.has_held_copies_back.store(true, Relaxed);
        }
        pause
    }

    fn standby_group(&self) -> Option<StandbyGroup> {
        self.0.standby_group()
    }

    fn bytes_received(&self) -> u64 {
        self.0.received.borrow().bytes
    }
}
