//! Gives hosts that fall silent together one alert, in place of one for each host and each of their standbys.
//!
//! Invariant: an alert is left out only in the same step that raises its group's, so no silence and no lag goes without
//! either. A standby that its owner knows to lack old writes is never left out, and nor is an alert that is firing already.
//!
//! Suppose that a rack of 40 hosts loses its switch. Their reports are overdue after 2.5 s, and they become a group. After
//! 5 s each would raise `host_down`, and the standbys of their disks `standby_lag`. One `hosts_silent` fires instead. When
//! the switch is back and two hosts are not, the group ends, and those two get their own alerts.

use std::collections::{BTreeMap, BTreeSet};

use jiff::Timestamp;
use tidewater_api::{Alert, AlertKind};
use tidewater_cluster::Cluster;
use tidewater_cluster::fleet::{
    AlertKey, FRESH_SECONDS, HEARING_SECONDS, OVERDUE_SECONDS, SilentGroup, SilentGroups,
};
use tidewater_ownership::HostName;

use super::{check_hosts, check_standbys};
use crate::firing::Firing;

/// Fewer hosts than this each have their own alerts, which say more. This and the next two are judgements.
const HOSTS_MIN: usize = 5;
/// This many hosts that fall silent at once have one cause, wherever they are.
const SCATTERED_HOSTS_MIN: usize = 64;
/// More racks than this that fall silent at once share the fleet's alert.
const RACKS_MAX: usize = 3;

/// The groups of one check of the alerts, and what each has stood in for.
#[derive(Debug, Default)]
pub struct Silences {
    groups: SilentGroups,
    /// For each group that has stood in for any alert, how many of those were of a standby's lag.
    unknown_lags: BTreeMap<Option<String>, usize>,
}

impl Silences {
    /// Goes on with the groups whose alerts are firing, and sorts the hosts that have fallen silent since.
    pub fn find(cluster: &Cluster) -> Self {
        let now = cluster.now;
        let has_own_alert = |host: &HostName| {
            (cluster.fleet.alerts).contains_key(&(AlertKind::HostDown, None, Some(host.clone())))
        };
        let overdue = cluster.fleet.attention.unheard_since(now - OVERDUE_SECONDS);
        let mut silent = BTreeSet::from_iter(
            overdue.filter(|it| !has_own_alert(it) && !cluster.is_off_on_purpose(it)),
        );
        // An owner that has rebooted needs a moment to reach its standbys.
        let has_just_returned = |host: &HostName| {
            (cluster.host_status(host)).is_some_and(|it| now - it.up_since < FRESH_SECONDS)
        };
        let mut groups = SilentGroups::clone(&cluster.fleet.silent_groups);
        groups.retain(|_, group| {
            let before = group.hosts.len();
            (group.hosts).retain(|it| silent.contains(it) || has_just_returned(it));
            if group.hosts.len() < before {
                group.changed_at = now;
            }
            group.hosts.len() >= HOSTS_MIN || is_changing(cluster, group)
        });
        silent.retain(|host| !groups.values().any(|it| it.hosts.contains(*host)));
        for (rack, hosts) in sort(cluster, &groups, silent) {
            let group = groups.entry(rack).or_default();
            group.hosts.extend(hosts.into_iter().cloned());
            if group.hosts.len() >= HOSTS_MIN {
                group.changed_at = now;
            }
        }
        Self {
            groups,
            unknown_lags: BTreeMap::new(),
        }
    }

    fn group_of(&self, cluster: &Cluster, host: &HostName) -> Option<Option<String>> {
        (!self.groups.is_empty()).then_some(())?;
        let racks = [None, cluster.catalog.rack_of(host).map(str::to_owned)];
        let has_host = |rack: &_| (self.groups.get(rack)).is_some_and(|it| it.hosts.contains(host));
        racks.into_iter().find(has_host)
    }

    pub(super) fn includes(&self, cluster: &Cluster, host: &HostName) -> bool {
        self.group_of(cluster, host).is_some()
    }

    /// Whether the alert of a group stands in for one of this `kind`, which is due to the silence of one of `hosts`.
    pub(super) fn stand_in(
        &mut self,
        cluster: &Cluster,
        kind: AlertKind,
        hosts: &[&HostName],
    ) -> bool {
        let group = hosts.iter().find_map(|host| self.group_of(cluster, host));
        let count = group.map(|rack| self.unknown_lags.entry(rack).or_default());
        count
            .map(|count| *count += usize::from(kind == AlertKind::StandbyLag))
            .is_some()
    }
}

