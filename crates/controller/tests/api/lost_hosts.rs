//! Failovers of generated clusters, in which VMs are spread over hosts, moving and reverting when some of the hosts die.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use fastrand::Rng;
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use tidewater_api::*;
use tidewater_ownership::{AttachMode, DiskName, HostName, Snapshot, SnapshotId};
use tidewater_transport::Security;

use crate::agent::Agent;
use crate::cluster::{Cluster, Kind, move_to, name, patiently, until};
use crate::upgrades::edit_entry;

const AN_HOUR: u64 = 3600;

/// Starts a cluster with so many hosts in each rack. A host's name begins with that of its rack.
async fn start(kind: Kind, racks: &[(&str, usize)]) -> Cluster {
    let mut cluster = Cluster::without_hosts(kind, Security::insecure()).await;
    for (rack, count) in racks {
        for number in 0..*count {
            let host: &str = format!("{rack}{number}").leak();
            let mut agent = Agent::new(host, rack, cluster.new_client(&cluster.security));
            agent.state.lock().follows_attachments = true;
            agent.start();
            cluster.agents.insert(host, agent);
        }
    }
    let count = cluster.agents.len();
    until(async || (cluster.client.status().await.ok()?.hosts_up == count as u64).then_some(()))
        .await;
    cluster
}

fn in_rack(cluster: &Cluster, rack: &str) -> Vec<&'static str> {
    Vec::from_iter(
        cluster
            .agents
            .keys()
            .copied()
            .filter(|it| it.starts_with(rack)),
    )
}

async fn kill(cluster: &mut Cluster, hosts: &[&str]) {
    for host in hosts {
        cluster.agent(host).stop().await;
    }
    let left = cluster.agents.len() - hosts.len();
    until(async || (cluster.client.status().await.ok()?.hosts_up == left as u64).then_some(()))
        .await;
}

async fn disks(cluster: &Cluster) -> Vec<Disk> {
    until(async || cluster.client.disks(&DiskFilter::default()).await.ok()).await
}

/// What an operator is told, for all the hosts together.
#[derive(Debug, PartialEq)]
struct Told {
    promoted: Vec<DiskName>,
    lossy: Vec<DiskName>,
    fenced: Vec<DiskName>,
    refused: Vec<DiskName>,
}

impl Told {
    fn of(all: &[Failover]) -> Self {
        let list = |of: fn(&Failover) -> Vec<DiskName>| {
            let mut names = Vec::from_iter(all.iter().flat_map(of));
            names.sort();
            names.dedup();
            names
        };
        Self {
            promoted: list(|it| it.promoted.clone()),
            lossy: list(|it| {
                let disks = it.losses.iter().map(|it| it.disk.clone());
                disks.filter(|disk| it.promoted.contains(disk)).collect()
            }),
            fenced: list(|it| it.fenced.clone()),
            refused: list(|it| it.refused.iter().map(|it| it.disk.clone()).collect()),
        }
    }
}

