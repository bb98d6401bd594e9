//! The return of an evacuation, after a small share of its data has changed.

use std::ops::Range;

use anyhow::{Result, ensure};
use serde_json::Value;
use tidewater_rig::{Cluster, Evacuation, Role, StandbyState};

use crate::{
    content::Content,
    guest::{Guest, Job, Record},
    limits,
    report::{Figures, Report},
    setup::{Imported, Product, Setup, with_cluster},
    units::{highest, lowest, mib, now, sleep, whole},
};

const HOME: &str = "home";
const OTHERS: [&str; 3] = ["away-0", "away-1", "away-2"];

#[derive(Debug, clap::Args)]
pub(crate) struct Options {
    #[arg(long, default_value_t = 8)]
    disks: u64,
    /// The size of each disk, which is full of incompressible data
    #[arg(long, default_value_t = 512.0)]
    size_mib: f64,
    /// What each host can send, and what the evacuated host can receive
    #[arg(long, default_value_t = 1000)]
    link_mbit: u64,
    /// How much of each disk its guest writes before the return, in uniform random 4 KiB writes
    #[arg(long, default_value_t = 2.0)]
    changed_percent: f64,
    /// How long that takes. The guests go on at the same rate during the return
    #[arg(long, default_value_t = 8.0)]
    away_seconds: f64,
    /// Give each disk an asynchronous standby on one of the other hosts
    #[arg(long)]
    protected: bool,
    /// Give each host a drive of this size in memory
    #[arg(long)]
    device_gib: Option<f64>,
}

pub(crate) fn round(setup: &Setup, options: &Options, report: &mut Report) -> Result<()> {
    let content = |seed| Content::full(setup.scaled_mib(options.size_mib), seed);
    let contents = Vec::from_iter((0..options.disks).map(content));
    let goodput = limits::goodput(&setup.dir, options.link_mbit)?;
    for product in setup.products()? {
        let drives = match options.device_gib {
            Some(gib) => setup.drives(4, gib)?.emptied(4)?,
            None => &[],
        };
        let hosts = Vec::from_iter([HOME].into_iter().chain(OTHERS));
        let builder = product.on_drives(options.link_mbit, &hosts, drives);
        let figures = with_cluster(builder, |cluster| {
            let disks = import(cluster, options, &contents)?;
            leave_and_return(cluster, &product, options, disks, goodput)
        })?;
        report.add(&product.label, figures);
    }
    Ok(())
}

fn import<'a>(
    cluster: &'a Cluster,
    options: &Options,
    contents: &[Content],
) -> Result<Vec<Imported<'a>>> {
    let home = cluster.node(HOME).place();
    cluster.network().limit_ingress(home, options.link_mbit)?;
    let mut disks = Vec::new();
    for (content, other) in contents.iter().zip(OTHERS.iter().cycle()) {
        let disk = Imported::new(cluster, &format!("disk-{}", content.seed), HOME, content)?;
        if options.protected {
            cluster.cli().standby_add(&disk.name, &["--to", other])?;
            (cluster.cli()).wait_for_standby(&disk.name, StandbyState::Current)?;
        }
        disks.push(disk);
    }
    Ok(disks)
}

fn leave_and_return<'a>(
    cluster: &'a Cluster,
    product: &Product,
    options: &Options,
    mut disks: Vec<Imported<'a>>,
    goodput: f64,
) -> Result<Figures> {
    let patient = (cluster.cli()).with_timeout(std::time::Duration::from_hours(1));
    let evacuation = patient.evacuate(&["--host", HOME, "--wait"])?;
    cluster.node(HOME).kill();
    let mut guests = Vec::new();
    let rate =
        disks[0].content.size_bytes as f64 * options.changed_percent / 100.0 / options.away_seconds;
    let job = Job::new("randwrite", "4k", 8).with("rate", whole(rate));
    for disk in &mut disks {
        disk.host = cluster.node(&cluster.cli().disk(&disk.name)?.owner);
        let at = disk.following(product.guests)?;
        guests.push(Guest::recorded(
            cluster.sandbox(),
            &at,
            &job,
            &disk.content,
        )?);
    }
    let left = now();
    cluster.node(HOME).start()?;
    cluster.wait_until_up()?;
    sleep((left + options.away_seconds - now()).max(0.0));

    let read_before = read_bytes(cluster)?;
    let ordered = now();
    let returned: Evacuation = patient.json(&["evacuation", "return", &evacuation.id, "--wait"])?;
    let ended = now();
    let read_bytes = read_bytes(cluster)? - read_before;

    guests.iter_mut().try_for_each(Guest::stop)?;
    let records = guests.into_iter().map(Guest::finish);
    let records = records.collect::<Result<Vec<_>>>()?;
    for (disk, record) in disks.iter().zip(&records) {
        let shown: Value = cluster.cli().json(&["disk", "show", &disk.name])?;
        ensure!(shown["owner"] == HOME, "it has not returned: {shown}");
        record.ensure_no_error()?;
        // A protected disk's last writes may still be staged.
        if options.protected {
            cluster.cli().run(&["disk", "verify", &disk.name])?;
        }
        record.ledger.check(&disk.content, &disk.owners_image()?)?;
    }

    let data_bytes = disks.iter().map(|disk| disk.content.allocated_bytes());
    let data_bytes = data_bytes.sum::<u64>() as f64;
    let mut figures = Figures::default();
    figures.cost("time_s", ended - ordered);
    figures.cost("wire_limit_s", data_bytes / goodput);
    figures.cost("over_wire_limit", (ended - ordered) * goodput / data_bytes);
    figures.cost("read_over_data", read_bytes as f64 / data_bytes);
    let written = records.iter().map(|it| it.timeline.bytes(&(0.0..ordered)));
    figures.merit(
        "changed_over_data",
        written.sum::<u64>() as f64 / data_bytes,
    );
    let sent = returned.moves.iter().map(|job| job.bytes_sent);
    figures.cost("moves_sent_mib", mib(sent.sum()));
    report_guests(&records, rate, &(ordered..ended), &mut figures);
    for (name, moves) in [
        ("leaving", &evacuation.moves),
        ("returning", &returned.moves),
    ] {
        let longest = highest(moves.iter().filter_map(|job| job.pause_ms));
        figures.cost(format!("handoff_{name}_longest_ms"), longest);
    }
    Ok(figures)
}

/// Reports the worst guest's share of the `rate` that it asks for, and the longest stall.
fn report_guests(records: &[Record], rate: f64, during: &Range<f64>, figures: &mut Figures) {
    let timelines = || records.iter().map(|record| &record.timeline);
    let shares = timelines().map(|timeline| timeline.bytes_per_second(during) / rate);
    figures.merit("guest_share", lowest(shares));
    let stalls = timelines().map(|timeline| timeline.longest_stall_seconds(during));
    figures.cost("stall_ms", highest(stalls) * 1e3);
}

/// What all agents together have read from storage.
fn read_bytes(cluster: &Cluster) -> Result<u64> {
    let agents = cluster.with_role(Role::Agent);
    agents.map(|it| Ok(it.usage()?.storage_read_bytes)).sum()
}
