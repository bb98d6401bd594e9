//! Attaching a disk to hosts, and fencing their guests.
//!
//! Every host with a live attachment is also listed in [`DiskRecord::attached`], and so keeps a socket.

use crate::attachments::{ATTACHED_MAX, AttachMode, AttachmentNumber, Attachments, NewcomerStep};
use crate::ids::{CopyId, HostName};
use crate::lineage::Lineage;
use crate::record::DiskRecord;
use crate::refusal::{Refusal, require};

impl DiskRecord {
    pub(super) fn attach(&mut self, host: &HostName, mode: AttachMode) -> Result<(), Refusal> {
        self.expect_initialized()?;
        let before = self.attachments.clone();
        self.attachments.attach(host, mode)?;
        // Only the silent owner knows which numbers have been issued since the record's backup.
        require(
            self.provisional.is_none() || mode == AttachMode::Force || self.attachments == before,
            Refusal::AttachmentsUnknown,
        )?;
        if let Some(lineage) = &mut self.lineage {
            lineage.first = lineage.first.max(lineage.heir);
            match self.attachments.live() {
                // No migration leads to an attachment that is alone from the start.
                [only] if !before.has_issued(only.number) => lineage.first = only.number,
                [only] if mode == AttachMode::Force => lineage.heir = only.number,
                _ => {}
            }
        }
        self.give_sockets();
        Ok(())
    }

    pub(super) fn keep_lineage(&mut self) {
        let has_fenced_host =
            (self.attached.iter()).any(|host| self.attachments.on(host).is_none());
        self.lineage.get_or_insert(Lineage {
            founder: self.attachments.writer().filter(|_| !has_fenced_host),
            ..Lineage::default()
        });
    }

    pub(super) fn detach(&mut self, host: &HostName) {
        self.attachments.detach(host);
        self.attached.retain(|attached| attached != host);
    }

    /// Fences the guest on `host`. If that was the writer, the next guest to boot may get an attachment that
    /// a migration has left behind, and the fenced one must not follow it.
    pub(super) fn fence(&mut self, host: &HostName) {
        let writer = self.attachments.writer();
        self.attachments.detach(host);
        if let Some(lineage) = &mut self.lineage
            && let Some(next) = self.attachments.writer()
            && Some(next) != writer
        {
            lineage.heir = next;
        }
    }

    pub(super) fn advance_newcomer(
        &mut self,
        copy: CopyId,
        attachment: AttachmentNumber,
        step: NewcomerStep,
    ) -> Result<(), Refusal> {
        require(self.owner.copy == copy, Refusal::Copy(copy))?;
        self.attachments.advance(attachment, step)?;
        if let Some(lineage) = &mut self.lineage
            && step == NewcomerStep::TakeOver
            && self.attachments.writer() == Some(attachment)
        {
            lineage.heir = attachment;
        }
        Ok(())
    }

    /// Updates a record that may have been rolled back with the attachments that a copy has stored.
    pub(crate) fn adopt_attachments(&mut self, stored: &Attachments) {
        if stored.live().len() <= ATTACHED_MAX && !self.attachments.includes(stored) {
            self.attachments = self.attachments.merge(stored);
            self.give_sockets();
        }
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
