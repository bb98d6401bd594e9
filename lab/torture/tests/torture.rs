//! A short run of the torture rig on each registry.

use std::time::Duration;

use tidewater_rig::{built_binary, have_root};
use tidewater_torture::{
    mix::Mix,
    run::{Plan, Registry, run},
};

/// It lasts until this much has happened, so a slow machine takes longer and proves as much.
const TARGETS: &str = "handoffs=150,faults=40,power-cuts=10,standby-images=100,promotions=10,\
                       fences=15,writes=10000,writes-refused=1000";

fn promises_hold(registry: Registry, tls: bool) -> anyhow::Result<()> {
    if !have_root() {
        return Ok(());
    }
    let seed = fastrand::u32(..).into();
    println!("seed {seed}");
    let report = run(&Plan {
        binary: built_binary()?,
        seed,
        clusters: 1,
        registries: vec![registry],
        tls,
        under: std::env::temp_dir(),
        disks: 3,
        mix: Mix::Usual,
        faults: Mix::Usual.kinds(),
        crash_points: Vec::new(),
        duration: Duration::from_secs(900),
        targets: Some(TARGETS.parse()?),
    })?;
    assert!(report.passed(), "{report}");
    Ok(())
}

#[test]
fn promises_hold_under_faults_with_the_embedded_registry_and_tls() -> anyhow::Result<()> {
    promises_hold(Registry::Embedded, true)
}

#[test]
fn promises_hold_under_faults_with_etcd() -> anyhow::Result<()> {
    promises_hold(Registry::Etcd, false)
}
