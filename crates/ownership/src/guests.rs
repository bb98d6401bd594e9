//! What one host remembers of the clients that it has let into attachments.
//!
//! A disk's record forgets a run when its attachment ends, but the run's process may live on. A guest that has no
//! connection has not thereby left, since it may be idle, or be trying a socket that has gone. So the host keeps each
//! guest until it is known to have left, and two rules follow:
//!
//! 1. The vhost-user socket has the same path for all attachments. So a hypervisor gets another one there only for a
//!    device that has just been plugged in, and never if it was seen to keep the disk beyond its fence.
//! 2. The clients on TCP have left only if each of their connections has said goodbye.

use serde::{Deserialize, Serialize};

use crate::attachments::{AttachmentNumber, Entry};
use crate::ids::{DiskId, DiskName, Epoch, HostName};
use crate::memory::{LastStop, Reliance};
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
    /// How many of its connections are open, or have ended with no goodbye.
    unclosed: u32,
    /// Whether it has no connection, and has ended its use with a goodbye.
    has_closed: bool,
    /// Whether it has had a connection since the agent started. If not, it may have unplugged the disk unseen.
    #[serde(skip)]
    is_seen: bool,
    /// Whether it was seen to keep the disk when its attachment had ended.
    #[serde(default)]
    is_fenced: bool,
    /// The start of the write session in which its guest may have made writes that are not durable.
    #[serde(default)]
    relies_since: Option<Epoch>,
    /// Whether its guest has been refused on vhost-user, and has not booted since.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    has_failed: bool,
    /// Whether a guest in it has used the disk over vhost-user. Any memory that comes later is from the past.
    #[serde(default)]
    has_begun: bool,
    /// The run after which nothing has written, up to now. Only the agent that has seen this run begin knows that.
    #[serde(skip)]
    unwritten_since: Option<RunId>,
    /// The same, once this run has ended.
    #[serde(default)]
    left_as_after: Option<RunId>,
    /// Where its guest on vhost-user was last seen.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    last_stop: Option<LastStop>,
    /// Whether that stop was stored by an agent which has served nobody since, so that no power cut can have brought it back.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_sealed: bool,
    /// Whether its guest has booted here, or has been given a new device, and so relies on nothing from another host.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    has_booted: bool,
    /// Whether its guest is being served on the vhost-user socket.
    #[serde(skip)]
    is_served: bool,
}

