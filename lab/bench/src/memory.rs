//! An agent's memory at its worst: huge disks on the move, with changes to track all over them.

use anyhow::{Result, ensure};
use tidewater_rig::{Cluster, MoveState, image};

use crate::{
    content::{Content, Layout},
    direct::in_parallel,
    guest::{Guest, Job},
    report::{Figures, Report},
    setup::{Imported, Setup, with_cluster},
    units::mib,
};

#[derive(Debug, clap::Args)]
pub(crate) struct Options {
    /// Disks of 2 TiB that move at once
    #[arg(long, default_value_t = 20)]
    disks: u64,
}

const HOSTS: [&str; 2] = ["source", "destination"];
/// A leaf of the bitmap covers 128 MiB, and takes no memory of its own until it has two runs.
const STRIDE_BYTES: u64 = 64 << 20;
const BLOCK_BYTES: u64 = 4096;

pub(crate) fn round(setup: &Setup, options: &Options, report: &mut Report) -> Result<()> {
    for product in setup.products()? {
        let builder = product.cluster(2500).hosts(HOSTS);
        let size_mib = setup.scaled_mib(2048.0 * 1024.0);
        let figures = with_cluster(builder, |cluster| measure(cluster, options.disks, size_mib))?;
        report.add(&product.label, figures);
    }
    Ok(())
}

/// Writes are marked only while they can't be mirrored, so the destination is paused for them.
fn measure(cluster: &Cluster, count: u64, size_mib: u64) -> Result<Figures> {
    let cli = cluster.cli();
    let [source, destination] = HOSTS.map(|host| cluster.node(host));
    let disks = in_parallel(0..count, |number| {
        let content = Content::new(size_mib, 16, Layout::Scattered, number);
        let disk = Imported::new(cluster, &format!("disk-{number}"), HOSTS[0], &content)?;
        let job = cli.move_start(&disk.name, &["--to", HOSTS[1], "--hold"])?;
        cli.wait_for_move(&job.id, MoveState::Ready)?;
        Ok((disk, job.id))
    })?;

    destination.pause()?;
    let writes = (size_mib << 20) / STRIDE_BYTES;
    let everywhere = Job::new(&format!("write:{}", STRIDE_BYTES - BLOCK_BYTES), "4k", 8)
        .with("time_based", 0)
        .with("io_size", writes * BLOCK_BYTES);
    in_parallel(&disks, |(disk, _)| {
        let speed = Guest::measure(cluster.sandbox(), &disk.own_copy()?, &everywhere, 3600)?;
        ensure!(speed.requests == writes as f64, "a guest stopped early");
        Ok(())
    })?;
    destination.resume()?;

    in_parallel(&disks, |(disk, id)| {
        cli.move_complete(id, &[])?;
        cli.wait_for_move(id, MoveState::Completed)?;
        image::ensure_identical(&disk.path, &disk.owners_image()?)
    })?;
    let mut figures = Figures::default();
    figures.cost("source_peak_mib", mib(source.usage()?.peak_rss_bytes));
    figures.cost(
        "destination_peak_mib",
        mib(destination.usage()?.peak_rss_bytes),
    );
    Ok(figures)
}
