//! Judges where a machine is once its migration has ended.
//!
//! What `virsh migrate` returned is not enough. If libvirt's last reply is lost, it reports a failure
//! although the destination runs, and may resume the source as well. So both hosts are asked, and if both
//! have the machine, the disks' fence decides. A verdict never stops the only machine that is known to
//! exist, unless that has lost its disks or its memory may be out of date.

use tidewater_api::libvirt::DomainState;

/// What one host has of the domain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Seen {
    Running,
    Paused,
    ShutOff,
    Absent,
    /// The host's libvirt service does not answer.
    Unknown,
}

/// What the disks' attachments say about the destination's guest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Fence {
    /// It has taken a disk over, so the source's guest can never write that disk again.
    Won,
    /// It can never write one of the disks.
    Lost,
    /// Either guest may yet write.
    Open,
}

/// All that a verdict rests on.
#[derive(Clone, Copy, Debug)]
pub(super) struct Evidence {
    pub source: Seen,
    pub destination: Seen,
    pub fence: Fence,
    /// Whether libvirt has confirmed the migration.
    pub is_confirmed: bool,
    /// Whether the migration began so long ago that the destination's domain would have appeared.
    pub is_overdue: bool,
    /// Whether libvirt has reported a failure or the source has fallen silent, and libvirt has not said since
    /// that the migration has ended the source's guest. The source may then have resumed that.
    pub has_failed: bool,
    /// Whether nothing shows that libvirt has ended the source's guest because the migration succeeded.
    pub may_have_resumed: bool,
}

/// Which host keeps the machine. The other is detached from the disks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    Arrived,
    Stayed,
}

impl From<Option<DomainState>> for Seen {
    fn from(state: Option<DomainState>) -> Self {
        match state {
            Some(DomainState::Running) => Self::Running,
            Some(DomainState::Paused) => Self::Paused,
            Some(DomainState::ShutOff) => Self::ShutOff,
            None => Self::Absent,
        }
    }
}

impl Seen {
    /// Whether the host has a hypervisor's process for the domain, or might have.
    pub(super) fn may_be_active(self) -> bool {
        !matches!(self, Self::ShutOff | Self::Absent)
    }
}

impl Evidence {
    /// Whether the source's guest was stopped by something other than the migration, and so may have written
    /// since the switch. A migration that succeeds undefines the source, or else does not count as failed.
    /// An operator may undefine it too, and only libvirt's word tells that from a success.
    pub(super) fn is_arrival_outdated(self) -> bool {
        let was_stopped = match self.source {
            Seen::ShutOff => self.has_failed || self.may_have_resumed,
            Seen::Absent => self.may_have_resumed,
            _ => false,
        };
        was_stopped
            && matches!(self.destination, Seen::Running | Seen::Paused)
            && self.fence != Fence::Won
    }

