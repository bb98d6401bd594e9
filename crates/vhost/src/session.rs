//! One hypervisor's connection.
//!
//! A single thread handles the hypervisor's messages, takes the guest's requests and completes
//! them. Requests run concurrently as futures on that thread. A running request holds only copies
//! of data and guest addresses, so the hypervisor may remap the guest's memory at any time.

use std::future::poll_fn;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::future::{BoxFuture, OptionFuture};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use tidewater_device::{BlockDevice, Error, Polling, Reply, Request};
use tokio::time::sleep_until;
use vhost::vhost_user::message::FrontendReq;
use vhost::vhost_user::{BackendReqHandler, Error as ProtocolError};

use crate::block::{self, Command, Outcome};
use crate::disk::{Disk, GuestState, WriteSessionId};
use crate::error::GuestError;
use crate::growth::SizeNotifier;
use crate::inflight::SessionState;
use crate::message::{next_message, peek_descriptor, until_closed};
use crate::ring::Buffers;
use crate::setup::{Setup, watch};

/// No request is taken while this many are running. With [`HELD_BYTES_MAX`], this bounds the memory
/// that a guest can make the server use. Both values are judgements, and were not measured.
const RUNNING_MAX: usize = 1024;
/// No request is taken while the running ones hold this many bytes.
const HELD_BYTES_MAX: usize = 16 << 20;
/// The guest is interrupted after this many completions, even if more are ready, which limits how
/// long a finished request waits. The NBD server uses the same number; it was not measured here.
const COMPLETIONS_PER_INTERRUPT_MAX: usize = 16;
/// The device is given the requests that have been taken once there are this many, or once they hold
/// this many bytes, so that the drive works while more are copied (see `journal/serving.md`).
const BATCH_REQUESTS: usize = 16;
const BATCH_BYTES: usize = 128 << 10;
/// A polling thread returns to its runtime this often. A turn of the runtime takes about 3 µs, in
/// which nothing is noticed, and the thread's other connections wait for as long as this.
const POLL_SLICE: Duration = Duration::from_micros(15);

/// Serves one hypervisor until it disconnects, and then waits for its running requests to end. Those that
/// have not reached the disk are cancelled.
///
/// The future must be polled to its end. It fails if the socket fails, if the hypervisor sends a
/// message that cannot be handled, or if its memory faults.
pub async fn serve(socket: UnixStream, disk: &impl Disk) -> io::Result<()> {
    socket.set_nonblocking(false)?;
    let setup = Arc::default();
    let mut session = Session {
        disk,
        device: None,
        setup: &setup,
        running: FuturesUnordered::new(),
        held_bytes: 0,
        last_ring: 0,
        polling: Polling::default(),
        guest_state: GuestState::Stopped,
        size_notifier: SizeNotifier::default(),
    };
    let ended = session.run(socket, Arc::clone(&setup)).await;
    session.set_guest_state(GuestState::Stopped);
    // The rings may belong to another server by now, so these requests are not completed. The
    // device still needs each of them to be polled to its end. They stay listed in the rings, so a
    // hypervisor that reconnects has them done again.
    session.hang_up();
    while session.running.next().await.is_some() {}
    ended
}

/// The state of one connection, which [`Session::run`] drives.
struct Session<'a, D: Disk> {
    disk: &'a D,
    /// The open device, and the write session that it was opened for.
    device: Option<(WriteSessionId, Arc<D::Device>)>,
    /// The state that the hypervisor's messages build. Only this thread uses it. It is in a mutex
    /// because the `vhost` crate's message handler requires that.
    setup: &'a Mutex<Setup>,
    running: FuturesUnordered<BoxFuture<'static, Finished>>,
    /// The sum of `held_bytes` over the running requests.
    held_bytes: usize,
    /// The ring that was looked at last. Rings are served round-robin, so that none is starved.
    last_ring: usize,
    polling: Polling,
    /// The state that the disk was last told of.
    guest_state: GuestState,
    size_notifier: SizeNotifier,
}

/// A request that has finished, and its result.
type Finished = (Job, Result<Outcome, WritesLost>);

/// What is needed to complete a request once it has finished.
struct Job {
    ring: usize,
    head: u16,
    writable: Buffers,
    /// The memory that the request uses for its data and its list of buffers.
    held_bytes: usize,
}

/// The device reported that the guest's write session has ended, or that the guest is fenced. The
/// text is the reason, for the log.
struct WritesLost(String);

