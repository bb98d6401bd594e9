//! Decides when the cluster's version may rise, and which agents it admits.

use tidewater_api::{FinishUpgrade, Upgrade};
use tidewater_cluster::store::{Generation, RegistryUpdate};
use tidewater_cluster::{ApiError, ApiResult, Cluster};
use tidewater_version::Version;

/// How many of the daemons that keep an upgrade from finishing are named in the refusal.
const NAMED_MAX: usize = 10;

/// Decides the update that raises the cluster's version to the target of `upgrade`.
///
/// An old daemon may start while the update is on its way. That is safe, because the new version
/// refuses it just as if it had started afterwards.
pub fn finish_upgrade(
    cluster: &Cluster,
    upgrade: &Upgrade,
    request: FinishUpgrade,
) -> ApiResult<RegistryUpdate> {
    let target = upgrade.target();
    let update = cluster.new_update();
    let generation = cluster.catalog.generation.as_ref();
    let Some(generation) = generation.filter(|it| it.cluster_version < target) else {
        return Ok(update);
    };
    let remaining = upgrade.remaining();
    let blocking = Vec::from_iter(remaining.filter(|it| !(it.is_down && request.skip_down_hosts)));
    if !blocking.is_empty() {
        let named = Vec::from_iter(blocking.iter().take(NAMED_MAX).map(|it| it.name.as_str()));
        let rest = match blocking.len() - named.len() {
            0 => String::new(),
            count => format!(" and {count} more"),
        };
        let advice = match blocking.iter().all(|daemon| daemon.is_down) {
            true => "They are down. Give --skip-down-hosts to go ahead without them",
            false => "Upgrade them first",
        };
        return Err(ApiError::conflict(format!(
            "some daemons do not run version {target} yet: {}{rest}. {advice}",
            named.join(", ")
        )));
    }
    let raised = Generation {
        cluster_version: target,
        ..generation.value.clone()
    };
    Ok(update
        .put(Generation::ID, &raised)
        .note(format!("the cluster's version rises to {target}")))
}

/// Refuses an agent that the cluster's version does not admit. `name` says who that agent is.
pub fn admit_agent(cluster: &Cluster, name: &str, version: Version) -> ApiResult<()> {
    let ours = cluster.catalog.cluster_version();
    ours.admit(version).map_err(|why| {
        ApiError::conflict(format!(
            "{name} speaks protocol {version}, and the cluster has version {ours}. {why}"
        ))
    })
}
