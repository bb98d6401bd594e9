//! Checks a peer's hello against the disk's record, and decides what the peer may do.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tidewater_mirror::LaneId;
use tidewater_ownership::{
    ATTACHED_MAX, Backup, BackupId, BackupState, ConnectionId, CopyId, DiskId, DiskName,
    DiskRecord, Epoch, Origin, Position, Requester, Role,
};
use tidewater_transport::{ClientCertProof, Connection, Identity};
use tokio::time::timeout;

use crate::copy::{LocalCopy, LocalRole};
use crate::export::seats;
use crate::host::Host;
use crate::host::disk::Disk;
use crate::peer::access::{admit, check_disk, is_owner, no_part};
use crate::peer::handshake::{
    BackupInstant, OwnerHistory, PeerHello, PeerRequest, PeerResponse, PlainRelay, Redirect,
    Session, read_hello, send_response,
};
use crate::peer::sessions::Relay;
use crate::peer::{newcomers, reach};

/// How long a peer waits for a copy that this host may be about to learn of, or to open. It is
/// shorter than the handshake's timeout, so that the peer is told the reason for a refusal.
const COPY_TIMEOUT: Duration = Duration::from_secs(3);

/// Runs the accepting side of the handshake.
#[derive(Clone)]
pub(super) struct PeerAuthorizer {
    pub host: Arc<Host>,
}

/// What an authorized peer may do with its connection.
pub(super) enum Grant {
    /// The owner may send this replica its snapshots.
    Snapshots { copy: Arc<LocalCopy> },
    /// Replicate to this host's copy, as the disk's owner.
    Stream {
        copy: Arc<LocalCopy>,
        record: Arc<DiskRecord>,
        epoch: Epoch,
        history: OwnerHistory,
    },
    /// Add a connection to the stream that this host's copy is receiving.
    Lane { copy: Arc<LocalCopy>, id: LaneId },
    /// Send a guest's requests to this host's copy.
    Forward {
        copy: Arc<LocalCopy>,
        session: Session,
        guest: Option<Identity>,
        /// For a [`PeerRequest::Relay`], what the guest is to this owner.
        relay: Option<Relay>,
    },
    /// Read this standby's recovery point, to rebuild the owner.
    Fetch { copy: Arc<LocalCopy>, epoch: Epoch },
    /// Be sent this standby's snapshots, for the same purpose.
    FetchSnapshots { copy: Arc<LocalCopy> },
    /// Serve a destination's image to its owner.
    Image { copy: Arc<LocalCopy> },
    /// Read this standby's recovery point, as an owner that may have lost its last writes.
    Point { copy: Arc<LocalCopy> },
    /// Do that if the standby has a doubtful tail which reaches beyond `position`.
    Tail {
        copy: Arc<LocalCopy>,
        position: Position,
    },
    /// Read one instant of this owner's disk, to fill the disk of `new`.
    Template {
        copy: Arc<LocalCopy>,
        new: Arc<DiskRecord>,
    },
    /// Have this standby export a backup.
    Backup {
        copy: Arc<LocalCopy>,
        backup: Backup,
        instant: BackupInstant,
    },
    /// Give this standby a backup's change record.
    ChangeRecord {
        copy: Arc<LocalCopy>,
        id: BackupId,
        position: Position,
    },
}

impl PeerAuthorizer {
    /// Reads and checks the peer's hello. Returns `None` if the peer has been sent a refusal.
    pub(super) async fn admit(
        self,
        connection: Connection,
    ) -> io::Result<Option<(Connection, Grant)>> {
        let mut connection = self.host.context.security.accept(connection).await?;
        let hello = read_hello(&mut connection).await?;
        match self.authorize(&hello, connection.peer()).await {
            Ok(grant) => Ok(Some((connection, grant))),
            Err(response) => send_response(&mut connection, &response)
                .await
                .map(|()| None),
        }
    }

