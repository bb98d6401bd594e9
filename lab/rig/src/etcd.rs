//! etcd, as part of a cluster or by itself. It needs `etcd` on the path (Debian: `etcd-server`).

use std::{
    env, fs,
    net::{IpAddr, SocketAddr},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result};

use crate::{
    http::http,
    network::Network,
    place::Place,
    process::Process,
    sandbox::Sandbox,
    wait::{TIMEOUT, wait_for, wait_until},
};

/// Each member of an [`Etcd`] has three ports from here on: for clients, peers and metrics.
const FIRST_PORT: u16 = 17410;

/// The name, data directory and addresses of one member.
#[derive(Debug)]
pub(crate) struct MemberConfig {
    pub name: String,
    pub data: PathBuf,
    pub client: SocketAddr,
    pub peer: SocketAddr,
    pub peer_scheme: &'static str,
}

impl MemberConfig {
    /// Returns this member's command line in a cluster of `all`. `tls` holds the paths of the
    /// authority's certificate, the member's certificate and the member's key.
    pub(crate) fn args(&self, all: &[Self], tls: Option<&[PathBuf; 3]>) -> Vec<String> {
        let Self {
            name,
            data,
            client,
            peer,
            peer_scheme,
        } = self;
        let scheme = if tls.is_some() { "https" } else { "http" };
        let all: Vec<_> = all
            .iter()
            .map(|member| format!("{}={peer_scheme}://{}", member.name, member.peer))
            .collect();
        let mut args = vec![
            format!("--name={name}"),
            format!("--data-dir={}", data.display()),
            format!("--listen-client-urls={scheme}://{client}"),
            format!("--advertise-client-urls={scheme}://{client}"),
            format!("--listen-peer-urls={peer_scheme}://{peer}"),
            format!("--initial-advertise-peer-urls={peer_scheme}://{peer}"),
            format!("--initial-cluster={}", all.join(",")),
        ];
        let files = ["trusted-ca", "cert", "key"]
            .iter()
            .zip(tls.into_iter().flatten());
        let files = files.map(|(flag, path)| format!("{flag}-file={}", path.display()));
        args.extend(files.clone().map(|flag| format!("--{flag}")));
        if *peer_scheme == "https" {
            args.extend(files.map(|flag| format!("--peer-{flag}")));
            args.push("--peer-client-cert-auth".into());
            args.push("--peer-cert-allowed-hostname=controllers.tidewater.internal".into());
        }
        args
    }
}

/// A throwaway etcd cluster, usually on loopback, for tests that link the registry or the controller.
///
/// Every call blocks, and panics if it cannot do its job. The members skip `fsync`, so that a busy
/// disk causes no elections. They survive being killed, but cannot be used to test a loss of power.
#[derive(Debug)]
pub struct Etcd {
    configs: Vec<MemberConfig>,
    states: Vec<State>,
    tls: Option<[PathBuf; 3]>,
    sandbox: Sandbox,
    places: Vec<Place>,
    network: Network,
    layout: Layout,
}

/// The PEM files with which the members demand mutual TLS of their clients.
#[derive(Debug)]
pub struct EtcdTls {
    /// The certificate of the authority that clients must chain to.
    pub authority: String,
    /// The certificate that every member presents.
    pub certificate: String,
    /// The private key of that certificate.
    pub key: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Layout {
    Loopback,
    Apart,
}

#[derive(Debug, Default)]
struct State {
    process: Option<Process>,
    is_paused: bool,
}

impl Etcd {
    /// Starts a cluster of this many members, and returns once every one of them serves.
    pub fn start(members: u16) -> Self {
        Self::launch(members, Layout::Loopback, |_| None).expect("start etcd")
    }

    /// Starts each member in a network namespace of its own, so that members can be cut off. This
    /// needs root. Pre-vote is off, as it is by default, so a member that returns from a partition
    /// forces an election.
    pub fn start_apart(members: u16) -> Self {
        Self::launch(members, Layout::Apart, |_| None).expect("start etcd")
    }

