//! Who may do what with a disk. An identity is `None` under `--insecure`, and on a Unix socket.

use tidewater_ownership::{CopyId, DiskName, DiskRecord};
use tidewater_transport::{Identity, Role};

/// A guest's certificate opens its own disk, and an operator's opens any.
pub(crate) fn may_open(client: Option<&Identity>, disk: &DiskName) -> bool {
    client
        .is_none_or(|client| client.role == Role::Operator || client.is(Role::Guest, disk.as_str()))
}

/// Whether `peer` is the host that `record` gives the copy `from`, as the disk's owner.
pub(crate) fn is_owner(peer: Option<&Identity>, from: CopyId, record: &DiskRecord) -> bool {
    let host = record.owner.host.as_str();
    record.owner.copy == from && peer.is_none_or(|peer| peer.is(Role::Host, host))
}

/// Whether `host` may pass requests to the owner on its own word, with no guest to vouch for.
pub(crate) fn has_part(host: &str, record: &DiskRecord) -> bool {
    record.hosts().any(|named| named.as_str() == host)
}

/// Why a host that has no part was refused.
pub(crate) fn no_part(host: &str, disk: &DiskName) -> String {
    format!(
        "{host} has no part in {disk}. Connect over TCP with the disk's certificate, or run \
         `tidewater disk attach {disk} --host {host}`"
    )
}
