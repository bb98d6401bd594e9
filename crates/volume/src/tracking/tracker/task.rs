//! The task that starts each of a tracker's stages when the pipeline says that it is due.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use futures_util::StreamExt;
use futures_util::future::{BoxFuture, OptionFuture};
use futures_util::stream::FuturesUnordered;
use tidewater_ownership::Sequence;

use super::Tracker;
use super::pipeline::{Pipeline, Stage};
use crate::state::STATE_FILE;
use crate::storage::{Worker, unblock};

/// The stages that are running for one tracker.
///
/// [`Tracker::run_in_background`] drives this with the real clock. A simulation calls
/// [`TrackerTask::start_due`] and [`TrackerTask::finish_one`] itself, until the latter finds nothing
/// to wait for.
#[derive(Debug)]
pub struct TrackerTask {
    tracker: Arc<Tracker>,
    running: FuturesUnordered<BoxFuture<'static, (Stage, io::Result<()>)>>,
}

impl Tracker {
    /// Starts the tracker's task on one of the threads of its drive, unless it has been started.
    pub fn run_in_background(self: &Arc<Self>) -> io::Result<()> {
        let Some(task) = self.task() else {
            return Ok(());
        };
        // An image on a file system of its own could hang alone, so it shares no thread.
        let drive = (self.directory.metadata(Path::new(STATE_FILE)))
            .filter(|_| !self.image.has_sync_counter())
            .map(|metadata| metadata.device);
        Worker::spawn(drive, task.run())
    }

    /// Returns a task for this tracker, unless it has one.
    pub fn task(self: &Arc<Self>) -> Option<TrackerTask> {
        self.pipeline.lock().attach_task().then(|| TrackerTask {
            tracker: Arc::clone(self),
            running: FuturesUnordered::new(),
        })
    }

    async fn run_stage(self: &Arc<Self>, stage: Stage, sequence: Sequence) -> io::Result<()> {
        match stage {
            Stage::Log => self.log_through(sequence, |_| ()).await,
            Stage::Apply => self.log_and_apply(sequence).await,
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
    /// Starts every stage that is due by `now`. Returns when the next will be, if nothing else happens.
    pub fn start_due(&mut self, now: Instant) -> Option<Instant> {
        let mut pipeline = self.tracker.pipeline.lock();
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
            (Stage::Log | Stage::Apply, Err(error)) => {
                tracing::error!(%error, "cannot apply the guest's staged writes; will try again");
            }
        }
        true
    }

    async fn run(mut self) {
        let tracker = Arc::clone(&self.tracker);
        while !self.running.is_empty() || tracker.check_running().is_ok() {
            let deadline = self.start_due(Instant::now());
            let sleep = deadline.map(|deadline| tokio::time::sleep_until(deadline.into()));
            tokio::select! {
                biased;
                true = self.finish_one(Instant::now) => {}
                () = tracker.due.notified() => {}
                Some(()) = OptionFuture::from(sleep) => {}
            }
        }
    }
}

impl Drop for TrackerTask {
    fn drop(&mut self) {
        self.tracker.advance(Pipeline::detach_task);
    }
}
