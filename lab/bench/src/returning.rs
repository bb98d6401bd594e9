//! The moves that copy next to nothing: a return after a small share of the data has changed, and a handoff to standbys.
//!
//! Both are bound by drives and not by the link, so each run first times a plain read of its disks.

use std::{collections::BTreeMap, ops::Range, path::PathBuf, time::Duration};

use anyhow::{Result, ensure};
use tidewater_rig::{
    Builder, Cli, Cluster, Evacuation, Move, MoveState, Role, StandbyState, TIMEOUT, wait_for,
};

use crate::{
    content::Content,
    direct,
    drives::{Activity, Drive},
    guest::{Guest, Job, Record},
    ledger::Ledger,
    limits,
    report::{Figures, Report},
    setup::{Imported, Product, Setup, with_cluster},
    units::{GIB, highest, lowest, now, sleep},
    workload::{DiskPlan, Workload},
};

const HOME: &str = "home";
/// How long guests are measured before a handoff to standbys.
const BASELINE_SECONDS: f64 = 2.0;
/// How many guests have their own rates reported.
const SHOWN_GUESTS: usize = 3;
const NEIGHBOUR_MIB: u64 = 64;

#[derive(Debug, clap::Args)]
pub(crate) struct Options {
    /// A file such as lab/workloads/return-dense.json. Its source has its drives, and each destination has one
    workload: PathBuf,
    /// How much of the data the guests write before the return. They go on during it
    #[arg(long, default_value_t = 2.0)]
    changed_percent: f64,
    /// Time the evacuation up to its last handoff, in place of the return. The disks must have standbys
    #[arg(long)]
    leaving: bool,
    /// Prepare that evacuation first
    #[arg(long, requires = "leaving")]
    prepared: bool,
    /// Have the owners keep no record of changes, so that the return compares in full
    #[arg(long, conflicts_with = "leaving")]
    no_record: bool,
    /// Empty the home's first drive while the disks are away, so that the return is a full copy
    #[arg(long, conflicts_with_all = ["leaving", "no_record"])]
    emptied: bool,
    /// Give the home a guest that makes one read at a time, and report what it keeps of its rate
    #[arg(long, conflicts_with = "leaving")]
    neighbour: bool,
    /// Keep the disks away for this long instead, which suits guests that have no rates
    #[arg(long, conflicts_with_all = ["leaving", "changed_percent"])]
    away_seconds: Option<f64>,
}

/// One run.
struct Trial<'a> {
    cluster: &'a Cluster,
    product: &'a Product,
    plan: &'a [DiskPlan],
    disks: Vec<Imported<'a>>,
    /// The home's drives, and those of the other hosts.
    drives: [&'a [Drive]; 2],
    goodput: f64,
    /// How long a plain reader needs for all the data on the home's drives.
    read_seconds: f64,
}

/// Running totals of all hosts.
struct Totals {
    at: f64,
    drives: [Activity; 2],
    sent_bytes: u64,
    cpu_seconds: f64,
}

pub(crate) fn round(setup: &Setup, options: &Options, report: &mut Report) -> Result<()> {
    let workload = Workload::read(&options.workload)?;
    ensure!(workload.sources == 1, "only one host may be evacuated");
    let plan = workload.plan(setup)?;
    let goodput = limits::goodput(&setup.dir, workload.link_mbit)?;
    let (own, others) = (workload.drives_per_host(), workload.destinations);
    let size_gib = (workload.device_gib).ok_or(anyhow::anyhow!("the workload has no drives"))?;
    // The others need room only for their shares, and for new standbys.
    let shares = 1 + usize::from(plan.iter().any(|disk| disk.standby));
    let others_gib = 0.5 + size_gib * (shares * own) as f64 / others as f64;
    let (own_drives, others_drives) = (
        setup.drives(own, size_gib)?,
        setup.new_drives(others, others_gib)?,
    );
    for product in setup.products()? {
        let drives = [own_drives.emptied(own)?, others_drives.emptied(others)?];
        let mut builder = hosts(&product, &workload, drives)?;
        if options.no_record {
            builder = builder.env(Role::Agent, "TIDEWATER_RECORD_CHANGES_FOR", "0s");
        }
        let figures = with_cluster(builder, |cluster| {
            let disks = import(cluster, &workload, &plan)?;
            let trial = Trial {
                read_seconds: time_plain_read(&disks)?,
                cluster,
                product: &product,
                plan: &plan,
                disks,
                drives,
                goodput,
            };
            match options.leaving {
                true => trial.leave(options),
                false => trial.leave_and_return(options),
            }
        })?;
        report.add(&product.label, figures);
    }
    Ok(())
}

