//! The calls of the hosts' libvirt services and hooks.

use std::time::Duration;

use axum::extract::{Path, Query, State};
use axum::{Extension, Json};
use futures_util::future::try_join_all;
use serde::Deserialize;
use tidewater_api::libvirt::{Admission, Admitted, Definition, Handover, Orders, Report, Task};
use tidewater_cluster::fleet::LibvirtStatus;
use tidewater_cluster::store::{Versioned, VmEntry};
use tidewater_cluster::{ApiError, ApiResult, Cluster};
use tidewater_ownership::{DiskName, HostName, RunId, RunName};
use tidewater_policy::facts::guests;
use tidewater_policy::reconciler::wakeups;
use tidewater_policy::vms;
use tokio::time::{Instant, sleep_until, timeout};
use utoipa_axum::routes;

use super::agents::{OrdersQuery, POLL_SECONDS};
use super::disks::attachments::ready_attachment;
use super::reply::{REPORT_TIMEOUT, Reply, Routes, Shared};
use crate::controller::{Caller, Controller};

/// The most disks that a domain may have. All of them are attached in one transaction of the registry.
const DISKS_MAX: usize = 100;
/// How long a migration waits for its source's list of domains. The hook gives up after ten seconds.
const SURVEY_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(report_domains))
        .routes(routes!(libvirt_orders))
        .routes(routes!(admit_domain))
        .routes(routes!(hand_domain_over))
        .routes(routes!(show_definition, store_definition))
}

/// Fails unless the cluster can use a libvirt service on `host`.
fn expect_ready(cluster: &Cluster, host: &HostName) -> ApiResult<()> {
    let not_joined = |_| ApiError::unavailable(format!("the agent on {host} has yet to join"));
    cluster.host_entry(host).map(drop).map_err(not_joined)
}

#[derive(Deserialize, utoipa::IntoParams)]
struct MachineQuery {
    /// Identifies the present boot of the machine that is asking.
    boot: Option<u64>,
}

impl MachineQuery {
    /// Fails if the machine's own agent has been refused the name `host`, because another machine has it.
    fn check(&self, cluster: &Cluster, host: &HostName) -> ApiResult<()> {
        let registered = cluster
            .host_status(host)
            .and_then(|status| status.agent.as_ref());
        let is_replaced = self.boot.is_some_and(|boot| {
            boot != 0
                && (cluster.fleet.refused.get(host)).is_some_and(|agent| agent.boot == boot)
                && registered.is_some_and(|agent| agent.boot != boot)
        });
        match is_replaced {
            true => Err(ApiError::unavailable(format!("another machine is {host}"))),
            false => Ok(()),
        }
    }
}

/// Whether `text` may be stored as a UUID, and passed to `virsh` on other hosts, which takes a number for an id.
fn is_uuid(text: &str) -> bool {
    let groups = text.split('-').map(str::len);
    groups.eq([8, 4, 4, 4, 12]) && text.chars().all(|c| c == '-' || c.is_ascii_hexdigit())
}

/// The heartbeat of a host's libvirt service.
#[utoipa::path(put, path = "/v1/agents/{host}/libvirt/domains", tag = "agents", params(("host" = String, Path), MachineQuery),
    request_body = Object, responses((status = OK)))]
async fn report_domains(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(host): Path<HostName>,
    Query(machine): Query<MachineQuery>,
    Json(report): Json<Report>,
) -> Reply<()> {
    controller.read(|cluster| machine.check(cluster, &host))?;
    if !(report.domains.values()).all(|it| it.uuid.as_deref().is_none_or(is_uuid)) {
        return Err(ApiError::invalid("a domain's UUID is malformed"));
    }
    controller.reach(Default::default()).await?;
    controller.read(|cluster| expect_ready(cluster, &host))?;
    {
        let state = &mut *controller.state.write();
        let fleet = &mut state.fleet;
        let now = fleet.now();
        let is_old = (fleet.libvirt.get_mut(&host)).is_some_and(|it| it.absorb(&report, now));
        if !is_old && fleet.set_libvirt(&host, Some(LibvirtStatus::new(report, now))) {
            controller.notify_all();
        }
        // The order to remove a leftover depends on the report.
        if !is_old
            && (state.catalog.machines.concerning(&host))
                .any(|(_, it)| it.leftovers.contains_key(&host))
        {
            controller.notify([&host]);
        }
        if !is_old {
            (controller.agenda).wake(wakeups::of_libvirt_report(&state.current(), &host));
        }
    }
    let updates = controller.read(|cluster| {
        let noted = vms::note_service(cluster, &host).into_iter();
        Vec::from_iter(noted.chain(vms::observe(cluster, &host)))
    });
    controller.commit_all(updates, &caller.name).await.map(Json)
}

