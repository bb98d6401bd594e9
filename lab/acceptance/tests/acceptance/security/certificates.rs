//! Other authorities, renewal and expiry.

use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Result, ensure};
use tidewater_acceptance::Pattern;
use tidewater_rig::{Cluster, Node, Run, TIMEOUT, wait_until};

use super::guests::nbdinfo;
use super::rogue::{Rogue, speak};
use super::{boot_and_play, refused, reissue, showing, tenant, under_tls};
use crate::harness::{ClusterExt, three_hosts, words};

fn openssl(directory: &Path, line: &str) -> Result<String> {
    Command::new("openssl")
        .current_dir(directory)
        .args(words(line))
        .stdin(Stdio::null())
        .run()
}

/// An RSA root and an intermediate, as a company might have.
fn make_authority(directory: &Path) -> Result<()> {
    fs::create_dir(directory)?;
    let common = "req -x509 -newkey rsa:2048 -nodes -addext keyUsage=keyCertSign";
    openssl(
        directory,
        &format!("{common} -subj /CN=root -keyout root.key -out ca-cert.pem"),
    )?;
    let signer = "-CA ca-cert.pem -CAkey root.key";
    openssl(
        directory,
        &format!("{common} -subj /CN=issuer -keyout issuer.key -out issuer.pem {signer}"),
    )
    .map(drop)
}

/// The recipe of docs/security.md.
fn issue(authority: &Path, subject: &str, address: &str, out: &Path) -> Result<()> {
    fs::create_dir_all(out)?;
    let key = out.join("client-key.pem");
    let certificate = openssl(
        authority,
        &format!(
            "req -x509 -newkey rsa:2048 -nodes -CA issuer.pem -CAkey issuer.key -subj {subject} \
         -addext basicConstraints=CA:FALSE -addext extendedKeyUsage=clientAuth,serverAuth \
         -addext subjectAltName=IP:{address} -keyout {}",
            key.display()
        ),
    )?;
    let intermediate = fs::read_to_string(authority.join("issuer.pem"))?;
    fs::write(out.join("client-cert.pem"), certificate + &intermediate)?;
    Ok(fs::copy(authority.join("ca-cert.pem"), out.join("ca-cert.pem")).map(drop)?)
}

#[test]
fn an_authority_that_openssl_made_serves_a_whole_cluster() -> Result<()> {
    let cluster = three_hosts()?.tls(true).build()?;
    let authority = cluster.sandbox().path("company");
    make_authority(&authority)?;
    let servers = cluster.nodes().iter().map(|node| {
        let role = if node.name() == "controller-0" {
            "controller"
        } else {
            "host"
        };
        (role, node.name(), node.place().address())
    });
    let clients = [("operator", "rig"), ("guest", "db")];
    let clients = clients.map(|(role, name)| (role, name, cluster.client().address()));
    for (role, name, address) in servers.chain(clients) {
        let subject = format!("/O=company/OU={role}/CN={name}");
        issue(
            &authority,
            &subject,
            &address.to_string(),
            &cluster.issue(role, name)?,
        )?;
    }
    boot_and_play(&cluster, || {
        let (guest, _) = tenant(&cluster, "db", "ash")?;
        cluster.move_to("db", "birch")?;
        let far = cluster.node("cedar").follow_uri("db");
        nbdinfo("--content", &cluster.guest_uri(&far, "db")?)?;
        guest.verify(&cluster.guest_uri(&far, "db")?)?;

        // The company issues for other purposes too.
        let nobody = cluster.sandbox().path("nobody");
        for subject in ["/CN=db", "/OU=sales/CN=db", "/OU=viewer/OU=operator/CN=db"] {
            issue(&authority, subject, "127.0.0.1", &nobody)?;
            refused(nbdinfo("--size", &showing(&nobody, &far)), "")?;
        }
        Ok(())
    })
}

#[test]
fn a_certificate_of_another_authority_opens_nothing() -> Result<()> {
    under_tls(|cluster| {
        tenant(cluster, "db", "ash")?;
        let record = speak(Rogue::new(cluster, "host", "ash")?.record("db"))?;
        let authority = cluster.sandbox().path("forger");
        make_authority(&authority)?;
        let forge = |role, name| {
            let out = cluster.issue(role, name)?;
            issue(
                &authority,
                &format!("/OU={role}/CN={name}"),
                "127.0.0.1",
                &out,
            )?;
            fs::copy(
                out.with_file_name("ca").join("ca-cert.pem"),
                out.join("ca-cert.pem"),
            )?;
            anyhow::Ok(out)
        };
        let operator = forge("operator", "mallory")?;
        refused(cluster.cli().with_identity(&operator).disks(), "")?;
        refused(
            nbdinfo(
                "--size",
                &showing(&operator, &cluster.node("ash").copy_uri("db")),
            ),
            "",
        )?;
        cluster.operate("standby add db --to cedar")?;
        cluster.node("cedar").kill();
        forge("host", "cedar")?;
        speak(async {
            refused(
                Rogue::new(cluster, "host", "cedar")?
                    .forward(&record, None)
                    .await,
                "",
            )
        })
    })
}

/// Whether `node` shows the certificate that is now in `directory`.
fn shows(node: &Node, directory: &Path) -> Result<bool> {
    let flags = "-cert client-cert.pem -key client-key.pem -CAfile ca-cert.pem";
    let shown = openssl(
        directory,
        &format!("s_client {flags} -connect {}", node.listen_address()),
    )?;
    Ok(shown.contains(fs::read_to_string(directory.join("client-cert.pem"))?.trim()))
}

fn expiry_alerts(cluster: &Cluster) -> Result<usize> {
    Ok(cluster
        .cli()
        .alerts()?
        .iter()
        .filter(|alert| alert.kind == "certificate_expiry")
        .count())
}

#[test]
fn expiry_raises_an_alert_ahead_of_time_and_renewal_ends_it_without_a_restart() -> Result<()> {
    under_tls(|cluster| {
        let (guest, uri) = tenant(cluster, "db", "ash")?;
        let mut writing = guest.start(&uri, Pattern::Random)?;
        assert_eq!(expiry_alerts(cluster)?, 0);
        for (validity, alerts) in [("2d", 2), ("365d", 0)] {
            for (role, name) in [("controller", "controller-0"), ("host", "ash")] {
                let directory = reissue(cluster, role, name, &format!("--valid-for {validity}"))?;
                ensure!(
                    shows(cluster.node(name), &directory)?,
                    "{name} shows an old certificate"
                );
            }
            wait_until("the alerts to follow", TIMEOUT, || {
                Ok(expiry_alerts(cluster)? == alerts)
            })?;
        }
        cluster.move_to("db", "birch")?;
        writing.wait_for_more().and_then(|()| writing.stop())?;
        guest.verify(&uri)
    })
}
