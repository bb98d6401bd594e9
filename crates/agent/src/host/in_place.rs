//! Runs the [`Migration`] of each copy that an earlier version left in its operator's file.
//!
//! A migration ends by opening the copy anew, much as a restart of the agent would. So it waits for a
//! moment at which that costs no more than a short pause of the guest.

use std::convert::Infallible;
use std::io;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_api::agent::IMAGE_FILE;
use tidewater_ownership::{Role, Validity};
use tidewater_version::Version;
use tidewater_volume::{Migration, unblock};
use tokio::time::sleep;

use super::disk::Disk;
use crate::copy::{self, LocalCopy};

/// The least pause between two tries, and between two looks at what a migration waits for. The constants
/// here are judgements.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// After a try that has failed, the drive is left alone for this many times as long as the try took.
const REST_FACTOR: u32 = 10;
/// The guest waits for the last round, which takes about as long as the one before. That may take this long
/// for each round so far, so that a busy guest gets a longer pause instead of none.
const ROUND_TIME_STEP: Duration = Duration::from_millis(50);
const ROUNDS_MAX: u32 = 40;
/// No operator has asked for a migration, so it leaves this fraction of its drive free for the thin disks
/// there. It is the level of `host_space_low`.
const SPARE_DIVISOR: u64 = 10;

/// What a copy that is in place shows of its migration.
#[derive(Debug, Default)]
pub(crate) struct InPlace {
    /// Why the last try failed.
    pub problem: Mutex<Option<String>>,
    /// The same copy, once a migration has opened it anew with every write.
    pub reopened: OnceLock<Arc<LocalCopy>>,
}

fn is_due(copy: &LocalCopy) -> bool {
    copy.volume.identity().is_in_place() && copy.volume.epochs().validity == Validity::Live
}

impl Disk {
    pub(super) async fn migrate_copies_in_place(&self) -> Infallible {
        let mut copies = self.copies.subscribe();
        let mut versions = self.context.cluster_version.subscribe();
        loop {
            let due = copies
                .borrow_and_update()
                .values()
                .find(|it| is_due(it))
                .cloned();
            match due {
                None => copies.changed().await.expect("the disk keeps the sender"),
                Some(_) if *versions.borrow_and_update() < Some(Version::OWN_IMAGES) => {
                    drop(due);
                    versions
                        .changed()
                        .await
                        .expect("the context keeps the sender");
                }
                // Few disks need this, so it is kept out of the task of every disk.
                Some(copy) => sleep(Box::pin(self.try_to_migrate(copy)).await).await,
            }
        }
    }

    /// Makes one try, and returns the pause before the next.
    async fn try_to_migrate(&self, copy: Arc<LocalCopy>) -> Duration {
        if !self.may_migrate(&copy) {
            return RETRY_INTERVAL;
        }
        let _turn = copy.drive.migrating.lock().await;
        let began = Instant::now();
        let problem = self.migrate(&copy).await.err().map(|it| it.to_string());
        if let Some(current) = self.copy(copy.id()) {
            let before = std::mem::replace(&mut *current.in_place.problem.lock(), problem.clone());
            if let (None, Some(why)) = (before, problem) {
                let disk = &copy.volume.identity().name;
                tracing::warn!(%disk, why, "a copy stays in its imported file for now");
            }
        }
        RETRY_INTERVAL.max(began.elapsed() * REST_FACTOR)
    }

    /// Whether `copy` is known to be current, and opening it anew would disturb no move.
    fn may_migrate(&self, copy: &Arc<LocalCopy>) -> bool {
        let is_open = (self.copy(copy.id())).is_some_and(|open| Arc::ptr_eq(&open, copy));
        let is_settled = self.record_cache.record().is_some_and(|record| {
            let is_at_work = match record.role(copy.id()) {
                Some(Role::Owner) => copy.volume.gate().is_open(),
                role => role == Some(Role::Standby),
            };
            is_at_work && record.foreground_move().is_none()
        });
        is_open && is_due(copy) && is_settled && !copy.volume.is_in_doubt()
    }

    /// Migrates `copy`, unless something comes up that the migration has to give way to.
    async fn migrate(&self, copy: &Arc<LocalCopy>) -> io::Result<()> {
        let share = self.context.drives.share_of(copy.drive.device);
        let (volume, drive) = (Arc::clone(&copy.volume), Arc::clone(&copy.drive));
        let begin = move || {
            let spare_bytes = drive.space().capacity_bytes / SPARE_DIVISOR;
            Migration::begin(&volume, Path::new(IMAGE_FILE), &share.queue, spare_bytes)
        };
        // Deleting a copy must not race with the making of a file in its directory.
        let busy = self.busy.lock().await;
        if !self.may_migrate(copy) {
            return Ok(());
        }
        let mut migration = unblock(begin).await?;
        drop(busy);

        let (mut rounds, mut round_began) = (0, Instant::now());
        let given_up = loop {
            if !self.may_migrate(copy) {
                break Ok(());
            }
            let has_ended_round;
            (has_ended_round, migration) = unblock(move || (migration.step(), migration)).await;
            match has_ended_round {
                Ok(true) => rounds += 1,
                Ok(false) => continue,
                Err(error) => break Err(error),
            }
            let is_short = round_began.elapsed() <= ROUND_TIME_STEP * rounds;
            if !is_short && rounds >= ROUNDS_MAX {
                break Err(io::Error::other(
                    "it is written faster than it can be copied",
                ));
            } else if is_short && self.may_reopen(copy).await {
                let _busy = self.busy.lock().await;
                if self.may_migrate(copy) {
                    return self.finish_migration(copy, migration).await;
                }
            } else if is_short {
                sleep(RETRY_INTERVAL).await;
                rounds -= 1;
            }
            round_began = Instant::now();
        };
        unblock(move || drop(migration)).await;
        given_up
    }

    /// Whether no reader would be given up, and a controller answers, without which an owner cannot serve again.
    async fn may_reopen(&self, copy: &LocalCopy) -> bool {
        let identity = copy.volume.identity();
        let located = self.context.locate(identity.disk, &identity.name);
        !copy.holds_instant() && located.await.is_ok()
    }

    /// Closes `old`, ends its migration, and opens it anew. Guests' requests wait meanwhile.
    async fn finish_migration(&self, old: &Arc<LocalCopy>, migration: Migration) -> io::Result<()> {
        let closed = copy::stop(old).await.map_err(io::Error::other);
        let is_closed = closed.is_ok();
        let finish = move || closed.and_then(|()| migration.finish(Path::new(IMAGE_FILE)));
        let finished = unblock(finish).await;
        if !is_closed {
            self.close(old.id()).await;
        }
        match self.open(old.id()).await {
            Ok(Some(stored)) => {
                stored.drive.remember(stored.volume.identity());
                let has_every_write = is_closed && !stored.volume.lost_writes();
                self.adopt(stored).await;
                if let Some(new) = self.copy(old.id()).filter(|_| has_every_write) {
                    old.in_place.reopened.get_or_init(|| new);
                }
                old.volume.refuse();
            }
            // The disk's task opens it again, and reports why it cannot.
            _ => {
                self.close(old.id()).await;
                self.attention.notify_one();
            }
        }
        self.context.report_due.notify_one();
        let (disk, file) = (finished?.name, old.volume.identity().image.display());
        tracing::info!(%disk, %file, "the copy has an image of its own, and no longer needs its imported file");
        Ok(())
    }
}
