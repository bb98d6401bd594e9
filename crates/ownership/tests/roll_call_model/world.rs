//! The state of three hosts and the registry, and the faults that can strike them.

use tidewater_ownership::{
    Attachments, Change, CopyId, CopyLocation, DiskId, DiskRecord, DurableEpochs, Epoch, HostName,
    KeepReason, Origin, OwnershipMachine, Position, ReplicaNotes, TailTrust,
};

use crate::promises::{Ending, Ledger, Writes};
use crate::scenario::{ASH, Flaw, HOSTS, HostId, Machine, Scenario};
use crate::shared::Shared;

pub(crate) const SIZE_BYTES: u64 = 1 << 30;

/// A real generation is numbered by the millisecond in which it began, so they are far apart.
const GENERATION_STEP: u64 = 100_000;

const NAMES: [&str; 3] = ["ash", "birch", "cedar"];

pub(crate) fn name(host: HostId) -> HostName {
    // Threads that share a name spend most of their time on its reference count.
    thread_local! {
        static PARSED: [HostName; 3] = NAMES.map(|name| name.parse().expect("a valid name"));
    }
    PARSED.with(|names| names[host].clone())
}

pub(crate) fn host_id(name: &HostName) -> HostId {
    let found = NAMES.iter().position(|known| *known == name.as_str());
    found.expect("one of the three hosts")
}

