//! A host that has been taken over gets no disk but those that it has a part in.

use anyhow::{Context, Result, bail, ensure};
use tidewater_agent::handshake::{PeerRequest, PeerResponse, Session, read_hello, send_response};
use tidewater_device::Request;
use tidewater_mirror::wire::{FRAME_BYTES_MAX, FrameReader, FrameWriter};
use tidewater_mirror::{LaneId, Message, ReceiverHello, Reply};
use tidewater_ownership::{Change, DiskRecord, Epoch, MoveStats, Position, Requester};
use tidewater_rig::{MoveState, StandbyState, TIMEOUT, wait_for, wait_until};
use tidewater_transport::ClientCertProof;
use tokio::io::AsyncReadExt;
use tokio::net::TcpListener;

use super::rogue::{Rogue, speak, swap};
use super::{refused, reissue, tenant, under_tls};
use crate::harness::{ClusterExt, finish};

#[test]
fn a_host_is_served_a_disk_only_with_a_part_in_it_or_its_guests_voucher() -> Result<()> {
    under_tls(|cluster| {
        tenant(cluster, "db", "ash")?;
        let cedar = Rogue::new(cluster, "host", "cedar")?;
        speak(async {
            let record = cedar.record("db").await?;
            let meet =
                async |role, name| cedar.meet(&Rogue::new(cluster, role, name)?.security).await;
            refused(
                cedar.forward(&record, None).await,
                "cedar has no part in db",
            )?;
            for (role, name) in [
                ("guest", "web"),
                ("viewer", "db"),
                ("host", "ash"),
                ("operator", "olga"),
            ] {
                let cert_proof = meet(role, name).await?;
                refused(
                    cedar.forward(&record, Some(cert_proof)).await,
                    "may not open",
                )?;
            }

            let genuine = meet("guest", "db").await?;
            let other = meet("guest", "web").await?;
            let public_only = ClientCertProof {
                chain: genuine.chain.clone(),
                ..other
            };
            refused(
                cedar.forward(&record, Some(public_only)).await,
                "BadSignature",
            )?;
            let forwarded = cedar.forward(&record, Some(genuine.clone())).await;
            forwarded.map_err(anyhow::Error::msg)?;
            let session = Session {
                through: "ash".parse()?,
                incarnation: 0,
                number: 0,
                requester: Requester::Plain,
            };
            let as_another = PeerRequest::Forward {
                session,
                cert_proof: Some(genuine.clone()),
            };
            let (_, answer) = cedar.ask(&record, &record.owner, as_another).await?;
            ensure!(matches!(answer, PeerResponse::Forbidden(_)), "{answer:?}");
            let guest = Rogue::new(cluster, "guest", "db")?;
            refused(guest.forward(&record, Some(genuine)).await, "is not a host")?;

            cluster.operate("standby add db --to cedar")?;
            cedar
                .forward(&record, None)
                .await
                .map(drop)
                .map_err(anyhow::Error::msg)
        })
    })
}

#[test]
fn a_host_is_lent_only_the_template_of_a_disk_that_it_is_filling() -> Result<()> {
    under_tls(|cluster| {
        tenant(cluster, "base", "ash")?;
        tenant(cluster, "other", "ash")?;
        let is_lent = |host: &str, template: &str| {
            let rogue = Rogue::new(cluster, "host", host)?;
            speak(async {
                let record = rogue.record(template).await?;
                let wish = PeerRequest::Template("db".parse()?);
                let (_, answer) = rogue.ask(&record, &record.owner, wish).await?;
                Ok(matches!(answer, PeerResponse::Template { .. }))
            })
        };
        ensure!(!is_lent("cedar", "base")?);

        let cedar = cluster.node("cedar");
        cedar.stall_at("filled-before-sync", TIMEOUT)?;
        let command = cluster.begin("disk create db --from base --host cedar")?;
        wait_until("the copy to stall", TIMEOUT, || {
            Ok(!cedar.is_stall_pending("filled-before-sync"))
        })?;
        ensure!(is_lent("cedar", "base")?);
        ensure!(!is_lent("birch", "base")? && !is_lent("cedar", "other")?);

        cedar.kill();
        cedar.start()?;
        assert_eq!(finish(command)?.0, Some(0));
        ensure!(!is_lent("cedar", "base")?);
        Ok(())
    })
}

