//! Disks: their creation and attachments, the copies that are kept, and the rules for changing a record.

mod advice;
pub mod attachments;
mod deletion;
mod dropped;
mod kept;
pub mod load;
mod name_reuse;
mod new_disks;
pub mod reclaiming;
mod remains;
mod revise;
pub mod settling;
mod survivor;
mod upkeep;
mod waiting;

pub(crate) use self::advice::{path, way};
pub use self::advice::{recovery_advice, start_command, why_start_tears};
pub use self::deletion::deletion;
pub(crate) use self::dropped::{reuse_seed, save_seed};
pub(crate) use self::kept::{
    forgotten_standby, has_kept_copy, is_unfinished, keep_unreached_copy, kept_copies, kept_name,
};
pub use self::kept::{has_unproven_point, kept_copy};
pub(crate) use self::name_reuse::recall_lost_registry;
pub use self::name_reuse::{postdated_serials, revoke_successors};
pub use self::new_disks::{NewDisk, id_with_serial, new_disk, new_record};
pub(crate) use self::remains::remains;
pub use self::remains::{Condition, SurvivingCopy, default_source, source_on};
pub use self::revise::{revise, revise_within};
pub use self::survivor::rely_on;
pub(crate) use self::upkeep::{
    abandon_creation, has_left_import, reported_differences, says_it_differs, why_creation_failed,
};
