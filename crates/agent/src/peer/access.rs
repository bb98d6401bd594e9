//! The rules for who may use a disk. An identity is `None` under `--insecure` and on a Unix socket,
//! and passes every check of identity.

use tidewater_ownership::{CopyId, DiskName, DiskRecord};
use tidewater_transport::{Identity, Role, is_volume_name};

/// Returns whether `client` may open `disk`. A guest's certificate opens its own disk, Cinder's opens
/// its volumes, and an operator's opens any.
pub(crate) fn may_open(client: Option<&Identity>, disk: &DiskName) -> bool {
    client.is_none_or(|client| match client.role {
        Role::Operator => true,
        Role::Cinder => is_volume_name(disk.as_str()),
        _ => client.is(Role::Guest, disk.as_str()),
    })
}

/// Returns whether `record` names the copy `from` as the owner, and `peer` as that copy's host.
pub(crate) fn is_owner(peer: Option<&Identity>, from: CopyId, record: &DiskRecord) -> bool {
    let host = record.owner.host.as_str();
    record.owner.copy == from && peer.is_none_or(|peer| peer.is(Role::Host, host))
}

/// Returns the message that refuses a host which the disk's record does not name.
pub(crate) fn no_part(host: &str, disk: &DiskName) -> String {
    format!(
        "{host} has no part in {disk}. Connect over TCP with the disk's certificate, or run \
         `tidewater disk attach {disk} --host {host}`"
    )
}
