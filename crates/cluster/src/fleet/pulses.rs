//! Takes in the pulses of calm hosts.
//!
//! Invariant: a pulse leaves the fleet as the report that it stands for would. It only skips the work whose outcome the
//! last report has settled.
//!
//! Suppose that a host's report has been applied, and an operator then removes the host. Its next pulse was never
//! checked against that. So it is turned down, and the host sends a full report, which is checked like any other.

use tidewater_api::pulse::Pulse;
use tidewater_ownership::HostName;

use super::Fleet;
use crate::store::Catalog;

impl Fleet {
    /// Whether `pulse` follows the last heartbeat of `host`, and the registry says of that host what it said then.
    pub fn takes_pulse(&self, catalog: &Catalog, host: &HostName, pulse: &Pulse) -> bool {
        let follows = |status: &super::HostStatus| {
            status.incarnation == pulse.incarnation
                && status.number.checked_add(1) == Some(pulse.number)
                && Pulse::digest_of(status.agent.as_ref()) == pulse.agent
                && status.received >= self.generation_since
                && (catalog.hosts.get(host)).is_some_and(|it| Some(it.version) == status.entry)
        };
        self.hosts.get(host).is_some_and(follows) && !catalog.waivers.contains_key(host)
    }

    /// Applies a pulse that [`Fleet::takes_pulse`].
    pub fn apply_pulse(&mut self, catalog: &Catalog, host: &HostName, mut pulse: Pulse) {
        let now = self.note_heartbeat();
        let measured = self.date(pulse.echo, now);
        let Some(previous) = self.hosts.get(host) else {
            return;
        };
        if measured.is_some() && previous.measured.is_none() {
            self.first_dated = (self.first_dated.0 + 1, now);
        }
        self.attention.compare_pulse(host, previous, &pulse, now);
        self.roll_calls.latest_seen = self.roll_calls.latest_seen.max(pulse.seen);
        if self.unreported_guests.contains_key(host) || !previous.forwarders.is_empty() {
            let (guests, forwarders) = (previous.guests.clone(), previous.forwarders.clone());
            self.index_guests(host, &guests);
            self.index_forwarders(&forwarders);
        }
        let mut health = std::mem::take(&mut pulse.health);
        self.mark_late_paths(catalog, host, &mut health, &pulse.standbys, &[]);
        self.health.observe(catalog, host, health, false, now);
        let lag_bounds = std::mem::take(&mut pulse.lag_bounds);
        let figures = std::mem::take(&mut pulse.figures);
        let change = |it: &mut super::HostStatus| it.take_in(pulse, &figures, now, measured);
        if let Some(status) = self.hosts.change(host, change) {
            self.apply_measurements(catalog, host, &status, &figures, lag_bounds);
        }
    }
}
