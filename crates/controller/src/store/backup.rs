//! Backs the registry up as one JSON document, and restores that document into an empty store,
//! either embedded or etcd.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tidewater_cluster::fleet;
use tidewater_cluster::store::{
    self, DecodeError, Entry, Generation, HEAD, Incompatible, MoveEntry,
};
use tidewater_policy::rollout;
use tidewater_registry::{Outcome, Registry, Transaction};
use tidewater_transport::Security;

/// The version of the backup document.
const FORMAT: u32 = 2;

/// Every entry of the registry at one revision, by key.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Backup {
    format: u32,
    entries: BTreeMap<String, Box<RawValue>>,
}

/// Why [`restore`] failed.
#[derive(Debug, thiserror::Error)]
pub enum RestoreError {
    /// The document is not a complete backup in a format that this version knows.
    #[error("this is not a whole backup of a registry ({0})")]
    Unreadable(String),
    /// The backup is of a cluster whose version does not admit this program.
    #[error("this backup cannot be restored, because {0}")]
    Incompatible(Incompatible),
    /// The store already holds a registry. Nothing was written.
    #[error("the store is not empty. Stop its controllers, and restore into a new one")]
    Occupied,
    /// The store could not be opened.
    #[error(transparent)]
    Open(#[from] tidewater_registry::OpenError),
    /// The store did not answer the first request, so it may hold a registry that is in use.
    #[error(
        "{0}. Nothing has been restored. With TLS, etcd admits only a controller's certificate"
    )]
    Unanswered(tidewater_registry::Error),
    /// A write failed, so the store may hold part of the backup.
    #[error("{0}. Empty the store, and restore again")]
    Write(#[from] tidewater_registry::Error),
}

impl Backup {
    /// Reads the whole registry. Values that are not JSON are left out. The only such value that a
    /// controller writes is that of [`HEAD`], which a restore writes anew.
    ///
    /// A move that has only just ended is left out too, if its figures may still rise. A restore may forget a
    /// move, but must not show other figures than were shown before.
    pub(crate) async fn take(registry: &dyn Registry) -> Result<Self, tidewater_registry::Error> {
        let listing = registry.list("").await?.entries.into_iter();
        let entries = listing
            .filter(|entry| !has_open_figures(entry))
            .filter_map(|entry| Some((entry.key, serde_json::from_slice(&entry.value).ok()?)));
        Ok(Self {
            format: FORMAT,
            entries: entries.collect(),
        })
    }
}

fn has_open_figures(entry: &tidewater_registry::Entry) -> bool {
    let is_move = entry.key.split('/').next() == Some(MoveEntry::PREFIX);
    let ending = || {
        serde_json::from_slice::<MoveEntry>(&entry.value)
            .ok()?
            .ending
    };
    is_move && ending().is_some_and(|it| !it.are_stats_final && fleet::is_recent(&it))
}

/// Fills the empty store at `location` from the JSON of a backup. The first controller to start
/// on it begins a new generation.
///
/// A move that was under way may have been given an ending since, of which no host has heard. So the
/// history gets no entry for it, and the disk's roll call then drops it from the record.
pub async fn restore(location: &str, security: &Security, json: &[u8]) -> Result<(), RestoreError> {
    let Backup {
        format,
        mut entries,
    } = serde_json::from_slice(json)
        .map_err(|error| RestoreError::Unreadable(error.to_string()))?;
    if format != FORMAT {
        return Err(RestoreError::Unreadable(format!(
            "its format is {format}, not {FORMAT}"
        )));
    }
    let generation_key = Generation::key(Generation::ID);
    let json = entries.remove(&generation_key);
    let decoded = json.map(|json| store::decode_stored_generation(json.get().as_bytes()));
    let mut generation: Generation = match decoded {
        Some(Ok(generation)) => generation,
        Some(Err(DecodeError::Incompatible(why))) => return Err(RestoreError::Incompatible(why)),
        _ => return Err(RestoreError::Unreadable("it names no generation".into())),
    };
    generation.identity = "a backup".to_owned();
    entries.retain(|key, json| !is_move_under_way(key, json));
    for (key, json) in &mut entries {
        if let Some(ended) = rollout::ended_by_restore(key, json) {
            *json = ended;
        }
    }

    let registry = tidewater_registry::open(location, security.store_client_config()).await?;
    let reservation = Transaction::new().if_absent(HEAD).put(HEAD, "");
    let reserved = registry.commit(reservation).await;
    if reserved.map_err(RestoreError::Unanswered)? == Outcome::Conflict {
        return Err(RestoreError::Occupied);
    }
    // The generation is written last. Controllers refuse a store without one, so they never use a
    // partly restored registry.
    let generation = serde_json::to_string(&generation).expect("a generation is plain data");
    let values = entries
        .into_iter()
        .map(|(key, value)| (key, value.get().to_owned()));
    let mut writes = (values.chain([(generation_key, generation)]))
        .map(|(key, value)| Transaction::new().put(key, value))
        .peekable();
    while let Some(first) = writes.next() {
        let mut transaction = first.put(HEAD, "");
        while let Some(write) = writes.next_if(|write| transaction.can_join(write)) {
            transaction = transaction.and(write);
        }
        let _unconditional = registry.commit(transaction).await?;
    }
    Ok(())
}

fn is_move_under_way(key: &str, json: &RawValue) -> bool {
    key.split('/').next() == Some(MoveEntry::PREFIX)
        && serde_json::from_str::<MoveEntry>(json.get()).is_ok_and(|entry| entry.ending.is_none())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn entries_that_do_not_fit_one_transaction_together_are_restored() {
        let generation = Generation {
            cluster_version: tidewater_version::Version::CURRENT,
            ..Generation::default()
        };
        let tenths = |count| "x".repeat(Transaction::BYTES_MAX / 10 * count);
        let entries = serde_json::json!({
            "a": tenths(4),
            "b": tenths(7),
            Generation::key(Generation::ID): generation,
        });
        let backup = serde_json::json!({ "format": FORMAT, "entries": entries }).to_string();
        let directory = tempfile::tempdir().unwrap();
        let store = directory.path().to_str().unwrap();
        let restored = restore(store, &Security::insecure(), backup.as_bytes()).await;
        restored.unwrap();

        let registry = tidewater_registry::open(store, None).await.unwrap();
        let again = Backup::take(&*registry).await.unwrap().entries;
        assert_eq!(again.len(), 3);
        assert!(again["b"].get().contains(&tenths(7)));
    }
}