    /// Returns what the peer may do, or else the final response to send to it.
    async fn authorize(
        &self,
        hello: &PeerHello,
        peer: Option<&Identity>,
    ) -> Result<Grant, PeerResponse> {
        if let Some(peer) = peer.filter(|peer| peer.role != tidewater_transport::Role::Host) {
            return Err(PeerResponse::Forbidden(format!("{peer} is not a host")));
        }
        match hello.request {
            PeerRequest::RetiredBoot => return Err(PeerResponse::Boot),
            PeerRequest::Reach(ref to) => {
                return Err(reach::answer(&self.host, hello, to, peer).await);
            }
            PeerRequest::Probe(_) => return Err(reach::echo()),
            PeerRequest::RetiredIsGuestRunning | PeerRequest::RetiredHasHypervisor => {
                return Err(PeerResponse::Refused("this version cannot tell".into()));
            }
            _ => {}
        }
        if let Some(redirect) = self.redirect(hello, peer).await {
            return Err(PeerResponse::Moved(redirect));
        }
        let patience = match hello.request {
            // The owner would take a wait for orders, or for the copy to open, for the drive's.
            PeerRequest::TryDrive { .. } => Duration::ZERO,
            _ => COPY_TIMEOUT,
        };
        let found = timeout(patience, self.find(hello, peer)).await;
        let (disk, copy) = found
            .map_err(|_elapsed| PeerResponse::Refused("this host has no such copy".into()))??;
        // A handshake may come before the first orders, which bring the revocations.
        if let Some(peer) = peer.filter(|peer| self.host.context.security.is_revoked(peer)) {
            return Err(PeerResponse::Forbidden(format!("{peer} has been revoked")));
        }
        let (from, epoch) = match hello.request {
            PeerRequest::Forward {
                ref session,
                ref cert_proof,
            }
            | PeerRequest::Relay {
                ref session,
                ref cert_proof,
                ..
            }
            | PeerRequest::RelayFrom {
                ref session,
                ref cert_proof,
                ..
            }
            | PeerRequest::RelayNamed {
                ref session,
                ref cert_proof,
                ..
            } => {
                // No host may end the sessions of another.
                if let Some(peer) = peer.filter(|peer| peer.name != session.through.as_str()) {
                    return Err(PeerResponse::Forbidden(format!(
                        "{peer} is not {}",
                        session.through
                    )));
                }
                let guest = self
                    .check_forwarder(&disk, peer, cert_proof.as_ref())
                    .await?;
                self.check_attachment(&disk, &copy, session).await?;
                return Ok(Grant::Forward {
                    copy,
                    session: session.clone(),
                    guest,
                    relay: match hello.request {
                        _ if session.requester != Requester::Plain => None,
                        PeerRequest::Relay { standing, .. } => Some(Relay {
                            standing,
                            connection: None,
                            number: None,
                        }),
                        PeerRequest::RelayFrom {
                            standing,
                            address,
                            has_written,
                            ticket,
                            ..
                        } => Some(Relay {
                            standing,
                            connection: Some(PlainRelay {
                                id: ConnectionId::UNNAMED,
                                address,
                                has_written,
                                is_in_sight: true,
                                reconnects: false,
                                ticket,
                            }),
                            number: None,
                        }),
                        PeerRequest::RelayNamed {
                            standing,
                            relay,
                            number,
                            ..
                        } => Some(Relay {
                            standing,
                            connection: Some(relay),
                            number,
                        }),
                        _ => None,
                    },
                });
            }
            PeerRequest::Fetch { from, epoch } | PeerRequest::FetchSnapshots { from, epoch } => {
                let is_requested = |record: &DiskRecord| {
                    is_owner(peer, record.owner.copy, record)
                        && record.is_rebuilding(from)
                        && record.epoch == epoch
                        && record
                            .in_sync()
                            .is_some_and(|standby| standby.copy == copy.id())
                };
                let record = self.record(&disk, is_requested).await?;
                let refusal =
                    PeerResponse::Forbidden("the record asks for no such rebuilding".into());
                return match (is_requested(&record), &hello.request) {
                    (false, _) => Err(refusal),
                    (true, PeerRequest::Fetch { .. }) => Ok(Grant::Fetch { copy, epoch }),
                    (true, _) => Ok(Grant::FetchSnapshots { copy }),
                };
            }
            PeerRequest::Tail { from, position } => {
                let may_read = |record: &DiskRecord| {
                    record.tail_holders().any(|(at, _)| at.copy == copy.id())
                        && is_owner(peer, from, record)
                };
                let record = self.record(&disk, may_read).await?;
                let refusal = PeerResponse::Forbidden("only the disk's owner may ask that".into());
                return may_read(&record)
                    .then_some(Grant::Tail { copy, position })
                    .ok_or(refusal);
            }
            PeerRequest::Image { from } => {
                let may_read = |record: &DiskRecord| {
                    record.role(copy.id()) == Some(Role::Incoming) && is_owner(peer, from, record)
                };
                let record = self.record(&disk, may_read).await?;
                let refusal = PeerResponse::Forbidden("only the disk's owner may ask that".into());
                return may_read(&record)
                    .then_some(Grant::Image { copy })
                    .ok_or(refusal);
            }
            PeerRequest::Point { from } => {
                let may_read = |record: &DiskRecord| {
                    record.role(copy.id()) == Some(Role::Standby) && is_owner(peer, from, record)
                };
                let record = self.record(&disk, may_read).await?;
                let refusal = PeerResponse::Forbidden("only the disk's owner may ask that".into());
                return may_read(&record)
                    .then_some(Grant::Point { copy })
                    .ok_or(refusal);
            }
            PeerRequest::DamagedBlocks { from, .. } | PeerRequest::SnapshotBlocks { from, .. } => {
                let may_read = |record: &DiskRecord| is_owner(peer, from, record);
                if !may_read(&*self.record(&disk, may_read).await?) {
                    return Err(PeerResponse::Forbidden(
                        "only the disk's owner may ask that".into(),
                    ));
                }
                let request = hello.request.clone();
                let lend = move || crate::copy::lend(&copy.volume, &request);
                return Err(tidewater_volume::unblock(lend).await);
            }
            PeerRequest::Backup {
                from,
                id,
                ref instant,
            } => {
                let backup = self.find_backup(&disk, &copy, peer, from, id).await?;
                let instant = instant.clone();
                return match backup.state {
                    BackupState::Beginning => Ok(Grant::Backup {
                        copy,
                        backup,
                        instant,
                    }),
                    _ => Err(PeerResponse::Forbidden("the backup has an instant".into())),
                };
            }
            PeerRequest::ChangeRecord { from, id, position } => {
                self.find_backup(&disk, &copy, peer, from, id).await?;
                return Ok(Grant::ChangeRecord { copy, id, position });
            }
            PeerRequest::Snapshots { from } => {
                let may_send = |record: &DiskRecord| {
                    record.replica_locations().any(|it| it.copy == copy.id())
                        && is_owner(peer, from, record)
                };
                return match may_send(&*self.record(&disk, may_send).await?) {
                    true => Ok(Grant::Snapshots { copy }),
                    false => Err(PeerResponse::Forbidden(
                        "only the disk's owner may ask that".into(),
                    )),
                };
            }
            PeerRequest::Attachments { from, ref list } => {
                let may_tell = |record: &DiskRecord| {
                    record
                        .replica_locations()
                        .any(|replica| replica.copy == copy.id())
                        && is_owner(peer, from, record)
                };
                let record = self.record(&disk, may_tell).await?;
                if !may_tell(&record) || list.live().len() > ATTACHED_MAX {
                    return Err(PeerResponse::Forbidden(
                        "only the disk's owner may ask that".into(),
                    ));
                }
                let gate = copy.volume.gate();
                gate.learn_attachments(list);
                let stored = gate.await_enforced(|enforced| enforced.includes(list));
                return Err(match timeout(COPY_TIMEOUT, stored).await {
                    Ok(()) => PeerResponse::Attachments,
                    Err(_) => PeerResponse::Refused("it has yet to store them".into()),
                });
            }
            PeerRequest::TryDrive { from } | PeerRequest::Verdict { from, .. } => {
                // No controller is asked, because the owner would take that wait for the drive's.
                if !(disk.record_cache.record()).is_some_and(|it| is_owner(peer, from, &it)) {
                    return Err(PeerResponse::Forbidden(
                        "only the disk's owner may ask that".into(),
                    ));
                }
                match hello.request {
                    PeerRequest::Verdict { probation, .. } => {
                        if copy.probation.set(probation) {
                            copy.context.report_due.notify_one();
                        }
                    }
                    _ => copy.drive.trial.make(&copy.volume).await,
                }
                return Err(PeerResponse::Done);
            }
            PeerRequest::Stamp {
                ref through,
                ref cert_proof,
            } => {
                (self.check_forwarder(&disk, peer, cert_proof.as_ref())).await?;
                return Err(PeerResponse::Stamp(newcomers::stamp(
                    &self.host, &copy, through,
                )));
            }
            PeerRequest::InheritStamps { ended, ref stamps } => {
                self.check_forwarder(&disk, peer, None).await?;
                newcomers::inherit(&self.host, &copy, ended, stamps.clone());
                return Err(PeerResponse::Done);
            }
            PeerRequest::Rivalry {
                ref client,
                ref cert_proof,
            } => {
                (self.check_forwarder(&disk, peer, cert_proof.as_ref())).await?;
                let later = || PeerResponse::Refused("the copy does not serve just now".into());
                let answer = seats::answer(&copy, client);
                return Err(answer.map_or_else(later, PeerResponse::Rivalry));
            }
            PeerRequest::InheritTickets(ref tickets) => {
                self.check_forwarder(&disk, peer, None).await?;
                copy.inherit_writer(None, Some(tickets.clone()));
                return Err(PeerResponse::Done);
            }
            PeerRequest::InheritWriter(ref client, _) => {
                self.check_forwarder(&disk, peer, None).await?;
                copy.inherit_unnamed_writer(client.clone());
                return Err(PeerResponse::Done);
            }
            PeerRequest::Farewell {
                ref connection,
                has_closed,
                ref cert_proof,
            } => {
                let through = &connection.client.through;
                if let Some(peer) = peer.filter(|peer| peer.name != through.as_str()) {
                    return Err(PeerResponse::Forbidden(format!("{peer} is not {through}")));
                }
                (self.check_forwarder(&disk, peer, cert_proof.as_ref())).await?;
                let is_noted = seats::farewell(&copy, connection, has_closed)
                    && timeout(COPY_TIMEOUT, copy.await_writer_stored())
                        .await
                        .is_ok();
                return Err(match is_noted {
                    true => PeerResponse::Done,
                    false => PeerResponse::Refused("the copy does not serve just now".into()),
                });
            }
            PeerRequest::WriterOf { from } => {
                let may_ask = |record: &DiskRecord| {
                    is_owner(peer, record.owner.copy, record) && record.is_rebuilding(from)
                };
                return Err(match may_ask(&*self.record(&disk, may_ask).await?) {
                    true => PeerResponse::Writer(copy.writers.rule.lock().note().clone()),
                    false => {
                        PeerResponse::Forbidden("the record asks for no such rebuilding".into())
                    }
                });
            }
            PeerRequest::Writer {
                from,
                ref note,
                ref tickets,
                must_store,
            } => {
                let may_tell = |record: &DiskRecord| {
                    record.replica_locations().any(|it| it.copy == copy.id())
                        && is_owner(peer, from, record)
                };
                if !may_tell(&*self.record(&disk, may_tell).await?) {
                    return Err(PeerResponse::Forbidden(
                        "only the disk's owner may ask that".into(),
                    ));
                }
                let is_taken = copy.inherit_writer(Some(note.clone()), tickets.clone())
                    && (!must_store
                        || timeout(COPY_TIMEOUT, copy.await_writer_stored()).await == Ok(true));
                return Err(match is_taken {
                    true => PeerResponse::Done,
                    false => PeerResponse::Refused("it has not stored the writer".into()),
                });
            }
            PeerRequest::Template(ref name) => {
                let new = self.check_new_disk(name, hello.disk, peer).await?;
                return Ok(Grant::Template { copy, new });
            }
            PeerRequest::Mirror { from, epoch, .. } | PeerRequest::Lane { from, epoch, .. } => {
                (from, epoch)
            }
            PeerRequest::RetiredIsGuestRunning
            | PeerRequest::Reach(_)
            | PeerRequest::Probe(_)
            | PeerRequest::RetiredBoot
            | PeerRequest::RetiredHasHypervisor => {
                unreachable!("handled above")
            }
        };
        let is_known = |record: &DiskRecord| is_owner(peer, from, record) && record.epoch >= epoch;
        let record = self.record(&disk, is_known).await?;
        let is_owner = is_owner(peer, from, &record);
        let is_replica = matches!(record.role(copy.id()), Some(Role::Incoming | Role::Standby))
            || record.is_awaited(copy.id());
        match hello.request {
            _ if !is_owner && record.epoch > epoch => Err(PeerResponse::Fenced),
            _ if !is_owner => Err(PeerResponse::Forbidden(
                "only the disk's owner may ask that".into(),
            )),
            _ if !is_replica => Err(PeerResponse::Refused("the copy is no longer wanted".into())),
            // A rollback may have undone the fence with which this copy once took the disk.
            _ if record.provisional.is_some() => Err(PeerResponse::Refused(
                "no roll call has confirmed the disk's owner".into(),
            )),
            PeerRequest::Mirror { ref history, .. } => Ok(Grant::Stream {
                copy,
                record,
                epoch,
                history: history.clone(),
            }),
            PeerRequest::Lane { id, .. } => Ok(Grant::Lane { copy, id }),
            _ => unreachable!("handled above"),
        }
    }