/// Fails a rack or a host over, and checks that its dry run has said what happens.
async fn fail_over(cluster: &Cluster, what: &str, loss_seconds: Option<u64>) -> Told {
    let (client, query) = (&cluster.client, FailoverQuery { loss_seconds });
    let loss = loss_seconds.map(|loss_seconds| AcceptLoss { loss_seconds });
    let before = disks(cluster).await;
    let was = |disk: &DiskName, is_so: &dyn Fn(&Disk) -> bool| {
        before.iter().any(|it| it.name == *disk && is_so(it))
    };
    let hosts = cluster.client.hosts(&HostFilter::default()).await.unwrap();
    let is_lost = |disk: &Disk| {
        disk.owner.as_str().starts_with(what)
            || hosts.iter().any(|it| it.name == disk.owner && !it.up)
    };
    let (planned, ordered) = if cluster.agents.contains_key(what) {
        let host = &name(what);
        let planned = client.plan_failover(host, &query).await.unwrap();
        let ordered = match loss {
            Some(loss) => client.accept_loss(host, &loss).await,
            None => client.start_failover(host).await,
        };
        (vec![planned], vec![ordered.unwrap()])
    } else {
        let planned = client.plan_rack_failover(what, &query).await.unwrap();
        (
            planned,
            client.start_rack_failover(what, loss).await.unwrap(),
        )
    };
    let planned = Told::of(&planned);
    let look = async || {
        let all = join_all(ordered.iter().map(|it| client.failover(&it.host))).await;
        let mut all = Result::<Vec<_>, _>::from_iter(all).ok()?;
        // What an earlier order has done is listed too, for as long as that awaits some disk.
        for failover in &mut all {
            (failover.fenced).retain(|disk| was(disk, &|it| it.writer.is_some()));
            failover.promoted.retain(|disk| was(disk, &is_lost));
        }
        let is_at_rest = |it: &Failover| it.state == FailoverState::Ended || it.blocked.is_some();
        all.iter().all(is_at_rest).then_some(all)
    };
    // The hosts' answers are not of one instant, and one that waits for a dead host may still have a promotion under way.
    let (mut all, began) = (until(look).await, Instant::now());
    while Told::of(&all) != planned && began.elapsed() < Duration::from_secs(30) {
        tokio::time::sleep(Duration::from_millis(100)).await;
        all = until(look).await;
    }
    let told = Told::of(&all);
    assert_eq!(
        told, planned,
        "the failover of {what} is not its dry run: {all:#?}"
    );
    told
}

/// Makes a VM of up to three disks, with standbys of any kind. It may be spread over hosts, attached, moving or reverting.
async fn generate_vm(cluster: &Cluster, vm: String, mut random: Rng) {
    let hosts = Vec::from_iter(cluster.agents.keys().copied());
    let near = in_rack(cluster, ["a", "a", "a", "b"][random.usize(..4)]);
    let (home, guest) = (
        near[random.usize(..near.len())],
        near[random.usize(..near.len())],
    );
    let names = Vec::from_iter((0..random.usize(1..=3)).map(|it| format!("{vm}-{it}")));
    let mut places = Vec::new();
    for disk in &names {
        let owner = match random.u8(..6) {
            0 => hosts[random.usize(..hosts.len())],
            1 | 2 => near[random.usize(..near.len())],
            _ => home,
        };
        cluster.create_for(Some(&vm), disk, owner).await;
        let is_fit = |it: &&&str| **it != owner && (it[..1] != owner[..1] || random.u8(..4) == 0);
        let others = Vec::from_iter(hosts.iter().filter(is_fit).copied());
        let standby = others[random.usize(..others.len())];
        match random.u8(..10) {
            0 => {}
            1..=3 => drop(cluster.protect(disk, Some(standby), false).await),
            _ => {
                cluster.protect(disk, Some(standby), true).await;
                cluster.standby_until(disk, |it| it.can_promote).await;
            }
        }
        places.push((disk, owner, standby));
    }
    for disk in names
        .iter()
        .filter(|_| guest != home || vm.len().is_multiple_of(2))
    {
        let (disk, guest) = (name(disk), name(guest));
        until(async || {
            (cluster
                .client
                .attach_disk(&disk, &guest, AttachMode::Exclusive)
                .await)
                .ok()
        })
        .await;
    }
    match random.u8(..5) {
        0 => {
            let (disk, owner, standby) = places[0];
            let third = hosts.iter().filter(|it| ![owner, standby].contains(it));
            let to = random.choice(Vec::from_iter(third)).unwrap();
            let request = StartMove {
                hold: true,
                ..move_to(disk, to)
            };
            cluster.client.start_move(&request).await.unwrap();
        }
        1 | 2 if places.iter().all(|(_, owner, _)| *owner == places[0].1) => {
            let request = NamedSnapshot {
                of: BackupSubject::Vm(vm),
                name: name("monday"),
            };
            cluster.client.create_snapshot(&request).await.unwrap();
            tokio::select! {
                // It is refused until every standby has reported the snapshot, and then it does not end.
                () = until(async || cluster.client.revert_to_snapshot(&request).await.ok()) => panic!("it has ended"),
                _ = cluster.disk_until(&names[0], |it| it.reverting_to.is_some()) => {}
            }
        }
        _ => {}
    }
}

