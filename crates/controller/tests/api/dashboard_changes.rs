//! What a browser can change through the dashboard, with which certificate, and from which page.

use std::process::Command;

use serde_json::json;
use tempfile::TempDir;
use tidewater_api::wire::{DASHBOARD_HEADER, http_client};
use tidewater_api::*;
use tidewater_transport::{Role, Security, authority};

use crate::agent::Agent;
use crate::browser::{Browser, HOST};
use crate::cluster::{Cluster, Kind, name, patiently, until};
use crate::rollouts::host_in;

/// A cluster under TLS, with a disk on `ash` whose moves never finish.
struct Site {
    cluster: Cluster,
    directory: TempDir,
}

fn issue(directory: &TempDir, role: Role, name: &str) -> Security {
    let (ca, out) = (directory.path().join("ca"), directory.path().join(name));
    authority::issue(
        &ca,
        role,
        name,
        &[HOST.into()],
        authority::DEFAULT_VALIDITY,
        &out,
    )
    .unwrap();
    Security::load(out).unwrap()
}

impl Site {
    async fn start() -> Self {
        let directory = tempfile::tempdir().unwrap();
        authority::init(&directory.path().join("ca")).unwrap();
        let controller = issue(&directory, Role::Controller, "one");
        let mut cluster = Cluster::without_hosts(Kind::Embedded, controller).await;
        for host in ["ash", "birch"] {
            let client = cluster.new_client(&issue(&directory, Role::Host, host));
            let mut agent = Agent::new(host, &host[..1], client);
            agent.start();
            cluster.agents.insert(host, agent);
        }
        until(async || (cluster.client.status().await.ok()?.hosts_up == 2).then_some(())).await;
        cluster.create("db", "ash").await;
        cluster.decline_handoffs(true);
        Self { cluster, directory }
    }

    /// Gives a browser a certificate with the commands in `docs/monitoring.md`, and opens the page of `ash`.
    async fn browse_as(&self, role: Role) -> Browser {
        issue(&self.directory, role, "olga");
        let mut browser = Browser::start().await;
        let import = "mkdir -p $1 && certutil -d sql:$1 -N --empty-password &&
            openssl pkcs12 -export -in client-cert.pem -inkey client-key.pem -out one.p12 -passout pass: &&
            pk12util -d sql:$1 -i one.p12 -W '' &&
            certutil -d sql:$1 -A -n tidewater -t C,, -i ca-cert.pem";
        let mut shell = Command::new("sh");
        shell
            .args(["-c", import, "sh"])
            .arg(browser.certificate_database());
        shell.current_dir(self.directory.path().join("olga"));
        assert!(shell.status().unwrap().success());
        browser.open(&self.cluster).await;
        browser.see("#hosts", "ash").await;
        browser.click("#hosts a[href$=ash]").await;
        browser.see("#host h2", "ash").await;
        browser
    }

    async fn states(&self) -> Vec<EvacuationState> {
        let all = self.cluster.client.evacuations().await.unwrap();
        all.iter().map(|evacuation| evacuation.state).collect()
    }
}

