//! Chooses hosts for the new standbys of disks that have lost theirs.

use tidewater_ownership::HostName;
use tidewater_space::FillMax;

use super::fitness::NoPlace;
use super::model::{Disk, Sites};
use super::placement::{place_standbys, place_standbys_on};

/// New standbys that no operator has asked for make a drive no fuller than this. It is the
/// level of `host_space_low`, and leaves room for the host's own thin disks to grow.
const UNASKED_FILL_MAX: FillMax = FillMax::new(90).expect("it is a percentage");

/// Places groups of standbys one after another, so that each choice sees the earlier ones.
#[derive(Debug)]
pub struct StandbyPlacer(Sites);

impl StandbyPlacer {
    /// Starts from `sites`, which must include the space that is promised already.
    pub fn new(mut sites: Sites) -> Self {
        for site in sites.hosts.values_mut() {
            site.space.fill_max = site.space.fill_max.min(UNASKED_FILL_MAX);
        }
        Self(sites)
    }

    /// Like [`StandbyPlacer::new`], for standbys that an operator wants moved, which may take all of a host's space.
    pub fn without_reserve(sites: Sites) -> Self {
        Self(sites)
    }

    /// Like [`StandbyPlacer::place`], for disks to which a slow standby is better than none.
    pub fn place_even_if_slow(&mut self, disks: &[Disk]) -> Result<HostName, NoPlace> {
        let sites = self.0.hosts.values_mut();
        let ailments = Vec::from_iter(sites.map(|site| site.traits.ailment.take()));
        let placed = self.place(disks, &[]);
        for (site, ailment) in self.0.hosts.values_mut().zip(ailments) {
            site.traits.ailment = ailment;
        }
        placed
    }

    /// Chooses one host for the standbys of all `disks`, and counts their data as promised to it. That
    /// host is the first of `preferred` that can take them. A disk that has its standby there needs nothing, and
    /// neither does one whose replacement is there. So no preferred host may have a copy that is out of service.
    pub fn place(&mut self, disks: &[Disk], preferred: &[&HostName]) -> Result<HostName, NoPlace> {
        let lacking = |host: &HostName| {
            let has_copy = |disk: &&Disk| {
                disk.standby
                    .iter()
                    .chain(&disk.replacement)
                    .any(|it| it == host)
            };
            Vec::from_iter(disks.iter().filter(|disk| !has_copy(disk)))
        };
        let mut preferred = preferred.iter();
        let can_take = |host: &&&HostName| {
            let rest = lacking(host);
            rest.is_empty() || place_standbys_on(&self.0, &rest, host).is_ok()
        };
        let host = match preferred.find(can_take) {
            Some(host) => (*host).clone(),
            None => place_standbys(&self.0, &Vec::from_iter(disks))?,
        };
        for disk in lacking(&host) {
            let site = (self.0.hosts.get_mut(&host)).expect("it was chosen from these");
            site.copies += 1;
            site.promise(&host, disk);
        }
        Ok(host)
    }
}
