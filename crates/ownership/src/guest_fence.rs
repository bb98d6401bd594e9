//! How a disk's owner enforces "one guest at a time".
//!
//! The registry decides which attachments exist. The owner refuses a guest as soon as it learns of
//! a fence, but lets a new writer in only when two more things are true: the list of attachments is
//! stored with the copy, and every write of the former writer has left the gate. So no write of a
//! fenced guest can land after a write of its successor, and no restart can undo the change.
//!
//! A run is stored in the same way before any of its requests is served. So a registry that is restored
//! learns from the copies of every run that may have touched the disk.
//!
//! A plain client has no attachment. Its connection gets a [`PlainNumber`] instead, which the next attachment or revert outdates.

use serde::{Deserialize, Serialize};

use crate::attachments::{AttachmentNumber, Attachments};
use crate::revert::RevertStage;
use crate::runs::RunId;

/// A hypervisor reads this much of a disk when it starts, to guess the disk's geometry. On the
/// destination of a migration that happens while the guest still runs on the source.
const PROBED_BYTES: u64 = 4096;

/// The guest or client on whose behalf a request is made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Requester {
    /// A client of a plain export, which is one whose name includes no attachment. It may write
    /// only while the disk has no attachment.
    Plain,
    /// The guest of this attachment, which connected while the cluster had version 9.
    Attached(AttachmentNumber),
    /// The process of this run.
    Run(RunId),
    /// The owner itself, for the revert with this [count](crate::Revert::count). No peer can send it.
    #[serde(skip)]
    Revert(u32),
    /// The same as `Plain`, for a connection that was opened under this number. A peer sends the number apart.
    #[serde(skip)]
    Numbered(PlainNumber),
}

/// What had happened to a disk when a connection to a plain export was opened. All of that is stored with its copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PlainNumber {
    /// The connection writes until the attachment after this one. It never does if the disk was attached or being reverted.
    issued: Option<AttachmentNumber>,
    /// It is served until the revert after the one with this count.
    reverts: u32,
}

impl Attachments {
    /// The number for a connection to a plain export that is opened now.
    pub fn plain_number(&self) -> PlainNumber {
        PlainNumber {
            issued: self.takes_plain_writes().then_some(self.issued()),
            reverts: self.revert().map_or(0, |it| it.count),
        }
    }

    fn takes_plain_writes(&self) -> bool {
        self.live().is_empty() && self.reverting().is_none()
    }
}

impl Requester {
    /// Whether this is a client of a plain export.
    fn is_plain(self) -> bool {
        matches!(self, Self::Plain | Self::Numbered(_))
    }

    /// The attachment through which the requests come, if any.
    pub fn attachment(self) -> Option<AttachmentNumber> {
        match self {
            Self::Plain | Self::Numbered(_) | Self::Revert(_) => None,
            Self::Attached(number) => Some(number),
            Self::Run(run) => Some(run.attachment),
        }
    }
}

/// What a request does, as far as the fence is concerned.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Access {
    /// A request that a hypervisor may make while its guest is not running: a flush, or a read
    /// within the disk's first 4 KiB. A successor is served nothing else.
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

/// What to do with a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Admission {
    /// Serve the request. If it is a write, call [`GuestFence::finish_write`] afterwards.
    Admit,
    /// Ask again after the fence has changed.
    Wait,
    /// Refuse this write, because it came through a plain export and the disk is attached.
    ReadOnly,
    /// Refuse this request, and every later one of its kind from the same requester.
    Fenced,
}

/// One copy's state machine for admitting guests' requests. It does no I/O.
///
/// The caller passes every list of attachments that it hears of to [`GuestFence::learn`]. Whenever
/// [`GuestFence::unenforced`] returns a list, the caller stores that list durably and then calls
/// [`GuestFence::enforce`] until it succeeds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct GuestFence {
    /// The merge of every list that this copy has received. Refusals are based on it.
    known: Attachments,
    /// The list that is durable, and whose writer is the only one with writes in progress.
    enforced: Attachments,
    /// The number of writes that have been admitted and have not finished.
    writes_in_progress: usize,
}

impl GuestFence {
    /// The fence of a copy that has just been opened, with the list that it last stored.
    pub fn new(stored: Attachments) -> Self {
        Self {
            known: stored.clone(),
            enforced: stored,
            writes_in_progress: 0,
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

    /// Forgets all that `list` lacks. Only a [`crate::DiskRecord::overruled_standby`] may do that, before it serves.
    pub fn replace(&mut self, list: &Attachments) {
        self.known.clone_from(list);
    }

    /// Whether [`GuestFence::admit`] would refuse such a request now.
    pub fn refuses(&self, requester: Requester, is_write: bool) -> bool {
        match requester {
            Requester::Plain => is_write && !self.known.takes_plain_writes(),
            Requester::Numbered(own) => {
                let now = self.known.plain_number();
                own.reverts < now.reverts
                    || (is_write && (now.issued.is_none() || own.issued < now.issued))
            }
            Requester::Revert(count) => (self.known.revert())
                .is_some_and(|it| (it.count, it.stage) > (count, RevertStage::Begun)),
            Requester::Attached(number) => self.known.is_fenced(number),
            Requester::Run(run) => {
                let latest = self.known.get(run.attachment);
                self.known.is_fenced(run.attachment) || latest.is_some_and(|it| it.run() > run)
            }
        }
    }

    /// Decides one request.
    pub fn admit(&mut self, requester: Requester, access: Access) -> Admission {
        let is_write = access == Access::Write;
        let is_read_only = is_write && requester.is_plain() && !self.known.takes_plain_writes();
        let is_due = match (requester.attachment(), self.refuses(requester, is_write)) {
            (_, true) if is_read_only => return Admission::ReadOnly,
            (_, true) => return Admission::Fenced,
            _ if let Requester::Revert(count) = requester => {
                (self.enforced.revert()).is_some_and(|it| {
                    (it.count, it.stage) == (count, RevertStage::Begun) && !self.must_drain()
                })
            }
            _ if self
                .known
                .reverting()
                .or(self.enforced.reverting())
                .is_some() =>
            {
                false
            }
            (None, false) => !is_write || !self.must_drain(),
            (Some(number), false) => self.enforced.get(number).is_some_and(|stored| {
                let is_stored = !matches!(requester, Requester::Run(run) if run != stored.run());
                let holds = stored.is_holder()
                    && !self.must_drain()
                    && !(is_write && self.enforced.has_reading_successor());
                is_stored && (holds || access == Access::Probe)
            }),
        };
        if !is_due {
            return Admission::Wait;
        }
        self.writes_in_progress += usize::from(is_write);
        Admission::Admit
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
    /// lets another process write.
    fn must_drain(&self) -> bool {
        let writer = |list: &Attachments| list.live().first().map(|it| (it.run(), it.is_holder()));
        writer(&self.known) != writer(&self.enforced)
            || self.known.reverting() != self.enforced.reverting()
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
