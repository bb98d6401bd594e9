//! Keeps a guest's read from running at the same time as a write to the same bytes.
//!
//! The page cache copies data without a lock, so such a read could see half of a sector changed,
//! which a real disk never shows.

use parking_lot::{Condvar, Mutex};

use crate::units::{ByteRange, overlap};

/// A lock on ranges of bytes. A read and a write that overlap run in the order of their arrival,
/// and nothing else ever waits.
#[derive(Debug, Default)]
pub(crate) struct RangeLock {
    users: Mutex<LockTable>,
    left: Condvar,
}

#[derive(Debug, Default)]
struct LockTable {
    tickets: u64,
    /// The requests that hold the lock or wait for it, each with its number in the order of
    /// arrival.
    inside: Vec<(u64, ByteRange, Access)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Access {
    Read,
    Write,
}

impl RangeLock {
    /// Runs `work` once every earlier request that conflicts with it has finished.
    pub(crate) fn with<T>(&self, bytes: ByteRange, access: Access, work: impl FnOnce() -> T) -> T {
        let mut users = self.users.lock();
        users.tickets += 1;
        let ticket = users.tickets;
        users.inside.push((ticket, bytes.clone(), access));
        // The file system already keeps writes apart.
        let conflicts = |(other, theirs, kind): &(u64, ByteRange, Access)| {
            *other < ticket && *kind != access && overlap(theirs, &bytes).is_some()
        };
        self.left
            .wait_while(&mut users, |users| users.inside.iter().any(conflicts));
        drop(users);

        let result = work();
        self.users
            .lock()
            .inside
            .retain(|(other, ..)| *other != ticket);
        self.left.notify_all();
        result
    }
}
