//! The [`Guests`] of this host, which an agent that restarts must still know.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidewater_ownership::{
    DiskId, DiskName, DiskRecord, Guest, Guests, HostName, LastStop, Process, RunId,
};
use tokio::sync::watch;

use super::attached_record;
use super::guest_store::GuestStore;
use super::processes::{has_exited, is_of_earlier_boot, is_older_than_agent};
use crate::config::Config;
use crate::host::Host;

/// The guests of this host.
#[derive(Debug)]
pub(crate) struct GuestList {
    store: GuestStore,
}

impl GuestList {
    pub(crate) fn load(config: &Config) -> Self {
        let store = GuestStore::load(&config.data);
        Self { store }
    }

    pub(super) fn borrow(&self) -> watch::Ref<'_, Guests> {
        self.store.borrow()
    }

    pub(in crate::export) fn change(&self, change: impl FnOnce(&mut Guests)) {
        self.store.change(change);
    }

    /// Waits until the next agent would know all that this one knows now. That takes time only if `/dev/shm` is full.
    pub(in crate::export) async fn await_kept(&self) {
        self.store.await_kept().await;
    }

    /// Waits until no later agent would take a guest of `disk` for stopped that has been noted to run.
    pub(in crate::export) async fn await_stops_outdated(&self, disk: DiskId) {
        self.store.await_kept().await;
        self.store.await_unsealed(disk).await;
    }

    /// Stores the list for the last time, as the agent exits.
    pub(crate) async fn seal(&self) {
        self.store.seal().await;
    }

    /// Whether an earlier agent may have served a guest in `process`, and its note of that has been lost.
    fn may_have_missed(&self, process: Process) -> bool {
        is_of_earlier_boot(process)
            || (self.store.was_lost() && (is_older_than_agent(process) || has_exited(process)))
    }

    /// Notes the processes that `record` names on this host.
    pub(super) fn learn(&self, record: &DiskRecord, here: &HostName) {
        self.change(|guests| {
            guests.learn(record, here);
            (guests.all_mut().iter_mut())
                .filter(|it| it.disk == record.id && it.last_stop().is_none())
                .filter(|it| self.may_have_missed(it.process))
                .for_each(Guest::lose_sight);
        });
    }

    /// Where the guest on vhost-user of `run` was last seen, if it may have had one.
    pub(super) fn last_stop(
        &self,
        record: &DiskRecord,
        run: RunId,
        process: Process,
    ) -> Option<LastStop> {
        let if_unlisted = self.may_have_missed(process).then_some(LastStop::Left);
        (self.borrow().get(record, run, process)).map_or(if_unlisted, Guest::last_stop)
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

/// Stores the list on the drive each time that it changes.
pub(crate) async fn keep_guests_stored(host: Arc<Host>) {
    let store = &host.guest_list.store;
    store.keep_stored(&host.context.reserve).await;
}
