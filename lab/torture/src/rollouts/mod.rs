//! An orchestrator that runs one rollout after another, and reboots each host that it is handed.

pub(crate) mod doors;
pub mod history;

use std::{thread, time::Duration};

use anyhow::{Result, ensure};
use fastrand::Rng;
use tidewater_rig::{Cli, Cluster, Evacuation, Role, Standby, StandbyMode, StandbyState, wait_for};

use self::history::{Patch, Rollout, RolloutHistory};
use crate::{
    backups, endings,
    harness::{Harness, Phase, may_fail, sleep_ms},
    history::{NEVER, Order, Outcome, Seen, Span},
    nemesis::Nemesis,
    operator::outcome,
};

/// How long a rollout may take once faults and other commands have stopped. It needs about a tenth of this.
const PATIENCE: Duration = Duration::from_secs(300);

/// A soak outlasts most faults, and a jump of a clock is far longer.
const SOAK_SECONDS: u8 = 4;

/// The hosts whose machines also run a member of etcd.
pub(crate) const ETCD_HOSTS: [(&str, &str); 3] =
    [("ash", "etcd-0"), ("birch", "etcd-1"), ("cedar", "etcd-2")];

/// Gives each of those hosts its member's address too, by which Tidewater finds it. The host does not answer there.
pub(crate) fn share_addresses(cluster: &Cluster) -> Result<()> {
    cluster.with_role(Role::Etcd).try_for_each(|member| {
        let host = cluster.node(member.machine_name());
        host.place().add_alias(member.place())?;
        host.restart()
    })
}

/// Keeps rollouts going for as long as `work` runs, which must end with [`Phase::Over`].
pub(crate) fn during(
    harness: &Harness,
    nemesis: &Nemesis,
    mut random: Rng,
    work: impl FnOnce() -> Result<()>,
) -> Result<()> {
    thread::scope(|scope| {
        for host in harness.hosts.keys() {
            let random = random.fork();
            scope.spawn(move || {
                if let Err(error) = attend(harness, nemesis, host, random) {
                    harness.surprise(format!("{host} could not be rebooted: {error:#}"));
                }
            });
        }
        scope.spawn(move || conduct(harness, random));
        work()
    })
}

fn run(harness: &Harness, line: &str) -> Outcome {
    let arguments = Vec::from_iter(line.split_whitespace());
    outcome(&harness.ask(|cli| cli.run(&arguments)).value)
}

fn record<T>(harness: &Harness, id: &str, add: impl FnOnce(&mut RolloutHistory) -> T) -> T {
    add(harness
        .history
        .lock()
        .rollouts
        .entry(id.into())
        .or_default())
}

/// Records the rollouts and the moves, and returns the rollout that has not ended.
fn look(harness: &Harness) -> Result<Option<Rollout>> {
    let Seen { span, value } = harness.ask(Cli::moves);
    value?.iter().for_each(|job| harness.saw_move(span, job));
    let Seen { span, value } = harness.ask(|cli| cli.json::<Vec<Rollout>>(&["rollout", "list"]));
    let mut latest = None;
    let (listed, mut history) = (value?, harness.history.lock());
    let absent_at = std::mem::replace(&mut history.rollouts_listed_at, span.start);
    for value in listed {
        latest = latest.or(Some(value.clone()).filter(|it| !it.has_ended()));
        let new = || RolloutHistory {
            absent_at,
            ..RolloutHistory::default()
        };
        let rollout = history.rollouts.entry(value.id.clone()).or_insert_with(new);
        if !(rollout.sightings.last()).is_some_and(|last| last.value.is_over()) {
            rollout.sightings.push(Seen { span, value });
        }
    }
    Ok(latest)
}

/// Whether `standby` keeps up, on a host that waits for its patch. Guests must not wait for it then, so it cannot be
/// in sync. No host is patched during a proof of recovery.
pub(crate) fn is_kept_and_close(harness: &Harness, standby: &Standby) -> bool {
    let history = harness.history.lock();
    let mut shown = (history.rollouts.values()).filter_map(|it| Some(&it.sightings.last()?.value));
    (standby.mode, standby.state) == (StandbyMode::Sync, StandbyState::Behind)
        && standby.lag_seconds < 1.0
        && shown.any(|it| it.options.keep_standbys && it.shows(&standby.host, &["ready", "down"]))
}

/// Starts rollouts, with rebalancings between them. It pauses and resumes some, and cancels a few.
fn conduct(harness: &Harness, mut random: Rng) {
    while harness.phase() != Phase::Over {
        sleep_ms(150);
        let Ok(running) = look(harness) else { continue };
        let Some(_permit) = harness.permit() else {
            // A proof of recovery needs every move to end, and a paused rollout rightly keeps its moves queued.
            if matches!(harness.phase(), Phase::Recovering(_)) {
                resume(harness, running.as_ref());
            }
            continue;
        };
        let line = match (running, random.u16(..600)) {
            (None, 0..100) => "rebalance".to_owned(),
            (None, 100..300) => format!(
                "rollout start --no-reboot --all --max-out {} --max-down {} --canary {} --soak {}s {} {}",
                random.u8(1..=3),
                random.u8(1..=2),
                random.u8(..=2),
                [0, SOAK_SECONDS, SOAK_SECONDS][random.usize(..3)],
                ["", "--keep-standbys"][random.usize(..2)],
                ["", "", "--return"][random.usize(..3)],
            ),
            (Some(it), 0) => format!("rollout cancel {}", it.id),
            (Some(it), 1..8) => format!("rollout pause {}", it.id),
            (Some(it), 8..200) if it.state != "running" => format!("rollout resume {}", it.id),
            _ => continue,
        };
        let (start, outcome) = (harness.now(), run(harness, &line));
        if line == "rebalance" && !matches!(outcome, Outcome::Refused(_)) {
            harness.history.lock().rebalancings.push(start);
        }
    }
}

