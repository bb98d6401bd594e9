//! One guest at a time: rival guests on two hosts, and deleting a disk that is in use.

use std::process::Command;
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tidewater_acceptance::Connection;
use tidewater_device::{Error, Request};
use tidewater_nbd::ClientError;
use tidewater_rig::{
    Cluster, FileSystem, PowerLoss, Role, Run, StandbyState, TIMEOUT, have_root, http, wait_for,
    wait_until,
};

use crate::harness::{ClusterExt, GIB, run_scenario, three_hosts, with_cluster, words};
use crate::in_sync::{InSync, with_sync_standbys};
use crate::registries::back_up;

pub(crate) const OLD: [u8; 512] = [1; 512];
pub(crate) const NEW: [u8; 512] = [2; 512];
const LATE: [u8; 512] = [3; 512];

/// Runs `disk attach db ARGUMENTS`, and returns the attachment's NBD URI.
pub(crate) fn attach(cluster: &Cluster, arguments: &str) -> Result<String> {
    let attachment = cluster.operate(&format!("disk attach db {arguments}"))?;
    Ok(attachment["nbd_uri"]
        .as_str()
        .context("no nbd_uri")?
        .to_owned())
}

/// Makes the disk on ash and attaches it to `host`, whose guest writes [`OLD`].
pub(crate) fn first_guest(cluster: &Cluster, host: &str) -> Result<(String, Connection)> {
    cluster.cli().disk_create("db", GIB, "ash")?;
    let uri = attach(cluster, &format!("--host {host}"))?;
    let guest = Connection::open(&uri)?;
    guest.write(0, &OLD)?;
    Ok((uri, guest))
}

/// The connection stays open, and answers a write and a trim with `EPERM`.
pub(crate) fn ensure_cannot_write(connection: &Connection) -> Result<()> {
    let trim = Request::Zero {
        offset: 0,
        length: 512,
        fua: false,
    };
    for answer in [
        connection.write(0, &LATE),
        connection.execute(trim).map(drop),
    ] {
        let error = answer.err().context("a write was accepted")?;
        let is_refusal = matches!(
            error.downcast_ref(),
            Some(ClientError::Device(Error::NotOwner))
        );
        ensure!(is_refusal, error);
    }
    Ok(())
}

pub(crate) fn ensure_holds(cluster: &Cluster, expected: &[u8]) -> Result<()> {
    let found = Connection::open(&cluster.cli().disk("db")?.attach_uri)?.read(0, 512)?;
    ensure!(found == expected, "the disk holds {}", found[0]);
    Ok(())
}

#[test]
fn plain_exports_only_read_while_the_disk_is_attached() -> Result<()> {
    with_cluster(|cluster| {
        cluster.cli().disk_create("db", GIB, "ash")?;
        let ash = cluster.node("ash");
        let uris = [
            ash.copy_uri("db"),
            ash.follow_uri("db"),
            cluster.node("cedar").follow_uri("db"),
        ];
        let plain = uris
            .iter()
            .map(|uri| Connection::open(uri))
            .collect::<Result<Vec<_>>>()?;
        plain
            .iter()
            .try_for_each(|connection| connection.write(0, &OLD))?;

        let uri = attach(cluster, "--host birch")?;
        Connection::open(&uri)?.write(0, &NEW)?;
        for connection in &plain {
            ensure_cannot_write(connection)?;
            ensure!(connection.read(0, 512)? == NEW[..]);
        }
        ensure!(
            cluster
                .refusal("disk attach db --host cedar")?
                .contains("--successor")
        );
        let address = |host| cluster.node(host).nbd_address().to_string();
        let elsewhere = uri.replace(&address("birch"), &address("cedar"));
        ensure!(
            Connection::open(&elsewhere).is_err(),
            "a second host used the same name"
        );

        cluster.operate("disk detach db --host birch")?;
        ensure!(
            Connection::open(&uri).is_err(),
            "a detached guest came back"
        );
        // A write on an earlier connection could be from before the guest's.
        plain.iter().try_for_each(ensure_cannot_write)?;
        (uris.iter()).try_for_each(|uri| Connection::open(uri)?.write(0, &OLD))
    })
}

