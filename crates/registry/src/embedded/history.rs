//! The embedded store's recent changes, kept in memory for watchers.

use std::collections::VecDeque;

use crate::{
    registry::{Change, Changes, Relist},
    transaction::Revision,
};

/// The memory for the history. A watcher that falls further behind must list again. The value is a
/// judgement, and holds more than one change to each of 40,000 records of 400 bytes.
const BYTES_MAX: usize = 32 << 20;

/// The most recent changes, oldest first. It always holds every change whose revision is above
/// `floor`, up to `newest`.
#[derive(Debug)]
pub(super) struct History {
    changes: VecDeque<Change>,
    bytes: usize,
    floor: Revision,
    newest: Revision,
}

impl History {
    pub(super) fn new(revision: Revision) -> Self {
        Self {
            changes: VecDeque::new(),
            bytes: 0,
            floor: revision,
            newest: revision,
        }
    }

    /// Appends newly committed changes, and drops the oldest ones to stay within [`BYTES_MAX`].
    pub(super) fn extend(&mut self, changes: Changes) {
        for change in changes {
            self.bytes += footprint_bytes(&change);
            self.newest = change.revision;
            self.changes.push_back(change);
        }
        while self.bytes > BYTES_MAX
            && let Some(oldest) = self.changes.pop_front()
        {
            self.bytes -= footprint_bytes(&oldest);
            self.floor = oldest.revision;
        }
    }

    /// Returns the changes under `prefix` that are later than `seen`, and advances `seen` past
    /// them. Fails if some of those changes have been dropped.
    pub(super) fn catch_up(&self, prefix: &str, seen: &mut Revision) -> Result<Changes, Relist> {
        if *seen < self.floor {
            return Err(Relist);
        }
        let first = self
            .changes
            .partition_point(|change| change.revision <= *seen);
        // `seen` may be ahead of the history, because a listing can see a commit before the writer
        // has added it here.
        *seen = self.newest.max(*seen);
        let unseen = self.changes.range(first..);
        Ok(unseen
            .filter(|change| change.key.starts_with(prefix))
            .cloned()
            .collect())
    }
}

fn footprint_bytes(change: &Change) -> usize {
    size_of::<Change>() + change.key.len() + change.value.as_ref().map_or(0, |value| value.len())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_watcher_that_fell_behind_the_history_must_list_again() {
        let mut history = History::new(Revision(1));
        let value = Some(vec![0; BYTES_MAX / 3].into());
        let change = Change {
            key: "key".into(),
            value,
            revision: Revision(0),
        };
        history.extend(
            (2..5)
                .map(|n| Change {
                    revision: Revision(n),
                    ..change.clone()
                })
                .collect(),
        );

        assert_eq!(
            history
                .catch_up("", &mut Revision(1))
                .map(|changes| changes.len()),
            Err(Relist)
        );
        assert_eq!(
            history
                .catch_up("", &mut Revision(2))
                .map(|changes| changes.len()),
            Ok(2)
        );
    }
}
