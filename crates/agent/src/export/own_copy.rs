//! This host's own copy as a block device for one connection. It never forwards a request.

use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tidewater_device::{BlockDevice, Error, Reply, Request};
use tidewater_ownership::DiskId;
use tidewater_ownership::Requester;
use tokio_util::sync::CancellationToken;

use super::reverts_seen::RevertsSeen;
use super::second_writers::{Answer, Seat};
use crate::copy::LocalCopy;

/// A device that is bound to one copy. Once that copy is stale, the device refuses every request
/// for good, even if the disk later returns to this host.
#[derive(Debug)]
pub(crate) struct OwnCopy {
    copy: Mutex<Arc<LocalCopy>>,
    /// Whether the device goes on after the copy has been opened anew with a new image.
    outlasts_migration: bool,
    requester: Requester,
    seat: OnceLock<Arc<Seat>>,
    reverts_seen: RevertsSeen,
    hung_up: CancellationToken,
}

impl OwnCopy {
    pub(super) fn disk(&self) -> DiskId {
        self.copy.lock().volume.identity().disk
    }

    pub(crate) fn new(copy: Arc<LocalCopy>, requester: Requester) -> Self {
        Self {
            copy: copy.into(),
            outlasts_migration: false,
            requester,
            seat: OnceLock::new(),
            reverts_seen: RevertsSeen::default(),
            hung_up: CancellationToken::new(),
        }
    }

    /// Returns the device of a plain export, whose guest has nothing else that would find the copy again.
    pub(super) fn for_plain_export(copy: Arc<LocalCopy>) -> Self {
        // A copy that has yet to open may not have heard of the last revert.
        let has_opened = copy.has_opened();
        let device = Self {
            outlasts_migration: true,
            ..Self::new(copy, Requester::Plain)
        };
        if has_opened {
            device.note_reverts();
        }
        device
    }

    /// Ties a plain client to the disk's present number of reverts, and returns that. Other requesters get zero.
    pub(crate) fn note_reverts(&self) -> u32 {
        let reverts = match self.requester {
            Requester::Plain => self.copy.lock().volume.gate().reverts(),
            _ => 0,
        };
        self.reverts_seen.note(reverts);
        reverts
    }

    /// Names the client, if it uses a plain export. This must be done before the first write.
    pub(crate) fn set_seat(&self, seat: Arc<Seat>) {
        self.seat.get_or_init(|| seat);
    }

    /// What keeps that client from writing. Returns `None` if the copy may say so later.
    pub(super) fn ask(&self) -> Option<Answer> {
        let copy = Arc::clone(&self.copy.lock());
        match self.seat.get() {
            Some(seat) if !copy.volume.gate().is_refusing() => seat.ask(&copy),
            _ => Some(None),
        }
    }

    async fn execute_on(&self, copy: &LocalCopy, request: Request) -> Result<Reply, Error> {
        if !copy.has_opened() {
            let decided = self.hung_up.run_until_cancelled(copy.ownership());
            Box::pin(decided).await.flatten().ok_or(Error::NotOwner)?;
        }
        (self.reverts_seen).check(self.requester, || copy.volume.gate().reverts())?;
        self.seat
            .get()
            .map_or(Ok(()), |seat| seat.admit(copy, &request))?;
        (copy.execute(self.requester, request, self.hung_up.cancelled())).await
    }
}

impl BlockDevice for OwnCopy {
    fn size_bytes(&self) -> u64 {
        self.copy.lock().volume.size_bytes()
    }

    fn is_read_only(&self) -> bool {
        false
    }

    async fn execute(&self, mut request: Request) -> Result<Reply, Error> {
        let mut copy = Arc::clone(&self.copy.lock());
        loop {
            let may_be_reopened = copy.drive.id().is_some();
            let again = (self.outlasts_migration && may_be_reopened).then(|| request.clone());
            let reply = self.execute_on(&copy, request).await;
            let next = (copy.migrating.reopened.get()).filter(|_| reply == Err(Error::NotOwner));
            let Some(next) = next.cloned().zip(again) else {
                return reply;
            };
            (copy, request) = next;
            *self.copy.lock() = Arc::clone(&copy);
        }
    }

    fn note_goodbye(&self) {
        if let Some(seat) = self.seat.get() {
            seat.note_goodbye();
        }
    }

    fn hang_up(&self) {
        self.hung_up.cancel();
    }
}
