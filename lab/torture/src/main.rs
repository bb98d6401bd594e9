//! The torture rig's command line.

use std::{env, fs, path::PathBuf, process::ExitCode, time::Duration};

use anyhow::Result;
use clap::{Args, Parser};
use tidewater_rig::built_binary;
use tidewater_torture::{
    check::{Counts, check},
    history::FaultKind,
    mix::Mix,
    outside::Outside,
    run::{Plan, Registry, Report, Saved, run},
};

/// The faults after which an agent starts with empty storage.
const EMPTYING: [FaultKind; 3] = [
    FaultKind::Emptied,
    FaultKind::MachineEmptied,
    FaultKind::HostGone,
];

/// Holds what guests and operators see under faults against Tidewater's promises.
#[derive(Debug, Parser)]
enum Command {
    /// Starts clusters on this machine, and makes their faults. Needs root.
    Run {
        #[command(flatten)]
        load: Load,
        /// Independent clusters, side by side.
        #[arg(long, default_value_t = 1)]
        clusters: usize,
        /// The clusters take these in turn.
        #[arg(long, value_delimiter = ',', default_value = "embedded,etcd")]
        registry: Vec<Registry>,
        #[arg(long)]
        tls: bool,
        /// Give two of the hosts a second drive. No agent's storage is then emptied, because the rig's
        /// operators do not retire drives.
        #[arg(long)]
        second_drives: bool,
        /// Give each disk a tenant who takes, reads, clones and deletes snapshots.
        #[arg(long)]
        snapshots: bool,
        /// Let storms slow the syncs of controllers and etcd members that have machines of their own.
        #[arg(long)]
        slow_registry: bool,
        /// Start the daemons with this older binary, and upgrade them one by one as faults restart them.
        #[arg(long, value_name = "BINARY")]
        upgrade_from: Option<PathBuf>,
        /// Where to keep the nodes' devices, and the logs. Many clusters need a fast one.
        #[arg(long, value_name = "DIR", default_value_os_t = env::temp_dir())]
        under: PathBuf,
        /// Which faults to make, and how often.
        #[arg(long, default_value = "usual")]
        mix: Mix,
        /// Make only these of the mix's kinds of fault. The summary counts each as `faults:KIND`.
        #[arg(long, value_delimiter = ',', value_name = "KIND", ignore_case = true)]
        faults: Vec<FaultKind>,
        /// Make none of these kinds of fault.
        #[arg(
            long,
            value_delimiter = ',',
            value_name = "KIND",
            ignore_case = true,
            hide_possible_values = true
        )]
        except: Vec<FaultKind>,
        /// Points for agents to crash or stall at, in a binary with debug assertions.
        #[arg(long, value_delimiter = ',', value_name = "NAME")]
        crash_at: Vec<String>,
        /// Wait for evacuations, returns and replacements to end after every round, and not only after the last.
        #[arg(long)]
        endings: bool,
        /// End as soon as these counts are reached, and fail if `--duration` ends first.
        /// Such as `handoffs=5000,faults=1000,power-cuts=200,standby-images=2000,promotions=200`.
        #[arg(long, value_name = "COUNT=N[,...]")]
        until: Option<Counts>,
    },
    /// Loads a running cluster, whose faults are made from outside and end within `--duration`.
    // The flattened arguments already have a group of this name.
    #[group(skip)]
    Outside {
        #[command(flatten)]
        load: Load,
        #[command(flatten)]
        outside: Outside,
    },
    /// Checks a saved history again.
    Check { history: PathBuf },
}

#[derive(Debug, Args)]
struct Load {
    /// The `tidewater` to test. By default this checkout's, built first.
    #[arg(long)]
    binary: Option<PathBuf>,
    #[arg(long, default_value_t = fastrand::u32(..).into(), hide_default_value = true)]
    seed: u64,
    #[arg(long, value_name = "SECONDS", default_value_t = 120)]
    duration: u64,
    /// In each cluster, at any one time.
    #[arg(long, default_value_t = 4)]
    disks: usize,
}

impl Load {
    fn binary(&self) -> Result<PathBuf> {
        eprintln!("seed {}", self.seed);
        self.binary
            .as_ref()
            .map_or_else(built_binary, |path| Ok(path.canonicalize()?))
    }
}

fn main() -> Result<ExitCode> {
    let report = match Command::parse() {
        Command::Run {
            load,
            clusters,
            registry,
            tls,
            second_drives,
            snapshots,
            slow_registry,
            upgrade_from,
            under,
            mix,
            faults,
            except,
            crash_at,
            endings,
            until,
        } => run(&Plan {
            binary: load.binary()?,
            upgrade_from: upgrade_from.map(fs::canonicalize).transpose()?,
            endings_every_round: endings,
            seed: load.seed,
            clusters,
            registries: registry,
            tls,
            second_drives,
            snapshots,
            slow_registry,
            under,
            disks: load.disks,
            mix,
            faults: mix
                .kinds()
                .into_iter()
                .filter(|kind| {
                    (faults.is_empty() || faults.contains(kind)) && !except.contains(kind)
                })
                .filter(|kind| !(second_drives && EMPTYING.contains(kind)))
                .collect(),
            crash_points: crash_at,
            duration: Duration::from_secs(load.duration),
            targets: until,
        })?,
        Command::Outside { load, outside } => outside.run(
            load.binary()?,
            load.seed,
            load.disks,
            Duration::from_secs(load.duration),
        )?,
        Command::Check { history: path } => {
            let Saved { history, .. } = serde_json::from_slice(&fs::read(&path)?)?;
            let violations = check(&history)
                .into_iter()
                .map(|found| (found, path.clone()))
                .collect();
            Report {
                counts: Counts::of(&history),
                violations,
                ..Report::default()
            }
        }
    };
    println!("{report}");
    Ok(if report.passed() {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}
