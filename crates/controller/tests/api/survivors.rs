//! Crosses every decision that gives a copy up with every fault of the copy that is to survive.
//!
//! Each fault has a cluster, in which each decision has a disk, and a host with the copy that it would give up. Both
//! are named after the decision. The survivors are on `ash` and `aspen`, which the fault strikes just before the
//! decisions are asked for.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use futures_util::future::join_all;
use parking_lot::Mutex;
use tidewater_api::agent::{CopyState, DifferingReplica, FaultKind, Report};
use tidewater_api::drives::DriveReport;
use tidewater_api::*;
use tidewater_ownership::{CopyId, DiskRecord, DriveId};

use crate::agent::{ALLOCATED_BYTES, Agent};
use crate::cluster::{Cluster, Kind, assert_refused, move_to, name, patiently, until};

const SURVIVORS_HOSTS: [&str; 2] = ["ash", "aspen"];
const DRIVE: DriveId = DriveId(7);
/// Longer than the pause between two looks for copies that have expired.
const TIME_TO_ERR: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Decision {
    Expire,
    GiveWay,
    Discard,
    RetireDrive,
    Seed,
    DropPrepared,
    DropReplacement,
    RemoveStandby,
    RemoveHost,
    ReplaceStandby,
    Excuse,
    HandOut,
    Promote,
}

use Decision::*;

const DECISIONS: [(Decision, &str); 13] = [
    (RemoveHost, "remove-host"),
    (Expire, "expire"),
    (GiveWay, "give-way"),
    (Discard, "discard"),
    (RetireDrive, "retire-drive"),
    (Seed, "seed"),
    (DropPrepared, "drop-prepared"),
    (DropReplacement, "drop-replacement"),
    (RemoveStandby, "remove-standby"),
    (ReplaceStandby, "replace-standby"),
    (Excuse, "excuse"),
    (HandOut, "hand-out"),
    (Promote, "promote"),
];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    JustDead,
    /// Only reports from before the pause arrive.
    Paused,
    /// The host has just died, and the leader has never heard it.
    NewLeader,
    /// Only an examination finds this.
    Hidden(FaultKind),
    /// The host reports that all is well, and no examination ends.
    HungDrive,
    FailedDrive,
    Difference,
}

macro_rules! rows {
    ($($test:ident: $fault:expr,)+) => {$(
        #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
        async fn $test() {
            patiently(decide_everything($fault)).await;
        }
    )+};
}

