//! The file `sums.log`, which says which blocks may be changing, and has the checksums that the table lacks.
//!
//! Without this file no checksum counts. So it has a [twin](super::twin), and may [take from the reserve](super::room).
//! Whatever cannot be written to it even so is made good by *retiring* it, which
//! takes no space: it becomes `sums.old`, of which only the list of damaged blocks counts. If that is empty, the next
//! summary is written over it.
//!
//! Known damage outlasts the checksums. While there is any, `sums.old` is a short log with just that list, so the blocks
//! stay bad even if `sums.log` is itself damaged.

use std::borrow::Borrow;
use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_bitmap::RangeSet;

use super::damage::{BlockDamage, DamagedBlocks};
use super::listing::Listing;
use super::sums::{Sums, SumsChange};
use super::twin::TwinReader;
use super::{DRAFT_FILE, LOG_FILE, RETIRED_FILE, TWIN_DRAFT_FILE, TWIN_FILE, remove_files, room};
use crate::error::{Corruption, VolumeError};
use crate::provenance::seal;
use crate::storage::{
    Directory, File, Writer, is_corrupt, is_media_error, is_out_of_space, sync_and_evict,
};
use crate::units::{BlockRange, Runs};

/// One record of the log.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum SumsEntry {
    /// These blocks may change from now on.
    Opened(Runs),
    /// Each of these is true of the durable image, unless its blocks are open.
    Changed(Vec<SumsChange>),
    /// It replaces the one before it, and every [`SumsEntry::Opened`] so far.
    Settled(Settlement),
    /// The blocks of these records are open too. It replaces the one before it. Only format 7 has it.
    Listed(Option<Listing>),
}

/// What holds once the changes so far are in the log.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Settlement {
    pub table_salt: u64,
    /// No page of the table has a later generation.
    pub generation: u32,
    /// The blocks that may still change.
    pub open: Runs,
    /// The blocks that are known to be wrong.
    pub damaged: BTreeMap<u64, BlockDamage>,
    /// Those for which that list had no room. They are the record's payload, which earlier releases pass over.
    #[serde(skip)]
    pub unlisted: Runs,
}

impl Settlement {
    pub(super) fn with(self, damaged: &DamagedBlocks) -> Self {
        Self {
            damaged: damaged.listed.clone(),
            unlisted: runs_of(&damaged.unlisted),
            ..self
        }
    }

    pub(super) fn damage(&self) -> DamagedBlocks {
        DamagedBlocks {
            listed: self.damaged.clone(),
            unlisted: self.unlisted.iter().map(|run| run.numbers()).collect(),
        }
    }
}

impl SumsEntry {
    fn payload(&self) -> io::Result<Vec<u8>> {
        match self {
            Self::Settled(it) if !it.unlisted.is_empty() => {
                Ok(postcard::to_stdvec(&it.unlisted).map_err(VolumeError::Encoding)?)
            }
            _ => Ok(Vec::new()),
        }
    }

    fn of_record((mut entry, payload): (Self, Bytes)) -> io::Result<Self> {
        if let Self::Settled(settlement) = &mut entry
            && !payload.is_empty()
        {
            settlement.unlisted =
                postcard::from_bytes(&payload).map_err(Corruption::Undecodable)?;
        }
        Ok(entry)
    }
}

/// What a log holds.
#[derive(Debug, Default)]
pub(super) struct Logged {
    pub sums: Sums,
    /// It has all the blocks that the log itself leaves open.
    pub last: Settlement,
    pub listing: Option<Listing>,
}

/// Names one log, and says how far it has got.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct LogEnd {
    pub salt: u64,
    pub entries: u64,
}

/// The file in which a log is written before it gets its name.
pub(super) enum Draft {
    New,
    /// It is from [`reclaim_retired`], and so needs no free space. It gets no twin.
    Reused(Arc<dyn File>),
}

/// The state of the file.
#[derive(Debug)]
pub(super) enum Log {
    /// There is durably none.
    Absent,
    /// It is whole. Its first `summary_bytes` were written at once.
    Open {
        writer: Writer,
        summary_bytes: u64,
        end: LogEnd,
    },
    /// There may be one that lacks entries.
    Broken,
    /// The directory may have been opened anew.
    Closed,
}

