//! Tests of what each role may do. They use TLS and etcd, so that each refusal must also hold when
//! a follower forwards the request.

use std::path::Path;
use std::time::{Duration, Instant};

use reqwest::{Method, StatusCode};
use tidewater_api::*;
use tidewater_transport::{Role, Security, authority};

use crate::agent::{Agent, claim};
use crate::cluster::{Cluster, Kind, assert_refused, name, patiently, proof, until};
use crate::upgrades::edit_entry;

pub(crate) fn issue(directory: &Path, role: Role, holder: &str) -> Security {
    let out = directory.join(format!("{role}-{holder}-{}", fastrand::u32(..)));
    authority::issue(
        &directory.join("ca"),
        role,
        holder,
        &[],
        authority::DEFAULT_VALIDITY,
        &out,
    )
    .unwrap();
    Security::load(out).unwrap()
}

pub(crate) async fn start(directory: &Path) -> Cluster {
    authority::init(&directory.join("ca")).unwrap();
    let mut cluster =
        Cluster::without_hosts(Kind::Etcd, issue(directory, Role::Controller, "one")).await;
    cluster.client = cluster.new_client(&issue(directory, Role::Operator, "olga"));
    for host in ["ash", "birch"] {
        let mut agent = Agent::new(
            host,
            "a",
            cluster.new_client(&issue(directory, Role::Host, host)),
        );
        agent.start();
        cluster.agents.insert(host, agent);
    }
    until(async || (cluster.client.status().await.ok()?.hosts_up == 2).then_some(())).await;
    cluster.create("db", "ash").await;
    cluster
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_role_may_do_only_its_part() {
    let directory = tempfile::tempdir().unwrap();
    let cluster = patiently(start(directory.path())).await;
    let db = name("db");
    let ash = name("ash");
    let record = cluster.record("db").await;
    let client = |role, holder| cluster.new_client(&issue(directory.path(), role, holder));

    let viewer = client(Role::Viewer, "vera");
    viewer.disk(&db).await.unwrap();
    assert_refused(viewer.delete_disk(&db).await, "viewer vera may not");
    assert_refused(viewer.backup_registry().await, "may not");
    assert_refused(viewer.orders(&ash, None).await, "may not");

    let birch = client(Role::Host, "birch");
    patiently(until(async || birch.locate(&db).await.ok())).await;
    assert_refused(birch.disk(&db).await, "may not");
    assert_refused(birch.delete_disk(&db).await, "may not");
    assert_refused(birch.orders(&ash, None).await, "may not");
    for impostor in [birch, cluster.client.clone(), client(Role::Viewer, "ash")] {
        assert_refused(
            Agent::new("ash", "a", impostor)
                .compare_and_swap(&record, claim(&record))
                .await,
            "may not",
        );
    }
    assert_refused(client(Role::Guest, "db").locate(&db).await, "may not");

    let posing = wire::http_client(&issue(directory.path(), Role::Viewer, "vera"))
        .delete(format!("https://{}/v1/disks/db", cluster.addresses[0]))
        .header("tidewater-caller", "operator olga");
    assert_eq!(posing.send().await.unwrap().status(), StatusCode::FORBIDDEN);
    let relaying = wire::http_client(&issue(directory.path(), Role::Operator, "olga"))
        .post(format!(
            "https://{}/v1/relayed/report",
            cluster.addresses[0]
        ))
        .body("[]");
    assert_eq!(
        relaying.send().await.unwrap().status(),
        StatusCode::FORBIDDEN
    );
    let oversized = cluster
        .request(Method::POST, "/v1/disks")
        .body(vec![b' '; 513 << 10])
        .send()
        .await;
    assert!(oversized.map_or(true, |answer| answer.status() == StatusCode::BAD_REQUEST));
    assert_eq!(cluster.record("db").await, record);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cinder_reaches_only_volumes_and_nova_only_those_that_its_host_holds() {
    let directory = tempfile::tempdir().unwrap();
    let cluster = patiently(start(directory.path())).await;
    let volume = "0b5e1c52-7d0a-4c57-9a41-3f6f0d2e8a19";
    patiently(cluster.create(volume, "ash")).await;
    let handover = r#"{"disks": [{"disk": "VOLUME", "to": 2}]}"#;
    let report = r#"{"hosts": {}, "ended": {}}"#;
    for (role, request, body, expected) in [
        (Role::Cinder, "GET disks/VOLUME", "", 200),
        (Role::Cinder, "GET hosts", "", 200),
        (Role::Cinder, "GET disks", "", 403),
        (Role::Cinder, "GET disks/db", "", 403),
        (Role::Cinder, "DELETE disks/db", "", 403),
        (Role::Cinder, "GET registry/backup", "", 403),
        (Role::Cinder, "POST hosts/ash/cordon", "", 403),
        (Role::Cinder, "POST disks/VOLUME/force-start", "{}", 403),
        (
            Role::Cinder,
            "POST disks",
            r#"{"name": "web", "size_bytes": 512}"#,
            403,
        ),
        (
            Role::Cinder,
            "POST disks",
            r#"{"name": "VOLUME", "from": "db"}"#,
            403,
        ),
        (Role::Cinder, "POST handovers", handover, 403),
        (Role::Nova, "GET disks/VOLUME", "", 200),
        (Role::Nova, "DELETE disks/VOLUME", "", 403),
        (Role::Nova, "PUT disks/VOLUME/attachments/birch", "", 403),
        (
            Role::Nova,
            "PUT disks/VOLUME/attachments/ash?mode=force",
            "",
            409,
        ),
        (Role::Nova, "POST handovers", handover, 409),
        (
            Role::Nova,
            "DELETE disks/VOLUME/attachments/birch?force=true",
            "",
            409,
        ),
        (Role::Nova, "POST cinder/report", "{}", 403),
        (
            Role::Cinder,
            "POST cinder/report",
            r#"{"backend":"a","problems":{}}"#,
            200,
        ),
        (Role::Nova, "POST bridge/report", report, 403),
        (Role::Operator, "POST bridge/report", report, 403),
        (Role::Bridge, "POST bridge/report", report, 200),
        (Role::Bridge, "GET disks/VOLUME", "", 403),
        (Role::Bridge, "POST handovers", handover, 403),
    ] {
        let (method, path) = request.split_once(' ').unwrap();
        let url = format!("https://{}/v1/{path}", cluster.addresses[0]);
        let sending = wire::http_client(&issue(directory.path(), role, "ash"))
            .request(method.parse().unwrap(), url.replace("VOLUME", volume))
            .header("content-type", "application/json")
            .body(body.replace("VOLUME", volume));
        let answer = patiently(until(async || {
            let answer = sending.try_clone()?.send().await.ok();
            answer.filter(|it| it.status() != StatusCode::SERVICE_UNAVAILABLE)
        }));
        let answer = answer.await;
        assert_eq!(answer.status(), expected, "{role}: {request}");
        let text = answer.text().await.unwrap();
        assert_eq!(text.contains("may not"), expected != 200, "{text}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn openstacks_roles_are_revoked_in_a_form_that_every_daemon_reads() {
    let directory = tempfile::tempdir().unwrap();
    patiently(async {
        let cluster = start(directory.path()).await;
        for role in [Role::Cinder, Role::Nova, Role::Bridge] {
            let holder = wire::http_client(&issue(directory.path(), role, "ash"));
            let until_served = async |is_served| {
                let ask = || {
                    holder
                        .get(format!("https://{}/healthz", cluster.addresses[0]))
                        .send()
                };
                until(async || {
                    (ask()
                        .await
                        .is_ok_and(|it| it.status() != StatusCode::FORBIDDEN)
                        == is_served)
                        .then_some(())
                })
                .await
            };
            until_served(true).await;
            let revoke = Revoke {
                role,
                name: "ash".into(),
                every_certificate: true,
                serials: Default::default(),
                allow_unknown_name: true,
            };
            let stored = cluster.client.revoke(&revoke).await.unwrap();
            assert_eq!(
                (stored.role, stored.name),
                (Role::Guest, format!("{role}:ash"))
            );
            until_served(false).await;
        }
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_revoked_host_is_shut_out_until_it_has_a_new_certificate() {
    let directory = tempfile::tempdir().unwrap();
    patiently(async {
        let cluster = start(directory.path()).await;
        cluster.client.revoke_host(&name("birch")).await.unwrap();
        until(async || {
            cluster.agents["ash"]
                .state
                .lock()
                .orders
                .revoked
                .first()
                .cloned()
        })
        .await;
        let refusal = until(async || cluster.agents["birch"].state.lock().refusal.clone()).await;
        assert_refused::<()>(Err(refusal), "revoked");

        let renewed = cluster.new_client(&issue(directory.path(), Role::Host, "birch"));
        until(async || renewed.orders(&name("birch"), None).await.ok()).await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_retry_is_not_refused_for_a_revocation_because_an_earlier_try_may_have_taken_effect() {
    let directory = tempfile::tempdir().unwrap();
    let cluster = patiently(start(directory.path())).await;
    let revoke = Revoke {
        role: Role::Operator,
        name: "sam".into(),
        every_certificate: true,
        serials: Default::default(),
        allow_unknown_name: true,
    };
    cluster.client.revoke(&revoke).await.unwrap();

    // This is what a follower that has not heard of the revocation forwards to the leader.
    let forward = || {
        wire::http_client(&cluster.security)
            .delete(format!("https://{}/v1/disks/db", cluster.addresses[0]))
            .header("tidewater-caller", "operator sam")
            .header("tidewater-caller-certificate", "01 2020-01-01T00:00:00Z")
    };
    let first = forward().send().await.unwrap();
    let retry = forward().header(wire::RETRY_HEADER, "1").send().await;

    assert_eq!(first.status(), StatusCode::FORBIDDEN);
    assert_eq!(retry.unwrap().status(), StatusCode::SERVICE_UNAVAILABLE);
    assert!(!cluster.record("db").await.deleted);
}

/// Returns a revocation of the operator `name`, with the proof that the registry in `backup` would give.
fn proven_revocation(backup: &serde_json::Value, name: String) -> Revocation {
    let at_unix_seconds = u64::from(u32::MAX);
    let facts = serde_json::json!([Role::Operator, name, at_unix_seconds, []]);
    Revocation {
        at_unix_seconds,
        proof: Some(proof(backup, &format!("revocation {facts}"))),
        ..Revocation::of_none(Role::Operator, &name)
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_change_waits_for_as_long_as_a_host_is_giving_revocations_back() {
    let directory = tempfile::tempdir().unwrap();
    let mut cluster = patiently(start(directory.path())).await;
    let thief = cluster.new_client(&issue(directory.path(), Role::Operator, "mallory"));
    let backup = cluster.backup().await;
    cluster.kill_controllers().await;

    // The host gives one back each second, and comes to the thief's only after the usual wait.
    let started = Instant::now();
    cluster.agents["ash"].script(move |report| {
        let name = match started.elapsed().as_secs() {
            seconds @ ..8 => format!("operator-{seconds}"),
            _ => "mallory".to_owned(),
        };
        report.lost_revocation = Some(proven_revocation(&backup, name));
    });
    cluster.start_cold().await;
    assert!(thief.delete_disk(&name("db")).await.is_err());
    assert!(!cluster.record("db").await.deleted);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_waits_for_a_host_that_the_registry_remembers_with_an_older_version() {
    let directory = tempfile::tempdir().unwrap();
    let mut cluster = patiently(start(directory.path())).await;
    let thief = cluster.new_client(&issue(directory.path(), Role::Operator, "mallory"));
    let lost = proven_revocation(&cluster.backup().await, "mallory".into());
    cluster.kill_controllers().await;
    for host in ["ash", "birch"] {
        cluster.agent(host).stop().await;
        let key = format!("host/{host}");
        edit_entry(&cluster, &key, |it| it["protocol_version"] = 9.into()).await;
    }
    let mut ash = cluster.agents.remove("ash").unwrap();
    ash.script(move |report| report.lost_revocation = Some(lost.clone()));

    let late_start = async {
        tokio::time::sleep(Duration::from_secs(2)).await;
        ash.start();
    };
    let theft = thief.backup_registry();
    let ((), (), stolen) = tokio::join!(cluster.start_cold(), late_start, theft);
    assert!(stolen.is_err());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_order_is_recorded_under_its_certificate_and_not_the_forwarding_controllers() {
    let directory = tempfile::tempdir().unwrap();
    let cluster = patiently(start(directory.path())).await;
    let events = crate::events::past(&cluster).await;
    assert_eq!(
        Vec::from_iter(events.iter().flat_map(|it| &it.by)),
        ["operator olga"]
    );
}
