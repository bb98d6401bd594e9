//! The queue of hosts' reports. HTTP handlers add to it, and `tasks::ingest` applies what is
//! waiting.

use parking_lot::Mutex;
use tidewater_api::agent::{Receipt, Report};
use tidewater_cluster::{ApiError, ApiResult};
use tidewater_ownership::HostName;
use tokio::sync::{Notify, oneshot};

/// The most reports that may wait. This is three times the 10,000 hosts that the controller was
/// tested with, so it only bounds memory.
const WAITING_MAX: usize = 32_768;

/// The reports that have arrived and have not been applied yet.
#[derive(Debug, Default)]
pub(crate) struct Inbox {
    pub waiting: Mutex<Vec<WaitingReport>>,
    /// Wakes the ingest task.
    pub arrived: Notify,
}

/// A host's report, and the channel on which its HTTP handler waits for the result.
#[derive(Debug)]
pub(crate) struct WaitingReport {
    pub host: HostName,
    pub report: Report,
    pub reply: oneshot::Sender<IngestResult>,
}

/// What the ingest task did with a report.
#[derive(Debug)]
pub(crate) enum IngestResult {
    /// The report was applied, or the receipt asks the host for a full report.
    Answered(Receipt),
    /// The report was not applied, because its host has to be registered first.
    Returned(Box<Report>),
}

impl Inbox {
    /// Queues a report, and waits until the ingest task has dealt with it.
    pub(crate) async fn submit(&self, host: &HostName, report: Report) -> ApiResult<IngestResult> {
        let (sender, result) = oneshot::channel();
        {
            let mut waiting = self.waiting.lock();
            if waiting.len() >= WAITING_MAX {
                return Err(ApiError::unavailable("too many reports are waiting"));
            }
            waiting.push(WaitingReport {
                host: host.clone(),
                report,
                reply: sender,
            });
        }
        self.arrived.notify_one();
        result
            .await
            .map_err(|_| ApiError::unavailable("this controller is stopping"))
    }
}
