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
use tokio::time::timeout;

use super::Host;
use crate::context::RecordCache;
use crate::control::remembered::Remembered;

/// How often the guests that have left are looked for. One that connects is stored at once.
const INTERVAL: Duration = Duration::from_millis(250);
/// A drive that hangs delays the agent's stop for at most this long.
const CLOSING_MAX: Duration = Duration::from_secs(2);

/// The attachments that have an NBD guest, whether or not that is connected now.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
struct NbdGuests {
    /// No guest outlives a reboot of its host.
    boot: u64,
    attachments: BTreeMap<DiskId, AttachmentNumber>,
}

/// The file that lists a host's NBD guests.
pub(crate) struct GuestsFile {
    host: Arc<Host>,
    stored: Remembered<NbdGuests>,
    boot: u64,
}

impl GuestsFile {
    /// Takes the guests that are stored at `path` as absent.
    pub(crate) fn load(host: Arc<Host>, path: PathBuf) -> Arc<Self> {
        let (stored, boot) = (Remembered::<NbdGuests>::load(path), this_boot());
        if stored.borrow().boot == boot {
            (host.context.guests).expect(stored.borrow().attachments.clone());
        }
        Arc::new(Self { host, stored, boot })
    }

    /// Keeps the file up to date.
    pub(crate) async fn keep_current(self: Arc<Self>) {
        let guests = &self.host.context.guests;
        let mut arrivals = guests.arrivals.subscribe();
        let mut has_failed = false;
        loop {
            let count = *arrivals.borrow_and_update();
            if self.update() || has_failed {
                let stored = self.stored.store().await;
                if let (Err(error), false) = (&stored, has_failed) {
                    tracing::warn!(%error, "cannot store which guests are connected");
                }
                has_failed = stored.is_err();
            }
            guests.stored_arrivals.send_replace(count);
            let _elapsed = timeout(INTERVAL, arrivals.changed()).await;
        }
    }

    /// Notes the guests that are connected now, and returns a task that stores them. Call it as the agent
    /// stops, before their connections are closed.
    pub(crate) fn close(self: Arc<Self>) -> impl Future<Output = ()> {
        self.update();
        async move {
            let is_needed = self.stored.borrow().boot == self.boot;
            if is_needed && !matches!(timeout(CLOSING_MAX, self.stored.store()).await, Ok(Ok(()))) {
                tracing::warn!("cannot store which guests were connected");
            }
        }
    }

    /// Returns whether the list has changed.
    fn update(&self) -> bool {
        if !*self.host.has_orders.borrow() {
            return false;
        }
        let attached = self.host.attached.lock().clone();
        let is_live = |disk: &DiskId, number| {
            let record = attached.get(disk).map(RecordCache::record);
            record.is_some_and(|it| it.is_none_or(|it| !it.attachments.is_fenced(number)))
        };
        let now = NbdGuests {
            boot: self.boot,
            attachments: self.host.context.guests.on_nbd(is_live),
        };
        let is_needless = now.attachments.is_empty() && self.stored.borrow().attachments.is_empty();
        let has_changed = !is_needless && *self.stored.borrow() != now;
        if has_changed {
            self.stored.change(|stored| *stored = now);
        }
        has_changed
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
