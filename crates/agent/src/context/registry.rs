//! Reads and changes disk records through any controller.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidewater_api::ClientError;
use tidewater_api::agent::{CasRequest, Grant, LocatedRecord, RegistryMark};
use tidewater_ownership::{Change, DiskId, DiskName, HostName, Position};

use super::{Backoff, CachedRecord, Context};

/// How long the agent counts as in touch after a report was accepted. It is two report intervals.
const IN_TOUCH_FOR: Duration = Duration::from_secs(2);
/// The longest pause between two tries. It is a judgement, kept short because a guest may be
/// paused.
const CAS_RETRY_PAUSE_MAX: Duration = Duration::from_millis(400);

/// The result of a compare-and-swap.
#[derive(Debug)]
pub(crate) struct CasOutcome {
    /// Whether the registry made the change.
    pub won: bool,
    /// The epoch that the change has won, if it has won one.
    pub grant: Option<Grant>,
    /// The disk's record afterwards.
    pub cached_record: CachedRecord,
}

impl Context {
    pub(crate) fn address_of(&self, host: &HostName) -> Option<String> {
        self.addresses.lock().get(host).cloned()
    }

    /// Remembers the registry's state and the peers' addresses that came with a controller's
    /// response.
    pub(crate) fn record_mark_and_peers(
        &self,
        mark: RegistryMark,
        peers: BTreeMap<HostName, String>,
    ) {
        let mut seen = self.seen.lock();
        *seen = mark.max(*seen);
        self.addresses.lock().extend(peers);
    }

    /// Returns whether a response is from an earlier generation than the one that this host reports
    /// to, and so must be ignored. A roll call may have been told that an epoch was not won, and
    /// may give it to another copy.
    pub(crate) fn is_superseded(&self, mark: RegistryMark) -> bool {
        mark.generation < *self.reports_to.lock()
    }

    /// Returns whether a controller has accepted a report recently.
    pub(crate) fn is_in_touch(&self) -> bool {
        self.reported_at
            .lock()
            .is_some_and(|at| at.elapsed() < IN_TOUCH_FOR)
    }

    /// Reads the current record of the disk `id`, which was last known as `name`. Any thread may call this.
    pub(crate) async fn locate(
        self: &Arc<Self>,
        id: DiskId,
        name: &DiskName,
    ) -> Result<CachedRecord, ClientError> {
        let (context, name) = (Arc::clone(self), name.clone());
        self.decide(
            async move { Ok(context.cache_located(context.client.locate_id(id, &name).await?)) },
        )
        .await
    }

    /// Like [`Context::locate`], but fails if the registry takes no change.
    pub(crate) async fn locate_to_change(
        self: &Arc<Self>,
        id: DiskId,
        name: &DiskName,
    ) -> Result<CachedRecord, ClientError> {
        let (context, name) = (Arc::clone(self), name.clone());
        self.decide(async move {
            Ok(context.cache_located(context.client.locate_to_change(id, &name).await?))
        })
        .await
    }

    /// Reads the record of whichever disk has this name now. It is only for names that come from outside.
    pub(crate) async fn locate_name(
        self: &Arc<Self>,
        disk: &DiskName,
    ) -> Result<CachedRecord, ClientError> {
        let context = Arc::clone(self);
        let disk = disk.clone();
        self.decide(async move { Ok(context.cache_located(context.client.locate(&disk).await?)) })
            .await
    }

    /// Asks the registry for `change`, and retries until it gives a result. Returns `None` if the
    /// disk's record is gone.
    ///
    /// `position` is the copy's durable position. A request is urgent if a guest is waiting for it.
    pub(crate) async fn compare_and_swap(
        &self,
        disk: DiskId,
        change: Change,
        position: Position,
        is_urgent: bool,
    ) -> Option<CasOutcome> {
        let request = CasRequest {
            disk,
            change,
            seen: RegistryMark::default(),
            position,
        };
        let mut backoff = Backoff::up_to(CAS_RETRY_PAUSE_MAX);
        let mut has_warned = false;
        loop {
            let response = if is_urgent {
                self.send_cas(request.clone()).await
            } else {
                self.send_cas_in_turn(request.clone()).await
            };
            match response {
                Ok(response) if self.is_superseded(response.located.mark) => {}
                Ok(response) => {
                    return Some(CasOutcome {
                        won: response.won,
                        grant: response.grant,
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
            record: Arc::new(record),
            high_water_marks: None,
        }
    }
}

#[cfg(test)]
mod tests;
