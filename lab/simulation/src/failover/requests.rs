//! The guests' requests, which run through the real `Volume::execute`, and the checks on replies.

use std::sync::Arc;
use std::task::Poll;

use futures_util::FutureExt;
use futures_util::future::LocalBoxFuture;
use tidewater_device::{Error, Reply, Request, SECTOR_BYTES};
use tidewater_ownership::{AttachMode, AttachmentNumber, Change, Epoch, Requester};
use tidewater_volume::{Volume, WriteOp};

use super::ledger::Versions;
use super::{Cluster, FIRST_OWNER, STANDBY};
use crate::guest::{Stamps, changes, random_write, stamps_of};

/// This is enough for writes, a flush and a read to overlap.
const REQUESTS_IN_PROGRESS_MAX: usize = 5;

/// A guest's request that has no reply yet.
pub(super) struct PendingRequest {
    kind: Kind,
    /// The versions that a write makes. For a flush or a read, they are the versions that had been
    /// acknowledged when it was submitted.
    versions: Versions,
    attachment: Option<AttachmentNumber>,
    /// Whether a later attachment had written before this request was submitted.
    is_superseded: bool,
    /// Whether the registry had already given the disk to the other host.
    is_after_promotion: bool,
    reply: LocalBoxFuture<'static, Result<Reply, Error>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Kind {
    Write { fua: bool },
    Flush,
    Read,
}

/// What the standby held when it first served.
pub(super) struct Takeover {
    found: Stamps,
    admits_loss: bool,
}

fn read_all(volume: &Volume) -> Request {
    let length = u32::try_from(volume.size_bytes()).expect("simulated disks are small");
    Request::Read { offset: 0, length }
}

impl Cluster {
    /// Submits a random request to `node`, if that host has begun to serve since it started.
    pub(super) fn submit(&mut self, node: usize) {
        let is_after_promotion = node == FIRST_OWNER && self.has_standby_won();
        let attachment = self.random_attachment();
        let target = &mut self.nodes[node];
        if !target.has_opened || target.requests.len() >= REQUESTS_IN_PROGRESS_MAX {
            return;
        }
        let volume = Arc::clone(&target.host.volume);
        let ledger = &mut self.ledgers[node];
        let (kind, versions, request) = match fastrand::u8(..12) {
            0 => (Kind::Flush, ledger.acknowledged(), Request::Flush),
            1 => (Kind::Read, ledger.acknowledged(), read_all(&volume)),
            choice => {
                let write = random_write(self.sectors);
                let overlaps = target
                    .requests
                    .iter()
                    .filter(|pending| matches!(pending.kind, Kind::Write { .. }))
                    .flat_map(|pending| &pending.versions)
                    .any(|(sector, _)| write.bytes().contains(&(*sector as u64 * SECTOR_BYTES)));
                if overlaps {
                    return;
                }
                let fua = choice == 2;
                let versions = ledger.submit(changes(&write));
                let request = match write {
                    WriteOp::Data { offset, data } => Request::Write { offset, data, fua },
                    WriteOp::Zero { offset, length } => Request::Zero {
                        offset,
                        length,
                        fua,
                    },
                };
                (Kind::Write { fua }, versions, request)
            }
        };
        let requester = attachment.map_or(Requester::Plain, Requester::Attached);
        let reply = async move {
            let hung_up = std::future::pending();
            volume.execute(requester, request, hung_up).await
        };
        target.requests.push(PendingRequest {
            kind,
            versions,
            attachment,
            is_superseded: attachment < self.newest_writer,
            is_after_promotion,
            reply: reply.boxed_local(),
        });
    }

    /// Polls any one of the requests on `node`, and checks its reply if it has one.
    pub(super) fn poll_request(&mut self, node: usize) {
        let target = &mut self.nodes[node];
        if target.requests.is_empty() {
            return;
        }
        let place = fastrand::usize(..target.requests.len());
        let Poll::Ready(reply) = self.pool.poll(&mut target.requests[place].reply) else {
            return;
        };
        let request = target.requests.swap_remove(place);
        trace!("  {:?} ends: {:?}", request.kind, reply.as_ref().err());
        match reply {
            Ok(reply) if !target.host.disk.is_down() => self.check_reply(node, &request, reply),
            Err(Error::Fenced | Error::ReadOnly | Error::NotOwner) => {
                if matches!(request.kind, Kind::Write { .. }) {
                    self.ledgers[node].refuse(&request.versions);
                }
            }
            // A write that has failed, or whose host has crashed, may or may not have landed.
            Ok(_) | Err(_) => {}
        }
    }

