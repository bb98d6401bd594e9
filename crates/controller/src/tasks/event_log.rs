//! The leader's task that stores batches of events, and deletes the oldest.

use std::time::Duration;

use tidewater_cluster::store::{EventsEntry, OrderEntry, RegistryUpdate, log_entry_id};
use tidewater_cluster::{ApiResult, Cluster};
use tidewater_policy::expiry::deletions;
use tokio::time::sleep;

use crate::controller::Controller;

/// At most one batch is stored in this time, whatever happens in the cluster. A leader that dies takes the
/// events since its last batch with it.
const BATCH_INTERVAL: Duration = Duration::from_secs(1);
/// Orders are counted by themselves, so that no storm of alerts pushes one out. Each takes about 300 bytes.
const ORDERS_KEPT: usize = 50_000;
const OTHER_EVENTS_KEPT: usize = 20_000;

/// Runs for as long as this controller leads.
pub(crate) async fn run(controller: &Controller) {
    loop {
        sleep(BATCH_INTERVAL).await;
        if let Err(error) = store_once(controller).await {
            tracing::warn!(%error, "cannot store events");
        }
    }
}

async fn store_once(controller: &Controller) -> ApiResult<()> {
    let (update, batch) =
        controller.read(|cluster| (cluster.new_update(), cluster.fleet.events.next_batch()));
    if let Some(first) = batch.first() {
        // A batch that is sent again, because its commit got no answer, has the same key.
        let (id, entry) = (log_entry_id(first.at), EventsEntry(batch));
        let update = update.put(id.as_str(), &entry);
        if let Some(revision) = controller.store.commit(update, "controller").await? {
            controller.reach(revision).await?;
            controller.state.write().fleet.events.note_stored(&entry.0);
        }
    }
    (controller.commit_all(controller.read(expired), "controller")).await
}

fn expired(cluster: &Cluster) -> Vec<RegistryUpdate> {
    let log = &cluster.catalog.log;
    let mut updates = deletions::<OrderEntry>(cluster, log.orders.beyond(ORDERS_KEPT));
    updates.extend(deletions::<EventsEntry>(
        cluster,
        log.batches.beyond(OTHER_EVENTS_KEPT),
    ));
    updates
}
