//! A short run of each of the torture rig's mixes on each registry.

use std::time::Duration;

use tidewater_rig::{built_binary, have_root};
use tidewater_torture::{
    mix::Mix,
    run::{Plan, Registry, run},
};

/// It lasts until this much has happened, so a slow machine takes longer and proves as much.
const TARGETS: &str = "handoffs=150,faults=40,power-cuts=10,standby-images=100,promotions=10,\
                       fences=15,handovers=3,requests-before-handovers=10,writes=10000,\
                       writes-refused=1000,lanes=3";

/// Rounds of rollbacks are slow, so this asks for a few of the commonest kinds only.
const ROLLBACK_TARGETS: &str =
    "handoffs=50,faults=25,rollbacks=3,faults:MachineRolledBack=1,writes=10000";

const VM_TARGETS: &str =
    "vm-images=200,vm-images:from-exports=20,vm-moves=10,faults=20,power-cuts=4";

const SNAPSHOT_TARGETS: &str =
    "snapshots=30,snapshot-images=30,handoffs=40,faults=20,power-cuts=4,writes=10000";

const FAILOVER_TARGETS: &str = "failovers=5,mendings=1,scrubs=10,faults=15,writes=10000";

const ROLLOUT_TARGETS: &str = "patches=4,rollouts=1,handoffs=5,faults=10,writes=10000";

fn promises_hold(mix: Mix, registry: Registry, tls: bool) -> anyhow::Result<()> {
    promises_hold_with(mix, registry, tls, false)
}

fn promises_hold_with(
    mix: Mix,
    registry: Registry,
    tls: bool,
    snapshots: bool,
) -> anyhow::Result<()> {
    if !have_root() {
        return Ok(());
    }
    let seed = fastrand::u32(..).into();
    println!("seed {seed}");
    let targets = match mix {
        _ if snapshots => SNAPSHOT_TARGETS,
        Mix::Usual | Mix::Caches | Mix::Flips => TARGETS,
        Mix::Rollbacks => ROLLBACK_TARGETS,
        Mix::Failovers => FAILOVER_TARGETS,
        Mix::Vms => VM_TARGETS,
        Mix::Rollouts => ROLLOUT_TARGETS,
    };
    let report = run(&Plan {
        binary: built_binary()?,
        upgrade_from: None,
        seed,
        clusters: 1,
        registries: vec![registry],
        tls,
        second_drives: false,
        snapshots,
        slow_registry: false,
        // On a shared drive, other programs stall the registry's syncs. That is a fault which no history records.
        under: "/dev/shm".into(),
        disks: 3,
        mix,
        faults: mix.kinds(),
        crash_points: Vec::new(),
        endings_every_round: false,
        duration: Duration::from_secs(900),
        targets: Some(targets.parse()?),
    })?;
    assert!(report.passed(), "{report}");
    Ok(())
}

#[test]
fn promises_hold_under_faults_with_the_embedded_registry_and_tls() -> anyhow::Result<()> {
    promises_hold(Mix::Usual, Registry::Embedded, true)
}

#[test]
fn promises_hold_under_faults_with_etcd() -> anyhow::Result<()> {
    promises_hold(Mix::Usual, Registry::Etcd, false)
}

#[test]
fn promises_hold_under_faults_while_tenants_take_snapshots() -> anyhow::Result<()> {
    promises_hold_with(Mix::Usual, Registry::Embedded, false, true)
}

#[test]
fn promises_hold_under_rollbacks_with_the_embedded_registry() -> anyhow::Result<()> {
    promises_hold(Mix::Rollbacks, Registry::Embedded, false)
}

#[test]
fn promises_hold_under_rollbacks_with_etcd_and_tls() -> anyhow::Result<()> {
    promises_hold(Mix::Rollbacks, Registry::Etcd, true)
}

#[test]
fn promises_hold_while_hosts_are_failed_over_and_standbys_replaced() -> anyhow::Result<()> {
    promises_hold(Mix::Failovers, Registry::Etcd, false)
}

#[test]
fn the_standbys_of_whole_vms_keep_a_point_in_common_under_faults() -> anyhow::Result<()> {
    promises_hold(Mix::Vms, Registry::Embedded, false)
}

#[test]
fn rollouts_keep_their_limits_under_faults_and_then_complete() -> anyhow::Result<()> {
    promises_hold(Mix::Rollouts, Registry::Etcd, false)
}
