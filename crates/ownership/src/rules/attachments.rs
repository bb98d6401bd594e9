//! Attaching a disk to hosts, and fencing their guests.
//!
//! Every host with a live attachment is also listed in [`DiskRecord::attached`], and so keeps a socket.

use crate::attachments::{ATTACHED_MAX, AttachMode, Attachments};
use crate::ids::HostName;
use crate::memory::LastStop;
use crate::record::DiskRecord;
use crate::refusal::{Refusal, require};
use crate::runs::{RunId, RunName};

impl DiskRecord {
    pub(super) fn attach(&mut self, host: &HostName, mode: AttachMode) -> Result<(), Refusal> {
        self.expect_initialized()?;
        if mode != AttachMode::Force {
            return self.change_attachments(|list| list.attach(host, mode));
        }
        self.attachments.attach(host, mode)?;
        self.give_sockets();
        Ok(())
    }

    pub(super) fn resume(&mut self, host: &HostName, saved: RunName) -> Result<(), Refusal> {
        require(self.run_name(saved.run) == saved, Refusal::OutdatedMemory)?;
        self.change_attachments(|list| list.resume(host, saved.run))
    }

    /// Makes a change that relies on the list being complete. That of a provisional record may not be, because
    /// only the silent owner knows which attachments and runs there have been since the record's backup.
    pub(super) fn change_attachments(
        &mut self,
        change: impl FnOnce(&mut Attachments) -> Result<(), Refusal>,
    ) -> Result<(), Refusal> {
        let before = self.attachments.clone();
        change(&mut self.attachments)?;
        self.give_sockets();
        require(
            self.provisional.is_none() || self.attachments == before,
            Refusal::AttachmentsUnknown,
        )
    }

    pub(super) fn note_told_size(
        &mut self,
        host: &HostName,
        size_bytes: u64,
    ) -> Result<(), Refusal> {
        let holds = self.attachments.holder().is_some_and(|it| it.host == *host);
        require(holds, Refusal::NotAttached(host.clone()))?;
        self.told_size_bytes = (size_bytes < self.size_bytes).then_some(size_bytes);
        Ok(())
    }

    pub(super) fn is_held_by(&self, host: &HostName, run: RunId) -> bool {
        (self.attachments.holder()).is_some_and(|it| it.run() == run && it.host == *host)
    }

    pub(super) fn end_run_at(&mut self, host: &HostName, run: RunId, last_stop: LastStop) {
        self.attachments.end_run(host, run);
        // A run that ends beside a successor has migrated. Its handover vouches for that memory, even if the agent
        // has died before it could note the stop.
        if self.is_held_by(host, run) && self.attachments.successor().is_none() {
            self.last_stop = Some((run, last_stop));
        }
    }

    pub(super) fn detach(&mut self, host: &HostName) {
        self.attachments.detach(host);
        self.attached.retain(|attached| attached != host);
    }

    /// Updates a record that may have been rolled back with the attachments that a copy has stored.
    pub(crate) fn adopt_attachments(&mut self, stored: &Attachments) {
        if stored.live().len() <= ATTACHED_MAX && !self.attachments.includes(stored) {
            self.attachments = self.attachments.merge(stored);
            self.give_sockets();
        }
    }

    /// Ends the write session and fences every guest, because flushed writes may have been lost. The session
    /// alone would not stop a guest that had flushed all its writes and was then paused or saved. Its host
    /// stays attached, for the guest that boots next.
    pub(crate) fn outdate_guests(&mut self) {
        self.no_loss_since = self.epoch;
        self.attachments.renumber();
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
