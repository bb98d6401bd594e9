//! A guest on vhost-user-blk: one thread that keeps a `Load`'s requests in flight through libblkio.

use std::{
    collections::HashMap,
    mem::MaybeUninit,
    path::Path,
    slice,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use blkio::{Blkio, Blkioq, Errno, MemoryRegion, ReqFlags};
use tidewater_device::SECTOR_BYTES;
use tidewater_rig::{TIMEOUT, percentile, wait_until};

use super::{
    Job, RANKS, Record, Speed,
    load::{Load, Step},
    read_back,
};
use crate::{
    content::Content,
    direct::in_parallel,
    ledger::{self, Kind, Ledger, Request},
    timeline::{Completion, Timeline},
    units::{BLOCK, index, now, sleep},
};

/// The longest that a guest waits before it looks whether it has been stopped.
const WAIT_SECONDS_MAX: f64 = 0.02;
const READ_BACK_DEPTH: usize = 16;

#[derive(Debug)]
pub(crate) struct Guest {
    /// `None` once it has been joined.
    thread: Option<JoinHandle<Result<Log>>>,
    is_stopped: Arc<AtomicBool>,
    trims_are_hints: bool,
}

/// What a guest did. Times are in seconds since `began`.
#[derive(Debug, Default)]
struct Log {
    /// Unix time.
    began: f64,
    /// When it was stopped or refused.
    seconds: f64,
    request_bytes: u64,
    /// In the order in which they were sent.
    entries: Vec<Entry>,
    flush_seconds: Vec<f64>,
    error: Option<String>,
}

/// One request. It is small, because millions are kept in the memory that the hosts are short of.
#[derive(Clone, Copy, Debug)]
struct Entry {
    offset: u64,
    sent: f64,
    /// NaN unless it succeeded.
    latency_seconds: f32,
    /// In sectors.
    length: u16,
    kind: Kind,
}

/// What a guest's writes hold.
#[derive(Clone, Copy, Debug)]
enum Payload {
    /// The random bytes that its buffers were filled with once, under the tags of [`read_back`].
    Tagged,
    /// New random bytes in each block, under the header that a `Ledger` checks.
    Stamped { compressible_percent: u8 },
}

#[derive(Clone, Copy, Debug)]
enum InFlight {
    Request { entry: usize },
    Flush { sent: f64 },
}

/// A connected queue, with a buffer for each request that may be in flight.
struct Driver {
    // The queue is declared first, so that it is dropped before its connection.
    queue: Blkioq,
    _connection: Arc<Blkio>,
    buffers: MemoryRegion,
    slots: Vec<Option<InFlight>>,
    completions: Vec<MaybeUninit<blkio::Completion>>,
    load: Load,
    payload: Payload,
    /// What each buffer was first filled with.
    template: Vec<u8>,
    random: fastrand::Rng,
    /// The number of the next write, which wraps as fio's does.
    writes: u16,
    start: Instant,
    log: Log,
}

impl Guest {
    pub(super) fn recorded(
        socket: &Path,
        trims_are_hints: bool,
        job: &Job,
        content: &Content,
    ) -> Result<Self> {
        let payload = Payload::Stamped {
            compressible_percent: content.compressible_percent,
        };
        ensure!(job.queues()? == 1, "a recorded guest has one queue");
        let mut driver = Driver::connect(socket, job, payload, content.seed + 1)?.remove(0);
        ensure!(
            driver.load.request_bytes.is_multiple_of(BLOCK),
            "only whole 4 KiB blocks can be checked"
        );
        let is_stopped = Arc::new(AtomicBool::new(false));
        let flag = Arc::clone(&is_stopped);
        let thread = thread::Builder::new().name("guest".into()).spawn(move || {
            driver
                .run(|_| flag.load(Ordering::Relaxed))
                .map(|()| driver.log)
        })?;
        Ok(Self {
            thread: Some(thread),
            is_stopped,
            trims_are_hints,
        })
    }

    pub(super) fn stop(&self) {
        self.is_stopped.store(true, Ordering::Relaxed);
    }

    pub(super) fn drain(&self) -> Result<()> {
        self.stop();
        wait_until("a guest to drain", TIMEOUT, || {
            Ok(self.thread.as_ref().is_none_or(JoinHandle::is_finished))
        })
    }

    pub(super) fn finish(mut self) -> Result<Record> {
        self.stop();
        let thread = self.thread.take().expect("a guest finishes once");
        let log = thread.join().map_err(|_| anyhow!("a guest panicked"))??;
        let request = |entry: &Entry| Request {
            kind: entry.kind,
            offset: entry.offset,
            length: entry.bytes(),
        };
        let changes = log.entries.iter().filter(|entry| entry.kind != Kind::Read);
        let binding = log
            .succeeded()
            .filter(|entry| entry.kind != Kind::Trim || !self.trims_are_hints);
        let ledger = Ledger::new(changes.map(request).collect(), binding.map(request))?;
        let completions = log.succeeded().map(|entry| Completion {
            at: log.began + entry.sent + f64::from(entry.latency_seconds),
            latency_seconds: entry.latency_seconds.into(),
            bytes: entry.bytes(),
            is_write: entry.kind == Kind::Write,
        });
        let timeline = Timeline::new(completions.collect(), log.seconds, 0.0)?;
        Ok(Record {
            error: log.error,
            timeline,
            ledger,
        })
    }
}

impl Drop for Guest {
    fn drop(&mut self) {
        self.stop();
    }
}

/// Runs `job` for `seconds`, with a thread for each queue. It then calls `at_end`, and reads every write back.
pub(super) fn measure(
    socket: &Path,
    job: &Job,
    seconds: u64,
    at_end: impl FnOnce() -> Result<()>,
) -> Result<Speed> {
    let mut drivers = Driver::connect(socket, job, Payload::Tagged, fastrand::u64(..))?;
    ensure!(
        drivers[0].load.is_uniform(),
        "only a recorded guest knows bssplit"
    );
    in_parallel(&mut drivers, |it| {
        it.run(|elapsed| elapsed >= seconds as f64)
    })?;
    if let Some(error) = drivers.iter().find_map(|it| it.log.error.as_ref()) {
        bail!("a guest got {error}");
    }
    at_end()?;
    in_parallel(&mut drivers, Driver::read_back)?;
    let logs = || drivers.iter().map(|it| &it.log);
    let latencies = || {
        logs()
            .flat_map(Log::succeeded)
            .map(|entry| f64::from(entry.latency_seconds))
    };
    let flushes = || logs().flat_map(|log| &log.flush_seconds).copied();
    let requests = latencies().count() as f64;
    Ok(Speed {
        requests,
        bytes: requests * drivers[0].log.request_bytes as f64,
        seconds: logs().map(|log| log.seconds).fold(0.0, f64::max),
        latency_seconds: RANKS.map(|rank| percentile(latencies(), rank).unwrap_or(f64::NAN)),
        flush_seconds: RANKS.map(|rank| percentile(flushes(), rank).unwrap_or(f64::NAN)),
    })
}

impl Entry {
    fn bytes(&self) -> u64 {
        u64::from(self.length) * SECTOR_BYTES
    }
}

impl Log {
    fn succeeded(&self) -> impl Iterator<Item = &Entry> {
        self.entries
            .iter()
            .filter(|entry| !entry.latency_seconds.is_nan())
    }
}

impl Driver {
    /// Returns a driver for each of the job's queues.
    fn connect(socket: &Path, job: &Job, payload: Payload, seed: u64) -> Result<Vec<Self>> {
        let refused = || format!("libblkio cannot use {}: try --nbd-for", socket.display());
        let mut connection = Blkio::new("virtio-blk-vhost-user")?;
        connection.set_str("path", &socket.to_string_lossy())?;
        connection.connect().with_context(refused)?;
        connection.set_i32("num-queues", job.queues()?.try_into()?)?;
        let size_bytes = connection.get_u64("capacity")?;
        let mut parts = Vec::new();
        for (number, queue) in (0..).zip(connection.start().with_context(refused)?.queues) {
            let load = Load::new(job, size_bytes, seed ^ number)?.on_queue(number);
            ensure!(
                load.request_bytes / SECTOR_BYTES <= u16::MAX.into(),
                "a request must be smaller than 32 MiB"
            );
            let buffer_count = load.depth.max(READ_BACK_DEPTH) as u64;
            let buffer_bytes = (buffer_count * load.request_bytes).next_multiple_of(BLOCK);
            let buffers = connection.alloc_mem_region(index(buffer_bytes))?;
            connection.map_mem_region(&buffers).with_context(refused)?;
            parts.push((
                queue,
                load,
                buffers,
                fastrand::Rng::with_seed(!seed ^ number),
            ));
        }
        let connection = Arc::new(connection);
        let drivers = parts.into_iter().map(|(queue, load, buffers, mut random)| {
            let mut template = vec![0; index(load.request_bytes)];
            random.fill(&mut template);
            // SAFETY: the region stays mapped as long as the connection, and no request uses it yet.
            let bytes = unsafe { slice::from_raw_parts_mut(buffers.addr as *mut u8, buffers.len) };
            (bytes.chunks_exact_mut(template.len())).for_each(|it| it.copy_from_slice(&template));
            Self {
                queue,
                _connection: Arc::clone(&connection),
                buffers,
                slots: vec![None; load.depth],
                completions: (0..load.depth).map(|_| MaybeUninit::uninit()).collect(),
                log: Log {
                    began: now(),
                    request_bytes: load.request_bytes,
                    ..Log::default()
                },
                start: Instant::now(),
                load,
                payload,
                template,
                random,
                writes: 0,
            }
        });
        Ok(drivers.collect())
    }

    fn read_back(&mut self) -> Result<()> {
        let mut last_writes = HashMap::new();
        for (number, entry) in self.log.entries.iter().enumerate() {
            match entry.kind {
                Kind::Read => None,
                Kind::Write => last_writes.insert(entry.offset, number),
                Kind::Trim => last_writes.remove(&entry.offset),
            };
        }
        read_back::check(
            &mut self.queue,
            &self.buffers,
            &mut self.template,
            last_writes,
        )
    }

    /// Sends requests until one fails, or `is_over` says so when it is given the elapsed seconds.
    /// It then flushes, so that the image holds all that was acknowledged.
    fn run(&mut self, is_over: impl Fn(f64) -> bool) -> Result<()> {
        let mut step = self.load.next_step();
        while self.log.error.is_none() && !is_over(self.elapsed()) {
            let mut wait_seconds = WAIT_SECONDS_MAX;
            while let Some(slot) = self.slot_for(step) {
                if let Step::Request { due_seconds, .. } = step {
                    let early_seconds = due_seconds - self.elapsed();
                    if early_seconds > 0.0 {
                        wait_seconds = wait_seconds.min(early_seconds);
                        break;
                    }
                }
                self.send(slot, step);
                step = self.load.next_step();
            }
            self.complete(wait_seconds)?;
        }
        self.log.seconds = self.elapsed();
        self.drain()?;
        if self.log.error.is_none() {
            self.send(0, Step::Flush);
            self.drain()?;
            // The last flush is no part of the job.
            self.log.flush_seconds.pop();
        }
        Ok(())
    }

    fn elapsed(&self) -> f64 {
        self.start.elapsed().as_secs_f64()
    }

    /// Finds a free slot, unless the step overlaps a request that is in flight. A real guest never
    /// sends such a request, and nobody could say which of two writes should have won.
    fn slot_for(&self, step: Step) -> Option<usize> {
        let overlaps = |other: &InFlight| match (step, *other) {
            (Step::Request { request, .. }, InFlight::Request { entry }) => {
                self.log.entries[entry].offset == request.offset
            }
            _ => false,
        };
        let slot = self.slots.iter().position(Option::is_none)?;
        (!self.slots.iter().flatten().any(overlaps)).then_some(slot)
    }

    fn send(&mut self, slot: usize, step: Step) {
        let flags = ReqFlags::empty();
        let Step::Request {
            request:
                Request {
                    kind,
                    offset,
                    length,
                },
            ..
        } = step
        else {
            self.slots[slot] = Some(InFlight::Flush {
                sent: self.elapsed(),
            });
            return self.queue.flush(slot, flags);
        };
        let start = (self.buffers.addr + slot * index(self.load.request_bytes)) as *mut u8;
        match kind {
            Kind::Read => self.queue.read(offset, start, index(length), slot, flags),
            Kind::Trim => self.queue.discard(offset, length, slot, flags),
            Kind::Write => {
                // SAFETY: these bytes of the mapped region belong to this slot, which is free, so
                // neither the server nor anything here is using them.
                self.fill(
                    unsafe { slice::from_raw_parts_mut(start, index(length)) },
                    offset,
                );
                self.queue.write(offset, start, index(length), slot, flags);
            }
        }
        self.slots[slot] = Some(InFlight::Request {
            entry: self.log.entries.len(),
        });
        let sent = self.elapsed();
        self.log.entries.push(Entry {
            offset,
            sent,
            latency_seconds: f32::NAN,
            length: u16::try_from(length / SECTOR_BYTES)
                .expect("the largest size has been checked"),
            kind,
        });
    }

    fn fill(&mut self, buffer: &mut [u8], offset: u64) {
        let Payload::Stamped {
            compressible_percent,
        } = self.payload
        else {
            return read_back::tag(buffer, self.log.entries.len());
        };
        let noise_bytes = index(BLOCK) * usize::from(100 - compressible_percent.min(100)) / 100;
        for (at, block) in (offset..)
            .step_by(index(BLOCK))
            .zip(buffer.chunks_mut(index(BLOCK)))
        {
            let (noise, zeroes) = block.split_at_mut(noise_bytes);
            self.random.fill(noise);
            zeroes.fill(0);
            ledger::stamp(block, at, self.writes);
        }
        self.writes = self.writes.wrapping_add(1);
    }

    fn is_idle(&self) -> bool {
        self.slots.iter().all(Option::is_none)
    }

    /// Submits what was queued, and waits at most `seconds` for the first answers.
    fn complete(&mut self, seconds: f64) -> Result<()> {
        if self.is_idle() {
            sleep(seconds);
            return Ok(());
        }
        let mut timeout = Duration::from_secs_f64(seconds);
        let count = match self
            .queue
            .do_io(&mut self.completions, 1, Some(&mut timeout), None)
        {
            Err(error) if [Errno::TIME, Errno::INTR].contains(&error.errno()) => 0,
            count => count?,
        };
        let answered = self.elapsed();
        for completion in &self.completions[..count] {
            // SAFETY: `do_io` has filled in as many completions as it returned.
            let completion = unsafe { completion.assume_init_ref() };
            let in_flight = self.slots[completion.user_data].take();
            match in_flight.context("the server answered a request twice")? {
                _ if completion.ret != 0 => {
                    self.log.error = Some(format!("error {}", -completion.ret));
                }
                InFlight::Flush { sent } => self.log.flush_seconds.push(answered - sent),
                InFlight::Request { entry } => {
                    let entry = &mut self.log.entries[entry];
                    entry.latency_seconds =
                        Duration::from_secs_f64(answered - entry.sent).as_secs_f32();
                }
            }
        }
        Ok(())
    }

    /// Waits for the requests in flight. libblkio does not notice that its server has gone.
    fn drain(&mut self) -> Result<()> {
        let deadline = Instant::now() + TIMEOUT;
        while !self.is_idle() {
            if Instant::now() > deadline {
                self.log.error.get_or_insert_with(|| "no answer".into());
                break;
            }
            self.complete(WAIT_SECONDS_MAX)?;
        }
        Ok(())
    }
}
