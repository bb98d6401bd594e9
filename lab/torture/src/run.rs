//! Conducts a whole run. Several clusters run side by side, and each repeats rounds of a calm, some
//! faults and a proof of recovery.

use std::{
    collections::BTreeSet,
    fmt,
    fs::File,
    io::{BufWriter, Write},
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant, UNIX_EPOCH},
};

use anyhow::Result;
use fastrand::Rng;
use parking_lot::Mutex;
use tidewater_rig::{Cluster, FileSystem, Node, Role, Store, wait_for, wait_until};

use crate::{
    check::{Counts, Violation, check},
    endings,
    harness::{Aftermath, Harness, Phase, sleep_ms},
    history::{FaultKind, History, RECOVERY, Recovery},
    mix::Mix,
    nemesis::{Nemesis, failover},
    operator::operate,
    rollouts, vms,
};

/// The rates above which hosts open a stream's extra connections. Guests here never reach the default,
/// which the fourth host keeps. The first rate puts all data on those connections, the second leaves
/// small writes on the stream's own, and at the third they keep opening and closing.
const LANES_ABOVE: [(&str, &str); 3] = [("ash", "1KB"), ("cedar", "200KB"), ("dogwood", "3MB")];

/// In a run that upgrades, one more daemon gets the new binary after this many rounds.
const ROUNDS_PER_UPGRADE: usize = 3;

/// Where a cluster keeps its registry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Registry {
    /// One controller with its embedded store.
    Embedded,
    /// Two controllers and three etcd members.
    Etcd,
}

/// The settings of a run.
#[derive(Clone, Debug)]
pub struct Plan {
    /// The `tidewater` binary to test.
    pub binary: PathBuf,
    /// An older binary that the daemons start with. They then change to `binary` one by one.
    pub upgrade_from: Option<PathBuf>,
    /// Where the nodes' devices and logs are kept.
    pub under: PathBuf,
    /// Fixes every choice, but not the timing: a failure may take several runs to come back.
    pub seed: u64,
    /// The number of independent clusters that run side by side.
    pub clusters: usize,
    /// The kinds of registry, which the clusters take in turn.
    pub registries: Vec<Registry>,
    /// Whether every connection uses mutual TLS.
    pub tls: bool,
    /// Whether ash and cedar have a second drive.
    pub second_drives: bool,
    /// Whether each disk has a tenant who uses snapshots.
    pub snapshots: bool,
    /// Whether storms also slow the syncs of the registry's own machines.
    pub slow_registry: bool,
    /// The number of disks that each cluster has at any one time.
    pub disks: usize,
    /// Decides the layout of the clusters, and how often each kind of round is chosen.
    pub mix: Mix,
    /// The kinds of fault to make, out of those of the mix. Rollbacks and restores bring along the kills,
    /// pauses, partitions and power cuts that they need.
    pub faults: BTreeSet<FaultKind>,
    /// The points of `lab/crash-points.md` at which agents may be made to crash or stall.
    pub crash_points: Vec<String>,
    /// Whether evacuations, returns and replacements must end after every round, and not only after the last.
    pub endings_every_round: bool,
    /// No round starts after this long.
    pub duration: Duration,
    /// The run ends once it has done this much, and fails if it can't.
    pub targets: Option<Counts>,
}

/// The result of a run.
#[derive(Debug, Default)]
pub struct Report {
    /// The seed of the plan.
    pub seed: u64,
    /// How much happened.
    pub counts: Counts,
    /// The broken promises, each with the file that holds its history.
    pub violations: Vec<(Violation, PathBuf)>,
    /// The counts that stayed below their targets.
    pub shortfalls: Vec<String>,
}

impl Report {
    /// Whether no promise was broken and enough happened for that to mean something.
    pub fn passed(&self) -> bool {
        self.violations.is_empty() && self.shortfalls.is_empty()
    }

    /// Checks a history, and saves it at `path` if it breaks a promise.
    pub(crate) fn of(harness: &Harness, path: &Path) -> Result<Self> {
        let violations = check(&harness.history.lock());
        if !violations.is_empty() {
            save_history(harness, path)?;
        }
        let violations = violations
            .into_iter()
            .map(|found| (found, path.into()))
            .collect();
        Ok(Self {
            counts: Counts::of(&harness.history.lock()),
            violations,
            ..Self::default()
        })
    }
}

