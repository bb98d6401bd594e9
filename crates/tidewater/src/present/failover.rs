//! The result of the failover of a host or of a rack.

use serde::Serialize;
use tidewater_api::{Failover, Loss, RefusedDisk, RestartedVm};
use tidewater_ownership::DiskName;

use super::layout::{joined, moment, or_dash};
use crate::output::ForPeople;

/// The failovers of several hosts. Each list joins those of the same name.
#[derive(Debug, Serialize)]
pub(crate) struct RackFailover {
    pub promoted: Vec<DiskName>,
    pub losses: Vec<Loss>,
    pub refused: Vec<RefusedDisk>,
    pub fenced: Vec<DiskName>,
    pub vms: Vec<RestartedVm>,
    pub hosts: Vec<Failover>,
}

impl RackFailover {
    pub(crate) fn of(hosts: Vec<Failover>) -> Self {
        Self {
            promoted: join(&hosts, |it| &it.promoted),
            losses: join(&hosts, |it| &it.losses),
            refused: join(&hosts, |it| &it.refused),
            fenced: join(&hosts, |it| &it.fenced),
            vms: join(&hosts, |it| &it.vms),
            hosts,
        }
    }
}

/// Several hosts may list one disk, as when they take it along from a host outside the rack.
fn join<T: Clone + PartialEq>(hosts: &[Failover], list: fn(&Failover) -> &[T]) -> Vec<T> {
    let mut joined = Vec::new();
    for item in hosts.iter().flat_map(list) {
        if !joined.contains(item) {
            joined.push(item.clone());
        }
    }
    joined
}

impl ForPeople for RackFailover {
    fn for_people(&self) -> String {
        let part =
            |it: &Failover| format!("{}\n  {}", it.host, it.for_people().replace('\n', "\n  "));
        Vec::from_iter(self.hosts.iter().map(part)).join("\n")
    }
}

impl ForPeople for Failover {
    fn for_people(&self) -> String {
        let host = &self.host;
        let mut lines = Vec::new();
        let [promoted, lost, fenced, refused] = match self.dry_run {
            true => ["Would promote", "would lose", "Would fence", "Would refuse"],
            false => ["Promoted", "has lost", "Fenced", "Refused"],
        };
        if !self.promoted.is_empty() {
            lines.push(format!("{promoted}: {}.", joined(&self.promoted)));
        }
        for Loss {
            disk,
            loss_seconds,
            point_taken_at,
        } in &self.losses
        {
            let point = point_taken_at.map(|at| format!(", which are those after {}", moment(at)));
            lines.push(format!(
                "{disk} {lost} the writes of up to {loss_seconds} s{}.",
                point.unwrap_or_default()
            ));
        }
        if !self.fenced.is_empty() {
            lines.push(format!("{fenced} on {host}: {}.", joined(&self.fenced)));
        }
        for restarted in &self.vms {
            let (vm, host) = (&restarted.vm, or_dash(restarted.host.as_ref()));
            lines.push(match &restarted.error {
                Some(error) => format!("{vm} has not started: {error}."),
                None if restarted.is_done => format!("{vm} is now on {host}."),
                None => format!("{vm} is being started on {host}."),
            });
        }
        for RefusedDisk { disk, reason } in &self.refused {
            lines.push(format!("{refused} {disk}: {reason}."));
        }
        if lines.is_empty() {
            lines.push(format!("{host} owns no disk, and has no guest."));
        }
        lines.join("\n")
    }
}
