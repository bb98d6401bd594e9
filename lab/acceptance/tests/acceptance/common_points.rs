//! VMs that are protected as a unit, whose standbys must together equal the VM at one instant.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tidewater_acceptance::Connection;
use tidewater_device::Request;
use tidewater_rig::{
    Cluster, FileSystem, PowerLoss, Role, TIMEOUT, have_root, wait_for, wait_until,
};

use crate::harness::{ClusterExt, GIB, run_scenario, three_hosts, with_cluster};

const DISKS: [&str; 2] = ["root", "data"];

fn four_hosts() -> Result<tidewater_rig::Builder> {
    Ok(three_hosts()?.host("dogwood", "south"))
}

/// Creates the VM `web` on ash, and protects it.
fn protected_vm(cluster: &Cluster, flags: &str) -> Result<Value> {
    for disk in DISKS {
        cluster.operate(&format!("disk create {disk} --size 1G --host ash --vm web"))?;
    }
    cluster.operate(&format!("vm protect web {flags}"))?;
    await_state(cluster, "current")
}

/// Waits until the VM's standbys are in `state`, and returns their description.
fn await_state(cluster: &Cluster, state: &str) -> Result<Value> {
    wait_for(&format!("the standbys to be {state}"), TIMEOUT, || {
        let protection = cluster.operate("vm show web")?["protection"].take();
        ensure!(protection["state"] == state, "{protection}");
        Ok(protection)
    })
}

/// A guest that durably writes a rising number to its first disk, and then the same number to its second.
#[derive(Default)]
struct Counter {
    /// The last number that both disks have.
    written: AtomicU64,
    is_stopped: AtomicBool,
}

impl Counter {
    /// Runs `scenario` while the guest counts through `host`. The guest reconnects after any error.
    fn beside(
        cluster: &Cluster,
        host: &str,
        scenario: impl FnOnce(&Self) -> Result<()>,
    ) -> Result<()> {
        let counter = Self::default();
        std::thread::scope(|scope| {
            scope.spawn(|| {
                while !counter.is_stopped.load(SeqCst) && counter.count(cluster, host).is_err() {
                    std::thread::sleep(Duration::from_millis(50));
                }
            });
            let result = scenario(&counter);
            counter.is_stopped.store(true, SeqCst);
            result
        })
    }

    fn count(&self, cluster: &Cluster, host: &str) -> Result<()> {
        let open = |disk| Connection::open(&cluster.node(host).follow_uri(disk));
        let connections = [open(DISKS[0])?, open(DISKS[1])?];
        while !self.is_stopped.load(SeqCst) {
            let number = self.written.load(SeqCst) + 1;
            for connection in &connections {
                let data = number.to_le_bytes().repeat(512).into();
                connection.execute(Request::Write {
                    offset: 0,
                    data,
                    fua: true,
                })?;
            }
            self.written.store(number, SeqCst);
        }
        Ok(())
    }

    /// Waits until the standbys on `host` have a number that is written after this call, and returns it.
    fn await_progress(&self, cluster: &Cluster, host: &str) -> Result<u64> {
        let before = self.written.load(SeqCst);
        wait_for("the common point to advance", TIMEOUT, || {
            let number = number_on(cluster, host, DISKS[1])?;
            ensure!(number > before + 1, "it has {number}");
            Ok(number)
        })
    }
}

fn number_on(cluster: &Cluster, host: &str, disk: &str) -> Result<u64> {
    let sector = Connection::open(&cluster.node(host).copy_uri(disk))?.read(0, 512)?;
    Ok(u64::from_le_bytes(
        *sector.first_chunk().context("a short read")?,
    ))
}

/// Checks that the disks whose names start with `prefix` show one instant, and returns its number.
fn instant_on(cluster: &Cluster, host: &str, prefix: &str) -> Result<u64> {
    let read = || -> Result<_> {
        let [first, second] =
            DISKS.map(|disk| number_on(cluster, host, &format!("{prefix}{disk}")));
        Ok((first?, second?))
    };
    // What was on its way when a stream was cut may still arrive between two reads.
    let (first, second) = wait_for("the disks to stand still", TIMEOUT, || {
        let found = read()?;
        ensure!(read()? == found, "they are changing");
        Ok(found)
    })?;
    ensure!(
        first == second || first == second + 1,
        "the disks have {first} and {second}"
    );
    Ok(second)
}

