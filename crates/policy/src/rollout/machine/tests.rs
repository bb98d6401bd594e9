use std::collections::BTreeMap;

use jiff::{SignedDuration, Timestamp};
use tidewater_api::{
    CheckedHost, FinishHost, RolloutOptions, RolloutState, SetRollout, TakeHost, WaveSize,
};
use tidewater_cluster::ApiResult;
use tidewater_cluster::store::Versioned;
use tidewater_cluster::store::rollouts::{Parts, RolloutEntry, Stage, Stored};
use tidewater_ownership::HostName;

use super::{Draft, Facts, Knowledge, Sign, Surroundings, Symptom, UNTAKEN_MAX};

const SOAK: SignedDuration = SignedDuration::from_mins(10);
const NOBODY: [usize; 0] = [];

/// A rollout whose steps are applied at once.
#[derive(Debug)]
struct World {
    entry: Versioned<RolloutEntry>,
    parts: Parts,
    now: Timestamp,
    signs: Vec<Sign>,
    /// Since when the leader has heard each host in its present turn.
    heard_since: BTreeMap<HostName, Timestamp>,
}

fn host(number: usize) -> HostName {
    format!("h{number}").parse().unwrap()
}

fn sign(number: usize, symptom: Symptom) -> Sign {
    Sign {
        host: host(number),
        symptom,
        is_emptied: false,
    }
}

impl Surroundings for &World {
    fn rack(&self, host: &HostName) -> Option<&str> {
        Some(["even", "odd"][usize::from(host.as_str().as_bytes()[1] % 2)])
    }

    fn seconds_heard(&self, host: &HostName) -> f64 {
        self.now
            .duration_since(self.heard_since[host])
            .as_secs_f64()
    }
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
            signs: Vec::new(),
            heard_since: BTreeMap::new(),
        }
    }

    fn stored(&self) -> Stored<'_> {
        Stored {
            entry: &self.entry,
            parts: &self.parts,
        }
    }

    fn step<T>(&mut self, act: impl FnOnce(&mut Draft) -> T) -> T {
        let mut draft = Draft::new(self.stored(), self.now).knowing(Knowledge {
            default_soak: SignedDuration::ZERO,
            surroundings: Some(Box::new(&*self)),
            signs: self.signs.clone(),
        });
        let result = act(&mut draft);
        let (entry, turns) = (draft.entry.clone(), draft.turns.clone());
        drop(draft);
        self.entry.value = entry;
        for (host, turn) in turns {
            self.parts.set_turn(&host, Some(versioned(turn)));
            self.heard_since.insert(host, self.now);
        }
        result
    }

    /// Lets `time` pass on the wall clock alone, as when no controller runs, and has a new leader take over.
    fn look_away(&mut self, time: SignedDuration) {
        self.now += time;
        self.heard_since.values_mut().for_each(|it| *it = self.now);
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

    /// A rollout of nine hosts, in waves of 1, 3 and the rest, which soak for [`SOAK`].
    fn in_waves(max_failures: usize) -> Self {
        let options = RolloutOptions {
            max_out: 9,
            max_failures,
            ..RolloutOptions::default()
        };
        let mut world = Self::new(9, options);
        let safeguards = &mut world.entry.value.safeguards;
        safeguards.waves = vec![WaveSize::Percent(25.0)];
        safeguards.soak_seconds = Some(SOAK.as_secs_f64());
        world
    }

    /// Patches every host that is handed out now, and returns those.
    fn patch_all(&mut self) -> Vec<usize> {
        self.settle();
        let ready = Vec::from_iter((0..9).filter(|it| self.stage(*it) == Stage::Ready));
        ready
            .iter()
            .for_each(|it| self.finish(*it, None, false).unwrap());
        self.settle();
        ready
    }

    /// Reports a check of a host, which began when the host had the `check_due` that it has now.
    fn check(&mut self, number: usize, has_failed: bool) {
        self.step(|draft| {
            let (host, ended_at) = (host(number), draft.turn(&host(number)).times.ended_at);
            let request = CheckedHost {
                since: draft.check_due(&host, well).or(ended_at).unwrap(),
                failure: has_failed.then(|| "bad".to_owned()),
            };
            draft.take_check(&host, &request, &well()).unwrap();
        });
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
            canary: 0,
            ..RolloutOptions::default()
        };
        let mut world = World::new(2, options);
        world.settle();
        world.finish(0, None, false).unwrap();
        world.step(|draft| draft.advance(|_| well()));
        let silence = |is_certain| {
            let dead = Symptom::Fault("it stopped reporting");
            vec![sign(0, if is_certain { dead } else { Symptom::Silence })]
        };
        world.signs = silence(false);
        world.settle();
        assert_eq!(
            [0, 1].map(|it| world.stage(it)),
            [Stage::Done, Stage::Clearing]
        );

        world.signs.clear();
        world.settle();
        world.signs = silence(false);
        assert!(world.take(1, "a", well()).is_err());
        world.finish(1, None, false).unwrap();
        world.settle();
        world.step(|draft| draft.complete());
        assert_eq!(world.entry.state, RolloutState::Running);

        world.signs = silence(true);
        world.step(|draft| draft.advance(|_| well()));
        assert_eq!((world.stage(0), world.entry.state), (Stage::Failed, state));
    }
}

