//! Domains that share a name, or a disk's label, with the VM `web`. The tests play the part of the hosts' libvirt services.

use tidewater_api::libvirt::{
    Admission, Domain, DomainState, MIGRATED, PAST_THE_SWITCH, Report, TaskState,
};
use tidewater_api::{Evacuation, EvacuationState, MachineState, MoveVm, SetRules, StartEvacuation};
use tidewater_ownership::AttachmentNumber;

use crate::cluster::{Cluster, assert_refused, name, until};
use crate::evacuations::{evacuation_until, of};

on_both_registries!(
    a_host_with_a_namesake_is_no_destination,
    a_machine_that_cannot_migrate_holds_up_only_its_own_disks,
    a_machine_that_cannot_migrate_has_its_disks_prepared,
    a_namesake_is_no_evidence_that_a_machine_has_arrived,
    the_hook_refuses_a_namesake,
    the_hook_refuses_a_migration_that_would_break_a_rule,
    a_boot_just_after_an_offline_migration_is_kept_and_outdates_earlier_memory,
    a_migration_does_not_fence_another_guest_of_a_disk_with_the_vms_label,
    a_migration_does_not_fence_the_guest_of_a_disk_that_only_the_stored_definition_has,
    a_disk_that_one_vm_has_given_up_gets_the_label_of_the_next,
    a_running_namesake_does_not_claim_the_machine,
    a_disk_that_its_last_host_knows_to_be_bypassed_boots_nowhere_else,
    a_machine_that_is_shut_off_does_not_take_a_disk_from_another_guest,
    a_machine_that_was_shut_off_when_its_host_fell_silent_takes_no_disk_from_another_guest,
    a_machine_that_was_shut_off_unseen_leaves_a_disk_with_another_guest,
);

fn uuid(number: u8) -> Option<String> {
    Some(format!("00000000-0000-0000-0000-00000000000{number}"))
}

fn domain(number: u8, state: DomainState, disks: &[&str]) -> Domain {
    Domain {
        state,
        memory_bytes: 1 << 30,
        autostart: false,
        is_saved: false,
        disks: disks.iter().map(|disk| name(disk)).collect(),
        uuid: uuid(number),
        is_unread: false,
        vcpus: None,
        tie: None,
        prerequisites: Vec::new(),
    }
}

/// Reports that `host` has this domain named `web`, and has done all its tasks.
async fn report(cluster: &Cluster, host: &str, web: &Domain) {
    report_all(cluster, host, &[("web", web)]).await;
}

async fn report_all(cluster: &Cluster, host: &str, domains: &[(&str, &Domain)]) {
    report_bypassed(cluster, host, domains, &[]).await;
}

async fn report_bypassed(
    cluster: &Cluster,
    host: &str,
    domains: &[(&str, &Domain)],
    bypassed: &[&str],
) {
    report_saying(cluster, host, domains, bypassed, "").await;
}

/// Each task's output is `said`.
async fn report_saying(
    cluster: &Cluster,
    host: &str,
    domains: &[(&str, &Domain)],
    bypassed: &[&str],
    said: &str,
) {
    let (client, host) = (&cluster.client, name(host));
    until(async || {
        let orders = client.libvirt_orders(&host, None).await.ok()?;
        let done = (orders.tasks.keys()).map(|id| (*id, TaskState::Done(Ok(said.to_owned()))));
        let report = Report {
            incarnation: fastrand::u64(..),
            surveyed_after: orders.mark,
            memory_bytes: 1 << 40,
            domains: domains
                .iter()
                .map(|&(vm, it)| (vm.to_owned(), it.clone()))
                .collect(),
            tasks: done.collect(),
            bypassed: bypassed.iter().map(|disk| name(disk)).collect(),
            ..Report::default()
        };
        client.report_domains(&host, &report).await.ok()
    })
    .await;
}

/// Makes the VM `web`, whose domain is shut off on ash, and returns that domain.
async fn make_vm(cluster: &Cluster) -> Domain {
    cluster.create_for(Some("web"), "root", "ash").await;
    let web = domain(1, DomainState::ShutOff, &["root"]);
    until(async || {
        report(cluster, "ash", &web).await;
        cluster.client.vm("web").await.ok()?.machine
    })
    .await;
    web
}

/// Like [`make_vm`], but the domain runs, with these disks in its `stored` definition.
async fn make_running_vm(cluster: &Cluster, stored: &[&str]) -> Domain {
    make_vm(cluster).await;
    attach(cluster, "root", "ash").await;
    let web = domain(1, DomainState::Running, stored);
    report(cluster, "ash", &web).await;
    web
}

