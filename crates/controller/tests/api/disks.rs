//! Tests of a disk's life, and of the compare-and-swaps on its record.

use tidewater_api::agent::{Comparison, Verified};
use tidewater_api::*;
use tidewater_ownership::{Change, DriveId, Epoch, Position, Sequence};

use crate::agent::{Agent, claim};
use crate::cluster::{Cluster, assert_refused, name, until};

on_both_registries! {
    a_disk_is_made_grown_and_deleted_and_its_name_is_free_again,
    a_resize_is_not_confirmed_if_the_owner_falls_silent_before_it_has_grown,
    no_request_waits_for_a_drive_that_hangs,
    a_creation_does_not_wait_for_a_second_drive_that_hangs,
    a_fill_does_not_wait_for_its_drive_if_that_hangs,
    bad_input_is_refused_and_changes_nothing,
    a_disk_that_its_host_cannot_make_leaves_no_trace,
    a_creation_is_confirmed_only_once_its_host_has_stored_its_epoch,
    of_racing_compare_and_swaps_exactly_one_wins,
    a_host_can_compare_and_swap_only_for_its_own_copies,
    lists_are_paged_and_filtered,
    verification_is_a_task_for_the_owner,
    the_tries_of_one_verification_share_one_comparison,
    a_second_agent_under_one_name_is_refused_but_a_restarted_one_is_welcome,
    heartbeats_write_nothing_and_high_water_marks_never_fall,
    a_host_is_removed_only_when_it_is_down_and_its_disks_are_written_off,
}

fn request(disk: &str, size_bytes: u64, host: &str) -> CreateDisk {
    CreateDisk {
        name: name(disk),
        size_bytes: Some(size_bytes),
        host: Some(name(host)),
        vm: None,
        from: None,
        snapshot: None,
        provisioning: Default::default(),
    }
}

async fn a_resize_is_not_confirmed_if_the_owner_falls_silent_before_it_has_grown(
    mut cluster: Cluster,
) {
    const GROWN_BYTES: u64 = 4 << 40;
    let size_bytes = cluster.create("db", "ash").await.size_bytes;
    cluster.agent("ash").script(move |report| {
        (report.copies.iter_mut()).for_each(|copy| copy.size_bytes = size_bytes);
    });
    let request = cluster.request(reqwest::Method::PUT, "/v1/disks/db/size");
    let body = serde_json::json!({ "size_bytes": GROWN_BYTES });
    let answer = tokio::spawn(request.json(&body).send());
    until(async || (cluster.record("db").await.size_bytes == GROWN_BYTES).then_some(())).await;
    cluster.agent("ash").stop().await;

    let status = answer.await.unwrap().unwrap().status();
    assert_eq!(status, reqwest::StatusCode::SERVICE_UNAVAILABLE);
}

async fn no_request_waits_for_a_drive_that_hangs(mut cluster: Cluster) {
    use reqwest::{Method, StatusCode};
    use serde_json::json;

    cluster.create("db", "ash").await;
    (cluster.agent("ash")).script(|report| report.host_tasks.clear());
    let backup = BeginBackup {
        of: BackupSubject::Disk(name("db")),
        name: name("monday"),
        since: None,
        pinned_bytes_max: None,
    };
    let requests = [
        (
            Method::PUT,
            "/v1/disks/db/size",
            json!({ "size_bytes": 4_u64 << 40 }),
        ),
        (Method::POST, "/v1/backups", json!(backup)),
    ];
    let answers = requests
        .map(|(method, path, body)| tokio::spawn(cluster.request(method, path).json(&body).send()));
    until(async || (cluster.agents["ash"].state.lock().orders.host_tasks.len() == 2).then_some(()))
        .await;

    cluster.agent("ash").script(|report| {
        report.host_tasks.clear();
        report.drives = vec![drives::DriveReport {
            file_bytes_max: None,
            path: "/data".into(),
            id: None,
            capacity_bytes: 0,
            free_bytes: 0,
            problem: Some("it does not respond".into()),
        }];
    });

    for answer in answers {
        let answer = answer.await.unwrap().unwrap();
        assert_eq!(answer.status(), StatusCode::SERVICE_UNAVAILABLE);
        assert!(answer.text().await.unwrap().contains("does not respond"));
    }
}

