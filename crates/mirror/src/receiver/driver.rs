//! Runs an [`Inbound`] on a connection.
//!
//! Several loops share one thread: one reads frames, one applies them, one saves checkpoints, one syncs a
//! standby's image, one inspects the image, and one advances the common point of a VM's standbys. The thread belongs to this
//! stream, so short disk operations block it directly, and longer ones move to other threads.
//!
//! The constants are judgements, and were not tuned by measurement.

use std::cell::RefCell;
use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use futures_util::future::poll_immediate;
use tidewater_ownership::{DiskRecord, Epoch};
use tidewater_version::Version;
use tidewater_volume::{
    Buffer, Checkpoint, CopyQueue, Inspection, Runs, StandbyGroup, Volume, crash, unblock,
};
use tokio::io::{AsyncRead, AsyncWrite, WriteHalf};
use tokio::sync::{Mutex, Notify, RwLock, mpsc, watch};

use crate::pacing::awake::Awake;
use crate::pacing::cpu::CpuShare;
use crate::pacing::drive_share::DriveShare;
use crate::protocol::error::ProtocolError;
use crate::protocol::message::{Content, CutoverMessage, Message, Reply};
use crate::protocol::wire::FrameWriter;
use crate::receiver::decompressor::{Arrival, Decompressor};
use crate::receiver::inbound::{Inbound, Step};
use crate::receiver::inspector::inspect;
use crate::receiver::intake::{Intake, PendingArrival, SILENCE_TIMEOUT};
use crate::receiver::lanes::{LaneTable, Lanes};
use crate::receiver::order::Order;

/// How long a failed stream tries to tell the sender why it failed.
const FAILURE_REPLY_TIMEOUT: Duration = Duration::from_millis(100);
/// How often [`Reply::Busy`] is sent during slow work. The sender gives up after 10 s of silence.
const BUSY_INTERVAL: Duration = Duration::from_secs(2);
/// The pause once little is left to fold, so that a guest's flushes do not each start a fold.
const FOLD_PAUSE: Duration = Duration::from_millis(5);
/// How many frames are applied and acknowledged together.
const BATCH_FRAMES_MAX: usize = 32;
/// How long such a batch waits for frames that are already on their way on lanes.
const BATCH_TIME_MAX: Duration = Duration::from_micros(500);
/// A batch that guests wait for ends at the first recovery point after this much data.
const AWAITED_BYTES_MAX: usize = 128 << 10;
/// Up to this much data is written on the stream's own thread, which saves a change of thread.
const INLINE_BYTES_MAX: usize = 128 << 10;
/// The same while guests wait (see `journal/commit-timeline.md`).
const AWAITED_INLINE_BYTES_MAX: usize = 2 << 20;

/// What a receiver needs from the agent: the preparation for a handoff, and the state that outlives
/// one stream.
pub trait HandoffTarget {
    /// Gets ready to ask for the epoch after `from`. An error ends the stream.
    fn prepare(&self, from: Epoch) -> impl Future<Output = io::Result<()>>;

    /// Records that a frame has arrived, which brings the sender's count of bytes sent to
    /// `bytes_received`.
    fn heard(&self, bytes_received: u64);

    /// Returns the count that [`HandoffTarget::heard`] was last given.
    fn bytes_received(&self) -> u64;

    /// Returns the limit that this host's copies share on its drive.
    fn drive(&self) -> Arc<DriveShare>;

    /// Returns the CPU time that this host has for compression.
    fn cpu(&self) -> Arc<CpuShare>;

    /// Counts a payload of `bytes` against the host's link, and returns how long to wait before
    /// reading the next frame.
    fn pause_after(&self, _bytes: u64) -> Duration {
        Duration::ZERO
    }

    /// Returns the version that the stream speaks.
    fn version(&self) -> Version {
        Version::FIRST
    }

    /// Returns the standbys with which this one must keep a point in common, if they are all here.
    fn standby_group(&self) -> Option<StandbyGroup> {
        None
    }
}

