//! Lets a move's destination or a sync standby hang for longer than any guest may wait for it.

use std::time::Duration;

use anyhow::Result;
use fastrand::Rng;
use tidewater_rig::{DeviceFault, Node, Operation, StandbyMode};

use super::Nemesis;
use crate::{
    harness::{Aftermath, Aim, sleep_ms},
    history::{FaultKind, GUEST_WAIT_MAX, SECOND},
};

/// It outlasts the limit by enough for a guest that begins to wait late to reach that limit too.
const HANG_MS: u64 = (GUEST_WAIT_MAX + 3 * SECOND) / 1000;

impl<'a> Nemesis<'a> {
    /// The host is paused or its device's flushes hang, usually just as a handoff begins.
    pub(super) fn hang_replica(&self, random: &mut Rng) -> Result<Aftermath> {
        let aim = self.harness.await_aim(Duration::from_secs(3));
        // An operator who aborted the move or removed the standby would end the guests' wait.
        self.harness.stop_operators();
        let node = match &aim {
            Some(Aim::Handoff { disk, to, .. }) => {
                let standby = self.sync_standby_of(disk).filter(|_| random.bool());
                standby.unwrap_or(self.cluster.node(to))
            }
            _ => {
                let subjects = self.harness.subjects();
                let standby = subjects
                    .iter()
                    .find_map(|subject| self.sync_standby_of(&subject.name));
                standby.unwrap_or_else(|| self.any_agent(random))
            }
        };
        let note = aim
            .map(|aim| format!(" aimed at {aim:?}"))
            .unwrap_or_default();
        sleep_ms(random.u64(..40));
        if self.wants(FaultKind::SlowSyncs) && random.bool() {
            let start = self.harness.now();
            node.break_device(DeviceFault::Slow(
                Operation::Flush,
                Duration::from_millis(HANG_MS),
            ))?;
            sleep_ms(HANG_MS);
            if node.repair_device()? > 0 {
                self.record(
                    FaultKind::SlowSyncs,
                    node,
                    start,
                    None,
                    format!("hung{note}"),
                );
            }
        } else {
            let mut outage = self.begin_outage(node, FaultKind::Pause, random)?;
            outage.detail = format!("hung{note}");
            sleep_ms(HANG_MS);
            self.end_outage(outage)?;
        }
        Ok(self.aftermath(None))
    }

    fn sync_standby_of(&self, disk: &str) -> Option<&'a Node> {
        let standby = self.harness.last_view(disk)?.standby?;
        (standby.mode == StandbyMode::Sync).then(|| self.cluster.node(&standby.host))
    }
}
