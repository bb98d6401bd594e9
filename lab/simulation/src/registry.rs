//! The registry: one real [`DiskRecord`], and the compare-and-swap requests on their way to it.

use tidewater_ownership::{Change, CopyId, CopyLocation, DiskId, DiskRecord, Move, MoveId, Origin};

use crate::host::new_identity;

/// A compare-and-swap that a copy has sent. It still arrives if that copy has crashed since.
#[derive(Debug)]
pub(crate) struct Request {
    pub change: Change,
    /// The [`Agent::id`](crate::agent::Agent::id) of the process that waits for the answer.
    pub sender: u64,
}

/// The disk's record, which changes only through [`DiskRecord::apply`].
#[derive(Debug)]
pub(crate) struct Registry {
    record: DiskRecord,
    /// The requests that have not arrived yet. They may arrive in any order.
    pub requests: Vec<Request>,
    /// Whether moves are part of an evacuation.
    pub is_evacuating: bool,
}

/// Returns the record's name for a new copy. Its host is named after it, since nothing in the
/// simulation looks a host up.
pub(crate) fn location(copy: CopyId) -> CopyLocation {
    CopyLocation {
        host: format!("host-{}", copy.0)
            .parse()
            .expect("the name is valid"),
        copy,
    }
}

impl Registry {
    /// Makes the record of a new disk, whose first owner has yet to claim it.
    pub(crate) fn new(owner: CopyId, size_bytes: u64) -> Self {
        let name = new_identity(owner).name;
        let record = DiskRecord::new(
            DiskId::nil(),
            name,
            size_bytes,
            Origin::Zeroes,
            location(owner),
        );
        Self {
            record,
            requests: Vec::new(),
            is_evacuating: false,
        }
    }

    pub(crate) fn record(&self) -> &DiskRecord {
        &self.record
    }

    /// Applies `change`, and returns whether the record's rules accepted it.
    pub(crate) fn compare_and_swap(&mut self, change: &Change) -> bool {
        match self.record.apply(change, 0) {
            Ok(applied) => {
                self.record = applied.record;
                true
            }
            Err(refusal) => {
                trace!("  the registry refuses {change:?}: {refusal}");
                false
            }
        }
    }

    /// Applies a controller's change, which must be accepted.
    pub(crate) fn order(&mut self, change: &Change) {
        assert!(
            self.compare_and_swap(change),
            "the registry accepts {change:?}"
        );
    }

    /// Starts a move to `copy`, which is a promotion if that copy is the standby.
    pub(crate) fn start_move(&mut self, copy: CopyId, successor: CopyId, may_fail_over: bool) {
        let standby = self
            .record
            .standby_locations()
            .find(|standby| standby.copy == copy);
        self.order(&Change::StartMove(Move {
            id: MoveId(self.record.version),
            to: standby.cloned().unwrap_or_else(|| location(copy)),
            successor,
            admitted: true,
            held: false,
            may_fail_over,
            has_left_standby: false,
            limit_bytes_per_second: None,
            give_up_seconds: u64::MAX,
            evacuation: self.is_evacuating.then(String::new),
            rank: 0,
            started_at: 0,
            background: false,
            is_return: false,
            is_round_trip: false,
            may_go_elsewhere: false,
        }));
    }

    /// Aborts the move, if there is one. The record forgets the destination's copy, so that the
    /// simulation can go on mirroring to that copy and use it for the next move.
    pub(crate) fn abort_move(&mut self) {
        if let Some(job) = &self.record.moving {
            self.order(&Change::Abort(job.id));
            self.release_retired_copies();
        }
    }

    /// Removes every retired copy from the record.
    pub(crate) fn release_retired_copies(&mut self) {
        while let Some(retired) = self.record.retired.first() {
            let copy = retired.location.copy;
            self.order(&Change::Discard { copy });
            self.order(&Change::Release { copy });
        }
    }

    /// Returns whether `copy` owns the disk, or has a request on its way that may win it the disk.
    pub(crate) fn may_name_owner(&self, copy: CopyId) -> bool {
        self.record.owner.copy == copy
            || self
                .requests
                .iter()
                .any(|request| request.change.requesting_copy() == Some(copy))
    }
}
