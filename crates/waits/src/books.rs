//! The arithmetic of [`crate::Waits`]. It reads no clock: times are nanoseconds since the books were opened.
//!
//! Between two events the number of requests that wait for each cause is constant. So each event first adds that
//! number, times the time since the last event, to the cause's total. A request that never ends is thus counted
//! as it waits, and a period can be closed exactly, however long after its end somebody looks.

use std::time::Duration;

use slab::Slab;

use crate::causes::Cause;
use crate::latencies::{FINE_BOUNDS_MICROS, bucket_of};

/// The time that recent figures cover. It is twice the longest time between two reports, so that none is missed.
pub const PERIOD: Duration = Duration::from_nanos(PERIOD_NANOS);
pub(crate) const PERIOD_NANOS: u64 = 2_000_000_000;
/// An end of a period that moves back by less than this is still the same end.
const DRIFT_NANOS_MAX: u64 = PERIOD_NANOS / 8;

/// The kinds of request that are counted apart.
#[derive(Clone, Copy, Debug)]
pub enum Kind {
    /// A read.
    Read,
    /// A write, a trim or a write of zeroes.
    Write,
    /// A flush.
    Flush,
}

/// How a request has ended, if that is counted.
#[derive(Clone, Copy, Debug)]
pub enum Outcome {
    /// It has succeeded, and has carried this many bytes.
    Done(Kind, u64),
    /// The storage has failed, or was full.
    Failed(Kind),
}

/// The requests of one kind that have ended. All figures but `errors` are about those that have succeeded.
#[derive(Clone, Copy, Debug)]
pub struct Requests {
    /// The data that they carried.
    pub bytes: u64,
    /// The sum of their latencies.
    pub nanos: u128,
    /// How many are in each bucket of [`FINE_BOUNDS_MICROS`].
    pub buckets: [u64; FINE_BOUNDS_MICROS.len() + 1],
    /// How many have failed.
    pub errors: u64,
}

/// Time that requests have spent waiting, summed over those requests, whether or not they have ended.
#[derive(Clone, Copy, Debug, Default)]
pub struct Waited {
    /// All of that time.
    pub nanos: u128,
    by_cause: [u128; Cause::ALL.len()],
}

/// All that has been counted.
#[derive(Clone, Debug)]
pub struct Totals {
    /// Tells these counters from others that have started at zero.
    pub run: u32,
    /// For how long they have been running.
    pub age: Duration,
    /// The requests that have ended, in the order of [`Kind`].
    pub requests: [Requests; 3],
    /// The time that requests have waited.
    pub waited: Waited,
    /// How many are waiting now.
    pub waiting: u64,
    /// The age of the oldest of those.
    pub oldest: Duration,
}

/// What has happened in one [`PERIOD`].
#[derive(Clone, Copy, Debug, Default)]
pub struct Period {
    /// How many requests have succeeded, in the order of [`Kind`].
    pub counts: [u64; 3],
    /// The data that they carried.
    pub bytes: u64,
    /// How many were waiting at the period's end.
    pub waiting: u64,
    /// The mean latency. Those that were waiting count with their age, unless that would lower it.
    pub mean: Duration,
    /// The longest latency or age.
    pub longest: Duration,
    /// The time that requests have waited within the period.
    pub waited: Waited,
}

impl Default for Requests {
    fn default() -> Self {
        Self {
            bytes: 0,
            nanos: 0,
            buckets: [0; _],
            errors: 0,
        }
    }
}

impl Requests {
    /// Counts `more` among these.
    pub fn add(&mut self, more: &Self) {
        self.bytes += more.bytes;
        self.nanos += more.nanos;
        self.errors += more.errors;
        (self.buckets.iter_mut().zip(more.buckets)).for_each(|(sum, count)| *sum += count);
    }
}

impl Waited {
    /// Returns the nanoseconds of each cause that has any.
    pub fn causes(self) -> impl Iterator<Item = (Cause, u128)> {
        let all = Cause::ALL.into_iter().zip(self.by_cause);
        all.filter(|(_, nanos)| *nanos > 0)
    }

    fn since(&self, earlier: &Self) -> Self {
        Self {
            nanos: self.nanos - earlier.nanos,
            by_cause: std::array::from_fn(|at| self.by_cause[at] - earlier.by_cause[at]),
        }
    }
}

