//! Shares a host's CPUs between compression and guests.
//!
//! All streams of a host, in both directions, spend from one [`budget`], which follows the host's
//! [`load`]. Nothing ever waits here. A sender that gets no turn sends its data as it is, and a receiver
//! that has overspent asks its sender to do so.

mod budget;
mod load;

use std::num::NonZero;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};

use self::budget::CpuBudget;
use self::load::CpuTicks;

/// The most threads of a host that compress at once. It is a little more than the largest budget,
/// because copy batches come in bursts.
const THREADS_MAX: usize = 8;
/// How often the load is measured while the budget is in use. The kernel counts in steps of 10 ms.
const LOAD_INTERVAL: Duration = Duration::from_millis(200);

/// The CPU time and the threads that one host has for compression.
#[derive(Debug)]
pub struct CpuShare {
    threads_max: usize,
    state: Mutex<State>,
}

#[derive(Debug)]
struct State {
    budget: CpuBudget,
    threads: usize,
    /// When the load is next measured. It is `None` if the operator has fixed the budget.
    measure_at: Option<Instant>,
    ticks: CpuTicks,
}

/// One thread's permission to compress. Dropping it pays for the time that has passed.
#[derive(Debug)]
pub(crate) struct CpuTurn<'a> {
    share: &'a CpuShare,
    began: Instant,
    /// How full the budget was as the turn began, up to 1.
    pub(crate) fullness: f64,
}

impl CpuShare {
    /// Creates a share of `fixed_cpus`, or without that one that follows the host's idle CPUs.
    pub fn new(fixed_cpus: Option<u16>) -> Self {
        let now = Instant::now();
        // This count also respects a limit on the agent's control group, which the load does not show.
        let cpus = std::thread::available_parallelism().map_or(1, NonZero::get);
        let threads = fixed_cpus.map_or(cpus.div_ceil(2), |fixed| 2 * usize::from(fixed));
        Self {
            threads_max: threads.min(THREADS_MAX),
            state: Mutex::new(State {
                budget: CpuBudget::new(fixed_cpus.map_or(0.0, f64::from), now),
                threads: 0,
                measure_at: fixed_cpus.is_none().then_some(now),
                ticks: CpuTicks::default(),
            }),
        }
    }

    /// Returns a turn to compress, if the host has CPU time and a thread to spare.
    pub(crate) fn try_begin(&self) -> Option<CpuTurn<'_>> {
        let began = Instant::now();
        let mut state = self.state(began);
        let fullness = state.budget.fullness(began)?;
        (state.threads < self.threads_max).then(|| {
            state.threads += 1;
            CpuTurn {
                share: self,
                began,
                fullness,
            }
        })
    }

    /// Pays for work that could not be refused and that `began` then. Returns whether any budget is left.
    pub(crate) fn pay_since(&self, began: Instant) -> bool {
        let now = Instant::now();
        let mut state = self.state(now);
        let had_budget = state.budget.fullness(now).is_some();
        state.budget.spend(now - began);
        had_budget
    }

    /// Locks the state, after measuring the load if that is due. After a long pause, the first
    /// measurement is the average of that pause.
    fn state(&self, now: Instant) -> MutexGuard<'_, State> {
        let mut state = self.state.lock();
        if state.measure_at.is_some_and(|at| now >= at) {
            state.measure_at = Some(now + LOAD_INTERVAL);
            let ticks = MutexGuard::unlocked(&mut state, CpuTicks::read).unwrap_or_else(|error| {
                tracing::debug!(%error, "cannot measure idle CPUs, so none is used for compression");
                CpuTicks::default()
            });
            let load = ticks.load_since(std::mem::replace(&mut state.ticks, ticks));
            state.budget.observe(load, now);
        }
        state
    }
}

impl Default for CpuShare {
    fn default() -> Self {
        Self::new(None)
    }
}

impl Drop for CpuTurn<'_> {
    fn drop(&mut self) {
        // Elapsed time is charged, and not CPU time, so a thread that had to wait for a CPU pays more.
        let mut state = self.share.state.lock();
        state.budget.spend(self.began.elapsed());
        state.threads -= 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_so_many_threads_compress_at_once() {
        let share = CpuShare::new(Some(1000));
        let mut turns: Vec<_> = std::iter::from_fn(|| share.try_begin()).take(99).collect();
        assert_eq!(turns.len(), THREADS_MAX);
        turns.pop();
        assert!(share.try_begin().is_some());
    }
}
