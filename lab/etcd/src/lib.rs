//! A throwaway etcd cluster for tests. It needs `etcd` on the path (Debian: `etcd-server`).
//!
//! Every call blocks, and panics if it cannot do its job. Members skip `fsync`, so that a busy
//! disk causes no elections: they survive being killed, but stand for no test of power loss.

use std::{
    ffi::OsString,
    fs::{self, File},
    io::{self, Read, Write},
    net::{IpAddr, SocketAddr, TcpListener, TcpStream},
    path::PathBuf,
    process::{Child, Command},
    thread,
    time::{Duration, Instant},
};

use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use tempfile::TempDir;

const PATIENCE: Duration = Duration::from_secs(60);

/// Dropping it kills the members and deletes their data.
#[derive(Debug)]
pub struct Etcd {
    members: Vec<Member>,
    tls_arguments: Vec<OsString>,
    directory: TempDir,
}

/// What members need to demand mutual TLS of their clients, in PEM.
#[derive(Debug)]
pub struct Tls {
    pub authority: String,
    pub certificate: String,
    pub key: String,
}

#[derive(Debug)]
struct Member {
    client: SocketAddr,
    peer: SocketAddr,
    metrics: SocketAddr,
    process: Option<Child>,
    paused: bool,
}

impl Etcd {
    /// Returns once every member serves.
    pub fn start(members: usize) -> Self {
        Self::launch(members, loopback_address(), None)
    }

    /// `issue` makes the members' certificate for the address that they all listen on.
    pub fn start_with_tls(members: usize, issue: impl FnOnce(IpAddr) -> Tls) -> Self {
        let address = loopback_address();
        Self::launch(members, address, Some(issue(address)))
    }

    /// `etcd://IP:PORT,...`, with the members in order.
    pub fn url(&self) -> String {
        let addresses: Vec<_> =
            self.members.iter().map(|member| member.client.to_string()).collect();
        format!("etcd://{}", addresses.join(","))
    }

    pub fn address(&self, member: usize) -> SocketAddr {
        self.members[member].client
    }

    /// Waits until a running member leads, and names it.
    pub fn leader(&self) -> usize {
        self.wait_for("elect a leader", || {
            self.members.iter().position(|member| member.reports("/metrics", "server_is_leader 1"))
        })
    }

