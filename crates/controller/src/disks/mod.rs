//! Disks: their creation and attachments, the copies that are kept, and the rules for changing a record.

mod advice;
pub(crate) mod attachments;
mod deletion;
mod dropped;
mod guests;
mod kept;
pub(crate) mod load;
mod name_reuse;
mod new_disks;
pub(crate) mod questions;
mod remains;
mod revise;
mod soundness;
mod survivor;
mod upkeep;
mod view;
mod waiting;

pub(crate) use advice::{recovery_advice, start_command, way, why_start_tears};
pub(crate) use deletion::deletion;
pub(crate) use dropped::{reuse_seed, save_seed};
pub(crate) use guests::{has_guest, last_written, resuming};
pub(crate) use kept::{
    forgotten_standby, has_kept_copy, has_unproven_point, is_unfinished, keep_unreached_copy,
    kept_copies, kept_copy, kept_name,
};
pub(crate) use name_reuse::revoke_successors;
pub(crate) use new_disks::{NewDisk, new_disk, new_record};
pub(crate) use remains::{Condition, Remnant, default_source, remains, source_on};
pub(crate) use revise::{revise, revise_within};
pub(crate) use soundness::{
    ANSWER_SECONDS, Flaw, Soundness, flaws, owner_flaw, owner_flaw_beside, soundness,
};
pub(crate) use survivor::rely_on;
pub(crate) use upkeep::{
    abandon_creation, has_left_import, reported_differences, says_it_differs, why_creation_failed,
};
pub(crate) use view::{disk, explain, uri};
pub(crate) use waiting::{explain_wait, waiting};
