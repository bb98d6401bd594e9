//! Model-checks that no process ever writes from a cache which another has outdated.
//!
//! Processes boot, migrate, save their memory, are restored from it, and exit. A migration's source may miss
//! the last reply and resume. A handover may arrive at any later time, and any number of times. With faults,
//! the registry may be restored once, the owner may be replaced, and the agents may forget their connections.
//! On vhost-user and on TCP a guest may also lose its connection and stay idle, and may reboot after a fence.
//! It can make its hypervisor hang up. A tool may look at an export on TCP, and a run may leave saved memory valid.
//!
//! The record's rules, the roll call, the agent's choice of a run and the owner's fence are those that ship.
//! A write lands at once here, because the parent module checks those that take time.

use std::collections::BTreeSet;

use stateright::{Model, Property};
use tidewater_ownership::{
    Access, Admission, Answer, AttachMode, Attachment, AttachmentNumber, Attachments, Attendance,
    Change, CopyId, DiskRecord, DurableEpochs, Entry, Epoch, Goodbye, GuestFence,
    Guests as GuestList, HostName, Position, Process, Requester, RollCall, RunId, Way,
};

use crate::common::{ASH, BIRCH, SIZE_BYTES, location, uninitialized_disk};

pub(super) const CURRENT: &str =
    "no process writes if another has written since it filled its cache";
pub(super) const FENCED: &str = "no process gets another attachment than it was started for";
const INHERITS: &str = "a former successor writes";

/// What one search covers.
#[derive(Clone, Copy, Debug)]
pub(super) struct Guests {
    pub attachments: u32,
    pub processes: usize,
    pub has_faults: bool,
    pub route: Route,
    pub weakness: Option<Weakness>,
}

/// How the guests reach their agents.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Route {
    /// Each names its attachment's export on a Unix socket.
    Nbd,
    /// All of a host's guests use one socket, which names no attachment.
    VhostUser,
    /// The processes with these bits come over TCP, one at a time. The others are as for `Nbd`.
    Tcp(u8),
}

