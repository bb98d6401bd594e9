//! Histories that broke other block mirrors, or this one. The world checks each step's promises.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use tidewater_mirror::{Inbound, Item, Outbound, SendAllowance, Step};
use tidewater_ownership::CopyId;
use tidewater_simulation::Peer::{Destination, Standby};
use tidewater_simulation::{Disk, Fault, Peer, World, new_identity, seeds};
use tidewater_volume::storage::{Directory, Limits, RESERVE_FILE};
use tidewater_volume::{BLOCK_BYTES, ByteRange, Runs, Volume, WriteOp};

/// 64 blocks, and a tail of three sectors.
const SECTORS: u64 = 515;

/// Runs `story` on an empty disk with several seeds, because each power cut keeps something else.
fn run_story(story: impl Fn(&mut World) + Sync) {
    run_story_with(Limits::default(), story);
}

fn run_story_with(limits: Limits, story: impl Fn(&mut World) + Sync) {
    seeds(0..20, || story(&mut World::new(SECTORS, 0..0, limits)));
}

fn fill(world: &mut World) {
    world.write(0..SECTORS);
    assert!(world.flush());
}

fn copied_bytes(world: &mut World, peer: Peer) -> u64 {
    world
        .take_copied(peer)
        .iter()
        .map(|run| run.end - run.start)
        .sum()
}

#[test]
fn a_write_to_a_hole_that_the_first_pass_has_just_claimed_is_not_missed() {
    run_story(|world| {
        world.connect(Destination);
        world.write(8..16);
        world.plan_round(Destination);
        world.flush();
        world.hand_over(Destination);
    });
}

#[test]
fn new_data_wins_over_a_copy_that_was_read_before_it() {
    run_story(|world| {
        fill(world);
        world.connect(Destination);
        world.plan_round(Destination);
        world.read_copy_batches(Destination);
        world.write(0..8);
        world.flush();
        world.hand_over(Destination);
    });
}

#[test]
fn the_copier_finishes_under_nonstop_writes() {
    run_story(|world| {
        fill(world);
        world.connect(Destination);
        for round in 0..40 {
            world.write(round % 4..round % 4 + 100);
            world.flush();
            world.exchange(Destination);
        }
        let peer_tracker = &world.volume(None).tracker().unwrap().peer_trackers()[0];
        assert!(!peer_tracker.backlog().has_blocks_to_copy());
    });
}

#[test]
fn writes_and_trims_of_less_than_a_block_land_on_clean_and_dirty_blocks() {
    run_story(|world| {
        fill(world);
        world.converge(Standby);
        world.disconnect(Standby);
        world.write(16..32);
        world.flush();
        world.connect(Standby);
        world.plan_round(Standby);
        for block in [0, 2, 3, 64] {
            world.write(block * 8 + 1..block * 8 + 3);
            world.submit_write(&WriteOp::zero(
                block * BLOCK_BYTES + 1024..block * BLOCK_BYTES + 1536,
            ));
        }
        world.converge(Standby);
    });
}

#[test]
fn a_move_onto_garbage_leaves_holes_empty_and_sparse() {
    seeds(0..20, || {
        let mut world = World::new(512, 0..512, Limits::default());
        world.write(80..88);
        world.hand_over(Destination);
        assert_eq!(world.volume(None).image().allocated_bytes(), BLOCK_BYTES);
    });
}

#[test]
fn a_move_onto_a_stale_image_rewrites_the_blocks_that_cannot_be_read() {
    seeds(0..20, || {
        let mut world = World::new(512, 0..512, Limits::default());
        world.write(0..256);
        // One bad sector lies where the source has data, and one where it has a hole.
        let destination = world.disk(Some(Destination));
        destination.make_unreadable([80, 400].into_iter());
        world.hand_over(Destination);
        assert!(world.volume(None).image().read(0..64 * BLOCK_BYTES).is_ok());
    });
}

