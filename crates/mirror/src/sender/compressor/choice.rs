//! Chooses how a stream compresses each copy batch. Nothing here does I/O or reads a clock.
//!
//! A batch is compressed only if all of these hold:
//!
//! - A shared link is full at this moment. So if compressing cannot keep up with the link, raw batches
//!   fill the rest of it.
//! - Compression *pays*: the time that it saves on the link is at least the time for which the link
//!   stands idle. The stream then carries at least as much data as the link could without compression.
//!   Otherwise a CPU or a drive at either end is the limit, and compression pauses.
//! - The peer has not lately said that it is short of CPU time.
//! - The batches before it were compressible. If not, attempts become ever rarer.
//! - The host has CPU time left in its budget.
//!
//! The codec is the strongest that suits the link's rate and what is left of that budget.
//! `journal/compression.md` has the measurements. The times below are judgements.

use std::time::{Duration, Instant};

use crate::protocol::compression::Codec;

const MBIT: u64 = 1_000_000 / 8;

/// The codecs from the cheapest to the strongest, each with the fastest link on which it is used. On a
/// faster link, the next cheaper codec would give up a few percent and save several CPUs.
const CODECS: [(Codec, u64); 5] = [
    (Codec::Lz4, u64::MAX),
    (Codec::Zstd(-1), u64::MAX),
    (Codec::Zstd(1), 6000 * MBIT),
    (Codec::Zstd(3), 3000 * MBIT),
    (Codec::Zstd(6), 300 * MBIT),
];

/// A link counts as full for this long after the stream has had to wait for it. It is about the time for
/// which a link's token bucket keeps unused tokens, so little of the link is lost meanwhile.
const FULL_TIME: Duration = Duration::from_millis(10);
/// How often the stream judges whether compression pays.
pub(crate) const PERIOD: Duration = Duration::from_millis(100);
/// How much time a stream may lose before its first pause. It covers a slow start.
const FIRST_BALANCE: Duration = Duration::from_millis(200);
/// The most that earlier gains can make up for. It covers a drive that stalls during a sync.
const BALANCE_MAX: Duration = Duration::from_secs(1);
/// Each pause after a loss is twice as long as the one before, between these limits. At the upper
/// limit, trying again for one period costs a little over 1% at most.
const PAUSE_MIN: Duration = Duration::from_millis(250);
const PAUSE_MAX: Duration = Duration::from_secs(8);
/// How long compression pauses when the peer is short of CPU time.
const PEER_PAUSE: Duration = Duration::from_secs(1);
/// The most batches that are sent without an attempt after an incompressible one.
const SKIPPED_BATCHES_MAX: u32 = 63;
/// A stream counts as compressing for this many batches after one that has shrunk.
const RECENT_BATCHES: u32 = 8;

/// The shared links that a stream crosses, at one moment.
#[derive(Clone, Copy, Debug)]
pub(crate) struct LinkState {
    /// The rate of the slowest.
    pub bytes_per_second: u64,
    /// How long the next copy batch must wait for them.
    pub wait: Duration,
}

/// What became of a link's time during one [`PERIOD`].
#[derive(Clone, Copy, Debug)]
pub(crate) struct LinkUse {
    pub bytes_per_second: u64,
    /// The time in which no stream had anything for the link.
    pub idle: Duration,
}

/// The decisions about one stream's compression. The default compresses nothing.
#[derive(Debug)]
pub(super) struct Choice {
    /// The strongest codec that the link, the peer and the operator allow.
    strongest: Option<Codec>,
    /// Until when a link counts as full.
    full_until: Option<Instant>,
    /// The bytes that compression has saved in this period.
    saved_bytes: u64,
    /// The link's time that compression has saved, less the time for which the link was idle meanwhile.
    balance: Duration,
    paused_until: Option<Instant>,
    next_pause: Duration,
    batches_to_skip: u32,
    /// How many batches are skipped after the next attempt, unless that succeeds.
    next_skip: u32,
    batches_since_gain: u32,
}

impl Default for Choice {
    fn default() -> Self {
        Self {
            strongest: None,
            full_until: None,
            saved_bytes: 0,
            balance: FIRST_BALANCE,
            paused_until: None,
            next_pause: PAUSE_MIN,
            batches_to_skip: 0,
            next_skip: 0,
            batches_since_gain: RECENT_BATCHES,
        }
    }
}

