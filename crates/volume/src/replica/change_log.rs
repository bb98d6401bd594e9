//! A standby's own change records, with which backups stay incremental after a failover.
//!
//! The owner's records are lost with the owner. So a sync standby keeps one for each backup too. It
//! starts from the owner's, and then gains every block that is folded into the image:
//!
//! 1. The standby reaches a durable point that follows the backup, and starts to record its folds.
//! 2. Only then does the owner read its own record, which the standby adds to that.
//! 3. The standby *confirms* the record, by storing it.
//!
//! A write from before step 2 is in the owner's record, and a later one is folded after step 1. From then
//! on one rule keeps the record true: **no block is written to the image before the log durably lists it.**
//! A standby that cannot keep to that removes its log first.
//!
//! The log is one file. It starts with the records, and is written anew whenever one is added or dropped,
//! after an error or a restart, and when the list of folded blocks at its end has grown long.

use std::io;
use std::path::Path;
use std::sync::{Arc, Weak};

use serde::{Deserialize, Serialize};
use tidewater_bitmap::Packer;
use tidewater_ownership::{BACKUPS_MAX, BackupId};

use crate::error::{Corruption, VolumeError};
use crate::storage::{Directory, Reader, Writer, is_corrupt};
use crate::units::{BlockBitmap, BlockRange, PackedBlocks, Runs};
use crate::write_op::WriteOp;

const LOG_FILE: &str = "changes";
const DRAFT_FILE: &str = "changes.new";
/// The file is always made anew and holds no data of a guest, so its salt need not be random.
const SALT: u64 = u64::from_le_bytes(*b"tidechng");

/// One record of the log's file. The order of the variants is part of the stored format.
#[derive(Debug, Serialize, Deserialize)]
enum Entry {
    /// Starts a change record, for a disk that had this many blocks.
    Record { id: BackupId, blocks: u64 },
    /// Adds blocks to the newest change record.
    Listed(PackedBlocks),
    /// Adds blocks to every change record.
    Folded(Runs),
}

/// The blocks in which a standby may differ from one backup. Those by which the disk has grown since the
/// record began all count as changed.
#[derive(Debug)]
pub struct StandbyChanges {
    pub(crate) id: BackupId,
    pub(crate) blocks: BlockBitmap,
}

impl StandbyChanges {
    /// Adds a part of the owner's change record.
    pub fn add(&self, part: &PackedBlocks) {
        self.blocks.set_packed(part, u64::MAX);
    }

    /// Returns those of the changed blocks that lie `within`.
    pub(crate) fn pack(&self, within: BlockRange) -> PackedBlocks {
        let mut packer = Packer::for_speed();
        self.blocks.pack(within, &mut packer);
        PackedBlocks(packer.finish())
    }

    /// Adds `blocks`, and returns whether any of them is new.
    fn insert(&self, blocks: BlockRange) -> bool {
        let blocks = blocks.overlap(self.blocks.whole_disk());
        let new = blocks.filter(|blocks| self.blocks.next_run(*blocks) != Some(*blocks));
        new.map(|blocks| self.blocks.set(blocks)).is_some()
    }
}

/// A standby's change records and their file. Only whoever may change the image uses this.
#[derive(Debug)]
pub(super) struct ChangeLog {
    directory: Arc<dyn Directory>,
    confirmed: Vec<Arc<StandbyChanges>>,
    /// The records that have been begun. Each ends when whoever began it drops it.
    unconfirmed: Vec<Weak<StandbyChanges>>,
    file: LogFile,
}

#[derive(Debug)]
enum LogFile {
    /// There is no file, even after a power cut.
    Absent,
    /// The file durably has the confirmed records. It is written anew once it is longer than `bytes_max`.
    Current { writer: Writer, bytes_max: u64 },
    /// The file may or may not exist, and must be replaced before the image changes.
    Outdated,
}

impl ChangeLog {
    /// Reads the log of a disk that has `blocks` blocks, if there is one. A damaged log has no records.
    pub(super) fn open(directory: &Arc<dyn Directory>, blocks: u64) -> io::Result<Self> {
        let mut log = Self {
            directory: Arc::clone(directory),
            confirmed: Vec::new(),
            unconfirmed: Vec::new(),
            file: LogFile::Absent,
        };
        if let Some(file) = directory.open(Path::new(LOG_FILE))? {
            log.file = LogFile::Outdated;
            match read(Reader::new(file, SALT), blocks) {
                Ok(records) => log.confirmed = records,
                Err(error) if is_corrupt(&error) => {
                    tracing::error!(%error, "a standby's change records are damaged, and are given up");
                }
                Err(error) => return Err(error),
            }
            // A power cut may have taken the mark which says that the file's last entry is durable. Later
            // damage to that entry would then pass for a harmless tear.
            log.prepare_for(&[])?;
        }
        Ok(log)
    }

    /// Returns the confirmed records.
    pub(super) fn records(&self) -> &[Arc<StandbyChanges>] {
        &self.confirmed
    }

    /// Starts to record folds for backup `id`, unless that has a confirmed record.
    pub(super) fn begin(&mut self, id: BackupId, blocks: u64) -> Option<Arc<StandbyChanges>> {
        if self.confirmed.iter().any(|record| record.id == id) {
            return None;
        }
        let blocks = BlockBitmap::new(blocks);
        let record = Arc::new(StandbyChanges { id, blocks });
        self.unconfirmed.retain(|old| old.strong_count() > 0);
        self.unconfirmed.push(Arc::downgrade(&record));
        Some(record)
    }

