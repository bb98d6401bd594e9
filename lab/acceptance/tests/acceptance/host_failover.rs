//! `failover --host`, and failovers that the controllers order by themselves.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tidewater_acceptance::{Connection, Guest, Layout, Pattern};
use tidewater_rig::{Builder, Cluster, Role, StandbyState, Store, TIMEOUT, wait_until};

use crate::harness::{ClusterExt, GIB, MIB, finish, run_scenario, three_hosts, with_cluster};
use crate::in_sync::{InSync, with_sync_standbys};
use crate::kept_copies::await_alert;

/// A disk that is attached to `ash`, and its guest.
struct Attached {
    guest: Guest,
    uri: String,
}

/// Makes a disk of `vm` on `ash`, and attaches it there. `standby` has the flags of `standby add`.
fn attached_disk(cluster: &Cluster, disk: &str, vm: &str, standby: &str) -> Result<Attached> {
    cluster.operate(&format!(
        "disk create {disk} --size 1G --host ash --vm {vm}"
    ))?;
    let attachment = cluster.operate(&format!("disk attach {disk} --host ash"))?;
    let uri = attachment["nbd_uri"].as_str().context("no URI")?.to_owned();
    let guest = Guest::install(Layout::scattered(GIB, 2 * MIB), &uri)?;
    cluster.operate(&format!("standby add {disk} {standby}"))?;
    (cluster.cli()).wait_for_standby(disk, StandbyState::Current)?;
    Ok(Attached { guest, uri })
}

/// Makes the VM `web`, whose disks `root` and `data` have sync standbys on `birch` and `cedar`.
fn protected_vm(cluster: &Cluster) -> Result<[Attached; 2]> {
    Ok([
        attached_disk(cluster, "root", "web", "--to birch --sync")?,
        attached_disk(cluster, "data", "web", "--to cedar --sync")?,
    ])
}

/// Checks that both disks of [`protected_vm`] have been failed over, with all that their guests wrote.
fn ensure_failed_over(cluster: &Cluster, [root, data]: &[Attached; 2]) -> Result<()> {
    for (disk, host, attached) in [("root", "birch", root), ("data", "cedar", data)] {
        let shown = cluster.operate(&format!("disk show {disk}"))?;
        ensure!(
            shown["owner"] == host && shown["fenced"] == json!(["ash"]),
            "{shown}"
        );
        attached.guest.verify(&cluster.node(host).copy_uri(disk))?;
    }
    Ok(())
}

fn owners(cluster: &Cluster, disks: &[&str]) -> Result<Vec<String>> {
    (disks.iter().map(|disk| Ok(cluster.cli().disk(disk)?.owner))).collect()
}

fn fail_over_ash(cluster: &Cluster) -> Result<(Option<i32>, Value)> {
    finish(cluster.begin("failover --host ash --wait")?)
}

/// The latest failover of ash, as it stands now.
fn failover_of_ash(cluster: &Cluster) -> Result<Value> {
    let address = cluster.node("controller-0").listen_address();
    let page = tidewater_rig::http(address, "GET /v1/failovers/ash", "", TIMEOUT)?;
    Ok(serde_json::from_str(&page)?)
}

fn promoted(result: &Value) -> Vec<&str> {
    let names = result["promoted"].as_array().into_iter().flatten();
    let mut names = Vec::from_iter(names.filter_map(Value::as_str));
    names.sort_unstable();
    names
}

#[track_caller]
fn assert_refused(result: &Value, disk: &str, saying: &str) {
    let mut refused = result["refused"].as_array().into_iter().flatten();
    let reason = refused
        .find(|it| it["disk"] == disk)
        .and_then(|it| it["reason"].as_str());
    assert!(
        reason.is_some_and(|it| it.contains(saying)),
        "{disk}: {result}"
    );
}