impl Choice {
    /// Takes in the state of the links, if any has a known rate. Of the codecs, only those for which
    /// `is_allowed` holds will be used.
    pub(super) fn update(
        &mut self,
        link: Option<LinkState>,
        is_allowed: impl Fn(Codec) -> bool,
        now: Instant,
    ) {
        self.paused_until.take_if(|until| now >= *until);
        self.full_until.take_if(|until| now >= *until);
        if let Some(link) = link.filter(|link| !link.wait.is_zero()) {
            self.full_until = Some(now + link.wait + FULL_TIME);
        }
        let is_wanted = self.full_until.is_some() && self.paused_until.is_none();
        let rate = link.filter(|_| is_wanted).map(|link| link.bytes_per_second);
        let suits = |&(codec, rate_max): &(Codec, u64)| {
            is_allowed(codec) && rate.is_some_and(|rate| rate <= rate_max)
        };
        self.strongest = CODECS.into_iter().rfind(suits).map(|(codec, _)| codec);
    }

    /// Judges whether compression has paid since the previous call, and pauses it if not.
    pub(super) fn end_period(&mut self, link: LinkUse, now: Instant) {
        let saved_bytes = std::mem::take(&mut self.saved_bytes);
        if saved_bytes == 0 || self.paused_until.is_some() {
            return;
        }
        let saved = Duration::from_secs_f64(saved_bytes as f64 / link.bytes_per_second as f64);
        let balance = (self.balance + saved).checked_sub(link.idle);
        self.balance = balance.unwrap_or_default().min(BALANCE_MAX);
        if balance.is_none() {
            self.pause_until(now + self.next_pause);
            self.next_pause = PAUSE_MAX.min(2 * self.next_pause);
        } else if self.balance == BALANCE_MAX {
            self.next_pause = PAUSE_MIN;
        }
    }

    /// Records that the peer has no CPU time to spare for decompressing.
    pub(super) fn peer_is_short_of_cpu(&mut self, now: Instant) {
        self.pause_until(now + PEER_PAUSE);
    }

    fn pause_until(&mut self, until: Instant) {
        self.paused_until = self.paused_until.max(Some(until));
        self.strongest = None;
    }

    /// Returns the strongest codec for the next batch, or `None` if it is to be sent as it is.
    pub(super) fn next_batch(&mut self) -> Option<Codec> {
        self.batches_since_gain = self.batches_since_gain.saturating_add(1);
        let strongest = self.strongest?;
        if self.batches_to_skip > 0 {
            self.batches_to_skip -= 1;
            return None;
        }
        // The next batches may begin before this one's result is known, and must not all be attempts.
        self.batches_to_skip = self.next_skip;
        Some(strongest)
    }

    /// Records that compressing a batch of `bytes` has saved `saved_bytes`.
    pub(super) fn attempted(&mut self, bytes: u64, saved_bytes: u64) {
        self.saved_bytes += saved_bytes;
        if saved_bytes > bytes / 32 {
            self.batches_to_skip = 0;
            self.next_skip = 0;
            self.batches_since_gain = 0;
        } else {
            self.next_skip = SKIPPED_BATCHES_MAX.min(2 * self.next_skip + 1);
        }
    }

    /// Returns whether the next batches are likely to be compressed.
    pub(super) fn is_compressing(&self) -> bool {
        self.batches_since_gain < RECENT_BATCHES
    }
}

/// Returns the strongest codec that a CPU budget allows whose `fullness` is between 0 and 1.
pub(super) fn affordable(fullness: f64) -> Codec {
    let steps = (0..).map(|step| f64::from(step) / CODECS.len() as f64);
    let reached = CODECS
        .iter()
        .zip(steps)
        .filter(|(_, step)| fullness >= *step);
    reached.fold(Codec::Lz4, |_, ((codec, _), _)| *codec)
}

#[cfg(test)]
mod tests {
    use super::*;

    const RATE: u64 = 2500 * MBIT;
    const BATCH_BYTES: u64 = 512 << 10;

    fn full(bytes_per_second: u64) -> Option<LinkState> {
        Some(LinkState {
            bytes_per_second,
            wait: Duration::from_millis(1),
        })
    }

    fn limited_by(mbit: u64) -> Choice {
        let mut choice = Choice::default();
        choice.update(full(mbit * MBIT), |_| true, Instant::now());
        choice
    }

