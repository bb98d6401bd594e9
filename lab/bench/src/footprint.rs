//! What an agent takes from its host while many huge disks are busy, moving and protected.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    os::{fd::AsRawFd, unix::fs::MetadataExt},
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering},
    thread,
};

use anyhow::{Context, Result, anyhow};
use tidewater_rig::{Cluster, MoveState, Node, Role, StandbyState};

use crate::{
    content::{Content, Layout},
    direct::in_parallel,
    drives::Drive,
    guest::{Guest, Job, Protocol},
    report::{Figures, Report},
    setup::{Imported, Setup, with_cluster},
    units::{BLOCK, MIB, highest, mib, sleep},
};

#[derive(Debug, clap::Args)]
pub(crate) struct Options {
    /// How many disks of 2 TiB the source has; each number is a run
    #[arg(long, value_delimiter = ',', default_value = "5,20")]
    disks: Vec<u64>,
    /// How long the guests run while all the moves are held
    #[arg(long, default_value_t = 5.0)]
    seconds: f64,
}

const HOSTS: [&str; 3] = ["source", "destination", "standby"];
const DISK_MIB: u64 = 2 << 20;
/// The data at the front of each disk, before `--scale`.
const DATA_MIB: f64 = 256.0;
const SAMPLE_SECONDS: f64 = 0.05;

/// The most that one host has used in any sample.
#[derive(Debug, Default)]
struct Peak {
    /// Anonymous memory and page cache together. Bitmaps count too, but guests' memory does not.
    memory_bytes: u64,
    anonymous_bytes: u64,
    cached_bytes: u64,
    /// The names of the threads, when there were most. They include the kernel's io_uring workers.
    threads: Vec<String>,
}

pub(crate) fn round(setup: &Setup, options: &Options, report: &mut Report) -> Result<()> {
    let most_disks = highest(options.disks.iter().map(|&count| count as f64));
    // Each disk also needs room for its logs, and neither they nor the reserve shrink with `--scale`.
    let drive_mib = most_disks * DATA_MIB + (most_disks * 96.0 + 512.0) / setup.scale;
    let drives = setup.drives(HOSTS.len(), drive_mib / 1024.0)?;
    for &count in &options.disks {
        for product in setup.products()? {
            let drives = drives.emptied(HOSTS.len())?;
            let builder = product.on_drives(25_000, &HOSTS, drives);
            // Drives as small as these would get a reserve that is too small to stage writes freely.
            let builder = builder.args(Role::Agent, &["--reserve", "512MiB"]);
            let figures = with_cluster(builder, |cluster| {
                let data_mib = setup.scaled_mib(DATA_MIB);
                let work = || exercise(cluster, count, data_mib, product.guests, options.seconds);
                measure(cluster, drives, work)
            })?;
            report.add(&format!("{} {count} disks", product.label), figures);
        }
    }
    Ok(())
}

/// The guests of `life-host`, and one that scatters its writes over the whole disk.
fn job(number: u64, data_mib: u64) -> Job {
    let within_data = |job: Job| job.with("size", data_mib * MIB);
    match number % 5 {
        0 => Job::new("randwrite", "4k", 8).with("rate", 2_000_000),
        1 => within_data(Job::new("write", "256k", 4).with("rate", 100_000_000)),
        2 => within_data(Job::new("randrw", "8k", 8))
            .with("rate", "28000000,12000000")
            .with("fsync", 32),
        3 => within_data(Job::new("write", "4k", 1))
            .with("rate", 2_000_000)
            .with("fsync", 1),
        _ => within_data(Job::new("randwrite", "4k", 8).with("rate", 40_000_000)),
    }
}

/// Gives every disk a standby and a guest, moves them all at once, and checks every byte.
fn exercise(
    cluster: &Cluster,
    count: u64,
    data_mib: u64,
    protocol: Protocol,
    seconds: f64,
) -> Result<()> {
    let cli = cluster.cli();
    let disks = in_parallel(0..count, |number| {
        let content = Content::new(DISK_MIB, data_mib, Layout::Front, number);
        let disk = Imported::new(cluster, &format!("disk-{number}"), HOSTS[0], &content)?;
        cli.standby_add(&disk.name, &["--to", HOSTS[2]])?;
        cli.wait_for_standby(&disk.name, StandbyState::Current)?;
        Ok(disk)
    })?;
    let guests = in_parallel(disks.iter().zip(0..), |(disk, number)| {
        let (at, job) = (disk.following(protocol)?, job(number, data_mib));
        Guest::recorded(cluster.sandbox(), &at, &job, &disk.content)
    })?;
    let moves = in_parallel(&disks, |disk| {
        let job = cli.move_start(&disk.name, &["--to", HOSTS[1], "--hold"])?;
        cli.wait_for_move(&job.id, MoveState::Ready)
    })?;
    sleep(seconds);
    in_parallel(&moves, |job| {
        cli.move_complete(&job.id, &[])?;
        cli.wait_for_move(&job.id, MoveState::Completed)
    })?;
    // The guests' requests are forwarded now.
    sleep(1.0);
    in_parallel(disks.iter().zip(guests), |(disk, guest)| {
        let record = guest.finish()?;
        record.ensure_no_error()?;
        record.ledger.check(&disk.content, &disk.owners_image()?)
    })
    .map(drop)
}

