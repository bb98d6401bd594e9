//! Remembers the NBD guests that were connected when the agent last stopped, until they are back.
//!
//! QEMU's NBD client reconnects only when it has a request, so an idle guest can stay away for any time.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_api::agent::this_boot;
use tidewater_ownership::{AttachmentNumber, DiskId, DiskName};
use tokio::time::sleep;

use super::Host;
use crate::context::RecordCache;
use crate::control::remembered::Remembered;

/// A guest that connected less than this long before the agent died is not remembered.
const INTERVAL: Duration = Duration::from_millis(250);

/// The attachments that have an NBD guest, whether or not that is connected now.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
struct NbdGuests {
    /// No guest outlives a reboot of its host.
    boot: u64,
    attachments: BTreeMap<DiskId, AttachmentNumber>,
}

/// Takes the guests that are stored at `path` as absent, and returns a task that keeps that file up to date.
pub(crate) fn remember(host: Arc<Host>, path: PathBuf) -> impl Future<Output = ()> {
    let stored = Remembered::<NbdGuests>::load(path);
    let boot = this_boot();
    if stored.borrow().boot == boot {
        (host.context.guests).expect(stored.borrow().attachments.clone());
    }
    let storing = stored.keep_stored();
    let watching = async move {
        host.await_first_orders().await;
        loop {
            let attached = host.attached.lock().clone();
            let is_live = |disk: &DiskId, number| {
                let record = attached.get(disk).map(RecordCache::record);
                record.is_some_and(|it| it.is_none_or(|it| !it.attachments.is_fenced(number)))
            };
            let attachments = host.context.guests.on_nbd(is_live);
            let now = NbdGuests { boot, attachments };
            let is_needless = now.attachments.is_empty() && stored.borrow().attachments.is_empty();
            if !is_needless && *stored.borrow() != now {
                stored.change(|stored| *stored = now);
            }
            sleep(INTERVAL).await;
        }
    };
    async move {
        tokio::select! {
        () = storing => {}
        () = watching => {}
        }
    }
}

impl Host {
    /// The attached disks whose NBD guest has not been back since the agent started.
    pub(crate) fn absent_guests(&self) -> BTreeSet<DiskName> {
        let absent = self.context.guests.absent();
        let attached = self.attached.lock();
        let records = absent.iter().filter_map(|it| attached.get(it)?.record());
        records.map(|record| record.name.clone()).collect()
    }
}
