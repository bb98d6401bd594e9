//! Recovery after a crash: rebuilds the backlogs from the change index, and puts the writes of the log and
//! of the write buffer into the image.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::path::Path;
use std::sync::Arc;

use tidewater_bitmap::RangeSet;
use tidewater_ownership::{CopyId, Sequence};

use super::backlog::ResumeState;
use super::bare_writes;
use super::change_index::{Entry, RecoveredIndex, file_name};
use super::refused_writes::{apply_committed, apply_unflushed, was_moving_block};
use super::replayed_bitmap::ReplayedBitmap;
use super::write_buffer::{self, Remains};
use crate::error::{Corruption, VolumeError};
use crate::image::Image;
use crate::legacy::old_logs;
use crate::log::{self, Record};
use crate::provenance::FileHistory;
use crate::state::{COUNT_MAX, Cache, LOG_FILE, State, StateFile};
use crate::storage::{Directory, Reader, Writer, is_corrupt, is_media_error, sync_and_evict};
use crate::units::{BLOCK_BYTES, BlockBitmap, ByteRange, PackedBlocks, Runs, block_count};
use crate::write_op::WriteOp;

/// The state of tracking after recovery. The image is durable, and holds every batch up to
/// `sequence`.
#[derive(Debug)]
pub(crate) struct Recovered {
    pub sequence: Sequence,
    pub peer_trackers: BTreeMap<CopyId, RecoveredPeer>,
    /// The last batches before the copy stopped, which it is not known to have synced by then.
    pub interrupted: Interrupted,
    /// `None` if tracking starts afresh.
    pub index: Option<RecoveredIndex>,
}

/// The numbers and blocks of consecutive batches, oldest first.
type Batches = VecDeque<(Sequence, Runs)>;
/// The numbers of batches and the bytes of their writes, oldest first.
type Written = Vec<(Sequence, Vec<ByteRange>)>;

/// The batches that the image may have lost in a crash.
#[derive(Debug, Default)]
pub(crate) struct Interrupted {
    pub batches: Written,
    /// The blocks in `batches` of which it is not known which sectors were written. The logs of version 9 list only blocks.
    pub unsure: RangeSet,
}

/// What the change index says about one peer.
#[derive(Debug)]
pub(crate) struct RecoveredPeer<Bitmap = BlockBitmap> {
    pub resume_state: ResumeState,
    /// The blocks before the durable cursor that the peer may lack.
    pub unreplicated: Bitmap,
}

/// The state that builds up while the change index is read, one entry at a time.
#[derive(Debug)]
struct Replay {
    blocks: u64,
    staging_salt: u64,
    sequence: Sequence,
    /// The last two batches in the index, oldest first, unless they are durable in the image. All earlier
    /// ones have been applied.
    last_batches: Batches,
    peer_trackers: BTreeMap<CopyId, RecoveredPeer<ReplayedBitmap>>,
    /// Batches that the image may have lost to a power cut, though a peer has them.
    unsynced: Batches,
    /// What `unsynced` held at the last crash, unless the copy has taken a batch since.
    interrupted: Batches,
    /// What [`Entry::Bytes`] says.
    bytes: BTreeMap<Sequence, Vec<ByteRange>>,
    ever_synced: bool,
}

/// Returns the records in the log that follow batch `settled`. Returns `None` if the log is gone, or ends before
/// `reached`, so that a replay could put its writes over newer ones.
pub(super) fn read_log(
    directory: &dyn Directory,
    state: &State,
    settled: Sequence,
    reached: Sequence,
) -> io::Result<Option<Vec<Record>>> {
    let Some(salt) = state.commits else {
        return Ok(Some(Vec::new()));
    };
    match log::read(
        directory,
        Path::new(LOG_FILE),
        salt,
        settled.min(Sequence(COUNT_MAX)),
    )? {
        Some(found) => Ok((found.newest >= reached.max(state.sequence)).then_some(found.records)),
        None => old_logs::read_commits(directory, salt),
    }
}

