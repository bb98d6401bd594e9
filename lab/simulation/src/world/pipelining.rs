//! Runs the owner's tracker task as an agent does, so that its stages overlap with each other, with
//! the guest's requests and with the streams.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use futures_util::future::join;
use tidewater_volume::{Staged, TrackerTask, Volume, block_on};

use super::{PEERS, World};
use crate::disk::interleaved;
use crate::random::any;

/// Batches carry real times. The simulated clock stays this far from those, so that a seed replays.
const FAR: Duration = Duration::from_secs(3600);

/// Lets the guest make some requests while the task runs, and returns once the task is idle.
pub(crate) fn run_tracker_task(shared: &Rc<RefCell<World>>) {
    let volume = Arc::clone(&shared.borrow().owner.volume);
    let task = volume.tracker().and_then(|tracker| tracker.task());
    let Some(task) = task.filter(|_| !shared.borrow().is_guest_paused()) else {
        return;
    };
    let world = Rc::clone(shared);
    let streams = move || {
        let world = &mut *world.borrow_mut();
        for _ in 0..any(&[0, 0, 0, 1, 4]) {
            match fastrand::u8(..16) {
                0 => world.read(),
                _ => world.step(any(&PEERS)),
            }
        }
    };
    let is_guest_done = Cell::new(false);
    let guest = async {
        make_requests(shared, &volume).await;
        is_guest_done.set(true);
    };
    interleaved(streams, || {
        block_on(join(guest, run_until_idle(task, &is_guest_done)))
    });
}

async fn run_until_idle(mut task: TrackerTask, is_guest_done: &Cell<bool>) {
    let early = Instant::now().checked_sub(FAR).expect("time has no start");
    let mut late = Instant::now() + FAR;
    let late_one_in = any(&[2, 16, 128]);
    poll_fn(|context| {
        // At the early time only the stages that somebody waits for are due, and at the late time all.
        late += Duration::from_millis(10);
        let is_late = fastrand::u8(..late_one_in) == 0;
        let now = if is_late { late } else { early };
        task.start_due(now);
        let is_idle = pin!(task.finish_one(|| now)).poll(context) == Poll::Ready(false);
        if is_idle && is_guest_done.get() {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}

/// Makes random writes and flushes, one at a time, and records their outcomes.
async fn make_requests(world: &RefCell<World>, volume: &Arc<Volume>) {
    let flush_percent = any(&[0, 10, 50]);
    for _ in 0..any(&[4, 12, 24]) {
        if world.borrow().owner.disk.is_down() {
            return;
        }
        if fastrand::u8(..100) < flush_percent {
            let before = world.borrow().position();
            let result = volume.flush_for_guest().await.map(drop);
            world.borrow_mut().note_empty_batches(before);
            alone(|| world.borrow_mut().note_flush(result));
        } else {
            let write = world.borrow().guest.random_write();
            let result = volume.write(write.clone()).await.map(|()| Staged::Yes);
            alone(|| world.borrow_mut().note_write(&write, result));
        }
        if let Some(tracker) = volume.tracker().filter(|_| fastrand::u8(..4) == 0) {
            tracker.request_apply();
        }
        for _ in 0..any(&[0, 1, 1, 4]) {
            tokio::task::yield_now().await;
        }
    }
}

/// Runs `check` with no step of a stream in between.
fn alone<T>(check: impl FnOnce() -> T) -> T {
    interleaved(|| {}, check)
}
