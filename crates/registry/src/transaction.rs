//! Transactions: writes that are applied together, and only if the keys that the caller read are
//! unchanged.

use std::{collections::BTreeMap, fmt};

use bytes::Bytes;

use crate::error::Error;

/// A point in the store's history. Each transaction that changes something gets the next one,
/// and a key's version is the revision that last wrote it, so no version is ever reused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Revision(pub u64);

impl fmt::Display for Revision {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// The definite result of a transaction.
#[must_use]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The writes are durable. The revision is the new version of every key that was put.
    Committed(Revision),
    /// A condition did not hold. Nothing was written, and nothing will be.
    Conflict,
}

/// Writes that happen together, and only if every condition holds.
#[must_use]
#[derive(Clone, Debug, Default)]
pub struct Transaction {
    /// Each key that is tested, with the version that it must have, or `None` if it must be absent.
    pub(crate) conditions: Vec<(String, Option<Revision>)>,
    /// Each key that is written, with its new value, or `None` to delete it. A later write to a key
    /// replaces an earlier one.
    pub(crate) writes: BTreeMap<String, Option<Bytes>>,
}

impl Transaction {
    /// The most conditions, and the most writes, in one transaction. etcd's default limit is 128,
    /// and the client adds one operation of its own.
    pub const OPERATIONS_MAX: usize = 127;
    /// The most key and value bytes in one transaction: safely under etcd's default limit.
    pub const BYTES_MAX: usize = 1 << 20;

    /// Starts a transaction with no conditions and no writes.
    pub fn new() -> Self {
        Self::default()
    }

    /// Requires that `key` does not exist.
    pub fn if_absent(self, key: impl Into<String>) -> Self {
        self.if_unchanged(key, None)
    }

    /// Requires that `key` is as it was read: at this version, or absent. A condition that is repeated
    /// counts only once against [`Self::OPERATIONS_MAX`].
    pub fn if_unchanged(mut self, key: impl Into<String>, version: Option<Revision>) -> Self {
        let condition = (key.into(), version);
        if !self.conditions.contains(&condition) {
            self.conditions.push(condition);
        }
        self
    }

    /// Sets `key` to `value`, and creates the key if necessary.
    pub fn put(mut self, key: impl Into<String>, value: impl Into<Bytes>) -> Self {
        self.writes.insert(key.into(), Some(value.into()));
        self
    }

    /// Deletes `key`. Deleting a key that does not exist changes nothing.
    pub fn delete(mut self, key: impl Into<String>) -> Self {
        self.writes.insert(key.into(), None);
        self
    }

    /// Adds the conditions and the writes of `other`.
    pub fn and(mut self, other: Self) -> Self {
        for (key, version) in other.conditions {
            self = self.if_unchanged(key, version);
        }
        self.writes.extend(other.writes);
        self
    }

    /// Whether the two transactions fit into one, and are independent. That means that neither writes a
    /// key which the other tests, or to which the other gives another value.
    pub fn can_join(&self, other: &Self) -> bool {
        let disturbs = |writer: &Self, reader: &Self| {
            (reader.conditions.iter()).any(|(key, _)| writer.writes.contains_key(key))
        };
        let agrees = |(key, value)| self.writes.get(key).is_none_or(|own| own == value);
        !disturbs(self, other)
            && !disturbs(other, self)
            && other.writes.iter().all(agrees)
            && self.operations() + other.operations() <= Self::OPERATIONS_MAX
            && self.bytes() + other.bytes() <= Self::BYTES_MAX
    }

    fn operations(&self) -> usize {
        self.conditions.len().max(self.writes.len())
    }

    fn bytes(&self) -> usize {
        let condition_bytes = self.conditions.iter().map(|(key, _)| key.len());
        let write_bytes = self
            .writes
            .iter()
            .map(|(key, value)| key.len() + value.as_ref().map_or(0, Bytes::len));
        condition_bytes.chain(write_bytes).sum()
    }

    /// Whether the transaction would fit if it had so many more `operations` and `bytes`.
    pub fn has_room_for(&self, operations: usize, bytes: usize) -> bool {
        self.operations() + operations <= Self::OPERATIONS_MAX
            && self.bytes() + bytes <= Self::BYTES_MAX
    }

    /// Refuses a transaction that etcd could not run. Both stores call this, so that whatever works
    /// on the embedded store also works on etcd.
    pub(crate) fn validate(&self) -> Result<(), Error> {
        if !self.has_room_for(0, 0) {
            let (operations, bytes) = (self.operations(), self.bytes());
            return Err(Error::Refused(format!(
                "a transaction of {operations} operations and {bytes} bytes is over the limit \
                 of {} operations and {} bytes, and must be split",
                Self::OPERATIONS_MAX,
                Self::BYTES_MAX,
            )));
        }
        // etcd would read a version of 0 as the condition that the key is absent.
        match self
            .conditions
            .iter()
            .find(|(_, version)| *version == Some(Revision(0)))
        {
            Some((key, _)) => Err(Error::Refused(format!("{key} cannot have version 0"))),
            None => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn creating(key: &str) -> Transaction {
        let shared = Transaction::new().if_absent("generation").put("head", "");
        shared.if_absent(key).put(key, "value")
    }

    #[test]
    fn only_independent_transactions_can_be_joined() {
        assert!(creating("a").can_join(&creating("b")));
        assert!(!creating("a").can_join(&creating("a")));
        assert!(!creating("a").can_join(&creating("b").if_absent("a")));
        assert!(!creating("a").if_absent("b").can_join(&creating("b")));
        assert!(!creating("a").can_join(&creating("b").delete("head")));
    }

    #[test]
    fn a_condition_that_is_repeated_counts_once() {
        let repeated = (0..200).fold(creating("a"), |it, _| it.if_absent("evacuation"));
        assert!(repeated.validate().is_ok());
    }

    #[test]
    fn joined_transactions_stay_within_the_limits() {
        for value in [Bytes::new(), vec![0; 100_000].into()] {
            let mut joined = Transaction::new();
            for number in 0..200 {
                let key = number.to_string();
                let next = creating(&key).put(key, value.clone());
                if joined.can_join(&next) {
                    joined = joined.and(next);
                }
            }
            assert!(joined.writes.len() > 10 && joined.validate().is_ok());
        }
    }
}
