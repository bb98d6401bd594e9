//! The controllers' durable state, which lives in the registry.
//!
//! The registry is a key-value store with transactions. `entries` gives each key a type.
//! [`Catalog`] is a controller's cached copy of all entries. A [`RegistryUpdate`] is a transaction
//! that takes effect only if the entries that it was decided from are unchanged. [`Store`] reads
//! single entries, commits updates and begins generations.
//!
//! A *generation* is a period in which the registry never went backwards. A new one begins when the
//! registry is found to have been restored from a backup or replaced.

mod backup;
mod catalog;
mod edit;
mod entries;

use std::sync::Arc;

pub(crate) use backup::Backup;
pub use backup::{RestoreError, restore};
pub(crate) use catalog::{Catalog, CatalogChange};
use edit::Note;
pub(crate) use edit::{RegistryUpdate, ReportedFigures};
pub(crate) use entries::*;
use tidewater_ownership::HostName;
use tidewater_registry::{Outcome, Registry, Revision};

use crate::clock;
use crate::failure::{ApiError, ApiResult};

/// Generations are numbered by the clock, in seconds. A host that names one more than ten years
/// ahead is not trusted, because it could otherwise use up the numbers. The margin is a judgement.
const GENERATION_LEAP_MAX: u64 = 10 * 365 * 24 * 3600;

/// Typed access to the registry itself, which bypasses the [`Catalog`].
#[derive(Clone, Debug)]
pub(crate) struct Store {
    pub registry: Arc<dyn Registry>,
}

impl Store {
    /// Reads one entry as it is now.
    pub(crate) async fn get<T: Entry>(&self, id: &T::Id) -> ApiResult<Option<Versioned<T>>> {
        let Some(entry) = self.registry.get(&T::key(id)).await? else {
            return Ok(None);
        };
        let value = serde_json::from_slice(&entry.value).map_err(|error| {
            let advice = "Restore the registry from a backup";
            ApiError::unavailable(format!(
                "cannot read the entry {} ({error}). {advice}",
                entry.key
            ))
        })?;
        Ok(Some(Versioned {
            value,
            version: entry.version,
        }))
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
        let (transaction, notes) = edit.finish();
        match self.registry.commit(transaction).await {
            Ok(Outcome::Committed(revision)) => {
                for Note {
                    text,
                    disk,
                    move_id,
                } in notes
                {
                    tracing::info!(disk, "move" = move_id, by, %revision, "{text}");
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
                    } in notes
                    {
                        tracing::warn!(disk, "move" = move_id, by, "perhaps: {text}");
                    }
                }
                Err(error.into())
            }
        }
    }

    /// Makes sure that the registry has a generation, and that the generation began in this store.
    /// If it began in another, the entries came from a backup, and a new generation begins.
    pub(crate) async fn check_generation(&self) -> ApiResult<()> {
        loop {
            let identity = self.registry.status().await?.identity;
            let is_used = self.head().await? != Revision::default();
            match self.get::<Generation>(Generation::ID).await? {
                Some(current) if current.identity == identity => return Ok(()),
                Some(current) => {
                    return self
                        .begin_generation(current.number, "the store is another")
                        .await;
                }
                None if is_used => {
                    return Err(ApiError::conflict(
                        "the registry was only partly restored. Restore it into an empty store",
                    ));
                }
                None => {
                    let first = Generation {
                        number: clock::unix_seconds(),
                        identity,
                        ..Generation::default()
                    };
                    self.commit(
                        RegistryUpdate::new(None).put(Generation::ID, &first),
                        "controller",
                    )
                    .await?;
                }
            }
        }
    }

    /// Begins a generation after `spoiled`, the one that was found to have gone backwards, unless
    /// another controller has already done so. This freezes every disk until its hosts have
    /// reported.
    ///
    /// A restored store forgets which numbers came after its backup, so the clock helps to find an
    /// unused one. If the number was used after all, the first host that has seen a higher one
    /// causes another call.
    pub(crate) async fn begin_generation(&self, spoiled: u64, why: &str) -> ApiResult<()> {
        self.begin(spoiled, why, false).await
    }

    /// Like [`Store::begin_generation`], when the only evidence is what `host` says. The generation
    /// is marked as unconfirmed.
    pub(crate) async fn begin_generation_for(
        &self,
        host: &HostName,
        spoiled: u64,
    ) -> ApiResult<()> {
        self.begin(spoiled, &format!("{host} knows more than it"), true)
            .await
    }

    async fn begin(&self, spoiled: u64, why: &str, is_unconfirmed: bool) -> ApiResult<()> {
        loop {
            let identity = self.registry.status().await?.identity;
            let current = self.get::<Generation>(Generation::ID).await?;
            // A generation that rests on a host's word cannot stand in for a confirmed one, because
            // fewer reports are trusted in it.
            let has_begun = current.as_ref().is_some_and(|generation| {
                generation.restored
                    && generation.number > spoiled
                    && (is_unconfirmed || !generation.is_unconfirmed)
            });
            if has_begun {
                return Ok(());
            }
            let last = current.as_ref().map_or(0, |generation| generation.number);
            let now = clock::unix_seconds();
            if is_unconfirmed && spoiled.saturating_sub(last.max(now)) > GENERATION_LEAP_MAX {
                return Err(ApiError::invalid(format!(
                    "no registry has had generation {spoiled}. Check the controllers' clocks"
                )));
            }
            let number = last.max(spoiled).saturating_add(1).max(now);
            let edit = RegistryUpdate::new(current.as_ref())
                .put(
                    Generation::ID,
                    &Generation {
                        number,
                        identity,
                        restored: true,
                        is_unconfirmed,
                    },
                )
                .note(format!(
                    "the registry was restored, since {why}: generation {number} begins"
                ));
            if self.commit(edit, "controller").await?.is_some() {
                return Ok(());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_operator_confirms_a_restore_that_a_host_reported_at_the_same_moment() {
        let directory = tempfile::tempdir().unwrap();
        let location = directory.path().to_str().unwrap();
        let registry = tidewater_registry::open(location, None).await.unwrap();
        let store = Store { registry };
        let current = async || {
            store
                .get::<Generation>(Generation::ID)
                .await
                .unwrap()
                .unwrap()
        };
        store.check_generation().await.unwrap();
        let spoiled = current().await.number;
        let host = "ash".parse().unwrap();

        store.begin_generation_for(&host, spoiled).await.unwrap();
        store
            .begin_generation(spoiled, "an operator says so")
            .await
            .unwrap();
        let confirmed = current().await;
        assert!(!confirmed.is_unconfirmed);

        store.begin_generation_for(&host, spoiled).await.unwrap();
        store
            .begin_generation(spoiled, "an operator says so")
            .await
            .unwrap();
        assert_eq!(current().await.version, confirmed.version);
    }
}
