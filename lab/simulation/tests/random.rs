//! Random histories. `TIDEWATER_SEEDS=0..1000000` runs more of them.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tidewater_simulation::{
    Drives, explore, explore_backlogs_ahead, explore_backups, explore_common_points,
    explore_early_writes, explore_failover, explore_growth, explore_owner_rollback,
    explore_pipelining, explore_preparation, explore_returns, seeds, while_upgrading,
    with_checksums, with_kept_backups,
};

#[test]
fn every_promise_holds_through_random_faults() {
    seeds(0..3000, explore);
}

#[test]
fn every_promise_holds_while_batches_overlap() {
    seeds(0..1500, explore_pipelining);
}

#[test]
fn every_promise_holds_while_a_standby_gets_early_writes() {
    seeds(0..1500, explore_early_writes);
}

#[test]
fn a_disk_that_grows_amid_faults_keeps_every_promise() {
    seeds(0..1000, explore_growth);
}

#[test]
fn replicas_that_take_over_retired_images_keep_every_promise() {
    seeds(0..1500, explore_returns);
}

#[test]
fn a_copy_that_was_made_in_the_background_keeps_every_promise() {
    seeds(0..1000, explore_preparation);
}

#[test]
fn an_owner_whose_device_is_reverted_to_any_moment_is_noticed() {
    seeds(0..2000, explore_owner_rollback);
}

#[test]
fn a_sync_standby_takes_over_with_every_write_that_it_promised() {
    seeds(0..3000, explore_failover);
}

#[test]
fn incremental_backups_restore_the_disk_through_random_faults() {
    seeds(0..1500, explore_backups);
}

#[test]
fn a_backup_that_outlasts_its_agent_stays_at_its_instant() {
    let histories: [fn(); 6] = [
        explore,
        explore_backups,
        explore_growth,
        explore_returns,
        explore_owner_rollback,
        || _ = explore_common_points(),
    ];
    for history in histories {
        seeds(0..300, || with_kept_backups(history));
        seeds(0..100, || {
            drop(with_kept_backups(|| Drives::WithBadSectors.run(history)))
        });
    }
}

#[test]
fn backlogs_that_are_sent_ahead_amid_random_faults_lack_no_block() {
    seeds(0..1000, explore_backlogs_ahead);
}

#[test]
fn every_promise_holds_while_copies_leave_the_formats_of_the_last_release() {
    for history in [explore, explore_pipelining, explore_owner_rollback] {
        seeds(0..400, || while_upgrading(history));
    }
    seeds(0..200, || with_checksums(|| while_upgrading(explore)));
}

/// In this history a disk grows by less than a block while a cut waits to be sent.
#[test]
fn a_cut_from_before_a_disk_grew_is_not_shown_with_the_new_size() {
    fastrand::seed(67730);
    explore_common_points();
}

#[test]
fn the_standbys_of_a_vm_keep_a_point_in_common() {
    let (histories, images) = (AtomicU64::new(0), AtomicU64::new(0));
    seeds(0..1500, || {
        images.fetch_add(explore_common_points(), Relaxed);
        histories.fetch_add(1, Relaxed);
    });
    let (histories, images) = (histories.into_inner(), images.into_inner());
    println!("{images} images of whole VMs were checked in {histories} histories");
    assert!(
        histories < 100 || images >= 2 * histories,
        "too few common points came about"
    );
}

/// Every other history may drop a drive's cache, and draws from its seed to decide that.
#[test]
fn every_promise_holds_on_drives_that_keep_their_caches() {
    let histories: [(u64, fn()); 11] = [
        (300, explore_backlogs_ahead),
        (3000, explore),
        (1500, explore_pipelining),
        (1500, explore_early_writes),
        (1000, explore_growth),
        (1500, explore_returns),
        (1000, explore_preparation),
        (2000, explore_owner_rollback),
        (3000, explore_failover),
        (1500, explore_backups),
        (1500, || _ = explore_common_points()),
    ];
    for (count, history) in histories {
        seeds(0..count, || drop(Drives::KeepingCaches.run(history)));
    }
}

#[test]
fn a_bad_sector_in_any_kind_of_file_breaks_no_promise() {
    let histories: [fn(); 4] = [
        explore_pipelining,
        explore_early_writes,
        explore_backups,
        || {
            explore_common_points();
        },
    ];
    let spoilt = Mutex::new(BTreeSet::new());
    for history in histories {
        seeds(0..500, || {
            let kinds = Drives::WithBadSectors.run(history);
            spoilt.lock().unwrap().extend(kinds);
        });
    }
    let spoilt = spoilt.into_inner().unwrap();
    println!("these had bad sectors: {spoilt:?}");
    let kinds = "image identity state doubt log intents standby spill spill.index early \
        changes pins history layer";
    for kind in kinds.split(' ') {
        let is_replay = std::env::var_os("TIDEWATER_SEEDS").is_some();
        assert!(
            is_replay || spoilt.contains(kind),
            "no history spoilt {kind}"
        );
    }
}
