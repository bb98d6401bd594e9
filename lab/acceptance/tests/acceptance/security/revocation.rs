//! Revoking the certificates of every role.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tidewater_acceptance::Connection;
use tidewater_api::Revocation;
use tidewater_api::agent::Orders;
use tidewater_rig::{Cluster, Run, Store, TIMEOUT, built_binary, wait_for, wait_until};
use tidewater_transport::{Role, Security, authority};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

use super::rogue::{Rogue, speak};
use super::{refused, reissue, showing, tenant, under_tls};
use crate::harness::{ClusterExt, run_scenario, three_hosts, words};

fn authority_of(cluster: &Cluster) -> Result<PathBuf> {
    Ok(cluster.issue("operator", "rig")?.with_file_name("ca"))
}

/// Issues one more certificate to a name, into a new directory.
fn issue_another(cluster: &Cluster, role: Role, name: &str) -> Result<PathBuf> {
    let out = cluster
        .sandbox()
        .path(&format!("tls-{}", fastrand::u64(..)));
    let validity = authority::DEFAULT_VALIDITY;
    authority::issue(&authority_of(cluster)?, role, name, &[], validity, &out)?;
    Ok(out)
}

fn revoke_file(path: &Path) -> String {
    format!("tls revoke --certificate {}", path.display())
}

/// Waits until `host` refuses the guest's certificate in `directory`.
fn wait_for_refusal(cluster: &Cluster, host: &str, directory: &Path) -> Result<()> {
    let uri = showing(directory, &cluster.node(host).follow_uri("db"));
    wait_for(&format!("{host} to refuse it"), TIMEOUT, || {
        refused(Connection::open(&uri), "CertificateRevoked")
    })
}

#[test]
fn revoking_something_that_does_not_exist_is_an_error() -> Result<()> {
    under_tls(|cluster| {
        let authority = authority_of(cluster)?.display().to_string();
        let olga = cluster
            .cli()
            .with_identity(&cluster.issue("operator", "olga")?);
        let strangers = cluster.sandbox().path("strangers");
        authority::init(&strangers)?;
        let validity = authority::DEFAULT_VALIDITY;
        authority::issue(
            &strangers,
            Role::Operator,
            "olga",
            &[],
            validity,
            &strangers,
        )?;

        for line in [
            "host revoke birhc".to_owned(),
            "host revoke olga".to_owned(),
            "tls revoke --role guest --name db".to_owned(),
            format!("tls revoke --role operator --name olag --authority {authority}"),
            format!("tls revoke --role viewer --name olga --authority {authority}"),
            format!("tls revoke --serial 0badc0de --authority {authority}"),
            revoke_file(&strangers),
        ] {
            cluster.refusal(&line)?;
        }
        assert_eq!(cluster.operate("tls revoked")?, Value::Array(Vec::new()));

        // The authority has no record of a certificate that other software issued.
        cluster.operate("tls revoke --role operator --name olga --force")?;
        refused(olga.hosts(), "revoked")
    })
}

#[test]
fn a_revoked_operator_or_viewer_is_cut_off_and_stays_out_after_a_restart() -> Result<()> {
    under_tls(|cluster| {
        let authority = authority_of(cluster)?.display().to_string();
        for role in ["operator", "viewer"] {
            let olga = cluster.cli().with_identity(&cluster.issue(role, "olga")?);
            let open = Rogue::new(cluster, role, "olga")?.api;
            speak(async {
                open.status().await?;
                cluster.operate(&format!(
                    "tls revoke --role {role} --name olga --authority {authority}"
                ))?;
                refused(open.status().await, "revoked")
            })?;

            cluster.node("controller-0").restart()?;
            cluster.wait_until_up()?;
            refused(olga.hosts(), "revoked")?;
            reissue(cluster, role, "olga", "")?;
            olga.hosts()?;
        }
        Ok(())
    })
}

