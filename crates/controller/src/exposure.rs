//! Finds the set-ups of other programs that undo what TLS or a flush promises, or soon will.
//!
//! No new cluster is begun on such a set-up, and no upgrade is finished. A cluster that runs only gets an alert, because
//! stopping its controllers would keep nobody out.

use std::time::Duration;

use jiff::Timestamp;
use tidewater_api::AlertKind;
use tidewater_cluster::{ApiError, ApiResult, Cluster};
use tidewater_policy::firing::Firing;
use tidewater_registry::Inspection;
use tidewater_transport::authority::CONTROLLERS_NAME;
use tidewater_version::Version;

use crate::controller::Controller;

/// How often etcd's members are inspected, which costs a handshake with each. It is a judgement.
const INTERVAL: Duration = Duration::from_secs(5);

/// Runs for as long as this controller leads.
pub(crate) async fn run(controller: &Controller) {
    loop {
        inspect(controller).await;
        tokio::time::sleep(INTERVAL).await;
    }
}

/// Inspects etcd's members now.
pub(crate) async fn inspect(controller: &Controller) -> Vec<Inspection> {
    let Some(stranger) = controller.security.stranger_client_config() else {
        return Vec::new();
    };
    let members = controller.store.registry.inspect(stranger).await;
    controller.inspections.lock().clone_from(&members);
    members
}

/// Says where etcd lets others than the controllers in, and what to do, if it does.
pub(crate) fn of_registry(members: &[Inspection]) -> Option<String> {
    let ports = Vec::from_iter(
        members
            .iter()
            .flat_map(|it| &it.open_ports)
            .map(ToString::to_string),
    );
    (!ports.is_empty()).then(|| {
        format!(
            "etcd at {} lets any certificate of the cluster rewrite the registry, even a guest's. Issue those of the \
             controllers and of etcd again, so that they name {CONTROLLERS_NAME}. Then restart one member at a time \
             with that name as its --client-cert-allowed-hostname, and as its --peer-cert-allowed-hostname if its \
             peers have certificates of the cluster. A port for peers that has no TLS needs that first",
            ports.join(", ")
        )
    })
}

/// The first of the members' certificates to expire, and its holder.
fn first_expiry(members: &[Inspection]) -> Option<(Timestamp, String)> {
    let expiry = |member: &Inspection| {
        let at = tidewater_transport::expiry(member.certificate.as_ref()?)?;
        Some((at, format!("etcd at {}", member.address)))
    };
    members.iter().filter_map(expiry).min()
}

fn find(cluster: &Cluster, members: &[Inspection]) -> Firing {
    let mut found = Firing::default();
    if let Some(message) = of_registry(members) {
        found.about_host(AlertKind::RegistryUnhealthy, None, message);
    }
    for (host, status) in cluster.fleet.libvirt.iter() {
        if let Some(why) = status
            .report
            .unencrypted
            .as_ref()
            .filter(|_| status.is_heard(cluster.now))
        {
            let message = format!("the running VMs on {host} cannot be migrated, because {why}");
            found.about_host(AlertKind::VmStuck, Some(host), message);
        }
    }
    for host in cluster.catalog.hosts.keys() {
        if let Some(path) = (cluster.host_status(host)).and_then(|it| it.shared_drives.first()) {
            let message = format!(
                "{host} keeps disks in {path:?}, on a drive with a volatile cache that other programs may write to. \
                 If that drive fails one of their flushes, guests lose writes unnoticed. Turn its cache off, or \
                 evacuate {host} and give its agent a drive of its own. If the disks do not matter, start that agent \
                 with --accept-shared-drive"
            );
            found.about_host(AlertKind::DriveShared, Some(host), message);
        }
    }
    found
}

/// Adds the alerts of this module.
pub(crate) fn check(controller: &Controller, firing: &mut Firing) {
    let members = controller.inspections.lock().clone();
    // The members share one alert with this controller.
    if let Some((at, holder)) =
        first_expiry(&members).filter(|(at, _)| Some(*at) < controller.security.expires_at())
    {
        firing.about_certificate(None, &holder, Some(at));
    }
    controller.read(|cluster| check_set_ups(cluster, &members, firing));
}

/// These alerts wait for the last agent of an upgrade, because each of its steps waits until no alert fires.
fn check_set_ups(cluster: &Cluster, members: &[Inspection], firing: &mut Firing) {
    let found = find(cluster, members).messages;
    let mut hosts = cluster.catalog.hosts.iter();
    if found.is_empty()
        || hosts.any(|(host, it)| {
            it.protocol_version < Version::CURRENT && !cluster.is_known_down(host)
        })
    {
        return;
    }
    for (key, message) in found {
        firing.messages.entry(key).or_insert(message);
    }
}

/// Refuses to finish an upgrade while anything is exposed.
pub(crate) fn expect_none(cluster: &Cluster, members: &[Inspection]) -> ApiResult<()> {
    match find(cluster, members).messages.pop_first() {
        Some((_, why)) if cluster.catalog.cluster_version() < Version::CURRENT => Err(
            ApiError::conflict(format!("the upgrade cannot be finished while {why}")),
        ),
        _ => Ok(()),
    }
}

/// Refuses to finish an upgrade while a host has not told this leader of its drives.
pub(crate) fn expect_all_heard(cluster: &Cluster) -> ApiResult<()> {
    let mut hosts = cluster.catalog.hosts.keys();
    match hosts.find(|host| cluster.host_status(host).is_none()) {
        Some(host) if cluster.catalog.cluster_version() < Version::CURRENT => {
            Err(ApiError::conflict(format!(
                "{host} has not reported, so it is not known whether other programs share its drives. Bring it back, or \
             give --skip-down-hosts to go ahead without it"
            )))
        }
        _ => Ok(()),
    }
}
