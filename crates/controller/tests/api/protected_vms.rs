//! Tests of what is shown about the standbys of a VM that is protected as a unit.

use tidewater_api::agent::{CopyReport, CopyState, Report};
use tidewater_api::*;
use tidewater_ownership::{AttachMode, Cut, CutId};

use crate::agent::claim;
use crate::cluster::{Cluster, assert_refused, move_to, name, until};

on_both_registries! {
    standbys_that_their_host_has_not_opened_yet_are_behind_under_any_leader,
    standbys_that_have_lost_their_common_point_have_an_unknown_lag_under_any_leader,
    standbys_are_replaced_only_once_the_new_host_reports_a_common_point,
    standbys_that_never_catch_up_take_over_once_their_common_point_is_the_newer,
    a_vm_that_has_gained_a_disk_keeps_its_common_point_while_its_standbys_move,
    a_short_silence_does_not_cost_a_vm_its_common_point,
    a_vm_whose_second_disk_is_being_seeded_is_recovered_in_part,
    a_repeated_recovery_names_the_point_of_its_disks,
    a_live_owner_may_hand_a_disk_of_a_protected_vm_to_its_async_standby,
    a_disk_of_a_protected_vm_may_be_moved_to_its_async_standby,
    a_recovery_that_fails_after_its_request_has_gone_leaves_no_disk,
    a_recovery_goes_on_after_its_drive_has_stalled,
    a_vm_is_recovered_from_a_point_that_a_replacement_has_a_part_in,
}

pub(crate) const DISKS: [&str; 2] = ["web-data", "web-log"];
const UNKNOWN_LAG_SECONDS: f64 = 1e9;

pub(crate) fn with_common_point(report: &mut Report) {
    for copy in &mut report.copies {
        copy.common_point_taken_at = copy.point_taken_at;
    }
}

pub(crate) async fn protect(cluster: &Cluster, to: &str) {
    let request = AddStandby {
        to: Some(name(to)),
        sync: false,
    };
    cluster.client.protect_vm("web", &request).await.unwrap();
}

/// Makes a VM on `ash`, with current standbys on `birch`.
pub(crate) async fn protected_vm(cluster: &Cluster) {
    cluster.agents["birch"].script(with_common_point);
    for disk in DISKS {
        cluster.create_for(Some("web"), disk, "ash").await;
    }
    protect(cluster, "birch").await;
    for disk in DISKS {
        let is_current = |standby: &Standby| standby.state == StandbyState::Current;
        cluster.standby_until(disk, is_current).await;
    }
}

/// Has `birch` report its copies as `change` leaves them, while no lag can be measured. Checks that both
/// the present leader and the next show `state`, with a lag that is unknown.
async fn is_shown_as(mut cluster: Cluster, state: StandbyState, change: fn(&mut CopyReport)) {
    protected_vm(&cluster).await;
    cluster.agents["ash"].script(|report| {
        for standby in &mut report.standbys {
            standby.lag_seconds = None;
        }
    });
    cluster.agents["birch"].script(move |report| {
        report.lag_bounds.clear();
        for copy in &mut report.copies {
            (copy.open_id, copy.durable) = (copy.open_id + 1, Default::default());
            copy.error = Some("changed".to_owned());
            change(copy);
        }
    });
    for _ in 0..2 {
        let is_reported = |standby: &Standby| standby.error.is_some();
        let standby = cluster.standby_until(DISKS[0], is_reported).await;
        assert_eq!(standby.state, state);
        assert!(standby.lag_seconds >= UNKNOWN_LAG_SECONDS, "{standby:?}");
        cluster.kill_controllers().await;
        cluster.start_controllers().await;
    }
}

async fn standbys_that_their_host_has_not_opened_yet_are_behind_under_any_leader(cluster: Cluster) {
    is_shown_as(cluster, StandbyState::Behind, |copy| {
        (copy.state, copy.is_unreadable) = (CopyState::Closed, true);
        copy.point_taken_at = None;
    })
    .await;
}

async fn standbys_that_have_lost_their_common_point_have_an_unknown_lag_under_any_leader(
    cluster: Cluster,
) {
    is_shown_as(cluster, StandbyState::Seeding, |copy| {
        copy.common_point_taken_at = None;
    })
    .await;
}

async fn standbys_are_replaced_only_once_the_new_host_reports_a_common_point(cluster: Cluster) {
    protected_vm(&cluster).await;
    protect(&cluster, "beech").await;
    // The owner calls the replacements caught up at once, so the old standbys would soon be gone.
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    let standby = cluster.standby_until(DISKS[0], |_| true).await;
    assert_eq!(standby.host.as_str(), "birch");

    cluster.agents["beech"].script(with_common_point);
    until(async || {
        let standby = cluster.standby_until(DISKS[0], |_| true).await;
        assert_ne!(standby.state, StandbyState::Seeding);
        (standby.host.as_str() == "beech").then_some(())
    })
    .await;
}

