//! Asking the registry, through any controller, and keeping what its answers tell.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidewater_api::ClientError;
use tidewater_api::agent::{CasRequest, LocatedRecord, RecordMark, RegistryMark};
use tidewater_ownership::{Change, DiskId, DiskName, HostName};

use super::{Backoff, CachedRecord, Context};

/// After a controller has taken a report.
const IN_TOUCH_FOR: Duration = Duration::from_secs(2);
const CAS_RETRY_PAUSE_MAX: Duration = Duration::from_millis(400);

#[derive(Debug)]
pub(crate) struct CasOutcome {
    pub won: bool,
    pub cached_record: CachedRecord,
}

impl Context {
    pub(crate) fn address_of(&self, host: &HostName) -> Option<String> {
        self.addresses.lock().get(host).cloned()
    }

    pub(crate) fn record_mark_and_peers(
        &self,
        mark: RegistryMark,
        peers: BTreeMap<HostName, String>,
    ) {
        let mut seen = self.seen.lock();
        *seen = mark.max(*seen);
        self.addresses.lock().extend(peers);
    }

    pub(crate) fn is_in_touch(&self) -> bool {
        self.reported_at
            .lock()
            .is_some_and(|at| at.elapsed() < IN_TOUCH_FOR)
    }

    /// Reads a disk's record as it is now. Any thread may ask.
    pub(crate) async fn locate(
        self: &Arc<Self>,
        disk: &DiskName,
    ) -> Result<CachedRecord, ClientError> {
        let context = Arc::clone(self);
        let disk = disk.clone();
        self.decide(async move { Ok(context.cache_located(context.client.locate(&disk).await?)) })
            .await
    }

    /// Asks until there is a verdict. `None` if the disk's record is gone.
    pub(crate) async fn compare_and_swap(
        &self,
        disk: DiskId,
        change: Change,
        possible_owners: Vec<HostName>,
        noted: RecordMark,
        is_urgent: bool,
    ) -> Option<CasOutcome> {
        let mut request = CasRequest {
            disk,
            change,
            seen: RegistryMark::default(),
            possible_owners,
            noted,
        };
        let mut backoff = Backoff::up_to(CAS_RETRY_PAUSE_MAX);
        let mut has_warned = false;
        loop {
            let permit = if is_urgent {
                None
            } else {
                Some(self.cas_permit.lock().await)
            };
            request.seen = *self.seen.lock();
            let response = self.client.compare_and_swap(self.name(), &request).await;
            drop(permit);
            match response {
                // A restored registry may have been told that this was not won, and give it to another.
                Ok(response) if response.located.mark.generation < *self.reports_to.lock() => {}
                Ok(response) => {
                    return Some(CasOutcome {
                        won: response.won,
                        cached_record: self.cache_located(response.located),
                    });
                }
                Err(error) if error.is_not_found() => return None,
                Err(error) if !has_warned => {
                    tracing::warn!(%disk, change = ?request.change, %error, "the compare-and-swap has no result yet; asking again");
                    has_warned = true;
                }
                Err(error) => tracing::debug!(%disk, %error, "the compare-and-swap failed again"),
            }
            backoff.pause().await;
        }
    }

    fn cache_located(&self, located: LocatedRecord) -> CachedRecord {
        let LocatedRecord {
            mark,
            record,
            peers,
        } = located;
        self.record_mark_and_peers(mark, peers);
        CachedRecord {
            generation: mark.generation,
            record: Arc::new(record),
            high_water_marks: None,
            is_owner_monitored: false,
            is_registry_vouched_for: false,
        }
    }
}

#[cfg(test)]
mod tests;
