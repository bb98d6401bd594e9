//! A host that has been taken over gains nothing by lying to a controller.

use std::time::Duration;

use anyhow::Result;
use tidewater_acceptance::Pattern;
use tidewater_api::agent::{CopyReport, CopyState, Registration, RegistryMark, Report};
use tidewater_ownership::{
    Change, CopyId, DiskId, DiskRecord, DurableEpochs, Epoch, Position, Sequence,
};

use super::rogue::{Rogue, speak, swap};
use super::{refused, tenant, under_tls};
use crate::harness::ClusterExt;

/// As cedar's agent would send, with every number at its largest.
fn report(cluster: &tidewater_rig::Cluster, copies: Vec<CopyReport>) -> Report {
    let cedar = cluster.node("cedar");
    Report {
        differing: Vec::new(),
        lag_bounds: Default::default(),
        arrivals: Vec::new(),
        deletions: Vec::new(),
        handoffs: Vec::new(),
        protocol_version: tidewater_version::Version::CURRENT,
        agent: None,
        addresses: Vec::new(),
        is_shutting_down: false,
        runs_vms: false,
        shared_drives: Vec::new(),
        figures: Vec::new(),
        changed_since: None,
        registration: Registration {
            rack: "south".into(),
            peer_address: cedar.listen_address().to_string(),
            nbd_address: cedar.nbd_address().to_string(),
            data_directory: cedar.data_dir(),
            drives: Default::default(),
            uplink_bytes_per_second: Some(u64::MAX),
        },
        incarnation: 1,
        number: 0,
        echo: None,
        seen: RegistryMark::default(),
        certificate_expires_at: Some(u64::MAX),
        capacity_bytes: u64::MAX,
        free_bytes: u64::MAX,
        space: Vec::new(),
        drives: Vec::new(),
        guests: Default::default(),
        attachments: Default::default(),
        sockets: Default::default(),
        fillings: Default::default(),
        filled_drives: Default::default(),
        activity: None,
        health: Default::default(),
        forwarded_bytes_per_second: u64::MAX,
        failing_guests: Default::default(),
        mute_guests: Default::default(),
        second_writers: Default::default(),
        file_bytes_max: None,
        system: None,
        longest_socket_name: None,
        absent_guests: Default::default(),
        fenced_guests: Some(Default::default()),
        unwritten_runs: Default::default(),
        found_sockets: Default::default(),
        foreign_disks: Default::default(),
        tools: Default::default(),
        orders_generation: None,
        standing: None,
        lost_revocation: None,
        recent_certificates: Vec::new(),
        forwarders: Default::default(),
        forwarding_demand: Default::default(),
        copies,
        moves: Vec::new(),
        standbys: Vec::new(),
        host_tasks: Vec::new(),
    }
}

fn pretended_copy(record: &DiskRecord, disk: DiskId, copy: CopyId) -> CopyReport {
    CopyReport {
        data_bytes: None,
        pieces: None,
        attachments: Default::default(),
        may_be_incomplete: false,
        is_retiring: false,
        is_on_probation: false,
        is_owner_silent: false,
        apply_error: None,
        fault_kind: None,
        unreadable_blocks: Vec::new(),
        uncompared: Vec::new(),
        unchecked_bytes: None,
        examined_for: None,
        was_retired_whole: false,
        forgoes_blocks: false,
        snapshots: Default::default(),
        holds_instant: None,
        cannot_open: false,
        is_unreadable: false,
        drive: None,
        is_in_doubt: false,
        furthest: Position {
            epoch: Epoch(u64::MAX),
            sequence: Sequence(u64::MAX),
        },
        notes: Default::default(),
        proof: Some(u64::MAX),
        kept: None,
        provisioning: Default::default(),
        disk,
        name: record.name.clone(),
        copy,
        size_bytes: record.size_bytes,
        imported_path: None,
        in_place_problem: None,
        unenforced_attachments: None,
        awaits_handover: false,
        standby_lacks_attachments: false,
        plain_writer: None,
        state: CopyState::Serving,
        epochs: DurableEpochs {
            won: Epoch(99),
            asked: Epoch(99),
            ..DurableEpochs::default()
        },
        durable: Position {
            epoch: Epoch(u64::MAX),
            sequence: Sequence(u64::MAX),
        },
        allocated_bytes: u64::MAX,
        write_bytes_per_second: u64::MAX,
        writes_per_second: u64::MAX,
        flushes_per_second: u64::MAX,
        open_id: 0,
        bytes_received: u64::MAX,
        common_point_taken_at: None,
        awaited_standby: None,
        point_taken_at: Some(u64::MAX),
        no_loss_since: Some(Epoch(u64::MAX)),
        error: None,
    }
}

