//! What one host remembers of the clients that it has let into attachments.
//!
//! A disk's record forgets a run when its attachment ends, but the run's process may live on. A guest that has no
//! connection has not thereby left, since it may be idle, or be trying a socket that has gone. So the host keeps each
//! guest until it is known to have left, and two rules follow:
//!
//! 1. A hypervisor that was fenced while it had the disk never gets another attachment through the vhost-user socket,
//!    whose path is the same for all of them. One that had unplugged the disk may plug it in again.
//! 2. The clients on TCP have left only if each of their connections has said goodbye.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::attachments::{AttachmentNumber, Entry};
use crate::ids::{DiskId, DiskName, HostName};
use crate::record::DiskRecord;
use crate::refusal::Refusal;
use crate::runs::{Process, RunId};

/// One process's use of a disk.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Guest {
    /// The disk that it was let into.
    pub disk: DiskId,
    /// The name by which it has come. That may since have passed to another disk.
    pub name: DiskName,
    /// The hypervisor, or all the clients on TCP.
    pub process: Process,
    run: RunId,
    /// The labels that the disk has had during the run.
    vms: BTreeSet<String>,
    /// How many of its connections are open, or have ended with no goodbye.
    unclosed: u32,
    /// Whether it has no connection, and the last one has ended with a goodbye.
    has_closed: bool,
    /// Whether a guest in it has used the disk over vhost-user. Any memory that comes later is from the past.
    #[serde(default)]
    has_begun: bool,
}

impl Guest {
    /// Whether `record` is that of the guest's disk, and still has its attachment.
    pub fn is_attached(&self, record: &DiskRecord) -> bool {
        self.disk == record.id && record.attachments.get(self.run.attachment).is_some()
    }

    /// Whether it has given the disk up of its own accord.
    pub fn has_left(&self) -> bool {
        self.has_closed && self.unclosed == 0
    }

    fn is(&self, record: &DiskRecord, process: Process) -> bool {
        self.process == process && (self.disk == record.id || self.name == record.name)
    }

    /// A guest can make its hypervisor hang up and try again, which looks like an unplugged disk. So that is believed
    /// only as long as the disk is not another VM's.
    fn may_plug_again(&self, record: &DiskRecord) -> bool {
        let is_own = |vm| self.vms.is_empty() || self.vms.contains(vm);
        self.has_left() && record.vm.as_ref().is_none_or(is_own)
    }
}

/// The guests of one host.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Guests(Vec<Guest>);

impl Guests {
    /// Every guest that has not been forgotten.
    pub fn all(&self) -> &[Guest] {
        &self.0
    }

    /// Forgets the guests that can never come back.
    pub fn forget(&mut self, has_gone: impl Fn(&Guest) -> bool) {
        self.0.retain(|guest| !has_gone(guest));
    }

    fn place(&self, record: &DiskRecord, run: RunId, process: Process) -> Option<usize> {
        (self.0.iter()).position(|it| (it.disk, it.run, it.process) == (record.id, run, process))
    }

    /// Decides what becomes of a `process` that has connected on `host`, to the NBD `export` of an attachment or else
    /// to the disk's vhost-user socket. `has_exited` says whether another local process has gone for good.
    pub fn entry(
        &self,
        record: &DiskRecord,
        host: &HostName,
        export: Option<AttachmentNumber>,
        process: Process,
        has_exited: impl Fn(Process) -> bool,
    ) -> Entry {
        let export = match (export, self.0.iter().find(|it| it.is(record, process))) {
            // A process keeps to the attachment that it has, even if the host has a newer one.
            (None, Some(own)) if own.is_attached(record) => Some(own.run.attachment),
            (None, Some(own)) if !own.may_plug_again(record) => {
                return Entry::Refused(Refusal::Fenced(own.run.attachment));
            }
            _ => export,
        };
        let list = &record.attachments;
        let remote = |run| Some(&self.0[self.place(record, run, Process::Remote)?]);
        let has_ended = |run, other| match other {
            Process::Remote => remote(run).is_some_and(Guest::has_left),
            Process::Local { .. } => has_exited(other),
        };
        // A client that comes after a goodbye may be another guest, so it must outdate any saved memory.
        let is_over = |run| {
            list.holder().is_some_and(|holder| holder.run() == run)
                && remote(run).is_some_and(|guest| guest.has_closed)
        };
        match list.entry(host, export, process, has_ended) {
            Entry::Bound(run) if is_over(run) => list.entry_after(host, run, process),
            entry => entry,
        }
    }

