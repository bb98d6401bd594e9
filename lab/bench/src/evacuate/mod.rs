//! The main benchmark: hosts are emptied while their guests keep writing.

mod bare;
mod breakdown;
mod felt;
mod meter;
mod mirror;
mod mover;
mod plain_copy;
mod preparation;
mod product;
mod standbys;
mod trial;

use std::path::PathBuf;

use anyhow::Result;
use clap::ValueEnum;
use tidewater_rig::Sandbox;

use self::{
    bare::Bare,
    mirror::{Mirror, Variant},
    product::{Conditions, Evacuation},
    trial::Trial,
};
use crate::{
    drives::{Drive, Drives},
    limits,
    report::{Figures, Report},
    setup::{Setup, with_cluster},
    units::highest,
    workload::{DiskPlan, Workload},
};

#[derive(Debug, clap::Args)]
pub(crate) struct Options {
    /// Files such as lab/workloads/crowded.json, or host:SEED for a host that is made up
    #[arg(required = true)]
    workloads: Vec<PathBuf>,
    /// The contenders
    #[arg(
        long,
        value_enum,
        value_delimiter = ',',
        default_value = "tidewater,usual,forceful,gentle"
    )]
    only: Vec<Contender>,
    /// How long guests run before the order, of which the first fifth is not measured [default:
    /// the workload's, or 5]
    #[arg(long)]
    warm_up_seconds: Option<f64>,
    /// Prepare Tidewater's evacuation, and start it this long after it has copied everything
    /// [default: as the workload says]
    #[arg(long)]
    prepared_seconds: Option<f64>,
    /// Give each host a drive of this size in memory, even if the workload asks for none
    #[arg(long)]
    device_gib: Option<f64>,
    /// Cap the links at this rate, whatever the workload says
    #[arg(long)]
    link_mbit: Option<u64>,
    /// Leave the hosts all the machine's memory, as any --scale below 1 does
    #[arg(long)]
    no_ballast: bool,
    /// When to give up on a contender [default: 10 times the wire limit, and at least 60]
    #[arg(long)]
    timeout_seconds: Option<f64>,
    /// Skip the direct copy, or on drives the run of plain fio, that finds the machine's limit
    #[arg(long)]
    no_machine_limit: bool,
    /// Guests that follow their disks keep running on the source until every disk has left
    #[arg(long)]
    keep_guests: bool,
    #[command(flatten)]
    conditions: Conditions,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Contender {
    Tidewater,
    /// QEMU in background mode, all disks at once
    Usual,
    /// QEMU, write-blocking from the start
    Forceful,
    /// QEMU at 4 KiB, write-blocking after one pass, a few disks at a time
    Gentle,
}

pub(crate) fn round(setup: &Setup, options: &Options, report: &mut Report) -> Result<()> {
    let workloads = options.workloads.iter().map(|path| Workload::read(path));
    let mut workloads: Vec<_> = workloads.collect::<Result<_>>()?;
    for workload in &mut workloads {
        workload.link_mbit = options.link_mbit.unwrap_or(workload.link_mbit);
    }
    let device_gib = |workload: &Workload| options.device_gib.or(workload.device_gib);
    // All workloads share one set of drives, which has room for the largest.
    let largest_gib = highest(workloads.iter().filter_map(device_gib));
    let with_drives = workloads
        .iter()
        .filter(|workload| device_gib(workload).is_some());
    let most_drives = with_drives.map(Workload::drives).max().unwrap_or(0);
    for workload in &workloads {
        let drives = device_gib(workload).map(|_| setup.drives(most_drives, largest_gib));
        let prefix = match workloads.len() {
            1 => String::new(),
            _ => format!("{} ", workload.name),
        };
        compare(
            setup,
            options,
            workload,
            drives.transpose()?,
            |label, figures| {
                report.add(&format!("{prefix}{label}"), figures);
            },
        )?;
    }
    Ok(())
}

