//! Model-checks the `GuestFence` that ships, together with the record's rules for attachments.
//!
//! Guests write through ash, which owns the disk, and later through birch. Every channel is slow.
//! A copy may receive any list of attachments that the record has ever held. A store, a write and a
//! takeover may each take any time, and a takeover may arrive after its sender has crashed.
//!
//! The ownership model shows that only one copy serves at a time. This model relies on that, so a
//! change of owner is one step here, after which no write through the former owner lands.
//!
//! Only the owner's copy is kept. Birch receives and stores lists while it is a replica too, but nothing
//! else depends on when it does. So the search lets it do all that between its win and its opening.

use stateright::{Checker, HasDiscoveries, Model, Property};
use tidewater_ownership::{
    Admission, AttachMode, AttachmentNumber, Attachments, Change, CopyId, DiskRecord, GuestFence,
    Mode, MoveStats, Position, Requester, Sequence,
};

use crate::common::{
    ASH, BIRCH, CEDAR, FIRST, SIZE_BYTES, add_standby, location, promote, start_move,
    uninitialized_disk,
};
use crate::shared::{Shared, digest};

const CONFIRMED: &str = "no write lands after its guest's fence was confirmed";
const IN_ORDER: &str = "no write lands after a write of its guest's successor";
const ENDING: &str = "the last guest writes through the new owner";

/// Two writes are enough for one to overtake the other.
const WRITES_IN_PROGRESS_MAX: usize = 2;
const LAST_GUEST: AttachmentNumber = AttachmentNumber(3);
const GUESTS: [Requester; 4] = [
    Requester::Plain,
    Requester::Attached(AttachmentNumber(1)),
    Requester::Attached(AttachmentNumber(2)),
    Requester::Attached(LAST_GUEST),
];

/// What one search covers. It always allows one crash of either owner.
#[derive(Clone, Copy, Debug)]
struct Search {
    succession: Succession,
    /// The modes in which the disk is attached to ash, to birch and to cedar, in that order.
    modes: [AttachMode; 3],
    flaw: Option<Flaw>,
}

/// How birch gets the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Succession {
    /// Ash hands it over, once its gate has drained.
    Move,
    /// Birch is a sync standby, and fences ash while writes are in progress there.
    Promotion,
}

/// A rule left out on purpose, to show that the search would notice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Flaw {
    /// A write counts as finished as soon as it has been admitted.
    ForgetWritesInProgress,
    /// A copy opens its gate without learning the attachments in the record that let it.
    OpenBeforeLearning,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    record: Shared<DiskRecord>,
    /// Every list of attachments that the record has held.
    lists: Shared<Vec<Attachments>>,
    /// The owner's copy.
    copy: Shared<DiskCopy>,
    /// Every takeover that has been sent and could still change the record, in a fixed order.
    takeovers: Vec<(CopyId, AttachmentNumber)>,
    guests_attached: usize,
    has_crashed: bool,

    /// The newest list that a controller could have told an operator was in force.
    confirmed: Shared<Attachments>,
    /// The newest attachment that has had a write land.
    newest_writer: AttachmentNumber,
    broken_promise: Option<&'static str>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct DiskCopy {
    fence: GuestFence,
    /// The list that survives a crash.
    stored: Attachments,
    store: Store,
    gate: Gate,
    /// The writes that have been admitted and have yet to land, in a fixed order.
    writes: Vec<Requester>,
}

/// How far the copy's loop has got with storing a list and enforcing it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
enum Store {
    #[default]
    Idle,
    Writing(Attachments),
    Enforcing,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
enum Gate {
    #[default]
    Closed,
    /// The copy has won an epoch. The answer is on its way, and its record has this list.
    Won(Attachments),
    Open,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    AttachNextGuest,
    Receive { list: usize },
    AdvanceStore,
    OfferWrite(Requester),
    LandWrite(Requester),
    SendTakeover,
    LandTakeover(CopyId, AttachmentNumber),
    Claim,
    Open,
    ChangeOwner,
    Crash,
}

impl World {
    fn owner(&self) -> CopyId {
        self.record.owner.copy
    }

    /// Applies `change`, unless the record refuses it, and returns whether it did.
    fn compare_and_swap(&mut self, change: &Change) -> bool {
        let Ok(applied) = self.record.apply(change, 0) else {
            return false;
        };
        self.record = Shared::new(DiskRecord {
            version: 0,
            ..applied.record
        });
        let list = self.record.attachments();
        if !self.lists.contains(&list) {
            self.lists.push(list);
        }
        true
    }

    fn win_epoch(&mut self, change: &Change) {
        assert!(
            self.compare_and_swap(change),
            "nobody else asks for the epoch"
        );
        self.copy.gate = Gate::Won(self.record.attachments());
    }

    fn claim(&mut self) {
        let copy = self.owner();
        let from = self.record.epoch;
        self.win_epoch(&Change::Claim {
            copy,
            from,
            lost_writes: false,
            size_bytes: SIZE_BYTES,
        });
    }

