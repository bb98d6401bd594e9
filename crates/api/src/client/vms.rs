//! The operators' calls on VMs.

use reqwest::Method;
use tidewater_ownership::DiskName;

use super::{Client, ClientResult, segment};
use crate::operator::{Disk, SetVm, Vm};

impl Client {
    /// All VMs, ordered by name.
    pub async fn vms(&self) -> ClientResult<Vec<Vm>> {
        self.list("/v1/vms", &()).await
    }

    /// The VM with this name.
    pub async fn vm(&self, vm: &str) -> ClientResult<Vm> {
        self.send_without_body(Method::GET, &format!("/v1/vms/{}", segment(vm)?))
            .await
    }

    /// Makes a disk part of a VM, or of none.
    pub async fn set_vm(&self, disk: &DiskName, request: &SetVm) -> ClientResult<Disk> {
        self.send(Method::PUT, &format!("/v1/disks/{disk}/vm"), request)
            .await
    }
}
