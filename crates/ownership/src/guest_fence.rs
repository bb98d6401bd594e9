//! How a disk's owner enforces "one guest at a time".
//!
//! The registry decides which attachments exist. The owner refuses a guest as soon as it learns of
//! a fence, but lets a new writer in only when two more things are true: the list of attachments is
//! stored with the copy, and every write of the former writer has left the gate. So no write of a
//! fenced guest can land after a write of its successor, and no restart can undo the change.

use serde::{Deserialize, Serialize};

use crate::attachments::{AttachmentNumber, Attachments};

/// The guest or client on whose behalf a request is made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Requester {
    /// A client of a plain export, which is one whose name includes no attachment. It may write
    /// only while the disk has no attachment.
    Plain,
    /// The guest of this attachment.
    Attached(AttachmentNumber),
}

/// What to do with a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Admission {
    /// Serve the request. If it is a write, call [`GuestFence::finish_write`] afterwards.
    Admit,
    /// Ask again after the fence has changed.
    Wait,
    /// Ask again after the fence has changed. This is a migrating guest's first write, so
    /// [`GuestFence::wanted_takeover`] has changed and the caller must act on it.
    WaitAndTakeOver,
    /// Refuse this write, because it came through a plain export and the disk is attached.
    ReadOnly,
    /// Refuse this request, and every later one from the same attachment.
    Fenced,
}

/// One copy's state machine for admitting guests' requests. It does no I/O.
///
/// The caller passes every list of attachments that it hears of to [`GuestFence::learn`]. Whenever
/// [`GuestFence::unenforced`] returns a list, the caller stores that list durably and then calls
/// [`GuestFence::enforce`] until it succeeds. Whenever [`GuestFence::wanted_takeover`] returns an
/// attachment, the caller asks the registry for [`crate::Change::TakeOver`] and learns the result.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct GuestFence {
    /// The merge of every list that this copy has received. Refusals are based on it.
    known: Attachments,
    /// The list that is durable, and whose writer is the only one with writes in progress.
    enforced: Attachments,
    /// The number of writes that have been admitted and have not finished.
    writes_in_progress: usize,
    /// The newest attachment of a migrating guest that has tried to write.
    takeover: Option<AttachmentNumber>,
}

impl GuestFence {
    /// The fence of a copy that has just been opened, with the list that it last stored.
    pub fn new(stored: Attachments) -> Self {
        Self {
            known: stored.clone(),
            enforced: stored,
            writes_in_progress: 0,
            takeover: None,
        }
    }

    /// Merges in a list from the registry, which may be of any age. Returns whether it held
    /// anything new.
    pub fn learn(&mut self, received: &Attachments) -> bool {
        let merged = self.known.merge(received);
        let is_new = merged != self.known;
        self.known = merged;
        is_new
    }

    /// Decides one request. Trims and writes of zeroes count as writes; reads and flushes do not.
    pub fn admit(&mut self, requester: Requester, is_write: bool) -> Admission {
        let number = match requester {
            Requester::Plain => None,
            Requester::Attached(number) => Some(number),
        };
        if number == self.known.writer() {
            if is_write && number != self.enforced.writer() {
                return Admission::Wait;
            }
            self.writes_in_progress += usize::from(is_write);
            return Admission::Admit;
        }
        match number {
            Some(number) if self.known.is_fenced(number) => Admission::Fenced,
            Some(number) if !self.known.has_issued(number) => Admission::Wait,
            _ if !is_write => Admission::Admit,
            None => Admission::ReadOnly,
            Some(_) if self.wanted_takeover() >= number => Admission::Wait,
            Some(_) => {
                self.takeover = number;
                Admission::WaitAndTakeOver
            }
        }
    }

    /// Notes that an admitted write has ended. Returns whether [`GuestFence::enforce`] may have
    /// been waiting for it.
    pub fn finish_write(&mut self) -> bool {
        assert!(
            self.writes_in_progress > 0,
            "only an admitted write is finished"
        );
        self.writes_in_progress -= 1;
        self.writes_in_progress == 0 && self.known.writer() != self.enforced.writer()
    }

    /// Returns the migrating guest's attachment whose write is waiting for the registry to fence
    /// the older attachments.
    pub fn wanted_takeover(&self) -> Option<AttachmentNumber> {
        let is_newcomer = |number: &AttachmentNumber| {
            self.known.get(*number).is_some() && self.known.writer() != Some(*number)
        };
        self.takeover.filter(is_newcomer)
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
        if self.writes_in_progress > 0 && stored.writer() != self.enforced.writer() {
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