    fn check_reply(&mut self, node: usize, request: &PendingRequest, reply: Reply) {
        assert!(
            !request.is_after_promotion,
            "the old owner acknowledges nothing after a promotion"
        );
        let ledger = &mut self.ledgers[node];
        match (request.kind, reply) {
            (Kind::Write { fua }, _) => {
                assert!(
                    !request.is_superseded,
                    "a guest cannot write once its successor has written"
                );
                self.newest_writer = self.newest_writer.max(request.attachment);
                ledger.acknowledge(&request.versions);
                if fua {
                    ledger.flush(&request.versions);
                }
            }
            (Kind::Flush, _) => ledger.flush(&request.versions),
            (Kind::Read, Reply::Data(data)) => {
                let promise = "a read sees every acknowledged write";
                ledger.expect_at_least(&stamps_of(&data), &request.versions, promise);
            }
            (Kind::Read, other) => panic!("a read returns data, and not {other:?}"),
        }
        // The standby may have confirmed a request just before it fenced the owner. The reply can
        // then come after the failover, which is correct only if the new owner has that write.
        if let (FIRST_OWNER, Some(takeover)) = (node, &self.takeover) {
            ledger.expect_kept(&takeover.found, takeover.admits_loss);
        }
    }

    /// Checks the disk of `node`, which has just opened its gate for the first time since it
    /// started. `no_loss_since` is from the record that gave it the epoch.
    pub(super) fn check_new_owner(&mut self, node: usize, no_loss_since: Epoch) {
        let host = &self.nodes[node].host;
        let request = read_all(&host.volume);
        let read = host
            .volume
            .execute(Requester::Plain, request, std::future::pending());
        let found = match host.disk.without_faults(|| read.now_or_never()) {
            Some(Ok(Reply::Data(data))) => stamps_of(&data),
            // The owner serves nothing until it has been opened anew, and is checked then.
            Some(Err(error)) if error.to_string().contains("syncing the image failed") => {
                return host.disk.crash(crate::Fault::Kill);
            }
            other => panic!("an owner answers a read: {other:?}"),
        };
        let admits_loss = no_loss_since > self.no_loss_since;
        assert!(
            !admits_loss || host.disk.has_met_fault(),
            "an owner admits a loss only after a power cut or a storage fault on its host"
        );
        // Earlier faults justify no later admission, unless the image is still failed. The next
        // process must then admit that failure.
        if host.volume.image().failure().is_none() {
            host.disk.forget_faults();
        }
        self.no_loss_since = no_loss_since;
        if node == STANDBY && self.takeover.is_none() {
            self.ledgers[STANDBY] = self.ledgers[FIRST_OWNER].clone();
            let found = found.clone();
            self.takeover = Some(Takeover { found, admits_loss });
        }
        self.ledgers[node].expect_kept(&found, admits_loss);
        self.ledgers[node].continue_from(&found);
    }

    /// Attaches the disk to one of three hosts, by force or for a live migration, or ends such a migration.
    pub(super) fn attach(&mut self) {
        let host = format!("guest-host-{}", fastrand::u8(..3));
        let host: tidewater_ownership::HostName = host.parse().expect("the name is valid");
        let mode = crate::random::any(&[AttachMode::Force, AttachMode::Successor]);
        let before = self.registry.record().attachments.clone();
        // A successor that has been given time to send requests is handed over to, or else replaced.
        if let Some(successor) = before.successor().filter(|_| fastrand::bool()) {
            self.registry.compare_and_swap(&Change::HandOver {
                from: before.holder().map(|holder| holder.run()),
                to: successor.number,
            });
        } else if self
            .registry
            .compare_and_swap(&Change::Attach(host.clone(), mode))
            && let Some(attachment) = self.registry.record().attachments.on(&host)
        {
            self.attachments.push(attachment.number);
        }
    }

    /// Chooses the newest guest, or sometimes the one before it. `None` is the plain export.
    fn random_attachment(&self) -> Option<AttachmentNumber> {
        let age = usize::from(fastrand::u8(..4) == 0);
        self.attachments.iter().rev().nth(age).copied()
    }
}
