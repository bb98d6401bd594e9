//! Tells the operator what a disk waits for, and which command ends the wait.

use std::collections::BTreeSet;

use tidewater_api::{Candidate, Waiting};
use tidewater_cluster::fleet::Seconds;
use tidewater_cluster::{Cluster, lacks_index};
use tidewater_ownership::{
    Answer, Attendance, CopyLocation, DiskRecord, Epoch, HostName, Obstacle, RollCall, Settlement,
    Wait,
};

use super::advice::{start_command, way_to_newer_copy, why_start_tears};
use crate::checks::names;
use crate::facts::proofs;
use crate::reverts::may_be_half_reverted;
use crate::roll_call::{self, Absentees};

/// The most hosts that a wait lists. It bounds what 40,000 waiting disks take to show.
const HOSTS_SHOWN_MAX: usize = 32;
/// The most hosts that a command names. For more, it waives all that are silent.
const HOSTS_NAMED_MAX: usize = 4;

/// Describes the wait in `settlement`, unless it is only for hosts that are about to answer.
pub(crate) fn waiting(
    cluster: &Cluster,
    record: &DiskRecord,
    absentees: &Absentees,
    since: Seconds,
    call: &RollCall,
    settlement: &Settlement,
) -> Option<Waiting> {
    let wait = settlement.wait.as_ref()?;
    let is_overdue = |host: &&HostName| {
        ((call.attendance)(host) == Attendance::Silent
            || (*wait == Wait::EveryHost && lacks_index(cluster, host)))
            && roll_call::is_overdue(cluster, record.id, since, host)
    };
    let (hosts, mut reason): (Vec<_>, String) = match wait {
        Wait::EveryHost => (
            Vec::from_iter(
                roll_call::hosts_concerned(cluster, record)
                    .into_iter()
                    .chain(absentees.silent.iter().take(HOSTS_SHOWN_MAX)),
            ),
            "the registry has restarted, and cannot rule out that a silent host has the disk"
                .into(),
        ),
        Wait::Replicas(hosts) => (
            Vec::from_iter(hosts),
            "the owner's copy may be older than a replica there".into(),
        ),
        Wait::Operator(obstacle @ Obstacle::Unreadable(_)) => (
            vec![&record.owner.host],
            format!(
                "{obstacle} (its agent keeps trying, so first remove the cause that the alert \
                 `copy_error` gives, which loses nothing)"
            ),
        ),
        Wait::Operator(obstacle @ Obstacle::Deleted(_)) => (
            vec![&record.owner.host],
            format!("{obstacle} (delete it again, unless you want it back)"),
        ),
        Wait::Operator(obstacle) => (vec![&record.owner.host], obstacle.to_string()),
    };
    let hosts: BTreeSet<_> = hosts.into_iter().filter(is_overdue).collect();
    let hosts: Vec<_> = hosts.into_iter().take(HOSTS_SHOWN_MAX).cloned().collect();
    if let Some(host) = hosts.iter().find(|host| cluster.lacks_receipts(host)) {
        reason +=
            &format!(" (the reports of {host} arrive, but the replies do not reach it in time)");
    }
    if let Some(host) = hosts
        .iter()
        .find(|host| !cluster.is_out_of_touch(host) && cluster.is_up(host))
    {
        let trouble = match lacks_index(cluster, host) {
            true => "does not know what its missing drive holds until that is back or retired",
            false => "is still opening its copy",
        };
        reason += &format!(" ({host} {trouble}, and can be waived only once its agent is stopped)");
    }

    let mut candidates = settlement
        .record
        .as_ref()
        .unwrap_or(record)
        .candidates(call);
    prefer_serving(&mut candidates, wait);
    for answer in candidates.iter().filter(|it| {
        record.differs(it.location.copy) || super::upkeep::says_it_differs(cluster, &it.location)
    }) {
        let host = &answer.location.host;
        reason +=
            &format!(" (a verification found that the copy on {host} differs from the owner's)");
    }
    for answer in
        (candidates.iter()).filter(|it| super::kept::has_unproven_point(cluster, &it.location))
    {
        let host = &answer.location.host;
        reason += &format!(
            " (the files on {host} were copied or changed from outside, so that image may be incomplete)"
        );
    }
    for answer in (candidates.iter()).filter(|it| may_be_half_reverted(cluster, &it.location)) {
        let host = &answer.location.host;
        reason += &format!(
            " (the copy on {host} may lack the end of a revert, so guests would be kept out until you revert it again or abandon that)"
        );
    }
    // An owner whose files were copied vouches for less than its image may hold.
    let may_be_newer = |it: &&&Answer| {
        it.epochs.won > Epoch::UNINITIALIZED && it.furthest > candidates[0].position
    };
    let passed_over = Vec::from_iter(candidates.iter().skip(1).filter(may_be_newer));
    for answer in &passed_over {
        let host = &answer.location.host;
        reason += &format!(
            " (the copy on {host} may be the newest, but its files cannot show that it is complete)"
        );
    }
    // Any host can say that it has a standby which the registry has forgotten.
    let (genuine, doubtful): (Vec<_>, Vec<_>) = (candidates.iter())
        .map(|answer| &answer.location)
        .partition(|location| proofs::is_genuine(cluster, record, location));
    if let Some(CopyLocation { host, .. }) = doubtful.first() {
        reason += &format!(
            " (nothing shows that the disk ever had a copy on {host}, so check that host before \
             you use the one that it offers)"
        );
    }
    let command = match wait {
        Wait::Operator(_) if candidates.is_empty() => return None,
        Wait::Operator(_) => {
            if let Some(way) = way_to_newer_copy(cluster, record, &candidates) {
                reason += &format!(
                    " (a copy that cannot serve may be newer, so consider a new disk {way})"
                );
            }
            match genuine.first().filter(|_| passed_over.is_empty()) {
                Some(CopyLocation { host, .. }) => {
                    reason.extend(
                        why_start_tears(cluster, record, host).map(|why| format!(" ({why})")),
                    );
                    start_command(cluster, record, host)
                }
                None => format!("tidewater disk force-start {} --use HOST", record.name),
            }
        }
        _ if hosts.is_empty() => return None,
        _ if hosts.len() > HOSTS_NAMED_MAX => "tidewater host waive --silent".to_owned(),
        _ => format!("tidewater host waive {}", names(&hosts, " ")),
    };
    let candidates = candidates.into_iter().map(|answer| Candidate {
        host: answer.location.host.clone(),
        epoch: answer.position.epoch,
        sequence: answer.position.sequence.0,
    });
    Some(Waiting {
        hosts,
        reason,
        candidates: candidates.collect(),
        command,
    })
}

