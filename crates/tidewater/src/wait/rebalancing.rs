//! The progress of a rebalancing, with a line for each move that is copying.

use tidewater_api::{Client, ClientError, Event, MoveState, Rebalancing};

use super::progress::Line;
use super::{Job, MOVES_SHOWN_MAX};
use crate::present::step_subject;

impl Job for Rebalancing {
    const NOUN: &str = "rebalancing";

    fn id(&self) -> String {
        self.id.clone()
    }

    fn wait_command(&self) -> String {
        "rebalance --wait".to_owned()
    }

    fn has_ended(&self) -> bool {
        self.state.is_final()
    }

    fn is_affected_by(&self, _: &Event) -> bool {
        false
    }

    fn lines(&self) -> Vec<Line> {
        let left = || self.steps.iter().filter(|it| !it.state.is_final());
        let mut detail = format!("steps left: {}", left().count());
        detail.extend(
            left().find_map(|it| Some(format!("; {}: {}", step_subject(it), it.note.as_ref()?))),
        );
        let whole = Line {
            subject: Self::NOUN.to_owned(),
            phase: self.state.to_string(),
            sent_bytes: self.bytes_sent,
            remaining_bytes: self.bytes_remaining,
            detail,
        };
        let copying = self
            .moves
            .iter()
            .filter(|it| !it.has_ended() && it.state != MoveState::Queued);
        [whole]
            .into_iter()
            .chain(copying.take(MOVES_SHOWN_MAX).map(Line::from))
            .collect()
    }

    async fn latest(&self, client: &Client) -> Result<Self, ClientError> {
        let (hosts, misplaced) = (self.hosts.clone(), self.misplaced.clone());
        Ok(Self {
            hosts,
            misplaced,
            ..client.rebalancing(&self.id).await?
        })
    }
}