#[test]
fn only_a_handover_fences_the_old_one() -> Result<()> {
    with_cluster(|cluster| {
        let (old_uri, old) = first_guest(cluster, "birch")?;
        let abandoned = Connection::open(&attach(cluster, "--host cedar --successor")?)?;
        abandoned.read(0, 512)?;
        abandoned.execute(Request::Flush)?;
        drop(abandoned);
        cluster.operate("disk detach db --host cedar")?;
        old.write(0, &OLD)?;

        let new = Connection::open(&attach(cluster, "--host cedar --successor")?)?;
        old.write(0, &OLD)?;
        cluster.operate("disk handover db --to cedar")?;
        new.execute(Request::Zero {
            offset: 0,
            length: 512,
            fua: false,
        })?;
        ensure_cannot_write(&old)?;
        ensure!(old.execute(Request::Flush).is_err());

        // The guest migrates back, and the one that was left behind must not return with it.
        let returned =
            Connection::open(&attach(cluster, "--host birch --successor --from cedar")?)?;
        ensure_cannot_write(&old)?;
        ensure!(
            Connection::open(&old_uri).is_err(),
            "a fenced guest reconnected"
        );
        cluster.operate("disk handover db --to birch")?;
        returned.write(0, &NEW)?;
        ensure_cannot_write(&new)?;
        ensure_holds(cluster, &NEW)
    })
}

#[test]
fn a_fence_against_a_silent_host_follows_the_disk_through_a_move_and_a_restart() -> Result<()> {
    with_cluster(|cluster| {
        let (_, old) = first_guest(cluster, "cedar")?;
        cluster.node("cedar").pause()?;
        let queued = thread::spawn(move || (old.write(0, &LATE), old));
        let uri = attach(cluster, "--host birch --force")?;
        Connection::open(&uri)?.write(0, &NEW)?;
        cluster.move_to("db", "birch")?;
        cluster.node("birch").restart()?;
        wait_for("birch to serve", TIMEOUT, || {
            Connection::open(&uri)?.write(0, &NEW)
        })?;

        cluster.node("cedar").resume()?;
        let (answer, old) = queued.join().expect("no panic");
        ensure!(answer.is_err(), "the silent host's write was accepted");
        ensure_cannot_write(&old)?;
        ensure_holds(cluster, &NEW)
    })
}

#[test]
fn the_guest_of_a_frozen_owner_gets_errors_after_a_failover() -> Result<()> {
    with_cluster(|cluster| {
        let (_, old) = first_guest(cluster, "ash")?;
        cluster.operate("standby add db --to birch --sync")?;
        cluster
            .cli()
            .wait_for_standby("db", StandbyState::Current)?;
        cluster.node("ash").pause()?;
        let queued = thread::spawn(move || (old.write(0, &LATE), old));
        let early = cluster
            .cli()
            .run(&words("disk attach db --host birch --force"));
        ensure!(
            early.is_err(),
            "a fence was reported that no owner enforces"
        );

        cluster.cli().standby_promote("db")?;
        Connection::open(&attach(cluster, "--host birch --force")?)?.write(0, &NEW)?;
        cluster.node("ash").resume()?;
        let (answer, old) = queued.join().expect("no panic");
        ensure!(answer.is_err(), "the old guest's write was accepted");
        ensure_cannot_write(&old)?;
        ensure_holds(cluster, &NEW)
    })
}

#[test]
fn a_promotion_alone_fences_no_guest() -> Result<()> {
    with_cluster(|cluster| {
        let (uri, guest) = first_guest(cluster, "cedar")?;
        cluster.operate("standby add db --to birch --sync")?;
        cluster
            .cli()
            .wait_for_standby("db", StandbyState::Current)?;
        cluster.node("ash").kill();
        cluster.cli().standby_promote("db")?;
        guest.write(0, &NEW)?;
        Connection::open(&uri)?.write(0, &NEW)
    })
}