#[test]
fn a_vm_fails_over_whole_or_not_at_all_and_each_refusal_names_the_next_step() -> Result<()> {
    with_sync_standbys(|cluster| {
        let web = protected_vm(cluster)?;
        let mail = attached_disk(cluster, "mail", "post", "--to birch --sync")?;
        attached_disk(cluster, "spool", "post", "--to birch")?;
        cluster.small_disk("scratch", "ash")?;
        let in_sync = InSync::reach(cluster, &["root", "data"])?;
        for Attached { guest, uri } in &web {
            guest.start(uri, Pattern::FlushHeavy)?.stop()?;
        }
        cluster.node("ash").kill();

        let (code, result) = in_sync.unless_given_up(fail_over_ash(cluster)?)?;
        assert_eq!((code, promoted(&result)), (Some(1), vec!["data", "root"]));
        assert_refused(&result, "mail", "spool, which belongs to the same VM");
        assert_refused(&result, "spool", "`tidewater disk recover spool --as NEW`");
        assert_refused(&result, "scratch", "it has no standby");
        ensure_failed_over(cluster, &web)?;
        assert_eq!(owners(cluster, &["mail", "spool"])?, ["ash", "ash"]);

        cluster.node("ash").start()?;
        cluster.wait_until_up()?;
        mail.guest.start(&mail.uri, Pattern::Random)?.stop()
    })
}

#[test]
fn a_paused_host_wakes_to_find_its_guests_fenced_wherever_their_disks_are() -> Result<()> {
    with_cluster(|cluster| {
        let web = protected_vm(cluster)?;
        cluster.operate("disk create remote --size 1G --host birch")?;
        let remote = cluster.operate("disk attach remote --host ash")?;
        let uris = [
            &web[0].uri,
            &web[1].uri,
            remote["nbd_uri"].as_str().context("no URI")?,
        ];
        let old_guests = uris
            .map(Connection::open)
            .into_iter()
            .collect::<Result<Vec<_>>>()?;

        cluster.node("ash").pause()?;
        let (code, result) = fail_over_ash(cluster)?;
        cluster.node("ash").resume()?;
        assert_eq!((code, promoted(&result)), (Some(0), vec!["data", "root"]));
        for guest in old_guests {
            ensure!(
                guest.write(0, &[1; 512]).is_err(),
                "an old guest has written"
            );
        }
        cluster.operate("disk attach root --host birch")?;
        ensure_failed_over(cluster, &web)
    })
}

#[test]
fn a_vm_that_is_protected_as_a_unit_fails_over_and_back() -> Result<()> {
    with_cluster(|cluster| {
        let disks = ["root", "data"];
        let mut guests = Vec::new();
        for disk in disks {
            cluster.operate(&format!("disk create {disk} --size 1G --host ash --vm web"))?;
            let uri = cluster.node("birch").follow_uri(disk);
            let guest = Guest::install(Layout::scattered(GIB, 2 * MIB), &uri)?;
            guests.push((guest.start(&uri, Pattern::FlushHeavy)?, guest));
        }
        cluster.operate("vm protect web --to cedar --sync")?;
        for (failing, other) in [("ash", "cedar"), ("cedar", "ash")] {
            for disk in disks {
                (cluster.cli()).wait_for_standby(disk, StandbyState::Current)?;
            }
            cluster.node(failing).kill();
            cluster.operate(&format!("failover --host {failing}"))?;
            assert_eq!(owners(cluster, &disks)?, [other, other]);
            cluster.node(failing).start()?;
        }
        disks
            .iter()
            .zip(guests)
            .try_for_each(|(disk, (writing, guest))| {
                writing.stop()?;
                cluster.ensure_owner(disk, "ash", &guest)
            })
    })
}

#[test]
fn a_guest_on_another_host_carries_on_through_the_failover() -> Result<()> {
    with_sync_standbys(|cluster| {
        let db = attached_disk(cluster, "db", "web", "--to birch --sync")?;
        let attachment = cluster.operate("disk attach db --host cedar --force")?;
        let uri = attachment["nbd_uri"].as_str().context("no URI")?;
        let in_sync = InSync::reach(cluster, &["db"])?;
        let mut writing = db.guest.start(uri, Pattern::FlushHeavy)?;
        cluster.node("ash").kill();

        let (code, result) = in_sync.unless_given_up(fail_over_ash(cluster)?)?;
        assert_eq!((code, promoted(&result)), (Some(0), vec!["db"]));
        writing.wait_for_more()?;
        writing.stop()?;
        db.guest.verify(uri)
    })
}

