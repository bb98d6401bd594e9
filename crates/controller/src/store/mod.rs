//! Reads and writes the registry itself. [`tidewater_cluster::store`] has the types of its entries.
//!
//! [`Store`] reads single entries, commits updates and begins generations. `batches` commits many updates at once, and
//! `backup` copies the whole registry out and back.

mod backup;
mod batches;

use std::sync::Arc;
use std::time::Duration;

use tidewater_cluster::store::{
    self, DecodeError, Entry, Generation, HEAD, Incompatible, Note, RegistryUpdate, Versioned,
};
use tidewater_cluster::{ApiError, ApiResult};
use tidewater_registry::{Outcome, Registry, Revision};
use tidewater_version::Version;

pub(crate) use self::backup::Backup;
pub use self::backup::{RestoreError, restore};
pub(crate) use self::batches::COMMITS_AT_ONCE;

/// Generations are numbered by the clock, in milliseconds. A host that names one more than ten years
/// ahead is not trusted, because it could otherwise use up the numbers. The margin is a judgement.
const GENERATION_LEAP_MAX: u64 = 10 * 365 * 24 * 3600 * 1000;

/// The delay after a failed read of the registry. The value is a judgement, and was not measured.
pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(500);

/// Typed access to the registry itself, which bypasses the `Catalog`.
#[derive(Clone, Debug)]
pub(crate) struct Store {
    pub registry: Arc<dyn Registry>,
}

/// What [`Store::read`] returns.
pub(crate) struct Reading<One, Many> {
    pub generation: Option<Versioned<Generation>>,
    pub head: Revision,
    pub one: Option<Versioned<One>>,
    pub many: Vec<Option<Versioned<Many>>>,
}

impl Store {
    /// Reads the generation, the head, `one` entry and `many` of another type. That takes one request, which costs etcd
    /// hardly more than any of them would.
    pub(crate) async fn read<One: Entry, Many: Entry<Id: Sized>>(
        &self,
        one: &One::Id,
        many: &[Many::Id],
    ) -> ApiResult<Reading<One, Many>> {
        let mut keys = vec![
            Generation::key(Generation::ID),
            HEAD.to_owned(),
            One::key(one),
        ];
        keys.extend(many.iter().map(Many::key));
        let mut entries = self.registry.get_each(&keys).await?.into_iter();
        let [generation, head, one] = std::array::from_fn(|_| entries.next().flatten());
        let many = entries.map(|entry| entry.map(decode).transpose());
        Ok(Reading {
            generation: generation.map(decode).transpose()?,
            head: head.map(|entry| entry.version).unwrap_or_default(),
            one: one.map(decode).transpose()?,
            many: many.collect::<ApiResult<_>>()?,
        })
    }

    /// Reads one entry as it is now.
    pub(crate) async fn get<T: Entry>(&self, id: &T::Id) -> ApiResult<Option<Versioned<T>>> {
        let entry = self.registry.get(&T::key(id)).await?;
        entry.map(decode).transpose()
    }

    /// The revision of the latest transaction.
    pub(crate) async fn head(&self) -> ApiResult<Revision> {
        Ok(self
            .registry
            .get(HEAD)
            .await?
            .map(|entry| entry.version)
            .unwrap_or_default())
    }

    /// Commits `edit`, and logs its notes together with `by`, who asked for it. Returns the new
    /// revision, or `None` if an entry that the update expected has changed.
    pub(crate) async fn commit(
        &self,
        edit: RegistryUpdate,
        by: &str,
    ) -> ApiResult<Option<Revision>> {
        if edit.why_held_back().is_some() {
            return Ok(None);
        }
        if let Some(addition) = edit.addition() {
            return Err(ApiError::conflict(addition));
        }
        let run = edit.run.clone();
        let (transaction, notes) = edit.finish();
        match self.registry.commit(transaction).await {
            Ok(Outcome::Committed(revision)) => {
                for Note {
                    text,
                    disk,
                    move_id,
                    by: author,
                } in notes
                {
                    let by = author.unwrap_or(by);
                    tracing::info!(disk, "move" = move_id, by, %revision, "{text}");
                }
                // A store that was rolled back may accept what the lost one would have refused.
                if let Some(run) = run {
                    self.expect_run(&run).await?;
                }
                Ok(Some(revision))
            }
            Ok(Outcome::Conflict) => Ok(None),
            Err(error) => {
                if error.may_have_applied() {
                    for Note {
                        text,
                        disk,
                        move_id,
                        by: author,
                    } in notes
                    {
                        let by = author.unwrap_or(by);
                        tracing::warn!(disk, "move" = move_id, by, "perhaps: {text}");
                    }
                }
                Err(error.into())
            }
        }
    }

