//! Keeps a host's [`Guests`] for its next agent.
//!
//! Invariant: the next agent in this boot finds each change that this one has acted on, whatever the drive does.
//!
//! A change goes into shared memory at once, and from there into the synced file `runs.json`. The note in shared memory is
//! removed once that file has caught up. So no guest waits for the drive, which may hang, or be replayed under running guests.
//! A power cut may bring back a stop from which the guest has run on. So after a reboot a stop counts only if its hypervisor
//! had also hung up, or if its agent had exited in order.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewater_api::agent::this_boot;
use tidewater_ownership::{DiskId, Guest, Guests};
use tidewater_volume::storage::{Reserve, SharedNote};
use tidewater_volume::unblock;
use tokio::sync::watch;

use super::processes::is_of_earlier_boot;
use crate::context::{Backoff, write_durably};

/// A write fails mostly because the file system is full, which takes a while to change.
const RETRY_DELAY_MAX: Duration = Duration::from_secs(5);

/// The list, and the two places that keep it.
#[derive(Debug)]
pub(super) struct GuestStore {
    path: PathBuf,
    note: Option<SharedNote>,
    guests: watch::Sender<Guests>,
    /// The lock is held while the list changes, and while the note is replaced.
    ahead: Mutex<Ahead>,
    progress: watch::Sender<Progress>,
    was_lost: bool,
    /// The disks of the guests that the last agent has sealed.
    sealed: BTreeSet<DiskId>,
}

/// What the note holds.
#[derive(Debug, Serialize, Deserialize)]
struct Ahead {
    boot: u64,
    /// The digests of what the file may hold. Any other list there is from an earlier release, which has run since.
    files: Vec<u64>,
    guests: Guests,
}

/// How many changes have been made, and how many of them a new agent would find in this boot and in the next.
#[derive(Clone, Copy, Debug, Default)]
struct Progress {
    made: u64,
    kept: u64,
    durable: u64,
    /// Whether this agent has sealed the stopped guests.
    is_over: bool,
}

fn digest(json: &[u8]) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(json)
}

impl GuestStore {
    /// Reads what the last agent with the directory `data` has left.
    pub(super) fn load(data: &Path) -> Self {
        let (path, note) = (data.join("runs.json"), SharedNote::of(data).ok());
        let read = fs::read(&path)
            .and_then(|json| Ok((serde_json::from_slice::<Guests>(&json)?, digest(&json))));
        let files = Vec::from_iter(read.as_ref().map(|(_, digest)| *digest));
        let noted = (note.as_ref().and_then(|it| it.read().ok()?))
            .and_then(|json| serde_json::from_slice::<Ahead>(&json).ok())
            .filter(|it| it.boot == this_boot() && files.iter().all(|own| it.files.contains(own)));
        if let (Some(outdated), None) = (&note, &noted) {
            outdated.remove();
        }
        let (mut guests, is_ahead, was_lost) = match (noted, read) {
            (Some(noted), _) => (noted.guests, true, false),
            (None, Ok((guests, _))) => (guests, false, false),
            (None, Err(error)) => {
                let was_lost = error.kind() != io::ErrorKind::NotFound;
                if was_lost {
                    tracing::error!(path = %path.display(), %error, "cannot read the list of guests, so their saved memory will be refused");
                }
                (Guests::default(), false, was_lost)
            }
        };
        let mut sealed = BTreeSet::new();
        for guest in guests.all_mut() {
            match is_of_earlier_boot(guest.process) {
                true => guest.lose_sight(),
                false => sealed.extend(guest.unseal().then_some(guest.disk)),
            }
        }
        let changes = u64::from(is_ahead || !sealed.is_empty());
        Self {
            path,
            note,
            guests: watch::Sender::new(guests.clone()),
            ahead: Mutex::new(Ahead {
                boot: this_boot(),
                files,
                guests,
            }),
            progress: watch::Sender::new(Progress {
                made: changes,
                kept: changes,
                durable: 0,
                is_over: false,
            }),
            was_lost,
            sealed,
        }
    }

    /// Whether an earlier agent has left a list that cannot be read.
    pub(super) fn was_lost(&self) -> bool {
        self.was_lost
    }

