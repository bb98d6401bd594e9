//! An owner whose file system is full, and stays so: whatever filled it also takes what is freed.

use tidewater_simulation::Peer::{Destination, Standby};
use tidewater_simulation::{Fault, World, seeds};
use tidewater_volume::WriteOp;
use tidewater_volume::storage::{Limits, is_out_of_space};

/// The sectors from here on have never been written.
const UNUSED: u64 = 256;

/// Runs `story` on a disk that is half written, with several seeds.
fn run_story(story: impl Fn(&mut World) + Sync) {
    seeds(0..20, || {
        let mut world = World::new(2 * UNUSED, 0..0, Limits::default());
        world.write(0..UNUSED);
        assert!(world.flush());
        story(&mut world);
    });
}

fn write_to_a_hole() -> WriteOp {
    WriteOp::Data {
        offset: UNUSED * 512,
        data: vec![7; 8192].into(),
    }
}

#[test]
fn a_move_starts_and_completes_from_a_full_source() {
    run_story(|world| {
        world.disk(None).fill();
        world.connect(Destination);
        world.write(0..64);
        assert!(world.submit_write(&WriteOp::zero(0..16384)));
        world.hand_over(Destination);
    });
}

#[test]
fn a_write_that_was_acknowledged_just_before_the_disk_filled_survives_a_kill_at_any_point() {
    for operations in 0..40 {
        run_story(|world| {
            world.converge(Destination);
            assert!(world.submit_write(&write_to_a_hole()));
            world.disk(None).fill();
            world.disk(None).arm(Fault::Kill, operations);
            world.flush();
            world.crash(None, Fault::Kill);
            world.hand_over(Destination);
        });
    }
}

#[test]
fn once_the_reserve_is_in_use_only_writes_that_need_new_blocks_are_refused() {
    run_story(|world| {
        world.disk(None).fill();
        world.converge(Standby);
        let refusal = world
            .volume(None)
            .write_blocking(&write_to_a_hole())
            .unwrap_err();
        assert!(is_out_of_space(&refusal), "{refusal}");
        for _ in 0..200 {
            world.write(0..UNUSED);
        }
        assert!(world.flush());
        assert!(world.reserve().held_bytes() > world.reserve().wanted_bytes() / 2);

        world.disk(None).make_room();
        assert!(world.submit_write(&write_to_a_hole()));
        assert!(
            world.reserve().is_whole(),
            "space goes to the reserve first"
        );
        world.converge(Standby);
    });
}

#[test]
fn overwrites_and_restarts_do_not_use_the_reserve_up_however_long_they_go_on() {
    seeds(0..2, || {
        let limits = Limits {
            log_step_bytes: 4096,
            ..Limits::default()
        };
        let mut world = World::new(64, 0..0, limits);
        world.write(0..64);
        world.connect(Destination);
        world.disk(None).fill();
        for _ in 0..30 {
            for _ in 0..200 {
                world.write(0..1);
                world.volume(None).apply_staged().unwrap();
            }
            world.crash(None, Fault::Kill);
            assert!(
                world.reserve().held_bytes() > 3 << 20,
                "the logs reuse their blocks"
            );
        }
        world.hand_over(Destination);
    });
}

#[test]
fn with_no_reserve_a_write_is_acknowledged_only_once_it_has_its_blocks() {
    run_story(|world| {
        world.reserve().resize(0).unwrap();
        world.converge(Destination);
        // These leave the staging log enough room for what follows.
        for _ in 0..2 {
            world.write(0..UNUSED);
            assert!(world.flush());
        }
        assert!(world.submit_write(&write_to_a_hole()));
        assert!(world.submit_write(&WriteOp::zero(0..4096)));
        world.write(0..8);
        world.disk(None).fill();
        assert!(world.flush());
        world.converge(Destination);
    });
}

#[test]
fn a_copy_opens_and_serves_reads_on_a_full_disk_with_no_reserve_left() {
    run_story(|world| {
        world.converge(Destination);
        world.write(0..8);
        world.reserve().resize(0).unwrap();
        world.disk(None).fill();
        world.crash(None, Fault::Kill);
        world.read();

        world.disk(None).make_room();
        world.hand_over(Destination);
    });
}
