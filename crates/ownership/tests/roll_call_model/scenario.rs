//! What one search varies: the operator's orders, the machine that goes back, and any flaw.

use tidewater_ownership::Mode;

/// A host's index. The disk starts on the first host.
pub(crate) type HostId = usize;
pub(crate) const ASH: HostId = 0;
pub(crate) const BIRCH: HostId = 1;
pub(crate) const CEDAR: HostId = 2;
pub(crate) const HOSTS: [HostId; 3] = [ASH, BIRCH, CEDAR];

#[derive(Clone, Debug, Default)]
pub(crate) struct Scenario {
    /// Whether the search begins before the disk has its first epoch.
    pub begins_unborn: bool,
    /// Whether the registry goes back by `registry restore`, which forgets the move under way.
    pub restores_backup: bool,
    /// A host whose copies turn out at the rollback not to have stored their proofs.
    pub lacks_proof: Option<HostId>,
    /// Orders that are carried out before the search begins.
    pub setup: Vec<Order>,
    /// Orders that are given one after the other, each at any moment.
    pub orders: Vec<Order>,
    /// Whether any other order may be given too, at any moment.
    pub takes_any_order: bool,
    /// Whether the orders of [`Order::EXCHANGE`] may be given at any moment too, and whether an owner
    /// has a standby marked again in the same epoch.
    pub exchanges_standbys: bool,
    /// Whether a flush may rest on a sync standby's tail.
    pub has_tails: bool,
    /// Whether a host may be unable to open a copy for a while after a reboot.
    pub has_unreadable_copies: bool,
    /// The machine whose storage may go back, once.
    pub machine: Option<Machine>,
    /// Whether the operator may waive hosts and force the disk to start at any time that it waits.
    pub has_rash_operator: bool,
    /// Whether the operator may give the disk to its standby whenever its owner is silent.
    pub accepts_losses: bool,
    pub writes_max: u8,
    /// The most steps for which [`crate::steps::Kind::Fault`] holds, on any path.
    pub faults_max: usize,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Order {
    AddStandby(HostId, Mode),
    RemoveStandby,
    /// Seeds a replacement for the standby on this host.
    Rehome(HostId),
    /// Replaces the standby without its owner, as after the removal of its host.
    ReplaceStandby,
    EnrollReplacement,
    /// Replaces the standby within the owner's epoch, if the record allows it.
    Exchange,
    CallOffReplacement,
    /// Ends the stream to a retired standby, at worst while guests still wait for it.
    Dismiss,
    Promote,
    Move(HostId),
    Abort,
    /// Attaches the disk to this host, and fences any other attachment.
    Attach(HostId),
}

impl Order {
    pub(crate) const EXCHANGE: [Self; 4] = [
        Self::EnrollReplacement,
        Self::Exchange,
        Self::CallOffReplacement,
        Self::Dismiss,
    ];

    pub(crate) fn all() -> impl Iterator<Item = Self> {
        let for_host = |host| {
            [
                Self::AddStandby(host, Mode::Sync),
                Self::AddStandby(host, Mode::Async),
                Self::Rehome(host),
                Self::Move(host),
                Self::Attach(host),
            ]
        };
        let others = [
            Self::RemoveStandby,
            Self::ReplaceStandby,
            Self::Promote,
            Self::Abort,
        ];
        HOSTS.into_iter().flat_map(for_host).chain(others)
    }
}

/// What one machine stores.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Machine {
    Host(HostId),
    Registry,
    HostAndRegistry(HostId),
}

impl Machine {
    pub(crate) fn all() -> impl Iterator<Item = Self> {
        let hosts = HOSTS.into_iter();
        let hosts = hosts.flat_map(|host| [Self::Host(host), Self::HostAndRegistry(host)]);
        hosts.chain([Self::Registry])
    }

    pub(crate) fn host(self) -> Option<HostId> {
        match self {
            Self::Host(host) | Self::HostAndRegistry(host) => Some(host),
            Self::Registry => None,
        }
    }

    pub(crate) fn has_registry(self) -> bool {
        !matches!(self, Self::Host(_))
    }
}

/// A rule that is taken out or weakened, to show that the model notices.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Flaw {
    /// Rule 1: an owner that has rebooted claims an epoch at once.
    OwnerNeverInDoubt,
    /// Rule 1: a standby that has rebooted may fail over.
    StandbyNeverInDoubt,
    /// Rule 2: a cold start begins no generation.
    RegistryNeverInDoubt,
    /// Rule 2: a registry in doubt waits only for the hosts that the record names.
    OnlyNamedHosts,
    /// Rule 2: a registry in doubt waits only for a majority of the hosts.
    Majority,
    /// Rule 2: an owner does not note its replicas.
    NoNotes,
    /// Rule 3: the roll call is held, but only the recorded owner's answer is looked at.
    OnlyOwnerIsHeard,
    /// Rule 4: a timeout ends the wait for a silent host.
    WaitTimesOut,
    /// Rule 4: the record does not remember what an operator has overruled.
    NoGaps,
    /// An owner in doubt does not ask its standbys for their tails.
    TailNotTakenOver,
    /// A standby that has been waived says nothing of its tail.
    TailNotKept,
    /// A flush rests on a tail right after the standbys have changed.
    TailTrustedAtOnce,
}
