//! The VMs that wait for an operator's command to migrate them, in a rollout with `--migrate`.
//!
//! Such a rollout's moves are held, as those of `evacuate --exec` are. A VM is due once each of its disks that must move is ready.

use tidewater_api::{Move, MoveState};
use tidewater_cluster::Cluster;
use tidewater_cluster::store::rollouts::Stored;
use tidewater_cluster::store::{Intent, Put};

use super::puts;
use crate::facts::moves::move_state;
use crate::moves::show_move;

/// The moves of every VM that is due.
pub fn due_migrations(cluster: &Cluster, rollout: Stored) -> Vec<Move> {
    let due = (puts::of(cluster, rollout).into_values())
        .filter(|(intent, put)| is_due(cluster, intent, put));
    let records = due.flat_map(|(_, put)| put.group.records(cluster.catalog));
    let entries = records.filter_map(|it| cluster.catalog.moves.get(&it.foreground_move()?.id));
    entries.map(|entry| show_move(cluster, entry)).collect()
}

/// Whether nothing but the operator's command keeps the group of `put` from moving.
pub(super) fn is_due(cluster: &Cluster, intent: &Intent, put: &Put) -> bool {
    let records = || put.group.records(cluster.catalog);
    intent.hold
        && records().any(|record| record.foreground_move().is_some())
        && records().all(|record| match record.foreground_move() {
            Some(job) => {
                job.held
                    && job.evacuation.as_ref() == Some(&intent.id)
                    && move_state(cluster, record, job) == MoveState::Ready
            }
            None => {
                let own = put.disks.get(&record.id).and_then(|it| it.owner.as_ref());
                let to = own.or(put.owner.as_ref());
                to.is_none_or(|to| *to == record.owner.host) || !cluster.may_have_copy(record)
            }
        })
}
