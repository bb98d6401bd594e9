//! Compares frames of hashes ahead of their turn, so that a replica reads and hashes on several threads at once.
//!
//! Invariant: such a frame finds what it would have found in its turn, because the [`Order`](super::order::Order) lets it
//! overtake no write of its bytes. Suppose that frames 7 to 30 have hashes, and frame 12 a guest's write to a block that frame 25
//! covers. All but frame 25 are compared as they arrive. The sender hears of their differences in their turns.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_volume::{CopyQueue, Runs, Volume};

use crate::protocol::error::ProtocolError;
use crate::protocol::message::{Content, Key, Message, Span};
use crate::receiver::compare::Comparison;

/// The differing blocks of each frame of one stream that has been compared, and has yet to have its turn.
#[derive(Clone, Debug, Default)]
pub(super) struct Findings(Arc<Mutex<BTreeMap<u64, Runs>>>);

impl Findings {
    pub(super) fn take(&self, frame: u64) -> Runs {
        self.0.lock().remove(&frame).unwrap_or_default()
    }
}

/// Permission to make the comparisons that one frame begins with, at any time before its turn.
#[derive(Debug)]
pub struct EarlyComparison {
    pub(super) frame: u64,
    pub(super) key: Key,
    pub(super) findings: Findings,
}

impl EarlyComparison {
    /// Makes the comparisons, and returns what is left of the frame for its turn. It blocks.
    pub fn run(
        self,
        volume: &Volume,
        (message, mut payload): (Message, Bytes),
        turns: &CopyQueue,
    ) -> io::Result<(Message, Bytes)> {
        let Message::Blocks(mut spans) = message else {
            return Err(ProtocolError::NotAsAnnounced.into());
        };
        let rest = spans.split_off(spans.iter().take_while(|it| reads(it)).count());
        volume.image().check_length()?;
        let mut comparison = Comparison::new(volume, &self.key, turns, None);
        for span in &spans {
            comparison.add(span, &mut payload)?;
        }
        let differing = comparison.finish()?;
        if !differing.is_empty() {
            self.findings.0.lock().insert(self.frame, differing);
        }
        Ok((Message::Blocks(rest), payload))
    }
}

/// Returns whether a frame has comparisons that read the image, and has them all before its writes.
pub(super) fn begins_with_comparisons(spans: &[Span]) -> bool {
    let mut rest = spans.iter().skip_while(|it| reads(it));
    spans.first().is_some_and(reads) && !rest.any(Span::compares)
}

fn reads(span: &Span) -> bool {
    matches!(span.content, Content::Hashes | Content::ExpectZeroes)
}
