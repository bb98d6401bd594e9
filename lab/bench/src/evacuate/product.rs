//! Tidewater's evacuation, through its command line.

use std::{fs::File, path::PathBuf, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use rustix::fs::{Advice, fadvise};
use tidewater_rig::{
    Builder, Cluster, Move, MoveState, Node, Place, Process, Sandbox, StandbyState, Usage, image,
    percentile,
};

use super::{breakdown::Breakdown, mover::Mover, standbys};
use crate::{
    drives::Drive,
    guest::{Attachment, Protocol},
    report::Figures,
    setup::{Imported, Product},
    units::{highest, mib, now, sleep},
    workload::{DiskPlan, Workload},
};

/// The directory that images are imported from, on each drive of a host but its first.
const IMPORTS: &str = "import";

#[derive(Clone, Copy, Debug, clap::Args)]
pub(crate) struct Conditions {
    /// Guests on NBD over TCP follow their disks as all others do, and are not refused by the source
    #[arg(long)]
    follow: bool,
    /// Kill a busy destination for good, once this fraction of the data has been sent
    #[arg(long, value_name = "FRACTION")]
    kill_destination_at: Option<f64>,
    /// Also print where the time has gone: each disk's phases, the link's use, and what the agents' threads did
    #[arg(long)]
    breakdown: bool,
}

#[derive(Debug)]
pub(super) struct Evacuation<'a> {
    cluster: &'a Cluster,
    workload: &'a Workload,
    plan: &'a [DiskPlan],
    breakdown: Option<Breakdown>,
    disks: Vec<Imported<'a>>,
    conditions: Conditions,
    guests: Protocol,
    sources: Vec<String>,
    /// The id of the evacuation, if it was prepared.
    prepared: Option<String>,
    /// `evacuate --wait`, or `evacuation start --wait`
    command: Option<Process>,
    /// Whether that command has exited, so that the standbys have left too.
    is_finished: bool,
    moves: Vec<Move>,
    /// The worst standby's, at each poll. `None` if the workload has none.
    lags_seconds: Option<Vec<f64>>,
    killed: Option<Killed<'a>>,
}

#[derive(Debug)]
struct Killed<'a> {
    node: &'a Node,
    usage: Usage,
    /// What it held of disks that it did not own yet.
    unfinished_bytes: u64,
}

fn names(kind: &str, count: usize) -> Vec<String> {
    (0..count)
        .map(|number| format!("{kind}-{number}"))
        .collect()
}

/// The sources, and then the destinations.
fn host_names(workload: &Workload) -> Vec<String> {
    [
        names("source", workload.sources),
        names("destination", workload.destinations),
    ]
    .concat()
}

pub(super) fn hosts(product: &Product, workload: &Workload, drives: &[Drive]) -> Result<Builder> {
    let racks = workload.racks.unwrap_or(1);
    let rack = |position: usize| (position + 1).saturating_sub(workload.sources) % racks;
    let names = host_names(workload);
    let mut builder = product.in_racks(workload.link_mbit, &names, &[], rack);
    for (host, drives) in names.iter().zip(drives.chunks(workload.drives_per_host())) {
        builder = builder.drive(host, drives[0].directory());
        for drive in &drives[1..] {
            for (flag, name) in [("--drive", "copies"), ("--allow-import", IMPORTS)] {
                let directory = drive.directory().join(name);
                std::fs::create_dir(&directory)?;
                builder = builder.args(&**host, &[flag, &directory.to_string_lossy()]);
            }
        }
    }
    Ok(builder)
}