    /// Starts a cluster with mutual TLS. `issue` makes the members' certificate for the address
    /// that they all listen on.
    pub fn start_with_tls(members: u16, issue: impl FnOnce(IpAddr) -> EtcdTls) -> Self {
        Self::launch(members, Layout::Loopback, |address| Some(issue(address))).expect("start etcd")
    }

    /// Returns `etcd://IP:PORT,...`, with the members in order.
    pub fn url(&self) -> String {
        let addresses: Vec<_> = self
            .configs
            .iter()
            .map(|member_config| member_config.client.to_string())
            .collect();
        format!("etcd://{}", addresses.join(","))
    }

    /// The address at which a member serves clients. Members are counted from 0.
    pub fn address(&self, member: usize) -> SocketAddr {
        self.configs[member].client
    }

    /// The place where a member runs.
    pub fn place(&self, member: usize) -> &Place {
        &self.places[member]
    }

    /// The network that joins the members' places.
    pub fn network(&self) -> &Network {
        &self.network
    }

    /// A member's data directory, which a test may replace while the member is down.
    pub fn data(&self, member: usize) -> &Path {
        &self.configs[member].data
    }

    /// Waits until a running member is the leader, and returns its number.
    pub fn leader(&self) -> usize {
        let leads = |member: &usize| self.reports(*member, "/metrics", "server_is_leader 1");
        wait_for("etcd to elect a leader", TIMEOUT, || {
            self.running().find(leads).context("none")
        })
        .expect("find etcd's leader")
    }

