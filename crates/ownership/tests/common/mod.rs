//! A disk on ash, and the orders that the tests give about it.

use tidewater_ownership::{
    Change, CopyId, CopyLocation, DiskId, DiskRecord, Mode, Move, MoveId, Origin,
};

pub(crate) const SIZE_BYTES: u64 = 1 << 30;

/// The host of each copy, by its id. The last is what comes back to ash.
pub(crate) const HOSTS: [&str; 4] = ["ash", "birch", "cedar", "ash"];
pub(crate) const ASH: CopyId = CopyId(0);
pub(crate) const BIRCH: CopyId = CopyId(1);
pub(crate) const CEDAR: CopyId = CopyId(2);
pub(crate) const ASH_AGAIN: CopyId = CopyId(3);

pub(crate) const FIRST: MoveId = MoveId(1);
pub(crate) const SECOND: MoveId = MoveId(2);

pub(crate) fn index(copy: CopyId) -> usize {
    usize::try_from(copy.0).expect("a small id")
}

pub(crate) fn location(copy: CopyId) -> CopyLocation {
    CopyLocation {
        host: HOSTS[index(copy)].parse().expect("a valid name"),
        copy,
    }
}

pub(crate) fn uninitialized_disk() -> DiskRecord {
    let name = "db".parse().expect("a valid name");
    DiskRecord::new(
        DiskId::nil(),
        name,
        SIZE_BYTES,
        Origin::Zeroes,
        location(ASH),
    )
}

/// A move that is free to hand over.
pub(crate) fn job(id: MoveId, to: CopyId) -> Move {
    Move {
        id,
        to: location(to),
        successor: ASH_AGAIN,
        admitted: true,
        held: false,
        may_fail_over: false,
        has_left_standby: false,
        limit_bytes_per_second: None,
        give_up_seconds: 600,
        evacuation: None,
        rank: 0,
        started_at: 0,
        background: false,
        is_return: false,
        is_round_trip: false,
        may_go_elsewhere: false,
    }
}

pub(crate) fn start_move(id: MoveId, to: CopyId) -> Change {
    Change::StartMove(job(id, to))
}

pub(crate) fn promote(id: MoveId, standby: CopyId) -> Change {
    Change::StartMove(Move {
        may_fail_over: true,
        ..job(id, standby)
    })
}

pub(crate) fn add_standby(copy: CopyId, mode: Mode) -> Change {
    Change::AddStandby {
        location: location(copy),
        mode,
    }
}
