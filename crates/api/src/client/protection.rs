//! The operators' calls that protect a VM as a unit, and recover it.

use reqwest::Method;

use super::{Client, ClientResult, segment};
use crate::operator::{AddStandby, RecoverVm, Vm};

impl Client {
    /// Gives all of a VM's disks standbys on one host, with points in common.
    pub async fn protect_vm(&self, vm: &str, request: &AddStandby) -> ClientResult<Vm> {
        self.send(
            Method::PUT,
            &format!("/v1/vms/{}/protection", segment(vm)?),
            request,
        )
        .await
    }

    /// Makes a new VM's disks from the common point of this VM's standbys.
    pub async fn recover_vm(&self, vm: &str, request: &RecoverVm) -> ClientResult<Vm> {
        self.send(
            Method::POST,
            &format!("/v1/vms/{}/recover", segment(vm)?),
            request,
        )
        .await
    }
}