fn other_hosts(workload: &Workload) -> Vec<String> {
    Vec::from_iter((0..workload.destinations).map(|number| format!("away-{number}")))
}

fn hosts(product: &Product, workload: &Workload, [own, others]: [&[Drive]; 2]) -> Result<Builder> {
    let mut builder = product.on_drives(workload.link_mbit, &other_hosts(workload), others);
    builder = builder.host(HOME, "rack-0").drive(HOME, own[0].directory());
    for drive in &own[1..] {
        let directory = drive.directory().join("copies");
        std::fs::create_dir(&directory)?;
        builder = builder.args(HOME, &["--drive", &directory.to_string_lossy()]);
    }
    Ok(builder)
}

/// Imports a disk elsewhere, and moves it home. It has its checksums then, which an import computes only slowly.
fn bring_home<'a>(
    cluster: &'a Cluster,
    name: &str,
    content: &Content,
    via: &str,
) -> Result<Imported<'a>> {
    let mut disk = Imported::new(cluster, name, via, content)?;
    std::fs::remove_file(&disk.path)?;
    let cli = cluster.cli().with_timeout(Duration::from_hours(1));
    cli.run(&["move", "start", name, "--to", HOME, "--wait"])?;
    let discard = || Ok(cli.run(&["disk", "discard-copy", name, "--host", via])?);
    wait_for("the imported copy to be discarded", TIMEOUT, discard)?;
    (disk.host, disk.path) = (cluster.node(HOME), disk.owners_image()?);
    Ok(disk)
}

fn import<'a>(
    cluster: &'a Cluster,
    workload: &Workload,
    plan: &[DiskPlan],
) -> Result<Vec<Imported<'a>>> {
    (cluster.network()).limit_ingress(cluster.node(HOME).place(), workload.ingress_mbit())?;
    let others = other_hosts(workload);
    let disks = (plan.iter().zip(others.iter().cycle()))
        .map(|(disk, via)| bring_home(cluster, &disk.name, &disk.content, via));
    let disks = disks.collect::<Result<Vec<_>>>()?;
    let protected = || plan.iter().filter(|disk| disk.standby);
    for (disk, host) in protected().zip(others.iter().cycle()) {
        cluster.cli().standby_add(&disk.name, &["--to", host])?;
    }
    for disk in protected() {
        (cluster.cli()).wait_for_standby(&disk.name, StandbyState::Current)?;
    }
    Ok(disks)
}

/// Reads all the data, with every drive at work at once.
fn time_plain_read(disks: &[Imported]) -> Result<f64> {
    use std::os::unix::fs::{FileExt, MetadataExt};
    let mut drives = BTreeMap::<_, Vec<_>>::new();
    for disk in disks {
        let file = direct::open(&disk.path)?;
        (drives.entry(file.metadata()?.dev()).or_default()).push((file, &disk.content.ranges));
    }
    let began = now();
    direct::in_parallel(drives.values(), |images| {
        for (file, ranges) in images {
            let read = |offset, buffer: &mut [u8]| Ok(file.read_exact_at(buffer, offset)?);
            direct::for_each_piece(ranges, read)?;
        }
        Ok(())
    })?;
    Ok(now() - began)
}

