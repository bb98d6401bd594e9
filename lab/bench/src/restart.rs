//! How soon a killed agent serves again, when a move and a standby both lack millions of scattered
//! blocks of a 2 TiB disk, and what keeping track of those costs the guest.
//!
//! No machine here has room for 45 million scattered blocks, so the guest trims them. A trim is logged
//! and marked exactly as a write is.

use std::fs;

use anyhow::{Context, Result, ensure};
use tidewater_rig::{Cluster, MoveState, StandbyState, TIMEOUT, percentile, wait_for};

use crate::{
    content::{Content, Layout},
    guest::{Attachment, Guest, Job, Protocol},
    report::{Figures, Report},
    setup::{Imported, Setup, with_cluster},
    units::{BLOCK, MIB, highest, mib, now, sleep},
};

#[derive(Debug, clap::Args)]
pub(crate) struct Options {
    /// How many blocks the guest changes first. The default is ten minutes at 75,000 a second
    #[arg(long, default_value_t = 45_000_000)]
    blocks: u64,
    /// The blocks in each of those trims. With 1 they take four times as long, for the same bitmaps
    #[arg(long, default_value_t = 4)]
    blocks_per_trim: u64,
    /// How long the guest then writes and flushes, while its stalls are measured
    #[arg(long, default_value_t = 40.0)]
    seconds: f64,
    /// How often the agent is killed. The guest runs 2 s longer before each, so the log's tail varies
    #[arg(long, default_value_t = 7)]
    kills: u32,
    /// Keep the hosts' files under --dir, and not on a drive in memory for each
    #[arg(long)]
    shared_disk: bool,
}

const HOSTS: [&str; 3] = ["source", "destination", "standby"];
const REQUESTS_PER_SECOND: u64 = 75_000;
/// The part of the disk that holds data, and takes the guest's writes.
const DATA_MIB: f64 = 512.0;

pub(crate) fn round(setup: &Setup, options: &Options, report: &mut Report) -> Result<()> {
    let size_mib = setup.scaled_mib(2048.0 * 1024.0);
    let content = Content::new(size_mib, setup.scaled_mib(DATA_MIB), Layout::Front, 0);
    for product in setup.products()? {
        let drives = match options.shared_disk {
            true => &[],
            false => setup.drives(HOSTS.len(), 2.0)?.emptied(HOSTS.len())?,
        };
        let builder = product.on_drives(25_000, &HOSTS, drives);
        let figures = with_cluster(builder, |cluster| measure(cluster, options, &content))?;
        report.add(&product.label, figures);
    }
    Ok(())
}

