//! `vm adopt --wait` and `--cancel`, which follow a VM until its adoption has ended.

use tidewater_api::{AdoptionState, Client, ClientError, Event, Vm};

use super::Job;
use super::progress::Line;
use crate::present::adoption_state;

impl Job for Vm {
    const NOUN: &str = "vm";

    fn id(&self) -> String {
        self.name.clone()
    }

    fn wait_command(&self) -> String {
        let host = self.host.as_ref().map_or("HOST", |host| host.as_str());
        format!("vm adopt {} --host {host} --wait", self.name)
    }

    fn has_ended(&self) -> bool {
        (self.adoption.as_ref()).is_none_or(|it| it.state != AdoptionState::Running)
    }

    fn is_affected_by(&self, _: &Event) -> bool {
        false
    }

    fn lines(&self) -> Vec<Line> {
        vec![Line {
            subject: format!("VM {}", self.name),
            phase: "adopting".into(),
            sent_bytes: 0,
            remaining_bytes: self.size_bytes,
            detail: adoption_state(self).unwrap_or_default(),
        }]
    }

    async fn latest(&self, client: &Client) -> Result<Self, ClientError> {
        client.vm(&self.name).await
    }
}

/// A VM whose adoption has been told to stop.
#[derive(Clone, Debug)]
pub(crate) struct Cancellation(pub Vm);

impl Job for Cancellation {
    const NOUN: &str = Vm::NOUN;

    fn id(&self) -> String {
        self.0.id()
    }

    fn wait_command(&self) -> String {
        format!("vm adopt {} --cancel", self.0.name)
    }

    fn has_ended(&self) -> bool {
        self.0.has_ended()
    }

    fn is_affected_by(&self, event: &Event) -> bool {
        self.0.is_affected_by(event)
    }

    fn lines(&self) -> Vec<Line> {
        self.0.lines()
    }

    async fn latest(&self, client: &Client) -> Result<Self, ClientError> {
        self.0.latest(client).await.map(Self)
    }
}
