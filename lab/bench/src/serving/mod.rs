//! How fast guests are served with no evacuation: beside the bare drive and QEMU, and while their
//! disk is mirrored.

pub(crate) mod database;
mod surroundings;

use std::{fs::File, path::PathBuf, slice, time::Duration};

use anyhow::{Result, ensure};
use rustix::fs::{Advice, fadvise};
use tidewater_rig::{Network, Sandbox, StandbyState};

use self::surroundings::{ALONE, ASYNC_STANDBY, HELD_MOVE, SERVED, SYNC_STANDBY, Surroundings};
use crate::{
    content::{Content, Layout},
    drives::{Activity, Ballast, Drive},
    guest::{Attachment, Guest, Job, RANKS, Speed},
    qemu::Daemon,
    report::{Figures, Report},
    setup::{Imported, Product, Setup, with_cluster},
};

const HOSTS: [&str; 3] = ["owner", "peer", "third"];
const DISK: &str = "disk";
/// Half of the requests go to a hundredth of the disk, and four fifths to a tenth.
const SKEW: &str = "zoned:50/1:30/9:20/90";

#[derive(Debug, clap::Args)]
pub(crate) struct Options {
    /// How long each pattern runs
    #[arg(long, default_value_t = 3)]
    seconds: u64,
    /// Only the patterns whose names contain one of these, such as `write_d32`
    #[arg(long, value_delimiter = ',', default_value = "")]
    pattern: Vec<String>,
    /// Only the columns whose names contain one of these, such as `bare,alone`
    #[arg(long, value_delimiter = ',', default_value = "")]
    only: Vec<String>,
    /// Spread random requests evenly, instead of sending half of them to a hundredth of the disk
    #[arg(long)]
    uniform: bool,
    /// The link between the owner and its peer; 0 for no limit
    #[arg(long, default_value_t = 25_000)]
    link_mbit: u64,
    /// The size of the full disk of `serving`. The drives are a little over twice as large
    #[arg(long, default_value_t = 4.0)]
    size_gib: f64,
    /// Take all the machine's memory but this much, as VMs would
    #[arg(long)]
    cache_mib: Option<u64>,
    /// Put the disks in --dir, and not on a drive in memory for each host
    #[arg(long)]
    shared_disk: bool,
    /// Let the agents of all hosts use the same processors, instead of a share each
    #[arg(long)]
    shared_processors: bool,
}

#[derive(Debug)]
struct Pattern {
    name: &'static str,
    job: Job,
}

/// What one pattern got, and what it cost the host that served it.
#[derive(Debug)]
struct Outcome {
    speed: Speed,
    /// `None` on a shared disk.
    drive: Option<Activity>,
    /// The server's CPU time. `None` for the bare drive.
    cpu: Option<Duration>,
}

/// One contender's outcome for each pattern.
#[derive(Debug)]
struct Column {
    label: String,
    outcomes: Vec<Outcome>,
}

/// What all the columns of one comparison share.
#[derive(Debug)]
struct Comparison<'a> {
    setup: &'a Setup,
    options: &'a Options,
    content: Content,
}

impl Options {
    /// Reads come first, so that no write has brought their blocks into a cache.
    fn patterns(&self) -> Vec<Pattern> {
        let all = [
            ("read_d32", Job::new("randread", "4k", 32)),
            ("read_d1", Job::new("randread", "4k", 1)),
            ("read_q4", Job::new("randread", "4k", 32).with("numjobs", 4)),
            ("write_d1", Job::new("randwrite", "4k", 1)),
            ("write_d32", Job::new("randwrite", "4k", 32)),
            (
                "write_flushed",
                Job::new("randwrite", "4k", 1).with("fsync", 1),
            ),
            (
                "write_q4",
                Job::new("randwrite", "4k", 32).with("numjobs", 4),
            ),
            (
                "commits_q16",
                Job::new("randwrite", "4k", 1)
                    .with("fsync", 1)
                    .with("numjobs", 16),
            ),
            ("sequential_1m", Job::new("write", "1m", 4)),
        ];
        // Plain fio cannot run these on every drive, so they must be asked for by their whole names.
        let unusual = [
            ("sector_d1", Job::new("randwrite", "512", 1)),
            ("sector_d32", Job::new("randwrite", "512", 32)),
            ("trimmed_d32", Job::new("randtrimwrite", "64k", 32)),
        ];
        let is_named = |name: &str| self.pattern.iter().any(|given| given == name);
        let chosen = all
            .into_iter()
            .filter(|(name, _)| is_chosen(name, &self.pattern))
            .chain(unusual.into_iter().filter(|(name, _)| is_named(name)));
        chosen.map(|(name, job)| Pattern { name, job }).collect()
    }
}

fn is_chosen(name: &str, choices: &[String]) -> bool {
    choices.iter().any(|part| name.contains(part))
}

