//! The trip back: what it takes to return a disk to the host that still has its stale copy.

use anyhow::Result;
use tidewater_rig::Cluster;

use crate::{
    content::Content,
    guest::{Guest, Job, Protocol},
    report::{Figures, Report},
    setup::{Imported, Setup, with_cluster},
    units::{mib, now, sleep},
};

#[derive(Debug, clap::Args)]
pub(crate) struct Options {
    #[arg(long, default_value_t = 4096.0)]
    size_mib: f64,
    /// Uniform random 4 KiB writes, from before the disk leaves until it is back
    #[arg(long, default_value_t = 10)]
    guest_mb_s: u64,
    /// How long the disk stays away
    #[arg(long, default_value_t = 5.0)]
    away_seconds: f64,
    #[arg(long, default_value_t = 2500)]
    link_mbit: u64,
}

pub(crate) fn round(setup: &Setup, options: &Options, report: &mut Report) -> Result<()> {
    let content = Content::full(setup.scaled_mib(options.size_mib), 0);
    for product in setup.products()? {
        let builder = product.cluster(options.link_mbit).hosts(["home", "away"]);
        let figures = with_cluster(builder, |cluster| round_trip(cluster, options, &content))?;
        report.add(&product.label, figures);
    }
    Ok(())
}

fn round_trip(cluster: &Cluster, options: &Options, content: &Content) -> Result<Figures> {
    let disk = Imported::new(cluster, "disk", "home", content)?;
    let job = Job::new("randwrite", "4k", 8).with("rate", options.guest_mb_s * 1_000_000);
    let guest = Guest::recorded(
        cluster.sandbox(),
        &disk.following(Protocol::Nbd)?,
        &job,
        content,
    )?;
    let mut figures = Figures::default();
    let mut go = |leg: &str, to: &str| -> Result<f64> {
        let start = now();
        let job = cluster
            .cli()
            .move_start(&disk.name, &["--to", to, "--wait"])?;
        figures.cost(format!("{leg}_time_s"), now() - start);
        figures.cost(format!("{leg}_sent_mib"), mib(job.bytes_sent));
        Ok(now())
    };
    let out = go("out", "away")?;
    sleep(options.away_seconds);
    let home = go("back_home", "home")?;
    sleep(options.away_seconds);
    let away = go("back_away", "away")?;

    let record = guest.finish()?;
    record.ensure_no_error()?;
    record.ledger.check(content, &disk.owners_image()?)?;
    for (leg, span) in [("back_home", out..home), ("back_away", home..away)] {
        figures.merit(
            format!("{leg}_written_mib"),
            mib(record.timeline.bytes(&span)),
        );
    }
    Ok(figures)
}