#[test]
fn a_wait_whose_certificate_is_revoked_exits_3_because_its_move_goes_on() -> Result<()> {
    under_tls(|cluster| {
        cluster.operate("disk create db --size 1M --host ash")?;
        let olga = (cluster.cli()).with_identity(&cluster.issue("operator", "olga")?);
        let mut command = olga.command(&words("move start db --to birch --hold --wait --json"));
        let mut waiting = (command.stdout(Stdio::null()).stderr(Stdio::piped())).spawn()?;
        let mut progress = BufReader::new(waiting.stderr.take().context("no stderr")?);
        progress.read_line(&mut String::new())?;

        cluster.operate("tls revoke --role operator --name olga --force")?;

        let code = wait_for("the command to end", TIMEOUT, || {
            waiting.try_wait()?.context("it still runs")
        })?;
        assert_eq!(code.code(), Some(3));
        Ok(())
    })
}

#[test]
fn a_registry_that_has_lost_a_revocation_takes_it_back_before_it_makes_any_change() -> Result<()> {
    under_tls(|cluster| {
        let (_, uri) = tenant(cluster, "db", "ash")?;
        let stolen = cluster.issue("operator", "mallory")?;
        let controller = cluster.node("controller-0");
        controller.stop()?;
        let saved_state = controller.save_state()?;
        controller.start()?;
        cluster.wait_until_up()?;
        cluster.operate("tls revoke --role guest --name db")?;
        cluster.operate("tls revoke --role operator --name mallory --force")?;
        let file = cluster.node("ash").data_dir().join("revocations.json");
        wait_until("ash to store both revocations", TIMEOUT, || {
            Ok(std::fs::read_to_string(&file).is_ok_and(|stored| stored.contains("mallory")))
        })?;

        controller.kill();
        controller.roll_back(&saved_state)?;
        controller.start()?;
        let deletion = cluster
            .cli()
            .with_identity(&stolen)
            .run(&["disk", "delete", "db"]);
        ensure!(deletion.is_err(), "the thief has deleted the disk");
        ensure!(Connection::open(&uri).is_err(), "the guest is back");
        cluster.cli().disk("db")?;
        wait_until("both to be listed", TIMEOUT, || {
            let revoked = cluster.operate("tls revoked")?;
            Ok(revoked.as_array().is_some_and(|all| all.len() == 2))
        })
    })
}

