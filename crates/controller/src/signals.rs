//! How handlers and tasks wake the leader's loops.

use std::collections::BTreeSet;

use tidewater_ownership::HostName;
use tokio::sync::{Mutex, MutexGuard, Notify};

/// The hosts that may have come to lack space.
#[derive(Debug, Default)]
pub(crate) struct Suspects {
    pub(crate) hosts: parking_lot::Mutex<BTreeSet<HostName>>,
    pub(crate) added: Notify,
}

impl Suspects {
    pub(crate) fn add(&self, host: &HostName) {
        self.hosts.lock().insert(host.clone());
        self.added.notify_one();
    }
}

/// What the handlers and the other tasks share with these loops.
#[derive(Debug, Default)]
pub(crate) struct Signals {
    /// Notified when reports have arrived, or a rollout has changed.
    pub news: Notify,
    /// Notified when the scheduler has something new to decide.
    pub replan: Notify,
    /// Held while a change of a rollout is decided and stored. Any two such changes would conflict.
    pub(crate) changing: Queue,
}

/// A lock for which the leader's own loops wait behind at most one request, however many hundreds of those there are.
#[derive(Debug, Default)]
pub(crate) struct Queue {
    requests: Mutex<()>,
    head: Mutex<()>,
}

impl Queue {
    pub(crate) async fn join(&self) -> [MutexGuard<'_, ()>; 2] {
        let place = self.requests.lock().await;
        [self.head.lock().await, place]
    }

    pub(crate) async fn jump(&self) -> MutexGuard<'_, ()> {
        self.head.lock().await
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn a_loop_waits_only_for_the_request_that_has_its_turn() {
        let queue = Queue::default();
        let first = queue.join().now_or_never().unwrap();
        let (mut second, mut own) = (queue.join().boxed(), queue.jump().boxed());
        assert!((&mut second).now_or_never().is_none() && (&mut own).now_or_never().is_none());

        drop(first);

        assert!((&mut second).now_or_never().is_none());
        drop(own.now_or_never().unwrap());
        assert!(second.now_or_never().is_some());
    }
}