/// Attaches `disk`, without waiting for the socket that a scripted agent never makes.
async fn attach(cluster: &Cluster, disk: &str, host: &str) {
    let path = format!("/v1/disks/{disk}/attachments/{host}");
    tokio::spawn(cluster.request(reqwest::Method::PUT, &path).send());
    until(async || cluster.record(disk).await.attached.first().cloned()).await;
}

fn admission(domain: &Domain, is_migration: bool) -> Admission {
    Admission {
        vm: "web".to_owned(),
        disks: domain.disks.clone(),
        memory_bytes: domain.memory_bytes,
        is_migration,
        uuid: domain.uuid.clone(),
        exported: (domain
            .disks
            .iter()
            .map(|it| (it.clone(), AttachmentNumber(1))))
        .collect(),
        attempt: Some(fastrand::u64(..)),
        ..Admission::default()
    }
}

/// Has ash evacuated, or prepared, while `web` is tied to it and the disk `lone` is not. Returns once `is_so`.
async fn evacuate_tied(
    cluster: &Cluster,
    prepare: bool,
    is_so: fn(&Evacuation) -> bool,
) -> Evacuation {
    let web = Domain {
        tie: Some("it has a TPM".to_owned()),
        ..make_vm(cluster).await
    };
    cluster.create("lone", "ash").await;
    let report_both = async || {
        report(cluster, "ash", &web).await;
        report_all(cluster, "birch", &[]).await;
        None
    };
    report_both().await;
    let evacuate = async {
        let request = StartEvacuation {
            prepare,
            ..of("ash")
        };
        let id = cluster.client.evacuate(&request).await.unwrap().id;
        evacuation_until(cluster, &id, is_so).await
    };
    tokio::select! {
        never = until(report_both) => never,
        shown = evacuate => shown,
    }
}

async fn a_machine_that_cannot_migrate_holds_up_only_its_own_disks(cluster: Cluster) {
    let is_so = |it: &Evacuation| {
        it.disks_left == 1 && it.blocked.iter().any(|it| it.reason.contains("TPM"))
    };
    let shown = evacuate_tied(&cluster, false, is_so).await;
    assert_eq!(
        Vec::from_iter(shown.moves.iter().map(|it| it.disk.as_str())),
        ["lone"]
    );
}

async fn a_machine_that_cannot_migrate_has_its_disks_prepared(cluster: Cluster) {
    let shown = evacuate_tied(&cluster, true, |it| it.state == EvacuationState::Prepared).await;
    assert_eq!(shown.moves.len(), 2);
}

async fn the_hook_refuses_a_migration_that_would_break_a_rule(cluster: Cluster) {
    let web = make_running_vm(&cluster, &["root"]).await;
    let rules = SetRules {
        require: [("zone".to_owned(), "eu".to_owned())].into(),
        ..SetRules::default()
    };
    cluster.client.set_rules("web", &rules).await.unwrap();
    let birch = name("birch");
    let migration = admission(&web, true);
    let keep_reporting = async || {
        report(&cluster, "ash", &web).await;
        report_all(&cluster, "birch", &[]).await;
        None
    };
    tokio::select! {
        never = until(keep_reporting) => never,
        answer = cluster.client.admit_domain(&birch, &migration) => assert_refused(answer, "zone=eu"),
    }
}

async fn a_host_with_a_namesake_is_no_destination(cluster: Cluster) {
    make_vm(&cluster).await;
    report(&cluster, "birch", &domain(2, DomainState::Running, &[])).await;
    let request = MoveVm {
        to: Some(name("birch")),
        ..MoveVm::default()
    };
    assert_refused(
        cluster.client.move_vm("web", &request).await,
        "another domain",
    );
}

async fn a_namesake_is_no_evidence_that_a_machine_has_arrived(cluster: Cluster) {
    let web = make_running_vm(&cluster, &["root"]).await;
    let (client, birch) = (&cluster.client, name("birch"));
    let state = async || Some(client.vm("web").await.ok()?.machine?.state);
    let migration = admission(&web, true);
    let namesake = domain(2, DomainState::Running, &[]);
    report(&cluster, "birch", &namesake).await;
    // A scripted agent makes no socket, so the hook gets no answer.
    tokio::select! {
        _ = until(async || client.admit_domain(&birch, &migration).await.ok()) => {}
        _ = until(async || state().await.filter(|it| *it == MachineState::Migrating)) => {}
    }
    until(async || {
        report(&cluster, "ash", &domain(1, DomainState::ShutOff, &["root"])).await;
        report(&cluster, "birch", &namesake).await;
        state().await.filter(|it| *it != MachineState::Migrating)
    })
    .await;
    assert_eq!(client.vm("web").await.unwrap().host, Some(name("ash")));
}