#[test]
fn a_host_that_is_alive_hands_over_even_to_an_asynchronous_standby() -> Result<()> {
    with_cluster(|cluster| {
        let web = [
            attached_disk(cluster, "root", "web", "--to birch --sync")?,
            attached_disk(cluster, "data", "web", "--to cedar")?,
        ];
        let (code, result) = fail_over_ash(cluster)?;
        assert_eq!((code, promoted(&result)), (Some(0), vec!["data", "root"]));
        ensure_failed_over(cluster, &web)
    })
}

/// The leader needs a recent report from every standby's host at once. Idle hosts report once a second, each
/// at a moment of its own.
#[test]
fn a_host_that_is_alive_hands_over_to_asynchronous_standbys_on_many_hosts() -> Result<()> {
    const HOSTS: [&str; 8] = [
        "birch", "cedar", "elm", "fir", "hazel", "larch", "maple", "oak",
    ];
    let add = |builder: Builder, host: &&str| builder.host(*host, *host);
    let builder = HOSTS[2..].iter().fold(three_hosts()?, add);
    run_scenario(builder, |cluster| {
        for host in HOSTS {
            cluster.operate(&format!(
                "disk create {host} --size 16M --host ash --vm web"
            ))?;
            cluster.operate(&format!("standby add {host} --to {host}"))?;
            (cluster.cli()).wait_for_standby(host, StandbyState::Current)?;
        }
        let (code, result) = fail_over_ash(cluster)?;
        assert_eq!((code, promoted(&result)), (Some(0), HOSTS.to_vec()));
        Ok(())
    })
}

/// The standby on `cedar` stalls before it has fenced the owner, and its host then dies. The standby on
/// `birch` is ready all the while.
#[test]
fn a_standby_that_fails_at_the_last_moment_keeps_the_whole_vm_where_it_is() -> Result<()> {
    with_cluster(|cluster| {
        let web = protected_vm(cluster)?;
        let cedar = cluster.node("cedar");
        cedar.stall_at("standby-before-fence", 10 * TIMEOUT)?;
        cluster.node("ash").kill();
        let command = cluster.begin("failover --host ash")?;
        wait_until("the standby to stall", TIMEOUT, || {
            Ok(!cedar.is_stall_pending("standby-before-fence"))
        })?;
        cedar.kill();

        let (code, result) = finish(command)?;
        assert_eq!((code, promoted(&result)), (Some(1), vec![]));
        assert_refused(&result, "data", "cedar is down");
        assert_eq!(owners(cluster, &["root", "data"])?, ["ash", "ash"]);
        assert_eq!(cluster.operate("disk show root")?["writer"], "ash");

        cedar.start()?;
        wait_until("the standby to be back", TIMEOUT, || {
            Ok(cluster.operate("disk show data")?["standby"]["can_promote"] == true)
        })?;
        assert_eq!(fail_over_ash(cluster)?.0, Some(0));
        ensure_failed_over(cluster, &web)
    })
}

#[test]
fn a_failover_outlives_the_controller_that_began_it_and_its_command() -> Result<()> {
    let hosts = three_hosts()?
        .controllers(2)
        .store(Store::Etcd { members: 1 });
    run_scenario(hosts, |cluster| {
        let web = protected_vm(cluster)?;
        let status = cluster.operate("status")?;
        let mut controllers = cluster.with_role(Role::Controller);
        let leader = controllers.find(|node| status["leader"] == node.listen_address().to_string());
        let cedar = cluster.node("cedar");
        cedar.stall_at("standby-before-fence", Duration::from_secs(2))?;
        cluster.node("ash").kill();
        let mut command = cluster.begin("failover --host ash --wait")?;
        wait_until("the standby to stall", TIMEOUT, || {
            Ok(!cedar.is_stall_pending("standby-before-fence"))
        })?;
        leader.context("no controller leads")?.kill();
        command.kill()?;
        command.wait()?;

        wait_until("the disks to be promoted", TIMEOUT, || {
            Ok(owners(cluster, &["root", "data"])? == ["birch", "cedar"])
        })?;
        assert_eq!(fail_over_ash(cluster)?.0, Some(0));
        ensure_failed_over(cluster, &web)
    })
}

#[test]
fn after_a_cold_start_of_the_registry_the_failover_needs_a_waiver() -> Result<()> {
    with_cluster(|cluster| {
        let web = protected_vm(cluster)?;
        cluster.node("ash").kill();
        cluster.node("controller-0").restart()?;

        let (code, result) = fail_over_ash(cluster)?;
        assert_eq!((code, promoted(&result)), (Some(1), vec![]));
        assert_refused(&result, "root", "`tidewater host waive ash`");
        cluster.operate("host waive ash")?;
        assert_eq!(fail_over_ash(cluster)?.0, Some(0));
        ensure_failed_over(cluster, &web)
    })
}

