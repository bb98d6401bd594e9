//! Runs the [`Migration`] of each copy that the orders send to another drive.
//!
//! A migration ends by opening the copy anew, much as a restart of the agent would. So it waits for a
//! moment at which that costs no more than a short pause of the guest.

use std::convert::Infallible;
use std::io;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use tidewater_ownership::{DriveId, Role, Validity};
use tidewater_volume::storage::is_out_of_space;
use tidewater_volume::{Migration, unblock};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::copy_store::CopyStore;
use super::disk::Disk;
use super::relocation;
use crate::copy::{self, LocalCopy};

/// The least pause between two tries, and between two looks at what a migration waits for. The constants
/// here are judgements.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// How long a relocation that has failed is reported as such, so that the controller tries another host.
const FAILURE_TIME: Duration = Duration::from_secs(30);
/// The guest waits for the last round, which takes about as long as the one before. That may take this long
/// for each round so far, so that a busy guest gets a longer pause instead of none.
const ROUND_TIME_STEP: Duration = Duration::from_millis(50);
const ROUNDS_MAX: u32 = 40;
/// How often a relocation that waits for its destination asks whether that is still in use.
pub(super) const WATCH_INTERVAL: Duration = Duration::from_millis(100);

/// What a copy shows of its migration.
#[derive(Debug, Default)]
pub(crate) struct Migrating {
    /// The same copy, once a migration has opened it anew with every write.
    pub reopened: OnceLock<Arc<LocalCopy>>,
}

/// The drive that gets the new image. All of a migration's work on it passes through [`Destination::run`].
struct Destination {
    store: CopyStore,
    goal: DriveId,
    /// The work that has been started, including any that was given up and has yet to return.
    work: JoinSet<()>,
}

impl Destination {
    /// Runs `work`, which may block. A relocation stops waiting for it once the drive has failed, hangs or is
    /// retired, so `work` must be harmless if it goes on after the copy has been opened anew.
    async fn run<T: Send + 'static>(
        &mut self,
        work: impl FnOnce(&CopyStore) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (store, (sender, mut result)) = (self.store.clone(), tokio::sync::oneshot::channel());
        let _making = Arc::clone(&store.drive.making);
        self.start(move || drop(sender.send(work(&store))));
        loop {
            if let Ok(result) = tokio::time::timeout(WATCH_INTERVAL, &mut result).await {
                self.await_work().await;
                return result.map_err(io::Error::other)?;
            }
            if let Err(error) = self.expect_usable() {
                // Dropping a result that has just arrived may block too.
                self.start(move || drop(result));
                return Err(error);
            }
        }
    }

    fn start(&mut self, work: impl FnOnce() + Send + 'static) {
        let job = tidewater_blocking::spawn_blocking(work);
        self.work.spawn(async { drop(job.await) });
    }

    fn expect_usable(&self) -> io::Result<()> {
        if relocation::is_usable(&self.store) {
            return Ok(());
        }
        let path = self.store.drive.path.display();
        Err(io::Error::other(format!(
            "the drive at {path} has failed, hangs or is retired"
        )))
    }

    /// Gives `migration` up, without waiting for the drive.
    fn give_up(&mut self, migration: Migration) {
        self.start(move || drop(migration));
    }

    async fn await_work(&mut self) {
        while self.work.join_next().await.is_some() {}
    }
}

impl Disk {
    pub(super) async fn migrate_copies(&self) -> Infallible {
        let mut copies = self.copies.subscribe();
        let mut orders = self.context.drives.orders.subscribe();
        loop {
            let with_goal = |copy: &Arc<LocalCopy>| Some((self.goal(copy)?, Arc::clone(copy)));
            let due = copies.borrow_and_update().values().find_map(with_goal);
            match due {
                // Few disks need this, so it is kept out of the task of every disk.
                Some((goal, copy)) => Box::pin(self.try_to_migrate(copy, goal)).await,
                None => tokio::select! {
                    _ = copies.changed() => {}
                    _ = orders.changed() => {}
                },
            }
        }
    }

    fn goal(&self, copy: &LocalCopy) -> Option<DriveId> {
        if copy.volume.epochs().validity != Validity::Live {
            return None;
        }
        let to = *self
            .context
            .drives
            .orders
            .borrow()
            .relocations
            .get(&copy.id())?;
        (copy.drive.id() != Some(to)).then_some(to)
    }

