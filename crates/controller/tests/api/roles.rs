//! Tries every route of the API with every role.
//!
//! Operators and controllers may use a route that is not listed here, and viewers and maintainers may if it only reads.

use std::collections::BTreeSet;
use std::time::Duration;

use reqwest::{Method, StatusCode};
use serde_json::Value;
use tidewater_api::*;
use tidewater_transport::Role::{self, *};

use crate::access::{issue, start};
use crate::cluster::{assert_refused, name, patiently};

/// The name in every certificate, and of the host in every path. No such host exists.
const HOLDER: &str = "nobody";
/// Likewise for a disk, which is named like one of OpenStack's.
const VOLUME: &str = "0b5e1c52-7d0a-4c57-9a41-3f6f0d2e8a19";

/// The routes that only one role may use, by the start of their paths. The first match counts.
const EXCLUSIVE: &[(&str, Role)] = &[
    ("/v1/agents/{host}/libvirt", Libvirt),
    ("/v1/agents/", Host),
    ("/v1/relayed/", Controller),
    ("/v1/bridge/", Bridge),
    ("/v1/cinder/", Cinder),
];

/// The further roles that may use a route.
const SHARED: &[(&str, &[Role])] = &[
    (
        "GET /healthz",
        &[Host, Libvirt, Backup, Bridge, Cinder, Nova, Backup],
    ),
    ("GET /v1/whoami", &[Cinder, Nova]),
    ("GET /v1/registry/mark", &[Cinder, Nova, Backup]),
    ("GET /v1/hosts", &[Cinder]),
    ("GET /v1/hosts/{host}", &[Cinder]),
    ("POST /v1/handovers", &[Nova]),
    ("POST /v1/disks", &[Cinder]),
    ("GET /v1/disks", &[Backup]),
    ("GET /v1/disks/{disk}", &[Cinder, Nova, Backup]),
    ("GET /v1/disks/{disk}/backups", &[Backup]),
    ("POST /v1/backups", &[Backup]),
    ("POST /v1/backups/end", &[Backup]),
    ("PUT /v1/archives/{archive}/schedule", &[Backup]),
    ("GET /v1/archives/{archive}/due", &[Backup]),
    ("DELETE /v1/disks/{disk}", &[Cinder]),
    ("GET /v1/disks/{disk}/location", &[Host]),
    ("PUT /v1/disks/{disk}/attachments/{host}", &[Cinder, Nova]),
    (
        "DELETE /v1/disks/{disk}/attachments/{host}",
        &[Cinder, Nova],
    ),
    ("PUT /v1/disks/{disk}/size", &[Cinder]),
    ("PUT /v1/disks/{disk}/vm", &[Cinder]),
    ("POST /v1/disks/{disk}/limits", &[Cinder]),
    ("PUT /v1/disks/{disk}/standby", &[Cinder]),
    ("POST /v1/disks/{disk}/standby", &[Cinder]),
    ("DELETE /v1/disks/{disk}/standby", &[Cinder]),
    (
        "POST /v1/disks/{disk}/standby/promote",
        &[Cinder, Maintainer],
    ),
];

/// The other changes that a maintainer may make.
const MAINTENANCE: &[&str] = &[
    "POST /v1/evacuations",
    "POST /v1/evacuations/{id}/cancel",
    "POST /v1/evacuations/{id}/pause",
    "POST /v1/evacuations/{id}/resume",
    "POST /v1/evacuations/{id}/return",
    "POST /v1/evacuations/{id}/start",
    "POST /v1/failovers/{host}",
    "POST /v1/hosts/{host}/cordon",
    "POST /v1/hosts/{host}/cordon-drive",
    "POST /v1/hosts/{host}/uncordon",
    "POST /v1/moves",
    "POST /v1/moves/{id}/abort",
    "POST /v1/moves/{id}/complete",
    "PUT /v1/moves/{id}/limit",
    "POST /v1/racks/{rack}/failover",
    "POST /v1/rebalancings",
    "DELETE /v1/rebalancings",
    "POST /v1/rollouts",
    "POST /v1/rollouts/{id}/cancel",
    "POST /v1/rollouts/{id}/hosts/{host}/checked",
    "POST /v1/rollouts/{id}/hosts/{host}/done",
    "POST /v1/rollouts/{id}/hosts/{host}/retry",
    "POST /v1/rollouts/{id}/hosts/{host}/skip",
    "POST /v1/rollouts/{id}/hosts/{host}/take",
    "POST /v1/rollouts/{id}/migrations/failed",
    "POST /v1/rollouts/{id}/pause",
    "POST /v1/rollouts/{id}/resume",
    "POST /v1/rollouts/{id}/set",
    "POST /v1/vms/{vm}/move",
];

