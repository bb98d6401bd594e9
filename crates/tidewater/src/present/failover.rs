//! The result of a host's failover.

use tidewater_api::Failover;

use super::layout::{joined, or_dash};
use crate::output::ForPeople;

impl ForPeople for Failover {
    fn for_people(&self) -> String {
        let host = &self.host;
        let mut lines = Vec::new();
        if !self.promoted.is_empty() {
            lines.push(format!("Promoted: {}.", joined(&self.promoted)));
        }
        if !self.fenced.is_empty() {
            lines.push(format!("Fenced on {host}: {}.", joined(&self.fenced)));
        }
        for restarted in &self.vms {
            let (vm, host) = (&restarted.vm, or_dash(restarted.host.as_ref()));
            lines.push(match &restarted.error {
                Some(error) => format!("{vm} has not started: {error}."),
                None if restarted.is_done => format!("{vm} is now on {host}."),
                None => format!("{vm} is being started on {host}."),
            });
        }
        for refused in &self.refused {
            lines.push(format!("Refused {}: {}.", refused.disk, refused.reason));
        }
        if lines.is_empty() {
            lines.push(format!("{host} owns no disk, and has no guest."));
        }
        lines.join("\n")
    }
}
