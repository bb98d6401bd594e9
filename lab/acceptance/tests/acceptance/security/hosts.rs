//! A host that has been taken over gets no disk but those that it has a part in.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tidewater_acceptance::Pattern;
use tidewater_agent::greeting::{Answer, Session, Wish, answer, hear};
use tidewater_api::agent::{
    CopyReport, CopyState, PROTOCOL_VERSION, Registration, RegistryMark, Report, SwapRequest,
};
use tidewater_device::Request;
use tidewater_mirror::wire::{FRAME_BYTES_MAX, FrameReader, FrameWriter};
use tidewater_mirror::{Message, Reply, Welcome};
use tidewater_ownership::{Change, CopyId, DiskId, Epoch, Memory, Position, Record, Tally};
use tidewater_rig::{MoveState, PATIENCE, StandbyState, wait_for, wait_until};
use tidewater_transport::{Security, Voucher};
use tokio::io::AsyncReadExt;
use tokio::net::TcpListener;

use super::rogue::{Rogue, speak};
use super::{refused, reissue, tenant, under_tls};
use crate::stage::Stage;

fn swap(record: &Record, change: Change) -> SwapRequest {
    SwapRequest { disk: record.id, change, seen: RegistryMark::default(), rivals: Vec::new() }
}

#[test]
fn a_host_is_served_a_disk_only_with_a_part_in_it_or_its_guests_voucher() -> Result<()> {
    under_tls(|cluster| {
        tenant(cluster, "db", "ash")?;
        let cedar = Rogue::new(cluster, "host", "cedar")?;
        speak(async {
            let record = cedar.record("db").await?;
            let meet =
                async |role, name| cedar.meet(&Rogue::new(cluster, role, name)?.security).await;
            refused(cedar.forward(&record, None).await, "cedar has no part in db")?;
            for (role, name) in [("guest", "web"), ("viewer", "db"), ("host", "ash")] {
                let voucher = meet(role, name).await?;
                refused(cedar.forward(&record, Some(voucher)).await, "may not open")?;
            }

            let (genuine, other) = (meet("guest", "db").await?, meet("guest", "web").await?);
            let public_only = Voucher { chain: genuine.chain.clone(), ..other };
            refused(cedar.forward(&record, Some(public_only)).await, "BadSignature")?;
            for voucher in [genuine.clone(), meet("operator", "olga").await?] {
                cedar.forward(&record, Some(voucher)).await.map_err(anyhow::Error::msg)?;
            }
            let session = Session { through: "ash".parse()?, incarnation: 0, id: 0 };
            let as_another = Wish::Forward { session, attempt: 0, voucher: Some(genuine.clone()) };
            let (_, answer) = cedar.ask(&record, &record.owner, as_another).await?;
            ensure!(matches!(answer, Answer::Forbidden(_)), "{answer:?}");
            let guest = Rogue::new(cluster, "guest", "db")?;
            refused(guest.forward(&record, Some(genuine)).await, "is not a host")?;

            cluster.operate("standby add db --to cedar")?;
            cedar.forward(&record, None).await.map(drop).map_err(anyhow::Error::msg)
        })
    })
}

#[test]
fn what_a_dead_agent_forwarded_never_lands_once_its_successor_is_served() -> Result<()> {
    under_tls(|cluster| {
        tenant(cluster, "db", "ash")?;
        cluster.operate("disk attach db --host birch")?;
        cluster.operate("disk attach db --host cedar")?;
        let (birch, cedar) =
            (Rogue::new(cluster, "host", "birch")?, Rogue::new(cluster, "host", "cedar")?);
        speak(async {
            let record = cedar.record("db").await?;
            let open = async |host: &Rogue<'_>, through: &str, incarnation| {
                let session =
                    Session { through: through.parse()?, incarnation, id: fastrand::u64(..) };
                let connection = host.forward_in(session, &record, None).await;
                connection.map(tidewater_nbd::Client::over).map_err(anyhow::Error::msg)
            };
            let write = Request::Write { offset: 0, data: vec![1; 512].into(), fua: false };
            let (dead, bystander) =
                (open(&cedar, "cedar", 1).await?, open(&birch, "birch", 1).await?);
            ensure!(open(&birch, "cedar", 2).await.is_err(), "one host spoke for another");
            let _sibling = open(&cedar, "cedar", 1).await?;
            dead.execute(write.clone()).await?;

            let successor = open(&cedar, "cedar", 2).await?;
            ensure!(dead.execute(write.clone()).await.is_err(), "a late write has landed");
            successor.execute(write.clone()).await?;
            Ok(bystander.execute(write).await.map(drop)?)
        })
    })
}

