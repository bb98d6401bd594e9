//! Orders the return of an evacuation.

use tidewater_api::EvacuationState;

use crate::changes::new_evacuation_id;
use crate::cluster::Cluster;
use crate::failure::{ApiError, ApiResult};
use crate::intents;
use crate::store::{EvacuationEntry, HostEntry, RegistryUpdate, Versioned};

/// Checks that `evacuation` may be returned. If a return of it is under way or has completed, the
/// result is the id of that return.
pub(crate) fn existing_return(
    cluster: &Cluster,
    evacuation: &EvacuationEntry,
) -> ApiResult<Option<String>> {
    let id = &evacuation.id;
    let refuse = |why: String| Err(ApiError::conflict(format!("evacuation {id} {why}")));
    if let Some(original) = &evacuation.returns {
        return refuse(format!("is itself the return of evacuation {original}"));
    }
    if let Some((vm, _)) = &evacuation.vm {
        return refuse(format!(
            "only moves {vm}. Undo that with `tidewater vm move`"
        ));
    }
    if evacuation.is_preparing {
        return refuse("was never started, so nothing has left its hosts".to_owned());
    }
    if !evacuation.state.is_final() {
        return refuse(format!(
            "has not ended. Wait for it, or end it with `tidewater evacuation cancel {id}`"
        ));
    }
    let earlier = (evacuation.returned_by.as_ref())
        .and_then(|earlier| cluster.catalog.evacuations.get(earlier))
        .filter(|it| {
            !matches!(
                it.state,
                EvacuationState::Cancelled | EvacuationState::Failed
            )
        });
    if let Some(earlier) = earlier {
        return Ok(Some(earlier.id.clone()));
    }
    for host in &evacuation.hosts {
        if let Some(other) = cluster.catalog.emptying(host) {
            let other = &other.id;
            return refuse(format!(
                "cannot be returned while evacuation {other} empties {host}. Cancel that first"
            ));
        }
    }
    Ok(None)
}

/// The updates that uncordon the hosts of `evacuation`. There may be too many for one transaction.
pub(crate) fn uncordons(cluster: &Cluster, evacuation: &EvacuationEntry) -> Vec<RegistryUpdate> {
    let uncordon = |host| {
        let entry = cluster.catalog.hosts.get(host).filter(|it| it.cordoned)?;
        let open = HostEntry {
            cordoned: false,
            ..entry.value.clone()
        };
        let update = cluster.new_update().replace(host, Some(entry), &open);
        Some(update.note(format!("{host} is uncordoned")))
    };
    evacuation.hosts.iter().filter_map(uncordon).collect()
}

/// The id that [`reserve_return`] has stored for a return of `evacuation`, until that return is ordered.
pub(crate) fn reserved_return<'a>(
    cluster: &Cluster,
    evacuation: &'a EvacuationEntry,
) -> Option<&'a String> {
    (evacuation.returned_by.as_ref()).filter(|id| !cluster.catalog.evacuations.contains_key(*id))
}

/// The update that gives the next return of `evacuation` its id, so that simultaneous requests make only one.
/// The return is stored afterwards, because two entries that list every disk may not fit one transaction.
pub(crate) fn reserve_return(
    cluster: &Cluster,
    evacuation: &Versioned<EvacuationEntry>,
) -> Option<RegistryUpdate> {
    reserved_return(cluster, evacuation).is_none().then(|| {
        let returned = EvacuationEntry {
            returned_by: Some(new_evacuation_id()),
            ..evacuation.value.clone()
        };
        (cluster.new_update()).replace(evacuation.id.as_str(), Some(evacuation), &returned)
    })
}

/// The update that stores a new return of `evacuation`, under the `id` that was reserved for it.
pub(crate) fn order_return(
    cluster: &Cluster,
    evacuation: &Versioned<EvacuationEntry>,
    id: &str,
    hold: bool,
) -> RegistryUpdate {
    let entry = EvacuationEntry {
        id: id.to_owned(),
        hosts: Vec::new(),
        state: EvacuationState::Running,
        hold,
        started_at: intents::start_time(cluster),
        ended_at: None,
        error: None,
        homes: intents::homes_to_restore(cluster, evacuation),
        returns: Some(evacuation.id.clone()),
        returned_by: None,
        bytes_seeded: None,
        ..evacuation.value.clone()
    };
    (cluster.new_update())
        .expect(evacuation.id.as_str(), Some(evacuation))
        .replace(id, None, &entry)
        .note(format!("evacuation {} is returned as {id}", evacuation.id))
}
