//! Connects one host's libvirt to the cluster. Both parts run as root, which the agent does not.
//!
//! The *service* ([`run`]) reports the host's domains to the leader, and carries out the tasks that it is
//! given, such as a migration. The *hook* ([`run_hook`]) is run by libvirt before it starts a domain. It has
//! the domain's disks attached, or stops a second boot. It also hands the disks over after a migration or a
//! restore. Neither decides anything, and the only state that
//! they keep is in `marks`: the controller does the rest.
//!
//! - `virsh` runs libvirt's command line, and `xml` and `metadata` read and edit a domain's XML.
//! - `stamps` notes in a running domain which runs its memory belongs to, and `handovers` passes the disks on
//!   when that memory moves. `ends` finds out why a hypervisor has ended.
//! - `survey` lists the domains, and `tasks` carries out the tasks. `mobility` finds out where a domain can migrate.
//! - `adoption` takes over the disks that a running domain has in files or on block devices.
//! - `definitions` copies the domains' definitions to the registry, and keeps their exports' names current.
//!   `variables` does that for their UEFI variables.
//! - `deferred` starts the domains that could not start by themselves while the cluster was not ready.
//!   `lives` notices those whose guests have ended with the host.
//! - `arrivals` pauses a guest that lacks its disks, and `hook_check` makes sure that libvirt runs the hook.
//! - `service` runs those loops, and talks to the controllers.

mod adoption;
mod arrivals;
mod config;
mod deferred;
mod definitions;
mod early_saves;
mod ends;
mod handovers;
mod hook;
mod hook_check;
mod lives;
mod marks;
mod metadata;
mod mobility;
mod service;
mod stamps;
mod survey;
mod tasks;
mod transport;
mod variables;
mod virsh;
mod xml;

pub use config::{Config, HookConfig, Host};
pub use hook::{HookError, run_hook};
pub use service::run;