/// Kills hosts at random, and gives up a rack and some hosts, first without a loss and then with one.
async fn fail_over_generated(kind: Kind, seed: u64) {
    println!("seed {seed}");
    let mut random = Rng::with_seed(seed);
    let mut cluster = start(kind, &[("a", 3), ("b", 2), ("c", 2)]).await;
    let vms = (0..30).map(|it| generate_vm(&cluster, format!("vm{it}"), random.fork()));
    stream::iter(Vec::from_iter(vms))
        .for_each_concurrent(8, |it| it)
        .await;
    let mut dead = in_rack(&cluster, "a");
    dead.extend(
        ["b0", "b1", "c0"]
            .into_iter()
            .filter(|_| random.u8(..3) == 0),
    );
    kill(&mut cluster, &dead).await;
    for agent in cluster.agents.values() {
        agent.state.lock().ends_reverts = true;
        agent.script(|report| (report.copies.iter_mut()).for_each(|it| it.is_owner_silent = true));
    }

    let mut orders = Vec::from_iter(["a0", "a"].into_iter().chain(dead[3..].iter().copied()));
    random.shuffle(&mut orders);
    let mut promoted = 0;
    for (what, loss) in [None, Some(AN_HOUR)]
        .into_iter()
        .flat_map(|loss| orders.iter().map(move |it| (it, loss)))
    {
        let before = disks(&cluster).await;
        let told = fail_over(&cluster, what, loss).await;
        let mut moved = BTreeSet::new();
        let mut of_vm = BTreeMap::<_, Vec<_>>::new();
        for (old, new) in before.iter().zip(disks(&cluster).await) {
            moved.extend((old.owner != new.owner).then(|| new.name.clone()));
            of_vm.entry(&old.vm).or_default().push(new);
        }
        assert_eq!(Vec::from_iter(moved.iter().cloned()), told.promoted);
        assert!(
            told.refused.iter().all(|it| !moved.contains(it)),
            "{told:?}"
        );
        assert!(loss.is_some() || told.lossy.is_empty());
        let is_dead = |host: &HostName| dead.contains(&host.as_str());
        for (vm, disks) in of_vm
            .iter()
            .filter(|(_, all)| all.iter().any(|it| moved.contains(&it.name)))
        {
            assert!(
                !disks.iter().any(|it| is_dead(&it.owner)),
                "{vm:?} has gone in part"
            );
        }
        promoted += moved.len();
    }
    assert!(promoted > 0, "the seed shows nothing");
}

macro_rules! generated {
    ($($test:ident: $kind:ident, $seed:literal;)+) => {$(
        #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
        async fn $test() {
            let offset = std::env::var("TIDEWATER_SEED").map_or(0, |it| it.parse().unwrap());
            patiently(fail_over_generated(Kind::$kind, $seed + offset)).await;
        }
    )+};
}

generated! {
    each_vm_goes_whole_or_not_at_all_as_the_dry_run_has_said: Embedded, 1;
    each_vm_of_another_cluster_goes_whole_or_not_at_all: Embedded, 2;
    each_vm_goes_whole_or_not_at_all_under_etcd: Etcd, 3;
}

/// Gives the disk's record as many snapshots as it may have.
async fn list_snapshots(cluster: &Cluster, disk: &str) {
    let record = cluster.record(disk).await;
    let taken = Vec::from_iter((0..256).map(|number| Snapshot {
        id: SnapshotId(u64::MAX - number),
        name: name(&format!("hourly-2027-01-01T00-00-00-{number}")),
        taken_at: 1_800_000_000,
        size_bytes: record.size_bytes,
        disks: 1,
        listed: record.mark(),
    }));
    let taken = serde_json::json!({ "taken": taken });
    edit_entry(cluster, &format!("disk/{}", record.id), |it| {
        it["snapshots"] = taken
    })
    .await;
}

