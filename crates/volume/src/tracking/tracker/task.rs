//! The task that starts each of a tracker's stages when the pipeline says that it is due.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use tidewater_ownership::Sequence;

use super::Tracker;
use super::pipeline::{Pipeline, Stage};
use crate::storage::{Worker, unblock};

/// A task that has had nothing to do for this long *parks*: it gives up its thread until the next write.
/// The value is a judgement.
const IDLE_TIME: Duration = Duration::from_secs(4);

/// The stages that are running for one tracker.
///
/// [`Tracker::run_in_background`] drives this with the real clock. A simulation calls
/// [`TrackerTask::start_due`] and [`TrackerTask::finish_one`] itself, until the latter finds nothing
/// to wait for.
#[derive(Debug)]
pub struct TrackerTask {
    tracker: Arc<Tracker>,
    running: FuturesUnordered<BoxFuture<'static, (Stage, io::Result<()>)>>,
    has_parked: bool,
}

impl Tracker {
    /// Starts the tracker's task on one of the threads of its drive, unless it has been started.
    pub fn run_in_background(self: &Arc<Self>) -> io::Result<()> {
        if !self.pipeline.lock().attach_task() {
            return Ok(());
        }
        self.write_depth.adapt();
        (self.spawn_task()).inspect_err(|_| self.advance(Pipeline::detach_task))
    }

    fn spawn_task(&self) -> io::Result<()> {
        let tracker = self.this.upgrade().expect("the caller has the tracker");
        Worker::spawn(self.drive, async { TrackerTask::new(tracker).run().await })
    }

    /// Has the task look at the pipeline, and gives it a thread again if it is parked.
    pub(super) fn wake_task(&self) {
        if !self.pipeline.lock().unpark_task() {
            self.due.notify_one();
        } else if let Err(error) = self.spawn_task() {
            tracing::warn!(%error, "cannot start a thread, so guests must apply their own writes");
            self.pipeline.lock().park_task();
            self.progress.notify_waiters();
        }
    }

    /// Returns a task for this tracker, unless it has one.
    pub fn task(self: &Arc<Self>) -> Option<TrackerTask> {
        let is_first = self.pipeline.lock().attach_task();
        is_first.then(|| TrackerTask::new(Arc::clone(self)))
    }

    async fn run_stage(self: &Arc<Self>, stage: Stage, sequence: Sequence) -> io::Result<()> {
        match stage {
            Stage::Log => self.log_through(sequence, |_| ()).await,
            Stage::Apply => self.log_and_apply(sequence).await,
            Stage::Receipt => self.write_receipt().await,
            Stage::Sync => {
                let wants_room = self.pipeline.lock().wants_room_in_log();
                self.settle().await?;
                if wants_room {
                    self.grow_log().await?;
                }
                self.compact().await;
                let this = Arc::clone(self);
                unblock(move || this.shrink_buffer()).await;
                Ok(())
            }
        }
    }
}

impl TrackerTask {
    fn new(tracker: Arc<Tracker>) -> Self {
        Self {
            tracker,
            running: FuturesUnordered::new(),
            has_parked: false,
        }
    }

    /// Starts every stage that is due by `now`. Returns when the next will be, if nothing else happens.
    pub fn start_due(&mut self, now: Instant) -> Option<Instant> {
        let has_peers = !self.tracker.peer_trackers.lock().is_empty();
        let mut pipeline = self.tracker.pipeline.lock();
        pipeline.set_has_peers(has_peers);
        while let Some((stage, sequence)) = pipeline.start_stage(now) {
            let tracker = Arc::clone(&self.tracker);
            let run = async move { (stage, tracker.run_stage(stage, sequence).await) };
            self.running.push(Box::pin(run));
        }
        pipeline.sleep()
    }

    /// Runs the stages until one has ended. Returns `false` at once if none is running. It may be
    /// cancelled, and the stages then stay as they are.
    pub async fn finish_one(&mut self, now: impl FnOnce() -> Instant) -> bool {
        let Some((stage, result)) = self.running.next().await else {
            return false;
        };
        let mut pipeline = self.tracker.pipeline.lock();
        pipeline.end_stage(stage, result.is_ok(), now());
        let is_halted = pipeline.is_halted();
        drop(pipeline);
        match (stage, result) {
            (_, Ok(())) => {}
            _ if is_halted => {}
            (Stage::Sync, Err(error)) => tracing::warn!(%error, "cannot sync the image"),
            (Stage::Receipt, Err(error)) => tracing::warn!(%error, "cannot write to the log"),
            (Stage::Log | Stage::Apply, Err(error)) => {
                tracing::error!(%error, "cannot apply the guest's staged writes; will try again");
            }
        }
        true
    }

    async fn run(mut self) {
        let tracker = Arc::clone(&self.tracker);
        while !self.has_parked && (!self.running.is_empty() || tracker.check_running().is_ok()) {
            let deadline = self.start_due(Instant::now());
            let sleep =
                tokio::time::sleep_until(deadline.unwrap_or(Instant::now() + IDLE_TIME).into());
            tokio::select! {
                biased;
                true = self.finish_one(Instant::now) => {}
                () = tracker.due.notified() => {}
                () = sleep => {
                    self.has_parked = self.running.is_empty() && tracker.pipeline.lock().park_idle_task();
                }
            }
        }
    }
}

impl Drop for TrackerTask {
    fn drop(&mut self) {
        if !self.has_parked {
            self.tracker.advance(Pipeline::detach_task);
        }
    }
}
