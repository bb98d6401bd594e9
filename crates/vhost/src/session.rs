//! One hypervisor's connection.
//!
//! One thread handles the hypervisor's messages and the guest's requests. It lends rings to others while it is too busy.

use std::future::poll_fn;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::future::OptionFuture;
use tidewater_device::{BlockDevice, Request};
use tokio::time::{sleep, sleep_until};
use vhost::vhost_user::message::FrontendReq;
use vhost::vhost_user::{BackendReqHandler, Error as ProtocolError};

use crate::block::Outcome;
use crate::disk::{Disk, GuestState, WriteSessionId};
use crate::firmware::is_firmware;
use crate::growth::SizeNotifier;
use crate::inflight::SessionState;
use crate::loans::Loans;
use crate::message::{next_message, peek_descriptor, until_closed};
use crate::requests::{Requests, execute, mark_writes_lost};
use crate::setup::{Setup, watch};

/// How often a ring is looked at if its driver may not kick. It is a judgement.
pub(crate) const UNKICKED_INTERVAL: Duration = Duration::from_millis(20);

/// Serves one hypervisor until it disconnects, and then waits for its running requests to end. Those that
/// have not reached the disk are cancelled.
///
/// The future must be polled to its end. It fails if the socket fails, if the hypervisor sends a
/// message that cannot be handled, or if its memory faults.
pub async fn serve(socket: UnixStream, disk: &Arc<impl Disk>) -> io::Result<()> {
    socket.set_nonblocking(false)?;
    let setup = Arc::default();
    let mut session = Session {
        disk: &**disk,
        setup: &setup,
        requests: Requests::new(disk),
        loans: Loans::new(),
        guest_state: GuestState::Stopped,
        size_notifier: SizeNotifier::default(),
        is_making_device: true,
        has_started: false,
    };
    let ended = session.run(socket, Arc::clone(&setup)).await;
    session.recall_rings();
    session.set_guest_state(GuestState::Stopped);
    // The rings may belong to another server by now, so these requests are not completed. The
    // device still needs each of them to be polled to its end. They stay listed in the rings, so a
    // hypervisor that reconnects has them done again.
    if let Some((_, device)) = &session.requests.device {
        device.hang_up();
    }
    while session.requests.running.next().await.is_some() {}
    ended
}

/// The state of one connection, which [`Session::run`] drives.
struct Session<'a, D: Disk> {
    disk: &'a D,
    /// The state that the hypervisor's messages build. Only this thread uses it. It is in a mutex
    /// because the `vhost` crate's message handler requires that.
    setup: &'a Mutex<Setup>,
    requests: Requests<D>,
    loans: Loans<D>,
    /// The state that the disk was last told of.
    guest_state: GuestState,
    size_notifier: SizeNotifier,
    /// Whether no ring has started since the hypervisor took the connection, so that it has been told of no change.
    is_making_device: bool,
    /// Whether any ring has started on this connection.
    has_started: bool,
}

impl<'a, D: Disk> Session<'a, D> {
    /// Handles messages, finished requests and kicks until the hypervisor disconnects.
    async fn run(&mut self, socket: UnixStream, setup: Arc<Mutex<Setup>>) -> io::Result<()> {
        let watched = watch(socket.try_clone()?.into())?;
        let mut handler = BackendReqHandler::from_stream(socket, setup);
        let size_bytes = self.disk.size_bytes();
        self.setup().size_bytes = size_bytes;
        let mut grown = pin!(self.disk.grown_beyond(size_bytes));
        let mut told_size_bytes = None;
        loop {
            tokio::task::coop::consume_budget().await;
            self.note_resumption().await;
            let needs_write_session = self.needs_write_session();
            let has_arrived = needs_write_session && self.setup().has_arrived();
            let is_polling = self.requests.poll_for_a_slice(&mut self.setup());
            let stays_awake = is_polling || self.setup().resume_kicks();
            self.check_memory()?;
            let setup = self.setup;
            self.set_guest_state(lock(setup).guest_state());
            self.size_notifier
                .notify_if_due(self.guest_state, || lock(setup).has_past());
            let size_bytes = lock(setup).size_bytes;
            if self.size_notifier.is_known()
                && told_size_bytes.replace(size_bytes) != Some(size_bytes)
            {
                self.disk.note_told_size(size_bytes);
            }
            self.lend_busy_rings();
            let unmap_at = lock(setup).memory.unmap_at;
            let may_miss_kicks =
                !stays_awake && lock(setup).rings.iter().any(|it| it.may_miss_kicks());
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
                    self.recall_rings();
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
                    self.setup().is_busy = !self.requests.running.is_empty();
                    match message {
                        Some(FrontendReq::GET_CONFIG) => {
                            self.prepare_configuration();
                            if self.is_making_device {
                                tokio::select! {
                                    () = self.disk.note_new_device() => {}
                                    () = until_closed(watched.get_ref()) => return Ok(()),
                                }
                            }
                        }
                        Some(FrontendReq::SET_OWNER) => self.is_making_device = true,
                        Some(FrontendReq::SET_VRING_KICK) => self.note_start(),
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
                    self.recall_rings();
                    self.grow(size_bytes);
                    grown.set(self.disk.grown_beyond(size_bytes));
                }
                Some(ended) = self.requests.running.next() => {
                    self.requests.complete_finished(&mut self.setup(), ended);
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
                Some(()) = OptionFuture::from(self.loans.due_at.map(sleep_until)) => self.recall_rings(),
                () = kicked, if !needs_write_session => {}
                () = async { sleep(UNKICKED_INTERVAL).await }, if may_miss_kicks => {}
            }
        }
    }