#[test]
fn a_fence_by_a_handover_survives_the_death_of_the_owner() -> Result<()> {
    with_sync_standbys(|cluster| {
        let (_, old) = first_guest(cluster, "cedar")?;
        cluster.operate("standby add db --to birch --sync")?;
        let in_sync = InSync::reach(cluster, &["db"])?;
        let new = Connection::open(&attach(cluster, "--host birch --successor")?)?;
        cluster.operate("disk handover db --to birch")?;
        new.write(0, &NEW)?;
        cluster.node("ash").kill();
        in_sync.promote()?;
        ensure!(
            old.write(0, &LATE).is_err(),
            "the old guest wrote to the promoted standby"
        );
        ensure_holds(cluster, &NEW)
    })
}

#[test]
fn a_restored_registry_does_not_take_a_fence_back() -> Result<()> {
    with_cluster(|cluster| {
        let (old_uri, old) = first_guest(cluster, "cedar")?;
        let restore = back_up(cluster)?;
        cluster.node("cedar").pause()?;
        let uri = attach(cluster, "--host birch --force")?;
        Connection::open(&uri)?.write(0, &NEW)?;

        // Only the owner's own files still know of the fence.
        restore()?;
        cluster.node("ash").restart()?;
        cluster.node("birch").restart()?;
        cluster.node("controller-0").start()?;
        cluster.node("cedar").resume()?;
        ensure!(
            old.write(0, &LATE).is_err(),
            "the restore revived the old guest"
        );
        ensure!(
            Connection::open(&old_uri)
                .and_then(|again| again.write(0, &LATE))
                .is_err()
        );
        wait_for("the new guest to write", TIMEOUT, || {
            Connection::open(&uri)?.write(512, &NEW)
        })?;
        assert_eq!(
            cluster.operate("disk show db")?["attached"],
            json!(["birch"])
        );
        ensure_holds(cluster, &NEW)
    })
}

/// Leaves `db` served and attached to cedar, while its standby's host is down with a fence that nobody else knows of.
fn lose_a_fence_everywhere_but_on_the_standby(cluster: &Cluster) -> Result<()> {
    first_guest(cluster, "cedar")?;
    cluster.operate("standby add db --to birch")?;
    let cli = cluster.cli();
    cli.wait_for_standby("db", StandbyState::Current)?;
    let restore = back_up(cluster)?;
    cluster.node("ash").kill();
    let unconfirmed = cli.run(&words("disk attach db --host birch --force"));
    assert_eq!(unconfirmed.err().and_then(|error| error.code), Some(3));

    // The roll call ends without the standby, which alone knows of the fence.
    cluster.node("birch").kill();
    cluster.node("cedar").kill();
    restore()?;
    cluster.node("ash").start()?;
    cluster.node("controller-0").start()?;
    crate::rollbacks::alert(cluster, "disk_waiting")?;
    wait_for("the waiver", TIMEOUT, || {
        cluster.operate("host waive birch cedar")
    })?;
    wait_for("the disk to be served", TIMEOUT, || {
        ensure_holds(cluster, &OLD)
    })?;
    cluster.node("cedar").start()
}

#[test]
fn a_restored_registry_learns_a_fence_that_only_the_next_owner_has_stored() -> Result<()> {
    with_cluster(|cluster| {
        lose_a_fence_everywhere_but_on_the_standby(cluster)?;
        // An owner that served would have that standby replaced before it could take the disk.
        let (ash, image) = (cluster.node("ash"), cluster.image("db", "ash")?);
        ash.kill();
        std::fs::remove_dir_all(image.parent().expect("an image has a directory"))?;
        ash.start()?;
        crate::rollbacks::alert(cluster, "copy_missing")?;
        cluster.node("birch").start()?;
        wait_for("the standby to be a candidate", TIMEOUT, || {
            cluster.operate("disk force-start db --use birch")
        })?;
        wait_for("the record to list the attachment", TIMEOUT, || {
            let attached = &cluster.operate("disk show db")?["attached"];
            ensure!(*attached == json!(["birch"]), "{attached}");
            Ok(())
        })?;
        Connection::open(&attach(cluster, "--host birch")?)?.write(0, &NEW)
    })
}