    fn change_owner(&mut self, succession: Succession) {
        let from = self.record.epoch;
        let (preparations, change) = match succession {
            Succession::Move => (
                vec![start_move(FIRST, BIRCH)],
                Change::Commit {
                    copy: BIRCH,
                    from,
                    id: FIRST,
                    move_stats: MoveStats::default(),
                },
            ),
            Succession::Promotion => {
                let listed_at = Position {
                    epoch: from,
                    sequence: Sequence(0),
                };
                let enroll = Change::MarkInSync {
                    copy: ASH,
                    standby: BIRCH,
                    from: listed_at,
                };
                (
                    vec![
                        add_standby(BIRCH, Mode::Sync),
                        enroll,
                        promote(FIRST, BIRCH),
                    ],
                    Change::Failover {
                        copy: BIRCH,
                        from,
                        id: FIRST,
                        lost_writes: false,
                    },
                )
            }
        };
        for preparation in &preparations {
            assert!(
                self.compare_and_swap(preparation),
                "the record accepts {preparation:?}"
            );
        }
        *self.copy = DiskCopy::default();
        self.win_epoch(&change);
    }

    fn land_write(&mut self, guest: Requester) {
        match guest {
            Requester::Attached(number) if self.confirmed.is_fenced(number) => {
                self.broken_promise = Some(CONFIRMED);
            }
            Requester::Attached(number) if number < self.newest_writer => {
                self.broken_promise = Some(IN_ORDER);
            }
            Requester::Attached(number) => self.newest_writer = number,
            // No story detaches a guest, so the first attachment ends plain writes for good.
            Requester::Plain if self.confirmed.writer().is_some() => {
                self.broken_promise = Some(CONFIRMED);
            }
            Requester::Plain if self.newest_writer != AttachmentNumber::NONE => {
                self.broken_promise = Some(IN_ORDER);
            }
            Requester::Plain => {}
        }
    }

    /// Confirms a list as early as a controller could, which is when the owner enforces it.
    fn confirm(&mut self) {
        let list = self.record.attachments();
        let enforced = self.copy.fence.enforced();
        if enforced.includes(&list) && *self.confirmed != list {
            self.confirmed = Shared::new(list);
        }
    }

    /// A takeover that the record refuses is refused for good, and one that has won changes nothing.
    fn forget_spent_takeovers(&mut self) {
        let record = &self.record;
        self.takeovers.retain(|&(copy, attachment)| {
            let applied = record.apply(&Change::TakeOver { copy, attachment }, 0);
            applied.is_ok_and(|after| after.record.attachments != record.attachments)
        });
    }