/// Writes what has been recorded so far to `path`.
pub(crate) fn save_history(harness: &Harness, path: &Path) -> Result<()> {
    let saved = Saved {
        began_unix_seconds: harness.began_at.duration_since(UNIX_EPOCH)?.as_secs_f64(),
        history: &*harness.history.lock(),
    };
    let mut file = BufWriter::new(File::create(path)?);
    serde_json::to_writer(&mut file, &saved)?;
    Ok(file.flush()?)
}

/// A history as it is stored in a file.
#[derive(Debug, serde::Deserialize, serde::Serialize)]
pub struct Saved<H = History> {
    /// When the run began. Add a time from the history to this to find the event in the logs.
    pub began_unix_seconds: f64,
    /// The history itself.
    pub history: H,
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        for (violation, history) in &self.violations {
            writeln!(out, "{violation}\n    in {}", history.display())?;
        }
        self.shortfalls
            .iter()
            .try_for_each(|what| writeln!(out, "too little happened: {what}"))?;
        let verdict = if self.passed() { "PASSED" } else { "FAILED" };
        write!(out, "{}{verdict} with seed {}", self.counts, self.seed)
    }
}

/// Runs the plan to its end. A broken promise is part of the report, and an error means that the
/// rig itself failed.
pub fn run(plan: &Plan) -> Result<Report> {
    let began = Instant::now();
    let progress = Mutex::new(vec![Counts::default(); plan.clusters]);
    let mut random = Rng::with_seed(plan.seed);
    let reports = thread::scope(|scope| {
        let start = |index| {
            let random = random.fork();
            let progress = &progress;
            let is_enough = move |counts| {
                let mut progress = progress.lock();
                progress[index] = counts;
                let total: Counts = progress.iter().sum();
                let is_met = |targets| total.shortfalls(targets).is_empty();
                began.elapsed() > plan.duration || plan.targets.as_ref().is_some_and(is_met)
            };
            scope.spawn(move || torture(plan, index, random, is_enough))
        };
        let clusters: Vec<_> = (0..plan.clusters).map(start).collect();
        let join = |cluster: thread::ScopedJoinHandle<_>| cluster.join().expect("the rig panicked");
        clusters
            .into_iter()
            .map(join)
            .collect::<Result<Vec<Report>>>()
    })?;
    let counts: Counts = reports.iter().map(|report| &report.counts).sum();
    let mut least = match plan.mix {
        Mix::Vms => Counts::least_for_vms(),
        Mix::Rollouts => Counts::least_for_rollouts(),
        _ => Counts::least(),
    };
    if !plan.faults.contains(&FaultKind::PowerCut) {
        least = least.without("power-cuts");
    }
    let shortfalls = counts.shortfalls(plan.targets.as_ref().unwrap_or(&least));
    let violations = reports
        .into_iter()
        .flat_map(|report| report.violations)
        .collect();
    Ok(Report {
        seed: plan.seed,
        counts,
        violations,
        shortfalls,
    })
}

