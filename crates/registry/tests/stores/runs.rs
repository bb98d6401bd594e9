//! Which events in etcd's life begin a new run, and which do not.

use std::{fs, net::SocketAddr, path::Path, process::Command, time::Duration};

use tidewater_registry::{Error, Transaction};
use tidewater_rig::{Etcd, Place, TIMEOUT, have_root, http, wait_for, wait_until};
use tokio::runtime::{Builder, Runtime};

use crate::support::{Store, open};

/// A client with threads of its own, as a controller has. Dropping it is like killing its process.
struct Client {
    store: Store,
    runtime: Runtime,
}

impl Client {
    /// Starts a client on the machine of `member`.
    fn start(etcd: &Etcd, member: usize) -> Self {
        Self::start_at(etcd.place(member).clone(), &etcd.url())
    }

    fn start_at(place: Place, url: &str) -> Self {
        let runtime = Builder::new_multi_thread()
            .worker_threads(1)
            .on_thread_start(move || place.enter().expect("enter the machine"))
            .enable_all()
            .build()
            .expect("start a runtime");
        let store = runtime.block_on(open(url));
        Self { store, runtime }
    }

    /// Reads a key and then asks for the run, as a controller does, until both succeed.
    fn run(&self) -> String {
        let attempt = async || {
            self.store.get("key").await?;
            self.store.status().await
        };
        let status = wait_for("the run", TIMEOUT, || {
            Ok(self.runtime.block_on(attempt())?)
        });
        status.expect("name the run").identity
    }

    fn put(&self, value: &'static str) {
        let put = || self.store.commit(Transaction::new().put("key", value));
        let outcome = wait_for("a commit", TIMEOUT, || Ok(self.runtime.block_on(put())?));
        let _ = outcome.expect("commit");
    }

    fn get(&self) -> Vec<u8> {
        let get = || Ok(self.runtime.block_on(self.store.get("key"))?);
        let entry = wait_for("a read", TIMEOUT, get).expect("read");
        entry.expect("the key exists").value.into()
    }

    /// Stops all of the client's work, without closing its connections, while `events` happen.
    fn sleep_through<T>(&self, events: impl FnOnce() -> T) -> T {
        let (asleep, is_asleep) = std::sync::mpsc::channel();
        let (_wake, woken) = std::sync::mpsc::channel::<()>();
        self.runtime
            .spawn(async move { asleep.send(()).is_ok() && woken.recv().is_ok() });
        is_asleep.recv().expect("the client's thread is blocked");
        events()
    }
}

/// Starts one client on each of three machines, and returns the run that they agree on.
fn start_clients(etcd: &Etcd) -> ([Client; 3], String) {
    let clients = [0, 1, 2].map(|member| Client::start(etcd, member));
    let run = clients[0].run();
    assert_run(&clients, &run);
    (clients, run)
}

#[track_caller]
fn assert_run<'a>(clients: impl IntoIterator<Item = &'a Client>, run: &str) {
    for client in clients {
        assert_eq!(client.run(), run);
    }
}

/// Waits until every member serves and the run includes them all. A new client has to be vouched
/// for, which takes a round that begins after it has asked.
#[track_caller]
fn assert_run_once_healthy(etcd: &Etcd, run: &str) {
    etcd.wait_until_healthy();
    assert_eq!(Client::start(etcd, 0).run(), run);
}

fn copy_directory(from: &Path, to: &Path) {
    let status = Command::new("cp").arg("-aT").args([from, to]).status();
    assert!(status.expect("run cp").success());
}

/// Returns a copy of a member's data, as a snapshot of its device would hold it.
fn snapshot(etcd: &mut Etcd, member: usize) -> tempfile::TempDir {
    let copy = tempfile::tempdir().expect("a directory");
    // The pause is too short to cause an election, and keeps the files from changing.
    etcd.pause(member);
    copy_directory(etcd.data(member), copy.path());
    etcd.resume(member);
    copy
}

/// Kills a member and replaces its data. The member is not started again.
fn revert(etcd: &mut Etcd, member: usize, snapshot: &Path) {
    etcd.kill(member);
    fs::remove_dir_all(etcd.data(member)).expect("remove the data");
    copy_directory(snapshot, etcd.data(member));
}