/// A standby that reaches its owner but no controller stays in sync, and is not replaced for its fence.
#[test]
fn a_standby_that_is_promoted_after_a_restore_drops_a_fence_that_was_never_confirmed() -> Result<()>
{
    if !have_root() {
        return Ok(());
    }
    let hosts = three_hosts()?.namespaces();
    run_scenario(hosts.file_systems(FileSystem::Ext4, GIB / 2), |cluster| {
        first_guest(cluster, "cedar")?;
        cluster.operate("standby add db --to birch --sync")?;
        let (cli, controller) = (cluster.cli(), cluster.node("controller-0"));
        cli.wait_for_standby("db", StandbyState::Current)?;
        let restore = back_up(cluster)?;
        cluster.partition(&["ash"], &["controller-0"])?;
        let unconfirmed = cli.run(&words("disk attach db --host birch --force"));
        assert_eq!(unconfirmed.err().and_then(|error| error.code), Some(3));

        // The power cut drops the orders that are still on their way to ash.
        cluster.partition(&["birch"], &["controller-0"])?;
        controller.cut_power(PowerLoss::Total)?;
        controller.restore_power()?;
        restore()?;
        cluster.rejoin(&["ash"], &["controller-0"])?;
        controller.start()?;
        wait_for("the waiver", TIMEOUT, || {
            cluster.operate("host waive birch")
        })?;
        wait_for("the old guest to write", TIMEOUT, || {
            Connection::open(&attach(cluster, "--host cedar")?)?.write(0, &OLD)
        })?;

        // No view shows this while the standby's host is silent.
        wait_until("the standby to be in sync again", TIMEOUT, || {
            Ok(controller.log()?.matches("MarkInSync").count() > 1)
        })?;
        cluster.node("ash").kill();
        cluster.heal()?;
        wait_for("the promotion", TIMEOUT, || {
            cluster.operate("standby promote db")
        })?;
        wait_for("the record to list the attachment", TIMEOUT, || {
            let disk = cluster.operate("disk show db")?;
            let agrees = disk["owner"] == "birch" && disk["attached"] == json!(["cedar"]);
            ensure!(agrees, "{disk}");
            Ok(())
        })?;
        let guest = Connection::open(&attach(cluster, "--host cedar")?)?;
        guest.write(0, &OLD)?;
        ensure!(attach(cluster, "--host birch").is_err());
        Connection::open(&attach(cluster, "--host birch --force")?)?.write(0, &NEW)?;
        ensure!(guest.write(0, &OLD).is_err());
        Ok(())
    })
}

/// The backup has neither the promotion nor the fence, and names another owner.
#[test]
fn a_restored_registry_learns_a_fence_from_an_owner_that_was_promoted_after_the_backup()
-> Result<()> {
    with_cluster(|cluster| {
        let (old_uri, _) = first_guest(cluster, "cedar")?;
        cluster.operate("standby add db --to birch")?;
        let cli = cluster.cli();
        cli.wait_for_standby("db", StandbyState::Current)?;
        let restore = back_up(cluster)?;
        cli.standby_promote("db")?;
        // The former owner must not hear of the fence, as the disk's next standby.
        cluster.node("ash").kill();
        cluster.node("cedar").kill();
        let uri = attach(cluster, "--host birch --force")?;
        Connection::open(&uri)?.write(0, &NEW)?;

        restore()?;
        cluster.node("birch").restart()?;
        cluster.node("controller-0").start()?;
        cluster.node("ash").start()?;
        cluster.node("cedar").start()?;
        wait_for("the record to list the attachment", TIMEOUT, || {
            let disk = cluster.operate("disk show db")?;
            let is_learnt = disk["owner"] == "birch" && disk["attached"] == json!(["birch"]);
            ensure!(is_learnt, "{disk}");
            Ok(())
        })?;
        wait_for("the new guest to write", TIMEOUT, || {
            Connection::open(&attach(cluster, "--host birch")?)?.write(512, &NEW)
        })?;
        let late = Connection::open(&old_uri).and_then(|old| old.write(0, &LATE));
        ensure!(late.is_err(), "the restore revived the old guest");
        ensure_holds(cluster, &NEW)
    })
}