impl Log {
    /// Reads the log, if there is one.
    pub(super) fn recover(directory: &dyn Directory) -> io::Result<Option<(Self, Logged)>> {
        let Some(file) = directory.open(Path::new(LOG_FILE))? else {
            return Ok(None);
        };
        // The last entry may be only in the page cache.
        sync_and_evict(&*file)?;
        let mut reader = TwinReader::new(directory, Arc::clone(&file))?;
        let (salt, entries) = (reader.salt, 0);
        let mut end = LogEnd { salt, entries };
        let (mut sums, mut opened) = (Sums::default(), Runs::new());
        let (mut last, mut summary_bytes, mut listing) = (None, None, None);
        while let Some(record) = reader.read()? {
            end.entries += 1;
            match SumsEntry::of_record(record)? {
                SumsEntry::Opened(runs) => opened.extend(runs),
                SumsEntry::Listed(records) => listing = records,
                SumsEntry::Changed(changes) => changes.iter().for_each(|it| sums.apply(it)),
                SumsEntry::Settled(settlement) => {
                    opened.clear();
                    last = Some(settlement);
                    summary_bytes.get_or_insert(reader.offset);
                }
            }
        }
        let Some((mut last, summary_bytes)) = last.zip(summary_bytes) else {
            return Ok(None);
        };
        let open = RangeSet::from_iter(last.open.iter().chain(&opened).map(|run| run.numbers()));
        last.open = runs_of(&open);
        let mut writer = match reader.reader().finish_and_erase(directory.reserve()) {
            // Every later attempt would meet the same bad sector.
            Err(error) if is_media_error(&error) => return Ok(None),
            writer => writer?,
        };
        reader.pass_twin_to(directory, &mut writer)?;
        seal::put_on(&*file, 0);
        Ok(Some((
            Self::Open {
                writer,
                summary_bytes,
                end,
            },
            Logged {
                sums,
                last,
                listing,
            },
        )))
    }

    pub(super) fn end(&self) -> Option<LogEnd> {
        match self {
            Self::Open { end, .. } => Some(*end),
            Self::Absent | Self::Broken | Self::Closed => None,
        }
    }

    /// Makes sure that no crash leaves a log without `entries`.
    pub(super) fn append(
        &mut self,
        directory: &dyn Directory,
        entries: Vec<SumsEntry>,
    ) -> io::Result<()> {
        match self {
            Self::Absent => return Ok(()),
            Self::Closed => return Err(VolumeError::Closed.into()),
            Self::Broken => {}
            Self::Open { writer, end, .. } => {
                end.entries += entries.len() as u64;
                let (file, durable) = (writer.durable_part().0, writer.length());
                let stored = match write(directory, writer, &entries) {
                    Err(error) if !is_out_of_space(&error) => {
                        read_entries(file, durable).and_then(|old| {
                            self.replace(
                                directory,
                                Draft::New,
                                old.into_iter().chain(entries),
                                drop,
                            )
                        })
                    }
                    stored => stored,
                };
                let Err(error) = stored else { return Ok(()) };
                tracing::warn!(%error, "a restart would now have to compute the checksums anew");
            }
        }
        *self = Self::Broken;
        directory.remove(Path::new(TWIN_FILE)).ok();
        // An earlier try may have renamed it, and a file system may be too full even for that.
        (directory.rename(Path::new(LOG_FILE), Path::new(RETIRED_FILE)))
            .or_else(|_| remove_files(directory, &[LOG_FILE]))
            .and_then(|()| directory.sync())
            .map_err(VolumeError::ChecksumLog)?;
        *self = Self::Absent;
        Ok(())
    }

    /// Closes the log, after one try at adding `entries`. It must be true without any last ones of them.
    pub(super) fn offer(
        &mut self,
        directory: &dyn Directory,
        entries: impl Iterator<Item = SumsEntry>,
    ) {
        if let Self::Open { mut writer, .. } = std::mem::replace(self, Self::Closed)
            && let Err(error) = write(directory, &mut writer, entries)
        {
            tracing::debug!(%error, "cannot store which blocks have kept their checksums");
        }
    }

    /// Whether the log and its twin both have every entry.
    pub(super) fn is_whole(&self) -> bool {
        matches!(self, Self::Open { writer, .. } if writer.twin().is_some())
    }

    /// Whether [`Log::replace`] is due.
    pub(super) fn wants_summary(&self, slack_bytes: u64, wants_twin: bool) -> bool {
        match self {
            Self::Absent | Self::Broken => true,
            Self::Open {
                writer,
                summary_bytes,
                ..
            } => {
                writer.length() > 2 * summary_bytes + slack_bytes
                    || (wants_twin && !self.is_whole())
            }
            Self::Closed => false,
        }
    }

    /// Atomically replaces the log with one that has `entries`. That is shown to `announce` first.
    pub(super) fn replace(
        &mut self,
        directory: &dyn Directory,
        draft: Draft,
        entries: impl IntoIterator<Item = SumsEntry>,
        announce: impl FnOnce(LogEnd),
    ) -> io::Result<()> {
        let (mut count, mut damaged) = (0, DamagedBlocks::default());
        let entries = entries.into_iter().inspect(|entry| {
            count += 1;
            if let SumsEntry::Settled(settlement) = entry {
                damaged = settlement.damage();
            }
        });
        let twin_draft = Path::new(TWIN_DRAFT_FILE);
        let (mut writer, salt) = match draft {
            Draft::New => write_draft(directory, directory.create(twin_draft).ok(), entries)
                .inspect_err(|_| drop(directory.remove(twin_draft)))?,
            Draft::Reused(file) => {
                let started = start(directory, file, None, entries)?;
                directory.rename(Path::new(RETIRED_FILE), Path::new(DRAFT_FILE))?;
                started
            }
        };
        let end = LogEnd {
            salt,
            entries: count,
        };
        announce(end);
        *self = Self::Broken;
        room::spend(directory, 0, || {
            directory.rename(Path::new(DRAFT_FILE), Path::new(LOG_FILE))
        })?;
        if directory.rename(twin_draft, Path::new(TWIN_FILE)).is_err() {
            writer.set_twin(None);
        }
        directory.sync()?;
        // Whatever has filled the drive would take the space of the old log.
        directory.reserve().refill().ok();
        // This frees the space of a retired log.
        match damaged.is_empty() {
            true => directory.remove(Path::new(RETIRED_FILE)).ok(),
            false => store_damage(directory, &damaged, false).ok(),
        };
        let summary_bytes = writer.length();
        *self = Self::Open {
            writer,
            summary_bytes,
            end,
        };
        Ok(())
    }
}

