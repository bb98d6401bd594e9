//! Model-checks the `GuestFence` that ships, together with the record's rules for attachments.
//!
//! Guests write through ash, which owns the disk, and later through birch. Every channel is slow.
//! A copy may receive any list of attachments that the record has ever held. A store, a write and a
//! newcomer's step may each take any time, and a step may arrive after its sender has crashed. Any
//! guest may write at any moment. In the searches about second boots, one newcomer may also read at
//! any moment, and its older guests may be found to be running.
//!
//! The ownership model shows that only one copy serves at a time. This model relies on that, so a
//! change of owner is one step here, after which no write through the former owner lands.
//!
//! Only the owner's copy is kept. Birch receives and stores lists while it is a replica too, but nothing
//! else depends on when it does. So the search lets it do all that between its win and its opening.

mod searches;

use stateright::{Model, Property};
use tidewater_ownership::{
    Access, Admission, AttachMode, Attachment, AttachmentNumber, Attachments, Change, CopyId,
    DiskRecord, GuestFence, Mode, MoveStats, NewcomerStage, NewcomerStep, Position, Requester,
    Sequence,
};

use crate::common::{
    ASH, BIRCH, CEDAR, FIRST, SIZE_BYTES, add_standby, location, promote, start_move,
    uninitialized_disk,
};
use crate::shared::{Shared, digest};

const CONFIRMED: &str = "no write lands after its guest's fence was confirmed";
const IN_ORDER: &str = "no write lands after a write of its guest's successor";
const CURRENT: &str = "no guest writes if another has written since it first read";
const MIGRATES: &str =
    "a newcomer is taken for a second boot only if another guest went on running";
const SECOND_BOOT: &str =
    "an older guest writes through the new owner after a second boot is fenced";
const ENDING: &str = "the last guest writes through the new owner";

/// Two writes are enough for one to overtake the other.
const WRITES_IN_PROGRESS_MAX: usize = 2;
const GUESTS: [Requester; 4] = [
    Requester::Plain,
    Requester::Attached(AttachmentNumber(1)),
    Requester::Attached(AttachmentNumber(2)),
    Requester::Attached(AttachmentNumber(3)),
];

/// What one search covers.
#[derive(Clone, Copy, Debug)]
struct Search {
    succession: Succession,
    /// The modes in which the disk is attached to ash, to birch and to cedar, in that order.
    modes: &'static [AttachMode],
    /// Whether the last guest may read, and so turn out to be a second boot.
    has_reads: bool,
    /// How many of the attachments the owner enforces already when the search starts.
    attached_at_start: usize,
    /// Whether either owner may crash, once.
    may_crash: bool,
    /// Whether the first guest's host may be detached, once every guest is attached.
    may_detach: bool,
    flaw: Option<Flaw>,
}

impl Search {
    fn last_guest(&self) -> AttachmentNumber {
        AttachmentNumber(self.modes.len().try_into().expect("there are few guests"))
    }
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
    /// The fence is not told of reads, so any newcomer's first write fences the others.
    IgnoreReads,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    record: Shared<DiskRecord>,
    /// Every list of attachments that the record has held.
    lists: Shared<Vec<Attachments>>,
    /// The owner's copy.
    copy: Shared<DiskCopy>,
    /// Every step that has been sent and could still change the record, in a fixed order.
    sent: Vec<SentStep>,
    guests_attached: usize,
    has_crashed: bool,

    /// The newest list that a controller could have told an operator was in force.
    confirmed: Shared<Attachments>,
    /// The newest attachment that has had a write land.
    newest_writer: AttachmentNumber,
    last_guest: Newcomer,
    broken_promise: Option<&'static str>,
}

type SentStep = (CopyId, AttachmentNumber, NewcomerStep);

/// The truth about the last guest, which the fence's conclusions are checked against.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Newcomer {
    has_tried_to_read: bool,
    /// Another guest has tried to write since this one tried to read, or was found to be running.
    has_rival: bool,
    has_read: bool,
    /// Another guest's write has landed since this one read.
    is_outdated: bool,
}