#[test]
fn an_operators_voucher_ends_with_its_certificate() -> Result<()> {
    under_tls(|cluster| {
        tenant(cluster, "db", "ash")?;
        let cedar = Rogue::new(cluster, "host", "cedar")?;
        let voucher = wait_for("an operator to connect in time", PATIENCE, || {
            let operator = Security::load(reissue(cluster, "operator", "olga", "--valid-for 3s")?)?;
            speak(cedar.meet(&operator))
        })?;
        let record = speak(cedar.record("db"))?;
        wait_for("the voucher to expire", PATIENCE, || {
            speak(async { refused(cedar.forward(&record, Some(voucher.clone())).await, "expired") })
        })
    })
}

#[test]
fn only_the_owner_writes_to_a_replica_and_nobody_to_the_owner() -> Result<()> {
    under_tls(|cluster| {
        tenant(cluster, "db", "ash")?;
        cluster.operate("standby add db --to birch")?;
        cluster.cli().wait_for_standby("db", StandbyState::Current)?;
        for name in ["birch", "cedar"] {
            let rogue = Rogue::new(cluster, "host", name)?;
            speak(async {
                let record = rogue.record("db").await?;
                let (from, epoch) = (record.owner.copy, record.epoch);
                for (holder, _) in record.copies() {
                    for wish in [Wish::Mirror { from, epoch }, Wish::Probe { from }] {
                        let (_, answer) = rogue.ask(&record, holder, wish).await?;
                        ensure!(
                            matches!(answer, Answer::Forbidden(_) | Answer::Fenced),
                            "{answer:?}"
                        );
                    }
                }
                Ok(())
            })?;
        }
        Ok(cluster.cli().disk_verify("db")?)
    })
}

#[test]
fn an_owner_that_overstates_its_epoch_is_fenced_all_the_same() -> Result<()> {
    under_tls(|cluster| {
        tenant(cluster, "db", "ash")?;
        cluster.operate("standby add db --to birch --sync")?;
        let ash = Rogue::new(cluster, "host", "ash")?;
        let record = wait_for("the standby to be listed, and to stay so", PATIENCE, || {
            cluster.node("ash").resume()?;
            cluster.cli().wait_for_standby("db", StandbyState::Current)?;
            cluster.node("ash").pause()?;
            let record = speak(ash.record("db"))?;
            record.standby.as_ref().and_then(|it| it.in_sync_from).context("it is not")?;
            Ok(record)
        })?;
        speak(async {
            let standby = record.standby_holders().next().context("no standby")?;
            let wish = Wish::Mirror { from: record.owner.copy, epoch: Epoch(u64::MAX) };
            let (mut stream, _) = ash.ask(&record, standby, wish).await?;
            let (replies, frames) = tokio::io::split(&mut stream);
            let mut replies = FrameReader::new(replies, FRAME_BYTES_MAX);
            replies.read::<Reply>().await?;

            cluster.operate("standby promote db")?;
            let start = Message::Start {
                lineage: 1,
                resumes: false,
                key: [0; 32],
                bytes_sent: 0,
                size_bytes: record.size_bytes,
            };
            let _ = FrameWriter::new(frames).write(&start, &[]).await;
            let reply = replies.read::<Reply>().await;
            ensure!(reply.is_err(), "the new owner still listens: {reply:?}");
            Ok(())
        })
    })
}

