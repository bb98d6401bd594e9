//! What a controller knows: the registry's entries, the hosts' reports, and one read-only view of both.
//!
//! Invariant: everything here follows from the entries and the reports that were fed in, and nothing here changes the
//! registry or asks a host. So a new leader that is fed the same comes to know the same.
//!
//! Suppose that a host reports that one of its copies is missing. The controller gives that report to
//! [`fleet::Fleet::apply_report`], while the disk's record in the [`store::Catalog`] still names the copy. A [`Cluster`]
//! joins the two, and [`flaws`] then lists the copy as lost. What to do about that is for the crate `policy` to decide. It
//! answers with a [`store::RegistryUpdate`], and the catalog changes only once the registry has committed that.
//!
//! - [`store`] has the type of each entry, the catalog that caches them, and the updates that change them.
//! - [`fleet`] is soft state, which only the leader has.
//! - [`State`] holds both, and a [`Cluster`] is a view of it at one instant.
//! - [`reading`] lets a long decision take one view after another.

#![allow(
    missing_docs,
    reason = "`pub` here only means that the controller's other crates may use it"
)]

pub mod clock;
mod failure;
pub mod fleet;
mod shared;
pub mod store;
pub mod turns;
mod view;

pub use failure::{ApiError, ApiResult};
pub use shared::{Shared, SortedTable, Table};
pub use view::{
    ANSWER_SECONDS, Cluster, FORGOTTEN_SECONDS, Flaw, Overcommit, Policy, Soundness, State,
    disputes, drive_problem, examination, find_drive, flaws, has_drives, has_found_no_copy,
    hung_drive, hung_drive_of_fill, hung_drive_of_unmade, is_disputed, is_drive_cordoned,
    lacks_index, may_be_on_missing_drive, may_hold_data, missing_drives, namesake_problem,
    own_name, owner_flaw, owner_flaw_beside, reported_copies, reported_drives, soundness,
    spare_name,
};
