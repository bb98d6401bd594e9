//! Patches a described fleet of real agents with one order, through the public commands alone.

use std::fs::{self, File};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{env, thread};

use anyhow::{Context, Result, ensure};
use futures_util::future::{join_all, try_join_all};
use rustix::fs::{CWD, Mode, OFlags, mkfifoat, open};
use serde_json::{Value, json};
use tidewater_transport::Security;

use super::Order;
use super::audit::{Audit, Sample, handoffs_per_vm};
use super::description::{Description, Host, MIB};
use super::phases;
use super::site::{Site, disks_of};
use crate::figures::Figures;
use crate::guest::{Crowd, Experience, Guest};

/// A rollout may take this many times as long as the best schedule known.
const SECONDS_OVER_BEST_MAX: f64 = 1.25;
/// It may send this many times the bytes of that schedule.
const BYTES_OVER_BEST_MAX: f64 = 1.1;
/// An estimate may be off by this share of the rollout's time.
const ESTIMATE_ERROR_MAX: f64 = 0.2;
/// The pause between two looks at the disks.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Debug, clap::Args)]
pub(crate) struct Options {
    file: PathBuf,
    #[command(flatten)]
    order: Order,
    /// Where the hosts keep their data.
    #[arg(long, value_name = "DIR", default_value_os_t = env::temp_dir())]
    under: PathBuf,
    /// Gives the rollout up after this long.
    #[arg(long, default_value_t = 900)]
    timeout_seconds: u64,
    /// Also writes the dry run, the finished rollout and its moves to this file.
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
}

/// One disk, and its guest.
struct Tenant {
    uri: String,
    home: usize,
    guest: Guest,
    write_bytes_per_second: u64,
}

/// What was seen of the rollout.
struct Record {
    during: Range<Instant>,
    dry_run: Value,
    rollout: Value,
    samples: Vec<Sample>,
    /// Each end that `rollout list` foretold.
    foretold: Vec<Instant>,
    reboots: Vec<Range<Instant>>,
    wire_bytes: u64,
}

pub(super) fn run(options: &Options, seed: u64, figures: &Figures) -> Result<()> {
    let mut fleet = Description::read(&options.file)?;
    options.order.apply(&mut fleet);
    let site = Site::start(&fleet, &options.under)?;
    let outcome = site
        .cluster
        .sandbox()
        .explain(perform(&site, options, seed, figures));
    if figures.breaches() > 0 {
        site.cluster.sandbox().keep_logs();
    }
    outcome
}

/// Runs `work` where the guests are.
fn as_guests<T: Send>(site: &Site, work: impl AsyncFnOnce() -> Result<T> + Send) -> Result<T> {
    let runtime = || {
        tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()
    };
    site.cluster.client().within(|| runtime()?.block_on(work()))
}

/// Does `work` for one disk of each host at a time.
fn for_each(
    site: &Site,
    tenants: &[Tenant],
    work: impl AsyncFn(&Tenant) -> Result<()> + Sync,
) -> Result<()> {
    as_guests(site, async || {
        let hosts = tenants
            .chunk_by(|a, b| a.home == b.home)
            .map(async |tenants| {
                for tenant in tenants {
                    work(tenant).await.with_context(|| tenant.uri.clone())?;
                }
                anyhow::Ok(())
            });
        try_join_all(hosts).await.map(drop)
    })
}

fn perform(site: &Site, options: &Options, seed: u64, figures: &Figures) -> Result<()> {
    site.furnish()?;
    let (mut random, mut tenants) = (fastrand::Rng::with_seed(seed), Vec::new());
    for (vm, home) in site.fleet.vms.iter().zip(site.fleet.links().homes) {
        tenants.extend(
            disks_of(vm)
                .enumerate()
                .map(|(index, (disk, bytes))| Tenant {
                    uri: site.guest_uri(&disk),
                    home,
                    guest: Guest::full(random.u64(..), bytes, Security::insecure()),
                    write_bytes_per_second: 1024 * vm.write_kib_s * u64::from(index == 0),
                }),
        );
    }
    tenants.sort_by_key(|it| it.home);
    for_each(site, &tenants, async |it| it.guest.install(&it.uri).await)?;
    site.protect()?;

    let crowd = Crowd::default();
    let (record, experiences) = thread::scope(|scope| {
        let writers = tenants
            .iter_mut()
            .filter(|it| it.write_bytes_per_second > 0);
        let work = writers.map(|it| {
            it.guest
                .commit(&it.uri, it.write_bytes_per_second as f64, &crowd)
        });
        let guests = scope.spawn(|| as_guests(site, async || Ok(join_all(work).await)));
        let record = roll(site, options);
        crowd.is_stopping.store(true, Relaxed);
        (record, guests.join().expect("guests do not panic"))
    });
    let (record, experiences) = (record?, experiences?);
    for_each(site, &tenants, async |it| it.guest.verify(&it.uri).await)?;
    site.verify_standbys()?;
    site.cluster.ensure_no_crash()?;
    judge(site, options, &record, &experiences, figures)
}

