//! The owner's steps in beginning a backup.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::try_join_all;
use tidewater_api::agent::BackupExport;
use tidewater_ownership::{Backup, BackupId, CopyLocation, DiskRecord, Position};
use tidewater_volume::{
    BlockRange, BlockSet, ChangedBlocks, PackedBlocks, Volume, block_count, unblock,
};
use tokio::time::timeout;

use super::BackupError;
use super::frozen_views::StandbyView;
use crate::copy::handle::LocalCopy;

/// How long an owner may take to learn of a backup and to be serving. It is a judgement, which allows for
/// a restart of the agent or a handoff that is given up.
const SERVING_TIMEOUT: Duration = Duration::from_secs(10);

/// One disk's backup, whose change record has been begun.
#[derive(Debug)]
pub(super) struct Begun {
    pub copy: Arc<LocalCopy>,
    /// A record that lists the backup.
    pub record: Arc<DiskRecord>,
    pub backup: Backup,
    /// The frozen view must be at this position or later.
    pub position: Position,
}

/// The blocks that have been written since a backup's base.
struct Changes {
    /// Every block of the disk, unless the changes are known.
    parts: Vec<PackedBlocks>,
    are_known: bool,
}

/// Takes one instant of the disks that `owners` serve, and returns who exports each of them.
pub(crate) async fn begin_backup(
    owners: Vec<Arc<LocalCopy>>,
    id: BackupId,
) -> Result<Vec<BackupExport>, BackupError> {
    let disks = try_join_all(owners.into_iter().map(|copy| Begun::start(copy, id))).await?;
    if can_use_standbys(&disks) {
        match StandbyView::open_all(&disks).await {
            Ok(frozen_views) => {
                let exports = disks.iter().zip(frozen_views);
                return try_join_all(exports.map(|(disk, it)| disk.export_from_standby(it))).await;
            }
            Err(error) => tracing::warn!(%error, "a backup comes from the owner instead"),
        }
    }
    export_from_owners(&disks).await
}

/// Returns whether the standbys of `disks` can show one instant of them. Several need a common point.
fn can_use_standbys(disks: &[Begun]) -> bool {
    let shares_points = |disk: &Begun| {
        (disks.iter()).all(|other| disk.record.protected_with.contains(&other.record.id))
    };
    // An excused standby's host is about to reboot.
    let is_usable = |disk: &Begun| {
        disk.standby().is_some_and(|it| !disk.has_more_than(it))
            && !disk.record.has_excused_standby()
    };
    (disks.iter()).all(|disk| is_usable(disk) && (disks.len() == 1 || shares_points(disk)))
}

async fn export_from_owners(disks: &[Begun]) -> Result<Vec<BackupExport>, BackupError> {
    let volumes = Vec::from_iter(disks.iter().map(|disk| Arc::clone(&disk.copy.volume)));
    let limits = disks.iter().map(|disk| disk.backup.pinned_bytes_max);
    let first = disks.first().ok_or(BackupError::Gone)?;
    let terms = first.copy.backup_terms(limits.min().unwrap_or_default());
    let frozen_views = unblock(move || Volume::open_owner_views(&volumes, terms));
    let mut exports = Vec::new();
    for (disk, frozen_view) in disks.iter().zip(frozen_views.await?) {
        let changes = disk.confirm(frozen_view.size_bytes()).await?;
        let blocks = ChangedBlocks::new(frozen_view.size_bytes());
        let are_known = changes.are_known;
        let blocks = unblock(move || {
            changes.parts.iter().for_each(|part| blocks.add(part));
            blocks
        });
        let blocks = blocks.await;
        exports.push(BackupExport {
            exporter: disk.record.owner.clone(),
            changed_bytes: are_known.then(|| blocks.len_bytes()),
        });
        (disk.copy.export_backup(&disk.backup, frozen_view, blocks)).await?;
    }
    Ok(exports)
}

impl Begun {
    /// Begins the backup's change record, once the copy's task has acted on a record that lists the
    /// backup and names this copy as the owner. That record was made after the operator's command began,
    /// so this copy has every write that was flushed before then.
    async fn start(copy: Arc<LocalCopy>, id: BackupId) -> Result<Self, BackupError> {
        let mut status = copy.status.subscribe();
        let is_listed = async {
            let listed = status.wait_for(|status| status.backups.contains(&id));
            listed.await.is_ok()
        };
        expect_serving(&copy, is_listed).await?;
        expect_serving(&copy, copy.volume.gate().decided()).await?;
        let record = copy.record_cache.record();
        let record = record.filter(|record| record.owner.copy == copy.id());
        let record = record.ok_or_else(|| not_serving(&copy))?;
        let backup = record.backup(id).ok_or_else(|| not_serving(&copy))?.clone();
        let volume = Arc::clone(&copy.volume);
        let position = unblock(move || volume.begin_change_record(id)).await?;
        Ok(Self {
            copy,
            record,
            backup,
            position,
        })
    }

    /// Returns the disk's standby, unless a verification has found it to differ from the owner.
    pub(super) fn standby(&self) -> Option<&CopyLocation> {
        let standby = &self.record.standby.as_ref()?.location;
        let mut differences = self.record.differences.iter();
        (differences.all(|difference| difference.replica != *standby)).then_some(standby)
    }

    /// Whether `standby` is known to be unable to read a block that the owner can.
    fn has_more_than(&self, standby: &CopyLocation) -> bool {
        let mirror = self.copy.mirror(standby.copy);
        let mut lacking = BlockSet::from_iter(mirror.iter().flat_map(|it| it.peers_unreadable()));
        (self.copy.volume.unreadable().get().into_iter()).for_each(|run| lacking.remove(run));
        !lacking.is_empty()
    }

    async fn export_from_standby(
        &self,
        mut frozen_view: StandbyView,
    ) -> Result<BackupExport, BackupError> {
        let changes = self.confirm(frozen_view.size_bytes()).await?;
        let changed_bytes = frozen_view.export(&changes.parts).await?;
        Ok(BackupExport {
            exporter: frozen_view.standby,
            changed_bytes: changes.are_known.then_some(changed_bytes),
        })
    }

    /// Confirms the backup's change record, and returns the changes since its base. The frozen view, which
    /// has `size_bytes`, must be open.
    async fn confirm(&self, size_bytes: u64) -> Result<Changes, BackupError> {
        let (volume, id) = (Arc::clone(&self.copy.volume), self.backup.id);
        let base = self.record.trusted_base(&self.backup);
        let known = unblock(move || {
            volume.confirm_change_record(id)?;
            io::Result::Ok(base.and_then(|base| volume.changes_since(base)))
        });
        let known = known.await?;
        // A cutover that was sent before the confirmation would pass on an unconfirmed record. While the
        // gate is open, no earlier cutover can succeed.
        expect_serving(&self.copy, self.copy.volume.gate().decided()).await?;
        let every_block = || vec![vec![BlockRange::new(0, block_count(size_bytes))].into()];
        Ok(Changes {
            are_known: known.is_some(),
            parts: known.unwrap_or_else(every_block),
        })
    }
}

/// Fails unless `condition` turns out to hold within [`SERVING_TIMEOUT`].
async fn expect_serving(
    copy: &LocalCopy,
    condition: impl Future<Output = bool>,
) -> Result<(), BackupError> {
    match timeout(SERVING_TIMEOUT, condition).await {
        Ok(true) => Ok(()),
        Ok(false) | Err(_) => Err(not_serving(copy)),
    }
}

fn not_serving(copy: &LocalCopy) -> BackupError {
    BackupError::NotServing(copy.disk_name())
}
