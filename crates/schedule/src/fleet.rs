//! The scheduler's input. Sizes are signed, because a host can have less than no room.

/// Hosts, racks and groups, which refer to each other by their indices here.
#[derive(Clone, Debug, Default)]
pub struct Fleet {
    /// Every host, in the rollout or not.
    pub hosts: Vec<Host>,
    /// The bytes per second between each rack and the others. It is infinite if there is no cap.
    pub uplinks: Vec<f64>,
    /// Every group.
    pub groups: Vec<Group>,
}

/// One host.
#[derive(Clone, Debug)]
pub struct Host {
    /// Its rack.
    pub rack: usize,
    /// What its link carries in each direction.
    pub bytes_per_second: f64,
    /// How long it is expected to be down.
    pub reboot_seconds: f64,
    /// What new copies may still take, once the transfers under way have filled theirs.
    pub room_bytes: i64,
    /// What will soon be room too, because the copies that take it have just left.
    pub freeing_bytes: i64,
    /// Whether it answers.
    pub is_up: bool,
    /// Whether it takes new copies, or will when it is back.
    pub is_open: bool,
    /// How far the rollout has got with it.
    pub stage: Stage,
    /// Its place among the hosts that are out, if an earlier round gave it one.
    pub turn: Option<usize>,
}

/// How far a rollout has got with one host.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Stage {
    /// Its turn has yet to come.
    Waiting,
    /// Its disks are leaving.
    Draining,
    /// It may be patched.
    Ready,
    /// It is being patched.
    Down {
        /// For how long it has been down.
        seconds: f64,
    },
    /// It is back, but takes no copy until it has stayed well for a while.
    Soaking {
        /// For how much longer. It is negative if the host is overdue.
        seconds_left: f64,
    },
    /// It is back, and in use.
    Done,
    /// Its patch has failed. It does not count as out, and takes nothing.
    Failed,
    /// The rollout leaves it alone.
    Skipped,
}

/// The disks that move together: those of a VM, or one that has no VM.
#[derive(Clone, Debug, Default)]
pub struct Group {
    /// Where its owner is, and then where its standbys are.
    pub places: Vec<Place>,
    /// What its guest writes.
    pub write_bytes_per_second: f64,
    /// Whether it can't be moved for now.
    pub is_pinned: bool,
    /// Whether it has one standby, which can take over once it has caught up.
    pub can_hand_over: bool,
    /// The hosts that have a stale copy of it.
    pub seeds: Vec<usize>,
    /// When it last left a stale copy behind, by any clock. The oldest give way first.
    pub moved_at: u64,
    /// How many handoffs the rollout has ordered for it.
    pub handoffs: u8,
}

/// The copies that a group has on one host.
#[derive(Clone, Debug, Default)]
pub struct Place {
    /// Where they are.
    pub host: usize,
    /// Where they were before the rollout.
    pub home: usize,
    /// What a copy to a new host must send.
    pub data_bytes: f64,
    /// What they take of a host's room.
    pub space_bytes: i64,
    /// The part of that which does not become room again when they leave.
    pub residue_bytes: i64,
    /// Their move, if one has been ordered.
    pub transfer: Option<Transfer>,
    /// The host on which an earlier round set room aside for them.
    pub berth: Option<usize>,
}

/// A move that has been ordered.
#[derive(Clone, Copy, Debug)]
pub struct Transfer {
    /// The destination.
    pub to: usize,
    /// How the data gets there.
    pub way: Way,
    /// The part of the work that is left, from 0 to 1.
    pub share_left: f64,
}

/// How a group's data gets to a host.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    /// All of it is sent.
    Copy,
    /// It is compared with a stale copy there, and only the changes are sent.
    Changes,
    /// The standby there is compared with the owner, and the two exchange roles.
    Handover,
}

/// Names one [`Place`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Slot {
    /// The group.
    pub group: usize,
    /// The index in [`Group::places`].
    pub place: usize,
}

/// A move to order. An owner that goes to its standby's host is handed over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Move {
    /// What moves.
    pub slot: Slot,
    /// The destination.
    pub to: usize,
}

/// The options of a rollout that shape its schedule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// How many hosts may be draining, ready or down, or wait after VMs have left them.
    pub max_out: usize,
    /// How many may be down.
    pub max_down: usize,
    /// How many of one rack may be out.
    pub max_out_per_rack: Option<usize>,
    /// Whether standbys stay on a host through its reboot.
    pub keep_standbys: bool,
    /// Whether every copy must end where it began.
    pub go_home: bool,
}

