//! The attachments of one disk: which guests may use it, and which have been fenced.
//!
//! An attachment gives one host's guest the right to use a disk. Each attachment has a number that
//! is never used again, and the disk remembers the highest number that it has issued. An attachment
//! whose number has been issued, and which is no longer listed, is fenced for good. Because of this,
//! two versions of the list can be merged in any order without reviving a fenced attachment, even
//! if one of them comes from a registry that was restored from a backup.
//!
//! A disk has one *holder*, which may read and write, and at most one *successor*, whose requests wait.
//! Only a *handover* makes the successor the holder. It says that the holder's guest has stopped for good,
//! and that its memory has gone to the successor. Each attachment also has its latest [run](crate::runs).
//! All of this only moves forward, so it merges too. So does the disk's latest [revert](crate::Revert).

mod stored;

use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::ids::HostName;
use crate::refusal::{Refusal, require};
use crate::revert::Revert;
use crate::runs::{Process, Run, RunId};

/// The most hosts that keep a socket for a disk. A guest needs one, and two while it migrates. The
/// rest is room for hosts that were fenced and never detached.
pub const ATTACHED_MAX: usize = 16;

/// Identifies one attachment among all that a disk has ever had. The first is number 1.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct AttachmentNumber(pub u32);

impl AttachmentNumber {
    /// No attachment has this number, so a guest that presents it is treated as fenced.
    pub const NONE: Self = Self(0);

    /// Whether this is [`AttachmentNumber::NONE`].
    pub fn is_none(&self) -> bool {
        *self == Self::NONE
    }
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
    stage: Stage,
}

/// An attachment's role and run. Files encode it by position. The first four are all that version 9 has,
/// and there a disk may have several attachments that wait, and none that holds it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
enum Stage {
    /// A successor that version 9 has added.
    Unread,
    /// Likewise, but its guest has been served reads, which a write of the holder would outdate.
    Reading,
    /// A holder that has had no run.
    Writer,
    /// Version 9 has found that this attachment's guest must never write.
    SecondBoot,
    Successor(Run),
    Holder(Run),
    /// This is no attachment. It carries the revert in a list that is [`stored`].
    Revert(Revert),
}

impl Stage {
    fn run(self) -> Run {
        match self {
            Self::Successor(run) | Self::Holder(run) => run,
            _ => Run {
                oldest_memory: (self != Self::Writer).then_some(RunId::UNKNOWN),
                ..Run::default()
            },
        }
    }

    fn is_holder(self) -> bool {
        matches!(self, Self::Writer | Self::Holder(_))
    }

    fn with(is_holder: bool, run: Run) -> Self {
        match is_holder {
            true => Self::Holder(run),
            false => Self::Successor(run),
        }
    }

    /// The later of two stages. There is none if a restore has given one count to two processes.
    fn merge(self, other: Self) -> Option<Self> {
        let (one, two) = (self.run(), other.run());
        if self.max(other) <= Self::SecondBoot {
            Some(self.max(other))
        } else if [self, other].contains(&Self::SecondBoot)
            || (one.count == two.count && one.process != two.process)
        {
            None
        } else {
            let is_holder = self.is_holder() || other.is_holder();
            Some(Self::with(is_holder, one.max(two)))
        }
    }
}

impl Attachment {
    /// Whether this attachment may read and write.
    pub fn is_holder(&self) -> bool {
        self.stage.is_holder()
    }

    /// The latest run, whether or not it has ended.
    pub fn run(&self) -> RunId {
        RunId {
            attachment: self.number,
            count: self.stage.run().count,
        }
    }

    /// The process of the latest run, unless that has ended. Only a later run ends a remote one.
    pub fn process(&self) -> Option<Process> {
        let run = self.stage.run();
        run.process.filter(|_| !run.has_ended)
    }

    /// Whether a process on the host has the attachment, even if it is not connected now.
    pub fn has_local_process(&self) -> bool {
        matches!(self.process(), Some(Process::Local { .. }))
    }

