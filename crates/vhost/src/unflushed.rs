//! Whether a guest has been acknowledged a write that no flush has covered since.

use std::sync::atomic::{AtomicU64, Ordering};

use tidewater_device::Request;

/// Counts one connection's writes, on all of its threads. Those of an earlier connection are not known.
#[derive(Debug, Default)]
pub(crate) struct Unflushed {
    written: AtomicU64,
    /// What `written` was when the latest flush that has succeeded began.
    flushed: AtomicU64,
}

/// What the success of a request changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Effect {
    #[default]
    None,
    Writes,
    /// It makes this many writes durable.
    Flushes(u64),
}

impl Unflushed {
    /// Call this before `request` begins.
    pub(crate) fn effect_of(&self, request: &Request) -> Effect {
        match request {
            Request::Flush => Effect::Flushes(self.written.load(Ordering::SeqCst)),
            _ if request.is_write() => Effect::Writes,
            _ => Effect::None,
        }
    }

    /// Call this before the guest learns that its request has succeeded.
    pub(crate) fn apply(&self, effect: Effect) {
        match effect {
            Effect::None => return,
            Effect::Writes => self.written.fetch_add(1, Ordering::SeqCst),
            Effect::Flushes(count) => self.flushed.fetch_max(count, Ordering::SeqCst),
        };
    }

    pub(crate) fn clear(&self) {
        self.apply(self.effect_of(&Request::Flush));
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.flushed.load(Ordering::SeqCst) == self.written.load(Ordering::SeqCst)
    }
}
