//! Orders the return of an evacuation.

use tidewater_api::EvacuationState;
use tidewater_cluster::store::{Hold, Intent, Producer, RegistryUpdate, Wish};
use tidewater_cluster::{ApiError, ApiResult, Cluster};

use super::storing::{expect, store};
use crate::changes::new_evacuation_id;
use crate::hosts;

/// Checks that `evacuation` may be returned. If a return of it is under way or has completed, the
/// result is the id of that return.
pub fn existing_return(cluster: &Cluster, evacuation: &Intent) -> ApiResult<Option<String>> {
    let id = &evacuation.id;
    let refuse = |why: String| Err(ApiError::conflict(format!("evacuation {id} {why}")));
    if let Some(original) = evacuation.returns() {
        return refuse(format!("is itself the return of evacuation {original}"));
    }
    if let Some((vm, _)) = evacuation.moved_vm() {
        return refuse(format!(
            "only moves {vm}. Undo that with `tidewater vm move`"
        ));
    }
    if evacuation.avoid().is_some_and(|it| it.drive.is_some()) {
        return refuse("only empties a drive. `tidewater host uncordon HOST --drive DIR` lets that take new copies".to_owned());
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
        .and_then(|earlier| cluster.catalog.intents.get(earlier))
        .filter(|it| {
            !matches!(
                it.state,
                EvacuationState::Cancelled | EvacuationState::Failed
            )
        });
    if let Some(earlier) = earlier {
        return Ok(Some(earlier.id.clone()));
    }
    for host in evacuation.hosts() {
        if let Some(other) = cluster.catalog.emptying(host) {
            let other = &other.value;
            return refuse(format!(
                "cannot be returned while {other} empties {host}. Cancel that first"
            ));
        }
    }
    Ok(None)
}

/// The updates that uncordon the hosts of `evacuation`, unless a patch holds them too. There may be too many for one
/// transaction.
pub fn uncordons(cluster: &Cluster, evacuation: &Intent) -> Vec<RegistryUpdate> {
    let uncordon = |host| {
        let entry = cluster
            .catalog
            .hosts
            .get(host)
            .filter(|it| it.has(Hold::Operator))?;
        let open = hosts::lifted(entry, &[Hold::Operator]);
        let update = cluster.new_update().replace(host, Some(entry), &open);
        Some(update.note(format!("{host} is uncordoned")))
    };
    evacuation.hosts().filter_map(uncordon).collect()
}

/// The id that [`reserve_return`] has stored for a return of `evacuation`, until that return is ordered.
pub fn reserved_return<'a>(cluster: &Cluster, evacuation: &'a Intent) -> Option<&'a String> {
    (evacuation.returned_by.as_ref()).filter(|id| cluster.catalog.intents.get(id).is_none())
}

/// The update that gives the next return of `evacuation` its id, so that simultaneous requests make only one.
/// The return is stored afterwards, because two entries in the form of version 9 may not fit one transaction.
pub fn reserve_return(cluster: &Cluster, evacuation: &Intent) -> Option<RegistryUpdate> {
    reserved_return(cluster, evacuation).is_none().then(|| {
        let returned = Intent {
            returned_by: Some(new_evacuation_id()),
            ..evacuation.clone()
        };
        store(cluster, cluster.new_update(), &returned)
    })
}

/// The update that stores a new return of `evacuation`, under the `id` that was reserved for it.
pub fn order_return(
    cluster: &Cluster,
    evacuation: &Intent,
    id: &str,
    hold: bool,
) -> RegistryUpdate {
    let of = evacuation.id.clone();
    let entry = Intent {
        id: id.to_owned(),
        hold,
        all_at_once: evacuation.all_at_once,
        give_up_seconds: evacuation.give_up_seconds,
        ..super::storing::new_intent(cluster, Wish::Return { of }, Producer::Operator)
    };
    let update = expect(cluster, cluster.new_update(), &evacuation.id);
    store(cluster, update, &entry).note(format!("{evacuation} is returned as {id}"))
}
