//! Recovery after a crash: rebuilds the backlogs from the intent log, and applies the staged
//! writes.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;

use tidewater_ownership::{CopyId, Sequence};

use super::backlog::ResumeState;
use super::commit_log;
use super::intent_log::{Entry, RecoveredLog, file_name};
use super::refused_writes::{apply_committed, apply_unflushed};
use super::replayed_bitmap::ReplayedBitmap;
use super::staging_log::Batch;
use crate::error::Corruption;
use crate::image::Image;
use crate::state::{COUNT_MAX, Cache, StateFile};
use crate::storage::{Directory, Reader, Writer, is_media_error, sync_and_evict};
use crate::units::{BLOCK_BYTES, BlockBitmap, PackedBlocks, Runs, block_count};
use crate::write_op::WriteOp;

/// The state of tracking after recovery. The image is durable, and holds every batch up to
/// `sequence`.
#[derive(Debug)]
pub(crate) struct Recovered {
    pub sequence: Sequence,
    pub peer_trackers: BTreeMap<CopyId, RecoveredPeer>,
    /// The last batches before the copy stopped, which it is not known to have synced by then.
    pub interrupted: Batches,
    /// `None` if tracking starts afresh.
    pub log: Option<RecoveredLog>,
}

/// The numbers and blocks of consecutive batches, oldest first.
pub(crate) type Batches = VecDeque<(Sequence, Runs)>;

/// What the intent log says about one peer.
#[derive(Debug)]
pub(crate) struct RecoveredPeer<Bitmap = BlockBitmap> {
    pub resume_state: ResumeState,
    /// The blocks before the durable cursor that the peer may lack.
    pub unreplicated: Bitmap,
}

/// The state that builds up while the intent log is read, one entry at a time.
#[derive(Debug)]
struct Replay {
    blocks: u64,
    staging_salt: u64,
    sequence: Sequence,
    /// The last two batches in the log, oldest first, unless they are durable in the image. All earlier
    /// ones have been applied.
    last_batches: Batches,
    peer_trackers: BTreeMap<CopyId, RecoveredPeer<ReplayedBitmap>>,
    /// Batches that the image may have lost to a power cut, though a peer has them.
    unsynced: Batches,
    /// What `unsynced` held at the last crash, unless the copy has taken a batch since.
    interrupted: Batches,
    ever_synced: bool,
}

/// Puts the batches in the commit log into the image, if that log is open, and returns their intents.
///
/// They may have been flushed. So this needs no other log, and an error must keep the copy from
/// being opened.
pub(crate) fn replay_commits(
    directory: &dyn Directory,
    image: &Arc<Image>,
    state: &StateFile,
) -> io::Result<Vec<Entry>> {
    let Some(salt) = state.get().commits else {
        return Ok(Vec::new());
    };
    let batches = commit_log::read(directory, salt)?;
    let intents = batches
        .iter()
        .map(|(sequence, writes)| Entry::batch(*sequence, writes));
    let intents = intents.collect();
    let writes: Vec<_> = batches.into_iter().flat_map(|(_, writes)| writes).collect();
    if writes
        .iter()
        .any(|write| write.bytes().end > image.size_bytes())
    {
        return Err(Corruption::StagedWriteOutsideDisk.into());
    }
    apply_committed(directory, image, salt, writes)?;
    Ok(intents)
}