/// Recovers the VM as `name`, checks the new disks, and returns the number of their instant.
fn recover(cluster: &Cluster, name: &str) -> Result<u64> {
    let vm = cluster.operate(&format!("vm recover web --as {name}"))?;
    assert_eq!(vm["name"], name);
    assert_eq!(
        vm["disks"],
        json!([format!("{name}-data"), format!("{name}-root")])
    );
    let host = vm["recovered_from"]["host"].as_str().context("no host")?;
    instant_on(cluster, host, &format!("{name}-"))
}

fn standby_hosts(cluster: &Cluster) -> Result<Vec<String>> {
    let host = |disk| {
        Ok(cluster
            .cli()
            .disk(disk)?
            .standby
            .context("no standby")?
            .host)
    };
    DISKS.into_iter().map(host).collect()
}

on_both_registries!(a_running_vm_is_recovered_at_one_instant_and_so_is_a_dead_one);

fn a_running_vm_is_recovered_at_one_instant_and_so_is_a_dead_one(cluster: &Cluster) -> Result<()> {
    assert_eq!(protected_vm(cluster, "")?["host"], "cedar");
    Counter::beside(cluster, "ash", |counter| {
        for round in 0..5 {
            let least = counter.await_progress(cluster, "cedar")?;
            ensure!(recover(cluster, &format!("copy{round}"))? >= least);
        }
        ensure!(
            cluster
                .refusal("vm recover web --as copy0")?
                .contains("already")
        );
        cluster.node("ash").kill();
        let last = instant_on(cluster, "cedar", "")?;
        assert_eq!(recover(cluster, "last")?, last);
        cluster.node("ash").start()
    })
}

#[test]
fn the_exports_show_one_instant_after_link_cuts_and_power_cuts() -> Result<()> {
    if !have_root() {
        return Ok(());
    }
    for flags in ["--to cedar", "--to cedar --sync"] {
        let builder = three_hosts()?
            .file_systems(FileSystem::Ext4, GIB)
            .faulty_devices();
        run_scenario(builder, |cluster| {
            protected_vm(cluster, flags)?;
            Counter::beside(cluster, "birch", |counter| {
                for seed in 0..3 {
                    let least = counter.await_progress(cluster, "cedar")?;
                    cluster.partition(&["ash"], &["cedar"])?;
                    if seed == 1 {
                        ensure!(instant_on(cluster, "cedar", "")? >= least);
                    }
                    let victim = cluster.node(if seed == 1 { "ash" } else { "cedar" });
                    victim.cut_power(PowerLoss::Partial { seed })?;
                    victim.restore_power()?;
                    victim.start()?;
                    ensure!(instant_on(cluster, "cedar", "")? >= least);
                    cluster.heal()?;
                }
                counter.await_progress(cluster, "cedar").map(drop)
            })
        })?;
    }
    Ok(())
}

#[test]
fn a_vm_is_recovered_after_a_power_failure_from_which_its_host_does_not_return() -> Result<()> {
    with_cluster(|cluster| {
        protected_vm(cluster, "--to cedar")?;
        Counter::beside(cluster, "ash", |counter| {
            let least = counter.await_progress(cluster, "cedar")?;
            cluster.nodes().iter().for_each(|node| node.kill());
            cluster.node("controller-0").start()?;
            cluster.node("cedar").start()?;
            wait_until("the disks to wait for their owner", TIMEOUT, || {
                Ok(!cluster.operate("disk show root")?["waiting"].is_null())
            })?;
            await_state(cluster, "behind")?;
            ensure!(recover(cluster, "rescued")? >= least);
            Ok(())
        })
    })
}

#[test]
fn a_crash_while_the_common_point_changes_leaves_one() -> Result<()> {
    with_cluster(|cluster| {
        protected_vm(cluster, "--to cedar")?;
        let (owner, standby) = (cluster.node("ash"), cluster.node("cedar"));
        Counter::beside(cluster, "ash", |counter| {
            for point in ["pin-after-store", "pin-after-release", "undo-before-store"] {
                let least = counter.await_progress(cluster, "cedar")?;
                standby.kill();
                standby.start_with(|command| {
                    command.env("TIDEWATER_CRASH_AT", point);
                })?;
                wait_until("the crash", TIMEOUT, || Ok(!standby.is_running()))?;
                standby.kill();
                owner.pause()?;
                standby.start()?;
                let found = instant_on(cluster, "cedar", "");
                owner.resume()?;
                ensure!(found? >= least);
            }
            Ok(())
        })
    })
}

