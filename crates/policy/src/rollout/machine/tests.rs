use jiff::{SignedDuration, Timestamp};
use tidewater_api::{FinishHost, RolloutOptions, RolloutState, TakeHost};
use tidewater_cluster::ApiResult;
use tidewater_cluster::store::Versioned;
use tidewater_cluster::store::rollouts::{Parts, RolloutEntry, Stage, Stored};
use tidewater_ownership::HostName;

use super::{Draft, Facts, Silence, UNTAKEN_MAX};

/// A rollout whose steps are applied at once.
struct World {
    entry: Versioned<RolloutEntry>,
    parts: Parts,
    now: Timestamp,
    silences: Vec<Silence>,
}

fn host(number: usize) -> HostName {
    format!("h{number}").parse().unwrap()
}

fn versioned<T>(value: T) -> Versioned<T> {
    let version = Default::default();
    Versioned { value, version }
}

fn well() -> Facts {
    Facts {
        has_listened: true,
        is_empty: true,
        is_safe: true,
        is_current: true,
        ..Facts::default()
    }
}

impl World {
    fn new(hosts: usize, options: RolloutOptions) -> Self {
        let now = Timestamp::UNIX_EPOCH;
        Self {
            entry: versioned(RolloutEntry::new("r".to_owned(), options, "anyone", now)),
            parts: Parts::new((0..hosts).map(host).collect()),
            now,
            silences: Vec::new(),
        }
    }

    fn stored(&self) -> Stored<'_> {
        Stored {
            entry: &self.entry,
            parts: &self.parts,
        }
    }

    fn step<T>(&mut self, act: impl FnOnce(&mut Draft) -> T) -> T {
        let mut draft = Draft::new(self.stored(), self.now).knowing(self.silences.clone());
        let result = act(&mut draft);
        let Draft { entry, turns, .. } = draft;
        self.entry.value = entry;
        for (host, turn) in turns {
            self.parts.set_turn(&host, Some(versioned(turn)));
        }
        result
    }

    /// Lets every host get as far as it can without being patched.
    fn settle(&mut self) {
        for host in &*self.parts.roster.clone() {
            self.step(|draft| draft.drain(host));
            (0..2).for_each(|_| self.step(|draft| draft.advance(|_| well())));
        }
    }

    fn take(&mut self, number: usize, worker: &str, facts: Facts) -> ApiResult<()> {
        let request = TakeHost {
            worker: worker.to_owned(),
            from: None,
        };
        self.step(|draft| draft.take(&host(number), &request, facts, String::new))
    }

    fn finish(&mut self, number: usize, worker: Option<&str>, has_failed: bool) -> ApiResult<()> {
        let request = FinishHost {
            failure: has_failed.then(|| "bad".to_owned()),
            worker: worker.map(str::to_owned),
        };
        self.step(|draft| draft.finish(&host(number), &request, &well()))
    }

    fn stage(&self, number: usize) -> Stage {
        self.stored().turn(&host(number)).stage
    }
}

#[test]
fn the_limits_hold_whatever_happens_and_the_rollout_can_always_be_finished() {
    const HOSTS: usize = 7;
    for seed in 0..1000 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let options = RolloutOptions {
            max_out: rng.usize(1..5),
            max_down: Some(rng.usize(1..4)),
            canary: rng.usize(0..3),
            max_failures: rng.usize(0..3),
            windows: Vec::from_iter(rng.bool().then(|| "0-18".to_owned())),
            ..RolloutOptions::default()
        };
        let mut world = World::new(HOSTS, options.clone());
        for _ in 0..300 {
            let (number, is_safe) = (rng.usize(..HOSTS), rng.u8(..4) > 0);
            let facts = Facts {
                is_empty: is_safe || rng.bool(),
                is_safe,
                is_current: rng.bool(),
                is_off: !is_safe && rng.u8(..4) == 0,
                ..well()
            };
            let before =
                Vec::from_iter((0..HOSTS).map(|it| world.stored().turn(&host(it)).clone()));
            let was_open = world.step(|draft| draft.closure().is_none());
            match rng.u8(..20) {
                0 => world.now += SignedDuration::from_mins(rng.i64(0..200)),
                1 => drop(world.step(|draft| draft.set_state(RolloutState::Paused))),
                2..5 => drop(world.step(|draft| draft.set_state(RolloutState::Running))),
                5 if rng.u8(..4) == 0 => drop(world.step(|draft| draft.skip(&host(number)))),
                6 => drop(world.step(|draft| draft.retry(&host(number)))),
                7..10 => drop(world.take(number, ["a", "b"][rng.usize(..2)], facts)),
                10..13 => drop(world.finish(number, None, rng.u8(..5) == 0)),
                13..15 => world.step(|draft| draft.drain(&host(number))),
                _ => world.step(|draft| draft.advance(|_| facts.clone())),
            }
            let stored = world.stored();
            // A canary that is called failed afterwards takes no place back, so its rule binds when a place is given.
            let is_newly_placed =
                |it: usize| world.stage(it).has_place() && !before[it].stage.has_place();
            let (has_given_place, done) = (
                (0..HOSTS).any(is_newly_placed),
                stored.count(&[Stage::Done]),
            );
            let (out, placed) = (stored.count(Stage::OUT), stored.count(Stage::PLACED));
            assert!(
                out <= options.max_out && placed <= options.down_max(),
                "seed {seed}"
            );
            assert!(
                !has_given_place || done >= options.canary || done + placed <= options.canary,
                "seed {seed}"
            );
            for (number, before) in before.iter().enumerate() {
                let after = stored.turn(&host(number));
                let is_handed_out = (after.stage == Stage::Ready && before.stage != Stage::Ready)
                    || (after.worker.is_some() && after.worker != before.worker);
                assert!(
                    !is_handed_out || (was_open && is_safe && before.worker.is_none()),
                    "seed {seed}"
                );
            }
        }
        world.entry.value.options.windows.clear();
        for _ in 0..2 * HOSTS {
            world
                .step(|draft| draft.set_state(RolloutState::Running))
                .unwrap();
            (0..HOSTS).for_each(|number| drop(world.finish(number, None, false)));
            world.settle();
        }
        world.step(|draft| draft.complete());
        assert_eq!(world.entry.state, RolloutState::Completed, "seed {seed}");
    }
}

