//! The change index: the durable record of the blocks that each peer may lack.
//!
//! No guest waits for it. The log knows the blocks of the latest batches, and they are listed here, by batch,
//! before their records are overwritten. Nothing in it depends on the copy being the owner.
//!
//! The index starts with a *summary* of the backlogs, which is at most a bitmap for each peer. The *tail*
//! that follows has the changes since then. When the tail has grown long, a *successor* is written
//! beside the index, and then takes its place. That is a *compaction*.
//!
//! A successor's summary is written while batches and checkpoints go on, so its parts are of different
//! ages. Its tail makes up for that, because it has every entry since the compaction began. An entry
//! either marks blocks or says exactly which of some blocks are marked, so it does no harm to replay
//! one that the summary already reflects.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewater_ownership::{CopyId, Sequence};

use super::backlog::{CheckpointDelta, ResumeState};
use super::peer_tracker::PeerTracker;
use super::samples::{Sample, Sampler};
use crate::crash;
use crate::error::VolumeError;
use crate::state::{State, StateFile};
use crate::storage::{Directory, File, Writer, reuse_or_create, set_log_aside_if_bad};
use crate::units::{BlockRange, ByteRange, PackedBlocks, Runs};
use crate::write_op::WriteOp;

/// The tail may grow to this fraction of the summary, if that is more than
/// [`crate::storage::Limits::log_slack_bytes`]. Replaying such a tail takes about as long as reading the
/// summary does.
const SUMMARY_BYTES_PER_TAIL_BYTE: u64 = 16;

/// One record of the change index. The order of the variants is part of the stored format.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Entry {
    /// The first record of every index. The batches up to `sequence` have been applied.
    Begin {
        staging_salt: u64,
        sequence: Sequence,
    },
    /// One batch, with a run for each write. Only earlier versions wrote this.
    Batch { sequence: Sequence, runs: Runs },
    /// The image is durable up to this batch, including all that was written before tracking began.
    Synced { sequence: Sequence },
    /// Gives a peer a new backlog, in place of any that it had.
    PeerTracker {
        resume_state: ResumeState,
        unreplicated: PackedBlocks,
    },
    /// Adds blocks to a peer's backlog. The summary at the start of an index consists of these.
    Unreplicated { peer: CopyId, blocks: PackedBlocks },
    /// A peer has made a checkpoint durable. A large one takes several entries.
    CheckpointCompleted(CheckpointDelta),
    /// A peer is no longer tracked.
    Dropped { peer: CopyId },
    /// The copy has been recovered, and goes on with this index. The batches since the last sync may have
    /// been lost, and the image is now durable.
    Reopened { staging_salt: u64 },
    /// The copy `to` has taken over the image of the peer `from`, and now has its backlog. Only earlier
    /// versions wrote this.
    Transferred { from: CopyId, to: CopyId },
    /// The image durably holds these writes, until a later batch lists their blocks.
    Samples(Vec<Sample>),
    /// Consecutive batches, from number `first` on. Each has one run for each write.
    Batches { first: Sequence, runs: Vec<Runs> },
    /// The bytes of each write, for the batches that a crash has interrupted. Earlier versions left some or all out.
    Bytes(Vec<(Sequence, Vec<ByteRange>)>),
}

impl Entry {
    /// Returns the batch that the index has reached with this entry, if it names one.
    pub(super) fn last_batch(&self) -> Option<Sequence> {
        match self {
            Self::Begin { sequence, .. } | Self::Batch { sequence, .. } => Some(*sequence),
            Self::Batches { first, runs } => Some(Sequence(
                first.0.saturating_add((runs.len() as u64).checked_sub(1)?),
            )),
            _ => None,
        }
    }

    /// Returns the numbers and the blocks of the batches that this entry lists.
    pub(super) fn into_batches(self) -> impl Iterator<Item = (Sequence, Runs)> {
        let (first, runs) = match self {
            Self::Batch { sequence, runs } => (sequence, vec![runs]),
            Self::Batches { first, runs } => (first, runs),
            _ => (Sequence::ZERO, Vec::new()),
        };
        first.through(Sequence(u64::MAX)).zip(runs)
    }
}

/// What the index must be told of a batch.
#[derive(Debug)]
pub(super) struct Change {
    runs: Runs,
    sample: Option<Sample>,
}

impl Change {
    pub(super) fn of(writes: &[WriteOp]) -> Self {
        Self {
            runs: writes.iter().map(WriteOp::blocks).collect(),
            sample: writes.last().and_then(Sample::of),
        }
    }
}

