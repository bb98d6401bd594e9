//! How the dashboard tells a host that has died from one that was emptied and powered off, and finds the disks that are down.

use serde_json::json;
use tidewater_api::*;

use crate::browser::Browser;
use crate::cluster::{Cluster, Kind, name, patiently};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn unserved_disks_are_counted_listed_and_explained_and_an_emptied_host_may_be_off() {
    patiently(async {
        let mut cluster = Cluster::start(Kind::Embedded).await;
        cluster.create("Mail", "ash").await;
        cluster.create("db", "birch").await;
        cluster.relocate("Mail", "beech").await;
        cluster.client.cordon_host(&name("ash")).await.unwrap();
        cluster.agent("birch").stop().await;
        cluster.stop_until_down("ash").await;
        let mut browser = Browser::start().await;
        browser.open(&cluster).await;

        browser
            .evaluate("void (location.hash = '#page=bogus')")
            .await;
        browser.see("#hosts a[href$=ash]", "off on purpose").await;
        browser.see("#alerts a[href$=birch]", "birch").await;
        browser.screenshot("outage").await;
        browser.click("#status a").await;
        browser.see("#disks h2", "Disks that no copy serves").await;
        assert_eq!(browser.count("#disks tbody tr").await, 1);
        browser.click("#disks a[href$=db]").await;
        browser
            .see(
                "#disk .banner",
                "its copy on birch is on a host that is down",
            )
            .await;

        browser.click("a[href$=overview]").await;
        browser.click("#hosts a[href$=ash]").await;
        browser.see("#host", "nothing waits for it").await;
        browser.see("#disks", "stale copy").await;

        browser.click("a[href$=overview]").await;
        browser.resize(1280, 800).await;
        browser.type_into("#search", "mAi ").await;
        browser
            .see("body[data-page=disks] #disks tbody tr:only-child", "Mail")
            .await;
        let is_in_sight =
            "document.querySelector('#disks tbody').getBoundingClientRect().bottom <= innerHeight";
        assert_eq!(browser.evaluate(is_in_sight).await, true);
        assert_eq!(browser.complaints().await, json!([]));

        let status = cluster.client.status().await.unwrap();
        assert!(matches!(
            status,
            Status {
                hosts_up: 2,
                hosts_off: Some(1),
                unserved_disks: Some(1),
                ..
            }
        ));
        let metrics = cluster
            .request(reqwest::Method::GET, "/metrics")
            .send()
            .await;
        assert!(
            metrics
                .unwrap()
                .text()
                .await
                .unwrap()
                .contains("tidewater_unserved_disks 1")
        );
    })
    .await;
}