impl<'a> Evacuation<'a> {
    pub(super) fn prepare(
        cluster: &'a Cluster,
        workload: &'a Workload,
        plan: &'a [DiskPlan],
        drives: &[Drive],
        conditions: Conditions,
        guests: Protocol,
    ) -> Result<Self> {
        let sources = names("source", workload.sources);
        let hosts = host_names(workload);
        for host in &hosts {
            let place = cluster.node(host).place();
            cluster
                .network()
                .limit_ingress(place, workload.ingress_mbit())?;
        }
        let import = |disk: &DiskPlan| {
            let node = cluster.node(&hosts[disk.host]);
            let is_first = disk.drive.is_multiple_of(workload.drives_per_host());
            let directory = match drives.get(disk.drive).filter(|_| !is_first) {
                Some(drive) => drive.directory().join(IMPORTS),
                None => node.import_dir(),
            };
            Imported::through(&directory, cluster, &disk.name, node, &disk.content, &[])
        };
        let disks = plan.iter().map(import).collect::<Result<Vec<_>>>()?;
        disks.iter().try_for_each(Imported::await_checksums)?;
        for (planned, disk) in plan.iter().zip(&disks) {
            (0..planned.snapshots).try_for_each(|it| disk.fill_snapshot(&format!("old-{it}")))?;
        }
        let protected = || {
            plan.iter()
                .zip(&disks)
                .filter(|(disk, _)| disk.standby)
                .map(|(_, d)| d)
        };
        let destinations = names("destination", workload.destinations);
        for (disk, host) in protected().zip(destinations.iter().cycle()) {
            cluster.cli().standby_add(&disk.name, &["--to", host])?;
        }
        for disk in protected() {
            cluster
                .cli()
                .wait_for_standby(&disk.name, StandbyState::Current)?;
            // Seeding may have warmed the cache.
            fadvise(File::open(&disk.path)?, 0, None, Advice::DontNeed)?;
        }
        let lags_seconds = protected().next().map(|_| Vec::new());
        let command = None;
        let moves = Vec::new();
        let killed = None;
        Ok(Self {
            cluster,
            workload,
            plan,
            breakdown: None,
            disks,
            conditions: Conditions {
                follow: conditions.follow || workload.guests_stay,
                ..conditions
            },
            guests,
            sources,
            prepared: None,
            command,
            is_finished: false,
            moves,
            lags_seconds,
            killed,
        })
    }

    fn nodes(&self, hosts: &[String]) -> Vec<&Node> {
        hosts.iter().map(|host| self.cluster.node(host)).collect()
    }

    fn kill_if_due(&mut self) -> Result<()> {
        let (Some(fraction), None) = (self.conditions.kill_destination_at, &self.killed) else {
            return Ok(());
        };
        let data: u64 = self
            .disks
            .iter()
            .filter(|disk| self.sources.iter().any(|host| host == disk.host.name()))
            .map(|disk| disk.content.allocated_bytes())
            .sum();
        let sent: u64 = self.moves.iter().map(|job| job.bytes_sent).sum();
        let unfinished = || self.moves.iter().filter(|job| !job.state.is_final());
        let busiest = unfinished()
            .max_by_key(|job| job.bytes_sent)
            .and_then(|job| job.to.as_ref());
        if let (Some(host), true) = (busiest, sent as f64 >= fraction * data as f64) {
            let node = self.cluster.node(host);
            let usage = Usage {
                pss_bytes: 0,
                ..node.usage()?
            };
            node.kill();
            let mut unfinished_bytes = 0;
            for job in unfinished().filter(|job| job.to.as_ref() == Some(host)) {
                let disk = self.cluster.cli().disk(&job.disk)?;
                let held = disk
                    .copy_on(host)
                    .map(|copy| image::allocated_bytes(&copy.path));
                unfinished_bytes += held.and_then(Result::ok).unwrap_or(0);
            }
            self.killed = Some(Killed {
                node,
                usage,
                unfinished_bytes,
            });
        }
        Ok(())
    }
}

