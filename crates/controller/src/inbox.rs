//! The queues of hosts' reports. HTTP handlers add to them, `tasks::ingest` applies the reports, and `tasks::registering`
//! first registers the hosts that need it.

use parking_lot::Mutex;
use tidewater_api::agent::{Receipt, Report};
use tidewater_api::pulse::Heartbeat;
use tidewater_cluster::{ApiError, ApiResult};
use tidewater_ownership::HostName;
use tidewater_transport::Identity;
use tokio::sync::{Notify, oneshot};

/// The most reports that may wait. This is three times the 10,000 hosts that the controller was
/// tested with, so it only bounds memory.
const WAITING_MAX: usize = 32_768;

/// The reports that have arrived and have not been applied yet.
#[derive(Debug, Default)]
pub(crate) struct Inbox {
    pub waiting: Mutex<Vec<WaitingReport>>,
    /// Held while reports are applied, so that they keep their order and their writers do not take turns.
    pub applying: Mutex<()>,
    /// Whether a large fleet's reports have waited so long that a host's silence may be the leader's own fault.
    pub is_behind: std::sync::atomic::AtomicBool,
    /// Wakes the ingest task.
    pub arrived: Notify,
    pub applicants: Mutex<Vec<Applicant>>,
    /// Wakes the task that registers them.
    pub applied: Notify,
}

/// A report whose host must be registered first, and the channel on which its handler gets it back.
#[derive(Debug)]
pub(crate) struct Applicant {
    pub host: HostName,
    pub report: Report,
    pub certificate: Option<Identity>,
    pub reply: oneshot::Sender<ApiResult<Report>>,
}

/// A host's report, and the channel on which its HTTP handler waits for the result.
#[derive(Debug)]
pub(crate) struct WaitingReport {
    pub host: HostName,
    pub report: Heartbeat,
    /// An [early report](crate::warm_start) has none.
    pub reply: Option<oneshot::Sender<IngestResult>>,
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
    pub(crate) async fn submit(
        &self,
        host: &HostName,
        report: Heartbeat,
    ) -> ApiResult<IngestResult> {
        let (reply, result) = oneshot::channel();
        self.add(host.clone(), report, Some(reply))?;
        result.await.map_err(stopping)
    }

    /// Queues an [early report](crate::warm_start), without what could date it.
    pub(crate) fn submit_early(&self, host: HostName, report: Report) -> ApiResult<()> {
        let undated = Report {
            echo: None,
            ..report
        };
        self.add(host, Heartbeat::Report(Box::new(undated)), None)
    }

    fn add(
        &self,
        host: HostName,
        report: Heartbeat,
        reply: Option<oneshot::Sender<IngestResult>>,
    ) -> ApiResult<()> {
        enqueue(
            &self.waiting,
            WaitingReport {
                host,
                report,
                reply,
            },
        )?;
        self.arrived.notify_one();
        Ok(())
    }

    /// Has the registry brought up to date with `report`, and then gives that back.
    pub(crate) async fn register(
        &self,
        host: &HostName,
        report: Report,
        certificate: Option<Identity>,
    ) -> ApiResult<Report> {
        let ((reply, result), host) = (oneshot::channel(), host.clone());
        enqueue(
            &self.applicants,
            Applicant {
                host,
                report,
                certificate,
                reply,
            },
        )?;
        self.applied.notify_one();
        result.await.map_err(stopping)?
    }
}

fn enqueue<T>(queue: &Mutex<Vec<T>>, item: T) -> ApiResult<()> {
    let mut queue = queue.lock();
    if queue.len() >= WAITING_MAX {
        return Err(ApiError::unavailable("too many reports are waiting"));
    }
    queue.push(item);
    Ok(())
}

fn stopping(_: oneshot::error::RecvError) -> ApiError {
    ApiError::unavailable("this controller is stopping")
}
