//! Judges where a machine is once its migration has ended.
//!
//! What `virsh migrate` returned is not enough. If libvirt's last reply is lost, it reports a failure although
//! the destination runs, and may resume the source as well. So a guest is wherever its disks are, and those follow
//! the source's word. A guest that has migrated gets them. If the old one still exists, it keeps them. If it has
//! ended in any other way, it may have run on after the switch, and the VM boots anew.

use tidewater_api::libvirt::DomainState;

use super::succession::Disks;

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

/// All that a verdict rests on.
#[derive(Clone, Copy, Debug)]
pub(super) struct Evidence {
    pub source: Seen,
    pub destination: Seen,
    /// Where the disks stand, if a running guest has been given successors.
    pub disks: Option<Disks>,
    /// Whether libvirt on the source has said that the migration succeeded.
    pub is_confirmed: bool,
    /// Whether it has said that it failed, or has fallen silent.
    pub has_failed: bool,
    /// Whether the migration began so long ago that the destination's domain would have appeared.
    pub is_overdue: bool,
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
    /// Whether the source's guest has ended, and the destination may have one that will never get the disks.
    pub(super) fn has_lost_only_guest(self) -> bool {
        self.disks == Some(Disks::Lost)
            && !self.source.may_be_active()
            && self.destination.may_be_active()
    }

    /// Returns the verdict, or `None` if it cannot be known yet.
    pub(super) fn verdict(self) -> Option<Verdict> {
        use Seen::*;
        use Verdict::*;
        match (self.disks, self.source, self.destination) {
            (Some(Disks::HandedOver), ..) => Some(Arrived),
            // The destination has been failed over. If it is given the machine, a failover restarts that.
            (Some(Disks::Lost), _, Unknown) if self.is_confirmed => Some(Arrived),
            (Some(Disks::Lost), ..) => Some(Stayed),
            (None, ShutOff | Absent | Unknown, _) if self.is_confirmed => Some(Arrived),
            (_, Unknown, ShutOff | Absent) => self.is_overdue.then_some(Stayed),
            (Some(Disks::Waiting), ..) => None,
            // The rest concerns a definition alone.
            (None, Running | Paused, _) => Some(Stayed),
            (None, ShutOff | Absent, Running | Paused) | (None, Absent, ShutOff) => Some(Arrived),
            (None, Unknown, _) | (None, Absent, Unknown) => None,
            // libvirt shows no job for a domain that is shut off, so its definition may still be on its way.
            (None, ShutOff | Absent, _) => (self.has_failed || self.is_overdue).then_some(Stayed),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Seen::*;
    use super::*;

    fn every_case() -> impl Iterator<Item = Evidence> {
        const SEEN: [Seen; 5] = [Running, Paused, ShutOff, Absent, Unknown];
        const DISKS: [Disks; 3] = [Disks::Waiting, Disks::HandedOver, Disks::Lost];
        (0..5 * 5 * 4 * 3 * 2).map(|case| Evidence {
            source: SEEN[case % 5],
            destination: SEEN[case / 5 % 5],
            disks: DISKS.get(case / 25 % 4).copied(),
            is_confirmed: case / 100 % 3 == 1,
            has_failed: case / 100 % 3 == 2,
            is_overdue: case / 300 == 1,
        })
    }

    #[test]
    fn a_guest_at_the_destination_is_kept_exactly_if_it_has_the_disks() {
        let cases = every_case().filter(|it| matches!(it.destination, Running | Paused));
        for case in cases.filter(|it| it.disks.is_some()) {
            let has_arrived = case.verdict() == Some(Verdict::Arrived);
            assert_eq!(
                has_arrived,
                case.disks == Some(Disks::HandedOver),
                "{case:?}"
            );
        }
    }

    #[test]
    fn a_destination_that_may_have_a_guest_is_not_given_up_before_the_source_has_spoken() {
        let cases = every_case().filter(|it| it.disks == Some(Disks::Waiting));
        for case in cases.filter(|it| it.destination.may_be_active()) {
            assert_eq!(case.verdict(), None, "{case:?}");
        }
    }

    #[test]
    fn a_source_that_runs_keeps_its_machine_unless_it_has_lost_the_disks() {
        let cases = every_case().filter(|it| matches!(it.source, Running | Paused));
        for case in cases.filter(|it| it.disks != Some(Disks::HandedOver) && !it.is_confirmed) {
            assert_ne!(case.verdict(), Some(Verdict::Arrived), "{case:?}");
        }
    }

    #[test]
    fn there_is_a_verdict_in_the_end_once_both_hosts_answer() {
        let cases = every_case().filter(|it| it.source != Unknown && it.destination != Unknown);
        for case in cases.filter(|it| it.disks != Some(Disks::Waiting) && it.is_overdue) {
            assert!(case.verdict().is_some(), "{case:?}");
        }
    }
}