#[test]
fn a_standby_lives_through_a_move_and_is_sent_only_what_it_lacks() {
    run_story(|world| {
        fill(world);
        world.converge(Standby);
        world.write(8..16);
        world.hand_over(Destination);
        world.converge(Standby);
        assert_eq!(copied_bytes(world, Standby), BLOCK_BYTES);
    });
}

#[test]
fn a_promotion_swaps_roles_with_no_recopy() {
    run_story(|world| {
        fill(world);
        world.hand_over(Standby);
        world.converge(Standby);
        assert_eq!(copied_bytes(world, Standby), 0);
    });
}

#[test]
fn a_power_cut_just_after_the_cutover_loses_nothing_though_the_guest_never_flushed() {
    run_story(|world| {
        world.converge(Destination);
        world.write(0..SECTORS);
        world.hand_over(Destination);
        world.crash(None, Fault::PowerCut);
    });
}

#[test]
fn a_power_cut_late_in_the_first_pass_resends_little() {
    for victim in [None, Some(Destination)] {
        run_story(|world| {
            fill(world);
            world.connect(Destination);
            world.flush();
            (0..15).for_each(|_| world.exchange(Destination));
            world.crash(victim, Fault::PowerCut);
            world.converge(Destination);
            assert!(copied_bytes(world, Destination) <= 5 * BLOCK_BYTES);
        });
    }
}

#[test]
fn a_failed_sync_fails_every_later_flush_and_is_owned_up_to_after_a_kill() {
    run_story(|world| {
        world.write(0..64);
        world.disk(None).arm(Fault::Error, 0);
        assert!(!world.flush());
        assert!(!world.flush());
        world.crash(None, Fault::Kill);
        assert!(world.volume(None).lost_writes());
    });
}

/// Fails a flush while the state file cannot be synced either, and runs `afterwards`. The copy must
/// admit the loss when it is opened again without a reboot.
fn expect_unrecorded_loss_to_be_admitted(afterwards: impl Fn(&mut World) + Sync) {
    run_story(|world| {
        world.write(0..64);
        world.disk(None).fail_syncs();
        assert!(!world.flush());
        afterwards(world);
        world.crash(None, Fault::Kill);
        assert!(world.volume(None).lost_writes());
    });
}

#[test]
fn a_loss_that_could_not_be_stored_is_not_overwritten_by_a_later_position() {
    expect_unrecorded_loss_to_be_admitted(|world| {
        assert!(world.volume(None).close().is_err());
        assert!(world.volume(None).bump_durable_sequence().is_err());
    });
}

#[test]
fn a_loss_that_could_not_be_stored_outlives_the_eviction_of_the_state_file() {
    expect_unrecorded_loss_to_be_admitted(|world| {
        let state = world.disk(None).open(Path::new("state")).unwrap().unwrap();
        state.evict(0..u64::MAX);
    });
}

#[test]
fn a_copy_that_is_still_open_admits_a_loss_that_could_not_be_stored() {
    expect_unrecorded_loss_to_be_admitted(|world| assert!(world.volume(None).lost_writes()));
}

#[test]
fn pages_whose_write_failed_are_not_served_where_the_kernel_cannot_identify_its_cache() {
    run_story(|world| {
        world.disk(None).hide_cache_identity();
        world.write(0..64);
        world.disk(None).arm(Fault::Error, 0);
        assert!(!world.flush());
        world.crash(None, Fault::Kill);
        // This flush promises that all the guest can read is durable.
        assert!(world.flush());
        world.crash(None, Fault::PowerCut);
    });
}

#[test]
fn a_power_cut_anywhere_in_recovery_leaves_a_flushed_batch_whole() {
    for operations in 0..60 {
        run_story(|world| {
            world.connect(Standby);
            (0..3).for_each(|_| world.write(0..8));
            world.flush();
            world.disk(None).arm(Fault::PowerCut, operations);
            if let Err(error) = Volume::open(Arc::new(world.disk(None).clone())) {
                assert!(
                    world.disk(None).is_down(),
                    "only the power cut stops recovery: {error}"
                );
            }
            world.crash(None, Fault::PowerCut);
        });
    }
}

