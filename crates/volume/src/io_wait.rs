//! Tells whether any of a copy's guests is waiting for the device, and roughly for how long.

use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering::SeqCst};

/// The number of requests that are waiting. They are counted in two generations, so that an old one
/// shows among any number of new ones without a clock being read for each.
#[derive(Debug, Default)]
pub(crate) struct IoWaits {
    counts: [AtomicUsize; 2],
    /// The generation that new waits join.
    young: AtomicUsize,
    /// How many looks in a row have found a wait in the other generation.
    looks: AtomicU32,
}

/// Stands for one wait, which ends when this is dropped.
pub(crate) struct IoWaitGuard<'a>(&'a AtomicUsize);

impl IoWaits {
    pub(crate) fn begin(&self) -> IoWaitGuard<'_> {
        let count = &self.counts[self.young.load(SeqCst)];
        count.fetch_add(1, SeqCst);
        IoWaitGuard(count)
    }

    pub(crate) fn is_waiting(&self) -> bool {
        self.counts.iter().any(|count| count.load(SeqCst) > 0)
    }

    /// Returns how many earlier looks some wait that is still going on has outlasted, at least.
    pub(crate) fn look(&self) -> u32 {
        let old = 1 - self.young.load(SeqCst);
        if self.counts[old].load(SeqCst) > 0 {
            return self.looks.fetch_add(1, SeqCst) + 1;
        }
        self.young.store(old, SeqCst);
        self.looks.store(0, SeqCst);
        0
    }
}

impl Drop for IoWaitGuard<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, SeqCst);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_long_wait_is_a_stall_and_an_unbroken_series_of_short_ones_is_not() {
        let waits = IoWaits::default();
        let short = std::cell::RefCell::new(waits.begin());
        let look = || {
            short.replace(waits.begin());
            waits.look()
        };
        assert_eq!([look(), look(), look()], [0, 0, 0]);
        let long = waits.begin();
        assert_eq!([look(), look(), look()], [0, 1, 2]);
        drop(long);
        assert_eq!(look(), 0);
    }
}
