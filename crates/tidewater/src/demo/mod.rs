//! The `demo` command. It starts a cluster on this machine, evacuates one host while simulated
//! guests write to its disks, and then verifies every block on the new owners. It can show a rollout instead.

mod cluster;
mod guest;
mod report;
mod rollout;

use std::env;
use std::path::{self, PathBuf};
use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use clap::Args;
use futures_util::future::try_join_all;
use tidewater_api::units::{parse_rate, parse_size, show_link_rate, show_size};
use tidewater_api::{
    Client, CreateDisk, Evacuation, EvacuationState, Host, HostFilter, MoveState, StartEvacuation,
};
use tidewater_ownership::DiskName;
use tidewater_transport::{Role, Security};
use tokio::sync::watch;
use tokio::task::JoinHandle;

use self::cluster::Cluster;
use self::guest::{DISK_BYTES, Guest, PIECE_BYTES, Pattern};
use self::report::{Report, Verified};
use crate::daemon::stop_requested;
use crate::output::{Output, remark};
use crate::wait;

const SOURCE: &str = "ash";
const HOSTS: [(&str, &str); 3] = [(SOURCE, "north"), ("birch", "north"), ("cedar", "south")];
const DISKS: [(&str, Pattern); 3] = [
    ("database", Pattern::Random),
    ("archive", Pattern::Sequential),
    ("mail", Pattern::FlushHeavy),
];
/// How long the demo waits for a controller that has stopped responding.
const TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug, Args)]
pub(crate) struct Demo {
    // Off by default. There is no gain to measure. It is off so that the demo ends and frees its space. Turn it on
    // to try commands on the demo's cluster. No journal entry concerns it.
    /// Leave the cluster up afterwards, until Ctrl-C
    #[arg(long)]
    keep: bool,
    // Off by default. There is no gain to measure. It is off because an evacuation is the shorter first look. Turn it
    // on to see a fleet being patched. See journal/rollout.md.
    /// Reboot every host in a rollout, instead of evacuating one
    #[arg(long)]
    rollout: bool,
    /// The amount of data on each of the three disks. The demo needs six times this much space
    #[arg(long, value_name = "SIZE", default_value = "256M", value_parser = parse_size)]
    data: u64,
    /// The rate at which each host may send
    #[arg(long, value_name = "RATE", default_value = "600Mbit", value_parser = parse_rate)]
    uplink: u64,
    /// Where to keep the cluster's files [default: the temporary directory]
    #[arg(long, value_name = "DIR")]
    under: Option<PathBuf>,
}

/// A disk with a guest writing to it.
#[derive(Debug)]
struct Machine {
    disk: DiskName,
    pattern: Pattern,
    /// The URI that the guest writes to. Changing it migrates the guest, and dropping it stops it.
    attach_uri: watch::Sender<String>,
    guest: JoinHandle<Result<Guest>>,
}

impl Machine {
    fn migrate(&self, uri: String) {
        self.attach_uri
            .send_if_modified(|old| std::mem::replace(old, uri) != *old);
    }
}

impl Demo {
    pub(crate) async fn run(self, output: &Output) -> Result<()> {
        let mut stop = pin!(stop_requested()?);
        let parent = path::absolute(self.under.clone().unwrap_or_else(env::temp_dir))?;
        let uplink = show_link_rate(self.uplink);
        remark(format_args!(
            "Starting a controller and three hosts, with TLS and {uplink} each."
        ));
        let mut cluster = Cluster::start(&parent, &HOSTS, self.uplink)?;
        let shown = tokio::select! {
            shown = self.show(&mut cluster, output) => shown,
            () = &mut stop => return Err(anyhow!("interrupted; the cluster has been removed")),
        };
        shown.inspect_err(|_| remark(cluster.log_tails()))?;
        if self.keep {
            remark(how_to_use(&cluster)?);
            stop.await;
        }
        Ok(())
    }

    async fn show(&self, cluster: &mut Cluster, output: &Output) -> Result<()> {
        let client = &cluster.wait_until_up().await?;
        let pieces = self.data.clamp(1, DISK_BYTES).div_ceil(PIECE_BYTES.into());
        let disk_data_bytes = pieces * u64::from(PIECE_BYTES);
        let size = show_size(DISK_BYTES);
        let data = show_size(disk_data_bytes);
        let (homes, place) = match self.rollout {
            true => (HOSTS.map(|(host, _)| host), "three hosts"),
            false => ([SOURCE; DISKS.len()], SOURCE),
        };
        remark(format_args!(
            "Making three {size} disks on {place}, with {data} over each."
        ));
        let boots = DISKS
            .into_iter()
            .zip(homes)
            .map(|(disk, host)| boot(cluster, client, disk, host, pieces));
        let machines = try_join_all(boots).await?;
        match self.rollout {
            true => output.show(&rollout::run(cluster, client, machines).await?),
            false => output.show(&self.evacuate(client, machines, disk_data_bytes).await?),
        }
    }