/// Returns the name of the index with this salt. Indexes alternate between two names, and the state file
/// holds the current index's salt, so switching indexes is one atomic step.
pub(crate) fn file_name(salt: u64) -> PathBuf {
    format!("intents.{}", salt % 2).into()
}

/// Appends to the current change index, and replaces it with a shorter one from time to time.
#[derive(Debug)]
pub(crate) struct ChangeIndex {
    directory: Arc<dyn Directory>,
    state: Arc<StateFile>,
    staging_salt: u64,
    /// The last batch that the index has been told of.
    sequence: Sequence,
    /// `None` after an error, because nothing may be appended to what a failed sync leaves behind.
    current: Option<Writer>,
    /// Where the current index's tail starts.
    summary_bytes: u64,
    successor: Option<Arc<Successor>>,
    pub(super) sampler: Sampler,
}

/// A shorter index that is being written. It is shared, so that it can be written without the lock that
/// guards the [`ChangeIndex`].
#[derive(Debug)]
pub(crate) struct Successor {
    directory: Arc<dyn Directory>,
    salt: u64,
    step_bytes: u64,
    /// The successor lacks the batches up to this one, so it can take over only once they are
    /// durable in the image.
    pub sequence: Sequence,
    /// The entries that the current index has had since the successor began, and that are not yet in its
    /// file. This lock is never held over I/O.
    tail: Mutex<Vec<Entry>>,
    /// Held while the file is written. It is `None` once the successor has taken over, has failed or
    /// has been abandoned, so that it never touches a file which another index may be using.
    draft: Mutex<Option<Draft>>,
}

/// How far a successor's file has got.
#[derive(Debug)]
struct Draft {
    /// `None` until the first write.
    writer: Option<Writer>,
    /// The entries that start the file, until they have been written.
    head: Vec<Entry>,
    /// The peers whose backlogs are still to be copied, each with the blocks that are left.
    left: Vec<(Arc<PeerTracker>, BlockRange)>,
    summary_bytes: u64,
}

/// An index that recovery has read to its end.
#[derive(Debug)]
pub(crate) struct RecoveredIndex {
    pub writer: Writer,
    /// Where the index's tail starts.
    pub summary_bytes: u64,
}

/// An index that has been replaced. Dropping it frees its file, which can take milliseconds.
#[derive(Debug)]
pub(crate) struct Predecessor {
    _writer: Option<Writer>,
}

impl ChangeIndex {
    /// There is no file until [`ChangeIndex::rewrite`] or [`ChangeIndex::reopen`].
    pub(crate) fn new(
        directory: &Arc<dyn Directory>,
        state: &Arc<StateFile>,
        staging_salt: u64,
        sequence: Sequence,
    ) -> Self {
        let directory = Arc::clone(directory);
        let state = Arc::clone(state);
        Self {
            directory,
            state,
            staging_salt,
            sequence,
            current: None,
            summary_bytes: 0,
            successor: None,
            sampler: Sampler::default(),
        }
    }

    /// Goes on with a recovered index, so that guests need not wait for a new summary. The image must be
    /// durable.
    pub(crate) fn reopen(&mut self, recovered: RecoveredIndex) -> io::Result<()> {
        self.summary_bytes = recovered.summary_bytes;
        self.current = Some(recovered.writer);
        self.record(&[Entry::Reopened {
            staging_salt: self.staging_salt,
        }])
    }

    /// Whether the index must be rewritten before it can take another entry.
    pub(crate) fn is_broken(&self) -> bool {
        self.current.is_none()
    }

    /// Takes the `changes` of the next batches, and returns the entry that must be recorded for them.
    pub(super) fn note_changes(&mut self, changes: Vec<Change>) -> Option<Entry> {
        let first = self.sequence.next();
        let runs = Vec::from_iter(changes.into_iter().map(|Change { runs, sample }| {
            self.sequence = self.sequence.next();
            self.sampler.note_batch(self.sequence, &runs, sample);
            runs
        }));
        (!runs.is_empty()).then_some(Entry::Batches { first, runs })
    }

    /// Makes `entries` durable.
    pub(crate) fn record(&mut self, entries: &[Entry]) -> io::Result<()> {
        if entries.is_empty() {
            return Ok(());
        }
        let mut writer = self.current.take().ok_or(VolumeError::ChangeIndexBroken)?;
        append(&mut writer, entries)?;
        prepare(&mut writer, &*self.directory, self.step_bytes())?;
        writer.sync_and_prove_twice()?;
        self.current = Some(writer);
        if let Some(successor) = &self.successor {
            successor.tail.lock().extend_from_slice(entries);
        }
        Ok(())
    }