fn resume(harness: &Harness, rollout: Option<&Rollout>) {
    if let Some(stopped) = rollout.filter(|it| it.state != "running") {
        run(harness, &format!("rollout resume {}", stopped.id));
    }
}

/// Has the guests leave `host` while it is out, and patches it when it is ready.
fn attend(harness: &Harness, nemesis: &Nemesis, host: &str, mut random: Rng) -> Result<()> {
    let mut acted_at = 0;
    while harness.phase() != Phase::Over {
        sleep_ms(50);
        // A proof of recovery needs every host, and a guest on each.
        let _patching = harness.patching.read();
        let seen = (harness.history.lock().rollouts.values())
            .filter_map(|it| it.sightings.last())
            .find(|it| {
                it.value.shows(host, &["draining", "ready", "down"])
                    || (it.value.shows(host, &["failed"]) && !it.value.has_ended())
            })
            .cloned();
        let Some(Seen { span, value: shown }) = seen else {
            harness.doors.lock().shut.remove(host);
            continue;
        };
        if shown.shows(host, &["failed"]) {
            // A fault has silenced the host after its patch. This is refused until it is back.
            harness.doors.lock().shut.remove(host);
            run(harness, &format!("rollout done {} --host {host}", shown.id));
            continue;
        }
        // Guests stay for some seconds, in which the host must not be handed out.
        if random.u8(..40) == 0 {
            harness.doors.lock().shut.insert(host.into());
        }
        let id = &shown.id;
        let is_patched = record(harness, id, |it| {
            it.patches.iter().any(|it| it.host == host)
        });
        let is_draining = shown.shows(host, &["draining"]);
        if span.start < acted_at || is_patched || (is_draining && !shown.has_ended()) {
            continue;
        } else if shown.shows(host, &["ready"]) {
            patch(harness, nemesis, id, host, &mut random)?;
        } else {
            // A fault has silenced the host while it was ready, the answer to a take was lost, or the rollout was
            // cancelled before the take.
            let verb = if shown.has_ended() { "done" } else { "retry" };
            if let Outcome::Unknown(_) = run(harness, &format!("rollout {verb} {id} --host {host}"))
            {
                record(harness, id, |it| it.late_retries.push(host.into()));
            }
        }
        acted_at = harness.now();
    }
    Ok(())
}

/// Has two workers race for `host`. If one gets it, this reboots it, and looks at every disk before and after.
fn patch(
    harness: &Harness,
    nemesis: &Nemesis,
    id: &str,
    host: &str,
    random: &mut Rng,
) -> Result<()> {
    let take = || {
        let is_taken = run(harness, &format!("rollout take {id} --host {host}")) == Outcome::Done;
        let (host, span) = (
            host.into(),
            Span {
                start: harness.now(),
                end: NEVER,
            },
        );
        record(harness, id, |it| {
            it.patches.extend(is_taken.then_some(Patch { host, span }))
        });
        is_taken
    };
    let is_taken = thread::scope(|scope| {
        let rival = scope.spawn(take);
        take() | rival.join().expect("a worker panicked")
    });
    if !is_taken {
        return Ok(());
    }
    let view_disks = || (harness.subjects().iter()).for_each(|it| drop(harness.view(&it.name)));
    view_disks();
    // The host works while its patch is being installed, so operators may try to use it.
    sleep_ms(random.u64(..1500));
    harness.doors.lock().shut.insert(host.into());
    while !harness.doors.lock().try_clear(host) {
        sleep_ms(10);
    }
    view_disks();
    nemesis.reboot_for_patch(host, random)?;
    let end = harness.now();
    record(harness, id, |it| {
        let own = it.patches.iter_mut().filter(|patch| patch.host == host);
        own.for_each(|patch| patch.span.end = end);
    });
    may_fail(wait_for("the patch to be reported", PATIENCE, || {
        match run(harness, &format!("rollout done {id} --host {host}")) {
            Outcome::Refused(why) => harness.surprise(format!("`rollout done` was refused: {why}")),
            outcome => ensure!(outcome == Outcome::Done),
        }
        Ok(())
    }));
    Ok(())
}

/// Stops the operators, and waits for the rollout that is under way to complete. It gets no help, except that what
/// operators have paused, held, opened or cordoned is let go.
pub(crate) fn await_completion(harness: &Harness) {
    endings::await_with_operators_stopped(harness, PATIENCE, || {
        endings::complete_held_moves(harness)?;
        let evacuations = harness.ask(|cli| cli.json::<Vec<Evacuation>>(&["evacuation", "list"]));
        let evacuations = evacuations.value?;
        (harness.history.lock().evacuations).extend(evacuations.iter().map(|it| it.id.clone()));
        for open in (evacuations.iter()).filter(|it| it.other["ended_at"].is_null()) {
            let order = Order::Cancel(open.id.clone());
            let disk = harness
                .history
                .lock()
                .disks
                .keys()
                .next()
                .cloned()
                .unwrap_or_default();
            may_fail(harness.order(&disk, order, |cli| {
                cli.run(&["evacuation", "cancel", &open.id])
            }));
        }
        for host in harness.hosts.keys() {
            run(harness, &format!("host uncordon {host}"));
        }
        let running = look(harness)?;
        let turns = running.iter().flat_map(|it| &it.hosts);
        // A fault may have kept a backup from being ended.
        if turns
            .flat_map(|it| &it.blocked_by)
            .any(|why| why.contains("open backup"))
        {
            backups::abandon_all(harness);
        }
        resume(harness, running.as_ref());
        ensure!(
            running.is_none(),
            "a rollout does not complete: {running:?}"
        );
        Ok(())
    });
}
