//! An index of what the disk records put on each host, so that a host's ledger needs no scan of its disks.

use imbl::{HashMap, OrdSet};
use tidewater_ownership::{DiskId, DiskRecord, Epoch, HostName, Role};

/// The load of each host that has any.
#[derive(Clone, Debug, Default)]
pub struct Loads(HashMap<HostName, Load>);

#[derive(Clone, Debug, Default)]
struct Load {
    provisioned_bytes: u128,
    in_flux: OrdSet<DiskId>,
}

impl Loads {
    /// The sum of the sizes of the disks that have a live copy on `host`.
    pub fn provisioned_bytes(&self, host: &HostName) -> u64 {
        let bytes = self.0.get(host).map_or(0, |load| load.provisioned_bytes);
        bytes.try_into().unwrap_or(u64::MAX)
    }

    /// The disks that may be about to take more space on `host`, or to give some up.
    pub fn in_flux(&self, host: &HostName) -> impl Iterator<Item = &DiskId> + use<'_> {
        self.0.get(host).into_iter().flat_map(|load| &load.in_flux)
    }

    /// Enters `record`, or takes it out.
    pub fn enter(&mut self, record: &DiskRecord, present: bool) {
        let is_owner_at_rest = record.epoch > Epoch::UNINITIALIZED
            && record.retired.is_empty()
            && !record.provisioning.is_thick();
        let queued =
            (record.moving.iter()).filter(|job| !job.admitted && !record.is_promotion(job));
        for (location, role) in record
            .copies()
            .chain(queued.map(|job| (&job.to, Role::Incoming)))
        {
            let load = self.0.entry(location.host.clone()).or_default();
            let is_live = !matches!(role, Role::Retired | Role::Discarded);
            let bytes = u128::from(if is_live { record.size_bytes } else { 0 });
            if present {
                load.provisioned_bytes += bytes;
                (load.in_flux)
                    .extend((role != Role::Owner || !is_owner_at_rest).then_some(record.id));
            } else {
                load.provisioned_bytes -= bytes;
                load.in_flux.remove(&record.id);
            }
            if load.provisioned_bytes == 0 && load.in_flux.is_empty() {
                self.0.remove(&location.host);
            }
        }
    }
}
