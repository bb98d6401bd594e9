//! The embedded store's recent changes, kept in memory for watchers.

use std::collections::VecDeque;

use crate::{
    registry::{Change, Changes, Relist},
    transaction::Revision,
};

const BYTES_MAX: usize = 32 << 20;

/// Invariant: holds every change later than `floor`, up to `newest`.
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

    /// The changes under `prefix` that `seen` has not passed, which it then has.
    pub(super) fn catch_up(&self, prefix: &str, seen: &mut Revision) -> Result<Changes, Relist> {
        if *seen < self.floor {
            return Err(Relist);
        }
        let first = self
            .changes
            .partition_point(|change| change.revision <= *seen);
        // A listing can be a moment ahead of the history.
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