/// Makes the writes of the log's unsettled records durable in the image, and returns those records.
///
/// They may have been flushed. So this can do without the `index`, and an error must keep the copy from
/// being opened.
fn replay_log(
    directory: &dyn Directory,
    image: &Arc<Image>,
    state_file: &StateFile,
    index: Option<&Replay>,
    files: FileHistory,
) -> io::Result<Vec<Record>> {
    let state = &state_file.get();
    let (settled, reached) = index.map_or_else(Default::default, |it| (it.settled(), it.sequence));
    let replayed = read_log(directory, state, settled, reached).and_then(|records| {
        let writes = Vec::from_iter(
            records
                .iter()
                .flatten()
                .filter_map(Record::writes)
                .flatten(),
        );
        check_within(image, &writes)?;
        if let Some(salt) = state.commits
            && (!writes.is_empty() || was_moving_block(directory)?)
        {
            apply_committed(directory, image, salt, writes)?;
        }
        Ok(records)
    });
    let is_lost = match &replayed {
        Ok(Some(_)) => false,
        Ok(None) => index.is_some(),
        Err(error) => is_log_damaged(error),
    };
    match replayed {
        Ok(Some(records)) => Ok(records),
        // No later attempt would do better with such files, and their operator may have no others.
        _ if is_lost && files == FileHistory::Replaced => {
            state_file.update(State::quarantine)?;
            Err(Corruption::LogOutOfStep.into())
        }
        // Tracking may have ended while the files were being copied, and a roll call judges them.
        Ok(None) if files == FileHistory::Replaced => Err(Corruption::LogOutOfStep.into()),
        Err(error) if !is_corrupt(&error) => Err(error),
        Ok(None) | Err(_) => Err(VolumeError::LogDamaged.into()),
    }
}

pub(crate) fn is_log_damaged(error: &io::Error) -> bool {
    matches!(
        error.get_ref().and_then(|it| it.downcast_ref()),
        Some(VolumeError::LogDamaged)
    )
}

fn check_within(image: &Image, writes: &[WriteOp]) -> io::Result<()> {
    match writes
        .iter()
        .any(|write| write.bytes().end > image.size_bytes())
    {
        true => Err(Corruption::StagedWriteOutsideDisk.into()),
        false => Ok(()),
    }
}

/// Reads the change index that has this `salt` to its end.
fn read_index(
    directory: &dyn Directory,
    salt: u64,
    blocks: u64,
) -> io::Result<(Replay, RecoveredIndex)> {
    let file = directory
        .open(&file_name(salt))?
        .ok_or(Corruption::ChangeIndexMissing)?;
    // The last entry may be only in the page cache, and recovery is about to rely on it.
    sync_and_evict(&*file)?;
    let mut reader = Reader::new(file, salt);
    let Some((
        Entry::Begin {
            staging_salt,
            sequence,
        },
        _,
    )) = reader.read()?
    else {
        return Err(Corruption::ChangeIndexWithoutBeginning.into());
    };
    let mut replay = Replay::new(blocks, staging_salt, sequence);
    let mut summary_bytes = 0;
    while let Some((entry, _)) = reader.read()? {
        if matches!(entry, Entry::Unreplicated { .. }) {
            summary_bytes = reader.offset();
        }
        replay.step(entry);
    }
    let writer = reader.finish_and_erase(directory.reserve())?;
    replay.expect_to_reach(Sequence::ZERO)?;
    Ok((
        replay,
        RecoveredIndex {
            writer,
            summary_bytes,
        },
    ))
}