    /// The oldest run from which the guest may bring memory, which is the one in which it has booted.
    /// Only the first run of an attachment that began as a successor may bring any.
    pub fn oldest_memory(&self) -> Option<RunId> {
        self.stage.run().oldest_memory
    }

    fn in_use(&self) -> Option<Refusal> {
        Some(Refusal::Running(self.host.clone(), self.process()?))
    }
}

/// What a request to attach a disk does about the attachments that the disk has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum AttachMode {
    /// The host stays or becomes the holder. This is refused if another host is attached.
    #[default]
    Exclusive,
    /// What scripts for earlier versions ask for. It is refused, because they would never hand over.
    Migrating,
    /// The host stays or becomes the holder, and every other attachment is fenced at once.
    Force,
    /// The host gets a successor, which replaces any earlier one.
    Successor,
    /// Like `Exclusive`, but the host's attachment is replaced by a new one.
    New,
}

/// What a host's agent does with a process that has connected.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Entry {
    /// The process has this run, and is served.
    Bound(RunId),
    /// The process may have this run, once the registry has granted [`crate::Change::Bind`].
    Bind(RunId),
    /// The process is turned away.
    Refused(Refusal),
}

/// The attachments of one disk that have not been fenced.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Attachments {
    /// The highest number that any attachment of the disk has had.
    issued: AttachmentNumber,
    /// The holder, and then the successor.
    live: Vec<Attachment>,
    /// The disk's latest revert. Few disks have one.
    revert: Option<Box<Revert>>,
}

impl Attachments {
    /// Whether the disk has never been attached or reverted.
    pub fn is_unused(&self) -> bool {
        self.issued == AttachmentNumber::NONE && self.revert.is_none()
    }

    /// The disk's latest revert, even if that is over.
    pub fn revert(&self) -> Option<&Revert> {
        self.revert.as_deref()
    }

    pub(crate) fn set_revert(&mut self, revert: Revert) {
        self.revert = Some(Box::new(revert));
    }

    pub(crate) fn without_revert(&self) -> Self {
        Self {
            revert: None,
            ..self.clone()
        }
    }

    /// Refuses if a process on a host has the disk, or if a guest may be migrating.
    pub(crate) fn expect_idle(&self) -> Result<(), Refusal> {
        let mut running = self.live.iter().filter(|it| it.has_local_process());
        running.find_map(Attachment::in_use).map_or(Ok(()), Err)?;
        (self.successor()).map_or(Ok(()), |it| Err(Refusal::HasSuccessor(it.host.clone())))
    }

    /// The highest number that any attachment of the disk has had.
    pub fn issued(&self) -> AttachmentNumber {
        self.issued
    }

    /// The number that the next new attachment gets.
    pub fn next_number(&self) -> AttachmentNumber {
        AttachmentNumber(self.issued.0.saturating_add(1))
    }

    /// The attachments that have not been fenced, oldest first. If there is none, the disk's plain
    /// exports may write.
    pub fn live(&self) -> &[Attachment] {
        &self.live
    }

    /// The attachment that may read and write.
    pub fn holder(&self) -> Option<&Attachment> {
        self.live.first().filter(|first| first.is_holder())
    }

    /// The attachment that waits for a handover.
    pub fn successor(&self) -> Option<&Attachment> {
        (self.live.iter()).rfind(|it| !it.is_holder() && it.stage != Stage::SecondBoot)
    }

    /// Whether version 9 has served reads to a successor. The holder must not write until that one has ended.
    pub fn has_reading_successor(&self) -> bool {
        self.live.iter().any(|it| it.stage == Stage::Reading)
    }

    /// The attachment that a guest gets if it starts on `host` now, which is the host's newest. A
    /// host has both the holder and the successor while saved memory is restored there.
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

    /// Whether this list has the attachment of `run`, but is from before that run.
    pub fn has_forgotten(&self, run: RunId) -> bool {
        self.get(run.attachment).is_some_and(|it| it.run() < run)
    }

