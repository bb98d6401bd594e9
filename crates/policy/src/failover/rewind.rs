//! Decides whether a protected VM can be started from its common point, and when its disks have all gone back to that.
//! [`DiskRecord::start_from_common_point`] has the rules.

use tidewater_cluster::Cluster;
use tidewater_cluster::store::{RegistryUpdate, Versioned};
use tidewater_ownership::{Change, DiskRecord, PinnedPoint, RewindReport};

use crate::disks::revise_within;
use crate::facts::units;

/// The disk's part in a common point from which every disk of its VM can be started, or else why there is none.
pub(super) fn common_point(cluster: &Cluster, record: &DiskRecord) -> Result<PinnedPoint, String> {
    let part = |member: &DiskRecord| {
        let disk = &member.name;
        let standby = (member.standby.as_ref())
            .filter(|_| units::unit(cluster, record).any(|it| it.id == member.id))
            .ok_or_else(|| format!("{disk} is not protected together with the others"))?;
        match cluster
            .copy_report(&standby.location)
            .and_then(|it| it.rewind)
        {
            _ if member.owner.host != record.owner.host => {
                Err(format!("{disk} is on {}", member.owner.host))
            }
            _ if member.in_sync().is_some() => Err(format!("the standby of {disk} is in sync")),
            Some(RewindReport::Possible(point)) => Ok(point),
            _ => Err(format!("the standby of {disk} reports no part in one")),
        }
    };
    let own = part(record)?;
    for member in record.vm.iter().flat_map(|vm| cluster.catalog.of_vm(vm)) {
        if part(member)?.cut != own.cut {
            return Err("it is still moving on".to_owned());
        }
    }
    Ok(own)
}

/// The update that lets all the disks which go back with `record` be claimed, once they have. It is returned for the first of them.
pub(crate) fn release(cluster: &Cluster, record: &Versioned<DiskRecord>) -> Option<RegistryUpdate> {
    let cut = record.rewind_to.filter(|_| !record.deleted)?;
    let on_host = cluster.catalog.on_host(&record.owner.host);
    let members = Vec::from_iter(on_host.filter(|it| it.rewind_to == Some(cut) && !it.deleted));
    let is_done = |it: &DiskRecord| {
        cluster.catalog.is_settled(it)
            && it.provisional.is_none()
            && cluster.copy_report(&it.owner).and_then(|it| it.rewind)
                == Some(RewindReport::Done(cut))
    };
    (members.iter().all(|it| it.id >= record.id && is_done(it))).then_some(())?;
    (members.into_iter()).try_fold(cluster.new_update(), |update, member| {
        revise_within(cluster, update, member, &[Change::EndRewind], None).ok()
    })
}