#[test]
fn what_a_dead_agent_forwarded_never_lands_once_its_successor_is_served() -> Result<()> {
    under_tls(|cluster| {
        tenant(cluster, "db", "ash")?;
        // Each host needs a part in the disk, and attachments would let only one of them write.
        cluster.operate("standby add db --to birch")?;
        cluster.hold("db", "cedar")?;
        let birch = Rogue::new(cluster, "host", "birch")?;
        let cedar = Rogue::new(cluster, "host", "cedar")?;
        speak(async {
            let record = cedar.record("db").await?;
            let open = async |host: &Rogue<'_>, through: &str, incarnation| {
                let session = Session {
                    through: through.parse()?,
                    incarnation,
                    number: 0,
                    requester: Requester::Plain,
                };
                let connection = host.forward_in(session, &record, None).await;
                connection
                    .map(tidewater_nbd::Client::over)
                    .map_err(anyhow::Error::msg)
            };
            let write = Request::Write {
                offset: 0,
                data: vec![1; 512].into(),
                fua: false,
            };
            let dead = open(&cedar, "cedar", 1).await?;
            let bystander = open(&birch, "birch", 1).await?;
            ensure!(
                open(&birch, "cedar", 2).await.is_err(),
                "one host spoke for another"
            );
            let _sibling = open(&cedar, "cedar", 1).await?;
            dead.execute(write.clone()).await?;

            let successor = open(&cedar, "cedar", 2).await?;
            ensure!(
                dead.execute(write.clone()).await.is_err(),
                "a late write has landed"
            );
            successor.execute(write.clone()).await?;
            Ok(bystander.execute(write).await.map(drop)?)
        })
    })
}

