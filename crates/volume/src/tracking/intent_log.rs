//! The intent log: the durable record of the blocks that each peer may lack.
//!
//! The log starts with a snapshot of the backlogs, and goes on with the changes since then. When it
//! has grown long, a successor is written beside it, a slice at a time so that no guest waits, and
//! then takes its place.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewater_ownership::{CopyId, Sequence};

use super::backlog::{CheckpointDelta, ResumeState};
use super::peer_tracker::PeerTracker;
use crate::crash;
use crate::error::VolumeError;
use crate::state::StateFile;
use crate::storage::{Directory, Writer, reuse_or_create};
use crate::units::{BlockRange, Runs};
use crate::write_op::WriteOp;

/// One record of the intent log. The order of the variants is part of the stored format.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Entry {
    /// The first record of every log. The batches up to `sequence` have been applied.
    Begin {
        staging_salt: u64,
        sequence: Sequence,
    },
    /// A batch that is about to be applied. It has one run for each write.
    Batch { sequence: Sequence, runs: Runs },
    /// The image is durable up to this batch, including all that was written before tracking began.
    Synced { sequence: Sequence },
    /// Gives a peer a new backlog, in place of any that it had.
    PeerTracker {
        resume_state: ResumeState,
        unreplicated: Runs,
    },
    /// Adds runs to a peer's backlog. The snapshot at the start of a log consists of these.
    Unreplicated { peer: CopyId, runs: Runs },
    /// A peer has made a checkpoint durable.
    CheckpointCompleted(CheckpointDelta),

    /// A peer is no longer tracked.
    Dropped { peer: CopyId },
}

impl Entry {
    /// Returns the intent of the batch that has these `writes`.
    pub(crate) fn batch(sequence: Sequence, writes: &[WriteOp]) -> Self {
        let runs = writes.iter().map(WriteOp::blocks).collect();
        Self::Batch { sequence, runs }
    }
}

/// Returns the name of the log with this salt. Logs alternate between two names, and the state file
/// holds the current log's salt, so switching logs is one atomic step.
pub(crate) fn file_name(salt: u64) -> PathBuf {
    format!("intents.{}", salt % 2).into()
}

/// Appends to the current intent log, and replaces it with a shorter one from time to time.
#[derive(Debug)]
pub(crate) struct IntentLog {
    directory: Arc<dyn Directory>,
    state: Arc<StateFile>,
    staging_salt: u64,
    /// `None` after an error, because nothing may be appended to what a failed sync leaves behind.
    current: Option<Writer>,
    /// The length of the current log when it took over.
    snapshot_bytes: u64,
    successor: Option<Successor>,
}

/// A shorter log that is being written. It gets every new entry too.
#[derive(Debug)]
struct Successor {
    writer: Writer,
    salt: u64,
    /// The successor lacks the batches up to this one, so it can take over only once they are
    /// durable in the image.
    sequence: Sequence,
    /// The peers whose backlogs are still to be copied, each with the block to go on from.
    left: Vec<(Arc<PeerTracker>, u64)>,
}

impl IntentLog {
    /// There is no file until the first [`IntentLog::rewrite`].
    pub(crate) fn new(
        directory: &Arc<dyn Directory>,
        state: &Arc<StateFile>,
        staging_salt: u64,
    ) -> Self {
        let directory = Arc::clone(directory);
        let state = Arc::clone(state);
        Self {
            directory,
            state,
            staging_salt,
            current: None,
            snapshot_bytes: 0,
            successor: None,
        }
    }

    /// Whether the log must be rewritten before it can take another entry.
    pub(crate) fn is_broken(&self) -> bool {
        self.current.is_none()
    }

    /// Whether the image must be synced now rather than at the next interval. That is so if a
    /// shorter log is waiting for the sync while the current one grows out of the host's reserve.
    pub(crate) fn is_sync_urgent(&self, synced: Option<Sequence>) -> bool {
        let is_waiting = |successor: &Successor| synced < Some(successor.sequence);
        self.successor.as_ref().is_some_and(is_waiting) && !self.directory.reserve().is_whole()
    }

    /// Makes `entries` durable.
    pub(crate) fn record(&mut self, entries: &[Entry]) -> io::Result<()> {
        let mut writer = self.current.take().ok_or(VolumeError::IntentLogBroken)?;
        append(&mut writer, entries)?;
        self.prepare(&mut writer)?;
        writer.sync()?;
        self.current = Some(writer);
        self.successor.take_if(|successor| {
            append(&mut successor.writer, entries)
                .inspect_err(|error| tracing::warn!(%error, "cannot shorten the intent log"))
                .is_err()
        });
        Ok(())
    }

    /// Replaces the log in one go. Call this between batches. `synced` says whether the image is
    /// durable.
    pub(crate) fn rewrite(
        &mut self,
        peer_trackers: &[Arc<PeerTracker>],
        sequence: Sequence,
        synced: bool,
    ) -> io::Result<()> {
        self.successor = None;
        let mut successor = self.begin(peer_trackers, sequence)?;
        while !successor.left.is_empty() {
            successor.copy_slice(self.directory.limits().slice_blocks)?;
        }
        self.switch_to(successor, synced.then_some(sequence))
    }

