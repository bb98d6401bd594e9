//! Makes the moves that leave one host wait for their turn, as [`turns`] decides.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::watch;

use crate::pacing::token_bucket::Class;
use crate::pacing::turns::{self, Observation, Stage};
use crate::sender::handle::Mirror;

/// How often the moves are looked at while any of them waits. The value is a judgement.
const TICK: Duration = Duration::from_millis(10);
/// A move whose stream is lost no longer holds up others once its destination has been silent for
/// this long. The value is a judgement, which leaves a first stream time to open.
const SILENT_AFTER: Duration = Duration::from_secs(2);
/// A move that resumes keeps its turn for this long while its stream opens. Its destination must
/// first sync what the last stream brought, which takes seconds on a busy drive. The value is a
/// judgement.
const RESUME_TIMEOUT: Duration = Duration::from_secs(10);
/// What a slow drive is assumed to yield, in place of the link's rate. It is a few dozen scattered blocks. Tracking adds to
/// such a drive's load, so its moves then start one after another.
const SLOW_BYTES_PER_SECOND: u64 = 256 << 10;
/// On a slow drive a move keeps its turn for this long after it has caught up, so that its handoff need not compete with the
/// start of the next. That takes a few seconds there, unless no controller answers (`journal/slow-source.md`).
const SLOW_HANDOFF_TIME: Duration = Duration::from_secs(10);

/// The admitted moves that leave one host.
#[derive(Debug, Default)]
pub struct MoveQueue(Mutex<State>);

#[derive(Debug, Default)]
struct State {
    entries: Vec<Entry>,
    /// The rank of each admitted move. If that move has yet to join, the value is when it was first
    /// expected.
    expected: BTreeMap<u64, Option<Instant>>,
    /// Whether a task is running [`MoveQueue::tick_while_any_waits`].
    is_ticking: bool,
}

#[derive(Debug)]
struct Entry {
    mirror: Arc<Mirror>,
    stage: Stage,
    /// When the move loses its turn, if it resumes and its stream has yet to open.
    resume_by: Option<Instant>,
    /// When the move first caught up.
    caught_up_at: Option<Instant>,
    has_started: watch::Sender<bool>,
}

/// One move's place in a [`MoveQueue`]. Dropping it takes the move out.
#[derive(Debug)]
pub struct Place {
    queue: Arc<MoveQueue>,
    mirror: Arc<Mirror>,
    has_started: watch::Receiver<bool>,
}

impl MoveQueue {
    /// Gives the ranks of all admitted moves. Copies open in any order after a restart, so the moves
    /// behind one that has yet to join wait for it, as long as they would for a silent one.
    pub fn expect(&self, ranks: impl Iterator<Item = u64>) {
        let expected = &mut self.0.lock().expected;
        let since = |rank| (expected.get(&rank).copied()).unwrap_or(Some(Instant::now()));
        *expected = ranks.map(|rank| (rank, since(rank))).collect();
    }

    /// Adds the move of `mirror`, which the caller must configure before it next yields.
    ///
    /// A move for which the volume is tracking writes already does not wait. Its guest pays for that
    /// anyway, and a stream keeps what it has sent up to date.
    pub fn join(self: &Arc<Self>, mirror: &Arc<Mirror>) -> Place {
        let tracker = mirror.volume.tracker();
        let resumes = tracker.is_some_and(|tracker| tracker.peer_tracker(mirror.peer).is_some());
        let (sender, has_started) = watch::channel(resumes);
        let mut state = self.0.lock();
        state.entries.push(Entry {
            mirror: Arc::clone(mirror),
            stage: if resumes {
                Stage::STARTED
            } else {
                Stage::WAITING
            },
            resume_by: resumes.then(|| Instant::now() + RESUME_TIMEOUT),
            caught_up_at: None,
            has_started: sender,
        });
        if !std::mem::replace(&mut state.is_ticking, true) {
            tokio::spawn(Arc::clone(self).tick_while_any_waits());
        }
        Place {
            queue: Arc::clone(self),
            mirror: Arc::clone(mirror),
            has_started,
        }
    }

    async fn tick_while_any_waits(self: Arc<Self>) {
        let mut elapsed = Duration::ZERO;
        while self.tick(elapsed) {
            tokio::time::sleep(TICK).await;
            // One look at the link stands for one tick, even if this thread was held up for longer.
            elapsed = TICK;
        }
    }