/// No host goes down until every earlier wave is back, and has soaked.
#[derive(Clone, Debug, Default)]
pub struct Waves {
    /// How many hosts must be back for each wave to be. The hosts that follow the last of these do not soak.
    pub ends: Vec<usize>,
    /// How long a host soaks.
    pub soak_seconds: f64,
}

impl Waves {
    /// The stage of a host that comes back after `others` have.
    pub fn stage_after(&self, others: usize) -> Stage {
        let seconds_left = self.soak_seconds;
        match seconds_left > 0.0 && self.ends.last() > Some(&others) {
            true => Stage::Soaking { seconds_left },
            false => Stage::Done,
        }
    }
}

/// All that binds a rollout, apart from the rules of placement.
#[derive(Clone, Debug)]
pub struct Terms {
    /// The operator's limits.
    pub limits: Limits,
    /// The operator's waves.
    pub waves: Waves,
    /// Whether hosts may go out and down now.
    pub may_start: bool,
    /// Whether a rollout that is stuck may make [`Round::compromises`](crate::Round::compromises).
    pub may_compromise: bool,
    /// Whether it may follow a plan, which counts on every host to come back.
    pub may_plan: bool,
    /// Sets of hosts, each with how many of them may be down at once.
    pub quorums: Vec<(Vec<usize>, usize)>,
}

impl From<Limits> for Terms {
    fn from(limits: Limits) -> Self {
        Self {
            limits,
            waves: Waves::default(),
            may_start: true,
            may_compromise: true,
            may_plan: true,
            quorums: Vec::new(),
        }
    }
}

impl Terms {
    /// These terms, for a rollout that is never paused and waits for no host that has failed.
    pub(crate) fn unhindered(&self) -> Self {
        Self {
            may_start: true,
            may_compromise: true,
            ..self.clone()
        }
    }
}

impl Host {
    /// In how many seconds the host should leave its stage, if it is down or soaks. The longer it is overdue, the longer that
    /// is likely to take.
    pub(crate) fn seconds_left(&self) -> Option<f64> {
        match self.stage {
            Stage::Down { seconds } => {
                Some((self.reboot_seconds - seconds).abs().max(f64::EPSILON))
            }
            Stage::Soaking { seconds_left } => Some(seconds_left.abs().max(f64::EPSILON)),
            _ => None,
        }
    }
}

impl Stage {
    /// Whether the host counts against [`Limits::max_out`].
    pub fn is_out(self) -> bool {
        matches!(self, Self::Draining | Self::Ready | Self::Down { .. })
    }

    /// Whether the host takes no copy now, but will later.
    pub fn is_away(self) -> bool {
        self.is_out() || matches!(self, Self::Soaking { .. })
    }

    /// Whether the host has been patched.
    pub fn is_back(self) -> bool {
        matches!(self, Self::Soaking { .. } | Self::Done)
    }

    /// Whether a copy on the host may stay there to the end.
    pub(crate) fn is_lasting(self) -> bool {
        matches!(self, Self::Done | Self::Skipped)
    }
}

impl Slot {
    /// Whether this is the group's owner, and not a standby.
    pub fn is_owner(self) -> bool {
        self.place == 0
    }
}

impl Place {
    /// Copies that are at home on `host`, and at rest.
    pub fn new(host: usize, data_bytes: f64, space_bytes: i64) -> Self {
        Self {
            host,
            home: host,
            data_bytes,
            space_bytes,
            ..Self::default()
        }
    }

    /// The room that their host gains when they leave.
    pub(crate) fn freed_bytes(&self) -> i64 {
        self.space_bytes - self.residue_bytes
    }

    /// The host that the copies are going to, or have a berth on.
    pub(crate) fn target(&self) -> Option<usize> {
        self.transfer.map(|transfer| transfer.to).or(self.berth)
    }
}

impl Group {
    /// How the copies at the index `place` would get to the host `to`.
    pub fn way(&self, place: usize, to: usize) -> Way {
        if place == 0 && self.places.len() == 2 && self.places[1].host == to {
            Way::Handover
        } else if self.seeds.contains(&to) {
            Way::Changes
        } else {
            Way::Copy
        }
    }
}