async fn a_creation_does_not_wait_for_a_second_drive_that_hangs(mut cluster: Cluster) {
    cluster.agents["ash"].state.lock().declines = true;
    cluster.agent("ash").script(|report| {
        let drive = |(path, problem): (&str, Option<&str>)| drives::DriveReport {
            file_bytes_max: None,
            path: path.into(),
            id: None,
            capacity_bytes: 1 << 40,
            free_bytes: 1 << 40,
            problem: problem.map(str::to_owned),
        };
        let drives = [("/data", None), ("/second", Some(drives::HUNG))];
        report.drives = drives.map(drive).into();
    });

    let request = cluster.request(reqwest::Method::POST, "/v1/disks");
    let disk = serde_json::json!({ "name": "db", "size_bytes": 1 << 20, "host": "ash" });
    let answer = request.json(&disk).send();

    let text = answer.await.unwrap().text().await.unwrap();
    assert!(text.contains("/second on ash does not respond"), "{text}");
}

async fn a_fill_does_not_wait_for_its_drive_if_that_hangs(mut cluster: Cluster) {
    cluster.create("template", "birch").await;
    cluster.agents["ash"].state.lock().declines = true;
    let request = cluster.request(reqwest::Method::POST, "/v1/disks");
    let disk = serde_json::json!({ "name": "db", "from": "template", "host": "ash" });
    let answer = tokio::spawn(request.json(&disk).send());
    until(async || cluster.client.disk(&name("db")).await.ok()).await;

    let id = cluster.record("db").await.id;
    cluster.agent("ash").script(move |report| {
        let drive = |(id, problem): (u64, Option<&str>)| drives::DriveReport {
            file_bytes_max: None,
            path: format!("/drive{id}").into(),
            id: Some(DriveId(id)),
            capacity_bytes: 1 << 40,
            free_bytes: 1 << 40,
            problem: problem.map(str::to_owned),
        };
        let drives = [(1, None), (2, Some(drives::HUNG)), (3, Some(drives::HUNG))];
        report.drives = drives.map(drive).into();
        report.filled_drives = [(id, DriveId(3))].into();
    });

    let text = answer.await.unwrap().unwrap().text().await.unwrap();
    assert!(text.contains("/drive3 on ash does not respond"), "{text}");
}

async fn a_disk_is_made_grown_and_deleted_and_its_name_is_free_again(cluster: Cluster) {
    let disk = cluster.create("db", "ash").await;
    assert_eq!(
        (disk.epoch, disk.attach_uri.as_str()),
        (Epoch(1), "nbd://ash:10809/follow/db")
    );
    assert_eq!(disk.copies[0].uri, "nbd://ash:10809/db");
    assert!(disk.copies[0].path.starts_with("/data/ash/copies"));

    assert_eq!(
        cluster
            .client
            .resize_disk(&disk.name, 4 << 40)
            .await
            .unwrap()
            .size_bytes,
        4 << 40
    );
    assert_refused(
        cluster.client.resize_disk(&disk.name, 512).await,
        "only grow",
    );

    let record = cluster.record("db").await;
    cluster.client.delete_disk(&disk.name).await.unwrap();
    assert!(
        cluster
            .client
            .disk(&disk.name)
            .await
            .unwrap_err()
            .is_not_found()
    );
    assert_ne!(cluster.create("db", "birch").await.id, disk.id);
    let late_claim = async || {
        cluster.agents["ash"]
            .compare_and_swap(&record, claim(&record))
            .await
            .err()
    };
    until(async || late_claim().await.filter(ClientError::is_not_found)).await;
}

async fn bad_input_is_refused_and_changes_nothing(cluster: Cluster) {
    cluster.create("db", "ash").await;
    let client = &cluster.client;
    assert_refused(
        client.create_disk(&request("db", 512, "birch")).await,
        "already exists",
    );
    assert_refused(
        client.create_disk(&request("new", 0, "ash")).await,
        "multiple of 512",
    );
    assert_refused(
        client.create_disk(&request("new", 1000, "ash")).await,
        "multiple of 512",
    );
    assert_refused(
        client.create_disk(&request("new", 65 << 40, "ash")).await,
        "64T",
    );
    assert_refused(
        client.create_disk(&request("new", 512, "oak")).await,
        "no host oak",
    );
    let body = serde_json::json!({ "name": "../x", "size_bytes": 512, "host": "ash" });
    let answer = cluster
        .request(reqwest::Method::POST, "/v1/disks")
        .json(&body)
        .send()
        .await
        .unwrap();
    assert!(
        answer
            .json::<Problem>()
            .await
            .unwrap()
            .message
            .contains("not a valid name")
    );
    assert_eq!(client.disks(&DiskFilter::default()).await.unwrap().len(), 1);
}

