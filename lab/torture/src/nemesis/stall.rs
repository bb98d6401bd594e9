//! Stops one thread of a process, at random or at a step of a handoff.

use std::{
    collections::BTreeMap,
    os::fd::OwnedFd,
    path::Path,
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use fastrand::Rng;
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    fs::inotify::{self, CreateFlags, WatchFlags},
    io::{Errno, retry_on_intr},
};
use tidewater_rig::{DeviceFault, Node, Operation, Role, StoppedThread, Thread};

use super::Nemesis;
use crate::{
    harness::{Aftermath, Aim, sleep_ms},
    history::{Export, FaultKind, SECOND},
    session::{self, Session},
};

/// Added to each flush while stalls are aimed at handoffs. In memory a step's sync takes less
/// time than it takes to see that the step has begun and to stop a thread.
const FLUSH_DELAY: Duration = Duration::from_millis(6);

/// A released handoff is over well within this time, unless something holds it up.
const HANDOFF_TIMEOUT: Duration = Duration::from_millis(1500);

/// A read that waits this long is taken to be paused. Others take about a millisecond.
const PROBE_TIMEOUT: Duration = Duration::from_millis(100);

impl<'a> Nemesis<'a> {
    /// For some seconds, stops a thread of one of the two hosts in every handoff on offer.
    pub(super) fn stall_handoffs(&self, random: &mut Rng) -> Result<Aftermath> {
        let until = self.harness.now() + random.u64(6 * SECOND..12 * SECOND);
        let agents = || self.cluster.with_role(Role::Agent);
        let slow_flushes = DeviceFault::Slow(Operation::Flush, FLUSH_DELAY);
        agents().try_for_each(|agent| agent.break_device(slow_flushes.clone()))?;
        thread::scope(|scope| {
            let mut stalls = Vec::new();
            while self.harness.now() < until {
                let aim = self.harness.await_aim(Duration::from_millis(200));
                if let Some(Aim::Handoff { disk, from, to }) = aim {
                    let mut random = random.fork();
                    let [from, to] = [from, to].map(|host| self.cluster.node(&host));
                    stalls.push(scope.spawn(move || {
                        match self.choose_point(from, to, &mut random) {
                            Some((node, point)) => self.stall_at_point(node, point, &mut random),
                            // The source has more steps, and more of its threads take part.
                            None if random.u8(..3) > 0 => {
                                self.stall_handoff(from, from, &disk, &mut random)
                            }
                            None => self.stall_handoff(from, to, &disk, &mut random),
                        }
                    }));
                }
            }
            stalls
                .into_iter()
                .try_for_each(|stall| stall.join().expect("faults don't panic"))
        })?;
        agents().try_for_each(|agent| agent.repair_device().map(drop))?;
        Ok(self.aftermath(None))
    }

    pub(super) fn stall_any_thread(&self, node: &Node, hold_ms: u64, note: &str, random: &mut Rng) {
        self.stall(node, any_thread(node, random).as_slice(), hold_ms, note);
    }

    /// If the run was given crash points, one stall in three is at one that is part of a handoff.
    fn choose_point(
        &self,
        from: &'a Node,
        to: &'a Node,
        random: &mut Rng,
    ) -> Option<(&'a Node, &'a str)> {
        let points = self
            .crash_points
            .iter()
            .filter_map(|point| match point.split('-').next() {
                Some("source" | "stream") => Some((from, point.as_str())),
                Some("destination" | "owner") => Some((to, point.as_str())),
                _ => None,
            });
        random
            .choice(points.collect::<Vec<_>>())
            .filter(|_| random.u8(..3) == 0)
    }

    /// Has the agent itself put to sleep the next thread that reaches `point`.
    fn stall_at_point(&self, node: &'a Node, point: &str, random: &mut Rng) -> Result<()> {
        // An agent takes one such request at a time.
        if !self.victims.lock().insert(node.name()) {
            return Ok(());
        }
        let start = self.harness.now();
        let hold = Duration::from_millis(choose_hold_ms(random));
        node.stall_at(point, hold)?;
        thread::sleep(HANDOFF_TIMEOUT);
        let has_begun = !node.cancel_stall(point)?;
        self.victims.lock().remove(node.name());
        if has_begun {
            thread::sleep(hold);
            self.record(
                FaultKind::ThreadStall,
                node,
                start,
                None,
                format!("at {point} aimed"),
            );
        }
        Ok(())
    }

