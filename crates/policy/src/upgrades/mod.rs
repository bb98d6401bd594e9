//! The versions of the cluster and of its daemons.

mod versions;
mod view;

pub use self::versions::{admit_agent, finish_upgrade};
pub use self::view::upgrade;
