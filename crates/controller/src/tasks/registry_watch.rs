//! Keeping the catalog equal to the registry, and noticing when the registry goes backwards.

use std::time::Duration;

use tidewater_registry::{Changes, Watch};
use tokio::time::{Instant, sleep, timeout};

use crate::controller::Controller;
use crate::failure::ApiResult;
use crate::store::{Catalog, CatalogChange};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(500);

pub(super) async fn run(controller: &Controller) {
    loop {
        match load(controller).await {
            Ok(mut watch) => {
                let follow = async {
                    while let Ok(changes) = watch.next().await {
                        apply(controller, changes);
                    }
                };
                tokio::select! {
                    () = follow => {}
                    () = until_restored(controller) => {}
                }
            }
            Err(error) => {
                tracing::warn!(%error, "cannot load the registry");
                sleep(RETRY_DELAY).await;
            }
        }
    }
}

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
        let mut cluster = controller.state.write();
        cluster.fleet = cluster.fleet.renewed(&catalog);
        cluster.catalog = catalog;
    }
    *controller.confirmed_at.lock() = Some(Instant::now());
    controller.cached_revision.send_replace(Some(revision));
    controller.notify_all();
    Ok(controller.store.registry.watch("", listing.revision))
}

fn apply(controller: &Controller, changes: Changes) {
    let mut cluster = controller.state.write();
    for transaction in changes.chunk_by(|one, next| one.revision == next.revision) {
        let applied = transaction.iter().filter_map(|change| {
            cluster
                .catalog
                .apply(&change.key, change.value.as_deref(), change.revision)
        });
        let applied: Vec<_> = applied.collect();
        if applied
            .iter()
            .any(|applied| matches!(applied, CatalogChange::Revocations))
        {
            revoke(controller, &cluster.catalog);
        }
        if cluster.leading {
            let wakeups = super::events::apply_changes(&mut cluster, applied);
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
        .send_replace(Some(cluster.catalog.revision));
}

fn revoke(controller: &Controller, catalog: &Catalog) {
    let revocations = catalog.revocations.values();
    controller
        .security
        .set_revoked(revocations.map(|entry| (&entry.value).into()));
}

/// A watch on a store that was put back in time just stays silent, so this has to ask.
async fn until_restored(controller: &Controller) {
    loop {
        let _ = timeout(CHECK_INTERVAL, controller.suspect_restore.notified()).await;
        let (revision, generation) = controller
            .read(|cluster| (cluster.catalog.revision, cluster.catalog.generation.clone()));
        let (status, head) =
            tokio::join!(controller.store.registry.status(), controller.store.head());
        let (Ok(status), Ok(head)) = (status, head) else {
            continue;
        };
        if head < revision || generation.is_none_or(|it| it.identity != status.identity) {
            controller.cached_revision.send_replace(None);
            return;
        }
        *controller.confirmed_at.lock() = Some(Instant::now());
    }
}