fn measure(cluster: &Cluster, options: &Options, content: &Content) -> Result<Figures> {
    let cli = cluster.cli();
    let [source, destination, standby] = HOSTS.map(|host| cluster.node(host));
    let disk = Imported::new(cluster, "disk", source.name(), content)?;
    cli.standby_add("disk", &["--to", standby.name()])?;
    cli.wait_for_standby("disk", StandbyState::Current)?;
    let id = (cli.move_start("disk", &["--to", destination.name(), "--hold"])?).id;
    cli.wait_for_move(&id, MoveState::Ready)?;
    let attachment = disk.following(Protocol::Vhost)?;
    // Both peers must have made their first pass durable, which they do within a second.
    sleep(3.0);
    destination.pause()?;
    standby.pause()?;

    let mut figures = Figures::default();
    let began = now();
    let trim_bytes = options.blocks_per_trim * BLOCK;
    let trims = Job::new("randtrim", &trim_bytes.to_string(), 64).with("norandommap", 1);
    let mut trimmed_bytes = 0.0;
    while trimmed_bytes < (options.blocks * BLOCK) as f64 {
        trimmed_bytes += Guest::measure(cluster.sandbox(), &attachment, &trims, 2)?.bytes;
    }
    figures.cost("filling_s", now() - began);

    // A write is acknowledged from memory, so it takes flushes to show that a batch was held up.
    let writes = Job::new("randwrite", "4k", 1)
        .with("size", content.allocated_bytes())
        .with("fsync", 64);
    let guest = Guest::recorded(cluster.sandbox(), &attachment, &writes, content)?;
    let mut log_bytes = 0;
    let began = now();
    while now() < began + options.seconds {
        log_bytes = log_bytes.max(intent_log_bytes(cluster)?);
        sleep(0.05);
    }
    let record = guest.finish()?;
    record.ensure_no_error()?;
    let life = &record.timeline.life;
    let writes_per_second = record.timeline.bytes_per_second(life) / BLOCK as f64;
    figures.merit("guest_writes_per_s", writes_per_second);
    figures.cost(
        "stall_ms",
        record.timeline.longest_stall_seconds(life) * 1e3,
    );
    figures.cost("logs_peak_mib", mib(log_bytes));
    figures.cost("agent_peak_mib", mib(source.usage()?.peak_rss_bytes));

    let restarts = (1..=options.kills)
        .map(|kill| restart_seconds(cluster, &attachment, content, f64::from(2 * kill)))
        .collect::<Result<Vec<_>>>()?;
    eprintln!("restarts, in seconds: {restarts:.2?}");
    let median = percentile(restarts.iter().copied(), 50);
    figures.cost("restart_median_s", median.unwrap_or(f64::NAN));
    figures.cost("restart_longest_s", highest(restarts));

    // The move reports what it lacks only while it has a stream.
    destination.resume()?;
    let lacking_bytes = wait_for("the move to resume", TIMEOUT, || {
        let job = cli.move_show(&id)?;
        ensure!(
            job.bytes_sent > content.allocated_bytes() + 64 * MIB,
            "{job:?}"
        );
        Ok(job.bytes_remaining as f64)
    })?;
    // Some of the trims overlap.
    ensure!(
        lacking_bytes > 0.8 * trimmed_bytes.min(content.size_bytes as f64 / 3.0),
        "the move lacks only {lacking_bytes} of the {trimmed_bytes} bytes that were trimmed"
    );
    figures.merit("blocks_behind", lacking_bytes / BLOCK as f64);
    Ok(figures)
}

/// Kills the source under a guest that has changed scattered blocks for `busy_seconds`, and returns the
/// time from the signal until a new guest's first write has been answered.
fn restart_seconds(
    cluster: &Cluster,
    attachment: &Attachment,
    content: &Content,
    busy_seconds: f64,
) -> Result<f64> {
    let start_guest = |job: &Job| Guest::recorded(cluster.sandbox(), attachment, job, content);
    let trims = Job::new("randtrim", "4k", 32).with("norandommap", 1);
    // libblkio cannot reconnect, so this guest is left to time out.
    let _doomed = start_guest(&trims.with("rate", REQUESTS_PER_SECOND * BLOCK))?;
    sleep(busy_seconds);
    let killed = now();
    cluster.node(HOSTS[0]).restart()?;
    let writes = Job::new("write", "4k", 1).with("rate", 100 * BLOCK);
    let guest = loop {
        match start_guest(&writes) {
            Ok(guest) => break guest,
            Err(error) if now() > killed + TIMEOUT.as_secs_f64() => return Err(error),
            Err(_) => sleep(0.005),
        }
    };
    sleep(0.1);
    let record = guest.finish()?;
    record.ensure_no_error()?;
    Ok(record.timeline.first_answer() - killed)
}

fn intent_log_bytes(cluster: &Cluster) -> Result<u64> {
    let mut copies = fs::read_dir(cluster.node(HOSTS[0]).data_dir().join("copies"))?;
    let copy = copies.next().context("the source has no copy")??.path();
    let logs = ["intents.0", "intents.1"].map(|name| copy.join(name).metadata());
    Ok(logs.iter().flatten().map(fs::Metadata::len).sum())
}