/// Compares the bare drive, QEMU, and Tidewater with and without a standby, on a full disk.
pub(crate) fn against_qemu(setup: &Setup, options: &Options, report: &mut Report) -> Result<()> {
    let patterns = options.patterns();
    let content = Content::full(setup.scaled_mib(options.size_gib * 1024.0), 0);
    let comparison = Comparison {
        setup,
        options,
        content,
    };
    let mut columns = Vec::new();
    let mut add = |label: String, measure: &dyn Fn() -> Result<Vec<Outcome>>| {
        if is_chosen(&label, &options.only) {
            columns.push(Column {
                outcomes: measure()?,
                label,
            });
        }
        anyhow::Ok(())
    };
    add("bare".into(), &|| comparison.bare(&patterns))?;
    add("qemu".into(), &|| comparison.qemu(&patterns))?;
    for state in SERVED {
        for product in setup.products()? {
            let label = format!("{} {}", product.label, state.name);
            add(label, &|| match state.is_sparse {
                true => Comparison::sparse(setup, options).anew(&product, state, &patterns),
                false => comparison.tidewater(&product, state, &patterns),
            })?;
        }
    }
    let baseline = |name| Some((name, columns.iter().find(|column| column.label == name)?));
    let baselines: Vec<_> = ["bare", "qemu"].into_iter().filter_map(baseline).collect();
    compare(&patterns, &columns, &baselines, report)
}

/// Measures what mirroring costs the guest of a nearly empty disk. It runs only small writes,
/// since reads of holes measure nothing, and each pattern gets a new disk.
pub(crate) fn while_mirrored(setup: &Setup, options: &Options, report: &mut Report) -> Result<()> {
    let mut patterns = options.patterns();
    patterns.retain(|pattern| pattern.name.starts_with("write"));
    let comparison = Comparison::sparse(setup, options);
    for product in setup.products()? {
        let mut columns = Vec::new();
        if is_chosen("bare", &options.only) {
            let mut outcomes = Vec::new();
            for pattern in &patterns {
                outcomes.extend(comparison.bare(slice::from_ref(pattern))?);
            }
            let label = "bare".into();
            columns.push(Column { label, outcomes });
        }
        for state in [ALONE, HELD_MOVE, ASYNC_STANDBY, SYNC_STANDBY] {
            let label = format!("{} {}", product.label, state.name);
            if is_chosen(&label, &options.only) {
                let outcomes = comparison.anew(&product, state, &patterns)?;
                columns.push(Column { label, outcomes });
            }
        }
        let alone = columns
            .iter()
            .find(|column| column.label.ends_with(ALONE.name));
        let baseline = alone.map(|column| (ALONE.name, column));
        compare(&patterns, &columns, baseline.as_slice(), report)?;
    }
    Ok(())
}

impl<'a> Comparison<'a> {
    /// For a disk of 2 TiB that holds 64 MiB.
    fn sparse(setup: &'a Setup, options: &'a Options) -> Self {
        let size_mib = setup.scaled_mib(f64::from(2 << 20));
        let content = Content::new(size_mib, 64, Layout::Scattered, 0);
        Self {
            setup,
            options,
            content,
        }
    }

    /// Gives each pattern a new disk.
    fn anew(
        &self,
        product: &Product,
        state: Surroundings,
        patterns: &[Pattern],
    ) -> Result<Vec<Outcome>> {
        let mut outcomes = Vec::new();
        for pattern in patterns {
            outcomes.extend(self.tidewater(product, state, slice::from_ref(pattern))?);
        }
        Ok(outcomes)
    }

    /// The drives of `HOSTS`, or none on a shared disk.
    fn empty_drives(&self) -> Result<&[Drive]> {
        if self.options.shared_disk {
            return Ok(&[]);
        }
        // A guest can outrun its async standby, whose catch-up then needs room for the whole disk again.
        let drives = self
            .setup
            .drives(HOSTS.len(), self.options.size_gib * 2.25)?;
        drives.emptied(HOSTS.len())
    }

    fn write_image(&self, sandbox: &Sandbox, drives: &[Drive]) -> Result<PathBuf> {
        let on_drive = drives.first().map(|drive| drive.directory().join(DISK));
        let image = on_drive.unwrap_or_else(|| sandbox.path(DISK));
        self.content.write(&image)?;
        Ok(image)
    }

    fn bare(&self, patterns: &[Pattern]) -> Result<Vec<Outcome>> {
        let drives = self.empty_drives()?;
        let sandbox = Sandbox::new(&self.setup.dir)?;
        let at = Attachment::to_file(self.write_image(&sandbox, drives)?);
        let run = |pattern| self.run(&sandbox, &at, drives, pattern, || Ok(None));
        sandbox.explain(patterns.iter().map(run).collect())
    }

