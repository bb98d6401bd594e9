//! Lets the hosts remind a registry that was rolled back of decisions that cannot be undone.
//!
//! Those are a revocation, the end of an upgrade, the stop of a rollout, and the passing of a host's name to another
//! machine. The hosts are told of each with a proof, which they store and report. A registry takes in whatever it has
//! itself proved and now lacks, before it applies that report.

use tidewater_api::Revocation;
use tidewater_api::agent::{Report, Standing};
use tidewater_cluster::fleet::UP_SECONDS;
use tidewater_cluster::store::{Catalog, Entry, Generation, RegistryUpdate, revocation_id};
use tidewater_cluster::{Cluster, clock};
use tidewater_ownership::HostName;
use tidewater_version::Version;

use crate::{disks, rollout};

/// How long a new registry takes the hosts' word for a revocation. It is a judgement of how long they take to report them.
const NEW_REGISTRY_SECONDS: u64 = 600;

/// Returns the standing in `report`, if this registry has issued it to that very agent.
pub fn proven_standing(catalog: &Catalog, host: &HostName, report: &Report) -> Option<Standing> {
    let (standing, agent) = report.standing.zip(report.agent.as_ref())?;
    let (tenure, version) = (standing.tenure, standing.cluster_version);
    let issued = (catalog.generation.as_ref()?).standing(host, agent.directory, tenure, version);
    (issued.proof == standing.proof).then_some(standing)
}

/// Returns the standing of the registered agent of `host`, unless it has `reported` that already.
pub fn standing_for(
    catalog: &Catalog,
    host: &HostName,
    reported: Option<Standing>,
) -> Option<Standing> {
    let entry = catalog.hosts.get(host)?;
    let (directory, tenure) = (entry.directory?, entry.tenure.unwrap_or(0));
    let generation = catalog.generation.as_ref()?;
    let standing = Standing {
        last_stop: rollout::last_stop(catalog, host),
        ..generation.standing(host, directory, tenure, generation.cluster_version)
    };
    (reported != Some(standing)).then_some(standing)
}

/// Whether every host that is up could remind a registry of the cluster's present version.
pub fn is_version_remembered(cluster: &Cluster) -> bool {
    let version = Some(cluster.catalog.cluster_version());
    let statuses = cluster.fleet.hosts.values();
    statuses
        .filter(|status| status.is_up(cluster.now) && status.agent.is_some())
        .all(|status| status.standing.map(|it| it.cluster_version) >= version)
}

/// Returns the update that takes in an upgrade, a stop, a revocation or an earlier registry which `report` shows and this one lacks.
pub fn recall(cluster: &Cluster, host: &HostName, report: &Report) -> Option<RegistryUpdate> {
    let catalog = cluster.catalog;
    let generation = catalog.generation.as_ref()?;
    let is_higher = |standing: &Standing| standing.cluster_version > generation.cluster_version;
    if report.standing.as_ref().is_some_and(is_higher)
        && let Some(standing) = proven_standing(catalog, host, report)
    {
        // Versions rise one at a time, and this controller's own is at most one ahead.
        let cluster_version = standing.cluster_version.min(Version::CURRENT);
        let raised = Generation {
            cluster_version,
            ..generation.value.clone()
        };
        if cluster_version > generation.cluster_version {
            let note =
                format!("the registry had forgotten its upgrade to version {cluster_version}");
            return Some(cluster.new_update().put(Generation::ID, &raised).note(note));
        }
    }
    if let Some(update) = rollout::recall_stop(cluster, host, report) {
        return Some(update);
    }
    let is_newcomer = !catalog.hosts.contains_key(host) && !catalog.is_removed(host);
    if is_newcomer
        && report.standing.is_some()
        && proven_standing(catalog, host, report).is_none()
        && let Some(update) = disks::recall_lost_registry(cluster)
    {
        return Some(update);
    }
    let lost = report.lost_revocation.as_ref()?;
    let id = revocation_id(lost.role, &lost.name);
    let stored = catalog.revocations.get(&id);
    if stored.is_some_and(|stored| stored.includes(lost))
        || !(lost.proof == Some(generation.proof_of_revocation(lost))
            || is_of_lost_registry(generation, lost))
    {
        return None;
    }
    let mut both = Revocation {
        proof: None,
        ..lost.clone()
    };
    if let Some(stored) = stored {
        both.absorb(stored);
    }
    let update = cluster.new_update().replace(id.as_str(), stored, &both);
    Some(update.note(format!(
        "the registry had forgotten {}",
        Revocation::key(&id)
    )))
}

/// Whether the registry has only just been begun, and so may stand in the place of one that was lost with its key.
fn is_new(generation: &Generation) -> bool {
    !generation.is_restart
        && clock::unix_seconds().abs_diff(generation.number / 1000) < NEW_REGISTRY_SECONDS
}

/// Whether `revocation` is believed without a proof. It must be older than this registry, so that a new certificate works.
fn is_of_lost_registry(generation: &Generation, revocation: &Revocation) -> bool {
    is_new(generation)
        && revocation.at_unix_seconds <= generation.number.div_ceil(1000)
        && revocation.name.len() <= Revocation::NAME_BYTES_MAX
        && revocation.serials.len().max(revocation.admitted.len()) <= Revocation::SERIALS_MAX
}

/// Returns the revocations for a host's orders, each with its proof.
pub(crate) fn proven_revocations(catalog: &Catalog) -> Vec<Revocation> {
    let with_proof = |revocation: &Revocation| Revocation {
        proof: (catalog.generation.as_ref()).map(|it| it.proof_of_revocation(revocation)),
        ..revocation.clone()
    };
    let stored = catalog.revocations.values();
    stored.map(|entry| with_proof(entry)).collect()
}

/// Whether the registry has just begun or restarted, and a host may yet give it back a revocation.
///
/// A report has room for one, so the time counts anew from each. A host cannot prolong that at will, because
/// each revocation is taken back only once.
pub fn may_lack_revocations(cluster: &Cluster) -> bool {
    let Some(generation) = &cluster.catalog.generation else {
        return false;
    };
    let has_none_to_give = |host: &HostName| {
        cluster.host_status(host).is_some_and(|status| {
            status.orders_generation == Some(generation.number) && status.lost_revocation.is_none()
        })
    };
    let since = (cluster.fleet.generation_since).max(cluster.fleet.reminded_at);
    (generation.is_restart || is_new(generation))
        && cluster.now - since < UP_SECONDS
        && !cluster.catalog.hosts.keys().all(has_none_to_give)
}
