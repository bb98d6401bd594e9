//! Tells an operator's pause of a migrating guest from the migration's own.
//!
//! libvirt gives both the same reason, but the order of QEMU's events differs. QEMU counts the memory that is left, which is a
//! *pass*, and only then stops the guest and says `pre-switchover`. So a pass between `STOP` and that word shows that somebody
//! else has stopped the guest. A `virsh suspend` that comes later finds the guest paused, and leaves no trace.

use std::time::Duration;

use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Child;
use tokio::time::{Instant, timeout};

use crate::virsh::Virsh;

/// How long the events may trail the end of their migration. It is a judgement.
const EVENTS_TIMEOUT: Duration = Duration::from_secs(1);

/// Collects the events of one domain's QEMU, from its creation on.
#[derive(Debug)]
pub(super) struct PauseWatch(Option<Child>);

/// What the events so far say of the guest.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Guest {
    #[default]
    Running,
    Stopped,
    Suspended,
}

impl Guest {
    /// Takes in one line of `virsh qemu-monitor-event`. Returns `None` at the switchover.
    fn after(self, line: &str) -> Option<Self> {
        let event = line
            .strip_prefix("event ")
            .and_then(|it| it.split(' ').next());
        Some(match (event, self) {
            (Some("STOP"), Self::Running) => Self::Stopped,
            (Some("RESUME"), _) => Self::Running,
            (Some("MIGRATION_PASS"), Self::Stopped) => Self::Suspended,
            (Some("MIGRATION"), _) if line.ends_with("\"pre-switchover\"}") => return None,
            _ => self,
        })
    }
}

impl PauseWatch {
    pub(super) async fn start(virsh: &Virsh, vm: &str) -> Self {
        Self(
            virsh
                .follow(vm, "qemu-monitor-event", &["--loop"])
                .await
                .ok(),
        )
    }

    /// Reads the events until the switchover, and says whether somebody had paused the guest before that.
    async fn until_switchover(&mut self, own_pause: Option<Instant>) -> bool {
        let Some(events) = self.0.as_mut().and_then(|it| it.stdout.take()) else {
            return false;
        };
        let (mut lines, mut guest) = (BufReader::new(events).lines(), Guest::default());
        while let Ok(Some(line)) = lines.next_line().await {
            let is_own = own_pause.is_some_and(|at| Instant::now() >= at);
            match guest.after(&line) {
                Some(Guest::Stopped) if is_own && guest == Guest::Running => {}
                Some(next) => guest = next,
                None => return guest == Guest::Suspended,
            }
        }
        false
    }
}

/// Runs `migration`, and adds to its outcome whether somebody has paused the guest. From `own_pause` on, virsh may do that
/// itself, in order to end the migration.
pub(super) async fn watching<T, E>(
    mut watch: PauseWatch,
    own_pause: Option<Instant>,
    migration: impl Future<Output = Result<T, E>>,
) -> Result<(T, bool), E> {
    let mut verdict = std::pin::pin!(watch.until_switchover(own_pause));
    let mut migration = std::pin::pin!(migration);
    tokio::select! {
        is_suspended = &mut verdict => Ok((migration.await?, is_suspended)),
        outcome = &mut migration => Ok((outcome?, timeout(EVENTS_TIMEOUT, verdict).await == Ok(true))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_stop_before_a_pass_is_somebody_elses() {
        for (events, expected) in [
            ("MIGRATION_PASS MIGRATION_PASS STOP", Guest::Stopped),
            ("MIGRATION_PASS STOP MIGRATION_PASS", Guest::Suspended),
            ("STOP MIGRATION MIGRATION_PASS", Guest::Suspended),
            (
                "STOP MIGRATION_PASS RESUME MIGRATION_PASS STOP",
                Guest::Stopped,
            ),
        ] {
            let line =
                |name| format!("event {name} at 1.5 for domain 'STOP': {{\"status\":\"active\"}}");
            let mut lines = events.split(' ').map(line);
            assert_eq!(
                lines.try_fold(Guest::Running, |it, line| it.after(&line)),
                Some(expected)
            );
        }
        let switchover = "event MIGRATION at 1.5 for domain 'web': {\"status\":\"pre-switchover\"}";
        assert_eq!(Guest::Stopped.after(switchover), None);
    }
}
