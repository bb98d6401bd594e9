//! Keeps this host's [`Guests`] in a file, so that an agent which restarts still knows whom it has fenced.
//!
//! The file is not synced. No local process outlasts a power cut, and a client on TCP that is missing from the file is
//! taken to be still there. A power cut may bring back a stop from which the guest has run on, so after a reboot a stop
//! counts only if its hypervisor had also hung up.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use parking_lot::Mutex;
use tidewater_ownership::{DiskId, DiskName, Guest, Guests, Process, RunId};
use tidewater_volume::unblock;
use tokio::sync::watch;
use tokio::time::timeout;

use super::processes::{has_exited, is_of_earlier_boot};
use super::resumptions::Resumptions;
use super::{PATIENCE, attached_record};
use crate::config::Config;
use crate::context::Backoff;
use crate::host::Host;

/// The guests of this host, and those that its file has.
#[derive(Debug)]
pub(crate) struct GuestList {
    path: PathBuf,
    guests: watch::Sender<Guests>,
    stored: watch::Sender<Guests>,
    /// The version that was last given to the drive, which may yet replace the stored one.
    storing: Mutex<Guests>,
    resumptions: Mutex<Resumptions>,
}

impl GuestList {
    pub(crate) fn load(config: &Config) -> Self {
        let path = config.data.join("runs.json");
        let read = fs::read(&path).and_then(|json| Ok(serde_json::from_slice::<Guests>(&json)?));
        let stored = read.unwrap_or_else(|error| {
            if error.kind() != io::ErrorKind::NotFound {
                tracing::warn!(path = %path.display(), %error, "cannot read the list of guests");
            }
            Guests::default()
        });
        let disks = stored.all().iter().map(|it| it.disk);
        let resumptions = Resumptions::find(config.name.clone(), disks);
        let mut guests = stored.clone();
        for guest in guests.all_mut() {
            let may_be_set_back = is_of_earlier_boot(guest.process) && !guest.has_left();
            if may_be_set_back || resumptions.has(guest.disk) {
                guest.doubt_stop();
            }
        }
        Self {
            path,
            guests: watch::Sender::new(guests),
            storing: stored.clone().into(),
            stored: watch::Sender::new(stored),
            resumptions: resumptions.into(),
        }
    }

