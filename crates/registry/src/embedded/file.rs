//! The embedded store's file: its tables, and blocking reads and writes of them.

use std::{
    fs::{self, DirBuilder, File, Permissions},
    io,
    os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt},
    path::Path,
};

use bytes::Bytes;
use parking_lot::Mutex;
use redb::{Database, ReadableDatabase, ReadableTable, Table, TableDefinition};

use crate::{
    error::OpenError,
    registry::{Change, Changes, Entry, Listing, Status, random_name},
    transaction::{Outcome, Revision, Transaction},
};

const FILE_NAME: &str = "registry.redb";
const FORMAT_SUPPORTED: u64 = 1;

/// A key's version and value.
type Record = (u64, &'static [u8]);
const ENTRIES: TableDefinition<&str, Record> = TableDefinition::new("entries");
const META: TableDefinition<&str, u64> = TableDefinition::new("meta");
const FORMAT: &str = "format";
const REVISION: &str = "revision";
const STAMP: &str = "stamp";

/// The open redb database. It holds a lock that keeps other processes out.
#[derive(Debug)]
pub(super) struct StoreFile {
    database: Database,
    run: Mutex<Run>,
}

/// A period in which the store has lost no commit, and what its file must hold for it to go on.
#[derive(Clone, Debug)]
pub(super) struct Run {
    name: String,
    /// The latest state that anybody can have read.
    latest: State,
    /// The state that the latest commit was to make. If that commit failed, the file may hold either.
    attempted: State,
}

/// Identifies the file's contents. A revision alone does not, because a restored store reaches the
/// same revision by other commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct State {
    revision: Revision,
    /// A random number that each commit stores. A store that has had no commit has none.
    stamp: Option<u64>,
}

/// Opens the file at `path` in `directory`, and makes both if they are missing. The store holds keys and
/// passwords, so only its owner may read it, even if an earlier version has made it.
fn create_private(directory: &Path, path: &Path) -> io::Result<File> {
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(directory)?;
    let file = File::options()
        .write(true)
        .create(true)
        .truncate(false)
        .mode(0o600)
        .open(path)?;
    if file.metadata()?.permissions().mode() & 0o077 != 0 {
        file.set_permissions(Permissions::from_mode(0o600))?;
    }
    Ok(file)
}

impl StoreFile {
    /// Opens the file. Anything may have happened to it while it was closed, so this begins a new
    /// run, unless the file holds exactly what the `interrupted` run left in it.
    pub(super) fn open(directory: &Path, interrupted: Option<&Run>) -> Result<Self, OpenError> {
        let failed = |error| open_error(directory, error);
        let path = directory.join(FILE_NAME);
        create_private(directory, &path).map_err(|error| failed(error.into()))?;
        drop_cached_pages(&path).map_err(|error| failed(error.into()))?;
        // Without this check, redb trusts a file that was closed cleanly, and would return damaged
        // contents as data.
        let database = Database::builder()
            .set_check_integrity_on_open(true)
            .create(&path);
        let database = database.map_err(|error| failed(error.into()))?;
        match format(&database).map_err(failed)? {
            Some(FORMAT_SUPPORTED) => {}
            Some(found) => {
                let directory = directory.to_owned();
                return Err(OpenError::Format {
                    directory,
                    found,
                    supported: FORMAT_SUPPORTED,
                });
            }
            None => {
                let empty = Listing {
                    entries: Vec::new(),
                    revision: Revision(1),
                };
                initialise(&database, &empty).map_err(failed)?;
            }
        }
        sync_names(directory).map_err(failed)?;
        let found = state(&database).map_err(failed)?;
        let resumed = interrupted.filter(|run| found == run.latest || found == run.attempted);
        let run = Mutex::new(Run {
            name: resumed.map_or_else(random_name, |run| run.name.clone()),
            latest: found,
            attempted: found,
        });
        Ok(Self { database, run })
    }

    /// Creates a store that holds `listing`. The file is written under a temporary name, so that a
    /// crash cannot leave a partial store.
    pub(super) fn create(directory: &Path, listing: &Listing) -> Result<(), OpenError> {
        let path = directory.join(FILE_NAME);
        if path.exists() {
            return Err(OpenError::Occupied(directory.to_owned()));
        }
        let write = || {
            let partial = path.with_extension("partial");
            create_private(directory, &partial)?.set_len(0)?;
            initialise(&Database::create(&partial)?, listing)?;
            fs::rename(&partial, &path)?;
            sync_names(directory)
        };
        write().map_err(|error| open_error(directory, error))
    }

    pub(super) fn status(&self) -> Status {
        Status {
            identity: self.run.lock().name.clone(),
        }
    }

    pub(super) fn run(&self) -> Run {
        self.run.lock().clone()
    }

    pub(super) fn revision(&self) -> Result<Revision, redb::Error> {
        let meta = self.database.begin_read()?.open_table(META)?;
        number(&meta, REVISION).map(Revision)
    }

    pub(super) fn get(&self, key: &str) -> Result<Option<Entry>, redb::Error> {
        let entries = self.database.begin_read()?.open_table(ENTRIES)?;
        Ok(entries.get(key)?.map(|record| entry(key, record.value())))
    }

    pub(super) fn list(&self, prefix: &str) -> Result<Listing, redb::Error> {
        let reading = self.database.begin_read()?;
        let revision = Revision(number(&reading.open_table(META)?, REVISION)?);
        let mut entries = Vec::new();
        for row in reading.open_table(ENTRIES)?.range(prefix..)? {
            let (key, record) = row?;
            if !key.value().starts_with(prefix) {
                break;
            }
            entries.push(entry(key.value(), record.value()));
        }
        Ok(Listing { entries, revision })
    }

