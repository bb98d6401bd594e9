//! The NBD guests that have connected while the cluster had version 9.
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

/// The file `guests.json`, as an agent of version 9 leaves it.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct NbdGuests {
    boot: u64,
    attachments: BTreeMap<DiskId, AttachmentNumber>,
}

/// The attachments of those guests.
#[derive(Debug)]
pub(crate) struct OldList {
    pub file: Remembered<NbdGuests>,
    /// What the file listed as the agent started, each with whether a client has come since.
    listed: Mutex<BTreeMap<DiskId, (AttachmentNumber, bool)>>,
}

impl OldList {
    pub(crate) fn load(config: &Config) -> Self {
        let directory = config.run_dir.as_ref().unwrap_or(&config.data);
        let file = Remembered::<NbdGuests>::load(directory.join("guests.json"));
        if file.borrow().boot != this_boot() {
            file.change(|stored| stored.attachments.clear());
        }
        let listed = file.borrow().attachments.clone().into_iter();
        let listed = Mutex::new(listed.map(|(disk, it)| (disk, (it, false))).collect());
        Self { file, listed }
    }

    /// Tells the next agent of an NBD guest that gets no run yet.
    pub(super) fn add(&self, disk: DiskId, number: AttachmentNumber) {
        self.file.change(|stored| {
            stored.boot = this_boot();
            stored.attachments.insert(disk, number);
        });
    }

    pub(super) fn note_client(&self, disk: DiskId) {
        (self.listed.lock().entry(disk)).and_modify(|(_, has_come)| *has_come = true);
    }

    /// Whether `process` may be the guest that is listed for this attachment.
    pub(super) fn may_list(
        &self,
        disk: DiskId,
        number: AttachmentNumber,
        process: Process,
    ) -> bool {
        let is_listed =
            (self.listed.lock().get(&disk)).is_some_and(|(listed, _)| *listed == number);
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
        let listed = self.listed.lock().clone();
        listed.into_iter().filter_map(name_if_unbound).collect()
    }
}
