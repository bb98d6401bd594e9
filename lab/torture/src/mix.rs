//! The mixes of faults that a run can be asked for.

use std::collections::BTreeSet;

use crate::history::FaultKind::{self, *};

/// The faults that a run makes, and the layout of its clusters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Mix {
    /// Every node has a machine to itself, and rollbacks are rare.
    Usual,
    /// The controllers and etcd members share the agents' machines, and rollbacks are common.
    Rollbacks,
    /// Whole hosts are failed over, and the controllers replace standbys and scrub by themselves.
    Failovers,
    /// VMs of several disks take the place of single disks. No storage is destroyed or rolled back.
    Vms,
    /// One rollout follows another, and reboots the hosts. No storage fails, or is destroyed or rolled back.
    Rollouts,
    /// Drives fail single flushes and drop their caches, and nodes are killed.
    Caches,
    /// Bits flip in owners, standbys and destinations, between storms that destroy nothing. Any upgrade is finished.
    Flips,
}

/// A scrub would rightly find differences after the first three. The others keep hosts silent for long
/// enough to be failed over, without that being recorded.
const NOT_WITH_FAILOVERS: [FaultKind; 6] = [
    FailingReads,
    FailingSyncs,
    FailingDevice,
    DeviceRolledBack,
    RegistryRestored,
    RegistryLost,
];

/// These assume that an agent's storage holds no part of the registry.
const ONLY_USUAL: [FaultKind; 3] = [Emptied, RolledBack, DeviceRolledBack];

const ONLY_ROLLBACKS: [FaultKind; 8] = [
    Reboot,
    MachineRolledBack,
    MachineEmptied,
    HostGone,
    EtcdMemberRolledBack,
    EtcdMemberEmptied,
    RegistryRolledBack,
    FullRegistry,
];

impl Mix {
    /// Every kind of fault that this mix makes.
    pub fn kinds(self) -> BTreeSet<FaultKind> {
        let left_out: &[FaultKind] = match self {
            Self::Caches => return [DroppedCache, Kill].into(),
            Self::Flips => return [FlippedBit, Kill, PowerCut, FailingSyncs, FailingReads].into(),
            Self::Usual => &ONLY_ROLLBACKS,
            Self::Rollbacks => &ONLY_USUAL,
            Self::Failovers => &[&ONLY_ROLLBACKS[..], &NOT_WITH_FAILOVERS].concat(),
            Self::Vms => &[
                &ONLY_ROLLBACKS[..],
                &ONLY_USUAL,
                &[RegistryRestored, RegistryLost],
            ]
            .concat(),
            Self::Rollouts => &[
                &ONLY_ROLLBACKS[..],
                &ONLY_USUAL,
                &NOT_WITH_FAILOVERS,
                &[FullFileSystem],
            ]
            .concat(),
        };
        let mut kinds = FaultKind::all();
        kinds.retain(|kind| ![DroppedCache, FlippedBit].contains(kind) && !left_out.contains(kind));
        kinds
    }
}