    /// Makes one try, and the pause that must follow it.
    async fn try_to_migrate(&self, copy: Arc<LocalCopy>, goal: DriveId) {
        let turn = copy.drive.migrating.lock().await;
        let to = (self.context.drives.usable().into_iter()).find(|it| it.id() == Some(goal));
        let Some(to) = to.filter(|_| self.may_migrate(&copy, goal)) else {
            drop(turn);
            return sleep(RETRY_INTERVAL).await;
        };
        let (id, disk) = (copy.id(), copy.disk_name());
        let store = CopyStore::new(&self.context, &to);
        let mut destination = Destination {
            store,
            goal,
            work: JoinSet::new(),
        };
        let migrated = self.migrate(&copy, goal, &mut destination).await;
        let from = Arc::clone(&copy.drive);
        to.arriving.lock().remove(&id);
        let rest = match migrated {
            Err(error) => {
                let why = error.to_string();
                tracing::warn!(%disk, why, "a copy stays on its drive for now");
                // Either drive may have failed, and the space of such a drive is not reported.
                for drive in [&from, &to] {
                    drive.arriving.lock().insert(id, Err(why.clone()));
                }
                FAILURE_TIME
            }
            Ok(()) => Duration::ZERO,
        };
        drop(turn);
        drop(copy);
        self.context.report_due.notify_one();
        // Work that was given up must not meet the next try. This task outlives a disk that leaves the host.
        let clean_up = tokio::spawn(async move {
            destination.await_work().await;
            unblock(move || relocation::remove_unfinished(&destination.store, id)).await;
            sleep(rest).await;
            for drive in [from, to] {
                drive.arriving.lock().remove(&id);
            }
        });
        clean_up.await.ok();
    }

    /// Whether `copy` still has this `goal`, is known to be current, and opening it anew would disturb no move.
    fn may_migrate(&self, copy: &Arc<LocalCopy>, goal: DriveId) -> bool {
        let is_open = (self.copy(copy.id())).is_some_and(|open| Arc::ptr_eq(&open, copy));
        let is_settled = self.record_cache.record().is_some_and(|record| {
            let is_at_work = match record.role(copy.id()) {
                Some(Role::Owner) => copy.volume.gate().is_open(),
                role => role == Some(Role::Standby),
            };
            is_at_work && record.foreground_move().is_none()
        });
        is_open && self.goal(copy) == Some(goal) && is_settled && !copy.volume.is_in_doubt()
    }

    /// Migrates `copy`, unless something comes up that the migration has to give way to.
    async fn migrate(
        &self,
        copy: &Arc<LocalCopy>,
        goal: DriveId,
        to: &mut Destination,
    ) -> io::Result<()> {
        let drive = Arc::clone(&to.store.drive);
        let show_progress = |bytes| {
            drive.arriving.lock().insert(copy.id(), Ok(bytes));
        };
        show_progress(0);
        self.context.report_due.notify_one();
        let Some(mut migration) = self.begin_migration(copy, goal, to).await? else {
            return Ok(());
        };

        let (mut rounds, mut round_began) = (0, Instant::now());
        let given_up = loop {
            if !self.may_migrate(copy, goal) {
                break Ok(());
            }
            let (has_ended_round, bytes);
            let step = move |_: &CopyStore| {
                Ok((migration.step()?, migration.allocated_bytes(), migration))
            };
            (has_ended_round, bytes, migration) = to.run(step).await?;
            show_progress(bytes);
            if !has_ended_round {
                continue;
            }
            if rounds == 0 {
                let source = Arc::clone(copy);
                let copied = to.run(move |store| relocation::copy_replaced_blocks(&source, store));
                if let Err(error) = copied.await {
                    break Err(error);
                }
            }
            rounds += 1;
            let is_short = round_began.elapsed() <= ROUND_TIME_STEP * rounds;
            if !is_short && rounds >= ROUNDS_MAX {
                break Err(io::Error::other(
                    "it is written faster than it can be copied",
                ));
            } else if is_short && self.may_reopen(copy).await {
                let _busy = self.busy.lock().await;
                let source = Arc::clone(copy);
                if !unblock(move || relocation::has_files(&source)).await {
                    break Err(io::Error::other(
                        "its files have been deleted, so only a move to another host can save it",
                    ));
                } else if self.may_migrate(copy, goal) {
                    return self.finish_migration(copy, migration, to).await;
                }
            } else if is_short {
                sleep(RETRY_INTERVAL).await;
                rounds -= 1;
            }
            round_began = Instant::now();
        };
        to.give_up(migration);
        given_up
    }