async fn a_disk_that_its_host_cannot_make_leaves_no_trace(cluster: Cluster) {
    cluster.decline_handoffs(true);
    cluster.agents["ash"].script(|report| {
        report
            .copies
            .iter_mut()
            .for_each(|copy| copy.error = Some("no such file".to_owned()));
    });
    let import = ImportDisk {
        is_qcow2: false,
        is_moved: false,
        name: name("db"),
        path: "/images/db".into(),
        host: name("ash"),
        vm: None,
        is_declared_raw: false,
    };
    assert_refused(cluster.client.import_disk(&import).await, "no such file");
    assert_eq!(
        cluster.client.disks(&DiskFilter::default()).await.unwrap(),
        []
    );
}

async fn a_creation_is_confirmed_only_once_its_host_has_stored_its_epoch(cluster: Cluster) {
    // This is how a host reports if it crashed between winning its first epoch and storing that.
    let ash = &cluster.agents["ash"];
    ash.script(|report| {
        for copy in &mut report.copies {
            copy.epochs.won = Epoch::UNINITIALIZED;
        }
    });
    let create = cluster.request(reqwest::Method::POST, "/v1/disks");
    let create = create.header(wire::REQUEST_ID_HEADER, uuid::Uuid::new_v4().to_string());
    let create = create.json(&request("db", 1 << 30, "ash"));
    let first = create.try_clone().unwrap().send().await.unwrap();
    assert_eq!(first.status(), reqwest::StatusCode::SERVICE_UNAVAILABLE);

    ash.script(|_| {});
    assert!(create.send().await.unwrap().status().is_success());
}

async fn of_racing_compare_and_swaps_exactly_one_wins(cluster: Cluster) {
    cluster.create("db", "ash").await;
    for _ in 0..10 {
        let record = cluster.record("db").await;
        let swaps = (0..8).map(|_| cluster.agents["ash"].compare_and_swap(&record, claim(&record)));
        let answers = futures_util::future::join_all(swaps).await;
        // A try may have won without the client's knowledge, if the client repeated it on another
        // controller.
        assert!(answers.iter().flatten().filter(|answer| answer.won).count() <= 1);
        assert!(
            answers
                .iter()
                .flatten()
                .all(|response| response.located.record.epoch == record.epoch.next())
        );
        assert_eq!(cluster.record("db").await.epoch, record.epoch.next());
    }
}

async fn a_host_can_compare_and_swap_only_for_its_own_copies(cluster: Cluster) {
    cluster.create("db", "ash").await;
    let record = cluster.record("db").await;
    assert_refused(
        cluster.agents["birch"]
            .compare_and_swap(&record, claim(&record))
            .await,
        "own copies",
    );
    assert_refused(
        cluster.agents["ash"]
            .compare_and_swap(&record, Change::Delete)
            .await,
        "own copies",
    );
    assert_eq!(cluster.record("db").await, record);
}

async fn lists_are_paged_and_filtered(cluster: Cluster) {
    for (disk, host) in [("a", "ash"), ("b", "birch"), ("c", "ash")] {
        cluster.create(disk, host).await;
    }
    let page = async |query: &str| {
        let answer = cluster
            .request(reqwest::Method::GET, &format!("/v1/disks?{query}"))
            .send()
            .await;
        let page: Page<Disk> = answer.unwrap().json().await.unwrap();
        (
            page.items
                .iter()
                .map(|disk| disk.name.as_str())
                .collect::<String>(),
            page.next,
        )
    };
    assert_eq!(
        page("limit=2").await,
        ("ab".to_owned(), Some("b".to_owned()))
    );
    assert_eq!(page("limit=2&after=b").await, ("c".to_owned(), None));
    assert_eq!(page("host=ash").await, ("ac".to_owned(), None));
}

async fn verification_is_a_task_for_the_owner(cluster: Cluster) {
    cluster.create("db", "ash").await;
    assert!(
        cluster
            .client
            .verify_disk(&name("db"), Default::default())
            .await
            .unwrap()
            .equal
    );
    cluster.agents["ash"].script(|report| {
        let compared = vec![Comparison {
            host: name("birch"),
            copy: tidewater_ownership::CopyId(1),
            bytes_compared: 8192,
            is_incomplete: false,
            bytes_different: 4096,
        }];
        report.host_tasks.iter_mut().for_each(|task| {
            task.1 = Ok(Verified {
                snapshots: Vec::new(),
                data_bytes: None,
                bytes_unreadable: None,
                io_stats: None,
                exports: Vec::new(),
                resume_at: None,
                held: None,
                compared: compared.clone(),
            })
        });
    });
    assert!(
        !cluster
            .client
            .verify_disk(&name("db"), Default::default())
            .await
            .unwrap()
            .equal
    );
    until(async || {
        cluster.agents["ash"]
            .state
            .lock()
            .orders
            .host_tasks
            .is_empty()
            .then_some(())
    })
    .await;
}