async fn a_boot_just_after_an_offline_migration_is_kept_and_outdates_earlier_memory(
    cluster: Cluster,
) {
    let web = make_vm(&cluster).await;
    attach(&cluster, "root", "ash").await;
    let (client, birch) = (&cluster.client, name("birch"));
    let migration = admission(&web, true);
    tokio::select! {
        _ = until(async || client.admit_domain(&birch, &migration).await.ok()) => {}
        _ = until(async || client.vm("web").await.ok()?.machine?.migrating_to) => {}
    }
    // Nothing is heard from birch, whose libvirt waits for the hook.
    let boot = admission(&web, false);
    let has_arrived = until(async || {
        report_saying(&cluster, "ash", &[], &[], PAST_THE_SWITCH).await;
        client.vm("web").await.ok()?.host.filter(|it| *it == birch)
    });
    tokio::select! {
        _ = until(async || client.admit_domain(&birch, &boot).await.ok()) => {}
        _ = has_arrived => {}
    }
    let attachments = cluster.record("root").await.attachments;
    assert!(attachments.is_fenced(AttachmentNumber(1)));
    assert_eq!(attachments.holder().unwrap().host, birch);
}

async fn the_hook_refuses_a_namesake(cluster: Cluster) {
    make_vm(&cluster).await;
    cluster.create("plain", "birch").await;
    cluster.create_for(Some("web"), "labelled", "birch").await;
    // The UUID is the VM's own if the namesake's XML was copied from it.
    for (number, disk) in [(2, "plain"), (2, "labelled"), (1, "plain")] {
        let boot = admission(&domain(number, DomainState::ShutOff, &[disk]), false);
        let answer = cluster.client.admit_domain(&name("birch"), &boot).await;
        assert_refused(answer, "another VM is named web");
    }
}

async fn a_running_namesake_does_not_claim_the_machine(cluster: Cluster) {
    make_vm(&cluster).await;
    cluster.create("plain", "birch").await;
    cluster.create_for(Some("web"), "labelled", "birch").await;
    for disk in ["plain", "labelled"] {
        attach(&cluster, disk, "birch").await;
    }
    let namesake = domain(2, DomainState::Running, &["plain", "labelled"]);
    report(&cluster, "birch", &namesake).await;
    assert_eq!(cluster.record("plain").await.vm, None);
    assert_eq!(
        cluster.client.vm("web").await.unwrap().host,
        Some(name("ash"))
    );
}

async fn a_migration_does_not_fence_another_guest_of_a_disk_with_the_vms_label(cluster: Cluster) {
    migrate_beside_another_guest(cluster, &["root"]).await;
}

async fn a_migration_does_not_fence_the_guest_of_a_disk_that_only_the_stored_definition_has(
    cluster: Cluster,
) {
    migrate_beside_another_guest(cluster, &["root", "data"]).await;
}

/// Migrates `web`, which runs on `root` and whose definition has the `stored` disks, while another guest uses `data`.
async fn migrate_beside_another_guest(cluster: Cluster, stored: &[&str]) {
    cluster.create_for(Some("web"), "data", "ash").await;
    make_running_vm(&cluster, stored).await;
    let web = domain(1, DomainState::Running, &["root"]);
    attach(&cluster, "data", "ash").await;
    cluster.agents["ash"].script(|report| {
        report.guests.insert(name("data"), 1);
        report.free_bytes = 42;
    });
    until(async || (cluster.host("ash").await.free_bytes == 42).then_some(())).await;
    let (client, birch) = (&cluster.client, name("birch"));
    let migration = admission(&web, true);
    tokio::select! {
        _ = until(async || client.admit_domain(&birch, &migration).await.ok()) => {}
        _ = until(async || client.vm("web").await.ok()?.machine?.migrating_to) => {}
    }

    until(async || {
        report_saying(&cluster, "ash", &[], &[], MIGRATED).await;
        report(&cluster, "birch", &web).await;
        client
            .vm("web")
            .await
            .ok()?
            .host
            .filter(|host| *host == birch)
    })
    .await;

    let attachments = cluster.record("data").await.attachments;
    assert!(attachments.on(&name("ash")).is_some());
}

async fn a_disk_that_one_vm_has_given_up_gets_the_label_of_the_next(cluster: Cluster) {
    let web = make_vm(&cluster).await;
    cluster.create_for(Some("web"), "data", "ash").await;
    attach(&cluster, "data", "ash").await;
    let db = domain(2, DomainState::Running, &["data"]);
    until(async || {
        report_all(&cluster, "ash", &[("web", &web), ("db", &db)]).await;
        cluster.record("data").await.vm.filter(|vm| vm == "db")
    })
    .await;
}

