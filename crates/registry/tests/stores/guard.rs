//! When a member of etcd may start, and when one that runs must make way for it.

use tidewater_registry::Guard;
use tidewater_rig::Etcd;

use crate::support::with_timeout;

fn guard(etcd: &Etcd, member: usize) -> Guard {
    let others = [1, 2].map(|step| etcd.address((member + step) % 3));
    Guard::new(etcd.address(member), &others, None)
}

#[tokio::test]
async fn a_member_starts_once_the_others_have_a_quorum_even_if_they_are_full() {
    let mut etcd = Etcd::start(3);
    etcd.declare_full();
    etcd.kill(0);
    with_timeout(guard(&etcd, 0).until_safe_to_start()).await;
}

#[tokio::test]
async fn a_member_does_not_join_one_other_until_that_has_stopped_too() {
    let mut etcd = Etcd::start(3);
    etcd.kill(0);
    etcd.pause(1);
    let (held, mut running) = (guard(&etcd, 0), guard(&etcd, 2));
    tokio::select! {
        _ = held.until_safe_to_start() => panic!("it could have formed a quorum with a member that lags"),
        () = with_timeout(running.until_in_the_way(|_| {})) => {}
    }

    etcd.kill(2);
    let both = async { tokio::join!(held.until_safe_to_start(), running.until_safe_to_start()) };
    with_timeout(both).await;
}

#[tokio::test]
async fn a_running_member_learns_who_the_others_are() {
    let etcd = Etcd::start(3);
    let mut outdated = Guard::new(etcd.address(0), &[etcd.address(1)], None);
    let (sender, mut changes) = tokio::sync::mpsc::unbounded_channel();
    let mut others = tokio::select! {
        () = outdated.until_in_the_way(|others| sender.send(others.to_vec()).unwrap()) => panic!("it has a quorum"),
        others = with_timeout(changes.recv()) => others.unwrap(),
    };
    others.sort();
    assert_eq!(others, [etcd.address(1), etcd.address(2)]);
}
