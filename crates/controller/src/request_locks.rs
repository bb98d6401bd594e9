//! Makes the tries of one request run one after another.
//!
//! A request that takes several steps needs that, because two tries would undo each other's. Only the leader
//! takes such steps, and its handlers end with its term.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::{Mutex as AsyncMutex, OwnedMutexGuard};
use uuid::Uuid;

use crate::controller::Caller;

/// The requests of which a try is running here.
#[derive(Debug, Default)]
pub(crate) struct RequestLocks(Mutex<HashMap<Uuid, Weak<AsyncMutex<()>>>>);

impl RequestLocks {
    /// Waits until no other try of the caller's request is running, and keeps others out until the result is dropped.
    pub(crate) async fn take_turn(&self, caller: &Caller) -> Option<OwnedMutexGuard<()>> {
        let request = caller.request?;
        let turn = {
            let mut running = self.0.lock();
            running.retain(|_, turn| turn.strong_count() > 0);
            let turn = (running.get(&request).and_then(Weak::upgrade)).unwrap_or_default();
            running.insert(request, Arc::downgrade(&turn));
            turn
        };
        Some(turn.lock_owned().await)
    }
}
