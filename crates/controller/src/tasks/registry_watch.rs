//! Keeps the catalog equal to the registry, and begins a generation when the store starts cold.
//!
//! The task loads the whole registry, and then applies the changes from a watch. It starts over
//! when the watch fails or the store has started cold.

use std::time::Duration;

use tidewater_registry::{Changes, Watch};
use tokio::time::{Instant, sleep};

use crate::controller::Controller;
use crate::failure::{ApiError, ApiResult};
use crate::store::{Catalog, CatalogChange, RETRY_DELAY};

/// How often the registry is asked whether it has started cold, which costs two small reads. The
/// value is a judgement, and was not measured.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Runs for as long as the controller does.
pub(super) async fn run(controller: &Controller) {
    loop {
        match load(controller).await {
            Ok(mut watch) => {
                let follow = async {
                    loop {
                        match watch.next().await {
                            Ok(changes) => apply(controller, changes),
                            Err(error) => {
                                tracing::debug!(%error, "the registry watch ended");
                                break;
                            }
                        }
                    }
                };
                tokio::select! {
                    () = follow => {}
                    () = until_restarted(controller) => {}
                }
            }
            Err(error) => {
                tracing::warn!(%error, "cannot load the registry");
                sleep(RETRY_DELAY).await;
            }
        }
    }
}

/// Replaces the catalog with the registry's contents, and returns a watch that continues from
/// there. If the registry is behind the old catalog, it was rolled back, and a new generation begins
/// first.
async fn load(controller: &Controller) -> ApiResult<Watch> {
    controller.store.check_generation().await?;
    let listing = controller.store.registry.list("").await?;
    let mut catalog = Catalog::default();
    for entry in &listing.entries {
        catalog.apply(&entry.key, Some(&entry.value), entry.version);
    }
    let known = controller.read(|cluster| cluster.catalog.mark());
    if catalog.mark() < known {
        controller.cached_revision.send_replace(None);
        controller
            .store
            .begin_generation(known.generation, "it is behind this controller")
            .await?;
        return Box::pin(load(controller)).await;
    }
    tracing::info!(
        disks = catalog.names.len(),
        hosts = catalog.hosts.len(),
        "loaded the registry"
    );
    let revision = catalog.revision;
    revoke(controller, &catalog);
    {
        let mut state = controller.state.write();
        state.fleet = state.fleet.renewed(&state.catalog, &catalog);
        state.catalog = catalog;
    }
    *controller.confirmed_at.lock() = Some(Instant::now());
    controller.cached_revision.send_replace(Some(revision));
    controller.notify_all();
    Ok(controller.store.registry.watch("", listing.revision))
}

/// Applies whole transactions in one hold of the lock, so that no reader sees part of one.
fn apply(controller: &Controller, changes: Changes) {
    let mut state = controller.state.write();
    for transaction in changes.chunk_by(|change, next| change.revision == next.revision) {
        let applied = transaction.iter().filter_map(|change| {
            state
                .catalog
                .apply(&change.key, change.value.as_deref(), change.revision)
        });
        let applied: Vec<_> = applied.collect();
        if applied
            .iter()
            .any(|change| matches!(change, CatalogChange::Revocations))
        {
            revoke(controller, &state.catalog);
        }
        if applied
            .iter()
            .any(|change| matches!(change, CatalogChange::Generation))
        {
            state.fleet.generation_since = state.fleet.now();
        }
        if state.leading {
            let wakeups = super::events::apply_changes(&mut state, applied);
            controller.notify(&wakeups.hosts);
            if wakeups.every_host {
                controller.notify_all();
            }
            if wakeups.planner {
                controller.replan.notify_one();
            }
        }
    }
    controller
        .cached_revision
        .send_replace(Some(state.catalog.revision));
}

/// Tells the TLS layer which certificates are revoked.
fn revoke(controller: &Controller, catalog: &Catalog) {
    let revocations = catalog.revocations.values();
    controller
        .security
        .set_revoked(revocations.map(|entry| (&entry.value).into()));
}

/// Returns once the store is found to have started cold. A watch on a store that has gone
/// backwards just stays silent, so this has to poll.
async fn until_restarted(controller: &Controller) {
    loop {
        tokio::select! {
            () = controller.suspect_restart.notified() => {}
            () = sleep(CHECK_INTERVAL) => {}
        }
        let (revision, generation) = controller
            .read(|cluster| (cluster.catalog.revision, cluster.catalog.generation.clone()));
        let (status, head) =
            tokio::join!(controller.store.registry.status(), controller.store.head());
        let (status, head) = match (status.map_err(ApiError::from), head) {
            (Ok(status), Ok(head)) => (status, head),
            (Err(error), _) | (_, Err(error)) => {
                tracing::debug!(%error, "cannot check whether the store has started cold");
                continue;
            }
        };
        if head < revision
            || generation.is_none_or(|generation| generation.identity != status.identity)
        {
            controller.cached_revision.send_replace(None);
            return;
        }
        *controller.confirmed_at.lock() = Some(Instant::now());
    }
}
