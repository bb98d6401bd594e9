//! How a disk's owner enforces "one guest at a time".
//!
//! The registry decides which attachments exist. The owner refuses a guest as soon as it learns of
//! a fence, but lets a new writer in only when two more things are true: the list of attachments is
//! stored with the copy, and every write of the former writer has left the gate. So no write of a
//! fenced guest can land after a write of its successor, and no restart can undo the change.
//!
//! A newcomer's first write normally fences the older guests. But the newcomer may be a second boot
//! of a VM that still runs elsewhere. The source of a migration stops before the destination reads,
//! so a newcomer is a second boot if the writer writes after the newcomer has read, or if another
//! guest is found to be running. Its first write then fences only itself. The registry records the
//! first such read and the first such write before either is served, so every later owner knows
//! of them.

use serde::{Deserialize, Serialize};

use crate::attachments::{Attachment, AttachmentNumber, Attachments, NewcomerStage, NewcomerStep};
use crate::change::Change;
use crate::ids::CopyId;

/// A hypervisor reads this much of a disk when it starts, to guess the disk's geometry. On the
/// destination of a migration that happens while the guest still runs on the source.
const PROBED_BYTES: u64 = 4096;

/// The guest or client on whose behalf a request is made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Requester {
    /// A client of a plain export, which is one whose name includes no attachment. It may write
    /// only while the disk has no attachment.
    Plain,
    /// The guest of this attachment.
    Attached(AttachmentNumber),
}

/// What a request does, as far as the fence is concerned.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Access {
    /// A request that a hypervisor may make while its guest is not running: a flush, a query for
    /// holes, or a read within the disk's first 4 KiB.
    Probe,
    /// Any other read.
    Read,
    /// A write, a trim or a write of zeroes.
    Write,
}

impl Access {
    /// Classifies a read whose last byte lies just before the offset `end`.
    pub fn of_read(end: u64) -> Self {
        if end <= PROBED_BYTES {
            Self::Probe
        } else {
            Self::Read
        }
    }
}

/// A step that the registry must record before a waiting request can be decided.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct NewcomerRequest {
    attachment: AttachmentNumber,
    step: NewcomerStep,
    /// The attachments whose hosts must first be asked whether their guests are running.
    pub rivals: Vec<Attachment>,
}

impl NewcomerRequest {
    /// The change that the owner `copy` asks for, once it has asked the rivals' hosts. A guest whose
    /// host gave no answer is not known to be running.
    pub fn change(&self, copy: CopyId, is_rival_running: bool) -> Change {
        Change::Newcomer {
            copy,
            attachment: self.attachment,
            step: if is_rival_running {
                NewcomerStep::MarkSecondBoot
            } else {
                self.step
            },
        }
    }
}

/// What to do with a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Admission {
    /// Serve the request. If it is a write, call [`GuestFence::finish_write`] afterwards.
    Admit,
    /// Ask again after the fence has changed.
    Wait,
    /// Ask again after the fence has changed. [`GuestFence::newcomer_request`] has changed too, and
    /// the caller must act on it.
    WaitAndAsk,
    /// Refuse this write, because it came through a plain export and the disk is attached.
    ReadOnly,
    /// Refuse this request, and every later one from the same attachment.
    Fenced,
}

/// One copy's state machine for admitting guests' requests. It does no I/O.
///
/// The caller passes every list of attachments that it hears of to [`GuestFence::learn`]. Whenever
/// [`GuestFence::unenforced`] returns a list, the caller stores that list durably and then calls
/// [`GuestFence::enforce`] until it succeeds. Whenever [`GuestFence::newcomer_request`] returns a
/// request, the caller asks the registry for its change and learns the result.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct GuestFence {
    /// The merge of every list that this copy has received. Refusals are based on it.
    known: Attachments,
    /// The list that is durable, and whose writer is the only one with writes in progress.
    enforced: Attachments,
    /// The number of writes that have been admitted and have not finished.
    writes_in_progress: usize,
    /// The most urgent step that a request waits for.
    due: Option<(NewcomerStep, AttachmentNumber)>,
}

impl GuestFence {
    /// The fence of a copy that has just been opened, with the list that it last stored.
    pub fn new(stored: Attachments) -> Self {
        Self {
            known: stored.clone(),
            enforced: stored,
            writes_in_progress: 0,
            due: None,
        }
    }

    /// Merges in a list from the registry, which may be of any age. Returns whether it held
    /// anything new.
    pub fn learn(&mut self, received: &Attachments) -> bool {
        let merged = self.known.merge(received);
        let is_new = merged != self.known;
        self.known = merged;
        self.due = self.due.filter(|&(step, number)| self.is_due(step, number));
        is_new
    }

    /// Whether [`GuestFence::admit`] would refuse such a request now.
    pub fn refuses(&self, requester: Requester, is_write: bool) -> bool {
        match requester {
            Requester::Attached(number) => self.known.is_fenced(number),
            Requester::Plain => is_write && self.known.writer().is_some(),
        }
    }

