//! Hypervisors that each have a process of their own, and use an attachment's NBD socket.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tidewater_acceptance::Connection;
use tidewater_device::Request;
use tidewater_rig::{Cluster, Process, TIMEOUT, wait_for, wait_until};

use crate::attachments::OLD;
use crate::harness::{ClusterExt, GIB};

/// How long a request must go unanswered to count as held. A longer time could only show more flaws.
const HELD_FOR: Duration = Duration::from_millis(300);

/// The answer to `disk attach db ARGUMENTS`.
pub(crate) struct Attached(pub Value);

/// A process that has yet to connect, or is idle. It exits when this is dropped.
pub(crate) struct Hypervisor {
    pub socket: PathBuf,
    export: String,
    _process: Process,
}

/// A hypervisor with its connection.
pub(crate) struct Vm {
    pub disk: Connection,
    pub hypervisor: Hypervisor,
}

impl Attached {
    pub(crate) fn new(cluster: &Cluster, arguments: &str) -> Result<Self> {
        (cluster.operate(&format!("disk attach db {arguments}"))).map(Self)
    }

    pub(crate) fn text(&self, field: &str) -> Result<&str> {
        self.0[field].as_str().context("no such field")
    }

    pub(crate) fn socket(&self, extension: &str) -> Result<PathBuf> {
        Ok(Path::new(self.text("socket")?).with_extension(extension))
    }

    /// Starts a hypervisor for the disk's socket that has this `extension`.
    pub(crate) fn launch(&self, cluster: &Cluster, extension: &str) -> Result<Hypervisor> {
        static COUNT: AtomicU32 = AtomicU32::new(0);
        let name = format!("hypervisor-{}", COUNT.fetch_add(1, Ordering::Relaxed));
        let socket = cluster.sandbox().path(&name);
        let mut command = Command::new(env!("CARGO_BIN_EXE_stand-in"));
        command.args([&socket, &self.socket(extension)?]);
        let process = cluster.sandbox().spawn(&name, &mut command)?;
        wait_until("a hypervisor to start", TIMEOUT, || Ok(socket.exists()))?;
        Ok(Hypervisor {
            socket,
            export: self.text("nbd_export")?.to_owned(),
            _process: process,
        })
    }

    /// Starts a hypervisor, which reads what QEMU reads whether or not its guest runs.
    pub(crate) fn start(&self, cluster: &Cluster) -> Result<Vm> {
        let hypervisor = self.launch(cluster, "nbd")?;
        let disk = hypervisor.connect()?;
        disk.read(0, 4096)?;
        Ok(Vm { disk, hypervisor })
    }

    /// Fails unless another hypervisor is turned away, with a message that has `reason`.
    pub(crate) fn ensure_refuses(&self, cluster: &Cluster, reason: &str) -> Result<()> {
        let refusal = self.start(cluster).err().context("it was let in")?;
        ensure!(format!("{refusal:#}").contains(reason), refusal);
        Ok(())
    }
}

impl Hypervisor {
    pub(crate) fn connect(&self) -> Result<Connection> {
        let (export, socket) = (&self.export, self.socket.display());
        Connection::open(&format!("nbd+unix:///{export}?socket={socket}"))
    }

    /// Connects once an agent that has restarted is back.
    pub(crate) fn reconnect(&self) -> Result<Connection> {
        wait_for("the agent", TIMEOUT, || self.connect())
    }
}

/// Makes the disk on ash and attaches it to `host`, where a VM boots and writes [`OLD`].
pub(crate) fn first_vm(cluster: &Cluster, host: &str) -> Result<(Attached, Vm)> {
    cluster.cli().disk_create("db", GIB, "ash")?;
    let attached = Attached::new(cluster, &format!("--host {host}"))?;
    let vm = attached.start(cluster)?;
    vm.disk.write(0, &OLD)?;
    Ok((attached, vm))
}

/// The request gets no answer for now.
pub(crate) fn ensure_held(connection: &Connection, request: Request) -> Result<()> {
    let answer = connection.execute_within(request.clone(), HELD_FOR);
    ensure!(answer.is_none(), "{request:?} was answered with {answer:?}");
    Ok(())
}

/// Returns the name of the holder's latest run.
pub(crate) fn holders_run(cluster: &Cluster) -> Result<String> {
    let disk = cluster.operate("disk show db")?;
    Ok(disk["holder"]["run"].as_str().context("no run")?.to_owned())
}

/// Ends the holder's VM, and waits until the registry has heard of that. Returns the name that would restore its memory.
pub(crate) fn shut_down(cluster: &Cluster, vm: Vm) -> Result<String> {
    drop(vm);
    wait_for("the run to end", TIMEOUT, || {
        let holder = cluster.operate("disk show db")?["holder"].take();
        ensure!(holder["process"].is_null());
        Ok(holder["ended_run"].as_str().context("no name")?.to_owned())
    })
}
