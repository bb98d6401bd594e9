//! The rig's faults are real. These need no product: the nodes are laid out but not started.

use std::{
    fs::{self, File},
    net::{TcpListener, UdpSocket},
    os::unix::fs::{FileExt, OpenOptionsExt},
    process::Command,
    time::{Duration, Instant},
};

use tidewater_rig::{
    Builder, Cluster, DeviceFault, FileSystem, Operation, PowerLoss, Role, Run, Store, TIMEOUT,
    have_root, image, wait_for, wait_until,
};

fn two_hosts() -> Builder {
    Cluster::builder("unused").hosts(["ash", "birch"])
}

#[test]
fn a_power_cut_loses_what_was_not_synced_and_nothing_else() {
    if !have_root() {
        return;
    }
    for kind in [FileSystem::Ext4, FileSystem::Xfs] {
        let cluster = two_hosts().file_systems(kind, 512 << 20).build().unwrap();
        let ash = cluster.node("ash");
        let path = ash.data_dir().join("file");
        let file = File::create(&path).unwrap();
        file.write_all_at(b"synced", 0).unwrap();
        file.sync_all().unwrap();
        File::open(ash.data_dir()).unwrap().sync_all().unwrap();
        file.write_all_at(b"cached", 0).unwrap();
        drop(file);

        for loss in [PowerLoss::Total, PowerLoss::Partial { seed: 1 }] {
            ash.cut_power(loss).unwrap();
            ash.restore_power().unwrap();
            assert_eq!(fs::read(&path).unwrap(), b"synced", "{kind:?} {loss:?}");
        }
        let _listener = ash
            .place()
            .within(|| Ok(TcpListener::bind(ash.nbd_address())?))
            .unwrap();
        cluster
            .client()
            .connect(ash.nbd_address(), TIMEOUT)
            .unwrap();
    }
}

#[test]
fn a_dead_file_system_that_lingers_never_writes_over_its_successor() {
    if !have_root() {
        return;
    }
    let cluster = two_hosts()
        .file_systems(FileSystem::Ext4, 64 << 20)
        .build()
        .unwrap();
    let ash = cluster.node("ash");
    let create = |name: &str| {
        let file = File::create(ash.data_dir().join(name)).unwrap();
        file.sync_all().map(|()| file).unwrap()
    };
    let pin = create("first");
    ash.cut_power(PowerLoss::Total).unwrap();
    ash.restore_power().unwrap();
    drop(create("second"));
    // Mounting replays the journal, so that it cannot mend what comes next.
    ash.cut_power(PowerLoss::Total).unwrap();
    ash.restore_power().unwrap();
    ash.cut_power(PowerLoss::Total).unwrap();
    drop(pin);
    ash.restore_power().unwrap();
    fs::read(ash.data_dir().join("second")).unwrap();
}

#[test]
fn a_block_drops_one_direction_until_it_is_healed() {
    if !have_root() {
        return;
    }
    let cluster = two_hosts().egress_mbit(100).build().unwrap();
    let [ash, birch] = ["ash", "birch"].map(|name| {
        let node = cluster.node(name);
        let socket = node
            .place()
            .within(|| Ok(UdpSocket::bind(node.nbd_address())?))
            .unwrap();
        socket
            .set_read_timeout(Some(Duration::from_millis(100)))
            .unwrap();
        socket
    });
    let delivers = |from: &UdpSocket, to: &UdpSocket| {
        from.send_to(b"x", to.local_addr()?)?;
        Ok(to.recv(&mut [0])?)
    };

    cluster.block(&["ash"], &["birch"]).unwrap();
    wait_for("the open direction", TIMEOUT, || delivers(&birch, &ash)).unwrap();
    assert!(delivers(&ash, &birch).is_err());

    cluster.heal().unwrap();
    wait_for("the healed direction", TIMEOUT, || delivers(&ash, &birch)).unwrap();
    assert!(cluster.node("ash").place().traffic().unwrap().sent_bytes > 0);
}

