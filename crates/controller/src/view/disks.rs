//! Disks as operators see them.

use tidewater_api::agent::{CopyState, IMAGE_FILE, copy_directory};
use tidewater_api::{CopyRole, Disk, DiskCopy};
use tidewater_ownership::{CopyLocation, DiskRecord, HostName, Role};

use super::Cluster;

impl Cluster {
    pub(crate) fn disk(&self, record: &DiskRecord) -> Disk {
        let owner = self.copy_report(&record.owner);
        let attachments = record.attachments();
        let fenced = record
            .attached
            .iter()
            .filter(|host| attachments.on(host).is_none());
        Disk {
            name: record.name.clone(),
            id: record.id,
            size_bytes: record.size_bytes,
            epoch: record.epoch,
            owner: record.owner.host.clone(),
            attach_uri: self.uri(&record.owner.host, format_args!("follow/{}", record.name)),
            copies: record
                .copies()
                .filter_map(|part| self.copy(record, part))
                .collect(),
            standby: self.standby(record),
            vm: record.vm.clone(),
            attached: attachments
                .live()
                .iter()
                .map(|attachment| attachment.host.clone())
                .collect(),
            fenced: fenced.cloned().collect(),
            moving: record.moving.as_ref().map(|job| job.id),
            serving: self.is_serving(record),
            waiting: self.owner_wait(record),
            allocated_bytes: owner.map_or(0, |copy| copy.allocated_bytes),
            write_bytes_per_second: owner
                .filter(|_| self.is_up(&record.owner.host))
                .map_or(0, |copy| copy.write_bytes_per_second),
            recovered_from: None,
        }
    }

    fn copy(
        &self,
        record: &DiskRecord,
        (location, role): (&CopyLocation, Role),
    ) -> Option<DiskCopy> {
        let (role, epoch) = match role {
            Role::Owner => (CopyRole::Owner, record.epoch),
            Role::Incoming => (CopyRole::Incoming, record.epoch),
            Role::Standby => (CopyRole::Standby, record.epoch),
            Role::Retired if self.is_missing(location) => return None,
            Role::Retired => (
                CopyRole::Stale,
                record
                    .retired
                    .iter()
                    .find(|it| it.location == *location)?
                    .owned?,
            ),
            Role::Discarded => return None,
        };
        let path = record.imported_path(location.copy).cloned().or_else(|| {
            let data_directory = &self
                .catalog
                .hosts
                .get(&location.host)?
                .registration
                .data_directory;
            Some(copy_directory(data_directory, location.copy).join(IMAGE_FILE))
        });
        let problem = self.copy_report(location).and_then(|copy| {
            copy.error.clone().or(match copy.state {
                CopyState::Quarantined => Some("quarantined".to_owned()),
                CopyState::Missing => Some("missing".to_owned()),
                _ => None,
            })
        });
        let kept = record.keep_reason(location.copy).map(super::kept::explain);
        let problem = problem.or(kept.map(|why| format!("kept, because {why}")));
        Some(DiskCopy {
            host: location.host.clone(),
            role,
            epoch,
            uri: self.uri(&location.host, &record.name),
            path: path.unwrap_or_default(),
            problem,
        })
    }

    /// The URI of one of `host`'s exports. Its scheme tells a client whether to use TLS.
    pub(crate) fn uri(&self, host: &HostName, export: impl std::fmt::Display) -> String {
        let address = self
            .catalog
            .hosts
            .get(host)
            .map(|it| it.registration.nbd_address.as_str());
        let scheme = if self.uses_tls { "nbds" } else { "nbd" };
        format!("{scheme}://{}/{export}", address.unwrap_or(host.as_str()))
    }
}
