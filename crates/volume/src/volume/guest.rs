//! The path of a guest's request, from backpressure and the gate to its reply.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use bytes::Bytes;
use tidewater_device::{Buffer, Error, Extent, Reply, Request};
use tidewater_ownership::{Access, Requester, Sequence};
use tidewater_waits::Cause;
use tokio::sync::MutexGuard;

use super::Volume;
use crate::gate::GatePermit;
use crate::image::{Room, WriteBatch};
use crate::storage::{Rank, block_on, is_mismatch, is_out_of_space, on_blocking_thread};
use crate::sync_ack::{Asker, StandbyProgress};
use crate::tracking::{PIECE_BYTES_MAX, Patience, Staged, Tracker};
use crate::units::{ByteRange, pieces, within};
use crate::write_op::WriteOp;

/// How many blocking threads one copy's guests may use. Their work is mostly trims, which a file system makes
/// one at a time, and a second thread has the next one ready.
pub(crate) const BLOCKING_JOBS_MAX: usize = 2;

/// A trim frees what has been saved of it after at most this many steps, which is 64 MiB. Each time costs a batch.
const TRIM_STEPS_MAX: u32 = 16;

/// How far a guest's write has got without waiting.
enum Started<Written> {
    Staged(Staged),
    /// The write is queued on the image.
    Queued(Written),
}

/// Where the file system is asked whether a tracked write has room, when that is not known. The question
/// normally takes a few microseconds, but blocks its thread for as long as the file system hangs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Staging {
    /// On the thread that serves the request, which is faster.
    OnThisThread,
    /// On a thread that is allowed to block.
    OnHelper,
}

impl Volume {
    /// Serves one request, whose bounds the caller has checked. A request takes these steps:
    ///
    /// 1. A write waits for [`crate::Backpressure`], and then every request passes the
    ///    [`crate::Gate`].
    /// 2. A write goes into the write buffer if writes are tracked, and otherwise into the image. A
    ///    read sees the image with the staged writes laid over it.
    /// 3. A flush, or a write with FUA, waits until all earlier writes are durable.
    /// 4. If there is a sync standby, the reply waits for its acknowledgement. A write's also waits for the
    ///    destination of a move that is ready.
    ///
    /// The request waits at the gate while ownership is undecided, but gives up when `hung_up`
    /// ends. A write that nobody waits for must not land much later, over newer data.
    pub async fn execute(
        self: &Arc<Self>,
        requester: Requester,
        request: Request,
        hung_up: impl Future<Output = ()>,
    ) -> Result<Reply, Error> {
        self.execute_with(Staging::OnThisThread, requester, request, hung_up)
            .await
    }