/// How a connection that has said goodbye relates to the others of its process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Goodbye {
    /// Another one is open.
    NotLast,
    /// It was the last.
    Last,
    /// It was the last, but only a tool has left, which had looked at the disk's header. A guest may still be idle.
    OfLook,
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

    /// Whether `record` has a run of the guest's attachment that is later than the next.
    pub fn is_superseded(&self, record: &DiskRecord) -> bool {
        let attachment = record.attachments.get(self.run.attachment);
        attachment.is_some_and(|it| it.run().count.saturating_sub(1) > self.run.count)
    }

    /// If its run has ended and has written nothing, this is the last run that may have written, and then its own.
    pub fn unwritten_runs(&self) -> Option<(RunId, RunId)> {
        Some((self.left_as_after?, self.run))
    }

    /// The same, but also for clients on TCP that have written and said goodbye. No record shows that their run is over.
    pub fn ended_runs(&self) -> Option<(RunId, RunId)> {
        let is_over = self.process == Process::Remote && self.has_closed;
        (self.unwritten_runs()).or(is_over.then_some((self.run, self.run)))
    }

    /// Where its guest on vhost-user was last seen.
    pub fn last_stop(&self) -> Option<LastStop> {
        self.last_stop
    }

    /// Whether a guest in it has been bound to a write session.
    pub fn has_begun(&self) -> bool {
        self.has_begun
    }

    /// What its guest relies on, as far as this host has seen.
    pub fn reliance(&self) -> Option<Reliance> {
        match self.has_failed {
            true => Some(Reliance::Broken),
            false => self.relies_since.map(Reliance::Since),
        }
    }

    /// What `record` must tell a successor of this guest. There is nothing until this host knows more than the record.
    pub fn reliance_to_hand_over(&self, record: &DiskRecord) -> Option<Reliance> {
        let present = Reliance::Since(record.no_loss_since);
        (self.reliance()).or((self.has_begun || self.has_booted).then_some(present))
    }

    /// Notes that its guest may have come with memory that does not show what it relies on, as when it was asleep.
    pub fn inherit(&mut self, reliance: Reliance) {
        match reliance {
            _ if self.has_booted => {}
            Reliance::Since(since) => self.relies_since = self.relies_since.or(Some(since)),
            Reliance::Broken => self.fail(),
        }
    }

    /// Notes that its guest has booted, or has arrived with its memory, in the write session from `since`.
    pub fn begin(&mut self, since: Epoch) {
        (self.has_begun, self.is_served) = (true, true);
        self.relies_since.get_or_insert(since);
        if !matches!(self.last_stop, Some(LastStop::Passed(_))) {
            self.last_stop = Some(LastStop::Left);
        }
    }

    /// Notes that its guest has stopped with its rings at `position`, and all its writes durable.
    pub fn stop(&mut self, position: u64) {
        (self.last_stop, self.relies_since) = (Some(LastStop::At(position)), None);
    }

    /// Notes that its guest is getting the first answer since its rings were started at `position`.
    pub fn pass(&mut self, position: u64) {
        self.last_stop = Some(LastStop::Passed(position));
    }

    /// Notes that its agent serves nobody any more.
    pub fn seal(&mut self) {
        self.is_sealed = matches!(self.last_stop, Some(LastStop::At(_)));
    }

    /// Notes that another agent may serve it. Returns whether it was sealed.
    pub fn unseal(&mut self) -> bool {
        std::mem::take(&mut self.is_sealed)
    }

    /// Notes that the latest news of its guest may have been lost. That may have begun, or run on from its stop.
    pub fn lose_sight(&mut self) {
        self.last_stop = match self.last_stop {
            _ if self.is_sealed || self.has_left() => self.last_stop,
            Some(LastStop::At(position)) => Some(LastStop::Passed(position)),
            unstopped => unstopped.or(Some(LastStop::Left)),
        };
    }

    /// Notes that its guest is no longer being served, as after a reset of its device.
    pub fn halt(&mut self) {
        self.is_served = false;
    }

    /// Notes that its guest gets errors, for whatever reason.
    pub fn fail(&mut self) {
        (self.has_failed, self.is_served) = (true, false);
    }

    /// Notes that its guest knows nothing of the disk, because it is booting or has been given a new device.
    pub fn start_afresh(&mut self) {
        (self.relies_since, self.has_failed, self.has_booted) = (None, false, true);
    }

    /// Notes that its attachment has ended.
    pub fn note_fence(&mut self) {
        self.is_fenced = self.has_kept_disk();
    }

    /// Notes what its run has left, if that has ended. `has_exited` says whether a local process has gone for good.
    pub fn note_end(&mut self, has_exited: impl Fn(Process) -> bool) {
        if self.unwritten_since.is_some()
            && self.has_left()
            && (self.process == Process::Remote || has_exited(self.process))
        {
            self.left_as_after = self.unwritten_since.take();
        }
    }

    fn has_kept_disk(&self) -> bool {
        self.is_fenced || (self.is_seen && !self.has_left())
    }
}

/// How a client has come to a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    /// It has named the NBD export of this attachment.
    Export(AttachmentNumber),
    /// It has connected to the vhost-user socket, or its guest has rebooted. A guest can bring either about.
    Socket,
    /// It is making a new device for that socket, which only its operator can order.
    NewDevice,
}

/// The guests of one host.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Guests(Vec<Guest>);

impl Guests {
    /// Every guest that has not been forgotten.
    pub fn all(&self) -> &[Guest] {
        &self.0
    }

    /// The same, in order to note what has become of them.
    pub fn all_mut(&mut self) -> &mut [Guest] {
        &mut self.0
    }

    /// Forgets the guests that can never come back.
    pub fn forget(&mut self, has_gone: impl Fn(&Guest) -> bool) {
        self.0.retain(|guest| !has_gone(guest));
    }

    fn place(&self, record: &DiskRecord, run: RunId, process: Process) -> Option<usize> {
        (self.0.iter()).position(|it| (it.disk, it.run, it.process) == (record.id, run, process))
    }

    /// The guest that `process` has in `run`.
    pub fn get(&self, record: &DiskRecord, run: RunId, process: Process) -> Option<&Guest> {
        Some(&self.0[self.place(record, run, process)?])
    }