#[test]
fn a_rollback_restores_a_sparse_image_with_its_holes() {
    let cluster = two_hosts().build().unwrap();
    let [ash, birch] = ["ash", "birch"].map(|name| cluster.node(name).data_dir().join("image"));
    let write = |path, offset| {
        let file = File::options()
            .create(true)
            .truncate(false)
            .write(true)
            .open(path)
            .unwrap();
        file.set_len(1 << 40).unwrap();
        file.write_all_at(b"data", offset).unwrap();
    };
    write(&ash, 1 << 39);
    write(&birch, 1 << 39);
    let saved_state = cluster.node("ash").save_state().unwrap();

    write(&ash, 12345);
    let difference = image::ensure_identical(&birch, &ash).unwrap_err();
    assert!(
        difference.to_string().ends_with("at byte 12345"),
        "{difference}"
    );

    cluster.node("ash").roll_back(&saved_state).unwrap();
    image::ensure_identical(&birch, &ash).unwrap();
    assert!(image::allocated_bytes(&ash).unwrap() < 1 << 20);
}

#[test]
fn etcd_keeps_its_quorum_without_one_member_and_nothing_outlives_the_cluster() {
    let cluster = two_hosts()
        .store(Store::Etcd { members: 3 })
        .build()
        .unwrap();
    cluster
        .with_role(Role::Etcd)
        .for_each(|member| member.start().unwrap());
    let paused = cluster.node("etcd-0");
    let asked = cluster.node("etcd-1");
    paused.pause().unwrap();
    let endpoint = format!("--endpoints={}", asked.listen_address());
    let put = || {
        Command::new("etcdctl")
            .args([&endpoint, "put", "key", "value"])
            .run()
    };
    wait_for("a quorum", TIMEOUT, put).unwrap();
    assert!(asked.usage().unwrap().pss_bytes > 0);

    let process_id = paused.process_id().unwrap();
    let directory = paused.data_dir();
    drop(cluster);
    assert!(!fs::exists(format!("/proc/{process_id}")).unwrap());
    assert!(!directory.exists());
}

/// Runs `story` on each kind of file system, with a node that has one synced file, `file`.
fn on_faulty_devices(story: impl Fn(&tidewater_rig::Node, &std::path::Path, File)) {
    if !have_root() {
        return;
    }
    for kind in [FileSystem::Ext4, FileSystem::Xfs] {
        println!("on {kind:?}");
        let cluster = two_hosts()
            .file_systems(kind, 512 << 20)
            .faulty_devices()
            .build()
            .unwrap();
        let ash = cluster.node("ash");
        let path = ash.data_dir().join("file");
        let file = File::create(&path).unwrap();
        file.write_all_at(b"synced", 0).unwrap();
        file.sync_all().unwrap();
        File::open(ash.data_dir()).unwrap().sync_all().unwrap();
        story(ash, &path, file);
    }
}

#[test]
fn reads_and_syncs_of_a_file_fail_until_its_device_is_repaired() {
    on_faulty_devices(|ash, path, file| {
        ash.break_device(DeviceFault::FailingIn(Operation::Write, vec![path.into()]))
            .unwrap();
        file.write_all_at(b"failed", 0).unwrap();
        file.sync_data().unwrap_err();
        assert!(ash.repair_device().unwrap() > 0);

        ash.break_device(DeviceFault::FailingIn(Operation::Read, vec![path.into()]))
            .unwrap();
        wait_until("a read to fail", TIMEOUT, || {
            ash.drop_caches()?;
            Ok(fs::read(path).is_err())
        })
        .unwrap();
        ash.repair_device().unwrap();
        assert_eq!(fs::read(path).unwrap(), b"synced");
        file.write_all_at(b"mended", 0).unwrap();
        file.sync_all().unwrap();
    });
}

#[test]
fn a_power_cut_brings_back_a_file_system_whose_flushes_failed() {
    on_faulty_devices(|ash, path, file| {
        let delay = Duration::from_millis(200);
        ash.break_device(DeviceFault::Slow(Operation::Flush, delay))
            .unwrap();
        let start = Instant::now();
        file.write_all_at(b"slowly", 0).unwrap();
        file.sync_data().unwrap();
        assert!(start.elapsed() >= delay);

        ash.break_device(DeviceFault::Failing(Operation::Flush))
            .unwrap();
        file.write_all_at(b"failed", 8192).unwrap();
        file.sync_all().unwrap_err();
        ash.cut_power(PowerLoss::Partial { seed: 1 }).unwrap();
        ash.restore_power().unwrap();
        assert!(fs::read(path).unwrap().starts_with(b"slowly"));
    });
}