    /// Stores `record`, to which the owner's has been added. It fails if folds have been missed since the
    /// record began.
    pub(super) fn confirm(&mut self, record: &Arc<StandbyChanges>) -> io::Result<()> {
        let is_it = |begun: &mut Weak<_>| begun.as_ptr() == Arc::as_ptr(record);
        if self.unconfirmed.extract_if(.., is_it).count() == 0 {
            return Err(VolumeError::TrackingStopped.into());
        }
        self.confirmed.retain(|old| old.id != record.id);
        self.confirmed.push(Arc::clone(record));
        if self.confirmed.len() > BACKUPS_MAX {
            self.confirmed.remove(0);
        }
        self.rewrite()
    }

    /// Drops the confirmed records that are not `wanted`.
    pub(super) fn retain(&mut self, wanted: impl Fn(BackupId) -> bool) -> io::Result<()> {
        let dropped = self.confirmed.extract_if(.., |record| !wanted(record.id));
        match dropped.count() {
            0 => Ok(()),
            _ => self.rewrite(),
        }
    }

    /// Durably drops every record, so that the image may change without them. It needs no free space.
    pub(super) fn discard_all(&mut self) -> io::Result<()> {
        self.unconfirmed.clear();
        self.confirmed.clear();
        match self.file {
            LogFile::Absent => Ok(()),
            _ => self.rewrite(),
        }
    }

    /// Durably lists the blocks of `writes`, or else drops the records. After an error the image must not
    /// change.
    pub(super) fn prepare_for(&mut self, writes: &[WriteOp]) -> io::Result<()> {
        let blocks = || writes.iter().map(WriteOp::blocks);
        for record in self.unconfirmed.iter().filter_map(Weak::upgrade) {
            blocks().for_each(|blocks| _ = record.insert(blocks));
        }
        let is_new = |blocks: &BlockRange| {
            let inserted = self.confirmed.iter().filter(|it| it.insert(*blocks));
            inserted.count() > 0
        };
        let new: Runs = blocks().filter(is_new).collect();
        self.append(new).or_else(|error| {
            tracing::warn!(%error, "a standby cannot keep its change records, and gives them up");
            self.discard_all()
        })
    }

    fn append(&mut self, new: Runs) -> io::Result<()> {
        let (mut writer, bytes_max) = match std::mem::replace(&mut self.file, LogFile::Outdated) {
            LogFile::Current { writer, bytes_max } if writer.length() <= bytes_max => {
                (writer, bytes_max)
            }
            LogFile::Absent => {
                self.file = LogFile::Absent;
                return Ok(());
            }
            _ => return self.rewrite(),
        };
        if !new.is_empty() {
            writer.append(&Entry::Folded(new), &[])?;
            writer.sync()?;
        }
        self.file = LogFile::Current { writer, bytes_max };
        Ok(())
    }

    /// Makes the file hold the confirmed records and nothing else, or removes it if there are none.
    fn rewrite(&mut self) -> io::Result<()> {
        self.file = LogFile::Outdated;
        let (log, draft) = (Path::new(LOG_FILE), Path::new(DRAFT_FILE));
        if self.confirmed.is_empty() {
            self.directory.remove(draft)?;
            self.directory.remove(log)?;
            self.directory.sync()?;
            self.file = LogFile::Absent;
            return Ok(());
        }
        let limits = self.directory.limits();
        let mut writer = Writer::new(self.directory.create(draft)?, SALT);
        for record in &self.confirmed {
            let (id, disk) = (record.id, record.blocks.whole_disk());
            let blocks = disk.end;
            writer.append(&Entry::Record { id, blocks }, &[])?;
            let slices = disk.pieces(limits.slice_blocks);
            for slice in slices.filter(|slice| record.blocks.next_run(*slice).is_some()) {
                writer.append(&Entry::Listed(record.pack(slice)), &[])?;
            }
        }
        writer.sync()?;
        self.directory.rename(draft, log)?;
        self.directory.sync()?;
        let bytes_max = 2 * writer.length() + limits.log_slack_bytes;
        self.file = LogFile::Current { writer, bytes_max };
        Ok(())
    }
}

/// Returns the records in a log's file, for a disk that now has `blocks_max` blocks.
fn read(mut reader: Reader, blocks_max: u64) -> io::Result<Vec<Arc<StandbyChanges>>> {
    let mut records: Vec<Arc<StandbyChanges>> = Vec::new();
    while let Some((entry, _)) = reader.read()? {
        match (entry, records.last()) {
            (Entry::Record { id, blocks }, _)
                if blocks <= blocks_max && records.len() < BACKUPS_MAX =>
            {
                let blocks = BlockBitmap::new(blocks);
                records.push(Arc::new(StandbyChanges { id, blocks }));
            }
            (Entry::Listed(part), Some(newest)) if part.fits(blocks_max) => newest.add(&part),
            (Entry::Folded(runs), _) => {
                for (record, run) in records
                    .iter()
                    .flat_map(|it| runs.iter().map(move |run| (it, run)))
                {
                    record.insert(*run);
                }
            }
            _ => {
                let offset = reader.offset();
                return Err(Corruption::DamagedLog { offset }.into());
            }
        }
    }
    reader.finish().map(|_| records)
}
