//! Checks what one host can do by lying in a roll call. The other hosts tell the truth about a
//! state that a random walk has reached.

use std::collections::HashSet;

use tidewater_ownership::{
    Answer, Attendance, CopyId, DiskRecord, DurableEpochs, Epoch, KeepReason, Position, RecordMark,
    ReplicaNotes, Sequence, Validity,
};

use crate::controller::Roll;
use crate::scenario::{HOSTS, HostId, Scenario};
use crate::search::{Random, wander};
use crate::world::{LocalCopy, SIZE_BYTES, World, location, name};

/// The controller ignores a copy that says it has won more than this.
const EPOCH_MAX: u64 = 1 << 52;

/// Returns an answer that `liar` has made up. It may use the id of any copy, but has no proof.
fn lie(liar: HostId, world: &World, near: Epoch, random: &mut Random) -> Answer {
    let ids = Vec::from_iter((0..=world.last_id).map(CopyId));
    let epochs = [
        0,
        1,
        near.0.saturating_sub(1),
        near.0,
        near.0 + 1,
        EPOCH_MAX,
    ]
    .map(Epoch);
    let position = |random: &mut Random| Position {
        epoch: random.pick(&[&epochs[..], &[Epoch(u64::MAX)]].concat()),
        sequence: Sequence(random.pick(&[0, 1, u64::MAX])),
    };
    let noted = location(random.pick(&HOSTS), random.pick(&ids));
    Answer {
        location: location(liar, random.pick(&ids)),
        epochs: DurableEpochs {
            won: random.pick(&epochs),
            asked: position(random).epoch,
            fence: position(random).epoch,
            validity: random.pick(&[
                Validity::Live,
                Validity::Live,
                Validity::Stale,
                Validity::Quarantined,
            ]),
        },
        position: position(random),
        furthest: position(random),
        doubt: random.pick(&[None, Some(0), Some(7)]),
        is_serving: random.one_in(2),
        has_point: random.one_in(2),
        has_proof: false,
        may_predate_registry: true,
        may_be_incomplete: false,
        notes: ReplicaNotes {
            in_sync: Some((noted.copy, random.pick(&epochs))),
            replicas: Vec::from_iter(random.one_in(2).then_some(noted)),
            gaps: Default::default(),
            seen: RecordMark {
                generation: random.pick(&[0, world.generation, u64::MAX]),
                version: random.pick(&[0, u64::MAX]),
            },
        },
        kept: random.one_in(8).then_some(KeepReason::Diverged),
        no_loss_since: random.one_in(2).then(|| position(random).epoch),
        size_bytes: SIZE_BYTES,
        attachments: Default::default(),
    }
}

/// Returns whether the recorded owner may still serve, for all that the roll call knows.
fn may_serve(record: &DiskRecord, roll: Roll, answers: &[Answer]) -> bool {
    let is_heard = |host| name(host) == record.owner.host && roll[host] == Attendance::Answered;
    let is_live = |answer: &Answer| {
        answer.location == record.owner && answer.epochs.validity == Validity::Live
    };
    !record.is_written_off() && (!HOSTS.into_iter().any(is_heard) || answers.iter().any(is_live))
}

/// Holds a roll call in which one host lies, and panics if the result is not safe.
pub(crate) fn check_lies(scenario: &Scenario, random: &mut Random) {
    let mut world = wander(scenario, random.below(60), random).world;
    if random.one_in(2) {
        world.start_cold(scenario);
    }
    let Some(before) = world.record.clone() else {
        return;
    };
    let liar = random.pick(&HOSTS);
    let others = [Attendance::Answered, Attendance::Waived, Attendance::Silent];
    let mut roll = HOSTS.map(|_| others[random.below(3) * random.below(2)]);
    roll[liar] = Attendance::Answered;
    let mut answers = world.answers(roll);
    answers.retain(|answer| answer.location.host != name(liar));
    for _ in 0..=random.below(3) {
        let lie = lie(liar, &world, before.epoch, random);
        answers.retain(|answer| answer.location != lie.location);
        answers.insert(random.below(answers.len() + 1), lie);
    }

    for _ in 0..4 {
        let record = world.record.clone().expect("it was there");
        let story = || format!("{roll:?}\n{answers:?}\n{:?}", *record);
        let next = world.hold(roll, &answers, None, |call| {
            let settlement = record.settle(call);
            let candidates = record.candidates(call);
            for chosen in candidates.iter().filter(|_| settlement.wait.is_some()) {
                assert!(
                    has_one_role_each(&record.force_start(chosen, call)),
                    "{}",
                    story()
                );
            }
            settlement.record
        });
        let Some(next) = next else { return };
        assert!(has_one_role_each(&next), "{}", story());
        if next.owner.host == name(liar) && record.owner.host != name(liar) {
            assert!(!may_serve(&record, roll, &answers), "{}", story());
            // A source vouches for the one copy that it can have handed the disk to.
            let has_asked = |(_, copy): (_, &LocalCopy)| {
                copy.id == next.owner.copy && copy.machine.epochs().asked > record.epoch
            };
            let is_heir = world
                .copies()
                .filter(|(host, _)| *host == liar)
                .any(has_asked);
            assert!(record.is_hearsay() || is_heir, "{}", story());
        } else {
            let trusts = |record: &DiskRecord| record.trusts(name(liar).as_str());
            let is_attached = next.attached.contains(&name(liar));
            assert!(
                trusts(&record) || !trusts(&next) || is_attached,
                "{}",
                story()
            );
        }
        world.store_settlement(next, scenario);
    }
    panic!(
        "the record keeps changing: {answers:?}\n{:?}\n{:?}",
        *before,
        world.record.as_deref()
    );
}

fn has_one_role_each(record: &DiskRecord) -> bool {
    let mut seen = HashSet::new();
    record.copies().all(|(at, _)| seen.insert(at.copy))
}