    /// Fails unless the store is still in the run that has this `identity`. Success vouches for
    /// every read and commit that had returned before the call.
    pub(crate) async fn expect_run(&self, identity: &str) -> ApiResult<()> {
        if self.registry.status().await?.identity == identity {
            return Ok(());
        }
        Err(ApiError::unavailable(
            "the registry has restarted, and is being read again",
        ))
    }

    /// Fails if the store answers, and the cluster's version does not admit this controller.
    pub(crate) async fn check_cluster_version(&self) -> Result<(), Incompatible> {
        let key = Generation::key(Generation::ID);
        let entry = self.registry.get(&key).await.ok().flatten();
        match entry.map(|entry| store::decode::<Generation>(&key, &entry.value)) {
            Some(Err(DecodeError::Incompatible(why))) => Err(why),
            _ => Ok(()),
        }
    }

    /// Returns the registry's generation, if its cluster can be upgraded only while it is stopped.
    pub(crate) async fn old_generation(&self) -> ApiResult<Option<Versioned<Generation>>> {
        let entry = self.registry.get(&Generation::key(Generation::ID)).await?;
        Ok(entry.and_then(|entry| {
            // Loading the registry reports an entry that cannot be used.
            let value = store::decode_stored_generation(&entry.value).ok()?;
            let version = entry.version;
            (value.cluster_version.needs_a_stop()).then_some(Versioned { value, version })
        }))
    }

    /// Gives the registry the version `to`, unless its `generation` has changed.
    pub(crate) async fn raise(
        &self,
        generation: &Versioned<Generation>,
        to: Version,
    ) -> ApiResult<()> {
        let from = generation.cluster_version;
        let raised = Generation {
            cluster_version: to,
            ..generation.value.clone()
        };
        let note = format!("the version of the stopped cluster rises from {from} to {to}");
        let mut edit =
            (RegistryUpdate::new(Some(generation)).put(Generation::ID, &raised)).note(note);
        edit.run = None;
        self.commit(edit, "controller").await.map(drop)
    }

    /// Makes sure that the registry has a generation, and that the generation began in the store's
    /// present run.
    pub(crate) async fn check_generation(&self) -> ApiResult<()> {
        let is_used = self.head().await? != Revision::default();
        match self.get::<Generation>(Generation::ID).await? {
            None if is_used => Err(ApiError::conflict(
                "the registry was only partly restored. Restore it into an empty store",
            )),
            _ => self.begin_generation(0, "the store has started cold").await,
        }
    }

    /// Begins a generation of the store's present run, unless there is one already and its number
    /// is above `spoiled`. No record is settled in a new generation.
    ///
    /// A store that was rolled back has forgotten which numbers it has used, so the clock helps to
    /// find an unused one. If the number is too low after all, the first host that has seen a
    /// higher one causes another call.
    pub(crate) async fn begin_generation(&self, spoiled: u64, why: &str) -> ApiResult<()> {
        loop {
            let current = self.get::<Generation>(Generation::ID).await?;
            let identity = self.registry.status().await?.identity;
            let last = current.as_ref().map_or(0, |generation| generation.number);
            let is_of_this_run =
                |generation: &Versioned<Generation>| generation.identity == identity;
            if last > spoiled && current.as_ref().is_some_and(is_of_this_run) {
                return Ok(());
            }
            let number = generation_after(last, spoiled)?;
            let next = Generation {
                cluster_version: (current.as_ref())
                    .map_or(Version::CURRENT, |it| it.cluster_version),
                number,
                identity,
                is_restart: current.is_some(),
                secret: current.as_ref().map_or_else(
                    || [uuid::Uuid::new_v4(), uuid::Uuid::new_v4()],
                    |generation| generation.secret,
                ),
            };
            let mut edit = RegistryUpdate::new(current.as_ref())
                .put(Generation::ID, &next)
                .note(format!("generation {number} begins, because {why}"));
            edit.run = None;
            self.commit(edit, "controller").await?;
        }
    }
}

fn decode<T: Entry>(entry: tidewater_registry::Entry) -> ApiResult<Versioned<T>> {
    let value = store::decode(&entry.key, &entry.value).map_err(|error| match error {
        DecodeError::Incompatible(why) => ApiError::unavailable(why),
        DecodeError::Damaged(error) => ApiError::unavailable(format!(
            "cannot read the entry {} ({error}). Restore the registry from a backup",
            entry.key
        )),
    })?;
    Ok(Versioned {
        value,
        version: entry.version,
    })
}

/// Returns the number of a generation that follows both the store's `last` and the one that a host
/// has `seen`. It fails if no registry can have had the latter.
pub(crate) fn generation_after(last: u64, seen: u64) -> ApiResult<u64> {
    let now = jiff::Timestamp::now().as_millisecond().unsigned_abs();
    if seen.saturating_sub(last.max(now)) > GENERATION_LEAP_MAX {
        return Err(ApiError::invalid(format!(
            "no registry has had generation {seen}. Check the controllers' clocks"
        )));
    }
    Ok(last.max(seen).saturating_add(1).max(now))
}
