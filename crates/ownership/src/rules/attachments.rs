//! Attaching a disk to hosts, and fencing their guests.
//!
//! Every host with a live attachment is also listed in [`DiskRecord::attached`], and so keeps a socket.

use crate::attachments::{ATTACHED_MAX, AttachMode, AttachmentNumber, Attachments};
use crate::guests::STOPS_MAX;
use crate::ids::HostName;
use crate::record::DiskRecord;
use crate::refusal::{Refusal, require};
use crate::runs::RunId;
use crate::runs::RunName;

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

    pub(super) fn end_run(&mut self, host: &HostName, run: RunId, outdated_stops: &[u64]) {
        self.attachments.end_run(host, run);
        let holder = self.attachments.holder();
        if holder.is_some_and(|it| it.run() == run && it.host == *host) && !self.trusts_successor()
        {
            let stops = Vec::from_iter(outdated_stops.iter().copied().take(STOPS_MAX));
            // A run with no stops may be a tool's look, after which the memory of the run before is still restored.
            let earlier =
                (self.outdated_stops.take()).filter(|it| it.0.attachment == run.attachment);
            self.outdated_stops = (!stops.is_empty()).then_some((run, stops)).or(earlier);
        }
    }

    fn trusts_successor(&self) -> bool {
        (self.attachments.successor()).is_some_and(|it| it.oldest_memory() == Some(RunId::UNKNOWN))
    }

    /// The positions after which the guest whose memory a successor expects has run on, if its run has ended.
    pub fn outdated_stops_of_holder(&self) -> &[u64] {
        let (Some(holder), Some((run, stops))) = (self.attachments.holder(), &self.outdated_stops)
        else {
            return &[];
        };
        let is_earlier = run.attachment == holder.number && self.trusts_successor();
        if (*run == holder.run() || is_earlier) && !holder.has_local_process() {
            stops
        } else {
            &[]
        }
    }

    /// The same, for the memory that `run` may bring. A guest that is restored paused shows that after its handover.
    pub fn outdated_stops_for(&self, run: RunId) -> &[u64] {
        match &self.outdated_stops {
            Some((own, stops)) if *own == run => stops,
            _ => self.outdated_stops_of_holder(),
        }
    }

    pub(super) fn hand_over_guest(
        &mut self,
        from: Option<RunId>,
        attachment: AttachmentNumber,
    ) -> Result<(), Refusal> {
        let stops = self.outdated_stops_of_holder().to_vec();
        let is_repeated = (self.attachments.holder()).is_some_and(|it| it.number == attachment);
        self.change_attachments(|list| list.hand_over(from, attachment))?;
        if !is_repeated {
            let first = RunId {
                attachment,
                count: 1,
            };
            self.outdated_stops = (!stops.is_empty()).then_some((first, stops));
        }
        Ok(())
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