/// Puts a copy that still serves first among the `candidates`. Its guests go on writing, so a replica of its epoch can seem
/// newer only by a later report. Where the `wait` may be for a rollback, it goes before only those at its own position.
fn prefer_serving(candidates: &mut [&Answer], wait: &Wait) {
    let Some(place) = candidates.iter().position(|it| it.is_serving) else {
        return;
    };
    let (serving, first) = (candidates[place], candidates[0]);
    let is_newest = match wait {
        Wait::Operator(Obstacle::Forced(_)) => serving.epochs.won >= first.position.epoch,
        _ => serving.position == first.position,
    };
    if is_newest && serving.epochs.won >= first.epochs.won {
        candidates[..=place].rotate_right(1);
    }
}

#[cfg(test)]
mod tests {
    use tidewater_ownership::{CopyId, DurableEpochs, Position, Sequence};

    use super::*;

    fn answer(host: &str, epoch: u64, sequence: u64, is_serving: bool) -> Answer {
        let (epoch, sequence) = (Epoch(epoch), Sequence(sequence));
        let position = Position { epoch, sequence };
        Answer {
            location: CopyLocation {
                host: host.parse().unwrap(),
                copy: CopyId(is_serving.into()),
            },
            epochs: DurableEpochs {
                won: if is_serving { epoch } else { Epoch::default() },
                ..Default::default()
            },
            position,
            furthest: position,
            doubt: None,
            is_serving,
            has_point: !is_serving,
            may_be_incomplete: false,
            has_proof: true,
            may_predate_registry: true,
            notes: Default::default(),
            kept: None,
            no_loss_since: None,
            size_bytes: 0,
            attachments: Default::default(),
        }
    }

    #[test]
    fn an_owner_that_still_serves_is_advised_before_a_standby_whose_report_is_later() {
        let owner = answer("cedar", 3, 10, true);
        let forced = Wait::Operator(Obstacle::Forced(owner.location.host.clone()));
        let is_advised = |epoch, sequence, wait: &Wait| {
            let mut candidates = [&answer("dogwood", epoch, sequence, false), &owner];
            prefer_serving(&mut candidates, wait);
            candidates[0].is_serving
        };
        assert!(is_advised(3, 10, &forced) && is_advised(3, 12, &forced));
        assert!(!is_advised(4, 1, &forced));
        assert!(is_advised(3, 10, &Wait::EveryHost) && !is_advised(3, 12, &Wait::EveryHost));
    }
}