/// Replays the change index that has this `salt`, applies what the log and the write buffer still hold, and
/// syncs the image. If this reports damage, the image durably has every flushed write all the same.
pub(crate) fn recover(
    directory: &dyn Directory,
    image: &Arc<Image>,
    state: &StateFile,
    salt: u64,
    files: FileHistory,
) -> io::Result<Recovered> {
    let index = match read_index(directory, salt, block_count(image.size_bytes())) {
        Err(error) if !is_corrupt(&error) => return Err(error),
        index => index,
    };
    let replay = index.as_ref().ok().map(|(replay, _)| replay);
    let mut records = replay_log(directory, image, state, replay, files)?;
    let (mut replay, mut index) = index?;
    bare_writes::store(directory, &state.get(), &records)?;
    let headers = records.iter().map(|record| &record.header);
    let logged_bytes = headers
        .map(|it| (it.sequence, it.ranges().collect()))
        .collect();
    records.retain(|record| record.header.sequence > replay.sequence);
    if let Some(first) = records.first().map(|record| record.header.sequence) {
        replay.expect_to_reach(Sequence(first.0 - 1))?;
        let runs = records
            .iter()
            .map(|record| record.header.blocks())
            .collect();
        extend(
            &mut index.writer,
            &mut replay,
            vec![Entry::Batches { first, runs }],
        )?;
    }
    let entries = replay.entries_for_bytes(logged_bytes);
    extend(&mut index.writer, &mut replay, entries)?;
    // The log must be closed before any batch that it lacks reaches the image.
    state.update(|state| state.commits = None)?;
    replay.expect_to_reach(state.get().sequence)?;

    let staging_salt = replay.staging_salt;
    let read_staged = |sequence| {
        let remains = match old_logs::read_staged(directory, staging_salt, sequence)? {
            Some(remains) => remains,
            // The buffer's writes may be later than these files, and would hide that they were put back.
            None if files == FileHistory::Replaced => Remains::LOST,
            None => write_buffer::recover(directory, staging_salt, sequence)?,
        };
        if remains.is_damaged && matches!(state.get().cache, Cache::Held(_)) {
            tracing::error!(
                "the write buffer is damaged or gone, so unflushed writes may have been lost"
            );
            state.update(|state| state.cache = Cache::Lost)?;
        }
        check_within(image, &remains.writes).map(|()| remains.writes)
    };
    // The last two batches in the index may be missing from the image, or may have been flushed. Nothing
    // newer has reached the image, so applying all that followed some instant is harmless, but
    // applying less could undo a later write. If any write of a batch is missing from the buffer,
    // that batch and the one before it were either applied or never flushed, so both are skipped.
    let mut logged_writes = Vec::new();
    for (sequence, logged) in &replay.last_batches {
        let writes = read_staged(*sequence)?;
        let runs: Runs = writes.iter().map(WriteOp::blocks).collect();
        if runs.starts_with(logged) {
            // An extra write is one that an old staging log has, although it was refused.
            logged_writes.extend(writes.into_iter().take(logged.len()));
        } else {
            logged_writes.clear();
        }
    }
    // A second power cut may take the buffer away. So no write may be put over a later one, even
    // for a moment.
    apply_unflushed(image, state, &logged_writes)?;

    let last = replay.sequence;
    for sequence in last.next().through(last.plus(2)) {
        let writes = read_staged(sequence)?;
        if !writes.is_empty() {
            let (first, runs) = (sequence, vec![writes.iter().map(WriteOp::blocks).collect()]);
            let bytes = vec![(sequence, writes.iter().map(WriteOp::bytes).collect())];
            let entries = vec![Entry::Batches { first, runs }, Entry::Bytes(bytes)];
            extend(&mut index.writer, &mut replay, entries)?;
            apply_unflushed(image, state, &writes)?;
        }
    }
    image.sync()?;
    Ok(replay.finish(index))
}

/// Makes `entries` durable in the recovered `index`, and replays them. A bad sector at its end counts as damage, because
/// every later recovery would meet it too. If the whole drive fails, giving the index up fails as well.
fn extend(index: &mut Writer, replay: &mut Replay, entries: Vec<Entry>) -> io::Result<()> {
    if entries.is_empty() {
        return Ok(());
    }
    let offset = index.length() - index.length() % BLOCK_BYTES;
    let appended = (entries.iter()).try_for_each(|entry| index.append(entry, &[]));
    match appended.and_then(|()| index.sync_and_prove_twice()) {
        Err(error) if is_media_error(&error) => Err(Corruption::BadSector { offset }.into()),
        result => result.map(|()| entries.into_iter().for_each(|entry| replay.step(entry))),
    }
}