#[test]
fn agents_keep_a_revocation_that_the_registry_has_lost_and_an_alert_says_so() -> Result<()> {
    under_tls(|cluster| {
        let (_, uri) = tenant(cluster, "db", "ash")?;
        let controller = cluster.node("controller-0");
        controller.stop()?;
        let saved_state = controller.save_state()?;
        controller.start()?;
        cluster.wait_until_up()?;
        cluster.operate("tls revoke --role guest --name db")?;
        wait_until("ash to refuse the guest", TIMEOUT, || {
            let is_stored = cluster
                .node("ash")
                .data_dir()
                .join("revocations.json")
                .exists();
            Ok(is_stored && Connection::open(&uri).is_err())
        })?;

        // A revocation without its proof is one that an earlier version has stored, or that a host has made up.
        controller.kill();
        for host in cluster.with_role(tidewater_rig::Role::Agent) {
            host.kill();
            let file = host.data_dir().join("revocations.json");
            if let Ok(stored) = std::fs::read_to_string(&file) {
                std::fs::write(file, stored.replace(r#""proof":"#, r#""unknown":"#))?;
            }
            host.start()?;
        }
        controller.roll_back(&saved_state)?;
        controller.start()?;
        let is_firing = || Ok(cluster.alert_kinds()?.contains(&"revocation_lost".into()));
        wait_until("the alert to fire", TIMEOUT, is_firing)?;
        ensure!(Connection::open(&uri).is_err(), "the guest is back");

        cluster.operate("tls revoke --role guest --name db")?;
        wait_until("the alert to end", TIMEOUT, || Ok(!is_firing()?))
    })
}

#[test]
fn a_revoked_guest_is_cut_off_and_stays_out_of_an_agent_that_restarts_alone() -> Result<()> {
    under_tls(|cluster| {
        let (guest, uri) = tenant(cluster, "db", "ash")?;
        let certificates = cluster.issue("guest", "db")?;
        let forwarded = showing(&certificates, &cluster.node("birch").follow_uri("db"));
        let connections = [Connection::open(&uri)?, Connection::open(&forwarded)?];

        cluster.operate("tls revoke --role guest --name db")?;
        for connection in connections {
            wait_until("the connection to end", TIMEOUT, || {
                Ok(connection.read(0, 512).is_err())
            })?;
        }
        let ash = cluster.node("ash");
        wait_until("ash to store the revocation", TIMEOUT, || {
            Ok(ash.data_dir().join("revocations.json").exists())
        })?;
        cluster.node("controller-0").kill();
        ash.restart()?;
        wait_for_refusal(cluster, "ash", &certificates)?;

        cluster.node("controller-0").start()?;
        reissue(cluster, "guest", "db", "")?;
        wait_for("the new certificate to work", TIMEOUT, || {
            guest.verify(&uri)
        })
    })
}

#[test]
fn one_certificate_is_revoked_by_its_file_or_its_serial_and_its_namesakes_are_not() -> Result<()> {
    under_tls(|cluster| {
        let (_, uri) = tenant(cluster, "db", "ash")?;
        let kept = Connection::open(&uri)?;
        let by_file = issue_another(cluster, Role::Guest, "db")?;
        let by_serial = issue_another(cluster, Role::Guest, "db")?;
        let authority = authority_of(cluster)?;
        let mut list = Command::new(built_binary()?);
        let listed = list.args(words("tls list --json")).arg(&authority).run()?;
        let listed: Vec<Value> = serde_json::from_str(&listed)?;
        let newest = listed.iter().rfind(|entry| entry["role"] == "guest");
        let serial = newest
            .and_then(|entry| entry["serial"].as_str())
            .context("none is listed")?;

        cluster.operate(&revoke_file(&by_file.join("client-cert.pem")))?;
        cluster.operate(&format!(
            "tls revoke --serial {serial} --authority {}",
            authority.display()
        ))?;
        wait_for_refusal(cluster, "ash", &by_file)?;
        wait_for_refusal(cluster, "ash", &by_serial)?;
        kept.read(0, 512).map(drop)
    })
}

#[test]
fn the_owner_ends_a_session_that_a_host_forwards_for_a_revoked_guest() -> Result<()> {
    under_tls(|cluster| {
        tenant(cluster, "db", "ash")?;
        let cedar = Rogue::new(cluster, "host", "cedar")?;
        speak(async {
            let record = cedar.record("db").await?;
            let cert_proof = cedar
                .meet(&Security::load(cluster.issue("guest", "db")?)?)
                .await?;
            let session = cedar.forward(&record, Some(cert_proof.clone())).await;
            let mut session = session.map_err(anyhow::Error::msg)?;

            cluster.operate("tls revoke --role guest --name db")?;
            ensure!(
                session.read_u8().await.is_err(),
                "the session should have ended"
            );
            refused(cedar.forward(&record, Some(cert_proof)).await, "Revoked")
        })
    })
}

#[test]
fn a_host_stops_forwarding_to_a_revoked_owner_until_it_has_a_new_certificate() -> Result<()> {
    under_tls(|cluster| {
        tenant(cluster, "db", "ash")?;
        let birch = cluster.node("birch");
        let uri = showing(&cluster.issue("guest", "db")?, &birch.follow_uri("db"));
        let guest = Connection::open(&uri)?;
        guest.write(0, &[7; 512])?;

        cluster.operate("host revoke ash")?;
        wait_until("birch to drop the owner", TIMEOUT, || {
            Ok(birch.log()?.contains("the owner's certificate was revoked"))
        })?;
        reissue(cluster, "host", "ash", "")?;
        assert_eq!(guest.read(0, 512)?, [7; 512][..]);
        Ok(())
    })
}

#[test]
fn no_operator_can_revoke_the_certificate_that_it_uses_through_any_controller() -> Result<()> {
    let builder = three_hosts()?
        .tls(true)
        .store(Store::Etcd { members: 1 })
        .controllers(2);
    run_scenario(builder, |cluster| {
        let old = cluster.issue("operator", "olga")?;
        for controller in ["controller-0", "controller-1"] {
            let address = cluster.node(controller).listen_address();
            let olga = cluster.cli().through(address).with_identity(&old);
            for line in [
                "tls revoke --role operator --name olga --force",
                &revoke_file(&old),
            ] {
                refused(olga.run(&words(line)), "could lock everyone out")?;
            }
        }

        let new = cluster
            .cli()
            .with_identity(&issue_another(cluster, Role::Operator, "olga")?);
        new.run(&words(&revoke_file(&old)))?;
        refused(cluster.cli().with_identity(&old).hosts(), "revoked")?;
        Ok(new.hosts().map(drop)?)
    })
}

#[test]
fn a_controllers_certificate_is_replaced_and_revoked_while_it_leads() -> Result<()> {
    under_tls(|cluster| {
        let current = cluster.issue("controller", "controller-0")?;
        refused(
            cluster.operate(&revoke_file(&current)),
            "the leading controller",
        )?;

        let stolen = cluster.sandbox().path("stolen");
        Command::new("cp")
            .arg("-r")
            .args([&current, &stolen])
            .run()?;
        let thief = cluster.cli().with_identity(&stolen);
        thief.hosts()?;
        reissue(cluster, "controller", "controller-0", "")?;
        cluster.operate(&revoke_file(&stolen))?;
        refused(thief.hosts(), "revoked")?;
        // The agents' connections had shown them the old certificate, so they connect again.
        tenant(cluster, "db", "ash").map(drop)
    })
}

#[test]
fn a_revoked_controller_neither_serves_nor_leads_until_it_has_a_new_certificate() -> Result<()> {
    let builder = three_hosts()?
        .tls(true)
        .store(Store::Etcd { members: 1 })
        .controllers(2);
    run_scenario(builder, |cluster| {
        let first = cluster.node("controller-0");
        let second = cluster.node("controller-1");
        second.kill();
        tenant(cluster, "db", "ash")?;
        let authority = authority_of(cluster)?.display().to_string();
        let revoke = "tls revoke --role controller --name controller-1 --authority";
        cluster.operate(&format!("{revoke} {authority}"))?;

        first.kill();
        second.start()?;
        wait_until("the second controller to withdraw", TIMEOUT, || {
            Ok(second
                .log()?
                .contains("this controller's certificate is revoked"))
        })?;
        let mut health = Command::new("curl");
        health.current_dir(cluster.issue("viewer", "vera")?);
        health.args(words("--noproxy * --cacert ca-cert.pem"));
        health.args(words("--cert client-cert.pem --key client-key.pem"));
        refused(
            health
                .arg(format!("https://{}/healthz", second.listen_address()))
                .run(),
            "",
        )?;

        reissue(
            cluster,
            "controller",
            "controller-1",
            &format!("--address {}", second.listen_address().ip()),
        )?;
        cluster.wait_until_up()?;
        health.run().map(drop)
    })
}

#[test]
fn etcd_refuses_a_revoked_controller_once_it_has_the_revocation_list() -> Result<()> {
    let builder = three_hosts()?.tls(true).store(Store::Etcd { members: 1 });
    run_scenario(builder, |cluster| {
        let etcd = cluster.node("etcd-0");
        let ask_etcd = |certificate: &Path| {
            let mut request = Command::new("curl");
            request.current_dir(certificate);
            request.args(words("--noproxy * --fail --cacert ca-cert.pem"));
            request.args(words("--cert client-cert.pem --key client-key.pem"));
            request
                .arg(format!("https://{}/version", etcd.listen_address()))
                .run()
        };
        let stolen = issue_another(cluster, Role::Controller, "ash")?;
        let other = issue_another(cluster, Role::Controller, "birch")?;
        cluster.operate("tls revoke --role controller --name ash --force")?;
        ask_etcd(&stolen)?;

        let authority = authority_of(cluster)?.display().to_string();
        let list = cluster.sandbox().path("revoked.crl").display().to_string();
        cluster.operate(&format!("tls crl {authority} --out {list}"))?;
        etcd.kill();
        etcd.start_with(|command| {
            command.env("ETCD_CLIENT_CRL_FILE", &list);
        })?;
        wait_for("etcd to start", TIMEOUT, || ask_etcd(&other))?;
        ensure!(
            ask_etcd(&stolen).is_err(),
            "etcd accepts the revoked certificate"
        );
        cluster.wait_until_up()
    })
}

#[test]
fn a_revocation_by_name_covers_a_certificate_that_the_authority_has_no_record_of() -> Result<()> {
    under_tls(|cluster| {
        let authority = authority_of(cluster)?;
        let unlisted = issue_another(cluster, Role::Operator, "olga")?;
        fs::remove_dir_all(authority.join("issued"))?;
        let listed = issue_another(cluster, Role::Operator, "olga")?;

        let revoke = "tls revoke --role operator --name olga --authority";
        cluster.operate(&format!("{revoke} {}", authority.display()))?;
        refused(cluster.cli().with_identity(&listed).hosts(), "revoked")?;
        refused(cluster.cli().with_identity(&unlisted).hosts(), "revoked")
    })
}

#[test]
fn a_name_that_is_revoked_without_its_authority_stays_barred_until_a_certificate_is_admitted()
-> Result<()> {
    under_tls(|cluster| {
        let works = |tls: &Path| cluster.cli().with_identity(tls).hosts();
        let admit = |tls: &Path| cluster.operate(&format!("tls admit {}", tls.display()));
        let revoke = "tls revoke --role operator --name olga --force";
        let old = issue_another(cluster, Role::Operator, "olga")?;
        refused(admit(&old), "not barred")?;
        cluster.operate(revoke)?;
        let new = issue_another(cluster, Role::Operator, "olga")?;
        let other = issue_another(cluster, Role::Operator, "olga")?;
        refused(works(&new), "revoked")?;
        refused(admit(&old), "is revoked")?;

        // The hosts give the admission back to a registry that has lost it.
        let controller = cluster.node("controller-0");
        controller.stop()?;
        let saved_state = controller.save_state()?;
        controller.start()?;
        admit(&new)?;
        works(&new)?;
        let file = cluster.node("ash").data_dir().join("revocations.json");
        wait_until("ash to store the admission", TIMEOUT, || {
            Ok(fs::read_to_string(&file)?.contains("admitted"))
        })?;
        controller.kill();
        controller.roll_back(&saved_state)?;
        controller.start()?;
        wait_for("the admission to return", TIMEOUT, || Ok(works(&new)?))?;
        refused(works(&other), "revoked")?;

        cluster.operate(revoke)?;
        refused(works(&new), "revoked")
    })
}

/// Reads the head of one HTTP request. It returns `None` if the connection ends first.
async fn request_head(connection: &mut tidewater_transport::Connection) -> Option<String> {
    let mut head = Vec::new();
    while !head.ends_with(b"\r\n\r\n") {
        head.push(connection.read_u8().await.ok()?);
    }
    Some(String::from_utf8_lossy(&head).into_owned())
}

#[test]
fn an_agent_asks_a_revoked_controller_for_no_more_orders_on_an_open_connection() -> Result<()> {
    under_tls(|cluster| {
        let thief = Security::load(cluster.issue("controller", "stolen")?)?;
        let revocation = Revocation {
            serials: [thief.identity().context("no identity")?.serial].into(),
            ..Revocation::of_none(Role::Controller, "stolen")
        };
        let orders = Orders {
            revoked: vec![revocation],
            ..Orders::default()
        };
        let orders = serde_json::to_string(&orders)?;
        let controller = cluster.node("controller-0");
        controller.kill();

        // Unlike a real controller, the thief keeps the connection open after it is revoked.
        speak(async {
            let listener = TcpListener::bind(controller.listen_address()).await?;
            let mut connection = loop {
                let Ok(mut connection) = thief.accept(listener.accept().await?.0.into()).await
                else {
                    continue;
                };
                if request_head(&mut connection)
                    .await
                    .is_some_and(|head| head.contains("/orders"))
                {
                    break connection;
                }
            };
            let head = format!(
                "HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n",
                orders.len()
            );
            connection.write_all((head + &orders).as_bytes()).await?;
            connection.flush().await?;
            // A report that was already on its way may still use the connection.
            let next = request_head(&mut connection).await.unwrap_or_default();
            ensure!(!next.contains("/orders"), "the agent asked again: {next}");
            Ok(())
        })
    })
}
