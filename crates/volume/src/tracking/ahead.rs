//! Passes an owner's backlogs to the next owner ahead of the cutover. Both ends are here.
//!
//! While the guest still runs, the source sends each backlog in parts, and lists the blocks that it gains meanwhile.
//! The destination puts the parts where an owner has them, which is in its change index and in bitmaps. Such a backlog has no
//! checkpoint yet, so no backup or stream relies on it. The cutover brings the last additions and the checkpoint, which
//! are stored as one entry.
//!
//! What has been sent ahead counts only within one preparation on one stream. So neither end has to remember
//! anything across a crash. `journal/records-ahead.md` has the other designs.

use std::io;
use std::sync::Arc;

use tidewater_ownership::CopyId;

use super::backlog::Additions;
use super::{PeerTracker, ResumeState, Tracker};
use crate::units::{BlockRange, PackedBlocks, block_count};
use crate::volume::Volume;

/// The backlogs that a handoff's source sends ahead, and how far each has got.
#[derive(Debug, Default)]
pub struct SentAhead(Vec<Sending>);

#[derive(Debug)]
struct Sending {
    peer: CopyId,
    additions: Arc<Additions>,
    /// The end of the disk, which no part has covered yet.
    unsent: BlockRange,
}

impl SentAhead {
    /// Begins with the backlogs of those `peers` that have dirty blocks. A standby that keeps up has none, and
    /// would only be sent again what is on its way to it now.
    pub fn begin(tracker: &Tracker, peers: impl Iterator<Item = CopyId>) -> Self {
        let begin = |peer| {
            let peer_tracker = tracker.peer_tracker(peer)?;
            let mut backlog = peer_tracker.backlog();
            (backlog.dirty_bytes() > 0).then(|| Sending {
                peer,
                additions: backlog.list_additions(),
                unsent: BlockRange::new(0, backlog.unscanned().end),
            })
        };
        Self(peers.filter_map(begin).collect())
    }

    /// Whether only additions are left to send.
    pub fn has_covered_disk(&self) -> bool {
        self.0.iter().all(|sending| sending.unsent.is_empty())
    }

    /// Takes the next part of one backlog, and the additions to all. The result must precede the cutover on the stream.
    pub fn take_parts(&mut self, tracker: &Tracker) -> Vec<(CopyId, PackedBlocks)> {
        let mut parts = Vec::new();
        let mut has_part = false;
        self.0.retain_mut(|sending| {
            let peer_tracker = tracker.peer_tracker(sending.peer);
            let backlog = peer_tracker.as_ref().map(|it| it.backlog());
            let Some(backlog) = backlog.filter(|it| it.keeps(&sending.additions)) else {
                return false;
            };
            let blocks = match has_part {
                true => &mut BlockRange::default(),
                false => &mut sending.unsent,
            };
            has_part |= !blocks.is_empty();
            let part = backlog.part_with(&sending.additions, blocks);
            parts.extend((part.len_bytes() > 0).then_some((sending.peer, part)));
            true
        });
        parts
    }

    /// Returns what a cutover must carry of one backlog, unless that takes more than `bytes_max`. It is the whole
    /// backlog, if any of that may be missing from the parts.
    pub fn rest(
        &self,
        peer_tracker: &PeerTracker,
        bytes_max: usize,
    ) -> Option<(ResumeState, PackedBlocks)> {
        let backlog = peer_tracker.backlog();
        let is_sent = |it: &&Sending| it.unsent.is_empty() && backlog.keeps(&it.additions);
        let blocks = match self.0.iter().find(is_sent) {
            Some(sent) => backlog.rest_with(&sent.additions),
            None => backlog.unreplicated(bytes_max)?,
        };
        (blocks.len_bytes() <= bytes_max).then(|| (backlog.resume_state(), blocks))
    }
}

/// The backlogs of which a handoff's destination has been sent parts.
#[derive(Debug, Default)]
pub struct ReceivedAhead(Vec<Arc<PeerTracker>>);

impl ReceivedAhead {
    /// Returns how many there are.
    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// Makes `parts` durable. Even with none it starts to track writes, which takes several syncs. It blocks.
    pub fn add(&mut self, volume: &Volume, parts: Vec<(CopyId, PackedBlocks)>) -> io::Result<()> {
        let without_checkpoint = |(peer, blocks)| {
            let resume_state = ResumeState {
                durable_cursor: block_count(volume.size_bytes()),
                ..ResumeState::new(peer, 0, false)
            };
            (resume_state, blocks)
        };
        let parts = Vec::from_iter(parts.into_iter().map(without_checkpoint));
        self.store(volume, &parts)
    }

    /// Durably completes the `backlogs` that a cutover has brought, and drops all others. The image must be
    /// durable. It blocks.
    pub fn complete(
        mut self,
        volume: &Volume,
        backlogs: &[(ResumeState, PackedBlocks)],
    ) -> io::Result<()> {
        if !backlogs.is_empty() {
            self.store(volume, backlogs)?;
        }
        volume.track_only(&Vec::from_iter(backlogs.iter().map(|(it, _)| it.peer)))
    }

    fn store(
        &mut self,
        volume: &Volume,
        backlogs: &[(ResumeState, PackedBlocks)],
    ) -> io::Result<()> {
        let new = volume.track(|tracker| {
            tracker.sync_image_once()?;
            tracker.store_backlogs(&self.0, backlogs)
        })?;
        self.0.extend(new);
        Ok(())
    }
}
