//! A guest's throughput, latency and stalls, worked out from the times at which its requests
//! completed.

use std::ops::Range;

use anyhow::{Context, Result};

use tidewater_rig::percentile;

use crate::units::{highest, lowest};

/// One request that succeeded.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Completion {
    /// Unix time. fio gives it only to the millisecond.
    pub(crate) at: f64,
    pub(crate) latency_seconds: f64,
    pub(crate) bytes: u64,
    pub(crate) is_write: bool,
}

/// Every request that one guest completed.
#[derive(Debug)]
pub(crate) struct Timeline {
    /// The completions, in order of time.
    completions: Vec<Completion>,
    /// From its first request until it was stopped or refused.
    pub(crate) life: Range<f64>,
    think_seconds: f64,
}

impl Timeline {
    pub(crate) fn new(
        mut completions: Vec<Completion>,
        run_seconds: f64,
        think_seconds: f64,
    ) -> Result<Self> {
        completions.sort_by(|a, b| a.at.total_cmp(&b.at));
        let first = completions
            .first()
            .context("a guest completed no request at all")?;
        let start = first.at - first.latency_seconds;
        Ok(Self {
            completions,
            life: start..start + run_seconds,
            think_seconds,
        })
    }

    fn during(&self, span: &Range<f64>) -> &[Completion] {
        let position = |time| self.completions.partition_point(|done| done.at < time);
        &self.completions[position(span.start)..position(span.end.max(span.start))]
    }

    /// When the first request completed.
    pub(crate) fn first_answer(&self) -> f64 {
        self.completions[0].at
    }

    pub(crate) fn bytes(&self, span: &Range<f64>) -> u64 {
        self.during(span).iter().map(|done| done.bytes).sum()
    }

    /// The size of each write that completed in `span`.
    pub(crate) fn writes(&self, span: &Range<f64>) -> impl Iterator<Item = u64> + use<'_> {
        let writes = self.during(span).iter().filter(|done| done.is_write);
        writes.map(|done| done.bytes)
    }

    pub(crate) fn bytes_per_second(&self, span: &Range<f64>) -> f64 {
        self.bytes(span) as f64 / (span.end - span.start)
    }

    /// The guest's rate in its worst period of `seconds`, or in all of `span` if that is shorter.
    pub(crate) fn worst_bytes_per_second(&self, span: &Range<f64>, seconds: f64) -> f64 {
        let last = (span.end - seconds).max(span.start);
        let starts = (0..).map(|step| span.start + f64::from(step) * 0.05);
        let starts = starts.take_while(|start| *start < last).chain([last]);
        lowest(starts.map(|start| self.bytes_per_second(&(start..span.end.min(start + seconds)))))
    }

    /// The longest time without a completion, counting from and to the ends of `span`. Latencies
    /// alone would miss a flush that hangs, and would understate a stall that caught only a few
    /// requests.
    pub(crate) fn longest_stall_seconds(&self, span: &Range<f64>) -> f64 {
        let times = || self.during(span).iter().map(|done| done.at);
        let gaps = [span.start]
            .into_iter()
            .chain(times())
            .zip(times().chain([span.end]));
        let longest_gap = highest(gaps.map(|(before, after)| after - before)) - self.think_seconds;
        // A guest that pauses by design, between bursts, may hide a stall in the pause.
        let longest_wait = if self.think_seconds > 0.0 {
            self.latency_seconds(span, 100)
        } else {
            0.0
        };
        longest_gap.max(longest_wait)
    }

    /// The latency of each request that completed in `span`.
    pub(crate) fn latencies(&self, span: &Range<f64>) -> impl Iterator<Item = f64> + use<'_> {
        self.during(span).iter().map(|done| done.latency_seconds)
    }

    pub(crate) fn latency_seconds(&self, span: &Range<f64>, percent: usize) -> f64 {
        percentile(self.latencies(span), percent).unwrap_or(f64::NAN)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn completing_at(times: impl Iterator<Item = f64>) -> Timeline {
        let completions = times.map(|at| Completion {
            at,
            latency_seconds: 0.0,
            bytes: 1,
            is_write: true,
        });
        Timeline::new(completions.collect(), 10.0, 0.0).unwrap()
    }

    #[test]
    fn a_freeze_shows_even_if_the_guest_catches_up() {
        let steady = (0..80).map(|tick| f64::from(tick) / 8.0);
        let timeline = completing_at(steady.map(|at| if at > 4.0 { at.max(7.0) } else { at }));
        assert_eq!(timeline.bytes_per_second(&(0.0..10.0)), 8.0);
        assert_eq!(timeline.worst_bytes_per_second(&(0.0..10.0), 2.0), 0.0);
        assert_eq!(timeline.longest_stall_seconds(&(0.0..10.0)), 3.0);
    }

    #[test]
    fn a_freeze_that_lasts_to_the_end_is_a_stall() {
        let timeline = completing_at([0.0, 1.0].into_iter());
        assert_eq!(timeline.longest_stall_seconds(&timeline.life), 9.0);
    }
}
