//! An asynchronous standby's true lag, and what it costs the guest, the link and its own disk.

use std::fs;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use tidewater_rig::{Cluster, Process, StandbyState, percentile};

use crate::{
    content::{Content, Layout},
    guest::{Guest, Job, Protocol, Record},
    limits,
    report::{Figures, Report},
    setup::{Imported, Setup, with_cluster},
    units::{highest, now, sleep, whole},
};

#[derive(Debug, clap::Args)]
pub(crate) struct Options {
    /// How long each guest runs, first alone and then with a standby
    #[arg(long, default_value_t = 20.0)]
    seconds: f64,
    #[arg(long, default_value_t = 300)]
    sequential_mb_s: u64,
    #[arg(long, default_value_t = 10000)]
    link_mbit: u64,
    /// Only the guests whose names contain this: `sequential`, `random` or `hot`
    #[arg(long, default_value = "")]
    pattern: String,
    /// What the random guest writes [default: a fifth of what the disk of --dir sustains]
    #[arg(long)]
    random_mb_s: Option<u64>,
    /// Give each host a drive of this size in memory. The disk has 4 GiB
    #[arg(long)]
    device_gib: Option<f64>,
    /// Afterwards pause the standby's agent for this long, and time its recovery under the guest
    #[arg(long)]
    pause_seconds: Option<f64>,
    /// Use a nearly empty disk of 2 TiB. The random guest then writes into its holes, by default at half
    /// the rate at which plain fio fills them
    #[arg(long)]
    thin: bool,
    /// Have a reader hold one of the standby's points open throughout
    #[arg(long)]
    reader: bool,
}

const HOSTS: [&str; 2] = ["owner", "standby"];
const THIN_MIB: u64 = 2 << 20;
/// A standby has recovered once it has stayed within `RECOVERED_LAG_SECONDS` for this long.
const STEADY_SECONDS: f64 = 3.0;
const RECOVERED_LAG_SECONDS: f64 = 1.0;

pub(crate) fn round(setup: &Setup, options: &Options, report: &mut Report) -> Result<()> {
    let drives = options
        .device_gib
        .map(|gib| setup.drives(HOSTS.len(), gib))
        .transpose()?;
    // The probe writes just past the data, so the last MiB is left empty.
    let (data_mib, span_mib) = match options.thin {
        true => (64, THIN_MIB - 1),
        false => (setup.scaled_mib(4096.0), setup.scaled_mib(4096.0)),
    };
    let content = Content::new(span_mib + 1, data_mib, Layout::Front, 0);
    let random_rate = match options.random_mb_s {
        Some(mb_s) => mb_s * 1_000_000,
        None if options.thin => {
            let drive = drives.map(|drives| drives.emptied(1)).transpose()?;
            let directory = drive.map(|drives| drives[0].directory());
            let directory = directory.as_deref().unwrap_or(&setup.dir);
            whole(limits::random_write_rate(directory, &content)? / 2.0)
        }
        None => whole(limits::random_write_rate(&setup.dir, &content)? / 5.0),
    };
    let guests = [
        (
            "sequential",
            Job::new("write", "1m", 4),
            options.sequential_mb_s * 1_000_000,
            data_mib,
        ),
        (
            "random",
            Job::new("randwrite", "4k", 16),
            random_rate,
            span_mib,
        ),
        // Rewrites of a few blocks, most of which need never be sent.
        ("hot", Job::new("randwrite", "4k", 4), 30_000_000, 1),
    ];
    for (name, job, rate, span_mib) in guests {
        if !name.contains(&options.pattern) {
            continue;
        }
        let job = job.with("rate", rate).with("size", format!("{span_mib}m"));
        for product in setup.products()? {
            let builder = || {
                let drives = drives.map_or(Ok(&[][..]), |drives| drives.emptied(HOSTS.len()))?;
                anyhow::Ok(product.on_drives(options.link_mbit, &HOSTS, drives))
            };
            let alone = with_cluster(builder()?, |cluster| {
                let disk = Imported::new(cluster, "disk", "owner", &content)?;
                let guest = Guest::recorded(
                    cluster.sandbox(),
                    &disk.following(product.guests)?,
                    &job,
                    &content,
                )?;
                sleep(options.seconds);
                guest.finish()
            })?;
            let figures = with_cluster(builder()?, |cluster| {
                with_standby(cluster, options, product.guests, &job, &content, &alone)
            })?;
            report.add(&format!("{} {name}", product.label), figures);
        }
    }
    Ok(())
}

