//! The rig's faults are real. These need no product: the nodes are laid out but not started.

use std::{
    fs::{self, File},
    net::{TcpListener, UdpSocket},
    os::unix::fs::FileExt,
    process::Command,
    time::Duration,
};

use tidewater_rig::{
    Builder, Cluster, FileSystem, PATIENCE, PowerLoss, Role, Run, Store, have_root, image, wait_for,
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
        let _listener = ash.place().within(|| Ok(TcpListener::bind(ash.nbd_address())?)).unwrap();
        cluster.client().connect(ash.nbd_address(), PATIENCE).unwrap();
    }
}

#[test]
fn a_dead_file_system_that_lingers_never_writes_over_its_successor() {
    if !have_root() {
        return;
    }
    let cluster = two_hosts().file_systems(FileSystem::Ext4, 64 << 20).build().unwrap();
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
        let socket = node.place().within(|| Ok(UdpSocket::bind(node.nbd_address())?)).unwrap();
        socket.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
        socket
    });
    let delivers = |from: &UdpSocket, to: &UdpSocket| {
        from.send_to(b"x", to.local_addr()?)?;
        Ok(to.recv(&mut [0])?)
    };

    cluster.block(&["ash"], &["birch"]).unwrap();
    wait_for("the open direction", PATIENCE, || delivers(&birch, &ash)).unwrap();
    assert!(delivers(&ash, &birch).is_err());

    cluster.heal().unwrap();
    wait_for("the healed direction", PATIENCE, || delivers(&ash, &birch)).unwrap();
    assert!(cluster.node("ash").place().traffic().unwrap().sent_bytes > 0);
}

#[test]
fn a_rollback_restores_a_sparse_image_with_its_holes() {
    let cluster = two_hosts().build().unwrap();
    let [ash, birch] = ["ash", "birch"].map(|name| cluster.node(name).data_dir().join("image"));
    let write = |path, offset| {
        let file = File::options().create(true).truncate(false).write(true).open(path).unwrap();
        file.set_len(1 << 40).unwrap();
        file.write_all_at(b"data", offset).unwrap();
    };
    write(&ash, 1 << 39);
    write(&birch, 1 << 39);
    let snapshot = cluster.node("ash").snapshot().unwrap();

    write(&ash, 12345);
    let difference = image::ensure_identical(&birch, &ash).unwrap_err();
    assert!(difference.to_string().ends_with("at byte 12345"), "{difference}");

    cluster.node("ash").roll_back(&snapshot).unwrap();
    image::ensure_identical(&birch, &ash).unwrap();
    assert!(image::allocated_bytes(&ash).unwrap() < 1 << 20);
}

#[test]
fn etcd_keeps_its_quorum_without_one_member_and_nothing_outlives_the_cluster() {
    let cluster = two_hosts().store(Store::Etcd { members: 3 }).build().unwrap();
    cluster.with_role(Role::Etcd).for_each(|member| member.start().unwrap());
    let (paused, asked) = (cluster.node("etcd-0"), cluster.node("etcd-1"));
    paused.pause().unwrap();
    let endpoint = format!("--endpoints={}", asked.listen_address());
    let put = || Command::new("etcdctl").args([&endpoint, "put", "key", "value"]).run();
    wait_for("a quorum", PATIENCE, put).unwrap();
    assert!(asked.usage().unwrap().pss_bytes > 0);

    let (process_id, directory) = (paused.process_id().unwrap(), paused.data_dir());
    drop(cluster);
    assert!(!fs::exists(format!("/proc/{process_id}")).unwrap());
    assert!(!directory.exists());
}
