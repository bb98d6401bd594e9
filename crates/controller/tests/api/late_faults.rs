//! A patch that fails just before its wave has soaked reaches no host of the next, whoever leads by then.

use std::time::{Duration, Instant};

use jiff::Timestamp;
use tidewater_api::*;
use tidewater_ownership::{DriveId, HostName};

use crate::bad_patches::identify;
use crate::cluster::{Cluster, Kind, patiently, until};
use crate::rollouts::host_in;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fault {
    Death,
    /// The rollout allows one failure, which must not be that of a canary.
    AllowedDeath,
    Reboot,
    /// Likewise.
    AllowedReboot,
    LostDrive,
    FailedCheck,
}

/// Restarts the agent of `host`, so that every later report has this `boot` and this `drive`.
async fn restart(cluster: &mut Cluster, host: &str, boot: u64, drive: u64) {
    let agent = cluster.agent(host);
    agent.stop().await;
    agent.script(move |report| identify(report, 1, boot, DriveId(drive)));
    agent.start();
}

/// Patches and checks hosts until `count` are done, and returns the last of them.
async fn patch_until(cluster: &Cluster, id: &str, count: u64) -> RolloutHost {
    let client = &cluster.client;
    until(async || {
        let rollout = client.rollout(id).await.unwrap();
        if rollout.counts[&RolloutHostState::Done] == count {
            return rollout.hosts.into_iter().max_by_key(|it| it.times.ended_at);
        }
        for host in rollout.hosts {
            if host.state == RolloutHostState::Ready {
                let patched = FinishHost::default();
                client.finish_host(id, &host.name, &patched).await.unwrap();
            } else if let Some(since) = host.check_due {
                check(cluster, id, &host.name, since, None).await;
            }
        }
        None
    })
    .await
}

async fn check(
    cluster: &Cluster,
    id: &str,
    host: &HostName,
    since: Timestamp,
    failure: Option<&str>,
) {
    let failure = failure.map(str::to_owned);
    let result = CheckedHost { since, failure };
    (cluster.client.report_check(id, host, &result).await).unwrap();
}

async fn set_soak(cluster: &Cluster, id: &str, seconds: f64) -> Result<Rollout, ClientError> {
    let request = SetRollout {
        soak_seconds: Some(seconds),
        ..SetRollout::default()
    };
    cluster.client.set_rollout(id, &request).await
}

async fn halts_in_its_wave(fault: Fault, saying: &str, changes_leader: bool) {
    let mut cluster = Cluster::start(Kind::Embedded).await;
    for host in Vec::from_iter(cluster.agents.keys().copied()) {
        restart(&mut cluster, host, 1, 1).await;
        until(async || cluster.host(host).await.drives.first()?.id).await;
    }
    let request = StartRollout {
        all: true,
        options: RolloutOptions {
            max_out: 4,
            canary: usize::from(changes_leader),
            max_failures: usize::from(matches!(fault, Fault::AllowedDeath | Fault::AllowedReboot)),
            ..RolloutOptions::default()
        },
        safeguards: Safeguards {
            waves: vec![WaveSize::Percent(50.0)],
            soak_seconds: Some(3600.0),
            check: fault == Fault::FailedCheck,
            ..Safeguards::default()
        },
        ..StartRollout::default()
    };
    let id = cluster.client.start_rollout(&request).await.unwrap().id;
    let patched = if changes_leader { 1 } else { 2 };
    let victim = patch_until(&cluster, &id, patched).await;
    let (host, back_at) = (victim.name.as_str(), victim.times.ended_at.unwrap());
    assert!(victim.soaks_until > Some(Timestamp::now()));

    if changes_leader {
        cluster.kill_controllers().await;
    }
    match fault {
        Fault::Death | Fault::AllowedDeath => cluster.agent(host).stop().await,
        Fault::Reboot | Fault::AllowedReboot => restart(&mut cluster, host, 2, 1).await,
        Fault::LostDrive => restart(&mut cluster, host, 1, 2).await,
        Fault::FailedCheck => {}
    }
    let seconds_well = Timestamp::now().duration_since(back_at).as_secs_f64();
    if changes_leader {
        cluster.start_controllers().await;
    }
    set_soak(&cluster, &id, seconds_well + 0.1).await.unwrap();
    let halted = until(async || {
        let rollout = cluster.client.rollout(&id).await.ok()?;
        let count = |state| rollout.counts[&state];
        assert_eq!(
            count(RolloutHostState::Done) + count(RolloutHostState::Failed),
            patched
        );
        assert_eq!(count(RolloutHostState::Ready), 0);
        let shown = rollout.hosts.iter().find(|it| it.name == victim.name)?;
        if let Some(since) = shown.check_due {
            check(&cluster, &id, &shown.name, since, Some("its check says no")).await;
        }
        rollout
            .reason
            .filter(|_| rollout.state == RolloutState::Halted)
    });
    let reason = halted.await;
    assert!(reason.contains(saying), "{reason}");
    assert_eq!(
        host_in(&cluster, &id, RolloutHostState::Failed).await.name,
        victim.name
    );
    assert!(cluster.host(host).await.cordoned);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_canary_that_dies_as_its_soak_ends_has_not_soaked() {
    patiently(halts_in_its_wave(
        Fault::AllowedDeath,
        "stopped reporting",
        true,
    ))
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_canary_that_reboots_as_its_soak_ends_has_not_soaked() {
    let fault = Fault::AllowedReboot;
    patiently(halts_in_its_wave(fault, "rebooted again", true)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_soak_counts_only_while_a_leader_watches_and_is_not_repeated_once_it_is_over() {
    const OUTAGE: Duration = Duration::from_secs(4);
    patiently(async {
        let mut cluster = Cluster::start(Kind::Embedded).await;
        let request = StartRollout {
            all: true,
            safeguards: Safeguards {
                soak_seconds: Some(3600.0),
                ..Safeguards::default()
            },
            ..StartRollout::default()
        };
        let id = cluster.client.start_rollout(&request).await.unwrap().id;
        let canary = patch_until(&cluster, &id, 1).await;
        cluster.kill_controllers().await;
        tokio::time::sleep(OUTAGE).await;
        let restarted = Instant::now();
        cluster.start_controllers().await;
        set_soak(&cluster, &id, OUTAGE.as_secs_f64()).await.unwrap();
        host_in(&cluster, &id, RolloutHostState::Ready).await;
        assert!(restarted.elapsed() >= OUTAGE);

        cluster.replace_leader().await;
        let hosts = cluster.client.rollout(&id).await.unwrap().hosts;
        let canary = hosts.iter().find(|it| it.name == canary.name).unwrap();
        assert_eq!(canary.soaks_until, None);
    })
    .await;
}

macro_rules! late_faults {
    ($($test:ident: $fault:ident, $saying:literal;)+) => {$(
        #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
        async fn $test() {
            for changes_leader in [false, true] {
                patiently(halts_in_its_wave(Fault::$fault, $saying, changes_leader)).await;
            }
        }
    )+};
}

late_faults! {
    an_agent_that_dies_late_halts_its_wave: Death, "stopped reporting";
    a_host_that_reboots_again_halts_its_wave: Reboot, "rebooted again";
    a_drive_that_goes_late_halts_its_wave: LostDrive, "one of its drives";
    a_check_that_fails_late_halts_its_wave: FailedCheck, "its check says no";
}
