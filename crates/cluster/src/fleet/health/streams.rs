//! Adds to a host's measurements what its streams have found.
//!
//! An owner stops waiting for a sync standby that is far later than its own drive, whatever the cause. That covers
//! what no counter shows, such as a delay on the path, or a host that is short of processors.

use tidewater_api::agent::{MoveReport, StandbyReport};
use tidewater_api::health::{Health, PathHealth, Spread};
use tidewater_ownership::HostName;

use super::Network;
use crate::fleet::Fleet;
use crate::store::Catalog;

impl Fleet {
    /// Marks the paths in the `health` of `host` whose far ends are late.
    pub(crate) fn mark_late_paths(
        &self,
        catalog: &Catalog,
        host: &HostName,
        health: &mut Health,
        standbys: &[StandbyReport],
        moves: &[MoveReport],
    ) {
        let standbys = standbys.iter().filter(|it| it.is_limping);
        let moves = moves.iter().filter(|it| it.cannot_converge);
        let late = (standbys.map(|it| (it.disk, it.copy))).chain(moves.map(|it| (it.disk, it.to)));
        let peers = late.filter_map(|(disk, copy)| {
            let record = (catalog.disks.get(&disk)).filter(|it| it.owner.host == *host)?;
            Some(&record.replica_locations().find(|at| at.copy == copy)?.host)
        });
        for peer in peers.filter(|peer| self.may_blame(host, peer)) {
            match health.paths.iter_mut().find(|it| it.peer == *peer) {
                Some(path) => path.is_late = true,
                None => health.paths.push(PathHealth {
                    peer: peer.clone(),
                    lost_per_mille: Spread::default(),
                    held_percent: Spread::default(),
                    bytes_per_second: 0,
                    is_late: true,
                }),
            }
        }
    }

    /// Whether nothing else is known to make `peer` seem late to `host`.
    fn may_blame(&self, host: &HostName, peer: &HostName) -> bool {
        let now = self.now();
        let activity = self
            .hosts
            .get(host)
            .and_then(|it| it.activities.newest(now));
        activity.is_none_or(|it| it.lacks_processors != Some(true))
            && self.hosts.get(peer).is_some_and(|it| it.is_fresh(now))
            && !self.health.has_doubtful_drive(peer)
    }
}

/// A host that was given no `--uplink` is taken to have at least a gigabit.
const LINK_MIN: u64 = 125_000_000;

impl Network for Catalog {
    fn hosts(&self) -> usize {
        self.hosts.len()
    }

    fn rack(&self, host: &HostName) -> Option<&str> {
        self.rack_of(host)
    }

    fn link(&self, from: &HostName, to: &HostName) -> u64 {
        let uplink = |host| self.hosts.get(host)?.registration.uplink_bytes_per_second;
        let leaves = (self.rack_of(from)).filter(|rack| self.rack_of(to) != Some(rack));
        let cap = leaves.and_then(|rack| Some(self.racks.get(rack)?.uplink_bytes_per_second));
        let [out, into] = [from, to].map(|host| uplink(host).unwrap_or(LINK_MIN));
        out.min(into).min(cap.unwrap_or(u64::MAX))
    }
}
