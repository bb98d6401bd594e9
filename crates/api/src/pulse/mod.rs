//! The heartbeat of a calm host, which has only the numbers that change by themselves.
//!
//! Invariant: a [`Pulse`] stands for exactly one [`Report`], which is the host's last with the pulse's fields in place
//! of its own. An agent sends one only after it has compared all the rest. So a field that is added to reports is
//! never lost: when it changes, the host reports in the ordinary way.
//!
//! Suppose that a host has 20 disks whose guests write. Each second it sends their positions and rates, and the lags of
//! their standbys. The leader stores those, and has nothing to decide. When a guest disconnects, the list of guests
//! differs, so the next heartbeat is a report. `journal/pulses.md` has the measurements.

mod packing;

use std::collections::BTreeMap;
use std::mem::take;

use serde::{Deserialize, Serialize};
use tidewater_ownership::{CopyId, HostName};
use tidewater_version::Version;

pub use self::packing::PackedActivity;
use crate::agent::{AgentId, LagBound, MonotonicTimestamp, RegistryMark, Report, StandbyReport};
use crate::health::Health;
use crate::reporting::Figures;

/// What an agent sends at least once a second.
#[derive(Clone, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Heartbeat {
    /// Only numbers have changed since the heartbeat just before this one.
    Pulse(Box<Pulse>),
    /// Something else has.
    #[serde(untagged)]
    Report(Box<Report>),
}

/// A report of an agent that knows its cluster to have finished an upgrade. An older controller cannot decode it, and so
/// cannot lead that agent with a registry from before the upgrade.
#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Upgraded<R> {
    /// The version that the cluster has reached, and the report.
    Since(Version, R),
}

/// The fields of a [`Report`] that change while nothing happens.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "they are described there")]
pub struct Pulse {
    /// The [`Pulse::digest_of`] the report's agent. A clone can have its original's incarnation and numbers.
    pub agent: u64,
    pub incarnation: u64,
    pub number: u64,
    pub echo: Option<(MonotonicTimestamp, u64)>,
    pub seen: RegistryMark,
    pub free_bytes: u64,
    /// The free space of each of [`Report::drives`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub drives_free_bytes: Vec<u64>,
    #[serde(default, skip_serializing_if = "Health::is_empty")]
    pub health: Health,
    pub forwarded_bytes_per_second: u64,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub forwarding_demand: BTreeMap<HostName, u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub activity: Option<PackedActivity>,
    #[serde(default, skip_serializing_if = "Vec::is_empty", with = "packing")]
    pub figures: Vec<Figures>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub standbys: Vec<StandbyReport>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub lag_bounds: BTreeMap<CopyId, LagBound>,
}

impl Pulse {
    /// Decodes a heartbeat, if it is a pulse. A report is turned down at its first field.
    pub fn parse(json: &[u8]) -> Option<Box<Self>> {
        #[derive(Deserialize)]
        #[serde(rename_all = "snake_case")]
        enum Tagged {
            Pulse(Box<Pulse>),
        }
        let Tagged::Pulse(pulse) = serde_json::from_slice(json).ok()?;
        Some(pulse)
    }

    /// Sums up what the registry tells agents apart by.
    pub fn digest_of(agent: Option<&AgentId>) -> u64 {
        let parts = agent.map(|it| [Some(it.directory), Some(it.boot), it.machine, it.lock]);
        let parts = parts
            .unwrap_or_default()
            .map(|it| it.unwrap_or(0).to_le_bytes());
        let hash = blake3::hash(parts.as_flattened());
        (hash.as_bytes().first_chunk()).map_or(0, |it| u64::from_le_bytes(*it))
    }

    /// Takes these fields out of `report`, and leaves their defaults.
    pub(crate) fn take_from(report: &mut Report) -> Self {
        Self {
            agent: Self::digest_of(report.agent.as_ref()),
            incarnation: report.incarnation,
            number: take(&mut report.number),
            echo: take(&mut report.echo),
            seen: take(&mut report.seen),
            free_bytes: take(&mut report.free_bytes),
            drives_free_bytes: (report.drives.iter_mut())
                .map(|it| take(&mut it.free_bytes))
                .collect(),
            health: take(&mut report.health),
            forwarded_bytes_per_second: take(&mut report.forwarded_bytes_per_second),
            forwarding_demand: take(&mut report.forwarding_demand),
            activity: report.activity.take().map(PackedActivity::new),
            figures: take(&mut report.figures),
            standbys: take(&mut report.standbys),
            lag_bounds: take(&mut report.lag_bounds),
        }
    }
}