/// Replays the intent log that has this `salt`, applies what the staging log still holds, and syncs
/// the image. `commits` is the result of [`replay_commits`].
pub(crate) fn recover(
    directory: &dyn Directory,
    image: &Arc<Image>,
    state: &StateFile,
    salt: u64,
    mut commits: Vec<Entry>,
) -> io::Result<Recovered> {
    let sequence_min = state.get().sequence;
    let file = directory
        .open(&file_name(salt))?
        .ok_or(Corruption::IntentLogMissing)?;
    // The log's last entry may be only in the page cache, and recovery is about to rely on it.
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
        return Err(Corruption::IntentLogWithoutBeginning.into());
    };
    let mut replay = Replay::new(block_count(image.size_bytes()), staging_salt, sequence);
    let mut snapshot_bytes = 0;
    while let Some((entry, _)) = reader.read()? {
        if matches!(entry, Entry::Unreplicated { .. }) {
            snapshot_bytes = reader.offset();
        }
        replay.step(entry);
    }
    let staging_salt = replay.staging_salt;
    let mut log = reader.finish_and_erase(directory.reserve())?;
    commits.retain(
        |entry| matches!(entry, Entry::Batch { sequence, .. } if *sequence > replay.sequence),
    );
    if !commits.is_empty() {
        extend(&mut log, &commits)?;
        commits.into_iter().for_each(|entry| replay.step(entry));
    }
    // The commit log must be closed before any batch that it lacks reaches the image.
    state.update(|state| state.commits = None)?;
    if !(sequence_min..Sequence(COUNT_MAX)).contains(&replay.sequence) {
        return Err(Corruption::IntentLogEnd {
            sequence: replay.sequence,
            sequence_min,
        }
        .into());
    }

    let read_staged = |sequence| {
        if matches!(state.get().cache, Cache::Held(_))
            && Batch::is_damaged(directory, staging_salt, sequence)?
        {
            tracing::error!("the staging log is damaged, so unflushed writes may have been lost");
            state.update(|state| state.cache = Cache::Lost)?;
        }
        let mut batch = Batch::recover(directory, staging_salt, sequence)?;
        let writes = std::mem::take(&mut batch.writes);
        let is_outside = |write: &WriteOp| write.bytes().end > image.size_bytes();
        match writes.iter().any(is_outside) {
            true => Err(io::Error::from(Corruption::StagedWriteOutsideDisk)),
            false => Ok(writes),
        }
    };
    // The last two batches in the log may be missing from the image, or may have been flushed. Nothing
    // newer has reached the image, so applying all that followed some instant is harmless, but
    // applying less could undo a later write. If any write of a batch is missing from the staging log,
    // that batch and the one before it were either applied or never flushed, so both are skipped.
    let mut logged_writes = Vec::new();
    for (sequence, logged) in &replay.last_batches {
        let writes = read_staged(*sequence)?;
        let runs: Runs = writes.iter().map(WriteOp::blocks).collect();
        if runs.starts_with(logged) {
            // An extra write is one that was refused, though enough of it reached the file.
            logged_writes.extend(writes.into_iter().take(logged.len()));
        } else {
            logged_writes.clear();
        }
    }
    // A second power cut may take the staging log away. So no write may be put over a later one, even
    // for a moment.
    apply_unflushed(image, state, &logged_writes)?;

    let last = replay.sequence;
    for sequence in last.next().through(last.plus(2)) {
        let writes = read_staged(sequence)?;
        if !writes.is_empty() {
            let entry = Entry::batch(sequence, &writes);
            extend(&mut log, std::slice::from_ref(&entry))?;
            replay.step(entry);
            apply_unflushed(image, state, &writes)?;
        }
    }
    image.sync()?;
    Ok(replay.finish(RecoveredLog {
        writer: log,
        snapshot_bytes,
    }))
}

/// Makes `entries` durable in the recovered `log`. A bad sector at its end counts as damage, because every
/// later recovery would meet it too. If the whole drive fails, giving the log up fails as well.
fn extend(log: &mut Writer, entries: &[Entry]) -> io::Result<()> {
    let offset = log.length() - log.length() % BLOCK_BYTES;
    let appended = entries.iter().try_for_each(|entry| log.append(entry, &[]));
    match appended.and_then(|()| log.sync()) {
        Err(error) if is_media_error(&error) => Err(Corruption::BadSector { offset }.into()),
        result => result,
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
        while let Some((entry, _)) = reader.read()? {
            if let Entry::Begin { sequence, .. } | Entry::Batch { sequence, .. } = entry
                && sequence.0 < COUNT_MAX
            {
                last = last.max(sequence);
            }
        }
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
            ever_synced: false,
        }
    }

    fn step(&mut self, entry: Entry) {
        match entry {
            Entry::Begin { .. } | Entry::Samples(_) => {}

            Entry::Batch { sequence, runs } => {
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

    fn finish(mut self, log: RecoveredLog) -> Recovered {
        self.account_for_crash();
        let peer_trackers = self.peer_trackers.into_iter().map(|(peer, replayed)| {
            let recovered = RecoveredPeer {
                resume_state: replayed.resume_state,
                unreplicated: replayed.unreplicated.finish(),
            };
            (peer, recovered)
        });
        Recovered {
            sequence: self.sequence,
            peer_trackers: peer_trackers.collect(),
            interrupted: self.interrupted,
            log: Some(log),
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
