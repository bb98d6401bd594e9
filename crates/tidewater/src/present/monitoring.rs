//! Alerts, events, and the state of the cluster.

use tidewater_api::{Alert, Event, Events, Status};

use super::layout::{Row, cells, fields, moment, or_dash};
use crate::output::ForPeople;

impl Row for Alert {
    const HEADINGS: &[&str] = &["ALERT", "DISK", "HOST", "SINCE", "MESSAGE"];
    const WHEN_NONE: &str = "No alerts are firing.";

    fn cells(&self) -> Vec<String> {
        let disk = or_dash(self.disk.as_ref());
        let host = or_dash(self.host.as_ref());
        cells![self.kind, disk, host, moment(self.since), self.message]
    }
}

impl ForPeople for Event {
    fn for_people(&self) -> String {
        let by = (self.by.as_ref().map(|it| format!("by {it}: "))).unwrap_or_default();
        format!(
            "{}  {:10}  {:9}  {by}{}",
            moment(self.at),
            self.kind,
            self.state,
            self.message
        )
    }
}

impl ForPeople for Events {
    fn for_people(&self) -> String {
        let lines: String = self
            .events
            .iter()
            .map(|event| event.for_people() + "\n")
            .collect();
        format!("{lines}For what follows: --after {}", self.cursor)
    }
}

impl ForPeople for Status {
    fn for_people(&self) -> String {
        let registry = format!("generation {}, revision {}", self.generation, self.revision);
        let unsettled = format!("{} disks wait for a roll call", self.unsettled_disks);
        let unserved = (self.unserved_disks.filter(|count| *count > 0))
            .map(|count| format!("{count}, which `tidewater disk list --unserved` lists"));
        fields([
            ("Leader", Some(self.leader.clone())),
            ("Registry", Some(registry)),
            ("Unsettled", (self.unsettled_disks > 0).then_some(unsettled)),
            (
                "Hosts",
                Some(format!("{} of {} are up", self.hosts_up, self.hosts)),
            ),
            ("Disks", Some(self.disks.to_string())),
            ("Unserved", unserved),
            ("Standbys", Some(self.standbys.to_string())),
            ("Moves", Some(self.moves.to_string())),
            ("Alerts", Some(self.alerts.to_string())),
        ])
    }
}