    /// The same, in order to note what it has done.
    pub fn get_mut(
        &mut self,
        record: &DiskRecord,
        run: RunId,
        process: Process,
    ) -> Option<&mut Guest> {
        self.place(record, run, process)
            .map(|place| &mut self.0[place])
    }

    /// Decides what becomes of a `process` that has come to `host` in this `way`. `has_exited` says whether another
    /// local process has gone for good.
    pub fn entry(
        &self,
        record: &DiskRecord,
        host: &HostName,
        way: Way,
        process: Process,
        has_exited: impl Fn(Process) -> bool,
    ) -> Entry {
        let export = match (way, self.0.iter().find(|it| it.is(record, process))) {
            (Way::Export(number), _) => Some(number),
            // A process keeps to the attachment that it has, even if the host has a newer one.
            (_, Some(own)) if own.is_attached(record) => Some(own.run.attachment),
            (_, Some(own)) if way == Way::Socket || own.has_kept_disk() => {
                return Entry::Refused(Refusal::Fenced(own.run.attachment));
            }
            _ => None,
        };
        let list = &record.attachments;
        let remote = |run| self.get(record, run, Process::Remote);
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

    /// Notes that `process` has just been granted `run`, and has yet to connect under it.
    pub fn note_grant(&mut self, record: &DiskRecord, run: RunId, process: Process) {
        let before = RunId {
            count: run.count.saturating_sub(1),
            ..run
        };
        let of_run = |run| (self.0.iter()).rfind(|it| (it.disk, it.run) == (record.id, run));
        // The run may be listed already, but only its first connection begins it. A restored registry may grant it again.
        let has_had_client = |it: &Guest| {
            it.is_seen || it.has_closed || (it.process == Process::Remote && it.unclosed > 0)
        };
        if !of_run(run).is_some_and(has_had_client) {
            let since = of_run(before).and_then(|it| it.left_as_after.or(it.unwritten_since));
            self.replace(record, run, process).unwritten_since = since.or(Some(before));
        }
    }

    /// Notes that `process` may write from now on.
    pub fn note_write(&mut self, record: &DiskRecord, run: RunId, process: Process) {
        if let Some(place) = self.place(record, run, process) {
            self.0[place].unwritten_since = None;
        }
    }

    /// Notes that a guest in `process` runs on the disk's vhost-user socket, and has been refused there.
    pub fn note_refusal(&mut self, record: &DiskRecord, process: Process) {
        for guest in self.0.iter_mut().filter(|it| it.is(record, process)) {
            guest.is_seen = true;
        }
    }

    /// Notes a new connection of `process`, which has `run`.
    pub fn connect(&mut self, record: &DiskRecord, run: RunId, process: Process) {
        let guest = self.replace(record, run, process);
        (guest.has_closed, guest.is_seen, guest.left_as_after) = (false, true, None);
        guest.unclosed = match process {
            Process::Remote => guest.unclosed.saturating_add(1),
            Process::Local { .. } => 1,
        };
    }

    /// Notes that firmware runs in `process`, whose guest thus relies on nothing from before on any of its disks. A disk
    /// that is being served has been opened in this boot.
    pub fn boot(&mut self, process: Process) {
        let halted = (self.0.iter_mut()).filter(|it| it.process == process && !it.is_served);
        halted.for_each(Guest::start_afresh);
    }

    /// Notes that a connection has said goodbye.
    pub fn close(&mut self, record: &DiskRecord, run: RunId, process: Process, goodbye: Goodbye) {
        let Some(place) = self.place(record, run, process) else {
            return;
        };
        let guest = &mut self.0[place];
        if process == Process::Remote || (goodbye != Goodbye::NotLast && guest.is_attached(record))
        {
            guest.unclosed = guest.unclosed.saturating_sub(1);
            guest.is_fenced = false;
            guest.has_closed = match goodbye {
                Goodbye::NotLast => false,
                Goodbye::Last => true,
                Goodbye::OfLook => guest.unclosed == 0,
            };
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
                unclosed,
                has_closed: false,
                is_seen: false,
                is_fenced: false,
                relies_since: None,
                has_begun: false,
                unwritten_since: None,
                left_as_after: None,
                last_stop: None,
                is_sealed: false,
                has_failed: false,
                has_booted: false,
                is_served: false,
            });
            self.0.len() - 1
        });
        &mut self.0[place]
    }
}
