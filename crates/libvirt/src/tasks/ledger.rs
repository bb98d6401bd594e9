//! Remembers how far this host has got with each task that changes a domain.
//!
//! A registry that has been restored gives old tasks again, long after their domains have moved on. A task's id is
//! never used twice, so a mark `tasks/ID.STEP` in the state directory shows that a step must not be repeated.
//! Only failovers and failed migrations leave such marks, so they are kept for good.

use tidewater_api::libvirt::TaskId;

use crate::config::Host;
use crate::marks::Mark;

/// The mark of a restart that has given libvirt the registry's definition.
pub(super) fn defined(host: &Host, task: TaskId) -> Mark {
    mark(host, task, "defined")
}

/// The mark of a task that has succeeded.
pub(super) fn done(host: &Host, task: TaskId) -> Mark {
    mark(host, task, "done")
}

fn mark(host: &Host, task: TaskId, step: &str) -> Mark {
    Mark(host.state_dir.join(format!("tasks/{task:016x}.{step}")))
}
