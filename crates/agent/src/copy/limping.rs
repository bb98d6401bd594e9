//! Decides whether a sync standby *limps*, so that guests should stop waiting for it. Nothing here does I/O.
//!
//! A standby limps if guests have spent most of several seconds waiting for confirmations that were late for no
//! reason that its operator has chosen. Distance, a rate limit, a busy guest and a kind of drive that the owner has too
//! are all such reasons. When in doubt, the standby is kept. `journal/limping-standbys.md` has the reasoning.

use std::time::{Duration, Instant};

use tidewater_mirror::{BUSY_BYTES_PER_SECOND, LATE_AFTER, Lateness};

/// A standby may take this many times as long as a durable write on the owner's own drive.
const SLOWER_MAX: u32 = 10;
/// A standby limps once guests have been held for this much more than half of the time. That takes at least 6 s.
const HELD_MAX: Duration = Duration::from_secs(3);
/// A guest that gets this much through, although it is held at times, is saturating its standby.
const SATURATED_BYTES_PER_SECOND: u64 = 8 * BUSY_BYTES_PER_SECOND;
/// A standby stops limping once it has earned this much credit, at a second for each second in which it was sound.
const PROBATION: Duration = Duration::from_secs(15);
/// A verdict within this time of the last one's end is a relapse.
const RELAPSE_WITHIN: Duration = Duration::from_secs(60);
/// The credit that is needed after one. A repaired standby must be back within 30 s, however often it has limped.
const PROBATION_AFTER_RELAPSE: Duration = Duration::from_secs(24);
/// What a look costs that finds the standby's drive still slow, or its path still losing packets.
const DEBIT: Duration = Duration::from_secs(10);
/// A saturated standby can show nothing either way, and earns its credit this many times more slowly.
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
}

impl Look {
    fn is_saturated(&self) -> bool {
        self.lateness.bytes as f64 >= SATURATED_BYTES_PER_SECOND as f64 * self.length.as_secs_f64()
    }

    fn shows_loss(&self) -> bool {
        (self.answers)
            .is_some_and(|(one, other)| one.abs_diff(other) >= RESENT_AFTER + 2 * self.own_pause)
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
    has_relapsed: bool,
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

    pub(super) fn observe(&mut self, look: &Look, now: Instant) {
        let allowed = self.allowed_time(look);
        if let Some(credit) = self.credit {
            let needed = match self.has_relapsed {
                true => PROBATION_AFTER_RELAPSE,
                false => PROBATION,
            };
            self.credit = Some(next_credit(credit, look, allowed)).filter(|it| *it < needed);
            self.cleared_at = Some(now);
        } else {
            if look.lateness.worst >= allowed && !look.is_saturated() {
                // A wait is counted when it ends, so it may have begun before this look.
                self.held += look.lateness.held.min(2 * look.length);
            }
            self.held = self.held.saturating_sub(look.length / 2);
            if self.held >= HELD_MAX {
                (self.held, self.credit) = (Duration::ZERO, Some(Duration::ZERO));
                self.has_relapsed = self.cleared_at.is_some_and(|at| now < at + RELAPSE_WITHIN);
            }
        }
        if self.is_at_rest() {
            (self.own_drive, self.path) = (Duration::ZERO, None);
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
        for seconds in [15, 24, 24] {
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
        assert_eq!(looks_until_change(judge, &[prompt()]), Some(15));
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
