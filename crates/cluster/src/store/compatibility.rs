//! Keeps a controller from using entries that it does not wholly understand.
//!
//! The registry's generation entry holds the cluster's version, and every update expects that entry
//! to be unchanged. So from the moment at which the version rises, an older controller can commit
//! nothing. Before that moment, a newer controller refuses each update that would store something new.
//! An older controller that reads such an entry all the same stops, because it would otherwise drop the
//! unknown field when it next wrote that entry.

use serde::Deserialize;
use tidewater_version::{Mismatch, Version};

use super::entries::{Entry, Generation};

/// Why this controller must not use the registry.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Incompatible {
    /// The cluster's version does not admit this controller.
    #[error(
        "the registry has format {cluster}, and this program has version {}. {why}",
        Version::CURRENT
    )]
    Version {
        /// The cluster's version.
        cluster: Version,
        /// What an operator must do.
        why: Mismatch,
    },
    /// An entry holds something that only a newer version knows.
    #[error(
        "the registry's entry {key} was written by a version newer than {} ({what}). Upgrade this \
         controller",
        Version::CURRENT
    )]
    Entry {
        /// The entry's key.
        key: String,
        /// The field or the value that is unknown.
        what: String,
    },
    /// The registry is empty, and others than the controllers could write to it. The text says why.
    #[error("no registry is begun while {0}")]
    Exposed(String),
}

/// Why an entry could not be decoded.
#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    #[error(transparent)]
    Incompatible(#[from] Incompatible),
    #[error(transparent)]
    Damaged(#[from] serde_json::Error),
}

/// Decodes the entry at `key`, unless that would lose or misread any part of it.
pub fn decode<T: Entry>(key: &str, json: &[u8]) -> Result<T, DecodeError> {
    if T::PREFIX == Generation::PREFIX {
        check_cluster_version(json)?;
    }
    decode_whole(key, json)
}

/// Like [`decode`] for a generation entry, but also takes that of a cluster which can be upgraded only while it is stopped.
pub fn decode_stored_generation(json: &[u8]) -> Result<Generation, DecodeError> {
    if !cluster_version(json)?.needs_a_stop() {
        check_cluster_version(json)?;
    }
    decode_whole(&Generation::key(Generation::ID), json)
}

fn decode_whole<T: Entry>(key: &str, json: &[u8]) -> Result<T, DecodeError> {
    let newer = |what| {
        let key = key.to_owned();
        Incompatible::Entry { key, what }.into()
    };
    let mut unknown = None;
    let mut reader = serde_json::Deserializer::from_slice(json);
    let decoded = serde_ignored::deserialize(&mut reader, |field| {
        unknown.get_or_insert_with(|| format!("unknown field `{field}`"));
    });
    match decoded {
        Ok(value) => {
            reader.end()?;
            unknown.map_or(Ok(value), |what| Err(newer(what)))
        }
        // Serde has no other way to tell this error from the rest.
        Err(error) if error.to_string().starts_with("unknown variant") => {
            Err(newer(error.to_string()))
        }
        Err(error) => Err(error.into()),
    }
}

fn check_cluster_version(generation: &[u8]) -> Result<(), DecodeError> {
    let cluster = cluster_version(generation)?;
    let admitted = cluster.admit(Version::CURRENT);
    Ok(admitted.map_err(|why| Incompatible::Version { cluster, why })?)
}

/// Reads only the version from a generation entry, whose other fields may differ in any way.
fn cluster_version(generation: &[u8]) -> serde_json::Result<Version> {
    #[derive(Deserialize)]
    struct AnyGeneration {
        #[serde(default)]
        format: Version,
    }
    Ok(serde_json::from_slice::<AnyGeneration>(generation)?.format)
}