fn expected(method: &Method, path: &str) -> BTreeSet<Role> {
    if let Some((_, role)) = EXCLUSIVE.iter().find(|(start, _)| path.starts_with(start)) {
        return [*role].into();
    }
    let route = format!("{method} {path}");
    let mut roles = BTreeSet::from([Operator, Controller]);
    if method == Method::GET && path != "/v1/registry/backup" {
        roles.extend([Viewer, Maintainer]);
    }
    roles.extend(MAINTENANCE.contains(&&*route).then_some(Maintainer));
    roles.extend(SHARED.iter().filter(|it| it.0 == route).flat_map(|it| it.1));
    roles
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_route_is_open_to_exactly_the_roles_that_need_it() {
    let directory = tempfile::tempdir().unwrap();
    let cluster = patiently(start(directory.path())).await;
    let description = cluster.request(Method::GET, "/openapi.json").send().await;
    let description: Value = description.unwrap().json().await.unwrap();
    let clients = Role::ALL.map(|role| wire::http_client(&issue(directory.path(), role, HOLDER)));
    let mut tried = BTreeSet::new();
    for (path, methods) in description["paths"].as_object().unwrap() {
        for method in methods.as_object().unwrap().keys() {
            let method: Method = method.to_uppercase().parse().unwrap();
            let segments = path.split('/').map(|segment| match segment {
                "{disk}" => VOLUME,
                _ if segment.starts_with('{') => HOLDER,
                _ => segment,
            });
            // A request that is let through is then refused for this parameter, or for its missing body.
            let url = format!(
                "https://{}{}?probe",
                cluster.addresses[0],
                Vec::from_iter(segments).join("/")
            );
            let mut admitted = BTreeSet::new();
            for (role, client) in Role::ALL.into_iter().zip(&clients) {
                let request = client
                    .request(method.clone(), &url)
                    .timeout(Duration::from_secs(30));
                let status = request.send().await.unwrap().status();
                admitted.extend((status != StatusCode::FORBIDDEN).then_some(role));
            }
            assert_eq!(admitted, expected(&method, path), "{method} {path}");
            tried.insert(format!("{method} {path}"));
        }
    }
    for route in SHARED.iter().map(|it| &it.0).chain(MAINTENANCE) {
        assert!(tried.contains(*route), "there is no route {route}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_viewer_makes_only_dry_runs_and_a_maintainer_evacuates_until_it_is_revoked() {
    let directory = tempfile::tempdir().unwrap();
    patiently(async {
        let cluster = start(directory.path()).await;
        let viewers = issue(directory.path(), Viewer, "vera");
        let viewer = cluster.new_client(&viewers);
        let evacuation = |dry_run| StartEvacuation {
            hosts: vec![name("ash")],
            dry_run,
            ..Default::default()
        };
        let rollout = |dry_run| StartRollout {
            all: true,
            dry_run,
            ..Default::default()
        };
        assert_eq!(
            viewer.evacuate(&evacuation(true)).await.unwrap().disks_left,
            1
        );
        assert!(viewer.start_rollout(&rollout(true)).await.unwrap().dry_run);
        let plan = viewer
            .plan_failover(&name("ash"), &Default::default())
            .await;
        assert_eq!(plan.unwrap().refused.len(), 1);
        assert_refused(
            viewer.evacuate(&evacuation(false)).await,
            "except as a dry run",
        );
        assert_refused(
            viewer.start_rollout(&rollout(false)).await,
            "except as a dry run",
        );
        for (body, status) in [
            (r#"{"dry_run": true}"#, 200),
            (r#"{"dry_run": true, "dry_run": false}"#, 403),
            (r#"{"dry_run": "true"}"#, 403),
            ("[true]", 403),
        ] {
            let url = format!("https://{}/v1/rebalancings", cluster.addresses[0]);
            let request = wire::http_client(&viewers).post(url).body(body);
            let answer = request
                .header("content-type", "application/json")
                .send()
                .await;
            assert_eq!(answer.unwrap().status(), status, "{body}");
        }
        assert!(
            viewer.evacuations().await.unwrap().is_empty()
                && viewer.rollouts().await.unwrap().is_empty()
        );

        let maintainer = cluster.new_client(&issue(directory.path(), Maintainer, "night"));
        maintainer.evacuate(&evacuation(false)).await.unwrap();
        cluster.until_served_by("db", "birch").await;
        let revoke = Revoke {
            role: Maintainer,
            name: "night".into(),
            every_certificate: true,
            serials: Default::default(),
            allow_unknown_name: true,
        };
        // The previous release must be able to read this.
        assert_eq!(cluster.client.revoke(&revoke).await.unwrap().role, Guest);
        assert!(maintainer.uncordon_host(&name("ash")).await.is_err());
        assert!(cluster.host("ash").await.cordoned);
    })
    .await;
}
