//! Model-checks the `GuestFence` that ships, together with the record's rules for attachments.
//!
//! Guests write through ash, which owns the disk, and later through birch. Every channel is slow.
//! A copy may receive any list of attachments that the record has ever held. A store and a write may each
//! take any time, and any process may write at any moment. [`memory`] checks what is left out here, which
//! is what those processes have in their caches.
//!
//! The ownership model shows that only one copy serves at a time. This model relies on that, so a
//! change of owner is one step here, after which no write through the former owner lands.
//!
//! Only the owner's copy is kept. Birch receives and stores lists while it is a replica too, but nothing
//! else depends on when it does. So the search lets it do all that between its win and its opening.

mod memory;
mod searches;

use stateright::{Model, Property};
use tidewater_ownership::{
    Access, Admission, AttachMode, AttachmentNumber, Attachments, Change, CopyId, DiskRecord,
    GuestFence, Mode, MoveStats, Position, Process, Requester, RunId, Sequence,
};

use crate::common::{
    ASH, BIRCH, CEDAR, FIRST, SIZE_BYTES, add_standby, location, promote, start_move,
    uninitialized_disk,
};
use crate::shared::{Shared, digest};

const CONFIRMED: &str = "no write lands after its guest's fence was confirmed";
const IN_ORDER: &str = "no write lands after a write of a later run";
const WAITS: &str = "a successor neither reads nor writes before its handover";
const ENDING: &str = "the last guest writes through the new owner";

/// Two writes are enough for one to overtake the other.
const WRITES_IN_PROGRESS_MAX: usize = 2;
const RUNS: [RunId; 4] = [run(1, 1), run(1, 2), run(2, 1), run(3, 1)];

const fn run(attachment: u32, count: u32) -> RunId {
    let attachment = AttachmentNumber(attachment);
    RunId { attachment, count }
}

/// A VM boots twice on ash, migrates to birch, and then gets to cedar in the `last` way.
fn story(last: AttachMode) -> Vec<Change> {
    let attach = |copy, mode| Change::Attach(location(copy).host, mode);
    let bind = |copy, run| Change::Bind {
        host: location(copy).host,
        run,
        process: Process::Remote,
    };
    let hand_over = |from, to: RunId| Change::HandOver {
        from: Some(from),
        to: to.attachment,
    };
    let [first, second, third, fourth] = RUNS;
    vec![
        attach(ASH, AttachMode::Exclusive),
        bind(ASH, first),
        bind(ASH, second),
        attach(BIRCH, AttachMode::Successor),
        bind(BIRCH, third),
        hand_over(second, third),
        attach(CEDAR, last),
        bind(CEDAR, fourth),
        hand_over(third, fourth),
    ]
}

/// What one search covers.
#[derive(Clone, Debug)]
struct Search {
    succession: Succession,
    /// The changes of the attachments, in order.
    story: Vec<Change>,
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
    /// How many of the story's changes have been made.
    told: usize,
    has_crashed: bool,

    /// The newest list that a controller could have told an operator was in force.
    confirmed: Shared<Attachments>,
    /// The newest run that has had a write land.
    newest_writer: Option<RunId>,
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
    ChangeAttachments,
    Receive { list: usize },
    AdvanceStore,
    OfferWrite(Requester),
    LandWrite(Requester),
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
        let list = self.record.attachments.clone();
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
        self.copy.gate = Gate::Won(self.record.attachments.clone());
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
        let run = match guest {
            Requester::Run(run) => Some(run),
            _ => None,
        };
        if GuestFence::new((*self.confirmed).clone()).refuses(guest, true) {
            self.broken_promise = Some(CONFIRMED);
        } else if run < self.newest_writer {
            self.broken_promise = Some(IN_ORDER);
        }
        self.newest_writer = self.newest_writer.max(run);
    }

    /// Confirms a list as early as a controller could, which is when the owner enforces it.
    fn confirm(&mut self) {
        let list = self.record.attachments.clone();
        let enforced = self.copy.fence.enforced();
        if enforced.includes(&list) && *self.confirmed != list {
            self.confirmed = Shared::new(list);
        }
    }

    fn serves_successor(&self) -> bool {
        self.record
            .attachments
            .successor()
            .is_some_and(|successor| {
                let guest = Requester::Run(successor.run());
                let admit = |access| self.copy.fence.clone().admit(guest, access);
                [Access::Read, Access::Write]
                    .map(admit)
                    .contains(&Admission::Admit)
            })
    }

    fn take(&mut self, search: &Search, step: Step) {
        let counts_writes = search.flaw != Some(Flaw::ForgetWritesInProgress);
        match step {
            Step::ChangeAttachments => {
                let change = &search.story[self.told];
                assert!(
                    self.compare_and_swap(change),
                    "the record accepts {change:?}"
                );
                self.told += 1;
            }
            Step::Receive { list } => {
                self.copy.fence.learn(&self.lists[list]);
            }
            Step::AdvanceStore => self.copy.advance_store(),
            Step::OfferWrite(guest) => {
                let copy = &mut *self.copy;
                if copy.fence.admit(guest, Access::Write) == Admission::Admit {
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
            told: 0,
            has_crashed: false,
            confirmed: Shared::new(Attachments::default()),
            newest_writer: None,
            broken_promise: None,
        };
        world.claim();
        vec![world]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        steps.extend((world.told < self.story.len()).then_some(Step::ChangeAttachments));
        let fence = &world.copy.fence;
        let is_new = |list: &usize| fence.clone().learn(&world.lists[*list]);
        let new_lists = (0..world.lists.len()).filter(is_new);
        steps.extend(new_lists.map(|list| Step::Receive { list }));
        steps.extend(fence.unenforced().map(|_| Step::AdvanceStore));
        steps.extend((!world.has_crashed).then_some(Step::Crash));
        let owner = &world.copy;
        match owner.gate {
            Gate::Closed => steps.push(Step::Claim),
            Gate::Won(_) => steps.push(Step::Open),
            Gate::Open if owner.writes.len() < WRITES_IN_PROGRESS_MAX => {
                steps.push(Step::OfferWrite(Requester::Plain));
                steps.extend(RUNS.map(Requester::Run).map(Step::OfferWrite));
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
            Property::always(WAITS, |_, world: &World| !world.serves_successor()),
            Property::sometimes(ENDING, |_, world: &World| {
                world.owner() == BIRCH
                    && world.newest_writer.as_ref() == RUNS.last()
                    && world.has_crashed
            }),
        ]
    }
}
