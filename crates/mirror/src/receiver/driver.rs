//! Runs an [`Inbound`] on a connection. It has a thread to itself, which it may block on the disk.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tidewater_ownership::{DiskRecord, Epoch, MoveId, MoveStats};
use tidewater_volume::{Buffer, Checkpoint, Runs, Volume, crash, unblock};
use tokio::io::{AsyncRead, AsyncWrite, BufReader};
use tokio::sync::{Mutex, mpsc, watch};

use crate::protocol::message::{Content, Message, Reply, Span};
use crate::protocol::wire::{FRAME_BYTES_MAX, FrameReader, FrameWriter};
use crate::receiver::inbound::{Inbound, Step};

/// A sender shows signs of life at least once a second. Its limit may delay a frame, though.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(60);

const FAILURE_REPLY_TIMEOUT: Duration = Duration::from_millis(100);
const BUSY_INTERVAL: Duration = Duration::from_secs(2);
const WAITING_FRAMES_MAX: usize = 8;
const INLINE_BYTES_MAX: usize = 128 << 10;

type Arrival = (Message, Bytes);

/// The copy's side of ownership, and what it keeps from one stream to the next.
pub trait HandoffTarget {
    /// Gets ready to ask for the epoch after `from`. Fails if that could not be done.
    fn prepare(&self, from: Epoch) -> impl Future<Output = io::Result<()>>;

    /// Asks for the epoch after `from`, and returns the record as it then was.
    fn commit_handoff(
        &self,
        from: Epoch,
        id: MoveId,
        move_stats: MoveStats,
    ) -> impl Future<Output = io::Result<DiskRecord>>;

    /// A frame arrived, and the sender's count of bytes sent has reached `bytes_received`.
    fn heard(&self, bytes_received: u64);

    fn bytes_received(&self) -> u64;

    /// Whether this host's guests need bulk copy to slow down.
    fn is_under_pressure(&self) -> bool;
}

/// Receives a stream into `volume` until it fails, ends in a handoff, or `stop` ends. Once this
/// returns, nothing of the stream is being written, and nothing more is acknowledged.
pub async fn receive(
    connection: impl AsyncRead + AsyncWrite,
    volume: &Arc<Volume>,
    target: &impl HandoffTarget,
    stop: impl Future<Output = ()>,
) -> io::Result<()> {
    let (reader, writer) = tokio::io::split(connection);
    let receiver = Receiver {
        volume,
        replies: Mutex::new(FrameWriter::new(writer)),
        background_work: Arc::default(),
        ordered_work: Arc::default(),
    };
    let (arrive, arrivals) = mpsc::channel(WAITING_FRAMES_MAX);
    let (unsaved, to_save) = watch::channel(None);
    let (retire, to_retire) = watch::channel(());
    let result = tokio::select! {
        biased;
        () = stop => Ok(()),
        result = receiver.keep_saving(to_save) => result,
        result = receiver.keep_retiring(to_retire) => result,
        result = receiver.apply_frames(arrivals, target, &unsaved, &retire) => result,
        never = read_frames(reader, target, arrive) => match never {},
    };
    // Work on other threads holds these locks, so taking them waits until that work has ended.
    drop(receiver.ordered_work.lock().await);
    drop(receiver.background_work.lock().await);
    Buffer::free_spare();
    if let Err(error) = &result {
        let failure_reply = receiver.reply(Reply::Failed(error.to_string()));
        // The sender learns of the failure anyway, when the connection closes.
        tokio::time::timeout(FAILURE_REPLY_TIMEOUT, failure_reply)
            .await
            .ok();
    }
    result
}

async fn read_frames(
    reader: impl AsyncRead + Unpin,
    target: &impl HandoffTarget,
    arrivals: mpsc::Sender<io::Result<Arrival>>,
) -> Infallible {
    let mut frames = FrameReader::new(BufReader::with_capacity(4 << 10, reader), FRAME_BYTES_MAX);
    let mut bytes_before = target.bytes_received();
    loop {
        let frame = tokio::time::timeout(SILENCE_TIMEOUT, frames.read())
            .await
            .map_err(io::Error::from)
            .flatten();
        if let Ok((Message::Start { bytes_sent, .. }, _)) = frame {
            bytes_before = bytes_sent;
        }
        let has_failed = frame.is_err();
        if !has_failed {
            target.heard(bytes_before.saturating_add(frames.bytes_read()));
        }
        // An error takes its turn, so that all that came before it is applied.
        if arrivals.send(frame).await.is_err() || has_failed {
            return std::future::pending().await;
        }
    }
}

struct Receiver<'a, W> {
    volume: &'a Arc<Volume>,
    replies: Mutex<FrameWriter<W>>,
    /// Held by work that overlaps with the stream, for as long as that runs.
    background_work: Arc<Mutex<()>>,
    /// Held by work that the stream waits for.
    ordered_work: Arc<Mutex<()>>,
}

