//! Who may open which export, as libnbd and QEMU find.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use tidewater_acceptance::{Connection, Guest, Layout, Pattern};
use tidewater_rig::{Run, StandbyState, TIMEOUT, wait_for};

use super::{refused, reissue, showing, tenant, under_tls};
use crate::harness::{ClusterExt, GIB, MIB, words};

pub(super) fn nbdinfo(flag: &str, uri: &str) -> Result<String> {
    Command::new("nbdinfo").args([flag, uri]).run()
}

#[test]
fn a_disk_opens_to_its_guest_through_any_host_and_to_operators_and_to_nobody_else() -> Result<()> {
    under_tls(|cluster| {
        let (guest, _) = tenant(cluster, "db", "ash")?;
        tenant(cluster, "web", "ash")?;
        let ash = cluster.node("ash");
        let cedar = cluster.node("cedar");
        for uri in [
            ash.copy_uri("db"),
            ash.follow_uri("db"),
            cedar.follow_uri("db"),
        ] {
            refused(nbdinfo("--size", &uri), "TLS")?;
            for (role, name) in [
                ("guest", "web"),
                ("viewer", "db"),
                ("host", "db"),
                ("controller", "db"),
            ] {
                refused(
                    nbdinfo("--size", &showing(&cluster.issue(role, name)?, &uri)),
                    "policy",
                )?;
            }
            for (role, name) in [("guest", "db"), ("operator", "olga")] {
                let is_forwarded = uri == cedar.follow_uri("db");
                let uri = showing(&cluster.issue(role, name)?, &uri);
                if role == "operator" && is_forwarded {
                    refused(nbdinfo("--size", &uri), "policy")?;
                    cluster.operate("standby add db --to cedar")?;
                }
                nbdinfo("--content", &uri).and_then(|_| guest.verify(&uri))?;
            }
        }

        let anonymous = cluster.sandbox().path("anonymous");
        fs::create_dir(&anonymous)?;
        fs::copy(
            cluster.issue("guest", "db")?.join("ca-cert.pem"),
            anonymous.join("ca-cert.pem"),
        )?;
        refused(
            nbdinfo("--size", &showing(&anonymous, &ash.copy_uri("db"))),
            "",
        )?;
        let listed = nbdinfo("--list", &cluster.guest_uri(&ash.copy_uri(""), "db")?)?;
        ensure!(
            listed.contains("export=\"db\"") && !listed.contains("web\""),
            "{listed}"
        );
        Ok(())
    })
}

#[test]
fn a_backup_opens_to_the_same_certificates_as_its_disk() -> Result<()> {
    under_tls(|cluster| {
        let (guest, _) = tenant(cluster, "db", "ash")?;
        cluster.operate("standby add db --to cedar")?;
        cluster
            .cli()
            .wait_for_standby("db", StandbyState::Current)?;
        let begun = cluster.operate("backup begin db --name monday --since sunday")?;
        assert_eq!(begun["disks"][0]["host"], "cedar");
        let uri = begun["disks"][0]["uri"].as_str().context("no URI")?;
        let map = "--map=qemu:dirty-bitmap:sunday";
        refused(nbdinfo(map, &uri.replace("nbds:", "nbd:")), "TLS")?;
        for (role, name) in [("guest", "web"), ("viewer", "db"), ("host", "ash")] {
            let certificates = cluster.issue(role, name)?;
            refused(nbdinfo(map, &showing(&certificates, uri)), "policy")?;
        }
        let as_web = showing(
            &cluster.issue("guest", "web")?,
            &uri.replace("/db/", "/web/"),
        );
        refused(nbdinfo("--size", &as_web), "")?;
        for (role, name) in [("guest", "db"), ("operator", "olga")] {
            let uri = showing(&cluster.issue(role, name)?, uri);
            nbdinfo(map, &uri).and_then(|_| guest.verify(&uri))?;
        }
        let viewer = cluster
            .cli()
            .with_identity(&cluster.issue("viewer", "vera")?);
        refused(viewer.run(&words("backup end db --name monday")), "may not")
    })
}

#[test]
fn a_snapshot_opens_to_the_same_certificates_as_its_disk() -> Result<()> {
    under_tls(|cluster| {
        let (guest, _) = tenant(cluster, "db", "ash")?;
        tenant(cluster, "web", "ash")?;
        let taken = cluster.operate("snapshot create db --name monday")?;
        let uri = taken["disks"][0]["uri"].as_str().context("no URI")?;
        refused(nbdinfo("--size", &uri.replace("nbds:", "nbd:")), "TLS")?;
        for (role, name) in [("guest", "web"), ("viewer", "db"), ("host", "ash")] {
            let certificates = cluster.issue(role, name)?;
            refused(nbdinfo("--size", &showing(&certificates, uri)), "policy")?;
        }
        let as_web = uri.replace("/db/", "/web/");
        refused(
            nbdinfo("--size", &showing(&cluster.issue("guest", "web")?, &as_web)),
            "",
        )?;
        for (role, name) in [("guest", "db"), ("operator", "olga")] {
            guest.verify(&showing(&cluster.issue(role, name)?, uri))?;
        }
        Ok(())
    })
}