    /// Returns the disk's owner, if the peer wants to forward requests to a copy that will never serve again.
    /// That copy may be gone already, and the peer may be unable to ask a controller.
    async fn redirect(&self, hello: &PeerHello, peer: Option<&Identity>) -> Option<Redirect> {
        let (PeerRequest::Forward { cert_proof, .. }
        | PeerRequest::Relay { cert_proof, .. }
        | PeerRequest::RelayFrom { cert_proof, .. }
        | PeerRequest::RelayNamed { cert_proof, .. }
        | PeerRequest::Farewell { cert_proof, .. }) = &hello.request
        else {
            return None;
        };
        let context = &self.host.context;
        let disk = self.host.disk(hello.disk)?;
        let record = disk.record_cache.record()?;
        let role = record.role(hello.copy);
        if !matches!(role, None | Some(Role::Retired | Role::Discarded))
            || peer.is_some_and(|peer| context.security.is_revoked(peer))
        {
            return None;
        }
        let checked = self.check_forwarder(&disk, peer, cert_proof.as_ref());
        checked.await.ok().map(|_| Redirect {
            host: record.owner.host.clone(),
            copy: record.owner.copy,
            epoch: record.epoch,
            address: context.address_of(&record.owner.host),
        })
    }

    /// Returns the record of the disk `name`, if the peer is making that disk from `template`.
    async fn check_new_disk(
        &self,
        name: &DiskName,
        template: DiskId,
        peer: Option<&Identity>,
    ) -> Result<Arc<DiskRecord>, PeerResponse> {
        let located = self.host.context.locate_name(name).await;
        let new = (located.map_err(|error| PeerResponse::Refused(error.to_string()))?).record;
        let is_requested = new.is_being_filled()
            && matches!(new.origin, Origin::Template { disk, .. } if disk == template)
            && is_owner(peer, new.owner.copy, &new);
        let refusal = PeerResponse::Forbidden("the registry asks for no such copy".into());
        is_requested.then_some(new).ok_or(refusal)
    }

