//! Finds another destination for an operator's move that named none, if the chosen one turns out to be slow or out
//! of its guest's reach. The planner and the scheduler do the same for the moves of evacuations and rollouts.

use tidewater_cluster::Cluster;
use tidewater_cluster::store::{Intent, RegistryUpdate, Versioned, Wish};
use tidewater_ownership::{Change, DiskRecord, HostName, Move};
use tidewater_planner::{self as planner, Purpose};

use crate::changes::new_copy_on;
use crate::facts::moves::is_copied;
use crate::placement::{self, planner_disk, sites};
use crate::{disks, health, intents, vms};

/// The update that redirects the move of one disk.
pub(crate) fn redirect_move(
    cluster: &Cluster,
    record: &Versioned<DiskRecord>,
    job: &Move,
) -> Option<RegistryUpdate> {
    let (id, from) = (job.id, &job.to.host);
    job.may_go_elsewhere.then_some(())?;
    let why = health::why_leave(cluster, record, from)?;
    // The operator of a move that is held and has copied its disk may be migrating its guest to that host.
    (!(job.held && is_copied(cluster, record, job))).then_some(())?;
    let disk = planner_disk(cluster, record);
    let place = |sites| planner::place(&sites, &disk, Purpose::Move);
    let to = placement::among_sample(cluster, &disk.wants, &[&disk], place).ok()?;
    is_better(cluster, record, from, &to).then_some(())?;
    let note = format!("move {id} goes to {to}, because {from} {why}");
    let to = new_copy_on(&to);
    let changes = [Change::Redirect { id, to }, Change::Admit(id)];
    Some(disks::revise(cluster, record, &changes).ok()?.note(note))
}

/// The update that gives the move of a whole VM another host, unless some part of the VM has gone already.
pub(crate) fn redirect_vm(cluster: &Cluster, intent: &Intent) -> Option<RegistryUpdate> {
    let put = (intent.put()).filter(|put| put.may_go_elsewhere && intent.is_active())?;
    let (vm, from) = (put.group.vm()?, put.owner.as_ref()?);
    let records = || put.group.records(cluster.catalog);
    let why = records().find_map(|record| health::why_leave(cluster, record, from))?;
    let machine = cluster.catalog.machines.get(vm);
    let has_begun = records().any(|record| record.owner.host == *from)
        || machine.is_some_and(|it| it.hosts().any(|host| host == from));
    (!has_begun).then_some(())?;
    let to = vms::choose_host(cluster, vm, None).ok()?;
    records()
        .all(|it| is_better(cluster, it, from, &to))
        .then_some(())?;
    let note = format!("{vm} is to move to {to}, because {from} {why}");
    let (mut changed, mut put) = (intent.clone(), put.clone());
    put.owner = Some(to);
    changed.wish = Wish::Put(put);
    crate::intents::date_after_evacuations(&mut changed, cluster);
    Some(intents::store(cluster, cluster.new_update(), &changed).note(note))
}

fn is_better(cluster: &Cluster, record: &DiskRecord, slow: &HostName, new: &HostName) -> bool {
    let disk = planner_disk(cluster, record);
    let sites = sites(cluster, [slow, new].into_iter().chain(&disk.standby));
    new != slow && sites.is_better(&disk, [slow, new], disk.standby.as_ref())
}
