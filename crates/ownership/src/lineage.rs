//! Which guests may go on using a disk when they arrive with memory from another attachment.
//!
//! A guest that migrates takes nothing along but its memory, so the number of its attachment is kept there.
//! That attachment has often been detached by the time the guest runs again, so the list of attachments
//! cannot say whether it was the migration's source or was fenced for another guest. The lineage can.

use serde::{Deserialize, Serialize};

use crate::attachments::AttachmentNumber;

/// The attachments through which the disk's present guest may have come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lineage {
    /// A guest whose memory is from an attachment before this one has been replaced by another.
    pub first: AttachmentNumber,
    /// The latest newcomer that has taken the disk, which becomes `first` with the next attachment. Until
    /// then its own guest may have yet to show where it came from.
    pub(crate) heir: AttachmentNumber,
    /// How many forced starts may have lost flushed writes. Such a start outdates even a guest that had
    /// flushed all its writes and stopped.
    pub rollbacks: u32,
    /// The attachment of the disk's guest when the lineage began. That guest's memory may name no attachment.
    /// There is none if a guest that had been fenced by then may still exist, because its memory would look the same.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) founder: Option<AttachmentNumber>,
}

impl Lineage {
    /// Whether a guest may go on whose memory is from before the lineage began, and so names no attachment.
    pub fn admits_founder(&self) -> bool {
        self.rollbacks == 0 && self.founder.is_some_and(|founder| self.first <= founder)
    }
}