    /// Returns the backup `id`, if the record lists it, the caller as the owner and `copy` as a standby.
    async fn find_backup(
        &self,
        disk: &Disk,
        copy: &LocalCopy,
        peer: Option<&Identity>,
        from: CopyId,
        id: BackupId,
    ) -> Result<Backup, PeerResponse> {
        let find = |record: &DiskRecord| {
            let is_standby = record.role(copy.id()) == Some(Role::Standby);
            (record.backup(id).cloned()).filter(|_| is_standby && is_owner(peer, from, record))
        };
        let record = self.record(disk, |record| find(record).is_some()).await?;
        find(&record).ok_or(PeerResponse::Forbidden(
            "the record asks for no such backup".into(),
        ))
    }

    /// Finds the copy that `hello` names, and waits until its role is known well enough for the
    /// request.
    async fn find(
        &self,
        hello: &PeerHello,
        peer: Option<&Identity>,
    ) -> Result<(Arc<Disk>, Arc<LocalCopy>), PeerResponse> {
        let mut orders = self.host.has_orders.subscribe();
        let disk = loop {
            match self
                .host
                .disk(hello.disk)
                .filter(|disk| disk.record_cache.record().is_some())
            {
                Some(disk) => break disk,
                None => orders
                    .changed()
                    .await
                    .expect("the host keeps the sender alive"),
            }
        };
        if let PeerRequest::Mirror { from, .. } | PeerRequest::Tail { from, .. } = hello.request
            && (disk.record_cache.record()).is_some_and(|record| is_owner(peer, from, &record))
        {
            *disk.owner_called_at.lock() = Some(std::time::Instant::now());
        }
        // This lets a seed be overwritten, so only the owner may cause it.
        if let PeerRequest::Mirror { from, .. } = hello.request
            && disk.copy(hello.copy).is_none()
        {
            let may_call = |record: &DiskRecord| is_owner(peer, from, record);
            if may_call(&*self.record(&disk, may_call).await?) {
                disk.expect_stream(hello.copy);
            }
        }
        // A standby that is lost, or that is made only for the owner's stream, must not hold that owner up.
        if let PeerRequest::Point { .. } | PeerRequest::Tail { .. } | PeerRequest::Image { .. } =
            hello.request
        {
            disk.opened.cancelled().await;
            // A copy that merely cannot be opened may have a tail.
            let is_unopened = disk.unopened.lock().iter().any(|it| it.copy == hello.copy);
            if !(is_unopened && matches!(hello.request, PeerRequest::Tail { .. })) {
                disk.copy(hello.copy).ok_or(PeerResponse::NoPoint)?;
            }
        }
        let copy = disk.await_copy(hello.copy).await;
        let copy = copy.ok_or_else(|| PeerResponse::Refused(disk.why_missing(hello.copy)))?;
        match hello.request {
            PeerRequest::Forward { .. }
            | PeerRequest::Relay { .. }
            | PeerRequest::RelayFrom { .. }
            | PeerRequest::RelayNamed { .. }
            | PeerRequest::Farewell { .. } => {
                // The session checks the outcome. Only the wait for it is needed here.
                copy.ownership().await;
            }
            PeerRequest::Mirror { .. } | PeerRequest::Lane { .. } | PeerRequest::Fetch { .. }
                if !copy.volume.gate().is_refusing() =>
            {
                copy.await_local_role(|local_role| local_role != LocalRole::Unknown)
                    .await;
            }
            _ => {}
        }
        Ok((disk, copy))
    }

