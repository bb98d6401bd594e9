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

    let candidates = settlement
        .record
        .as_ref()
        .unwrap_or(record)
        .candidates(call);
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
