//! Keeps a dead client's writes from landing over those of the client that replaces it.
//!
//! A client's writes can outlive it: in a socket's buffer, in a thread that has stalled, or on their
//! way to the owner. A successor with a new attachment is protected by the fence. One that uses the
//! same attachment, or a plain export, is protected here. A new connection cannot simply end the
//! older ones, because a client may use several at once.

use std::collections::BTreeMap;

/// Numbers connections in the order in which they first read or wrote.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ConnectionNumber(pub u64);

/// Orders the writes of the connections that share a disk and an attachment. It does no I/O.
///
/// The caller starts a write only when two things are true:
///
/// 1. The write's client has shown that it was still alive after the connection that
///    [`ConnectionOrder::begin_write`] returned had been opened.
/// 2. [`ConnectionOrder::is_clear`] is true of the write's own connection. The write begins only then.
///
/// A connection counts as opened at its first read or write, and its first read waits for the second
/// condition too. So the writes of a client that has died by then either end before that request starts,
/// or never start.
#[derive(Clone, Debug, Default)]
pub struct ConnectionOrder {
    newest_writer: ConnectionNumber,
    /// Counts the writes that have begun and not ended, by the newest writer when each began.
    writes: BTreeMap<ConnectionNumber, usize>,
}

impl ConnectionOrder {
    /// Notes that `connection` wants to write. Returns the newest connection that has ever wanted
    /// to, which the caller later passes to [`ConnectionOrder::end_write`].
    pub fn begin_write(&mut self, connection: ConnectionNumber) -> ConnectionNumber {
        self.newest_writer = self.newest_writer.max(connection);
        *self.writes.entry(self.newest_writer).or_default() += 1;
        self.newest_writer
    }

    /// Notes that `connection` has made its first request. Returns the newest connection before it, which
    /// its own client must be shown to have outlived before it writes.
    pub fn begin_use(&mut self, connection: ConnectionNumber) -> ConnectionNumber {
        let previous = self.newest_writer;
        self.newest_writer = previous.max(connection);
        previous
    }

    /// Whether every write has ended whose client may have died before `connection` was opened.
    pub fn is_clear(&self, connection: ConnectionNumber) -> bool {
        self.writes.range(..connection).next().is_none()
    }

    /// Whether a newer connection may be waiting for a write to end.
    pub fn is_awaited(&self, began_after: ConnectionNumber) -> bool {
        began_after < self.newest_writer
    }

    /// Notes that a write has been answered, or has been revoked so that it cannot land after any
    /// later write. Returns whether another connection may have become clear.
    pub fn end_write(&mut self, began_after: ConnectionNumber) -> bool {
        let count = (self.writes.get_mut(&began_after)).expect("only a write that began can end");
        *count -= 1;
        if *count == 0 {
            self.writes.remove(&began_after);
        }
        self.is_awaited(began_after)
    }
}
