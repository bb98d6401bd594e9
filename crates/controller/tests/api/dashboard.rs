//! The dashboard, as Chromium shows it.

use serde_json::{Value, json};
use tidewater_api::*;
use tidewater_ownership::{CopyId, CopyLocation, DiskId, DiskRecord, Mode};
use tidewater_transport::Security;

use crate::browser::Browser;
use crate::cluster::{Cluster, Kind, name, patiently, until};

async fn watch(cluster: &Cluster) -> Browser {
    let mut browser = Browser::start().await;
    browser.open(cluster).await;
    browser
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_empty_cluster_says_what_to_do_and_a_lost_controller_is_admitted() {
    patiently(async {
        let mut cluster = Cluster::without_hosts(Kind::Embedded, Security::insecure()).await;
        let browser = watch(&cluster).await;
        browser.see("#hosts", "No host has joined yet").await;
        browser.see("#moves", "Nothing is moving").await;
        browser.see("#standbys", "No disk has a standby").await;
        browser.see("#disks", "There are no disks yet").await;
        assert_eq!(browser.complaints().await, json!([]));
        browser.screenshot("empty").await;

        cluster.kill_controllers().await;
        browser
            .see("#trouble", "the controller does not answer")
            .await;
        browser.see(".stale", "Nothing is moving").await;
        browser.screenshot("error").await;
        cluster.start_controllers().await;
        browser.see("#connection", "Live").await;
        assert_eq!(browser.count(".stale").await, 0);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_evacuation_is_followed_live_and_no_message_becomes_markup() {
    const HOSTILE: &str = "<img src=x onerror=alert(1)>\"'></td><script>alert(2)</script>";
    patiently(async {
        let cluster = Cluster::start(Kind::Embedded).await;
        let browser = watch(&cluster).await;
        browser.see("#status", "4 of 4").await;
        cluster.create("db", "ash").await;
        cluster.create("web", "aspen").await;
        cluster.protect("web", Some("beech"), false).await;
        cluster.decline_handoffs(true);
        cluster.agents["ash"].script(|report| {
            for job in &mut report.moves {
                job.throttled = 0.25;
                job.dirty_bytes_per_second = 20_000_000;
                job.dirty_map = vec![0, 0, 17, 255];
                job.error = Some(HOSTILE.repeat(3));
            }
        });
        cluster.agents["aspen"].script(|report| {
            report.standbys[0].lag_seconds = Some(6.0);
            report.copies[0].error = Some(HOSTILE.into());
        });
        let request = StartEvacuation {
            hosts: vec![name("ash")],
            ..Default::default()
        };
        cluster.client.evacuate(&request).await.unwrap();

        browser
            .see("#evacuations", "1 disk, 0 standbys and 1.0 GiB to go")
            .await;
        browser.see("#evacuations", " s left").await;
        browser.see("#moves h2", "guests dirty 20 MB/s").await;
        browser.click("#moves tbody a").await;
        browser.see("#move h2 a", "×").await;
        assert!(
            browser
                .see("#move", "holding the guest back 25%")
                .await
                .contains(HOSTILE)
        );
        browser.see("#move [aria-current=true]", "copying").await;
        until(async || {
            (browser.count("#move-chart:not([hidden]) canvas").await == 1).then_some(())
        })
        .await;
        assert_eq!(browser.count(".map .dirty").await, 2);
        browser.see("#standbys tr:has(.bar.bad)", "web").await;
        browser.see("#alerts", "standby lag").await;
        browser.see("#alerts", HOSTILE).await;
        assert_eq!(browser.count("main img, main script").await, 0);
        let overflows = "document.documentElement.scrollWidth > innerWidth";
        assert_eq!(browser.evaluate(overflows).await, false);
        browser.screenshot("hostile").await;

        cluster.decline_handoffs(false);
        browser.see("#move", "Guest paused").await;
        browser.see("#evacuations", "completed").await;
        browser.see("#hosts .host:has(.idle)", "ash").await;
        assert_eq!(browser.complaints().await, json!([]));
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_waiting_disk_is_marked_and_its_alert_gives_the_command() {
    patiently(async {
        let mut cluster = Cluster::start(Kind::Embedded).await;
        cluster.create("db", "ash").await;
        cluster.protect("db", Some("birch"), false).await;
        cluster.agent("birch").stop().await;
        cluster.agent("ash").reboot().await;
        cluster.agent("ash").start();

        let browser = watch(&cluster).await;
        browser
            .see("#disks td[title*='host waive birch']", "waiting")
            .await;
        browser
            .see("#alerts tr:has(.bad)", "tidewater host waive birch")
            .await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_flood_of_one_kind_of_alert_takes_four_rows_and_hides_no_other() {
    patiently(async {
        let mut cluster = Cluster::start(Kind::Embedded).await;
        for disk in ["a", "b", "c", "d", "e"] {
            cluster.create(disk, "ash").await;
            cluster.protect(disk, Some("birch"), false).await;
        }
        cluster.agent("birch").stop().await;
        cluster.agent("ash").reboot().await;
        cluster.agent("ash").start();

        let browser = watch(&cluster).await;
        browser.see("#alerts", "host down").await;
        let rows = "[...document.querySelectorAll('#alerts tr')].map((it) => it.textContent)
            .filter((it) => it.startsWith('disk waiting'))";
        let rows = until(async || {
            let rows = browser.evaluate(rows).await;
            let last = rows.as_array()?.last()?.as_str()?;
            (last.contains("And 2 more, which tidewater alerts lists")).then_some(rows)
        });
        assert_eq!(rows.await.as_array().unwrap().len(), 4);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_page_of_a_host_says_that_it_is_being_patched_and_that_its_patch_has_failed() {
    patiently(async {
        let cluster = Cluster::start(Kind::Embedded).await;
        let (client, host) = (&cluster.client, name("ash"));
        let id = crate::rollouts::start(&cluster, &["ash"], RolloutOptions::default()).await;
        let take = TakeHost {
            worker: "test".into(),
            from: None,
        };
        until(async || client.take_host(&id, &host, &take).await.ok()).await;
        let browser = watch(&cluster).await;
        browser.click("#hosts a[href$=ash]").await;
        let page = browser.see("#host", &format!("rollout {id}")).await;
        assert!(page.contains("patch"), "{page}");

        let failed = FinishHost {
            failure: Some("dpkg was interrupted".into()),
            worker: None,
        };
        client.finish_host(&id, &host, &failed).await.unwrap();
        browser.see("#alerts", "dpkg was interrupted").await;
        browser.see("#host", "has failed").await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn vms_hosts_and_disks_have_pages_that_say_which_guest_may_write() {
    patiently(async {
        let cluster = Cluster::start(Kind::Embedded).await;
        // A scripted agent makes no socket, so the request is never answered. It only changes the record.
        let attach = async |disk: &str, host: &str, mode: &str| {
            let path = format!("/v1/disks/{disk}/attachments/{host}?mode={mode}");
            tokio::spawn(cluster.request(reqwest::Method::PUT, &path).send());
            let is_attached = async || {
                cluster
                    .record(disk)
                    .await
                    .attachments
                    .on(&name(host))
                    .map(drop)
            };
            until(is_attached).await;
        };
        for disk in ["db", "web"] {
            cluster
                .create_for(Some(&format!("{disk}-vm")), disk, "ash")
                .await;
            attach(disk, "birch", "exclusive").await;
        }
        let browser = watch(&cluster).await;
        browser.see("#hosts a[href$=birch]", "2 VMs, 0 disks").await;
        browser.click("#hosts a[href$=birch]").await;
        browser.see("#host h2", "birch").await;
        browser.see("#vms", "web-vm").await;
        assert_eq!(
            browser.count("button").await,
            0,
            "only TLS can prove an operator"
        );
        browser.screenshot("host").await;

        // The link is on this page only while the VM is on birch.
        browser.click("#vms a[href$='open=db']").await;
        attach("db", "aspen", "force").await;
        attach("db", "beech", "successor").await;
        for (host, right) in [
            ("aspen", "may write"),
            ("beech", "successor"),
            ("birch", "fenced"),
        ] {
            browser
                .see(&format!("#disk tr:has(a[href$={host}])"), right)
                .await;
        }
        assert!(!browser.see("#events", "db").await.contains("web"));
        browser.screenshot("disk").await;

        for (page, wanted) in [
            ("capacity", "Fullest hosts"),
            ("events", "web"),
            ("vms", "db-vm"),
        ] {
            browser.click(&format!("nav a[href$={page}]")).await;
            browser.see(&format!("#{page}"), wanted).await;
            browser.screenshot(page).await;
        }
        assert_eq!(browser.complaints().await, json!([]));
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_hosts_page_shows_all_of_that_host_and_nothing_of_another() {
    patiently(async {
        let cluster = Cluster::start(Kind::Embedded).await;
        for disk in ["db", "web"] {
            cluster.create(disk, "ash").await;
        }
        let browser = watch(&cluster).await;
        browser.evaluate("location.hash = 'disk=w&disks-after=web'").await;
        browser.see("#disks", "No disk matches").await;
        browser.see("#hosts", "ash").await;
        browser.click("#hosts a[href$=ash]").await;
        assert!(browser.see("#disks", "db").await.contains("web"));
        browser.see("#host h2", "ash").await;

        // An answer about ash is held back until the page is that of birch.
        let hold = "void ((real) => window.fetch = async (url, options) => {
            const answer = await real(url, options), body = await answer.text();
            if (url.includes('hosts/ash')) await new Promise((resolve) => (window.release = resolve));
            return new Response(body, answer);
        })(window.fetch.bind(window))";
        browser.evaluate(hold).await;
        until(async || (browser.evaluate("'release' in window").await == true).then_some(())).await;
        let leave = "new Promise((resolve) => {
            const host = document.getElementById('host');
            addEventListener('hashchange', () => {
                new MutationObserver(() => resolve(host.innerText)).observe(host, { childList: true });
                release();
            });
            location.hash = 'host=birch';
        })";
        let first_shown = browser.evaluate(leave).await;
        assert!(first_shown.as_str().unwrap().starts_with("birch"), "{first_shown}");
    })
    .await;
}

const HOSTS: u64 = 2000;
const DISKS: u64 = 40_000;
const STANDBYS: u64 = 5000;

/// Multiplies the one disk and its host in `backup`.
fn enlarge(backup: &mut Value, model: &DiskRecord) {
    let entries = backup["entries"].as_object_mut().unwrap();
    let host = |index: u64| format!("host-{:04}", index % HOSTS);
    for index in 0..HOSTS {
        let mut entry = entries["host/ash"].clone();
        entry["registration"]["rack"] = format!("rack-{}", index / 40).into();
        entries.insert(format!("host/{}", host(index)), entry);
    }
    let location = |index| CopyLocation {
        host: name(&host(index)),
        copy: CopyId(fastrand::u64(..)),
    };
    for index in 0..DISKS {
        let mut record = model.clone();
        record.id = DiskId::now_v7();
        record.name = name(&format!("disk-{index:05}"));
        record.owner = location(index);
        record.vm = Some(format!("vm-{:05}", index / 2));
        record.standby = (index < STANDBYS)
            .then(|| tidewater_ownership::Standby::new(location(index + 40), Mode::Async));
        entries.insert(format!("name/{}", record.name), json!(record.id));
        entries.insert(format!("disk/{}", record.id), json!(record));
    }
}

/// The registry is restored with none of the hosts in reach, so this is also a flood of alerts.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_page_stays_small_with_40_000_disks_and_finds_any_of_them() {
    patiently(async {
        let mut cluster = Cluster::start(Kind::Embedded).await;
        cluster.create("db", "ash").await;
        let mut backup = cluster.client.backup_registry().await.unwrap();
        enlarge(&mut backup, &cluster.record("db").await);
        cluster.restore(Some(&backup)).await;

        let browser = watch(&cluster).await;
        browser.see("#status", "40,001").await;
        browser.see("#alerts", "hosts silent").await;
        browser.see("#alerts", "each of 40000 disks").await;
        browser.see("#standbys", "disk-").await;
        browser.see("#hosts", "rack-49").await;
        browser.see("#disks", "disk-00000").await;
        assert!(browser.count("*").await < 3 * HOSTS);
        browser.screenshot("large").await;

        browser.type_into("#search", "disk-3999").await;
        browser.see("#disks", "disk-39999").await;
        // A host's page has all its disks, whatever was searched for before.
        browser
            .evaluate("void (location.hash = '#disk=disk-3999')")
            .await;
        browser.click("#hosts a[href$='host=host-1995']").await;
        browser.see("#disks", "disk-01995").await;
        browser.type_into("#search", "disk-3999").await;
        browser
            .see("#disks tbody tr:only-child", "disk-39995")
            .await;
        browser.click("#disks tbody a").await;
        browser.see("#disk", "host-1995").await;

        for (page, wanted) in [
            ("capacity", "rack-49"),
            ("vms", "vm-00000"),
            ("events", "Events"),
            ("disks", "disk-00000"),
        ] {
            browser.click(&format!("nav a[href$={page}]")).await;
            browser.see(&format!("#{page}"), wanted).await;
            assert!(browser.count(&format!("#{page} *")).await < HOSTS);
            browser.screenshot(&format!("large-{page}")).await;
        }
        browser.click("#disks h2 a").await;
        browser.see("#disks", "disk-00050").await;
    })
    .await;
}