    /// Returns the verdict, or `None` if it cannot be known until a silent host answers.
    pub(super) fn verdict(self) -> Option<Verdict> {
        use Seen::*;
        use Verdict::*;
        let arrived_if = |is_so: bool| is_so.then_some(Arrived);
        match (self.source, self.destination, self.fence) {
            _ if self.is_arrival_outdated() => Some(Stayed),
            // At most one host has the machine.
            (ShutOff | Absent, Running | Paused, _) | (Absent, ShutOff, _) => Some(Arrived),
            // The guest has arrived and has then stopped, perhaps with its memory saved.
            (ShutOff | Absent | Unknown, ShutOff | Absent, _) if self.is_confirmed => Some(Arrived),
            (Running | Paused | ShutOff | Absent, ShutOff | Absent, _) => Some(Stayed),
            (Unknown, ShutOff | Absent, _) => self.is_overdue.then_some(Stayed),
            (ShutOff | Absent, Unknown, _) if self.is_confirmed => Some(Arrived),
            // The destination has been failed over. If it is given the machine, a failover restarts that.
            (Absent, Unknown, Fence::Lost) => Some(Arrived),
            // Both may have it, and the fence has decided.
            (_, _, Fence::Won) => Some(Arrived),
            (_, _, Fence::Lost) => Some(Stayed),
            // The destination's guest has not written. The source's may have, unless it is still paused.
            (Running, _, Fence::Open) | (Paused, Paused, Fence::Open) => Some(Stayed),
            (Paused, Running, Fence::Open) => Some(Arrived),
            (Unknown, Running | Paused, Fence::Open) | (_, Unknown, Fence::Open) => {
                arrived_if(self.is_confirmed)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Seen::*;
    use super::*;

    fn every_case() -> impl Iterator<Item = Evidence> {
        const SEEN: [Seen; 5] = [Running, Paused, ShutOff, Absent, Unknown];
        (0..5 * 5 * 3 * 16).map(|case| Evidence {
            source: SEEN[case % 5],
            destination: SEEN[case / 5 % 5],
            fence: [Fence::Won, Fence::Lost, Fence::Open][case / 25 % 3],
            is_confirmed: case / 75 % 2 == 1,
            is_overdue: case / 150 % 2 == 1,
            has_failed: case / 300 % 2 == 1,
            may_have_resumed: case / 600 == 1,
        })
    }

    #[test]
    fn a_guest_is_not_given_disks_that_its_source_may_have_written_since_the_switch() {
        let cases = every_case().filter(|it| matches!(it.destination, Running | Paused));
        for case in cases.filter(|it| it.fence == Fence::Open && !it.is_confirmed) {
            let may_have_resumed = matches!(case.source, Running | Unknown)
                || (case.source == ShutOff && case.has_failed)
                || (matches!(case.source, ShutOff | Absent) && case.may_have_resumed);
            let has_arrived = case.verdict() == Some(Verdict::Arrived);
            assert!(!(may_have_resumed && has_arrived), "{case:?}");
        }
    }

    #[test]
    fn the_only_machine_that_exists_is_kept() {
        let may_be_outdated = |it: &Evidence| {
            let has_run_on = it.may_have_resumed || (it.source == ShutOff && it.has_failed);
            has_run_on && it.is_arrival_outdated()
        };
        for case in every_case().filter(|it| !may_be_outdated(it)) {
            let (kept, dropped) = match case.verdict() {
                Some(Verdict::Arrived) => (case.destination, case.source),
                Some(Verdict::Stayed) => (case.source, case.destination),
                None => continue,
            };
            let is_active = matches!(dropped, Running | Paused);
            assert!(!is_active || kept.may_be_active(), "{case:?}");
        }
    }

    #[test]
    fn if_both_machines_run_the_one_that_has_the_disks_is_kept() {
        for case in every_case().filter(|it| (it.source, it.destination) == (Running, Running)) {
            let has_arrived = case.verdict() == Some(Verdict::Arrived);
            assert_eq!(has_arrived, case.fence == Fence::Won, "{case:?}");
        }
    }

    #[test]
    fn a_silent_destination_is_not_fenced_while_it_may_have_the_only_running_guest() {
        let cases = every_case().filter(|it| it.destination == Unknown && it.source != Running);
        for case in cases.filter(|it| it.fence != Fence::Lost) {
            assert_ne!(case.verdict(), Some(Verdict::Stayed), "{case:?}");
        }
    }

    #[test]
    fn a_guest_that_has_stopped_after_a_confirmed_migration_belongs_on_its_new_host() {
        let has_stopped =
            |it: &Evidence| !it.source.may_be_active() && !it.destination.may_be_active();
        for case in every_case().filter(|it| it.is_confirmed && has_stopped(it)) {
            assert_eq!(case.verdict(), Some(Verdict::Arrived), "{case:?}");
        }
    }

    #[test]
    fn there_is_always_a_verdict_once_both_hosts_answer() {
        for case in every_case().filter(|it| it.source != Unknown && it.destination != Unknown) {
            assert!(case.verdict().is_some(), "{case:?}");
        }
    }
}