/// Overwrites the file's first `BLOCKS` blocks with direct writes, opening it with `flags` too.
fn overwrite_directly(path: &std::path::Path, byte: u8, flags: i32) -> File {
    #[repr(align(4096))]
    struct Block([u8; 4096]);
    let mut options = File::options();
    let file = options
        .write(true)
        .custom_flags(libc::O_DIRECT | flags)
        .open(path)
        .unwrap();
    for block in 0..BLOCKS as u64 {
        file.write_all_at(&Block([byte; 4096]).0, block * 4096)
            .unwrap();
    }
    file
}

const BLOCKS: usize = 64;

#[test]
fn a_power_cut_loses_direct_writes_that_were_not_flushed() {
    on_faulty_devices(|ash, path, file| {
        drop(file);
        let survivors = |loss| {
            overwrite_directly(path, 1, 0).sync_all().unwrap();
            overwrite_directly(path, 2, 0);
            ash.cut_power(loss).unwrap();
            ash.restore_power().unwrap();
            let bytes = fs::read(path).unwrap();
            assert_eq!(bytes.len(), BLOCKS * 4096);
            assert!(bytes.iter().all(|byte| [1, 2].contains(byte)));
            bytes.chunks(4096).filter(|block| block[0] == 2).count()
        };
        assert_eq!(survivors(PowerLoss::Total), 0);
        let some = survivors(PowerLoss::PartOfDeviceCache { seed: 1 });
        assert!((1..BLOCKS).contains(&some), "{some} blocks survived");
    });
}

#[test]
fn a_power_cut_keeps_direct_writes_that_were_flushed_or_written_through() {
    on_faulty_devices(|ash, path, file| {
        drop(file);
        overwrite_directly(path, 1, 0).sync_all().unwrap();
        let assert_survives = |loss, byte| {
            ash.cut_power(loss).unwrap();
            ash.restore_power().unwrap();
            let is_intact = fs::read(path).unwrap() == vec![byte; BLOCKS * 4096];
            assert!(is_intact, "{loss:?} lost some writes of {byte}");
        };
        for loss in [
            PowerLoss::Total,
            PowerLoss::Partial { seed: 1 },
            PowerLoss::PartOfDeviceCache { seed: 1 },
        ] {
            overwrite_directly(path, 2, 0).sync_data().unwrap();
            assert_survives(loss, 2);
            overwrite_directly(path, 3, libc::O_DSYNC);
            assert_survives(loss, 3);
        }
    });
}

#[test]
fn a_snapshot_of_a_device_lacks_what_was_synced_after_it() {
    on_faulty_devices(|ash, path, file| {
        file.write_all_at(b"cached", 0).unwrap();
        let saved_state = ash.save_device().unwrap();
        file.sync_all().unwrap();
        ash.roll_back_device(&saved_state).unwrap();
        ash.restore_power().unwrap();
        assert_eq!(fs::read(path).unwrap(), b"synced");
    });
}

fn write_synced(path: &std::path::Path, contents: &str) {
    fs::write(path, contents).unwrap();
    File::open(path).unwrap().sync_all().unwrap();
    File::open(path.parent().unwrap())
        .unwrap()
        .sync_all()
        .unwrap();
}

#[test]
fn a_machine_goes_back_with_everything_on_it_and_an_import_volume_goes_back_alone() {
    if !have_root() {
        return;
    }
    let shared = two_hosts()
        .file_systems(FileSystem::Ext4, 64 << 20)
        .machine("ash", &["controller-0"])
        .import_volumes();
    for builder in [shared.clone(), shared.faulty_devices()] {
        let cluster = builder.build().unwrap();
        let [ash, controller] = ["ash", "controller-0"].map(|name| cluster.node(name));
        let files = [ash.data_dir(), controller.data_dir(), ash.import_dir()]
            .map(|directory| directory.join("file"));
        let write = |contents| files.iter().for_each(|file| write_synced(file, contents));
        let read = || {
            files
                .each_ref()
                .map(|file| fs::read_to_string(file).unwrap_or_default())
        };
        write("old");
        let machine = ash.save_device().unwrap();
        let volume = ash.save_import_volume().unwrap();
        write("new");

        ash.roll_back_import_volume(&volume).unwrap();
        assert_eq!(read(), ["new", "new", "old"]);

        files
            .iter()
            .for_each(|file| fs::write(file, "cached").unwrap());
        cluster.shut_down_machine("controller-0").unwrap();
        ash.restore_power().unwrap();
        assert_eq!(read(), ["cached"; 3]);

        ash.roll_back_device(&machine).unwrap();
        controller.restore_power().unwrap();
        assert_eq!(read(), ["old"; 3]);

        ash.erase_device().unwrap();
        assert_eq!(read(), [""; 3]);
        write("usable");
    }
}

