//! What one search covers.

use tidewater_ownership::Change;

#[derive(Clone, Debug, Default)]
pub(crate) struct Scenario {
    /// The operator gives these in turn, each at any moment at which the record accepts it.
    pub(crate) orders: Vec<Change>,
    /// Any of these may come at any moment, `interruptions_max` times in all.
    pub(crate) interruptions: Vec<Change>,
    pub(crate) interruptions_max: u8,
    pub(crate) crashes_max: u8,
    /// The highest epoch that any copy asks for.
    pub(crate) epoch_max: u64,
    pub(crate) rollback: Option<Rollback>,
    pub(crate) flaw: Option<Flaw>,
}

/// Once, any copy's directory goes back to any earlier moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Rollback {
    /// A survivor knows the position of the last acknowledged write.
    Witnessed,
    Unwitnessed,
}

/// A rule left out on purpose, to show that the search would notice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Flaw {
    /// The registry takes a commit from any epoch.
    NoEpochCheck,
    /// A source that hears nothing after "go" reopens without a swap.
    ReopenAfterGo,
    /// An owner stops waiting for its sync standby without a swap.
    DropStandbyAtOnce,
    /// A replica is not told of connections, so only a seizure raises its fence.
    NoFenceAtConnection,
    /// A standby gives its point to a rebuilt copy without fencing the owner first.
    NoFenceAtFetch,
    /// Witnesses are asked at start-up, and never again.
    WitnessOnlyAtStart,
}
