//! The alerts about a host's guests and attachments.

use tidewater_api::AlertKind;
use tidewater_ownership::HostName;

use super::alerts::Firing;
use crate::cluster::Cluster;
use crate::fleet::Seconds;

/// How long one end of a migration may have no guest before its attachment counts as left behind.
/// It is a judgement, which allows for a hypervisor to start, and for a script to detach the source.
const VACANT_SECONDS_MAX: Seconds = 15.0;

/// Checks the guests on `host`, and its attachments that have none.
pub(super) fn check_guests(cluster: &Cluster, host: &HostName, firing: &mut Firing) {
    let Some(status) = cluster.host_status(host).filter(|_| cluster.is_up(host)) else {
        return;
    };
    for record in status
        .failing_guests
        .iter()
        .filter_map(|disk| cluster.record(disk).ok())
    {
        let disk = &record.name;
        let message = match record.attachments.live().first() {
            Some(writer) if writer.host != *host => format!(
                "a guest on {host} gets only errors from {disk}, which only the guest on {} may \
                 write. Stop the VM on {host}, and run `tidewater disk detach {disk} --host {host}`",
                writer.host
            ),
            _ => format!(
                "a guest on {host} gets only errors from {disk}, because its unflushed writes may \
                 have been lost or it was fenced. Restart its VM with what `tidewater disk attach \
                 {disk} --host {host}` prints"
            ),
        };
        firing.about_disk(AlertKind::GuestFailing, record, host, message);
    }
    let left_behind = (status.vacant_since.iter())
        .filter(|(_, since)| status.received - **since >= VACANT_SECONDS_MAX)
        .filter_map(|(disk, _)| cluster.record(disk).ok())
        .filter(|record| record.attached.contains(host));
    for record in left_behind {
        let disk = &record.name;
        if let Some(other) = record
            .attachments
            .live()
            .iter()
            .find(|other| other.host != *host)
        {
            let message = format!(
                "{disk} is attached to {}, and a migration or a failover has left it attached to \
                 {host} too, where no guest uses it. Unless a VM is about to migrate there, run \
                 `tidewater disk detach {disk} --host {host}`",
                other.host
            );
            firing.about_disk(AlertKind::AttachmentLeftBehind, record, host, message);
        }
    }
}
