//! What guests feel, and how much longer an evacuation takes, when one machine fails at its peak.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, anyhow};
use tidewater_rig::{
    Cluster, Move, MoveState, Node, Role, StandbyState, Store, TIMEOUT, http, wait_for,
};

use crate::{
    content::Content,
    direct::in_parallel,
    guest::{Guest, Job},
    report::{Figures, Report},
    setup::{Imported, Product, Setup, with_cluster},
    units::{MIB, highest, now, sleep, whole},
};

#[derive(Debug, clap::Args)]
pub(crate) struct Options {
    /// The machines to strike, one in each run
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "destination,standby,controller,etcd"
    )]
    victim: Vec<Victim>,
    /// What happens to each of them
    #[arg(long, value_delimiter = ',', default_value = "dies,freezes,slows")]
    fault: Vec<Fault>,
    /// Disks on the host that is emptied. Every second one has a sync standby
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u64).range(4..))]
    disks: u64,
    /// Each host's link
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u64).range(10..))]
    link_mbit: u64,
    /// The disks hold what that link carries in this time
    #[arg(long, default_value_t = 50.0)]
    seconds: f64,
    /// How many of the clusters run side by side
    #[arg(long, default_value = "1")]
    at_once: std::num::NonZeroUsize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum Victim {
    /// The host that is receiving the most
    Destination,
    /// A host that has only standbys
    Standby,
    /// The leading controller, which is also the one that agents ask first
    Controller,
    /// etcd's leader
    Etcd,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum Fault {
    /// Its packets stop, and no connection is closed
    Dies,
    /// Its process is stopped, and its kernel still answers
    Freezes,
    /// Its process runs for 10 ms in every 100, and it receives at a tenth of the link's rate
    Slows,
}

const SOURCE: &str = "source";
const DESTINATIONS: [&str; 3] = ["to-0", "to-1", "to-2"];
const STANDBYS: [&str; 2] = ["standby-0", "standby-1"];
/// All guests together write this share of the link's rate.
const GUESTS_SHARE: f64 = 0.1;

pub(crate) fn round(setup: &Setup, options: &Options, report: &mut Report) -> Result<()> {
    let strikes = (options.victim.iter())
        .flat_map(|victim| options.fault.iter().map(|fault| Some((*victim, *fault))));
    let cases = Vec::from_iter([None].into_iter().chain(strikes));
    let mut outcome = Ok(());
    for product in setup.products()? {
        let mut undisturbed = f64::NAN;
        for cases in cases.chunks(options.at_once.get()) {
            let runs = in_parallel(cases, |case| Ok(run(&product, options, *case)))?;
            for (case, figures) in cases.iter().zip(runs) {
                let name = case.map_or("no fault".to_owned(), |(victim, fault)| {
                    format!("{victim:?} {fault:?}").to_lowercase()
                });
                let Ok(mut figures) = figures.map_err(|it| outcome = Err(it.context(name.clone())))
                else {
                    continue;
                };
                let seconds = figures.value("time_s").context("no time")?;
                if case.is_none() {
                    undisturbed = seconds;
                }
                figures.cost("over_no_fault", seconds / undisturbed);
                report.add(&format!("{} {name}", product.label), figures);
            }
        }
    }
    outcome
}

fn run(product: &Product, options: &Options, case: Option<(Victim, Fault)>) -> Result<Figures> {
    let hosts = [&[SOURCE][..], &DESTINATIONS, &STANDBYS].concat();
    let builder = (product.in_racks(options.link_mbit, &hosts, &[], |position| position))
        // This is the product's default, which the rig turns off for shaped links.
        .env(Role::Controller, "TIDEWATER_AVOID_SLOW_AFTER", "2s")
        .controllers(3)
        .store(Store::Etcd { members: 3 });
    let builder = builder.env(
        tidewater_rig::Role::Controller,
        "TIDEWATER_AVOID_SLOW_AFTER",
        "2s",
    );
    with_cluster(builder, |cluster| {
        Trial { cluster, options }.measure(product, case)
    })
}

struct Trial<'a> {
    cluster: &'a Cluster,
    options: &'a Options,
}