/// Drops all packets between the machines of two members.
fn separate(etcd: &Etcd, first: usize, second: usize) {
    let [first, second] = [first, second].map(|member| [etcd.place(member)]);
    etcd.network().block(&first, &second).expect("partition");
    etcd.network().block(&second, &first).expect("partition");
}

/// Waits until a machine has given up all of its connections to this address.
fn wait_until_disconnected(place: &Place, address: SocketAddr) {
    let is_closed = || {
        let mut ss = place.command("ss");
        ss.args(["-Htn", "state", "established", "dst", &address.to_string()]);
        let output = ss.output()?;
        Ok(output.status.success() && output.stdout.is_empty())
    };
    wait_until("connections to time out", TIMEOUT, is_closed).expect("disconnect");
}

#[test]
fn clients_that_start_together_agree_on_one_run() {
    let etcd = Etcd::start(3);
    let earlier = Client::start(&etcd, 0).run();
    let clients = [0, 1, 2].map(|member| Client::start(&etcd, member));
    let runs = std::thread::scope(|scope| {
        let threads = clients
            .each_ref()
            .map(|client| scope.spawn(|| client.run()));
        threads.map(|thread| thread.join().unwrap())
    });
    assert_ne!(runs[0], earlier);
    assert!(runs.iter().all(|run| *run == runs[0]), "{runs:?}");
    let listing = clients[0].runtime.block_on(clients[0].store.list(""));
    assert_eq!(listing.unwrap().entries, []);
}

/// The client's only thread is blocked, so a call that needed the network could not return.
#[test]
fn naming_the_run_of_a_single_member_needs_no_round_trip() {
    let etcd = Etcd::start(1);
    let [client, other] = [(); 2].map(|()| Client::start(&etcd, 0));
    let run = client.run();
    other.put("1");
    client.put("2");
    client.get();
    let status = client.sleep_through(|| client.runtime.block_on(client.store.status()));
    assert_eq!(status.unwrap().identity, run);
}

#[test]
fn a_rolling_restart_of_clients_continues_the_run() {
    let etcd = Etcd::start(3);
    let mut survivor = Client::start(&etcd, 0);
    let run = survivor.run();
    for _ in 0..4 {
        let restarted = Client::start(&etcd, 0);
        assert_eq!(restarted.run(), run);
        survivor = restarted;
    }
    assert_eq!(survivor.run(), run);
}

#[test]
fn a_rolling_restart_of_members_continues_the_run() {
    let mut etcd = Etcd::start(3);
    let (clients, run) = start_clients(&etcd);
    let leader = etcd.leader();
    for member in [leader, (leader + 1) % 3, (leader + 2) % 3] {
        etcd.stop(member);
        clients[0].put("1");
        assert_run(&clients, &run);
        etcd.restart(member);
        assert_run_once_healthy(&etcd, &run);
    }
    assert_run(&clients, &run);
}

#[test]
fn the_death_of_one_machine_continues_the_run() {
    let mut etcd = Etcd::start(3);
    let (clients, run) = start_clients(&etcd);
    let mut clients = clients.map(Some);
    for distance_from_leader in [0, 1] {
        let dead = (etcd.leader() + distance_from_leader) % 3;
        etcd.kill(dead);
        clients[dead] = None;
        clients[(dead + 1) % 3].as_ref().unwrap().put("1");
        assert_run(clients.iter().flatten(), &run);

        etcd.restart(dead);
        clients[dead] = Some(Client::start(&etcd, dead));
        assert_run_once_healthy(&etcd, &run);
        assert_run(clients.iter().flatten(), &run);
    }
}

fn partition_one_machine(distance_from_leader: usize) {
    let etcd = Etcd::start_apart(3);
    let (clients, run) = start_clients(&etcd);
    let alone = (etcd.leader() + distance_from_leader) % 3;
    let others = [1, 2].map(|distance| (alone + distance) % 3);
    for other in others {
        separate(&etcd, alone, other);
    }
    clients[others[0]].put("1");
    assert_run(others.map(|other| &clients[other]), &run);
    for other in others {
        wait_until_disconnected(etcd.place(alone), etcd.address(other));
    }
    let status = clients[alone]
        .runtime
        .block_on(clients[alone].store.status());
    assert!(matches!(status, Err(Error::Unavailable(_))), "{status:?}");

    etcd.network().heal().expect("heal");
    assert_run_once_healthy(&etcd, &run);
    assert_run(&clients, &run);
}