#[test]
fn a_vm_whose_disks_are_apart_keeps_its_last_common_point_and_reports_the_lag() -> Result<()> {
    with_cluster(|cluster| {
        protected_vm(cluster, "--to cedar")?;
        Counter::beside(cluster, "ash", |counter| {
            let least = counter.await_progress(cluster, "cedar")?;
            cluster.move_to("root", "birch")?;
            wait_until("the alert", TIMEOUT, || {
                Ok(cluster.alert_kinds()?.contains(&"standby_lag".into()))
            })?;
            ensure!(await_state(cluster, "behind")?["lag_seconds"].as_f64() > Some(5.0));
            let kept = instant_on(cluster, "cedar", "")?;
            ensure!(kept >= least);
            assert_eq!(recover(cluster, "old")?, kept);
            // Each standby goes on protecting its own disk.
            cluster.cli().disk_recover("data", "newest", &[])?;
            ensure!(number_on(cluster, "cedar", "newest")? > kept + 1);
            cluster.cli().disk_verify("data")?;
            assert_eq!(instant_on(cluster, "cedar", "")?, kept);

            cluster.move_to("data", "birch")?;
            counter.await_progress(cluster, "cedar")?;
            await_state(cluster, "current").map(drop)
        })
    })
}

#[test]
fn evacuations_keep_the_standbys_together_and_never_without_a_common_point() -> Result<()> {
    run_scenario(four_hosts()?, |cluster| {
        protected_vm(cluster, "--to cedar --sync")?;
        Counter::beside(cluster, "ash", |counter| {
            let least = counter.await_progress(cluster, "cedar")?;
            cluster.cli().evacuate(&["--host", "cedar", "--wait"])?;
            assert_eq!(standby_hosts(cluster)?, ["dogwood"; 2]);
            ensure!(recover(cluster, "first")? >= least);

            cluster.cli().evacuate(&["--host", "ash", "--wait"])?;
            assert_eq!(
                cluster.operate("vm show web")?["disk_hosts"],
                json!(["birch"])
            );
            assert_eq!(standby_hosts(cluster)?, ["dogwood"; 2]);
            ensure!(recover(cluster, "second")? >= least);
            counter.await_progress(cluster, "dogwood").map(drop)
        })
    })
}

#[test]
fn an_operator_moves_the_standbys_of_a_vm_that_are_sound() -> Result<()> {
    with_cluster(|cluster| {
        protected_vm(cluster, "--to cedar")?;
        Counter::beside(cluster, "ash", |counter| {
            let least = counter.await_progress(cluster, "cedar")?;
            // The move takes longer than a round of mending, which gives up needless replacements.
            cluster.node("birch").pause()?;
            cluster.operate("vm protect web --to birch")?;
            (0..8).try_for_each(|_| counter.await_progress(cluster, "cedar").map(drop))?;
            cluster.node("birch").resume()?;
            wait_until("the standbys to move", TIMEOUT, || {
                Ok(standby_hosts(cluster)? == ["birch"; 2])
            })?;
            ensure!(recover(cluster, "moved")? >= least);
            Ok(())
        })
    })
}

#[test]
fn the_standbys_still_move_together_after_one_disk_has_been_rebuilt() -> Result<()> {
    with_cluster(|cluster| {
        protected_vm(cluster, "--to cedar --sync")?;
        let image = cluster.image("root", "ash")?;
        cluster.node("birch").pause()?;
        cluster.operate("vm protect web --to birch")?;
        // The rebuild of this disk from its standby discards its replacement.
        cluster.node("ash").kill();
        std::fs::remove_dir_all(image.parent().context("no directory")?)?;
        cluster.node("birch").resume()?;
        cluster.node("ash").start()?;
        wait_until("the standbys to move", TIMEOUT, || {
            Ok(standby_hosts(cluster)? == ["birch"; 2])
        })?;
        ensure!(
            cluster
                .node("controller-0")
                .log()?
                .contains("PromoteRebuilt")
        );
        Counter::beside(cluster, "ash", |counter| {
            counter.await_progress(cluster, "birch").map(drop)
        })
    })
}