/// The cutover message that ended a stream, and the means to answer it.
#[derive(Debug)]
pub struct ReceivedCutover<C> {
    /// The message. Every write before it is durable.
    pub message: Box<CutoverMessage>,
    replies: FrameWriter<WriteHalf<C>>,
    /// The lanes' threads would otherwise end during the handoff's pause.
    _lanes: Lanes,
    _spare_buffers: SpareBuffers,
}

/// Frees the buffers that a stream has left unused, when it is dropped. After a fast stream that takes
/// milliseconds, so it must wait until the handoff's pause is over.
#[derive(Debug)]
struct SpareBuffers;

impl Drop for SpareBuffers {
    fn drop(&mut self) {
        Buffer::free_spare();
    }
}

impl<C: AsyncWrite> ReceivedCutover<C> {
    /// Sends the source the disk's record, as it was after this copy had asked for the next epoch.
    pub async fn answer(mut self, record: DiskRecord) -> io::Result<()> {
        crash::point("destination-before-verdict");
        let reply = Reply::CasResult(Box::new(record));
        self.replies.write(&reply, &[]).await.map(drop)
    }
}

/// Receives a stream into `volume` until the stream fails, a handoff ends it, or `stop` completes.
///
/// It blocks on the disk, so it needs a thread of its own. Once it has returned, nothing of the
/// stream is still being written, and nothing more will be acknowledged.
pub async fn receive<C: AsyncRead + AsyncWrite>(
    connection: C,
    lanes: &LaneTable,
    volume: &Arc<Volume>,
    target: &impl HandoffTarget,
    stop: impl Future<Output = ()>,
) -> io::Result<Option<ReceivedCutover<C>>> {
    let spare_buffers = SpareBuffers;
    let (reader, writer) = tokio::io::split(connection);
    let decompressor = Decompressor::new(target.cpu());
    let receiver = Receiver {
        volume,
        replies: Mutex::new(FrameWriter::new(writer)),
        lanes: Lanes::new(volume, &target.drive().queue, &decompressor),
        order: RefCell::default(),
        decompressor,
        background_work: Arc::default(),
        ordered_work: Arc::default(),
        writing_behind: Arc::default(),
        cut_arrived: Notify::new(),
        hello_sent: Notify::new(),
        inspection: watch::Sender::new(None),
    };
    let (arrive, arrivals) = mpsc::unbounded_channel();
    let comparing = Arc::<RwLock<()>>::default();
    let intake = Intake {
        volume,
        comparing: &comparing,
        table: lanes,
        lanes: &receiver.lanes,
        order: &receiver.order,
        decompressor: &receiver.decompressor,
        arrivals: arrive,
    };
    let (unsaved, to_save) = watch::channel(None);
    let (retire, to_retire) = watch::channel(());
    let result = tokio::select! {
        biased;
        () = stop => Ok(None),
        Err(error) = receiver.keep_saving(to_save) => Err(error),
        Err(error) = receiver.keep_retiring(to_retire) => Err(error),
        Err(error) = receiver.keep_advancing(target, &retire) => Err(error),
        Err(error) = receiver.keep_asking() => Err(error),
        Err(error) = receiver.keep_inspecting(target) => Err(error),
        cutover = receiver.apply_frames(arrivals, target, &unsaved, &retire) => cutover.map(Some),
        never = intake.run(reader, target) => match never {},
    };
    // Work on other threads holds these locks, so taking them waits until that work has ended.
    drop(receiver.ordered_work.lock().await);
    drop(receiver.background_work.lock().await);
    drop(receiver.writing_behind.lock().await);
    drop(comparing.write().await);
    receiver.lanes.writes_ended().await;
    if let Err(error) = &result {
        let failure_reply = receiver.reply(Reply::Failed(error.to_string()));
        // If this reply cannot be sent, the sender still sees the connection close, and the caller
        // gets the error that matters.
        tokio::time::timeout(FAILURE_REPLY_TIMEOUT, failure_reply)
            .await
            .ok();
    }
    let replies = receiver.replies.into_inner();
    Ok(result?.map(|message| ReceivedCutover {
        message,
        replies,
        _lanes: receiver.lanes,
        _spare_buffers: spare_buffers,
    }))
}

