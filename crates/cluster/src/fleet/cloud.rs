//! What the bridge has reported of OpenStack's Nova, and what that says about a host.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use tidewater_api::libvirt::TaskId;
use tidewater_api::nova::{NovaHost, NovaReport, NovaServer};
use tidewater_ownership::HostName;

use super::Fleet;
use super::host_status::{Seconds, UP_SECONDS};
use crate::view::Cluster;

/// A report is believed for this long. The bridge sends none while it waits for Nova, whose API may take many
/// seconds in a large cloud. The value is a judgement.
const BRIDGE_UP_SECONDS: Seconds = 60.0;

/// The sum of the bridge's reports to this leader.
#[derive(Clone, Debug, Default)]
pub struct Cloud {
    pub hosts: HashMap<String, NovaHost>,
    /// For each closed host, the latest heartbeat of its nova-compute that this leader has seen arrive.
    pub heartbeats: HashMap<String, Heartbeat>,
    pub ended: BTreeMap<TaskId, Option<String>>,
    /// When the latest complete report arrived.
    received: Option<Seconds>,
    /// The survey in that report began no earlier than this.
    surveyed: Option<Seconds>,
    /// For each host, when somebody began to ask whether it is safe, and when that was last asked.
    pub questions: HashMap<HostName, (Seconds, Seconds)>,
    /// The reports of cinder-volume, once there has been one.
    pub(super) volumes: Option<super::volumes::Reports>,
}

/// What is known of the moment of a nova-compute's heartbeat.
#[derive(Clone, Copy, Debug)]
pub struct Heartbeat {
    /// The boot that the host's agent was in.
    pub boot: u64,
    /// A survey that began then did not show it yet.
    pub after: Option<Seconds>,
}

impl Fleet {
    /// Has the bridge ask Nova anew for the sake of `host`, and returns when that question arose. A large cloud's survey
    /// outlasts a request, so a question that is repeated keeps its time until it has had its answer.
    pub fn ask_nova(&mut self, host: &HostName) -> Seconds {
        let now = self.now();
        let Cloud {
            questions, hosts, ..
        } = &mut *self.cloud;
        questions.retain(|_, (_, repeated)| now - *repeated < UP_SECONDS);
        if !hosts.contains_key(host.as_str()) {
            return now;
        }
        let (began, repeated) = questions.entry(host.clone()).or_insert((now, now));
        *repeated = now;
        *began
    }

    /// Ends the question of [`Self::ask_nova`], so that the next one needs another survey.
    pub fn close_nova_question(&mut self, host: &HostName) {
        self.cloud.questions.remove(host);
    }

    pub fn absorb_nova_report(&mut self, report: NovaReport) {
        for (name, after) in report.hosts {
            let before = self.cloud.hosts.remove(&name).and_then(|it| it.heartbeat);
            let boot = name.parse().ok().and_then(|host| self.boot_of(&host));
            match (
                before,
                after.as_ref().and_then(|it| it.heartbeat.as_ref()),
                boot,
            ) {
                (Some(old), Some(new), _) if old == *new => None,
                (Some(_), Some(_), Some(boot)) => {
                    let after = self.cloud.surveyed;
                    self.cloud
                        .heartbeats
                        .insert(name.clone(), Heartbeat { boot, after })
                }
                _ => self.cloud.heartbeats.remove(&name),
            };
            self.cloud.hosts.extend(after.map(|host| (name, host)));
        }
        if report.hosts_in_all == Some(self.cloud.hosts.len()) {
            (self.cloud.ended, self.cloud.received) = (report.ended, Some(self.now()));
            self.cloud.surveyed = match report.surveyed_after {
                Some(stamp) => (stamp.clock == self.stamp().clock)
                    .then(|| Duration::from_micros(stamp.micros).as_secs_f64()),
                None => self.cloud.received,
            };
        }
    }

    pub fn boot_of(&self, host: &HostName) -> Option<u64> {
        Some(self.hosts.get(host)?.agent.as_ref().map_or(0, |it| it.boot))
    }
}

impl<'a> Cluster<'a> {
    /// Whether the bridge has reported recently.
    pub fn hears_nova(&self) -> bool {
        (self.fleet.cloud.received).is_some_and(|at| self.now - at < BRIDGE_UP_SECONDS)
    }

    /// Whether `host` is not Nova's, or Nova was asked about it at `moment` or later.
    pub fn has_asked_nova_since(&self, host: &HostName, moment: Seconds) -> bool {
        self.nova_host(host).is_none() || self.fleet.cloud.surveyed >= Some(moment)
    }

    /// Whether the bridge has had time to report to this leader, and has not done so recently.
    pub fn is_bridge_down(&self) -> bool {
        self.seconds_in_generation() >= BRIDGE_UP_SECONDS && !self.hears_nova()
    }

    /// The compute host as the bridge has last reported it, however long ago.
    pub fn nova_host(&self, host: &HostName) -> Option<&'a NovaHost> {
        self.fleet.cloud.hosts.get(host.as_str())
    }

    /// The server `vm`, if the bridge reports it on `host`.
    pub fn nova_server(&self, host: &HostName, vm: &str) -> Option<&'a NovaServer> {
        (self.nova_host(host)?.servers.get(vm)).filter(|_| self.hears_nova())
    }

    /// Whether `host` may be a compute host, and nothing recent is known of it.
    pub fn misses_nova(&self, host: &HostName) -> bool {
        let was_listed = (self.catalog.hosts.get(host)).is_some_and(|it| it.has_nova);
        let may_be_listed = self.fleet.cloud.received.is_none()
            && (was_listed || self.catalog.machines.has_novas());
        !self.hears_nova() && (may_be_listed || self.nova_host(host).is_some())
    }
}
