//! Finds out what is wrong with a copy, for its reports and before it takes a disk.
//!
//! An idle copy learns of no fault by itself. So before the leader gives up another copy, it has this one *examined*.

use std::os::unix::fs::DirBuilderExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_api::agent::{CopyState, FaultKind, MonotonicTimestamp};
use tidewater_ownership::{CopyId, Role};
use tidewater_volume::storage::is_out_of_space;
use tidewater_volume::{BlockSet, unblock};

use super::error::CopyError;
use super::handle::LocalCopy;

/// The time between two looks that nobody has asked for. It is a judgement.
const LOOK_INTERVAL: Duration = Duration::from_secs(5);

/// What the looks at a copy's storage have found. No report waits for the storage to answer.
#[derive(Debug, Default)]
pub(super) struct Findings {
    is_deleted: AtomicBool,
    /// Why the drive has failed its last probe, if it has.
    drive_error: Mutex<Option<String>>,
    /// Why a standby has failed to apply its log, if it has.
    apply_error: Mutex<Option<String>>,
    next_look: Mutex<Option<Instant>>,
    is_looking: AtomicBool,
    /// The time of the leader's latest question, and of the latest one that an examination has answered.
    asked: Mutex<MonotonicTimestamp>,
    answered: Mutex<MonotonicTimestamp>,
    /// Held for an examination, so that a drive which hangs costs one thread.
    examining: tokio::sync::Mutex<()>,
}

impl LocalCopy {
    /// Starts to examine the copy for the leader's `question`, unless that has been done. A report follows at once.
    fn examine(self: &Arc<Self>, question: MonotonicTimestamp) {
        if std::mem::replace(&mut *self.findings.asked.lock(), question) == question {
            return;
        }
        let copy = Arc::clone(self);
        tokio::spawn(async move {
            let _turn = copy.findings.examining.lock().await;
            let question = *copy.findings.asked.lock();
            if question == copy.examined_for() {
                return;
            }
            let examined = Arc::clone(&copy);
            let examination = unblock(move || {
                examined.probe_drive();
                examined.apply_log();
                examined.look_for_damage();
            });
            examination.await;
            *copy.findings.answered.lock() = question;
            copy.context.report_due.notify_one();
        });
    }

    /// The latest question that an examination has answered. A later call of [`LocalCopy::fault`] has its findings.
    pub(super) fn examined_for(&self) -> MonotonicTimestamp {
        *self.findings.answered.lock()
    }

    /// Why this standby, whose owner is silent, could not apply its log.
    pub(super) fn apply_error(&self) -> Option<String> {
        self.findings.apply_error.lock().clone()
    }

    /// Fails if the image is damaged, so that an owner must not hand the disk to this copy.
    pub(super) async fn expect_undamaged(self: &Arc<Self>) -> Result<(), CopyError> {
        let copy = Arc::clone(self);
        unblock(move || copy.look_for_damage()).await;
        let Some((_, text)) = self.damage(CopyState::Replica) else {
            return Ok(());
        };
        self.context.report_due.notify_one();
        Err(CopyError::Damaged(text))
    }

    /// Starts the examination and the looks that are due, if the copy is in use.
    pub(super) fn watch_for_faults(self: &Arc<Self>, state: CopyState, now: Instant) {
        let (volume, findings) = (Arc::clone(&self.volume), &self.findings);
        // A stale copy that can read a block again may be the only one that has it.
        if volume.unreadable().take_retry(now) {
            let volume = Arc::clone(&volume);
            tidewater_blocking::spawn_blocking(move || volume.unreadable().retry(volume.image()));
        }
        if !is_in_use(state) {
            return;
        }
        (volume.unreadable()).allow_giving_up(state == CopyState::Serving && self.may_give_up());
        let question = self.context.examinations.lock().get(&self.id()).copied();
        if let Some(question) = question {
            self.examine(question);
        }
        if volume.unreadable().take_recheck(volume.image()) {
            tidewater_blocking::spawn_blocking(move || volume.unreadable().recheck(volume.image()));
        }
        let mut next_look = findings.next_look.lock();
        let next_look = next_look.get_or_insert(now + LOOK_INTERVAL);
        if now >= *next_look && !findings.is_looking.swap(true, SeqCst) {
            *next_look = now + LOOK_INTERVAL;
            let copy = Arc::downgrade(self);
            tokio::spawn(crate::chores::run(move || {
                if let Some(copy) = copy.upgrade() {
                    copy.look_again();
                }
            }));
        }
    }

    /// Whether this owner may pass its bad sectors on as lost. It may not while its standby could have any of them.
    fn may_give_up(&self) -> bool {
        let Some(record) = self.record_cache.record() else {
            return false;
        };
        let lacks_them = |standby: CopyId| {
            self.mirror(standby).is_some_and(|mirror| {
                let mut own = BlockSet::from_iter(self.volume.unreadable().get());
                let is_any_known = !own.is_empty();
                (mirror.peers_unreadable().into_iter()).for_each(|run| own.remove(run));
                is_any_known && (own.is_empty() || mirror.stats().has_point == Some(false))
            })
        };
        (record.standby.as_ref()).is_none_or(|it| lacks_them(it.location.copy))
    }