fn is_changing(cluster: &Cluster, group: &SilentGroup) -> bool {
    cluster.now - group.changed_at < HEARING_SECONDS
}

/// Says which groups the newly `silent` hosts join. Those that it leaves out are silent by themselves.
fn sort<'a>(
    cluster: &Cluster,
    groups: &SilentGroups,
    silent: BTreeSet<&'a HostName>,
) -> BTreeMap<Option<String>, Vec<&'a HostName>> {
    let is_most_of = |count: usize, all: usize| count >= HOSTS_MIN && 2 * count > all;
    let mut racks = BTreeMap::<_, Vec<_>>::new();
    for host in &silent {
        let rack = cluster.catalog.rack_of(host).map(str::to_owned);
        racks.entry(rack).or_default().push(*host);
    }
    let is_most_of_fleet = racks.len() > 1 && is_most_of(silent.len(), cluster.catalog.hosts.len());
    racks.retain(|rack, hosts| {
        let all = (cluster.catalog.index.hosts).in_rack(rack.as_deref().unwrap_or_default());
        groups.contains_key(rack) || is_most_of(hosts.len(), all.count())
    });
    let scattered = silent.len() - racks.values().map(Vec::len).sum::<usize>();
    let is_fleet = is_most_of_fleet
        || racks.len() > RACKS_MAX
        || scattered >= SCATTERED_HOSTS_MIN
        || groups.get(&None).is_some_and(|it| is_changing(cluster, it))
        || cluster.fleet.is_still_gathering(cluster.now);
    match is_fleet && !silent.is_empty() {
        true => [(None, Vec::from_iter(silent))].into(),
        false => racks,
    }
}

/// Raises the alert of each group that has stood in for any, and returns those groups. A rack's names its first host.
pub fn raise(cluster: &Cluster, firing: &mut Firing) -> SilentGroups {
    let Silences {
        mut groups,
        unknown_lags,
    } = std::mem::take(&mut firing.silences);
    groups.retain(|rack, _| unknown_lags.contains_key(rack));
    for (rack, group) in &groups {
        let all = &cluster.catalog.index.hosts;
        let (place, suspects, first) = match rack {
            Some(rack) => (
                format!("{} hosts in rack {rack}", all.in_rack(rack).count()),
                "that rack's power and network",
                all.in_rack(rack).next(),
            ),
            None => (
                format!("{} hosts", all.all().len()),
                "the controllers and their network",
                None,
            ),
        };
        let message = format!(
            "{} of the {place} have stopped reporting, so the lag of {} standbys is unknown. Check {suspects}. \
             `tidewater alerts --all` lists those hosts and standbys",
            group.hosts.len(),
            unknown_lags[rack],
        );
        firing.about_host(AlertKind::HostsSilent, first, message);
    }
    groups
}

/// The alerts that are firing, with those for which a group's stands in. Each of those has its group's time.
pub fn unfolded(cluster: &Cluster) -> Vec<Alert> {
    let mut all = BTreeMap::clone(&cluster.fleet.alerts);
    for (rack, group) in &cluster.fleet.silent_groups {
        let first = (rack.as_ref()).and_then(|it| cluster.catalog.index.hosts.in_rack(it).next());
        let own = all.get(&(AlertKind::HostsSilent, None, first.cloned()));
        let since = own.map_or_else(Timestamp::now, |it| it.since);
        let records = (group.hosts.iter()).flat_map(|host| cluster.catalog.on_host(host));
        let disks = BTreeSet::from_iter(records.map(|it| it.id));
        let mut firing = Firing::default();
        check_hosts(cluster, &Vec::from_iter(group.hosts.clone()), &mut firing);
        check_standbys(cluster, &Vec::from_iter(disks), &mut firing);
        for (key, message) in firing.messages {
            let (kind, disk, host): AlertKey = key.clone();
            all.entry(key).or_insert(Alert {
                kind,
                disk,
                host,
                since,
                message,
                command: None,
                is_planned: false,
            });
        }
    }
    all.into_values().collect()
}
