//! Sends compare-and-swaps to a controller, and makes those that are not urgent take turns.
//!
//! A host has one such request in flight at a time, so that a fleet which is starting does not
//! overload the registry. The claims that have gathered meanwhile go together in the next request,
//! which costs the registry one transaction. `journal/rollback.md` has the measurements.

use parking_lot::Mutex;
use tidewater_api::ClientError;
use tidewater_api::agent::{CLAIMS_MAX, CasRequest, CasResponse};
use tidewater_ownership::{Change, DiskId};
use tokio::sync::oneshot::{self, error::TryRecvError};

use super::Context;

type CasResult = Result<CasResponse, ClientError>;

/// The compare-and-swaps that are waiting for their turn.
#[derive(Debug, Default)]
pub(super) struct CasQueue {
    /// Held while a request is in flight.
    turn: tokio::sync::Mutex<()>,
    claims: Mutex<Vec<WaitingClaim>>,
}

/// A claim that the task which has the turn may send together with its own. If `reply` is dropped,
/// the claim's own task sends it alone.
#[derive(Debug)]
struct WaitingClaim {
    request: CasRequest,
    reply: oneshot::Sender<CasResult>,
}

impl CasQueue {
    /// Takes the claims that can share a request with a claim for `disk`. Those that nobody waits
    /// for any more are forgotten.
    fn take_companions(&self, disk: DiskId) -> Vec<WaitingClaim> {
        let mut claims = self.claims.lock();
        claims.retain(|claim| !claim.reply.is_closed());
        let mut disks = vec![disk];
        let fits = |claim: &mut WaitingClaim| {
            let fits = disks.len() < CLAIMS_MAX && !disks.contains(&claim.request.disk);
            disks.extend(fits.then_some(claim.request.disk));
            fits
        };
        claims.extract_if(.., fits).collect()
    }
}

impl Context {
    /// Sends `request` once, and at once. This fills in what the host has seen of the registry.
    pub(super) async fn send_cas(&self, mut request: CasRequest) -> CasResult {
        request.seen = *self.seen.lock();
        self.client.compare_and_swap(self.name(), &request).await
    }

    /// Like [`Context::send_cas`], but waits until the host has no other such request in flight.
    pub(super) async fn send_cas_in_turn(&self, request: CasRequest) -> CasResult {
        let queue = &self.cas_queue;
        let (reply, mut result) = oneshot::channel();
        if matches!(request.change, Change::Claim { .. }) {
            let request = request.clone();
            queue.claims.lock().push(WaitingClaim { request, reply });
        } else {
            drop(reply);
        }
        let _turn = queue.turn.lock().await;
        let companions = match result.try_recv() {
            Ok(result) => return result,
            Err(TryRecvError::Closed) => Vec::new(),
            Err(TryRecvError::Empty) => {
                drop(result);
                queue.take_companions(request.disk)
            }
        };
        if !companions.is_empty()
            && let Some(result) = self.send_claims(&request, companions).await
        {
            return result;
        }
        self.send_cas(request).await
    }

    /// Sends `own` together with `companions`, and passes their results on. A claim that gets no
    /// result has to be sent alone, which tells its task the reason.
    async fn send_claims(
        &self,
        own: &CasRequest,
        companions: Vec<WaitingClaim>,
    ) -> Option<CasResult> {
        let seen = *self.seen.lock();
        let requests = std::iter::once(own).chain(companions.iter().map(|claim| &claim.request));
        let requests = Vec::from_iter(requests.map(|request| CasRequest {
            seen,
            ..request.clone()
        }));
        let results = match self.client.claim_each(self.name(), &requests).await {
            Ok(responses) => Vec::from_iter(responses.into_iter().map(|response| response.map(Ok))),
            // A refusal of the whole request says nothing about any one disk.
            Err(ClientError::Refused { .. }) => Vec::new(),
            Err(error) => vec![Some(Err(error)); requests.len()],
        };
        let mut results = results.into_iter();
        let own = results.next().flatten();
        for (claim, result) in companions.into_iter().zip(results) {
            if let Some(result) = result {
                claim.reply.send(result).ok();
            }
        }
        own
    }
}