async fn a_disk_that_its_last_host_knows_to_be_bypassed_boots_nowhere_else(cluster: Cluster) {
    cluster.create_for(Some("web"), "root", "ash").await;
    attach(&cluster, "root", "ash").await;
    let birch = name("birch");
    let boot = admission(&domain(1, DomainState::ShutOff, &["root"]), false);
    // The domain on ash was transient, and has gone.
    report_bypassed(&cluster, "ash", &[], &["root"]).await;
    let reporting = until(async || {
        report_bypassed(&cluster, "ash", &[], &["root"]).await;
        cluster
            .record("root")
            .await
            .attachments
            .on(&birch)
            .map(drop)
    });
    let refusal = until(async || {
        let error = cluster.client.admit_domain(&birch, &boot).await.err()?;
        error
            .to_string()
            .contains("lacks its guest's latest writes")
            .then_some(())
    });
    tokio::select! {
        () = reporting => panic!("the disk has been attached to birch"),
        () = refusal => {}
    }
}

async fn a_machine_that_is_shut_off_does_not_take_a_disk_from_another_guest(cluster: Cluster) {
    let web = make_vm(&cluster).await;
    attach(&cluster, "root", "ash").await;
    cluster.agents["ash"].script(|report| {
        report.guests.insert(name("root"), 1);
        report.free_bytes = 42;
    });
    until(async || (cluster.host("ash").await.free_bytes == 42).then_some(())).await;
    let (client, birch) = (&cluster.client, name("birch"));
    let migration = admission(&web, true);
    let refusal = until(async || {
        report(&cluster, "ash", &web).await;
        let error = client.admit_domain(&birch, &migration).await.err()?;
        let is_refused = error.to_string().contains("a guest on ash is using root");
        is_refused.then_some(())
    });
    let admitted = until(async || client.vm("web").await.ok()?.machine?.migrating_to);
    tokio::select! {
        _ = admitted => panic!("the migration has been admitted"),
        () = refusal => {}
    }
}

/// Makes the VM `web` in this `state`, while a guest on ash uses its disk and libvirt there cannot be asked.
async fn make_unwatched_vm(cluster: &Cluster, state: DomainState) -> Domain {
    let web = make_vm(cluster).await;
    attach(cluster, "root", "ash").await;
    cluster.agents["ash"].script(|report| {
        report.guests.insert(name("root"), 1);
        report.free_bytes = 42;
    });
    until(async || (cluster.host("ash").await.free_bytes == 42).then_some(())).await;
    report(cluster, "ash", &domain(1, state, &["root"])).await;
    let blind = Report {
        problem: Some("libvirt is down".to_owned()),
        ..Report::default()
    };
    let ash = name("ash");
    until(async || cluster.client.report_domains(&ash, &blind).await.ok()).await;
    web
}

async fn a_machine_that_was_shut_off_when_its_host_fell_silent_takes_no_disk_from_another_guest(
    cluster: Cluster,
) {
    let web = make_unwatched_vm(&cluster, DomainState::ShutOff).await;
    let (client, birch) = (&cluster.client, name("birch"));
    let migration = admission(&web, true);
    let refusal = until(async || {
        let error = client.admit_domain(&birch, &migration).await.err()?;
        let is_refused = error.to_string().contains("a guest on ash is using root");
        is_refused.then_some(())
    });
    let admitted = until(async || client.vm("web").await.ok()?.machine?.migrating_to);
    tokio::select! {
        _ = admitted => panic!("the migration has been admitted"),
        () = refusal => {}
    }
}

async fn a_machine_that_was_shut_off_unseen_leaves_a_disk_with_another_guest(cluster: Cluster) {
    let web = make_unwatched_vm(&cluster, DomainState::Running).await;
    let (client, birch) = (&cluster.client, name("birch"));
    let migration = admission(&web, true);
    tokio::select! {
        _ = until(async || client.admit_domain(&birch, &migration).await.ok()) => {}
        _ = until(async || client.vm("web").await.ok()?.machine?.migrating_to) => {}
    }

    until(async || {
        report_all(&cluster, "ash", &[]).await;
        report(&cluster, "birch", &web).await;
        let machine = client.vm("web").await.ok()?.machine;
        machine
            .is_none_or(|it| it.migrating_to.is_none())
            .then_some(())
    })
    .await;

    let attachments = cluster.record("root").await.attachments;
    assert!(attachments.on(&name("ash")).is_some());
    assert!(attachments.on(&birch).is_none());
}