/// Gives the order, and watches until it has been carried out.
fn roll(site: &Site, options: &Options) -> Result<Record> {
    let (fleet, order) = (site.fleet, options.order);
    let mut line = format!(
        "rollout start --no-reboot --max-out {} --canary {}",
        fleet.max_hosts_out, order.canary
    );
    line.extend(order.max_down.map(|count| format!(" --max-down {count}")));
    line.extend((!order.move_standbys).then_some(" --keep-standbys"));
    line.extend(order.go_home.then_some(" --return"));
    line.extend(
        fleet
            .hosts
            .iter()
            .map(|host| format!(" --host {}", host.name)),
    );
    let cli = site
        .cluster
        .cli()
        .with_timeout(Duration::from_secs(options.timeout_seconds));
    let start = |more: &[&str]| {
        cli.json::<Value>(&Vec::from_iter(line.split(' ').chain(more.iter().copied())))
    };
    let dry_run = start(&["--dry-run"])?;

    // The command for a host reads from a pipe, whose other end stays open for as long as the reboot lasts.
    let pipes = site.cluster.sandbox().path("pipes");
    fs::create_dir(&pipes)?;
    fleet
        .hosts
        .iter()
        .try_for_each(|host| mkfifoat(CWD, pipes.join(&host.name), Mode::RWXU))?;
    let command = format!("cat '{}'/\"$TIDEWATER_HOST\"", pipes.display());
    let (mut samples, mut foretold) = (vec![sample(site)?], Vec::new());
    let (sent_before, is_over) = (site.sent_bytes()?, AtomicBool::new(false));
    let (during, rollout, reboots) = thread::scope(|scope| {
        let hosts = fleet
            .hosts
            .iter()
            .map(|host| scope.spawn(|| await_turn(site, host, &pipes, &is_over)));
        let hosts = Vec::from_iter(hosts);
        let watcher = scope.spawn(|| watch(site, &mut samples, &mut foretold, &is_over));
        let began = Instant::now();
        let rollout = start(&["--exec", &command, "--wait"]);
        let during = began..Instant::now();
        is_over.store(true, Relaxed);
        let rollout = rollout.with_context(|| {
            format!(
                "{:?}",
                cli.json::<Value>(&["rollout", "list"])
                    .map(|it| it.to_string())
            )
        })?;
        watcher.join().expect("the watcher does not panic")?;
        let reboots = hosts
            .into_iter()
            .map(|it| it.join().expect("a reboot does not panic"));
        anyhow::Ok((during, rollout, reboots.collect::<Result<Vec<_>>>()?))
    })?;
    samples.push(sample(site)?);
    let (reboots, sent): (_, Vec<u64>) = reboots.into_iter().unzip();
    let wire_bytes = site.sent_bytes()? + sent.iter().sum::<u64>() - sent_before;
    Ok(Record {
        during,
        dry_run,
        rollout,
        samples,
        foretold,
        reboots,
        wire_bytes,
    })
}

/// Reboots `host` when the rollout runs its command. Returns when that was, and what its link had sent.
fn await_turn(
    site: &Site,
    host: &Host,
    pipes: &Path,
    is_over: &AtomicBool,
) -> Result<(Range<Instant>, u64)> {
    let pipe = pipes.join(&host.name);
    let _held = loop {
        ensure!(!is_over.load(Relaxed), "{} was never rebooted", host.name);
        match open(
            &pipe,
            OFlags::WRONLY | OFlags::NONBLOCK | OFlags::CLOEXEC,
            Mode::empty(),
        ) {
            Ok(end) => break File::from(end),
            Err(_no_reader) => thread::sleep(Duration::from_millis(5)),
        }
    };
    // A second command for this host then fails, and halts the rollout.
    fs::remove_file(pipe)?;
    let began = Instant::now();
    let sent_bytes = site.reboot(host)?;
    Ok((began..Instant::now(), sent_bytes))
}

fn sample(site: &Site) -> Result<Sample> {
    let began = Instant::now();
    let disks = site.cluster.cli().disks()?;
    Sample::new(site.fleet, began..Instant::now(), &disks)
}

