//! Attaching a disk to hosts, and fencing their guests.
//!
//! Every host with a live attachment is also listed in [`DiskRecord::attached`], and so keeps a socket.

use crate::attachments::{ATTACHED_MAX, AttachMode, AttachmentNumber, Attachments, NewcomerStep};
use crate::ids::{CopyId, HostName};
use crate::lineage::{Ending, Lineage};
use crate::record::DiskRecord;
use crate::refusal::{Refusal, require};

impl DiskRecord {
    pub(super) fn attach(&mut self, host: &HostName, mode: AttachMode) -> Result<(), Refusal> {
        self.expect_initialized()?;
        let mut after = self.attachments.clone();
        after.attach(host, mode)?;
        // Only the silent owner knows which numbers have been issued since the record's backup.
        require(
            self.provisional.is_none() || mode == AttachMode::Force || self.attachments == after,
            Refusal::AttachmentsUnknown,
        )?;
        if let Some(lineage) = &mut self.lineage {
            lineage.forget_replaced();
        }
        let ending = match mode {
            // These are for a guest that boots.
            AttachMode::Exclusive | AttachMode::Force => Ending::Replaced,
            AttachMode::Migrating => Ending::Fenced,
        };
        self.change_attachments(ending, |attachments| *attachments = after);
        self.give_sockets();
        Ok(())
    }

    /// Every change of the attachments goes through here, so that the lineage follows it.
    fn change_attachments<T>(
        &mut self,
        ending: Ending,
        change: impl FnOnce(&mut Attachments) -> T,
    ) -> T {
        let before = self.attachments.clone();
        let result = change(&mut self.attachments);
        if let Some(lineage) = &mut self.lineage {
            lineage.follow(&before, &self.attachments, ending);
        }
        result
    }

    pub(super) fn keep_lineage(&mut self) {
        let has_fenced_host =
            (self.attached.iter()).any(|host| self.attachments.on(host).is_none());
        let founder = self.attachments.writer().filter(|_| !has_fenced_host);
        self.lineage.get_or_insert(Lineage::founded_by(founder));
    }

    pub(super) fn detach(&mut self, host: &HostName) {
        self.change_attachments(Ending::Left, |attachments| attachments.detach(host));
        self.attached.retain(|attached| attached != host);
    }

    /// Fences the guest on `host`, which keeps its socket.
    pub(super) fn fence(&mut self, host: &HostName) {
        self.change_attachments(Ending::Fenced, |attachments| attachments.detach(host));
    }

    pub(super) fn fence_attachment(&mut self, number: AttachmentNumber) {
        self.change_attachments(Ending::Fenced, |attachments| attachments.fence(number));
    }

    pub(super) fn advance_newcomer(
        &mut self,
        copy: CopyId,
        attachment: AttachmentNumber,
        step: NewcomerStep,
    ) -> Result<(), Refusal> {
        require(self.owner.copy == copy, Refusal::Copy(copy))?;
        let ending = match step {
            NewcomerStep::TakeOver => Ending::Replaced,
            _ => Ending::Fenced,
        };
        self.change_attachments(ending, |list| list.advance(attachment, step))?;
        // A guest that this has fenced may be on its way to the later attachment.
        if let (Ending::Replaced, Some(lineage), [_, _, ..]) =
            (ending, &mut self.lineage, self.attachments.live())
        {
            lineage.forget_replaced();
        }
        Ok(())
    }

    /// Updates a record that may have been rolled back with the attachments that a copy has stored.
    pub(crate) fn adopt_attachments(&mut self, stored: &Attachments) {
        if stored.live().len() <= ATTACHED_MAX && !self.attachments.includes(stored) {
            self.change_attachments(Ending::Fenced, |list| *list = list.merge(stored));
            self.give_sockets();
        }
    }

    /// Ends the write session and fences every guest, because flushed writes may have been lost. The session
    /// alone would not stop a guest that had flushed all its writes and was then paused or saved. Its host
    /// stays attached, for the guest that boots next.
    pub(crate) fn outdate_guests(&mut self) {
        self.no_loss_since = self.epoch;
        self.change_attachments(Ending::Fenced, Attachments::renumber);
    }

    /// Adds the host of every live attachment to `attached`. If that makes too many hosts, the
    /// fenced hosts that have been listed for longest lose their sockets.
    fn give_sockets(&mut self) {
        for attachment in self.attachments.live() {
            if !self.attached.contains(&attachment.host) {
                self.attached.push(attachment.host.clone());
            }
        }
        let mut excess = self.attached.len().saturating_sub(ATTACHED_MAX);
        self.attached.retain(|host| {
            let is_dropped = excess > 0 && self.attachments.on(host).is_none();
            excess -= usize::from(is_dropped);
            !is_dropped
        });
    }
}
