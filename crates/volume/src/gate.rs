//! The gate, which lets guests' requests reach a copy only while that copy owns the disk.
//!
//! Reads pass through the gate too, because a former owner would return out-of-date data. The gate
//! checks two things under one lock: that this copy owns the disk, and that the guest has not been
//! fenced. A request that waits is judged when it enters, and not when it arrived.

use parking_lot::Mutex;
use tidewater_device::Error;
use tidewater_ownership::{
    Access, Admission, AttachmentNumber, Attachments, GuestFence, Requester,
};
use tokio::sync::Notify;

/// Admits, delays or refuses each request of a guest, and counts the requests that are in progress.
///
/// A gate starts out closed. The agent opens it when the copy wins an epoch. For a handoff the
/// agent closes it and waits for [`Gate::drained`]. It then opens the gate again if the handoff
/// failed, or makes it refuse requests for good if the disk has a new owner.
#[derive(Debug)]
pub struct Gate {
    state: Mutex<State>,
    changed: Notify,
}

#[derive(Debug)]
struct State {
    setting: Setting,
    /// The number of live [`GatePermit`]s.
    inside: usize,
    fence: GuestFence,
    /// The successor that the disk had when a request last waited for a handover.
    awaited: Option<AttachmentNumber>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Setting {
    /// Who owns the disk is undecided, so requests wait.
    Closed,
    Open,
    /// The copy will never serve again, so requests fail. No other setting can follow.
    Refusing,
}

/// Held from before a request touches the disk until its answer is known.
#[derive(Debug)]
pub(crate) struct GatePermit<'a> {
    gate: &'a Gate,
    is_write: bool,
}

impl Gate {
    /// Returns a closed gate for a copy that last stored these attachments.
    pub(crate) fn new(stored: Attachments) -> Self {
        let state = State {
            setting: Setting::Closed,
            inside: 0,
            fence: GuestFence::new(stored),
            awaited: None,
        };
        Self {
            state: Mutex::new(state),
            changed: Notify::new(),
        }
    }

    /// Lets requests in, unless the gate refuses them for good.
    pub fn open(&self) {
        self.set(Setting::Open);
    }

    /// Makes new requests wait. [`Gate::drained`] waits for those that have already entered.
    pub fn close(&self) {
        self.set(Setting::Closed);
    }

    pub(crate) fn refuse(&self) {
        self.set(Setting::Refusing);
    }

    /// Whether requests may enter.
    pub fn is_open(&self) -> bool {
        self.state.lock().setting == Setting::Open
    }

    /// Whether the gate refuses requests for good.
    pub fn is_refusing(&self) -> bool {
        self.state.lock().setting == Setting::Refusing
    }

    /// Waits until no request is in progress. The gate must not be open.
    pub async fn drained(&self) {
        self.until(|state| (state.inside == 0).then_some(())).await;
    }

    /// Waits until ownership is decided, and says whether it went to this copy.
    pub async fn decided(&self) -> bool {
        self.until(|state| match state.setting {
            Setting::Closed => None,
            Setting::Refusing => Some(false),
            Setting::Open => Some(true),
        })
        .await
    }

    /// Merges in the attachments from a disk record, however old that is. Any guest that they fence
    /// is refused from now on.
    pub fn learn_attachments(&self, attachments: &Attachments) {
        if self.state.lock().fence.learn(attachments) {
            self.changed.notify_waiters();
        }
    }

    /// Forgets all that `list` lacks, as [`GuestFence::replace`] does, and waits until that is durable.
    pub async fn replace_attachments(&self, list: &Attachments) {
        self.state.lock().fence.replace(list);
        self.changed.notify_waiters();
        self.until(|state| state.fence.unenforced().is_none().then_some(()))
            .await;
    }

    /// Waits until the gate knows of attachments that it does not enforce yet, and returns them.
    /// The caller stores them, and then calls [`Gate::enforce_attachments`].
    pub async fn unenforced_attachments(&self) -> Attachments {
        self.until(|state| state.fence.unenforced().cloned()).await
    }

    /// Waits for the former writer's writes to end, and then lets the writer in `stored` write.
    pub async fn enforce_attachments(&self, stored: &Attachments) {
        self.until(|state| state.fence.enforce(stored).then_some(()))
            .await;
        self.changed.notify_waiters();
    }

