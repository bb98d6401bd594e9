//! Runs controllers in the test's own process, and provides the helpers that the tests share.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::net::{Ipv4Addr, SocketAddr};
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use clap::{Args, FromArgMatches};
use tempfile::TempDir;
use tidewater_api::*;
use tidewater_controller::Config;
use tidewater_ownership::{CopyId, DiskId, DiskRecord, MoveId};
use tidewater_registry::Registry;
use tidewater_rig::Etcd;
use tidewater_transport::Security;
use tokio::net::TcpListener;
use tokio::task::JoinHandle;

use crate::agent::Agent;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Embedded,
    /// With two controllers, of which clients ask the follower first.
    Etcd,
}

/// Controllers, their registry, scripted agents and a client.
pub(crate) struct Cluster {
    pub client: Client,
    pub addresses: Vec<SocketAddr>,
    pub agents: BTreeMap<&'static str, Agent>,
    pub registry: Arc<dyn Registry>,
    /// Command-line flags for the controllers that start from now on.
    pub flags: Vec<String>,
    pub security: Security,
    pub directory: TempDir,
    /// What the clients that are made from now on do with an answer that the previous release could not read.
    pub on_addition: fn(tidewater_version::Addition),
    kind: Kind,
    controllers: Vec<Option<JoinHandle<()>>>,
    pub etcd: Option<Etcd>,
}

/// Turns a hang into a failure. It is no claim about speed.
pub(crate) async fn patiently<T>(work: impl Future<Output = T>) -> T {
    tokio::time::timeout(Duration::from_secs(180), work)
        .await
        .expect("waited three minutes")
}

