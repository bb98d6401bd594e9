//! How long `failover --host` takes for a host whose disks are busy, attached and protected by sync
//! standbys.

use std::time::Instant;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tidewater_rig::{Cluster, Node, StandbyState, Store, TIMEOUT, wait_until};

use crate::{
    content::Content,
    direct::in_parallel,
    guest::{Guest, Job},
    report::{Figures, Report},
    setup::{Imported, Setup, with_cluster},
    units::sleep,
};

#[derive(Debug, clap::Args)]
pub(crate) struct Options {
    /// Disks on the host that fails
    #[arg(long, default_value_t = 20)]
    disks: u64,
    /// Disks in each VM
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u64).range(1..))]
    disks_per_vm: u64,
    /// What each guest writes until its host fails
    #[arg(long, default_value_t = 5)]
    guest_mb_s: u64,
    /// How long after the failure the command is given. A host counts as up for 5 s
    #[arg(long, default_value_t = 0.0)]
    delay_seconds: f64,
}

const FAILING: &str = "failing";
const STANDBYS: [&str; 2] = ["left", "right"];

pub(crate) fn round(setup: &Setup, options: &Options, report: &mut Report) -> Result<()> {
    for product in setup.products()? {
        let builder = (product.cluster(10_000).hosts([FAILING]).hosts(STANDBYS))
            .controllers(2)
            .store(Store::Etcd { members: 3 });
        let size_mib = setup.scaled_mib(64.0);
        let figures = with_cluster(builder, |cluster| measure(cluster, options, size_mib))?;
        report.add(&product.label, figures);
    }
    Ok(())
}

fn measure(cluster: &Cluster, options: &Options, size_mib: u64) -> Result<Figures> {
    let cli = cluster.cli();
    let disks = in_parallel(0..options.disks, |number| {
        let content = Content::full(size_mib, number);
        let vm = number / options.disks_per_vm;
        let (name, flags) = (format!("disk-{number}"), ["--vm", &format!("vm-{vm}")]);
        let disk = Imported::with_flags(cluster, &name, FAILING, &content, &flags)?;
        let to = STANDBYS[usize::from(vm % 2 == 1)];
        cli.standby_add(&disk.name, &["--to", to, "--sync"])?;
        Ok(disk)
    })?;
    let epochs = await_standbys(cluster)?;
    let job = Job::flush_heavy().with("rate", options.guest_mb_s * 1_000_000);
    let guests = in_parallel(&disks, |disk| {
        Guest::recorded(cluster.sandbox(), &disk.attached()?, &job, &disk.content)
    })?;
    sleep(3.0);

    // A paused host closes no connection, so nobody learns of its failure early.
    let failing = cluster.node(FAILING);
    pause_while_protected(cluster, failing, epochs)?;
    sleep(options.delay_seconds);
    let ordered_at = Instant::now();
    let result: Value = cli.json(&["failover", "--host", FAILING, "--wait"])?;
    let seconds = ordered_at.elapsed().as_secs_f64();
    failing.kill();

    let promoted = result["promoted"].as_array().context("no list")?.len();
    ensure!(
        promoted == disks.len(),
        "not every disk was promoted: {result}"
    );
    in_parallel(disks.iter().zip(guests), |(disk, guest)| {
        let record = guest.finish()?;
        record.ledger.check(&disk.content, &disk.owners_image()?)
    })?;
    let mut figures = Figures::default();
    figures.merit("disks_promoted", promoted as f64);
    figures.cost("failover_s", seconds);
    Ok(figures)
}

/// Waits until every standby is in sync, and returns the epoch in which each was.
fn await_standbys(cluster: &Cluster) -> Result<Vec<u64>> {
    let cli = cluster.cli();
    (cli.disks()?.iter())
        .map(|disk| {
            Ok(cli
                .wait_for_standby(&disk.name, StandbyState::Current)?
                .epoch)
        })
        .collect()
}

/// Pauses `owner`, whose standbys were in sync in `epochs`. On a busy machine it may have given a late one up
/// since, and that one's promotion would rightly be refused. So a new epoch, and nothing else, earns another try.
fn pause_while_protected(cluster: &Cluster, owner: &Node, mut epochs: Vec<u64>) -> Result<()> {
    wait_until("the owner to keep its standbys", TIMEOUT, || {
        owner.pause()?;
        let disks = cluster.cli().disks()?;
        let has_kept_them = disks.iter().map(|disk| &disk.epoch).eq(&epochs);
        if !has_kept_them {
            eprintln!("a standby was given up, so the owner is paused again later");
            owner.resume()?;
            epochs = await_standbys(cluster)?;
        }
        Ok(has_kept_them)
    })
}