/// Runs one cluster until `is_enough` accepts its counts, or until it fails to recover.
fn torture(
    plan: &Plan,
    index: usize,
    mut random: Rng,
    is_enough: impl Fn(Counts) -> bool,
) -> Result<Report> {
    let cluster = start_cluster(plan, index, &mut random)?;
    cluster.client().enter()?;
    let agents = cluster.with_role(Role::Agent);
    let hosts = agents
        .map(|agent| (agent.name().into(), agent.nbd_address()))
        .collect();
    let issuer = |disk: &str| plan.tls.then(|| cluster.issue("guest", disk)).transpose();
    let cli = cluster.cli().with_binary(&plan.binary);
    let renewer = |disk: &str| cluster.renew_guest(disk).map(Some);
    let mut harness = Harness::new(&cli, hosts, &issuer);
    harness.has_snapshots = plan.snapshots;
    if plan.faults.contains(&FaultKind::ClockJump) {
        harness.renewer = Some(&renewer);
    }
    harness.history.lock().registry_hosts = registry_hosts(&cluster);
    let nemesis = Nemesis::new(
        &cluster,
        &harness,
        plan.mix,
        &plan.faults,
        &plan.crash_points,
    );

    let mut upgrades = upgrade_schedule(plan, &cluster, &mut random);
    let prefix = if plan.mix == Mix::Vms { "vm" } else { "disk" };
    let orchestrator = (plan.mix == Mix::Rollouts).then(|| random.fork());
    let mut perform = || {
        with_operators(
            &harness,
            plan.mix,
            prefix,
            plan.disks,
            random.fork(),
            || {
                loop {
                    if let Some(node) = upgrades.next().flatten() {
                        node.install(&plan.binary);
                    }
                    let start = harness.now();
                    sleep_ms(random.u64(1000..3000));
                    harness.history.lock().calms.push(harness.since(start));
                    harness.history.lock().lanes_seen += open_lanes(&cluster);
                    let mut aftermath = nemesis.round(&mut random)?;
                    let all_hosts = harness.patching.write();
                    if plan.mix == Mix::Rollouts {
                        // A reboot may have outlasted the round.
                        aftermath.ended = harness.now();
                        harness.doors.lock().open_all();
                    }
                    let revive = || {
                        cluster
                            .nodes()
                            .iter()
                            .try_for_each(|node| nemesis.revive(node))
                    };
                    let ended = aftermath.ended;
                    let has_recovered = await_recovery(&harness, plan.disks, aftermath, revive);
                    nemesis.log_recoveries(ended)?;
                    drop(all_hosts);
                    if plan.mix == Mix::Failovers {
                        failover::count_controllers_work(&cluster, &harness)?;
                    }
                    let counts = Counts::of(&harness.history.lock());
                    let is_last = is_enough(counts) || !has_recovered;
                    if has_recovered && (is_last || plan.endings_every_round) {
                        if plan.mix == Mix::Rollouts {
                            rollouts::await_completion(&harness);
                        }
                        let _all_hosts = harness.patching.write();
                        // An agent may still be set to crash at a point that it has not reached.
                        endings::check(&harness, revive);
                    }
                    if is_last {
                        let _all_hosts = harness.patching.write();
                        return revive();
                    }
                }
            },
        )
    };
    let performed = match orchestrator {
        Some(random) => rollouts::during(&harness, &nemesis, random, perform),
        None => perform(),
    };
    // The run fails, but what was recorded until then, here and in other clusters, is still judged.
    if let Err(error) = performed {
        harness.surprise(format!("the rig could not go on: {error:#}"));
    }
    nemesis.check_reports_of_damage()?;
    let report = Report::of(
        &harness,
        &cluster.sandbox().log_path("history").with_extension("json"),
    )?;
    if !report.passed() {
        cluster.sandbox().keep_logs();
    }
    Ok(report)
}

/// Returns, for each round, the daemon that gets the new binary then, if any does. That daemon starts
/// the binary only after a later fault, so the new version recovers what the old one has left.
fn upgrade_schedule<'a>(
    plan: &Plan,
    cluster: &'a Cluster,
    random: &mut Rng,
) -> impl Iterator<Item = Option<&'a Node>> + use<'a> {
    let is_upgraded = |node: &&Node| plan.upgrade_from.is_some() && node.role() != Role::Etcd;
    let mut daemons = Vec::from_iter(cluster.nodes().iter().filter(is_upgraded));
    random.shuffle(&mut daemons);
    let rounds = |node| std::iter::repeat_n(None, ROUNDS_PER_UPGRADE - 1).chain([Some(node)]);
    daemons.into_iter().flat_map(rounds)
}

fn start_cluster(plan: &Plan, index: usize, random: &mut Rng) -> Result<Cluster> {
    let (store, controllers) = match plan.registries[index % plan.registries.len()] {
        Registry::Embedded => (Store::Embedded, 1),
        Registry::Etcd => (Store::Etcd { members: 3 }, 2),
    };
    let file_system = if random.bool() {
        FileSystem::Ext4
    } else {
        FileSystem::Xfs
    };
    let mut builder = Cluster::builder(plan.upgrade_from.as_ref().unwrap_or(&plan.binary))
        .under(&plan.under)
        .host("ash", "north")
        .host("birch", "north")
        .host("cedar", "south")
        .host("dogwood", "south")
        .store(store)
        .controllers(controllers)
        .tls(plan.tls)
        .file_systems(file_system, 1 << 30);
    for (host, rate) in LANES_ABOVE {
        builder = builder.args(host, &["--lanes-above", rate]);
    }
    if plan.second_drives {
        builder = builder.second_drive("ash").second_drive("cedar");
    }
    if plan.mix == Mix::Failovers {
        builder = builder.args(Role::Controller, &failover::CONTROLLER_FLAGS);
    }
    if plan.mix == Mix::Rollbacks {
        // This is the guide's layout. Names of nodes that the cluster lacks are ignored.
        builder = builder
            .machine("ash", &["controller-0", "etcd-0"])
            .machine("birch", &["controller-1", "etcd-1"])
            .machine("cedar", &["etcd-2"]);
    }
    if plan.mix == Mix::Rollouts {
        for (host, member) in rollouts::ETCD_HOSTS {
            builder = builder.machine(host, &[member]);
        }
    }
    // Stalls are aimed at handoffs with the help of slow flushes, and only such a device loses
    // direct writes in a power cut.
    if plan.faults.iter().any(|&kind| {
        kind.needs_faulty_device() || matches!(kind, FaultKind::ThreadStall | FaultKind::PowerCut)
    }) {
        builder = builder.faulty_devices();
    }
    if plan.slow_registry {
        builder = builder.faulty_devices_everywhere();
    }
    if plan.faults.contains(&FaultKind::ClockJump) {
        builder = builder.adjustable_clocks();
    }
    let cluster = builder.start()?;
    if plan.mix == Mix::Rollouts {
        rollouts::share_addresses(&cluster)?;
    }
    Ok(cluster)
}

