//! The versions of the cluster and of its daemons.

mod versions;
mod view;

#[allow(unused_imports)]
pub(crate) use versions::{admit_agent, expect_version, finish_upgrade};
pub(crate) use view::upgrade;
