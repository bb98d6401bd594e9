//! Tests [`goal`] on every pair of intents, in every state, from one table.

use Condition::*;
use Kind::*;
use serde::Serialize;
use serde_json::json;
use tidewater_api::{EvacuationState, MoveState};
use tidewater_cluster::State;
use tidewater_cluster::fleet::UP_SECONDS;
use tidewater_cluster::store::{Avoid, Ending, Group, Intent, MoveEntry, Producer, Put, Wish};
use tidewater_ownership::{
    Change, DiskId, DiskRecord, Epoch, HostName, Mode, Move, MoveStats, Origin,
};
use tidewater_registry::Revision;

use super::goal::{Fate, goal};
use crate::changes::{new_copy_on, new_move};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    VmMove,
    Evacuation,
    Scheduled,
    Drain,
    Following,
    Return,
    Preparation,
    Rebalance,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Condition {
    Running,
    Paused,
    /// Its destination is cordoned.
    Barred,
    /// An operator has aborted its move.
    Aborted,
    Cancelled,
    Withdrawn,
}

/// Each kind of intent, from the highest to the lowest, with its standing in each of [`CONDITIONS`]. An `x` takes its
/// place in this order, a `_` comes after every `x`, and a `.` wants nothing.
const TABLE: [(Kind, &str); 8] = [
    (VmMove, "x_x..."),
    (Evacuation, "x_x..."),
    (Scheduled, "x__..."),
    (Drain, "x_x..."),
    (Following, "x_x..."),
    (Return, "x__..."),
    (Preparation, "x_x..."),
    (Rebalance, "x__..."),
];
const CONDITIONS: [Condition; 6] = [Running, Paused, Barred, Aborted, Cancelled, Withdrawn];

#[derive(Clone, Copy, Debug)]
struct Case {
    kind: Kind,
    condition: Condition,
    /// The higher wins. There is none if the intent wants nothing.
    standing: Option<(bool, usize)>,
}

fn cases() -> impl Iterator<Item = Case> {
    (TABLE.into_iter().rev().enumerate()).flat_map(|(rank, (kind, marks))| {
        (CONDITIONS.into_iter().zip(marks.chars())).map(move |(condition, mark)| Case {
            kind,
            condition,
            standing: (mark != '.').then_some((mark == 'x', rank)),
        })
    })
}

/// A cluster for each pair of cases, in which the intents `one` and `other` want the VM.
fn pairs() -> impl Iterator<Item = (Case, Case, World)> {
    let pairs = cases().flat_map(|one| cases().map(move |other| (one, other)));
    pairs.map(|(one, other)| {
        let mut world = World::new();
        world.state_intent("one", one);
        world.state_intent("other", other);
        (one, other, world)
    })
}

/// The VM `web`, whose machine and only disk are on `ash`, and whose standby is on `birch`.
struct World {
    state: State,
    record: DiskRecord,
}

fn host(name: &str) -> HostName {
    name.parse().unwrap()
}

fn web() -> Group {
    Group::Vm("web".to_owned())
}

fn avoid(hosts: &[&str]) -> Avoid {
    Avoid {
        hosts: hosts.iter().map(|name| host(name)).collect(),
        ..Avoid::default()
    }
}

impl World {
    fn new() -> Self {
        let (id, name) = (DiskId::from_u128(1), "db".parse().unwrap());
        let record = DiskRecord {
            vm: web().vm().cloned(),
            epoch: Epoch::UNINITIALIZED.next(),
            ..DiskRecord::new(id, name, 1 << 30, Origin::Zeroes, new_copy_on(&host("ash")))
        };
        let state = State::new(
            false,
            None,
            Some(jiff::SignedDuration::from_mins(10)),
            Default::default(),
        );
        let mut world = Self { state, record };
        world.add_host("ash", false);
        world.add_host("birch", false);
        let (location, mode) = (new_copy_on(&host("birch")), Mode::Async);
        world.change(&Change::AddStandby { location, mode });
        let machine = json!({
            "host": "ash", "is_running": true, "memory_bytes": 0, "autostart": false,
            "wants_disks": false, "leftovers": {},
        });
        world.put("vm/web", &machine);
        world
    }

    fn put(&mut self, key: &str, value: &impl Serialize) {
        let json = serde_json::to_vec(value).unwrap();
        let change = self.state.catalog.apply(key, Some(&json), Revision(1));
        assert!(change.is_some(), "{key} cannot be read");
    }

    fn change(&mut self, change: &Change) {
        self.record = self.record.apply(change, 0).unwrap().record;
        self.put(&format!("disk/{}", self.record.id), &self.record.clone());
    }

    fn add_host(&mut self, name: &str, cordoned: bool) {
        let registration =
            json!({ "rack": name, "peer_address": "", "nbd_address": "", "data_directory": "" });
        let entry =
            json!({ "registration": registration, "protocol_version": 10, "cordoned": cordoned });
        self.put(&format!("host/{name}"), &entry);
    }