    fn qemu(&self, patterns: &[Pattern]) -> Result<Vec<Outcome>> {
        let drives = self.empty_drives()?;
        let sandbox = Sandbox::new(&self.setup.dir)?;
        let network = Network::bridged()?;
        let image = self.write_image(&sandbox, drives)?;
        let daemon = Daemon::start(&sandbox, &network.add(0)?, 0, &image, self.setup.guests);
        let daemon = sandbox.explain(daemon)?;
        let cpu = || Ok(Some(daemon.process.usage()?.cpu));
        let run = |pattern| self.run(&sandbox, &daemon.attachment(), drives, pattern, cpu);
        sandbox.explain(patterns.iter().map(run).collect())
    }

    fn tidewater(
        &self,
        product: &Product,
        state: Surroundings,
        patterns: &[Pattern],
    ) -> Result<Vec<Outcome>> {
        let drives = self.empty_drives()?;
        let builder =
            product.on_drives(self.options.link_mbit, &HOSTS[..state.host_count()], drives);
        with_cluster(builder, |cluster| {
            if !self.options.shared_processors && !product.label.contains('u') {
                surroundings::separate_processors(cluster, &HOSTS[..state.host_count()])?;
            }
            let mut disk = Imported::new(cluster, DISK, state.first_host(), &self.content)?;
            let _neighbours = state.arrange(cluster, product.guests)?;
            disk.host = cluster.node(HOSTS[0]);
            // Seeding may have warmed the cache.
            fadvise(File::open(&disk.path)?, 0, None, Advice::DontNeed)?;
            let at = disk.following(product.guests)?;
            let _ballast = self.options.cache_mib.map(Ballast::leaving).transpose()?;
            let cpu = || Ok(Some(disk.host.usage()?.cpu));
            let run = |pattern| {
                state.around(cluster, || {
                    self.run(cluster.sandbox(), &at, drives, pattern, cpu)
                })
            };
            let outcomes = patterns.iter().map(run).collect::<Result<_>>()?;
            if state.standby.is_some() {
                (cluster.cli()).wait_for_standby(DISK, StandbyState::Current)?;
                cluster.cli().run(&["disk", "verify", DISK])?;
            }
            Ok(outcomes)
        })
    }

    fn run(
        &self,
        sandbox: &Sandbox,
        at: &Attachment,
        drives: &[Drive],
        pattern: &Pattern,
        cpu: impl Fn() -> Result<Option<Duration>>,
    ) -> Result<Outcome> {
        let activity = || drives.get(..1).map(Activity::of).transpose();
        // In holes, a skewed guest would soon be writing over its own blocks.
        let is_even =
            self.options.uniform || self.content.allocated_bytes() < self.content.size_bytes;
        let job = match is_even {
            true => pattern.job.clone(),
            false => pattern.job.clone().with("random_distribution", SKEW),
        };
        let (drive_before, cpu_before) = (activity()?, cpu()?);
        let (mut drive_after, mut cpu_after) = (None, None);
        let speed = Guest::measure_then(sandbox, at, &job, self.options.seconds, || {
            (drive_after, cpu_after) = (activity()?, cpu()?);
            Ok(())
        })?;
        Ok(Outcome {
            speed,
            drive: (drive_after.zip(drive_before)).map(|(after, before)| after.since(before)),
            cpu: (cpu_after.zip(cpu_before)).map(|(after, before)| after - before),
        })
    }
}

/// Reports each column, and its rates as a share of each of the named `baselines`.
fn compare(
    patterns: &[Pattern],
    columns: &[Column],
    baselines: &[(&str, &Column)],
    report: &mut Report,
) -> Result<()> {
    ensure!(
        !patterns.is_empty() && !columns.is_empty(),
        "--pattern and --only leave nothing to measure"
    );
    for column in columns {
        let mut figures = Figures::default();
        for (row, (pattern, outcome)) in patterns.iter().zip(&column.outcomes).enumerate() {
            let name = pattern.name;
            let rate = outcome.speed.requests_per_second();
            figures.merit(format!("{name}_iops"), rate);
            for (baseline_name, baseline) in baselines {
                let share = rate / baseline.outcomes[row].speed.requests_per_second();
                figures.merit(format!("{name}_over_{baseline_name}"), share);
            }
            report_costs(pattern, outcome, &mut figures);
        }
        report.add(&column.label, figures);
    }
    Ok(())
}

fn report_costs(pattern: &Pattern, outcome: &Outcome, figures: &mut Figures) {
    let Outcome { speed, drive, cpu } = outcome;
    let mut cost = |what: &str, value| figures.cost(format!("{}_{what}", pattern.name), value);
    for (prefix, latencies) in [("", speed.latency_seconds), ("flush_", speed.flush_seconds)] {
        for (rank, seconds) in RANKS.into_iter().zip(latencies) {
            cost(&format!("{prefix}p{rank}_us"), seconds * 1e6);
        }
    }
    if let Some(cpu) = cpu {
        cost("cores", cpu.as_secs_f64() / speed.seconds);
    }
    if let Some(drive) = drive.filter(|_| pattern.job.writes()) {
        cost("syncs_per_write", drive.syncs as f64 / speed.requests);
        cost(
            "device_bytes_per_byte",
            drive.written_bytes as f64 / speed.bytes,
        );
    }
}