fn watch(
    site: &Site,
    samples: &mut Vec<Sample>,
    foretold: &mut Vec<Instant>,
    is_over: &AtomicBool,
) -> Result<()> {
    while !is_over.load(Relaxed) {
        thread::sleep(SAMPLE_INTERVAL);
        samples.push(sample(site)?);
        if samples.len().is_multiple_of(5) {
            let seconds_left =
                site.cluster.cli().json::<Value>(&["rollout", "list"])?[0]["seconds_left"].as_f64();
            foretold.extend(
                seconds_left.map(|seconds| Instant::now() + Duration::from_secs_f64(seconds)),
            );
        }
    }
    Ok(())
}

fn judge(
    site: &Site,
    options: &Options,
    record: &Record,
    guests: &[Experience],
    figures: &Figures,
) -> Result<()> {
    let (fleet, moves) = (site.fleet, site.cluster.cli().moves()?);
    if let Some(path) = &options.json {
        fs::write(
            path,
            json!({"dry_run": record.dry_run, "rollout": record.rollout, "moves": moves})
                .to_string(),
        )?;
    }
    let turns = phases::turns(
        fleet,
        &record.rollout,
        &site.cluster.cli().json::<Vec<Value>>(&["move", "list"])?,
    )?;
    // The rollout began after its command, so each of these is a little early.
    let closed_at = turns
        .iter()
        .map(|it| record.during.start + Duration::from_secs_f64(it.out.max(0.0)));
    let (ended, audit) = (
        record.during.end,
        Audit::new(fleet, &record.samples, &record.reboots, closed_at),
    );
    let seconds = (ended - record.during.start).as_secs_f64();
    let mib = record.rollout["bytes_sent"]
        .as_f64()
        .context("no bytes_sent")?
        / MIB as f64;
    figures.begin(&format!("The rollout of {}", fleet.name));
    figures.note("time, s", seconds);
    figures.note("time over the bound", seconds / fleet.lower_bound.seconds);
    figures.note("sent, MiB", mib);
    figures.note(
        "sent by the hosts' interfaces, with headers, MiB",
        record.wire_bytes as f64 / MIB as f64,
    );
    if let Some(best) = fleet.simulated.best_found {
        figures.at_most(
            "time over the best schedule known",
            seconds / best.seconds,
            SECONDS_OVER_BEST_MAX,
        );
        figures.at_most(
            "bytes over the best schedule known",
            mib / best.mib_sent as f64,
            BYTES_OVER_BEST_MAX,
        );
    }
    let estimate = record.dry_run["seconds_left"].as_f64().unwrap_or(f64::NAN);
    figures.note("the dry run's estimate, s", estimate);
    figures.at_most(
        "its error, over the time",
        (estimate / seconds - 1.0).abs(),
        ESTIMATE_ERROR_MAX,
    );
    let error = record
        .foretold
        .iter()
        .map(|end| (*end - ended).max(ended - *end))
        .max()
        .unwrap_or_default();
    figures.at_most(
        "the worst error of seconds_left, over the time",
        error.as_secs_f64() / seconds,
        ESTIMATE_ERROR_MAX,
    );
    figures.note("handoffs a VM", handoffs_per_vm(fleet, &moves));
    for (sample, when) in record
        .samples
        .first()
        .into_iter()
        .chain(record.samples.last())
        .zip(["before", "after"])
    {
        let fills = sample.fills(fleet).into_iter();
        figures.note(
            &format!("the emptiest host {when}, %"),
            fills.clone().fold(f64::MAX, f64::min).round(),
        );
        figures.note(
            &format!("the fullest host {when}, %"),
            fills.fold(0.0, f64::max).round(),
        );
    }
    figures.note(
        "the worst lag of a standby whose host was up, s",
        audit.worst_lag_seconds(),
    );
    let stall = guests
        .iter()
        .map(|it| it.longest_write)
        .max()
        .unwrap_or_default();
    figures.note("a guest's longest wait, ms", stall.as_secs_f64() * 1000.0);
    if !options.order.go_home {
        figures.at_most(
            "hosts that sent and took VMs before their turns",
            audit.last_resorts() as f64,
            0.0,
        );
    }
    audit
        .breaches(&moves, options.order.go_home)
        .iter()
        .for_each(|it| figures.breach(it));
    let errors: usize = guests.iter().map(|it| it.disturbances).sum();
    if errors > 0 {
        figures.breach(&format!("guests met {errors} errors"));
    }
    phases::print(fleet, &turns, seconds);
    Ok(())
}
