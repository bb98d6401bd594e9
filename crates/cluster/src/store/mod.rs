//! The controllers' durable state, which lives in the registry.
//!
//! The registry is a key-value store with transactions. `entries` gives each key a type.
//! [`Catalog`] is a controller's cached copy of all entries. A [`RegistryUpdate`] is a transaction
//! that takes effect only if the entries that it was decided from are unchanged.
//!
//! A *generation* is a period in which the registry cannot have gone backwards. A new one begins
//! with each *run* of the store, which is to say whenever the store has started cold.

mod catalog;
mod compatibility;
mod edit;
mod entries;
mod evacuations;
mod failovers;
mod homes;
mod hosts;
mod intents;
mod loads;
mod log;
mod machines;
pub mod rollouts;
mod rules;
mod schedules;

pub use self::catalog::{Catalog, CatalogChange};
pub use self::compatibility::{DecodeError, Incompatible, decode, decode_stored_generation};
pub use self::edit::{Note, RegistryUpdate, ReportedFigures};
pub use self::entries::{
    ArrivalEntry, Ending, Entry, Generation, HEAD, HighWaterMarksEntry, HostEntry, LostStandby,
    MoveEntry, NameEntry, RackEntry, RequestEntry, ScrubEntry, Tombstone, Versioned, Waiver,
    revocation_id, revoked_controllers_prefix,
};
pub use self::evacuations::EvacuationEntry;
pub use self::failovers::{FailoverEntry, FailoverGroup, FailoverStage, LostWrites};
pub use self::homes::{Home, HomesEntry};
pub use self::hosts::{Hold, PowerOffQuestion};
pub use self::intents::{Avoid, Group, Intent, Producer, Put, Wish};
pub use self::log::{EventsEntry, OrderEntry, event, log_entry_id};
pub use self::machines::{
    Adoption, Failure, Migration, NamedMachine, Settling, Stage, Succession, VmEntry,
};
pub use self::rules::{GroupEntry, RulesEntry, forget_rules};
pub use self::schedules::{Period, ScheduleEntry};