#[derive(Debug)]
pub(crate) struct Books {
    /// What a request waits for while it names no cause, if that is known here.
    otherwise: Option<Cause>,
    /// When each request began that has not ended.
    open: Slab<u64>,
    /// How many requests wait for each cause, and for any.
    waiting: [u64; Cause::ALL.len()],
    explained: u64,
    /// What the stream to a sync standby is waiting for, and so is whoever waits for that standby.
    standby_held_by: Option<Cause>,
    counted_until: u64,
    requests: [Requests; 3],
    waited: Waited,
    period_ends_at: u64,
    present: Present,
    last: Period,
}

/// The period that is under way.
#[derive(Debug, Default)]
struct Present {
    counts: [u64; 3],
    bytes: u64,
    nanos: u64,
    longest_nanos: u64,
    waited_before: Waited,
}

impl Books {
    pub(crate) fn new(otherwise: Option<Cause>) -> Self {
        Self {
            otherwise,
            open: Slab::new(),
            waiting: [0; _],
            explained: 0,
            standby_held_by: None,
            counted_until: 0,
            requests: Default::default(),
            waited: Waited::default(),
            period_ends_at: PERIOD_NANOS,
            present: Present::default(),
            last: Period::default(),
        }
    }

    /// Counts the time until `now`, which is then the time of the other methods. Threads read the clock before they
    /// take turns here, so `now` may be slightly in the past.
    pub(crate) fn advance(&mut self, now: u64) -> &mut Self {
        while now >= self.period_ends_at {
            self.count_until(self.period_ends_at);
            self.close_period();
        }
        self.count_until(now);
        self
    }

    fn count_until(&mut self, now: u64) {
        let elapsed = now.saturating_sub(self.counted_until);
        self.counted_until += elapsed;
        let time_of = |requests: u64| u128::from(requests) * u128::from(elapsed);
        let open = self.open.len() as u64;
        self.waited.nanos += time_of(open);
        if let Some(cause) = self.otherwise {
            self.waited.by_cause[cause as usize] += time_of(open.saturating_sub(self.explained));
        }
        if self.explained == 0 {
            return;
        }
        for (cause, waiting) in Cause::ALL.into_iter().zip(self.waiting) {
            if waiting > 0 {
                let behind = self.standby_held_by.filter(|_| cause == Cause::Standby);
                self.waited.by_cause[behind.unwrap_or(cause) as usize] += time_of(waiting);
            }
        }
    }

    #[cold]
    fn close_period(&mut self) {
        let next = Present {
            waited_before: self.waited,
            ..Present::default()
        };
        let ended = std::mem::replace(&mut self.present, next);
        let (done, waiting) = (ended.counts.iter().sum::<u64>(), self.open.len() as u64);
        let with_ages = self.ages().fold(ended.nanos, u64::saturating_add);
        let mean = (ended.nanos.checked_div(done)).max(with_ages.checked_div(done + waiting));
        self.last = Period {
            counts: ended.counts,
            bytes: ended.bytes,
            waiting,
            mean: Duration::from_nanos(mean.unwrap_or(0)),
            longest: Duration::from_nanos(self.ages().fold(ended.longest_nanos, u64::max)),
            waited: self.waited.since(&ended.waited_before),
        };
        self.period_ends_at += PERIOD_NANOS;
    }

    fn ages(&self) -> impl Iterator<Item = u64> {
        (self.open.iter()).map(|(_, began)| self.counted_until - began)
    }

    /// Makes periods end at `phase`, and at whole periods before and after it.
    pub(crate) fn align(&mut self, phase: u64) {
        let earliest =
            (self.period_ends_at.saturating_sub(DRIFT_NANOS_MAX)).min(self.counted_until);
        let ahead = (phase % PERIOD_NANOS + PERIOD_NANOS - earliest % PERIOD_NANOS) % PERIOD_NANOS;
        self.period_ends_at = earliest + ahead;
    }

    /// Returns the key that [`Books::end`] needs.
    pub(crate) fn begin(&mut self) -> usize {
        self.open.insert(self.counted_until)
    }

