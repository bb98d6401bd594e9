//! Each kind of bad patch stops a rollout at its canary, however the operator or the orchestrator goes on.
//!
//! A member of etcd needs a machine's address, so the acceptance tests have that kind.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use tidewater_api::agent::{AgentId, Report};
use tidewater_api::drives::DriveReport;
use tidewater_api::*;
use tidewater_ownership::DriveId;
use tokio::net::TcpListener;
use tokio::task::JoinSet;

use crate::agent::Agent;
use crate::cluster::{Cluster, Kind, assert_refused, name, patiently, until};
use crate::rollouts::{host_in, start};

const CANARY: &str = "elm";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Damage {
    NoMount,
    BlankDrive,
    ClosedPort,
    IdleStandby,
    NoLibvirt,
    LateReboot,
}

/// A cluster with one more host, which has all that a patch can break.
struct Site {
    cluster: Cluster,
    damage: Damage,
    is_damaged: Arc<AtomicBool>,
    boot: Arc<AtomicU64>,
    port: TcpListener,
    _libvirt: JoinSet<()>,
}

impl Site {
    async fn start(damage: Damage) -> Self {
        let mut cluster = Cluster::start(Kind::Embedded).await;
        let (is_damaged, boot) = (Arc::<AtomicBool>::default(), Arc::new(AtomicU64::new(1)));
        let has = {
            let is_damaged = is_damaged.clone();
            move |it| it == damage && is_damaged.load(SeqCst)
        };
        let port = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut agent = Agent::new(CANARY, "e", cluster.new_client(&cluster.security));
        agent.registration.peer_address = port.local_addr().unwrap().to_string();
        agent.script({
            let (has, boot) = (has.clone(), boot.clone());
            let drives = [1, 2].map(DriveId);
            move |report| {
                let drive = drives[usize::from(has(Damage::BlankDrive))];
                identify(
                    report,
                    1 + u64::from(has(Damage::NoMount)),
                    boot.load(SeqCst),
                    drive,
                );
            }
        });
        agent.start();
        until(async || cluster.client.host(&name(CANARY)).await.ok()).await;
        let request = cluster.request(reqwest::Method::PUT, "/v1/agents/elm/libvirt/domains");
        let (mut libvirt, is_broken) = (JoinSet::new(), has.clone());
        libvirt.spawn(async move {
            for number in 1.. {
                let report = libvirt::Report {
                    number,
                    problem: is_broken(Damage::NoLibvirt).then(|| "it does not start".into()),
                    ..Default::default()
                };
                request.try_clone().unwrap().json(&report).send().await.ok();
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        });
        cluster.agents.insert(CANARY, agent);
        cluster.create("db", "ash").await;
        cluster.protect("db", Some(CANARY), false).await;
        cluster.agent("ash").script(move |report| {
            (report.standbys.iter_mut()).for_each(|it| it.caught_up = !has(Damage::IdleStandby));
        });
        Self {
            cluster,
            damage,
            is_damaged,
            boot,
            port,
            _libvirt: libvirt,
        }
    }

    /// Reboots the canary into its damage or out of it, and waits until the leader has heard from it.
    async fn reboot(&mut self, is_damaged: bool) {
        let agent = self.cluster.agent(CANARY);
        agent.stop().await;
        self.is_damaged.store(is_damaged, SeqCst);
        let is_late = is_damaged && self.damage == Damage::LateReboot;
        self.boot.fetch_add(u64::from(!is_late), SeqCst);
        if self.damage == Damage::ClosedPort {
            // Nothing listens on a port this low, whereas another test might be given one that has been closed.
            agent.registration.peer_address = match is_damaged {
                true => "127.0.0.1:9".into(),
                false => self.port.local_addr().unwrap().to_string(),
            };
        }
        let mark = Some(fastrand::u64(1 << 26..1 << 27));
        agent.registration.uplink_bytes_per_second = mark;
        agent.start();
        let lacks_libvirt = is_damaged && self.damage == Damage::NoLibvirt;
        until(async || {
            let host = self.cluster.client.host(&name(CANARY)).await.ok()?;
            let is_missed = host.unsafe_reasons.iter().any(|it| it.contains("libvirt"));
            (host.uplink_bytes_per_second == mark && is_missed == lacks_libvirt).then_some(())
        })
        .await;
    }

    async fn start_rollout(&self) -> String {
        let options = RolloutOptions {
            host_timeout_seconds: 4.0,
            keep_standbys: true,
            expect_reboot: true,
            ..Default::default()
        };
        start(&self.cluster, &[CANARY], options).await
    }

    /// Patches the canary badly, and expects a halt that no late `done` undoes.
    async fn expect_halt(&mut self, id: &str, saying: &str) {
        let (client, host, done) = (
            self.cluster.client.clone(),
            name(CANARY),
            FinishHost::default(),
        );
        let take = TakeHost {
            worker: "test".into(),
            from: None,
        };
        until(async || client.take_host(id, &host, &take).await.ok()).await;
        self.reboot(true).await;
        // The host may have timed out already.
        client.finish_host(id, &host, &done).await.ok();
        let state = async || Some(client.rollout(id).await.ok()?.state);
        let stop = until(async || state().await.filter(|it| *it != RolloutState::Running)).await;
        assert_eq!(stop, RolloutState::Halted);
        assert_refused(client.finish_host(id, &host, &done).await, saying);
    }
}

pub(crate) fn identify(report: &mut Report, directory: u64, boot: u64, drive: DriveId) {
    report.standing = None;
    report.agent = Some(AgentId {
        directory,
        boot,
        machine: Some(1),
        cards: [1].into(),
        lock: None,
    });
    report.drives = vec![DriveReport {
        path: "/data".into(),
        id: Some(drive),
        capacity_bytes: report.capacity_bytes,
        free_bytes: report.free_bytes,
        file_bytes_max: None,
        problem: None,
    }];
    report.space[0].drive = Some(drive);
}

async fn halts_at_every_try(damage: Damage, saying: &str) {
    let mut site = Site::start(damage).await;
    let (client, host) = (site.cluster.client.clone(), name(CANARY));
    let mut id = site.start_rollout().await;
    site.expect_halt(&id, saying).await;
    // Without libvirt a host is not safe, and so is never handed out again.
    if damage != Damage::NoLibvirt {
        client.retry_host(&id, &host).await.unwrap();
        client.resume_rollout(&id).await.unwrap();
        site.expect_halt(&id, saying).await;
        client.cancel_rollout(&id).await.unwrap();
        id = site.start_rollout().await;
        site.expect_halt(&id, saying).await;
    }
    site.reboot(false).await;
    until(async || {
        client
            .finish_host(&id, &host, &FinishHost::default())
            .await
            .ok()
    })
    .await;
    host_in(&site.cluster, &id, RolloutHostState::Done).await;
    assert!(!site.cluster.host(CANARY).await.cordoned);
}

macro_rules! bad_patches {
    ($($test:ident: $damage:ident, $saying:literal;)+) => {$(
        #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
        async fn $test() {
            patiently(halts_at_every_try(Damage::$damage, $saying)).await;
        }
    )+};
}

bad_patches! {
    a_patch_that_leaves_the_data_drive_unmounted_halts: NoMount, "--data is not the directory";
    a_patch_that_leaves_a_blank_drive_halts: BlankDrive, "one of its drives";
    a_patch_that_closes_the_port_halts: ClosedPort, "takes no connection";
    a_patch_after_which_a_standby_does_not_follow_halts: IdleStandby, "follow their owners";
    a_patch_that_breaks_libvirt_halts: NoLibvirt, "libvirt";
    a_patch_whose_reboot_is_late_halts: LateReboot, "has not rebooted";
}