    /// Checks that the peer may forward requests for this disk. Returns the guest's identity, if
    /// the peer has a valid proof of the guest's certificate.
    async fn check_forwarder(
        &self,
        disk: &Disk,
        peer: Option<&Identity>,
        cert_proof: Option<&ClientCertProof>,
    ) -> Result<Option<Identity>, PeerResponse> {
        let Some(Identity { name: host, .. }) = peer else {
            return Ok(None);
        };
        let guest =
            cert_proof.map(|cert_proof| self.host.context.security.verify_cert_proof(cert_proof));
        let is_allowed = |record: &DiskRecord| {
            matches!(&guest, Some(Ok(guest)) if check_disk(Some(guest), record).is_ok())
                || record.trusts(host)
        };
        let record = self.record(disk, is_allowed).await?;
        if is_allowed(&record) {
            let guest = guest.and_then(Result::ok);
            // The forwarder has checked the same, unless it is of version 11. A name may have changed since.
            if guest
                .as_ref()
                .is_some_and(|it| it.name == record.name.as_str())
            {
                admit(&self.host.context, guest.as_ref(), &record)
                    .map_err(PeerResponse::Forbidden)?;
            }
            return Ok(guest);
        }
        let refusal = no_part(host, &record.name);
        Err(PeerResponse::Forbidden(match guest {
            Some(Ok(guest)) => format!("{guest} may not open this disk, and {refusal}"),
            Some(Err(error)) => format!(
                "the proof of the guest's certificate is not valid ({error}), and {refusal}"
            ),
            None => refusal,
        }))
    }