    /// Chooses the size for a read of the configuration.
    fn prepare_configuration(&mut self) {
        let is_early = !self.has_started && self.size_notifier.can_notify();
        let old_size_bytes = self.disk.arriving_size_bytes().filter(|_| is_early);
        self.setup().old_size_bytes = old_size_bytes;
        if old_size_bytes.is_none() {
            self.size_notifier.note_configuration_read(self.guest_state);
        }
    }

    fn lend_busy_rings(&mut self) {
        if let Some(busy) = self.requests.load.busy_rings(Instant::now()) {
            let setup = &mut *self.setup();
            let opened_for = self
                .requests
                .device
                .as_ref()
                .map(|(id, _)| SessionState::Bound(*id));
            let is_running = |ring: &usize| setup.rings[*ring].is_started();
            if opened_for == Some(setup.session_state()) && busy.iter().all(is_running) {
                self.loans.spread(&busy, setup, &mut self.requests);
            }
        }
    }

    fn recall_rings(&mut self) {
        self.loans.recall(&mut self.setup(), &mut self.requests);
    }

    /// Binds the guest to a write session, unless it has brought memory that must not use the disk.
    fn bind(&mut self, write_session: WriteSessionId) {
        let setup = &mut *self.setup();
        let refusal = if setup.has_arrived() && !self.disk.expects_arrival() {
            Some(
                "its memory was saved or migrated, but the disk was attached for a boot. See \
                 --successor and --resume in `tidewater disk attach --help`",
            )
        } else if !self.disk.may_begin(write_session) {
            Some(
                "it has reset its device, but no firmware has run, so it may still rely on lost writes",
            )
        } else {
            None
        };
        if let (Some(why), Some(inflight)) = (refusal, &setup.inflight) {
            inflight.mark_writes_lost(why);
        }
        setup.check_inherited(SessionState::Bound(write_session), self.disk);
        if let Some(inflight) = &setup.inflight {
            inflight.bind(write_session);
        }
    }

    /// Call this as a ring starts.
    fn note_start(&mut self) {
        (self.is_making_device, self.has_started) = (false, true);
        let setup = self.setup();
        if setup.session_state() == SessionState::New && is_firmware(setup.features) {
            self.disk.note_boot();
        }
    }

    /// Lets the guest use a disk that has grown. The device grows before the hypervisor can hear of it.
    fn grow(&mut self, size_bytes: u64) {
        if let Some((_, device)) = &self.requests.device {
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
            // Only an open device follows its disk, and a guest that has reconnected may stay idle.
            if let GuestState::Running(Some(id)) = state {
                self.requests.device(SessionState::Bound(id));
            }
        }
    }

    /// Tells the disk of a guest that has begun to run, before that can write. A copy of its memory is outdated from then on.
    async fn note_resumption(&mut self) {
        if !matches!(self.guest_state, GuestState::Running(Some(_))) {
            let state = self.setup().guest_state();
            if let GuestState::Running(Some(_)) = state {
                self.set_guest_state(state);
                self.disk.outdate_stop().await;
            }
        }
    }

    /// Whether the guest must be bound to a write session now. One that has just booted relies on
    /// nothing until its first request. One that has migrated relies on the disk from the start, and so may one that
    /// has slept. Its rings are checked together, and a hypervisor has started them all before it enables one.
    fn needs_write_session(&self) -> bool {
        let setup = &*self.setup();
        let relies = || {
            (setup.rings.iter()).any(|ring| ring.is_started() && ring.is_enabled)
                && (setup.has_arrived() || self.disk.has_reliance())
        };
        setup.session_state() == SessionState::New && (setup.has_requests() || relies())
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
        if self.needs_write_session() && self.disk.has_reliance() {
            tokio::select! {
                write_session = self.disk.current_write_session(false) => self.bind(write_session),
                () = &mut closed => return None,
            }
        }
        loop {
            let ended = tokio::select! {
                biased;
                () = &mut closed => return None,
                ended = self.requests.running.next() => ended,
            };
            if let Some(ended) = ended {
                self.requests.complete_finished(&mut self.setup(), ended);
                // A guest can list thousands of large requests that fail at once, and others share the thread.
                tokio::task::yield_now().await;
                continue;
            }
            let setup = &mut *self.setup();
            let mut rings = setup.rings.iter_mut().enumerate();
            match rings.find_map(|(index, ring)| Some((index, ring.take_again()?))) {
                Some((ring, head)) => self.requests.start(setup, ring, head),
                None => break,
            }
        }
        let session_state = self.setup().session_state();
        let Some(device) = self.requests.device(session_state) else {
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
        let is_durable = match flushed {
            Ok(outcome) => matches!(outcome, Outcome::Done(_)),
            Err(_) if self.disk.has_lost_nothing(&device) => true,
            Err(lost) => {
                mark_writes_lost(&self.setup(), &lost);
                false
            }
        };
        let started = (self.setup().rings.iter())
            .filter(|it| it.is_started())
            .count();
        if is_durable && started <= 1 {
            let position = self.setup().position();
            self.disk.note_stop(position).await;
        }
        Some(is_durable)
    }
}

fn lock(setup: &Mutex<Setup>) -> MutexGuard<'_, Setup> {
    setup.lock().expect("only this thread locks it")
}
