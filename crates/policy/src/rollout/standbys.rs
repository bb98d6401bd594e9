//! Excuses the standbys that stay on a host through its reboot.
//!
//! An owner that loses its sync standby makes guests wait until it has noticed that. So it is told ahead, and claims
//! the epoch that releases them while the standby still answers. An excused standby also raises no alert.

use std::cell::LazyCell;
use std::collections::BTreeSet;

use jiff::Timestamp;
use tidewater_cluster::store::RegistryUpdate;
use tidewater_cluster::store::rollouts::{Stage, Stored, Turn};
use tidewater_cluster::{ApiResult, Cluster, clock};
use tidewater_ownership::{Change, DiskRecord, HostName};

use super::machine::Draft;
use crate::disks;
use crate::facts::standbys;
use crate::standbys::mending;

/// The updates that leave exactly those standbys excused which should be.
pub fn excuses(cluster: &Cluster) -> Vec<RegistryUpdate> {
    let catalog = cluster.catalog;
    let keeping = catalog
        .rollouts
        .active()
        .filter(|it| it.entry.options.keep_standbys);
    let kept = keeping
        .flat_map(|it| it.hosts_in(Stage::PLACED))
        .flat_map(|host| {
            let is_here = move |record: &DiskRecord| {
                record
                    .standby
                    .as_ref()
                    .is_some_and(|it| it.location.host == *host && !it.is_excused)
            };
            catalog.on_host(host).filter(move |record| is_here(record))
        });
    let held_back = BTreeSet::from_iter(
        catalog
            .rollouts
            .active()
            .flat_map(|it| held_back(cluster, it)),
    );
    let changed = kept
        .chain(catalog.records(&catalog.index.excused))
        .filter_map(|record| {
            let is_due = is_due(cluster, record, &held_back);
            let change = [Change::ExcuseStandby(is_due)];
            (is_due != record.has_excused_standby())
                .then(|| disks::revise(cluster, record, &change).ok())?
        });
    changed.collect()
}

/// Makes `update`, which hands out `hosts`, depend on the owners of the standbys that stay there. An excuse may be
/// hours old by then.
pub fn expect_sound_owners(
    cluster: &Cluster,
    mut update: RegistryUpdate,
    hosts: &[HostName],
) -> ApiResult<RegistryUpdate> {
    for host in hosts {
        for record in cluster.catalog.on_host(host) {
            for standby in record.standby_locations().filter(|at| at.host == *host) {
                update = disks::rely_on(cluster, update, record, &record.owner, standby)?;
            }
        }
    }
    Ok(update)
}

/// Whether the standbys on the host of `turn` are to be excused.
pub(super) fn are_due(rollout: Stored, turn: &Turn) -> bool {
    let is_open = || Draft::new(rollout, Timestamp::now()).closure().is_none();
    rollout.entry.options.keep_standbys
        && turn.stage.has_place()
        && (turn.stage != Stage::Clearing || is_open())
}

/// The hosts that keep their standbys and have places, but wait for an earlier wave, which may soak for hours.
pub(super) fn held_back<'a>(cluster: &Cluster<'a>, rollout: Stored<'a>) -> Vec<&'a HostName> {
    let draft = LazyCell::new(|| super::facts::draft(cluster, rollout));
    let clearing =
        (rollout.hosts_in(&[Stage::Clearing])).filter(|_| rollout.entry.options.keep_standbys);
    clearing
        .filter(|host| draft.earlier_wave(host).is_some())
        .collect()
}

/// An excuse begins when the host is about to be handed out. It ends when the standby has caught up, or has had as
/// long for that as a host has to come back. A VM's standbys on several hosts get no common point by waiting, and an
/// excuse keeps them from being brought together, so theirs ends as soon as the host is back.
fn is_due(cluster: &Cluster, record: &DiskRecord, held_back: &BTreeSet<&HostName>) -> bool {
    let Some(standby) = &record.standby else {
        return false;
    };
    let excuses = |rollout: Stored| {
        let (turn, options) = (rollout.turn(&standby.location.host), &rollout.entry.options);
        match turn.stage {
            Stage::Clearing if held_back.contains(&standby.location.host) => false,
            stage if options.keep_standbys && (stage == Stage::Done || turn.back_at.is_some()) => {
                let is_recent = |at| clock::age(at).as_secs_f64() < options.host_timeout_seconds;
                standby.is_excused
                    && turn.back_at.or(turn.times.ended_at).is_some_and(is_recent)
                    && !cluster.is_known_down(&standby.location.host)
                    && !standbys::is_caught_up(cluster, record, &standby.location)
                    && !mending::is_scattered(cluster, record)
            }
            // A host that was once ready keeps its place. Its disks must not lack protection while it is held up.
            Stage::Clearing if are_due(rollout, turn) => {
                let facts = super::facts::facts(cluster, rollout, &standby.location.host);
                facts.is_empty || (standby.is_excused && !facts.has_listened)
            }
            _ => are_due(rollout, turn),
        }
    };
    cluster.catalog.rollouts.all().any(excuses)
}
