//! Prints what the accounting adds to one request.

use std::future::{pending, ready};
use std::hint::black_box;
use std::pin::pin;
use std::task::{Context, Waker};
use std::time::Instant;

use tidewater_waits::{Cause, Kind, Outcome, Waits};

const ROUNDS: u32 = 200_000;

/// Prints the best of many short runs, which leaves out the time that other processes took.
fn time(what: &str, work: impl Fn()) {
    let run = |_| {
        let began = Instant::now();
        (0..ROUNDS).for_each(|_| work());
        began.elapsed() / ROUNDS
    };
    println!("{what}: {:?}", (0..30).map(run).min().unwrap_or_default());
}

fn poll_once(future: impl Future) {
    let polled = pin!(future).poll(&mut Context::from_waker(Waker::noop()));
    black_box(polled.is_ready());
}

fn main() {
    let waits = Waits::new(Some(Cause::Drive));
    time("two readings of the clock", || {
        black_box(Instant::now().elapsed());
    });
    time("a request", || {
        waits.begin().end(Some(Outcome::Done(Kind::Write, 4096)));
    });
    time("a step that does not wait", || {
        poll_once(waits.during(|| Cause::Standby, ready(())));
    });
    time("a step that waits", || {
        poll_once(waits.during(|| Cause::Standby, pending::<()>()));
    });
}