    async fn evacuate(
        &self,
        client: &Client,
        machines: Vec<Machine>,
        disk_data_bytes: u64,
    ) -> Result<Report> {
        let hosts = client.hosts(&HostFilter::default()).await?;
        remark(format_args!(
            "Their guests are writing. Now: tidewater evacuate --host {SOURCE}"
        ));
        let order = StartEvacuation {
            hosts: vec![SOURCE.parse()?],
            ..Default::default()
        };
        let ordered_at = Instant::now();
        let mut evacuation = client.evacuate(&order).await?;
        let migrate = |evacuation: &Evacuation| migrate_guests(evacuation, &machines, &hosts);
        wait::until_ended(client, &mut evacuation, TIMEOUT, migrate).await?;
        let seconds = ordered_at.elapsed().as_secs_f64();
        ensure!(
            evacuation.state == EvacuationState::Completed,
            "{evacuation:?}"
        );

        remark("Reading every block back from the new owners.");
        let checks = machines
            .into_iter()
            .map(|machine| verify(client, machine, &evacuation));
        let data_bytes = disk_data_bytes * DISKS.len() as u64;
        Ok(Report {
            seconds,
            wire_limit_seconds: data_bytes as f64 / self.uplink as f64,
            data_bytes,
            uplink_bytes_per_second: self.uplink,
            disks: try_join_all(checks).await?,
        })
    }
}

/// Creates a disk on the source host, fills it with data, and starts its guest.
async fn boot(
    cluster: &Cluster,
    client: &Client,
    (name, pattern): (&str, Pattern),
    host: &str,
    pieces: u64,
) -> Result<Machine> {
    let disk = name.parse::<DiskName>()?;
    let host = host.parse()?;
    let request = CreateDisk {
        name: disk.clone(),
        size_bytes: Some(DISK_BYTES),
        host: Some(host),
        vm: None,
        from: None,
        snapshot: None,
        provisioning: Default::default(),
    };
    let uri = client.create_disk(&request).await?.attach_uri;
    let security = Security::load(cluster.issue(Role::Guest, name)?)?;
    let mut guest = Guest::new(pattern, pieces.try_into()?, security);
    guest.fill(&uri).await?;
    let (attach_uri, told) = watch::channel(uri);
    let guest = tokio::spawn(async move { guest.run(told).await.map(|()| guest) });
    Ok(Machine {
        disk,
        pattern,
        attach_uri,
        guest,
    })
}

/// Does what a hypervisor would do. A guest stays on the old host during the handoff, and is moved
/// to the disk's new owner afterwards.
fn migrate_guests(evacuation: &Evacuation, machines: &[Machine], hosts: &[Host]) {
    for job in evacuation
        .moves
        .iter()
        .filter(|job| job.state == MoveState::Completed)
    {
        let machine = machines.iter().find(|machine| machine.disk == job.disk);
        if let (Some(machine), Some(host)) =
            (machine, hosts.iter().find(|host| host.name == job.to))
        {
            machine.migrate(format!("nbds://{}/follow/{}", host.nbd_address, job.disk));
        }
    }
}

/// Stops a guest, and checks that the disk's new owner holds all of its writes.
async fn verify(client: &Client, machine: Machine, evacuation: &Evacuation) -> Result<Verified> {
    let Machine {
        disk,
        pattern,
        attach_uri,
        guest,
    } = machine;
    drop(attach_uri);
    let guest = guest.await??;
    let job = evacuation
        .moves
        .iter()
        .find(|job| job.disk == disk)
        .context("a disk was left")?;
    // Read through the URI of the host's own copy, which never forwards to another host.
    let copy = client
        .disk(&disk)
        .await?
        .copies
        .into_iter()
        .find(|copy| copy.host == job.to);
    guest
        .verify(&copy.context("the new owner has no copy")?.uri)
        .await?;
    let job = client.show_move(job.id).await?;
    Ok(Verified {
        disk,
        pattern,
        owner: job.to,
        bytes_sent: job.bytes_sent,
        writes: guest.writes,
        pause_ms: job.pause_ms,
        slowest_write_ms: guest.slowest_write.as_secs_f64() * 1000.0,
    })
}

/// Returns the instructions that `--keep` prints.
fn how_to_use(cluster: &Cluster) -> Result<String> {
    let binary = env::current_exe()?;
    Ok(format!(
        "
The cluster stays up until Ctrl-C. In another terminal:

    alias tidewater={binary}
    export TIDEWATER_CONTROLLER={controller} TIDEWATER_TLS={operator}
    tidewater host list
    tidewater host uncordon {SOURCE}
    tidewater move start database --to {SOURCE} --wait
    tidewater standby add mail --sync
    tidewater disk show mail
    tidewater dashboard

To attach QEMU or libnbd to a disk, use its certificates in {guests}.
The logs are in {logs}",
        binary = binary.display(),
        controller = cluster.controller,
        operator = cluster.path("tls/operator-demo").display(),
        guests = cluster.path("tls/guest-DISK").display(),
        logs = cluster.path("").display(),
    ))
}