#[test]
fn a_standby_that_returns_with_a_lost_fence_is_replaced_and_fences_nobody() -> Result<()> {
    with_cluster(|cluster| {
        lose_a_fence_everywhere_but_on_the_standby(cluster)?;
        let first_standby = cluster.image("db", "birch")?;
        let guest = wait_for("cedar to be back", TIMEOUT, || {
            Connection::open(&attach(cluster, "--host cedar")?)
        })?;
        cluster.node("birch").start()?;
        wait_for("the standby to be replaced", TIMEOUT, || {
            ensure!(!first_standby.exists() || cluster.image("db", "birch")? != first_standby);
            Ok(())
        })?;
        let cli = cluster.cli();
        cli.wait_for_standby("db", StandbyState::Current)?;
        cli.standby_promote("db")?;
        guest.write(0, &NEW)?;
        let disk = cluster.operate("disk show db")?;
        ensure!(
            disk["owner"] == "birch" && disk["attached"] == json!(["cedar"]),
            "{disk}"
        );
        Ok(())
    })
}

#[test]
fn a_disk_in_use_is_deleted_only_by_force() -> Result<()> {
    with_cluster(|cluster| {
        cluster.cli().disk_create("db", GIB, "ash")?;
        let guest = Connection::open(&cluster.node("cedar").follow_uri("db"))?;
        ensure!(
            cluster
                .refusal("disk delete db")?
                .contains("a guest on cedar")
        );
        guest.write(0, &OLD)?;
        drop(guest);
        cluster.cli().disk_delete("db")?;

        drop(first_guest(cluster, "birch")?);
        ensure!(
            cluster
                .refusal("disk delete db")?
                .contains("attached to birch")
        );
        let guest = Connection::open(&attach(cluster, "--host birch")?)?;
        cluster.operate("disk delete db --force")?;
        ensure!(guest.write(0, &LATE).is_err());
        Ok(())
    })
}

#[test]
fn a_guest_on_a_silent_host_keeps_its_disk_from_being_deleted_until_that_host_dies() -> Result<()> {
    with_cluster(|cluster| {
        cluster.cli().disk_create("db", GIB, "ash")?;
        let guest = Connection::open(&cluster.node("cedar").follow_uri("db"))?;
        guest.write(0, &OLD)?;
        cluster.node("cedar").pause()?;
        ensure!(
            cluster
                .refusal("disk delete db")?
                .contains("a guest on cedar")
        );
        cluster.node("cedar").kill();
        cluster.operate("disk delete db").map(drop)
    })
}

#[test]
fn the_printed_uris_work_under_tls() -> Result<()> {
    run_scenario(three_hosts()?.tls(true), |cluster| {
        let disk = cluster.cli().disk_create("db", GIB, "ash")?;
        let certificates = cluster.issue("guest", "db")?;
        for uri in [
            &disk.attach_uri,
            &disk.copies[0].uri,
            &attach(cluster, "--host birch")?,
        ] {
            let uri = format!("{uri}?tls-certificates={}", certificates.display());
            cluster
                .client()
                .command("nbdinfo")
                .arg("--size")
                .arg(uri)
                .run()?;
        }
        Ok(())
    })
}