/// `TIDEWATER_RACK_HOSTS` makes the rack larger.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_rack_whose_records_do_not_fit_one_transaction_fails_over_by_one_order() {
    let count = std::env::var("TIDEWATER_RACK_HOSTS").map_or(3, |it| it.parse().unwrap());
    let test = async {
        let mut cluster = start(Kind::Embedded, &[("a", count), ("b", count.div_ceil(4))]).await;
        let (lost, safe) = (in_rack(&cluster, "a"), in_rack(&cluster, "b"));
        // Each VM has two disks on one host, and two on the next.
        let disk = |number: usize| format!("disk-{number}");
        let create = async |number: usize| {
            let (vm, host) = (number / 4, lost[(number / 4 + number % 2) % count]);
            (cluster.create_for(Some(&format!("vm{vm}")), &disk(number), host)).await;
            (cluster.protect(&disk(number), Some(safe[vm % safe.len()]), true)).await;
            cluster
                .standby_until(&disk(number), |it| it.can_promote)
                .await;
        };
        stream::iter(0..20 * count)
            .for_each_concurrent(16, create)
            .await;
        kill(&mut cluster, &lost).await;
        for number in 0..32 {
            list_snapshots(&cluster, &disk(number)).await;
        }

        let began = Instant::now();
        let told = fail_over(&cluster, "a", None).await;
        println!("the dry run and the failover took {:?}", began.elapsed());
        assert_eq!((told.promoted.len(), told.refused.len()), (20 * count, 0));
        let is_served = |disk: &Disk| disk.serving && disk.owner.as_str().starts_with('b');
        until(async || disks(&cluster).await.iter().all(is_served).then_some(())).await;
    };
    match count {
        3 => patiently(test).await,
        _ => test.await,
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_standby_inside_a_rack_takes_over_when_that_rack_is_given_up() {
    patiently(async {
        let cluster = start(Kind::Embedded, &[("a", 2), ("b", 1)]).await;
        for (disk, standby) in [("inside", "a1"), ("outside", "b0")] {
            cluster.create(disk, "a0").await;
            cluster.protect(disk, Some(standby), true).await;
            cluster.standby_until(disk, |it| it.can_promote).await;
        }
        let told = fail_over(&cluster, "a", None).await;
        assert_eq!(
            (told.promoted, told.refused),
            (vec![name("outside")], vec![name("inside")])
        );
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_standby_that_cannot_apply_its_log_is_not_started() {
    patiently(async {
        let mut cluster = start(Kind::Embedded, &[("a", 1), ("b", 1)]).await;
        cluster.create("db", "a0").await;
        cluster.protect("db", Some("b0"), false).await;
        kill(&mut cluster, &["a0"]).await;
        // Only an examination finds that out.
        cluster.agent("b0").script(|report| {
            for copy in &mut report.copies {
                copy.is_owner_silent = true;
                copy.apply_error = copy.examined_for.map(|_| "no space".to_owned());
                copy.examined_for.get_or_insert_default();
            }
        });
        assert_eq!(
            fail_over(&cluster, "a0", Some(AN_HOUR)).await.refused,
            [name("db")]
        );
        let shown = cluster.client.failover(&name("a0")).await.unwrap();
        assert!(
            shown.refused[0]
                .reason
                .contains("cannot apply its log: no space"),
            "{shown:?}"
        );
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_failover_says_why_a_new_owner_does_not_serve() {
    patiently(async {
        let mut cluster = start(Kind::Embedded, &[("a", 1), ("b", 1)]).await;
        cluster.create("db", "a0").await;
        cluster.protect("db", Some("b0"), true).await;
        cluster.standby_until("db", |it| it.can_promote).await;
        kill(&mut cluster, &["a0"]).await;
        cluster.agent("b0").script(|report| {
            for copy in
                (report.copies.iter_mut()).filter(|it| it.state == agent::CopyState::Serving)
            {
                copy.state = agent::CopyState::Closed;
                copy.error = Some("cannot store its state: no space".to_owned());
                copy.fault_kind = Some(agent::FaultKind::FailedWork);
            }
        });
        cluster.client.start_failover(&name("a0")).await.unwrap();
        let why = until(async || cluster.client.failover(&name("a0")).await.ok()?.blocked).await;
        assert!(why.contains("no space"), "{why}");
    })
    .await;
}
