//! Where VMs and disks may go.
//!
//! [`may_take`] is the one function that says whether a host may take something, and `facts` gathers its input from
//! the cluster. The [`planner`](tidewater_planner) chooses among the hosts that pass. For a single request,
//! `sample` gives it a few hosts to choose from. `settings` changes labels and rules, `enforcement` checks them
//! again as a change is stored and finds those that are broken, and `questions` finds out which hosts have
//! what machines need.

mod enforcement;
mod facts;
mod questions;
mod sample;
mod settings;

pub(crate) use enforcement::{arrive, broken_rule, check_rules, guard_move, join, refusal};
pub(crate) use facts::{compute, needs, needs_of_vm, traits, wants};
pub(crate) use questions::Prerequisites;
pub(crate) use sample::{among_sample, for_operator, sample_for_round};
pub(crate) use settings::{forget_rules, set_labels, set_rules};
pub(crate) use tidewater_planner::{
    Ailment, Candidate, Compute, MachineNeeds, Member, Needs, Seat, Share, Traits, Unfit,
    keeps_rules, may_take,
};