pub(crate) fn location(host: HostId, copy: CopyId) -> CopyLocation {
    let host = name(host);
    CopyLocation { host, copy }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct World {
    pub hosts: [Shared<Host>; 3],
    /// The disk's record, unless the registry has been emptied.
    pub record: Option<Shared<DiskRecord>>,
    pub generation: u64,
    pub rollback: Rollback,
    pub orders_given: usize,
    /// The highest id that any copy or move has had.
    pub last_id: u64,
    /// How often a roll call has approved an owner. A copy's `open_id` is made from this.
    pub approvals: u64,
    /// The move that a restore from a backup has left out of the history.
    pub forgotten_move: Option<tidewater_ownership::MoveId>,
    pub ledger: Ledger,
}

/// The progress of the one rollback that may happen.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Rollback {
    /// The machine may be emptied, or have its snapshot taken.
    Possible,
    /// The machine may go back to this.
    SavedState(Option<Shared<Host>>, Option<Shared<DiskRecord>>),
    Done,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Host {
    pub copies: Vec<LocalCopy>,
    /// A copy that the agent has found, but cannot open for now.
    pub unreadable: Option<LocalCopy>,
    /// The last record that the agent has received since it started.
    pub record: Option<Shared<DiskRecord>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct LocalCopy {
    pub id: CopyId,
    pub writes: Writes,
    pub position: Position,
    /// A standby's position after a restart, if it has heard of a later one.
    pub stored_position: Option<Position>,
    /// How far the writes beyond a standby's position reach.
    pub tail: Option<Position>,
    /// Only a flaw clears this.
    pub shows_tail: bool,
    pub has_point: bool,
    pub has_proof: bool,
    pub is_in_doubt: bool,
    pub notes: ReplicaNotes,
    pub kept: Option<KeepReason>,
    pub attachments: Attachments,
    /// Only the machine's epochs survive a restart.
    pub machine: OwnershipMachine,
    pub memory: Memory,

    /// The ending of a move that has changed what this copy stores. Only the checks read this.
    pub seen_ending: Option<Ending>,
    /// Whether the record had given this copy up before the rollback. Only the checks read this.
    pub was_given_up: bool,
    /// Whether the copy was filled from a standby. Only the checks read this.
    pub was_rebuilt: bool,
}

/// What a copy forgets when its agent restarts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Memory {
    pub open_id: u64,
    pub has_opened: bool,
    pub is_handing_over: bool,
    /// The sync standby that guests wait for.
    pub awaited: Option<CopyId>,
    /// That standby's replacement, if guests wait for it too.
    pub awaited_replacement: Option<CopyId>,
    pub tail_trust: TailTrust,
    /// The compare-and-swap that the copy is retrying.
    pub request: Option<Change>,
}

impl LocalCopy {
    /// Makes an empty copy. It is in doubt until it takes a stream or wins an epoch.
    pub(crate) fn new(id: CopyId, approvals: u64) -> Self {
        let mut copy = Self {
            id,
            writes: 0,
            position: Position::default(),
            stored_position: None,
            tail: None,
            shows_tail: true,
            has_point: false,
            has_proof: false,
            is_in_doubt: true,
            notes: ReplicaNotes::default(),
            kept: None,
            attachments: Attachments::default(),
            machine: OwnershipMachine::new(id, SIZE_BYTES, DurableEpochs::default(), false),
            memory: Memory::default(),
            seen_ending: None,
            was_given_up: false,
            was_rebuilt: false,
        };
        copy.reopen(approvals);
        copy
    }

    /// The real `open_id` is random. This one only differs from every one that was ever approved,
    /// so that restarts which nobody has noticed lead to the same state.
    fn reopen(&mut self, approvals: u64) {
        self.machine = OwnershipMachine::new(self.id, SIZE_BYTES, self.machine.epochs(), false);
        self.memory = Memory::default();
        self.forget_unstored_position();
        if self.is_in_doubt {
            self.memory.open_id = 1000 * approvals + self.id.0;
        }
    }

    pub(crate) fn end_doubt(&mut self) {
        self.is_in_doubt = false;
        self.memory.open_id = 0;
    }

    /// A copy that is asking for an epoch has been approved, or is taking the disk from its owner.
    pub(crate) fn doubt(&self) -> Option<u64> {
        (self.is_in_doubt && !self.machine.is_asking_for_epoch()).then_some(self.memory.open_id)
    }

    pub(crate) fn has_owned(&self) -> bool {
        self.machine.epochs().won > Epoch::UNINITIALIZED
    }
}

impl Host {
    fn restart(&mut self, approvals: u64) {
        self.record = None;
        for copy in &mut self.copies {
            copy.reopen(approvals);
        }
    }

    pub(crate) fn open_unreadable(&mut self) {
        self.copies.extend(self.unreadable.take());
    }

    fn reboot(&mut self, approvals: u64, flaw: Option<Flaw>) {
        self.open_unreadable();
        for copy in &mut self.copies {
            let blind_spot = if copy.has_owned() {
                Flaw::OwnerNeverInDoubt
            } else {
                Flaw::StandbyNeverInDoubt
            };
            copy.is_in_doubt |= flaw != Some(blind_spot);
        }
        self.restart(approvals);
    }
}

impl World {
    /// Makes a world in which the disk has been ordered, and its first copy has yet to be made.
    pub(crate) fn new() -> Self {
        let disk = "db".parse().expect("a valid name");
        let owner = location(ASH, CopyId(1));
        let mut record = DiskRecord::new(DiskId::nil(), disk, SIZE_BYTES, Origin::Zeroes, owner);
        record.generation = 1;
        Self {
            hosts: HOSTS.map(|_| Shared::new(Host::default())),
            record: Some(Shared::new(record)),
            generation: 1,
            rollback: Rollback::Possible,
            orders_given: 0,
            last_id: 1,
            approvals: 0,
            forgotten_move: None,
            ledger: Ledger::default(),
        }
    }

    pub(crate) fn copies(&self) -> impl Iterator<Item = (HostId, &LocalCopy)> {
        let hosts = self.hosts.iter().enumerate();
        hosts.flat_map(|(id, host)| host.copies.iter().map(move |copy| (id, copy)))
    }

    /// Returns the copy with this id and its host, if the copy exists.
    pub(crate) fn find(&self, id: CopyId) -> Option<(HostId, &LocalCopy)> {
        self.copies().find(|(_, copy)| copy.id == id)
    }

    pub(crate) fn copy(&self, id: CopyId) -> &LocalCopy {
        self.find(id).expect("the copy exists").1
    }

    pub(crate) fn copy_mut(&mut self, id: CopyId) -> &mut LocalCopy {
        let (host, _) = self.find(id).expect("the copy exists");
        let mut copies = self.hosts[host].copies.iter_mut();
        copies.find(|copy| copy.id == id).expect("it is there")
    }

    /// Returns the record as the host of this copy last received it.
    pub(crate) fn record_at(&self, id: CopyId) -> Option<&DiskRecord> {
        self.hosts[self.find(id)?.0].record.as_deref()
    }

    /// Returns the registry's record, unless it is withheld until a roll call has settled it.
    pub(crate) fn settled(&self) -> Option<&Shared<DiskRecord>> {
        let record = self.record.as_ref();
        record.filter(|record| record.generation == self.generation)
    }

    pub(crate) fn restart(&mut self, host: HostId) {
        self.hosts[host].restart(self.approvals);
    }

    pub(crate) fn reboot(&mut self, host: HostId, scenario: &Scenario) {
        self.hosts[host].reboot(self.approvals, scenario.flaw);
    }

    pub(crate) fn reboot_and_fail_to_open(&mut self, id: CopyId, scenario: &Scenario) {
        let (host, _) = self.find(id).expect("the copy exists");
        self.reboot(host, scenario);
        let host = &mut *self.hosts[host];
        host.unreadable = host.copies.extract_if(.., |copy| copy.id == id).next();
    }

    pub(crate) fn start_cold(&mut self, scenario: &Scenario) {
        if self.settled().is_some() && scenario.flaw != Some(Flaw::RegistryNeverInDoubt) {
            self.generation += GENERATION_STEP;
        }
    }

    pub(crate) fn save_state(&mut self, machine: Machine, scenario: &Scenario) {
        let host = machine.host().map(|host| {
            let mut stored = self.hosts[host].clone();
            stored.reboot(0, scenario.flaw);
            stored
        });
        let record = self.record.clone().filter(|_| machine.has_registry());
        self.rollback = Rollback::SavedState(host, record);
    }

    /// Puts the machine back to its snapshot, or empties it if it has none.
    pub(crate) fn roll_back(&mut self, machine: Machine, scenario: &Scenario) {
        let (host, record) = match std::mem::replace(&mut self.rollback, Rollback::Done) {
            Rollback::SavedState(host, record) => (host, record),
            Rollback::Possible | Rollback::Done => (None, None),
        };
        let before = self.record.clone().expect("nothing has been lost yet");
        if let Some(id) = machine.host() {
            self.hosts[id] = host.unwrap_or_else(|| Shared::new(Host::default()));
            self.restart(id);
        }
        if machine.has_registry() {
            self.record = record;
            self.forgotten_move = self.move_id().filter(|_| scenario.restores_backup);
            if scenario.flaw != Some(Flaw::RegistryNeverInDoubt) {
                self.generation += GENERATION_STEP;
            }
        }
        self.excuse_losses(machine, &before, scenario);
        // The key that checks the proofs is lost with the registry.
        for id in HOSTS {
            if self.record.is_none() || scenario.lacks_proof == Some(id) {
                let host = &mut *self.hosts[id];
                for copy in host.copies.iter_mut().chain(&mut host.unreadable) {
                    copy.has_proof = false;
                }
            }
        }
    }
}