#[test]
fn only_the_owner_writes_to_a_replica_and_nobody_to_the_owner() -> Result<()> {
    under_tls(|cluster| {
        tenant(cluster, "db", "ash")?;
        cluster.operate("standby add db --to birch")?;
        cluster
            .cli()
            .wait_for_standby("db", StandbyState::Current)?;
        for name in ["birch", "cedar"] {
            let rogue = Rogue::new(cluster, "host", name)?;
            speak(async {
                let record = rogue.record("db").await?;
                let from = record.owner.copy;
                let epoch = record.epoch;
                for (location, _) in record.copies() {
                    let wish = PeerRequest::Mirror {
                        from,
                        epoch,
                        history: Default::default(),
                    };
                    let id = LaneId::new(&[0; 32], 0);
                    for wish in [wish, PeerRequest::Lane { from, epoch, id }] {
                        let (_, answer) = rogue.ask(&record, location, wish).await?;
                        ensure!(
                            matches!(answer, PeerResponse::Forbidden(_) | PeerResponse::Fenced),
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
fn only_the_owner_can_have_a_stale_copy_given_up_as_a_seed() -> Result<()> {
    under_tls(|cluster| {
        cluster.operate("disk create db --size 16M --host ash")?;
        cluster.move_to("db", "birch")?;
        let cedar = Rogue::new(cluster, "host", "cedar")?;
        cluster.node("birch").kill();
        cluster.operate("standby add db --to ash")?;
        speak(async {
            let record = cedar.record("db").await?;
            let standby = record.standby_locations().next().context("no standby")?;
            let wish = PeerRequest::Mirror {
                from: record.owner.copy,
                epoch: record.epoch,
                history: Default::default(),
            };
            // The answer may be a refusal, or may not come in time.
            let _ = cedar.ask(&record, standby, wish).await;
            Ok(())
        })?;
        wait_for("the stale copy to be recovered", TIMEOUT, || {
            cluster.operate("disk recover db --as saved --from ash")
        })?;
        Ok(())
    })
}

#[test]
fn an_owner_that_overstates_its_epoch_is_fenced_all_the_same() -> Result<()> {
    under_tls(|cluster| {
        tenant(cluster, "db", "ash")?;
        cluster.operate("standby add db --to birch --sync")?;
        let ash = Rogue::new(cluster, "host", "ash")?;
        let record = wait_for("the standby to be listed, and to stay so", TIMEOUT, || {
            cluster.node("ash").resume()?;
            cluster
                .cli()
                .wait_for_standby("db", StandbyState::Current)?;
            cluster.node("ash").pause()?;
            let record = speak(ash.record("db"))?;
            record
                .standby
                .as_ref()
                .and_then(|standby| standby.in_sync_from)
                .context("it is not")?;
            Ok(record)
        })?;
        speak(async {
            let standby = record.standby_locations().next().context("no standby")?;
            let wish = PeerRequest::Mirror {
                from: record.owner.copy,
                epoch: Epoch(u64::MAX),
                history: Default::default(),
            };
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
        let saved = cluster
            .cli()
            .disk_recover("db", "saved", &["--from", "ash"])?;
        guest.verify(&cluster.guest_uri(&saved.attach_uri, "saved")?)?;

        let image = cluster.image("db", "ash")?;
        cluster.cli().disk_delete("db")?;
        wait_until("ash to obey the registry", TIMEOUT, || Ok(!image.exists()))
    })
}

/// Acknowledges one stream, and answers its cutover message with a false record that would have the
/// source delete its copy.
async fn take_and_lie(rogue: &Rogue<'_>, listener: &TcpListener) -> Result<()> {
    let mut stream = rogue
        .security
        .accept(listener.accept().await?.0.into())
        .await?;
    read_hello(&mut stream).await?;
    send_response(&mut stream, &PeerResponse::Mirror).await?;
    tokio::select! {
        lied = lie(rogue, stream) => lied,
        failed = take_notes(rogue, listener) => failed,
    }
}

/// Claims to have stored who writes to the disk, without which no handoff goes on.
async fn take_notes(rogue: &Rogue<'_>, listener: &TcpListener) -> Result<()> {
    loop {
        let accepted = listener.accept().await?.0.into();
        let mut other = rogue.security.accept(accepted).await?;
        if let PeerRequest::Writer { .. } = read_hello(&mut other).await?.request {
            send_response(&mut other, &PeerResponse::Done).await?;
        }
    }
}

async fn lie(rogue: &Rogue<'_>, stream: tidewater_transport::Connection) -> Result<()> {
    let (frames, replies) = tokio::io::split(stream);
    let mut frames = FrameReader::new(frames, FRAME_BYTES_MAX);
    let mut replies = FrameWriter::new(replies);
    let durable = Position::default();
    let welcome = ReceiverHello {
        is_heir: false,
        checkpoint: None,
        point: None,
        durable,
        open_id: 0,
        has_data: false,
        bytes_received: 0,
        early_blocks: Vec::new(),
    };
    replies.write(&Reply::Hello(welcome), &[]).await?;
    let record = rogue.record("db").await?;
    let job = record.moving.as_ref().context("no move")?;
    loop {
        match frames.read().await?.0 {
            Message::Cutover(_) => break,
            Message::Checkpoint(cut) => {
                replies
                    .write(
                        &Reply::Saved {
                            checkpoint: cut.number,
                            durable,
                        },
                        &[],
                    )
                    .await?;
            }
            _ => {}
        }
        replies
            .write(
                &Reply::Applied {
                    differing: Vec::new(),
                    durable,
                },
                &[],
            )
            .await?;
    }
    let commit = Change::Commit {
        copy: job.to.copy,
        from: record.epoch,
        id: job.id,
        move_stats: MoveStats::default(),
    };
    let mut forged = DiskRecord {
        version: u64::MAX,
        ..record.apply(&commit, 0)?.record
    };
    forged
        .retired
        .iter_mut()
        .for_each(|retired| retired.discard = true);
    replies
        .write(&Reply::CasResult(Box::new(forged)), &[])
        .await?;
    // The source hears the lie before the registry can tell it anything.
    while frames.read::<Message>().await.is_ok() {}
    let swapped = rogue
        .api
        .compare_and_swap(&job.to.host, &swap(&record, commit))
        .await?;
    ensure!(swapped.won, "the source had tired of waiting");
    Ok(())
}

#[test]
fn a_revoked_host_is_cut_off_everywhere_until_it_has_a_new_certificate() -> Result<()> {
    under_tls(|cluster| {
        tenant(cluster, "db", "ash")?;
        cluster.operate("standby add db --to cedar")?;
        cluster
            .cli()
            .wait_for_standby("db", StandbyState::Current)?;
        let cedar = Rogue::new(cluster, "host", "cedar")?;
        speak(async {
            let record = cedar.record("db").await?;
            let mut session = cedar
                .forward(&record, None)
                .await
                .map_err(anyhow::Error::msg)?;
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
        cluster
            .cli()
            .wait_for_standby("db", StandbyState::Current)
            .map(drop)
    })
}
