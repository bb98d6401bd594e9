//! The attachments of one disk: which guests may use it, and which have been fenced.
//!
//! An attachment gives one host's guest the right to use a disk. Each attachment has a number that
//! is never used again, and the disk remembers the highest number that it has issued. An attachment
//! whose number has been issued, and which is no longer listed, is fenced for good. Because of this,
//! two versions of the list can be merged in any order without reviving a fenced attachment, even
//! if one of them comes from a registry that was restored from a backup.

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
    /// The attachment was made before attachments had numbers, so its guest may present none.
    pub predates_numbers: bool,
}

/// What a request to attach a disk does about the disk's attachments to other hosts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum AttachMode {
    /// The request is refused if there are any.
    #[default]
    Exclusive,
    /// They stay until the new attachment's first write, which fences them.
    Migrating,
    /// They are fenced at once.
    Force,
}

/// The attachments of one disk that have not been fenced.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Attachments {
    /// The highest number that any attachment of the disk has had.
    issued: AttachmentNumber,
    /// The attachments, oldest first. Only the oldest may write. The others are *newcomers*: a live
    /// migration has added them, and their guests have not written yet.
    live: Vec<Attachment>,
}

impl Attachments {
    /// Numbers the hosts in a record that was stored before attachments had numbers.
    pub(crate) fn from_unnumbered(hosts: &[HostName]) -> Self {
        let live: Vec<_> = (1..)
            .zip(hosts)
            .map(|(number, host)| Attachment {
                number: AttachmentNumber(number),
                host: host.clone(),
                predates_numbers: true,
            })
            .collect();
        Self {
            issued: live
                .last()
                .map_or(AttachmentNumber::NONE, |last| last.number),
            live,
        }
    }

    /// Whether the disk has never been attached.
    pub fn is_unused(&self) -> bool {
        self.issued == AttachmentNumber::NONE
    }

    /// The attachments that have not been fenced, oldest first.
    pub fn live(&self) -> &[Attachment] {
        &self.live
    }

    /// The attachment that may write. If there is none, the disk's plain exports may.
    pub fn writer(&self) -> Option<AttachmentNumber> {
        self.live.first().map(|attachment| attachment.number)
    }

    /// The attachment to `host`, unless there is none or it has been fenced.
    pub fn on(&self, host: &HostName) -> Option<&Attachment> {
        self.live.iter().find(|attachment| attachment.host == *host)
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
        let survives = |attachment: &&Attachment| {
            !older.has_issued(attachment.number) || older.live.contains(attachment)
        };
        Self {
            issued: newer.issued,
            live: newer.live.iter().filter(survives).cloned().collect(),
        }
    }

    /// Whether this list already reflects every attachment and every fence in `other`.
    pub fn includes(&self, other: &Self) -> bool {
        self.merge(other) == *self
    }

    /// Attaches the disk to `host`. A live attachment to that host is kept, so a retry is harmless.
    pub(crate) fn attach(&mut self, host: &HostName, mode: AttachMode) -> Result<(), Refusal> {
        if mode == AttachMode::Force {
            self.live.retain(|attachment| attachment.host == *host);
        }
        if self.on(host).is_some() {
            return Ok(());
        }
        if mode == AttachMode::Exclusive
            && let Some(other) = self.live.first()
        {
            return Err(Refusal::AttachedElsewhere(other.host.clone()));
        }
        require(self.live.len() < ATTACHED_MAX, Refusal::Attachments)?;
        let number = AttachmentNumber(self.issued.0.checked_add(1).ok_or(Refusal::Attachments)?);
        self.issued = number;
        self.live.push(Attachment {
            number,
            host: host.clone(),
            predates_numbers: false,
        });
        Ok(())
    }

    /// Ends the attachment to `host`, if there is one. That fences it.
    pub(crate) fn detach(&mut self, host: &HostName) {
        self.live.retain(|attachment| attachment.host != *host);
    }

    /// Makes a newcomer the writer by fencing every older attachment. Newer attachments stay, so
    /// a request that is repeated or delayed cannot fence a later migration.
    pub(crate) fn take_over(&mut self, number: AttachmentNumber) -> Result<(), Refusal> {
        require(self.get(number).is_some(), Refusal::Fenced(number))?;
        self.live.retain(|attachment| attachment.number >= number);
        Ok(())
    }
}