    /// Runs a stream of data that compresses 3:1, and returns its speed over that of raw data. In each
    /// period, `percent` gives the most that it can reach with compression, as a share of that speed.
    fn speedup(periods: u32, percent: impl Fn(u32) -> u32) -> f64 {
        let mut choice = Choice::default();
        let start = Instant::now();
        let mut total_percent = 0;
        for period in 0..periods {
            choice.update(full(RATE), |_| true, start + period * PERIOD);
            let mut idle = Duration::ZERO;
            if choice.next_batch().is_some() {
                let percent = percent(period).min(300);
                let bytes = RATE / 10 * u64::from(percent) / 100;
                choice.attempted(bytes, bytes - bytes / 3);
                idle = PERIOD - PERIOD * percent / 300;
                total_percent += percent;
            } else {
                total_percent += 100;
            }
            let link = LinkUse {
                bytes_per_second: RATE,
                idle,
            };
            choice.end_period(link, start + (period + 1) * PERIOD);
        }
        f64::from(total_percent) / f64::from(100 * periods)
    }

    #[test]
    fn raw_batches_follow_as_soon_as_the_link_has_room() {
        let mut choice = Choice::default();
        let start = Instant::now();
        let mut is_compressed = |wait_millis, at_millis| {
            let link = LinkState {
                bytes_per_second: RATE,
                wait: Duration::from_millis(wait_millis),
            };
            choice.update(
                Some(link),
                |_| true,
                start + Duration::from_millis(at_millis),
            );
            choice.next_batch().is_some()
        };
        assert!(!is_compressed(0, 0));
        assert!(is_compressed(30, 1) && is_compressed(0, 40));
        assert!(!is_compressed(0, 41));
    }

    #[test]
    fn a_slower_link_gets_a_stronger_codec() {
        let codecs = [25_000, 5000, 2500, 100].map(|mbit| limited_by(mbit).next_batch());
        assert_eq!(codecs, [-1, 1, 3, 6].map(|level| Some(Codec::Zstd(level))));
    }

    #[test]
    fn a_fuller_budget_gets_a_stronger_codec() {
        let codecs = [0.01, 0.3, 0.5, 0.7, 1.0].map(affordable);
        assert_eq!(codecs, CODECS.map(|(codec, _)| codec));
    }

    #[test]
    fn a_peer_without_zstd_gets_lz4() {
        let mut choice = Choice::default();
        choice.update(full(RATE), |codec| codec == Codec::Lz4, Instant::now());
        assert_eq!(choice.next_batch(), Some(Codec::Lz4));
    }

    #[test]
    fn compression_that_is_slower_than_the_link_costs_under_two_percent() {
        for percent in [1, 30, 60, 90, 99] {
            let speedup = speedup(3000, |_| percent);
            assert!(speedup > 0.98, "{speedup} at {percent}%");
        }
    }

    #[test]
    fn compression_that_gains_goes_on_although_the_link_is_not_full() {
        assert_eq!(speedup(100, |_| 110), 1.1);
    }

    #[test]
    fn a_drive_that_stalls_now_and_then_does_not_pause_compression() {
        let with_stalls = |period| if period % 20 < 15 { 300 } else { 4 };
        assert_eq!(speedup(100, with_stalls), 2.26);
    }

    #[test]
    fn compression_resumes_once_it_can_pay_again() {
        assert!(speedup(2000, |period| if period < 1000 { 50 } else { 300 }) > 1.9);
    }

    #[test]
    fn a_peer_that_is_short_of_cpu_gets_raw_data_for_a_while() {
        let mut choice = limited_by(2500);
        let now = Instant::now();
        choice.peer_is_short_of_cpu(now);
        for (later, is_compressed) in [(PERIOD, false), (PEER_PAUSE, true)] {
            choice.update(full(RATE), |_| true, now + later);
            assert_eq!(choice.next_batch().is_some(), is_compressed);
        }
    }

    #[test]
    fn incompressible_data_is_seldom_tried_and_needs_no_more_threads() {
        let mut choice = limited_by(25_000);
        let mut attempts = 0;
        for _ in 0..6400 {
            if choice.next_batch().is_some() {
                choice.attempted(BATCH_BYTES, 0);
                attempts += 1;
            }
            assert!(!choice.is_compressing());
        }
        assert!((100..110).contains(&attempts), "{attempts}");
    }

    #[test]
    fn one_incompressible_batch_leaves_the_next_ones_compressed() {
        let mut choice = limited_by(2500);
        for saved_bytes in [BATCH_BYTES / 2, 0].repeat(10) {
            assert!(choice.next_batch().is_some());
            choice.attempted(BATCH_BYTES, saved_bytes);
        }
    }
}
