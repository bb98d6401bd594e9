//! Decides whether a sync standby *limps*, so that guests should stop waiting for it. Nothing here does I/O.
//!
//! A standby limps if it has failed its guests for most of several seconds, or again and again, for no reason that its
//! operator has chosen. It fails them while they wait for its late confirmations, and also while its drive stays slow after a
//! *lapse*, in which they had to give it up. Distance, a rate limit, a busy guest and a kind of drive that the owner has too
//! are all such reasons. When in doubt, the standby is kept. `journal/limping-standbys.md` has the reasoning.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_mirror::{LATE_AFTER, Lateness, SATURATED_BYTES_PER_SECOND};

/// A standby may take this many times as long as a durable write on the owner's own drive.
pub(super) const SLOWER_MAX: u32 = 10;
/// A standby limps once guests have been held for this much more than half of the time. That takes at least 6 s.
const HELD_MAX: Duration = Duration::from_secs(3);
/// A standby stops limping once it has earned this much credit, at a second for each second in which it was sound.
const PROBATION: Duration = Duration::from_secs(10);
/// The credit that is needed once a packet has been lost. Most looks at a lossy path see no loss.
const PROBATION_AFTER_LOSS: Duration = Duration::from_secs(15);
/// A verdict within this time of the last one's end is a relapse.
const RELAPSE_WITHIN: Duration = Duration::from_secs(60);
/// A standby limps at once if it has this many lapses within that time. Sound drives have one now and then.
const LAPSES_MAX: usize = 3;
/// The credit that is needed after a relapse. A repaired standby must be back within 30 s, however often it has limped.
/// Under torture it has taken 5 s longer than its credit.
const PROBATION_AFTER_RELAPSE: Duration = Duration::from_secs(20);
/// What a look costs that finds the standby's drive still slow, or its path still losing packets.
const DEBIT: Duration = Duration::from_secs(10);
/// A saturated standby whose drive is slow too can show nothing either way, and earns its credit this many times more slowly.
const SATURATED_DIVISOR: u32 = 5;
/// Of two answers that were asked for together, one that comes this much later has waited for a lost packet.
const RESENT_AFTER: Duration = Duration::from_millis(150);

/// What has been seen in about one second.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Look {
    pub length: Duration,
    pub lateness: Lateness,
    /// The longest that this host has kept the agent waiting for a processor.
    pub own_pause: Duration,
    /// How long a durable write has taken on the owner's drive. It is tried only after a slow confirmation.
    pub own_drive: Option<Duration>,
    /// How long two answers from the standby's agent have taken, each of which needs a few round trips and no drive.
    pub answers: Option<(Duration, Duration)>,
    /// Whether waiting guests have had to give the standby up, although it was connected and the owner's drive was sound.
    pub has_lapsed: bool,
    /// How long an answer has taken that also needs a durable write on the standby's drive. [`Judge::needs_drive_answer`] says when it is asked for.
    pub drive_answer: Option<Duration>,
}

impl Look {
    fn is_saturated(&self) -> bool {
        self.lateness.bytes as f64 >= SATURATED_BYTES_PER_SECOND as f64 * self.length.as_secs_f64()
    }

    /// How much longer an answer has taken for needing the standby's drive.
    fn standbys_drive(&self) -> Option<Duration> {
        let (one, other) = self.answers?;
        Some(self.drive_answer?.saturating_sub(one.max(other)))
    }

    fn shows_loss(&self) -> bool {
        (self.answers)
            .is_some_and(|(one, other)| one.abs_diff(other) >= RESENT_AFTER + 2 * self.own_pause)
    }
}

/// A standby's memory of its owner's verdict, which so outlasts a handoff and a restart of the owner.
#[derive(Debug, Default)]
pub(crate) struct Probation(Mutex<Option<(Duration, Instant)>>);

impl Probation {
    /// Returns whether the probation has begun or ended.
    pub(crate) fn set(&self, left: Option<Duration>) -> bool {
        let told = left.map(|left| (left, Instant::now()));
        std::mem::replace(&mut *self.0.lock(), told).is_some() != told.is_some()
    }

    /// For how long the standby has yet to be sound. An owner repeats its verdict, so an old one has ended.
    pub(super) fn get(&self) -> Option<Duration> {
        let (left, told_at) = (*self.0.lock())?;
        (told_at.elapsed() < RELAPSE_WITHIN).then_some(left)
    }
}

/// The evidence against one standby.
#[derive(Debug, Default)]
pub(super) struct Judge {
    held: Duration,
    /// The credit that a limping standby has earned. It is `None` unless the standby limps.
    credit: Option<Duration>,
    /// When the last verdict ended.
    cleared_at: Option<Instant>,
    /// The credit that ends the present verdict.
    needed: Duration,
    /// When its recent lapses were.
    lapses: Vec<Instant>,
    /// Whether it has had one since the trouble began.
    has_lapsed: bool,
    /// Whether it was saturated at the last look.
    was_saturated: bool,
    /// The slowest that the owner's drive has lately been.
    own_drive: Duration,
    /// The fastest answer since the trouble began.
    path: Option<Duration>,
}

