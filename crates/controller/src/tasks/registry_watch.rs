//! Keeps the catalog equal to the registry, and begins a generation when the store starts cold.
//!
//! The task loads the whole registry, and then applies the changes from a watch. It starts over
//! when the watch fails or the store has started cold. It ends if it meets an entry that this
//! version must not use, and the controller then stops.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tidewater_cluster::ApiError;
use tidewater_cluster::store::{Catalog, CatalogChange, Entry, Generation, Incompatible};
use tidewater_policy::monitoring::events;
use tidewater_policy::reconciler::wakeups;
use tidewater_registry::{Change, Changes, Revision, Watch};
use tokio::time::{Instant, sleep};

use crate::controller::Controller;
use crate::exposure;
use crate::live_state::lengthy;
use crate::reading::is_fleet_large;
use crate::store::RETRY_DELAY;

/// How often the registry is asked whether it has started cold, which costs two small reads. The
/// value is a judgement, and was not measured.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// How many transactions are decoded before they queue, together, behind the reports. It is a judgement.
const TRANSACTIONS_PER_TURN: usize = 32;

/// Decoding and applying one change costs about as much as looking at this many records.
const ITEMS_PER_CHANGE: usize = 8;

/// Why the catalog no longer follows the registry.
#[derive(Debug, thiserror::Error)]
enum Interruption {
    #[error(transparent)]
    Incompatible(#[from] Incompatible),
    #[error(transparent)]
    Unavailable(#[from] ApiError),
}

/// Runs for as long as the controller may.
pub(super) async fn run(controller: &Controller) {
    let why = loop {
        match load_and_follow(controller).await {
            Ok(()) => {}
            Err(Interruption::Incompatible(why)) => break why,
            Err(Interruption::Unavailable(error)) => {
                tracing::warn!(%error, "cannot load the registry");
                sleep(RETRY_DELAY).await;
            }
        }
    };
    controller.cached_revision.send_replace(None);
    controller.incompatible.send_replace(Some(why));
}

/// Returns once the registry has to be loaded again.
async fn load_and_follow(controller: &Controller) -> Result<(), Interruption> {
    let mut watch = load(controller).await?;
    let follow = async {
        loop {
            match watch.next().await {
                Ok(changes) if changes.iter().any(|it| begins_another_run(controller, it)) => {
                    controller.cached_revision.send_replace(None);
                    return Ok(());
                }
                Ok(changes) => lengthy(changes.len() * ITEMS_PER_CHANGE, || {
                    apply(controller, changes)
                })?,
                Err(error) => {
                    tracing::debug!(%error, "the registry watch ended");
                    return Ok(());
                }
            }
        }
    };
    tokio::select! {
        result = follow => result,
        () = until_restarted(controller) => Ok(()),
    }
}

/// Whether `change` stores a generation of another run than the catalog's. A watch can outlast a run, and the
/// catalog may then hold commits that the store has lost. Applying this change would hide that for good.
fn begins_another_run(controller: &Controller, change: &Change) -> bool {
    let json = (change.value.as_ref()).filter(|_| change.key == Generation::key(Generation::ID));
    let next = json.and_then(|json| serde_json::from_slice::<Generation>(json).ok());
    next.is_some_and(|next| {
        controller.read(|cluster| {
            (cluster.catalog.generation.as_ref()).is_some_and(|it| it.identity != next.identity)
        })
    })
}

/// Replaces the catalog with the registry's contents, and returns a watch that continues from
/// there. If the registry is behind the old catalog, it was rolled back, and a new generation begins
/// first.
async fn load(controller: &Controller) -> Result<Watch, Interruption> {
    if controller.security.is_tls()
        && controller.store.head().await? == Revision::default()
        && let Some(why) = exposure::of_registry(&exposure::inspect(controller).await)
    {
        return Err(Incompatible::Exposed(why).into());
    }
    if let Err(error) = controller.store.check_generation().await {
        controller.store.check_cluster_version().await?;
        return Err(error.into());
    }
    let listing = controller.store.registry.list("").await;
    let listing = listing.map_err(ApiError::from)?;
    let mut catalog = Catalog::default();
    for entry in &listing.entries {
        catalog.apply(&entry.key, Some(&entry.value), entry.version);
    }
    catalog.incompatible.take().map_or(Ok(()), Err)?;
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
    (controller.has_large_fleet).store(is_fleet_large(&catalog), Relaxed);
    {
        let mut state = controller.state.write();
        state.fleet = state.fleet.renewed(&state.catalog, &catalog);
        state.catalog = catalog;
        controller.warm_start.discard();
    }
    *controller.confirmed_at.lock() = Some(Instant::now());
    controller.cached_revision.send_replace(Some(revision));
    controller.notify_all();
    Ok(controller.store.registry.watch("", listing.revision))
}

/// Applies each transaction as one change, so that no reader sees part of one.
fn apply(controller: &Controller, changes: Changes) -> Result<(), Incompatible> {
    // Only this task changes the catalog. So it decodes into a copy, and holds nobody up meanwhile.
    let mut catalog = controller.state.view().catalog.clone();
    let transactions = changes.chunk_by(|change, next| change.revision == next.revision);
    for some in Vec::from_iter(transactions).chunks(TRANSACTIONS_PER_TURN) {
        let decode = |transaction: &&[Change]| {
            let applied = (transaction.iter())
                .filter_map(|it| catalog.apply(&it.key, it.value.as_deref(), it.revision));
            (Vec::from_iter(applied), catalog.clone())
        };
        // This gets the former catalogs, so that nobody waits while they are freed.
        let mut decoded = Vec::from_iter(some.iter().map(decode));
        publish(controller, &mut decoded)?;
        (controller.has_large_fleet).store(is_fleet_large(&catalog), Relaxed);
        (controller.cached_revision).send_replace(Some(catalog.revision));
    }
    Ok(())
}

/// Swaps each of the catalogs in, and tells those whom its changes concern.
fn publish(
    controller: &Controller,
    decoded: &mut [(Vec<CatalogChange>, Catalog)],
) -> Result<(), Incompatible> {
    let mut state = controller.state.write();
    for (applied, catalog) in decoded {
        let applied = std::mem::take(applied);
        state.take_turns();
        std::mem::swap(&mut state.catalog, catalog);
        if let Some(why) = state.catalog.incompatible.take() {
            // The catalog lacks a part of this transaction, so nothing may be decided from it. Every
            // update expects the generation's version, and with this one it fails.
            if let Some(generation) = &mut state.catalog.generation {
                generation.version = Revision::default();
            }
            return Err(why);
        }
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
            for change in &applied {
                controller
                    .agenda
                    .wake(wakeups::of_change(&state.current(), change));
            }
            let wakeups = events::apply_changes(&mut state, applied);
            controller.notify(&wakeups.hosts);
            if wakeups.rollouts {
                controller.rollouts.news.notify_one();
                controller.rollouts.replan.notify_one();
            }
            if wakeups.every_host {
                controller.notify_all();
            }
        } else {
            controller.warm_start.follow(&state.catalog, applied);
        }
    }
    Ok(())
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
        confirm(controller).await;
    }
}

/// Notes for the health check that the registry has just been read, unless it takes no change.
async fn confirm(controller: &Controller) {
    let read_at = Instant::now();
    if !controller.store.registry.refuses_changes().await {
        *controller.confirmed_at.lock() = Some(read_at);
    }
}