/// Durably gives up the logs of a copy whose image may not be the one that they were written for.
/// Nothing is replayed, and every peer will be compared by hash. The copy keeps its position.
pub(crate) fn discard_logs(directory: &dyn Directory, state: &StateFile) -> io::Result<()> {
    let mut last = state.get().sequence;
    if let Some(salt) = state.get().intents
        && let Some(file) = directory.open(&file_name(salt))?
    {
        let mut reader = Reader::new(file, salt);
        while let Some((entry, _)) = reader.read::<Entry>()? {
            if let Some(sequence) = entry.last_batch().filter(|it| it.0 < COUNT_MAX) {
                last = last.max(sequence);
            }
        }
    }
    if let Some(salt) = state.get().commits {
        let found = log::read(directory, Path::new(LOG_FILE), salt, Sequence(COUNT_MAX))?;
        last = found.map_or(last, |found| last.max(found.newest));
    }
    state.update(|state| {
        state.intents = None;
        state.commits = None;
        state.sequence = last;
    })
}

impl Replay {
    fn new(blocks: u64, staging_salt: u64, sequence: Sequence) -> Self {
        Self {
            blocks,
            staging_salt,
            sequence,
            last_batches: VecDeque::new(),
            peer_trackers: BTreeMap::new(),
            unsynced: VecDeque::new(),
            interrupted: VecDeque::new(),
            bytes: BTreeMap::new(),
            ever_synced: false,
        }
    }

    /// Returns the entries that add the bytes of `batches` to the index, where it lacks them.
    fn entries_for_bytes(&self, mut batches: Written) -> Vec<Entry> {
        /// This keeps an entry far below the size of a record.
        const BATCHES_PER_ENTRY: usize = 16;
        batches.retain(|(batch, _)| !self.bytes.contains_key(batch));
        let entries = batches.chunks(BATCHES_PER_ENTRY);
        entries.map(|it| Entry::Bytes(it.to_vec())).collect()
    }

    /// Returns the batch up to which the image is known to be durable.
    fn settled(&self) -> Sequence {
        let before = |(first, _): &(Sequence, Runs)| Sequence(first.0.saturating_sub(1));
        self.unsynced.front().map_or(self.sequence, before)
    }

    /// Fails if the index has been cut short before batch `sequence_min`, or ends on an impossible one.
    fn expect_to_reach(&self, sequence_min: Sequence) -> io::Result<()> {
        let sequence = self.sequence;
        match (sequence_min..Sequence(COUNT_MAX)).contains(&sequence) {
            true => Ok(()),
            false => Err(Corruption::ChangeIndexEnd {
                sequence,
                sequence_min,
            }
            .into()),
        }
    }

    fn add_batch(&mut self, sequence: Sequence, runs: Runs) {
        self.peer_trackers
            .values_mut()
            .for_each(|recovered| recovered.mark(&runs));
        self.sequence = sequence;
        if self.last_batches.len() == 2 {
            self.last_batches.pop_front();
        }
        self.last_batches.push_back((sequence, runs.clone()));
        self.unsynced.push_back((sequence, runs));
        self.interrupted.clear();
    }

