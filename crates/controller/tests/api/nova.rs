//! Draining through OpenStack's Nova. Each test plays the bridge, and moves the disks' holders as Cinder would.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use reqwest::Method;
use tidewater_api::libvirt::{DomainState, TaskId};
use tidewater_api::nova::{CinderReport, Disabler, NovaHost, NovaOrders, NovaReport, NovaServer};
use tidewater_api::*;
use tidewater_ownership::DiskRecord;
use tokio::task::JoinSet;

use crate::cluster::{Cluster, Kind, assert_refused, move_to, name, patiently, until};
use crate::evacuations::{evacuation_until, of};

/// A cluster whose four hosts are Nova's. Each server has one disk of its own name.
struct Cloud {
    cluster: Cluster,
    report: Arc<Mutex<NovaReport>>,
    orders: Arc<Mutex<NovaOrders>>,
    _bridge: JoinSet<()>,
}

fn server() -> NovaServer {
    NovaServer {
        state: DomainState::Running,
        task: None,
        memory_bytes: 1 << 30,
        vcpus: 1,
        tie: None,
        prerequisites: [(7, "the availability zone east".into())].into(),
        barred: BTreeMap::new(),
        group: None,
        peers: BTreeMap::new(),
    }
}

impl Cloud {
    /// Only the hosts in `east` can take a server.
    async fn start(east: &[&str]) -> Self {
        let cluster = Cluster::start(Kind::Embedded).await;
        let host = |name: &&str| NovaHost {
            is_up: true,
            free_memory_bytes: 8 << 30,
            free_vcpus: 8,
            unmet: (!east.contains(name)).then_some(7).into_iter().collect(),
            ..NovaHost::default()
        };
        let report = Arc::new(Mutex::new(NovaReport {
            hosts: cluster
                .agents
                .keys()
                .map(|it| (it.to_string(), Some(host(it))))
                .collect(),
            hosts_in_all: Some(cluster.agents.len()),
            ..NovaReport::default()
        }));
        let (orders, mut bridge) = (Arc::<Mutex<NovaOrders>>::default(), JoinSet::new());
        let request = cluster.request(Method::POST, "/v1/bridge/report");
        let (sent, received) = (report.clone(), orders.clone());
        bridge.spawn(async move {
            loop {
                let request = request.try_clone().unwrap().json(&*sent.lock());
                if let Ok(answer) = async { request.send().await?.json().await }.await {
                    *received.lock() = answer;
                }
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        });
        Self {
            cluster,
            report,
            orders,
            _bridge: bridge,
        }
    }

    fn edit<T>(&self, host: &str, edit: impl FnOnce(&mut NovaHost) -> T) -> T {
        edit(
            self.report
                .lock()
                .hosts
                .get_mut(host)
                .unwrap()
                .as_mut()
                .unwrap(),
        )
    }

    /// Repeats a request about a disk until its record shows the effect. A scripted agent confirms no attachment.
    async fn ask_until(&self, method: Method, path: &str, is_so: impl Fn(DiskRecord) -> bool) {
        let disk = path.split('/').nth(3).unwrap();
        let ask = || self.cluster.request(method.clone(), path).send();
        tokio::select! {
            () = until(async || ask().await.ok().and(None)) => {}
            () = until(async || is_so(self.cluster.record(disk).await).then_some(())) => {}
        }
    }

    async fn attach(&self, vm: &str, host: &str) {
        let path = format!("/v1/disks/{vm}/attachments/{host}?mode=force");
        let is_held = |it: DiskRecord| {
            it.attachments
                .holder()
                .is_some_and(|it| it.host.as_str() == host)
        };
        self.ask_until(Method::PUT, &path, is_held).await;
    }

    async fn boot(&self, vm: &str, host: &str, server: NovaServer) {
        self.cluster.create_for(Some(vm), vm, host).await;
        self.attach(vm, host).await;
        self.edit(host, |it| it.servers.insert(vm.into(), server));
        until(async || self.cluster.client.vm(vm).await.ok()?.machine).await;
    }

    /// The id and the destination of the next migration of `vm`.
    async fn ordered(&self, vm: &str) -> (TaskId, String) {
        until(async || {
            let (orders, ended) = (self.orders.lock().clone(), self.report.lock().ended.clone());
            let mut all = orders.migrations.into_iter();
            let (id, order) = all.find(|(id, it)| it.server == vm && !ended.contains_key(id))?;
            Some((id, order.to.to_string()))
        })
        .await
    }

    /// Carries the next migration of `vm` out, and returns its destination.
    async fn migrate(&self, vm: &str, from: &str) -> String {
        let (id, to) = self.ordered(vm).await;
        let record = self.cluster.record(vm).await;
        let job = record.moving.unwrap();
        assert_eq!(
            (record.owner.host, job.to.host, job.held),
            (name(from), name(&to), true)
        );
        self.attach(vm, &to).await;
        let path = format!("/v1/disks/{vm}/attachments/{from}");
        let is_detached = |it: DiskRecord| !it.attached.contains(&name(from));
        self.ask_until(Method::DELETE, &path, is_detached).await;
        let server = self.edit(from, |it| it.servers.remove(vm).unwrap());
        self.edit(&to, |it| it.servers.insert(vm.into(), server));
        self.report.lock().ended.insert(id, None);
        to
    }

    /// Has the scheduler refuse the next migration of `vm`, and returns its destination.
    async fn refuse(&self, vm: &str, from: &str) -> String {
        let (id, to) = self.ordered(vm).await;
        self.edit(from, |it| {
            it.servers
                .get_mut(vm)
                .unwrap()
                .barred
                .insert(to.clone(), "was refused".into())
        });
        self.report
            .lock()
            .ended
            .insert(id, Some("no valid host".into()));
        to
    }

    async fn until_turn(&self, rollout: &str, is_so: impl Fn(&RolloutHost) -> bool) {
        until(async || {
            self.cluster
                .client
                .rollout(rollout)
                .await
                .ok()?
                .hosts
                .pop()
                .filter(&is_so)
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_evacuation_copies_first_and_keeps_to_zones_and_server_groups() {
    patiently(async {
        let cloud = Cloud::start(&["ash", "birch", "beech"]).await;
        for (vm, host, peer) in [("a", "ash", ("b", "beech")), ("b", "beech", ("a", "ash"))] {
            let member = NovaServer {
                group: Some("db".into()),
                peers: [(peer.0.into(), peer.1.into())].into(),
                ..server()
            };
            cloud.boot(vm, host, member).await;
        }
        // Birch would otherwise be the worst choice.
        let cluster = &cloud.cluster;
        for disk in ["x", "y", "z"] {
            cluster.create(disk, "birch").await;
        }
        let id = cluster.client.evacuate(&of("ash")).await.unwrap().id;
        assert_eq!(cloud.migrate("a", "ash").await, "birch");
        evacuation_until(cluster, &id, |it| it.state == EvacuationState::Completed).await;
        assert_eq!(cloud.orders.lock().closed, [name("ash")].into());
        let restart = RestartVm {
            host: name("aspen"),
        };
        assert_refused(
            cluster.client.restart_vm("a", &restart).await,
            "Nova runs it",
        );
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rollout_yields_to_the_scheduler_and_waits_for_nova_before_and_after_a_patch() {
    patiently(async {
        let cloud = Cloud::start(&["ash", "aspen", "birch", "beech"]).await;
        cloud.boot("a", "ash", server()).await;
        let (client, ash) = (&cloud.cluster.client, name("ash"));
        let request = StartRollout {
            hosts: vec![name("ash")],
            ..StartRollout::default()
        };
        let id = client.start_rollout(&request).await.unwrap().id;
        let refused = cloud.refuse("a", "ash").await;
        assert_ne!(cloud.migrate("a", "ash").await, refused);

        let says =
            |it: &RolloutHost, text| it.blocked_by.as_ref().is_some_and(|it| it.contains(text));
        cloud
            .until_turn(&id, |it| says(it, "until it is disabled"))
            .await;
        cloud.edit("ash", |it| {
            (it.disabled_by, it.heartbeat) = (Some(Disabler::Tidewater), Some("1".into()))
        });
        cloud
            .until_turn(&id, |it| it.state == RolloutHostState::Ready)
            .await;
        // A heartbeat from before the patch has ended shows nothing.
        cloud.edit("ash", |it| {
            (it.heartbeat, it.digest) = (Some("2".into()), "2".into())
        });
        until(async || (cloud.orders.lock().digests["ash"] == "2").then_some(())).await;
        client
            .finish_host(&id, &ash, &Default::default())
            .await
            .unwrap();
        cloud
            .until_turn(&id, |it| says(it, "nova-compute does not report"))
            .await;
        let beat = async || {
            cloud.edit("ash", |it| it.heartbeat.as_mut().unwrap().push('3'));
            None
        };
        tokio::select! {
            () = until(beat) => {}
            _ = cloud.until_turn(&id, |it| it.state == RolloutHostState::Done) => {}
        }
        until(async || cloud.orders.lock().closed.is_empty().then_some(())).await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_disk_follows_its_server_once_another_move_has_ended_even_to_a_cordoned_host() {
    patiently(async {
        let cloud = Cloud::start(&[]).await;
        cloud.boot("a", "ash", server()).await;
        let cluster = &cloud.cluster;
        let held = StartMove {
            hold: true,
            ..move_to("a", "aspen")
        };
        let id = cluster.client.start_move(&held).await.unwrap().id;
        cluster.move_until(id, MoveState::Ready).await;
        cluster.client.cordon_host(&name("birch")).await.unwrap();
        cloud.attach("a", "birch").await;
        until(async || {
            cluster
                .client
                .vm("a")
                .await
                .ok()?
                .host
                .filter(|it| it.as_str() == "birch")
        })
        .await;
        cluster.client.complete_move(id).await.unwrap();
        cluster.until_served_by("a", "birch").await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_compute_host_is_safe_only_by_a_survey_that_began_after_the_question() {
    patiently(async {
        let cloud = Cloud::start(&[]).await;
        cloud.report.lock().surveyed_after = Some(Default::default());
        cloud.edit("ash", |it| it.disabled_by = Some(Disabler::Operator));
        let is_safe = async || {
            let host = cloud.cluster.client.host(&name("ash")).await;
            host.unwrap().safe_to_power_off
        };
        let survey = async || {
            let orders = cloud.orders.lock().clone();
            if orders.is_survey_due {
                cloud.report.lock().surveyed_after = orders.stamp;
            }
            None
        };
        tokio::select! {
            () = until(survey) => {}
            () = until(async || is_safe().await.then_some(())) => {}
        }
        assert!(!is_safe().await);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_volume_that_cinder_cannot_mend_has_an_alert_until_a_report_leaves_it_out() {
    let cluster = Cluster::start(Kind::Embedded).await;
    cluster.create("db", "ash").await;
    for is_broken in [true, false] {
        let report = CinderReport {
            backend: "one".to_owned(),
            problems: BTreeMap::from_iter(is_broken.then(|| (name("db"), "no room".to_owned()))),
        };
        let request = cluster.request(Method::POST, "/v1/cinder/report");
        assert_eq!(request.json(&report).send().await.unwrap().status(), 200);
        until(async || {
            let alert = cluster.alert(AlertKind::VolumeUnmended).await;
            (alert.is_some() == is_broken).then_some(())
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_leader_that_does_not_hear_the_bridge_calls_no_compute_host_safe() {
    patiently(async {
        let Cloud {
            mut cluster,
            _bridge: mut bridge,
            ..
        } = Cloud::start(&[]).await;
        until(async || {
            let entry = cluster.registry.get("host/ash").await.ok()??;
            (String::from_utf8_lossy(&entry.value).contains("has_nova")).then_some(())
        })
        .await;
        bridge.shutdown().await;
        cluster.kill_controllers().await;
        cluster.start_controllers().await;
        let ash = async || cluster.client.host(&name("ash")).await.ok();
        let ash = until(async || ash().await.filter(|it| it.up)).await;
        let reasons = ash.unsafe_reasons.join("; ");
        assert!(reasons.contains("tidewater-bridge"), "{reasons}");
    })
    .await;
}