    fn take(&mut self, search: &Search, step: Step) {
        let owner = self.owner();
        let counts_writes = search.flaw != Some(Flaw::ForgetWritesInProgress);
        match step {
            Step::AttachNextGuest => {
                let host = location([ASH, BIRCH, CEDAR][self.guests_attached]).host;
                let attach = Change::Attach(host, search.modes[self.guests_attached]);
                assert!(
                    self.compare_and_swap(&attach),
                    "the record accepts {attach:?}"
                );
                self.guests_attached += 1;
            }
            Step::Receive { list } => {
                self.copy.fence.learn(&self.lists[list]);
            }
            Step::AdvanceStore => self.copy.advance_store(),
            Step::OfferWrite(guest) => {
                let copy = &mut *self.copy;
                if copy.fence.admit(guest, true) == Admission::Admit {
                    copy.writes.push(guest);
                    copy.writes.sort_by_key(digest);
                    if !counts_writes {
                        copy.fence.finish_write();
                    }
                }
            }
            Step::LandWrite(guest) => {
                self.land_write(guest);
                let copy = &mut *self.copy;
                let position = copy.writes.iter().position(|write| *write == guest);
                copy.writes
                    .remove(position.expect("the write is in progress"));
                if counts_writes {
                    copy.fence.finish_write();
                }
            }
            Step::SendTakeover => {
                let wanted = self.copy.fence.wanted_takeover();
                self.takeovers
                    .extend(wanted.map(|attachment| (owner, attachment)));
                self.takeovers.sort_unstable();
                self.takeovers.dedup();
            }
            Step::LandTakeover(copy, attachment) => {
                self.compare_and_swap(&Change::TakeOver { copy, attachment });
            }
            Step::Claim => self.claim(),
            Step::Open => {
                let copy = &mut *self.copy;
                if let Gate::Won(list) = std::mem::replace(&mut copy.gate, Gate::Open)
                    && search.flaw != Some(Flaw::OpenBeforeLearning)
                {
                    copy.fence.learn(&list);
                }
            }
            Step::ChangeOwner => self.change_owner(search.succession),
            Step::Crash => {
                self.has_crashed = true;
                let stored = self.copy.stored.clone();
                let fence = GuestFence::new(stored.clone());
                *self.copy = DiskCopy {
                    fence,
                    stored,
                    ..DiskCopy::default()
                };
            }
        }
        self.forget_spent_takeovers();
        self.confirm();
    }
}

impl DiskCopy {
    fn advance_store(&mut self) {
        self.store = match std::mem::take(&mut self.store) {
            Store::Idle => self
                .fence
                .unenforced()
                .cloned()
                .map_or(Store::Idle, Store::Writing),
            Store::Writing(list) => {
                self.stored = list;
                Store::Enforcing
            }
            Store::Enforcing if self.fence.enforce(&self.stored) => Store::Idle,
            Store::Enforcing => Store::Enforcing,
        };
    }
}

impl Model for Search {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let mut world = World {
            record: Shared::new(uninitialized_disk()),
            lists: Shared::new(Vec::new()),
            copy: Shared::new(DiskCopy::default()),
            takeovers: Vec::new(),
            guests_attached: 0,
            has_crashed: false,
            confirmed: Shared::new(Attachments::default()),
            newest_writer: AttachmentNumber::NONE,
            broken_promise: None,
        };
        world.claim();
        vec![world]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        steps.extend((world.guests_attached < self.modes.len()).then_some(Step::AttachNextGuest));
        steps.extend(
            world
                .takeovers
                .iter()
                .map(|&(copy, guest)| Step::LandTakeover(copy, guest)),
        );
        let fence = &world.copy.fence;
        let is_new = |list: &usize| fence.clone().learn(&world.lists[*list]);
        let new_lists = (0..world.lists.len()).filter(is_new);
        steps.extend(new_lists.map(|list| Step::Receive { list }));
        steps.extend(fence.unenforced().map(|_| Step::AdvanceStore));
        steps.extend(fence.wanted_takeover().map(|_| Step::SendTakeover));
        steps.extend((!world.has_crashed).then_some(Step::Crash));
        let owner = &world.copy;
        match owner.gate {
            Gate::Closed => steps.push(Step::Claim),
            Gate::Won(_) => steps.push(Step::Open),
            Gate::Open if owner.writes.len() < WRITES_IN_PROGRESS_MAX => {
                steps.extend(GUESTS.map(Step::OfferWrite));
            }
            Gate::Open => {}
        }
        steps.extend(owner.writes.iter().copied().map(Step::LandWrite));
        let may_change_owner = self.succession == Succession::Promotion || owner.writes.is_empty();
        steps.extend((world.owner() == ASH && may_change_owner).then_some(Step::ChangeOwner));
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        next.take(self, step);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(CONFIRMED, |_, world: &World| {
                world.broken_promise != Some(CONFIRMED)
            }),
            Property::always(IN_ORDER, |_, world: &World| {
                world.broken_promise != Some(IN_ORDER)
            }),
            Property::sometimes(ENDING, |_, world: &World| {
                world.owner() == BIRCH && world.newest_writer == LAST_GUEST && world.has_crashed
            }),
        ]
    }
}

impl Search {
    /// A guest migrates from ash to birch, and is then started on cedar by force.
    fn migration_then_force(succession: Succession) -> Self {
        let modes = [
            AttachMode::Exclusive,
            AttachMode::Migrating,
            AttachMode::Force,
        ];
        Self {
            succession,
            modes,
            flaw: None,
        }
    }

    fn keeps_every_promise(self) {
        let done = self
            .checker()
            .finish_when(HasDiscoveries::AnyFailures)
            .spawn_bfs()
            .join();
        let test = std::thread::current();
        println!(
            "{}: {} states",
            test.name().unwrap_or_default(),
            done.unique_state_count()
        );
        done.assert_properties();
    }

    /// Prints a shortest way to break the promise.
    fn breaks(self, promise: &'static str) {
        let found = HasDiscoveries::AllOf([promise].into());
        let done = self.checker().finish_when(found).spawn_bfs().join();
        println!(
            "not kept: {promise}\n{}",
            done.assert_any_discovery(promise)
        );
    }
}

#[test]
fn a_migration_and_a_forced_attachment_fence_through_a_change_of_owner_and_a_crash() {
    for succession in [Succession::Move, Succession::Promotion] {
        Search::migration_then_force(succession).keeps_every_promise();
    }
}

#[test]
fn two_migrations_fence_through_a_change_of_owner_and_a_crash() {
    let modes = [
        AttachMode::Exclusive,
        AttachMode::Migrating,
        AttachMode::Migrating,
    ];
    for succession in [Succession::Move, Succession::Promotion] {
        Search {
            succession,
            modes,
            flaw: None,
        }
        .keeps_every_promise();
    }
}

#[test]
fn a_fence_that_ignores_writes_in_progress_is_confirmed_too_soon() {
    let flaw = Some(Flaw::ForgetWritesInProgress);
    Search {
        flaw,
        ..Search::migration_then_force(Succession::Move)
    }
    .breaks(CONFIRMED);
}

#[test]
fn a_new_owner_that_opens_before_it_learns_the_fences_lets_an_old_guest_write() {
    let flaw = Some(Flaw::OpenBeforeLearning);
    Search {
        flaw,
        ..Search::migration_then_force(Succession::Promotion)
    }
    .breaks(IN_ORDER);
}