#[test]
fn a_deleted_disks_certificate_opens_no_export_of_the_next_disk_of_its_name() -> Result<()> {
    under_tls(|cluster| {
        let early = cluster.issue("guest", "web")?;
        tenant(cluster, "db", "ash")?;
        let former = cluster.sandbox().path("former");
        fs::rename(cluster.issue("guest", "db")?, &former)?;
        cluster.operate("disk delete db --force")?;
        let created = cluster.cli().disk_create("db", GIB, "ash")?;
        // A certificate from a clock that runs ahead would look like this one.
        let dated_later = cluster.issue("guest", "db")?;
        let rightful = cluster.renew_guest("db")?;
        let uri = cluster.guest_uri(&created.attach_uri, "db")?;
        let guest = Guest::install(Layout::scattered(GIB, 4 * MIB), &uri)?;
        cluster.operate("standby add db --to birch")?;
        (cluster.cli()).wait_for_standby("db", StandbyState::Current)?;
        let begun = cluster.operate("backup begin db --name monday")?;
        let backup = begun["disks"][0]["uri"].as_str().context("no URI")?;
        let [ash, birch, cedar] = ["ash", "birch", "cedar"].map(|it| cluster.node(it));
        for uri in [
            ash.copy_uri("db"),
            birch.copy_uri("db"),
            ash.follow_uri("db"),
            cedar.follow_uri("db"),
            backup.to_owned(),
        ] {
            for stranger in [&former, &dated_later] {
                refused(nbdinfo("--size", &showing(stranger, &uri)), "policy")?;
            }
            guest.verify(&showing(&rightful, &uri))?;
        }
        // The deletion has cost no revocation, and has left other names alone.
        let web = cluster.cli().disk_create("web", 1 << 20, "ash")?;
        nbdinfo("--size", &showing(&early, &web.attach_uri))?;
        assert_eq!(cluster.operate("tls revoked")?, serde_json::json!([]));
        Ok(())
    })
}

#[test]
fn qemu_is_vouched_for_under_either_version_of_tls() -> Result<()> {
    under_tls(|cluster| {
        tenant(cluster, "db", "ash")?;
        let directory = cluster.issue("guest", "db")?;
        let cedar = cluster.node("cedar").nbd_address();
        for version in ["1.2", "1.3"] {
            let credentials = format!(
                "tls-creds-x509,id=tls,endpoint=client,dir={},priority=NORMAL:-VERS-ALL:+VERS-TLS{version}",
                directory.display()
            );
            let host = cedar.ip();
            let port = cedar.port();
            let export =
                format!("driver=nbd,host={host},port={port},export=follow/db,tls-creds=tls");
            let mut qemu = Command::new("timeout");
            qemu.args([
                "120",
                "qemu-io",
                "--object",
                &credentials,
                "--image-opts",
                &export,
            ]);
            qemu.args(["-c", "write -P 7 0 4K", "-c", "read -P 7 0 4K"])
                .run()?;
        }
        Ok(())
    })
}

#[test]
fn an_expired_certificate_opens_nothing_but_its_open_connection_follows_the_disk() -> Result<()> {
    under_tls(|cluster| {
        tenant(cluster, "db", "ash")?;
        let uri = cluster.guest_uri(&cluster.node("cedar").follow_uri("db"), "db")?;
        let open = wait_for("the guest to connect in time", TIMEOUT, || {
            reissue(cluster, "guest", "db", "--valid-for 3s").and_then(|_| Connection::open(&uri))
        })?;
        open.write(0, &[7; 512])?;
        wait_for("the certificate to expire", TIMEOUT, || {
            refused(nbdinfo("--size", &uri), "")
        })?;
        cluster.move_to("db", "birch")?;
        assert_eq!(open.read(0, 512)?, [7; 512][..]);
        Ok(())
    })
}

#[test]
fn a_unix_socket_needs_no_certificate_and_reaches_only_the_hosts_own_disks() -> Result<()> {
    under_tls(|cluster| {
        let (guest, _) = tenant(cluster, "db", "ash")?;
        let cedar = cluster.node("cedar");
        let socket = cluster.sandbox().path("nbd.sock");
        cedar.kill();
        cedar.start_with(|agent| {
            agent.arg("--nbd-socket").arg(&socket);
        })?;
        let uri = format!("nbd+unix:///follow/db?socket={}", socket.display());
        wait_for("a refusal", TIMEOUT, || {
            refused(Connection::open(&uri), "disk attach db")
        })?;
        assert_eq!(socket.metadata()?.permissions().mode() & 0o777, 0o660);

        cluster.move_to("db", "cedar")?;
        let mut writing = guest.start(&uri, Pattern::Random)?;
        cluster.move_to("db", "birch")?;
        writing.wait_for_more().and_then(|()| writing.stop())?;
        guest.verify(&uri)
    })
}
