//! A try of a request that arrives after another has been answered changes nothing.

use std::io::{Read, Write};
use std::net::TcpStream;

use anyhow::{Context, Result, ensure};
use tidewater_rig::{Cluster, StandbyState, TIMEOUT, wait_until};

use crate::harness::{ClusterExt, with_cluster};

/// Sends a try of a request, which always has the same id. Returns the body of the answer, which must be a success.
pub(crate) fn send(cluster: &Cluster, call: &str, body: &str) -> Result<String> {
    let mut stream = TcpStream::connect(cluster.node("controller-0").listen_address())?;
    write!(
        stream,
        "{call} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\
         Idempotency-Key: 00000000-0000-4000-8000-000000000001\r\n\
         Content-Type: application/json\r\nContent-Length: {}\r\n\r\n{body}",
        body.len()
    )?;
    let mut answer = String::new();
    stream.read_to_string(&mut answer)?;
    ensure!(answer.starts_with("HTTP/1.1 200"), answer);
    Ok(answer.split_once("\r\n\r\n").context("no body")?.1.into())
}

/// Whether `host list` shows `field` of `host` as true.
fn is_host(cluster: &Cluster, host: &str, field: &str) -> Result<bool> {
    let hosts = cluster.operate("host list")?;
    let mut hosts = hosts.as_array().context("no list")?.iter();
    let shown = hosts.find(|it| it["name"] == host).context("no host")?;
    shown[field].as_bool().context("no such field")
}

fn kill_until_down(cluster: &Cluster, host: &str) -> Result<()> {
    cluster.node(host).kill();
    wait_until("the host to be down", TIMEOUT, || {
        Ok(!is_host(cluster, host, "up")?)
    })
}

#[test]
fn a_late_try_does_not_replace_a_backup_that_has_ended() -> Result<()> {
    with_cluster(|cluster| {
        cluster.operate("disk create db --size 1M --host ash")?;
        let body = r#"{"of": {"disk": "db"}, "name": "monday"}"#;
        let first = send(cluster, "POST /v1/backups", body)?;
        cluster.operate("backup end db --name monday")?;
        assert_eq!(send(cluster, "POST /v1/backups", body)?, first);
        assert_eq!(cluster.operate("backup list db")?[0]["state"], "ended");
        Ok(())
    })
}

#[test]
fn a_late_try_of_a_return_does_not_uncordon_a_host() -> Result<()> {
    with_cluster(|cluster| {
        cluster.operate("disk create db --size 1M --host ash")?;
        let id = cluster.cli().evacuate(&["--host", "ash", "--wait"])?.id;
        let call = format!("POST /v1/evacuations/{id}/return");
        let first = send(cluster, &call, r#"{"hold": true}"#)?;
        let first: serde_json::Value = serde_json::from_str(&first)?;
        let id = first["id"].as_str().context("no id")?;
        cluster.operate(&format!("evacuation cancel {id}"))?;
        cluster.operate("host cordon ash")?;
        send(cluster, &call, r#"{"hold": true}"#)?;
        ensure!(is_host(cluster, "ash", "cordoned")?, "ash is uncordoned");
        Ok(())
    })
}

#[test]
fn a_late_try_of_a_removal_leaves_a_host_that_has_joined_again_its_standby() -> Result<()> {
    with_cluster(|cluster| {
        kill_until_down(cluster, "birch")?;
        send(cluster, "DELETE /v1/hosts/birch", "")?;
        cluster.node("birch").start()?;
        cluster.wait_until_up()?;
        cluster.operate("disk create db --size 1M --host ash")?;
        cluster.operate("standby add db --to birch")?;
        (cluster.cli()).wait_for_standby("db", StandbyState::Current)?;
        kill_until_down(cluster, "birch")?;
        send(cluster, "DELETE /v1/hosts/birch", "")?;
        assert_eq!(cluster.operate("disk show db")?["standby"]["host"], "birch");
        Ok(())
    })
}

#[test]
fn a_late_try_does_not_waive_a_host_that_has_fallen_silent_since() -> Result<()> {
    with_cluster(|cluster| {
        let body = r#"{"hosts": [], "silent": true}"#;
        assert_eq!(send(cluster, "POST /v1/waivers", body)?, "[]");
        kill_until_down(cluster, "birch")?;
        assert_eq!(send(cluster, "POST /v1/waivers", body)?, "[]");
        Ok(())
    })
}

#[test]
fn tries_that_overlap_begin_one_backup() -> Result<()> {
    with_cluster(|cluster| {
        cluster.operate("disk create db --size 1M --host ash")?;
        let body = r#"{"of": {"disk": "db"}, "name": "monday"}"#;
        let answers = std::thread::scope(|scope| {
            let tries = [(); 4].map(|()| scope.spawn(|| send(cluster, "POST /v1/backups", body)));
            Result::<Vec<_>>::from_iter(tries.map(|it| it.join().expect("it does not panic")))
        })?;
        ensure!(answers.iter().all(|it| *it == answers[0]), "{answers:?}");
        let backup = &cluster.operate("backup list db")?[0];
        ensure!(answers[0].contains(backup["uri"].as_str().context("it is not open")?));
        Ok(())
    })
}
