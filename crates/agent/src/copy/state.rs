//! What the tasks of one copy share.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Instant;

use parking_lot::Mutex;
use tidewater_mirror::{Heir, Mirror};
use tidewater_ownership::{CopyId, Custody, Epoch, Holder, MoveId, Record, ReplicaAhead, Tally};
use tidewater_volume::Volume;
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;

use super::waiting::PeerWait;
use crate::context::{Context, News};
use crate::greeting::{Greeting, Wish};
use crate::tallies::Outset;

#[derive(Debug)]
pub(crate) struct Copy {
    pub context: Arc<Context>,
    pub news: News,
    pub volume: Arc<Volume>,
    /// Held while an event's actions are carried out, so that they happen in order.
    pub(super) custody: tokio::sync::Mutex<Custody>,
    /// Whether `custody` waits for the verdict of a swap for an epoch. Only reports read it.
    pub(super) is_claiming: AtomicBool,
    pub tenure: watch::Sender<Tenure>,
    /// Ends every task of the copy.
    pub(super) stopped: CancellationToken,
    /// Why the copy can't do its part.
    pub error: Mutex<Option<String>>,
    /// Set while this owner must hear from another host before it serves.
    pub(super) waiting: Mutex<Option<PeerWait>>,

    pub(super) outgoing: Mutex<BTreeMap<CopyId, Outgoing>>,
    pub(super) departure: Mutex<Option<Departure>>,
    /// What this image is to the new owner, if the last "go" succeeded.
    pub heir: Mutex<Option<Heir>>,

    /// Changed only under `custody`.
    pub(super) intake: Mutex<Option<Intake>>,
    /// When the last frame came, while a stream is open.
    pub(super) heard_at: Mutex<Option<Instant>>,
    pub(super) bytes_received: AtomicU64,
    /// Set once this replica has refused an owner that lacks writes which the replica holds.
    pub(super) ahead_of_owner: Mutex<Option<ReplicaAhead>>,
}

/// How a copy stands to its disk's guests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Tenure {
    /// No record has been seen since the start.
    Unknown,
    Replica,
    /// It is asking for the disk, or the record says that it should.
    Claimant,
    /// It has opened its gate, which answers for it from here on.
    Owner {
        unbroken_since: Epoch,
    },
}

/// A peer that this owner mirrors to.
#[derive(Debug)]
pub(super) struct Outgoing {
    pub mirror: Arc<Mirror>,
    /// When the last stream failed, and why.
    pub error: Arc<Mutex<Option<(Instant, String)>>>,
    pub stop: CancellationToken,
    pub task: JoinHandle<()>,
}

/// The move that is taking the disk from this copy.
#[derive(Clone, Debug)]
pub(super) struct Departure {
    pub id: MoveId,
    pub to: Holder,
    pub mirror: Arc<Mirror>,
    /// What the mirror had sent before the move, if it is a standby's.
    pub bytes_before: u64,
    pub is_switching: bool,
    pub handed_over: Option<(Instant, Tally)>,
    /// Why the last attempt at a handoff was given up.
    pub error: Option<String>,
}

/// The stream that is writing to this replica.
#[derive(Debug)]
pub(super) struct Intake {
    pub epoch: Epoch,
    pub stop: CancellationToken,
    pub task: JoinHandle<()>,
}

impl Copy {
    pub(super) fn new(context: &Arc<Context>, news: &News, volume: Volume) -> Self {
        let custody = Custody::new(
            volume.identity().copy,
            volume.size_bytes(),
            volume.memory(),
            volume.lost_writes(),
        );
        Self {
            context: Arc::clone(context),
            news: news.clone(),
            volume: Arc::new(volume),
            custody: custody.into(),
            is_claiming: false.into(),
            tenure: watch::Sender::new(Tenure::Unknown),
            stopped: CancellationToken::new(),
            error: None.into(),
            waiting: None.into(),
            outgoing: Mutex::default(),
            departure: None.into(),
            heir: None.into(),
            intake: None.into(),
            heard_at: None.into(),
            bytes_received: 0.into(),
            ahead_of_owner: None.into(),
        }
    }

    pub(crate) fn id(&self) -> CopyId {
        self.volume.identity().copy
    }

    pub(crate) fn has_opened(&self) -> bool {
        matches!(*self.tenure.borrow(), Tenure::Owner { .. })
    }

    /// Whether the copy has yet to learn, since it was opened, what part it has.
    pub(crate) fn is_undecided(&self) -> bool {
        *self.tenure.borrow() == Tenure::Unknown && !self.volume.gate().is_refusing()
    }

    /// Whether the copy owns the disk, or may be about to.
    pub(crate) fn may_own(&self) -> bool {
        matches!(*self.tenure.borrow(), Tenure::Claimant | Tenure::Owner { .. })
    }

    /// Waits while ownership is undecided. If this copy has it, returns the epoch since which no
    /// acknowledged write can have been lost.
    pub(crate) async fn ownership(&self) -> Option<Epoch> {
        let mut tenure = self.tenure.subscribe();
        let is_replica = async { drop(tenure.wait_for(|tenure| *tenure == Tenure::Replica).await) };
        let is_owner = tokio::select! {
            biased;
            is_owner = self.volume.gate().decided() => is_owner,
            () = is_replica => false,
        };
        match *self.tenure.borrow() {
            Tenure::Owner { unbroken_since } if is_owner => Some(unbroken_since),
            _ => None,
        }
    }

    pub(super) fn mirror(&self, peer: CopyId) -> Option<Arc<Mirror>> {
        self.outgoing.lock().get(&peer).map(|outgoing| Arc::clone(&outgoing.mirror))
    }

    /// If the move is taking the disk from this copy.
    pub(crate) fn outset_of(&self, id: MoveId) -> Option<Outset> {
        let departure = self.departure.lock();
        let Departure { to, bytes_before, .. } = departure.as_ref().filter(|it| it.id == id)?;
        Some(Outset { peer: to.copy, bytes_before: *bytes_before })
    }

    pub(super) fn greeting(&self, to: &Holder, wish: Wish) -> Greeting {
        Greeting { disk: self.volume.identity().disk, copy: to.copy, wish }
    }

    pub(super) fn span(&self) -> tracing::Span {
        let identity = self.volume.identity();
        tracing::info_span!(parent: None, "copy", disk = %identity.name, copy = %identity.copy)
    }

    /// Runs `task` until it ends or the copy is stopped.
    pub(super) fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        let task = self.stopped.clone().run_until_cancelled_owned(task);
        self.context.runtime.spawn(tracing::Instrument::instrument(task, self.span()));
    }

    /// Ends the stream that is writing here, and waits until it has.
    pub(super) async fn stop_intake(&self) {
        let intake = self.intake.lock().take();
        if let Some(Intake { stop, task, .. }) = intake {
            stop.cancel();
            let _ = task.await;
        }
    }
}

/// The copies that an owner mirrors to.
pub(super) fn replicas(record: &Record) -> impl Iterator<Item = &Holder> {
    record.replicas()
}