impl<'a, D: Disk> Session<'a, D> {
    /// Handles messages, finished requests and kicks until the hypervisor disconnects.
    async fn run(&mut self, socket: UnixStream, setup: Arc<Mutex<Setup>>) -> io::Result<()> {
        let watched = watch(socket.try_clone()?.into())?;
        let mut handler = BackendReqHandler::from_stream(socket, setup);
        let size_bytes = self.disk.size_bytes();
        self.setup().size_bytes = size_bytes;
        let mut grown = pin!(self.disk.grown_beyond(size_bytes));
        loop {
            tokio::task::coop::consume_budget().await;
            let needs_write_session = self.needs_write_session();
            let has_arrived = needs_write_session && self.setup().has_arrived();
            let stays_awake = self.poll_for_a_slice() || self.setup().resume_kicks();
            self.check_memory()?;
            let setup = self.setup;
            self.set_guest_state(lock(setup).guest_state());
            self.size_notifier
                .notify_if_due(self.guest_state, || lock(setup).has_past());
            let unmap_at = lock(setup).memory.unmap_at;
            let kicked = async {
                if stays_awake {
                    // This lets the runtime run the device's tasks and poll its descriptors.
                    tokio::task::yield_now().await;
                } else {
                    poll_fn(|context| lock(setup).poll_kicks(context)).await;
                }
            };
            tokio::select! {
                biased;
                message = next_message(&watched) => {
                    let message = FrontendReq::try_from(message?).ok();
                    // The message handlers cannot wait, so the rings are quiesced here, before the
                    // handler sees the message that stops one.
                    let is_stopping = message == Some(FrontendReq::GET_VRING_BASE);
                    let mut is_quiesced = false;
                    if is_stopping {
                        let Some(is_durable) = self.quiesce(watched.get_ref()).await else {
                            return Ok(());
                        };
                        is_quiesced = is_durable;
                    }
                    self.check_memory()?;
                    if is_stopping {
                        self.set_guest_state(GuestState::Stopped);
                    }
                    self.setup().is_quiesced = is_quiesced;
                    self.setup().is_busy = !self.running.is_empty();
                    match message {
                        Some(FrontendReq::GET_CONFIG) => {
                            self.size_notifier.note_configuration_read(self.guest_state);
                        }
                        Some(FrontendReq::SET_BACKEND_REQ_FD) => {
                            self.size_notifier.set_channel(peek_descriptor(watched.get_ref())?);
                        }
                        _ => {}
                    }
                    match handler.handle_request() {
                        Err(ProtocolError::Disconnected) => return Ok(()),
                        handled => handled.map_err(io::Error::other)?,
                    }
                }
                size_bytes = &mut grown => {
                    self.grow(size_bytes);
                    grown.set(self.disk.grown_beyond(size_bytes));
                }
                Some(ended) = self.running.next() => {
                    self.complete_finished(ended);
                    // A guest that always has requests must not keep the thread from other guests,
                    // or from noticing the hypervisor's messages.
                    if self.setup().has_requests() {
                        tokio::task::yield_now().await;
                    }
                }
                write_session = self.disk.current_write_session(has_arrived), if needs_write_session => {
                    self.bind(write_session);
                }
                Some(()) = OptionFuture::from(unmap_at.map(sleep_until)) => {
                    self.setup().memory.unmap_removed();
                }
                () = kicked, if !needs_write_session => {}
            }
        }
    }

    /// Binds the guest to a write session, unless it has brought memory that must not use the disk.
    fn bind(&mut self, write_session: WriteSessionId) {
        let setup = &mut *self.setup();
        let is_refused = setup.has_arrived() && !self.disk.expects_arrival();
        if let (true, Some(inflight)) = (is_refused, &setup.inflight) {
            inflight.mark_writes_lost(
                "its memory was saved or migrated, but the disk was attached for a boot. See \
                 --successor and --resume in `tidewater disk attach --help`",
            );
        }
        setup.check_inherited(SessionState::Bound(write_session), self.disk);
        if let Some(inflight) = &setup.inflight {
            inflight.bind(write_session);
        }
    }

    /// Lets the guest use a disk that has grown. The device grows before the hypervisor can hear of it.
    fn grow(&mut self, size_bytes: u64) {
        if let Some((_, device)) = &self.device {
            self.disk.grow(device, size_bytes);
        }
        self.setup().size_bytes = size_bytes;
        self.size_notifier.note_growth();
    }

    /// Fails once shared memory has faulted, after which no request can be taken or completed.
    fn check_memory(&self) -> io::Result<()> {
        self.setup().memory.faults.check().map_err(io::Error::other)
    }

