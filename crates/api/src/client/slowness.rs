//! The operators' call that shows what is slow.

use reqwest::{Method, RequestBuilder};

use super::{Client, ClientResult};
use crate::failover::RetryPolicy;
use crate::operator::{Top, TopFilter};

impl Client {
    /// The slowest or the busiest disks, and what limits the moves.
    pub async fn top(&self, filter: &TopFilter) -> ClientResult<Top> {
        let query = |request: RequestBuilder| request.query(filter);
        self.call(RetryPolicy::WaitForLeader, Method::GET, "/v1/top", query)
            .await
    }
}