/// All that a host's libvirt service should be doing, once that differs from what it has or after about 20
/// seconds.
#[utoipa::path(get, path = "/v1/agents/{host}/libvirt/orders", tag = "agents",
    params(("host" = String, Path), OrdersQuery, MachineQuery), responses((status = OK, body = Object)))]
async fn libvirt_orders(
    State(controller): Shared,
    Path(host): Path<HostName>,
    Query(known): Query<OrdersQuery>,
    Query(machine): Query<MachineQuery>,
) -> Reply<Orders> {
    let deadline = Instant::now() + Duration::from_secs(fastrand::u64(POLL_SECONDS));
    controller.catch_up_together().await?;
    controller.read(|cluster| expect_ready(cluster, &host))?;
    let mut wakeups = controller.subscribe(&host);
    loop {
        controller.reach(Default::default()).await?;
        controller.read(|cluster| machine.check(cluster, &host))?;
        let orders = controller.read(|cluster| vms::libvirt_orders(cluster, &host));
        if Some(orders.token) != known.token || Instant::now() >= deadline {
            return Ok(Json(orders));
        }
        tokio::select! {
            () = wakeups.changed() => {}
            () = sleep_until(deadline) => {}
        }
    }
}

/// Attaches the disks of a domain that libvirt is about to start or to receive. Refused if the VM runs on
/// another host, and this is no migration. Answers once the disks can be used.
#[utoipa::path(post, path = "/v1/agents/{host}/libvirt/admissions", tag = "agents", params(("host" = String, Path), MachineQuery),
    request_body = Object, responses((status = OK, body = Object)))]
async fn admit_domain(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(host): Path<HostName>,
    Query(machine): Query<MachineQuery>,
    Json(mut request): Json<Admission>,
) -> Reply<Vec<Admitted>> {
    controller.read(|cluster| machine.check(cluster, &host))?;
    request.vm.parse::<DiskName>().map_err(ApiError::invalid)?;
    if !request.uuid.as_deref().is_none_or(is_uuid) {
        return Err(ApiError::invalid("the domain's UUID is malformed"));
    }
    request.disks.sort();
    request.disks.dedup();
    if !(1..=DISKS_MAX).contains(&request.disks.len()) {
        return Err(ApiError::invalid(format!(
            "a VM may have 1 to {DISKS_MAX} disks"
        )));
    }
    let version = |cluster: &Cluster| {
        cluster
            .catalog
            .machines
            .get(&request.vm)
            .map(|it| it.version)
    };
    let checked = controller.read_current(|cluster| {
        expect_ready(cluster, &host)?;
        Ok((
            version(cluster),
            vms::hosts_to_ask(cluster, &host, &request)?,
        ))
    });
    let (checked_version, others) = checked.await?;
    let asked_at = controller.read(|cluster| cluster.now);
    controller.ask_for_reports(&[host.clone()].into());
    try_join_all(
        others
            .iter()
            .map(|other| ask_again(&controller, other, &request)),
    )
    .await?;

    let source =
        controller.read(|cluster| vms::migration_source(cluster, &host, &request).cloned());
    let is_surveyed = match &source {
        Some(source) => survey(&controller, source).await,
        None => false,
    };
    if request.is_restore {
        await_end_of_looks(&controller, &host, &request).await;
    }

    let caller = caller.without_request();
    let decision = controller.decide(&caller, |cluster| {
        let update = vms::admit(cluster, &host, &request, is_surveyed)?;
        let is_unchanged = vms::hosts_to_ask(cluster, &host, &request)?.is_subset(&others)
            && vms::migration_source(cluster, &host, &request) == source.as_ref()
            && (others.is_empty() || version(cluster) == checked_version);
        let changed = || ApiError::unavailable("the VM has just changed");
        is_unchanged.then_some((update, ())).ok_or_else(changed)
    });
    decision.await?;
    let ready = |cluster: &Cluster| {
        // QEMU would wait without a limit for the socket of an agent that has died since its last report.
        if !cluster.has_reported_since(&host, asked_at) {
            return Err(ApiError::unavailable(format!(
                "the agent on {host} does not answer"
            )));
        }
        let each = request
            .disks
            .iter()
            .map(|disk| usable_attachment(cluster, disk, &host, &request));
        each.collect::<Result<Vec<_>, _>>()
            .map_err(ApiError::unavailable)
    };
    (controller.wait_at_most(REPORT_TIMEOUT, |cluster| ready(cluster).is_ok())).await;
    controller.read(ready).map(Json)
}