    pub(crate) fn end(&mut self, key: usize, outcome: Option<Outcome>) {
        let nanos = self.counted_until - self.open.remove(key);
        match outcome {
            Some(Outcome::Done(kind, bytes)) => {
                let (all, present) = (&mut self.requests[kind as usize], &mut self.present);
                all.bytes += bytes;
                all.nanos += u128::from(nanos);
                all.buckets[bucket_of(nanos)] += 1;
                present.counts[kind as usize] += 1;
                present.bytes += bytes;
                present.nanos = present.nanos.saturating_add(nanos);
                present.longest_nanos = present.longest_nanos.max(nanos);
            }
            Some(Outcome::Failed(kind)) => self.requests[kind as usize].errors += 1,
            None => {}
        }
    }

    pub(crate) fn begin_wait(&mut self, cause: Cause) {
        self.waiting[cause as usize] += 1;
        self.explained += 1;
    }

    pub(crate) fn end_wait(&mut self, cause: Cause) {
        self.waiting[cause as usize] -= 1;
        self.explained -= 1;
    }

    pub(crate) fn hold_standby(&mut self, cause: Option<Cause>) {
        self.standby_held_by = cause;
    }

    pub(crate) fn last_period(&self) -> Period {
        self.last
    }

    pub(crate) fn totals(&self, run: u32) -> Totals {
        Totals {
            run,
            age: Duration::from_nanos(self.counted_until),
            requests: self.requests,
            waited: self.waited,
            waiting: self.open.len() as u64,
            oldest: Duration::from_nanos(self.ages().max().unwrap_or(0)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: u64 = 1_000_000;
    const WRITTEN: Option<Outcome> = Some(Outcome::Done(Kind::Write, 4096));

    fn millis(waited: Waited) -> Vec<(Cause, u128)> {
        Vec::from_iter((waited.causes()).map(|(cause, nanos)| (cause, nanos / u128::from(MS))))
    }

    #[test]
    fn the_causes_of_overlapping_requests_add_up_to_their_latencies() {
        let mut books = Books::new(Some(Cause::Drive));
        let first = books.begin();
        let second = books.advance(10 * MS).begin();
        books.begin_wait(Cause::Limit);
        books.advance(20 * MS).begin_wait(Cause::Standby);
        books.advance(25 * MS).hold_standby(Some(Cause::RackCap));
        books.advance(45 * MS).hold_standby(None);
        books.advance(50 * MS).end_wait(Cause::Standby);
        books.end(first, WRITTEN);
        books.advance(70 * MS).end_wait(Cause::Limit);
        books.advance(71 * MS).end(second, WRITTEN);

        let totals = books.advance(900 * MS).totals(0);
        let expected = [
            (Cause::Drive, 21),
            (Cause::Standby, 10),
            (Cause::Limit, 60),
            (Cause::RackCap, 20),
        ];
        assert_eq!(millis(totals.waited), expected);
        assert_eq!(totals.waited.nanos, u128::from(111 * MS));
        assert_eq!(
            totals.requests[Kind::Write as usize].nanos,
            totals.waited.nanos
        );
    }

    #[test]
    fn a_request_that_hangs_shows_in_every_period_however_late_somebody_looks() {
        let mut books = Books::new(Some(Cause::Drive));
        books.advance(500 * MS).begin();
        let last = books.advance(31_700 * MS).last_period();
        assert_eq!((last.counts, last.waiting), ([0; 3], 1));
        assert_eq!(
            [last.mean, last.longest],
            [Duration::from_millis(29_500); 2]
        );
        assert_eq!(millis(last.waited), [(Cause::Drive, 2000)]);
    }

    #[test]
    fn a_request_that_has_just_begun_does_not_lower_the_mean() {
        let mut books = Books::new(None);
        let first = books.advance(1872 * MS).begin();
        books.advance(1999 * MS).end(first, WRITTEN);
        books.begin();
        let last = books.advance(2100 * MS).last_period();
        assert_eq!(last.mean, Duration::from_millis(127));
    }

    #[test]
    fn an_end_that_drifts_neither_loses_a_period_nor_makes_one() {
        for (now, phase, end) in [
            (100, 700, 700),
            (100, 8050, 2050),
            (1999, 1998, 1998),
            (2002, 2001, 4001),
            (2002, 1999, 3999),
        ] {
            let mut books = Books::new(None);
            books.advance(now * MS).align(phase * MS);
            assert_eq!(books.period_ends_at, end * MS, "at {now}, to {phase}");
        }
    }
}
