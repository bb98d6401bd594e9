//! The rule by which a drive or a path is judged slow, and well again. Nothing here does I/O or reads a clock.
//!
//! A suspect is judged by nearly the best of its recent samples, and its peers by nearly their worst. So trouble that
//! comes over the whole fleet raises the standard before it accuses anyone.

use tidewater_api::health::{DriveHealth, HostPart, PathHealth, Symptom};

use crate::fleet::host_status::Seconds;

/// A drive is slow if it takes this many times as long as the median of its peers. That is half of the tenfold
/// slowdown which must be noticed.
const DRIVE_FACTOR: u32 = 5;
/// No drive is slow that is faster than this, which is 250 requests or 62 MiB a second. A sound drive in
/// software has needed 2.4 ms on a machine that was short of processors.
const FLASH_FLOOR_MICROS: u32 = 4000;
/// The same for a hard disk, which may need 12 ms for a seek.
const SPINNING_FLOOR_MICROS: u32 = 25_000;
/// A drive without peers is slow at this many times its floor, which no sound drive of its kind reaches.
const LONE_FACTOR: u32 = 10;
/// A path is slow if it loses more than this. A sync standby then makes every hundredth commit wait for a timer.
const LOST_PER_MILLE_MAX: u32 = 10;
/// Data that waits for this much of the time is limited by the network.
const HELD_PERCENT: u32 = 75;
/// A link that carries this fraction of its rate is busy, and not slow.
const BUSY_DIVISOR: u64 = 4;
/// Losses count as common for this long after they last were. Congestion wanders, and may rest on one host for a while.
pub(super) const CONGESTION_SECONDS: Seconds = 60.0;

/// A drive must be well for this long before its verdict ends. Its agent keeps probing it.
const DRIVE_PROBATION_SECONDS: Seconds = 10.0;
/// The same for a path. One that is avoided carries nothing, so only its next use can show that it is still slow.
const PATH_PROBATION_SECONDS: Seconds = 20.0;
/// Each relapse makes the probation this many times as long, up to [`RELAPSES_MAX`] times over.
const RELAPSE_FACTOR: Seconds = 4.0;
const RELAPSES_MAX: u8 = 4;
/// A new verdict within this time of the last one's end is a relapse.
const RELAPSE_SECONDS: Seconds = 1800.0;

/// What one report says about a drive or a path.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Evidence {
    Slow(Symptom),
    /// It is too good for a verdict to begin, and too bad for one to end.
    Mixed,
    Sound,
}

/// How many hosts and lone paths may have a verdict at once. More than that have a common cause, and moving
/// copies among them would only add to the load.
pub(super) fn culprits_max(hosts: usize) -> usize {
    (2 + hosts / 50).min(64)
}

/// Weighs a drive against the median service time of the others of its kind.
pub(super) fn weigh_drive(drive: &DriveHealth, peers_micros: Option<u32>) -> Evidence {
    let floor = match drive.spins {
        true => SPINNING_FLOOR_MICROS,
        false => FLASH_FLOOR_MICROS,
    };
    let limit = peers_micros.map_or(floor * LONE_FACTOR, |peers| {
        floor.max(peers.saturating_mul(DRIVE_FACTOR))
    });
    match drive.service_micros {
        micros if micros.low > limit => Evidence::Slow(Symptom::ServiceMicros(micros.low)),
        micros if micros.high > limit / 4 * 3 => Evidence::Mixed,
        _ => Evidence::Sound,
    }
}

/// Whether a drive would be less than sound beside the fastest peers.
pub(super) fn is_doubtful(drive: &DriveHealth) -> bool {
    weigh_drive(drive, Some(0)) != Evidence::Sound
}

/// What the paths that may share a bottleneck with one path deliver together, in bytes a second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Company {
    /// The sum over all those that lose packets or keep data waiting.
    pub troubled: u128,
    /// The sum over those that are [narrow](is_narrow). TCP shares a link about evenly, so faster ones have
    /// another bottleneck.
    pub narrow: u128,
}

/// Which kinds of trouble are [common](is_common) among a path's peers.
#[derive(Clone, Copy, Debug)]
pub(super) struct Common {
    pub losses: bool,
    pub low_rates: bool,
    pub lateness: bool,
}

/// Whether this much traffic shows that a link of `link` bytes a second works.
pub(super) fn fills(bytes_per_second: u128, link: u64) -> bool {
    bytes_per_second >= (link / BUSY_DIVISOR).into()
}

/// Whether the network holds `path` to a small part of its `link`.
pub(super) fn is_narrow(path: &PathHealth, link: u64) -> bool {
    path.held_percent.high >= HELD_PERCENT && !fills(path.bytes_per_second.into(), link)
}