#[test]
fn a_partition_of_the_leaders_machine_continues_the_run() {
    if have_root() {
        partition_one_machine(0);
    }
}

#[test]
fn a_partition_of_a_followers_machine_continues_the_run() {
    if have_root() {
        partition_one_machine(1);
    }
}

#[test]
fn a_member_that_returns_old_or_empty_beside_healthy_ones_continues_the_run() {
    for is_empty in [false, true] {
        let mut etcd = Etcd::start(3);
        let member = (etcd.leader() + 1) % 3;
        let mut data = snapshot(&mut etcd, member);
        if is_empty {
            data = tempfile::tempdir().unwrap();
        }
        let (clients, run) = start_clients(&etcd);
        clients[0].put("1");
        revert(&mut etcd, member, data.path());
        etcd.restart(member);
        etcd.wait_until_serving_or_ended(member);

        clients[0].put("2");
        assert_eq!(Client::start(&etcd, 0).run(), run);
        assert_run(&clients, &run);
    }
}

#[test]
fn a_busy_store_whose_leader_stalls_continues_the_run() {
    let mut etcd = Etcd::start(3);
    let (clients, run) = start_clients(&etcd);
    let work = || {
        std::thread::scope(|scope| {
            for client in clients.iter().cycle().take(12) {
                scope.spawn(|| {
                    for _ in 0..50 {
                        client.put("1");
                        assert_eq!(client.run(), run);
                    }
                });
            }
        });
    };
    work();
    let leader = etcd.leader();
    etcd.pause(leader);
    work();
    etcd.resume(leader);
    work();
}

/// Nothing has restarted, so the length of the stall does not matter.
#[test]
fn a_stall_of_every_member_continues_the_run() {
    let mut etcd = Etcd::start(3);
    let (clients, run) = start_clients(&etcd);
    (0..3).for_each(|member| etcd.pause(member));
    let stalled = clients[0].runtime.block_on(clients[0].store.get("key"));
    assert!(stalled.is_err());
    (0..3).for_each(|member| etcd.resume(member));
    assert_run_once_healthy(&etcd, &run);
    assert_run(&clients, &run);
}

#[test]
fn a_client_that_is_given_one_address_still_counts_every_member() {
    let mut etcd = Etcd::start(3);
    let given = etcd.leader();
    let url = format!("etcd://{}", etcd.address(given));
    let client = Client::start_at(etcd.place(0).clone(), &url);
    let run = client.run();
    let others = [1, 2].map(|distance| (given + distance) % 3);
    others.iter().for_each(|&member| etcd.kill(member));
    others.iter().for_each(|&member| etcd.restart(member));
    assert_ne!(client.run(), run);
}

/// If the sleeper went on naming the old run, the two clients would contradict each other for ever.
#[test]
fn a_client_that_was_too_slow_to_vouch_joins_the_new_run_with_its_next_read() {
    let etcd = Etcd::start(3);
    let [sleeper, newcomer] = [0, 1].map(|member| Client::start(&etcd, member));
    let old = sleeper.run();
    let new = sleeper.sleep_through(|| newcomer.run());
    assert_ne!(new, old);
    assert_run([&sleeper, &newcomer], &new);
}

#[test]
fn a_restart_of_the_only_client_begins_a_run() {
    let etcd = Etcd::start(3);
    let run = Client::start(&etcd, 0).run();
    assert_ne!(Client::start(&etcd, 0).run(), run);
}

#[test]
fn a_restart_of_every_member_begins_a_run() {
    for members in [1, 3] {
        let mut etcd = Etcd::start(members);
        let clients = [(); 2].map(|()| Client::start(&etcd, 0));
        let old = clients[0].run();
        assert_run(&clients, &old);
        (0..members.into()).for_each(|member| etcd.kill(member));
        (0..members.into()).for_each(|member| etcd.restart(member));

        let new = clients[0].run();
        assert_ne!(new, old);
        assert_run(&clients, &new);
    }
}

