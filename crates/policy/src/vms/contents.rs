//! Says whether a disk holds what its guest sees.

use tidewater_cluster::Cluster;
use tidewater_ownership::DiskRecord;

/// Why the disk is not, or may not be, the one that its VM's guest has.
pub fn why_guest_differs(cluster: &Cluster, record: &DiskRecord) -> Option<String> {
    let (vm, disk) = (record.vm.as_ref()?, &record.name);
    let machine = cluster.catalog.machines.get(vm);
    let holder = record.attachments.holder().map(|it| &it.host);
    let is_under_overlay = (machine.map(|it| &it.host).into_iter().chain(holder))
        .filter_map(|host| Some(&cluster.libvirt(host)?.report))
        .any(|it| it.bypassed.contains(disk) || it.under_overlays.contains(disk));
    if is_under_overlay || machine?.bypassed.as_ref() == Some(disk) {
        return Some(
            "a snapshot or a block copy has put its guest on other storage, which has the latest writes. Run \
             `virsh blockcommit --active --pivot` first. If the VM is shut off, `virsh start` says what to do"
                .to_owned(),
        );
    }
    let adoption = machine?.adoption.as_ref()?;
    let is_unfilled = adoption.disks.values().any(|id| *id == record.id)
        && !adoption.switched.contains(&record.id)
        && !matches!(adoption.result, Some(Ok(_)));
    is_unfilled.then(|| {
        format!("the adoption of {vm} has not completed, so the disk may be incomplete. See `tidewater vm show {vm}`")
    })
}