    /// Waits until every running member serves.
    pub fn wait_until_healthy(&self) {
        for member in self.members.iter().filter(|member| member.is_running()) {
            self.wait_for("serve", || {
                member.reports("/health", r#""health":"true""#).then_some(())
            });
        }
    }

    pub fn kill(&mut self, member: usize) {
        self.members[member].kill();
    }

    /// Starts a member again with its data, without waiting for it to serve.
    pub fn restart(&mut self, member: usize) {
        self.kill(member);
        self.spawn(member);
    }

    pub fn pause(&mut self, member: usize) {
        let id = self.members[member].signal(Signal::STOP);
        waitid(WaitId::Pid(id), WaitIdOptions::STOPPED).expect("wait for etcd to stop");
        self.members[member].paused = true;
    }

    pub fn resume(&mut self, member: usize) {
        self.members[member].signal(Signal::CONT);
        self.members[member].paused = false;
    }

    /// Discards the history before `revision`. Not for a cluster with TLS.
    pub fn compact(&self, revision: u64) {
        let body = format!(r#"{{"revision": {revision}, "physical": true}}"#);
        let reply = http(self.address(self.leader()), "POST /v3/kv/compaction", &body, PATIENCE);
        assert!(reply.as_ref().is_ok_and(|reply| reply.contains("200 OK")), "{reply:?}");
    }

    fn launch(count: usize, address: IpAddr, tls: Option<Tls>) -> Self {
        let directory = tempfile::tempdir().expect("make a directory for etcd");
        // All held at once, so that they differ.
        let listeners: Vec<_> = (0..3 * count).map(|_| TcpListener::bind((address, 0))).collect();
        let mut ports = listeners.into_iter().map(|listener| listener?.local_addr());
        let mut port = || ports.next().and_then(Result::ok).expect("find a free port");
        let members = (0..count)
            .map(|_| Member {
                client: port(),
                peer: port(),
                metrics: port(),
                process: None,
                paused: false,
            })
            .collect();
        let mut tls_arguments = Vec::new();
        if let Some(Tls { authority, certificate, key }) = tls {
            tls_arguments.push("--client-cert-auth".into());
            for (name, pem) in [("trusted-ca", authority), ("cert", certificate), ("key", key)] {
                let path = directory.path().join(name);
                fs::write(&path, pem).expect("write a file for etcd");
                tls_arguments.extend([format!("--{name}-file").into(), path.into()]);
            }
        }
        let mut cluster = Self { members, tls_arguments, directory };
        (0..count).for_each(|member| cluster.spawn(member));
        cluster.wait_until_healthy();
        cluster
    }

    fn spawn(&mut self, index: usize) {
        let peers = self.members.iter().enumerate();
        let peers: Vec<_> =
            peers.map(|(n, member)| format!("m{n}=http://{}", member.peer)).collect();
        let scheme = if self.tls_arguments.is_empty() { "http" } else { "https" };
        let log = File::options().create(true).append(true).open(self.log_path());
        let Member { client, peer, metrics, .. } = self.members[index];
        let process = Command::new("etcd")
            .current_dir(self.directory.path())
            .args([
                format!("--name=m{index}"),
                format!("--listen-client-urls={scheme}://{client}"),
                format!("--advertise-client-urls={scheme}://{client}"),
                format!("--listen-peer-urls=http://{peer}"),
                format!("--initial-advertise-peer-urls=http://{peer}"),
                format!("--listen-metrics-urls=http://{metrics}"),
                format!("--initial-cluster={}", peers.join(",")),
            ])
            .args(["--pre-vote", "--unsafe-no-fsync", "--logger=zap", "--log-level=warn"])
            .args(&self.tls_arguments)
            .stderr(log.expect("open etcd's log"))
            .spawn()
            .expect("cannot run etcd; on Debian, install etcd-server");
        self.members[index].process = Some(process);
    }

    fn log_path(&self) -> PathBuf {
        self.directory.path().join("log")
    }

    fn wait_for<T>(&self, what: &str, check: impl Fn() -> Option<T>) -> T {
        let deadline = Instant::now() + PATIENCE;
        while Instant::now() < deadline {
            if let Some(found) = check() {
                return found;
            }
            thread::sleep(Duration::from_millis(20));
        }
        panic!("etcd did not {what}:\n{}", fs::read_to_string(self.log_path()).unwrap_or_default());
    }
}

impl Member {
    fn is_running(&self) -> bool {
        self.process.is_some() && !self.paused
    }

    fn reports(&self, path: &str, text: &str) -> bool {
        let page = || http(self.metrics, &format!("GET {path}"), "", Duration::from_secs(5));
        self.is_running() && page().is_ok_and(|page| page.contains(text))
    }

    fn signal(&self, signal: Signal) -> Pid {
        let id = Pid::from_child(self.process.as_ref().expect("the member was killed"));
        kill_process(id, signal).expect("signal etcd");
        id
    }

    fn kill(&mut self) {
        self.paused = false;
        if let Some(mut process) = self.process.take() {
            // It may have ended by itself.
            let _ = process.kill();
            let _ = process.wait();
        }
    }
}

impl Drop for Member {
    fn drop(&mut self) {
        self.kill();
    }
}

/// An address of the cluster's own, so that no other test takes its ports before a member
/// binds them, or while one is down.
fn loopback_address() -> IpAddr {
    IpAddr::from([127, fastrand::u8(1..255), fastrand::u8(..), fastrand::u8(1..255)])
}

fn http(address: SocketAddr, request: &str, body: &str, timeout: Duration) -> io::Result<String> {
    let mut stream = TcpStream::connect(address)?;
    stream.set_read_timeout(Some(timeout))?;
    let head = format!("{request} HTTP/1.0\r\nHost: {address}\r\nContent-Length: {}", body.len());
    stream.write_all(format!("{head}\r\n\r\n{body}").as_bytes())?;
    let mut reply = String::new();
    stream.read_to_string(&mut reply)?;
    Ok(reply)
}
