//! [`Waits`], which puts a clock and a lock around the [`Books`].

use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::{Duration, Instant, SystemTime};

use parking_lot::{Mutex, MutexGuard};

use crate::books::{Books, Outcome, PERIOD_NANOS, Period, Totals};
use crate::causes::Cause;

/// Counts one disk's requests at one place, and the time that they wait for each [`Cause`]. Any thread may use it.
#[derive(Debug)]
pub struct Waits {
    run: u32,
    opened: Instant,
    books: Mutex<Books>,
}

/// A request that is under way. If it is dropped, its wait is counted, but it is not.
#[derive(Debug)]
pub struct Timed<'a> {
    waits: &'a Waits,
    key: usize,
    outcome: Option<Outcome>,
}

/// See [`Waits::hold_standby`].
#[derive(Debug)]
pub struct Held<'a>(&'a Waits);

#[derive(Debug)]
struct Wait<'a>(&'a Waits, Cause);

pin_project_lite::pin_project! {
    /// See [`Waits::during`]. An `async fn` would hold its future twice, and make every request larger.
    #[derive(Debug)]
    pub struct During<'a, C, F> {
        waits: &'a Waits,
        cause: Option<C>,
        wait: Option<Wait<'a>>,
        #[pin]
        future: F,
    }
}

fn nanos(time: Duration) -> u64 {
    u64::try_from(time.as_nanos()).unwrap_or(u64::MAX)
}

impl Waits {
    /// Starts at zero. A request that names no cause waits for `otherwise`.
    pub fn new(otherwise: Option<Cause>) -> Self {
        let time_of_day = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Self {
            run: time_of_day.subsec_nanos(),
            opened: Instant::now(),
            books: Books::new(otherwise).into(),
        }
    }

    fn now(&self) -> MutexGuard<'_, Books> {
        let now = nanos(self.opened.elapsed());
        let mut books = self.books.lock();
        books.advance(now);
        books
    }

    /// Notes that a request has arrived.
    pub fn begin(&self) -> Timed<'_> {
        Timed {
            waits: self,
            key: self.now().begin(),
            outcome: None,
        }
    }

    /// Awaits `future` as one step of a request. If that has to wait, the time goes to what `cause` then returns.
    /// If not, this costs nothing.
    pub fn during<C: FnOnce() -> Cause, F: Future>(&self, cause: C, future: F) -> During<'_, C, F> {
        During {
            waits: self,
            cause: Some(cause),
            wait: None,
            future,
        }
    }

    /// Gives the time of [`Cause::Standby`] to `cause`, for as long as the result is kept.
    pub fn hold_standby(&self, cause: Cause) -> Held<'_> {
        self.now().hold_standby(Some(cause));
        Held(self)
    }

    /// Makes periods end at `end`, and at whole periods from it. Hosts that agree on that can compare their periods.
    pub fn align(&self, end: Instant) {
        let phase = match end.checked_duration_since(self.opened) {
            Some(after) => nanos(after),
            None => PERIOD_NANOS - nanos(self.opened - end) % PERIOD_NANOS,
        };
        self.now().align(phase);
    }

    /// Returns the latest period that has ended.
    pub fn last_period(&self) -> Period {
        self.now().last_period()
    }

    /// Returns all that has been counted.
    pub fn totals(&self) -> Totals {
        self.now().totals(self.run)
    }
}

impl Timed<'_> {
    /// Ends the request, and counts it if it has an `outcome`.
    pub fn end(mut self, outcome: Option<Outcome>) {
        self.outcome = outcome;
    }
}

impl Drop for Timed<'_> {
    fn drop(&mut self) {
        self.waits.now().end(self.key, self.outcome);
    }
}

impl Drop for Held<'_> {
    fn drop(&mut self) {
        self.0.now().hold_standby(None);
    }
}

impl Drop for Wait<'_> {
    fn drop(&mut self) {
        self.0.now().end_wait(self.1);
    }
}

impl<C: FnOnce() -> Cause, F: Future> Future for During<'_, C, F> {
    type Output = F::Output;

    fn poll(self: Pin<&mut Self>, context: &mut Context) -> Poll<F::Output> {
        let this = self.project();
        let polled = this.future.poll(context);
        if polled.is_ready() {
            *this.wait = None;
        } else if let Some(cause) = this.cause.take() {
            let cause = cause();
            this.waits.now().begin_wait(cause);
            *this.wait = Some(Wait(this.waits, cause));
        }
        polled
    }
}