    /// Starts the moves whose turn has come, and returns whether any still waits.
    fn tick(&self, elapsed: Duration) -> bool {
        let now = Instant::now();
        let state = &mut *self.0.lock();
        let mut moves = Vec::new();
        for Entry {
            mirror,
            stage,
            resume_by,
            caught_up_at,
            ..
        } in &mut state.entries
        {
            // A move that has not tried to reach its destination must not give up on it.
            if matches!(stage, Stage::Waiting { .. }) {
                mirror.stats.lock().heard_at = now;
                // On a slow drive even a first stream takes seconds to open.
                *resume_by = (mirror.drive.queue.slow_room(now)).map(|_| now + RESUME_TIMEOUT);
            }
            resume_by.take_if(|deadline| now >= *deadline || !mirror.status.borrow().is_lost);
            *caught_up_at = caught_up_at.or(mirror.status.borrow().is_caught_up.then_some(now));
            let is_overdue = caught_up_at.is_some_and(|at| now >= at + SLOW_HANDOFF_TIME);
            moves.push((observe(mirror, resume_by.is_some(), is_overdue, now), stage));
        }
        for (joined, _) in &moves {
            (state.expected.entry(joined.rank)).and_modify(|since| *since = None);
        }
        let is_due = |since: &Option<Instant>| since.is_some_and(|at| now < at + SILENT_AFTER);
        if let Some((absent, _)) = state.expected.iter().find(|(_, since)| is_due(since)) {
            moves.retain(|(joined, _)| joined.rank <= *absent);
        }
        turns::advance(&mut moves, elapsed);
        state.is_ticking = false;
        for entry in &state.entries {
            let has_started = matches!(entry.stage, Stage::Started { .. });
            state.is_ticking |= !has_started;
            (entry.has_started)
                .send_if_modified(|old| std::mem::replace(old, has_started) != has_started);
            entry.mirror.stats.lock().is_waiting = !has_started;
        }
        state.is_ticking
    }
}

fn observe(
    mirror: &Mirror,
    is_resuming: bool,
    is_handoff_overdue: bool,
    now: Instant,
) -> Observation {
    let (bytes_remaining, is_comparing, heard_at, is_sync_overdue, leaves_room) = {
        let stats = mirror.stats.lock();
        (
            stats.bytes_remaining,
            stats.is_comparing,
            stats.heard_at,
            stats.is_sync_overdue,
            stats.leaves_room,
        )
    };
    let is_silent =
        (mirror.status.borrow().is_lost || is_sync_overdue) && now >= heard_at + SILENT_AFTER;
    let rank = mirror.rank();
    let config = mirror.mirror_config.borrow();
    let link_bytes_per_second = config.links.iter().filter_map(|link| link.rate()).min();
    let is_limited = (config.limit_bytes_per_second)
        .is_some_and(|limit| link_bytes_per_second.is_none_or(|link| limit < link));
    let class = Class::Bulk {
        rank: (rank, mirror.peer.0),
    };
    let for_drives = (mirror.drive.precedence).delay(rank, config.to.as_ref(), now);
    let for_links = config.links.iter().map(|link| link.delay(class, now));
    let is_drive_slow = mirror.drive.queue.slow_room(now).is_some();
    let is_handoff_next = is_drive_slow && !config.is_held && !is_handoff_overdue;
    Observation {
        rank,
        drive: Arc::as_ptr(&mirror.drive).addr(),
        is_connected: mirror.status.borrow().is_connected,
        bytes_remaining: match is_handoff_next {
            true => bytes_remaining.max(SLOW_BYTES_PER_SECOND),
            false => bytes_remaining,
        },
        is_comparing: is_comparing && !is_drive_slow,
        link_bytes_per_second: is_drive_slow
            .then_some(SLOW_BYTES_PER_SECOND)
            .or(link_bytes_per_second),
        wants_link: !is_limited && !leaves_room && (is_resuming || !is_silent),
        is_resuming,
        has_room: for_links.fold(for_drives, Duration::max).is_zero()
            && !mirror.drive.is_yielding(now),
    }
}

impl Place {
    /// Waits until the move may open a stream.
    pub async fn turn(&mut self) {
        let started = self.has_started.wait_for(|has_started| *has_started).await;
        started.expect("the queue keeps the sender until this place is dropped");
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let entries = &mut self.queue.0.lock().entries;
        entries.retain(|entry| !Arc::ptr_eq(&entry.mirror, &self.mirror));
    }
}