fn with_standby(
    cluster: &Cluster,
    options: &Options,
    guests: Protocol,
    job: &Job,
    content: &Content,
    alone: &Record,
) -> Result<Figures> {
    let cli = cluster.cli();
    let standby = cluster.node("standby");
    let disk = Imported::new(cluster, "disk", "owner", content)?;
    cli.standby_add("disk", &["--to", "standby"])?;
    cli.wait_for_standby("disk", StandbyState::Current)?;
    let counters = || {
        anyhow::Ok([
            standby.place().traffic()?.received_bytes,
            standby.usage()?.storage_written_bytes,
        ])
    };

    let reader = options.reader.then(|| start_reader(cluster, &disk));
    let mut reader = reader.transpose()?;
    let before = counters()?;
    let guest = Guest::recorded(cluster.sandbox(), &disk.following(guests)?, job, content)?;
    let probe = start_probe(cluster, &disk, guests)?;
    let mut reported = Vec::new();
    let end = now() + options.seconds;
    while now() < end {
        reported.push(reported_lag_seconds(cluster)?);
        sleep(0.1);
    }
    let lags = finish_probe(probe)?;
    let paused = now();
    let recovery = options
        .pause_seconds
        .map(|seconds| recovery_seconds(cluster, seconds))
        .transpose()?;
    let record = guest.finish()?;
    record.ensure_no_error()?;
    let timeline = record.timeline;
    cli.wait_for_standby("disk", StandbyState::Current)?;
    let after = counters()?;
    cli.disk_verify("disk").context("WRONG DATA")?;

    let life = &timeline.life;
    let calm = &(life.start..life.end.min(paused));
    let life_alone = &alone.timeline.life;
    let rate_alone = alone.timeline.bytes_per_second(life_alone);
    let per_guest_byte = |at: usize| (after[at] - before[at]) as f64 / timeline.bytes(life) as f64;
    let mut figures = Figures::default();
    figures.cost(
        "true_lag_median_s",
        percentile(lags.iter().copied(), 50).unwrap_or(f64::NAN),
    );
    figures.cost(
        "true_lag_p99_s",
        percentile(lags.iter().copied(), 99).unwrap_or(f64::NAN),
    );
    figures.cost("true_lag_longest_s", highest(lags));
    figures.cost(
        "reported_lag_p99_s",
        percentile(reported, 99).unwrap_or(f64::NAN),
    );
    figures.merit("guest_alone_mb_s", rate_alone / 1e6);
    figures.merit("guest_share", timeline.bytes_per_second(calm) / rate_alone);
    figures.cost(
        "guest_p99_alone_ms",
        alone.timeline.latency_seconds(life_alone, 99) * 1e3,
    );
    figures.cost("guest_p99_ms", timeline.latency_seconds(calm, 99) * 1e3);
    figures.cost("stall_ms", timeline.longest_stall_seconds(life) * 1e3);
    if let Some(seconds) = recovery {
        figures.cost("not_recovered", f64::from(seconds.is_nan()));
        figures.cost("recovery_s", seconds);
        let share = timeline.bytes_per_second(&(paused..life.end)) / rate_alone;
        figures.merit("guest_share_from_pause", share);
    }
    if let Some(reader) = &mut reader {
        let has_ended = reader.exit_status()?.is_some();
        figures.cost("reader_disconnected", f64::from(has_ended));
    }
    figures.cost("wire_over_guest", per_guest_byte(0));
    figures.cost("write_amplification", per_guest_byte(1));
    Ok(figures)
}

fn reported_lag_seconds(cluster: &Cluster) -> Result<f64> {
    let standby = cluster.cli().disk("disk")?.standby;
    Ok(standby.context("the standby is gone")?.lag_seconds)
}

/// Pauses the standby, and returns how long after that its reported lag was small again for good.
/// It gives up with NaN after 30 s and three times the pause.
fn recovery_seconds(cluster: &Cluster, pause_seconds: f64) -> Result<f64> {
    cluster.node("standby").pause()?;
    sleep(pause_seconds);
    cluster.node("standby").resume()?;
    let resumed = now();
    let mut last_behind = resumed;
    while now() < last_behind + STEADY_SECONDS {
        if last_behind > resumed + 30.0 + 3.0 * pause_seconds {
            return Ok(f64::NAN);
        }
        sleep(0.1);
        if reported_lag_seconds(cluster)? > RECOVERED_LAG_SECONDS {
            last_behind = now();
        }
    }
    Ok(last_behind - resumed)
}

/// Prepares a Python program whose first argument is the standby's export.
fn on_standby(cluster: &Cluster, disk: &Imported, program: &str) -> Result<Command> {
    // Debian's own Python, which is the one that has libnbd.
    let mut python = cluster.client().command("/usr/bin/python3");
    let export = cluster.node("standby").copy_uri(&disk.name);
    python.args(["-c", program, &cluster.guest_uri(&export, &disk.name)?]);
    Ok(python)
}

fn start_reader(cluster: &Cluster, disk: &Imported) -> Result<Process> {
    let mut reader = on_standby(cluster, disk, include_str!("point_reader.py"))?;
    cluster.sandbox().spawn("reader", &mut reader)
}

fn start_probe(cluster: &Cluster, disk: &Imported, guests: Protocol) -> Result<Process> {
    let mut probe = on_standby(cluster, disk, include_str!("lag_probe.py"))?;
    probe.arg(disk.uri_beside(guests)?);
    cluster.sandbox().spawn(
        "probe",
        probe.arg(disk.content.allocated_bytes().to_string()),
    )
}

fn finish_probe(mut probe: Process) -> Result<Vec<f64>> {
    ensure!(
        probe.exit_status()?.is_none(),
        "the probe could not write the disk or read its standby"
    );
    probe.terminate()?;
    probe.wait()?;
    Ok(fs::read_to_string(probe.log())?
        .lines()
        .map(str::parse)
        .collect::<Result<_, _>>()?)
}
