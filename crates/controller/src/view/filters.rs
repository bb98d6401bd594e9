//! Checks that the names in a request exist, also where they only filter a list.
//!
//! A name that does not exist is an error. An empty list would let a mistyped name pass for a host
//! with no disks, or for a disk with no moves.

use tidewater_api::{DiskFilter, MoveFilter};
use tidewater_ownership::HostName;

use super::Cluster;
use crate::failure::{ApiError, ApiResult};

impl Cluster {
    /// Fails unless `host` has joined. A host that was removed still counts while a disk keeps a
    /// copy on it.
    pub(crate) fn expect_host(&self, host: &HostName) -> ApiResult<()> {
        if self.catalog.count_on(host) == 0 {
            self.host_entry(host)?;
        }
        Ok(())
    }

    /// Fails unless some host is in `rack`.
    pub(crate) fn expect_rack(&self, rack: &str) -> ApiResult<()> {
        if self
            .catalog
            .hosts
            .values()
            .any(|host| host.registration.rack == rack)
        {
            return Ok(());
        }
        Err(ApiError::not_found(format!(
            "no host is in rack {rack}. `tidewater host list` shows the racks"
        )))
    }

    /// Fails unless some disk has the label `vm`.
    pub(crate) fn expect_vm(&self, vm: &str) -> ApiResult<()> {
        if self.catalog.of_vm(vm).next().is_some() {
            return Ok(());
        }
        Err(ApiError::not_found(format!(
            "no disk belongs to a VM {vm}. `tidewater disk list` shows each disk's VM"
        )))
    }

    /// Fails if `filter` names a host or a VM that does not exist.
    pub(crate) fn check_disk_filter(&self, filter: &DiskFilter) -> ApiResult<()> {
        if let Some(host) = &filter.host {
            self.expect_host(host)?;
        }
        filter.vm.as_ref().map_or(Ok(()), |vm| self.expect_vm(vm))
    }

    /// Fails if `filter` names a disk, a host or an evacuation that does not exist. A disk that was
    /// deleted or a host that was removed still counts while the history has a move of it.
    pub(crate) fn check_move_filter(&self, filter: &MoveFilter) -> ApiResult<()> {
        let history = || self.catalog.moves.values();
        if let Some(disk) = &filter.disk
            && let Err(unknown) = self.record(disk)
            && !history().any(|entry| entry.name == *disk)
        {
            return Err(unknown);
        }
        if let Some(host) = &filter.host
            && let Err(unknown) = self.host_entry(host)
            && !history().any(|entry| entry.from == *host || entry.job.to.host == *host)
        {
            return Err(unknown);
        }
        if let Some(id) = &filter.evacuation {
            self.evacuation_entry(id)?;
        }
        Ok(())
    }
}