    /// Like [`Volume::execute`], but the caller chooses the [`Staging`].
    pub async fn execute_with(
        self: &Arc<Self>,
        staging: Staging,
        requester: Requester,
        request: Request,
        hung_up: impl Future<Output = ()>,
    ) -> Result<Reply, Error> {
        let (permit, queue_guard) = tokio::select! {
            biased;
            admitted = self.waits.during(|| self.why_held(&request), self.admit(requester, &request)) => admitted?,
            () = hung_up => return Err(Error::MustDisconnect("the guest has gone".into())),
        };
        let mut permit = Some(permit);
        let durably = matches!(
            request,
            Request::Flush | Request::Write { fua: true, .. } | Request::Zero { fua: true, .. }
        );
        let is_write = request.is_write();
        let mut reply = Reply::Done;
        // A read may take effect at any moment after it has arrived, so the standby's sign of life
        // can travel while the drive works.
        let mut ticket = matches!(request, Request::Read { .. })
            .then(|| self.sync_acks().take_ticket(0))
            .flatten();
        match request {
            Request::Read { offset, length } => {
                reply = Reply::Data(
                    self.read(offset..offset + u64::from(length))
                        .await?
                        .freeze(),
                );
            }
            Request::Extents { offset, length } => {
                let bytes = offset..offset + length;
                reply = Reply::Extents(
                    self.run_blocking(move |volume| volume.extents(bytes))
                        .await?,
                );
            }
            Request::Write { offset, data, .. } => {
                for piece in pieces(offset..offset + data.len() as u64, PIECE_BYTES_MAX) {
                    let data = self.piece_of(&data, within(&piece, offset));
                    self.write_with(
                        staging,
                        WriteOp::Data {
                            offset: piece.start,
                            data,
                        },
                    )
                    .await?;
                }
            }
            Request::Zero { offset, length, .. } => {
                self.write(WriteOp::Zero { offset, length }).await?;
            }
            // A flush changes no data, so a handoff need not wait for it. The new owner syncs its
            // own image. Every other request stays inside the gate until the sync standby has
            // confirmed it, so a slow standby delays a drain.
            Request::Flush => permit = None,
        }
        drop(queue_guard);
        // After a failed sync the image may return old data. Every later flush fails here, but
        // one would succeed on a replica that has the write and takes the disk over.
        if reply != Reply::Done {
            self.image().check_readable()?;
        }
        let mut needed = StandbyProgress::default();
        if durably {
            self.count_flush();
            if let Some(started) = self.eager_flush.take() {
                let _wait = self.io_wait.begin();
                started.await;
            }
            self.flush_for_guest().await?;
            // A later batch may be what proves the flush: see `mark_flush`.
            needed.received = self
                .tracker()
                .map_or(Sequence::ZERO, |it| it.front().logged);
            needed.synced = needed.received;
        } else if is_write {
            // The write and its flush then share a packet.
            ticket = self.sync_acks().take_ticket(self.backpressure.written());
            self.flush_if_expected();
        }
        // Even a read waits until the standby has every write that it may have seen.
        needed.written = self.backpressure.written();
        let confirmed = self.sync_acks().wait(needed, ticket, Asker::Guest);
        self.waits.during(|| Cause::Standby, confirmed).await?;
        // A handoff need not wait for this, because its cutover follows the write on the stream.
        drop(permit);
        if is_write && self.backpressure.is_awaiting() {
            self.request_apply();
            let arrival = self.backpressure.await_arrival(needed.written);
            self.waits.during(|| Cause::Move, arrival).await;
        }
        Ok(reply)
    }

    /// Waits for backpressure and then for the gate. A large write also gets the guard of the
    /// backpressure queue, which makes every other write wait until it is dropped.
    async fn admit(
        &self,
        requester: Requester,
        request: &Request,
    ) -> Result<(GatePermit<'_>, Option<MutexGuard<'_, ()>>), Error> {
        let (access, bytes) = match request {
            Request::Write { data, .. } => (Access::Write, data.len() as u64),
            Request::Zero { .. } => (Access::Write, 0),
            Request::Read { offset, length } => (Access::of_read(offset + u64::from(*length)), 0),
            Request::Extents { offset, length } => (Access::of_read(offset + length), 0),
            Request::Flush => (Access::Probe, 0),
        };
        // Backpressure comes before the gate, so that a handoff's drain never waits for a delayed
        // write.
        while request.is_write()
            && let Some(queue_guard) = self
                .backpressure
                .admit(bytes, || self.request_apply())
                .await
        {
            if let Some(entered) = self.gate().enter_now(requester, Access::Write) {
                return Ok((entered?, Some(queue_guard)));
            }
            // A successor waits for its handover, and the holder must not
            // be stuck behind it in the queue. So this write waits outside the queue, and then
            // joins it again.
            drop(queue_guard);
            drop(self.gate().enter(requester, Access::Write).await?);
        }
        Ok((self.gate().enter(requester, access).await?, None))
    }

    /// Names what `request` waits for, once [`Volume::admit`] has not let it in at once.
    fn why_held(&self, request: &Request) -> Cause {
        match self.gate().is_open() {
            false if self.backpressure.has_destination() => Cause::Move,
            true if request.is_write() && !self.gate().awaits_handover() => {
                let cause = self.backpressure.cause(request.data_bytes());
                cause.unwrap_or(Cause::Owner)
            }
            _ => Cause::Owner,
        }
    }