#[test]
fn an_attachments_nbd_socket_opens_only_that_attachment_and_goes_with_it() -> Result<()> {
    run_scenario(three_hosts()?.tls(true), |cluster| {
        let attach = |disk: &str| {
            cluster.cli().disk_create(disk, GIB, "ash")?;
            cluster.operate(&format!("disk attach {disk} --host birch"))
        };
        let (db, other) = (attach("db")?, attach("other")?);
        let text = |value: &serde_json::Value| value.as_str().unwrap_or_default().to_owned();
        let socket = text(&db["socket"]).replace("db.sock", "db.nbd");
        let open = |export: &str| {
            let uri = format!("nbd+unix:///{export}?socket={socket}");
            Command::new("nbdinfo").args(["--size", &uri]).run()
        };

        open(&text(&db["nbd_export"]))?;
        for export in [&text(&other["nbd_export"]), "follow/other", "db"] {
            ensure!(open(export).is_err(), "it opened {export}");
        }
        let plain = format!("nbd+unix:///follow/db?socket={socket}");
        (Command::new("nbdinfo").args(["--is", "read-only", &plain])).run()?;

        cluster.operate("disk detach db --host birch")?;
        wait_until("the socket to go", TIMEOUT, || Ok(!fs::exists(&socket)?))
    })
}

#[test]
fn an_attachment_whose_socket_cannot_be_made_is_not_reported_as_refused() -> Result<()> {
    with_cluster(|cluster| {
        first_guest(cluster, "birch")?;
        let obstacle = cluster.node("cedar").data_dir().join("vhost");
        fs::write(&obstacle, "")?;

        // Exit 1 would tell a script that birch's guest carries on, but that guest is fenced.
        let failure = cluster
            .cli()
            .run(&words("disk attach db --host cedar --force"))
            .err();
        let failure = failure.context("the attachment has no socket")?;
        ensure!(
            failure.code == Some(3) && failure.message.contains("--vhost-dir"),
            failure
        );

        fs::remove_file(&obstacle)?;
        let uri = wait_for("the socket", TIMEOUT, || attach(cluster, "--host cedar"))?;
        Connection::open(&uri)?.write(0, &NEW)
    })
}

#[test]
fn a_migration_is_not_confirmed_while_the_owner_still_lets_plain_exports_write() -> Result<()> {
    with_cluster(|cluster| {
        cluster.cli().disk_create("db", GIB, "ash")?;
        cluster.node("ash").pause()?;
        let exit_code = |line| {
            cluster
                .cli()
                .run(&words(line))
                .err()
                .and_then(|error| error.code)
        };
        thread::scope(|scope| {
            let first = scope.spawn(|| exit_code("disk attach db --host birch"));
            wait_for("the first attachment to be recorded", TIMEOUT, || {
                ensure!(cluster.operate("disk show db")?["attached"] == json!(["birch"]));
                Ok(())
            })?;
            assert_eq!(
                exit_code("disk attach db --host cedar --successor"),
                Some(3)
            );
            assert_eq!(first.join().expect("the command does not panic"), Some(3));
            Ok(())
        })
    })
}

/// A restored registry learns from the copies which numbers have been issued. If it issued a number
/// again, a guest that holds the first attachment with that number could use the second.
#[test]
fn a_migration_is_not_confirmed_until_the_owner_has_stored_its_attachment() -> Result<()> {
    with_cluster(|cluster| {
        first_guest(cluster, "birch")?;
        cluster.node("ash").kill();
        let early = cluster
            .cli()
            .run(&words("disk attach db --host cedar --successor"));
        assert_eq!(early.err().and_then(|error| error.code), Some(3));

        cluster.node("ash").start()?;
        let uri = wait_for("the owner to confirm", TIMEOUT, || {
            attach(cluster, "--host cedar --successor")
        })?;
        cluster.operate("disk handover db --to cedar")?;
        Connection::open(&uri)?.write(0, &NEW)
    })
}

#[test]
fn forcing_keeps_the_attachment_that_the_hosts_guest_is_connected_through() -> Result<()> {
    with_cluster(|cluster| {
        let (uri, guest) = first_guest(cluster, "ash")?;
        let waiting = Connection::open(&attach(cluster, "--host ash --successor")?)?;
        ensure!(attach(cluster, "--host ash --force")? == uri);
        guest.write(0, &NEW)?;
        ensure_cannot_write(&waiting)
    })
}