rows! {
    every_copy_goes_beside_a_sound_one: None,
    none_goes_for_a_copy_that_has_just_died: Some(Fault::JustDead),
    none_goes_for_a_paused_copy: Some(Fault::Paused),
    none_goes_under_a_leader_that_has_not_heard_the_copy: Some(Fault::NewLeader),
    none_goes_for_a_copy_with_a_bad_sector: Some(Fault::Hidden(FaultKind::BadSector)),
    none_goes_for_a_deleted_image: Some(Fault::Hidden(FaultKind::DeletedImage)),
    none_goes_for_a_copy_on_a_hung_drive: Some(Fault::HungDrive),
    none_goes_for_a_copy_on_a_failed_drive: Some(Fault::FailedDrive),
    none_goes_for_a_copy_that_differs: Some(Fault::Difference),
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_disk_with_a_bad_sector_is_evacuated_to_its_standby() {
    patiently(async {
        let cluster = Cluster::start(Kind::Embedded).await;
        cluster.create("db", "ash").await;
        cluster.protect("db", Some("birch"), false).await;
        let fail = |kind| {
            cluster.agents["ash"].script(move |report| {
                for copy in (report.copies.iter_mut()).filter(|it| it.state == CopyState::Serving) {
                    (copy.fault_kind, copy.error) = (Some(kind), Some("it is damaged".into()));
                }
            });
        };
        // Any other fault has the disk copied, and that copy never ends.
        fail(FaultKind::FailedWork);
        until(async || cluster.alert(AlertKind::CopyError).await).await;
        for host in ["aspen", "beech"] {
            cluster.agents[host].state.lock().declines = true;
        }
        let request = StartEvacuation {
            hosts: vec![name("ash")],
            ..StartEvacuation::default()
        };
        cluster.client.evacuate(&request).await.unwrap();
        let job = until(async || cluster.record("db").await.moving.filter(|it| it.admitted)).await;
        assert_ne!(job.to.host.as_str(), "birch");

        fail(FaultKind::BadSector);

        cluster.until_served_by("db", "birch").await;
    })
    .await;
}

/// Has `host` report a bad sector in each of its copies.
fn damage(cluster: &Cluster, host: &str) {
    cluster.agents[host].script(|report| {
        for copy in &mut report.copies {
            (copy.fault_kind, copy.error) =
                (Some(FaultKind::BadSector), Some("it is damaged".into()));
        }
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_operator_who_has_been_told_can_discard_the_last_sound_copy() {
    patiently(async {
        let cluster = Cluster::start(Kind::Embedded).await;
        let (client, db, ash) = (&cluster.client, name("db"), name("ash"));
        cluster.create("db", "ash").await;
        cluster.hand_over("db", "birch").await;
        damage(&cluster, "birch");
        assert_refused(client.discard_copy(&db, &ash).await, "--force");

        let options = DiscardOptions {
            force: true,
            kept: false,
        };
        client.discard_copy_with(&db, &ash, options).await.unwrap();

        until(async || cluster.record("db").await.retired.is_empty().then_some(())).await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_damaged_standby_takes_over_only_from_an_owner_that_has_died() {
    patiently(async {
        let mut cluster = Cluster::start(Kind::Embedded).await;
        cluster.create("db", "ash").await;
        cluster.protect("db", Some("birch"), true).await;
        damage(&cluster, "birch");
        assert_refused(
            cluster.client.promote_standby(&name("db")).await,
            "it is damaged",
        );

        cluster.agent("ash").stop().await;

        let disk = cluster.client.promote_standby(&name("db")).await.unwrap();
        assert_eq!(disk.owner.as_str(), "birch");
    })
    .await;
}

async fn decide_everything(fault: Option<Fault>) {
    let (mut cluster, is_short_of_space) = start().await;
    let cases = DECISIONS.map(|(decision, own)| Case::prepare(&cluster, decision, own));
    let cases = join_all(cases).await;
    cluster.stop_until_down("remove-host").await;
    if let Some(fault) = fault {
        strike(&mut cluster, fault, &cases).await;
    }
    is_short_of_space.store(true, SeqCst);
    join_all(cases.iter().map(|case| case.decide(&cluster))).await;
    if fault.is_none() {
        for case in &cases {
            println!("waiting for {:?}", case.decision);
            until(async || case.has_given_up(&cluster).await.then_some(())).await;
            assert_eq!(cluster.record(case.own).await.kept_copies().count(), 0);
        }
        return;
    }
    tokio::time::sleep(TIME_TO_ERR).await;
    let mut losses = Vec::new();
    for case in &cases {
        losses.extend(case.has_given_up(&cluster).await.then_some(case.decision));
    }
    assert_eq!(losses, []);
}

/// Returns the cluster, and the switch that leaves the host `give-way` short of space.
async fn start() -> (Cluster, Arc<AtomicBool>) {
    let mut cluster = Cluster::start(Kind::Embedded).await;
    cluster.flags = vec!["--keep-abandoned=0s".into()];
    cluster.replace_leader().await;
    let is_short_of_space = Arc::<AtomicBool>::default();
    for (decision, host) in DECISIONS {
        let mut agent = Agent::new(host, host, cluster.new_client(&cluster.security));
        if decision == RetireDrive {
            (agent.registration.drives.in_use).insert(DRIVE, "/drive".into());
            agent.script(|report| {
                report.drives = vec![drive(Some(DRIVE), None)];
                report.space[0].drive = Some(DRIVE);
                (report.copies.iter_mut()).for_each(|copy| copy.drive = Some(DRIVE));
            });
        } else if decision == GiveWay {
            let is_short = Arc::clone(&is_short_of_space);
            agent.script(move |report| {
                report.space[0].lacking_bytes = u64::from(is_short.load(SeqCst)) * ALLOCATED_BYTES;
            });
        }
        agent.start();
        cluster.agents.insert(host, agent);
    }
    let is_whole = |status: Status| status.hosts_up == cluster.agents.len() as u64;
    until(async || is_whole(cluster.client.status().await.ok()?).then_some(())).await;
    (cluster, is_short_of_space)
}

fn drive(id: Option<DriveId>, problem: Option<&str>) -> DriveReport {
    DriveReport {
        path: "/drive".into(),
        id,
        capacity_bytes: 1 << 40,
        free_bytes: 1 << 40,
        file_bytes_max: None,
        problem: problem.map(str::to_owned),
    }
}

async fn strike(cluster: &mut Cluster, fault: Fault, cases: &[Case]) {
    if fault == Fault::Difference {
        return report_differences(cluster, cases).await;
    }
    for host in SURVIVORS_HOSTS {
        let (agent, survivors) = (
            cluster.agent(host),
            Vec::from_iter(cases.iter().map(Case::survivor)),
        );
        let first = Mutex::new(None::<Report>);
        let copies = agent.copies();
        let examined_for = move |copy| copies.get(&copy).and_then(|it| it.examined_for);
        agent.script(move |report| {
            if fault == Fault::Paused {
                let number = report.number;
                *report = first.lock().get_or_insert_with(|| report.clone()).clone();
                report.number = number;
            } else if fault == Fault::FailedDrive {
                report.drives = vec![drive(None, Some("Read-only file system"))];
            }
            for copy in (report.copies.iter_mut()).filter(|it| survivors.contains(&it.copy)) {
                let before = Some(examined_for(copy.copy).unwrap_or_default());
                copy.examined_for.get_or_insert_default();
                match fault {
                    Fault::HungDrive | Fault::Paused => copy.examined_for = before,
                    Fault::Hidden(kind) if copy.examined_for != before => {
                        (copy.fault_kind, copy.error) = (Some(kind), Some("it is damaged".into()));
                    }
                    _ => {}
                }
            }
        });
        if matches!(fault, Fault::JustDead | Fault::NewLeader) {
            agent.stop().await;
        }
    }
    if fault == Fault::NewLeader {
        cluster.replace_leader().await;
    }
}

/// Has each owner report that the survivor differs, or else that the owner differs from a copy which is gone.
async fn report_differences(cluster: &Cluster, cases: &[Case]) {
    for host in ["ash", "aspen", "birch", "promote"] {
        let owned = cases
            .iter()
            .filter(|it| it.before.owner.host.as_str() == host);
        let differing = Vec::from_iter(owned.map(|case| DifferingReplica {
            disk: case.before.id,
            owner: case.before.owner.copy,
            replica: match case.survivor() == case.before.owner.copy {
                true => CopyId(1),
                false => case.survivor(),
            },
        }));
        cluster.agents[host].script(move |report| report.differing.clone_from(&differing));
    }
    for case in cases
        .iter()
        .filter(|it| it.survivor() != it.before.owner.copy)
    {
        until(async || (cluster.record(case.own).await.differs(case.survivor())).then_some(()))
            .await;
    }
}

/// One decision, for which only its last order is missing.
struct Case {
    decision: Decision,
    /// The name of its disk, and of the host whose copy it gives up.
    own: &'static str,
    before: DiskRecord,
    /// The id of its evacuation or rollout, if it has one.
    order: String,
}

impl Case {
    async fn prepare(cluster: &Cluster, decision: Decision, own: &'static str) -> Self {
        let (client, mut order) = (&cluster.client, String::new());
        let (owner, standby) = match decision {
            GiveWay | Discard | RetireDrive | Seed => (own, None),
            Expire => ("ash", None),
            DropPrepared => ("aspen", None),
            DropReplacement => ("ash", Some("beech")),
            RemoveStandby | RemoveHost | Excuse | HandOut => ("ash", Some(own)),
            ReplaceStandby => ("birch", Some(own)),
            Promote => (own, Some("ash")),
        };
        cluster.create(own, owner).await;
        if standby.is_some() {
            cluster.protect(own, standby, false).await;
        }
        let prepare = async |from, to| {
            let request = StartEvacuation {
                hosts: vec![name(from)],
                to: vec![name(to)],
                prepare: true,
                ..StartEvacuation::default()
            };
            client.evacuate(&request).await.unwrap().id
        };
        match decision {
            GiveWay | Discard | RetireDrive | Seed => drop(cluster.hand_over(own, "ash").await),
            Expire => drop(client.start_move(&held_move(own)).await.unwrap()),
            DropPrepared => order = prepare("aspen", own).await,
            DropReplacement => order = prepare("beech", own).await,
            ReplaceStandby => order = prepare(own, "ash").await,
            HandOut => {
                order = client.start_rollout(&rollout(own)).await.unwrap().id;
                let is_ready = |it: Rollout| it.hosts[0].state == RolloutHostState::Ready;
                until(async || is_ready(client.rollout(&order).await.ok()?).then_some(())).await;
            }
            RemoveStandby | RemoveHost | Excuse | Promote => {}
        }
        let has_copy = |record: &DiskRecord, host: &str| {
            (cluster.agents[host].copies().values()).any(|copy| copy.disk == record.id)
        };
        let has_both = |record: &DiskRecord| {
            has_copy(record, own) && SURVIVORS_HOSTS.iter().any(|host| has_copy(record, host))
        };
        until(async || has_both(&cluster.record(own).await).then_some(())).await;
        let before = cluster.record(own).await;
        Self {
            decision,
            own,
            before,
            order,
        }
    }

    fn copy_on(&self, hosts: &[&str]) -> CopyId {
        let mut copies = self.before.copies().map(|(at, _)| at);
        copies
            .find(|at| hosts.contains(&at.host.as_str()))
            .unwrap()
            .copy
    }

    fn survivor(&self) -> CopyId {
        self.copy_on(&SURVIVORS_HOSTS)
    }

    /// Gives the last order. Only what becomes of the copy matters, so the order may be refused.
    async fn decide(&self, cluster: &Cluster) {
        let (client, disk, host) = (&cluster.client, name(self.own), name(self.own));
        let answer = match self.decision {
            Expire => client
                .abort_move(self.before.moving.as_ref().unwrap().id)
                .await
                .map(drop),
            GiveWay => Ok(()),
            Discard => client.discard_copy(&disk, &host).await,
            RetireDrive => {
                let request = tidewater_api::RetireDrive {
                    drive: DRIVE,
                    force: false,
                };
                client.retire_drive(&host, &request).await.map(drop)
            }
            Seed => client.start_move(&held_move(self.own)).await.map(drop),
            DropPrepared | DropReplacement => client.cancel_evacuation(&self.order).await.map(drop),
            RemoveStandby => client.remove_standby(&disk).await.map(drop),
            RemoveHost => client.remove_host(&host).await.map(drop),
            ReplaceStandby => client.start_evacuation(&self.order).await.map(drop),
            Excuse => client.start_rollout(&rollout(self.own)).await.map(drop),
            HandOut => {
                let request = TakeHost {
                    worker: "one".into(),
                    from: None,
                };
                client
                    .take_host(&self.order, &host, &request)
                    .await
                    .map(drop)
            }
            Promote => client.promote_standby(&disk).await.map(drop),
        };
        println!("{:?}: {answer:?}", self.decision);
        let goes_ahead = matches!(self.decision, Expire | RemoveStandby | RemoveHost);
        assert!(
            answer.is_ok() || !goes_ahead,
            "{:?} was refused",
            self.decision
        );
    }

    async fn has_given_up(&self, cluster: &Cluster) -> bool {
        let (record, copy) = (
            cluster.stored_record(self.own).await,
            self.copy_on(&[self.own]),
        );
        match self.decision {
            RetireDrive => {
                (cluster.agents[self.own].state.lock().orders.drives.retired).contains(&DRIVE)
            }
            ReplaceStandby => record.standby.unwrap().location.copy == self.survivor(),
            Excuse => record.has_excused_standby(),
            HandOut => {
                let rollout = cluster.client.rollout(&self.order).await.unwrap();
                rollout.hosts[0].state == RolloutHostState::Down
            }
            Promote => record.owner.copy != copy || record.moving.is_some(),
            _ => {
                record.role(copy).is_none()
                    || record.retired_copy(copy).is_some_and(|it| it.discard)
            }
        }
    }
}

fn held_move(own: &str) -> StartMove {
    StartMove {
        hold: true,
        ..move_to(own, own)
    }
}

fn rollout(host: &str) -> StartRollout {
    StartRollout {
        hosts: vec![name(host)],
        options: RolloutOptions {
            keep_standbys: true,
            ..RolloutOptions::default()
        },
        ..StartRollout::default()
    }
}