    /// Takes one step towards a shorter log, if one is due. Call this between batches.
    pub(crate) fn compact(
        &mut self,
        peer_trackers: &[Arc<PeerTracker>],
        sequence: Sequence,
        synced: Option<Sequence>,
    ) -> io::Result<()> {
        let length = self.current.as_ref().map_or(0, Writer::length);
        let mut successor = match self.successor.take() {
            Some(successor) => successor,
            None if length > 2 * self.snapshot_bytes + self.slack_bytes() => {
                self.begin(peer_trackers, sequence)?
            }
            None => return Ok(()),
        };
        successor.left.retain(|(peer_tracker, _)| {
            peer_trackers
                .iter()
                .any(|live| Arc::ptr_eq(live, peer_tracker))
        });
        successor.copy_slice(self.directory.limits().slice_blocks)?;
        if successor.left.is_empty() && synced >= Some(successor.sequence) {
            return self.switch_to(successor, synced);
        }
        self.successor = Some(successor);
        Ok(())
    }

    /// Writing zeroes ahead only makes syncs faster, so it is not worth space from the reserve.
    fn prepare(&self, writer: &mut Writer) -> io::Result<()> {
        if !self.directory.reserve().is_whole() {
            return Ok(());
        }
        writer.prepare(self.directory.limits().log_step_bytes)
    }

    /// How far the log may outgrow twice its snapshot. On a full file system it grows out of the
    /// host's reserve, so it is kept as short as is practical.
    fn slack_bytes(&self) -> u64 {
        let limits = self.directory.limits();
        if self.directory.reserve().is_whole() {
            limits.log_slack_bytes
        } else {
            limits.log_slack_bytes.min(limits.log_step_bytes / 4)
        }
    }

    /// Starts a successor in the file that the current log does not use.
    fn begin(
        &self,
        peer_trackers: &[Arc<PeerTracker>],
        sequence: Sequence,
    ) -> io::Result<Successor> {
        let odd = self.state.get().intents.is_some_and(|salt| salt % 2 == 0);
        let salt = self.directory.salt()? << 1 | u64::from(odd);
        let mut writer = Writer::new(reuse_or_create(&*self.directory, &file_name(salt))?, salt);
        writer.set_reserve(Some(self.directory.reserve()));
        append(
            &mut writer,
            &[Entry::Begin {
                staging_salt: self.staging_salt,
                sequence,
            }],
        )?;
        for peer_tracker in peer_trackers {
            let resume_state = peer_tracker.backlog().resume_state();
            append(
                &mut writer,
                &[Entry::PeerTracker {
                    resume_state,
                    unreplicated: Runs::new(),
                }],
            )?;
        }
        let left = peer_trackers
            .iter()
            .map(|peer_tracker| (Arc::clone(peer_tracker), 0))
            .collect();
        Ok(Successor {
            writer,
            salt,
            sequence,
            left,
        })
    }

    /// Makes `successor` durable, and then makes it the current log.
    fn switch_to(&mut self, successor: Successor, synced: Option<Sequence>) -> io::Result<()> {
        let Successor {
            mut writer, salt, ..
        } = successor;
        append(
            &mut writer,
            synced.map(|sequence| Entry::Synced { sequence }).as_slice(),
        )?;
        self.prepare(&mut writer)?;
        writer.sync()?;
        self.directory.sync()?;
        crash::point("log-before-switch");
        // If this fails, either log may be the one that counts, so neither can take entries.
        self.current = None;
        self.state.update(|state| state.intents = Some(salt))?;
        self.snapshot_bytes = writer.length();
        self.current = Some(writer);
        // On a full file system the old log stays, so that the next one can have its blocks.
        if self.directory.reserve().is_whole()
            && let Err(error) = self.directory.remove(&file_name(salt ^ 1))
        {
            tracing::warn!(%error, "cannot remove the old intent log, which will be ignored");
        }
        Ok(())
    }
}

impl Successor {
    /// Copies about one log record's worth of one peer's backlog.
    fn copy_slice(&mut self, slice_blocks: u64) -> io::Result<()> {
        let Some((peer_tracker, from)) = self.left.last_mut() else {
            return Ok(());
        };
        let backlog = peer_tracker.backlog();
        let end = backlog.unscanned().start;
        let mut runs = Runs::new();
        while *from < end && runs.len() as u64 <= slice_blocks / 8 {
            let slice = BlockRange::new(*from, end.min(*from + slice_blocks));
            *from = slice.end;
            runs.extend(backlog.unreplicated_in(slice));
        }
        let peer = peer_tracker.peer();
        let done = *from >= end;
        drop(backlog);
        if done {
            self.left.pop();
        }
        append(&mut self.writer, &[Entry::Unreplicated { peer, runs }])
    }
}

fn append(writer: &mut Writer, entries: &[Entry]) -> io::Result<()> {
    entries
        .iter()
        .try_for_each(|entry| writer.append(entry, &[]))
}