    pub(super) fn borrow(&self) -> watch::Ref<'_, Guests> {
        self.guests.borrow()
    }

    pub(in crate::export) fn change(&self, change: impl FnOnce(&mut Guests)) {
        self.guests.send_modify(change);
    }

    /// Waits until the file has all that is known of the guests of `disk`. A drive that fails must not keep a guest from a disk
    /// elsewhere, so the wait is short. The disk's record names the process too, for as long as it is not fenced.
    pub(super) async fn await_stored(&self, disk: DiskId) {
        let of_disk = |guests: &Guests| {
            Vec::from_iter((guests.all().iter().filter(|it| it.disk == disk)).cloned())
        };
        let mut stored = self.stored.subscribe();
        let is_stored = |stored: &Guests| of_disk(stored) == of_disk(&self.borrow());
        timeout(PATIENCE, stored.wait_for(is_stored)).await.ok();
    }

    /// Waits until no successor would take a guest of `disk` for stopped that has run on. If the file is not replaced
    /// as briefly, [`Resumptions`] sees to that.
    pub(in crate::export) async fn await_stops_outdated(&self, disk: DiskId) {
        let stopped = |guests: &Guests| {
            let is_stopped = |it: &&Guest| it.disk == disk && it.is_stopped();
            guests.all().iter().filter(is_stopped).count()
        };
        let mut stored = self.stored.subscribe();
        let is_stored = |stored: &Guests| {
            let storing = stopped(&self.storing.lock());
            storing.max(stopped(stored)) <= stopped(&self.borrow())
        };
        while (timeout(PATIENCE, stored.wait_for(is_stored)).await).is_err() {
            let noted = self.resumptions.lock().note(disk);
            match noted {
                // The note is removed once the list is next seen to be current.
                Ok(()) => return self.change(|_| {}),
                Err(error) => {
                    tracing::warn!(%error, "a resumed guest waits, since that cannot be noted")
                }
            }
        }
    }

    /// Returns the list if the file lacks some of it, and otherwise removes the notes that stood in for the file.
    fn next_to_store(&self) -> Option<Guests> {
        let stored = self.stored.borrow().clone();
        let (mut resumptions, guests) = (self.resumptions.lock(), self.borrow());
        self.storing.lock().clone_from(&guests);
        if *guests == stored {
            resumptions.clear();
            return None;
        }
        Some(guests.clone())
    }

    /// The guests whose attachments this host does not have, each with whether it still has the disk's socket.
    fn unattached(&self, host: &Host) -> Vec<(Guest, bool)> {
        let guests = self.borrow().all().to_vec();
        let unattached = guests.into_iter().filter_map(|guest| {
            let record = attached_record(host, guest.disk);
            let is_attached = record.as_ref().is_some_and(|it| guest.is_attached(it));
            (!is_attached).then_some((guest, record.is_some()))
        });
        unattached.collect()
    }

    /// The disks whose guests have lost their attachments, and have not left.
    pub(crate) fn fenced(&self, host: &Host) -> BTreeSet<DiskName> {
        let guests = self.unattached(host).into_iter().map(|(guest, _)| guest);
        (guests.filter(|it| !it.has_left()).map(|it| it.name)).collect()
    }

    /// For each attached disk whose latest run has ended, what [`Guest::ended_runs`] says.
    pub(crate) fn unwritten_runs(&self, host: &Host) -> BTreeMap<DiskId, (RunId, RunId)> {
        let guests = self.borrow().all().to_vec();
        let of_latest = guests.iter().filter_map(|guest| {
            let runs = guest.ended_runs()?;
            let latest = attached_record(host, guest.disk)?
                .attachments
                .holder()?
                .run();
            (runs.1 == latest).then_some((guest.disk, runs))
        });
        of_latest.collect()
    }

    /// Notes which guests have been fenced or have ended, and forgets those that have lost their runs and have gone.
    pub(crate) fn refresh(&self, host: &Host) {
        // Until its first orders, a host knows none of its attachments.
        let has_orders = *host.has_orders.borrow();
        let guests = self.borrow().all().to_vec();
        for before in guests {
            let (mut after, record) = (before.clone(), attached_record(host, before.disk));
            let is_attached = record.as_ref().is_some_and(|it| before.is_attached(it));
            if has_orders && !is_attached {
                after.note_fence();
            }
            after.note_end(has_exited);
            let has_lost_run = has_orders
                && (!is_attached || record.as_ref().is_some_and(|it| before.is_superseded(it)));
            let has_gone = has_lost_run
                && match before.process {
                    // A detach is an operator's only way to say that a client on TCP has gone.
                    Process::Remote => before.has_left() || record.is_none(),
                    local @ Process::Local { .. } => has_exited(local),
                };
            if has_gone {
                self.change(|guests| guests.forget(|it| *it == before));
            } else if after != before {
                self.change(|guests| {
                    if let Some(guest) = guests.all_mut().iter_mut().find(|it| **it == before) {
                        *guest = after;
                    }
                });
            }
        }
    }
}

/// Stores the list each time that it changes.
pub(crate) async fn keep_guests_stored(host: Arc<Host>) {
    let list = &host.guest_list;
    let mut changes = list.guests.subscribe();
    let mut backoff = Backoff::up_to(5 * PATIENCE);
    loop {
        changes.mark_unchanged();
        let Some(guests) = list.next_to_store() else {
            changes.changed().await.expect("the host keeps the sender");
            continue;
        };
        let (own, json) = (Arc::clone(&host), serde_json::to_vec(&guests));
        let storing = unblock(move || {
            let json = json?;
            (own.context.reserve).spend(0, || write(&own.guest_list.path, &json))
        });
        match storing.await {
            Ok(()) => {
                list.stored.send_replace(guests);
                backoff = Backoff::up_to(5 * PATIENCE);
            }
            Err(error) => {
                tracing::warn!(path = %list.path.display(), %error, "cannot store the list of guests");
                backoff.pause().await;
            }
        }
    }
}

fn write(path: &Path, json: &[u8]) -> io::Result<()> {
    let draft = path.with_extension("new");
    fs::write(&draft, json)?;
    fs::rename(draft, path)
}
