//! What the reconciler has to look at: a queue of subjects that have changed, and a heap of deadlines.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap, HashMap};
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_cluster::fleet::{Fleet, Seconds};
use tidewater_policy::reconciler::Subject;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

/// Deadlines are rounded up to multiples of this, so that thousands of moves share one pass. It is how late a
/// timeout may be noticed, and is a judgement.
const TICK: Duration = Duration::from_millis(250);

/// See the module's documentation.
#[derive(Debug)]
pub(crate) struct Agenda {
    lists: Mutex<Lists>,
    woken: Notify,
    /// The time of the first [`TICK`].
    origin: Instant,
    /// Held for a pass, so that a subject is either listed or at rest whenever this is free. It has the term of the
    /// last pass.
    pub(super) pass: tokio::sync::Mutex<Option<Term>>,
    /// How many subjects the sweep has found overlooked.
    pub missed_wakeups: AtomicU64,
}

#[derive(Debug, Default)]
struct Lists {
    queue: BTreeSet<Subject>,
    /// An entry that `deadlines` lacks has been replaced by an earlier one.
    heap: BinaryHeap<Reverse<(Instant, Subject)>>,
    deadlines: HashMap<Subject, Instant>,
}

impl Default for Agenda {
    fn default() -> Self {
        Self {
            lists: Mutex::default(),
            woken: Notify::new(),
            origin: Instant::now(),
            pass: tokio::sync::Mutex::default(),
            missed_wakeups: AtomicU64::new(0),
        }
    }
}

impl Agenda {
    /// Has `subjects` looked at as soon as possible.
    pub(crate) fn wake(&self, subjects: Vec<Subject>) {
        if !subjects.is_empty() {
            self.lists.lock().queue.extend(subjects);
            self.woken.notify_one();
        }
    }

    /// Has `subject` looked at in the first tick after `time`, unless it has an earlier deadline.
    pub(super) fn wake_after(&self, subject: Subject, time: Instant) {
        let deadline = self.tick_after(time);
        let lists = &mut *self.lists.lock();
        if lists
            .deadlines
            .get(&subject)
            .is_none_or(|it| deadline < *it)
        {
            lists.deadlines.insert(subject.clone(), deadline);
            lists.heap.push(Reverse((deadline, subject)));
        }
    }

    /// Removes and returns the subjects that have been woken, or whose deadlines have come by `now`.
    pub(super) fn take(&self, now: Instant) -> BTreeSet<Subject> {
        let lists = &mut *self.lists.lock();
        while lists.heap.peek().is_some_and(|Reverse(it)| it.0 <= now)
            && let Some(Reverse((deadline, subject))) = lists.heap.pop()
        {
            if lists.deadlines.get(&subject) == Some(&deadline) {
                lists.deadlines.remove(&subject);
                lists.queue.insert(subject);
            }
        }
        std::mem::take(&mut lists.queue)
    }

    /// Whether `subject` is going to be looked at.
    pub(super) fn has(&self, subject: &Subject) -> bool {
        let lists = self.lists.lock();
        lists.queue.contains(subject) || lists.deadlines.contains_key(subject)
    }

    /// Returns once something has been woken, or the next tick has come.
    pub(super) async fn until_due(&self) {
        timeout_at(self.tick_after(Instant::now()), self.woken.notified())
            .await
            .ok();
    }

    fn tick_after(&self, time: Instant) -> Instant {
        let late = (time - self.origin).as_nanos() % TICK.as_nanos();
        time + TICK - Duration::from_nanos(late.try_into().unwrap_or(0))
    }
}

/// A period in which the leader has seen every change. An election, a reloaded catalog, a pause of the process and a
/// new generation or version each begin another, in which everything is looked at once.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Term {
    pub(crate) clock: u64,
    listening_since: Seconds,
    generation_since: Seconds,
}

impl Term {
    pub(crate) fn of(fleet: &Fleet) -> Self {
        Self {
            clock: fleet.stamp().clock,
            listening_since: fleet.listening_since,
            generation_since: fleet.generation_since,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_subject_comes_up_once_at_its_earliest_deadline() {
        let agenda = Agenda::default();
        let at = |seconds| agenda.origin + Duration::from_secs(seconds);
        let subject = Subject::Intent("a".to_owned());
        for seconds in [5, 2, 8] {
            agenda.wake_after(subject.clone(), at(seconds));
        }
        assert!(agenda.take(at(1)).is_empty() && agenda.has(&subject));
        assert_eq!(agenda.take(at(3)), [subject.clone()].into());
        assert!(agenda.take(at(9)).is_empty() && !agenda.has(&subject));
    }

    #[test]
    fn a_subject_that_is_woken_keeps_its_deadline() {
        let agenda = Agenda::default();
        let subject = Subject::Intent("a".to_owned());
        agenda.wake_after(subject.clone(), agenda.origin);
        agenda.wake(vec![subject.clone(); 2]);
        assert_eq!(agenda.take(agenda.origin), [subject.clone()].into());
        assert_eq!(agenda.take(agenda.origin + TICK), [subject].into());
    }
}
