//! The few threads that read one drive for the inspections and the comparisons of all its replicas.
//!
//! Invariant: a thread goes from one job to the next without the help of any stream. Suppose that a stream's own thread is
//! blocked on a guest's write for a millisecond. Its jobs are read meanwhile. When those threads passed the turns on, the
//! drive was idle for half of the time (`journal/audits.md`).

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_blocking::Jobs;
use tokio::runtime::{Builder, Runtime};

use super::drive_share::DriveShare;

/// How many threads read one drive. They spend most of their time waiting, also for the locks of images whose holes are being
/// filled, and four left the drive idle (`journal/return-times.md`).
pub(crate) const INSPECTING_THREADS: usize = 8;
/// Each may have a request on the drive however full its queue is, so only this many read beside guests.
const THREADS_BESIDE_GUESTS: u64 = 4;
/// How often one of the others looks whether the guests have gone. The value is a judgement.
const GUESTS_POLL: Duration = Duration::from_millis(10);

/// The threads of all drives. They belong to no stream, since they may outlast the one that has started them.
static POOL: LazyLock<(Runtime, Jobs)> = LazyLock::new(|| {
    let mut builder = Builder::new_current_thread();
    let builder = (builder.thread_name("inspector")).thread_keep_alive(Duration::from_millis(300));
    let runtime = builder.build();
    (
        runtime.expect("a runtime without drivers opens nothing"),
        Jobs::default(),
    )
});

/// The jobs of one drive.
#[derive(Default)]
pub(crate) struct Inspectors(Mutex<State>);

#[derive(Default)]
struct State {
    waiting: VecDeque<Job>,
    threads: usize,
    /// How many turns have begun, and how many have ended.
    begun: u64,
    ended: u64,
}

struct Job {
    is_withdrawn: Arc<AtomicBool>,
    /// Does one turn's reading, and returns whether it wants another turn.
    work: Box<dyn FnMut() -> bool + Send>,
}

/// One party's right to queue jobs. Dropping it drops those that are waiting, and gives the others no further turn.
pub(crate) struct Ticket {
    drive: Arc<DriveShare>,
    is_withdrawn: Arc<AtomicBool>,
}

impl std::fmt::Debug for Inspectors {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("Inspectors")
    }
}

impl Inspectors {
    /// Returns how many turns have ended.
    pub(crate) fn turns(&self) -> u64 {
        self.0.lock().ended
    }

    /// Whether the drive has answered since there were this many `turns`, or has been asked nothing.
    pub(crate) fn is_advancing_since(&self, turns: u64) -> bool {
        let state = self.0.lock();
        state.ended > turns || state.begun == turns
    }
}

impl Ticket {
    pub(crate) fn new(drive: &Arc<DriveShare>) -> Self {
        Self {
            drive: Arc::clone(drive),
            is_withdrawn: Arc::default(),
        }
    }

    /// Has `work` run after the jobs that are waiting, and again in the same way for as long as it returns true.
    pub(crate) fn queue(&self, work: impl FnMut() -> bool + Send + 'static) {
        let mut state = self.drive.inspectors.0.lock();
        state.waiting.push_back(Job {
            is_withdrawn: Arc::clone(&self.is_withdrawn),
            work: Box::new(work),
        });
        if state.threads < INSPECTING_THREADS {
            state.threads += 1;
            drop(state);
            let (drive, (runtime, jobs)) = (Arc::clone(&self.drive), &*POOL);
            jobs.spawn(runtime.handle(), move || work_on(&drive));
        }
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        let mut state = self.drive.inspectors.0.lock();
        self.is_withdrawn.store(true, SeqCst);
        (state.waiting).retain(|job| !job.is_withdrawn.load(SeqCst));
    }
}

/// Returns how long a thread must wait before it asks again, while others are `reading`.
fn delay(drive: &DriveShare, reading: u64) -> Duration {
    let now = Instant::now();
    match reading >= THREADS_BESIDE_GUESTS && drive.queue.has_guests(now) {
        true => GUESTS_POLL,
        false => drive.read_delay(reading, now),
    }
}

/// Runs jobs until none is waiting. It gives way to guests as a bulk copy does.
fn work_on(drive: &DriveShare) {
    let mut state = drive.inspectors.0.lock();
    while !state.waiting.is_empty() {
        let delay = delay(drive, state.begun - state.ended);
        if !delay.is_zero() {
            drop(state);
            std::thread::sleep(delay);
            state = drive.inspectors.0.lock();
            continue;
        }
        let job = state.waiting.pop_front();
        state.begun += 1;
        drop(state);
        let job = job.filter(|job| !job.is_withdrawn.load(SeqCst));
        let again = job.and_then(|mut job| (job.work)().then_some(job));
        state = drive.inspectors.0.lock();
        state.ended += 1;
        state.waiting.extend(again);
    }
    state.threads -= 1;
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;
    use std::sync::mpsc::channel;

    use tidewater_volume::DriveGuest;

    use super::*;

    #[test]
    fn fewer_threads_read_a_drive_while_a_guest_has_a_request_on_it() {
        let readers = |drive| (0..99).take_while(|it| delay(drive, *it).is_zero()).count() as u64;
        let [free, shared] = &<[DriveShare; 2]>::default();
        let guest = DriveGuest::new(&shared.queue);
        let _request = guest.begin_request();
        assert_eq!(
            [readers(free), readers(shared)],
            [99, THREADS_BESIDE_GUESTS]
        );
    }

    #[test]
    fn jobs_get_their_turns_without_a_runtime_and_none_once_their_ticket_is_gone() {
        let drive = Arc::default();
        let [kept, dropped] = [(); 2].map(|()| Ticket::new(&drive));
        let (barrier, (tell, told)) = (Arc::new(Barrier::new(INSPECTING_THREADS + 1)), channel());
        for _ in 0..INSPECTING_THREADS {
            let (barrier, tell) = (Arc::clone(&barrier), tell.clone());
            dropped.queue(move || {
                barrier.wait();
                barrier.wait();
                tell.send("running").is_ok()
            });
        }
        barrier.wait();
        let (tell_too, mut turns) = (tell.clone(), 0..2);
        dropped.queue(move || tell_too.send("waiting").is_ok());
        kept.queue(move || turns.next().is_some() && tell.send("kept").is_ok());
        drop(dropped);
        barrier.wait();

        let mut ran = Vec::from_iter(told);
        ran.sort_unstable();
        assert_eq!(
            ran,
            [&["kept"; 2][..], &["running"; INSPECTING_THREADS]].concat()
        );
    }
}
