//! Joins the pure scheduler in [`tidewater_schedule`] to the cluster.
//!
//! `survey` turns the records and the reports into the scheduler's plain data, with `groups` for each VM. `rules` answers its
//! questions about placement, and `words` says what it has found in an operator's terms.

mod groups;
mod rules;
mod survey;
mod words;

use std::collections::BTreeMap;

use tidewater_cluster::fleet::Forecast;
use tidewater_cluster::store::Group;
use tidewater_ownership::HostName;
use tidewater_schedule::{Limits, Stage, Waves};

pub use self::survey::Survey;

/// How far a rollout has got.
#[derive(Clone, Debug)]
pub struct Roll {
    /// Its hosts. Any other is left alone, apart from taking disks.
    pub hosts: BTreeMap<HostName, Stage>,
    pub limits: Limits,
    pub waves: Waves,
    /// Whether further hosts may go out now.
    pub may_start: bool,
    /// Sets of hosts, each with how many of them may be down at once.
    pub quorums: Vec<(Vec<HostName>, usize)>,
    /// How long a host was expected to be down before any was back, if there was anything to go by.
    pub reboot_seconds: Option<f64>,
    /// How long each host that is back was down.
    pub seconds_down: BTreeMap<HostName, f64>,
    /// For how long each host that is out has been held up by something else than its moves, such as a guest.
    pub seconds_held_up: BTreeMap<HostName, f64>,
    /// The groups that it has moved or is moving.
    pub journeys: BTreeMap<Group, Journey>,
}

/// What a rollout has done with one group.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Journey {
    pub home: HostName,
    pub standby_home: Option<HostName>,
    /// How many handoffs have been ordered, with that to `owner_to`.
    pub handoffs: u8,
    /// Where the owners have been ordered to, until they are there.
    pub owner_to: Option<HostName>,
    pub standby_to: Option<HostName>,
}

/// Which of a group's copies move.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Owner,
    Standby,
}

/// A move to order. It replaces any earlier one for the same copies.
#[derive(Clone, Debug)]
pub struct Wish {
    pub group: Group,
    pub role: Role,
    pub to: HostName,
    /// The group's journey with this move.
    pub journey: Journey,
}

/// What a rollout should do now.
#[derive(Clone, Debug, Default)]
pub struct Next {
    /// The draining hosts that wait again, before any goes out.
    pub retreat: Vec<HostName>,
    /// The hosts that go out.
    pub drain: Vec<HostName>,
    /// The new moves, the most urgent first.
    pub moves: Vec<Wish>,
    /// Why hosts cannot advance, or will never have their turns.
    pub blocked: BTreeMap<HostName, String>,
    /// Whether no move is under way, and none must follow once the hosts are back.
    pub is_settled: bool,
    /// There is none if the rollout cannot complete.
    pub forecast: Option<Forecast>,
}
