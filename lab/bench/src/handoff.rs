//! The pause that guests on `follow/` see, over many handoffs.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tidewater_rig::{Cli, Cluster, Move, MoveState, StandbyState, percentile};

use crate::{
    content::{Content, Layout},
    direct::in_parallel,
    guest::{Attachment, Guest, Job, Protocol},
    report::{Figures, Report},
    setup::{Imported, Setup, with_cluster},
    units::{BLOCK, highest, now, sleep, whole},
};

#[derive(Debug, clap::Args)]
pub(crate) struct Options {
    /// Handoffs in all
    #[arg(long, default_value_t = 500)]
    count: u64,
    /// Disks that move back and forth at once; every other guest is flush-heavy
    #[arg(long, default_value_t = 2)]
    disks: u64,
    /// What each guest writes
    #[arg(long, default_value_t = 30)]
    guest_mb_s: u64,
    #[arg(long, default_value_t = 2500)]
    link_mbit: u64,
    /// Hold each move and watch only its completion, not all of it
    #[arg(long)]
    hold: bool,
    /// The kinds of disk; give several, such as `plain,backups,standby`, to compare them
    #[arg(long, value_enum, value_delimiter = ',', default_value = "plain")]
    case: Vec<Case>,
    /// How many scattered blocks have changed since the backup, in the case `backups`
    #[arg(long, default_value_t = 1_000_000)]
    changed_blocks: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum Case {
    /// A small disk with no other copy
    Plain,
    /// A thin disk of 2 TiB that has a backup
    Backups,
    /// A disk that is handed to its async standby
    Standby,
}

const HOSTS: [&str; 2] = ["here", "there"];

struct Pause {
    seen_ms: f64,
    reported_ms: f64,
}

pub(crate) fn round(setup: &Setup, options: &Options, report: &mut Report) -> Result<()> {
    let data_mib = setup.scaled_mib(32.0);
    for &case in &options.case {
        for product in setup.products()? {
            let builder = product.cluster(options.link_mbit).hosts(HOSTS);
            let pauses = with_cluster(builder, |cluster| {
                in_parallel(0..options.disks, |number| {
                    let data = Content::full(data_mib, number);
                    shuttle(cluster, options, case, product.guests, &data)
                })
            })?;
            let label = match case {
                Case::Plain => product.label,
                Case::Backups => format!("{} backups", product.label),
                Case::Standby => format!("{} standby", product.label),
            };
            report.add(
                &label,
                figures(&Vec::from_iter(pauses.into_iter().flatten())),
            );
        }
    }
    Ok(())
}

fn figures(pauses: &[Pause]) -> Figures {
    let each = |figure: fn(&Pause) -> f64| pauses.iter().map(figure);
    let mut figures = Figures::default();
    figures.merit("handoffs", pauses.len() as f64);
    for (name, percent) in [("median", 50), ("p99", 99), ("longest", 100)] {
        figures.cost(
            format!("seen_{name}_ms"),
            percentile(each(|p| p.seen_ms), percent).unwrap_or(f64::NAN),
        );
        let reported = each(|pause| pause.reported_ms).filter(|ms| ms.is_finite());
        figures.cost(
            format!("reported_{name}_ms"),
            percentile(reported, percent).unwrap_or(f64::NAN),
        );
    }
    figures
}

/// Moves one disk back and forth under its guest, and then checks every byte.
fn shuttle(
    cluster: &Cluster,
    options: &Options,
    case: Case,
    guests: Protocol,
    data: &Content,
) -> Result<Vec<Pause>> {
    let cli = cluster.cli();
    let content = match case {
        // It starts out empty, so that trims change no byte.
        Case::Backups => &Content::new(2 << 20, 0, Layout::Front, data.seed),
        Case::Plain | Case::Standby => data,
    };
    let disk = Imported::new(
        cluster,
        &format!("disk-{}", content.seed),
        HOSTS[0],
        content,
    )?;
    let job = match content.seed % 2 {
        0 => Job::new("randwrite", "4k", 8),
        _ => Job::flush_heavy(),
    };
    let job = job.with("rate", options.guest_mb_s * 1_000_000);
    let job = job.with("size", data.size_bytes);
    let attachment = disk.following(guests)?;
    let mut changed_bytes = 0;
    match case {
        Case::Plain => {}
        Case::Backups => {
            back_up(cli, &disk.name, "full", &[])?;
            scatter_trims(cluster, &attachment, options.changed_blocks)?;
            changed_bytes = changes_since_backup(cli, &disk.name, "second")?;
        }
        Case::Standby => drop(cli.standby_add(&disk.name, &["--to", HOSTS[1]])?),
    }
    let guest = Guest::recorded(cluster.sandbox(), &attachment, &job, content)?;
    sleep(2.0);
    let trips = (0..options.count.div_ceil(options.disks)).zip(HOSTS.iter().rev().cycle());
    let moves = trips.map(|(_, to)| {
        if case == Case::Standby {
            cli.wait_for_standby(&disk.name, StandbyState::Current)?;
        }
        hand_over(cli, &disk.name, to, options.hold)
    });
    let moves: Vec<_> = moves.collect::<Result<_>>()?;

    let record = guest.finish()?;
    record.ensure_no_error()?;
    record.ledger.check(content, &disk.owners_image()?)?;
    if case == Case::Backups {
        let left_bytes = changes_since_backup(cli, &disk.name, "third")?;
        ensure!(left_bytes >= changed_bytes, "a backup has lost changes");
    }
    let pause = |(span, job): (Range<f64>, Move)| {
        // fio's gaps are known only to the millisecond, and latencies leave flushes out.
        let gap = record.timeline.longest_stall_seconds(&span);
        let seen_ms = highest([gap, record.timeline.latency_seconds(&span, 100)]) * 1e3;
        Pause {
            seen_ms,
            reported_ms: job.pause_ms.unwrap_or(f64::NAN),
        }
    };
    Ok(moves.into_iter().map(pause).collect())
}

/// Changes at least `blocks` blocks all over the disk. A trim is recorded as a write is, and needs no room.
fn scatter_trims(cluster: &Cluster, attachment: &Attachment, blocks: u64) -> Result<()> {
    let trims = Job::new("randtrim", "4k", 64).with("norandommap", 1);
    let mut seconds = 1.0;
    // Each run begins with the same blocks, so only the last one counts.
    loop {
        let run = Guest::measure(cluster.sandbox(), attachment, &trims, whole(seconds))?;
        let share = run.bytes / (blocks * BLOCK) as f64;
        if share >= 1.0 {
            return Ok(());
        }
        seconds = (1.2 * seconds / share).ceil();
    }
}

/// Begins and ends a backup, and returns what the first command has printed.
fn back_up(cli: &Cli, disk: &str, name: &str, flags: &[&str]) -> Result<Value> {
    let begun = cli.json(&[&["backup", "begin", disk, "--name", name], flags].concat())?;
    cli.run(&["backup", "end", disk, "--name", name])?;
    Ok(begun)
}

/// Takes the backup `name`, and returns how many bytes have changed since the full one.
fn changes_since_backup(cli: &Cli, disk: &str, name: &str) -> Result<u64> {
    let begun = back_up(cli, disk, name, &["--since", "full"])?;
    (begun["disks"][0]["changed_bytes"].as_u64())
        .with_context(|| format!("not incremental: {begun}"))
}

/// The completed move, and a span of time that holds all of its pause.
fn hand_over(cli: &Cli, disk: &str, to: &str, hold: bool) -> Result<(Range<f64>, Move)> {
    let mut start = now();
    let job = cli.move_start(disk, &["--to", to, if hold { "--hold" } else { "--wait" }])?;
    if hold {
        cli.wait_for_move(&job.id, MoveState::Ready)?;
        start = now();
        cli.move_complete(&job.id, &["--wait"])?;
    }
    // The guest's host may learn of the new owner later than the operator does.
    sleep(0.1);
    Ok((start..now(), cli.move_show(&job.id)?))
}