#[test]
fn a_forged_verdict_costs_the_source_neither_its_copy_nor_its_ear_for_the_registry() -> Result<()> {
    under_tls(|cluster| {
        let (guest, _) = tenant(cluster, "db", "ash")?;
        let job = cluster.hold("db", "birch")?;
        cluster.node("birch").kill();
        let birch = Rogue::new(cluster, "host", "birch")?;
        speak(async {
            let listener = TcpListener::bind(cluster.node("birch").listen_address()).await?;
            cluster.operate(&format!("move complete {}", job.id))?;
            while take_and_lie(&birch, &listener).await.is_err() {}
            Ok(())
        })?;
        cluster.cli().wait_for_move(&job.id, MoveState::Completed)?;
        let saved = cluster.cli().disk_recover("db", "saved", &["--from", "ash"])?;
        guest.verify(&cluster.guest_uri(&saved.attach_uri, "saved")?)?;

        let image = cluster.image("db", "ash")?;
        cluster.cli().disk_delete("db")?;
        wait_until("ash to obey the registry", PATIENCE, || Ok(!image.exists()))
    })
}

/// Acknowledges one stream, and answers "go" with a record that has the source delete its copy.
async fn take_and_lie(rogue: &Rogue<'_>, listener: &TcpListener) -> Result<()> {
    let mut stream = rogue.security.accept(listener.accept().await?.0.into()).await?;
    hear(&mut stream).await?;
    answer(&mut stream, &Answer::Mirror).await?;
    let (frames, replies) = tokio::io::split(stream);
    let (mut frames, mut replies) =
        (FrameReader::new(frames, FRAME_BYTES_MAX), FrameWriter::new(replies));
    let durable = Position::default();
    let welcome =
        Welcome { checkpoint: None, point: None, durable, has_data: false, bytes_received: 0 };
    replies.write(&Reply::Welcome(welcome), &[]).await?;
    let record = rogue.record("db").await?;
    let job = record.moving.as_ref().context("no move")?;
    loop {
        match frames.read().await?.0 {
            Message::Go(_) => break,
            Message::Checkpoint(cut) => {
                replies.write(&Reply::Saved { checkpoint: cut.number, durable }, &[]).await?;
            }
            _ => {}
        }
        replies.write(&Reply::Applied { differing: Vec::new(), durable }, &[]).await?;
    }
    let commit = Change::Commit {
        copy: job.to.copy,
        from: record.epoch,
        id: job.id,
        tally: Tally::default(),
    };
    let mut forged = Record { version: u64::MAX, ..record.apply(&commit, 0)?.record };
    forged.retired.iter_mut().for_each(|retired| retired.discard = true);
    replies.write(&Reply::Verdict(Box::new(forged)), &[]).await?;
    // The source hears the lie before the registry can tell it anything.
    while frames.read::<Message>().await.is_ok() {}
    let swapped = rogue.api.swap(&job.to.host, &swap(&record, commit)).await?;
    ensure!(swapped.won, "the source had tired of waiting");
    Ok(())
}

/// As cedar's agent would send, with every number at its largest.
fn report(cluster: &tidewater_rig::Cluster, copies: Vec<CopyReport>) -> Report {
    let cedar = cluster.node("cedar");
    Report {
        protocol_version: PROTOCOL_VERSION,
        changed_since: None,
        registration: Registration {
            rack: "south".into(),
            peer_address: cedar.listen_address().to_string(),
            nbd_address: cedar.nbd_address().to_string(),
            data_directory: cedar.data_dir(),
            uplink_bytes_per_second: Some(u64::MAX),
        },
        incarnation: 1,
        number: 0,
        echo: None,
        seen: RegistryMark::default(),
        certificate_expires_at: Some(u64::MAX),
        capacity_bytes: u64::MAX,
        free_bytes: u64::MAX,
        guests: Default::default(),
        sockets: Default::default(),
        forwarded_bytes_per_second: u64::MAX,
        copies,
        moves: Vec::new(),
        standbys: Vec::new(),
        errands: Vec::new(),
    }
}

