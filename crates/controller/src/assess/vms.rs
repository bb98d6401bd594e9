//! Where a VM is.

use tidewater_ownership::HostName;

use crate::cluster::Cluster;

/// The host on which the machine of `vm` runs. That is the host whose guest may write its disks.
pub(crate) fn vm_host<'a>(cluster: &Cluster<'a>, vm: &str) -> Option<&'a HostName> {
    // A machine that has just migrated may have written only some of its disks. The older attachments
    // of the others are still listed, and do not count.
    let disks = || cluster.catalog.of_vm(vm).map(|record| &record.attachments);
    let mut writers = disks().filter_map(|attachments| Some(&attachments.live().first()?.host));
    let has_all =
        |host: &&HostName| disks().all(|it| it.live().is_empty() || it.on(host).is_some());
    let first = writers.next()?;
    Some(
        [first]
            .into_iter()
            .chain(writers)
            .find(has_all)
            .unwrap_or(first),
    )
}