    /// Returns once the sync standby, if guests wait for one, has every write made so far. With
    /// `durably`, the standby must also have synced those writes.
    pub async fn wait_for_standby(&self, durably: bool) -> Result<(), Error> {
        let newest = self
            .tracker()
            .map_or(Sequence::ZERO, |it| it.newest_sequence());
        let needed = StandbyProgress {
            written: self.backpressure.written(),
            received: newest,
            durable: if durably { newest } else { Sequence::ZERO },
            ..StandbyProgress::default()
        };
        self.request_apply();
        self.sync_acks().wait(needed, None, Asker::Agent).await
    }

    /// Whether any of the guests' work is waiting for this copy's own device. Writes that the device
    /// has refused do not count, because it has answered. This never blocks.
    pub fn is_waiting_for_device(&self) -> bool {
        self.io_wait.is_waiting()
            || (self.tracker()).is_some_and(|it| it.has_unapplied_writes() && it.fault().is_none())
    }

    /// Returns for how many earlier calls of this a guest's request has been waiting for the device, at
    /// least. One watcher calls it at regular times.
    pub fn look_for_stall(&self) -> u32 {
        self.io_wait.look()
    }

    /// Makes one write of at most 1 MiB of data, without passing the gate. It blocks.
    #[expect(clippy::disallowed_methods, reason = "it blocks")]
    pub fn write_blocking(self: &Arc<Self>, write: &WriteOp) -> io::Result<()> {
        block_on(self.write(write.clone()))
    }

    /// Applies every write made so far to the image. It blocks.
    pub fn apply_staged(&self) -> io::Result<()> {
        self.tracker()
            .map_or(Ok(()), |tracker| tracker.apply_staged())
    }

    /// Makes every write made so far durable, and returns a sequence that covers those writes.
    pub async fn flush_for_guest(self: &Arc<Self>) -> io::Result<Sequence> {
        let writes = self.writes.load(Ordering::Acquire);
        let Some(tracker) = self.tracker() else {
            self.flush_image().await?;
            // Tracking, and even synchronous replication, may have begun while the flush ran.
            let Some(tracker) = self.tracker() else {
                return Ok(Sequence::ZERO);
            };
            let flushed = tracker.newest_sequence();
            return self
                .mark_flush(&tracker, flushed, writes)
                .await
                .map(|()| flushed);
        };
        let _wait = self.io_wait.begin();
        let flushed = self.flush_everywhere(&tracker).await?;
        self.flushed_since_bump.store(true, Ordering::Release);
        self.mark_flush(&tracker, flushed, writes).await?;
        Ok(flushed)
    }

    /// Flushes the staged writes, and has the sync standbys sync them meanwhile.
    pub(crate) async fn flush_everywhere(&self, tracker: &Arc<Tracker>) -> io::Result<Sequence> {
        tracker
            .flush_beside(|sealed| self.sync_acks().announce_flush(sealed))
            .await
    }

    /// Flushes a disk that was not tracked when the flush came, and so has every acknowledged write in its image.
    async fn flush_image(&self) -> io::Result<()> {
        let _wait = self.io_wait.begin();
        self.image.submit_sync().await?;
        self.flushed_since_bump.store(true, Ordering::Release);
        Ok(())
    }

    /// Makes every write made so far durable. It blocks.
    #[expect(clippy::disallowed_methods, reason = "it blocks")]
    pub fn flush(&self) -> io::Result<()> {
        match self.tracker() {
            Some(tracker) => block_on(tracker.flush()).map(drop)?,
            // No replica has these writes, so the sync counter can wait for the next report.
            None => self.image().sync_data_only()?,
        }
        self.flushed_since_bump.store(true, Ordering::Release);
        Ok(())
    }