    fn step(&mut self, entry: Entry) {
        match entry {
            Entry::Begin { .. } | Entry::Samples(_) => {}
            Entry::Bytes(batches) => self.bytes.extend(batches),
            Entry::Batch { .. } | Entry::Batches { .. } => {
                entry
                    .into_batches()
                    .for_each(|(sequence, runs)| self.add_batch(sequence, runs));
            }
            Entry::Synced { sequence } => {
                self.unsynced.retain(|(batch, _)| *batch > sequence);
                self.last_batches.retain(|(batch, _)| *batch > sequence);
                self.ever_synced = true;
            }
            Entry::PeerTracker {
                mut resume_state,
                unreplicated,
            } => {
                resume_state.durable_cursor = resume_state.durable_cursor.min(self.blocks);
                let mut recovered = RecoveredPeer {
                    resume_state,
                    unreplicated: ReplayedBitmap::new(self.blocks),
                };
                recovered.mark_packed(&unreplicated);
                self.peer_trackers.insert(resume_state.peer, recovered);
            }
            Entry::Unreplicated { peer, blocks } => self
                .peer_trackers
                .get_mut(&peer)
                .into_iter()
                .for_each(|recovered| recovered.mark_packed(&blocks)),
            Entry::CheckpointCompleted(delta) => {
                let Some(recovered) = self.peer_trackers.get_mut(&delta.resume_state.peer) else {
                    return;
                };
                recovered.resume_state = delta.resume_state;
                recovered.resume_state.durable_cursor =
                    recovered.resume_state.durable_cursor.min(self.blocks);
                for run in delta.forget.runs() {
                    recovered.unreplicated.assign(run, self.blocks, false);
                }
                recovered.mark_packed(&delta.keep);
            }
            Entry::Dropped { peer } => {
                self.peer_trackers.remove(&peer);
            }
            Entry::Transferred { from, to } => {
                if let Some(mut recovered) = self.peer_trackers.remove(&from) {
                    recovered.resume_state = recovered.resume_state.transferred_to(to);
                    self.peer_trackers.insert(to, recovered);
                }
            }
            Entry::Reopened { staging_salt } => {
                self.account_for_crash();
                self.staging_salt = staging_salt;
                self.last_batches.clear();
            }
        }
    }

    /// Marks what the image may have lost when the copy stopped, and takes the image for durable since.
    fn account_for_crash(&mut self) {
        for recovered in self.peer_trackers.values_mut() {
            self.unsynced
                .iter()
                .for_each(|(_, runs)| recovered.mark(runs));
            if !self.ever_synced {
                // Writes from before tracking began may have been sent and then lost, unrecorded.
                recovered.resume_state.durable_checkpoint = 0;
                recovered.resume_state.durable_cursor = 0;
            }
        }
        self.interrupted.append(&mut self.unsynced);
        self.ever_synced = true;
    }

    fn finish(mut self, index: RecoveredIndex) -> Recovered {
        self.account_for_crash();
        let peer_trackers = self.peer_trackers.into_iter().map(|(peer, replayed)| {
            let recovered = RecoveredPeer {
                resume_state: replayed.resume_state,
                unreplicated: replayed.unreplicated.finish(),
            };
            (peer, recovered)
        });
        let mut interrupted = Interrupted::default();
        for (batch, runs) in self.interrupted {
            let known = self.bytes.remove(&batch);
            (known.iter().flatten()).for_each(|it| interrupted.unsure.remove(it.clone()));
            let bytes = known.unwrap_or_else(|| {
                let blocks = runs.iter().map(|it| it.to_bytes(self.blocks * BLOCK_BYTES));
                interrupted.unsure.extend(blocks.clone());
                blocks.collect()
            });
            interrupted.batches.push((batch, bytes));
        }
        Recovered {
            sequence: self.sequence,
            peer_trackers: peer_trackers.collect(),
            interrupted,
            index: Some(index),
        }
    }
}

impl RecoveredPeer<ReplayedBitmap> {
    /// Marks the parts of `runs` that lie before the durable cursor. Later blocks are unreplicated
    /// anyway, and the checkpoint that moves the cursor past them lists those that still are.
    fn mark(&mut self, runs: &Runs) {
        for run in runs {
            self.unreplicated
                .assign(*run, self.resume_state.durable_cursor, true);
        }
    }

    /// Like [`RecoveredPeer::mark`].
    fn mark_packed(&mut self, blocks: &PackedBlocks) {
        self.unreplicated
            .set_packed(blocks, self.resume_state.durable_cursor);
    }
}