impl<W: AsyncWrite + Unpin> Receiver<'_, W> {
    async fn apply_frames(
        &self,
        mut arrivals: mpsc::Receiver<io::Result<Arrival>>,
        target: &impl HandoffTarget,
        unsaved: &watch::Sender<Option<Checkpoint>>,
        retire: &watch::Sender<()>,
    ) -> io::Result<()> {
        let (mut inbound, hello) = Inbound::open(self.volume, target.bytes_received())?;
        self.reply(Reply::Hello(hello)).await?;
        let mut next = None;
        let mut is_catching_up = false;
        let mut is_under_pressure = false;
        loop {
            if is_under_pressure != target.is_under_pressure() {
                is_under_pressure = !is_under_pressure;
                self.reply(Reply::DevicePressure(is_under_pressure)).await?;
            }
            if next.is_none() {
                next = arrivals.recv().await;
            }
            let mut blocks = Vec::new();
            while let Some(Ok((Message::Blocks(spans), payload))) = &mut next {
                blocks.push((std::mem::take(spans), std::mem::take(payload)));
                next = arrivals.try_recv().ok();
            }
            if !blocks.is_empty() {
                inbound = self.apply_blocks(inbound, blocks).await?;
                continue;
            }
            let (message, payload) = next.take().ok_or(io::ErrorKind::BrokenPipe)??;
            let arrived = Instant::now();
            if inbound.is_barrier(&message) {
                let waiting = unsaved.send_replace(None);
                let _idle = self.background_work.lock().await;
                if let Some(checkpoint) =
                    waiting.filter(|_| !matches!(message, Message::Cutover(_)))
                {
                    self.reply(Inbound::save(self.volume, checkpoint)?).await?;
                }
            }
            // A guest may be waiting for a point, unless it ends a catch-up.
            let is_quick = match message {
                Message::Point { .. } => !std::mem::take(&mut is_catching_up),
                Message::Ping | Message::Checkpoint(_) | Message::Prepare(_) => true,
                // The sync at "go" may be slow, and the sender must not take that for silence.
                Message::Start { .. }
                | Message::Blocks(_)
                | Message::CatchUp
                | Message::Cutover(_) => false,
            };
            is_catching_up |= matches!(message, Message::CatchUp);
            let apply =
                move |_: &Volume| inbound.apply(message, payload).map(|step| (inbound, step));
            let step;
            (inbound, step) = self.run_in_order(is_quick, apply).await?;
            match step {
                Step::Done { .. } => {}
                Step::Save(checkpoint) if inbound.saves_before_next_frame() => {
                    let saved =
                        self.run_in_order(false, move |volume| Inbound::save(volume, checkpoint));
                    self.reply(saved.await?).await?;
                }
                Step::Save(checkpoint) => {
                    unsaved.send_replace(Some(checkpoint));
                }
                Step::Prepare(epoch) => {
                    if inbound.saves_before_next_frame() {
                        retire.send_replace(());
                    }
                    target.prepare(epoch).await?;
                }
                Step::Cutover(cutover) => {
                    let mut move_stats = cutover.move_stats;
                    let micros = u64::try_from(arrived.elapsed().as_micros()).unwrap_or(0);
                    move_stats.pause_micros = move_stats.pause_micros.saturating_add(micros);
                    let record = target
                        .commit_handoff(cutover.checkpoint.position.epoch, cutover.id, move_stats)
                        .await?;
                    crash::point("destination-before-verdict");
                    return self.reply(Reply::CasResult(Box::new(record))).await;
                }
            }
            self.reply(Reply::Applied {
                differing: Runs::new(),
                durable: self.volume.durable_position(),
            })
            .await?;
            if self.volume.replica().needs_retiring() {
                retire.send_replace(());
            }
            // Lets `stop` and the chores be looked at, however fast the frames come.
            tokio::task::yield_now().await;
        }
    }

    async fn apply_blocks(
        &self,
        mut inbound: Inbound,
        frames: Vec<(Vec<Span>, Bytes)>,
    ) -> io::Result<Inbound> {
        let is_quick = frames
            .iter()
            .all(|(spans, _)| spans.iter().all(|span| span.content == Content::Data))
            && frames
                .iter()
                .map(|(_, payload)| payload.len())
                .sum::<usize>()
                <= INLINE_BYTES_MAX;
        let apply = move |_: &Volume| {
            inbound
                .apply_blocks(frames)
                .map(|differing| (inbound, differing))
        };
        let (inbound, differing) = self.run_in_order(is_quick, apply).await?;
        let durable = self.volume.durable_position();
        for differing in differing {
            self.reply(Reply::Applied { differing, durable }).await?;
        }
        Ok(inbound)
    }

    /// Runs work that the next frame must wait for. Unless it `is_quick` it goes to another thread,
    /// so that more can arrive meanwhile, and the sender can be told that this end is alive.
    async fn run_in_order<T: Send + 'static>(
        &self,
        is_quick: bool,
        work: impl FnOnce(&Volume) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        if is_quick {
            return work(self.volume);
        }
        let mut running = std::pin::pin!(self.run_holding(&self.ordered_work, work));
        loop {
            match tokio::time::timeout(BUSY_INTERVAL, &mut running).await {
                Ok(result) => return result,
                Err(_) => self.reply(Reply::Busy).await?,
            }
        }
    }

    /// Checkpoints that arrive during a sync share the next.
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

    /// Syncs a standby's image, to free its journal or to get ahead of a handoff.
    async fn keep_retiring(&self, mut due: watch::Receiver<()>) -> io::Result<()> {
        while due.changed().await.is_ok() {
            let sync = |volume: &Volume| {
                if volume.replica().needs_retiring() {
                    volume.replica().retire_segment()
                } else {
                    volume.image().sync()
                }
            };
            self.run_holding(&self.background_work, sync).await?;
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