impl Trial<'_> {
    fn leave_and_return(mut self, options: &Options) -> Result<Figures> {
        let cluster = self.cluster;
        let evacuation = self.patient().evacuate(&["--host", HOME, "--wait"])?;
        cluster.node(HOME).stop()?;
        for disk in &mut self.disks {
            disk.host = cluster.node(&cluster.cli().disk(&disk.name)?.owner);
        }
        if options.emptied {
            cluster.node(HOME).wipe()?;
        }
        cluster.node(HOME).start()?;
        cluster.wait_until_up()?;
        let neighbour = (options.neighbour.then(|| self.start_neighbour())).transpose()?;
        let guests = self.start_guests()?;
        let left = now();
        let jobs = self.plan.iter().filter_map(|disk| disk.guest.as_ref());
        let rate: f64 = jobs.filter(|job| job.writes()).map(|job| job.rate()).sum();
        let changed_bytes = self.data_bytes() * options.changed_percent / 100.0;
        let away_seconds = options.away_seconds.unwrap_or(changed_bytes / rate);
        ensure!(
            away_seconds.is_finite(),
            "the guests that write must have rates"
        );
        sleep((left + away_seconds - now()).max(0.0));

        let before = self.totals()?;
        let order = ["evacuation", "return", &evacuation.id, "--wait"];
        let returned: Evacuation = self.patient().json(&order)?;
        let during = before.at..now();
        let mut figures = self.finish(&returned, guests, left, &before)?;
        if let Some(guest) = neighbour {
            let share = share_of(guest, &(left..before.at), &during)?;
            figures.merit("neighbour_share", share);
        }
        report_ends(&returned.moves, before.at, &mut figures)?;
        for disk in &self.disks {
            let shown = cluster.cli().disk(&disk.name)?;
            ensure!(shown.owner == HOME, "it has not returned: {shown:?}");
        }
        for (name, moves) in [("leaving", evacuation.moves), ("returning", returned.moves)] {
            let longest = highest(moves.iter().filter_map(|job| job.pause_ms));
            figures.cost(format!("handoff_{name}_longest_ms"), longest);
        }
        Ok(figures)
    }

    fn leave(self, options: &Options) -> Result<Figures> {
        let cli = self.patient();
        ensure!(
            self.plan.iter().all(|it| it.standby),
            "a disk has no standby"
        );
        let guests = self.start_guests()?;
        let began = now();
        sleep(BASELINE_SECONDS);
        let prepare = || cli.evacuate(&["--host", HOME, "--prepare", "--wait"]);
        let prepared = options.prepared.then(prepare).transpose()?;
        let before = self.totals()?;
        let evacuation: Evacuation = match prepared {
            Some(prepared) => cli.json(&["evacuation", "start", &prepared.id])?,
            None => cli.evacuate(&["--host", HOME])?,
        };
        let moves = loop {
            let mut moves = cli.moves()?;
            moves.retain(|it| it.from == HOME);
            let completed = moves.iter().filter(|it| it.state == MoveState::Completed);
            if completed.count() == self.disks.len() {
                break moves;
            }
            ensure!(now() < before.at + 3600.0, "not all have left: {moves:?}");
            self.cluster.ensure_no_crash()?;
        };
        let mut figures = self.finish(&evacuation, guests, began, &before)?;
        report_ends(&moves, before.at, &mut figures)?;
        let longest = highest(moves.iter().filter_map(|job| job.pause_ms));
        figures.cost("handoff_leaving_longest_ms", longest);
        Ok(figures)
    }

    fn patient(&self) -> Cli {
        self.cluster.cli().with_timeout(Duration::from_hours(1))
    }

    fn data_bytes(&self) -> f64 {
        let bytes = self.plan.iter().map(|disk| disk.content.allocated_bytes());
        bytes.sum::<u64>() as f64
    }

    fn start_guests(&self) -> Result<Vec<Option<Guest>>> {
        let start = |(plan, disk): (&DiskPlan, &Imported)| {
            let at = disk.following(self.product.guests)?;
            let start = |job| Guest::recorded(self.cluster.sandbox(), &at, job, &disk.content);
            plan.guest.as_ref().map(start).transpose()
        };
        self.plan.iter().zip(&self.disks).map(start).collect()
    }

    fn start_neighbour(&self) -> Result<Guest> {
        self.cluster.cli().run(&["host", "uncordon", HOME])?;
        let content = Content::full(NEIGHBOUR_MIB, 0);
        let disk = bring_home(
            self.cluster,
            "neighbour",
            &content,
            self.disks[0].host.name(),
        )?;
        let (at, job) = (
            disk.following(self.product.guests)?,
            Job::new("randread", "4k", 1),
        );
        Guest::recorded(self.cluster.sandbox(), &at, &job, &content)
    }

    fn totals(&self) -> Result<Totals> {
        let (mut sent_bytes, mut cpu_seconds) = (0, 0.0);
        for node in self.cluster.nodes() {
            sent_bytes += node.place().traffic()?.sent_bytes;
            cpu_seconds += node.usage()?.cpu.as_secs_f64();
        }
        Ok(Totals {
            drives: [Activity::of(self.drives[0])?, Activity::of(self.drives[1])?],
            sent_bytes,
            cpu_seconds,
            at: now(),
        })
    }

    /// Reports on the time since `before`, and checks every byte. The `guests` have run since they `began`. The
    /// counts include any new standbys that the `evacuation` has seeded by now.
    fn finish(
        &self,
        evacuation: &Evacuation,
        mut guests: Vec<Option<Guest>>,
        began: f64,
        before: &Totals,
    ) -> Result<Figures> {
        let during = before.at..now();
        let after = self.totals()?;
        (self.patient()).run(&["evacuation", "show", &evacuation.id, "--wait"])?;
        guests.iter_mut().flatten().try_for_each(Guest::stop)?;
        let records = guests
            .into_iter()
            .map(|it| it.map(Guest::finish).transpose());
        let records = records.collect::<Result<Vec<_>>>()?;
        for ((plan, disk), record) in self.plan.iter().zip(&self.disks).zip(&records) {
            record.iter().try_for_each(Record::ensure_no_error)?;
            // A protected disk's last writes may still be staged.
            if plan.standby {
                (self.cluster.cli()).wait_for_standby(&disk.name, StandbyState::Current)?;
                self.cluster.cli().disk_verify(&disk.name)?;
            }
            let untouched = Ledger::default();
            let ledger = record.as_ref().map_or(&untouched, |it| &it.ledger);
            ledger.check(&disk.content, &disk.owners_image()?)?;
        }

        let (seconds, data_bytes) = (during.end - during.start, self.data_bytes());
        let mut figures = Figures::default();
        figures.cost("time_s", seconds);
        figures.cost("wire_limit_s", data_bytes / self.goodput);
        figures.cost("over_wire_limit", seconds * self.goodput / data_bytes);
        figures.cost("plain_read_s", self.read_seconds);
        figures.cost("over_plain_read", seconds / self.read_seconds);
        for (index, hosts) in [HOME, "others"].into_iter().enumerate() {
            let done = after.drives[index].since(before.drives[index]);
            for (what, bytes) in [("read", done.read_bytes), ("written", done.written_bytes)] {
                figures.cost(
                    format!("{hosts}_{what}_over_data"),
                    bytes as f64 / data_bytes,
                );
            }
            figures.cost(format!("{hosts}_syncs"), done.syncs as f64);
            figures.cost(format!("{hosts}_requests"), done.requests as f64);
            let drive_seconds = seconds * self.drives[index].len() as f64;
            let busy_seconds = done.busy_millis as f64 / 1e3;
            figures.cost(
                format!("{hosts}_drives_busy_share"),
                busy_seconds / drive_seconds,
            );
        }
        let sent_bytes = after.sent_bytes - before.sent_bytes;
        figures.cost("wire_over_data", sent_bytes as f64 / data_bytes);
        let cpu_seconds = after.cpu_seconds - before.cpu_seconds;
        figures.cost("cpu_s_per_gib", cpu_seconds * GIB as f64 / data_bytes);
        let records = Vec::from_iter(records.iter().flatten());
        let writes = records
            .iter()
            .flat_map(|it| it.timeline.writes(&(0.0..before.at)).collect::<Vec<_>>());
        figures.merit(
            "changed_over_data",
            writes.map(|it| it as f64).sum::<f64>() / data_bytes,
        );
        report_guests(&records, &(began..before.at), &during, &mut figures);
        Ok(figures)
    }
}

