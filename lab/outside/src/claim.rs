//! What the promises and the documents claim, and how often each claim was tested and broken.

use std::{collections::BTreeMap, fmt};

use serde::{Deserialize, Serialize};

/// Only this many breaches of one claim are described. The others are counted.
const DESCRIBED_BREACHES_MAX: usize = 5;

/// One statement of the documents that clients can test.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize, Serialize)]
pub enum Claim {
    /// The active copy has every write that was flushed.
    FlushedWriteSurvives,
    /// Only a power cut loses an acknowledged write, and never on a connection that outlives it.
    AcknowledgedWriteIsVisible,
    /// Every sector holds a write that was sent to it and was not refused.
    OnlyWrittenDataIsRead,
    /// A host's own copy takes writes only while it is the owner.
    OnlyTheOwnerWrites,
    /// Epochs only rise, and each has one owner, whichever controller is asked.
    EpochsOnlyRise,
    /// A move ends as its commands say, a fault does not fail it, and its ending never changes.
    MovesAreHonest,
    /// A `follow/` guest gets no error from a handoff, a pause, a partition or another agent's crash.
    GuestsOnlyPause,
    /// A stale copy from which a disk is recovered equals the disk at one instant.
    StaleCopyIsAPoint,
    /// A standby's export, and a disk that is recovered from a standby, equal the disk at one instant.
    StandbyIsAPoint,
    /// A protected disk keeps a recovery point through crashes, moves and evacuations.
    StandbyKeepsItsPoint,
    /// A standby has every write that is older than its reported lag.
    LagIsAnUpperBound,
    /// An alert fires within 2 s of the lag passing 5 s.
    LagRaisesAnAlert,
    /// A current sync standby can be promoted over a dead, paused or cut-off owner.
    SyncStandbyCanBePromoted,
    /// A failover promotes all of a VM's disks or none, and lists them truthfully.
    FailoverTakesWholeVms,
    /// A guest that a failover or `--force` has fenced has no further write acknowledged.
    FencedGuestCannotWrite,
    /// A prepared evacuation hands nothing over.
    PreparationMovesNothing,
    /// A host that is called safe has no disk, standby or guest that depends on it.
    SafeHostCanBePoweredOff,
    /// A return brings back what left the host.
    ReturnBringsDisksBack,
    /// A backup is one instant of its disks, with every write flushed before it began.
    BackupIsAnInstant,
    /// A backup's bitmap marks every block that was written since the earlier backup.
    BitmapMarksEveryChange,
    /// A protected VM's standbys, and the disks that are recovered from them, together equal its disks at one instant.
    VmPointIsCommon,
    /// A disk that is made from a template equals it at one instant during the command.
    TemplateCopyIsAnInstant,
    /// Once guests have stopped, `disk verify` finds no difference.
    CopiesAreEqual,
    /// Soon after the last fault, hosts are up, guests write, and moves and standbys advance.
    ClusterRecovers,
    /// Commands exit 0, 1 or 3, and no daemon ends by itself.
    ProgramsBehave,
}

/// How often one claim was tested, and how it was broken.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
struct Tally {
    tests: u64,
    breaches: u64,
    evidence: Vec<String>,
}

/// The results for all claims, and counts of what happened meanwhile.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Verdict {
    claims: BTreeMap<Claim, Tally>,
    counts: BTreeMap<String, u64>,
}

impl Verdict {
    /// Notes one test of `claim`.
    pub(crate) fn test(&mut self, claim: Claim, holds: bool, evidence: impl FnOnce() -> String) {
        let tally = self.claims.entry(claim).or_default();
        tally.tests += 1;
        tally.breaches += u64::from(!holds);
        if !holds && tally.evidence.len() < DESCRIBED_BREACHES_MAX {
            tally.evidence.push(evidence());
        }
    }

    pub(crate) fn count(&mut self, what: &str, amount: usize) {
        *self.counts.entry(what.into()).or_default() += amount as u64;
    }

    /// Adds the results of another run.
    pub fn add(&mut self, other: Self) {
        for (claim, theirs) in other.claims {
            let tally = self.claims.entry(claim).or_default();
            tally.tests += theirs.tests;
            tally.breaches += theirs.breaches;
            tally.evidence.extend(theirs.evidence);
        }
        for (what, amount) in other.counts {
            *self.counts.entry(what).or_default() += amount;
        }
    }

    /// The claims that were broken.
    pub fn broken(&self) -> Vec<Claim> {
        let broken = self.claims.iter().filter(|(_, tally)| tally.breaches > 0);
        broken.map(|(claim, _)| *claim).collect()
    }

    /// Whether anything has put `claim` to the test.
    pub fn has_tested(&self, claim: Claim) -> bool {
        self.claims.contains_key(&claim)
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        for (what, amount) in &self.counts {
            writeln!(out, "{amount:>10} {what}")?;
        }
        for (claim, tally) in &self.claims {
            write!(out, "{:>10} tests of {claim:?}: ", tally.tests)?;
            match tally.breaches {
                0 => writeln!(out, "held")?,
                breaches => writeln!(out, "BROKEN {breaches} times")?,
            }
            for evidence in &tally.evidence {
                writeln!(out, "{:>12} {evidence}", "-")?;
            }
        }
        Ok(())
    }
}