#[test]
fn lost_standbys_are_replaced_on_one_host_and_a_dead_owner_is_failed_over_without_loss()
-> Result<()> {
    let builder = four_hosts()?.args(Role::Controller, &["--replace-standby-after", "1s"]);
    run_scenario(builder, |cluster| {
        protected_vm(cluster, "--to cedar --sync")?;
        Counter::beside(cluster, "birch", |counter| {
            counter.await_progress(cluster, "cedar")?;
            cluster.node("cedar").kill();
            wait_until("new standbys", TIMEOUT, || {
                Ok(standby_hosts(cluster)? == ["dogwood"; 2])
            })?;
            let least = counter.await_progress(cluster, "dogwood")?;
            ensure!(recover(cluster, "mended")? >= least);

            await_state(cluster, "current")?;
            cluster.node("ash").kill();
            let acknowledged = counter.written.load(SeqCst);
            cluster.operate("failover --host ash --wait")?;
            for disk in DISKS {
                assert_eq!(cluster.cli().disk(disk)?.owner, "dogwood");
                ensure!(number_on(cluster, "dogwood", disk)? >= acknowledged);
            }
            Ok(())
        })
    })
}

#[test]
fn standbys_that_a_promotion_has_parted_are_brought_together_again() -> Result<()> {
    let builder = four_hosts()?.args(Role::Controller, &["--replace-standby-after", "1s"]);
    run_scenario(builder, |cluster| {
        protected_vm(cluster, "--to cedar")?;
        Counter::beside(cluster, "birch", |counter| {
            counter.await_progress(cluster, "cedar")?;
            cluster.move_to("root", "cedar")?;
            cluster.operate("vm move web --to birch --wait")?;
            wait_until("the standbys to be together", TIMEOUT, || {
                let hosts = standby_hosts(cluster)?;
                Ok(hosts[0] == hosts[1])
            })?;
            await_state(cluster, "current")?;
            let least = counter.await_progress(cluster, &standby_hosts(cluster)?[0])?;
            ensure!(recover(cluster, "new")? >= least);
            Ok(())
        })
    })
}

#[test]
fn a_vm_is_recovered_after_one_disk_was_handed_to_its_standby_and_the_old_host_died() -> Result<()>
{
    with_cluster(|cluster| {
        protected_vm(cluster, "--to cedar")?;
        Counter::beside(cluster, "birch", |counter| {
            let least = counter.await_progress(cluster, "cedar")?;
            cluster.move_to("root", "cedar")?;
            let handed_over = counter.written.load(SeqCst);
            wait_until("the guest to overwrite both disks", TIMEOUT, || {
                Ok(counter.written.load(SeqCst) > handed_over + 5)
            })?;
            let epoch = cluster.operate("disk show root")?["epoch"].as_u64();
            cluster.node("cedar").kill();
            cluster.node("cedar").start()?;
            wait_until("the restarted host to serve", TIMEOUT, || {
                let disk = cluster.operate("disk show root")?;
                Ok(disk["epoch"].as_u64() > epoch && disk["serving"] == true)
            })?;
            cluster.node("ash").kill();
            let recovered = recover(cluster, "old")?;
            ensure!((least..=handed_over + 1).contains(&recovered));
            cluster.node("ash").start()?;
            cluster.wait_until_up()?;

            cluster.move_to("data", "cedar")?;
            counter.await_progress(cluster, "ash")?;
            let image = cluster.operate("disk show root")?["copies"].take();
            let mut copies = image.as_array().into_iter().flatten();
            let owner = copies.find(|copy| copy["role"] == "owner");
            let path = owner.and_then(|copy| copy["path"].as_str());
            let pins = std::path::Path::new(path.context("no path")?).with_file_name("pins");
            wait_until("the old point to be released", TIMEOUT, || {
                Ok(!pins.exists())
            })
        })
    })
}

/// Hands `root` to its standby and lets the guest overwrite it. After `moves` and the death of `ash`, the
/// last common point must still be there.
fn expect_last_point_after(moves: &[(&str, &str)]) -> Result<()> {
    with_cluster(|cluster| {
        protected_vm(cluster, "--to cedar")?;
        Counter::beside(cluster, "birch", |counter| {
            let least = counter.await_progress(cluster, "cedar")?;
            cluster.move_to("root", "cedar")?;
            let handed_over = counter.written.load(SeqCst);
            for (disk, host) in moves {
                cluster.move_to(disk, host)?;
                let moved = counter.written.load(SeqCst);
                wait_until("the guest to overwrite both disks", TIMEOUT, || {
                    Ok(counter.written.load(SeqCst) > moved + 5)
                })?;
            }
            cluster.node("ash").kill();
            let recovered = recover(cluster, "old")?;
            ensure!((least..=handed_over + 1).contains(&recovered));
            cluster.node("ash").start()?;
            cluster.wait_until_up()
        })
    })
}

