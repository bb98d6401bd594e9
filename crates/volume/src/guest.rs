//! The path of a guest's request, from backpressure and the gate to its reply.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use tidewater_device::{Error, Extent, Reply, Request};
use tidewater_ownership::{Access, Requester, Sequence};
use tokio::sync::MutexGuard;

use crate::buffer::Buffer;
use crate::extents::extents;
use crate::gate::GatePermit;
use crate::storage::{File, is_out_of_space};
use crate::tracking::{PIECE_BYTES_MAX, Staged};
use crate::units::{ByteRange, in_memory, pieces, within};
use crate::volume::Volume;
use crate::write_op::WriteOp;

/// Runs `work`, which may wait for a device, on a thread that is allowed to block.
pub async fn unblock<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await {
        Ok(result) => result,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is stopping, and is about to drop this future.
        Err(_) => std::future::pending().await,
    }
}

impl Volume {
    /// Serves one request, whose bounds the caller has checked. A request takes these steps:
    ///
    /// 1. A write waits for [`crate::Backpressure`], and then every request passes the
    ///    [`crate::Gate`].
    /// 2. A write goes into the staging log if writes are tracked, and otherwise into the image. A
    ///    read sees the image with the staged writes laid over it.
    /// 3. A flush, or a write with FUA, applies the staged writes and syncs the image.
    /// 4. If there is a sync standby, the reply waits for its acknowledgement.
    ///
    /// The request waits at the gate while ownership is undecided, but gives up when `hung_up`
    /// ends. A write that nobody waits for must not land much later, over newer data.
    pub async fn execute(
        self: &Arc<Self>,
        requester: Requester,
        request: Request,
        hung_up: impl Future<Output = ()>,
    ) -> Result<Reply, Error> {
        let (permit, queue_guard) = tokio::select! {
            biased;
            admitted = self.admit(requester, &request) => admitted?,
            () = hung_up => return Err(Error::MustDisconnect("the guest has gone".into())),
        };
        self.requests.fetch_add(1, Ordering::Relaxed);
        let durably = matches!(
            request,
            Request::Flush | Request::Write { fua: true, .. } | Request::Zero { fua: true, .. }
        );
        let mut reply = Reply::Done;
        match request {
            Request::Read { offset, length } => {
                reply = Reply::Data(self.read(offset..offset + u64::from(length)).await?.into());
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
                    self.write(WriteOp::Data {
                        offset: piece.start,
                        data,
                    })
                    .await?;
                }
            }
            Request::Zero { offset, length, .. } => {
                self.run_blocking(move |volume| {
                    volume.write_blocking(&WriteOp::Zero { offset, length })
                })
                .await?;
            }
            // A flush changes no data, so a handoff need not wait for it. The new owner syncs its
            // own image. Every other request stays inside the gate until the sync standby has
            // confirmed it, so a slow standby delays a drain.
            Request::Flush => drop(permit),
        }
        drop(queue_guard);
        // After a failed write-back the image may return old data. Every later flush fails here, but
        // one would succeed on a replica that has the write and takes the disk over.
        if reply != Reply::Done && self.tracker().is_some() {
            self.image().check_readable()?;
        }
        let mut flushed_sequence = Sequence::ZERO;
        if durably {
            self.flushes.fetch_add(1, Ordering::Relaxed);
            let flushed = self.run_blocking(Volume::flush_for_guest);
            let (flushed, confirmed) = tokio::join!(flushed, self.wait_for_standby(true));
            flushed_sequence = flushed?;
            confirmed?;
        }
        // Every request waits here for the sync standby, if there is one. For a flush this is the
        // second wait, and it has two reasons. An empty batch follows the flush, and the standby
        // must receive it: see `flush_for_guest`. Synchronous replication may also have begun
        // while the flush ran.
        self.wait_for_standby_to_sync(|_| flushed_sequence).await?;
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
            Request::Flush | Request::Extents { .. } => (Access::Probe, 0),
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
            // A new attachment may have to wait for the registry, and the current writer must not
            // be stuck behind it in the queue. So this write waits outside the queue, and then
            // joins it again.
            drop(queue_guard);
            drop(self.gate().enter(requester, Access::Write).await?);
        }
        Ok((self.gate().enter(requester, access).await?, None))
    }

    /// Returns once the sync standby, if guests wait for one, has every write made so far. With
    /// `durably`, the standby must also have synced those writes.
    pub async fn wait_for_standby(&self, durably: bool) -> Result<(), Error> {
        self.wait_for_standby_to_sync(|newest| if durably { newest } else { Sequence::ZERO })
            .await
    }

    /// Like [`Volume::wait_for_standby`]. The function `durable` is given the newest sequence
    /// number, and returns the one up to which the standby must also have synced.
    async fn wait_for_standby_to_sync(
        &self,
        durable: impl Fn(Sequence) -> Sequence,
    ) -> Result<(), Error> {
        if self.sync_acks().standby().is_none() {
            return Ok(());
        }
        let newest = self
            .tracker()
            .map_or(Sequence::ZERO, |tracker| tracker.newest_sequence());
        self.request_apply();
        self.sync_acks().wait(newest, durable(newest)).await
    }

    /// Whether any of the guests' work is waiting for this copy's own device. This never blocks.
    pub fn is_waiting_for_device(&self) -> bool {
        self.io_wait.is_waiting()
            || (self.tracker()).is_some_and(|tracker| tracker.has_unapplied_writes())
    }

    /// Makes one write of at most 1 MiB of data, without passing the gate. It blocks.
    pub fn write_blocking(&self, write: &WriteOp) -> io::Result<()> {
        let mut has_lacked_space = false;
        loop {
            match self.try_write(write) {
                Ok(Staged::Yes) => return Ok(()),
                Ok(Staged::Full) => {}
                // Applying the staged writes may free space or allocate this write's blocks, so the
                // write gets a second try.
                Err(error) if is_out_of_space(&error) && !has_lacked_space => {
                    has_lacked_space = true;
                }
                Err(error) => return Err(error),
            }
            self.apply_staged()?;
        }
    }

    /// Applies every write made so far to the image. It blocks.
    pub fn apply_staged(&self) -> io::Result<()> {
        self.tracker()
            .map_or(Ok(()), |tracker| tracker.apply_staged())
    }

    /// Makes every write made so far durable. It blocks.
    pub fn flush(&self) -> io::Result<()> {
        match self.tracker() {
            Some(tracker) => tracker.apply_staged().and_then(|()| tracker.sync_image())?,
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
        let staged = match self.tracker() {
            Some(tracker) => tracker.stage(write)?,
            None => self.image().apply_if_room(write).map(|()| Staged::Yes)?,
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

    /// Makes `write` on this thread if that needs no sync, and otherwise on a blocking thread.
    async fn write(self: &Arc<Self>, write: WriteOp) -> io::Result<()> {
        match self.try_write(&write) {
            Ok(Staged::Yes) => Ok(()),
            Err(error) if !is_out_of_space(&error) => Err(error),
            Ok(Staged::Full) | Err(_) => {
                self.run_blocking(move |volume| volume.write_blocking(&write))
                    .await
            }
        }
    }

    /// Reads the image, and lays the staged writes over the result. It passes no gate, so a guest's
    /// request must go through [`Volume::execute`].
    pub async fn read(self: &Arc<Self>, bytes: ByteRange) -> io::Result<Vec<u8>> {
        let overlaid = |mut buffer: Vec<u8>, writes: Vec<WriteOp>| {
            writes
                .iter()
                .for_each(|write| write.overlay(&mut buffer, bytes.start));
            buffer
        };
        if let Some(tracker) = self.tracker() {
            // This first try takes no range lock, so it never waits for a batch to be applied.
            // Unless a batch finishes meanwhile, any write that races with the read is still staged
            // afterwards, and replaces whatever was read of it.
            let applied = tracker.applied_sequence();
            let buffer = self.read_image(bytes.clone(), false).await?;
            if let (Some(still), staged) = tracker.staged_in(&bytes)
                && still == applied
            {
                return Ok(overlaid(buffer, staged));
            }
        }
        // The staged writes are looked up before the image is read, because a write that has left
        // the staging log by then is in the image.
        let staged = self
            .tracker()
            .map(|tracker| tracker.staged_in(&bytes).1)
            .unwrap_or_default();
        Ok(overlaid(
            self.read_image(bytes.clone(), true).await?,
            staged,
        ))
    }

    /// Reads from the page cache on this thread if possible, and otherwise on a blocking thread.
    async fn read_image(
        self: &Arc<Self>,
        bytes: ByteRange,
        takes_read_lock: bool,
    ) -> io::Result<Vec<u8>> {
        let offset = bytes.start;
        let mut buffer = vec![0; in_memory(bytes.end - offset)];
        let guarded = if takes_read_lock {
            bytes
        } else {
            offset..offset
        };
        if self.image().with_read_lock(guarded.clone(), |file| {
            file.read_cached(&mut buffer, offset)
        }) {
            return Ok(buffer);
        }
        let read = move |file: &dyn File| file.read_at(&mut buffer, offset).map(|()| buffer);
        self.run_blocking(move |volume| volume.image().with_read_lock(guarded, read))
            .await
    }

    /// Returns which parts of `bytes` are data and which are holes. It blocks.
    pub fn extents(&self, bytes: ByteRange) -> io::Result<Vec<Extent>> {
        self.apply_staged()?;
        extents(self.image().data_in(bytes.clone()), bytes)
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
        unblock(move || work(&volume)).await
    }
}
