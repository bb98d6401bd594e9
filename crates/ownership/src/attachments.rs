//! The attachments of one disk: which guests may use it, and which have been fenced.
//!
//! An attachment gives one host's guest the right to use a disk. Each attachment has a number that
//! is never used again, and the disk remembers the highest number that it has issued. An attachment
//! whose number has been issued, and which is no longer listed, is fenced for good. Because of this,
//! two versions of the list can be merged in any order without reviving a fenced attachment, even
//! if one of them comes from a registry that was restored from a backup.
//!
//! A live migration adds a *newcomer*, which is an attachment that may not write yet. The list also
//! holds what is known of each newcomer's guest, because a VM that was booted a second time must
//! not take the disk from the one that runs. That knowledge only grows, so it merges too.

use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::ids::HostName;
use crate::refusal::{Refusal, require};

/// The most hosts that a disk may be attached to. A guest needs one, and two while it migrates.
/// The rest is room for migrations that were abandoned without a detach.
pub const ATTACHED_MAX: usize = 16;

/// Identifies one attachment among all that a disk has ever had. The first is number 1.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct AttachmentNumber(pub u32);

impl AttachmentNumber {
    /// No attachment has this number, so a guest that presents it is treated as fenced.
    pub const NONE: Self = Self(0);
}

impl fmt::Display for AttachmentNumber {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl FromStr for AttachmentNumber {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, ParseIntError> {
        text.parse().map(Self)
    }
}

/// One host's right to use a disk.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Attachment {
    /// The number that the guest's requests carry to the disk's owner.
    pub number: AttachmentNumber,
    /// The only host through which the attachment may be used.
    pub host: HostName,
    /// Whether the attachment is still a newcomer, and what is known of its guest if so.
    pub stage: NewcomerStage,
}

/// What is known of a newcomer's guest. A stage never goes back to an earlier one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum NewcomerStage {
    /// The guest has read nothing beyond the disk's first 4 KiB.
    Unread,
    /// The guest has read further, and no other guest has written since.
    Reading,
    /// The attachment is no longer a newcomer, because its guest has taken the disk over or because
    /// it has been the disk's only attachment. Every older attachment has ended.
    Writer,
    /// Another guest went on running after this one had begun to use the disk. This guest therefore
    /// did not migrate here, and what it has read may be out of date. It will never write.
    SecondBoot,
}

/// What a disk's owner asks the registry to record about a newcomer. If several steps are due at
/// once, the owner takes them in this order, which favours the guest that writes now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum NewcomerStep {
    /// The writer is about to write after the newcomer has read, or another guest is running.
    MarkSecondBoot,
    /// The newcomer is a second boot and has tried to write, so it is fenced.
    Fence,
    /// The newcomer is about to read beyond the disk's first 4 KiB for the first time.
    MarkReading,
    /// The newcomer is about to write for the first time, so every older attachment is fenced.
    TakeOver,
}

/// What a request to attach a disk does about the disk's attachments to other hosts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum AttachMode {
    /// The request is refused if there are any.
    #[default]
    Exclusive,
    /// They stay until the new attachment's first write, which fences them unless it comes from a
    /// second boot.
    Migrating,
    /// They are fenced at once. If the host itself has several attachments, only one of them stays.
    Force,
}

/// The attachments of one disk that have not been fenced.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Attachments {
    /// The highest number that any attachment of the disk has had.
    issued: AttachmentNumber,
    /// The attachments, oldest first. Only the oldest can be the writer. The others are
    /// *newcomers*: a live migration has added them, and their guests have not written yet. If the
    /// writer is detached and several newcomers remain, they all stay newcomers until one writes.
    live: Vec<Attachment>,
}

impl Attachments {
    /// Whether the disk has never been attached.
    pub fn is_unused(&self) -> bool {
        self.issued == AttachmentNumber::NONE
    }

    /// The highest number that any attachment of the disk has had.
    pub fn issued(&self) -> AttachmentNumber {
        self.issued
    }

