//! Rollouts of fleets that files describe: making such files, playing them in the scheduler's model, and
//! running them with real agents.

mod audit;
mod best;
mod description;
mod generate;
mod modelled;
mod phases;
mod run;
mod site;

use std::path::PathBuf;

use anyhow::Result;

use self::description::Description;
use crate::figures::Figures;

#[derive(Debug, clap::Subcommand)]
pub(crate) enum Command {
    /// Writes the description of a new fleet, with its bound and the best schedule that a search finds.
    Generate(generate::Options),
    /// Searches for the best schedule of a fleet, with none of the product's code.
    Search {
        file: PathBuf,
        /// How many schedules to try.
        #[arg(long, default_value_t = 100_000)]
        tries: usize,
    },
    /// Plays fleets in the scheduler's model, and prints a line for each.
    Model(modelled::Options),
    /// Patches a fleet of real agents under writing guests, and checks its rules and every byte. It needs root.
    Run(run::Options),
}

/// The options of `rollout start` that both the model and a real run take.
#[derive(Clone, Copy, Debug, clap::Args)]
struct Order {
    /// Replaces the file's `max_hosts_out`.
    #[arg(long)]
    max_out: Option<usize>,
    #[arg(long)]
    max_down: Option<usize>,
    #[arg(long, default_value_t = 1)]
    canary: usize,
    /// Leaves `--keep-standbys` out.
    #[arg(long)]
    move_standbys: bool,
    #[arg(long = "return")]
    go_home: bool,
}

pub(crate) fn perform(command: Command, seed: u64, figures: &Figures) -> Result<()> {
    match command {
        Command::Generate(options) => generate::run(&options, seed),
        Command::Search { file, tries } => {
            println!(
                "{:?}",
                best::search(&Description::read(&file)?, tries, seed)
            );
            Ok(())
        }
        Command::Model(options) => modelled::run(&options, seed, figures),
        Command::Run(options) => run::run(&options, seed, figures),
    }
}

impl Order {
    /// Makes `fleet` say how many hosts this order lets out.
    fn apply(self, fleet: &mut Description) {
        if let Some(max_out) = self.max_out.filter(|it| *it != fleet.max_hosts_out) {
            fleet.max_hosts_out = max_out;
            fleet.lower_bound = fleet.bound();
            fleet.simulated.best_found = None;
        }
    }
}