    /// Tests and applies the transactions in order, and makes them all durable with one sync.
    /// Returns each transaction's outcome, and the changes that they made.
    pub(super) fn commit(
        &self,
        group: &[Transaction],
    ) -> Result<(Vec<Outcome>, Changes), redb::Error> {
        let write = self.database.begin_write()?;
        let mut outcomes = Vec::with_capacity(group.len());
        let mut changes = Vec::new();
        let next = {
            let mut entries = write.open_table(ENTRIES)?;
            let mut meta = write.open_table(META)?;
            let mut revision = Revision(number(&meta, REVISION)?);
            for transaction in group {
                outcomes.push(if conditions_hold(&entries, transaction)? {
                    changes.extend(apply(&mut entries, transaction, Revision(revision.0 + 1))?);
                    revision = changes.last().map_or(revision, |change| change.revision);
                    Outcome::Committed(revision)
                } else {
                    Outcome::Conflict
                });
            }
            let stamp = fastrand::u64(..);
            meta.insert(REVISION, revision.0)?;
            meta.insert(STAMP, stamp)?;
            State {
                revision,
                stamp: Some(stamp),
            }
        };
        if changes.is_empty() {
            write.abort()?;
        } else {
            self.run.lock().attempted = next;
            write.commit()?;
            self.run.lock().latest = next;
        }
        Ok((outcomes, changes))
    }
}

fn conditions_hold(
    entries: &Table<&str, Record>,
    transaction: &Transaction,
) -> Result<bool, redb::Error> {
    for (key, expected) in &transaction.conditions {
        let record = entries.get(key.as_str())?;
        let version = record.map(|record| Revision(record.value().0));
        if version != *expected {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Makes a transaction's writes at `revision`, and returns the changes.
fn apply(
    entries: &mut Table<&str, Record>,
    transaction: &Transaction,
    revision: Revision,
) -> Result<Changes, redb::Error> {
    let mut changes = Vec::new();
    for (key, value) in &transaction.writes {
        let previous = match value {
            Some(value) => entries.insert(key.as_str(), (revision.0, value.as_ref()))?,
            None => entries.remove(key.as_str())?,
        };
        // As in etcd, deleting what is absent is no change.
        if value.is_some() || previous.is_some() {
            changes.push(Change {
                key: key.clone(),
                value: value.clone(),
                revision,
            });
        }
    }
    Ok(changes)
}

fn entry(key: &str, record: (u64, &[u8])) -> Entry {
    let (version, value) = record;
    Entry {
        key: key.to_owned(),
        value: Bytes::copy_from_slice(value),
        version: Revision(version),
    }
}

fn number(meta: &impl ReadableTable<&'static str, u64>, name: &str) -> Result<u64, redb::Error> {
    let found = meta.get(name)?.map(|number| number.value());
    found.ok_or_else(|| redb::Error::Corrupted(format!("the store's {name} is missing")))
}

fn state(database: &Database) -> Result<State, redb::Error> {
    let meta = database.begin_read()?.open_table(META)?;
    Ok(State {
        revision: Revision(number(&meta, REVISION)?),
        stamp: meta.get(STAMP)?.map(|stamp| stamp.value()),
    })
}

/// Returns the file's format, or `None` if the file was never initialised.
fn format(database: &Database) -> Result<Option<u64>, redb::Error> {
    match database.begin_read()?.open_table(META) {
        Err(redb::TableError::TableDoesNotExist(_)) => Ok(None),
        meta => number(&meta?, FORMAT).map(Some),
    }
}

fn initialise(database: &Database, listing: &Listing) -> Result<(), redb::Error> {
    let write = database.begin_write()?;
    {
        let mut meta = write.open_table(META)?;
        meta.insert(FORMAT, FORMAT_SUPPORTED)?;
        meta.insert(REVISION, listing.revision.0)?;
        let mut entries = write.open_table(ENTRIES)?;
        for entry in &listing.entries {
            entries.insert(entry.key.as_str(), (entry.version.0, entry.value.as_ref()))?;
        }
    }
    Ok(write.commit()?)
}

/// Makes the next reads of the file, if it exists, come from the device. After a failed sync, the
/// page cache can go on showing a transaction that the device lacks.
fn drop_cached_pages(path: &Path) -> std::io::Result<()> {
    if path.exists() {
        let file = File::open(path)?;
        file.sync_all()?;
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
    }
    Ok(())
}

/// Syncs the directory and its parent, since both the file and the directory may be new.
fn sync_names(directory: &Path) -> Result<(), redb::Error> {
    File::open(directory)?.sync_all()?;
    Ok(File::open(directory.join(".."))?.sync_all()?)
}

pub(super) fn open_error(directory: &Path, error: redb::Error) -> OpenError {
    let directory = directory.to_owned();
    match error {
        redb::Error::DatabaseAlreadyOpen => OpenError::InUse(directory),
        cause => OpenError::Storage {
            directory,
            cause: cause.into(),
        },
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_store_of_another_format_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let store = StoreFile::open(directory.path(), None).unwrap();
        let write = store.database.begin_write().unwrap();
        write.open_table(META).unwrap().insert(FORMAT, 2).unwrap();
        write.commit().unwrap();
        drop(store);

        let error = StoreFile::open(directory.path(), None).unwrap_err();
        assert!(
            matches!(error, OpenError::Format { found: 2, .. }),
            "{error}"
        );
    }
}
