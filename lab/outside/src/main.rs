//! Runs drills, and prints how each claim fared. It exits 1 if any was broken.

use std::{
    fs::File,
    io::{BufReader, BufWriter},
    path::{Path, PathBuf},
    process::ExitCode,
    thread,
    time::Duration,
};

use anyhow::{Result, ensure};
use clap::{Parser, ValueEnum};
use parking_lot::Mutex;
use tidewater_outside::{Drill, Plan, Verdict, check};
use tidewater_rig::{built_binary, have_root};

/// Holds what real clients see under faults against each claim of Tidewater's documents.
#[derive(Debug, Parser)]
struct Options {
    /// The drills to run, each on a cluster of its own. The default is all of them.
    drills: Vec<Drill>,
    /// How long each drill begins new rounds for.
    #[arg(long, default_value_t = 120)]
    seconds: u64,
    /// How often each drill is run.
    #[arg(long, default_value_t = 1)]
    repeat: usize,
    /// How many clusters run at once.
    #[arg(long, default_value_t = 3)]
    jobs: usize,
    /// Where to keep the record of a run that breaks a claim.
    #[arg(long, default_value = ".")]
    out: PathBuf,
    /// Runs nothing, and checks a record that was kept.
    #[arg(long, value_name = "FILE")]
    recheck: Option<PathBuf>,
}

/// The time that the interface gives a cluster to recover.
const RECOVERY_LIMIT: Duration = Duration::from_secs(30);

fn main() -> Result<ExitCode> {
    let options = Options::parse();
    let verdict = match &options.recheck {
        Some(path) => check(&serde_json::from_reader(BufReader::new(File::open(path)?))?),
        None => run_all(&options)?,
    };
    print!("{verdict}");
    Ok(u8::from(!verdict.broken().is_empty()).into())
}

fn run_all(options: &Options) -> Result<Verdict> {
    ensure!(have_root(), "power cuts and partitions need root");
    let plan = Plan {
        binary: built_binary()?,
        duration: Duration::from_secs(options.seconds),
        recovery_limit: RECOVERY_LIMIT,
    };
    let drills = match options.drills.as_slice() {
        [] => Drill::value_variants(),
        chosen => chosen,
    };
    let queue = Mutex::new(drills.repeat(options.repeat).into_iter());
    let total = Mutex::new(Verdict::default());
    let next = || queue.lock().next();
    let work = || -> Result<()> {
        while let Some(drill) = next() {
            let verdict = run(drill, &plan, &options.out)?;
            total.lock().add(verdict);
        }
        Ok(())
    };
    thread::scope(|scope| {
        let workers = Vec::from_iter((0..options.jobs).map(|_| scope.spawn(work)));
        (workers.into_iter()).try_for_each(|it| it.join().expect("a drill does not panic"))
    })?;
    Ok(total.into_inner())
}

/// Runs one drill. If it breaks a claim, its record and its nodes' logs are kept.
fn run(drill: Drill, plan: &Plan, out: &Path) -> Result<Verdict> {
    let (record, cluster) = drill.run(plan)?;
    let verdict = check(&record);
    if verdict.broken().is_empty() {
        eprintln!("{drill:?}: every claim held");
    } else {
        let path = out.join(format!("{drill:?}-{:08x}.json", fastrand::u32(..)).to_lowercase());
        serde_json::to_writer(BufWriter::new(File::create(&path)?), &record)?;
        eprintln!(
            "{drill:?} broke {:?}; see {}",
            verdict.broken(),
            path.display()
        );
        cluster.sandbox().keep_logs();
    }
    Ok(verdict)
}
