//! Transactions that keep a record, its name and its move's history in step.

use jiff::Timestamp;
use tidewater_api::MoveState;
use tidewater_ownership::{Applied, Change, Outcome, Record, Refusal, Tally};
use tidewater_registry::Transaction;

use super::catalog::Catalog;
use super::entries::*;
use crate::clock;

/// Writes that take effect only if what they were decided from is unchanged.
#[must_use]
#[derive(Debug)]
pub(crate) struct Edit {
    transaction: Transaction,
    /// For the log, once it is committed.
    notes: Vec<String>,
}

impl Edit {
    /// Nothing that was decided before a restore was noticed may land after it.
    pub(crate) fn new(generation: Option<&Versioned<Generation>>) -> Self {
        let edit = Self { transaction: Transaction::new().put(HEAD, ""), notes: Vec::new() };
        edit.expect(Generation::ID, generation)
    }

    pub(crate) fn of(catalog: &Catalog) -> Self {
        Self::new(catalog.generation.as_ref())
    }

    /// Requires an entry to be as it was read, or still absent.
    pub(crate) fn expect<T: Entry>(mut self, id: &T::Id, read: Option<&Versioned<T>>) -> Self {
        self.transaction = self.transaction.if_unchanged(T::key(id), read.map(|it| it.version));
        self
    }

    pub(crate) fn put<T: Entry>(mut self, id: &T::Id, value: &T) -> Self {
        let json = serde_json::to_vec(value).expect("entries came from JSON, and have text keys");
        self.transaction = self.transaction.put(T::key(id), json);
        self
    }

    pub(crate) fn replace<T: Entry>(
        self,
        id: &T::Id,
        read: Option<&Versioned<T>>,
        new: &T,
    ) -> Self {
        self.expect(id, read).put(id, new)
    }

    pub(crate) fn delete<T: Entry>(mut self, id: &T::Id) -> Self {
        self.transaction = self.transaction.delete(T::key(id));
        self
    }

    pub(crate) fn note(mut self, note: String) -> Self {
        self.notes.push(note);
        self
    }

    /// A new record under a name that is free.
    pub(crate) fn create(self, record: &Record) -> Self {
        self.replace(&record.id, None, record)
            .replace(&record.name, None, &NameEntry(record.id))
            .note(format!("disk {} created on {}", record.name, record.owner.host))
    }

    /// Applies `changes` in order, and returns the record that they make. A move that they abort
    /// is given `reason`.
    pub(crate) fn change(
        mut self,
        catalog: &Catalog,
        read: &Versioned<Record>,
        changes: &[Change],
        reason: Option<&str>,
    ) -> Result<(Self, Record), Refusal> {
        let mut record = read.value.clone();
        for change in changes {
            let Applied { record: next, ended } = record.apply(change, clock::unix_seconds())?;
            if let Some((job, outcome)) = ended {
                let mut entry = MoveEntry::new(&record, job, Some(ending(outcome, reason)));
                entry.started_at = match catalog.moves.get(&entry.job.id) {
                    Some(started) => started.started_at,
                    None => clock::from_unix_seconds(entry.job.started_at),
                };
                self = self.put(&entry.job.id, &entry);
            }
            if let Change::StartMove(job) = change {
                self = self.replace(&job.id, None, &MoveEntry::new(&record, job.clone(), None));
            }
            self = self.note(format!("disk {}: {change:?}", record.name));
            record = next;
        }
        if record.deleted && !read.deleted {
            self = self.delete::<NameEntry>(&record.name);
        }
        self = self.expect(&record.id, Some(read));
        let edit = match record.is_gone() {
            true => self.delete::<Record>(&record.id),
            false => self.put(&record.id, &record),
        };
        Ok((edit, record))
    }

    pub(crate) fn finish(self) -> (Transaction, Vec<String>) {
        (self.transaction, self.notes)
    }
}

fn ending(outcome: Outcome, reason: Option<&str>) -> Ending {
    let (state, error, tally) = match outcome {
        Outcome::Completed(tally) => (MoveState::Completed, None, tally),
        Outcome::Aborted => (MoveState::Aborted, reason.map(str::to_owned), Tally::default()),
        Outcome::Failed(reason) => (MoveState::Failed, Some(reason), Tally::default()),
    };
    Ending { state, error, tally, at: Timestamp::now() }
}
