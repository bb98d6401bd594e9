//! Helpers with which the repairs build their registry updates.

use tidewater_api::agent::CopyReport;
use tidewater_ownership::{Change, CopyLocation, DiskRecord, Epoch, Move, Origin, Retired};

use super::lost_cas::{LostCasOutcome, lost_cas_outcome};
use crate::cluster::Cluster;
use crate::store::{RegistryUpdate, Versioned};
use crate::{changes, clock};

/// The reason that is shown for a move which a repair has ended.
const ENDED: &str = "it had ended before the registry was restored from a backup";

/// Ends a move that had ended after the backup, and would otherwise start again.
pub(super) fn end_move(
    cluster: &Cluster,
    record: &Versioned<DiskRecord>,
    job: &Move,
) -> Option<RegistryUpdate> {
    let ended = changes::apply_to_record(
        cluster,
        cluster.new_update(),
        record,
        &[Change::Abort(job.id)],
        Some(ENDED),
    );
    ended.ok().map(|(update, _)| update)
}

/// The entry that lists `copy` as retired.
///
/// A standby that may have been promoted is listed with the epoch that it asked for, so that `disk
/// show` and `disk recover` offer it. A promotion discards the former owner's copy at once, and
/// reuses its image for a new standby. So the promoted standby may be the only whole copy left.
pub(super) fn retirement(
    cluster: &Cluster,
    location: CopyLocation,
    copy: &CopyReport,
    discard: bool,
) -> Retired {
    let may_be_promoted = copy.point_taken_at.is_some()
        && lost_cas_outcome(cluster, copy) == Some(LostCasOutcome::Unknown);
    let last = if may_be_promoted {
        copy.epochs.asked
    } else {
        copy.epochs.won
    };
    let owned = (last > Epoch::UNINITIALIZED).then_some(last);
    Retired {
        location,
        owned,
        since: clock::unix_seconds(),
        discard,
        kept: None,
        failed_over_at: None,
    }
}

/// The origin for a rebuilt record. Only an import matters, because its image is outside the data
/// directory.
pub(super) fn origin_of(copy: &CopyReport) -> Origin {
    match copy.imported_path.clone() {
        Some(path) => Origin::Import {
            copy: copy.copy,
            path,
            is_declared_raw: false,
        },
        None => Origin::Zeroes,
    }
}

/// An update that makes one change, or `None` if the record refuses it. A refusal means that the
/// repair does not apply to the record as it is, and the next round looks again.
pub(super) fn single_change(
    cluster: &Cluster,
    record: &Versioned<DiskRecord>,
    change: Change,
) -> Option<RegistryUpdate> {
    changes::apply_to_record(cluster, cluster.new_update(), record, &[change], None)
        .ok()
        .map(|(update, _)| update)
}

/// Edits a record directly, and logs `note`. This is only for repairs that give no copy the right
/// to serve, and so need no [`Change`].
pub(super) fn amend(
    update: RegistryUpdate,
    read: &Versioned<DiskRecord>,
    note: &str,
    repair: impl FnOnce(&mut DiskRecord),
) -> RegistryUpdate {
    let mut record = read.value.clone();
    record.version += 1;
    repair(&mut record);
    update
        .replace(&read.id, Some(read), &record)
        .note(format!("disk {}: {note}", read.name))
}
