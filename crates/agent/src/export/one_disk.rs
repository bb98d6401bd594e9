//! The NBD exports on the socket that lies beside an attached disk's vhost-user socket.

use std::io;
use std::ops::Range;
use std::os::fd::BorrowedFd;

use tidewater_api::libvirt::TRIAL_EXPORTS;
use tidewater_device::{BlockDevice, Error, Reply, Request};
use tidewater_nbd::{Peer, Refusal};
use tidewater_ownership::{AttachmentNumber, DiskName, Requester};

use super::names::ExportName;
use super::nbd::Exports;
use super::owner_proxy::{Follower, OwnerProxy};
use super::second_writers::Queue;
use crate::context::{GuestActivity, GuestEntry};
use crate::host::GuestConnection;

/// The host's exports of one disk. Its clients show no certificate, so they must reach no more than
/// a client of that disk's vhost-user socket does.
#[derive(Debug)]
pub(super) struct OneDisk {
    pub disk: DiskName,
    pub exports: Exports,
}

/// The device behind one connection to that socket.
#[derive(Debug)]
pub(super) enum Device {
    Serving {
        export: Box<Queue>,
        /// A plain export only reads and flushes, and its client is no run.
        is_plain: bool,
    },
    /// Only reads, in the name of one of this host's attachments, and is no run. So it shows whether that attachment's
    /// guest would be served, with no word from a controller.
    Trial(Box<Follower>),
    /// Writes of the session that the export's name gives may have been lost, so every request fails.
    /// Other sockets refuse such a name. But QEMU would keep trying it for all of its reconnect delay,
    /// and meanwhile would hold up the guest, even one that still runs on its original disk.
    Failing {
        size_bytes: u64,
        _guest: GuestEntry,
        _counted: GuestConnection,
    },
}

fn lost_writes() -> Error {
    Error::Io("unflushed writes may have been lost".into())
}

impl OneDisk {
    /// The device for `name`, if that is the trial of one of this host's attachments.
    fn trial(&self, name: &str) -> Option<Device> {
        let (disk, number) = name.strip_prefix(TRIAL_EXPORTS)?.split_once('/')?;
        let number: AttachmentNumber = number.parse().ok()?;
        let (known, record) =
            (self.exports.find(&self.disk)).filter(|_| disk == self.disk.as_str())?;
        let host = &self.exports.0;
        // One that has ended may have been another host's, and is refused every read.
        let is_own = (record.attachments.get(number)).map_or_else(
            || record.attachments.has_issued(number),
            |it| it.host == *host.context.name(),
        );
        let cached_record = known.record_cache.cached_record().filter(|_| is_own)?;
        let proxy = OwnerProxy::new(host, cached_record, Requester::Attached(number));
        Some(Device::Trial(
            Follower::new(proxy.relying_on_nothing()).into(),
        ))
    }

    /// The device for `name`, if its write session is known to have ended.
    fn failing(&self, name: &ExportName) -> Option<Device> {
        let (_, record) = self.exports.find(&self.disk)?;
        record.has_session_ended(name.write_session?).then(|| {
            let host = &self.exports.0;
            let guest = host.context.guests.add(record.id, &self.disk);
            *guest.lock() = GuestActivity::Failing;
            Device::Failing {
                size_bytes: record.size_bytes,
                _guest: guest,
                _counted: host.count_guest(record.id, &self.disk),
            }
        })
    }
}

impl tidewater_nbd::Exports for OneDisk {
    type Device = Device;

    fn list(&self, _: &Peer) -> Vec<String> {
        Vec::new()
    }

    async fn open(&self, export: &str, peer: &Peer) -> Result<Self::Device, Refusal> {
        if let Some(trial) = self.trial(export) {
            return Ok(trial);
        }
        let name: ExportName = export.parse()?;
        if name.disk != self.disk || !name.follows {
            return Err(Refusal::Forbidden(format!(
                "this socket offers only the export that `tidewater disk attach {0}` prints, and \
                 follow/{0} for reading",
                self.disk
            )));
        }
        if let Some(failing) = self.failing(&name) {
            return Ok(failing);
        }
        Ok(Device::Serving {
            export: Box::new(self.exports.open(export, peer).await?),
            is_plain: name.attachment.is_none(),
        })
    }

    fn connected(&self, device: &Self::Device, socket: BorrowedFd<'_>) -> io::Result<()> {
        match device {
            Device::Serving { export, .. } => self.exports.connected(export, socket),
            Device::Trial(_) | Device::Failing { .. } => Ok(()),
        }
    }

    fn thread_group(&self, device: &Self::Device) -> u64 {
        match device {
            Device::Serving { export, .. } => self.exports.thread_group(export),
            Device::Trial(_) | Device::Failing { .. } => 0,
        }
    }

    async fn next_thread_group(&self, device: &Self::Device, group: u64) -> u64 {
        match device {
            Device::Serving { export, .. } => self.exports.next_thread_group(export, group).await,
            Device::Trial(_) | Device::Failing { .. } => std::future::pending().await,
        }
    }

    async fn leave_thread(&self, device: &Self::Device) {
        if let Device::Serving { export, .. } = device {
            self.exports.leave_thread(export).await;
        }
    }
}

impl BlockDevice for Device {
    fn size_bytes(&self) -> u64 {
        match self {
            Self::Serving { export, .. } => export.size_bytes(),
            Self::Trial(follower) => follower.size_bytes(),
            Self::Failing { size_bytes, .. } => *size_bytes,
        }
    }

    fn is_read_only(&self) -> bool {
        matches!(self, Self::Serving { is_plain: true, .. } | Self::Trial(_))
    }

    async fn zero_in_place(&self, bytes: Range<u64>, fua: bool) -> Result<Reply, Error> {
        match self {
            Self::Serving { export, .. } => export.zero_in_place(bytes, fua).await,
            Self::Trial(_) => Err(Error::ReadOnly),
            Self::Failing { .. } => Err(lost_writes()),
        }
    }

    async fn execute(&self, request: Request) -> Result<Reply, Error> {
        match self {
            Self::Serving { export, .. } => export.execute(request).await,
            Self::Trial(follower) => match request {
                Request::Read { .. } => follower.execute(request).await,
                _ => Err(Error::ReadOnly),
            },
            Self::Failing { .. } => Err(lost_writes()),
        }
    }

    fn start(&self) {
        if let Self::Serving { export, .. } = self {
            export.start();
        }
    }

    fn note_goodbye(&self) {
        if let Self::Serving { export, .. } = self {
            export.note_goodbye();
        }
    }

    fn hang_up(&self) {
        match self {
            Self::Serving { export, .. } => export.hang_up(),
            Self::Trial(follower) => follower.hang_up(),
            Self::Failing { .. } => {}
        }
    }

    fn poll_standbys(&self) -> bool {
        super::poll_standbys()
    }

    fn probe_client(&self, send: impl FnOnce()) {
        if let Self::Serving { export, .. } = self {
            export.probe_client(send);
        }
    }
}
