//! What one search covers.

use tidewater_ownership::{Attempt, Change, Epoch};

#[derive(Clone, Debug, Default)]
pub(crate) struct Scenario {
    /// The operator gives these in turn, each at any moment at which the record accepts it.
    pub(crate) orders: Vec<Change>,
    /// After the orders, a roll call may find at any moment that the owner's copy is lost.
    pub(crate) loses_owner: bool,
    /// Any of these may come at any moment, `interruptions_max` times in all.
    pub(crate) interruptions: Vec<Change>,
    pub(crate) interruptions_max: u8,
    pub(crate) crashes_max: u8,
    /// The highest epoch that any copy asks for.
    pub(crate) epoch_max: u64,
    /// Whether a handoff's preparation takes no time. That halves the states of a large search,
    /// but hides what can happen during the preparation. So the searches without a sync standby,
    /// and one search with a sync standby, let it take any time.
    pub(crate) prepares_at_once: bool,
    /// Whether an owner's check of its controller and a standby's inspection are steps of their
    /// own, so that anything may happen before their results arrive. They and the standby's
    /// confirmation may then also fail. Otherwise both succeed at once, which saves states.
    pub(crate) has_slow_checks: bool,
    pub(crate) rollback: Option<Rollback>,
    pub(crate) flaw: Option<Flaw>,
}

impl Scenario {
    /// Returns the number of orders, counting the start of a rebuilding as the last.
    pub(crate) fn order_count(&self) -> usize {
        self.orders.len() + usize::from(self.loses_owner)
    }

    /// Returns whether a stream whose source is at `epoch` sends the cutover of `attempt`.
    pub(crate) fn obeys_cutover(&self, attempt: &Attempt, epoch: Epoch) -> bool {
        attempt.may_cut_over_at(epoch) || self.flaw == Some(Flaw::ObeyLateCutover)
    }
}

/// Lets one copy's directory go back to any earlier moment, once in a search.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Rollback {
    /// Another host knows the position of the last acknowledged write.
    Detectable,
    /// No other host saw the writes that the rollback undoes.
    Undetectable,
}

/// A rule left out on purpose, to show that the search would notice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Flaw {
    /// The registry takes a commit from any epoch.
    NoEpochCheck,
    /// A source that gets no response to its cutover reopens its gate without a compare-and-swap.
    ReopenAfterCutover,
    /// A stream obeys a command to send a cutover, although the source has won a later epoch.
    ObeyLateCutover,
    /// A replica ends a stream only to take another or to raise its fence, and obeys the cutover of
    /// a stream that has ended.
    CutoverOutlivesStream,
    /// A source that takes the disk back keeps the stream on which it sent the cutover.
    KeepStreamAfterCutover,
    /// An owner stops waiting for its sync standby without a compare-and-swap.
    DropStandbyAtOnce,
    /// An owner has its standby's replacement marked as in sync, although guests do not wait for it.
    NoWaitForReplacement,
    /// A replica is not told of connections, so only a failover raises its fence.
    NoFenceAtConnection,
    /// A standby gives its point to a rebuilt copy without fencing the owner first.
    NoFenceAtFetch,
    /// A copy compares its position with the high-water mark at start-up, and never again.
    RollbackCheckOnlyAtStart,
}