impl Mover for Evacuation<'_> {
    fn sandbox(&self) -> &Sandbox {
        self.cluster.sandbox()
    }

    fn attachment(&self, disk: usize) -> Result<Attachment> {
        let disk = &self.disks[disk];
        if self.guests_follow() {
            disk.following(self.guests)
        } else {
            disk.own_copy()
        }
    }

    fn guests_follow(&self) -> bool {
        self.conditions.follow || self.guests != Protocol::Nbd
    }

    fn copy_ahead(&mut self, timeout_seconds: f64) -> Result<bool> {
        let mut flags = vec!["--prepare", "--wait"];
        flags.extend(self.sources.iter().flat_map(|host| ["--host", host]));
        let patient = (self.cluster.cli()).with_timeout(Duration::from_secs_f64(timeout_seconds));
        self.prepared = Some(patient.evacuate(&flags)?.id);
        Ok(true)
    }

    fn estimated_seconds(&self) -> Result<f64> {
        let id = self.prepared.as_ref().context("nothing was prepared")?;
        let shown: serde_json::Value = self.cluster.cli().json(&["evacuation", "show", id])?;
        Ok(shown["seconds_left"].as_f64().unwrap_or(f64::NAN))
    }

    fn order(&mut self) -> Result<()> {
        let mut args = vec!["evacuate", "--wait", "--json"];
        args.extend(self.sources.iter().flat_map(|host| ["--host", host]));
        if let Some(id) = &self.prepared {
            args = vec!["evacuation", "start", id, "--wait", "--json"];
        }
        if self.conditions.breakdown {
            let destinations = names("destination", self.workload.destinations);
            let processes = |hosts| self.nodes(hosts).into_iter().filter_map(Node::process_id);
            let sides = [&self.sources, &destinations].map(|it| processes(it).collect());
            self.breakdown = Some(Breakdown::start(sides));
        }
        let patient = self.cluster.cli().with_timeout(Duration::from_hours(24));
        self.command = Some(
            self.sandbox()
                .spawn("evacuate", &mut patient.command(&args))?,
        );
        Ok(())
    }

    fn poll(&mut self) -> Result<Vec<usize>> {
        // Each poll costs the controller CPU time that is counted, so there are only 20 a second.
        let command = self.command.as_mut().context("nothing was ordered")?;
        let next_question = now() + 0.05;
        while now() < next_question {
            match command.exit_status()? {
                None => sleep(0.001),
                Some(status) if status.success() => {
                    self.is_finished = true;
                    return Ok((0..self.disks.len()).collect());
                }
                Some(status) => bail!("`evacuate --wait` ended with {status}"),
            }
        }
        self.cluster.ensure_no_crash()?;
        self.moves = self.cluster.cli().moves()?;
        if let Some(lags) = &mut self.lags_seconds {
            let disks = self.cluster.cli().disks()?;
            disks.iter().try_for_each(standbys::ensure_protected)?;
            let shown = disks.into_iter().filter_map(|disk| disk.standby);
            lags.push(highest(shown.map(|standby| standby.lag_seconds)));
        }
        self.kill_if_due()?;
        let completed = self
            .moves
            .iter()
            .filter(|job| job.state == MoveState::Completed);
        Ok(completed
            .filter_map(|job| self.disks.iter().position(|d| d.name == job.disk))
            .collect())
    }

    fn stop_sampling(&mut self) -> Result<()> {
        if let Some(breakdown) = self.breakdown.take() {
            let (sources, workload) = (self.nodes(&self.sources), self.workload);
            let tables = breakdown.finish(self.plan, &sources, workload.link_mbit)?;
            eprintln!("### {}\n\n{tables}", workload.name);
        }
        Ok(())
    }

    fn is_finished(&self) -> bool {
        self.is_finished
    }

    fn standby_image(&self, disk: usize) -> Result<Option<PathBuf>> {
        standbys::final_image(self.cluster, &self.disks[disk].name, &self.sources).map(Some)
    }

    fn hosts(&self) -> Result<Vec<(Place, Vec<Usage>)>> {
        let usage = |node: &Node| match &self.killed {
            Some(killed) if killed.node.name() == node.name() => Ok(killed.usage),
            _ => node.usage(),
        };
        let nodes = self.cluster.nodes().iter();
        nodes
            .map(|node| Ok((node.place().clone(), vec![usage(node)?])))
            .collect()
    }

    fn images(&self, disk: usize) -> Result<(PathBuf, PathBuf)> {
        let disk = &self.disks[disk];
        Ok((disk.path.clone(), disk.owners_image()?))
    }

    fn own_figures(&self, figures: &mut Figures) -> Result<()> {
        let mut moves = self.cluster.cli().moves()?;
        for job in moves.iter().filter(|job| !job.state.is_final()) {
            eprintln!("given up on: {}", serde_json::to_string(job)?);
            self.sandbox().report_failure();
        }
        moves.retain(|job| job.state == MoveState::Completed);
        for job in &moves {
            let owner = self.cluster.cli().disk(&job.disk)?.owner;
            ensure!(
                !self.sources.contains(&owner),
                "{} is still on {owner}",
                job.disk
            );
        }
        let has_moved = |disk: &&DiskPlan| moves.iter().any(|it| it.disk == disk.name);
        for disk in (self.plan.iter().filter(has_moved)).filter(|it| it.snapshots > 0) {
            let cli = self.cluster.cli();
            let listed: Vec<serde_json::Value> = cli.json(&["snapshot", "list", &disk.name])?;
            let owner = cli.disk(&disk.name)?.owner;
            let held = (listed.iter()).filter(|it| it["disks"][0]["hosts"][0] == owner);
            ensure!(held.count() as u64 == disk.snapshots, "{listed:?}");
        }
        let pauses = || moves.iter().filter_map(|job| job.pause_ms);
        figures.cost(
            "handoff_median_ms",
            percentile(pauses(), 50).unwrap_or(f64::NAN),
        );
        figures.cost("handoff_longest_ms", highest(pauses()));
        figures.cost(
            "standby_lag_s",
            highest(self.lags_seconds.iter().flatten().copied()),
        );
        if let Some(killed) = &self.killed {
            figures.cost("killed_unfinished_mib", mib(killed.unfinished_bytes));
        }
        Ok(())
    }
}
