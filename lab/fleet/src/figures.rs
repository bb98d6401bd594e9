//! Printing figures as they are taken.

use std::cell::Cell;
use std::fs;

/// Prints each figure, and remembers the targets that were missed and the promises that were
/// broken.
#[derive(Debug, Default)]
pub(crate) struct Figures {
    misses: Cell<usize>,
    breaches: Cell<usize>,
}

impl Figures {
    pub(crate) fn begin(&self, title: &str) {
        let load = fs::read_to_string("/proc/loadavg").unwrap_or_default();
        let fields: Vec<_> = load.split([' ', '/']).collect();
        let field = |index: usize| fields.get(index).copied().unwrap_or("?");
        println!(
            "\n{title} (machine: load average {}, {} threads)",
            field(0),
            field(4)
        );
    }

    pub(crate) fn note(&self, name: &str, value: f64) {
        println!("  {name:<58}{}", digits(value));
    }

    pub(crate) fn at_most(&self, name: &str, value: f64, target: f64) {
        let is_within = value <= target;
        let verdict = if is_within { "within" } else { "MISSED" };
        self.misses.set(self.misses.get() + usize::from(!is_within));
        println!("  {name:<58}{}  {verdict} {target}", digits(value));
    }

    /// A broken promise that leaves the fleet fit for the next trial. The run fails at its end.
    pub(crate) fn breach(&self, what: &str) {
        self.breaches.set(self.breaches.get() + 1);
        println!("  BROKEN: {what}");
    }

    pub(crate) fn breaches(&self) -> usize {
        self.breaches.get()
    }

    pub(crate) fn misses(&self) -> usize {
        self.misses.get()
    }
}

fn digits(value: f64) -> String {
    let decimals = if value.fract() == 0.0 || value >= 100.0 {
        0
    } else {
        3
    };
    format!("{value:>10.decimals$}")
}