    fn setup(&self) -> MutexGuard<'a, Setup> {
        lock(self.setup)
    }

    fn set_guest_state(&mut self, state: GuestState) {
        if std::mem::replace(&mut self.guest_state, state) != state {
            self.disk.guest_changed(state);
        }
    }

    /// Whether the guest must be bound to a write session now. One that has just booted relies on
    /// nothing until its first request. One that has migrated relies on the disk from the start. Its rings
    /// are checked together, and a hypervisor has started them all before it enables one.
    fn needs_write_session(&self) -> bool {
        let setup = &*self.setup();
        let has_arrived = || setup.has_arrived() && setup.rings.iter().any(|ring| ring.is_enabled);
        setup.session_state() == SessionState::New && (setup.has_requests() || has_arrived())
    }

    /// Takes, runs and completes requests without the runtime's help, for up to [`POLL_SLICE`] or one
    /// batch. Returns whether the thread should look again without waiting for a kick.
    fn poll_for_a_slice(&mut self) -> bool {
        let mut now = Instant::now();
        let end = now + POLL_SLICE;
        loop {
            if self.take_requests() {
                let state = self.setup().guest_state();
                self.set_guest_state(state);
            } else if !self.polling.should_poll(now, !self.running.is_empty()) {
                return false;
            }
            // The first look starts the new requests, which gives the drive something to do.
            let ended = self.next_finished().or_else(|| {
                self.disk.poll_drive();
                self.next_finished()
            });
            if let Some(ended) = ended {
                self.complete_finished(ended);
            }
            now = Instant::now();
            if now >= end {
                return true;
            }
        }
    }

    /// Returns a request that has finished. The caller must poll `running` again before it sleeps.
    fn next_finished(&mut self) -> Option<Finished> {
        self.running.next().now_or_never().flatten()
    }

    /// Takes and starts a batch of requests from each ring in turn. Returns whether there were any.
    fn take_requests(&mut self) -> bool {
        let setup = &mut *self.setup();
        if setup.session_state() == SessionState::New {
            return false;
        }
        setup.check_inherited(setup.session_state(), self.disk);
        let mark = setup.mark_rings();
        let running_before = self.running.len();
        let running_max = RUNNING_MAX.min(running_before + BATCH_REQUESTS);
        let held_bytes_max = HELD_BYTES_MAX.min(self.held_bytes + BATCH_BYTES);
        let mut empty_rings = 0;
        while empty_rings < setup.rings.len()
            && self.running.len() < running_max
            && self.held_bytes < held_bytes_max
        {
            self.last_ring = (self.last_ring + 1) % setup.rings.len();
            let ring = &mut setup.rings[self.last_ring];
            let memory = &setup.memory;
            empty_rings += 1;
            match ring.take(memory, mark) {
                Ok(Some(head)) => {
                    self.polling.found_work(Instant::now);
                    self.polling.count_request(Instant::now);
                    self.start(setup, self.last_ring, head);
                    empty_rings = 0;
                }
                Ok(None) => {}
                Err(error) => disable_broken_ring(setup, self.last_ring, &error),
            }
        }
        self.running.len() > running_before
    }

    /// Decodes one request and adds it to the running ones. A request that does not need the
    /// device, or that is malformed, is added as already finished.
    fn start(&mut self, setup: &Setup, ring: usize, head: u16) {
        setup.note_converted();
        let chain = setup.rings[ring]
            .chain(head, &setup.memory)
            .inspect_err(|error| tracing::debug!(%error, "a guest's descriptors are malformed"))
            .unwrap_or_default();
        let command = block::command(&chain, &setup.memory, setup.features)
            .inspect_err(|error| tracing::debug!(%error, "a guest's request is malformed"));
        let held_bytes = size_of_val(&*chain.writable)
            + match &command {
                Ok(Command::Disk(Request::Write { data, .. })) => data.len(),
                Ok(Command::Disk(Request::Read { length, .. })) => *length as usize,
                _ => 0,
            };
        self.held_bytes += held_bytes;
        let job = Job {
            ring,
            head,
            writable: chain.writable,
            held_bytes,
        };
        let outcome = match (command, self.device(setup.session_state())) {
            (Ok(Command::Disk(request)), Some(device)) => {
                return self
                    .running
                    .push(async move { (job, execute(&*device, request).await) }.boxed());
            }
            (Ok(Command::Identify), _) => Outcome::Done(block::serial(&self.disk.serial())),
            (Ok(Command::Unsupported), _) => Outcome::Unsupported,
            (Ok(Command::Disk(_)), None) | (Err(_), _) => Outcome::Failed,
        };
        self.running
            .push(std::future::ready((job, Ok(outcome))).boxed());
    }

    /// Returns the device for the guest's write session, and opens it if necessary. Returns `None`
    /// if the guest is not bound to a session, or has lost writes.
    fn device(&mut self, session_state: SessionState) -> Option<Arc<D::Device>> {
        let SessionState::Bound(write_session) = session_state else {
            return None;
        };
        self.device
            .take_if(|(opened_with, _)| *opened_with != write_session);
        let (_, device) = self
            .device
            .get_or_insert_with(|| (write_session, self.disk.open(write_session).into()));
        Some(Arc::clone(device))
    }

    /// Completes `first` and other requests that have already finished, then interrupts the guest.
    fn complete_finished(&mut self, first: Finished) {
        let setup = &mut *self.setup();
        self.polling.found_work(Instant::now);
        let others = std::iter::from_fn(|| self.running.next().now_or_never().flatten());
        for (job, outcome) in std::iter::once(first)
            .chain(others)
            .take(COMPLETIONS_PER_INTERRUPT_MAX)
        {
            let outcome = outcome.unwrap_or_else(|lost| mark_writes_lost(setup, &lost));
            self.held_bytes -= job.held_bytes;
            let written_bytes = block::reply(&job.writable, &outcome, &setup.memory);
            let mark = setup.mark();
            let ring = &mut setup.rings[job.ring];
            if let Err(error) = ring.answer(job.head, written_bytes, &setup.memory, mark) {
                disable_broken_ring(setup, job.ring, &error);
            }
        }
        for ring in &mut setup.rings {
            ring.call_if_due(&setup.memory);
        }
    }

    /// Prepares the rings to be stopped, by completing every request that this server or an earlier
    /// one has taken, and then flushing. Returns true if all of the guest's writes are now durable,
    /// so that it no longer depends on its write session. Returns `None` if the hypervisor has gone.
    async fn quiesce(&mut self, socket: &OwnedFd) -> Option<bool> {
        // If a ring has come from another host and has not been checked yet, all are left
        // unchanged.
        if self.setup().has_inherited() {
            return Some(false);
        }
        let mut closed = pin!(until_closed(socket));
        loop {
            let ended = tokio::select! {
                biased;
                () = &mut closed => return None,
                ended = self.running.next() => ended,
            };
            if let Some(ended) = ended {
                self.complete_finished(ended);
                // A guest can list thousands of large requests that fail at once, and others share the thread.
                tokio::task::yield_now().await;
                continue;
            }
            let setup = &mut *self.setup();
            let mut rings = setup.rings.iter_mut().enumerate();
            match rings.find_map(|(index, ring)| Some((index, ring.take_again()?))) {
                Some((ring, head)) => self.start(setup, ring, head),
                None => break,
            }
        }
        let session_state = self.setup().session_state();
        let Some(device) = self.device(session_state) else {
            return Some(session_state == SessionState::New);
        };
        let mut flush = pin!(execute(&*device, Request::Flush));
        let flushed = tokio::select! {
            biased;
            flushed = &mut flush => flushed,
            () = closed => {
                device.hang_up();
                flush.await.ok();
                return None;
            }
        };
        let outcome = flushed.unwrap_or_else(|lost| mark_writes_lost(&self.setup(), &lost));
        Some(matches!(outcome, Outcome::Done(_)))
    }

    fn hang_up(&self) {
        if let Some((_, device)) = &self.device {
            device.hang_up();
        }
    }
}