/// Samples every host while `work` runs.
fn measure(cluster: &Cluster, drives: &[Drive], work: impl Fn() -> Result<()>) -> Result<Figures> {
    let is_over = AtomicBool::new(false);
    let watch = || {
        let mut peaks = HOSTS.map(|_| Peak::default());
        while !is_over.load(Ordering::Relaxed) {
            for ((peak, host), drive) in peaks.iter_mut().zip(HOSTS).zip(drives) {
                peak.sample(cluster.node(host), drive)?;
            }
            sleep(SAMPLE_SECONDS);
        }
        anyhow::Ok(peaks)
    };
    let peaks = thread::scope(|scope| {
        let watching = scope.spawn(watch);
        let worked = work();
        is_over.store(true, Ordering::Relaxed);
        worked.and(watching.join().map_err(|_| anyhow!("sampling panicked"))?)
    })?;
    let mut figures = Figures::default();
    for (host, peak) in HOSTS.iter().zip(peaks) {
        figures.cost(format!("{host}_mib"), mib(peak.memory_bytes));
        figures.cost(format!("{host}_anonymous_mib"), mib(peak.anonymous_bytes));
        figures.cost(format!("{host}_cached_mib"), mib(peak.cached_bytes));
        figures.cost(format!("{host}_threads"), peak.threads.len() as f64);
        let mut by_job = BTreeMap::<_, usize>::new();
        for name in &peak.threads {
            let job = name.split(' ').next().unwrap_or_default();
            *by_job
                .entry(job.trim_end_matches(char::is_numeric))
                .or_default() += 1;
        }
        eprintln!("the threads of {host}: {by_job:?}");
    }
    Ok(figures)
}

impl Peak {
    fn sample(&mut self, host: &Node, drive: &Drive) -> Result<()> {
        let process = host.process_id().context("an agent has ended")?;
        let status = fs::read_to_string(format!("/proc/{process}/status"))?;
        let kib = status
            .lines()
            .find_map(|line| line.strip_prefix("RssAnon:")?.strip_suffix("kB"))
            .context("the agent's status has no RssAnon")?;
        let anonymous_bytes = kib.trim().parse::<u64>()? << 10;
        let cached_bytes = cached_bytes_under(&drive.directory())? + shared_bytes_of(process)?;
        self.memory_bytes = self.memory_bytes.max(anonymous_bytes + cached_bytes);
        self.anonymous_bytes = self.anonymous_bytes.max(anonymous_bytes);
        self.cached_bytes = self.cached_bytes.max(cached_bytes);
        let threads = host.threads()?;
        if threads.len() > self.threads.len() {
            self.threads = threads.into_iter().map(|thread| thread.name).collect();
        }
        Ok(())
    }
}

/// Returns the memory of the files that an agent has open in `/dev/shm`, such as its write buffers.
fn shared_bytes_of(process: impl std::fmt::Display) -> io::Result<u64> {
    let open = fs::read_dir(format!("/proc/{process}/fd"))?.flatten();
    let is_shared = |path: &PathBuf| {
        fs::read_link(path)
            .is_ok_and(|file| file.to_string_lossy().starts_with("/dev/shm/tidewater-"))
    };
    let files = open
        .map(|entry| entry.path())
        .filter(is_shared)
        .flat_map(fs::metadata);
    Ok(files.map(|file| file.blocks() * 512).sum())
}

/// Returns the page cache that the files under `path` take. Those that go meanwhile take none.
fn cached_bytes_under(path: &Path) -> io::Result<u64> {
    let bytes = fs::symlink_metadata(path).and_then(|metadata| {
        if metadata.is_dir() {
            let entries = fs::read_dir(path)?;
            entries
                .map(|entry| cached_bytes_under(&entry?.path()))
                .sum()
        } else if metadata.is_file() {
            cached_bytes(&File::open(path)?)
        } else {
            Ok(0)
        }
    });
    match bytes {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(0),
        bytes => bytes,
    }
}

/// Calls `cachestat`, which Linux has had since 6.5.
fn cached_bytes(file: &File) -> io::Result<u64> {
    const CACHESTAT: libc::c_long = 451;
    let whole_file = [0_u64; 2];
    let mut pages = [0_u64; 5];
    let descriptor = file.as_raw_fd();
    // SAFETY: the call reads a range of two words, and writes five counters.
    match unsafe { libc::syscall(CACHESTAT, descriptor, &whole_file, &raw mut pages, 0) } {
        0 => Ok(pages[0] * BLOCK),
        _ => Err(io::Error::last_os_error()),
    }
}