    /// Like [`Volume::write_blocking`], but returns [`Staged::Full`] instead of waiting for earlier
    /// writes to be applied.
    pub fn try_write(&self, write: &WriteOp) -> io::Result<Staged> {
        let _write_barrier = self.write_barrier.read();
        self.withdraw_sample(&write.bytes())?;
        let staged = match self.tracker() {
            Some(tracker) => tracker.stage(write, Patience::Any)?,
            None => {
                (self.image).write_blocking(WriteBatch::single(write), Room::Spare)?;
                Staged::Yes
            }
        };
        if staged == Staged::Yes {
            self.count_write(write);
        }
        Ok(staged)
    }

    /// Returns the part of a guest's request that one [`WriteOp`] carries.
    ///
    /// A tracked write may wait in a mirror queue, which counts only the write's own bytes against
    /// its limit. A slice would keep the whole request in memory, so the part is copied.
    fn piece_of(&self, data: &Bytes, part: Range<usize>) -> Bytes {
        if part.len() == data.len() || self.tracker().is_none() {
            return data.slice(part);
        }
        let mut copy = Buffer::new(part.len());
        copy.copy_from_slice(&data[part]);
        copy.freeze()
    }

    /// Makes one write of at most 1 MiB of data, without passing the gate. It does so on this thread
    /// if possible, and otherwise on a blocking one.
    pub async fn write(self: &Arc<Self>, write: WriteOp) -> io::Result<()> {
        match write {
            WriteOp::Zero { .. } => self.trim(write.bytes()).await,
            WriteOp::Data { .. } => self.write_with(Staging::OnThisThread, write).await,
        }
    }

    /// Saves in steps what the copy's earlier instants need of `bytes`, and frees those as it goes. Were the whole trim staged
    /// first, every later write and flush would wait for all of that. Were it staged last, its data would take space twice.
    async fn trim(self: &Arc<Self>, mut bytes: ByteRange) -> io::Result<()> {
        let (history, limits) = (self.image.history(), self.limits());
        let (deadline, mut unsaved, mut steps) =
            (Instant::now() + limits.trim_wait, bytes.clone(), 0);
        while history.is_ahead_of_trim_due(&unsaved) {
            let _turn = history.trimming.lock().await;
            let step = move |it: &Self| {
                let history = it.image.history();
                let is_short = history.is_short_of(limits.plenty_bytes())?;
                let rest =
                    history.preserve_ahead_of_trim(&it.image, unsaved, deadline, is_short)?;
                io::Result::Ok((rest, is_short))
            };
            let is_short;
            (unsaved, is_short) = self.run_blocking(step).await?;
            steps += 1;
            if is_short || steps % TRIM_STEPS_MAX == 0 {
                let saved = std::mem::replace(&mut bytes.start, unsaved.start)..unsaved.start;
                (self.write_with(Staging::OnThisThread, WriteOp::zero(saved))).await?;
                if let Some(tracker) = self.tracker().filter(|_| is_short && history.has_stake()) {
                    tracker.make_all_room().await?;
                }
                if bytes.is_empty() {
                    return Ok(());
                }
            }
        }
        (self.write_with(Staging::OnThisThread, WriteOp::zero(bytes))).await
    }

    async fn write_with(self: &Arc<Self>, staging: Staging, write: WriteOp) -> io::Result<()> {
        let mut must_block = write.data().is_none();
        let mut has_lacked_space = false;
        loop {
            let tracker = self.tracker();
            let progress = tracker.as_deref().map(Tracker::progress);
            let staged = if must_block {
                let write = write.clone();
                self.run_blocking(move |volume| volume.try_write(&write))
                    .await
            } else {
                self.write_on_this_thread(staging, &write).await
            };
            let _wait = match staged {
                Ok(Staged::Yes) => return Ok(()),
                _ => self.io_wait.begin(),
            };
            match (staged, tracker.as_ref().zip(progress)) {
                (Ok(_), Some((tracker, progress))) => tracker.make_room(progress).await?,
                // Tracking has begun meanwhile.
                (Ok(_), None) => {}
                (Err(error), _)
                    if !must_block
                        && (error.kind() == io::ErrorKind::WouldBlock
                            || is_out_of_space(&error)) =>
                {
                    must_block = true;
                }
                // Applying the staged writes may free some space, or allocate this write's blocks.
                (Err(error), Some((tracker, _)))
                    if is_out_of_space(&error) && !has_lacked_space =>
                {
                    has_lacked_space = true;
                    match tracker.make_all_room().await {
                        Err(error) if is_out_of_space(&error) => {}
                        applied => applied?,
                    }
                }
                (Err(error), _) if is_out_of_space(&error) => {
                    let bytes = write.payload().len() as u64;
                    let free = move |it: &Self| {
                        (it.image.history().reserve()).free_cheapest(bytes, Rank::Lasting)
                    };
                    if !self.run_blocking(free).await {
                        return Err(error);
                    }
                }
                (Err(error), _) => return Err(error),
            }
        }
    }