fn lock(setup: &Mutex<Setup>) -> MutexGuard<'_, Setup> {
    setup.lock().expect("only this thread locks it")
}

/// Runs a request on the device. Most errors fail only that request.
async fn execute(device: &impl BlockDevice, request: Request) -> Result<Outcome, WritesLost> {
    if let Err(error) = request.check(device) {
        tracing::debug!(%error, "a guest's request is invalid");
        return Ok(Outcome::Failed);
    }
    match device.execute(request).await {
        Ok(Reply::Data(data)) => Ok(Outcome::Done(data)),
        Ok(Reply::Done | Reply::Extents(_)) => Ok(Outcome::Done(Bytes::new())),
        Err(Error::MustDisconnect(why)) => Err(WritesLost(why)),
        Err(fenced @ Error::Fenced) => Err(WritesLost(fenced.to_string())),
        Err(error) => {
            tracing::debug!(%error, "a guest's request failed");
            Ok(Outcome::Failed)
        }
    }
}

/// Records that the guest must get errors from now on, and returns the first of them.
fn mark_writes_lost(setup: &Setup, lost: &WritesLost) -> Outcome {
    let WritesLost(why) = lost;
    if let Some(inflight) = &setup.inflight {
        inflight.mark_writes_lost(why);
    }
    Outcome::Failed
}

/// Stops taking requests from a ring that the guest has corrupted, until it is enabled again.
fn disable_broken_ring(setup: &mut Setup, ring: usize, error: &GuestError) {
    if std::mem::take(&mut setup.rings[ring].is_enabled) && !matches!(error, GuestError::Fault(_)) {
        tracing::warn!(ring, %error, "a guest has broken its ring, which waits for a reset");
    }
}