    /// Decides one request.
    pub fn admit(&mut self, requester: Requester, access: Access) -> Admission {
        let Requester::Attached(number) = requester else {
            return match access {
                Access::Probe | Access::Read => Admission::Admit,
                Access::Write if self.known.writer().is_some() => Admission::ReadOnly,
                Access::Write => self.admit_write(),
            };
        };
        if self.known.is_fenced(number) {
            return Admission::Fenced;
        }
        let Some(&Attachment { stage, .. }) = self.known.get(number) else {
            return Admission::Wait;
        };
        match (access, stage) {
            (Access::Probe, _) => Admission::Admit,
            (Access::Read, _) if self.may_read(number) => Admission::Admit,
            (Access::Read, NewcomerStage::Unread) => self.ask(NewcomerStep::MarkReading, number),
            (Access::Read, _) => Admission::Wait,
            (Access::Write, NewcomerStage::Writer) => self.admit_write(),
            (Access::Write, NewcomerStage::SecondBoot) => self.ask(NewcomerStep::Fence, number),
            (Access::Write, _) => self.ask(NewcomerStep::TakeOver, number),
        }
    }

    /// Whether no other guest's write can land after this guest's read without being recorded.
    fn may_read(&self, number: AttachmentNumber) -> bool {
        let is_marked = |attachment: &Attachment| attachment.stage != NewcomerStage::Unread;
        self.enforced.get(number).is_some_and(is_marked)
    }

    /// Whether the writer's next write would mark a newcomer as a second boot.
    pub fn has_reading_newcomer(&self) -> bool {
        self.known.reading_newcomer().is_some()
    }

    /// Decides a write from the guest that may write according to the known list.
    fn admit_write(&mut self) -> Admission {
        if let Some(newcomer) = self.known.reading_newcomer() {
            return self.ask(NewcomerStep::MarkSecondBoot, newcomer);
        }
        if self.known.live().first() != self.enforced.live().first()
            || self.enforced.reading_newcomer().is_some()
        {
            return Admission::Wait;
        }
        self.writes_in_progress += 1;
        Admission::Admit
    }

    /// Makes a request wait for a step. A request whose step is less urgent than the one that is
    /// due asks for it again after the fence has changed.
    fn ask(&mut self, step: NewcomerStep, number: AttachmentNumber) -> Admission {
        if self.due.is_some_and(|due| due <= (step, number)) {
            return Admission::Wait;
        }
        self.due = Some((step, number));
        Admission::WaitAndAsk
    }

    /// Whether the step still has to be taken, according to the known list.
    fn is_due(&self, step: NewcomerStep, number: AttachmentNumber) -> bool {
        let mut newcomers = self.known.newcomers().iter();
        let newcomer = newcomers.find(|newcomer| newcomer.number == number);
        newcomer.is_some_and(|newcomer| match step {
            NewcomerStep::MarkReading => newcomer.stage == NewcomerStage::Unread,
            NewcomerStep::MarkSecondBoot | NewcomerStep::TakeOver => {
                newcomer.stage != NewcomerStage::SecondBoot
            }
            NewcomerStep::Fence => true,
        })
    }

    /// Notes that an admitted write has ended. Returns whether [`GuestFence::enforce`] may have
    /// been waiting for it.
    pub fn finish_write(&mut self) -> bool {
        assert!(
            self.writes_in_progress > 0,
            "only an admitted write is finished"
        );
        self.writes_in_progress -= 1;
        self.writes_in_progress == 0 && self.must_drain()
    }

    /// Whether the writes in progress must end before the known list is enforced, because that list
    /// lets another guest write, or lets a newcomer read.
    fn must_drain(&self) -> bool {
        self.known.writer() != self.enforced.writer() || self.known.reading_newcomer().is_some()
    }

    /// Returns what the registry must record before a waiting request can be decided.
    ///
    /// A newcomer yields to a running guest on any other attachment, since a VM may have migrated
    /// past an attachment that was left behind. The exception is a newcomer that has read, which
    /// was there before a later one that has not.
    pub fn newcomer_request(&self) -> Option<NewcomerRequest> {
        let (step, attachment) = self.due?;
        let stage = self.known.get(attachment)?.stage;
        let is_rival = |other: &&Attachment| {
            matches!(step, NewcomerStep::MarkReading | NewcomerStep::TakeOver)
                && other.number != attachment
                && (other.number < attachment || other.stage >= stage)
                && other.stage != NewcomerStage::SecondBoot
        };
        Some(NewcomerRequest {
            attachment,
            step,
            rivals: self.known.live().iter().filter(is_rival).cloned().collect(),
        })
    }

    /// The list that must be stored next, if the copy has learned anything that it does not enforce.
    pub fn unenforced(&self) -> Option<&Attachments> {
        (self.known != self.enforced).then_some(&self.known)
    }

    /// Starts to enforce a list that is now durable. Returns false, and changes nothing, if that
    /// must wait for the former writer's writes to end. A list that has been superseded meanwhile
    /// is skipped, and [`GuestFence::unenforced`] then returns the newer one.
    #[must_use]
    pub fn enforce(&mut self, stored: &Attachments) -> bool {
        if *stored != self.known {
            return true;
        }
        if self.writes_in_progress > 0 && self.must_drain() {
            return false;
        }
        self.enforced = stored.clone();
        true
    }

    /// Returns the list that is durable and in force. No write that it forbids can reach the disk
    /// any more.
    pub fn enforced(&self) -> &Attachments {
        &self.enforced
    }
}