    /// Replaces the index in one go. `synced` says whether the image is
    /// durable.
    pub(crate) fn rewrite(
        &mut self,
        peer_trackers: &[Arc<PeerTracker>],
        synced: bool,
    ) -> io::Result<()> {
        self.begin_successor(peer_trackers, synced)?;
        self.switch_to_successor().map(drop)
    }

    /// Writes the index of a copy that starts to track its writes. One sync of the directory and one of the state
    /// file serve it and the log that has `log_salt`, because a handoff may be waiting.
    pub(crate) fn create(&mut self, log_salt: u64) -> io::Result<()> {
        self.begin_successor(&[], false)?;
        self.switch_with(|state| state.commits = Some(log_salt))
            .map(drop)
    }

    /// Whether the tail is so long that a successor should be begun, or one has been.
    pub(crate) fn needs_compaction(&self) -> bool {
        let limits = self.directory.limits();
        // On a full file system the index grows out of the host's reserve.
        let slack_bytes = match self.directory.reserve().is_whole() {
            true => limits.log_slack_bytes.min(self.share_bytes()),
            false => limits.log_slack_bytes.min(self.step_bytes() / 4),
        };
        let tail_bytes_max = slack_bytes.max(self.summary_bytes / SUMMARY_BYTES_PER_TAIL_BYTE);
        self.current.as_ref().is_some_and(|writer| {
            self.successor.is_some() || writer.length() > self.summary_bytes + tail_bytes_max
        })
    }

    /// Returns the space that the index of a small disk may take beyond its summary.
    fn share_bytes(&self) -> u64 {
        (self.state.get().size_bytes / 32).max(64 << 10)
    }

    fn step_bytes(&self) -> u64 {
        self.directory
            .limits()
            .log_step_bytes
            .min(self.share_bytes())
    }

    /// Returns the successor that is being written, if there is one.
    pub(crate) fn successor(&self) -> Option<&Arc<Successor>> {
        self.successor.as_ref()
    }

    /// Begins a successor, in place of any other. `synced` says whether the image will be durable up to the
    /// index's last batch before the successor takes over. This writes nothing.
    pub(crate) fn begin_successor(
        &mut self,
        peer_trackers: &[Arc<PeerTracker>],
        synced: bool,
    ) -> io::Result<Arc<Successor>> {
        self.abandon_successor();
        let sequence = self.sequence;
        let odd = self.state.get().intents.is_some_and(|salt| salt % 2 == 0);
        let mut draft = Draft {
            writer: None,
            head: vec![Entry::Begin {
                staging_salt: self.staging_salt,
                sequence,
            }],
            left: Vec::new(),
            summary_bytes: 0,
        };
        draft
            .head
            .extend(synced.then_some(Entry::Synced { sequence }));
        draft.head.extend(self.sampler.entry());
        for peer_tracker in peer_trackers {
            let resume_state = peer_tracker.backlog().resume_state();
            draft.head.push(Entry::PeerTracker {
                resume_state,
                unreplicated: PackedBlocks::default(),
            });
            let blocks = BlockRange::new(0, resume_state.durable_cursor);
            draft.left.push((Arc::clone(peer_tracker), blocks));
        }
        let successor = Arc::new(Successor {
            directory: Arc::clone(&self.directory),
            salt: self.directory.salt()? << 1 | u64::from(odd),
            step_bytes: self.step_bytes(),
            sequence,
            tail: Mutex::default(),
            draft: Mutex::new(Some(draft)),
        });
        Ok(Arc::clone(self.successor.insert(successor)))
    }

    /// Gives the successor up, if there is one. Once this returns, its file is written no more.
    pub(crate) fn abandon_successor(&mut self) {
        if let Some(successor) = self.successor.take() {
            *successor.draft.lock() = None;
        }
    }

    /// Writes whatever the successor still lacks, and makes it the current index.
    pub(crate) fn switch_to_successor(&mut self) -> io::Result<Predecessor> {
        self.switch_with(|_| ())
    }