    /// The copy's worst fault, if it has any.
    pub(super) fn fault(&self, state: CopyState) -> Option<(FaultKind, String)> {
        let volume = &self.volume;
        let of = |kind| move |text| (kind, text);
        let failed_sync = volume.image().failure().map(str::to_owned);
        let drive_error = self.findings.drive_error.lock().clone();
        let failed_work = || {
            let of_log = volume.tracker().and_then(|tracker| tracker.fault());
            (of_log.or_else(|| volume.replica().why_unread()))
                .or_else(|| self.status.borrow().errors.values().next().cloned())
        };
        (failed_sync.map(of(FaultKind::FailedSync)))
            .or_else(|| self.damage(state))
            .or_else(|| failed_work().map(of(FaultKind::FailedWork)))
            .or_else(|| (drive_error.filter(|_| is_in_use(state))).map(of(FaultKind::FailedDrive)))
            .or_else(|| self.stale_role_error(state).map(of(FaultKind::Stale)))
    }

    /// This blocks, as do the next four.
    fn look_again(&self) {
        let findings = &self.findings;
        self.look_at_image();
        if let Err(error) = self.volume.replica().retry_reading() {
            tracing::debug!(%error, "a standby still cannot read its files");
        }
        if let Err(error) = self.volume.accept_new_attributes() {
            tracing::debug!(%error, "after a power cut, a copy's files may be taken for restored ones");
        }
        if findings.drive_error.lock().is_some() {
            self.probe_drive();
        }
        if self.apply_error().is_some() {
            self.apply_log();
        }
        findings.is_looking.store(false, SeqCst);
    }

    /// A standby whose owner is silent may be given the disk, and has its recovery point only if its log can be applied.
    fn apply_log(&self) {
        let applied = (self.is_owner_silent()).then(|| self.volume.replica().apply_log());
        *self.findings.apply_error.lock() = applied.and_then(Result::err).map(|it| it.to_string());
    }

    fn look_for_damage(&self) {
        self.volume.unreadable().recheck(self.volume.image());
        self.look_at_image();
    }

    fn look_at_image(&self) {
        let is_deleted = self.volume.is_image_deleted();
        self.findings.is_deleted.store(is_deleted, SeqCst);
        if is_deleted && self.volume.gate().is_open() {
            // The move that saves the disk needs a place for its logs.
            let directory = tidewater_api::agent::copy_directory(&self.drive.path, self.id());
            let _exists = std::fs::DirBuilder::new().mode(0o700).create(directory);
        } else if !is_deleted && let Err(error) = self.volume.image().check_length() {
            tracing::debug!(%error, "an image may have been cut short");
        }
    }

    fn probe_drive(&self) {
        let error = self.drive.probe().err().filter(|it| !is_out_of_space(it));
        *self.findings.drive_error.lock() =
            error.map(|error| format!("its drive takes no writes: {error}"));
    }

    /// The damage that has been found in the image of a copy that is in use.
    fn damage(&self, state: CopyState) -> Option<(FaultKind, String)> {
        is_in_use(state).then_some(())?;
        let (is_owner, disk) = (state == CopyState::Serving, &self.volume.identity().name);
        if self.findings.is_deleted.load(SeqCst) {
            let advice = match is_owner {
                true => "Move the disk to another host now",
                false => "Remove this standby, or abort this move, and begin again",
            };
            let text = format!(
                "its image has been deleted or replaced, and lasts only as long as this agent runs. {advice}"
            );
            return Some((FaultKind::DeletedImage, text));
        }
        let runs = self.volume.unreadable().bad_sectors();
        let offset = runs.first()?.to_bytes(u64::MAX).start;
        let bytes: u64 = runs.iter().map(|run| run.len_bytes()).sum();
        let has_standby = (self.record_cache.record()).is_some_and(|it| it.standby.is_some());
        let advice = match (is_owner, has_standby) {
            (true, true) => format!(
                "The standby may have the only copy of them, so run `tidewater standby promote {disk}`, \
                 and then `tidewater disk verify {disk} --repair`"
            ),
            (true, false) => format!(
                "Move the disk off that drive. Those bytes stay errors until its guest writes them again. \
                 A backup may have them, or an older copy that `tidewater disk show {disk}` lists"
            ),
            (false, _) => {
                format!("`tidewater disk verify {disk}` shows whether its owner has them")
            }
        };
        let sums = self.volume.image().checksums();
        let what = match sums.is_some_and(|it| !it.damaged_blocks().is_empty()) {
            true => "has damaged",
            false => "cannot read",
        };
        let text =
            format!("its drive {what} {bytes} bytes of the image, from byte {offset} on. {advice}");
        Some((FaultKind::BadSector, text))
    }

    /// Returns an error if the record gives this stale copy an active role, which only a restored
    /// record does. The leader cannot tell that from a handoff that it has yet to see. This host
    /// can, because it caches the new record before the copy becomes stale.
    fn stale_role_error(&self, state: CopyState) -> Option<String> {
        let record = (self.record_cache.record()).filter(|_| state == CopyState::Stale)?;
        let is_live = !matches!(record.role(self.id())?, Role::Retired | Role::Discarded);
        is_live.then(|| "it is stale, and will never serve again".to_owned())
    }
}

fn is_in_use(state: CopyState) -> bool {
    matches!(state, CopyState::Serving | CopyState::Replica)
}
