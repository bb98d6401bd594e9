//! What the hosts' libvirt services have reported.

use tidewater_api::libvirt::{Report, TaskId, TaskState};
use tidewater_ownership::HostName;

use super::Fleet;
use super::host_status::Seconds;

/// A libvirt service counts as up for this long after a report arrives. It reports every three seconds,
/// so this allows for two lost reports or a restart. It is a judgement.
pub const LIBVIRT_UP_SECONDS: Seconds = 10.0;

/// The latest report of one host's libvirt service.
#[derive(Clone, Debug)]
pub struct LibvirtStatus {
    pub report: Report,
    /// When the report first arrived.
    pub since: Seconds,
    /// When the report last arrived. Most reports repeat the one before.
    received: Seconds,
}

impl LibvirtStatus {
    pub fn new(report: Report, now: Seconds) -> Self {
        Self {
            report,
            since: now,
            received: now,
        }
    }

    /// Notes that `report` has arrived, unless it has news. Returns whether that was all there was to do.
    pub fn absorb(&mut self, report: &Report, now: Seconds) -> bool {
        let known = &self.report;
        let is_old = report.incarnation == known.incarnation && report.number <= known.number;
        if is_old {
            self.received = now;
        }
        is_old
    }

    /// Whether the service has reported recently.
    pub fn is_heard(&self, now: Seconds) -> bool {
        now - self.received < LIBVIRT_UP_SECONDS
    }

    /// Whether a report has arrived at `moment` or later.
    pub fn is_heard_since(&self, moment: Seconds) -> bool {
        self.received >= moment
    }

    /// The result of a task that has ended.
    pub fn outcome(&self, task: TaskId) -> Option<&Result<String, String>> {
        match self.report.tasks.get(&task)? {
            TaskState::Done(outcome) => Some(outcome),
            TaskState::Running(_) => None,
        }
    }

    /// What a task that is under way says of its progress.
    pub fn progress(&self, task: TaskId) -> Option<&str> {
        match self.report.tasks.get(&task)? {
            TaskState::Running(text) if !text.is_empty() => Some(text),
            _ => None,
        }
    }
}

impl Fleet {
    /// Stores or forgets the report of the libvirt service on `host`. Returns whether that changes the orders of
    /// every service.
    pub fn set_libvirt(&mut self, host: &HostName, status: Option<LibvirtStatus>) -> bool {
        let old = self.libvirt.remove(host).map(|it| it.report.prerequisites);
        let new = status.as_ref().map(|it| it.report.prerequisites.clone());
        if let Some(status) = status {
            self.libvirt.insert(host.clone(), status);
        }
        (self.prerequisites).replace(&old.unwrap_or_default(), &new.unwrap_or_default())
    }
}
