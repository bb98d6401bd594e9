//! Rebalancings, which even out how full the hosts are and mend broken rules.

use serde::{Deserialize, Serialize};
use tidewater_ownership::HostName;
use utoipa::ToSchema;

use super::{EvacuationState, Move};

/// The moves that one `rebalance` has chosen, and how far they have got.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Rebalancing {
    /// Its id. One that has no steps, or is only planned, is not stored.
    pub id: String,
    /// `planned` for a dry run. Otherwise `running`, and then `completed`, `failed` or `cancelled`.
    pub state: EvacuationState,
    /// What goes where.
    pub steps: Vec<RebalancingStep>,
    /// The move of each disk whose owner goes elsewhere.
    pub moves: Vec<Move>,
    /// What has been sent, to new standbys too.
    pub bytes_sent: u64,
    /// What is left to send.
    pub bytes_remaining: u64,
    /// How full each host that it changes is, and will be. Only the answer to the order has these.
    #[serde(default)]
    pub hosts: Vec<RebalancedHost>,
    /// The VMs and standbys that break a rule, and that no host can take. Only the answer to the order has these.
    #[serde(default)]
    pub misplaced: Vec<String>,
}

/// One VM or lone disk, or its standby, that goes to another host.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RebalancingStep {
    /// The name of the VM or of the disk.
    pub name: String,
    /// Whether only its standby moves.
    pub standby: bool,
    /// The destination.
    #[schema(value_type = String)]
    pub to: HostName,
    /// As [`Rebalancing::state`].
    pub state: EvacuationState,
    /// In a dry run, why it would move. Otherwise why it is held up, or has failed.
    pub note: Option<String>,
}

/// What a host's copies take, in percent of what they may take.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RebalancedHost {
    /// The host.
    #[schema(value_type = String)]
    pub name: HostName,
    /// Before the moves.
    pub percent_before: f64,
    /// After them.
    pub percent_after: f64,
}

/// The order for a rebalancing.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct StartRebalancing {
    /// Only say what would move.
    pub dry_run: bool,
}
