//! The NBD exports on the socket that lies beside an attached disk's vhost-user socket.

use std::io;
use std::os::fd::BorrowedFd;

use tidewater_nbd::{Peer, Refusal};
use tidewater_ownership::DiskName;

use super::names::ExportName;
use super::nbd::Exports;

/// The host's exports of one disk. Its clients show no certificate, so they must reach no more than
/// a client of that disk's vhost-user socket does.
#[derive(Debug)]
pub(super) struct OneDisk {
    pub disk: DiskName,
    pub exports: Exports,
}

impl tidewater_nbd::Exports for OneDisk {
    type Device = <Exports as tidewater_nbd::Exports>::Device;

    fn list(&self, _: &Peer) -> Vec<String> {
        Vec::new()
    }

    async fn open(&self, export: &str, peer: &Peer) -> Result<Self::Device, Refusal> {
        let name: ExportName = export.parse()?;
        if name.disk != self.disk || name.attachment.is_none() {
            return Err(Refusal::Forbidden(format!(
                "this socket offers only the export that `tidewater disk attach {}` prints",
                self.disk
            )));
        }
        self.exports.open(export, peer).await
    }

    fn connected(&self, device: &Self::Device, socket: BorrowedFd<'_>) -> io::Result<()> {
        self.exports.connected(device, socket)
    }

    fn thread_group(&self, device: &Self::Device) -> u64 {
        self.exports.thread_group(device)
    }
}