    /// The attachments that have not been fenced, oldest first.
    pub fn live(&self) -> &[Attachment] {
        &self.live
    }

    /// The oldest attachment, which is the only one that can write without fencing another. If
    /// there is none, the disk's plain exports may write.
    pub fn writer(&self) -> Option<AttachmentNumber> {
        self.live.first().map(|attachment| attachment.number)
    }

    /// The attachments that may not write yet, oldest first.
    pub fn newcomers(&self) -> &[Attachment] {
        match self.live.as_slice() {
            [oldest, others @ ..] if oldest.stage == NewcomerStage::Writer => others,
            all => all,
        }
    }

    /// A newcomer that must be marked as a second boot before the writer may write again.
    pub fn reading_newcomer(&self) -> Option<AttachmentNumber> {
        self.newcomers()
            .iter()
            .find(|newcomer| newcomer.stage == NewcomerStage::Reading)
            .map(|newcomer| newcomer.number)
    }

    /// The attachment that a guest gets if it starts on `host` now, which is the host's newest. A
    /// host has several if a VM is migrating back to it and its earlier attachment was never ended.
    pub fn on(&self, host: &HostName) -> Option<&Attachment> {
        self.live
            .iter()
            .rfind(|attachment| attachment.host == *host)
    }

    /// The attachment with this number, unless there is none or it has been fenced.
    pub fn get(&self, number: AttachmentNumber) -> Option<&Attachment> {
        self.live
            .iter()
            .find(|attachment| attachment.number == number)
    }

    /// Whether this list is recent enough to say what has become of the attachment.
    pub fn has_issued(&self, number: AttachmentNumber) -> bool {
        number <= self.issued
    }

    /// Whether the attachment has been fenced or detached. Once this is true it stays true.
    pub fn is_fenced(&self, number: AttachmentNumber) -> bool {
        self.has_issued(number) && self.get(number).is_none()
    }

    /// Combines two versions of the list. An attachment that is fenced in either one stays fenced.
    #[must_use]
    pub fn merge(&self, other: &Self) -> Self {
        let (newer, older) = if self.issued >= other.issued {
            (self, other)
        } else {
            (other, self)
        };
        let combine = |attachment: &Attachment| {
            let mut combined = attachment.clone();
            if older.has_issued(attachment.number) {
                let same = older
                    .get(attachment.number)
                    .filter(|same| same.host == attachment.host)?;
                combined.stage = combined.stage.max(same.stage);
            }
            Some(combined)
        };
        let mut merged = Self {
            issued: newer.issued,
            live: newer.live.iter().filter_map(combine).collect(),
        };
        merged.settle_oldest();
        // Two lists leave nothing between them only if a restore has parted their histories. Nobody has
        // detached the disk, so it gets an attachment that no guest holds, which keeps plain exports out.
        if merged.live.is_empty()
            && let Some((one, other)) = self.live.first().zip(other.live.first())
            && let Some(number) = merged.issued.0.checked_add(1)
        {
            merged.issued = AttachmentNumber(number);
            merged.live.push(Attachment {
                number: merged.issued,
                host: (&one.host).max(&other.host).clone(),
                stage: NewcomerStage::Writer,
            });
        }
        merged
    }

    /// Whether this list already reflects every attachment and every fence in `other`.
    pub fn includes(&self, other: &Self) -> bool {
        self.merge(other) == *self
    }