/// Runs every contender once on one workload.
fn compare(
    setup: &Setup,
    options: &Options,
    workload: &Workload,
    drives: Option<&Drives>,
    mut add: impl FnMut(&str, Figures),
) -> Result<()> {
    let plan = workload.plan(setup)?;
    let empty_drives = || drives.map_or(Ok(&[][..]), |drives| drives.emptied(workload.drives()));
    let trial = measure_limits(setup, options, workload, &plan, empty_drives()?)?;
    let rival = |variant| {
        let sandbox = Sandbox::new(&setup.dir)?;
        let mirror = Mirror::prepare(
            &sandbox,
            workload,
            &plan,
            empty_drives()?,
            setup.guests,
            variant,
        );
        sandbox.explain(mirror.and_then(|mut mirror| trial.run(&mut mirror)))
    };
    for contender in &options.only {
        match contender {
            Contender::Usual => add("qemu-usual", rival(Variant::Usual)?),
            Contender::Forceful => add("qemu-forceful", rival(Variant::Forceful)?),
            Contender::Gentle => add("qemu-gentle", rival(Variant::Gentle)?),
            Contender::Tidewater => {
                let mut runs = Vec::new();
                for ours in setup.products()? {
                    let drives = empty_drives()?;
                    let hosts = product::hosts(&ours, workload, drives)?;
                    let figures = with_cluster(hosts, |cluster| {
                        let conditions = options.conditions;
                        trial.run(&mut Evacuation::prepare(
                            cluster,
                            workload,
                            &plan,
                            drives,
                            conditions,
                            ours.guests,
                        )?)
                    })?;
                    runs.push((ours.label, figures));
                }
                compare_with_lz4(&mut runs);
                for (label, figures) in runs {
                    add(&label, figures);
                }
            }
        }
    }
    Ok(())
}

/// Gives each run with `--compression auto` its time over that of the same product with `lz4`.
fn compare_with_lz4(runs: &mut [(String, Figures)]) {
    let lz4_seconds: Vec<_> = (runs.iter())
        .filter_map(|(label, run)| {
            Some((label.strip_suffix(" lz4")?.to_owned(), run.value("time_s")?))
        })
        .collect();
    for (product, lz4_seconds) in lz4_seconds {
        let auto = runs
            .iter_mut()
            .find(|(label, _)| *label == format!("{product} auto"));
        if let Some((_, run)) = auto
            && let Some(seconds) = run.value("time_s")
        {
            run.cost("time_over_lz4", seconds / lz4_seconds);
        }
    }
}

fn measure_limits<'a>(
    setup: &Setup,
    options: &Options,
    workload: &Workload,
    plan: &'a [DiskPlan],
    drives: &'a [Drive],
) -> Result<Trial<'a>> {
    let bytes_on = |source| {
        let disks = plan.iter().filter(|disk| disk.host == source);
        disks.map(|disk| disk.bytes_to_send() as f64).sum()
    };
    let fullest_bytes = highest((0..workload.sources).map(bytes_on));
    let wire_limit_seconds = fullest_bytes / limits::goodput(&setup.dir, workload.link_mbit)?;
    let mut bare_guest_rates = vec![f64::NAN; plan.len()];
    let mut plain_copy = None;
    let machine_limit_seconds = if options.no_machine_limit {
        f64::NAN
    } else if !drives.is_empty() {
        let bare = Bare::measure(&setup.dir, workload, plan, drives)?;
        bare_guest_rates = bare.guest_rates;
        plain_copy = Some((bare.plain_copy, bare.guest_share_beside_plain_copy));
        bare.copy_seconds
    } else {
        let moving = plan.iter().filter(|disk| !disk.stays);
        limits::copy_seconds(&setup.dir, &moving.map(|d| &d.content).collect::<Vec<_>>())?
    };
    let ample_seconds = highest([10.0 * wire_limit_seconds, 4.0 * machine_limit_seconds, 60.0]);
    let [warm_up_seconds, baseline_seconds] = match options.warm_up_seconds {
        Some(seconds) => [seconds * 0.2, seconds * 0.8],
        None => workload.lead_seconds(setup),
    };
    let source_count = workload.sources * workload.drives_per_host();
    let (source_drives, destination_drives) = drives.split_at(source_count.min(drives.len()));
    Ok(Trial {
        plan,
        source_drives,
        destination_drives,
        cache_mib: workload
            .cache_mib
            .filter(|_| setup.scale >= 1.0 && !options.no_ballast),
        warm_up_seconds,
        baseline_seconds,
        prepared_seconds: options.prepared_seconds.or(workload.prepared_s),
        timeout_seconds: options.timeout_seconds.unwrap_or(ample_seconds),
        wire_limit_seconds,
        tcp_bytes_per_second: limits::tcp_bytes_per_second(workload.link_mbit),
        machine_limit_seconds,
        plain_copy,
        bare_guest_rates,
        keep_guests: options.keep_guests || workload.guests_stay,
        guests_stay: workload.guests_stay,
    })
}