    /// Adds an intent. If that names destinations, they are the hosts `ID` and `ID-standby`.
    fn state_intent(
        &mut self,
        id: &str,
        Case {
            kind, condition, ..
        }: Case,
    ) {
        let standby = format!("{id}-standby");
        self.add_host(id, condition == Barred);
        self.add_host(&standby, condition == Barred);
        // An aborted move holds back only the owner, so such an intent wants nothing only if it names no standby.
        let standbys_home = (condition != Aborted).then(|| host(&standby));
        let wish = match kind {
            Evacuation | Drain | Preparation if condition == Aborted => {
                Wish::Avoid(avoid(&["ash"]))
            }
            Evacuation | Drain | Preparation => Wish::Avoid(avoid(&["ash", "birch"])),
            VmMove | Scheduled | Following | Rebalance => Wish::Put(Put {
                group: web(),
                owner: Some(host(id)),
                standby: standbys_home.filter(|_| matches!(kind, Scheduled | Rebalance)),
                disks: Default::default(),
                may_go_elsewhere: false,
                leaves_machine: kind == Following,
                rank: 0,
            }),
            Return => {
                let of = format!("before-{id}");
                self.add_intent(&of, Wish::Avoid(avoid(&[id, &standby])), |it| {
                    (it.state, it.ended_at) = (EvacuationState::Completed, Some(it.started_at));
                    it.returned_by = Some(id.to_owned());
                });
                let disks = json!({ self.record.id.to_string(): { "owner": id, "standby": standbys_home } });
                let homes = json!({ "disks": disks, "machines": { "web": id } });
                self.put(&format!("homes/{of}/{id}"), &homes);
                Wish::Return { of }
            }
        };
        self.add_intent(id, wish, |it| {
            it.is_preparing = kind == Preparation;
            it.producer = match kind {
                Scheduled | Drain => Producer::Rollout("patch".to_owned()),
                Rebalance => Producer::Rebalance("even".to_owned()),
                _ => Producer::Operator,
            };
            it.state = match condition {
                Paused => EvacuationState::Paused,
                Cancelled => EvacuationState::Cancelled,
                _ => EvacuationState::Running,
            };
        });
        match condition {
            Aborted => self.add_aborted_move(self.new_move(id, kind)),
            Withdrawn => {
                drop((self.state.catalog).apply(&format!("intent/{id}"), None, Revision(1)))
            }
            _ => {}
        }
    }

    fn add_intent(&mut self, id: &str, wish: Wish, edit: impl FnOnce(&mut Intent)) {
        let mut intent = super::storing::new_intent(&self.state.at(0.0), wish, Producer::Operator);
        intent.id = id.to_owned();
        edit(&mut intent);
        self.put(&format!("intent/{id}"), &intent);
    }

    fn new_move(&self, id: &str, kind: Kind) -> Move {
        Move {
            evacuation: Some(id.to_owned()),
            background: kind == Preparation,
            is_return: !matches!(kind, Evacuation | Drain | Preparation),
            ..new_move(&self.record, &host(id))
        }
    }

    fn add_aborted_move(&mut self, job: Move) {
        let ending = Ending {
            state: MoveState::Aborted,
            error: None,
            move_stats: MoveStats::default(),
            are_stats_final: true,
            is_unheard: false,
            is_withdrawn: false,
            at: jiff::Timestamp::now(),
        };
        let key = format!("move/{}", job.id);
        self.put(&key, &MoveEntry::new(&self.record, job, Some(ending)));
    }

    /// Gives the disk this move in place of any other, and says what becomes of it.
    fn fate_of(&mut self, job: Move) -> String {
        self.record.moving = None;
        self.change(&Change::StartMove(job));
        let cluster = self.state.at(0.0);
        let disk = goal(&cluster, &web(), None).disks.remove(0);
        let mover = || &disk.mover().unwrap().id;
        match disk.fate.as_ref().unwrap() {
            Fate::Steered => format!("steered by {}", mover()),
            Fate::Inherited(heir) => format!("inherited by {}", heir.id),
            Fate::GivesWay => format!("gives way to {}", mover()),
            Fate::Left => "left".to_owned(),
            Fate::Unwanted(_) => "unwanted".to_owned(),
            Fate::Misdirected(_) => "misdirected".to_owned(),
        }
    }
}

/// Checks that `aim` belongs to the higher of two intents that `want` something, and has that intent's destination.
fn assert_won(
    aim: Option<&super::goal::Aim>,
    suffix: &str,
    cases: [Case; 2],
    want: impl Fn(Case) -> Option<(bool, usize)>,
) {
    let winner = aim.map(|aim| cases[usize::from(aim.intent.id == "other")]);
    assert_eq!(
        winner.and_then(&want),
        want(cases[0]).max(want(cases[1])),
        "{cases:?}"
    );
    assert_eq!(
        winner.is_some(),
        winner.and_then(&want).is_some(),
        "{cases:?}"
    );
    if let Some(aim) = aim {
        let named = (aim.intent.avoid().is_none()).then(|| host(&(aim.intent.id.clone() + suffix)));
        assert_eq!(aim.to, named, "{cases:?}");
    }
}

