//! The main benchmark: hosts are emptied while their guests keep writing.

mod meter;
mod mirror;
mod mover;
mod product;
mod trial;

use std::path::PathBuf;

use anyhow::Result;
use clap::ValueEnum;
use tidewater_rig::Sandbox;

use self::{
    mirror::{Mirror, Variant},
    product::{Conditions, Evacuation},
    trial::Trial,
};
use crate::{
    limits,
    report::Report,
    setup::{Setup, with_cluster},
    units::highest,
    workload::{DiskPlan, Workload},
};

#[derive(Debug, clap::Args)]
pub(crate) struct Options {
    /// A file such as lab/workloads/crowded.json
    workload: PathBuf,
    /// The contenders
    #[arg(
        long,
        value_enum,
        value_delimiter = ',',
        default_value = "tidewater,usual,forceful,gentle"
    )]
    only: Vec<Contender>,
    /// How long guests run before the order
    #[arg(long, default_value_t = 5.0)]
    warm_up_seconds: f64,
    /// When to give up on a contender [default: 4 times the limit, and at least 60]
    #[arg(long)]
    timeout_seconds: Option<f64>,
    /// Skip the direct copy that finds the machine's limit
    #[arg(long)]
    no_machine_limit: bool,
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
    let workload = Workload::read(&options.workload)?;
    let plan = workload.plan(setup);
    let trial = measure_limits(setup, options, &workload, &plan)?;
    let rival = |variant| {
        let sandbox = Sandbox::new(&setup.dir)?;
        let mirror = Mirror::prepare(&sandbox, &workload, &plan, variant);
        sandbox.explain(mirror.and_then(|mut mirror| trial.run(&mut mirror)))
    };
    for contender in &options.only {
        match contender {
            Contender::Usual => report.add("qemu-usual", rival(Variant::Usual)?),
            Contender::Forceful => report.add("qemu-forceful", rival(Variant::Forceful)?),
            Contender::Gentle => report.add("qemu-gentle", rival(Variant::Gentle)?),
            Contender::Tidewater => {
                for ours in setup.products()? {
                    let figures = with_cluster(product::hosts(&ours, &workload), |cluster| {
                        let conditions = options.conditions;
                        trial.run(&mut Evacuation::prepare(
                            cluster, &workload, &plan, conditions,
                        )?)
                    })?;
                    report.add(&ours.label, figures);
                }
            }
        }
    }
    Ok(())
}

fn measure_limits<'a>(
    setup: &Setup,
    options: &Options,
    workload: &Workload,
    plan: &'a [DiskPlan],
) -> Result<Trial<'a>> {
    let bytes_on = |source| {
        let disks = plan.iter().filter(|disk| disk.source == source);
        disks
            .map(|disk| disk.content.allocated_bytes() as f64)
            .sum()
    };
    let fullest_bytes = highest((0..workload.sources).map(bytes_on));
    let wire_limit_seconds = fullest_bytes / limits::goodput(&setup.dir, workload.link_mbit)?;
    let machine_limit_seconds = if options.no_machine_limit {
        f64::NAN
    } else {
        limits::copy_seconds(
            &setup.dir,
            &plan.iter().map(|d| &d.content).collect::<Vec<_>>(),
        )?
    };
    let ample_seconds = highest([4.0 * wire_limit_seconds, 4.0 * machine_limit_seconds, 60.0]);
    Ok(Trial {
        plan,
        warm_up_seconds: options.warm_up_seconds,
        timeout_seconds: options.timeout_seconds.unwrap_or(ample_seconds),
        wire_limit_seconds,
        machine_limit_seconds,
    })
}