#[test]
fn each_wave_is_watched_for_its_whole_soak_before_the_next_and_the_last_does_not() {
    let mut world = World::in_waves(0);
    for wave in [&[0][..], &[1, 2, 3]] {
        assert_eq!(world.patch_all(), wave);
        world.now += SOAK - SignedDuration::from_secs(1);
        assert_eq!(world.patch_all(), NOBODY);
        world.look_away(SOAK);
        assert_eq!(world.patch_all(), NOBODY);
        world.now += SignedDuration::from_secs(1);
    }
    assert_eq!(world.patch_all().len(), 5);
    assert!(world.step(|draft| draft.waves().soaking.is_empty()));
    world.step(|draft| draft.complete());
    assert_eq!(world.entry.state, RolloutState::Completed);
}

#[test]
fn a_canary_that_fails_in_its_soak_halts_even_if_it_is_cordoned_and_soaks_anew_once_it_is_repaired()
{
    let mut world = World::in_waves(5);
    world.patch_all();
    world.signs = vec![Sign {
        is_emptied: true,
        ..sign(0, Symptom::Fault("it rebooted again"))
    }];
    world.settle();
    assert_eq!(
        (world.stage(0), world.entry.state),
        (Stage::Failed, RolloutState::Halted)
    );

    let signs = std::mem::take(&mut world.signs);
    world.now += SOAK;
    world.finish(0, None, false).unwrap();
    (world.step(|draft| draft.set_state(RolloutState::Running))).unwrap();
    assert_eq!(world.patch_all(), NOBODY);
    // After its soak, an operator may reboot it.
    world.now += SOAK;
    world.step(|draft| draft.advance(|_| well()));
    world.signs = signs;
    assert_eq!(world.patch_all(), [1, 2, 3]);
}

#[test]
fn another_host_takes_the_place_of_one_that_fails_in_a_later_wave() {
    let mut world = World::in_waves(1);
    world.patch_all();
    world.now += SOAK;
    world.patch_all();
    world.now += SOAK / 2;
    world.check(2, true);
    assert_eq!(world.patch_all(), [4]);
    world.now += SOAK / 2;
    assert_eq!(world.patch_all(), NOBODY);
    world.check(0, true);
    assert_eq!(world.entry.state, RolloutState::Halted);
}

#[test]
fn a_host_must_pass_its_check_to_be_done_and_again_after_its_soak() {
    let mut world = World::in_waves(0);
    world.entry.value.safeguards.check = true;
    world.patch_all();
    world.now += SignedDuration::from_hours(2);
    world.settle();
    assert_eq!(world.stage(0), Stage::Patched);
    world.check(0, false);
    assert_eq!(world.stage(0), Stage::Done);

    // This check began before the end of the soak.
    let early = CheckedHost {
        since: world.now,
        failure: None,
    };
    world.now += SOAK;
    (world.step(|draft| draft.take_check(&host(0), &early, &well()))).unwrap();
    assert_eq!(world.patch_all(), NOBODY);
    world.check(0, false);
    assert_eq!(world.patch_all(), [1, 2, 3]);
}

#[test]
fn new_limits_bind_the_next_hosts() {
    let mut world = World::in_waves(0);
    world.entry.value.safeguards.max_out_per_rack = Some(1);
    world.patch_all();
    assert_eq!(
        Vec::from_iter(world.stored().hosts_in(Stage::OUT)),
        [&host(1), &host(2)]
    );
    let request = SetRollout {
        max_out: Some(3),
        max_down: Some(2),
        max_out_per_rack: Some(2),
        soak_seconds: Some(0.0),
    };
    world.step(|draft| draft.set_limits(&request)).unwrap();
    world.settle();
    assert_eq!(
        [Stage::OUT, Stage::PLACED].map(|it| world.stored().count(it)),
        [3, 2]
    );
}

#[test]
fn a_longer_soak_holds_back_the_hosts_that_already_have_places() {
    let mut world = World::in_waves(0);
    world.patch_all();
    world.now += SOAK;
    world.settle();
    world.take(1, "a", well()).unwrap();
    let request = SetRollout {
        soak_seconds: Some(2.0 * SOAK.as_secs_f64()),
        ..SetRollout::default()
    };
    world.step(|draft| draft.set_limits(&request)).unwrap();
    assert!(world.take(2, "a", well()).is_err());
    assert_eq!(world.patch_all(), NOBODY);
    assert_eq!(world.stage(1), Stage::Down);
    world.now += SOAK;
    assert_eq!(world.patch_all(), [2, 3]);
}