impl Judge {
    pub(super) fn is_limping(&self) -> bool {
        self.credit.is_some()
    }

    /// Whether there is nothing to look for until a guest is held again.
    pub(super) fn is_at_rest(&self) -> bool {
        !self.is_limping() && self.held.is_zero()
    }

    /// Whether the next look must try the standby's drive, because guests may have stopped waiting for that,
    /// or because its confirmations queue behind their data.
    pub(super) fn needs_drive_answer(&self) -> bool {
        if self.is_limping() {
            self.was_saturated
        } else {
            self.has_lapsed
        }
    }

    /// For how long a standby that limps has yet to be sound.
    pub(super) fn probation(&self) -> Option<Duration> {
        Some(self.needed.saturating_sub(self.credit?))
    }

    /// Takes over the verdict of an earlier owner.
    pub(super) fn inherit(&mut self, probation: Duration) {
        if !self.is_limping() {
            self.needed = probation.max(PROBATION);
            self.credit = Some(self.needed.saturating_sub(probation));
        }
    }

    pub(super) fn observe(&mut self, look: &Look, now: Instant) {
        let allowed = self.allowed_time(look);
        self.was_saturated = look.is_saturated();
        if let Some(credit) = self.credit {
            if look.shows_loss() {
                self.needed = self.needed.max(PROBATION_AFTER_LOSS);
            }
            self.credit = Some(next_credit(credit, look, allowed)).filter(|it| *it < self.needed);
            self.cleared_at = Some(now);
        } else {
            self.lapses.retain(|at| now < *at + RELAPSE_WITHIN);
            self.lapses.extend(look.has_lapsed.then_some(now));
            self.has_lapsed |= look.has_lapsed;
            self.held =
                (self.held + self.time_failed(look, allowed)).saturating_sub(look.length / 2);
            if self.held >= HELD_MAX || (look.has_lapsed && self.lapses.len() >= LAPSES_MAX) {
                (self.held, self.credit) = (Duration::ZERO, Some(Duration::ZERO));
                self.needed = match self.cleared_at {
                    Some(at) if now < at + RELAPSE_WITHIN => PROBATION_AFTER_RELAPSE,
                    _ => PROBATION,
                };
            }
        }
        if self.is_at_rest() {
            (self.own_drive, self.path, self.has_lapsed) = (Duration::ZERO, None, false);
        }
    }

    /// For how long the standby has held its guests in `look`, or would have if they had not given it up.
    fn time_failed(&self, look: &Look, allowed: Duration) -> Duration {
        if look.is_saturated() && !look.has_lapsed {
            Duration::ZERO
        } else if look.has_lapsed || look.standbys_drive() >= Some(allowed) {
            look.length
        } else if look.lateness.worst < allowed {
            Duration::ZERO
        } else {
            // A wait is counted when it ends, so it may have begun before this look. That of a lapse has been counted.
            let looks = if self.has_lapsed { 1 } else { 2 };
            look.lateness.held.min(looks * look.length)
        }
    }

    /// Returns how long a confirmation may take. There is no limit while that cannot be told.
    fn allowed_time(&mut self, look: &Look) -> Duration {
        let faster = look.answers.map(|(one, other)| one.min(other));
        self.path = self.path.into_iter().chain(faster).min();
        self.own_drive = look.own_drive.unwrap_or_default().max(self.own_drive / 2);
        (look.own_drive.and(self.path)).map_or(Duration::MAX, |path| {
            LATE_AFTER.max(SLOWER_MAX * self.own_drive) + path + 2 * look.own_pause
        })
    }
}