/// Makes a domain's successors the holders of its disks, because its memory has migrated or has been restored.
/// Refused if the holders' runs or the successors have changed since.
#[utoipa::path(post, path = "/v1/agents/{host}/libvirt/handovers", tag = "agents", params(("host" = String, Path), MachineQuery),
    request_body = Object, responses((status = OK)))]
async fn hand_domain_over(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(host): Path<HostName>,
    Query(machine): Query<MachineQuery>,
    Json(request): Json<Handover>,
) -> Reply<()> {
    controller.read(|cluster| machine.check(cluster, &host))?;
    let caller = caller.without_request();
    let decision = controller.decide(&caller, |cluster| {
        Ok((vms::hand_over(cluster, &host, &request)?, ()))
    });
    decision.await.map(Json)
}

/// Waits for a report of `host` if saved memory seems outdated. A tool that has only read a disk may have just exited.
async fn await_end_of_looks(controller: &Controller, host: &HostName, request: &Admission) {
    let asked_at = controller.read(|cluster| cluster.now);
    let is_decided = |cluster: &Cluster| {
        let is_current = |(disk, saved): (&DiskName, &RunName)| {
            (cluster.catalog.named(disk))
                .is_none_or(|record| guests::resuming(cluster, record, host, *saved).is_some())
        };
        request.stamp.iter().all(is_current) || cluster.has_reported_since(host, asked_at)
    };
    controller.wait_at_most(REPORT_TIMEOUT, is_decided).await;
}

/// Has `host` list its domains afresh, and returns whether it has. It may have started or stopped one just now.
async fn survey(controller: &Controller, host: &HostName) -> bool {
    let look = controller.ask_libvirt(host, Task::Survey);
    controller.read(|cluster| cluster.libvirt(host).is_some())
        && matches!(timeout(SURVEY_TIMEOUT, look).await, Ok(Ok(_)))
}

/// Waits until the reports of `host` show whether the VM runs there now. A domain that has only just been
/// started or stopped is in no report yet.
async fn ask_again(controller: &Controller, host: &HostName, request: &Admission) -> ApiResult<()> {
    let (vm, asked_at) = (&request.vm, controller.read(|cluster| cluster.now));
    let is_running = |cluster: &Cluster| cluster.is_domain_active(host, vm);
    if controller.read(|cluster| cluster.libvirt(host).is_some()) {
        let look = controller.ask_libvirt(host, Task::AwaitIdle { vm: vm.clone() });
        let is_answered = matches!(timeout(REPORT_TIMEOUT, look).await, Ok(Ok(_)));
        if controller.read(is_running) {
            return Ok(());
        } else if !is_answered {
            return Err(ApiError::unavailable(format!(
                "libvirt on {host} does not answer"
            )));
        }
    }
    let has_reported = |cluster: &Cluster| cluster.has_reported_since(host, asked_at);
    match controller.wait_at_most(REPORT_TIMEOUT, has_reported).await {
        true => Ok(()),
        false => Err(ApiError::unavailable(format!("{host} does not answer"))),
    }
}

/// The disk's attachment to `host`, once a hypervisor that connects to it will not hang.
fn usable_attachment(
    cluster: &Cluster,
    disk: &DiskName,
    host: &HostName,
    request: &Admission,
) -> Result<Admitted, String> {
    let record = cluster.record(disk).map_err(|why| why.to_string())?;
    let attachment = record.attachments.on(host);
    let attachment = attachment.ok_or_else(|| format!("{disk} has been detached again"))?;
    if !cluster.is_serving(record) {
        let owner = &record.owner.host;
        return Err(format!(
            "{owner} does not serve {disk}. `tidewater alerts` says why"
        ));
    }
    let migration =
        (cluster.catalog.machines.get(&request.vm)).and_then(|it| it.migration.as_ref());
    let brings_memory = request.is_restore || migration.is_some_and(|it| it.is_live());
    let holder = (record.attachments.holder()).filter(|_| brings_memory && !attachment.is_holder());
    let first = RunId {
        attachment: attachment.number,
        count: 1,
    };
    Ok(Admitted {
        attachment: ready_attachment(cluster, disk, host, (record.id, attachment.number))?,
        succession: holder.map(|it| (record.run_name(it.run()), record.run_name(first))),
        is_held: request.is_migration && migration.is_some_and(|it| it.is_held),
    })
}

