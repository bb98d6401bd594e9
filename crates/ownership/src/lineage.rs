//! Which guests may go on using a disk when they arrive with memory from another attachment.
//!
//! A guest that migrates takes nothing along but its memory, so the number of its attachment is kept there.
//! That attachment has often been detached by the time the guest runs again, so the list of attachments
//! cannot say whether it was the migration's source or was fenced for another guest. The lineage can.
//!
//! It lists the ended attachments that are allowed, and not those that are barred. So a record that has
//! forgotten something, as after a restore, refuses a guest that it cannot vouch for.

use serde::{Deserialize, Serialize};

use crate::attachments::{Attachment, AttachmentNumber, Attachments, NewcomerStage};

/// A lineage keeps this many of the latest sources. A VM needs more than one only if it is migrated again
/// before it has run.
const SOURCES_MAX: usize = 32;

/// The attachments that have ended, and through which the disk's present guest may have come.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lineage {
    /// The attachments that were detached while a later one went on, oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    sources: Vec<AttachmentNumber>,
    /// The attachments that were fenced while a later one went on, and the sources before those. The later one's
    /// guest may have yet to show where it came from, so they count until the disk is next attached.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    replaced: Vec<AttachmentNumber>,
    /// The attachment of the disk's guest when the lineage began. That guest's memory may name no attachment.
    /// There is none if a guest that had been fenced by then may still exist, because its memory would look the same.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    founder: Option<AttachmentNumber>,
}

/// What a change of the attachments says of the guests of those that it ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Ending {
    /// They have left, perhaps for a later attachment.
    Left,
    /// They may still be there, and must not come back.
    Fenced,
    /// They are fenced, and so is every guest from before the writer, even if the writer has not changed.
    Replaced,
}

impl Lineage {
    pub(crate) fn founded_by(founder: Option<AttachmentNumber>) -> Self {
        Self {
            founder,
            ..Self::default()
        }
    }

    /// The attachments before `own` from which a guest may come to it, given the disk's `attachments`.
    pub fn ancestors(
        &self,
        own: AttachmentNumber,
        attachments: &Attachments,
    ) -> Vec<AttachmentNumber> {
        let ended = self.sources.iter().chain(&self.replaced).copied();
        let all = ended.chain(rightful(attachments).map(|attachment| attachment.number));
        all.filter(|number| *number < own).collect()
    }

    /// Whether a guest may go on under `own` whose memory is from before the lineage began, and so names no
    /// attachment.
    pub fn admits_founder(&self, own: AttachmentNumber, attachments: &Attachments) -> bool {
        self.founder.is_some_and(|founder| {
            founder == own || self.ancestors(own, attachments).contains(&founder)
        })
    }

    /// Whether a request for a boot would do no more than bar the guests that an earlier one has replaced.
    pub fn has_only_replaced(&self) -> bool {
        self.sources.is_empty() && !self.replaced.is_empty()
    }

    /// Bars the guests that have been replaced. This comes before each request to attach the disk, and after a
    /// takeover that leaves a later attachment.
    pub(crate) fn forget_replaced(&mut self) {
        self.replaced.clear();
    }

    /// Follows a change of the attachments from `before` to `after`.
    pub(crate) fn follow(&mut self, before: &Attachments, after: &Attachments, ending: Ending) {
        let has_lost_to_older = |attachment: &Attachment| {
            ending != Ending::Left
                && attachment.stage == NewcomerStage::Reading
                && after.writer().is_some_and(|it| it < attachment.number)
        };
        let ended = rightful(before).filter(|it| after.get(it.number).is_none());
        let ended = (ended.filter(|it| !has_lost_to_older(it))).map(|it| it.number);
        match ending {
            Ending::Left => self.sources.extend(ended),
            Ending::Fenced | Ending::Replaced => self.replaced.extend(ended),
        }
        let has_new_writer = before.writer() != after.writer();
        if ending == Ending::Replaced || (ending == Ending::Fenced && has_new_writer) {
            let is_older = |source: &mut AttachmentNumber| Some(*source) < after.writer();
            self.replaced.extend(self.sources.extract_if(.., is_older));
        }
        // A guest can have gone on only to a later attachment, and only to one that existed in its time.
        let going_on = rightful(after).map(|attachment| attachment.number);
        let latest = going_on.filter(|number| before.has_issued(*number)).last();
        // A write through an older attachment outdates what a guest has read on a later one that has ended. So
        // that one counts only for as long as such a write has to pass through the registry.
        let unwatched = unwatched_writer(before, after);
        for list in [&mut self.sources, &mut self.replaced] {
            list.retain(|number| Some(*number) < latest && unwatched.is_none_or(|it| *number < it));
            list.sort_unstable();
            list.drain(..list.len().saturating_sub(SOURCES_MAX));
        }
    }
}

/// The attachment that may have written during a change from `before` to `after`, or may now write, without the
/// registry hearing of it.
fn unwatched_writer(before: &Attachments, after: &Attachments) -> Option<AttachmentNumber> {
    let is_reading = |attachment: &Attachment| attachment.stage == NewcomerStage::Reading;
    let mut reading = after.newcomers().iter().filter(|it| is_reading(it));
    let is_watched = reading.any(|it| before.get(it.number).is_some_and(is_reading));
    let oldest = after.live().first()?;
    (oldest.stage == NewcomerStage::Writer && !is_watched).then_some(oldest.number)
}

/// The live attachments whose guests are not known to be second boots, oldest first.
fn rightful(attachments: &Attachments) -> impl Iterator<Item = &Attachment> {
    let live = attachments.live().iter();
    live.filter(|attachment| attachment.stage != NewcomerStage::SecondBoot)
}
