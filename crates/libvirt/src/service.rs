//! The service's shared state, and its loops that survey libvirt and talk to the controllers.
//!
//! Each loop runs by itself, so that neither a slow libvirt nor a silent controller holds up the others.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidewater_api::Client;
use tidewater_api::libvirt::{Orders, PrerequisiteId, Report, TaskId, TaskState};
use tokio::sync::{Mutex, Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::config::{Config, processors};
use crate::hook_check::HookCheck;
use crate::survey::Survey;
use crate::transport::Transport;
use crate::virsh::Virsh;
use crate::xml::DomainXml;
use crate::{adoption, deferred, definitions, ends, handovers, lives, mobility, stamps, tasks};

/// How often libvirt is asked for its domains if nothing has happened. It is a judgement.
const SURVEY_INTERVAL: Duration = Duration::from_secs(1);
/// How often a report is repeated. The leader takes the service for down after ten seconds.
const REPORT_INTERVAL: Duration = Duration::from_secs(3);
/// The pause after a request to the controllers has failed.
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// How long the service waits for an edit of a definition before it stops. It is a judgement.
const STOP_TIMEOUT: Duration = Duration::from_secs(30);
/// How long it tries to say that it stops. Otherwise the leader finds that out from its silence.
const LAST_REPORT_TIMEOUT: Duration = Duration::from_secs(1);

/// What the service's loops and tasks share.
#[derive(Debug)]
pub(crate) struct Service {
    pub config: Config,
    pub client: Client,
    pub virsh: Virsh,
    /// How running guests migrate, or why none may.
    pub transport: Result<Transport, String>,
    /// The latest orders. They are empty until a controller has answered.
    pub orders: watch::Sender<Orders>,
    /// How far each task in the orders has got.
    pub tasks: watch::Sender<BTreeMap<TaskId, TaskState>>,
    /// The stored XML of the domains that have any of Tidewater's disks.
    pub definitions: watch::Sender<BTreeMap<String, DomainXml>>,
    /// Whether this host meets each of the questions in the orders.
    pub answers: watch::Sender<BTreeMap<PrerequisiteId, bool>>,
    /// Held while a stored definition is read, edited and stored again.
    pub editing: Mutex<()>,
    /// Starts the next survey early.
    pub survey_due: Notify,
    /// The latest report. There is none until the first survey has ended.
    report: watch::Sender<Option<Report>>,
    /// When a controller last took a report.
    contact: watch::Sender<Option<Instant>>,
}

/// Runs the service until `shutdown` completes. Stopping it at any moment is safe. libvirt carries on with a
/// migration that has begun, and the next run finds out how that ended.
pub async fn run(
    config: Config,
    client: Client,
    has_tls: bool,
    shutdown: impl Future<Output = ()>,
) {
    tracing::info!(host = %config.host.name, uri = config.connect, "the libvirt service is starting");
    if let Err(error) = ends::publish_log_directory(&config.host, &config.log_dir) {
        tracing::warn!(%error, "cannot tell the hook where the domains' logs are");
    }
    let service = Arc::new(Service::new(config, client, has_tls));
    adoption::bypass::note_unseen_changes(&service.config.host);
    tokio::spawn(adoption::finish_interrupted_switches(Arc::clone(&service)));
    tokio::select! {
        () = service.keep_surveying() => {}
        () = service.keep_reporting() => {}
        () = service.follow_orders() => {}
        () = service.client.keep_spread() => {}
        () = tasks::keep_running(&service) => {}
        () = definitions::keep_current(&service) => {}
        () = adoption::bypass::keep_watching(&service) => {}
        () = stamps::keep_current(&service) => {}
        () = crate::early_saves::keep_stamping(&service) => {}
        () = handovers::keep_delivering(&service) => {}
        () = crate::arrivals::keep_watching(&service) => {}
        () = deferred::keep_starting(&service) => {}
        () = mobility::keep_answering(&service) => {}
        () = shutdown => {}
    }
    service.report_last().await;
    // An adoption holds this while it has a guest paused, which would otherwise last until the next run.
    let _editing = timeout(STOP_TIMEOUT, service.editing.lock()).await;
}

impl Service {
    pub(crate) fn new(config: Config, client: Client, has_tls: bool) -> Self {
        Self {
            transport: Transport::choose(&config, has_tls),
            virsh: Virsh::new(config.virsh.clone(), config.connect.clone()),
            config,
            client,
            orders: watch::Sender::default(),
            tasks: watch::Sender::default(),
            definitions: watch::Sender::default(),
            answers: watch::Sender::default(),
            editing: Mutex::default(),
            survey_due: Notify::new(),
            report: watch::Sender::default(),
            contact: watch::Sender::default(),
        }
    }

    /// How long ago a controller last took a report.
    pub(crate) fn silence(&self) -> Duration {
        self.contact
            .borrow()
            .map_or(Duration::MAX, |at| at.elapsed())
    }

    /// The name and the UUID of each domain that had a hypervisor's process at the latest survey.
    pub(crate) fn active_domains(&self) -> BTreeMap<String, Option<String>> {
        let report = self.report.borrow();
        let domains = report.iter().flat_map(|report| &report.domains);
        let active = domains.filter(|(_, domain)| domain.state.is_active());
        active
            .map(|(vm, it)| (vm.clone(), it.uuid.clone()))
            .collect()
    }

    async fn keep_surveying(&self) {
        let mut survey = Survey::default();
        let mut hook_check = HookCheck::new(&self.config.connect);
        let mut report = Report {
            incarnation: fastrand::u64(..),
            memory_bytes: self.config.memory_bytes(),
            processors: processors(),
            vcpus: self.config.vcpus(),
            disks_follow: !self.config.no_follow,
            unencrypted: self.transport.clone().err(),
            ..Report::default()
        };
        loop {
            // These two are noted first, so that the domains are at least as new.
            report.surveyed_after = self.orders.borrow().mark;
            report.tasks = self.tasks.borrow().clone();
            // So are these, or a domain that starts meanwhile would seem to have been stopped.
            report.interrupted = lives::interrupted(&self.config.host);
            report.deferred = deferred::Deferred::under(&self.config.host.run_dir).boots();
            match survey
                .take(
                    &self.virsh,
                    &self.config.host.vhost_dir,
                    &self.config.migrate_options,
                    |vm| {
                        handovers::has_memory_in_file(&self.config.host, vm, &self.orders.borrow())
                    },
                )
                .await
            {
                Ok(domains) => {
                    report.domains = domains;
                    report.problem = hook_check.problem(&self.config.host, &self.virsh).await;
                }
                Err(error) => {
                    if report.problem.replace(error.clone()).is_none() {
                        tracing::warn!(error, "cannot list libvirt's domains");
                    }
                }
            }
            let disks = report.domains.values().flat_map(|domain| &domain.disks);
            let bypassed =
                disks.filter(|disk| adoption::bypass::is_bypassed(&self.config.host, disk));
            report.bypassed = adoption::bypass::marked_disks(&self.config.host);
            report.bypassed.extend(bypassed.cloned());
            report.on_vhost_user = survey.on_vhost_user();
            report.on_nbd = survey.on_nbd();
            report.under_overlays = survey.under_overlays();
            (survey.guests()).for_each(|vm| lives::note_guest(&self.config.host, vm));
            report.guest_disks = survey.guest_disks(&self.config.host);
            let definitions = survey.definitions();
            let vouched = definitions
                .iter()
                .filter(|(_, it)| it.is_without_overlays());
            report.without_overlays = vouched.map(|(vm, _)| vm.clone()).collect();
            report.prerequisites = survey.prerequisites();
            report.answers = self.answers.borrow().clone();
            if self.report.borrow().as_ref() != Some(&report) {
                report.number += 1;
                self.report.send_replace(Some(report.clone()));
            }
            if *self.definitions.borrow() != definitions {
                self.definitions.send_replace(definitions);
            }
            let _elapsed = timeout(SURVEY_INTERVAL, self.survey_due.notified()).await;
        }
    }

    async fn keep_reporting(&self) {
        let mut reports = self.report.subscribe();
        let mut was_failing = None;
        loop {
            let report = reports.borrow_and_update().clone();
            if let Some(report) = report {
                let sent = self
                    .client
                    .report_domains(&self.config.host.name, &report)
                    .await;
                let is_news = was_failing.replace(sent.is_err()) != Some(sent.is_err());
                if let Err(error) = sent {
                    if is_news {
                        tracing::warn!(%error, "cannot report to a controller");
                    }
                    sleep(RETRY_DELAY).await;
                    continue;
                }
                if is_news {
                    tracing::info!("reporting to the controllers");
                }
                self.contact.send_replace(Some(Instant::now()));
            }
            let _elapsed = timeout(REPORT_INTERVAL, reports.changed()).await;
        }
    }

    async fn report_last(&self) {
        let Some(mut report) = self.report.borrow().clone() else {
            return;
        };
        report.number += 1;
        report.is_last = true;
        let sent = self.client.report_domains(&self.config.host.name, &report);
        let _unheard = timeout(LAST_REPORT_TIMEOUT, sent).await;
    }

    async fn follow_orders(&self) {
        let mut token = None;
        loop {
            match self
                .client
                .libvirt_orders(&self.config.host.name, token)
                .await
            {
                Ok(orders) if token == Some(orders.token) => {}
                Ok(orders) => {
                    token = Some(orders.token);
                    self.orders.send_replace(orders);
                    self.survey_due.notify_one();
                }
                // Reports fail too, and they log the warning.
                Err(_) => sleep(RETRY_DELAY).await,
            }
        }
    }
}
