//! Model-checks how a disk's record and its two copies agree on snapshots, with the rules that ship.
//!
//! A copy hears of the record at any moment, and the controller acts on reports of any age. The registry may start cold,
//! be restored from a backup, or be lost. The simulation checks that a snapshot shows the right bytes. This model checks
//! that no copy releases one that an operator still counts on, and that a deleted one stays deleted.

use std::collections::BTreeSet;

use stateright::{Checker, Model, Property};
use tidewater_ownership::{
    Change, CopyId, CopyLocation, DiskId, DiskRecord, Epoch, Origin, Refusal, SNAPSHOTS_MAX,
    Snapshot, SnapshotChange, SnapshotId, SnapshotReport,
};

const KEPT: &str = "the owner holds each snapshot that was confirmed and not deleted";
const STAYS_DELETED: &str = "a deleted snapshot is listed again only if the registry has gone back";
const FOUND: &str = "at rest, the record lists just what the owner holds, or has yet to confirm";
const ADOPTED: &str = "a forgotten snapshot is adopted";
const OWNER: usize = 0;
const STANDBY: usize = 1;

/// A rule of the real system that a search leaves out, to show that it is needed.
#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    /// A copy releases whatever a later record lacks.
    AbsenceDeletes,
    /// A tombstone goes once no report has its snapshot, however old those reports are.
    PrunesOnAnyReport,
}

struct Disk {
    attempts: u64,
    cold_starts: u64,
    flaw: Option<Flaw>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Copy {
    record: DiskRecord,
    held: Vec<Snapshot>,
    /// The latest report that the controller has of it.
    report: Option<SnapshotReport>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    record: DiskRecord,
    backup: Option<DiskRecord>,
    copies: [Copy; 2],
    attempts: u64,
    /// What operators have been told.
    confirmed: BTreeSet<SnapshotId>,
    deleted: BTreeSet<SnapshotId>,
    has_adopted: bool,
}

#[derive(Clone, Debug, PartialEq)]
enum Step {
    Begin,
    Take(Snapshot),
    Confirm(SnapshotId),
    Expire(SnapshotId),
    Delete(SnapshotId),
    Send(Snapshot),
    Learn(usize),
    Report(usize),
    Adopt(Snapshot),
    Prune,
    Backup,
    Restart,
    Restore,
}

fn new_record() -> DiskRecord {
    let owner = CopyLocation {
        host: "ash".parse().unwrap(),
        copy: CopyId(OWNER as u64),
    };
    let name = "db".parse().unwrap();
    DiskRecord {
        epoch: Epoch(1),
        ..DiskRecord::new(DiskId::nil(), name, 1 << 20, Origin::Zeroes, owner)
    }
}

fn changed(record: &DiskRecord, change: SnapshotChange) -> Result<DiskRecord, Refusal> {
    Ok(record.apply(&Change::Snapshot(change), 0)?.record)
}

fn begin(id: u64, name: &str) -> SnapshotChange {
    SnapshotChange::Begin {
        id: SnapshotId(id),
        name: name.parse().unwrap(),
        disks: 1,
    }
}

fn confirm(id: SnapshotId) -> SnapshotChange {
    SnapshotChange::Confirm {
        id,
        owner: CopyId(OWNER as u64),
        size_bytes: 1 << 20,
    }
}

impl Copy {
    fn holds(&self, id: SnapshotId) -> bool {
        self.held.iter().any(|it| it.id == id)
    }

