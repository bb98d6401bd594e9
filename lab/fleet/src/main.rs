//! Runs a whole fleet, and holds it against its targets. `docs/scale.md` has the figures.
//!
//! A broken promise fails the run. A figure that misses its target is marked, and
//! fails the run only under `--strict`, since it depends on the machine.

mod alert_log;
mod churn;
mod cost;
mod evacuation;
mod faults;
mod figures;
mod guest;
mod lag_audit;
mod light;
mod local;
mod outside;
mod patching;
mod population;
mod residents;
mod rollout;
mod timeline;
mod watcher;

use anyhow::{Result, ensure};
use clap::{Parser, Subcommand};

use crate::figures::Figures;
use crate::population::Load;

#[derive(Debug, Parser)]
#[command(about)]
struct Arguments {
    #[command(subcommand)]
    place: Place,
    #[command(flatten)]
    load: Load,
    /// Fail if any figure misses its target.
    #[arg(long, global = true)]
    strict: bool,
}

#[derive(Debug, Subcommand)]
enum Place {
    /// Starts the fleet on this machine.
    Run(local::Options),
    /// Evacuates hosts of a running cluster that holds nothing else.
    Outside(outside::Options),
    /// Adds hosts that store nothing to a running cluster, until it is interrupted.
    Light(light::Options),
    /// Gives such hosts their disks, and evacuates some of them.
    AmongLight(light::apart::Options),
    /// Patches a fleet that a file describes, in the model or with real agents.
    #[command(subcommand)]
    Rollout(rollout::Command),
}

#[tokio::main]
async fn main() -> Result<()> {
    let Arguments {
        place,
        load,
        strict,
    } = Arguments::parse();
    println!("seed {}", load.seed);
    let figures = Figures::default();
    match place {
        Place::Run(options) => local::run(&options, load, &figures).await?,
        Place::Outside(options) => outside::run(&options, load, &figures).await?,
        Place::Light(options) => drop(light::start(&options, load).await?.join_all().await),
        Place::AmongLight(options) => light::apart::run(&options, load, &figures).await?,
        Place::Rollout(command) => rollout::perform(command, load.seed, &figures)?,
    }
    ensure!(
        figures.breaches() == 0,
        "{} promises were broken",
        figures.breaches()
    );
    let misses = figures.misses();
    println!("\nEvery promise held, and {misses} figures missed their targets.");
    ensure!(
        !strict || misses == 0,
        "{misses} figures missed their targets"
    );
    Ok(())
}