/// Sound drives stall now and then, so only one that is slow for most of its points loses credit.
fn next_credit(credit: Duration, look: &Look, allowed: Duration) -> Duration {
    let Lateness {
        prompt,
        slow,
        slowest,
        ..
    } = look.lateness;
    let is_slow = slow > prompt && slowest >= allowed;
    if look.shows_loss() || (is_slow && !look.is_saturated()) {
        credit.saturating_sub(DEBIT)
    } else if look.is_saturated() && look.standbys_drive().is_some_and(|it| it < allowed) {
        credit + look.length
    } else if is_slow {
        credit + look.length / SATURATED_DIVISOR
    } else if prompt + slow > 0 {
        credit + look.length
    } else {
        credit
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn ms(millis: u64) -> Duration {
        Duration::from_millis(millis)
    }

    /// A second of a database on a standby that does six writes a second, beside a sound owner.
    const LIMPING: Look = Look {
        length: ms(1000),
        lateness: Lateness {
            bytes: 24 << 10,
            prompt: 4,
            slow: 6,
            slowest: ms(170),
            worst: ms(150),
            held: ms(1000),
        },
        own_pause: ms(1),
        own_drive: Some(ms(1)),
        answers: Some((ms(1), ms(1))),
        has_lapsed: false,
        drive_answer: None,
    };

    fn prompt() -> Look {
        let lateness = Lateness {
            prompt: 5,
            ..Lateness::default()
        };
        Look {
            length: ms(1000),
            lateness,
            ..Look::default()
        }
    }

    /// Shows `judge` the `looks` over and over, and returns after how many it has changed its mind, if within an hour.
    fn looks_until_change((judge, now): &mut (Judge, Instant), looks: &[Look]) -> Option<usize> {
        let was_limping = judge.is_limping();
        let index = looks.iter().cycle().take(3600).position(|look| {
            *now += look.length;
            judge.observe(look, *now);
            judge.is_limping() != was_limping
        });
        index.map(|index| index + 1)
    }

    fn judge() -> (Judge, Instant) {
        (Judge::default(), Instant::now())
    }

    #[test]
    fn a_standby_stays_out_while_it_limps_and_is_back_within_30_s_even_after_relapses() {
        let judge = &mut judge();
        let lossy = Look {
            answers: Some((ms(1), ms(205))),
            ..prompt()
        };
        let mut jittery = LIMPING;
        jittery.lateness.slow = 1;
        for seconds in [15, 20, 20] {
            assert_eq!(looks_until_change(judge, &[LIMPING]), Some(6));
            assert_eq!(looks_until_change(judge, &[LIMPING]), None);
            assert_eq!(
                looks_until_change(judge, &[prompt(), prompt(), prompt(), lossy]),
                None
            );
            assert_eq!(looks_until_change(judge, &[Look::default()]), None);
            assert_eq!(
                looks_until_change(judge, &[prompt(), jittery]),
                Some(seconds)
            );
        }
        assert_eq!(looks_until_change(judge, &[prompt()]), None);
        assert_eq!(looks_until_change(judge, &[LIMPING]), Some(6));
        assert_eq!(looks_until_change(judge, &[prompt()]), Some(10));
    }

    fn lapse() -> Look {
        Look {
            has_lapsed: true,
            ..prompt()
        }
    }

    #[test]
    fn a_standby_limps_at_its_third_lapse_within_a_minute() {
        let every = |seconds| {
            Vec::from_iter((0..seconds).map(|at| if at == 0 { lapse() } else { prompt() }))
        };
        assert_eq!(looks_until_change(&mut judge(), &every(5)), Some(11));
        assert_eq!(looks_until_change(&mut judge(), &every(31)), None);
    }

    #[test]
    fn a_standby_that_was_given_up_limps_if_its_drive_stays_slow_but_not_if_its_host_is_paused() {
        for (answer, limps) in [(ms(1), true), (ms(1000), false)] {
            let (mut judge, now) = judge();
            judge.observe(&lapse(), now);
            for _ in 0..5 {
                let look = Look {
                    lateness: Lateness::default(),
                    answers: Some((answer, answer)),
                    drive_answer: judge.needs_drive_answer().then_some(ms(1000)),
                    ..LIMPING
                };
                judge.observe(&look, now);
            }
            assert_eq!(judge.is_limping(), limps);
        }
    }

    #[test]
    fn a_saturated_standby_is_judged_by_its_drive() {
        for (drive, seconds) in [(ms(2), 10), (ms(170), 50)] {
            let judge = &mut judge();
            judge.0.inherit(PROBATION);
            let mut look = LIMPING;
            (look.lateness.bytes, look.drive_answer) = (4 << 20, Some(drive));
            assert_eq!(looks_until_change(judge, &[look]), Some(seconds));
        }
    }

    #[test]
    fn a_handoff_neither_ends_nor_lengthens_a_probation() {
        for seconds in [4, 15, 20] {
            let judge = &mut judge();
            judge.0.inherit(Duration::from_secs(seconds));
            assert_eq!(judge.0.probation(), Some(Duration::from_secs(seconds)));
            assert_eq!(
                looks_until_change(judge, &[prompt()]),
                seconds.try_into().ok()
            );
        }
    }

    #[test]
    fn a_standby_that_has_any_excuse_is_kept() {
        let excuses: [fn(&mut Look); 7] = [
            |look| look.own_drive = Some(ms(20)),
            |look| look.own_drive = None,
            |look| look.own_pause = ms(50),
            |look| look.answers = Some((ms(300), ms(300))),
            |look| look.lateness.bytes = 4 << 20,
            |look| look.lateness.held = ms(450),
            |look| look.lateness.held = ms(0),
        ];
        for excuse in excuses {
            let mut look = LIMPING;
            excuse(&mut look);
            assert_eq!(looks_until_change(&mut judge(), &[look]), None, "{look:?}");
        }
    }

    #[test]
    fn a_standby_that_stalls_now_and_then_is_kept() {
        let mut stall = LIMPING;
        stall.lateness.held = ms(9000);
        let looks = [stall, prompt(), prompt(), prompt()];
        assert_eq!(looks_until_change(&mut judge(), &looks), None);
    }
}
