//! A rebalancing's steps, and what they make of the hosts.

use tidewater_api::units::show_size;
use tidewater_api::{EvacuationState, Rebalancing, RebalancingStep};

use super::layout::{joined, table};
use crate::output::ForPeople;

pub(crate) fn step_subject(step: &RebalancingStep) -> String {
    match step.standby {
        true => format!("standby of {}", step.name),
        false => step.name.clone(),
    }
}

impl ForPeople for Rebalancing {
    fn for_people(&self) -> String {
        let (id, sent, left) = (
            &self.id,
            show_size(self.bytes_sent),
            show_size(self.bytes_remaining),
        );
        let mut parts = vec![match self.state {
            _ if self.steps.is_empty() => "No move would improve the balance.".to_owned(),
            EvacuationState::Planned => {
                format!("A rebalancing would send up to {left}. Nothing has been changed.")
            }
            EvacuationState::Running => format!(
                "Rebalancing {id} has sent {sent}, and has {left} left. `tidewater rebalance --wait` follows it."
            ),
            state => format!("Rebalancing {id} has ended as {state}, and has sent {sent}."),
        }];
        if !self.steps.is_empty() {
            let rows = self.steps.iter().map(|it| {
                vec![
                    step_subject(it),
                    it.to.to_string(),
                    it.state.to_string(),
                    it.note.clone().unwrap_or_default(),
                ]
            });
            parts.push(table(&["WHAT", "TO", "STATE", "NOTE"], rows));
        }
        if !self.hosts.is_empty() {
            let rows = self.hosts.iter().map(|it| {
                vec![
                    it.name.to_string(),
                    format!("{:.0}%", it.percent_before),
                    format!("{:.0}%", it.percent_after),
                ]
            });
            parts.push(table(&["HOST", "FULL BEFORE", "FULL AFTER"], rows));
        }
        if !self.misplaced.is_empty() {
            parts.push(format!(
                "These break a rule, and no host can take them: {}.",
                joined(&self.misplaced)
            ));
        }
        parts.join("\n\n")
    }
}
