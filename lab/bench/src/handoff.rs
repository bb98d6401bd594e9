//! The pause that guests on `follow/` see, over many handoffs.

use std::ops::Range;

use anyhow::Result;
use tidewater_rig::{Cli, Cluster, Move, MoveState, percentile};

use crate::{
    content::Content,
    direct::in_parallel,
    guest::{Guest, Job, Protocol},
    report::{Figures, Report},
    setup::{Imported, Setup, with_cluster},
    units::{highest, now, sleep},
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
}

const HOSTS: [&str; 2] = ["here", "there"];

struct Pause {
    seen_ms: f64,
    reported_ms: f64,
}

pub(crate) fn round(setup: &Setup, options: &Options, report: &mut Report) -> Result<()> {
    for product in setup.products()? {
        let pauses = with_cluster(product.cluster(options.link_mbit).hosts(HOSTS), |cluster| {
            in_parallel(0..options.disks, |number| {
                shuttle(
                    cluster,
                    options,
                    product.guests,
                    &Content::full(setup.scaled_mib(32.0), number),
                )
            })
        })?;
        let each = |figure: fn(&Pause) -> f64| pauses.iter().flatten().map(figure);
        let mut figures = Figures::default();
        figures.merit("handoffs", pauses.iter().flatten().count() as f64);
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
        report.add(&product.label, figures);
    }
    Ok(())
}

/// Moves one disk back and forth under its guest, and then checks every byte.
fn shuttle(
    cluster: &Cluster,
    options: &Options,
    guests: Protocol,
    content: &Content,
) -> Result<Vec<Pause>> {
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
    let guest = Guest::recorded(cluster.sandbox(), &disk.following(guests)?, &job, content)?;
    sleep(2.0);
    let trips = (0..options.count.div_ceil(options.disks)).zip(HOSTS.iter().rev().cycle());
    let moves = trips.map(|(_, to)| hand_over(cluster.cli(), &disk.name, to, options.hold));
    let moves: Vec<_> = moves.collect::<Result<_>>()?;

    let record = guest.finish()?;
    record.ensure_no_error()?;
    record.ledger.check(content, &disk.owners_image()?)?;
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
