//! An asynchronous standby's true lag, and what it costs the guest, the link and its own disk.

use std::fs;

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
}

pub(crate) fn round(setup: &Setup, options: &Options, report: &mut Report) -> Result<()> {
    // The last MiB is left empty, for the probe.
    let data_mib = setup.scaled_mib(4096.0);
    let content = Content::new(data_mib + 1, data_mib, Layout::Front, 0);
    let random_rate = whole(limits::random_write_rate(&setup.dir, &content)? / 5.0);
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
            data_mib,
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
                product
                    .cluster(options.link_mbit)
                    .hosts(["owner", "standby"])
            };
            let alone = with_cluster(builder(), |cluster| {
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
            let figures = with_cluster(builder(), |cluster| {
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

    let before = counters()?;
    let guest = Guest::recorded(cluster.sandbox(), &disk.following(guests)?, job, content)?;
    let probe = start_probe(cluster, &disk)?;
    let mut reported = Vec::new();
    let end = now() + options.seconds;
    while now() < end {
        reported.push(
            cli.disk("disk")?
                .standby
                .context("the standby is gone")?
                .lag_seconds,
        );
        sleep(0.1);
    }
    let lags = finish_probe(probe)?;
    let record = guest.finish()?;
    record.ensure_no_error()?;
    let timeline = record.timeline;
    cli.wait_for_standby("disk", StandbyState::Current)?;
    let after = counters()?;
    cli.disk_verify("disk").context("WRONG DATA")?;

    let life = &timeline.life;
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
    figures.merit("guest_share", timeline.bytes_per_second(life) / rate_alone);
    figures.cost(
        "guest_p99_alone_ms",
        alone.timeline.latency_seconds(life_alone, 99) * 1e3,
    );
    figures.cost("guest_p99_ms", timeline.latency_seconds(life, 99) * 1e3);
    figures.cost("stall_ms", timeline.longest_stall_seconds(life) * 1e3);
    figures.cost("wire_over_guest", per_guest_byte(0));
    figures.cost("write_amplification", per_guest_byte(1));
    Ok(figures)
}

fn start_probe(cluster: &Cluster, disk: &Imported) -> Result<Process> {
    // Debian's own Python, which is the one that has libnbd.
    let mut probe = cluster.client().command("/usr/bin/python3");
    probe.args(["-c", include_str!("lag_probe.py")]);
    for host in ["owner", "standby"] {
        probe.arg(cluster.guest_uri(&cluster.node(host).copy_uri(&disk.name), &disk.name)?);
    }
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
