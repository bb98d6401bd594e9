//! Describes to the planner the machines that evacuations want elsewhere.

use jiff::{SignedDuration, Timestamp};
use tidewater_cluster::Cluster;
use tidewater_cluster::store::VmEntry;
use tidewater_planner::{Disk, Machine, Transit};

use crate::facts::machines;
use crate::intents::{self, Aim};
use crate::{nova, placement};

/// A failed migration is tried again after this long. The delay doubles with each further failure, up to
/// [`RETRY_DELAY_MAX`]. Both are judgements.
const RETRY_DELAY_MIN: SignedDuration = SignedDuration::from_secs(2);
const RETRY_DELAY_MAX: SignedDuration = SignedDuration::from_secs(60);

/// The part of the planner's input that concerns machines.
#[derive(Debug, Default)]
pub struct MachineInput {
    pub machines: Vec<Machine>,
    /// The id of the evacuation that wants each of `machines` elsewhere.
    pub evacuations: Vec<String>,
    pub under_way: Vec<Transit>,
}

impl MachineInput {
    /// Adds the machine of `vm`, which has `aim`, and marks those of its `disks` that go with it.
    pub fn add(&mut self, cluster: &Cluster, vm: &str, aim: &Aim, disks: &mut [Disk]) {
        let Some(entry) = cluster.catalog.machines.get(vm) else {
            return;
        };
        let mut machine = machine(cluster, vm, entry, aim);
        for disk in disks {
            if goes_with(disk, &machine) {
                disk.takes_machine = true;
            } else if disk.order.is_none() && aim.to.as_ref().is_some_and(|to| *to != disk.owner) {
                // The disk's standby may be sent ahead before the disk moves.
                machine.obstacle = Some("its disks go first".to_owned());
            }
        }
        if !entry.is_in_transit() {
            self.machines.push(machine);
            self.evacuations.push(aim.intent.id.clone());
        }
    }

    /// Adds every migration that has not ended.
    pub fn add_migrations(&mut self, cluster: &Cluster) {
        let migrations = cluster.catalog.machines.migrations();
        self.under_way
            .extend(migrations.map(|(from, migration)| Transit {
                from: from.clone(),
                to: migration.to.clone(),
                bytes_per_second: migration.bytes_per_second,
            }));
    }
}

/// Whether an evacuation moves `disk` in a way that `machine` can follow.
fn goes_with(disk: &Disk, machine: &Machine) -> bool {
    disk.home == machine.home
        && (disk.order).is_some_and(|it| {
            let order = machine.order;
            !it.hold && (it.is_preparing, it.paused) == (order.is_preparing, order.paused)
        })
}

fn machine(cluster: &Cluster, vm: &str, entry: &VmEntry, aim: &Aim) -> Machine {
    let (evacuation, home) = (aim.intent, aim.to.as_ref());
    let failure =
        (entry.failure.as_ref()).filter(|it| it.evacuation.as_ref() == Some(&evacuation.id));
    let is_resting = failure.is_some_and(|failure| {
        let delay = RETRY_DELAY_MIN * (1 << failure.count.saturating_sub(1).min(8));
        // A clock that has been set back must not put the next try off.
        Timestamp::now().duration_since(failure.at).abs() < delay.min(RETRY_DELAY_MAX)
    });
    // A leftover that cannot be removed holds the machine up only if that has to go to the same host.
    let leftover = entry.leftovers.iter().find_map(|(host, task)| {
        match cluster.libvirt(host)?.outcome(*task) {
            Some(Err(why)) => (home == Some(host))
                .then(|| format!("its old domain on {host} cannot be removed: {why}")),
            _ => Some(format!("its old domain on {host} is being removed")),
        }
    });
    let hindrance = match entry.is_novas() {
        true => nova::hindrance(cluster, vm, entry),
        false => (cluster.libvirt(&entry.host).is_none())
            .then(|| machines::libvirt_problem(cluster, &entry.host)),
    };
    let obstacle = if hindrance.is_some() {
        hindrance
    } else if entry.adopting().is_some() {
        Some("it is being adopted".to_owned())
    } else if entry.bypassed.is_some() {
        entry.bypass()
    } else if is_resting {
        Some("its migration will be tried again shortly".to_owned())
    } else if leftover.is_some() {
        leftover
    } else if !cluster.is_up(&entry.host) {
        Some(format!("the agent on {} is down", entry.host))
    } else {
        let mut unserved = cluster
            .catalog
            .of_vm(vm)
            .filter(|it| !cluster.is_serving(it));
        (unserved.next()).map(|record| format!("its disk {} is not being served", record.name))
    };
    let running = cluster
        .nova_server(&entry.host, vm)
        .filter(|it| it.state.is_active());
    let largest = cluster.catalog.of_vm(vm).max_by_key(|it| it.size_bytes);
    Machine {
        vm: vm.to_owned(),
        host: entry.host.clone(),
        memory_bytes: running.map_or(entry.memory_needed(), |it| it.memory_bytes),
        order: intents::order(evacuation),
        home: home.cloned(),
        only_to: evacuation.only_to(),
        wants: placement::wants(cluster, placement::needs_of_vm(cluster, vm)),
        disks_host: largest.map(|record| record.owner.host.clone()),
        failed_host: failure.map(|failure| failure.to.clone()),
        obstacle,
    }
}
