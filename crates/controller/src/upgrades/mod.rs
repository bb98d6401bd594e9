//! The versions of the cluster and of its daemons.

mod versions;
mod view;

pub(crate) use versions::{admit_agent, finish_upgrade};
pub(crate) use view::upgrade;
