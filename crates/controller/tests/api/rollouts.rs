//! Rollouts as an orchestrator drives them, and where they meet other orders.

use serde_json::json;
use tidewater_api::*;
use tidewater_ownership::AttachMode;

use crate::browser::Browser;
use crate::cluster::{Cluster, Kind, assert_refused, move_to, name, patiently, until};
use crate::evacuations;
use crate::protected_vms::{DISKS, protected_vm};

fn of(hosts: &[&str], options: RolloutOptions) -> StartRollout {
    StartRollout {
        all: hosts.is_empty(),
        hosts: hosts.iter().copied().map(name).collect(),
        options,
        ..StartRollout::default()
    }
}

pub(crate) async fn start(cluster: &Cluster, hosts: &[&str], options: RolloutOptions) -> String {
    cluster
        .client
        .start_rollout(&of(hosts, options))
        .await
        .unwrap()
        .id
}

/// Waits until a host of the rollout is in `state`, and returns the first such host.
pub(crate) async fn host_in(cluster: &Cluster, id: &str, state: RolloutHostState) -> RolloutHost {
    until(async || {
        cluster
            .client
            .rollout(id)
            .await
            .ok()?
            .hosts
            .into_iter()
            .find(|it| it.state == state)
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bad_orders_are_refused_and_a_host_is_in_one_rollout_at_a_time() {
    patiently(async {
        let cluster = Cluster::start(Kind::Embedded).await;
        let (client, usual) = (&cluster.client, RolloutOptions::default);
        for (request, saying) in [
            (StartRollout::default(), "selects no host"),
            (of(&["oak"], usual()), "no host oak"),
            (
                StartRollout {
                    labels: vec!["ssd=yes".into()],
                    ..of(&["ash"], usual())
                },
                "no host has the label",
            ),
            (
                of(
                    &[],
                    RolloutOptions {
                        max_down: Some(0),
                        ..usual()
                    },
                ),
                "at least 1",
            ),
            (
                of(
                    &[],
                    RolloutOptions {
                        host_timeout_seconds: -1.0,
                        ..usual()
                    },
                ),
                "above zero",
            ),
            (
                of(
                    &[],
                    RolloutOptions {
                        windows: vec!["soon".into()],
                        ..usual()
                    },
                ),
                "\"soon\"",
            ),
        ] {
            assert_refused(client.start_rollout(&request).await, saying);
        }
        cluster.create("db", "birch").await;
        let first = start(&cluster, &["ash", "aspen"], usual()).await;
        assert_refused(
            client.start_rollout(&of(&[], usual())).await,
            "is part of rollout",
        );
        start(&cluster, &["beech"], usual()).await;

        let host = host_in(&cluster, &first, RolloutHostState::Ready)
            .await
            .name;
        let by = |worker: &str| TakeHost {
            worker: worker.into(),
            from: None,
        };
        client.take_host(&first, &host, &by("one")).await.unwrap();
        assert_refused(
            client.take_host(&first, &host, &by("two")).await,
            "one has taken it",
        );
        client.cancel_rollout(&first).await.unwrap();
        let again = of(&["ash", "aspen"], usual());
        assert_refused(client.start_rollout(&again).await, "is not back");
        assert_refused(
            client.start_move(&move_to("db", host.as_str())).await,
            &format!("rollout {first}"),
        );
        client
            .finish_host(&first, &host, &FinishHost::default())
            .await
            .unwrap();
        host_in(&cluster, &first, RolloutHostState::Done).await;
        client.start_rollout(&again).await.unwrap();
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_a_rollout_that_returns_its_disks_has_their_changes_recorded() {
    patiently(async {
        for returns in [false, true] {
            let cluster = Cluster::start(Kind::Embedded).await;
            cluster.create("db", "ash").await;
            let source = cluster.record("db").await.owner.copy;
            let options = RolloutOptions {
                returns,
                ..RolloutOptions::default()
            };
            let id = start(&cluster, &["ash"], options).await;
            host_in(&cluster, &id, RolloutHostState::Ready).await;
            let record = cluster.record("db").await;
            let is_tracked = record.tracked_retired_copies().any(|it| it == source);
            assert_eq!(is_tracked, returns);
        }
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nothing_goes_out_before_the_window_and_the_estimate_includes_the_wait() {
    patiently(async {
        let cluster = Cluster::start(Kind::Embedded).await;
        let day = (jiff::Timestamp::now() + jiff::SignedDuration::from_hours(72)).strftime("%A");
        let windows = vec![day.to_string()];
        let id = start(
            &cluster,
            &[],
            RolloutOptions {
                windows,
                ..Default::default()
            },
        )
        .await;
        let shown = until(async || {
            cluster
                .client
                .rollout(&id)
                .await
                .ok()
                .filter(|it| it.seconds_left.is_some())
        })
        .await;
        assert!(shown.reason.unwrap().contains("the next window opens"));
        assert!(shown.seconds_left > Some(47.0 * 3600.0));
        assert_eq!(shown.counts[&RolloutHostState::Waiting], 4);
        let early = cluster
            .client
            .finish_host(&id, &name("ash"), &FinishHost::default())
            .await;
        assert_refused(early, "has not been handed out");
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_evacuated_host_stays_cordoned_a_removed_one_is_skipped_and_a_restore_ends_the_rollout()
{
    patiently(async {
        let mut cluster = Cluster::start(Kind::Embedded).await;
        cluster.create("db", "ash").await;
        cluster.stop_until_down("aspen").await;
        let id = start(&cluster, &["ash", "aspen"], RolloutOptions::default()).await;
        let evacuate = StartEvacuation {
            hosts: vec![name("ash")],
            ..Default::default()
        };
        cluster.client.evacuate(&evacuate).await.unwrap();
        assert_eq!(
            host_in(&cluster, &id, RolloutHostState::Ready).await.name,
            name("ash")
        );
        assert_refused(
            cluster.client.start_move(&move_to("db", "ash")).await,
            "ash",
        );
        let why = until(async || {
            host_in(&cluster, &id, RolloutHostState::Waiting)
                .await
                .blocked_by
        })
        .await;
        assert!(why.contains("does not report"), "{why}");
        cluster.client.remove_host(&name("aspen")).await.unwrap();
        host_in(&cluster, &id, RolloutHostState::Skipped).await;

        let backup = cluster.backup().await;
        cluster.restore(Some(&backup)).await;
        let client = &cluster.client;
        assert_eq!(
            client.rollout(&id).await.unwrap().state,
            RolloutState::Cancelled
        );
        assert_refused(client.resume_rollout(&id).await, "has ended");
        client
            .finish_host(&id, &name("ash"), &FinishHost::default())
            .await
            .unwrap();
        host_in(&cluster, &id, RolloutHostState::Done).await;
        assert!(cluster.host("ash").await.cordoned);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_dashboard_and_the_metrics_show_a_rollout_and_no_failure_becomes_markup() {
    const HOSTILE: &str = "<img src=x onerror=alert(1)>";
    patiently(async {
        let cluster = Cluster::start(Kind::Embedded).await;
        cluster.create("db", "ash").await;
        let options = RolloutOptions {
            max_failures: 1,
            ..Default::default()
        };
        let id = start(&cluster, &[], options).await;
        let mut browser = Browser::start().await;
        browser.open(&cluster).await;
        browser.click("#rollouts a").await;
        for failure in [None, Some(HOSTILE.to_owned())] {
            let host = host_in(&cluster, &id, RolloutHostState::Ready).await.name;
            let take = TakeHost {
                worker: "test".into(),
                from: None,
            };
            cluster.client.take_host(&id, &host, &take).await.unwrap();
            browser.see("#rollouts", "1 down").await;
            cluster
                .client
                .finish_host(
                    &id,
                    &host,
                    &FinishHost {
                        failure,
                        worker: None,
                    },
                )
                .await
                .unwrap();
        }
        browser.see("#timeline", HOSTILE).await;
        browser.see("#rollouts", "1 ready").await;
        browser.see("#timeline", "ready").await;
        browser.screenshot("rollout").await;
        assert_eq!(browser.count("#timeline tbody tr").await, 4);
        assert_eq!(browser.count("#timeline img").await, 0);
        assert_eq!(browser.complaints().await, json!([]));
        let metrics = cluster
            .request(reqwest::Method::GET, "/metrics")
            .send()
            .await
            .unwrap();
        assert!(
            metrics
                .text()
                .await
                .unwrap()
                .contains(r#"tidewater_rollout_hosts{state="failed"} 1"#)
        );
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_host_gets_no_guest_and_no_owner_until_its_patch_and_its_reboot_are_over() {
    patiently(async {
        let mut cluster = Cluster::start(Kind::Embedded).await;
        let (db, birch) = (name("db"), name("birch"));
        cluster.create("db", "ash").await;
        cluster.protect("db", Some("birch"), false).await;
        cluster
            .agent("birch")
            .script(|report| report.is_shutting_down = true);
        let options = RolloutOptions {
            keep_standbys: true,
            ..Default::default()
        };
        let id = start(&cluster, &["birch"], options).await;
        host_in(&cluster, &id, RolloutHostState::Ready).await;

        let (client, why) = (&cluster.client, "has been handed out");
        let recovery = RecoverDisk {
            new_name: name("copy"),
            from: None,
        };
        assert_refused(
            client.attach_disk(&db, &birch, AttachMode::Exclusive).await,
            why,
        );
        assert_refused(client.recover_disk(&db, &recovery).await, why);
        assert_refused(client.promote_standby(&db).await, why);
        let patched = client
            .finish_host(&id, &birch, &FinishHost::default())
            .await;
        assert_eq!(patched.unwrap().counts[&RolloutHostState::Down], 1);

        cluster.agent("birch").script(|_| {});
        host_in(&cluster, &id, RolloutHostState::Done).await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn behind_a_held_move_the_time_left_is_unknown() {
    patiently(async {
        let cluster = Cluster::start(Kind::Embedded).await;
        cluster.create("db", "ash").await;
        let held = StartMove {
            hold: true,
            ..move_to("db", "birch")
        };
        cluster.client.start_move(&held).await.unwrap();
        let id = start(&cluster, &["ash"], RolloutOptions::default()).await;
        let shown = until(async || {
            let shown = cluster.client.rollout(&id).await.ok()?;
            let is_explained = shown.hosts[0]
                .blocked_by
                .as_ref()?
                .contains("move complete");
            is_explained.then_some(shown)
        });
        assert_eq!(shown.await.seconds_left, None);
    })
    .await;
}

async fn take(cluster: &Cluster, id: &str, host: &str) -> Result<Rollout, ClientError> {
    let request = TakeHost {
        worker: "test".into(),
        from: None,
    };
    cluster.client.take_host(id, &name(host), &request).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_return_leaves_the_hold_of_a_failed_patch_and_a_later_cordon_is_not_taken_for_it() {
    patiently(async {
        let cluster = Cluster::start(Kind::Embedded).await;
        let (client, ash) = (&cluster.client, name("ash"));
        let evacuation = client.evacuate(&evacuations::of("ash")).await.unwrap().id;
        evacuations::evacuation_until(&cluster, &evacuation, |it| it.state.is_final()).await;
        let id = start(&cluster, &["ash"], RolloutOptions::default()).await;
        host_in(&cluster, &id, RolloutHostState::Ready).await;
        let failed = FinishHost {
            failure: Some("bad".into()),
            worker: None,
        };
        client.finish_host(&id, &ash, &failed).await.unwrap();
        client
            .return_evacuation(&evacuation, &Default::default())
            .await
            .unwrap();
        assert!(cluster.host("ash").await.cordoned);
        until(async || cluster.alert(AlertKind::PatchFailed).await).await;

        client.uncordon_host(&ash).await.unwrap();
        client.cordon_host(&ash).await.unwrap();
        until(async || {
            cluster
                .alert(AlertKind::PatchFailed)
                .await
                .is_none()
                .then_some(())
        })
        .await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_ready_host_is_offered_again_after_a_silence_and_is_cordoned_if_it_is_skipped() {
    patiently(async {
        let mut cluster = Cluster::start(Kind::Embedded).await;
        let id = start(&cluster, &["ash"], RolloutOptions::default()).await;
        host_in(&cluster, &id, RolloutHostState::Ready).await;
        cluster.stop_until_down("ash").await;
        host_in(&cluster, &id, RolloutHostState::Down).await;
        cluster.agent("ash").start();
        host_in(&cluster, &id, RolloutHostState::Ready).await;
        cluster.client.skip_host(&id, &name("ash")).await.unwrap();
        assert!(cluster.host("ash").await.cordoned);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restored_turn_excuses_no_standby_and_is_not_handed_out_again() {
    patiently(async {
        let mut cluster = Cluster::start(Kind::Embedded).await;
        cluster.create("db", "ash").await;
        cluster.protect("db", Some("birch"), false).await;
        let options = RolloutOptions {
            keep_standbys: true,
            ..Default::default()
        };
        let id = start(&cluster, &["birch"], options).await;
        until(async || take(&cluster, &id, "birch").await.ok()).await;
        let backup = cluster.backup().await;
        cluster.restore(Some(&backup)).await;
        until(async || (!cluster.record("db").await.has_excused_standby()).then_some(())).await;
        assert_refused(take(&cluster, &id, "birch").await, "cancelled");
        assert_refused(cluster.client.resume_rollout(&id).await, "has ended");

        // Its patch may still be running, so the host stays closed until its worker has reported.
        let turn = host_in(&cluster, &id, RolloutHostState::Draining).await;
        assert_eq!(turn.worker.as_deref(), Some("test"));
        assert_refused(
            cluster.client.start_move(&move_to("db", "birch")).await,
            "birch",
        );
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_vms_standbys_on_two_hosts_are_not_excused_beyond_their_patch() {
    patiently(async {
        let cluster = Cluster::start(Kind::Embedded).await;
        protected_vm(&cluster).await;
        // This leaves one standby on aspen and the other on birch. Neither can catch up, and no host can take both.
        for host in ["aspen", "birch", "ash"] {
            cluster.relocate(DISKS[0], host).await;
        }
        cluster.agents["ash"].script(|report| {
            for standby in &mut report.standbys {
                (standby.caught_up, standby.bytes_per_second) = (false, 100);
            }
        });
        cluster.client.cordon_host(&name("beech")).await.unwrap();
        let options = RolloutOptions {
            keep_standbys: true,
            max_out: 2,
            canary: 0,
            ..Default::default()
        };
        let id = start(&cluster, &["aspen", "birch"], options).await;
        for host in ["aspen", "birch"] {
            until(async || take(&cluster, &id, host).await.ok()).await;
        }
        let is_excused = async |disk| cluster.record(disk).await.has_excused_standby();
        for disk in DISKS {
            assert!(is_excused(disk).await);
        }

        for host in ["aspen", "birch"] {
            let patched = FinishHost::default();
            (cluster.client.finish_host(&id, &name(host), &patched).await).unwrap();
        }
        for disk in DISKS {
            until(async || (!is_excused(disk).await).then_some(())).await;
        }
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_return_gives_up_a_skipped_host_and_promises_no_time_while_it_waits_for_another() {
    patiently(async {
        let cluster = Cluster::start(Kind::Embedded).await;
        let (client, returns) = (
            &cluster.client,
            RolloutOptions {
                returns: true,
                ..Default::default()
            },
        );
        cluster.create("a", "ash").await;
        let id = start(&cluster, &["ash"], returns.clone()).await;
        until(async || take(&cluster, &id, "ash").await.ok()).await;
        client.skip_host(&id, &name("ash")).await.unwrap();
        until(async || client.rollout(&id).await.ok()?.ended_at).await;

        cluster.create("b", "aspen").await;
        let (id, aspen) = (start(&cluster, &["aspen"], returns).await, name("aspen"));
        host_in(&cluster, &id, RolloutHostState::Ready).await;
        client.cordon_host(&aspen).await.unwrap();
        client
            .finish_host(&id, &aspen, &Default::default())
            .await
            .unwrap();
        let shown = until(async || {
            let shown = client.rollout(&id).await.ok()?;
            let is_advised = shown.hosts[0]
                .blocked_by
                .as_ref()?
                .contains("rollout cancel");
            is_advised.then_some(shown)
        });
        assert_eq!(shown.await.seconds_left, None);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_dry_run_names_a_guest_that_no_rollout_can_move() {
    patiently(async {
        let mut cluster = Cluster::start(Kind::Embedded).await;
        cluster.create("db", "ash").await;
        (cluster.agent("ash")).script(|report| _ = report.guests.insert(name("db"), 1));
        until(async || (cluster.host("ash").await.guests == 1).then_some(())).await;
        let request = StartRollout {
            dry_run: true,
            ..of(&[], RolloutOptions::default())
        };
        let plan = cluster.client.start_rollout(&request).await.unwrap();
        assert_eq!(plan.seconds_left, None);
        assert!(
            plan.hosts[0]
                .blocked_by
                .as_ref()
                .unwrap()
                .contains("guest of db")
        );
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_host_is_not_handed_out_while_a_vm_there_may_have_a_controller() {
    patiently(async {
        let mut cluster = Cluster::start(Kind::Embedded).await;
        cluster
            .agent("ash")
            .script(|report| (report.runs_vms, report.free_bytes) = (true, 7));
        until(async || (cluster.host("ash").await.free_bytes == 7).then_some(())).await;
        let id = start(&cluster, &["ash"], RolloutOptions::default()).await;
        let why = until(async || {
            host_in(&cluster, &id, RolloutHostState::Draining)
                .await
                .blocked_by
        })
        .await;
        assert!(why.contains("a VM still runs there"), "{why}");
        cluster.agent("ash").script(|_| {});
        host_in(&cluster, &id, RolloutHostState::Ready).await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_host_that_dies_after_its_patch_halts_the_rollout_under_a_new_leader_too() {
    patiently(async {
        let mut cluster = Cluster::start(Kind::Embedded).await;
        let id = start(&cluster, &["ash", "birch"], RolloutOptions::default()).await;
        let canary = host_in(&cluster, &id, RolloutHostState::Ready).await.name;
        cluster.client.pause_rollout(&id).await.unwrap();
        let patched = FinishHost::default();
        (cluster.client.finish_host(&id, &canary, &patched).await).unwrap();
        host_in(&cluster, &id, RolloutHostState::Done).await;
        cluster.kill_controllers().await;
        cluster.agent(canary.as_str()).stop().await;
        cluster.start_controllers().await;

        // The new leader does not know yet whether the canary is down.
        cluster.client.resume_rollout(&id).await.unwrap();
        let halted = until(async || {
            let rollout = cluster.client.rollout(&id).await.ok()?;
            assert!((rollout.hosts.iter()).all(|it| it.state != RolloutHostState::Ready));
            (rollout.state == RolloutState::Halted).then_some(rollout)
        });
        assert!(halted.await.reason.unwrap().contains("stopped reporting"));
        assert_eq!(
            host_in(&cluster, &id, RolloutHostState::Failed).await.name,
            canary
        );
        until(async || cluster.alert(AlertKind::HostDown).await).await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_host_is_not_safe_to_power_off_during_its_patch_nor_after_that_has_failed() {
    patiently(async {
        let cluster = Cluster::start(Kind::Embedded).await;
        let (client, ash) = (&cluster.client, name("ash"));
        let id = start(&cluster, &["ash"], RolloutOptions::default()).await;
        until(async || take(&cluster, &id, "ash").await.ok()).await;
        let is_unsafe_for = async |cause: &str| {
            let host = client.host(&ash).await.unwrap();
            assert!(!host.safe_to_power_off && !cluster.host("ash").await.safe_to_power_off);
            assert!(host.unsafe_reasons[0].contains(cause), "{host:?}");
        };
        is_unsafe_for("is patching it").await;
        let failure = FinishHost {
            failure: Some("no".to_owned()),
            worker: None,
        };
        client.finish_host(&id, &ash, &failure).await.unwrap();
        is_unsafe_for("its patch has failed").await;
        client.cordon_host(&ash).await.unwrap();
        until(async || {
            client
                .host(&ash)
                .await
                .ok()?
                .safe_to_power_off
                .then_some(())
        })
        .await;
    })
    .await;
}

/// Whether any command that chooses a host by itself puts a copy on `ash`, which has the most room.
async fn is_chosen(cluster: &Cluster, disk: &str) -> bool {
    let (client, ash) = (&cluster.client, name("ash"));
    let request = serde_json::from_value(json!({"name": disk, "size_bytes": 1 << 20})).unwrap();
    let created = client.create_disk(&request).await.unwrap();
    if created.owner == ash {
        return true;
    }
    let anywhere = StartEvacuation {
        dry_run: true,
        ..evacuations::of(created.owner.as_str())
    };
    let plan = client.evacuate(&anywhere).await.unwrap();
    client
        .add_standby(&name(disk), &serde_json::from_value(json!({})).unwrap())
        .await
        .unwrap();
    plan.moves.iter().any(|it| it.to == ash)
        || cluster.record(disk).await.hosts().any(|it| *it == ash)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn at_no_stage_of_its_patch_is_a_host_chosen_or_called_safe() {
    patiently(async {
        let cluster = Cluster::start(Kind::Embedded).await;
        let (client, ash) = (&cluster.client, name("ash"));
        let mut request = of(&["ash", "aspen"], RolloutOptions::default());
        request.safeguards.soak_seconds = Some(3600.0);
        request.safeguards.check = true;
        // The emptiest host is the canary.
        for host in ["aspen", "beech", "birch"] {
            cluster.create(host, host).await;
        }
        let id = client.start_rollout(&request).await.unwrap().id;
        let expect_closed = async |stage: &str, takes_named: bool| {
            assert!(!is_chosen(&cluster, stage).await, "{stage}");
            let shown = client.host(&ash).await.unwrap();
            assert!(
                !shown.safe_to_power_off && !cluster.host("ash").await.safe_to_power_off,
                "{stage}"
            );
            if !takes_named {
                assert!(
                    client.start_move(&move_to(stage, "ash")).await.is_err(),
                    "{stage}"
                );
                assert_refused(client.uncordon_host(&ash).await, &id);
            }
        };
        let ready = host_in(&cluster, &id, RolloutHostState::Ready).await;
        assert_eq!(ready.name, ash);
        expect_closed("ready", false).await;
        let next = client.host(&name("aspen")).await.unwrap();
        assert!(
            next.unsafe_reasons[0].contains("about to patch"),
            "{next:?}"
        );
        until(async || take(&cluster, &id, "ash").await.ok()).await;
        expect_closed("down", false).await;
        client
            .finish_host(&id, &ash, &FinishHost::default())
            .await
            .unwrap();
        let since = until(async || {
            host_in(&cluster, &id, RolloutHostState::Down)
                .await
                .check_due
        })
        .await;
        expect_closed("unchecked", false).await;
        let passed = CheckedHost {
            since,
            failure: None,
        };
        client.report_check(&id, &ash, &passed).await.unwrap();
        host_in(&cluster, &id, RolloutHostState::Done).await;
        expect_closed("soaking", true).await;
        let failure = FinishHost {
            failure: Some("no".to_owned()),
            worker: None,
        };
        client.finish_host(&id, &ash, &failure).await.unwrap();
        expect_closed("failed", true).await;
        // An evacuation cordons it, but says nothing about its patch.
        client.evacuate(&evacuations::of("ash")).await.unwrap();
        expect_closed("evacuated", true).await;
    })
    .await;
}