/// A rule left out on purpose, to show that it is needed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Weakness {
    /// All of an attachment's clients pass for one process, as they do over TCP.
    SharedRun,
    /// Saved memory is restored whichever run it is from.
    UncheckedMemory,
    /// The successor gets the disk once the holder's process has exited.
    HandoverAtExit,
    /// The successor gets the disk once its guest runs.
    HandoverAtFirstRequest,
    /// A handover names only the successor.
    UnnamedSource,
    /// A handover names only the holder's run.
    UnnamedSuccessor,
    /// Memory is saved from a guest that runs on.
    SaveMemory,
    /// The owner serves a run before it has stored that.
    UnstoredRun,
    /// The owner tells a restored registry only what it enforces, and not what it is about to.
    UnreportedList,
    /// The owner serves a run before its standby has stored that.
    LateStandby,
    /// A fenced guest that reboots gets its host's new attachment.
    RebootAfterFence,
    /// An agent that restarts forgets whom it has let in.
    UnstoredGuests,
    /// A client on TCP that has no connection has left.
    GoneWhenIdle,
    /// A client on TCP that follows another continues its run.
    IgnoredGoodbye,
    /// A hypervisor that has hung up is believed to have unplugged the disk.
    BelievedHangUp,
    /// A run's writes are not noted, so it seems to leave saved memory valid.
    UnnotedWrite,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Cache {
    Empty,
    Current,
    Outdated,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Activity {
    Running,
    /// It waits for a migration.
    Incoming,
    /// It is loading memory that was saved from this run.
    Loading(RunId),
    /// It has sent its memory to this attachment, and waits for the last reply.
    Sent(AttachmentNumber),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Guest {
    host: CopyId,
    export: AttachmentNumber,
    /// The run that the process was first given, by which its memory and its handover are named.
    stamp: Option<RunId>,
    /// The run under which its agent serves it.
    connection: Option<RunId>,
    /// Whether it has lost a connection. An agent counts those on TCP, so the search allows only one.
    was_idle: bool,
    activity: Activity,
    cache: Cache,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct World {
    registry: Attachments,
    backup: Option<Attachments>,
    was_restored: bool,
    owner: GuestFence,
    standby: Attachments,
    /// Every process that has been started, unless it has exited. Its place is its id.
    guests: Vec<Option<Guest>>,
    /// What the agents of ash and birch remember. Guests that name their exports on a Unix socket need none of it.
    lists: [GuestList; 2],
    saved: Option<(RunId, Cache)>,
    handovers: BTreeSet<(RunId, AttachmentNumber)>,
    has_written_outdated: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Step {
    Attach(CopyId, AttachMode),
    Start(AttachmentNumber, bool),
    Restore,
    Connect(usize),
    Disconnect(usize),
    Reboot(usize),
    Look(usize),
    Load(usize),
    Switch { from: usize, to: usize },
    Resume(usize),
    EndAsMigrated(usize),
    Save(usize),
    Exit(usize),
    Read(usize),
    Write(usize),
    EndRun(RunId),
    HandOver(RunId, AttachmentNumber),
    Learn,
    Store,
    RestartAgents,
    ChangeOwner,
    BackUp,
    RestoreRegistry { is_owner_lost: bool },
}

fn record_with(attachments: &Attachments) -> DiskRecord {
    DiskRecord {
        epoch: Epoch(1),
        attachments: attachments.clone(),
        ..uninitialized_disk()
    }
}

/// The attachments that a roll call gives a record which was restored from `backup`.
fn after_roll_call(backup: &Attachments, reported: &Attachments) -> Attachments {
    let position = Position {
        epoch: Epoch(1),
        ..Position::default()
    };
    let owner = Answer {
        location: location(ASH),
        epochs: DurableEpochs {
            won: position.epoch,
            asked: position.epoch,
            ..DurableEpochs::default()
        },
        position,
        furthest: position,
        doubt: None,
        is_serving: true,
        has_point: false,
        has_proof: true,
        may_predate_registry: true,
        may_be_incomplete: false,
        notes: Default::default(),
        kept: None,
        no_loss_since: None,
        size_bytes: SIZE_BYTES,
        attachments: reported.clone(),
    };
    let settlement = record_with(backup).settle(&RollCall {
        generation: 1,
        answers: &[owner],
        unreadable: &[],
        attendance: &|_| Attendance::Answered,
        everyone: Attendance::Answered,
        high_water_mark: Position::default(),
        is_move_forgotten: false,
        is_being_created: false,
        deletion: None,
        new_copy_id: &|| unreachable!("no copy is lost"),
        now: 0,
    });
    settlement
        .record
        .expect("the owner has answered")
        .attachments
}

impl Guests {
    fn has(&self, weakness: Weakness) -> bool {
        self.weakness == Some(weakness)
    }

    fn is_on_tcp(&self, id: usize) -> bool {
        matches!(self.route, Route::Tcp(bits) if bits >> id & 1 == 1)
    }

    fn process(&self, id: usize) -> Process {
        match self.has(Weakness::SharedRun) || self.is_on_tcp(id) {
            true => Process::Remote,
            false => Process::Local {
                boot: 0,
                pid: id.try_into().expect("there are few processes"),
                started: 0,
            },
        }
    }
}

/// Each method returns `None` if its step cannot be taken.
impl World {
    fn apply(&mut self, change: &Change) -> Option<()> {
        let applied = record_with(&self.registry).apply(change, 0).ok()?;
        self.registry = applied.record.attachments;
        Some(())
    }

    fn host(&self, number: AttachmentNumber) -> Option<HostName> {
        Some(self.registry.get(number)?.host.clone())
    }

    fn has_exited(&self, process: Process) -> bool {
        matches!(process, Process::Local { pid, .. } if self.guests[pid as usize].is_none())
    }

    fn guest(&mut self, id: usize) -> &mut Guest {
        self.guests[id].as_mut().expect("it has not exited")
    }

    fn start(&mut self, export: AttachmentNumber, activity: Activity, cache: Cache) {
        let is_on_birch = self.host(export) == Some(location(BIRCH).host);
        self.guests.push(Some(Guest {
            host: [ASH, BIRCH][usize::from(is_on_birch)],
            export,
            stamp: None,
            connection: None,
            was_idle: false,
            activity,
            cache,
        }));
    }

    fn list(&mut self, guest: Guest) -> &mut GuestList {
        &mut self.lists[usize::from(guest.host == BIRCH)]
    }

    /// Ends a process. One on TCP says goodbye, and needs its connection for that.
    fn exit(&mut self, search: &Guests, id: usize) -> Option<Guest> {
        let (guest, process) = (self.guests[id].take()?, search.process(id));
        let record = record_with(&self.registry);
        if !search.is_on_tcp(id) {
            self.list(guest).forget(|it| it.process == process);
        } else if !search.has(Weakness::IgnoredGoodbye) {
            (self.list(guest)).close(&record, guest.connection?, process, Goodbye::Last);
        }
        for ended in self.list(guest).all_mut() {
            ended.note_end(|_| false);
        }
        Some(guest)
    }

    fn disconnect(&mut self, search: &Guests, id: usize) -> Option<()> {
        let (guest, record) = (*self.guest(id), record_with(&self.registry));
        let run = self
            .guest(id)
            .connection
            .take()
            .filter(|_| !guest.was_idle)?;
        self.guest(id).was_idle = search.is_on_tcp(id);
        if search.has(Weakness::GoneWhenIdle) {
            self.list(guest)
                .close(&record, run, Process::Remote, Goodbye::Last);
        } else if search.route == Route::VhostUser {
            (self.list(guest)).close(&record, run, search.process(id), Goodbye::Last);
        }
        Some(())
    }

    /// A tool looks at the export of a guest on TCP that has no connection.
    fn look(&mut self, id: usize) -> Option<()> {
        let (guest, record) = (*self.guest(id), record_with(&self.registry));
        let (host, way) = (location(guest.host).host, Way::Export(guest.export));
        let list = self.list(guest);
        let entry = |list: &GuestList| list.entry(&record, &host, way, Process::Remote, |_| false);
        let Entry::Bound(run) = entry(list) else {
            return None;
        };
        list.connect(&record, run, Process::Remote);
        list.close(&record, run, Process::Remote, Goodbye::OfLook);
        assert_eq!(entry(list), Entry::Bound(run), "the guest keeps its run");
        Some(())
    }

    /// The agent gives a process its run, or tells a restored registry of that again.
    fn connect(&mut self, search: &Guests, id: usize) -> Option<()> {
        let (guest, process) = (*self.guest(id), search.process(id));
        let (host, record) = (location(guest.host).host, record_with(&self.registry));
        // Nobody has the export's name before the owner has stored its attachment.
        (self.owner.enforced().has_issued(guest.export)).then_some(())?;
        if let Some(run) = guest.connection {
            self.registry.has_forgotten(run).then_some(())?;
            return self.apply(&Change::Bind { host, run, process });
        }
        let is_rival = |other: &Guest| other.export == guest.export && other.connection.is_some();
        if !search.has(Weakness::SharedRun) && self.guests.iter().flatten().any(is_rival) {
            return None;
        }
        let way = match search.route {
            Route::VhostUser if search.has(Weakness::BelievedHangUp) => Way::NewDevice,
            Route::VhostUser => Way::Socket,
            Route::Nbd | Route::Tcp(_) => Way::Export(guest.export),
        };
        let mut list = self.list(guest).clone();
        let run = match list.entry(&record, &host, way, process, |it| self.has_exited(it)) {
            Entry::Bound(run) => run,
            Entry::Bind(run) => {
                if process == Process::Remote {
                    list.expect_remote(&record, run);
                }
                self.apply(&Change::Bind { host, run, process })?;
                if process == Process::Remote && run.count > 1 {
                    list.note_grant(&record, run, process);
                }
                run
            }
            Entry::Refused(_) => return None,
        };
        // Whoever starts a process makes sure that its attachment is still the host's newest.
        (guest.stamp.is_some() || run.attachment == guest.export).then_some(())?;
        if search.route != Route::Nbd {
            list.connect(&record, run, process);
            *self.list(guest) = list;
        }
        self.guest(id).connection = Some(run);
        self.guest(id).stamp.get_or_insert(run);
        Some(())
    }

    fn serve(&mut self, search: &Guests, id: usize, access: Access) -> Option<()> {
        let run = self.guest(id).connection?;
        let requester = match search.has(Weakness::UnstoredRun) {
            true => Requester::Attached(run.attachment),
            false => Requester::Run(run),
        };
        (self.owner.clone().admit(requester, access) == Admission::Admit).then_some(())
    }

    fn write(&mut self, id: usize) {
        self.has_written_outdated |= self.guest(id).cache == Cache::Outdated;
        let running = self.guests.iter_mut().flatten().map(|it| &mut it.cache);
        let caches = running.chain(self.saved.as_mut().map(|(_, cache)| cache));
        for cache in caches.filter(|cache| **cache == Cache::Current) {
            *cache = Cache::Outdated;
        }
        self.guest(id).cache = Cache::Current;
    }

    fn restore(&mut self, search: &Guests) -> Option<()> {
        let (mut saved, cache) = self.saved?;
        let (holder, export) = (self.registry.holder()?, self.registry.next_number());
        if search.has(Weakness::UncheckedMemory) {
            saved = holder.run();
        }
        let list = &self.lists[usize::from(holder.host == location(BIRCH).host)];
        let mut unwritten = list.all().iter().filter_map(|it| it.unwritten_runs());
        if unwritten
            .any(|(written, ended)| ended == holder.run() && (written..ended).contains(&saved))
        {
            saved = holder.run();
        }
        let name = record_with(&self.registry).run_name(saved);
        self.apply(&Change::Resume(holder.host.clone(), name))?;
        self.start(export, Activity::Loading(saved), cache);
        Some(())
    }

    fn restore_registry(&mut self, search: &Guests, is_owner_lost: bool) -> Option<()> {
        if is_owner_lost {
            self.owner = GuestFence::new(self.standby.clone());
        }
        let unenforced = self.owner.unenforced();
        let reported = unenforced.filter(|_| !search.has(Weakness::UnreportedList));
        let reported = reported.unwrap_or(self.owner.enforced());
        self.registry = after_roll_call(&self.backup.take()?, reported);
        self.was_restored = true;
        // A request to attach that has not been answered yet fails, so its process is never started.
        for guest in &mut self.guests {
            guest.take_if(|it| !self.owner.enforced().has_issued(it.export));
        }
        Some(())
    }

    fn take(&mut self, search: &Guests, step: Step) -> Option<()> {
        match step {
            Step::Attach(host, mode) => self.apply(&Change::Attach(location(host).host, mode))?,
            Step::Start(export, is_incoming) => {
                let activity = [Activity::Running, Activity::Incoming][usize::from(is_incoming)];
                self.start(export, activity, Cache::Empty);
                self.connect(search, self.guests.len() - 1)?;
            }
            Step::Restore => self.restore(search)?,
            Step::Connect(id) => self.connect(search, id)?,
            Step::Disconnect(id) => self.disconnect(search, id)?,
            Step::Look(id) => self.look(id)?,
            Step::Reboot(id) => {
                let (guest, process) = (*self.guest(id), search.process(id));
                self.registry.is_fenced(guest.export).then_some(())?;
                (self.guest(id).cache, self.guest(id).connection) = (Cache::Empty, None);
                if search.has(Weakness::RebootAfterFence) {
                    self.list(guest).forget(|it| it.process == process);
                }
            }
            // A hypervisor has read the disk's first sector before it takes any memory.
            Step::Load(id) => {
                self.serve(search, id, Access::Probe)?;
                let guest = self.guest(id);
                let (export, before) = (guest.export, guest.activity);
                guest.activity = Activity::Running;
                if let Activity::Loading(saved) = before {
                    self.handovers.insert((saved, export));
                }
            }
            Step::Switch { from, to } => {
                self.serve(search, to, Access::Probe)?;
                self.guest(from).activity = Activity::Sent(self.guest(to).export);
                self.guest(to).activity = Activity::Running;
                self.guest(to).cache = self.guest(from).cache;
            }
            Step::Resume(id) => self.guest(id).activity = Activity::Running,
            Step::EndAsMigrated(id) => {
                let guest = self.exit(search, id)?;
                if let Activity::Sent(heir) = guest.activity {
                    self.handovers.insert((guest.stamp?, heir));
                }
            }
            Step::Save(id) => {
                self.saved = Some((self.guest(id).stamp?, self.guest(id).cache));
                if !search.has(Weakness::SaveMemory) {
                    self.exit(search, id)?;
                }
            }
            Step::Exit(id) => self.exit(search, id).map(drop)?,
            Step::Read(id) => {
                self.serve(search, id, Access::Read)?;
                self.guest(id).cache = Cache::Current;
            }
            Step::Write(id) => {
                self.serve(search, id, Access::Write)?;
                let (guest, record) = (*self.guest(id), record_with(&self.registry));
                if !search.has(Weakness::UnnotedWrite) {
                    (self.list(guest)).note_write(&record, guest.connection?, search.process(id));
                }
                self.write(id);
            }
            Step::EndRun(run) => {
                let host = self.host(run.attachment)?;
                self.apply(&Change::EndRun { host, run })?;
            }
            Step::HandOver(from, to) => {
                let from = Some(from);
                self.apply(&Change::HandOver { from, to })?;
            }
            Step::Learn => self.owner.learn(&self.registry).then_some(())?,
            Step::Store => self.store(search),
            Step::RestartAgents => {
                for id in 0..self.guests.len() {
                    if self.guests[id].is_some_and(|it| it.connection.is_some()) {
                        self.disconnect(search, id)?;
                    }
                }
                if search.has(Weakness::UnstoredGuests) {
                    self.lists = Default::default();
                }
            }
            Step::ChangeOwner => {
                self.owner = GuestFence::new(self.standby.clone());
                self.owner.learn(&self.registry);
            }
            Step::BackUp => self.backup = Some(self.registry.clone()),
            Step::RestoreRegistry { is_owner_lost } => {
                self.restore_registry(search, is_owner_lost)?;
            }
        }
        // Without faults, an owner that lags only makes requests wait, or serves a guest a little longer.
        if !search.has_faults && self.owner.learn(&self.registry) {
            self.store(search);
        }
        (self.registry.issued().0 <= search.attachments).then_some(())
    }

    fn store(&mut self, search: &Guests) {
        if let Some(list) = self.owner.unenforced().cloned() {
            assert!(self.owner.enforce(&list), "no write is in progress");
            if !search.has(Weakness::LateStandby) {
                self.standby = list;
            }
        }
    }

    /// The handovers that may arrive now.
    fn handovers(&self, search: &Guests) -> Vec<Step> {
        let Some((holder, successor)) = self.registry.holder().zip(self.registry.successor())
        else {
            return Vec::new();
        };
        let is_running =
            |it: &Guest| (it.export, it.activity) == (successor.number, Activity::Running);
        let is_guessed = match search.weakness {
            Some(Weakness::HandoverAtExit) => holder.run().count > 0 && holder.process().is_none(),
            Some(Weakness::HandoverAtFirstRequest) => self.guests.iter().flatten().any(is_running),
            _ => false,
        };
        let sent = self
            .handovers
            .iter()
            .map(|&(from, to)| match search.weakness {
                Some(Weakness::UnnamedSource) => Step::HandOver(holder.run(), to),
                Some(Weakness::UnnamedSuccessor) => Step::HandOver(from, successor.number),
                _ => Step::HandOver(from, to),
            });
        let guessed = is_guessed.then_some(Step::HandOver(holder.run(), successor.number));
        sent.chain(guessed).collect()
    }
}

impl Model for Guests {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let mut world = World::default();
        world.take(self, Step::Attach(ASH, AttachMode::Exclusive));
        world.standby = world.registry.clone();
        world.owner = GuestFence::new(world.registry.clone());
        vec![world]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        steps.extend([ASH, BIRCH].map(|host| Step::Attach(host, AttachMode::Force)));
        steps.push(Step::Attach(BIRCH, AttachMode::Successor));
        let live = world.registry.live();
        let next = world.guests.len();
        let has_client_on_tcp =
            (0..next).any(|id| self.is_on_tcp(id) && world.guests[id].is_some());
        if next < self.processes && !(self.is_on_tcp(next) && has_client_on_tcp) {
            steps.extend(live.iter().map(|it| Step::Start(it.number, false)));
            steps.extend((world.registry.successor()).map(|it| Step::Start(it.number, true)));
            steps.push(Step::Restore);
        }
        let has_exited = |it: &&Attachment| it.process().is_some_and(|it| world.has_exited(it));
        steps.extend((live.iter().filter(has_exited)).map(|it| Step::EndRun(it.run())));
        steps.extend(world.handovers(self));
        let guests = (world.guests.iter().enumerate()).filter_map(|(id, it)| Some((id, (*it)?)));
        for (id, guest) in guests.clone() {
            steps.extend([Step::Connect(id), Step::Exit(id)]);
            steps.extend((self.route != Route::Nbd).then_some(Step::Disconnect(id)));
            steps.extend((self.route == Route::VhostUser).then_some(Step::Reboot(id)));
            steps.extend((guest.was_idle && guest.connection.is_none()).then_some(Step::Look(id)));
            match guest.activity {
                Activity::Running => {
                    steps.extend([Step::Write(id), Step::Save(id)]);
                    steps.extend((guest.cache == Cache::Empty).then_some(Step::Read(id)));
                    let incoming = guests
                        .clone()
                        .filter(|it| it.1.activity == Activity::Incoming);
                    steps.extend(incoming.map(|(to, _)| Step::Switch { from: id, to }));
                }
                Activity::Incoming => {}
                Activity::Loading(_) => steps.push(Step::Load(id)),
                Activity::Sent(_) => steps.extend([Step::Resume(id), Step::EndAsMigrated(id)]),
            }
        }
        if self.has_faults {
            steps.extend([
                Step::Learn,
                Step::Store,
                Step::ChangeOwner,
                Step::RestartAgents,
            ]);
            steps
                .extend([false, true].map(|is_owner_lost| Step::RestoreRegistry { is_owner_lost }));
            steps.extend((world.backup.is_none() && !world.was_restored).then_some(Step::BackUp));
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        next.take(self, step).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(CURRENT, |_, world: &World| !world.has_written_outdated),
            Property::always(FENCED, |_, world: &World| {
                let is_own =
                    |it: &Guest| it.connection.is_none_or(|run| run.attachment == it.export);
                world.guests.iter().flatten().all(is_own)
            }),
            Property::sometimes(INHERITS, |search: &Self, world: &World| {
                let holder = world.owner.enforced().holder();
                let is_heir = |it: &Guest| {
                    it.cache == Cache::Current && it.connection == holder.map(Attachment::run)
                };
                holder.and_then(Attachment::oldest_memory).is_some()
                    && matches!(world.saved, Some((_, Cache::Outdated)))
                    && world.guests.iter().flatten().any(is_heir)
                    && world.was_restored == search.has_faults
            }),
        ]
    }
}