async fn standbys_that_never_catch_up_take_over_once_their_common_point_is_the_newer(
    cluster: Cluster,
) {
    protected_vm(&cluster).await;
    let mut old = Vec::new();
    for disk in DISKS {
        old.push(cluster.record(disk).await.standby.unwrap().location.copy);
    }
    let outrun = cluster.record(DISKS[0]).await.id;
    cluster.agents["ash"].script(move |report| {
        for standby in &mut report.standbys {
            let is_old = old.contains(&standby.copy);
            standby.lag_seconds = Some(if is_old { 20.0 } else { 10.0 });
            standby.caught_up = standby.disk != outrun;
        }
    });
    cluster.agents["beech"].script(with_common_point);
    protect(&cluster, "beech").await;
    for disk in DISKS {
        let has_moved = |standby: &Standby| standby.host.as_str() == "beech";
        cluster.standby_until(disk, has_moved).await;
    }
}

async fn a_vm_that_has_gained_a_disk_keeps_its_common_point_while_its_standbys_move(
    cluster: Cluster,
) {
    gain_a_disk_and_move_the_standbys(&cluster).await;
    old_standbys_stay_until_beech_has_a_common_point(&cluster).await;
}

async fn a_short_silence_does_not_cost_a_vm_its_common_point(mut cluster: Cluster) {
    gain_a_disk_and_move_the_standbys(&cluster).await;
    cluster.stop_until_down("birch").await;
    old_standbys_stay_until_beech_has_a_common_point(&cluster).await;
}

async fn gain_a_disk_and_move_the_standbys(cluster: &Cluster) {
    protected_vm(cluster).await;
    cluster.create_for(Some("web"), "web-new", "ash").await;
    protect(cluster, "beech").await;
}

async fn old_standbys_stay_until_beech_has_a_common_point(cluster: &Cluster) {
    // The leader replaces the standby of this other disk no sooner than it could have replaced the VM's.
    cluster.create("clock", "ash").await;
    cluster.protect("clock", Some("aspen"), false).await;
    let request = crate::evacuations::of("aspen");
    cluster.client.evacuate(&request).await.unwrap();
    let has_left = |standby: &Standby| standby.host.as_str() != "aspen";
    cluster.standby_until("clock", has_left).await;
    let standby = cluster.standby_until(DISKS[0], |_| true).await;
    assert_eq!(standby.host.as_str(), "birch");

    cluster.agents["beech"].script(with_common_point);
    let has_arrived = |standby: &Standby| standby.host.as_str() == "beech";
    cluster.standby_until(DISKS[0], has_arrived).await;
}

async fn a_vm_whose_second_disk_is_being_seeded_is_recovered_in_part(cluster: Cluster) {
    // The VM gains the older disk, which is the first wherever its disks are listed.
    let gained = cluster.create("gained", "ash").await.id;
    cluster.create_for(Some("web"), "root", "ash").await;
    protect(&cluster, "birch").await;
    let is_current = |standby: &Standby| standby.state == StandbyState::Current;
    cluster.standby_until("root", is_current).await;
    cluster.agents["ash"].script(move |report| report.standbys.retain(|it| it.disk != gained));
    cluster.agents["birch"].script(move |report| {
        for copy in report.copies.iter_mut().filter(|it| it.disk == gained) {
            copy.point_taken_at = None;
        }
    });
    let label = cluster.request(reqwest::Method::PUT, "/v1/disks/gained/vm");
    let label = label.json(&SetVm {
        vm: Some("web".to_owned()),
    });
    label.send().await.unwrap().error_for_status().unwrap();
    protect(&cluster, "birch").await;

    let request = |partial| RecoverVm {
        new_name: name("new"),
        partial,
    };
    let whole = cluster.client.recover_vm("web", &request(false)).await;
    assert_refused(whole, "cannot recover web");
    // It is refused until birch has reported the new standby.
    let recover = async || cluster.client.recover_vm("web", &request(true)).await.ok();
    assert_eq!(until(recover).await.disks, [name("new-root")]);
}

async fn a_repeated_recovery_names_the_point_of_its_disks(cluster: Cluster) {
    let point_at = |millis: u64| {
        cluster.agents["birch"].script(move |report| {
            for copy in &mut report.copies {
                copy.point_taken_at = copy.point_taken_at.and(Some(millis));
                copy.error = copy.point_taken_at.map(|at| at.to_string());
            }
        });
        let error = Some(millis.to_string());
        cluster.standby_until(DISKS[0], move |standby| standby.error == error)
    };
    cluster.create_for(Some("web"), DISKS[0], "ash").await;
    protect(&cluster, "birch").await;
    let request = RecoverVm {
        new_name: name("new"),
        partial: false,
    };
    let first = cluster.request(reqwest::Method::POST, "/v1/vms/web/recover");
    let first = first.header(wire::REQUEST_ID_HEADER, uuid::Uuid::new_v4().to_string());
    let first = first.json(&request);
    let retry = first.try_clone().unwrap().header(wire::RETRY_HEADER, "1");
    let mut points = Vec::new();
    for (millis, request) in [(1000, first), (2000, retry)] {
        point_at(millis).await;
        let vm: Vm = request.send().await.unwrap().json().await.unwrap();
        points.push(vm.recovered_from.unwrap().point_taken_at.unwrap());
    }
    assert_eq!(points[0], points[1]);
}

