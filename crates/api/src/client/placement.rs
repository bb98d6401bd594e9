//! The operators' calls that steer placement.

use reqwest::Method;
use tidewater_ownership::HostName;

use super::{Client, ClientResult, segment};
use crate::operator::{Host, SetLabels, SetRules, Vm};

impl Client {
    /// Sets or removes some of a host's labels.
    pub async fn set_labels(&self, host: &HostName, request: &SetLabels) -> ClientResult<Host> {
        let path = format!("/v1/hosts/{host}/labels");
        self.send(Method::POST, &path, request).await
    }

    /// Changes the rules for where a VM may be.
    pub async fn set_rules(&self, vm: &str, request: &SetRules) -> ClientResult<Vm> {
        let path = format!("/v1/vms/{}/rules", segment(vm)?);
        self.send(Method::POST, &path, request).await
    }
}
