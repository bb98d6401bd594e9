//! The NBD guests that have connected while the cluster had version 9.
//!
//! QEMU's NBD client reconnects only when it has a request, and until then such a guest has no run.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidewater_api::agent::this_boot;
use tidewater_ownership::{AttachmentNumber, DiskId, DiskName, Process, RunId};

use super::Turned;
use super::processes::is_older_than_agent;
use crate::config::Config;
use crate::context::Remembered;
use crate::host::Host;

/// The attachments of those guests, as the file `guests.json` has them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct OldList {
    boot: u64,
    attachments: BTreeMap<DiskId, AttachmentNumber>,
}

impl OldList {
    pub(crate) fn load(config: &Config) -> Self {
        let directory = config.run_dir.as_ref().unwrap_or(&config.data);
        let file = Remembered::<Self>::load(directory.join("guests.json"));
        let list = Some(file.borrow().clone());
        (list.filter(|list| list.boot == this_boot())).unwrap_or_default()
    }

    /// Refuses a new `run` that would displace a listed guest, or give it a disk that another process has had.
    pub(super) fn check(&self, disk: DiskId, run: RunId, process: Process) -> Result<(), Turned> {
        if self.attachments.get(&disk) != Some(&run.attachment) || process == Process::Remote {
            return Ok(());
        }
        match (is_older_than_agent(process), run.count) {
            (false, 1) => Err(Turned::Awaited),
            (true, 2..) => Err(Turned::Outdated),
            _ => Ok(()),
        }
    }

    /// The disks that are still attached for such a guest.
    pub(crate) fn absent(&self, host: &Host) -> BTreeSet<DiskName> {
        let name_if_unbound = |(disk, &attachment)| {
            let record = host.attached.lock().get(disk)?.record()?;
            let first = RunId {
                attachment,
                count: 1,
            };
            (record.attachments.has_forgotten(first)).then(|| record.name.clone())
        };
        (self.attachments.iter().filter_map(name_if_unbound)).collect()
    }
}