fn pretended_copy(record: &Record, disk: DiskId, copy: CopyId) -> CopyReport {
    CopyReport {
        disk,
        name: record.name.clone(),
        copy,
        size_bytes: record.size_bytes,
        imported_path: None,
        state: CopyState::Serving,
        memory: Memory { won: Epoch(99), asked: Epoch(99), ..Memory::default() },
        durable: Position { epoch: Epoch(u64::MAX), sequence: u64::MAX },
        allocated_bytes: u64::MAX,
        write_bytes_per_second: u64::MAX,
        writes_per_second: u64::MAX,
        bytes_received: u64::MAX,
        point_taken_at: Some(u64::MAX),
        unbroken_since: Some(Epoch(u64::MAX)),
        error: None,
    }
}

#[test]
fn a_host_reports_and_swaps_only_for_itself() -> Result<()> {
    under_tls(|cluster| {
        tenant(cluster, "db", "ash")?;
        let (cedar, ash) = (Rogue::new(cluster, "host", "cedar")?, "ash".parse()?);
        speak(async {
            let (record, own) = (cedar.record("db").await?, "cedar".parse()?);
            let (copy, from) = (record.owner.copy, record.epoch);
            let claim =
                swap(&record, Change::Claim { copy, from, lost_writes: true, size_bytes: 0 });
            refused(cedar.api.report(&ash, &report(cluster, Vec::new())).await, "may not")?;
            refused(cedar.api.orders(&ash, None).await, "may not")?;
            refused(cedar.api.swap(&ash, &claim).await, "may not")?;
            refused(cedar.api.swap(&own, &claim).await, "only for its own")?;
            refused(
                cedar.api.swap(&own, &swap(&record, Change::Delete)).await,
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
        let (cedar, operator) =
            (Rogue::new(cluster, "host", "cedar")?, Rogue::new(cluster, "operator", "rig")?);
        speak(async {
            let (record, own) = (cedar.record("db").await?, "cedar".parse()?);
            let copies = [(record.id, 1), (DiskId::max(), 2)];
            let copies = copies.map(|(disk, copy)| pretended_copy(&record, disk, CopyId(copy)));
            let mut report = report(cluster, copies.into());
            report.seen.generation = u64::MAX;
            refused(cedar.api.report(&own, &report).await, "no registry has had")?;

            let generation = operator.api.status().await?.generation;
            report.seen = RegistryMark { generation, revision: u64::MAX };
            loop {
                report.number += 1;
                report.echo = cedar.api.report(&own, &report).await.ok().map(|it| (it.stamp, 0));
                let status = operator.api.status().await?;
                if status.generation > generation && status.awaited_hosts.is_empty() {
                    break;
                }
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
            assert_eq!(cedar.record("db").await?, record);
            refused(cedar.forward(&record, None).await, "no part")
        })?;
        for line in ["host list", "disk list", "alerts", "move start db --to birch --wait"] {
            cluster.operate(line)?;
        }
        writing.stop()
    })
}

#[test]
fn a_revoked_host_is_cut_off_everywhere_until_it_has_a_new_certificate() -> Result<()> {
    under_tls(|cluster| {
        tenant(cluster, "db", "ash")?;
        cluster.operate("standby add db --to cedar")?;
        cluster.cli().wait_for_standby("db", StandbyState::Current)?;
        let cedar = Rogue::new(cluster, "host", "cedar")?;
        speak(async {
            let record = cedar.record("db").await?;
            let mut session = cedar.forward(&record, None).await.map_err(anyhow::Error::msg)?;
            cluster.operate("host revoke cedar")?;
            if let Ok(byte) = session.read_u8().await {
                bail!("the session should have ended, and sent {byte}");
            }
            refused(cedar.forward(&record, None).await, "")?;
            refused(cedar.record("db").await, "")
        })?;
        cluster.cli().wait_for_standby("db", StandbyState::Behind)?;

        reissue(cluster, "host", "cedar", "")?;
        cluster.wait_until_up()?;
        cluster.cli().wait_for_standby("db", StandbyState::Current).map(drop)
    })
}