#[test]
fn the_last_common_point_survives_when_a_promoted_disk_is_handed_back() -> Result<()> {
    expect_last_point_after(&[("data", "birch"), ("root", "ash")])
}

#[test]
fn the_last_common_point_survives_when_a_promoted_disk_leaves_and_returns() -> Result<()> {
    expect_last_point_after(&[("root", "birch"), ("root", "cedar")])
}

#[test]
fn the_last_common_point_is_found_on_a_host_that_has_no_standby_left() -> Result<()> {
    expect_last_point_after(&[("data", "birch"), ("data", "cedar")])
}

#[test]
fn the_last_common_point_is_not_hidden_by_an_older_stale_copy() -> Result<()> {
    with_cluster(|cluster| {
        protected_vm(cluster, "--to cedar")?;
        Counter::beside(cluster, "birch", |counter| {
            counter.await_progress(cluster, "cedar")?;
            for host in ["cedar", "birch", "ash"] {
                cluster.move_to("root", host)?;
            }
            cluster.operate("vm protect web --to cedar")?;
            wait_until("the standbys to be together", TIMEOUT, || {
                Ok(standby_hosts(cluster)? == ["cedar", "cedar"])
            })?;
            let least = counter.await_progress(cluster, "cedar")?;
            cluster.move_to("root", "cedar")?;
            cluster.move_to("root", "birch")?;
            ensure!(recover(cluster, "old")? >= least);
            Ok(())
        })
    })
}

#[test]
fn promoted_standbys_get_a_common_point_on_the_former_owner() -> Result<()> {
    with_cluster(|cluster| {
        protected_vm(cluster, "--to cedar --sync")?;
        Counter::beside(cluster, "birch", |counter| {
            counter.await_progress(cluster, "cedar")?;
            cluster.cli().standby_promote("root")?;
            await_state(cluster, "seeding")?;
            ensure!(
                cluster
                    .refusal("vm recover web --as torn")?
                    .contains("on one host")
            );
            ensure!(
                number_on(cluster, "cedar", "data").is_err(),
                "a lone standby offers a point"
            );
            cluster.cli().standby_promote("data")?;
            let least = counter.await_progress(cluster, "ash")?;
            ensure!(recover(cluster, "whole")? >= least);
            Ok(())
        })
    })
}

#[test]
fn disks_join_and_leave_a_protected_vm_and_scattered_standbys_are_gathered() -> Result<()> {
    with_cluster(|cluster| {
        for (disk, host) in DISKS.into_iter().zip(["birch", "cedar"]) {
            cluster.operate(&format!("disk create {disk} --size 1G --host ash --vm web"))?;
            cluster.cli().standby_add(disk, &["--to", host])?;
        }
        ensure!(
            cluster
                .refusal("vm recover web --as none")?
                .contains("vm protect")
        );
        ensure!(
            cluster
                .refusal("vm protect web --to ash")?
                .contains("another host")
        );
        ensure!(
            cluster
                .refusal("vm protect web --sync")?
                .contains("asynchronous")
        );
        cluster.operate("vm protect web --to cedar")?;
        Counter::beside(cluster, "ash", |counter| {
            wait_until("the standbys to gather", TIMEOUT, || {
                Ok(standby_hosts(cluster)? == ["cedar"; 2])
            })?;
            counter.await_progress(cluster, "cedar")?;

            cluster.operate("disk create logs --size 1G --host ash --vm web")?;
            assert_eq!(
                await_state(cluster, "current")?["unprotected_disks"],
                json!(["logs"])
            );
            ensure!(
                cluster
                    .refusal("vm recover web --as two")?
                    .contains("--partial")
            );
            cluster.operate("vm recover web --as two --partial")?;
            instant_on(cluster, "cedar", "two-")?;

            cluster.operate("vm protect web")?;
            assert_eq!(
                await_state(cluster, "current")?["unprotected_disks"],
                json!([])
            );
            let three = cluster.operate("vm recover web --as three")?;
            assert_eq!(
                three["disks"],
                json!(["three-data", "three-logs", "three-root"])
            );

            cluster.cli().disk_delete("logs")?;
            counter.await_progress(cluster, "cedar")?;
            recover(cluster, "again")?;
            cluster.operate("standby remove root")?;
            counter.await_progress(cluster, "cedar")?;
            let alone = cluster.operate("vm recover web --as one --partial")?;
            assert_eq!(alone["disks"], json!(["one-data"]));
            Ok(())
        })
    })
}