#[test]
fn the_guest_of_a_deleted_disk_does_not_keep_its_namesake_attached() -> Result<()> {
    with_cluster(|cluster| {
        let _idle = first_guest(cluster, "ash")?;
        cluster.operate("disk delete db --force")?;
        drop(first_guest(cluster, "ash")?);
        wait_for("the detachment", TIMEOUT, || {
            cluster.operate("disk detach db --host ash")
        })?;
        cluster.operate("disk delete db").map(drop)
    })
}

#[test]
fn the_guest_of_a_deleted_disk_does_not_keep_its_namesake_on_another_host_in_use() -> Result<()> {
    with_cluster(|cluster| {
        let _idle = first_guest(cluster, "birch")?;
        cluster.operate("disk delete db --force")?;
        cluster.operate("disk create db --size 1M --host ash")?;
        let user = Connection::open(&cluster.node("birch").follow_uri("db"))?;
        cluster.refusal("disk delete db")?;
        drop(user);
        wait_for("the deletion", TIMEOUT, || {
            cluster.operate("disk delete db")
        })
        .map(drop)
    })
}

#[test]
fn a_host_is_not_safe_while_an_idle_guest_has_yet_to_reconnect() -> Result<()> {
    run_scenario(three_hosts()?.tls(false), |cluster| {
        let (uri, _idle) = first_guest(cluster, "birch")?;
        let birch = cluster.node("birch");
        let controller = cluster.with_role(Role::Controller).next().context("none")?;
        let shown = || {
            http(
                controller.listen_address(),
                "GET /v1/hosts/birch",
                "",
                TIMEOUT,
            )
        };
        let is_awaited = || Ok(shown()?.contains("may be idle"));
        birch.stop()?;
        birch.start()?;
        wait_until("the guest to be awaited", TIMEOUT, is_awaited)?;
        birch.restart()?;
        wait_until("the guest to be awaited alone", 2 * TIMEOUT, || {
            let shown = shown()?;
            let has_other_reason = shown.contains("are connected") || shown.contains("yet to say");
            Ok(shown.contains("may be idle") && !has_other_reason)
        })?;
        ensure!(shown()?.contains(r#""safe_to_power_off":false"#));

        // Nothing shows that a client on TCP has gone for good, so that takes the operator's word.
        wait_for("the agent", TIMEOUT, || Connection::open(&uri))?.write(0, &NEW)?;
        wait_until("the guest to be awaited again", TIMEOUT, is_awaited)?;
        cluster.operate("disk detach db --host birch")?;
        wait_until("the host to be safe", TIMEOUT, || {
            Ok(shown()?.contains(r#""safe_to_power_off":true"#))
        })
    })
}

#[test]
fn a_guest_that_connected_just_before_its_agent_was_killed_is_awaited() -> Result<()> {
    run_scenario(three_hosts()?.tls(false), |cluster| {
        cluster.cli().disk_create("db", GIB, "ash")?;
        let uri = attach(cluster, "--host birch")?;
        let birch = cluster.node("birch");
        let _idle = Connection::open(&uri)?;
        birch.kill();
        birch.start()?;
        let controller = cluster.with_role(Role::Controller).next().context("none")?;
        wait_until("the guest to be awaited", TIMEOUT, || {
            let address = controller.listen_address();
            Ok(http(address, "GET /v1/hosts/birch", "", TIMEOUT)?.contains("may be idle"))
        })
    })
}

#[test]
fn a_socket_is_named_by_the_data_directory_as_written_although_that_is_a_link() -> Result<()> {
    crate::harness::with_cluster(|cluster| {
        let (ash, elsewhere) = (cluster.node("ash"), cluster.sandbox().path("elsewhere"));
        ash.stop()?;
        std::fs::rename(ash.data_dir(), &elsewhere)?;
        std::os::unix::fs::symlink(&elsewhere, ash.data_dir())?;
        ash.start()?;
        cluster.wait_until_up()?;
        cluster.operate("disk create db --size 1M --host ash")?;
        let attached = cluster.operate("disk attach db --host ash")?;
        let socket = ash.data_dir().join("vhost/db.sock");
        ensure!(attached["socket"].as_str() == socket.to_str(), "{attached}");
        Ok(())
    })
}
