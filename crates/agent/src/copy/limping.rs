//! Decides whether a sync standby *limps*, so that guests should stop waiting for it. Nothing here does I/O.
//!
//! A standby limps if guests have spent most of several seconds waiting for confirmations that were late for no
//! reason that its operator has chosen. Distance, a rate limit, a busy guest and a kind of drive that the owner has too
//! are all such reasons. When in doubt, the standby is kept. `journal/limping-standbys.md` has the reasoning.

use std::time::Duration;

use tidewater_mirror::{BUSY_BYTES_PER_SECOND, LATE_AFTER, Lateness};

/// A standby may take this many times as long as a durable write on the owner's own drive.
const SLOWER_MAX: u32 = 10;
/// A standby limps once guests have been held for this much more than half of the time. That takes at least 6 s.
const HELD_MAX: Duration = Duration::from_secs(3);
/// A guest that gets this much through, although it is held at times, is saturating its standby.
const SATURATED_BYTES_PER_SECOND: u64 = 8 * BUSY_BYTES_PER_SECOND;
/// The credit with which a standby stops limping. It doubles with each relapse, up to [`RELAPSES_MAX`] times.
const CREDIT_NEEDED: u32 = 600;
const RELAPSES_MAX: u32 = 6;
/// What a look earns if the standby was prompt throughout, so that 20 s of those are enough. It earns 1 if the standby
/// was slow with an excuse, so that one whose guest never rests gets another chance after ten minutes.
const PROMPT_CREDIT: u32 = 30;
/// What a late confirmation costs. A standby that is late in one look of ten therefore makes no headway.
const LATE_DEBIT: u32 = 10 * PROMPT_CREDIT;

/// What has been seen in about one second.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Look {
    pub length: Duration,
    pub lateness: Lateness,
    /// The longest that this host has kept the agent waiting for a processor.
    pub own_pause: Duration,
    /// How long a durable write has taken on the owner's drive. It is tried only after a late confirmation.
    pub own_drive: Option<Duration>,
    /// How long it has taken to get an answer from the standby's agent, which needs a few round trips and no drive.
    pub path: Option<Duration>,
}

/// The evidence against one standby.
#[derive(Debug, Default)]
pub(super) struct Judge {
    held: Duration,
    /// The credit that a limping standby has earned. It is `None` unless the standby limps.
    credit: Option<u32>,
    verdicts: u32,
    /// The slowest that the owner's drive has lately been.
    own_drive: Duration,
    /// The fastest that the path has been since the trouble began.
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

    pub(super) fn observe(&mut self, look: Look) {
        let is_late = self.is_late(look);
        let Lateness { prompt, slow, .. } = look.lateness;
        if let Some(credit) = self.credit {
            let credit = match (is_late, slow, prompt) {
                (true, ..) => credit.saturating_sub(LATE_DEBIT),
                (false, 1.., _) => credit + 1,
                (false, 0, 1..) => credit + PROMPT_CREDIT,
                (false, 0, 0) => credit,
            };
            let needed = CREDIT_NEEDED << (self.verdicts - 1).min(RELAPSES_MAX);
            self.credit = (credit < needed).then_some(credit);
        } else {
            let rate = look.lateness.bytes as f64 / look.length.as_secs_f64();
            if is_late && rate < SATURATED_BYTES_PER_SECOND as f64 {
                // A wait is counted when it ends, so it may have begun before this look.
                self.held += look.lateness.held.min(2 * look.length);
            }
            self.held = self.held.saturating_sub(look.length / 2);
            if self.held >= HELD_MAX {
                (self.held, self.credit) = (Duration::ZERO, Some(0));
                self.verdicts += 1;
            }
        }
        if self.is_at_rest() {
            (self.own_drive, self.path) = (Duration::ZERO, None);
        }
    }

    fn is_late(&mut self, look: Look) -> bool {
        self.path = self.path.into_iter().chain(look.path).min();
        let Some((own_drive, path)) = look.own_drive.zip(self.path) else {
            return false;
        };
        self.own_drive = own_drive.max(self.own_drive / 2);
        let allowed = LATE_AFTER.max(SLOWER_MAX * self.own_drive) + path + 2 * look.own_pause;
        look.lateness.worst >= allowed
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
            prompt: 6,
            slow: 6,
            worst: ms(150),
            held: ms(1000),
        },
        own_pause: ms(1),
        own_drive: Some(ms(1)),
        path: Some(ms(1)),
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
    fn looks_until_change(judge: &mut Judge, looks: &[Look]) -> Option<usize> {
        let was_limping = judge.is_limping();
        let index = looks.iter().cycle().take(3600).position(|look| {
            judge.observe(*look);
            judge.is_limping() != was_limping
        });
        index.map(|index| index + 1)
    }

    #[test]
    fn a_standby_stays_out_while_it_limps_and_for_longer_after_each_relapse() {
        let judge = &mut Judge::default();
        for seconds in [20, 40, 80] {
            assert_eq!(looks_until_change(judge, &[LIMPING]), Some(6));
            let lossy = [prompt(), prompt(), prompt(), prompt(), LIMPING];
            assert_eq!(looks_until_change(judge, &lossy), None);
            assert_eq!(looks_until_change(judge, &[Look::default()]), None);
            assert_eq!(looks_until_change(judge, &[prompt()]), Some(seconds));
        }
    }

    #[test]
    fn a_standby_that_has_any_excuse_is_kept() {
        let excuses: [fn(&mut Look); 7] = [
            |look| look.own_drive = Some(ms(20)),
            |look| look.own_drive = None,
            |look| look.own_pause = ms(50),
            |look| look.path = Some(ms(300)),
            |look| look.lateness.bytes = 4 << 20,
            |look| look.lateness.held = ms(450),
            |look| look.lateness.held = ms(0),
        ];
        for excuse in excuses {
            let mut look = LIMPING;
            excuse(&mut look);
            assert_eq!(
                looks_until_change(&mut Judge::default(), &[look]),
                None,
                "{look:?}"
            );
        }
    }

    #[test]
    fn a_standby_that_stalls_now_and_then_is_kept() {
        let mut stall = LIMPING;
        stall.lateness.held = ms(9000);
        let looks = [stall, prompt(), prompt(), prompt()];
        assert_eq!(looks_until_change(&mut Judge::default(), &looks), None);
    }
}
