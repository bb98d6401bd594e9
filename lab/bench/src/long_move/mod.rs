//! One long move of data that is spread over a 2 TiB disk, under a guest that writes all over it. Its
//! rate, the agents' memory and the guest's latency are sampled, to show whether they stay flat.

mod samples;

use std::{ops::Range, time::Instant};

use anyhow::{Result, ensure};
use tidewater_rig::{Cluster, MoveState};

use self::samples::Sample;
pub(crate) use self::samples::plot;
use crate::{
    content::{Content, Layout},
    drives::available_memory_bytes,
    guest::{Guest, Job, Protocol},
    report::{Figures, Report},
    setup::{Imported, Setup, with_cluster},
    timeline::Timeline,
    units::{GIB, highest, mib, now, sleep, whole},
};

#[derive(Debug, clap::Args)]
pub(crate) struct Options {
    /// The size of each of the two drives in memory [default: all memory but 12 GiB, halved]
    #[arg(long)]
    device_gib: Option<f64>,
    /// The link is made slow enough for the move to last this long
    #[arg(long, default_value_t = 600.0)]
    seconds: f64,
    /// What the guest writes meanwhile, as a share of the disk's first data
    #[arg(long, default_value_t = 0.15)]
    guest_share: f64,
}

const HOSTS: [&str; 2] = ["source", "destination"];
/// Few enough for the samples to be printed in under 1,500 characters.
const SAMPLES: usize = 40;

/// The counters of both hosts at one time.
#[derive(Clone, Copy, Debug)]
struct Reading {
    at: f64,
    received_bytes: u64,
    memory_bytes: [u64; 2],
}

pub(crate) fn round(setup: &Setup, options: &Options, report: &mut Report) -> Result<()> {
    let half_of_memory = (available_memory_bytes()? / GIB).saturating_sub(12) as f64 / 2.0;
    let device_gib = options.device_gib.unwrap_or(half_of_memory);
    let drives = setup.drives(HOSTS.len(), device_gib)?;
    // The rest is for the file system, the agent's reserve, and a move that lasts longer than planned.
    let moved_mib = setup.scaled_mib(device_gib * 1024.0 * 0.82) as f64;
    let data_mib = whole(moved_mib / (1.0 + options.guest_share));
    let content = Content::new(2 << 20, data_mib, Layout::Scattered, 0);
    let data_rate = content.allocated_bytes() as f64 / options.seconds;
    let link_mbit = whole(data_rate * (1.0 + options.guest_share) * 8.0 / 1e6 / 0.95);
    // At depth 1 the longest stall includes the flushes.
    let job = Job::new("randwrite", "4k", 1)
        .with("norandommap", 1)
        .with("fsync", 128)
        .with("rate", whole(data_rate * options.guest_share));
    for product in setup.products()? {
        let builder = product.on_drives(link_mbit, &HOSTS, drives.emptied(HOSTS.len())?);
        let mut figures = with_cluster(builder, |cluster| {
            measure(cluster, product.guests, &content, &job, options.seconds)
        })?;
        figures.merit("link_mbit", link_mbit as f64);
        report.add(&product.label, figures);
    }
    Ok(())
}

fn measure(
    cluster: &Cluster,
    guests: Protocol,
    content: &Content,
    job: &Job,
    seconds: f64,
) -> Result<Figures> {
    let cli = cluster.cli();
    let disk = Imported::new(cluster, "disk", HOSTS[0], content)?;
    let guest = Guest::recorded(cluster.sandbox(), &disk.following(guests)?, job, content)?;
    sleep(2.0);
    // Like a vhost-user guest's clock, this one does not jump if the system's is set during the move.
    let (ordered, start) = (now(), Instant::now());
    let clock = || ordered + start.elapsed().as_secs_f64();
    let mut readings = vec![Reading::take(cluster, clock())?];
    let id = cli.move_start("disk", &["--to", HOSTS[1]])?.id;
    let moved = loop {
        sleep((seconds / 400.0).min(0.5));
        readings.push(Reading::take(cluster, clock())?);
        let moving = cli.move_show(&id)?;
        if moving.state.is_final() || clock() > ordered + 1.4 * seconds + 10.0 {
            break moving;
        }
    };
    let record = guest.finish()?;
    let span = ordered..readings[readings.len() - 1].at;
    println!("{}", samples::table(&sample(&readings, &record.timeline)));
    ensure!(
        moved.state == MoveState::Completed,
        "the move did not complete: {moved:?}"
    );
    record.ensure_no_error()?;
    record.ledger.check(content, &disk.owners_image()?)?;

    let mut figures = Figures::default();
    figures.merit("data_gib", content.allocated_bytes() as f64 / GIB as f64);
    figures.cost("time_s", span.end - span.start);
    let guest_rate = record.timeline.bytes_per_second(&span);
    figures.merit("guest_mb_s", guest_rate / 1e6);
    figures.merit("guest_share", guest_rate / job.rate());
    let stall_seconds = record.timeline.longest_stall_seconds(&span);
    figures.cost("stall_ms", stall_seconds * 1e3);
    figures.cost("handoff_ms", moved.pause_ms.unwrap_or(f64::NAN));
    Ok(figures)
}

impl Reading {
    fn take(cluster: &Cluster, at: f64) -> Result<Self> {
        let [source, destination] = HOSTS.map(|host| cluster.node(host));
        Ok(Self {
            at,
            received_bytes: destination.place().traffic()?.received_bytes,
            memory_bytes: [source.usage()?.pss_bytes, destination.usage()?.pss_bytes],
        })
    }
}

/// Divides the time of the `readings` into at most [`SAMPLES`] periods, and describes each.
fn sample(readings: &[Reading], guest: &Timeline) -> Vec<Sample> {
    let count = SAMPLES.min(readings.len() - 1);
    let boundary = |period: usize| period * (readings.len() - 1) / count;
    let describe = |period: usize| {
        let during = &readings[boundary(period)..=boundary(period + 1)];
        let (first, last) = (during[0], during[during.len() - 1]);
        let span: Range<f64> = first.at..last.at;
        let memory_mib =
            |host: usize| highest(during.iter().map(|reading| mib(reading.memory_bytes[host])));
        [
            last.at - readings[0].at,
            (last.received_bytes - first.received_bytes) as f64 / (last.at - first.at) / 1e6,
            memory_mib(0),
            memory_mib(1),
            guest.latency_seconds(&span, 99) * 1e3,
            guest.longest_stall_seconds(&span) * 1e3,
        ]
    };
    (0..count).map(describe).collect()
}