#[test]
fn a_host_reports_and_swaps_only_for_itself() -> Result<()> {
    under_tls(|cluster| {
        tenant(cluster, "db", "ash")?;
        let cedar = Rogue::new(cluster, "host", "cedar")?;
        let ash = "ash".parse()?;
        speak(async {
            let record = cedar.record("db").await?;
            let own = "cedar".parse()?;
            let copy = record.owner.copy;
            let from = record.epoch;
            let claim = swap(
                &record,
                Change::Claim {
                    copy,
                    from,
                    lost_writes: true,
                    size_bytes: 0,
                },
            );
            refused(
                cedar.api.report(&ash, &report(cluster, Vec::new())).await,
                "may not",
            )?;
            refused(cedar.api.orders(&ash, None).await, "may not")?;
            refused(cedar.api.compare_and_swap(&ash, &claim).await, "may not")?;
            refused(
                cedar.api.compare_and_swap(&own, &claim).await,
                "only for its own",
            )?;
            refused(
                cedar
                    .api
                    .compare_and_swap(&own, &swap(&record, Change::Delete))
                    .await,
                "only for its own",
            )?;
            refused(cedar.api.delete_disk(&record.name).await, "may not")?;
            assert_eq!(cedar.record("db").await?, record);
            Ok(())
        })
    })
}

#[test]
fn a_host_that_makes_up_a_restore_is_given_neither_a_disk_nor_its_name() -> Result<()> {
    under_tls(|cluster| {
        let (guest, uri) = tenant(cluster, "db", "ash")?;
        let writing = guest.start(&uri, Pattern::Random)?;
        cluster.node("cedar").kill();
        let cedar = Rogue::new(cluster, "host", "cedar")?;
        let operator = Rogue::new(cluster, "operator", "rig")?;
        speak(async {
            let record = cedar.record("db").await?;
            let own = "cedar".parse()?;
            let copies = [(record.id, 1), (DiskId::max(), 2)];
            let copies = copies.map(|(disk, copy)| pretended_copy(&record, disk, CopyId(copy)));
            let mut report = report(cluster, copies.into());
            report.seen.generation = u64::MAX;
            refused(cedar.api.report(&own, &report).await, "no registry has had")?;

            let generation = operator.api.status().await?.generation;
            report.seen = RegistryMark {
                generation,
                revision: u64::MAX,
            };
            loop {
                report.number += 1;
                report.echo = cedar
                    .api
                    .report(&own, &report)
                    .await
                    .ok()
                    .map(|receipt| (receipt.stamp, 0));
                let status = operator.api.status().await?;
                if status.generation > generation && status.unsettled_disks == 0 {
                    break;
                }
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
            // The roll call may list the made-up copy as retired, and must change nothing else.
            let settled = cedar.record("db").await?;
            let expected = DiskRecord {
                version: settled.version,
                generation: settled.generation,
                retired: settled.retired.clone(),
                ..record.clone()
            };
            assert_eq!(settled, expected);
            refused(cedar.forward(&record, None).await, "no part")
        })?;
        for line in [
            "host list",
            "disk list",
            "alerts",
            "move start db --to birch --wait",
        ] {
            cluster.operate(line)?;
        }
        writing.stop()
    })
}