/// What the loops of one stream share.
struct Receiver<'a, W> {
    volume: &'a Arc<Volume>,
    replies: Mutex<FrameWriter<W>>,
    lanes: Lanes,
    order: RefCell<Order>,
    decompressor: Arc<Decompressor>,
    /// Held by work on another thread that overlaps with later frames.
    background_work: Arc<Mutex<()>>,
    /// Held by work on another thread that the next frame waits for.
    ordered_work: Arc<Mutex<()>>,
    /// Held by the thread that writes the frames which a standby's log has gathered in memory.
    writing_behind: Arc<Mutex<()>>,
    /// Notified when a recovery point has followed a cut.
    cut_arrived: Notify,
    hello_sent: Notify,
    /// The inspection that the sender wants, with its id.
    inspection: watch::Sender<Option<(u64, Arc<Inspection>)>>,
}

impl<W: AsyncWrite + Unpin> Receiver<'_, W> {
    /// Sends the hello, and then applies and acknowledges frames in order, up to the cutover.
    async fn apply_frames(
        &self,
        mut arrivals: mpsc::UnboundedReceiver<PendingArrival>,
        target: &impl HandoffTarget,
        unsaved: &watch::Sender<Option<Checkpoint>>,
        retire: &watch::Sender<()>,
    ) -> io::Result<Box<CutoverMessage>> {
        // Opening may fold a whole catch-up, and other disks' streams may share this thread.
        let (volume, bytes_received) = (Arc::clone(self.volume), target.bytes_received());
        let open = move |_: &Volume| Inbound::open(&volume, bytes_received);
        let (mut inbound, hello) = self.run_holding(&self.ordered_work, open).await?;
        inbound.share_drive(CopyQueue::new(&target.drive().queue));
        inbound.follow(&self.order.borrow());
        let hello = match hello.is_heir {
            true => Reply::HelloOfHeir(hello),
            false => Reply::Hello(hello),
        };
        self.reply(hello).await?;
        self.hello_sent.notify_one();
        let mut next = None;
        // The frame after `next`, if a batch has stopped waiting for it.
        let mut late = None;
        let mut awake = Awake::default();
        let mut follows_point = false;
        let mut has_unsealed_cut = false;
        loop {
            if next.is_none() {
                // Only a standby that guests wait for gets one recovery point right after another.
                let is_awaited = std::mem::take(&mut follows_point);
                let pending = match late.take() {
                    None => awake.wait_for(is_awaited, arrivals.recv()).await,
                    late => late,
                };
                let pending = pending.ok_or(io::ErrorKind::BrokenPipe)?;
                next = Some(self.wait_for_frame(pending).await);
            }
            let batch_ends = tokio::time::Instant::now() + BATCH_TIME_MAX;
            let (mut batch, mut batch_bytes) = (Vec::new(), 0);
            while let Some(arrival) = next
                .take_if(|it| matches!(it, Ok((message, _)) if inbound.may_batch(&batch, message)))
            {
                let (message, payload) = arrival?;
                batch_bytes += payload.len();
                // A guest's large write is answered while the next is still on its way.
                let is_awaited =
                    matches!(message, Message::Tail { .. }) && batch_bytes > AWAITED_BYTES_MAX;
                batch.push((message, payload));
                if batch.len() < BATCH_FRAMES_MAX
                    && !is_awaited
                    && let Ok(mut pending) = arrivals.try_recv()
                {
                    next = tokio::time::timeout_at(batch_ends, &mut pending).await.ok();
                    late = next.is_none().then_some(pending);
                }
            }
            if !batch.is_empty() {
                follows_point = batch.iter().any(|(message, _)| message.is_point());
                let syncs = matches!(batch.last(), Some((Message::Sync, _)));
                inbound = self.apply_batch(inbound, batch).await?;
                if syncs && next.is_none() && late.is_none() {
                    // The flush's position has usually arrived during the sync. It takes two turns to read it.
                    tokio::task::yield_now().await;
                    tokio::task::yield_now().await;
                    if let Ok(mut pending) = arrivals.try_recv() {
                        next = poll_immediate(&mut pending).await;
                        late = next.is_none().then_some(pending);
                    }
                }
                // The acknowledgement of a recovery point takes the earlier ones along.
                let is_point_next = matches!(&next, Some(Ok((message, _))) if message.is_point());
                if !is_point_next || inbound.is_catching_up() {
                    self.replies.lock().await.write_held().await?;
                    if follows_point {
                        self.pause(retire).await;
                    }
                }
                continue;
            }
            let (message, payload) = next.take().ok_or(io::ErrorKind::BrokenPipe)??;
            let arrived = Instant::now();
            follows_point = message.is_point();
            has_unsealed_cut |= matches!(message, Message::Cut(_));
            if inbound.is_barrier(&message) {
                let waiting = unsaved.send_replace(None);
                let _idle = self.background_work.lock().await;
                if let Some(checkpoint) =
                    waiting.filter(|_| !matches!(message, Message::Cutover(_)))
                {
                    self.reply(Inbound::save(self.volume, checkpoint)?).await?;
                }
            }
            // A guest may be waiting for a recovery point, so it is sealed on this thread. The one
            // that ends a catch-up can take long, and is not.
            let is_quick = match message {
                Message::Point { .. } | Message::Tail { .. } => !inbound.is_catching_up(),
                Message::Sync | Message::Ping | Message::Checkpoint(_) | Message::Cut(_) => true,
                // The sync at the cutover may be slow, and the sender must not take that for
                // silence.
                Message::Start { .. }
                | Message::Blocks(_)
                | Message::OnLane(_)
                | Message::RetiredBlocksOnLane
                | Message::RetiredEarlyPoint
                | Message::CatchUp
                | Message::Repair { .. }
                | Message::Reached(_)
                | Message::Prepare(_)
                | Message::Backlogs(_)
                | Message::Fold
                | Message::Inspect { .. }
                | Message::EndInspection
                | Message::Cutover(_) => false,
            };
            let apply =
                move |_: &Volume| inbound.apply(message, payload).map(|step| (inbound, step));
            let step;
            (inbound, step) = self.run_in_order(is_quick, apply).await?;
            let mut differing = Runs::new();
            match step {
                Step::Done { differing: found } => differing = found,
                Step::Save(checkpoint) if inbound.saves_before_next_frame() => {
                    let saved =
                        self.run_in_order(false, move |volume| Inbound::save(volume, checkpoint));
                    self.reply(saved.await?).await?;
                }
                Step::Save(checkpoint) => {
                    unsaved.send_replace(Some(checkpoint));
                }
                Step::Inspect(inspection) => drop(self.inspection.send_replace(inspection)),
                Step::Prepare(epoch) => target.prepare(epoch).await?,
                Step::Cutover(mut cutover) => {
                    let micros = u64::try_from(arrived.elapsed().as_micros()).unwrap_or(0);
                    let pause_micros = &mut cutover.move_stats.pause_micros;
                    *pause_micros = pause_micros.saturating_add(micros);
                    return Ok(cutover);
                }
            }
            self.order.borrow_mut().applied(1);
            if !differing.is_empty() {
                self.name_unreadable().await?;
            }
            self.reply(Reply::Applied {
                differing,
                durable: self.volume.durable_position(),
            })
            .await?;
            if follows_point && std::mem::take(&mut has_unsealed_cut) {
                self.cut_arrived.notify_one();
            }
            self.pause(retire).await;
        }
    }

    /// Starts writing and folding if those are due. Yielding lets `stop` and the other loops run, however fast the frames arrive.
    async fn pause(&self, retire: &watch::Sender<()>) {
        if let Some(work) = self.volume.replica().write_behind()
            && let Ok(writing) = Arc::clone(&self.writing_behind).try_lock_owned()
        {
            tidewater_blocking::spawn_blocking(move || (work.run(), drop(writing)));
        }
        if self.volume.replica().needs_folding() {
            retire.send_replace(());
        }
        tokio::task::yield_now().await;
    }

    /// Waits for the next frame. The sender is told that this end is busy, unless it is a lane's
    /// connection that is holding the frame up.
    async fn wait_for_frame(&self, mut pending: PendingArrival) -> io::Result<Arrival> {
        if pending.is_being_compared() {
            return self.while_busy(pending).await?;
        }
        let mut silence = Duration::ZERO;
        while silence < SILENCE_TIMEOUT {
            match tokio::time::timeout(BUSY_INTERVAL, &mut pending).await {
                Ok(arrival) => return arrival,
                Err(_) if pending.is_on_lane() && !self.lanes.are_writing() => {
                    silence += BUSY_INTERVAL
                }
                Err(_) => self.reply(Reply::Busy).await?,
            }
        }
        Err(ProtocolError::MissingFromLane.into())
    }

    /// Applies frames that had queued up, and holds an acknowledgement ready for each of them.
    async fn apply_batch(&self, mut inbound: Inbound, batch: Vec<Arrival>) -> io::Result<Inbound> {
        let is_plain_data = |(message, _): &Arrival| match message {
            Message::Blocks(spans) => spans.iter().all(|span| span.content == Content::Data),
            message => !matches!(message, Message::Reached(_)),
        };
        let first_sync = batch
            .iter()
            .position(|(message, _)| matches!(message, Message::Sync));
        let inline_bytes_max = match inbound.is_awaited() {
            true => AWAITED_INLINE_BYTES_MAX,
            false => INLINE_BYTES_MAX,
        };
        let is_quick = batch.iter().all(is_plain_data)
            && batch
                .iter()
                .map(|(_, payload)| payload.len())
                .sum::<usize>()
                <= inline_bytes_max;
        let apply = move |_: &Volume| {
            let differing = inbound.apply_batch(batch)?;
            Ok((inbound, differing))
        };
        let (inbound, differing) = self.run_in_order(is_quick, apply).await?;
        self.order.borrow_mut().applied(differing.len());
        if differing.iter().any(|runs| !runs.is_empty()) {
            self.name_unreadable().await?;
        }
        let mut durable = self.volume.durable_position();
        let mut replies = self.replies.lock().await;
        for (index, differing) in differing.into_iter().enumerate() {
            // A guest that waits for its write can then send its flush while the drive works.
            if first_sync == Some(index) {
                let (mut sending, mut sent) = (pin!(replies.write_held()), None);
                inbound.sync(|| sent = sending.as_mut().now_or_never())?;
                match sent {
                    Some(result) => result?,
                    None => sending.await?,
                }
                durable = self.volume.durable_position();
            }
            replies.hold(&Reply::Applied { differing, durable }, &[])?;
        }
        if self.decompressor.take_shortage() {
            replies.hold(&Reply::ShortOfCpu, &[])?;
        }
        Ok(inbound)
    }

    /// Precedes a reply with differing blocks, so that the sender knows which of them this copy is to blame for.
    async fn name_unreadable(&self) -> io::Result<()> {
        // The list is read under the lock, so that it cannot follow a newer one.
        let mut replies = self.replies.lock().await;
        let blocks = self.volume.unreadable().get();
        if !blocks.is_empty() {
            replies.hold(&Reply::Unreadable(blocks), &[])?;
        }
        Ok(())
    }

    /// Runs work that the next frame must wait for. Unless it `is_quick`, the work runs on another
    /// thread, so that frames can still be read and the sender can be told that this end is busy.
    async fn run_in_order<T: Send + 'static>(
        &self,
        is_quick: bool,
        work: impl FnOnce(&Volume) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        if is_quick {
            return work(self.volume);
        }
        self.while_busy(self.run_holding(&self.ordered_work, work))
            .await?
    }

    /// Waits for `work`, and tells the sender now and then that this end is busy, and whether it is getting on.
    async fn while_busy<T>(&self, work: impl Future<Output = T>) -> io::Result<T> {
        let mut running = pin!(work);
        loop {
            let reads = self.volume.replica().read_count();
            if let Ok(result) = tokio::time::timeout(BUSY_INTERVAL, &mut running).await {
                return Ok(result);
            }
            let has_advanced = self.volume.replica().read_count() > reads;
            match has_advanced {
                true => self.reply(Reply::Comparing).await?,
                false => self.reply(Reply::Busy).await?,
            }
        }
    }

    /// Saves checkpoints in the background. Those that arrive during one sync share the next.
    async fn keep_saving(
        &self,
        mut unsaved: watch::Receiver<Option<Checkpoint>>,
    ) -> io::Result<()> {
        while unsaved.changed().await.is_ok() {
            let Some(checkpoint) = *unsaved.borrow_and_update() else {
                continue;
            };
            let saved = self
                .run_holding(&self.background_work, move |volume| {
                    Inbound::save(volume, checkpoint)
                })
                .await?;
            self.reply(saved).await?;
        }
        Ok(())
    }

    /// Folds a standby's log into its image in the background.
    async fn keep_retiring(&self, mut due: watch::Receiver<()>) -> io::Result<()> {
        while due.changed().await.is_ok() {
            let fold = |volume: &Volume| volume.replica().fold_some();
            while self.run_holding(&self.background_work, fold).await? {
                if !self.volume.replica().has_much_to_fold() {
                    tokio::time::sleep(FOLD_PAUSE).await;
                }
            }
            tokio::time::sleep(FOLD_PAUSE).await;
        }
        Ok(())
    }

    /// Advances the common point after each cut, and tells the sender. The stream neither waits for that
    /// nor fails with it, because the trouble may be another standby's.
    async fn keep_advancing(
        &self,
        target: &impl HandoffTarget,
        retire: &watch::Sender<()>,
    ) -> io::Result<Infallible> {
        loop {
            self.cut_arrived.notified().await;
            let Some(group) = target.standby_group() else {
                continue;
            };
            match unblock(move || group.advance()).await {
                Ok(Some(cut)) => self.reply(Reply::CommonPoint(cut.id)).await?,
                Ok(None) => {}
                Err(error) => tracing::warn!(%error, "cannot advance the VM's common point"),
            }
            retire.send_replace(());
        }
    }

    /// Carries out each inspection, until the sender wants another or none.
    async fn keep_inspecting(&self, target: &impl HandoffTarget) -> io::Result<Infallible> {
        let mut wanted = self.inspection.subscribe();
        // A reply that was cut short would garble the stream, so they are sent here.
        let (replies, mut unsent) = mpsc::unbounded_channel();
        loop {
            let inspection = wanted.borrow_and_update().clone();
            let inspecting = async {
                if let Some((id, inspection)) = inspection {
                    inspect(id, &inspection, &target.drive(), |it| {
                        drop(replies.send(it))
                    })
                    .await;
                }
                std::future::pending::<Infallible>().await
            };
            let mut inspecting = pin!(inspecting);
            loop {
                tokio::select! {
                    _ = wanted.changed() => break,
                    Some(reply) = unsent.recv() => self.reply(reply).await?,
                    never = &mut inspecting => match never {},
                }
            }
        }
    }

    /// Tells the sender which blocks this copy cannot read, whenever that changes.
    async fn keep_asking(&self) -> io::Result<()> {
        self.hello_sent.notified().await;
        let mut unreadable = self.volume.unreadable().subscribe();
        if !unreadable.borrow().is_empty() {
            unreadable.mark_changed();
        }
        while unreadable.changed().await.is_ok() {
            let blocks = unreadable.borrow_and_update().clone();
            self.reply(Reply::Unreadable(blocks)).await?;
        }
        Ok(())
    }

    /// Runs `work` on another thread, which holds `lock` even if this future is dropped.
    async fn run_holding<T: Send + 'static>(
        &self,
        lock: &Arc<Mutex<()>>,
        work: impl FnOnce(&Volume) -> T + Send + 'static,
    ) -> T {
        let running = Arc::clone(lock).lock_owned().await;
        let volume = Arc::clone(self.volume);
        unblock(move || {
            let result = work(&volume);
            drop(running);
            result
        })
        .await
    }

    async fn reply(&self, reply: Reply) -> io::Result<()> {
        self.replies.lock().await.write(&reply, &[]).await?;
        Ok(())
    }
}
