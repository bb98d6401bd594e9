//! Decides whether a starting owner must get a response from its replicas before it serves.
//!
//! An owner whose directory was rolled back cannot tell that from the directory's contents. It
//! needs either a sign that the files were never replaced, or a controller or replica that saw how
//! far the disk had got.
//!
//! The registry may have been restored instead, and have forgotten that a replica took the disk
//! over. Only a controller that has run since the owner last served can rule that out.

use std::time::Duration;

/// How long an owner that needs no response still waits for one. A replica that is up responds
/// within milliseconds, and this is the most that a dead one adds to an agent's restart.
const BRIEF_WAIT: Duration = Duration::from_secs(1);
/// How long such an owner waits for an in-sync standby, which may hold flushed writes that were too
/// recent to have been reported to the controller. It is a third of the 30 s in which a disk must
/// be served again.
const IN_SYNC_WAIT: Duration = Duration::from_secs(10);

/// What a copy's files say about what happened to them since they were last known to be current.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileEvidence {
    /// They are the same files in the same mount, and nothing else has rewritten them. Only the
    /// agent's process has ended, so they were not rolled back.
    Untouched,
    /// They seem to be the same files, but the file system may have been mounted anew. A reboot and
    /// a power loss look like this, and so does a block device that was reverted to a snapshot.
    Remounted,
    /// They were copied, or overwritten from outside.
    Replaced,
}

/// All that a starting owner knows about whether it was rolled back, before it asks its replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StartEvidence {
    /// What its own files say.
    pub files: FileEvidence,
    /// Whether the leading controller had a report from this copy while it served, and has been
    /// receiving reports ever since. The controller's high-water mark for the copy, which is the
    /// latest position that it saw, is then as recent as the copy's last report.
    pub was_monitored: bool,
    /// Whether the leading controller had a report from this copy while it served, and has led ever
    /// since. The controller would then have noticed if the registry was restored to an earlier
    /// state.
    pub is_registry_vouched_for: bool,
    /// Whether this copy may have begun a handoff in the last epoch that it won.
    pub may_have_handed_over: bool,
}

/// How long a starting owner waits for a replica that does not answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReplicaWait {
    /// The owner serves after this time. If the replica turns out to be ahead, it refuses the
    /// owner's stream.
    AtMost(Duration),
    /// The owner waits until the replica responds or leaves the record, or an operator forces the
    /// start.
    UntilAnswered,
}

impl StartEvidence {
    /// Returns how long to wait for one replica. `is_in_sync` says whether the record lists that
    /// replica as holding every acknowledged write.
    pub fn wait_for_replica(self, is_in_sync: bool) -> ReplicaWait {
        let may_own_the_disk = is_in_sync || self.may_have_handed_over;
        if may_own_the_disk && !self.is_registry_vouched_for {
            return ReplicaWait::UntilAnswered;
        }
        match (self.files, self.was_monitored) {
            (FileEvidence::Remounted, true) if is_in_sync => ReplicaWait::AtMost(IN_SYNC_WAIT),
            (FileEvidence::Untouched, _) | (FileEvidence::Remounted, true) => {
                ReplicaWait::AtMost(BRIEF_WAIT)
            }
            (FileEvidence::Remounted, false) | (FileEvidence::Replaced, _) => {
                ReplicaWait::UntilAnswered
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_killed_owner_waits_only_for_a_possible_successor_that_no_controller_can_rule_out() {
        for case in 0..8 {
            let [is_registry_vouched_for, may_have_handed_over, is_in_sync] =
                [1, 2, 4].map(|bit| case & bit != 0);
            let evidence = StartEvidence {
                files: FileEvidence::Untouched,
                was_monitored: false,
                is_registry_vouched_for,
                may_have_handed_over,
            };
            let waits = evidence.wait_for_replica(is_in_sync) == ReplicaWait::UntilAnswered;
            assert_eq!(
                waits,
                matches!(case, 2 | 4 | 6),
                "{evidence:?}, in sync: {is_in_sync}"
            );
        }
    }
}
