//! Fetches this host's orders from the controller, and applies them.
//!
//! The orders hold the record of every disk that the host has a part in. Each request is a long
//! poll, which the controller answers when the orders differ from those that the request's token
//! names.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tidewater_api::agent::{Deletion, Orders};

use super::host_task;
use crate::context::Remembered;
use crate::context::{Backoff, CachedRecord};
use crate::control::revocations::Revocations;
use crate::host::Host;

/// The longest pause between two failed requests. It is the same as the interval between reports.
const RETRY_MAX: Duration = Duration::from_secs(1);

/// Applies each new version of the orders, for as long as the agent runs.
pub(crate) async fn follow(
    host: Arc<Host>,
    revocations: Revocations,
    deletions: Arc<Remembered<Vec<Deletion>>>,
) {
    let context = &host.context;
    let mut token = None;
    let mut backoff = Backoff::up_to(RETRY_MAX);
    loop {
        match context.client.orders(context.name(), token).await {
            Ok(mut orders) => {
                backoff = Backoff::up_to(RETRY_MAX);
                token = Some(orders.token);
                revocations.add(
                    context,
                    orders.mark.generation,
                    std::mem::take(&mut orders.revoked),
                );
                if !orders
                    .deletions
                    .iter()
                    .all(|it| deletions.borrow().contains(it))
                {
                    let news = std::mem::take(&mut orders.deletions);
                    deletions.change(|known| Deletion::merge(known, news));
                }
                apply_orders(&host, orders);
            }
            // Reports fail too, and they log the warning.
            Err(error) => {
                tracing::debug!(%error, "cannot fetch orders");
                backoff.pause().await;
            }
        }
    }
}

/// Passes each record to its disk's cache, and starts the new host tasks. It waits for neither.
pub(crate) fn apply_orders(host: &Arc<Host>, orders: Orders) {
    let Orders {
        mark,
        records,
        unsettled,
        deleted,
        peers,
        high_water_marks,
        rack_grant,
        migration_share,
        drives,
        drive_orders,
        placements,
        fill_limit,
        peers_with_drives,
        replica_proofs,
        host_tasks,
        wants_report,
        is_soaking,
        examinations,
        ..
    } = orders;
    let context = &host.context;
    if context.is_superseded(mark) {
        return;
    }
    context.record_mark_and_peers(mark, peers);
    context
        .drives
        .learn_orders(&drives, placements, drive_orders);
    context.drives.learn_fill_limit(fill_limit);
    *context.peers_with_drives.lock() = peers_with_drives;
    *context.replica_proofs.lock() = replica_proofs;
    context
        .drives
        .is_on_trial
        .store(is_soaking, Ordering::Relaxed);
    context.links.set_rack_grant(rack_grant);
    context.links.set_aside(migration_share.unwrap_or(0));
    let leaving = records.iter().filter_map(|record| {
        let job = record.foreground_move().filter(|job| job.admitted)?;
        (record.owner.host == *context.name() && !record.is_promotion(job)).then_some(job.rank)
    });
    context.moves.expect(leaving);

    let wanted: HashSet<_> = records.iter().map(|record| record.id).collect();
    let numbers_before = host.attachment_numbers();
    // A guest keeps its socket while its disk's record is being settled.
    let mut attached = host.attached.lock().clone();
    attached.retain(|_, cache| {
        cache.record().is_some_and(|record| {
            record.generation < mark.generation && unsettled.contains(&record.name)
        })
    });
    for record in records {
        let seen = record
            .copies()
            .filter_map(|(location, _)| high_water_marks.get_key_value(&location.copy));
        let high_water_marks = Some(seen.map(|(copy, position)| (*copy, *position)).collect());
        let disk = host.ensure_disk(record.id);
        if record.attached.contains(context.name()) {
            attached.insert(record.id, disk.record_cache.clone());
        }
        disk.record_cache.learn(CachedRecord {
            record: Arc::new(record),
            high_water_marks,
        });
    }
    *host.attached.lock() = attached;
    let is_asked = !examinations.is_empty();
    *context.examinations.lock() = examinations;
    context.is_asked.send_if_modified(|()| wants_report);
    // `disk attach` waits for this host to report the attachment's number.
    if wants_report || is_asked || host.attachment_numbers() != numbers_before {
        context.report_due.notify_one();
    }
    deleted
        .into_iter()
        .filter_map(|id| host.disk(id))
        .for_each(|disk| disk.deleted.cancel());
    host.prune(|id| wanted.contains(id));
    *host.unsettled.lock() = unsettled;
    host.has_orders.send_replace(true);

    let mut known = host.host_tasks.lock();
    known.retain(|id, _| host_tasks.iter().any(|(listed, _)| listed == id));
    for (id, host_task) in host_tasks {
        known.entry(id).or_insert_with(|| {
            tokio::spawn(host_task::run(Arc::clone(host), id, host_task));
            None
        });
    }
}