#[test]
fn a_standby_holds_a_point_wherever_a_catch_up_is_cut_short() {
    for (operations, victim) in (0..100).zip([None, Some(Standby)].into_iter().cycle()) {
        run_story(|world| {
            world.write(0..64);
            world.converge(Standby);
            world.disconnect(Standby);
            world.write(3..61);
            world.flush();
            world.connect(Standby);
            world.disk(victim).arm(Fault::PowerCut, operations);
            (0..4).for_each(|_| world.exchange(Standby));
            world.crash(victim, Fault::PowerCut);
            world.check_standby();
            world.converge(Standby);
        });
    }
}

#[test]
fn a_hot_block_is_sent_once_a_point() {
    run_story(|world| {
        world.converge(Standby);
        for _ in 0..50 {
            world.write(8..16);
            world.flush();
        }
        world.converge(Standby);
        assert_eq!(copied_bytes(world, Standby), BLOCK_BYTES);
    });
}

#[test]
fn a_long_catch_up_stages_each_block_once() {
    // With no slack, a catch-up counts as long once it has written its blocks twice over.
    let limits = Limits {
        catch_up_slack_bytes: 0,
        ..Limits::default()
    };
    run_story_with(limits, |world| {
        world.converge(Standby);
        world.disconnect(Standby);
        fill(world);
        world.connect(Standby);
        for _ in 0..10 {
            world.write(0..64);
            world.flush();
            // A flush that goes through the commit log leaves this to the tracker's task.
            world.volume(None).apply_staged().unwrap();
            world.exchange(Standby);
        }
        let spill = world
            .disk(Some(Standby))
            .open("spill".as_ref())
            .unwrap()
            .unwrap();
        assert!(copied_bytes(world, Standby) > 100 * BLOCK_BYTES);
        assert!(spill.allocated_bytes().unwrap() <= (8 + 10 * 4) * BLOCK_BYTES);
        for name in ["standby.0", "standby.1"] {
            let journal = world.disk(Some(Standby)).open(name.as_ref());
            assert!(journal.unwrap().is_none());
        }
    });
}

#[test]
fn damage_to_any_byte_of_a_copys_records_is_detected_or_harmless() {
    let prepare = || {
        let mut world = World::new(24, 0..0, Limits::default());
        world.converge(Standby);
        world.submit_write(&WriteOp::zero(0..512));
        world.write(9..10);
        world.converge(Standby);
        world.write(17..18);
        world.flush();
        world
    };
    let is_records = |name: &Path| name != "image" && name != RESERVE_FILE;
    seeds(0..1, || {
        let seed = fastrand::get_seed();
        let world = prepare();
        for host in [None, Some(Standby)] {
            for (name, _) in world
                .disk(host)
                .list()
                .iter()
                .filter(|(name, _)| is_records(name))
            {
                for offset in world.disk(host).used_bytes(name) {
                    fastrand::seed(seed);
                    let mut world = prepare();
                    world.disk(host).damage(name, offset);
                    world.crash(host, Fault::Kill);
                    world.converge(Standby);
                }
            }
        }
    });
}

