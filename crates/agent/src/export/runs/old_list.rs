//! The NBD guests that an agent of version 9 had when it stopped.
//!
//! QEMU's NBD client reconnects only when it has a request, and until then such a guest has no run.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewater_api::agent::this_boot;
use tidewater_ownership::{AttachmentNumber, DiskId, DiskName, Process, RunId};

use super::processes::is_older_than_agent;
use crate::config::Config;
use crate::control::remembered::Remembered;
use crate::host::Host;

/// What that agent left in the file `guests.json`.
#[derive(Default, Serialize, Deserialize)]
struct NbdGuests {
    boot: u64,
    attachments: BTreeMap<DiskId, AttachmentNumber>,
}

/// The attachments of those guests, each with whether a client has come since.
#[derive(Debug, Default)]
pub(crate) struct OldList(Mutex<BTreeMap<DiskId, (AttachmentNumber, bool)>>);

impl OldList {
    pub(crate) fn load(&self, config: &Config) {
        let directory = config.run_dir.as_ref().unwrap_or(&config.data);
        let stored = Remembered::<NbdGuests>::load(directory.join("guests.json"));
        if stored.borrow().boot == this_boot() {
            let listed = stored.borrow().attachments.clone().into_iter();
            (self.0.lock()).extend(listed.map(|(disk, number)| (disk, (number, false))));
        }
    }

    pub(super) fn note_client(&self, disk: DiskId) {
        (self.0.lock().entry(disk)).and_modify(|(_, has_come)| *has_come = true);
    }

    /// Whether `process` may be the guest that is listed for this attachment.
    pub(super) fn may_list(
        &self,
        disk: DiskId,
        number: AttachmentNumber,
        process: Process,
    ) -> bool {
        let is_listed = (self.0.lock().get(&disk)).is_some_and(|(listed, _)| *listed == number);
        is_listed && is_older_than_agent(process)
    }

    /// The disks that are still attached for such a guest.
    pub(crate) fn absent(&self, host: &Host) -> BTreeSet<DiskName> {
        let name_if_unbound = |(disk, (attachment, has_come)): (DiskId, (_, bool))| {
            let record = host.attached.lock().get(&disk)?.record()?;
            let first = RunId {
                attachment,
                count: 1,
            };
            (!has_come && record.attachments.has_forgotten(first)).then(|| record.name.clone())
        };
        let listed = self.0.lock().clone();
        listed.into_iter().filter_map(name_if_unbound).collect()
    }
}
