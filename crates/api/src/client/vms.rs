//! The operators' calls on VMs.

use reqwest::Method;
use tidewater_ownership::DiskName;

use super::{Client, ClientResult, segment};
use crate::operator::{AdoptVm, Disk, Evacuation, MoveVm, RestartVm, SetVm, Vm};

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

    /// Starts to move a VM's disks and its machine. The result is followed as an evacuation is.
    pub async fn move_vm(&self, vm: &str, request: &MoveVm) -> ClientResult<Evacuation> {
        let path = format!("/v1/vms/{}/move", segment(vm)?);
        self.send(Method::POST, &path, request).await
    }

    /// Has another host start the machine of a VM whose host is down.
    pub async fn restart_vm(&self, vm: &str, request: &RestartVm) -> ClientResult<Vm> {
        let path = format!("/v1/vms/{}/restart", segment(vm)?);
        self.send(Method::POST, &path, request).await
    }

    /// Starts to take over the disks of a running libvirt domain.
    pub async fn adopt_vm(&self, vm: &str, request: &AdoptVm) -> ClientResult<Vm> {
        let path = format!("/v1/vms/{}/adoption", segment(vm)?);
        self.send(Method::PUT, &path, request).await
    }

    /// Stops the adoption of a domain.
    pub async fn cancel_adoption(&self, vm: &str) -> ClientResult<Vm> {
        let path = format!("/v1/vms/{}/adoption", segment(vm)?);
        self.send_without_body(Method::DELETE, &path).await
    }

    /// Makes a disk part of a VM, or of none.
    pub async fn set_vm(&self, disk: &DiskName, request: &SetVm) -> ClientResult<Disk> {
        self.send(Method::PUT, &format!("/v1/disks/{disk}/vm"), request)
            .await
    }
}