fn change_of((copy, attachment, step): SentStep) -> Change {
    Change::Newcomer {
        copy,
        attachment,
        step,
    }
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
    DetachFirstGuest,
    Receive { list: usize },
    AdvanceStore,
    OfferRead,
    OfferWrite(Requester),
    LandWrite(Requester),
    Send { is_rival_running: bool },
    Land(SentStep),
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

    /// A read is taken to happen as soon as it is admitted, when the most writes can follow it.
    fn offer_read(&mut self, search: &Search) {
        let guest = Requester::Attached(search.last_guest());
        self.last_guest.has_tried_to_read = true;
        self.last_guest.has_read |= search.flaw == Some(Flaw::IgnoreReads)
            || self.copy.fence.admit(guest, Access::Read) == Admission::Admit;
    }

    fn send(&mut self, is_rival_running: bool) {
        let request = self.copy.fence.newcomer_request().expect("a step is due");
        let Change::Newcomer {
            copy,
            attachment,
            step,
        } = request.change(self.owner(), is_rival_running)
        else {
            unreachable!("the request is for a newcomer's step");
        };
        self.last_guest.has_rival |= is_rival_running;
        self.sent.push((copy, attachment, step));
        self.sent.sort_unstable();
        self.sent.dedup();
    }

    fn land_write(&mut self, search: &Search, guest: Requester) {
        if guest != Requester::Attached(search.last_guest()) {
            self.last_guest.is_outdated |= self.last_guest.has_read;
        } else if self.last_guest.is_outdated {
            self.broken_promise = Some(CURRENT);
        }
        match guest {
            Requester::Attached(number) if self.confirmed.is_fenced(number) => {
                self.broken_promise = Some(CONFIRMED);
            }
            Requester::Attached(number) if number < self.newest_writer => {
                self.broken_promise = Some(IN_ORDER);
            }
            Requester::Attached(number) => self.newest_writer = number,
            // No story detaches every guest, so the first attachment ends plain writes for good.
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
        let list = self.record.attachments.clone();
        let enforced = self.copy.fence.enforced();
        if enforced.includes(&list) && *self.confirmed != list {
            self.confirmed = Shared::new(list);
        }
    }

    /// A step that changes nothing now will change nothing later.
    fn forget_spent_steps(&mut self) {
        let record = &self.record;
        self.sent.retain(|step| {
            let applied = record.apply(&change_of(*step), 0);
            applied.is_ok_and(|after| after.record.attachments != record.attachments)
        });
    }

    fn check_second_boots(&mut self) {
        let newcomers = self.record.attachments.newcomers();
        let is_second_boot = |newcomer: &Attachment| newcomer.stage == NewcomerStage::SecondBoot;
        if newcomers.iter().any(is_second_boot) && !self.last_guest.has_rival {
            self.broken_promise = Some(MIGRATES);
        }
    }

    fn take(&mut self, search: &Search, step: Step) {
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
            Step::DetachFirstGuest => {
                self.compare_and_swap(&Change::Detach(location(ASH).host));
            }
            Step::Receive { list } => {
                self.copy.fence.learn(&self.lists[list]);
            }
            Step::AdvanceStore => self.copy.advance_store(),
            Step::OfferRead => self.offer_read(search),
            Step::OfferWrite(guest) => {
                if guest != Requester::Attached(search.last_guest()) {
                    self.last_guest.has_rival |= self.last_guest.has_tried_to_read;
                }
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
                self.land_write(search, guest);
                let copy = &mut *self.copy;
                let position = copy.writes.iter().position(|write| *write == guest);
                copy.writes
                    .remove(position.expect("the write is in progress"));
                if counts_writes {
                    copy.fence.finish_write();
                }
            }
            Step::Send { is_rival_running } => self.send(is_rival_running),
            Step::Land(step) => {
                self.compare_and_swap(&change_of(step));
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
        self.forget_spent_steps();
        self.confirm();
        self.check_second_boots();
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
            sent: Vec::new(),
            last_guest: Newcomer::default(),
            guests_attached: 0,
            has_crashed: false,
            confirmed: Shared::new(Attachments::default()),
            newest_writer: AttachmentNumber::NONE,
            broken_promise: None,
        };
        world.claim();
        for _ in 0..self.attached_at_start {
            world.take(self, Step::AttachNextGuest);
        }
        world.copy.stored = world.record.attachments.clone();
        world.copy.fence = GuestFence::new(world.record.attachments.clone());
        vec![world]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        steps.extend((world.guests_attached < self.modes.len()).then_some(Step::AttachNextGuest));
        steps.extend(world.sent.iter().copied().map(Step::Land));
        let fence = &world.copy.fence;
        let is_new = |list: &usize| fence.clone().learn(&world.lists[*list]);
        let new_lists = (0..world.lists.len()).filter(is_new);
        steps.extend(new_lists.map(|list| Step::Receive { list }));
        steps.extend(fence.unenforced().map(|_| Step::AdvanceStore));
        if let Some(request) = fence.newcomer_request() {
            let is_last = matches!(request.change(ASH, false), Change::Newcomer { attachment, .. } if attachment == self.last_guest());
            steps.push(Step::Send {
                is_rival_running: false,
            });
            if self.has_reads && is_last && !request.rivals.is_empty() {
                steps.push(Step::Send {
                    is_rival_running: true,
                });
            }
        }
        steps.extend((self.may_crash && !world.has_crashed).then_some(Step::Crash));
        let owner = &world.copy;
        match owner.gate {
            Gate::Closed => steps.push(Step::Claim),
            Gate::Won(_) => steps.push(Step::Open),
            Gate::Open if owner.writes.len() < WRITES_IN_PROGRESS_MAX => {
                steps.extend(GUESTS.map(Step::OfferWrite));
            }
            Gate::Open => {}
        }
        // A guest cannot read before it has been given its attachment.
        let is_attached = world.guests_attached == self.modes.len();
        steps.extend(
            (self.has_reads && is_attached && owner.gate == Gate::Open).then_some(Step::OfferRead),
        );
        steps.extend((self.may_detach && is_attached).then_some(Step::DetachFirstGuest));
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
            Property::always(CURRENT, |_, world: &World| {
                world.broken_promise != Some(CURRENT)
            }),
            Property::always(MIGRATES, |_, world: &World| {
                world.broken_promise != Some(MIGRATES)
            }),
            Property::sometimes(SECOND_BOOT, |search: &Self, world: &World| {
                let is_fenced = world.confirmed.is_fenced(search.last_guest());
                !search.has_reads
                    || (is_fenced && world.owner() == BIRCH && !world.copy.writes.is_empty())
            }),
            Property::sometimes(ENDING, |search: &Self, world: &World| {
                world.owner() == BIRCH
                    && world.newest_writer == search.last_guest()
                    && world.last_guest.has_read == search.has_reads
                    && world.has_crashed == search.may_crash
            }),
        ]
    }
}