fn failing_over_by_itself() -> Result<Builder> {
    Ok(three_hosts()?.args(Role::Controller, &["--failover-after", "10s"]))
}

#[test]
fn a_silent_host_is_failed_over_but_only_to_sync_standbys_that_are_not_in_doubt() -> Result<()> {
    run_scenario(failing_over_by_itself()?.host("elm", "south"), |cluster| {
        let web = protected_vm(cluster)?;
        attached_disk(cluster, "logs", "logger", "--to birch")?;
        attached_disk(cluster, "mail", "post", "--to elm --sync")?;
        let old_guest = Connection::open(&web[0].uri)?;

        cluster.node("ash").pause()?;
        let elm = cluster.node("elm");
        elm.stop()?;
        // A copy whose files were replaced is in doubt, even if they are the same.
        elm.roll_back(&elm.save_state()?)?;
        elm.start()?;
        wait_until("the disks to be promoted", TIMEOUT, || {
            Ok(owners(cluster, &["root", "data"])? == ["birch", "cedar"])
        })?;
        let (_, result) = fail_over_ash(cluster)?;
        assert_refused(&result, "logs", "asynchronous");
        assert_refused(
            &result,
            "mail",
            "`tidewater disk force-start mail --use elm`",
        );

        cluster.node("ash").resume()?;
        ensure!(
            old_guest.write(0, &[1; 512]).is_err(),
            "the old guest has written"
        );
        ensure_failed_over(cluster, &web)
    })
}

#[test]
fn no_host_is_failed_over_while_too_many_are_silent() -> Result<()> {
    run_scenario(failing_over_by_itself()?, |cluster| {
        attached_disk(cluster, "db", "web", "--to birch --sync")?;
        cluster.node("ash").kill();
        cluster.node("cedar").kill();
        await_alert(cluster, "failover_held_back", "2 of 3 hosts are silent")?;
        // Part of the fault: the hosts stay silent for longer than `--failover-after`.
        std::thread::sleep(Duration::from_secs(8));
        assert_eq!(owners(cluster, &["db"])?, ["ash"]);

        cluster.node("cedar").start()?;
        wait_until("the disk to be promoted", TIMEOUT, || {
            Ok(owners(cluster, &["db"])? == ["birch"])
        })?;
        ensure!(
            !cluster
                .alert_kinds()?
                .contains(&"failover_held_back".into())
        );
        Ok(())
    })
}

#[test]
fn a_guest_that_a_failover_has_not_fenced_is_listed_as_refused() -> Result<()> {
    with_cluster(|cluster| {
        cluster.cli().disk_create("db", GIB, "birch")?;
        ensure!(fail_over_ash(cluster)?.0 == Some(0));
        cluster.operate("disk attach db --host ash")?;
        assert_refused(&failover_of_ash(cluster)?, "db", "has not been fenced");
        Ok(())
    })
}

#[test]
fn a_restore_does_not_take_up_a_failover_whose_promotions_have_ended() -> Result<()> {
    with_cluster(|cluster| {
        let _old = protected_vm(cluster)?;
        cluster.node("ash").kill();
        ensure!(fail_over_ash(cluster)?.0 == Some(0));
        cluster.node("ash").start()?;
        let attachment = cluster.operate("disk attach root --host ash")?;
        let guest = Connection::open(attachment["nbd_uri"].as_str().context("no URI")?)?;

        // This is what a roll call makes of a backup that was taken while the failover was being prepared.
        let backup = cluster.sandbox().path("backup.json");
        cluster.back_up_registry(&backup)?;
        let text = std::fs::read_to_string(&backup)?;
        ensure!(text.contains("Done"), "{text}");
        std::fs::write(&backup, text.replace("Done", "Preparing"))?;
        cluster.replace_registry(Some(&backup))?;
        wait_until("the failover to end", TIMEOUT, || {
            Ok(failover_of_ash(cluster)?["state"] == "ended")
        })?;
        guest.write(0, &[1; 512])
    })
}
