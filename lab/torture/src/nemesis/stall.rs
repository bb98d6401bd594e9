//! Stops one thread of a process, at random or at a step of a handoff.

use std::{
    collections::BTreeMap,
    io,
    path::Path,
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use fastrand::Rng;
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    fs::inotify::{self, CreateFlags, WatchFlags},
};
use tidewater_rig::{DeviceFault, Node, Operation, Role, Thread};

use super::{Aftermath, Nemesis};
use crate::{
    history::{FaultKind, SECOND},
    stage::{Aim, sleep_ms},
};

/// Added to each flush while stalls are aimed at handoffs. In memory a step's sync takes less
/// time than it takes to see that the step has begun and to stop a thread.
const FLUSH_DELAY: Duration = Duration::from_millis(10);

/// A released handoff reaches its first step well within this time, unless something holds it up.
const STEP_TIMEOUT: Duration = Duration::from_millis(1200);

impl<'a> Nemesis<'a> {
    /// For some seconds, stops a thread of one of the two hosts in every handoff on offer.
    pub(super) fn stall_handoffs(&self, random: &mut Rng) -> Result<Aftermath> {
        let until = self.stage.now() + random.u64(6 * SECOND..12 * SECOND);
        let agents = || self.cluster.with_role(Role::Agent);
        let slow_flushes = DeviceFault::Slow(Operation::Flush, FLUSH_DELAY);
        agents().try_for_each(|agent| agent.break_device(slow_flushes.clone()))?;
        thread::scope(|scope| {
            let mut stalls = Vec::new();
            while self.stage.now() < until {
                let aim = self.stage.await_aim(Duration::from_millis(200));
                if let Some(Aim::Handoff { disk, from, to }) = aim {
                    let mut random = random.fork();
                    let [from, to] = [from, to].map(|host| self.cluster.node(&host));
                    stalls.push(scope.spawn(move || {
                        match self.choose_point(from, to, &mut random) {
                            Some((node, point)) => self.stall_at_point(node, point, &mut random),
                            // The source has more steps, and more of its threads take part.
                            None if random.u8(..3) > 0 => {
                                self.stall_handoff(from, "send", &disk, &mut random)
                            }
                            None => self.stall_handoff(to, "receive", &disk, &mut random),
                        }
                    }));
                }
            }
            stalls.into_iter().try_for_each(|stall| stall.join().expect("faults don't panic"))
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
        let points = self.crash_points.iter().filter_map(|point| match point.split('-').next() {
            Some("source" | "stream") => Some((from, point.as_str())),
            Some("destination" | "owner") => Some((to, point.as_str())),
            _ => None,
        });
        random.choice(points.collect::<Vec<_>>()).filter(|_| random.u8(..3) == 0)
    }

    /// Has the agent itself put to sleep the next thread that reaches `point`.
    fn stall_at_point(&self, node: &'a Node, point: &str, random: &mut Rng) -> Result<()> {
        // An agent takes one such request at a time.
        if !self.victims.lock().insert(node.name()) {
            return Ok(());
        }
        let start = self.stage.now();
        let hold = Duration::from_millis(choose_hold_ms(random));
        node.stall_at(point, hold)?;
        thread::sleep(STEP_TIMEOUT);
        let has_begun = !node.cancel_stall(point)?;
        self.victims.lock().remove(node.name());
        if has_begun {
            thread::sleep(hold);
            self.record(FaultKind::ThreadStall, node, start, None, format!("at {point} aimed"));
        }
        Ok(())
    }

    /// Each host stores its copy's state at every step that must survive a crash, so those writes
    /// mark the steps. A random delay instead of them, or after them, reaches the steps between.
    /// `stream_job` is the name of the threads that run this host's end of a stream.
    fn stall_handoff(
        &self,
        node: &Node,
        stream_job: &str,
        disk: &str,
        random: &mut Rng,
    ) -> Result<()> {
        let threads = if random.bool() {
            newest_threads(node, stream_job)
        } else {
            Vec::from_iter(any_thread(node, random))
        };
        let view = self.stage.last_view(disk);
        let image = view.as_ref().and_then(|view| view.copy_on(node.name())).map(|copy| &copy.path);
        let writes = [0, 1, 1, 1, 2, 3][random.usize(..6)];
        if let Some(image) = image {
            await_writes(&image.with_file_name("state"), writes)?;
        }
        if writes == 0 || random.u8(..4) == 0 {
            let scale_ms = 4 << random.u32(..5);
            sleep_ms(random.u64(..scale_ms));
        }
        let note = format!(" aimed at the handoff of {disk}, after {writes} writes of its state");
        self.stall(node, &threads, choose_hold_ms(random), &note);
        Ok(())
    }

    fn stall(&self, node: &Node, threads: &[Thread], hold_ms: u64, note: &str) {
        let start = self.stage.now();
        // A thread may have ended, or be stopped already. If all are, there is no fault to record.
        let stopped: Vec<_> = threads.iter().filter_map(|thread| thread.stop().ok()).collect();
        if !stopped.is_empty() {
            sleep_ms(hold_ms);
            drop(stopped);
            self.record(FaultKind::ThreadStall, node, start, None, format!("{threads:?}{note}"));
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
        by_job.entry(thread.name.split(' ').next()).or_default().push(thread);
    }
    let of_one_job = random.choice(by_job.into_values())?;
    random.choice(of_one_job).cloned()
}

/// Nothing says which thread runs which stream. A move's stream is young, but other disks start
/// about two a second on each host, so this takes the newest three. Each serves one disk only.
fn newest_threads(node: &Node, name: &str) -> Vec<Thread> {
    let threads = node.threads().unwrap_or_default();
    threads.into_iter().rev().filter(|thread| thread.name == name).take(3).collect()
}

/// Returns once `file` has been written `count` times, or after `STEP_TIMEOUT`, or at once if
/// the file is gone.
fn await_writes(file: &Path, count: u32) -> Result<()> {
    let deadline = Instant::now() + STEP_TIMEOUT;
    let watcher = inotify::init(CreateFlags::CLOEXEC)?;
    match inotify::add_watch(&watcher, file, WatchFlags::MODIFY).map_err(io::Error::from) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        added => added?,
    };
    for _ in 0..count {
        let timeout = Timespec::try_from(deadline.saturating_duration_since(Instant::now()))?;
        let mut waited_for = [PollFd::new(&watcher, PollFlags::IN)];
        if rustix::io::retry_on_intr(|| poll(&mut waited_for, Some(&timeout)))? == 0 {
            break;
        }
        rustix::io::read(&watcher, &mut [0; 1024])?;
    }
    // Closing the watcher takes the kernel several milliseconds, in which the step would pass.
    thread::spawn(move || drop(watcher));
    Ok(())
}