/// The entry of `vm`, provided that its machine belongs on `host`.
fn resident<'a>(
    cluster: &'a Cluster,
    host: &HostName,
    vm: &str,
) -> ApiResult<&'a Versioned<VmEntry>> {
    let entry = cluster
        .catalog
        .machines
        .get(vm)
        .filter(|it| it.host == *host);
    entry.ok_or_else(|| ApiError::conflict(format!("{vm} is not on {host}")))
}

/// The stored definition of a VM that belongs on the host.
#[utoipa::path(get, path = "/v1/agents/{host}/libvirt/definitions/{vm}", tag = "agents",
    params(("host" = String, Path), ("vm" = String, Path)), responses((status = OK, body = Object)))]
async fn show_definition(
    State(controller): Shared,
    Path((host, vm)): Path<(HostName, String)>,
) -> Reply<Definition> {
    let missing = || {
        ApiError::not_found(format!(
            "the registry has no definition of {vm}. Define the domain on {host} by hand"
        ))
    };
    let check = |cluster: &Cluster| {
        let arriving = (cluster.catalog.machines.get(&vm))
            .filter(|it| it.migration.as_ref().is_some_and(|it| it.to == host));
        let entry = arriving.map_or_else(|| resident(cluster, &host, &vm), Ok)?;
        if let Some(bypass) = entry.bypass() {
            return Err(ApiError::not_found(format!(
                "the registry's definition of {vm} is out of date, because {bypass}. To start it \
                 without those, define the domain on {host} by hand"
            )));
        }
        // A definition that the entry does not name is that of an earlier domain.
        if entry.definition.is_none() || entry.has_left_its_disks() {
            return Err(missing());
        }
        vms::unconfirmed_switch(cluster, &vm, entry).map_or(Ok(()), |record| {
            Err(ApiError::not_found(format!(
                "the registry's definition of {vm} does not use {}, to which an adoption may have switched \
                 the guest. Define the domain on {host} by hand",
                record.name
            )))
        })
    };
    controller.read_current(check).await?;
    let stored = controller.store.get::<Definition>(&vm).await?;
    stored.map(|it| Json(it.value)).ok_or_else(missing)
}

/// Stores the definition of a VM that is on the host, so that another host can start it after a failover.
#[utoipa::path(put, path = "/v1/agents/{host}/libvirt/definitions/{vm}", tag = "agents",
    params(("host" = String, Path), ("vm" = String, Path), MachineQuery), request_body = Object, responses((status = OK)))]
async fn store_definition(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path((host, vm)): Path<(HostName, String)>,
    Query(machine): Query<MachineQuery>,
    Json(definition): Json<Definition>,
) -> Reply<()> {
    controller.read(|cluster| machine.check(cluster, &host))?;
    let variables_bytes = definition.variables.as_ref().map_or(0, String::len);
    let fits = (1..=Definition::XML_BYTES_MAX).contains(&definition.xml.len());
    if variables_bytes > Definition::VARIABLES_BYTES_MAX {
        return Err(ApiError::invalid(format!(
            "the definition of {vm} is far too long"
        )));
    }
    let caller = caller.without_request();
    let decision = controller.decide(&caller, |cluster| {
        let entry = resident(cluster, &host, &vm)?;
        if entry.is_in_transit() {
            return Err(ApiError::conflict(format!("{vm} is in transit")));
        }
        let mut changed = VmEntry {
            definition: fits.then(|| definition.digest()),
            ..entry.value.clone()
        };
        vms::note_switches(cluster, &mut changed, &definition);
        let update = cluster
            .new_update()
            .replace(vm.as_str(), Some(entry), &changed);
        match fits {
            true => Ok((update.put(vm.as_str(), &definition), ())),
            false => Ok((update.delete::<Definition>(vm.as_str()), ())),
        }
    });
    decision.await.map(Json)
}