#[test]
fn one_failure_more_than_is_allowed_halts_and_so_does_that_of_a_canary() {
    for (canary, failures) in [(0, 3), (1, 1)] {
        let options = RolloutOptions {
            canary,
            max_failures: 2,
            ..RolloutOptions::default()
        };
        let mut world = World::new(5, options);
        for number in 0..failures {
            assert_eq!(world.entry.state, RolloutState::Running);
            world.settle();
            world.finish(number, None, true).unwrap();
        }
        world.settle();
        assert_eq!(
            (world.entry.state, world.stored().count(Stage::OUT)),
            (RolloutState::Halted, 0)
        );
    }
}

#[test]
fn a_host_times_out_only_once_the_leader_has_listened_and_its_late_worker_changes_nothing() {
    let mut world = World::new(2, RolloutOptions::default());
    world.settle();
    world.take(0, "slow", well()).unwrap();
    world.now += SignedDuration::from_hours(2);
    world.step(|draft| draft.advance(|_| Facts::default()));
    assert_eq!(world.stage(0), Stage::Down);
    world.settle();
    assert!(world.finish(0, Some("slow"), false).is_err());
    assert_eq!(
        (world.stage(0), world.entry.state),
        (Stage::Failed, RolloutState::Halted)
    );
}

#[test]
fn a_patched_host_is_back_only_by_a_later_report_that_lacks_nothing() {
    let mut world = World::new(1, RolloutOptions::default());
    world.settle();
    world.finish(0, None, false).unwrap();
    for facts in [
        Facts {
            is_current: false,
            ..well()
        },
        Facts {
            lack: Some("a drive"),
            ..well()
        },
    ] {
        world.step(|draft| draft.advance(|_| facts.clone()));
        assert_eq!(world.stage(0), Stage::Patched);
    }
    world.settle();
    assert_eq!(world.stage(0), Stage::Done);
}

#[test]
fn a_cancelled_rollout_keeps_only_the_hosts_that_may_be_being_patched() {
    for (exec, untaken) in [(true, Stage::Waiting), (false, Stage::Clearing)] {
        let options = RolloutOptions {
            max_out: 3,
            max_down: Some(2),
            canary: 0,
            exec,
            ..RolloutOptions::default()
        };
        let mut world = World::new(3, options);
        world.settle();
        world.take(0, "a", well()).unwrap();
        world
            .step(|draft| draft.set_state(RolloutState::Cancelled))
            .unwrap();
        world.settle();
        let stages = [0, 1, 2].map(|it| world.stage(it));
        assert_eq!(stages, [Stage::Down, untaken, Stage::Waiting]);
        assert!(world.take(1, "a", well()).is_err());
        world.now += SignedDuration::from_hours(2);
        world.settle();
        assert_eq!(world.stage(1), Stage::Waiting);
    }
}

#[test]
fn standbys_are_not_left_excused_for_a_host_that_nobody_patches() {
    let mut world = World::new(
        1,
        RolloutOptions {
            keep_standbys: true,
            ..RolloutOptions::default()
        },
    );
    world.settle();
    world.now += UNTAKEN_MAX * 2;
    world.settle();
    assert_eq!(
        (world.stage(0), world.entry.state),
        (Stage::Clearing, RolloutState::Halted)
    );
}

#[test]
fn a_silent_patched_host_holds_up_the_rollout_and_a_dead_one_counts_as_a_failure() {
    for (max_failures, state) in [(0, RolloutState::Halted), (1, RolloutState::Running)] {
        let options = RolloutOptions {
            max_failures,
            ..RolloutOptions::default()
        };
        let mut world = World::new(2, options);
        world.settle();
        world.finish(0, None, false).unwrap();
        world.step(|draft| draft.advance(|_| well()));
        let silence = |is_certain| {
            let host = host(0);
            vec![Silence { host, is_certain }]
        };
        world.silences = silence(false);
        world.settle();
        assert_eq!(
            [0, 1].map(|it| world.stage(it)),
            [Stage::Done, Stage::Clearing]
        );

        world.silences.clear();
        world.settle();
        world.silences = silence(false);
        assert!(world.take(1, "a", well()).is_err());
        world.finish(1, None, false).unwrap();
        world.settle();
        world.step(|draft| draft.complete());
        assert_eq!(world.entry.state, RolloutState::Running);

        world.silences = silence(true);
        world.step(|draft| draft.advance(|_| well()));
        assert_eq!((world.stage(0), world.entry.state), (Stage::Failed, state));
    }
}