async fn the_tries_of_one_verification_share_one_comparison(cluster: Cluster) {
    cluster.create("db", "ash").await;
    let verify = async |id: uuid::Uuid| {
        let request = cluster.request(reqwest::Method::POST, "/v1/disks/db/verify");
        let request = request.header(wire::REQUEST_ID_HEADER, id.to_string());
        let response = request.send().await.unwrap();
        response.json::<Verification>().await.unwrap().equal
    };
    let first = uuid::Uuid::new_v4();
    assert!(verify(first).await);

    // From now on every comparison finds a difference.
    cluster.agents["ash"].script(|report| {
        for verified in report.host_tasks.iter_mut().flat_map(|task| &mut task.1) {
            verified.compared = vec![Comparison {
                host: name("birch"),
                copy: tidewater_ownership::CopyId(1),
                bytes_compared: 8192,
                is_incomplete: false,
                bytes_different: 4096,
            }];
        }
    });
    assert!(verify(first).await, "the repeated try compared anew");
    assert!(!verify(uuid::Uuid::new_v4()).await);
}

async fn a_second_agent_under_one_name_is_refused_but_a_restarted_one_is_welcome(
    mut cluster: Cluster,
) {
    let mut twin = Agent::new("ash", "a", cluster.client.clone());
    twin.registration.peer_address = "elsewhere:7001".to_owned();
    twin.start();
    let refusal = until(async || twin.state.lock().refusal.clone()).await;
    assert_refused::<()>(Err(refusal), "another agent is running as ash");
    twin.stop().await;

    cluster.agent("ash").stop().await;
    cluster.agent("ash").script(|report| report.free_bytes = 42);
    cluster.agent("ash").start();
    until(async || (cluster.host("ash").await.free_bytes == 42).then_some(())).await;
    assert_eq!(cluster.agents["ash"].state.lock().refusal, None);

    cluster
        .agent("ash")
        .script(|report| report.protocol_version = report.protocol_version.next().next());
    let refusal = until(async || cluster.agents["ash"].state.lock().refusal.clone()).await;
    assert_refused::<()>(Err(refusal), "one version at a time");
}

async fn heartbeats_write_nothing_and_high_water_marks_never_fall(cluster: Cluster) {
    cluster.create("db", "ash").await;
    let ash = &cluster.agents["ash"];
    let copy = cluster.record("db").await.owner.copy;
    let before = cluster.client.status().await.unwrap().revision;
    for sequence in (1..=30).chain([7]) {
        ash.script(move |report| {
            report.copies[0].durable = Position {
                epoch: Epoch(1),
                sequence: Sequence(sequence),
            };
            report.free_bytes = sequence;
        });
        until(async || (cluster.host("ash").await.free_bytes == sequence).then_some(())).await;
    }
    let orders = until(async || ash.client.orders(&ash.name, None).await.ok()).await;
    assert_eq!(orders.high_water_marks[&copy].sequence, Sequence(30));
    // The host's turn to have its positions stored comes once in two minutes.
    assert!(cluster.client.status().await.unwrap().revision - before <= 2);
}

async fn a_host_is_removed_only_when_it_is_down_and_its_disks_are_written_off(
    mut cluster: Cluster,
) {
    cluster.create("db", "ash").await;
    cluster.create("log", "birch").await;
    cluster.protect("db", Some("birch"), false).await;
    assert_refused(cluster.client.remove_host(&name("birch")).await, "is up");
    cluster.stop_until_down("birch").await;
    let only_copy = cluster.record("log").await.owner.copy;

    cluster.client.remove_host(&name("birch")).await.unwrap();
    let written_off = cluster.record("log").await;
    assert!(written_off.is_written_off() && written_off.keep_reason(only_copy).is_some());
    assert_eq!(cluster.client.status().await.unwrap().hosts, 3);
    assert_eq!(cluster.record("db").await.copies().count(), 1);
}