    /// Attaches the disk to `host`. Only a migration can give a host a second attachment.
    pub(crate) fn attach(&mut self, host: &HostName, mode: AttachMode) -> Result<(), Refusal> {
        self.keep_only(|other| other.host != *host || other.stage != NewcomerStage::SecondBoot);
        if mode == AttachMode::Force {
            let survivor = self.last_used_on(host);
            self.keep_only(|attachment| Some(attachment.number) == survivor);
        }
        if mode == AttachMode::Exclusive
            && let Some(other) = self.live.iter().find(|other| other.host != *host)
        {
            return Err(Refusal::AttachedElsewhere(other.host.clone()));
        }
        // Only the newest attachment can fence all the others, and a newcomer that has read would
        // be taken for a second boot as soon as the migration's source writes.
        let suits_migration =
            |newest: &Attachment| self.live.len() == 1 || newest.stage == NewcomerStage::Unread;
        let is_reusable = |newest: &Attachment| {
            newest.host == *host && (mode != AttachMode::Migrating || suits_migration(newest))
        };
        if self.live.last().is_some_and(is_reusable) {
            return Ok(());
        }
        require(self.live.len() < ATTACHED_MAX, Refusal::Attachments)?;
        let number = AttachmentNumber(self.issued.0.checked_add(1).ok_or(Refusal::Attachments)?);
        self.issued = number;
        self.live.push(Attachment {
            number,
            host: host.clone(),
            stage: NewcomerStage::Unread,
        });
        self.settle_oldest();
        Ok(())
    }

    /// The attachment on which a VM on `host` is most likely to be running. That is the host's
    /// newest one that has read or may write, or else its newest.
    fn last_used_on(&self, host: &HostName) -> Option<AttachmentNumber> {
        self.live
            .iter()
            .filter(|attachment| attachment.host == *host)
            .max_by_key(|attachment| (attachment.stage != NewcomerStage::Unread, attachment.number))
            .map(|attachment| attachment.number)
    }

    /// Ends the attachments to `host`, if there are any. That fences them.
    pub(crate) fn detach(&mut self, host: &HostName) {
        self.keep_only(|attachment| attachment.host != *host);
    }

    /// Fences one attachment, unless it is fenced already.
    pub(crate) fn fence(&mut self, number: AttachmentNumber) {
        self.keep_only(|attachment| attachment.number != number);
    }

    /// Fences every attachment, and gives its host a new one in its place.
    pub(crate) fn renumber(&mut self) {
        for attachment in &mut self.live {
            if let Some(number) = self.issued.0.checked_add(1) {
                self.issued = AttachmentNumber(number);
                attachment.number = self.issued;
            }
        }
    }

    /// Takes one step for a newcomer. A step that is repeated or delayed does no harm: it changes
    /// nothing once the attachment is the writer, and a takeover never fences a later migration.
    pub(crate) fn advance(
        &mut self,
        number: AttachmentNumber,
        step: NewcomerStep,
    ) -> Result<(), Refusal> {
        let found = self.live.iter_mut().find(|found| found.number == number);
        let Attachment { stage, .. } = found.ok_or(Refusal::Fenced(number))?;
        match (step, *stage) {
            (_, NewcomerStage::Writer) => {}
            (NewcomerStep::MarkReading, _) => *stage = NewcomerStage::Reading.max(*stage),
            (NewcomerStep::MarkSecondBoot, _) => *stage = NewcomerStage::SecondBoot,
            (NewcomerStep::Fence, _) | (NewcomerStep::TakeOver, NewcomerStage::SecondBoot) => {
                self.live.retain(|attachment| attachment.number != number);
            }
            (NewcomerStep::TakeOver, _) => {
                *stage = NewcomerStage::Writer;
                self.live.retain(|attachment| attachment.number >= number);
            }
        }
        self.settle_oldest();
        Ok(())
    }

    /// Fences every attachment that `stays` rejects.
    fn keep_only(&mut self, stays: impl FnMut(&Attachment) -> bool) {
        self.live.retain(stays);
        self.settle_oldest();
    }

    /// Fences a second boot once the attachments before it have ended, and makes an attachment that
    /// is left alone the writer.
    fn settle_oldest(&mut self) {
        let is_second_boot =
            |attachment: &&Attachment| attachment.stage == NewcomerStage::SecondBoot;
        let leading = self.live.iter().take_while(is_second_boot).count();
        self.live.drain(..leading);
        if let [only] = self.live.as_mut_slice() {
            only.stage = NewcomerStage::Writer;
        }
    }
}
