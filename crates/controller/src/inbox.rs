//! The reports that wait to be heard.

use parking_lot::Mutex;
use tidewater_api::agent::{Receipt, Report};
use tidewater_ownership::HostName;
use tokio::sync::{Notify, oneshot};

use crate::failure::{ApiError, ApiResult};

/// More than a report from each host of the largest fleet.
const WAITING_MAX: usize = 32_768;

#[derive(Debug, Default)]
pub(crate) struct Inbox {
    pub waiting: Mutex<Vec<WaitingReport>>,
    pub arrived: Notify,
}

/// A host's report, and the channel on which its HTTP handler waits for the result.
#[derive(Debug)]
pub(crate) struct WaitingReport {
    pub host: HostName,
    pub report: Report,
    pub reply: oneshot::Sender<IngestResult>,
}

#[derive(Debug)]
pub(crate) enum IngestResult {
    Answered(Receipt),
    /// Its host must register first.
    Returned(Box<Report>),
}

impl Inbox {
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
