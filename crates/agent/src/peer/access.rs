//! The rules for who may use a disk. An identity is `None` under `--insecure` and on a Unix socket,
//! and passes every check of identity.

use jiff::Timestamp;
use tidewater_ownership::{CopyId, DiskName, DiskRecord, NAME_NEVER_FREED, name_freed_at};
use tidewater_transport::{Identity, Role, is_volume_name};

use crate::context::Context;

/// Whether `client` may open the export of any backup. The checks below refuse it everything else.
pub(crate) fn reads_backups(client: &Identity) -> bool {
    client.role == Role::Backup
}

/// Refuses a `client` that may open no disk of this name. A guest's certificate is for the disk of its own name, Cinder's
/// is for its volumes, and an operator's is for any.
pub(crate) fn check_name(client: Option<&Identity>, name: &DiskName) -> Result<(), String> {
    let is_allowed = client.is_none_or(|client| match client.role {
        Role::Operator => true,
        Role::Cinder => is_volume_name(name.as_str()),
        _ => client.is(Role::Guest, name.as_str()),
    });
    (is_allowed.then_some(()))
        .ok_or_else(|| format!("only a guest certificate named {name} opens that disk"))
}

/// Refuses a `client` that may not open the disk of `record`. A guest's certificate must name its id, or else be
/// newer than every earlier disk of that name.
pub(crate) fn check_disk(client: Option<&Identity>, record: &DiskRecord) -> Result<(), String> {
    let name = &record.name;
    check_name(client, name)?;
    let Some(guest) = client.filter(|it| it.role == Role::Guest) else {
        return Ok(());
    };
    let freed_at = name_freed_at(record.id)
        .and_then(|millis| Timestamp::from_millisecond(millis.cast_signed()).ok());
    let why = match (&guest.disk_id, freed_at) {
        (Some(id), _) if id.parse() != Ok(record.id) => {
            format!("is for another disk that was called {name}")
        }
        (None, _) if name_freed_at(record.id) == Some(NAME_NEVER_FREED) => {
            format!(
                "names no disk's id, and another disk may have been called {name} when it was issued"
            )
        }
        (None, Some(freed_at)) if guest.issued_at < freed_at => format!(
            "was issued at {}, and another disk may have been called {name} until {freed_at}",
            guest.issued_at
        ),
        _ => return Ok(()),
    };
    // The id is not told to a client that may be a former tenant, who could pass it off as its own disk's.
    Err(format!(
        "this certificate {why}. Issue a new one with `tidewater tls issue --disk-id ID`, and the id that `tidewater disk show {name} --json` prints"
    ))
}

/// Like [`check_disk`], for a client that is about to open the disk. Its certificate is reported.
pub(crate) fn admit(
    context: &Context,
    client: Option<&Identity>,
    record: &DiskRecord,
) -> Result<(), String> {
    check_disk(client, record)?;
    if client.is_some_and(|it| context.certificates.note(it, record.id)) {
        context.report_due.notify_one();
    }
    Ok(())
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