    async fn write_on_this_thread(&self, staging: Staging, write: &WriteOp) -> io::Result<Staged> {
        let _wait = self.io_wait.begin();
        let written = match self.start_write(staging, write)? {
            Started::Staged(staged) => return Ok(staged),
            Started::Queued(written) => written,
        };
        written.await?;
        self.count_write(write);
        Ok(Staged::Yes)
    }

    /// Stages `write`, or queues it on the image. Fails with `WouldBlock` where that needs a lock
    /// which is taken, or the host's reserve.
    ///
    /// **This thread must never wait for a lock that is held across I/O.** Its own requests hold
    /// ranges of the image until it has polled them, and that I/O may be waiting for such a range.
    fn start_write(
        &self,
        staging: Staging,
        write: &WriteOp,
    ) -> io::Result<Started<impl Future<Output = io::Result<()>>>> {
        let would_block = io::ErrorKind::WouldBlock;
        let _write_barrier = self.write_barrier.try_read().ok_or(would_block)?;
        if self.last_write.covers(&write.bytes()) {
            return Err(would_block.into());
        }
        let Some(tracker) = self.tracker() else {
            return self.image().try_write(write).map(Started::Queued);
        };
        let patience = match staging {
            Staging::OnThisThread => Patience::Brief,
            Staging::OnHelper => Patience::None,
        };
        let staged = tracker.stage(write, patience)?;
        if staged == Staged::Yes {
            self.count_write(write);
        }
        Ok(Started::Staged(staged))
    }

    /// Reads the image, and lays the staged writes over the result. It passes no gate, so a guest's
    /// request must go through [`Volume::execute`].
    pub async fn read(self: &Arc<Self>, bytes: ByteRange) -> io::Result<Buffer> {
        // The staged writes are looked up before the image is read, because a write that has left
        // the pipeline by then is in the image.
        let mut staged = self.tracker().map(|tracker| tracker.staged_in(&bytes));
        let _wait = self.io_wait.begin();
        let may_replace_damage =
            self.image().checksums().is_some() && staged.iter().flatten().next().is_some();
        let mut buffer = match self.image().submit_unchecked_read(bytes.clone()).await {
            Err(error) if may_replace_damage && is_mismatch(&error) => {
                Box::pin(self.run_blocking(Self::apply_staged)).await?;
                staged = None;
                self.image().submit_unchecked_read(bytes.clone()).await?
            }
            read => read?,
        };
        for write in staged.iter().flatten() {
            write.overlay(&mut buffer, bytes.start);
        }
        self.image().expect_none_lost(bytes.start, &buffer)?;
        Ok(buffer)
    }

    /// Returns which parts of `bytes` are data and which are holes. It blocks.
    pub fn extents(&self, bytes: ByteRange) -> io::Result<Vec<Extent>> {
        self.apply_staged()?;
        self.image().extents(bytes)
    }

    fn request_apply(&self) {
        if let Some(tracker) = self.tracker() {
            tracker.request_apply();
        }
    }

    /// Runs `work` on a blocking thread, and counts the time as a wait for the device.
    async fn run_blocking<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let volume = Arc::clone(self);
        let _wait = self.io_wait.begin();
        let share = Arc::clone(&self.blocking_jobs).acquire_owned().await;
        on_blocking_thread(async move {
            let _share = share;
            work(&volume)
        })
        .await
    }
}