#[test]
fn a_vast_disk_with_an_odd_tail_arrives_whole_at_its_power_of_two_edges() {
    let size_bytes = (2 << 40) + 1536;
    let copy = |id| {
        let disk = Arc::new(Disk::default());
        let identity = new_identity(CopyId(id));
        Arc::new(Volume::create(disk, &identity, size_bytes).unwrap())
    };
    let source = copy(1);
    let destination = copy(2);
    let edges: Vec<ByteRange> = (12..=41)
        .map(|bits| (1 << bits) - 512..(1 << bits) + 1536)
        .collect();
    let mut now = Instant::now();
    let (mut inbound, hello) = Inbound::open(&destination, 0).unwrap();
    let mut outbound = Outbound::open(&source, CopyId(2), false, &hello, now).unwrap();
    let allowance = SendAllowance {
        frame_bytes: 1 << 20,
        compared_bytes_min: 0,
        may_copy: true,
        bytes_per_second: None,
        other_moves: 0,
        is_background: false,
    };

    for pass in 1..=2 {
        for edge in &edges {
            let data = vec![pass; 2048].into();
            source
                .write_blocking(&WriteOp::Data {
                    offset: edge.start,
                    data,
                })
                .unwrap();
        }
        source.apply_staged().unwrap();
        now += Duration::from_secs(1);
        outbound.plan_frames(now, 0, &allowance).unwrap();
        while let Some(item) = outbound.next_item() {
            let frame = match item {
                Item::Ready(frame) => frame,
                Item::Unread(batch) => outbound.reader().read(&batch).unwrap(),
            };
            outbound.sending(now);
            let step = inbound
                .apply(frame.message, frame.payload.concat().into())
                .unwrap();
            assert!(matches!(step, Step::Done { .. } | Step::Save(_)));
            outbound.applied(&Runs::new(), now).unwrap();
        }
        for edge in &edges {
            assert_eq!(
                destination.image().read(edge.clone()).unwrap(),
                [pass; 2048],
                "{edge:?}"
            );
        }
    }
}

#[test]
fn a_command_to_send_the_cutover_that_outlives_its_epoch_is_dropped() {
    run_story(|world| {
        let source = world.volume(None).identity().copy;
        world.converge(Destination);
        world.order_cutover(Destination);
        world.give_up();
        fill(world);
        world.converge(Destination);
        assert_eq!(world.volume(None).identity().copy, source);
        world.hand_over(Destination);
    });
}

#[test]
fn a_standby_whose_journal_fails_to_sync_admits_it_if_an_acknowledged_point_is_gone() {
    let losses = AtomicUsize::new(0);
    run_story(|world| {
        world.converge(Standby);
        let standby = Arc::clone(world.volume(Some(Standby)));
        let replica = standby.replica();
        let mut point = replica.point().expect("the standby has been seeded");
        point.position.sequence = point.position.sequence.next();
        replica
            .apply(WriteOp::Data {
                offset: 0,
                data: vec![7; 4096].into(),
            })
            .expect("it is sound");
        replica.seal_point(point, false).expect("the disk is sound");
        assert!(!standby.lost_writes());

        world.disk(Some(Standby)).arm(Fault::Error, 0);
        assert!(replica.seal_point(point, true).is_err());
        let disk = world.disk(Some(Standby));
        if disk.has_failed_flush() {
            assert!(replica.reset_to_last_point().is_err() && standby.lost_writes());
            return;
        }
        replica
            .reset_to_last_point()
            .expect("the disk is sound again");
        if replica.point() != Some(point) {
            assert!(standby.lost_writes(), "a promotion would hide the loss");
            standby.close().expect("the disk is sound");
            let reopened = Volume::open(Arc::new(world.disk(Some(Standby)).clone()));
            let reopened = reopened.expect("it opens").expect("it exists");
            assert!(reopened.lost_writes(), "an orderly stop hid the loss");
            losses.fetch_add(1, Ordering::Relaxed);
        }
    });
    assert!(losses.into_inner() > 0, "no failed sync dropped the point");
}

#[test]
fn a_checkpoint_that_a_rollback_undid_is_not_mistaken_for_the_one_that_took_its_place() {
    for restarts_owner in [false, true] {
        run_story(|world| {
            fill(world);
            world.converge(Destination);
            let earlier = world.save_state(Some(Destination));

            // The peer saves a checkpoint, and is rolled back before the owner hears of that.
            world.write(0..8);
            world.flush();
            world.deliver(Destination);
            let later = world.save_state(Some(Destination));
            world.roll_back(Destination, &earlier);
            if restarts_owner {
                let tracker = world.volume(None).tracker().unwrap();
                tracker.record_sync().unwrap();
                world.crash(None, Fault::Kill);
            }

            // The next checkpoint covers a block that the lost one does not.
            world.write(64..72);
            world.flush();
            world.converge(Destination);
            world.roll_back(Destination, &later);
            world.converge(Destination);
        });
    }
}