/// The snapshot holds the name of the current run, and its revision soon passes the old one.
#[test]
fn a_restore_from_a_snapshot_begins_a_run() {
    let mut etcd = Etcd::start(3);
    let client = Client::start(&etcd, 0);
    let old = client.run();
    client.put("saved");
    let directory = tempfile::tempdir().unwrap();
    let file = directory.path().join("snapshot");
    let mut save = Command::new("etcdctl");
    save.arg(format!("--endpoints={}", etcd.address(0)));
    let saved = save.args(["snapshot", "save"]).arg(&file).output().unwrap();
    assert!(saved.status.success(), "{saved:?}");
    client.put("lost");

    client.sleep_through(|| {
        etcd.restore(&file);
        (0..3).for_each(|member| etcd.restart(member));
        etcd.wait_until_healthy();
        for _ in 0..5 {
            let (body, timeout) = (r#"{"key": "eA=="}"#, Duration::from_secs(60));
            http(etcd.address(0), "POST /v3/kv/put", body, timeout).unwrap();
        }
    });
    assert_eq!(client.get(), b"saved");
    assert_ne!(client.run(), old);
}

/// Ash misses a commit. Cedar, which has it, returns with old data and forms a quorum with ash,
/// while birch is cut off. Ash's member and its client never restart. A bystander on a fourth
/// machine keeps its connections to both ash and birch, which are a majority.
#[test]
fn a_quorum_of_an_old_member_and_a_lagging_one_begins_a_run() {
    if !have_root() {
        return;
    }
    let mut etcd = Etcd::start_apart(3);
    let birch = etcd.leader();
    let [ash, cedar] = [1, 2].map(|distance| (birch + distance) % 3);
    let (clients, old) = start_clients(&etcd);
    let bystander = Client::start_at(etcd.network().add(0).unwrap(), &etcd.url());
    assert_eq!(bystander.run(), old);
    clients[ash].put("kept");
    let before_the_commit = snapshot(&mut etcd, cedar);
    separate(&etcd, ash, birch);
    clients[birch].put("lost");
    assert_eq!(clients[birch].run(), old);
    assert_eq!(bystander.run(), old);

    revert(&mut etcd, cedar, before_the_commit.path());
    separate(&etcd, birch, cedar);
    etcd.restart(cedar);

    assert_eq!(clients[ash].get(), b"kept");
    let new = clients[ash].run();
    assert_ne!(new, old);
    assert_run([&clients[cedar], &bystander], &new);
}

/// Birch leads, and is paused together with its client. Ash and cedar elect a leader and commit.
/// Cedar returns with old data while ash is cut off, so birch resumes as the leader of its old term.
/// Nothing in its responses shows that, and they reach the client before a round has ended.
#[test]
fn a_paused_leader_that_resumes_beside_an_old_member_begins_a_run() {
    if !have_root() {
        return;
    }
    let mut etcd = Etcd::start_apart(3);
    let birch = etcd.leader();
    let [ash, cedar] = [1, 2].map(|distance| (birch + distance) % 3);
    let url = format!("etcd://{}", etcd.address(birch));
    let sleeper = Client::start_at(etcd.place(birch).clone(), &url);
    let old = sleeper.run();
    sleeper.put("kept");
    let other = Client::start(&etcd, ash);
    assert_eq!(other.run(), old);
    etcd.wait_until_healthy();
    let before_the_commit = tempfile::tempdir().expect("a directory");

    sleeper.sleep_through(|| {
        // The copy must have all that birch knows cedar to have, or birch's first heartbeat would end cedar.
        etcd.pause(cedar);
        etcd.pause(birch);
        copy_directory(etcd.data(cedar), before_the_commit.path());
        etcd.resume(cedar);
        separate(&etcd, birch, ash);
        separate(&etcd, birch, cedar);
        other.put("lost");
        drop(other);
        revert(&mut etcd, cedar, before_the_commit.path());
        separate(&etcd, ash, cedar);
        for (from, to) in [(birch, cedar), (cedar, birch)] {
            let unblocked = (etcd.network()).unblock(&[etcd.place(from)], &[etcd.place(to)]);
            unblocked.expect("end a partition");
        }
        etcd.restart(cedar);
        etcd.resume(birch);
        etcd.wait_until_serving_or_ended(birch);
    });

    assert_eq!(sleeper.get(), b"kept");
    assert_ne!(sleeper.run(), old);
}