    /// Notes that the first client on TCP is about to be given `run`, so that no connection of it can have been missed.
    pub fn expect_remote(&mut self, record: &DiskRecord, run: RunId) {
        self.add(record, run, Process::Remote, 0);
    }

    /// Notes the processes that `record` names on `host`. An earlier agent may have let them in.
    pub fn learn(&mut self, record: &DiskRecord, host: &HostName) {
        for attachment in record.attachments.live() {
            if let Some(process @ Process::Local { .. }) = attachment.process()
                && attachment.host == *host
            {
                self.replace(record, attachment.run(), process);
            }
        }
    }

    /// Notes a new connection of `process`, which has `run`.
    pub fn connect(&mut self, record: &DiskRecord, run: RunId, process: Process) {
        let guest = self.replace(record, run, process);
        guest.has_closed = false;
        guest.unclosed = match process {
            Process::Remote => guest.unclosed.saturating_add(1),
            Process::Local { .. } => 1,
        };
    }

    /// Notes that a guest in `process` has booted, or has arrived with its memory.
    pub fn begin(&mut self, record: &DiskRecord, run: RunId, process: Process) {
        if let Some(place) = self.place(record, run, process) {
            self.0[place].has_begun = true;
        }
    }

    /// Whether [`Guests::begin`] has been called for this run.
    pub fn has_begun(&self, record: &DiskRecord, run: RunId, process: Process) -> bool {
        (self.place(record, run, process)).is_some_and(|place| self.0[place].has_begun)
    }

    /// Notes that a connection has said goodbye. `is_last` says that its process has no other.
    pub fn close(&mut self, record: &DiskRecord, run: RunId, process: Process, is_last: bool) {
        let Some(place) = self.place(record, run, process) else {
            return;
        };
        let guest = &mut self.0[place];
        if process == Process::Remote || (is_last && guest.is_attached(record)) {
            guest.unclosed = guest.unclosed.saturating_sub(1);
            guest.has_closed = is_last;
        }
    }

    /// Returns the guest of `run`, which takes the place of its process's earlier runs.
    fn replace(&mut self, record: &DiskRecord, run: RunId, process: Process) -> &mut Guest {
        let is_earlier = |it: &mut Guest| match process {
            _ if !it.is(record, process) || (it.disk, it.run) == (record.id, run) => false,
            Process::Remote => (it.disk, it.run.attachment) == (record.id, run.attachment),
            Process::Local { .. } => true,
        };
        let earlier = self.0.extract_if(.., is_earlier);
        let remote = earlier.filter(|it| it.process == Process::Remote);
        let lost = remote.map(|it| it.unclosed).fold(0, u32::saturating_add);
        // A run that this host has not seen begin may have a guest that is idle.
        let guest = self.add(record, run, process, 1);
        guest.unclosed = guest.unclosed.saturating_add(lost);
        guest.vms.extend(record.vm.clone());
        guest
    }

    fn add(
        &mut self,
        record: &DiskRecord,
        run: RunId,
        process: Process,
        unclosed: u32,
    ) -> &mut Guest {
        let place = self.place(record, run, process).unwrap_or_else(|| {
            self.0.push(Guest {
                disk: record.id,
                name: record.name.clone(),
                process,
                run,
                vms: BTreeSet::new(),
                unclosed,
                has_closed: false,
                has_begun: false,
            });
            self.0.len() - 1
        });
        &mut self.0[place]
    }
}
