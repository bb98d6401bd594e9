//! Keeps a dead client's writes from landing over those of the client that replaces it.
//!
//! A client's writes can outlive it: in a socket's buffer, in a thread that has stalled, or on their
//! way to the owner. A successor with a new attachment is protected by the fence. One that uses the
//! same attachment, or a plain export, is protected here. A new connection cannot simply end the
//! older ones, because a client may use several at once.

use std::collections::BTreeMap;
use std::ops::Range;

/// Numbers connections in the order in which they first read or wrote.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ConnectionNumber(pub u64);

/// Orders the writes of the connections that share a disk and an attachment. It does no I/O.
///
/// The caller starts a write only when two things are true:
///
/// 1. The write's client has shown that it was still alive after its [`BegunWrite::newest_writer`]
///    had been opened.
/// 2. [`ConnectionOrder::is_clear`] is true of the write's own connection. The write begins only then.
///
/// A connection counts as opened at its first read or write, and a read waits until
/// [`ConnectionOrder::is_clear_for`] its bytes. So the writes of a client that has died by then either end
/// before a request that they would affect starts, or never start.
#[derive(Clone, Debug, Default)]
pub struct ConnectionOrder {
    newest_writer: ConnectionNumber,
    /// Counts the writes that have begun and not ended, by the newest writer when each began.
    writes: BTreeMap<ConnectionNumber, usize>,
    /// The same number for each of those writes, and its bytes. An entry that is free has none.
    entries: Vec<(ConnectionNumber, Range<u64>)>,
    free: Vec<usize>,
}

/// A write that has begun.
#[derive(Debug)]
pub struct BegunWrite {
    /// The newest connection that had ever wanted to write.
    pub newest_writer: ConnectionNumber,
    entry: usize,
}

impl ConnectionOrder {
    /// Notes that `connection` wants to write `bytes`. The caller later calls [`ConnectionOrder::end_write`].
    pub fn begin_write(&mut self, connection: ConnectionNumber, bytes: Range<u64>) -> BegunWrite {
        self.newest_writer = self.newest_writer.max(connection);
        *self.writes.entry(self.newest_writer).or_default() += 1;
        let entry = self.free.pop().unwrap_or_else(|| {
            self.entries.push(Default::default());
            self.entries.len() - 1
        });
        self.entries[entry] = (self.newest_writer, bytes);
        BegunWrite {
            newest_writer: self.newest_writer,
            entry,
        }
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

    /// The same, but only for the writes that overlap `bytes`.
    pub fn is_clear_for(&self, connection: ConnectionNumber, bytes: &Range<u64>) -> bool {
        let mut older = self.entries.iter().filter(|(after, _)| *after < connection);
        !older.any(|(_, it)| it.start < bytes.end && bytes.start < it.end)
    }

    /// Whether a newer connection may be waiting for a write to end.
    pub fn is_awaited(&self, began_after: ConnectionNumber) -> bool {
        began_after < self.newest_writer
    }

    /// Notes that a write has been answered, or has been revoked so that it cannot land after any
    /// later write. Returns whether another connection may have become clear.
    pub fn end_write(&mut self, write: BegunWrite) -> bool {
        let began_after = write.newest_writer;
        self.entries[write.entry] = Default::default();
        self.free.push(write.entry);
        let count = (self.writes.get_mut(&began_after)).expect("only a write that began can end");
        *count -= 1;
        if *count == 0 {
            self.writes.remove(&began_after);
        }
        self.is_awaited(began_after)
    }
}