    /// Each host stores its copy's state at every step that must survive a crash, so those writes
    /// mark the steps. A random delay reaches the steps between them.
    fn stall_handoff(
        &self,
        source: &Node,
        node: &Node,
        disk: &str,
        random: &mut Rng,
    ) -> Result<()> {
        let threads = match random.bool() {
            true if node.name() == source.name() => newest_threads(node, "send"),
            true => newest_threads(node, "receive"),
            false => Vec::from_iter(any_thread(node, random)),
        };
        let view = self.harness.last_view(disk);
        let Some(copy) = view.as_ref().and_then(|view| view.copy_on(node.name())) else {
            return Ok(());
        };
        let Some(steps) = Steps::watch(&copy.path.with_file_name("state"))? else {
            return Ok(());
        };
        let hold_ms = choose_hold_ms(random);
        if random.u8(..3) == 0 {
            let count = random.u32(..8);
            for _ in 0..count {
                steps.await_next()?;
            }
            let scale_ms = 1 << random.u32(..7);
            sleep_ms(random.u64(..scale_ms));
            self.stall(
                node,
                &threads,
                hold_ms,
                &format!(" aimed at step {count} of {disk}'s handoff"),
            );
            return Ok(());
        }
        // The steps that decide are those during the guests' pause, and any number of checkpoints
        // may come before them. So the threads are stopped at each step, and let go again unless
        // the guests turn out to be paused.
        let start = self.harness.now();
        while steps.await_next()? {
            let stopped = stop_all(&threads);
            if !stopped.is_empty() && self.is_paused(source, disk) {
                sleep_ms(hold_ms);
                drop(stopped);
                let detail = format!("{threads:?} aimed at the pause of {disk}'s handoff");
                self.record(FaultKind::ThreadStall, node, start, None, detail);
                break;
            }
        }
        Ok(())
    }

    /// Whether a read of the source's own copy is kept waiting, rather than served or refused.
    fn is_paused(&self, source: &Node, disk: &str) -> bool {
        let subjects = self.harness.subjects();
        let Some(subject) = subjects.iter().find(|subject| subject.name == disk) else {
            return false;
        };
        // The step that was seen to begin must have had time to finish.
        thread::sleep(PROBE_TIMEOUT / 2);
        Session::open(
            self.harness,
            subject,
            source.name(),
            Export::Copy,
            PROBE_TIMEOUT,
        )
        .is_ok_and(|mut session| {
            session.submit(vec![session::read(0..1)]).is_err() && session.is_broken()
        })
    }

    fn stall(&self, node: &Node, threads: &[Thread], hold_ms: u64, note: &str) {
        let start = self.harness.now();
        let stopped = stop_all(threads);
        if !stopped.is_empty() {
            sleep_ms(hold_ms);
            drop(stopped);
            self.record(
                FaultKind::ThreadStall,
                node,
                start,
                None,
                format!("{threads:?}{note}"),
            );
        }
    }
}

/// Most stalls outlast the source's wait for the destination's answer, which is about 2 s.
fn choose_hold_ms(random: &mut Rng) -> u64 {
    match random.u8(..16) {
        0..3 => random.u64(0..2000),
        3..15 => random.u64(2000..4500),
        _ => random.u64(4500..10_000),
    }
}

/// Gives every job the same chance, however many threads do it. A thread's job is the first word
/// of its name. A process that has ended by itself has no threads, and is reported when revived.
fn any_thread(node: &Node, random: &mut Rng) -> Option<Thread> {
    let threads = node.threads().unwrap_or_default();
    let mut by_job: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for thread in &threads {
        by_job
            .entry(thread.name.split(' ').next())
            .or_default()
            .push(thread);
    }
    let of_one_job = random.choice(by_job.into_values())?;
    random.choice(of_one_job).cloned()
}

/// Nothing says which thread runs which stream. A move's stream is young, but other disks start
/// about two a second on each host, so this takes the newest three. Each serves one disk only.
fn newest_threads(node: &Node, name: &str) -> Vec<Thread> {
    let threads = node.threads().unwrap_or_default();
    threads
        .into_iter()
        .rev()
        .filter(|thread| thread.name == name)
        .take(3)
        .collect()
}

/// Leaves out the threads that have ended, or that are stopped already.
fn stop_all(threads: &[Thread]) -> Vec<StoppedThread> {
    threads
        .iter()
        .filter_map(|thread| thread.stop().ok())
        .collect()
}

/// The steps of one handoff on one host, seen as writes to a file.
struct Steps {
    watcher: OwnedFd,
    deadline: Instant,
}

impl Steps {
    /// `None` if the file is gone.
    fn watch(file: &Path) -> Result<Option<Self>> {
        let watcher = inotify::init(CreateFlags::CLOEXEC)?;
        match inotify::add_watch(&watcher, file, WatchFlags::MODIFY) {
            Ok(_) => Ok(Some(Self {
                watcher,
                deadline: Instant::now() + HANDOFF_TIMEOUT,
            })),
            Err(Errno::NOENT) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    /// Waits for a write that comes after this call. False once the handoff's time is up.
    fn await_next(&self) -> Result<bool> {
        self.take_writes(Duration::ZERO)?;
        match self.deadline.checked_duration_since(Instant::now()) {
            Some(left) => self.take_writes(left),
            None => Ok(false),
        }
    }

    /// Whether there were any within `timeout`.
    fn take_writes(&self, timeout: Duration) -> Result<bool> {
        let timeout = Timespec::try_from(timeout)?;
        let mut waited_for = [PollFd::new(&self.watcher, PollFlags::IN)];
        let is_ready = retry_on_intr(|| poll(&mut waited_for, Some(&timeout)))? > 0;
        if is_ready {
            rustix::io::read(&self.watcher, &mut [0; 1024])?;
        }
        Ok(is_ready)
    }
}