    fn switch_with(&mut self, change: impl FnOnce(&mut State)) -> io::Result<Predecessor> {
        let successor = self
            .successor
            .take()
            .ok_or(VolumeError::ChangeIndexBroken)?;
        let draft = successor.draft.lock().take();
        let mut draft = draft.ok_or(VolumeError::ChangeIndexBroken)?;
        successor.write(&mut draft, u64::MAX)?;
        crash::point("log-before-switch");
        // If this fails, either index may be the one that counts, so neither can take entries.
        let predecessor = Predecessor {
            _writer: self.current.take(),
        };
        let salt = successor.salt;
        self.state.update(|state| {
            state.intents = Some(salt);
            change(state);
        })?;
        self.summary_bytes = draft.summary_bytes;
        self.current = draft.writer;
        // On a full file system the old index stays, so that the next one can have its blocks.
        let reserve = self.directory.reserve();
        if reserve.is_whole()
            && !reserve.is_withheld()
            && let Err(error) = self.directory.remove(&file_name(salt ^ 1))
        {
            tracing::warn!(%error, "cannot remove the old change index, which will be ignored");
        }
        Ok(predecessor)
    }

    /// Returns the current index's file and how much of it is durable, for [`evict`].
    pub(crate) fn durable_part(&self) -> Option<(Arc<dyn File>, u64)> {
        self.current.as_ref().map(Writer::durable_part)
    }
}

impl Successor {
    /// Durably writes the next part of the summary, and after its last part the tail so far. Returns
    /// whether any of the summary is left. After an error the successor must be abandoned.
    pub(crate) fn write_some(&self) -> io::Result<bool> {
        let mut slot = self.draft.lock();
        let Some(mut draft) = slot.take() else {
            return Ok(false);
        };
        // By default this is 1 MiB, which a guest's request may have to wait behind in the drive.
        let step_bytes = 8 * self.directory.limits().slice_blocks;
        self.write(&mut draft, step_bytes)?;
        if let Some(writer) = &draft.writer {
            evict(writer.durable_part());
        }
        Ok(!slot.insert(draft).left.is_empty())
    }

    /// Like [`Successor::write_some`], with about `bytes` of the summary.
    fn write(&self, draft: &mut Draft, bytes: u64) -> io::Result<()> {
        (self.write_draft(draft, bytes)).inspect_err(|error| {
            set_log_aside_if_bad(&*self.directory, &file_name(self.salt), error)
        })
    }

    fn write_draft(&self, draft: &mut Draft, bytes: u64) -> io::Result<()> {
        let writer = match &mut draft.writer {
            Some(writer) => writer,
            None => draft.writer.insert(self.create_file()?),
        };
        let length_before = writer.length();
        append(writer, &std::mem::take(&mut draft.head))?;
        while writer.length() - length_before < bytes
            && let Some((peer_tracker, rest)) = draft.left.last_mut()
        {
            let peer = peer_tracker.peer();
            let blocks = peer_tracker.backlog().summary_part(rest);
            writer.append(&Entry::Unreplicated { peer, blocks }, &[])?;
            draft.left.pop_if(|(_, rest)| rest.is_empty());
        }
        if draft.left.is_empty() {
            if draft.summary_bytes == 0 {
                draft.summary_bytes = writer.length();
            }
            let tail = std::mem::take(&mut *self.tail.lock());
            append(writer, &tail)?;
            prepare(writer, &*self.directory, self.step_bytes)?;
        }
        if writer.length() > length_before {
            writer.sync_and_prove_twice()?;
        }
        Ok(())
    }

    /// Starts the file that the current index does not use.
    fn create_file(&self) -> io::Result<Writer> {
        let file = reuse_or_create(&*self.directory, &file_name(self.salt))?;
        self.directory.sync()?;
        let mut writer = Writer::new(file, self.salt);
        writer.set_reserve(Some(self.directory.reserve()));
        Ok(writer)
    }
}

/// Drops the durable part of an index from the page cache, since only recovery reads it.
pub(crate) fn evict((file, durable_bytes): (Arc<dyn File>, u64)) {
    file.evict(0..durable_bytes);
}

/// Writing zeroes ahead only makes syncs faster, so it is not worth space from the reserve.
fn prepare(writer: &mut Writer, directory: &dyn Directory, step_bytes: u64) -> io::Result<()> {
    if !directory.reserve().is_whole() {
        return Ok(());
    }
    writer.prepare(step_bytes)
}

fn append(writer: &mut Writer, entries: &[Entry]) -> io::Result<()> {
    entries.iter().try_for_each(|entry| match entry {
        Entry::Samples(samples) => writer.append(entry, &Sample::payload_of(samples)),
        _ => writer.append(entry, &[]),
    })
}
