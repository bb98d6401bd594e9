//! Asks the controller for this host's orders, and hands them out.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use tidewater_api::agent::{HostTask, Orders, Verified};
use tidewater_ownership::{CopyId, DiskId};
use tidewater_volume::unblock;

use crate::context::{Backoff, CachedRecord};
use crate::control::revocations::Revocations;
use crate::copy;
use crate::host::Host;
use crate::host::copy_store::CopyStore;

const RETRY_MAX: Duration = Duration::from_secs(1);

pub(crate) async fn follow(host: Arc<Host>, revocations: Revocations) {
    let context = &host.context;
    let mut token = None;
    let mut backoff = Backoff::up_to(RETRY_MAX);
    loop {
        match context.client.orders(context.name(), token).await {
            Ok(mut orders) => {
                backoff = Backoff::up_to(RETRY_MAX);
                token = Some(orders.token);
                revocations.replace(context, std::mem::take(&mut orders.revoked));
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

fn apply_orders(host: &Arc<Host>, orders: Orders) {
    let Orders {
        mark,
        records,
        deleted,
        peers,
        high_water_marks: witnessed,
        rack_grant,
        host_tasks,
        ..
    } = orders;
    let context = &host.context;
    context.note(mark, peers);
    context.links.set_rack_grant(rack_grant);

    let wanted: HashSet<_> = records.iter().map(|record| record.id).collect();
    let numbers_before = host.attachment_numbers();
    let mut attached = HashMap::new();
    for record in records {
        let seen = record
            .copies()
            .filter_map(|(location, _)| witnessed.get_key_value(&location.copy));
        let witnessed = Some(seen.map(|(copy, position)| (*copy, *position)).collect());
        let disk = host.keep(record.id, Vec::new());
        if record.attached.contains(context.name()) {
            attached.insert(record.id, disk.record_cache.clone());
        }
        disk.record_cache.learn(CachedRecord {
            generation: mark.generation,
            is_owner_monitored: orders.monitored.contains(&record.owner.copy),
            is_registry_vouched_for: orders.seen_this_term.contains(&record.owner.copy),
            record: Arc::new(record),
            high_water_marks: witnessed,
        });
    }
    *host.attached.lock() = attached;
    // `disk attach` waits for this host to report the attachment's number.
    if host.attachment_numbers() != numbers_before {
        context.report_due.notify_one();
    }
    deleted
        .into_iter()
        .filter_map(|id| host.disk(id))
        .for_each(|disk| disk.deleted.cancel());
    host.prune(|id| wanted.contains(id));
    host.has_orders.send_replace(true);

    let mut known = host.host_tasks.lock();
    known.retain(|id, _| host_tasks.iter().any(|(listed, _)| listed == id));
    for (id, host_task) in host_tasks {
        known.entry(id).or_insert_with(|| {
            tokio::spawn(run(Arc::clone(host), id, host_task));
            None
        });
    }
}

async fn run(host: Arc<Host>, id: u64, host_task: HostTask) {
    let result = match host_task {
        HostTask::Verify(disk) => verify(&host, disk).await,
        HostTask::Fit { copy, size_bytes } => fit(&host, copy, size_bytes).await,
        HostTask::ForceStart(copy) => force_start(&host, copy),
    };
    host.host_tasks
        .lock()
        .entry(id)
        .and_modify(|slot| *slot = Some(result));
    host.context.report_due.notify_one();
}

async fn verify(host: &Host, disk: DiskId) -> Result<Verified, String> {
    let owner = host
        .disk(disk)
        .and_then(|disk| disk.copy(disk.record_cache.record()?.owner.copy));
    copy::verify(owner.ok_or("the disk's owner is not on this host; try again")?).await
}

fn force_start(host: &Host, id: CopyId) -> Result<Verified, String> {
    let copy = host.copy(id);
    let was_waiting = copy.is_some_and(|copy| copy.overrule_wait());
    was_waiting
        .then(Verified::default)
        .ok_or_else(|| "its owner is no longer waiting".to_owned())
}

async fn fit(host: &Host, id: CopyId, size_bytes: u64) -> Result<Verified, String> {
    let copy = host.copy(id);
    let copy = copy.ok_or("its copy is not open; try again")?;
    let shelf = CopyStore(Arc::clone(&host.context));
    let checked = unblock(move || shelf.check_fit(copy.volume.identity(), size_bytes)).await;
    checked
        .map(|()| Verified::default())
        .map_err(|error| error.to_string())
}