/// Ends `guest`, and returns its share of the rate that it had `before`.
fn share_of(mut guest: Guest, before: &Range<f64>, during: &Range<f64>) -> Result<f64> {
    guest.stop()?;
    let record = guest.finish()?;
    record.ensure_no_error()?;
    Ok(record.timeline.bytes_per_second(during) / record.timeline.bytes_per_second(before))
}

/// Reports how long after the order the first, half and the last of the `moves` had been committed.
fn report_ends(moves: &[Move], ordered_at: f64, figures: &mut Figures) -> Result<()> {
    let seconds = |job: &Move| {
        let at = job.other["ended_at"].as_str().unwrap_or_default();
        Ok(at.parse::<jiff::Timestamp>()?.as_duration().as_secs_f64() - ordered_at)
    };
    let mut ends = moves.iter().map(seconds).collect::<Result<Vec<_>>>()?;
    ends.sort_by(f64::total_cmp);
    let last = ends.len().saturating_sub(1);
    for (name, index) in [("first", 0), ("half", last / 2), ("last", last)] {
        figures.cost(format!("{name}_handed_over_s"), ends[index]);
    }
    Ok(())
}

/// Reports the worst guest's share of the rate that it had `before`, and the longest stall.
fn report_guests(
    records: &[&Record],
    before: &Range<f64>,
    during: &Range<f64>,
    figures: &mut Figures,
) {
    let timelines = || records.iter().map(|record| &record.timeline);
    let shares = timelines().map(|it| it.bytes_per_second(during) / it.bytes_per_second(before));
    figures.merit("guest_share", lowest(shares));
    for (number, timeline) in timelines().enumerate().take(SHOWN_GUESTS) {
        let rate = timeline.bytes_per_second(before);
        figures.merit(format!("guest_{number}_before_mb_s"), rate / 1e6);
    }
    let stalls = timelines().map(|timeline| timeline.longest_stall_seconds(during));
    figures.cost("stall_ms", highest(stalls) * 1e3);
}
