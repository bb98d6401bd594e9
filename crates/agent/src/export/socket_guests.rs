//! Which of a vhost-user socket's guests have been outdated by another guest's write.
//!
//! A socket serves whichever hypervisor connects first. So when the agent restarts, one that has been waiting can
//! get ahead of the one that had the socket. Both use one attachment, so the owner cannot tell them apart.
//!
//! The list is kept in a file beside the socket. That need not outlast a reboot, because no hypervisor does. A guest
//! that the list lacks goes on, so no guest waits for the file, and none gets an error if it cannot be written.

use std::path::{Path, PathBuf};
use std::{fs, io};

use tidewater_vhost::GuestId;
use tidewater_volume::unblock;
use tokio::sync::watch;

pub(super) const EXTENSION: &str = "guests";
/// The list has this many of the latest guests. A boot counts as two or three. The value is a judgement.
const GUESTS_MAX: usize = 256;

/// The guests, oldest first, each with whether it is outdated.
type List = Vec<(GuestId, bool)>;

/// The guests that one socket has served.
#[derive(Clone, Debug)]
pub(super) struct SocketGuests(watch::Sender<List>);

impl SocketGuests {
    /// Reads the list of the socket at `socket`, which blocks. The future stores each later change.
    pub(super) fn load(socket: &Path) -> (Self, impl Future<Output = ()> + use<>) {
        let path = socket.with_extension(EXTENSION);
        let stored = fs::read_to_string(&path).unwrap_or_default();
        let parse = |line: &str| {
            let (guest, is_outdated) = line.split_once(' ')?;
            Some((guest.parse().ok()?, is_outdated.parse().ok()?))
        };
        let list = stored.lines().filter_map(parse).take(GUESTS_MAX).collect();
        let (sender, changes) = watch::channel(list);
        (Self(sender), keep_stored(path, changes))
    }

    /// Notes a guest that is served, and returns whether it may go on. One that `is_new` relies on nothing yet.
    pub(super) fn admit(&self, guest: GuestId, is_new: bool) -> bool {
        let is_outdated = !is_new && self.0.borrow().contains(&(guest, true));
        self.0.send_if_modified(|list| {
            let is_known = list.contains(&(guest, is_outdated));
            if !is_known {
                list.retain(|(known, _)| *known != guest);
                list.push((guest, false));
                list.drain(..list.len().saturating_sub(GUESTS_MAX));
            }
            !is_known
        });
        !is_outdated
    }

    /// Outdates every guest but the one that has written.
    pub(super) fn note_write(&self, writer: GuestId) {
        self.0.send_if_modified(|list| {
            let mut has_changed = false;
            for (_, is_outdated) in list.iter_mut().filter(|(guest, _)| *guest != writer) {
                has_changed |= !std::mem::replace(is_outdated, true);
            }
            has_changed
        });
    }
}

async fn keep_stored(path: PathBuf, mut changes: watch::Receiver<List>) {
    while changes.changed().await.is_ok() {
        let line = |(guest, is_outdated): &(GuestId, bool)| format!("{guest} {is_outdated}\n");
        let text = String::from_iter(changes.borrow_and_update().iter().map(line));
        let path = path.clone();
        let stored = unblock(move || {
            let draft = path.with_added_extension("new");
            let stored = fs::write(&draft, text).and_then(|()| fs::rename(&draft, &path));
            io::Result::inspect_err(stored, |_| drop(fs::remove_file(&draft)))
        });
        if let Err(error) = stored.await {
            tracing::warn!(%error, "cannot store the list of a socket's guests");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Does `work` in one run of the agent.
    async fn run(socket: &Path, work: impl FnOnce(SocketGuests)) {
        let (guests, storing) = SocketGuests::load(socket);
        work(guests);
        storing.await;
    }

    #[tokio::test]
    async fn only_another_guests_write_outdates_a_guest_and_that_outlasts_the_agent() {
        let directory = tempfile::tempdir().unwrap();
        let socket = directory.path().join("db.sock");
        run(&socket, |guests| assert!(guests.admit(1, true))).await;
        run(&socket, |guests| {
            assert!(guests.admit(2, true) && guests.admit(1, false));
            guests.note_write(2);
        })
        .await;
        run(&socket, |guests| {
            assert!(!guests.admit(1, false) && !guests.admit(1, false));
            assert!(guests.admit(2, false) && guests.admit(3, false));
            assert!(guests.admit(1, true) && guests.admit(1, false));
        })
        .await;
    }
}