    /// Waits until every running member serves.
    pub fn wait_until_healthy(&self) {
        for member in self.running() {
            let is_healthy = || Ok(self.reports(member, "/health", r#""health":"true""#));
            wait_until("etcd to serve", TIMEOUT, is_healthy).expect("find etcd healthy");
        }
    }

    /// Waits until a member that was started either serves or has given up.
    pub fn wait_until_serving_or_ended(&mut self, member: usize) {
        let has_settled = || {
            let has_ended = self.process(member).exit_status()?.is_some();
            Ok(has_ended || self.reports(member, "/health", r#""health":"true""#))
        };
        wait_until("etcd to serve or end", TIMEOUT, has_settled).expect("watch etcd start");
    }

    /// Kills a member, and keeps its data.
    pub fn kill(&mut self, member: usize) {
        self.states[member] = State::default();
    }

    /// Stops a member with SIGTERM, as a service manager does, and waits until it has ended.
    pub fn stop(&mut self, member: usize) {
        self.process(member).terminate().expect("stop etcd");
        self.process(member).wait().expect("wait for etcd to end");
        self.kill(member);
    }

    /// Stops every member, and gives each the data that `etcdctl snapshot restore` makes of `file`.
    /// The members' names and addresses, and so their ids, stay the same.
    pub fn restore(&mut self, file: &Path) {
        for member in 0..self.configs.len() {
            self.kill(member);
            fs::remove_dir_all(self.data(member)).expect("remove etcd's data");
            let mut args = self.configs[member].args(&self.configs, None);
            args.retain(|arg| !arg.starts_with("--listen") && !arg.starts_with("--advertise"));
            let mut command = self.places[member].command("etcdctl");
            let output = command
                .args(["snapshot", "restore"])
                .arg(file)
                .args(args)
                .output();
            let output = output.expect("run etcdctl");
            assert!(output.status.success(), "{output:?}");
        }
    }

    /// Starts a member again with its data, without waiting for it to serve.
    pub fn restart(&mut self, member: usize) {
        self.kill(member);
        self.spawn(member).expect("start etcd again");
    }

    /// Stops a member with SIGSTOP, so that its connections stay open and silent.
    pub fn pause(&mut self, member: usize) {
        self.process(member).pause().expect("pause etcd");
        self.states[member].is_paused = true;
    }

    /// Lets a paused member run again.
    pub fn resume(&mut self, member: usize) {
        self.process(member).resume().expect("resume etcd");
        self.states[member].is_paused = false;
    }

    /// Discards the history before `revision`. It does not work on a cluster with TLS.
    pub fn compact(&self, revision: u64) {
        let body = format!(r#"{{"revision": {revision}, "physical": true}}"#);
        http(
            self.address(self.leader()),
            "POST /v3/kv/compaction",
            &body,
            TIMEOUT,
        )
        .expect("compact etcd's history");
    }

    /// Raises the alarm with which a full etcd refuses every put. It does not work on a cluster with TLS.
    pub fn declare_full(&self) {
        let body = r#"{"action": "ACTIVATE", "memberID": 1, "alarm": "NOSPACE"}"#;
        let call = "POST /v3/maintenance/alarm";
        http(self.address(self.leader()), call, body, TIMEOUT).expect("raise etcd's alarm");
    }

    fn launch(
        members: u16,
        layout: Layout,
        issue: impl FnOnce(IpAddr) -> Option<EtcdTls>,
    ) -> Result<Self> {
        let sandbox = Sandbox::new(&env::temp_dir())?;
        let network = match layout {
            Layout::Loopback => Network::loopback()?,
            Layout::Apart => Network::bridged()?,
        };
        let places = match layout {
            Layout::Loopback => vec![network.add(0)?; members.into()],
            Layout::Apart => (0..members)
                .map(|_| network.add(0))
                .collect::<Result<_>>()?,
        };
        let member_config = |member| {
            let name = format!("etcd-{member}");
            let address = places[usize::from(member)].address();
            let port = FIRST_PORT + 3 * member;
            let client = (address, port).into();
            let peer = (address, port + 1).into();
            MemberConfig {
                data: sandbox.path(&name),
                name,
                client,
                peer,
                peer_scheme: "http",
            }
        };
        let configs: Vec<_> = (0..members).map(member_config).collect();
        let mut tls = None;
        if let Some(EtcdTls {
            authority,
            certificate,
            key,
        }) = issue(places[0].address().into())
        {
            let paths = tls.insert(["ca", "cert", "key"].map(|name| sandbox.path(name)));
            for (path, pem) in paths.iter().zip([authority, certificate, key]) {
                fs::write(path, pem)?;
            }
        }
        let states = configs.iter().map(|_| State::default()).collect();
        let mut etcd = Self {
            configs,
            states,
            tls,
            sandbox,
            places,
            network,
            layout,
        };
        (0..members.into()).try_for_each(|member| etcd.spawn(member))?;
        etcd.wait_until_healthy();
        Ok(etcd)
    }

    fn spawn(&mut self, member: usize) -> Result<()> {
        let mut command = self.places[member].command("etcd");
        command
            .args(self.configs[member].args(&self.configs, self.tls.as_ref()))
            .args(self.tls.is_some().then_some("--client-cert-auth"))
            .arg(format!(
                "--listen-metrics-urls=http://{}",
                self.metrics_address(member)
            ))
            .args((self.layout == Layout::Loopback).then_some("--pre-vote"))
            .args(["--unsafe-no-fsync", "--logger=zap", "--log-level=warn"]);
        let process = self
            .sandbox
            .spawn(&self.configs[member].name, &mut command)?;
        self.states[member].process = Some(process);
        Ok(())
    }

    fn process(&mut self, member: usize) -> &mut Process {
        self.states[member]
            .process
            .as_mut()
            .expect("the member was killed")
    }

    fn running(&self) -> impl Iterator<Item = usize> {
        let states = self.states.iter().enumerate();
        states
            .filter(|(_, state)| state.process.is_some() && !state.is_paused)
            .map(|(member, _)| member)
    }

    fn metrics_address(&self, member: usize) -> SocketAddr {
        let peer = self.configs[member].peer;
        (peer.ip(), peer.port() + 1).into()
    }

    /// Whether the page at `path` on a member's metrics port contains `text`.
    fn reports(&self, member: usize, path: &str, text: &str) -> bool {
        let (address, request) = (self.metrics_address(member), format!("GET {path}"));
        self.places[member]
            .within(|| http(address, &request, "", Duration::from_secs(5)))
            .is_ok_and(|page| page.contains(text))
    }
}
