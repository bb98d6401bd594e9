//! The calls of a host's libvirt service and hook. Each makes one pass over the controllers, and leaves
//! retrying to the caller.

use reqwest::{Method, RequestBuilder};
use tidewater_ownership::HostName;

use super::{Client, ClientResult, segment};
use crate::agent::this_boot;
use crate::failover::RetryPolicy;
use crate::libvirt::{Admission, Admitted, Definition, Handover, Orders, Report};

/// Says which machine is asking, because a machine that has been replaced still has its host's name.
fn with_boot(request: RequestBuilder) -> RequestBuilder {
    request.query(&[("boot", this_boot())])
}

impl Client {
    /// Sends the report of a host's libvirt service to the leader.
    pub async fn report_domains(&self, host: &HostName, report: &Report) -> ClientResult<()> {
        let path = format!("/v1/agents/{host}/libvirt/domains");
        self.call(RetryPolicy::Brief, Method::PUT, &path, |request| {
            with_boot(request).json(report)
        })
        .await
    }

    /// Waits up to about 20 seconds for orders that differ from those with `token`.
    pub async fn libvirt_orders(
        &self,
        host: &HostName,
        token: Option<u64>,
    ) -> ClientResult<Orders> {
        let path = format!("/v1/agents/{host}/libvirt/orders");
        self.call(RetryPolicy::Poll, Method::GET, &path, |request| {
            with_boot(request).query(&[("token", token)])
        })
        .await
    }

    /// Attaches a domain's disks to `host`, unless its VM runs elsewhere.
    pub async fn admit_domain(
        &self,
        host: &HostName,
        request: &Admission,
    ) -> ClientResult<Vec<Admitted>> {
        let path = format!("/v1/agents/{host}/libvirt/admissions");
        self.call(RetryPolicy::Poll, Method::POST, &path, |it| {
            with_boot(it).json(request)
        })
        .await
    }

    /// Hands all of a domain's disks over to their successors. Repeating it does no harm.
    pub async fn hand_domain_over(&self, host: &HostName, request: &Handover) -> ClientResult<()> {
        let path = format!("/v1/agents/{host}/libvirt/handovers");
        self.call(RetryPolicy::Brief, Method::POST, &path, |it| {
            with_boot(it).json(request)
        })
        .await
    }

    /// The stored definition of a VM that the registry places on `host`.
    pub async fn definition(&self, host: &HostName, vm: &str) -> ClientResult<Definition> {
        let path = format!("/v1/agents/{host}/libvirt/definitions/{}", segment(vm)?);
        self.call(RetryPolicy::Brief, Method::GET, &path, |request| request)
            .await
    }

    /// Stores the definition of a VM that the registry places on `host`.
    pub async fn store_definition(
        &self,
        host: &HostName,
        vm: &str,
        definition: &Definition,
    ) -> ClientResult<()> {
        let path = format!("/v1/agents/{host}/libvirt/definitions/{}", segment(vm)?);
        self.call(RetryPolicy::Brief, Method::PUT, &path, |request| {
            with_boot(request).json(definition)
        })
        .await
    }
}