    fn report(&self, index: usize) -> SnapshotReport {
        SnapshotReport::new(Some(&self.record), CopyId(index as u64), &self.held, &[], 0)
    }
}

impl Model for Disk {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let copy = Copy {
            record: new_record(),
            held: Vec::new(),
            report: None,
        };
        vec![State {
            record: new_record(),
            backup: None,
            copies: [copy.clone(), copy],
            attempts: 0,
            confirmed: BTreeSet::new(),
            deleted: BTreeSet::new(),
            has_adopted: false,
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let ([owner, standby], snapshots) = (&state.copies, &state.record.snapshots);
        steps.extend((state.attempts < self.attempts).then_some(Step::Begin));
        let ordered = owner.record.snapshots.pending.iter();
        steps.extend((ordered.filter(|it| !owner.holds(it.id)).cloned()).map(Step::Take));
        for Snapshot { id, listed, .. } in &snapshots.pending {
            // The request that waits for the owner ends with its controller.
            let is_awaited = listed.generation == state.record.generation;
            steps.extend((is_awaited && owner.holds(*id)).then_some(Step::Confirm(*id)));
            steps.push(Step::Expire(*id));
        }
        steps.extend(snapshots.taken.iter().map(|it| Step::Delete(it.id)));
        let is_wanted =
            |it: &&Snapshot| standby.record.wants_snapshot(it.id) && !standby.holds(it.id);
        steps.extend((owner.held.iter().filter(is_wanted).cloned()).map(Step::Send));
        for (index, copy) in state.copies.iter().enumerate() {
            steps.extend([Step::Learn(index), Step::Report(index)]);
            let forgotten = copy.report.iter().flat_map(|it| it.forgotten.clone());
            steps.extend(forgotten.map(Step::Adopt));
        }
        steps.extend((!snapshots.deleted.is_empty()).then_some(Step::Prune));
        if state.record.generation < self.cold_starts {
            steps.extend(state.backup.is_none().then_some(Step::Backup));
            steps.extend([Step::Restart, Step::Restore]);
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        let mut change = None;
        match step {
            Step::Begin => {
                state.attempts += 1;
                change = Some(begin(state.attempts, "nightly"));
            }
            Step::Take(snapshot) => state.copies[OWNER].held.push(snapshot),
            Step::Send(snapshot) => state.copies[STANDBY].held.push(snapshot),
            Step::Confirm(id) => {
                state.confirmed.insert(id);
                change = Some(confirm(id));
            }
            Step::Expire(id) => change = Some(SnapshotChange::Expire(id)),
            Step::Delete(id) => {
                state.confirmed.remove(&id);
                state.deleted.insert(id);
                change = Some(SnapshotChange::Delete(id));
            }
            Step::Learn(index) => {
                let (copy, record) = (&mut state.copies[index], &state.record);
                copy.record = record.clone();
                copy.held.retain(|it| match self.flaw {
                    Some(Flaw::AbsenceDeletes) => record.wants_snapshot(it.id),
                    _ => !record.disowns_snapshot(it),
                });
            }
            Step::Report(index) => {
                state.copies[index].report = Some(state.copies[index].report(index));
            }
            Step::Adopt(snapshot) => {
                state.has_adopted |= state.confirmed.contains(&snapshot.id);
                change = Some(SnapshotChange::Adopt(snapshot));
            }
            Step::Prune => {
                let [one, other] = state.copies.each_ref().map(|it| it.report.as_ref());
                let (one, other) = (one?, other?);
                let through = match self.flaw {
                    Some(Flaw::PrunesOnAnyReport) => {
                        (one.held.is_empty() && other.held.is_empty()).then(|| state.record.mark())
                    }
                    _ => one.as_of.min(other.as_of),
                }?;
                let mut tombstones = state.record.snapshots.deleted.iter();
                tombstones.find(|(_, made)| *made <= through)?;
                change = Some(SnapshotChange::Prune(through));
            }
            Step::Backup => state.backup = Some(state.record.clone()),
            Step::Restart | Step::Restore => {
                if step == Step::Restore {
                    // Without a backup, the record is rebuilt from what the copies say.
                    state.record = state.backup.clone().unwrap_or_else(new_record);
                    state.deleted.clear();
                }
                state.record.generation = before.record.generation + 1;
                (state.copies.iter_mut()).for_each(|it| it.report = None);
            }
        }
        if let Some(change) = change {
            state.record = changed(&state.record, change).ok()?;
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(KEPT, |_, state: &State| {
                (state.confirmed.iter()).all(|id| state.copies[OWNER].holds(*id))
            }),
            Property::always(STAYS_DELETED, |_, state: &State| {
                (state.deleted.iter()).all(|id| !state.record.wants_snapshot(*id))
            }),
            Property::always(FOUND, |model: &Self, state: &State| {
                let mut steps = Vec::new();
                model.actions(state, &mut steps);
                let is_due = |step: Step| {
                    matches!(step, Step::Learn(_) | Step::Report(_) | Step::Adopt(_))
                        && model.next_state(state, step).is_some()
                };
                let mut held = state.copies.iter().flat_map(|it| &it.held);
                steps.into_iter().any(is_due)
                    || (held.all(|it| state.record.wants_snapshot(it.id))
                        && (state.confirmed.iter()).all(|id| state.record.snapshot(*id).is_some()))
            }),
            Property::sometimes(ADOPTED, |_, state: &State| state.has_adopted),
        ]
    }
}

fn check(attempts: u64, cold_starts: u64, flaw: Option<Flaw>) -> impl Checker<Disk> {
    let disk = Disk {
        attempts,
        cold_starts,
        flaw,
    };
    let checker = disk.checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker
}

#[test]
fn a_snapshot_goes_only_when_it_is_deleted_and_then_for_good() {
    check(1, 2, None).assert_properties();
    check(2, 0, None).assert_no_discovery(FOUND);
    // This has five million states.
    if std::env::var_os("TIDEWATER_MODEL_DEPTH").is_some() {
        check(2, 1, None).assert_properties();
    }
}

#[test]
fn a_copy_that_takes_absence_for_a_deletion_is_caught() {
    check(1, 1, Some(Flaw::AbsenceDeletes)).assert_any_discovery(KEPT);
}

#[test]
fn a_tombstone_that_goes_on_an_old_report_is_caught() {
    check(1, 1, Some(Flaw::PrunesOnAnyReport)).assert_any_discovery(STAYS_DELETED);
}

fn taken(record: &DiskRecord, id: u64, name: &str) -> Result<DiskRecord, Refusal> {
    changed(&changed(record, begin(id, name))?, confirm(SnapshotId(id)))
}

#[test]
fn a_disk_has_as_many_snapshots_as_its_limit_says() {
    let mut record = new_record();
    for id in 0..SNAPSHOTS_MAX as u64 {
        record = taken(&record, id, &id.to_string()).unwrap();
    }
    assert_eq!(taken(&record, 999, "more"), Err(Refusal::Snapshots));
    let record = changed(&record, SnapshotChange::Delete(SnapshotId(7))).unwrap();
    assert!(taken(&record, 999, "more").is_ok());
}

#[test]
fn a_forgotten_snapshot_takes_no_name_from_a_listed_one() {
    let name = "n".repeat(128);
    let forgotten = taken(&new_record(), 1, &name).unwrap().snapshots.taken[0].clone();
    let restored = DiskRecord {
        generation: 1,
        ..new_record()
    };
    let record = taken(&restored, 2, &name).unwrap();
    let record = changed(&record, SnapshotChange::Adopt(forgotten)).unwrap();
    let listed = Vec::from_iter(
        record
            .snapshots
            .taken
            .iter()
            .map(|it| (it.id.0, it.name.to_string())),
    );
    let renamed = format!("{}-0000000000000001", &name[..100]);
    assert_eq!(listed, [(1, renamed), (2, name)]);
}

#[test]
fn a_copy_that_has_lost_the_disk_confirms_no_snapshot() {
    let mut record = changed(&new_record(), begin(1, "nightly")).unwrap();
    record.owner.copy = CopyId(9);
    assert!(changed(&record, confirm(SnapshotId(1))).is_err());
}

#[test]
fn a_deleted_disk_lists_no_snapshot_and_adopts_none() {
    let record = taken(&new_record(), 1, "nightly").unwrap();
    let mut deleted = record.apply(&Change::Delete, 0).unwrap().record;
    deleted.generation += 1;
    assert!(deleted.snapshots.is_empty());
    assert!(!deleted.has_forgotten_snapshot(&record.snapshots.taken[0]));
}