    /// Returns the attachments that are durable and in force.
    pub fn enforced_attachments(&self) -> Attachments {
        self.state.lock().fence.enforced().clone()
    }

    /// Returns the attachments that the gate has learned of, whether or not they are in force yet.
    pub fn known_attachments(&self) -> Attachments {
        let fence = &self.state.lock().fence;
        fence.unenforced().unwrap_or(fence.enforced()).clone()
    }

    /// Whether the attachments that the gate knows of forbid the writes of `requester`.
    pub fn forbids_writes(&self, requester: Requester) -> bool {
        self.state.lock().fence.refuses(requester, true)
    }

    /// Whether a request has had to wait for a handover that has not come since.
    pub fn awaits_handover(&self) -> bool {
        let state = self.state.lock();
        (state.fence.enforced().successor()).is_some_and(|it| state.awaited == Some(it.number))
    }

    /// Waits until the attachments that are durable and in force satisfy `is_due`.
    pub async fn await_enforced(&self, is_due: impl Fn(&Attachments) -> bool) {
        self.until(|state| is_due(state.fence.enforced()).then_some(()))
            .await;
    }

    /// Waits until the attachments that the gate knows of forbid such a request.
    pub async fn await_forbidden(&self, requester: Requester, is_write: bool) {
        self.until(|state| state.fence.refuses(requester, is_write).then_some(()))
            .await;
    }

    /// Waits until the request is admitted or refused.
    pub(crate) async fn enter(
        &self,
        requester: Requester,
        access: Access,
    ) -> Result<GatePermit<'_>, Error> {
        self.until(|state| self.admit(state, requester, access))
            .await
    }

    /// Like [`Gate::enter`], but returns `None` instead of waiting.
    pub(crate) fn enter_now(
        &self,
        requester: Requester,
        access: Access,
    ) -> Option<Result<GatePermit<'_>, Error>> {
        self.admit(&mut self.state.lock(), requester, access)
    }

    /// Admits or refuses a request, or returns `None` if it must wait.
    fn admit(
        &self,
        state: &mut State,
        requester: Requester,
        access: Access,
    ) -> Option<Result<GatePermit<'_>, Error>> {
        match state.setting {
            Setting::Closed => return None,
            Setting::Refusing => return Some(Err(Error::NotOwner)),
            Setting::Open => {}
        }
        match state.fence.admit(requester, access) {
            Admission::Admit => {
                state.inside += 1;
                Some(Ok(GatePermit {
                    gate: self,
                    is_write: access == Access::Write,
                }))
            }
            Admission::Wait => {
                let list = state.fence.enforced();
                let successor = list.successor().map(|it| it.number);
                let is_own = access != Access::Probe && requester.attachment() == successor;
                if is_own || list.has_reading_successor() {
                    state.awaited = successor;
                }
                None
            }
            Admission::ReadOnly => Some(Err(Error::ReadOnly)),
            Admission::Fenced => Some(Err(Error::Fenced)),
        }
    }

    /// Enters on behalf of no guest, and gives up at once unless the gate is open.
    pub(crate) fn try_enter(&self) -> Option<GatePermit<'_>> {
        let mut state = self.state.lock();
        (state.setting == Setting::Open).then(|| {
            state.inside += 1;
            GatePermit {
                gate: self,
                is_write: false,
            }
        })
    }

    fn set(&self, setting: Setting) {
        let mut state = self.state.lock();
        if state.setting != Setting::Refusing {
            state.setting = setting;
            self.changed.notify_waiters();
        }
    }

    /// Calls `ready` after each change of the state, until it returns a value.
    async fn until<T>(&self, mut ready: impl FnMut(&mut State) -> Option<T>) -> T {
        loop {
            let changed = self.changed.notified();
            if let Some(result) = ready(&mut self.state.lock()) {
                return result;
            }
            changed.await;
        }
    }
}

impl Drop for GatePermit<'_> {
    fn drop(&mut self) {
        let mut state = self.gate.state.lock();
        state.inside -= 1;
        let is_awaited_write = self.is_write && state.fence.finish_write();
        if is_awaited_write || (state.inside == 0 && state.setting != Setting::Open) {
            self.gate.changed.notify_waiters();
        }
    }
}