    pub(super) fn borrow(&self) -> watch::Ref<'_, Guests> {
        self.guests.borrow()
    }

    /// Changes the list. The next agent knows of that when this returns, unless shared memory is full.
    pub(super) fn change(&self, change: impl FnOnce(&mut Guests)) {
        let mut ahead = self.ahead.lock();
        change(&mut ahead.guests);
        if ahead.guests == *self.guests.borrow() {
            return;
        }
        let is_noted = self.write_note(&ahead);
        self.guests.send_replace(ahead.guests.clone());
        self.progress.send_modify(|it| {
            it.made += 1;
            it.kept = if is_noted { it.made } else { it.durable };
        });
    }

    fn write_note(&self, ahead: &Ahead) -> bool {
        let json = serde_json::to_vec(ahead).expect("it has no map");
        self.note.as_ref().is_some_and(|it| it.write(&json).is_ok())
    }

    /// Waits until the next agent in this boot would find every change that has been made so far.
    pub(super) async fn await_kept(&self) {
        let now = *self.progress.borrow();
        if now.kept < now.made {
            tracing::warn!("a guest waits for the drive of --data, because /dev/shm has no room");
        }
        let is_kept = |it: &Progress| it.kept >= now.made;
        self.progress.subscribe().wait_for(is_kept).await.ok();
    }

    /// Waits until the file cannot say of a guest of `disk` that no agent serves it.
    pub(super) async fn await_unsealed(&self, disk: DiskId) {
        let was_sealed = self.sealed.contains(&disk);
        let is_unsealed = |it: &Progress| !it.is_over && (it.durable > 0 || !was_sealed);
        self.progress.subscribe().wait_for(is_unsealed).await.ok();
    }

    /// Lets no stopped guest run on any more, and waits until the file says so. Its stop then counts after a reboot.
    pub(super) async fn seal(&self) {
        self.progress.send_modify(|it| it.is_over = true);
        self.change(|guests| {
            let present = guests.all_mut().iter_mut().filter(|it| !it.has_left());
            present.for_each(Guest::seal);
        });
        let made = self.progress.borrow().made;
        (self
            .progress
            .subscribe()
            .wait_for(|it| it.durable >= made)
            .await)
            .ok();
    }

    /// Returns what to put into the file, and the number of changes in that.
    fn begin_store(&self) -> (Vec<u8>, u64) {
        let mut ahead = self.ahead.lock();
        let json = serde_json::to_vec(&ahead.guests).expect("it has no map");
        if !ahead.files.contains(&digest(&json)) {
            ahead.files.push(digest(&json));
        }
        let is_noted = self.write_note(&ahead);
        (self.progress).send_modify(|it| it.kept = if is_noted { it.made } else { it.durable });
        (json, self.progress.borrow().made)
    }

    /// Notes that the file durably has what [`Self::begin_store`] has returned.
    fn end_store(&self, json: &[u8], changes: u64) {
        let mut ahead = self.ahead.lock();
        ahead.files = vec![digest(json)];
        if let Some(note) = &self.note
            && self.progress.borrow().made == changes
        {
            note.remove();
        }
        (self.progress).send_modify(|it| (it.durable, it.kept) = (changes, it.kept.max(changes)));
    }

    /// Brings the file up to date whenever it is behind. On a full drive its space comes out of the `reserve`.
    pub(super) async fn keep_stored(&self, reserve: &Arc<Reserve>) {
        let mut progress = self.progress.subscribe();
        let mut backoff = Backoff::up_to(RETRY_DELAY_MAX);
        while progress.wait_for(|it| it.durable < it.made).await.is_ok() {
            let (json, changes) = self.begin_store();
            let (path, reserve) = (self.path.clone(), Arc::clone(reserve));
            let store = move || (reserve.spend(0, || write_durably(&path, &json))).map(|()| json);
            match unblock(store).await {
                Ok(json) => {
                    self.end_store(&json, changes);
                    backoff = Backoff::up_to(RETRY_DELAY_MAX);
                }
                Err(error) => {
                    tracing::warn!(path = %self.path.display(), %error, "cannot store the list of guests");
                    backoff.pause().await;
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A list with one client on TCP that has this many connections.
    fn list(unclosed: u32) -> Guests {
        let guest = serde_json::json!({
            "disk": tidewater_ownership::DiskId::nil(), "name": "db", "process": tidewater_ownership::Process::Remote,
            "run": {"attachment": 1, "count": 1}, "unclosed": unclosed, "has_closed": false,
        });
        serde_json::from_value(serde_json::json!([guest])).unwrap()
    }

    fn store_on_drive(store: &GuestStore) {
        let (json, changes) = store.begin_store();
        write_durably(&store.path, &json).unwrap();
        store.end_store(&json, changes);
    }

    #[test]
    fn the_next_agent_finds_a_change_that_the_drive_has_not_taken() {
        let data = tempfile::tempdir().unwrap();
        let first = GuestStore::load(data.path());
        first.change(|it| *it = list(1));
        store_on_drive(&first);
        first.change(|it| *it = list(2));
        let (late, _) = first.begin_store();
        first.change(|it| *it = list(3));
        assert_eq!(*GuestStore::load(data.path()).borrow(), list(3));
        for file in [&late[..], b""] {
            fs::write(&first.path, file).unwrap();
            assert_eq!(*GuestStore::load(data.path()).borrow(), list(3));
        }

        let second = GuestStore::load(data.path());
        store_on_drive(&second);
        assert_eq!(second.note.unwrap().read().unwrap(), None);
        assert_eq!(*GuestStore::load(data.path()).borrow(), list(3));
    }

    #[test]
    fn a_list_that_an_earlier_release_has_written_since_comes_before_the_note() {
        let data = tempfile::tempdir().unwrap();
        let first = GuestStore::load(data.path());
        first.change(|it| *it = list(1));
        fs::write(&first.path, serde_json::to_vec(&list(2)).unwrap()).unwrap();
        assert_eq!(*GuestStore::load(data.path()).borrow(), list(2));
        first.note.unwrap().remove();
    }

    #[test]
    fn an_unreadable_list_is_told_from_a_missing_one() {
        let data = tempfile::tempdir().unwrap();
        assert!(!GuestStore::load(data.path()).was_lost());
        fs::write(data.path().join("runs.json"), b"").unwrap();
        assert!(GuestStore::load(data.path()).was_lost());
    }
}