#[test]
fn an_etcd_member_that_was_emptied_can_be_replaced() {
    if !have_root() {
        return;
    }
    let cluster = two_hosts()
        .store(Store::Etcd { members: 3 })
        .file_systems(FileSystem::Xfs, 1 << 30)
        .build()
        .unwrap();
    cluster
        .with_role(Role::Etcd)
        .for_each(|member| member.start().unwrap());
    wait_until("a quorum", TIMEOUT, || {
        Ok(cluster.is_etcd_member_healthy("etcd-0"))
    })
    .unwrap();

    cluster.node("etcd-0").erase_device().unwrap();
    cluster.replace_etcd_member("etcd-0").unwrap();

    cluster.node("etcd-1").kill();
    wait_until("a new quorum", TIMEOUT, || {
        Ok(cluster.is_etcd_member_healthy("etcd-0"))
    })
    .unwrap();
}

#[test]
fn a_full_file_system_refuses_new_blocks_until_it_is_freed() {
    on_faulty_devices(|ash, _, file| {
        let data = vec![1; 1 << 20];
        ash.fill_file_system().unwrap();
        let error = file.write_all_at(&data, 4096).unwrap_err();
        assert_eq!(error.kind(), std::io::ErrorKind::StorageFull);
        ash.free_file_system().unwrap();
        file.write_all_at(&data, 4096).unwrap();
    });
}

#[test]
fn a_stopped_thread_runs_again_when_let_go_and_does_not_hold_up_a_kill() {
    if !have_root() {
        return;
    }
    let cluster = two_hosts()
        .store(Store::Etcd { members: 1 })
        .build()
        .unwrap();
    let etcd = cluster.node("etcd-0");
    etcd.start().unwrap();
    wait_until("a second thread", TIMEOUT, || Ok(etcd.threads()?.len() > 1)).unwrap();
    let threads = etcd.threads().unwrap();
    let is_stopped = |index: usize| -> anyhow::Result<bool> {
        let status = fs::read_to_string(format!("/proc/{}/status", threads[index].id))?;
        Ok(status.contains("tracing stop"))
    };

    let main_thread = threads[0].stop().unwrap();
    wait_until("the stop", TIMEOUT, || is_stopped(0)).unwrap();
    assert!(etcd.is_running() && !is_stopped(1).unwrap());
    drop(main_thread);
    wait_until("the thread to run", TIMEOUT, || Ok(!is_stopped(0)?)).unwrap();

    let _second_thread = threads[1].stop().unwrap();
    etcd.kill();
}

#[test]
fn a_node_sees_the_wall_clock_that_it_is_given() {
    let directory = tempfile::tempdir().unwrap();
    let [script, program] = ["script", "program"].map(|name| directory.path().join(name));
    let print_the_time = "$| = 1; print time, qq(\\n) until select undef, undef, undef, 0.1";
    fs::write(&script, format!("#!/usr/bin/perl\n{print_the_time}")).unwrap();
    // A file that this process wrote might still be open in a child of another test, and so busy.
    Command::new("install")
        .arg(&script)
        .arg(&program)
        .run()
        .unwrap();
    let cluster = Cluster::builder(program)
        .hosts(["ash"])
        .adjustable_clocks()
        .build()
        .unwrap();
    let ash = cluster.node("ash");
    ash.start().unwrap();
    for offset in [0, 86_400, -86_400] {
        ash.set_clock_offset(offset).unwrap();
        wait_until("the clock to jump", TIMEOUT, || {
            let shown: i64 = ash.log()?.lines().last().unwrap_or_default().parse()?;
            let now = std::time::UNIX_EPOCH.elapsed()?.as_secs().cast_signed();
            Ok((shown - now - offset).abs() < 60)
        })
        .unwrap();
    }
}
