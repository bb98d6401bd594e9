//! The calls on rebalancings.

use reqwest::Method;

use super::{Client, ClientResult, segment};
use crate::operator::{Rebalancing, StartRebalancing};

/// Calls for operators.
impl Client {
    /// Starts a rebalancing or plans one. If one is running, it returns that.
    pub async fn start_rebalancing(&self, request: &StartRebalancing) -> ClientResult<Rebalancing> {
        self.send(Method::POST, "/v1/rebalancings", request).await
    }

    /// One rebalancing.
    pub async fn rebalancing(&self, id: &str) -> ClientResult<Rebalancing> {
        let path = format!("/v1/rebalancings/{}", segment(id)?);
        self.send_without_body(Method::GET, &path).await
    }

    /// Ends the rebalancing that is running, and aborts its moves.
    pub async fn cancel_rebalancing(&self) -> ClientResult<Rebalancing> {
        self.send_without_body(Method::DELETE, "/v1/rebalancings")
            .await
    }
}
