//! Gives a sync standby change records of its own, so that they survive a failover. Both ends are here.
//!
//! ```text
//! owner                                              standby
//!   │ the hello names a backup and a position ─────────▶│ waits until it durably has that position
//!   │◀─────────────────────────────── whether it has begun a record, or had one already
//!   │ the blocks that have changed since the backup ───▶│ confirms its record
//!   │◀─────────────────────────────── an empty value
//! ```
//!
//! No backup waits for this. If it has not happened by the time of a failover, the next backup is a full one.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use tidewater_mirror::Mirror;
use tidewater_ownership::{
    Backup, BackupId, BackupState, CopyLocation, DiskRecord, Mode, Position, Role,
};
use tidewater_transport::Connection;
use tidewater_volume::{block_count, unblock};

use super::BackupError;
use super::exchange::{Exchange, await_point};
use crate::context::Backoff;
use crate::copy::handle::LocalCopy;
use crate::peer::handshake::PeerRequest;

/// The longest pause between two tries. It is a judgement.
const RETRY_MAX: Duration = Duration::from_secs(30);

/// The records that an owner's sync standby should have.
#[derive(Clone)]
struct Wanted {
    standby: CopyLocation,
    mirror: Arc<Mirror>,
    backups: Vec<BackupId>,
}

impl Wanted {
    fn by(owner: &LocalCopy) -> Option<Self> {
        let record = owner.record_cache.record()?;
        let standby = (record.standby.as_ref()).filter(|standby| standby.mode == Mode::Sync)?;
        // The newest backup is the likeliest base of the next.
        let taken =
            (record.tracked_backups().rev()).filter(|it| it.state != BackupState::Beginning);
        let backups = Vec::from_iter(taken.map(|backup| backup.id));
        let mirror = owner.mirror(standby.location.copy);
        Some(Self {
            standby: standby.location.clone(),
            mirror: mirror.filter(|_| !backups.is_empty())?,
            backups,
        })
    }
}

impl PartialEq for Wanted {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.mirror, &other.mirror) && self.backups == other.backups
    }
}

/// Runs beside a copy's task for as long as that does. It acts only while the copy is an owner.
pub(in crate::copy) async fn keep_shared(copy: &LocalCopy) {
    let (mut records, mut status) = (copy.record_cache.subscribe(), copy.status.subscribe());
    loop {
        let wanted = Wanted::by(copy);
        let changed = async {
            while Wanted::by(copy) == wanted {
                tokio::select! {
                    _ = records.changed() => {}
                    _ = status.changed() => {}
                }
            }
        };
        match &wanted {
            None => changed.await,
            // Few copies get here, so the future is kept out of the task of every copy.
            Some(wanted) => tokio::select! {
                () = changed => {}
                never = Box::pin(share_with_each_stream(copy, wanted)) => match never {},
            },
        }
    }
}

/// Offers the records whenever a new stream has caught up, because the standby may have lost its own.
async fn share_with_each_stream(copy: &LocalCopy, wanted: &Wanted) -> Infallible {
    let mut stream = wanted.mirror.status();
    let mut backoff = Backoff::up_to(RETRY_MAX);
    loop {
        stream.wait_for(|stream| stream.is_caught_up).await.ok();
        let shared = async {
            for id in &wanted.backups {
                share(copy, &wanted.standby, *id).await?;
            }
            Ok::<_, BackupError>(())
        };
        match shared.await {
            Ok(()) => drop(stream.wait_for(|stream| !stream.is_connected).await),
            Err(error) => {
                tracing::debug!(%error, "cannot give the standby the backups' change records");
                backoff.pause().await;
            }
        }
    }
}

async fn share(copy: &LocalCopy, standby: &CopyLocation, id: BackupId) -> Result<(), BackupError> {
    let volume = Arc::clone(&copy.volume);
    if !unblock(move || volume.has_change_record(id)).await {
        return Ok(());
    }
    let request = PeerRequest::ChangeRecord {
        from: copy.id(),
        id,
        position: copy.volume.sent_position(),
    };
    let mut exchange = Exchange::dial(copy, standby, request).await?;
    if !exchange.receive::<bool>().await? {
        return Ok(());
    }
    let (volume, standby) = (Arc::clone(&copy.volume), standby.copy);
    let changes = unblock(move || volume.changes_to_share(id, standby));
    if let Some(parts) = changes.await? {
        exchange.send_blocks(&parts).await?;
        exchange.receive::<()>().await?;
        tracing::info!(backup = %id, "the standby has a change record of its own");
    }
    Ok(())
}

/// Runs the standby's end of the exchange.
pub(crate) async fn take_change_record(
    copy: Arc<LocalCopy>,
    id: BackupId,
    position: Position,
    connection: Connection,
) -> io::Result<()> {
    let mut exchange = Exchange::accept(connection).await?;
    await_point(|| copy.volume.replica().durable_position() >= position).await?;
    let volume = Arc::clone(&copy.volume);
    let begun = unblock(move || volume.replica().begin_change_record(id, position)).await?;
    exchange.send(&begun.is_some()).await?;
    let Some(record) = begun else {
        return Ok(());
    };
    let blocks = block_count(copy.volume.size_bytes());
    exchange
        .receive_blocks(blocks, |part| record.add(part))
        .await?;
    let confirmed = unblock(move || {
        copy.drop_unlisted_change_records()?;
        copy.volume.replica().confirm_change_record(&record)
    });
    confirmed.await?;
    exchange.send(&()).await
}

impl LocalCopy {
    /// Has a standby drop the change records that `record` no longer calls for, without waiting for that.
    pub(in crate::copy) fn reconcile_change_records(
        self: &Arc<Self>,
        previous: Option<&DiskRecord>,
        record: &DiskRecord,
    ) {
        let is_listed = |backup: &Backup| is_tracked(record, backup.id);
        let may_have_unlisted = match previous {
            Some(previous) => !previous.tracked_backups().all(is_listed),
            None => self.volume.replica().had_change_records(),
        };
        if may_have_unlisted && record.role(self.id()) == Some(Role::Standby) {
            let copy = Arc::clone(self);
            tidewater_blocking::spawn_blocking(move || {
                if let Err(error) = copy.drop_unlisted_change_records() {
                    tracing::warn!(%error, "cannot drop the change record of a forgotten backup");
                }
            });
        }
    }

    fn drop_unlisted_change_records(&self) -> io::Result<()> {
        let is_listed = |id| (self.record_cache.record()).is_none_or(|it| is_tracked(&it, id));
        self.volume.replica().retain_change_records(is_listed)
    }
}

fn is_tracked(record: &DiskRecord, id: BackupId) -> bool {
    record.tracked_backups().any(|backup| backup.id == id)
}
