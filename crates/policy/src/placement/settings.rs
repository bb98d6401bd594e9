//! Changes hosts' labels and VMs' rules. Nothing moves because of such a change.

use tidewater_api::{LABELS_MAX, Label, Labels, SetRules};
use tidewater_cluster::store::{GroupEntry, HostEntry, RegistryUpdate, RulesEntry, forget_rules};
use tidewater_cluster::{ApiError, ApiResult, Cluster};
use tidewater_ownership::HostName;

use crate::checks::expect_vm;

/// Each placement of a member looks at all the others. The limit is a judgement.
const MEMBERS_MAX: usize = 256;

/// The update that makes these `changes` to the labels of `host`, and the host's new entry.
pub fn set_labels(
    cluster: &Cluster,
    host: &HostName,
    changes: &Labels,
) -> ApiResult<(RegistryUpdate, HostEntry)> {
    let entry = cluster.host_entry(host)?;
    let labelled = HostEntry {
        labels: changed(&entry.labels, changes)?,
        ..entry.value.clone()
    };
    let update = cluster.new_update().replace(host, Some(entry), &labelled);
    let note = format!("{host} has the labels {:?}", labelled.labels);
    Ok((update.note(note), labelled))
}

/// The update that changes the rules of `vm`.
pub fn set_rules(cluster: &Cluster, vm: &str, request: &SetRules) -> ApiResult<RegistryUpdate> {
    request.check_group().map_err(ApiError::invalid)?;
    expect_vm(cluster, vm)?;
    let rules = &cluster.catalog.rules;
    let old = (rules.of_vm(vm).map(|it| it.value.clone())).unwrap_or_default();
    let new = RulesEntry {
        require: changed(&old.require, &request.require)?,
        apart: (request.apart.clone().or(old.apart)).filter(|group| !group.is_empty()),
    };
    // A later write to a key replaces its deletion.
    let mut update = forget_rules(cluster.catalog, cluster.new_update(), vm);
    if let Some(group) = new.apart.as_deref() {
        if rules.members(group).filter(|it| *it != vm).count() >= MEMBERS_MAX {
            return Err(ApiError::conflict(format!(
                "the group {group} has {MEMBERS_MAX} members already, which is the limit"
            )));
        }
        let known = rules.groups.get(group);
        let scope = (request.scope.or(known.map(|it| it.scope))).unwrap_or_default();
        update = update.replace(group, known, &GroupEntry { scope });
    }
    if new != RulesEntry::default() {
        update = update.put(vm, &new);
    }
    Ok(update.note(format!("{vm} has the rules {new:?}")))
}

fn changed(labels: &Labels, changes: &Labels) -> ApiResult<Labels> {
    let mut labels = labels.clone();
    for (key, value) in changes {
        Label::check(key, value).map_err(ApiError::invalid)?;
        labels.insert(key.clone(), value.clone());
    }
    labels.retain(|_, value| !value.is_empty());
    match labels.len() <= LABELS_MAX {
        true => Ok(labels),
        false => Err(ApiError::invalid(format!(
            "there may be at most {LABELS_MAX} labels"
        ))),
    }
}