    /// The record's part in [`crate::Guests::entry`]. `has_ended` says whether a run's process has gone for good.
    pub(crate) fn entry(
        &self,
        host: &HostName,
        export: Option<AttachmentNumber>,
        process: Process,
        has_ended: impl Fn(RunId, Process) -> bool,
    ) -> Entry {
        let mut offered = (self.live.iter())
            .filter(|it| it.host == *host && export.is_none_or(|number| number == it.number));
        if let Some(own) = offered.clone().find(|it| it.process() == Some(process)) {
            return Entry::Bound(own.run());
        }
        let Some(newest) = offered.next_back() else {
            return Entry::Refused(Refusal::NotAttached(host.clone()));
        };
        if let Some(other) = newest
            .process()
            .filter(|other| !has_ended(newest.run(), *other))
        {
            return Entry::Refused(Refusal::Running(host.clone(), other));
        }
        self.entry_after(host, newest.run(), process)
    }

    /// The entry of a `process` that follows the run `ended`.
    pub(crate) fn entry_after(&self, host: &HostName, ended: RunId, process: Process) -> Entry {
        let run = RunId {
            count: ended.count.saturating_add(1),
            ..ended
        };
        match self.clone().bind(host, run, process) {
            Ok(()) => Entry::Bind(run),
            Err(refusal) => Entry::Refused(refusal),
        }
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
                combined.stage = combined.stage.merge(same.stage)?;
            }
            Some(combined)
        };
        let mut merged = Self {
            issued: newer.issued,
            live: newer.live.iter().filter_map(combine).collect(),
            revert: (&self.revert).max(&other.revert).clone(),
        };
        // A successor ends with its holder. Only version 9 has stored lists in which it had not.
        let lacks_holder = |list: &Self| !list.live.is_empty() && list.holder().is_none();
        if lacks_holder(&merged) && !lacks_holder(self) && !lacks_holder(other) {
            merged.live.clear();
        }
        // Two lists leave nothing between them only if a restore has parted their histories. Nobody has
        // detached the disk, so it gets an attachment that no guest holds, which keeps plain exports out.
        if merged.live.is_empty()
            && let Some((one, other)) = self.live.first().zip(other.live.first())
        {
            (merged.add((&one.host).max(&other.host), Stage::Writer)).ok();
        }
        merged
    }

    /// Whether this list already reflects every attachment, run and fence in `other`.
    pub fn includes(&self, other: &Self) -> bool {
        self.merge(other) == *self
    }

    fn add(&mut self, host: &HostName, stage: Stage) -> Result<(), Refusal> {
        require(self.next_number() > self.issued, Refusal::Attachments)?;
        self.issued = self.next_number();
        self.live.push(Attachment {
            number: self.issued,
            host: host.clone(),
            stage,
        });
        Ok(())
    }

    pub(crate) fn attach(&mut self, host: &HostName, mode: AttachMode) -> Result<(), Refusal> {
        match mode {
            AttachMode::Migrating => return Err(Refusal::Migrating),
            AttachMode::Successor => {
                let holder = self.holder().ok_or(Refusal::NoHolder)?;
                let run = Run {
                    oldest_memory: holder.oldest_memory().or(Some(holder.run())),
                    ..Run::default()
                };
                self.live.truncate(1);
                return self.add(host, Stage::Successor(run));
            }
            AttachMode::Force => {}
            AttachMode::Exclusive | AttachMode::New => {
                if let Some(other) = self.live.iter().find(|other| other.host != *host) {
                    return Err(Refusal::AttachedElsewhere(other.host.clone()));
                }
                let would_fence_process = |it: &&Attachment| match it.is_holder() {
                    true => mode == AttachMode::New && it.has_local_process(),
                    false => true,
                };
                let mut ending = self.live.iter().filter(would_fence_process);
                ending.find_map(Attachment::in_use).map_or(Ok(()), Err)?;
            }
        }
        (self.live).retain(|it| it.is_holder() && it.host == *host && mode != AttachMode::New);
        match self.live.is_empty() {
            true => self.add(host, Stage::Writer),
            false => Ok(()),
        }
    }

    /// Adds a successor on `host` for memory that was saved from the run `saved`.
    pub(crate) fn resume(&mut self, host: &HostName, saved: RunId) -> Result<(), Refusal> {
        let holder = self.holder().filter(|holder| holder.run() == saved);
        let holder = holder.ok_or(Refusal::OutdatedMemory)?;
        let running = holder.in_use().filter(|_| holder.has_local_process());
        running.map_or_else(|| self.attach(host, AttachMode::Successor), Err)
    }

    /// Lets the successor that has just been added take memory from any run.
    pub(crate) fn trust_memory(&mut self) {
        if let Some(Stage::Successor(run)) = self.live.last_mut().map(|it| &mut it.stage) {
            run.oldest_memory = Some(RunId::UNKNOWN);
        }
    }

    /// Makes the successor the holder. Both sides are named, because a handover that comes late must
    /// neither fence a later run nor give the disk to a later successor.
    pub(crate) fn hand_over(
        &mut self,
        from: Option<RunId>,
        to: AttachmentNumber,
    ) -> Result<(), Refusal> {
        if self.holder().is_some_and(|holder| holder.number == to) {
            return Ok(());
        }
        let successor = self.successor().filter(|it| it.number == to);
        let mut successor = successor.ok_or(Refusal::Fenced(to))?.clone();
        let is_unchanged = self.holder().map(Attachment::run) == from;
        require(is_unchanged, Refusal::OutdatedMemory)?;
        successor.stage = match successor.stage {
            Stage::Successor(run) => Stage::Holder(run),
            _ => Stage::Writer,
        };
        self.live = vec![successor];
        Ok(())
    }

    /// Begins a run. A successor has only one. The holder gets no further one while it has a successor, whose
    /// memory that run would outdate.
    pub(crate) fn bind(
        &mut self,
        host: &HostName,
        run: RunId,
        process: Process,
    ) -> Result<(), Refusal> {
        let waiting = self.successor().map(|successor| successor.host.clone());
        let found = self.of_host(host, run)?;
        if (found.run(), found.process()) == (run, Some(process)) {
            return Ok(());
        }
        let (before, is_holder) = (found.stage.run(), found.is_holder());
        require(before.count < run.count, Refusal::Superseded)?;
        if let Some(host) = waiting.filter(|_| run.count > 1) {
            return Err(Refusal::HasSuccessor(host));
        }
        let begun = Run {
            count: run.count,
            has_ended: false,
            process: Some(process),
            oldest_memory: before.oldest_memory.filter(|_| run.count == 1),
        };
        found.stage = Stage::with(is_holder, begun);
        Ok(())
    }

    /// Notes that the process of `run` has gone, if that is still its attachment's latest.
    pub(crate) fn end_run(&mut self, host: &HostName, run: RunId) {
        if let Ok(found) = self.of_host(host, run)
            && let Stage::Holder(latest) | Stage::Successor(latest) = &mut found.stage
        {
            latest.has_ended |= latest.count == run.count && latest.process.is_some();
        }
    }

    fn of_host(&mut self, host: &HostName, run: RunId) -> Result<&mut Attachment, Refusal> {
        let mut usable = (self.live.iter_mut()).filter(|it| it.stage != Stage::SecondBoot);
        let found = usable.find(|it| it.number == run.attachment && it.host == *host);
        found.ok_or(Refusal::Fenced(run.attachment))
    }

    /// Ends the attachments to `host`, which fences them. The successor ends with the holder.
    pub(crate) fn detach(&mut self, host: &HostName) {
        let is_holder = self.holder().is_some_and(|holder| holder.host == *host);
        self.live.retain(|it| !is_holder && it.host != *host);
    }

    /// Fences every attachment, and gives the holder's host a new one in its place.
    pub(crate) fn renumber(&mut self) {
        if let Some(first) = self.live.first().cloned()
            && self.add(&first.host, Stage::Writer).is_ok()
        {
            self.live.retain(|it| it.number == self.issued);
        }
    }
}
