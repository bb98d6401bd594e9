//! A controller and a few agents on this machine: real processes, with TLS.

use std::fs::{self, File};
use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Signal, getpid, getppid, set_parent_process_death_signal};
use tempfile::TempDir;
use tidewater_api::{Client, HostFilter};
use tidewater_transport::{Role, Security, authority};

use crate::output::remark;

const START_TIMEOUT: Duration = Duration::from_secs(60);
const LOG_LINES_SHOWN: usize = 8;

/// The demo's processes and files. Dropping it kills the processes, and then removes the files.
#[derive(Debug)]
pub(super) struct Cluster {
    processes: Vec<Process>,
    directory: TempDir,
    pub(super) controller: SocketAddr,
}

#[derive(Debug)]
struct Process {
    name: &'static str,
    command: Command,
    child: Child,
    log: PathBuf,
}

impl Drop for Process {
    fn drop(&mut self) {
        if let Err(error) = self.child.kill().and_then(|()| self.child.wait()) {
            remark(format_args!(
                "cannot stop the demo's process {}: {error}",
                self.name
            ));
        }
    }
}

impl Cluster {
    /// Starts a controller and the agents, in a new directory under `parent`. `hosts` holds each
    /// host's name and rack, and `uplink` is in bytes per second.
    pub(super) fn start(
        parent: &Path,
        hosts: &[(&'static str, &str)],
        uplink: u64,
    ) -> Result<Self> {
        let directory = tempfile::Builder::new()
            .prefix("tidewater-demo-")
            .tempdir_in(parent);
        let directory = directory.context("cannot make a directory: choose one with --under")?;
        let addresses = free_addresses(1 + 2 * hosts.len())?;
        let mut cluster = Self {
            processes: Vec::new(),
            directory,
            controller: addresses[0],
        };
        authority::init(&cluster.path("authority"))?;

        let controller = cluster.controller.to_string();
        let uplink = format!("{uplink}B");
        // The demo's disks are huge and nearly empty, which would otherwise raise an alert.
        let flags = [
            "controller",
            "--overcommit-max=1000000",
            "--listen",
            &controller,
            "--store",
        ];
        cluster.spawn(Role::Controller, "controller", &flags)?;
        for ((name, rack), pair) in hosts.iter().zip(addresses[1..].chunks(2)) {
            let listen = pair[0].to_string();
            let nbd = pair[1].to_string();
            let flags = [
                ["agent", "--name", name, "--rack", rack].as_slice(),
                &[
                    "--controller",
                    &controller,
                    "--listen",
                    &listen,
                    "--nbd",
                    &nbd,
                ],
                &["--accept-shared-drive", "--uplink", &uplink, "--data"],
            ]
            .concat();
            cluster.spawn(Role::Host, name, &flags)?;
        }
        Ok(cluster)
    }

    /// Waits until every host has registered, and returns an operator's client.
    pub(super) async fn wait_until_up(&mut self) -> Result<Client> {
        let operator = Security::load(self.issue(Role::Operator, "demo")?)?;
        let client = Client::new(vec![self.controller.to_string()], &operator);
        let started = Instant::now();
        loop {
            for Process { name, child, .. } in &mut self.processes {
                if let Some(status) = child.try_wait()? {
                    bail!("{name} did not start ({status})");
                }
            }
            // The request fails until the controller listens, which counts as no host being up.
            let hosts = client
                .hosts(&HostFilter::default())
                .await
                .unwrap_or_default();
            if hosts.iter().filter(|host| host.up).count() + 1 == self.processes.len() {
                return Ok(client);
            }
            ensure!(
                started.elapsed() < START_TIMEOUT,
                "the hosts did not come up"
            );
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }

    /// Kills the agent of `host`, and starts it again after `pause`.
    pub(super) async fn reboot(&mut self, host: &str, pause: Duration) -> Result<()> {
        let process = self
            .processes
            .iter_mut()
            .find(|process| process.name == host);
        let Process { command, child, .. } = process.context("the demo has no such host")?;
        child.kill().and_then(|()| child.wait())?;
        tokio::time::sleep(pause).await;
        *child = command.spawn()?;
        Ok(())
    }

    /// Issues a certificate, and returns its directory for `--tls`.
    pub(super) fn issue(&self, role: Role, name: &str) -> Result<PathBuf> {
        let out = self.path(&format!("tls/{role}-{name}"));
        let address = [self.controller.ip().to_string()];
        let validity = authority::DEFAULT_VALIDITY;
        authority::issue(
            &self.path("authority"),
            role,
            name,
            &address,
            validity,
            &out,
        )?;
        Ok(out)
    }

    pub(super) fn path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Returns the last lines of each process's log, to show before the files are removed.
    pub(super) fn log_tails(&self) -> String {
        let tail = |Process { name, log, .. }: &Process| {
            let log = fs::read_to_string(log)
                .unwrap_or_else(|error| format!("cannot read {}: {error}", log.display()));
            let lines: Vec<_> = log.lines().collect();
            let tail = &lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..];
            format!("--- {name}\n{}\n", tail.join("\n"))
        };
        self.processes.iter().map(tail).collect()
    }

    /// Starts one daemon. Its data directory is appended as the value of the last of `flags`.
    fn spawn(&mut self, role: Role, name: &'static str, flags: &[&str]) -> Result<()> {
        let log = self.path(&format!("{name}.log"));
        // This path runs the current program even if its file has since been replaced.
        let mut command = Command::new("/proc/self/exe");
        command.arg0("tidewater");
        command
            .args(flags)
            .arg(self.path(name))
            .arg("--tls")
            .arg(self.issue(role, name)?);
        command
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            .stderr(File::create(&log)?);
        // With a process group of its own, the daemon does not receive Ctrl-C, so the demo can
        // clean up in order. If the demo is killed, the parent-death signal kills the daemon too.
        command.process_group(0);
        let parent = getpid();
        // SAFETY: between fork and exec, this makes only system calls, and allocates nothing.
        unsafe {
            command.pre_exec(move || {
                set_parent_process_death_signal(Some(Signal::KILL))?;
                let is_orphan = getppid() != Some(parent);
                if is_orphan {
                    Err(io::ErrorKind::Interrupted.into())
                } else {
                    Ok(())
                }
            });
        }
        self.processes.push(Process {
            name,
            child: command.spawn()?,
            command,
            log,
        });
        Ok(())
    }
}

/// Finds free ports on a random loopback address. Nothing else is likely to use that address, so
/// the ports stay free until the daemons bind them.
fn free_addresses(count: usize) -> io::Result<Vec<SocketAddr>> {
    let address = Ipv4Addr::new(127, 77, fastrand::u8(..), fastrand::u8(1..255));
    let held: io::Result<Vec<_>> = (0..count)
        .map(|_| TcpListener::bind((address, 0)))
        .collect();
    held?.iter().map(TcpListener::local_addr).collect()
}
