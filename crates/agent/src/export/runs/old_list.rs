//! The NBD guests that an agent of version 9 had when it stopped.
//!
//! QEMU's NBD client reconnects only when it has a request, and until then such a guest has no run.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewater_api::agent::this_boot;
use tidewater_ownership::{AttachmentNumber, DiskId, DiskName, RunId};

use crate::config::Config;
use crate::control::remembered::Remembered;
use crate::host::Host;

/// What that agent left in the file `guests.json`.
#[derive(Default, Serialize, Deserialize)]
struct NbdGuests {
    boot: u64,
    attachments: BTreeMap<DiskId, AttachmentNumber>,
}

/// The attachments of those guests that have not been back.
#[derive(Debug, Default)]
pub(crate) struct OldList(Mutex<BTreeMap<DiskId, AttachmentNumber>>);

impl OldList {
    pub(crate) fn load(&self, config: &Config) {
        let directory = config.run_dir.as_ref().unwrap_or(&config.data);
        let stored = Remembered::<NbdGuests>::load(directory.join("guests.json"));
        if stored.borrow().boot == this_boot() {
            self.0.lock().clone_from(&stored.borrow().attachments);
        }
    }

    pub(super) fn forget(&self, disk: DiskId) {
        self.0.lock().remove(&disk);
    }

    /// The disks that are still attached for such a guest.
    pub(crate) fn absent(&self, host: &Host) -> BTreeSet<DiskName> {
        let name_if_unbound = |(disk, attachment)| {
            let record = host.attached.lock().get(&disk)?.record()?;
            let first = RunId {
                attachment,
                count: 1,
            };
            (record.attachments.has_forgotten(first)).then(|| record.name.clone())
        };
        let listed = self.0.lock().clone();
        listed.into_iter().filter_map(name_if_unbound).collect()
    }
}
