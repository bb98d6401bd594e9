//! When a disk's schedule takes a snapshot, and which of its own it deletes.
//!
//! Invariant: a snapshot that may still be read is deleted only once the schedule has its full number of newer ones that can be.
//!
//! Say that an hourly schedule keeps a day, and that the clock jumps ahead by a year. Every snapshot then looks too old. But only
//! one is taken, so only one has 24 newer ones, and the others stay. The same holds after a week in which none could be taken.

use serde::{Deserialize, Serialize};

use crate::ids::{SnapshotId, SnapshotName};
use crate::record::UnixSeconds;
use crate::snapshots::{SNAPSHOTS_MAX, Snapshot};

/// No schedule is overdue sooner than this. It is a judgement, which allows for an election or a handoff.
const OVERDUE_SECONDS_MIN: u64 = 30;

/// A disk's order to take snapshots at regular times.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SnapshotSchedule {
    /// The length of a period, each of which gets one snapshot. It is not zero.
    pub every_seconds: u64,
    /// For how long each is kept at least.
    pub keep_seconds: u64,
    /// Which copy takes them.
    pub taker: Taker,
    /// The VM whose disks are taken together.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub vm: Option<String>,
    /// When it was ordered.
    pub since: UnixSeconds,
}

/// The copy that takes a schedule's snapshots.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Taker {
    /// The owner, which sends them to its replicas.
    Owner,
    /// The standby, at its recovery point. No other copy gets them, unless that standby becomes the owner.
    Standby,
}

/// What the reports say of one snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Whereabouts {
    /// It can be read now.
    Held,
    /// It cannot be read now, but a copy may hold it.
    Unknown,
    /// No copy holds it.
    Lost,
}

impl Taker {
    fn prefix(self) -> &'static str {
        match self {
            Self::Owner => "auto-",
            Self::Standby => "standby-",
        }
    }

    /// The name of the scheduled snapshot `id`, such as `auto-20270110-140500-3f9a0c1b`. `time` has only digits and hyphens.
    pub fn name(self, id: SnapshotId, time: &str) -> SnapshotName {
        let name = format!("{}{time}-{:08x}", self.prefix(), id.0 >> 32);
        name.parse().expect("it is short, and has a name's letters")
    }
}

impl Snapshot {
    /// The copy that took it, if a schedule ordered that.
    ///
    /// The name says so, since each copy stores that, and it therefore outlasts the registry. It ends with a part of the
    /// snapshot's own id, which nobody who chooses a name can know.
    pub fn scheduled_on(&self) -> Option<Taker> {
        let name = self.name.as_str();
        let takers = [Taker::Owner, Taker::Standby];
        let taker = (takers.into_iter()).find(|it| name.starts_with(it.prefix()))?;
        let (_, end) = name.rsplit_once('-')?;
        (end.len() == 8 && u64::from_str_radix(end, 16) == Ok(self.id.0 >> 32)).then_some(taker)
    }

    /// Whether a standby took it, so that an owner need not hold it.
    pub fn is_standbys(&self) -> bool {
        self.scheduled_on() == Some(Taker::Standby)
    }
}

impl SnapshotSchedule {
    /// How many snapshots it keeps, however old they are.
    pub fn count(&self) -> u64 {
        self.keep_seconds.div_ceil(self.every_seconds).max(1)
    }

    /// Whether the present period lacks its snapshot. `phase` shifts the periods, so that a fleet's do not all begin at once.
    pub fn is_due(&self, taken: &[Snapshot], phase: u64, now: UnixSeconds) -> bool {
        let period =
            |time: u64| time.saturating_add(phase % self.every_seconds) / self.every_seconds;
        // Only the last counts, so a clock that has been set back leaves no gap.
        latest(taken).is_none_or(|it| period(it.taken_at) != period(now))
    }

    /// Whether it has missed a whole period.
    pub fn is_overdue(&self, taken: &[Snapshot], now: UnixSeconds) -> bool {
        let limit = (self.every_seconds.saturating_mul(2)).max(OVERDUE_SECONDS_MIN);
        let is_past = |time: u64| now.abs_diff(time) > limit;
        is_past(self.since) && latest(taken).is_none_or(|it| is_past(it.taken_at))
    }

    /// Which of `taken`, whose last has just been confirmed, are to be deleted.
    pub fn expired(
        &self,
        taken: &[Snapshot],
        now: UnixSeconds,
        whereabouts: impl Fn(&Snapshot) -> Whereabouts,
    ) -> Vec<SnapshotId> {
        let (mut newer, mut spare) = (0, Vec::new());
        for snapshot in (taken.iter().rev()).filter(|it| it.scheduled_on().is_some()) {
            match whereabouts(snapshot) {
                _ if newer >= self.count() => spare.push(snapshot),
                Whereabouts::Lost => spare.push(snapshot),
                Whereabouts::Held => newer += 1,
                Whereabouts::Unknown => {}
            }
        }
        let is_old = |it: &&&Snapshot| now.abs_diff(it.taken_at) >= self.keep_seconds;
        let old = Vec::from_iter(spare.iter().filter(is_old).map(|it| it.id));
        match old.is_empty() && taken.len() >= SNAPSHOTS_MAX {
            // The next one needs a place.
            true => Vec::from_iter(spare.last().map(|it| it.id)),
            false => old,
        }
    }
}

/// The last of `taken` that a schedule has ordered.
fn latest(taken: &[Snapshot]) -> Option<&Snapshot> {
    taken.iter().rfind(|it| it.scheduled_on().is_some())
}
