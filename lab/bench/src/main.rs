//! Benchmarks of Tidewater, with QEMU measured in the same run. See `lab/README.md`.

mod codecs;
mod content;
mod direct;
mod drives;
mod evacuate;
mod failover;
mod faults;
mod footprint;
mod generated;
mod guest;
mod handoff;
mod images;
mod lane_workers;
mod ledger;
mod limits;
mod long_move;
mod memory;
mod qemu;
mod recovery;
mod report;
mod restart;
mod returning;
mod serving;
mod setup;
mod standby;
mod timeline;
mod trip;
mod units;
mod workload;

use std::{fs, path::PathBuf};

use anyhow::{Result, ensure};
use clap::{Parser, Subcommand};

use crate::{lane_workers::LaneWorkers, report::Report, setup::Setup};

/// Benchmarks of Tidewater. They need root, and print a Markdown table.
#[derive(Debug, Parser)]
struct Arguments {
    #[command(subcommand)]
    benchmark: Benchmark,
    #[command(flatten)]
    setup: Setup,
    #[command(flatten)]
    lanes: lane_workers::LaneOptions,
    /// Rounds, in each of which every contender runs once
    #[arg(long, global = true, default_value_t = 1)]
    repeat: usize,
    /// Also write every run's figures to this file
    #[arg(long, global = true, value_name = "FILE")]
    json: Option<PathBuf>,
}

#[derive(Debug, Subcommand)]
enum Benchmark {
    /// Empty hosts under their guests' load, and check every byte
    Evacuate(evacuate::Options),
    /// Guests' I/O with no move, against the bare drive and qemu-storage-daemon
    Serving(serving::Options),
    /// What a held move or a standby costs the guest of a 2 TiB disk
    Mirroring(serving::Options),
    /// PostgreSQL under pgbench, during a move and with a standby
    Database(serving::Options),
    /// The pause that guests see across many handoffs
    Handoff(handoff::Options),
    /// What it takes to return a disk to a host that still has its stale copy
    TripBack(trip::Options),
    /// Return an evacuation after 2% of its data has changed, or hand disks to their standbys, and check every byte
    Return(returning::Options),
    /// What a crash at 90% of a move costs
    Recovery(recovery::Options),
    /// An agent's memory, with changes all over the huge disks that it moves
    Memory(memory::Options),
    /// The memory and threads of hosts whose huge disks are busy, moving and protected
    Footprint(footprint::Options),
    /// A standby's true lag, and its cost
    Standby(standby::Options),
    /// How long it takes to fail over a host whose disks have sync standbys
    Failover(failover::Options),
    /// What guests feel when a machine dies, freezes or slows down at an evacuation's peak
    Faults(faults::Options),
    /// How soon a killed agent serves again, when a move and a standby are far behind
    Restart(restart::Options),
    /// A move of ten minutes: its rate, the agents' memory and the guest's latency over time
    LongMove(long_move::Options),
    /// Draw the samples that `long-move` has printed, as SVG on standard output
    Plot {
        /// A file that holds them, among any other lines
        samples: PathBuf,
    },
    /// Print the workload that `evacuate host:SEED` makes up
    Host { seed: u64 },
    /// LZ4 and the levels of zstd on realistic images, in CPU time
    Codecs(codecs::Options),
}

fn main() -> Result<()> {
    let Arguments {
        benchmark,
        setup,
        lanes,
        repeat,
        json,
    } = Arguments::parse();
    if let Benchmark::Plot { samples } = &benchmark {
        print!("{}", long_move::plot(&fs::read_to_string(samples)?)?);
        return Ok(());
    } else if let Benchmark::Host { seed } = benchmark {
        println!("{:#}", generated::host(seed));
        return Ok(());
    }
    ensure!(
        tidewater_rig::have_root(),
        "the benchmarks make network namespaces: run them as root"
    );
    let _workers = LaneWorkers::start(lanes)?;
    let mut report = Report::default();
    let outcome = (0..repeat).try_for_each(|_| match &benchmark {
        Benchmark::Evacuate(options) => evacuate::round(&setup, options, &mut report),
        Benchmark::Serving(options) => serving::against_qemu(&setup, options, &mut report),
        Benchmark::Mirroring(options) => serving::while_mirrored(&setup, options, &mut report),
        Benchmark::Database(options) => serving::database::round(&setup, options, &mut report),
        Benchmark::Handoff(options) => handoff::round(&setup, options, &mut report),
        Benchmark::TripBack(options) => trip::round(&setup, options, &mut report),
        Benchmark::Return(options) => returning::round(&setup, options, &mut report),
        Benchmark::Recovery(options) => recovery::round(&setup, options, &mut report),
        Benchmark::Memory(options) => memory::round(&setup, options, &mut report),
        Benchmark::Footprint(options) => footprint::round(&setup, options, &mut report),
        Benchmark::Standby(options) => standby::round(&setup, options, &mut report),
        Benchmark::Failover(options) => failover::round(&setup, options, &mut report),
        Benchmark::Faults(options) => faults::round(&setup, options, &mut report),
        Benchmark::Restart(options) => restart::round(&setup, options, &mut report),
        Benchmark::LongMove(options) => long_move::round(&setup, options, &mut report),
        Benchmark::Plot { .. } | Benchmark::Host { .. } => unreachable!("these measure nothing"),
        Benchmark::Codecs(options) => codecs::round(options, &mut report),
    });
    // The runs before a failure took long, and are still worth having.
    print!("{report}");
    if let Some(path) = json {
        fs::write(path, serde_json::to_string_pretty(&report.to_json())?)?;
    }
    outcome
}
