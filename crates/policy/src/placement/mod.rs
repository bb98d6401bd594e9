//! Where VMs and disks may go.
//!
//! [`tidewater_planner::may_take`] is the one function that says whether a host may take something, and `facts` gathers its
//! input from the cluster. The planner chooses among the hosts that pass, as `planner_input` describes them. For a single
//! request, `sample` gives it a few hosts to choose from. `settings` changes labels and rules, and `enforcement` checks them
//! again as a change is stored, and finds those that are broken.

mod enforcement;
mod facts;
mod planner_input;
mod sample;
mod settings;

pub use self::enforcement::{arrive, check_rules, join, refusal};
pub(crate) use self::enforcement::{broken_rule, guard_move};
pub(crate) use self::facts::{compute, needs, needs_of_vm, traits, wants};
pub use self::planner_input::{bare_sites, planner_disk, sites};
pub(crate) use self::planner_input::{mark_hosts, with_commitments};
pub(crate) use self::sample::among_sample;
pub use self::sample::{for_operator, sample_for_round};
pub use self::settings::{set_labels, set_rules};
