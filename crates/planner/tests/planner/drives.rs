//! Hosts that have several drives.

use tidewater_ownership::{DiskId, DriveId};
use tidewater_planner::{Holding, Ledger, MoveStage, Need, Plan, Sites, plan};
use tidewater_space::{Account, FillMax};

use crate::{TERABYTE, disks, host, sites};

/// Drives that each have room for this much data, and a little for the copies' other files.
fn drives(free_terabytes: &[u64]) -> Ledger {
    let accounts = free_terabytes.iter().map(|free| Account {
        capacity_bytes: free * TERABYTE + TERABYTE / 100,
        ..Account::default()
    });
    Ledger::new(
        (0..).map(|id| Some(DriveId(id))).zip(accounts).collect(),
        FillMax::FULL,
    )
}

/// The source `s`, and the destination `a` with these drives.
fn with_destination(free_terabytes: &[u64]) -> Sites {
    let mut sites = sites(["s", "a"]);
    sites.hosts.get_mut(&host("a")).unwrap().space = drives(free_terabytes);
    sites
}

fn count_moves(free_terabytes: &[u64], disk_terabytes: &[u64]) -> usize {
    let mut disks = disks("s", 0..disk_terabytes.len() as u128);
    for (disk, terabytes) in disks.iter_mut().zip(disk_terabytes) {
        disk.allocated_bytes = terabytes * TERABYTE;
    }
    let Plan { disks, .. } = plan(with_destination(free_terabytes), disks);
    disks.iter().filter(|disk| disk.job.is_some()).count()
}

/// Returns the drive of each need, which is given as terabytes and whether it is active.
fn assign(mut drives: Ledger, needs: &[(u64, bool)], holding: Option<Holding>) -> Vec<u64> {
    drives
        .holdings
        .extend(holding.map(|it| (DiskId::nil(), it)));
    for (id, &(terabytes, is_active)) in (0..).zip(needs) {
        let need = Need {
            data_bytes: terabytes * TERABYTE,
            size_bytes: terabytes * TERABYTE,
            is_active,
        };
        drives.promise(DiskId::from_u128(id), need);
    }
    drives
        .assign()
        .into_values()
        .map(|drive| drive.unwrap().0)
        .collect()
}

#[test]
fn a_disk_must_fit_on_one_drive_beside_those_that_are_promised() {
    assert_eq!(count_moves(&[2, 2], &[3]), 0);
    assert_eq!(count_moves(&[3, 3], &[2, 2, 2]), 2);
    assert_eq!(count_moves(&[10, 10], &[5, 5, 10]), 3);
    assert_eq!(count_moves(&[], &[0]), 0);
}

#[test]
fn copies_that_are_filled_together_are_spread_unless_a_queued_one_needs_the_room() {
    let active = [(5, true), (5, true)];
    assert_eq!(assign(drives(&[100, 10]), &active, None), [0, 1]);
    let with_queued = [(5, true), (5, true), (10, false)];
    assert_eq!(assign(drives(&[10, 10]), &with_queued, None), [1, 1, 0]);
}

#[test]
fn an_old_image_is_taken_over_if_the_rest_of_the_disk_fits_on_its_drive() {
    let old = Some(Holding {
        drive: Some(DriveId(0)),
        bytes: 3 * TERABYTE,
        is_fixed: false,
    });
    assert_eq!(assign(drives(&[1, 100]), &[(4, true)], old), [0]);
    assert_eq!(assign(drives(&[1, 100]), &[(5, true)], old), [1]);
}

#[test]
fn each_drive_of_a_source_gets_two_moves() {
    let mut disks = disks("s", 0..9);
    for (index, disk) in (0..).zip(&mut disks) {
        disk.drive = Some(DriveId(index / 3));
    }
    let admitted = plan(sites(["s", "a"]), disks).disks.into_iter();
    let admitted = admitted.map(|disk| disk.job.unwrap().stage != MoveStage::Queued);
    assert!(admitted.eq([true, true, false].repeat(3)));
}

#[test]
fn a_copy_avoids_the_emptier_drive_if_that_cannot_hold_so_large_a_file() {
    let mut drives = drives(&[100, 30]);
    assert_eq!(assign(drives.clone(), &[(20, true)], None), [0]);
    (drives.file_bytes_max).insert(Some(DriveId(0)), 16 * TERABYTE);
    assert_eq!(assign(drives, &[(20, true)], None), [1]);
}
