//! Decides which order steers a disk, when several want it.
//!
//! A disk has room for one move. Only the order that made a move steers it, and any other order must replace
//! that move or wait for it. [`steering`] ranks all claims in one sequence, in which a move can only raise
//! the order that made it. So no two orders can take a disk from each other in turn.
//! `journal/precedence.md` has the reasons.

/// The kinds of order, from the lowest to the highest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum OrderKind {
    /// A move that only evens the fleet out.
    Rebalance,
    /// An evacuation that only copies ahead.
    Preparation,
    /// The return of an evacuation.
    Return,
    /// The disks of a VM follow its machine, which has migrated without them.
    Following,
    /// A rollout empties a host.
    Drain,
    /// A rollout has chosen where a group goes.
    Scheduled,
    /// An evacuation that has been started.
    Evacuation,
    /// An operator's `move start` or `vm move`.
    Operator,
    /// A promotion that may take the disk without its owner.
    Failover,
}

/// What an order has of a disk's move.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stake {
    /// The disk has no move, or another order made it.
    None,
    /// The order's move is queued, or only copies ahead. It gives way to a higher order.
    Tentative,
    /// The order's move has been admitted, and may be held. It gives way only to a failover.
    Firm,
}

/// One order's claim to a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Claim {
    /// What kind of order it is.
    pub kind: OrderKind,
    /// Whether the order is paused or waits for a host. That may last for days, so it comes last.
    pub is_stalled: bool,
    /// What the order has of the disk's move.
    pub stake: Stake,
}

impl Claim {
    /// The claim of an order that can go on, and has no move of the disk.
    pub fn of(kind: OrderKind) -> Self {
        Self {
            kind,
            is_stalled: false,
            stake: Stake::None,
        }
    }
}

/// The one of `orders` that steers the disk. Among equals, that is the one which has made the disk's move, and
/// otherwise the last.
pub fn steering<T>(orders: impl IntoIterator<Item = T>, claim: impl Fn(&T) -> Claim) -> Option<T> {
    orders.into_iter().max_by_key(|order| {
        let claim = claim(order);
        (
            claim.kind == OrderKind::Failover,
            claim.stake == Stake::Firm,
            !claim.is_stalled,
            claim.kind,
            claim.stake == Stake::Tentative,
        )
    })
}