impl<'a> Trial<'a> {
    fn measure(&self, product: &Product, case: Option<(Victim, Fault)>) -> Result<Figures> {
        let Self { cluster, options } = *self;
        let cli = cluster.cli();
        self.elect_first_controller()?;
        let disks = self.populate()?;
        let job = Job::new("randwrite", "4k", 1)
            .with("fsync", 4)
            .with("random_distribution", "zipf:1.1")
            .with("rate", whole(self.bytes_per_disk_second() * GUESTS_SHARE));
        let guests = in_parallel(&disks, |disk| {
            let attachment = disk.following(product.guests)?;
            Guest::recorded(cluster.sandbox(), &attachment, &job, &disk.content)
        })?;
        sleep(3.0);

        let (began, is_over) = (now(), AtomicBool::new(false));
        let (evacuation, ended, lost_host) = thread::scope(|scope| {
            let striker = scope.spawn(|| case.map_or(Ok(None), |it| self.strike(it, &is_over)));
            let patient =
                cli.with_timeout(Duration::from_secs_f64(options.seconds * 4.0) + TIMEOUT);
            let evacuated = patient.evacuate(&["--host", SOURCE, "--wait"]);
            let ended = now();
            is_over.store(true, Relaxed);
            let lost_host = striker
                .join()
                .map_err(|_| anyhow!("the fault panicked"))??;
            anyhow::Ok((evacuated?, ended, lost_host))
        })?;
        cluster.wait_until_up()?;
        let pauses = Vec::from_iter(evacuation.moves.iter().filter_map(|job| job.pause_ms));

        let timelines = in_parallel(disks.iter().zip(guests), |(disk, guest)| {
            let record = guest.finish()?;
            // An image follows its log by a moment.
            wait_for("the image to be right", TIMEOUT, || {
                record.ledger.check(&disk.content, &disk.owners_image()?)
            })?;
            if Some(cli.disk(&disk.name)?.owner.as_str()) == lost_host {
                return Ok(None);
            }
            record.ensure_no_error()?;
            Ok(Some(record.timeline))
        })?;
        let (span, timelines) = (began..ended, timelines.iter().flatten());
        let stalls = timelines.clone().map(|it| it.longest_stall_seconds(&span));
        let mut latencies = Vec::from_iter(timelines.flat_map(|it| it.latencies(&span)));
        latencies.sort_by(|one, other| other.total_cmp(one));
        let rare = latencies
            .get(latencies.len() / 1000)
            .context("no guest wrote")?;
        let mut figures = Figures::default();
        figures.cost("stall_ms", highest(stalls) * 1e3);
        figures.cost("p99.9_ms", rare * 1e3);
        figures.cost("handoff_max_ms", highest(pauses.iter().copied()));
        figures.cost(
            "handoff_mean_ms",
            pauses.iter().sum::<f64>() / pauses.len() as f64,
        );
        figures.cost("time_s", ended - began);
        Ok(figures)
    }

    fn bytes_per_disk_second(&self) -> f64 {
        self.options.link_mbit as f64 * 125e3 / self.options.disks as f64
    }

    fn populate(&self) -> Result<Vec<Imported<'a>>> {
        let cli = self.cluster.cli();
        let size_mib =
            whole((self.bytes_per_disk_second() * self.options.seconds / MIB as f64).ceil());
        let disks = in_parallel(0..self.options.disks, |number| {
            let content = Content::full(size_mib, number);
            let disk = Imported::new(self.cluster, &format!("disk-{number}"), SOURCE, &content)?;
            if number % 2 == 0 {
                let to = STANDBYS[usize::from(number % 4 == 0)];
                cli.standby_add(&disk.name, &["--to", to, "--sync"])?;
                cli.wait_for_standby(&disk.name, StandbyState::Current)?;
            }
            Ok(disk)
        })?;
        // No disk is handed over to a standby, so those hosts stay what their name says.
        for host in STANDBYS {
            cli.run(&["host", "cordon", host])?;
        }
        Ok(disks)
    }

    /// Every agent asks the first controller first, so its loss is the worst.
    fn elect_first_controller(&self) -> Result<()> {
        if self.leader(Role::Controller)?.name() == "controller-0" {
            return Ok(());
        }
        let others = || self.cluster.with_role(Role::Controller).skip(1);
        others().try_for_each(|node| node.stop().map(drop))?;
        self.leader(Role::Controller)?;
        others().try_for_each(Node::start)?;
        self.cluster.wait_until_up()
    }

    /// Makes the fault part of the way through the evacuation, and mends it once that `is_over`. Returns the name of
    /// the victim, if it could serve no disk meanwhile.
    fn strike(
        &self,
        (victim, fault): (Victim, Fault),
        is_over: &AtomicBool,
    ) -> Result<Option<&'a str>> {
        let Self { cluster, options } = *self;
        sleep(options.seconds * (0.3 + 0.1 * fastrand::f64()));
        let node = match victim {
            Victim::Destination => self.busiest_destination()?,
            Victim::Standby => cluster.node(STANDBYS[0]),
            Victim::Controller => self.leader(Role::Controller)?,
            Victim::Etcd => self.leader(Role::Etcd)?,
        };
        match fault {
            Fault::Dies => {
                node.pause()?;
                let all = Vec::from_iter(cluster.nodes().iter().map(Node::name));
                cluster.partition(&all, &[node.name()])?;
                node.kill();
            }
            Fault::Freezes => node.pause()?,
            Fault::Slows => {
                (cluster.network()).limit_ingress(node.place(), options.link_mbit / 10)?
            }
        }
        while !is_over.load(Relaxed) {
            if fault == Fault::Slows {
                node.resume()?;
                sleep(0.01);
                node.pause()?;
            }
            sleep(0.09);
        }
        cluster.heal()?;
        node.resume()?;
        node.start()?;
        Ok((fault != Fault::Slows).then_some(node.name()))
    }

    fn busiest_destination(&self) -> Result<&'a Node> {
        wait_for("a move to be copying", TIMEOUT, || {
            let moves = self.cluster.cli().moves()?.into_iter();
            let copying = moves.filter(|job| job.state == MoveState::Copying);
            let job = copying.max_by_key(|job: &Move| job.bytes_sent);
            Ok(self
                .cluster
                .node(&job.and_then(|job| job.to).context("none is")?))
        })
    }

    fn leader(&self, role: Role) -> Result<&'a Node> {
        let leads = |node: &&Node| {
            let ask = || http(node.listen_address(), "GET /metrics", "", TIMEOUT);
            let proofs = ["etcd_server_is_leader 1", "tidewater_controller_leader 1.0"];
            (self.cluster.client().within(ask))
                .is_ok_and(|page| page.lines().any(|line| proofs.contains(&line)))
        };
        wait_for("a leader, which is looked for without TLS", TIMEOUT, || {
            self.cluster
                .with_role(role)
                .find(leads)
                .context("there is none")
        })
    }
}
