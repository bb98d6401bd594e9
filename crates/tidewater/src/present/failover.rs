//! The result of a host's failover.

use tidewater_api::Failover;

use super::layout::joined;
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
        for refused in &self.refused {
            lines.push(format!("Refused {}: {}.", refused.disk, refused.reason));
        }
        if lines.is_empty() {
            lines.push(format!("{host} owns no disk, and has no guest."));
        }
        lines.join("\n")
    }
}