/// Polls `look` until it returns a value.
pub(crate) async fn until<T>(look: impl AsyncFn() -> Option<T>) -> T {
    loop {
        if let Some(found) = look().await {
            return found;
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

pub(crate) fn name<T: FromStr<Err: Debug>>(text: &str) -> T {
    text.parse().unwrap()
}

#[track_caller]
pub(crate) fn assert_refused<T: Debug>(answer: Result<T, ClientError>, saying: &str) {
    let is_so =
        matches!(&answer, Err(ClientError::Refused { message, .. }) if message.contains(saying));
    assert!(
        is_so,
        "expected a refusal that says {saying:?}, not {answer:?}"
    );
}

/// Returns the proof of `statement` that the registry in `backup` would give.
pub(crate) fn proof(backup: &serde_json::Value, statement: &str) -> u64 {
    let secret = &backup["entries"]["generation/current"]["secret"];
    let [first, second] = [0, 1].map(|index| secret[index].as_str().unwrap());
    let hash = blake3::hash(format!("{first} {second} {statement}").as_bytes());
    u64::from_le_bytes(*hash.as_bytes().first_chunk().unwrap())
}

pub(crate) fn move_to(disk: &str, to: &str) -> StartMove {
    let disk = name(disk);
    let to = Some(name(to));
    StartMove {
        disk,
        to,
        limit_bytes_per_second: None,
        hold: false,
        give_up_seconds: None,
    }
}

impl Cluster {
    /// Starts a cluster with the hosts `ash` and `aspen` in rack `a`, and `birch` and `beech` in
    /// rack `b`.
    pub(crate) async fn start(kind: Kind) -> Self {
        (Self::without_hosts(kind, Security::insecure()).await)
            .with_hosts()
            .await
    }

    pub(crate) async fn with_hosts(self) -> Self {
        let mut cluster = self;
        for host in ["ash", "aspen", "birch", "beech"] {
            let mut agent = Agent::new(host, &host[..1], cluster.new_client(&cluster.security));
            agent.start();
            cluster.agents.insert(host, agent);
        }
        until(async || (cluster.client.status().await.ok()?.hosts_up == 4).then_some(())).await;
        cluster
    }

    pub(crate) async fn without_hosts(kind: Kind, security: Security) -> Self {
        // An address of its own, so that nobody takes the port while a controller restarts.
        let ip = Ipv4Addr::new(
            127,
            fastrand::u8(1..),
            fastrand::u8(..),
            fastrand::u8(1..255),
        );
        let ports = if kind == Kind::Etcd {
            7000..7002
        } else {
            7000..7001
        };
        let addresses: Vec<_> = ports
            .map(|port| SocketAddr::from((ip, port + 20_000)))
            .collect();
        // As with the tests' etcd, a busy drive must not leave the outcome of a request unknown.
        let directory = TempDir::new_in("/dev/shm").unwrap();
        let (etcd, location) = new_store(kind, &directory).await;
        let mut cluster = Self {
            client: Client::new(
                addresses.iter().rev().map(ToString::to_string).collect(),
                &security,
            ),
            controllers: addresses.iter().map(|_| None).collect(),
            registry: tidewater_registry::open(&location, None).await.unwrap(),
            agents: BTreeMap::new(),
            flags: Vec::new(),
            on_addition: drop,
            addresses,
            security,
            directory,
            kind,
            etcd,
        };
        cluster.start_controllers().await;
        cluster
    }

    pub(crate) fn new_client(&self, security: &Security) -> Client {
        Client::new(
            self.addresses
                .iter()
                .rev()
                .map(ToString::to_string)
                .collect(),
            security,
        )
        .watching_for_additions(self.on_addition)
    }

    /// Starts the controllers in order, so that the first becomes the leader.
    pub(crate) async fn start_controllers(&mut self) {
        for (address, slot) in self.addresses.iter().zip(&mut self.controllers) {
            let run = tidewater_controller::run_on(
                // A child that another test is spawning holds the old socket until its exec.
                until(async || TcpListener::bind(address).await.ok()).await,
                self.registry.clone(),
                config(*address, &self.flags),
                self.security.clone(),
                std::future::pending(),
            );
            *slot = Some(tokio::spawn(async { run.await.unwrap() }));
            let alone = Client::new(vec![address.to_string()], &self.security);
            until(async || alone.status().await.ok()).await;
        }
    }

    pub(crate) async fn kill_controller(&mut self, index: usize) {
        if let Some(controller) = self.controllers[index].take() {
            controller.abort();
            let _ = controller.await;
            // Its server is another task, which ends a moment later and would answer until then.
            let address = self.addresses[index];
            until(async || TcpListener::bind(address).await.ok()).await;
        }
    }

    pub(crate) async fn kill_controllers(&mut self) {
        for index in (0..self.controllers.len()).rev() {
            self.kill_controller(index).await;
        }
    }

    /// Leaves a leader that knows only what is in the registry.
    pub(crate) async fn replace_leader(&mut self) {
        self.kill_controller(0).await;
        if self.kind == Kind::Embedded {
            self.start_controllers().await;
        }
    }

    /// Replaces the registry with a new one of the same kind: empty, or made from `backup`.
    pub(crate) async fn restore(&mut self, backup: Option<&serde_json::Value>) {
        self.kill_controllers().await;
        let (etcd, location) = new_store(self.kind, &self.directory).await;
        if let Some(backup) = backup {
            let json = serde_json::to_vec(backup).unwrap();
            tidewater_controller::restore(&location, &Security::insecure(), &json)
                .await
                .unwrap();
        }
        self.registry = tidewater_registry::open(&location, None).await.unwrap();
        self.etcd = etcd;
        self.start_controllers().await;
    }

    /// Starts the controllers on a store that has all its entries, but is in a new run.
    pub(crate) async fn start_cold(&mut self) {
        self.kill_controllers().await;
        let key = "generation/current";
        let entry = self.registry.get(key).await.unwrap().unwrap();
        let mut generation: serde_json::Value = serde_json::from_slice(&entry.value).unwrap();
        generation["identity"] = "an earlier run".into();
        let edit = tidewater_registry::Transaction::new().put("head", "");
        let edit = edit.put(key, generation.to_string());
        let _unconditional = self.registry.commit(edit).await.unwrap();
        self.start_controllers().await;
    }

    pub(crate) fn agent(&mut self, host: &str) -> &mut Agent {
        self.agents.get_mut(host).unwrap()
    }

    pub(crate) fn decline_handoffs(&self, declines: bool) {
        self.agents
            .values()
            .for_each(|agent| agent.state.lock().declines = declines);
    }

    pub(crate) async fn create(&self, disk: &str, host: &str) -> Disk {
        self.create_for(None, disk, host).await
    }

    pub(crate) async fn create_for(&self, vm: Option<&str>, disk: &str, host: &str) -> Disk {
        let vm = vm.map(str::to_owned);
        let request = CreateDisk {
            name: name(disk),
            size_bytes: Some(2 << 40),
            host: Some(name(host)),
            vm,
            from: None,
            snapshot: None,
            provisioning: Default::default(),
        };
        self.client.create_disk(&request).await.unwrap();
        self.disk_until(disk, |disk| disk.serving).await
    }

    /// Waits until the standby is current.
    pub(crate) async fn protect(&self, disk: &str, to: Option<&str>, sync: bool) -> Standby {
        self.client
            .add_standby(
                &name(disk),
                &AddStandby {
                    to: to.map(name),
                    sync,
                },
            )
            .await
            .unwrap();
        self.standby_until(disk, |standby| standby.state == StandbyState::Current)
            .await
    }

    pub(crate) async fn relocate(&self, disk: &str, to: &str) -> Move {
        let id = self.client.start_move(&move_to(disk, to)).await.unwrap().id;
        let completed = self.move_until(id, MoveState::Completed).await;
        self.disk_until(disk, |disk| disk.serving).await;
        completed
    }

    pub(crate) async fn record(&self, disk: &str) -> DiskRecord {
        until(async || self.client.locate(&name(disk)).await.ok())
            .await
            .record
    }

    /// Reads a record from the registry itself, which also shows one that is not settled.
    pub(crate) async fn stored_record(&self, disk: &str) -> DiskRecord {
        let read = async |key: String| until(async || self.registry.get(&key).await.ok()?).await;
        let id: DiskId = serde_json::from_slice(&read(format!("name/{disk}")).await.value).unwrap();
        serde_json::from_slice(&read(format!("disk/{id}")).await.value).unwrap()
    }

    /// Waits until roll calls have settled every disk in the registry's present generation.
    pub(crate) async fn until_settled(&self) {
        until(async || (self.client.status().await.ok()?.unsettled_disks == 0).then_some(())).await;
    }

    pub(crate) async fn until_stale(&self, host: &str, copy: CopyId) {
        let state = || Some(self.agents[host].copies().get(&copy)?.state);
        until(async || state().filter(|state| *state == agent::CopyState::Stale)).await;
    }

    /// Moves a disk, and waits until its former owner has learnt of that.
    pub(crate) async fn hand_over(&self, disk: &str, to: &str) -> Move {
        let source = self.record(disk).await.owner;
        let completed = self.relocate(disk, to).await;
        self.until_stale(source.host.as_str(), source.copy).await;
        completed
    }

    /// Waits until the alert and the disk agree that `command` ends the disk's wait.
    pub(crate) async fn until_waiting(&self, disk: &str, command: &str) -> Waiting {
        let command = format!("tidewater {command}");
        let is_its_alert = |alert: &Alert| {
            (alert.kind, &alert.disk) == (AlertKind::DiskWaiting, &Some(name(disk)))
                && alert.command.as_ref() == Some(&command)
        };
        until(async || {
            self.client
                .alerts()
                .await
                .ok()?
                .into_iter()
                .find(is_its_alert)?;
            let waiting = self.client.disk(&name(disk)).await.ok()?.waiting;
            waiting.filter(|waiting| waiting.command == command)
        })
        .await
    }

    /// Waits until `host` serves the disk, and the disk waits for nothing.
    pub(crate) async fn until_served_by(&self, disk: &str, host: &str) -> Disk {
        self.disk_until(disk, |disk| {
            disk.owner.as_str() == host && disk.serving && disk.waiting.is_none()
        })
        .await
    }

    pub(crate) async fn waive(&self, host: &str) {
        let request = Waive {
            hosts: vec![name(host)],
            silent: false,
        };
        assert_eq!(
            self.client.waive_hosts(&request).await.unwrap(),
            request.hosts
        );
    }

    pub(crate) async fn force_start(
        &self,
        disk: &str,
        host: Option<&str>,
    ) -> Result<Disk, ClientError> {
        let request = ForceStart {
            host: host.map(name),
            own_point: false,
        };
        self.client.force_start_disk(&name(disk), &request).await
    }

    pub(crate) async fn backup(&self) -> serde_json::Value {
        self.client.backup_registry().await.unwrap()
    }

    pub(crate) async fn disk_until(&self, disk: &str, is_so: impl Fn(&Disk) -> bool) -> Disk {
        until(async || self.client.disk(&name(disk)).await.ok().filter(&is_so)).await
    }

    pub(crate) async fn standby_until(
        &self,
        disk: &str,
        is_so: impl Fn(&Standby) -> bool,
    ) -> Standby {
        self.disk_until(disk, |disk| disk.standby.as_ref().is_some_and(&is_so))
            .await
            .standby
            .unwrap()
    }

    pub(crate) async fn move_until(&self, id: MoveId, state: MoveState) -> Move {
        until(async || {
            self.client
                .show_move(id)
                .await
                .ok()
                .filter(|job| job.state == state)
        })
        .await
    }

    pub(crate) async fn alert(&self, kind: AlertKind) -> Option<Alert> {
        self.client
            .alerts()
            .await
            .unwrap()
            .into_iter()
            .find(|alert| alert.kind == kind)
    }

    pub(crate) async fn stop_until_down(&mut self, host: &str) {
        self.agent(host).stop().await;
        until(async || (!self.host(host).await.up).then_some(())).await;
    }

    pub(crate) async fn host(&self, host: &str) -> Host {
        let hosts = self.client.hosts(&HostFilter::default()).await.unwrap();
        hosts
            .into_iter()
            .find(|entry| entry.name.as_str() == host)
            .unwrap()
    }

    /// A request to the first controller, without the client's help.
    pub(crate) fn request(&self, method: reqwest::Method, path: &str) -> reqwest::RequestBuilder {
        let base = wire::base_url(&self.addresses[0].to_string(), &self.security);
        wire::http_client(&self.security).request(method, format!("{base}{path}"))
    }
}

/// The options of a controller that listens at `address`, and is given its registry.
pub(crate) fn config(address: SocketAddr, flags: &[String]) -> Config {
    let listen = format!("--listen={address}");
    let arguments = ["controller", "--store=given", &listen].map(str::to_owned);
    let command = Config::augment_args(clap::Command::new("controller"));
    Config::from_arg_matches(&command.get_matches_from(arguments.iter().chain(flags))).unwrap()
}

async fn new_store(kind: Kind, directory: &TempDir) -> (Option<Etcd>, String) {
    if kind == Kind::Embedded {
        return (
            None,
            format!("{}/{}", directory.path().display(), fastrand::u64(..)),
        );
    }
    let etcd = tokio::task::block_in_place(|| Etcd::start(1));
    let url = etcd.url();
    (Some(etcd), url)
}
