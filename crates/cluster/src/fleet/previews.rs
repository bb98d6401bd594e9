//! What the leader takes from a report before it has had time to apply it.
//!
//! Reports take turns at the state's lock with planning, and can wait for seconds in a large evacuation. That wait is
//! the leader's own, and must count neither as a standby's lag nor as a host's silence.

use std::time::Instant;

use tidewater_api::agent::{MonotonicTimestamp, Report, StandbyReport};
use tidewater_ownership::HostName;

use super::lag::ReportedPosition;
use super::{Fleet, is_from_owner};
use crate::store::Catalog;

/// The part of a report that says that its host is alive, and how far its standbys are behind.
#[derive(Debug)]
pub struct Preview {
    arrived: Instant,
    incarnation: u64,
    number: u64,
    echo: Option<(MonotonicTimestamp, u64)>,
    standbys: Vec<StandbyReport>,
}

impl Preview {
    pub fn of(report: &Report) -> Self {
        Self {
            arrived: Instant::now(),
            incarnation: report.incarnation,
            number: report.number,
            echo: report.echo,
            standbys: report.standbys.clone(),
        }
    }
}

impl Fleet {
    /// Takes in `preview`, if it is from the agent that was last heard as `host`. It only renews the lags of standbys
    /// that have stayed open since. Any other news needs the whole report.
    pub fn apply_preview(&mut self, catalog: &Catalog, host: &HostName, preview: Preview) {
        let now = self.now();
        let measured = self.date(preview.echo, now);
        let Some(status) = (self.hosts.get_mut(host))
            .filter(|it| it.incarnation == preview.incarnation && it.number < preview.number)
        else {
            return;
        };
        status.alive_at = status
            .alive_at
            .max(now - preview.arrived.elapsed().as_secs_f64());
        for report in &preview.standbys {
            if (status.standbys.get(&report.copy)).is_some_and(|it| it.open_id == report.open_id)
                && report.seeded == Some(true)
                && is_from_owner(catalog, host, report)
                && let Some((measured, seconds)) = measured.zip(report.lag_seconds)
                && let Some(lag) = self.lags.get_mut(&report.copy)
            {
                let (open_id, durable) = (report.open_id, report.durable);
                lag.observe(measured, seconds, ReportedPosition { open_id, durable });
            }
        }
    }
}