#[test]
fn a_vm_that_is_not_moving_goes_where_the_higher_intent_wants_it() {
    for (one, other, world) in pairs() {
        let cluster = world.state.at(0.0);
        let goal = goal(&cluster, &web(), None);
        assert_won(goal.disks[0].owner.as_ref(), "", [one, other], |it| {
            it.standing
        });
        let of_machine = |it: Case| it.standing.filter(|_| it.kind != Following);
        assert_won(goal.machine.as_ref(), "", [one, other], of_machine);
    }
}

/// This covers both orders of each pair, so it also shows that two intents never take a disk from each other in turn.
#[test]
fn a_move_gives_way_only_to_a_higher_intent_and_only_until_it_has_begun() {
    for (maker, rival, mut world) in pairs().filter(|it| it.0.condition != Aborted) {
        for admitted in [false, true] {
            let is_prepared = maker.kind == Preparation;
            let is_outranked = rival.standing > maker.standing;
            let expected = match rival.kind {
                Evacuation | Drain if is_prepared && is_outranked => "inherited by other",
                _ if maker.standing.is_none() => "unwanted",
                _ if is_outranked && (is_prepared || !admitted) => "gives way to other",
                _ => "steered by one",
            };
            let job = Move {
                admitted,
                ..world.new_move("one", maker.kind)
            };
            assert_eq!(
                world.fate_of(job),
                expected,
                "{maker:?} {rival:?} {admitted}"
            );
        }
    }
}

#[test]
fn no_intent_takes_the_disk_from_a_failover_or_from_an_operators_own_move() {
    for (one, other, mut world) in pairs() {
        for (may_fail_over, admitted) in [(true, true), (false, true), (false, false)] {
            let job = Move {
                may_fail_over,
                admitted,
                ..new_move(&world.record, &host("birch"))
            };
            assert_eq!(world.fate_of(job), "left", "{one:?} {other:?}");
        }
    }
}

/// A standby that is being evacuated waits neither for a host that is barred nor for its return.
#[test]
fn once_the_owner_has_arrived_its_standby_goes_where_the_higher_intent_wants_it() {
    let is_avoiding = |it: Case| matches!(it.kind, Evacuation | Drain | Preparation);
    for (one, other, mut world) in pairs().filter(|it| is_avoiding(it.1)) {
        world.record.owner.host = host("one");
        world.change(&Change::RehomeStandby(None));
        let is_emptied = other.kind != Preparation
            && !matches!(other.condition, Aborted | Cancelled | Withdrawn);
        let cluster = world.state.at(0.0);
        let goal = goal(&cluster, &web(), None);
        assert_won(
            goal.disks[0].standby.as_ref(),
            "-standby",
            [one, other],
            |it| {
                let wants = match (it.kind, it.condition) {
                    (VmMove | Following, _) | (_, Paused | Aborted | Cancelled | Withdrawn) => {
                        false
                    }
                    (Return, _) if is_emptied => false,
                    (_, Barred) => {
                        is_avoiding(it)
                            || matches!(other.condition, Paused | Aborted | Cancelled | Withdrawn)
                    }
                    _ => true,
                };
                // Any named host satisfies an evacuation too.
                let rank = TABLE.iter().rev().position(|row| row.0 == it.kind)?;
                wants.then_some((!is_avoiding(it), rank))
            },
        );
    }
}

#[test]
fn a_lost_standby_is_mended_under_every_pair_unless_it_is_kept_through_a_patch() {
    for (one, other, mut world) in pairs() {
        // No host has reported by this time, so the standby's is known to be down.
        let is_mended =
            |world: &World| goal(&world.state.at(UP_SECONDS), &web(), None).disks[0].needs_mending;
        assert!(is_mended(&world), "{one:?} {other:?}");
        world.change(&Change::ExcuseStandby(true));
        assert!(!is_mended(&world), "{one:?} {other:?}");
    }
}

#[test]
fn a_move_is_withdrawn_once_its_put_leaves_the_disk_where_it_is() {
    let mut world = World::new();
    world.add_host("one", false);
    for (to, fate) in [("one", "steered by one"), ("ash", "misdirected")] {
        let put = Put {
            group: web(),
            owner: Some(host(to)),
            standby: None,
            disks: Default::default(),
            may_go_elsewhere: false,
            leaves_machine: false,
            rank: 0,
        };
        world.add_intent("one", Wish::Put(put), |_| {});
        assert_eq!(world.fate_of(world.new_move("one", Scheduled)), fate);
    }
}

#[test]
fn only_an_operators_own_move_goes_on_to_a_host_whose_patch_has_failed() {
    for case in cases().filter(|it| it.condition == Running) {
        let mut world = World::new();
        world.state_intent("one", case);
        let mut entry = world.state.catalog.hosts[&host("one")].value.clone();
        (entry.cordoned, entry.is_cordoned_for_patch) = (true, true);
        world.put("host/one", &entry);
        let is_withdrawn = world.fate_of(world.new_move("one", case.kind)) == "misdirected";
        assert_eq!(
            is_withdrawn,
            !matches!(case.kind, VmMove | Following),
            "{case:?}"
        );
    }
}
