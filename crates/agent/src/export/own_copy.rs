//! This host's own copy as a block device for one connection. It never forwards a request.

use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tidewater_device::{BlockDevice, Error, Reply, Request};
use tidewater_ownership::{DiskId, PlainClient, PlainNumber, Requester};
use tokio_util::sync::CancellationToken;

use super::callers::Caller;
use super::seats::{self, Answer, Seat};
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
    /// The number of a plain client that has come without one.
    number: OnceLock<PlainNumber>,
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
            number: OnceLock::new(),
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
            device.requester();
        }
        device
    }

    /// The name under which the requests pass the gate. A plain client that has no number gets the present one.
    pub(crate) fn requester(&self) -> Requester {
        match self.requester {
            Requester::Plain => {
                Requester::Numbered(*self.number.get_or_init(|| self.copy.lock().plain_number()))
            }
            named => named,
        }
    }

    /// Names the client, if it uses a plain export. This must be done before the first write. The `session` of a client on
    /// another host can be ended with that token.
    pub(crate) fn take_seat(
        &self,
        caller: Arc<Caller>,
        session: Option<CancellationToken>,
    ) -> &Seat {
        let copy = Arc::clone(&self.copy.lock());
        let requester = if caller.has_written() {
            self.requester()
        } else {
            self.requester
        };
        self.seat
            .get_or_init(|| Seat::new(&copy, caller, requester, session))
    }

    /// What keeps `client` from writing. Returns `None` if the copy may say so later.
    pub(super) fn ask(&self, client: &PlainClient) -> Option<Answer> {
        let mut copy = self.copy.lock();
        while let Some(reopened) = copy.migrating.reopened.get().cloned() {
            *copy = reopened;
        }
        match copy.volume.gate().is_refusing() {
            true => Some(None),
            false => seats::answer(&copy, client),
        }
    }

    async fn execute_on(&self, copy: &LocalCopy, request: Request) -> Result<Reply, Error> {
        if !copy.has_opened() {
            let decided = self.hung_up.run_until_cancelled(copy.ownership());
            Box::pin(decided).await.flatten().ok_or(Error::NotOwner)?;
        }
        seats::execute(
            self.seat.get(),
            copy,
            self.requester(),
            request,
            &self.hung_up,
        )
        .await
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
            seat.note_goodbye(&self.copy.lock());
        }
    }

    fn hang_up(&self) {
        self.hung_up.cancel();
    }
}