/// The status of a change that the page's own script asks for.
async fn post_from_page(browser: &Browser, path: &str) -> serde_json::Value {
    let options = json!({ "method": "POST", "headers": { DASHBOARD_HEADER: "1" } });
    let script = format!("fetch('{path}', {options}).then((it) => it.status)");
    browser.evaluate(&script).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_operator_starts_pauses_and_cancels_an_evacuation_and_can_change_nothing_else() {
    patiently(async {
        let site = Site::start().await;
        let browser = site.browse_as(Role::Operator).await;
        browser.click("[data-action=evacuate-host]").await;
        browser.see("dialog[open]", "1 disk and 0 standbys").await;
        browser.screenshot("plan").await;
        assert_eq!(site.states().await, []);
        browser.click("[data-choice=Evacuate]").await;
        browser.see("#evacuations", "running").await;

        browser.click("[data-action=pause]").await;
        browser
            .see("#evacuations", "Those that have begun still finish")
            .await;
        let second_click = "void document.querySelector('[data-action=resume]').dispatchEvent(
            new MouseEvent('click', { bubbles: true, detail: 2 }))";
        browser.evaluate(second_click).await;
        browser.see("#evacuations", "paused").await;
        assert_eq!(site.states().await, [EvacuationState::Paused]);
        browser.screenshot("paused").await;
        browser.click("[data-action=resume]").await;
        browser.see("#evacuations", "running").await;

        browser.click("[data-action=cancel]").await;
        browser.see("dialog[open]", "stay cordoned").await;
        browser.click("dialog[open] button.accent").await;
        browser.see("#evacuations", "0 disks had moved").await;
        assert_eq!(site.states().await, [EvacuationState::Cancelled]);
        browser
            .see("#events", "by operator olga: evacuations (hosts: ash), as ")
            .await;
        browser.click("[data-action=uncordon]").await;
        browser.click("[data-choice=Uncordon]").await;
        until(async || (!site.cluster.host("ash").await.cordoned).then_some(())).await;
        assert_eq!(browser.complaints().await, json!([]));
        assert_eq!(post_from_page(&browser, "/v1/hosts/ash/cordon").await, 403);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_dialog_of_an_evacuation_promises_only_what_is_so() {
    patiently(async {
        let mut site = Site::start().await;
        let browser = site.browse_as(Role::Operator).await;
        browser.click("[data-action=evacuate-host]").await;
        browser.see("dialog[open]", "hands nothing over").await;
        let request = StartEvacuation {
            hosts: vec![name("ash")],
            ..Default::default()
        };
        site.cluster.client.evacuate(&request).await.unwrap();
        browser.click("[data-choice=Prepare]").await;
        browser.see("dialog[open]", "Nothing was prepared").await;
        browser.click("dialog[open] button").await;

        browser.click("[data-action=evacuate-host]").await;
        browser
            .see("dialog[open]", "of ash is already running")
            .await;
        assert_eq!(browser.count("dialog[open] button.accent").await, 0);
        browser.click("dialog[open] button").await;

        site.cluster.kill_controllers().await;
        browser.click("[data-action=evacuate-host]").await;
        let said = browser.see("dialog[open]", "Nothing was done").await;
        assert!(!said.contains("may still take effect"), "{said}");
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_maintainer_follows_a_rollouts_waves_and_pauses_it() {
    patiently(async {
        let site = Site::start().await;
        let (cluster, client) = (&site.cluster, &site.cluster.client);
        let request = StartRollout {
            all: true,
            options: RolloutOptions {
                exec: true,
                ..Default::default()
            },
            safeguards: Safeguards {
                soak_seconds: Some(3600.0),
                ..Default::default()
            },
            ..Default::default()
        };
        let id = client.start_rollout(&request).await.unwrap().id;
        let canary = host_in(cluster, &id, RolloutHostState::Ready).await.name;
        let finish = async |failure: Option<&str>| {
            let (failure, worker) = (failure.map(str::to_owned), None);
            client
                .finish_host(&id, &canary, &FinishHost { failure, worker })
                .await
                .unwrap()
        };
        finish(None).await;
        let browser = site.browse_as(Role::Maintainer).await;
        browser.click("a[href$=rollouts]").await;
        browser
            .see(
                ".phases [aria-current=true]",
                "Wave 1: 1 of 1 done, 1 soaking",
            )
            .await;
        browser.see("#timeline", "soaks until").await;
        browser.click("[data-action=pause-rollout]").await;
        browser.see("#rollouts", "paused").await;
        browser.screenshot("waves").await;

        finish(Some("Its output ended with: dpkg was interrupted")).await;
        browser
            .see("#timeline .failure", "dpkg was interrupted")
            .await;
        browser.click("[data-action=resume-rollout]").await;
        browser
            .see(
                "dialog[open]",
                &format!("until you run tidewater rollout work {id} --exec CMD"),
            )
            .await;
        browser.click("[data-choice=Resume]").await;
        browser.see("#rollouts", "running").await;
        client.skip_host(&id, &name("ash")).await.unwrap();
        browser
            .see("#rollouts .warn", "completed, with 1 failure")
            .await;

        for _ in 0..5 {
            let id = client.start_rollout(&request).await.unwrap().id;
            client.cancel_rollout(&id).await.unwrap();
        }
        browser.click("a[href*=rollouts-after]").await;
        browser.see("#rollouts", &id).await;
        assert_eq!(browser.complaints().await, json!([]));
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_viewer_has_no_buttons_and_is_refused_without_them() {
    patiently(async {
        let site = Site::start().await;
        let request = StartEvacuation {
            hosts: vec![name("ash")],
            ..Default::default()
        };
        let id = site.cluster.client.evacuate(&request).await.unwrap().id;
        let browser = site.browse_as(Role::Viewer).await;
        browser.see("#holder", "read-only").await;
        browser.see("#evacuations", "running").await;
        assert_eq!(browser.count("button").await, 0);
        assert_eq!(
            post_from_page(&browser, &format!("/v1/evacuations/{id}/cancel")).await,
            403
        );
        assert_eq!(site.states().await, [EvacuationState::Running]);
    })
    .await;
}

/// A browser shows the operator's certificate for whichever page asks, so only these headers tell pages apart.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn another_sites_request_is_refused_even_with_an_operators_certificate() {
    patiently(async {
        let site = Site::start().await;
        let http = http_client(&issue(&site.directory, Role::Operator, "olga"));
        let own = format!("https://{}", site.cluster.addresses[0]);
        let url = format!("{own}/v1/evacuations");
        let status = async |origin: &str, header: &str| {
            let request = http.post(&url).header("origin", origin).header(header, "1");
            let response = request.json(&json!({ "hosts": ["ash"] })).send().await;
            response.unwrap().status()
        };
        for origin in [
            "https://example.com",
            "null",
            &format!("{own}0"),
            &own.replace("https", "http"),
        ] {
            assert_eq!(status(origin, DASHBOARD_HEADER).await, 403, "{origin}");
        }
        assert_eq!(status(&own, "x-other").await, 403);
        let preflight = http
            .request(reqwest::Method::OPTIONS, &url)
            .header("origin", "https://example.com");
        let permission = preflight.send().await.unwrap();
        assert!(
            !permission
                .headers()
                .contains_key("access-control-allow-origin")
        );
        assert_eq!(site.states().await, []);
        assert_eq!(status(&own, DASHBOARD_HEADER).await, 200);
    })
    .await;
}
