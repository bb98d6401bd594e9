//! The progress of a rollout, with a line for each host that is out or blocked.

use tidewater_api::{Client, ClientError, Event, Rollout, RolloutHost, RolloutState};

use super::progress::Line;
use super::{Job, MOVES_SHOWN_MAX};
use crate::present::{host_note, rollout_left, rollout_tally};

impl Job for Rollout {
    const NOUN: &str = "rollout";
    const AWAITS_CHANGES: bool = true;

    fn id(&self) -> String {
        self.id.clone()
    }

    fn wait_command(&self) -> String {
        let hands = [
            (self.options.exec, " --exec CMD"),
            (self.safeguards.check, " --check CMD"),
            (self.safeguards.migrate, " --migrate CMD"),
        ];
        match String::from_iter(hands.iter().filter(|it| it.0).map(|it| it.1)).as_str() {
            "" => format!("rollout show {} --wait", self.id),
            hands => format!("rollout work {}{hands}", self.id),
        }
    }

    fn has_ended(&self) -> bool {
        self.state.is_final() || self.state == RolloutState::Halted
    }

    fn is_affected_by(&self, _: &Event) -> bool {
        false
    }

    fn lines(&self) -> Vec<Line> {
        let details = [
            Some(rollout_tally(self)),
            rollout_left(self).map(|it| format!("left: {it}")),
            self.reason.clone(),
        ];
        let whole = Line {
            subject: "rollout".to_owned(),
            phase: self.state.to_string(),
            sent_bytes: self.bytes_sent,
            remaining_bytes: self.bytes_left.unwrap_or(0),
            detail: Vec::from_iter(details.into_iter().flatten()).join("; "),
        };
        let line = |host: &RolloutHost| Line {
            subject: host.name.to_string(),
            phase: host.state.to_string(),
            sent_bytes: 0,
            remaining_bytes: 0,
            detail: host_note(host),
        };
        let mut hosts = Vec::from_iter(
            self.hosts
                .iter()
                .filter(|it| it.state.is_out() || it.blocked_by.is_some()),
        );
        hosts.sort_by_key(|host| !host.state.is_out());
        [whole]
            .into_iter()
            .chain(hosts.into_iter().take(MOVES_SHOWN_MAX).map(line))
            .collect()
    }

    async fn latest(&self, client: &Client) -> Result<Self, ClientError> {
        client.rollout_after(&self.id, self.revision).await
    }
}