/// Weighs a path whose ends are meant to exchange `link` bytes a second. A full link also loses packets and
/// keeps data waiting, so neither counts if the path's `company` fills one.
pub(super) fn weigh_path(
    path: &PathHealth,
    link: u64,
    company: Company,
    common: Common,
) -> Evidence {
    let loses = |per_mille| {
        per_mille > LOST_PER_MILLE_MAX && !fills(company.troubled, link) && !common.losses
    };
    let is_narrow = is_narrow(path, link) && !fills(company.narrow, link) && !common.low_rates;
    if is_narrow && path.held_percent.low >= HELD_PERCENT {
        Evidence::Slow(Symptom::BytesPerSecond(path.bytes_per_second))
    } else if loses(path.lost_per_mille.low) {
        Evidence::Slow(Symptom::LostPerMille(path.lost_per_mille.low))
    } else if path.is_late && !common.lateness {
        Evidence::Slow(Symptom::Lateness)
    } else if is_narrow || loses(path.lost_per_mille.high) {
        Evidence::Mixed
    } else {
        Evidence::Sound
    }
}

/// Whether a path has lost too much for some time, whatever the cause.
pub(super) fn keeps_losing(path: &PathHealth) -> bool {
    path.lost_per_mille.low > LOST_PER_MILLE_MAX
}

/// Whether a path loses enough to make another's losses unremarkable, whatever the cause.
pub(super) fn is_lossy_peer(path: &PathHealth) -> bool {
    path.lost_per_mille.high > LOST_PER_MILLE_MAX / 2
}

/// Whether a path is no worse than its peers, if `ailing` other paths have the same trouble and `sound` hosts have
/// shown that they can do better. A minority is enough, because trouble shows only on the paths that are pushed hardest.
pub(super) fn is_common(ailing: u128, sound: u128) -> bool {
    3 * ailing > sound
}

/// Whether a host is the cause of its slow paths. `others` says, for each of them, how many the other end has.
pub(super) fn is_at_fault(others: impl ExactSizeIterator<Item = usize>) -> bool {
    let own = others.len();
    others.filter(|count| *count < own).count() >= 2
}

/// The history of one drive or path that has been found slow.
#[derive(Clone, Copy, Debug)]
pub(super) struct Case {
    pub symptom: Symptom,
    pub relapses: u8,
    stage: Stage,
    /// When its last verdict ended.
    cleared_at: Option<Seconds>,
}

#[derive(Clone, Copy, Debug)]
enum Stage {
    Clear,
    /// Every report since this time has found it slow.
    Suspected(Seconds),
    /// It has a verdict, and was last found less than sound at this time.
    Judged(Seconds),
}

impl Case {
    pub(crate) fn new(symptom: Symptom) -> Self {
        Self {
            symptom,
            relapses: 0,
            stage: Stage::Clear,
            cleared_at: None,
        }
    }

    /// A verdict of an earlier leader.
    pub(super) fn inherited(symptom: Symptom, relapses: u8, now: Seconds) -> Self {
        Self {
            relapses: relapses.min(RELAPSES_MAX),
            stage: Stage::Judged(now),
            ..Self::new(symptom)
        }
    }

    pub(super) fn is_judged(&self) -> bool {
        matches!(self.stage, Stage::Judged(_))
    }

    /// Whether there is nothing left to remember.
    pub(crate) fn is_closed(&self) -> bool {
        matches!(self.stage, Stage::Clear) && self.cleared_at.is_none()
    }

    /// Takes in one report about `part`. A verdict begins once it has been slow for `patience`, if that is given.
    pub(super) fn observe(
        &mut self,
        part: &HostPart,
        evidence: Evidence,
        now: Seconds,
        patience: Option<Seconds>,
    ) {
        self.cleared_at.take_if(|at| now - *at > RELAPSE_SECONDS);
        let probation = RELAPSE_FACTOR.powi(self.relapses.into())
            * match part {
                HostPart::Drive(_) => DRIVE_PROBATION_SECONDS,
                HostPart::Path(_) => PATH_PROBATION_SECONDS,
            };
        self.stage = match (self.stage, evidence) {
            (Stage::Judged(at), Evidence::Sound) if now - at >= probation => {
                self.cleared_at = Some(now);
                Stage::Clear
            }
            (Stage::Judged(at), Evidence::Sound) => Stage::Judged(at),
            (Stage::Judged(_), Evidence::Slow(_) | Evidence::Mixed) => Stage::Judged(now),
            (Stage::Suspected(since), Evidence::Slow(symptom))
                if patience.is_some_and(|patience| now - since >= patience) =>
            {
                self.symptom = symptom;
                self.relapses =
                    (self.cleared_at).map_or(0, |_| RELAPSES_MAX.min(self.relapses + 1));
                Stage::Judged(now)
            }
            (Stage::Suspected(since), Evidence::Slow(_)) => Stage::Suspected(since),
            (Stage::Clear, Evidence::Slow(_)) => Stage::Suspected(now),
            (Stage::Clear | Stage::Suspected(_), Evidence::Mixed | Evidence::Sound) => Stage::Clear,
        };
    }
}