    /// Makes the draft, once the drive has room for it. Returns `None` if the migration has to give way.
    async fn begin_migration(
        &self,
        copy: &Arc<LocalCopy>,
        goal: DriveId,
        destination: &mut Destination,
    ) -> io::Result<Option<Migration>> {
        let to = Arc::clone(&destination.store.drive);
        loop {
            let share = self
                .context
                .drives
                .share_of(to.device, &self.context.config);
            let source = Arc::clone(copy);
            let begin = move |store: &CopyStore| {
                let directory = relocation::prepare(&source, store)?;
                let layer_bytes = source.volume.snapshot_bytes();
                Migration::begin(&source.volume, &directory, &share.queue, layer_bytes)
                    .map(Migration::with_layers)
            };
            // Deleting a copy must not race with the making of a file in its directory.
            let busy = self.busy.lock().await;
            if !self.may_migrate(copy, goal) {
                return Ok(None);
            }
            // The controller has stale copies give way to a relocation that it has ordered.
            let may_get_room = to.pressure.has_stale_copies();
            let begun = destination.run(begin).await;
            drop(busy);
            if !(may_get_room
                && begun.as_ref().is_err_and(is_out_of_space)
                && to.await_room().await)
            {
                return begun.map(Some);
            }
        }
    }

    /// Whether no reader would be given up, and a controller answers, without which an owner cannot serve again.
    async fn may_reopen(&self, copy: &LocalCopy) -> bool {
        let identity = copy.volume.identity();
        let located = self.context.locate(identity.disk, &identity.name);
        !copy.holds_instant() && located.await.is_ok()
    }

    /// Ends the relocation of the closed `old`. Unless the destination works to the end, the old directory stays
    /// the copy.
    async fn relocate(
        &self,
        old: &Arc<LocalCopy>,
        mut migration: Migration,
        to: &mut Destination,
    ) -> io::Result<()> {
        let copy = Arc::clone(old);
        let complete = move |store: &CopyStore| {
            relocation::complete(&copy, store, &mut migration).map(|()| migration)
        };
        let migration = to.run(complete).await?;
        let usable = to.expect_usable();
        let on_source = |step: fn(&LocalCopy) -> io::Result<()>| {
            let copy = Arc::clone(old);
            unblock(move || step(&copy))
        };
        if usable.is_err() || self.goal(old) != Some(to.goal) {
            to.give_up(migration);
            if on_source(|copy| copy.drive.probe()).await.is_err() {
                to.store.drive.set_held(old.id(), true);
            }
            return usable;
        }
        let mut result = on_source(relocation::commit).await;
        if result.is_ok() {
            let copy = Arc::clone(old);
            let confirmed = to.run(move |store| relocation::confirm(&copy, store, &migration));
            result = confirmed.await.and_then(|()| to.expect_usable());
        } else {
            to.give_up(migration);
        }
        if result.is_ok() || on_source(relocation::take_back).await.is_err() {
            to.store.drive.set_held(old.id(), true);
        }
        result
    }

    /// Closes `old`, ends its migration, and opens it anew. Guests' requests wait meanwhile.
    async fn finish_migration(
        &self,
        old: &Arc<LocalCopy>,
        migration: Migration,
        to: &mut Destination,
    ) -> io::Result<()> {
        // Their layers would have to be copied while the guest waits.
        let volume = Arc::clone(&old.volume);
        unblock(move || volume.give_up_backups("its copy has moved to another drive")).await;
        let closed = copy::stop(old).await.map_err(io::Error::other);
        let is_closed = closed.is_ok();
        let finished = match closed {
            Ok(()) => self.relocate(old, migration, to).await,
            Err(error) => {
                to.give_up(migration);
                Err(error)
            }
        };
        if !is_closed {
            self.close(old.id()).await;
        }
        match self.open(old.id()).await {
            Ok(Some(stored)) => {
                stored.drive.remember(stored.volume.identity());
                let has_every_write = is_closed && !stored.volume.lost_writes();
                self.adopt(stored);
                if let Some(new) = self.copy(old.id()).filter(|_| has_every_write) {
                    old.migrating.reopened.get_or_init(|| new);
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
        finished?;
        if !to.store.drive.holds(old.id()) {
            return Ok(());
        }
        let (disk, left) = (old.disk_name(), Arc::clone(old));
        tracing::info!(%disk, drive = ?to.store.drive.path, "the copy is on another drive");
        tidewater_blocking::spawn_blocking(move || left.free_deleted_image());
        Ok(())
    }
}
