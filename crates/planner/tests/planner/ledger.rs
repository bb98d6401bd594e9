//! What fits on a host.

use tidewater_ownership::{DiskId, DriveId};
use tidewater_planner::{Holding, Ledger, Need, plan};
use tidewater_space::{Account, FillMax, copy_bytes};

use crate::{TERABYTE, disks, host, sites, space};

const MIB: u64 = 1 << 20;

fn need(id: u128, data_bytes: u64) -> (DiskId, Need) {
    (
        DiskId::from_u128(id),
        Need {
            data_bytes,
            size_bytes: data_bytes,
            is_active: true,
        },
    )
}

fn takes(ledger: &Ledger, needs: &[(DiskId, Need)]) -> bool {
    ledger.can_take(needs.iter().copied())
}

#[test]
fn a_tiny_host_that_is_nine_tenths_full_still_takes_five_small_disks() {
    let account = Account {
        used_bytes: 74 * MIB * 9 / 10,
        ..Account::empty(74 * MIB)
    };
    let ledger = Ledger::of_one(account, FillMax::default());
    let needs = Vec::from_iter((0..6).map(|id| need(id, MIB)));
    assert!(takes(&ledger, &needs[..5]) && !takes(&ledger, &needs));
}

#[test]
fn a_promise_takes_room_once_however_often_it_is_made_and_gives_it_all_back() {
    let mut ledger = space(10 * MIB);
    let (disk, six) = need(1, 6 * MIB);
    (0..2).for_each(|_| ledger.promise(disk, six));
    assert_eq!(ledger.room_bytes(), 10 * MIB - copy_bytes(6 * MIB));
    assert!(takes(&ledger, &[(disk, six)]) && !takes(&ledger, &[need(2, 6 * MIB)]));
    ledger.release(disk);
    assert_eq!(ledger.room_bytes(), 10 * MIB);
}

#[test]
fn a_copy_needs_room_on_one_drive_and_prefers_the_one_with_its_old_image() {
    let [first, second] = [1, 2].map(|id| Some(DriveId(id)));
    let empty = Account {
        capacity_bytes: 10 * MIB,
        ..Account::default()
    };
    let stale = Account {
        used_bytes: 9 * MIB,
        reclaimable_bytes: 8 * MIB,
        ..empty
    };
    let mut ledger = Ledger::new([(first, empty), (second, stale)].into(), FillMax::FULL);
    assert!(!takes(&ledger, &[need(1, 11 * MIB)]));
    assert!(takes(&ledger, &[need(1, 8 * MIB), need(2, 9 * MIB)]));

    let (disk, eight) = need(1, 8 * MIB);
    ledger.holdings.insert(
        disk,
        Holding {
            drive: second,
            bytes: 0,
            is_fixed: false,
        },
    );
    ledger.promise(disk, eight);
    assert_eq!(ledger.assign()[&disk], second);
    assert!(!takes(&ledger, &[need(2, 6 * MIB), need(3, 6 * MIB)]));
}

#[test]
fn a_thick_disk_needs_room_for_its_whole_size() {
    let mut sites = sites(["s", "a"]);
    sites.hosts.get_mut(&host("a")).unwrap().space = space(3 * TERABYTE);
    let mut disks = disks("s", 0..1);
    disks[0].thick_bytes = 4 * TERABYTE;
    assert!(plan(sites, disks).disks[0].job.is_none());
}
