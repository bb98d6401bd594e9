//! Stores a higher position in each copy that has been written to, ahead of a report.
//!
//! The controller keeps the reported position as a high-water mark, and so can tell if the copy is
//! later rolled back. Each copy is dealt with by itself, so one whose drive hangs holds up no other.

use std::collections::HashMap;
use std::time::Duration;

use tidewater_blocking::spawn_blocking;
use tidewater_ownership::CopyId;
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout_at};

use crate::host::Host;

/// How long a report waits for the copies to store their positions. It is a judgement, kept well
/// below the time between reports so that a slow disk cannot make the host look silent.
const TIMEOUT: Duration = Duration::from_millis(50);

/// The copies that were still storing a position when an earlier report stopped waiting for them.
#[derive(Debug, Default)]
pub(super) struct Positions {
    late: HashMap<CopyId, JoinHandle<()>>,
}

impl Positions {
    /// Has the positions stored, and waits a short time for that.
    pub(super) async fn raise(&mut self, host: &Host) {
        self.late.retain(|_, storing| !storing.is_finished());
        let mut started = Vec::new();
        for copy in host.copies() {
            let id = copy.id();
            if copy.volume.needs_sequence_bump() && !self.late.contains_key(&id) {
                let store = move || {
                    if let Err(error) = copy.volume.bump_durable_sequence() {
                        tracing::debug!(%error, "cannot store a copy's position");
                    }
                };
                started.push((id, spawn_blocking(store)));
            }
        }
        let deadline = Instant::now() + TIMEOUT;
        for (id, mut storing) in started {
            if timeout_at(deadline, &mut storing).await.is_err() {
                self.late.insert(id, storing);
            }
        }
    }
}