    /// Keeps a host from using another host's attachment. A fenced attachment is let through,
    /// so that the gate can answer each of its requests with an error.
    async fn check_attachment(
        &self,
        disk: &Disk,
        copy: &LocalCopy,
        session: &Session,
    ) -> Result<(), PeerResponse> {
        let Some(number) = session.requester.attachment() else {
            return Ok(());
        };
        let is_known = |DiskRecord { attachments, .. }: &DiskRecord| {
            attachments.has_issued(number)
                && !matches!(session.requester, Requester::Run(run) if attachments.has_forgotten(run))
        };
        let record = self.record(disk, is_known).await?;
        let attachments = &record.attachments;
        copy.volume.gate().learn_attachments(attachments);
        if !attachments.has_issued(number) {
            return Err(PeerResponse::Refused(format!(
                "the owner has not heard of attachment {number}"
            )));
        }
        match attachments.get(number) {
            Some(attachment) if attachment.host != session.through => Err(PeerResponse::Forbidden(
                format!("attachment {number} is to {}", attachment.host),
            )),
            _ => Ok(()),
        }
    }

    /// Returns the disk's record. If `suffices` rejects the cached one, the registry is asked for a
    /// newer one first.
    async fn record(
        &self,
        disk: &Disk,
        suffices: impl Fn(&DiskRecord) -> bool,
    ) -> Result<Arc<DiskRecord>, PeerResponse> {
        let known = || {
            disk.record_cache
                .record()
                .ok_or(PeerResponse::Refused("the disk is unknown".into()))
        };
        let record = known()?;
        if !suffices(&record)
            && let Ok(cached_record) = self.host.context.locate(record.id, &record.name).await
        {
            disk.record_cache.learn(cached_record);
        }
        known()
    }
}
