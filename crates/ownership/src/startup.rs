//! Decides whether a starting owner must hear from its replicas before it serves.
//!
//! An owner whose directory was rolled back cannot tell that from the directory. It needs either a
//! sign that the files were never replaced, or a witness that saw how far the disk had got.

use std::time::Duration;

/// How long an owner that needs no answer still listens for one. A replica that is up answers
/// within milliseconds, and this is the most that a dead one adds to an agent's restart.
const BRIEF_WAIT: Duration = Duration::from_secs(1);
/// The same for an in-sync standby, which may hold flushed writes that were too recent for the
/// controller to have heard of. It is a third of the 30 s in which a disk must be served again.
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
    /// Whether the leading controller heard this copy at work, and has been listening ever since.
    /// The position that the controller has witnessed is then as recent as the copy's last report.
    pub was_monitored: bool,
}

/// How long a starting owner waits for a replica that does not answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReplicaWait {
    /// It serves after this time. Should the replica turn out to be ahead, the replica refuses it.
    AtMost(Duration),
    /// It waits until the replica answers or leaves the record, or an operator overrules the wait.
    UntilAnswered,
}

impl StartEvidence {
    /// How long to wait for one replica. `is_in_sync` says whether the record lists that replica as
    /// holding every acknowledged write.
    pub fn wait_for_replica(self, is_in_sync: bool) -> ReplicaWait {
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
