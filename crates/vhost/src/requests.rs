//! Takes requests from the rings of one thread, runs them and completes them.
//!
//! Requests run concurrently as futures on that thread. A running request holds only copies
//! of data and guest addresses, so the hypervisor may remap the guest's memory at any time.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use tidewater_device::{BlockDevice, Error, Polling, Reply, Request};

use crate::block::{self, Command, Outcome};
use crate::disk::{Disk, WriteSessionId};
use crate::error::GuestError;
use crate::inflight::SessionState;
use crate::load::Load;
use crate::ring::Buffers;
use crate::setup::Setup;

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

/// The requests that one thread is running for one guest.
pub(crate) struct Requests<D: Disk> {
    pub disk: Arc<D>,
    /// The open device, and the write session that it was opened for.
    pub device: Option<(WriteSessionId, Arc<D::Device>)>,
    pub running: FuturesUnordered<Running>,
    /// The sum of `held_bytes` over the running requests.
    held_bytes: usize,
    /// The ring that was looked at last. Rings are served round-robin, so that none is starved.
    last_ring: usize,
    polling: Polling,
    pub load: Load,
    /// How many threads share the limits on running requests.
    threads: usize,
}

/// A request that has been taken and has not finished.
pub(crate) struct Running {
    job: Job,
    outcome: BoxFuture<'static, Result<Outcome, WritesLost>>,
}

impl Future for Running {
    type Output = Finished;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Finished> {
        let outcome = ready!(self.outcome.poll_unpin(context));
        Poll::Ready((std::mem::take(&mut self.job), outcome))
    }
}

/// A request that has finished, and its result.
pub(crate) type Finished = (Job, Result<Outcome, WritesLost>);

/// What is needed to complete a request once it has finished.
#[derive(Default)]
pub(crate) struct Job {
    ring: usize,
    head: u16,
    writable: Buffers,
    /// The memory that the request uses for its data and its list of buffers.
    held_bytes: usize,
}

/// The device reported that the guest's write session has ended, or that the guest is fenced. The
/// text is the reason, for the log.
pub(crate) struct WritesLost(String);

impl<D: Disk> Requests<D> {
    pub(crate) fn new(disk: &Arc<D>) -> Self {
        Self {
            disk: Arc::clone(disk),
            device: None,
            running: FuturesUnordered::new(),
            held_bytes: 0,
            last_ring: 0,
            polling: Polling::default(),
            load: Load::new(Instant::now()),
            threads: 1,
        }
    }

    /// Splits off the requests of `rings`, for one of `threads` in all. The device must be open, so that they share it.
    pub(crate) fn share(&mut self, rings: &[usize], threads: usize) -> Self {
        let mut other = Self {
            device: self.device.clone(),
            threads,
            ..Self::new(&self.disk)
        };
        let all = std::mem::take(&mut self.running).into_iter();
        (other.running, self.running) = all.partition(|it| rings.contains(&it.job.ring));
        other.held_bytes = other.running.iter().map(|it| it.job.held_bytes).sum();
        self.held_bytes -= other.held_bytes;
        self.threads = threads;
        other
    }

    /// Reverses [`Self::share`].
    pub(crate) fn take_over(&mut self, other: Self) {
        self.threads = 1;
        self.held_bytes += other.held_bytes;
        self.running.extend(other.running);
    }

    /// Takes, runs and completes requests without the runtime's help, for up to [`POLL_SLICE`] or one
    /// batch. Returns whether the thread should look again without waiting for a kick.
    pub(crate) fn poll_for_a_slice(&mut self, setup: &mut Setup) -> bool {
        let mut now = Instant::now();
        let end = now + POLL_SLICE;
        loop {
            let mut has_worked = self.take_requests(setup);
            if !has_worked && !self.polling.should_poll(now, !self.running.is_empty()) {
                return false;
            }
            // The first look starts the new requests, which gives the drive something to do.
            let ended = self.next_finished().or_else(|| {
                self.polling.allow_for_round_trips(self.disk.poll_drive());
                self.next_finished()
            });
            if let Some(ended) = ended {
                self.complete_finished(setup, ended);
                has_worked = true;
            }
            let began = std::mem::replace(&mut now, Instant::now());
            if has_worked {
                self.load.count_work(now - began);
            }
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
    fn take_requests(&mut self, setup: &mut Setup) -> bool {
        if setup.session_state() == SessionState::New {
            return false;
        }
        setup.check_inherited(setup.session_state(), &*self.disk);
        let mark = setup.mark_rings();
        let running_before = self.running.len();
        let running_max = (RUNNING_MAX / self.threads).min(running_before + BATCH_REQUESTS);
        let held_bytes_max = (HELD_BYTES_MAX / self.threads).min(self.held_bytes + BATCH_BYTES);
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
                    self.load.count_request(self.last_ring);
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
    pub(crate) fn start(&mut self, setup: &Setup, ring: usize, head: u16) {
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
                let outcome = async move { execute(&*device, request).await }.boxed();
                return self.running.push(Running { job, outcome });
            }
            (Ok(Command::ZeroInPlace(request)), Some(device)) => {
                let outcome = async move { zero_in_place(&*device, request).await }.boxed();
                return self.running.push(Running { job, outcome });
            }
            (Ok(Command::Disk(_) | Command::ZeroInPlace(_)), None) => {
                Err(WritesLost("it has no write session".to_owned()))
            }
            (Ok(Command::Identify), _) => Ok(Outcome::Done(block::serial(&self.disk.serial()))),
            (Ok(Command::Unsupported), _) => Ok(Outcome::Unsupported),
            (Err(_), _) => Ok(Outcome::Failed),
        };
        let outcome = std::future::ready(outcome).boxed();
        self.running.push(Running { job, outcome });
    }

    /// Returns the device for the guest's write session, and opens it if necessary. Returns `None`
    /// if the guest is not bound to a session, or has lost writes.
    pub(crate) fn device(&mut self, session_state: SessionState) -> Option<Arc<D::Device>> {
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
    pub(crate) fn complete_finished(&mut self, setup: &mut Setup, first: Finished) {
        self.polling.found_work(Instant::now);
        // Every boot starts at zero, where sound memory can stand again once an index has wrapped.
        if std::mem::take(&mut setup.is_at_start) && setup.position() != 0 {
            self.disk.note_passing(setup.position());
        }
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
}

/// Runs a request on the device. Most errors fail only that request.
pub(crate) async fn execute(
    device: &impl BlockDevice,
    request: Request,
) -> Result<Outcome, WritesLost> {
    if let Err(error) = request.check(device) {
        tracing::debug!(%error, "a guest's request is invalid");
        return Ok(Outcome::Failed);
    }
    outcome_of(device.execute(request).await)
}

/// Like [`execute`], for zeroes that neither free space nor take any.
async fn zero_in_place(device: &impl BlockDevice, request: Request) -> Result<Outcome, WritesLost> {
    match request {
        Request::Zero {
            offset,
            length,
            fua,
        } if request.check(device).is_ok() => {
            let bytes = offset..offset + length;
            outcome_of(tidewater_device::zero_in_place(device, bytes, fua, false).await)
        }
        other => execute(device, other).await,
    }
}

fn outcome_of(result: Result<Reply, Error>) -> Result<Outcome, WritesLost> {
    match result {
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
pub(crate) fn mark_writes_lost(setup: &Setup, lost: &WritesLost) -> Outcome {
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
