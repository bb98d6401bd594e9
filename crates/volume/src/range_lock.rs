//! Keeps a guest's read from overlapping a write in time.
//!
//! The page cache copies with no lock, so such a read could see half a sector. No disk does that.

use parking_lot::{Condvar, Mutex};

use crate::units::{ByteRange, overlap};

/// Users of the same bytes go in the order in which they came. Others never wait.
#[derive(Debug, Default)]
pub(crate) struct RangeLock {
    users: Mutex<LockTable>,
    left: Condvar,
}

#[derive(Debug, Default)]
struct LockTable {
    tickets: u64,
    inside: Vec<(u64, ByteRange, Access)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Access {
    Read,
    Write,
}

impl RangeLock {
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