async fn a_live_owner_may_hand_a_disk_of_a_protected_vm_to_its_async_standby(cluster: Cluster) {
    protected_vm(&cluster).await;
    let disk = cluster.client.promote_standby(&name(DISKS[0])).await;
    assert_eq!(disk.unwrap().owner.as_str(), "birch");
}

async fn a_disk_of_a_protected_vm_may_be_moved_to_its_async_standby(cluster: Cluster) {
    protected_vm(&cluster).await;
    let request = move_to(DISKS[0], "birch");
    cluster.client.start_move(&request).await.unwrap();
    let owner = async || cluster.record(DISKS[0]).await.owner.host;
    until(async || (owner().await == name("birch")).then_some(())).await;
}

/// Has `birch` report a common point of the VM's disks, and hold it when it is asked to.
async fn hold_points_on_birch(cluster: &Cluster) {
    let mut disks = Vec::new();
    for disk in DISKS {
        disks.push(cluster.record(disk).await.id);
    }
    let cut = Cut {
        id: CutId(1),
        disks,
        taken_at: 1,
    };
    cluster.agents["birch"].script(move |report| {
        with_common_point(report);
        for done in report.host_tasks.iter_mut().flat_map(|(_, done)| done) {
            done.held = Some(cut.clone());
        }
    });
}

async fn a_vm_is_recovered_from_a_point_that_a_replacement_has_a_part_in(cluster: Cluster) {
    for (disk, to) in DISKS.into_iter().zip(["birch", "beech"]) {
        cluster.create_for(Some("web"), disk, "ash").await;
        cluster.protect(disk, Some(to), false).await;
    }
    // No replacement takes over without the owner's word.
    cluster.agents["ash"].script(|report| report.standbys.clear());
    hold_points_on_birch(&cluster).await;
    protect(&cluster, "birch").await;
    let request = RecoverVm {
        new_name: name("new"),
        partial: false,
    };
    let recover = async || cluster.client.recover_vm("web", &request).await.ok();
    let from = until(recover).await.recovered_from.unwrap();
    assert_eq!(from.host.as_str(), "birch");
    let standby = cluster.record(DISKS[1]).await.standby.unwrap();
    assert!(standby.replacement().is_some());
}

async fn a_recovery_that_fails_after_its_request_has_gone_leaves_no_disk(mut cluster: Cluster) {
    protected_vm(&cluster).await;
    hold_points_on_birch(&cluster).await;
    cluster.decline_handoffs(true);
    let request = cluster.request(reqwest::Method::POST, "/v1/vms/web/recover");
    let request = request.json(&RecoverVm {
        new_name: name("new"),
        partial: false,
    });
    let request = tokio::spawn(request.send());
    let made = cluster.record("new-web-data").await;
    let failed = cluster.record("new-web-log").await;
    request.abort();
    let birch = cluster.agent("birch");
    (birch.compare_and_swap(&made, claim(&made)).await).unwrap();
    let attach = (birch.client).attach_disk(&made.name, &birch.name, AttachMode::default());
    assert_refused(attach.await, "new-web-log is still being recovered");
    let fail = |copy: &mut CopyReport| copy.error = Some("interrupted".to_owned());
    birch.edit(failed.owner.copy, fail).await;

    let is_gone = async |disk| {
        let shown = cluster.client.disk(&name(disk)).await;
        matches!(shown, Err(ClientError::Refused { .. }))
    };
    until(async || is_gone("new-web-log").await.then_some(())).await;
    assert!(is_gone("new-web-data").await);
}

async fn a_recovery_goes_on_after_its_drive_has_stalled(cluster: Cluster) {
    protected_vm(&cluster).await;
    hold_points_on_birch(&cluster).await;
    cluster.decline_handoffs(true);
    let request = cluster.request(reqwest::Method::POST, "/v1/vms/web/recover");
    let request = request.json(&RecoverVm {
        new_name: name("new"),
        partial: false,
    });
    let request = tokio::spawn(request.send());
    cluster.record("new-web-log").await;

    cluster.agents["birch"].script(|report| {
        report.drives = vec![drives::DriveReport {
            file_bytes_max: None,
            path: "/data".into(),
            id: None,
            capacity_bytes: 0,
            free_bytes: 0,
            problem: Some(drives::HUNG.into()),
        }];
    });
    let status = request.await.unwrap().unwrap().status();
    assert_eq!(status, reqwest::StatusCode::SERVICE_UNAVAILABLE);
    hold_points_on_birch(&cluster).await;
    cluster.decline_handoffs(false);

    for disk in ["new-web-data", "new-web-log"] {
        cluster.client.disk(&name(disk)).await.unwrap();
        cluster.until_served_by(disk, "birch").await;
    }
}