#[test]
fn only_one_of_the_hosts_that_have_places_replaces_a_canary_that_fails_late() {
    let mut world = World::in_waves(0);
    world.patch_all();
    world.now += SOAK;
    world.settle();
    world.check(0, true);
    world.settle();
    (world.step(|draft| draft.set_state(RolloutState::Running))).unwrap();
    assert_eq!(world.patch_all(), [1]);
    assert_eq!(world.patch_all(), NOBODY);
    world.now += SOAK;
    assert_eq!(world.patch_all(), [2, 3, 4]);
}

#[test]
fn a_fault_that_heals_during_a_halt_has_failed_its_host() {
    let mut world = World::in_waves(0);
    world.patch_all();
    world.now += SOAK;
    world.patch_all();
    world.check(1, true);
    assert_eq!(world.entry.state, RolloutState::Halted);
    world.signs = vec![sign(2, Symptom::Fault("one of its drives has gone"))];
    world.settle();
    world.signs.clear();
    (world.step(|draft| draft.set_state(RolloutState::Running))).unwrap();
    assert_eq!(world.stage(2), Stage::Failed);
}

#[test]
fn a_host_that_was_repaired_is_done_only_once_it_has_passed_its_check() {
    let mut world = World::new(1, RolloutOptions::default());
    world.entry.value.safeguards.check = true;
    world.settle();
    world.finish(0, None, true).unwrap();
    (world.step(|draft| draft.set_state(RolloutState::Running))).unwrap();
    for (has_failed, stage) in [(true, Stage::Failed), (false, Stage::Done)] {
        assert_eq!(world.step(|it| it.check_due(&host(0), well)), None);
        world.now += SOAK;
        world.finish(0, None, false).unwrap();
        world.step(|draft| draft.complete());
        assert_eq!(
            (world.stage(0), world.entry.state),
            (Stage::Failed, RolloutState::Running)
        );
        world.check(0, has_failed);
        assert_eq!(world.stage(0), stage);
    }
}

#[test]
fn a_canary_that_is_found_ill_after_the_end_of_its_soak_has_not_soaked() {
    let mut world = World::in_waves(5);
    world.patch_all();
    world.now += SOAK;
    world.signs = vec![sign(0, Symptom::Fault("one of its drives has gone"))];
    assert_eq!(world.patch_all(), NOBODY);
    assert_eq!(world.entry.state, RolloutState::Halted);
}

#[test]
fn a_canary_that_fails_long_after_its_soak_halts_and_a_later_host_only_counts() {
    for (failing, state) in [(0, RolloutState::Halted), (1, RolloutState::Running)] {
        let mut world = World::in_waves(5);
        for _ in 0..2 {
            world.patch_all();
            world.now += SOAK;
        }
        world.check(failing, true);
        assert_eq!(world.entry.state, state);
    }
}

#[test]
fn an_agent_that_restarts_fails_its_host_only_during_the_soak() {
    for (waited, stage) in [(SOAK / 2, Stage::Failed), (SOAK, Stage::Done)] {
        let mut world = World::in_waves(5);
        world.patch_all();
        world.now += waited;
        world.settle();
        world.look_away(SignedDuration::ZERO);
        world.signs = vec![sign(0, Symptom::Restart)];
        world.settle();
        assert_eq!(world.stage(0), stage);
    }
}

#[test]
fn a_cancellation_calls_no_host_done_that_has_not_passed_its_check() {
    let mut world = World::in_waves(0);
    world.entry.value.safeguards.check = true;
    world.patch_all();
    (world.step(|draft| draft.set_state(RolloutState::Cancelled))).unwrap();
    world.settle();
    assert_eq!(world.stage(0), Stage::Failed);
    world.finish(0, None, false).unwrap();
    assert_eq!(world.stage(0), Stage::Done);
}

#[test]
fn a_host_that_was_back_in_time_fails_only_for_a_fault_of_its_own() {
    let mut world = World::in_waves(0);
    world.entry.value.safeguards.check = true;
    world.patch_all();
    let back = Facts {
        may_note_return: true,
        ..well()
    };
    world.step(|draft| draft.advance(|_| back.clone()));
    world.now += SignedDuration::from_hours(2);
    for (lacks_only_standbys, stage) in [(true, Stage::Patched), (false, Stage::Failed)] {
        let facts = Facts {
            lack: Some("something"),
            lacks_only_standbys,
            ..back.clone()
        };
        world.step(|draft| draft.advance(|_| facts.clone()));
        assert_eq!(world.stage(0), stage);
    }
}

#[test]
fn what_is_stored_says_which_hosts_soak() {
    let mut world = World::in_waves(0);
    let soaking = |world: &World| {
        Vec::from_iter((0..9).filter(|it| world.stored().is_soaking(&host(*it), SOAK)))
    };
    for wave in [&[0][..], &[1, 2, 3], &[]] {
        world.patch_all();
        assert_eq!(soaking(&world), wave);
        world.now += SOAK;
    }
}