/// Returns the list of damaged blocks in the log called `name`, unless that is missing or damaged. It needs no space.
pub(super) fn read_damage(
    directory: &dyn Directory,
    name: &str,
) -> io::Result<Option<DamagedBlocks>> {
    let read = |file| {
        let (mut reader, mut damaged) = (TwinReader::alone(file)?, None);
        while let Some(record) = reader.read()? {
            if let SumsEntry::Settled(settlement) = SumsEntry::of_record(record)? {
                damaged = Some(settlement.damage());
            }
        }
        Ok(damaged)
    };
    match directory.open(Path::new(name))?.map_or(Ok(None), read) {
        Err(error) if is_corrupt(&error) => Ok(None),
        damaged => damaged,
    }
}

/// Puts `damaged` into `sums.old`, if the drive takes that. Otherwise the list that is there stays, unless it `is_outdated`,
/// and so may have a sound block. The caller holds the log.
pub(super) fn store_damage(
    directory: &dyn Directory,
    damaged: &DamagedBlocks,
    is_outdated: bool,
) -> io::Result<()> {
    let list = SumsEntry::Settled(Settlement::default().with(damaged));
    let store = || {
        write_draft(directory, None, [list])?;
        directory.rename(Path::new(DRAFT_FILE), Path::new(RETIRED_FILE))?;
        directory.sync()
    };
    if (damaged.is_empty() || store().is_err()) && is_outdated {
        // An earlier try may have removed it, and failed to sync.
        remove_files(directory, &[RETIRED_FILE])?;
        directory.sync()?;
    }
    Ok(())
}

/// Writes a log with `entries` under the draft's name, and returns its writer and its salt.
fn write_draft(
    directory: &dyn Directory,
    twin: Option<Arc<dyn File>>,
    entries: impl IntoIterator<Item = SumsEntry>,
) -> io::Result<(Writer, u64)> {
    let draft = Path::new(DRAFT_FILE);
    let file = room::spend(directory, 0, || directory.create(draft))?;
    start(directory, file, twin, entries).inspect_err(|_| drop(directory.remove(draft)))
}

/// Returns the file of a retired log that lists no damage, so that it can be overwritten. Its records go on counting for nothing.
pub(super) fn reclaim_retired(directory: &dyn Directory) -> io::Result<Option<Arc<dyn File>>> {
    // The file keeps some old records, which would make a twin of theirs pass for the new log's.
    remove_files(directory, &[TWIN_FILE, TWIN_DRAFT_FILE])?;
    directory.open(Path::new(RETIRED_FILE))
}

fn start(
    directory: &dyn Directory,
    file: Arc<dyn File>,
    twin: Option<Arc<dyn File>>,
    entries: impl IntoIterator<Item = SumsEntry>,
) -> io::Result<(Writer, u64)> {
    let salt = directory.salt()?;
    seal::put_on(&*file, 0);
    let mut writer = Writer::new(file, salt);
    writer.set_twin(twin);
    write(directory, &mut writer, entries)?;
    Ok((writer, salt))
}

/// Returns the entries of a log, which must reach at least to the offset `durable`.
fn read_entries(file: Arc<dyn File>, durable: u64) -> io::Result<Vec<SumsEntry>> {
    let (mut reader, mut entries) = (TwinReader::alone(file)?.reader(), Vec::new());
    while let Some(record) = reader.read()? {
        entries.push(SumsEntry::of_record(record)?);
    }
    match reader.offset() {
        offset if offset < durable => Err(Corruption::DamagedLog { offset }.into()),
        _ => Ok(entries),
    }
}

fn write(
    directory: &dyn Directory,
    writer: &mut Writer,
    entries: impl IntoIterator<Item = impl Borrow<SumsEntry>>,
) -> io::Result<()> {
    for entry in entries {
        writer.set_reserve(room::reserve(directory));
        writer.append(entry.borrow(), &entry.borrow().payload()?)?;
    }
    // The zeroes only save time.
    writer.set_reserve(None);
    writer.prepare(directory.limits().log_step_bytes)?;
    writer.set_reserve(room::reserve(directory));
    writer.sync_and_prove_twice()?;
    // Without a durable proof, damage to the last entry would pass for a torn write, and the blocks that it has
    // opened would be held against their old checksums.
    writer.sync_records()
}

pub(super) fn runs_of(blocks: &RangeSet) -> Runs {
    Vec::from_iter(blocks.iter().map(|run| BlockRange::new(run.start, run.end)))
}