/// Counts the extra connections that streams have open now, each of which has a thread.
fn open_lanes(cluster: &Cluster) -> u64 {
    let agents = cluster.with_role(Role::Agent);
    let threads = agents.flat_map(|agent| agent.threads().unwrap_or_default());
    threads.filter(|thread| thread.name == "send-lane").count() as u64
}

/// The controllers and etcd members, and the agents that share a machine with one.
fn registry_hosts(cluster: &Cluster) -> BTreeSet<String> {
    let nodes = cluster
        .nodes()
        .iter()
        .filter(|node| node.role() != Role::Agent);
    nodes
        .flat_map(|node| [node.name().into(), node.machine_name().into()])
        .collect()
}

/// Keeps `disks` disks under load for as long as `make_faults` runs. The first of every three disks
/// is also attached to rival hosts. In the mix of VMs, each is a whole VM instead.
pub(crate) fn with_operators(
    harness: &Harness,
    mix: Mix,
    prefix: &str,
    disks: usize,
    mut random: Rng,
    make_faults: impl FnOnce() -> Result<()>,
) -> Result<()> {
    thread::scope(|scope| {
        let operators: Vec<_> = (0..disks)
            .map(|slot| {
                let prefix = format!("{prefix}{slot}");
                let has_rivals = slot % 3 == 0;
                let random = random.fork();
                scope.spawn(move || match mix {
                    Mix::Vms => vms::operate(harness, &prefix, random),
                    // A rival's guest never ends its run, and so would keep its host for good.
                    Mix::Rollouts => operate(harness, &prefix, false, true, random),
                    _ => operate(harness, &prefix, has_rivals, false, random),
                })
            })
            .collect();
        if harness.has_snapshots {
            scope.spawn(|| crate::reverts::keep_reverting(harness, random));
        }
        let faults_made = make_faults();
        *harness.phase.lock() = Phase::Over;
        operators
            .into_iter()
            .try_for_each(|one| one.join().expect("an operator panicked"))?;
        faults_made
    })
}

/// Waits for the cluster to recover, and returns whether every host and disk did so in time. Call
/// it as soon as the last fault has ended. `revive` restarts any process that has crashed.
pub(crate) fn await_recovery(
    harness: &Harness,
    disks: usize,
    aftermath: Aftermath,
    revive: impl Fn() -> Result<()>,
) -> bool {
    let since = aftermath.ended;
    *harness.phase.lock() = Phase::Recovering(aftermath);
    let hosts = wait_for("the hosts", RECOVERY, || {
        revive()?;
        harness.ensure_hosts_are_up()
    });
    let span = harness.since(since);
    let of_this_round = || -> Vec<Recovery> {
        let history = harness.history.lock();
        let recoveries = history
            .recoveries
            .iter()
            .filter(|one| one.span.start == since);
        recoveries.cloned().collect()
    };
    let operators = wait_until("every operator to have a disk", 3 * RECOVERY, || {
        revive()?;
        Ok(of_this_round()
            .iter()
            .filter(|one| one.disk.is_some())
            .count()
            == disks)
    });
    let still_wrong = hosts.and(operators).err().map(|error| format!("{error:#}"));
    harness.history.lock().recoveries.push(Recovery {
        span,
        disk: None,
        still_wrong,
    });
    *harness.phase.lock() = Phase::Working;
    let history = harness.history.lock();
    history
        .recoveries
        .iter()
        .all(|one| one.still_wrong.is_none())
}
