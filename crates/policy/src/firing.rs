//! The list to which each subject's checks add their alerts.

use std::collections::BTreeMap;

use jiff::{SignedDuration, Timestamp};
use tidewater_api::AlertKind;
use tidewater_cluster::fleet::AlertKey;
use tidewater_ownership::{DiskRecord, HostName};

use crate::monitoring::silence::Silences;

/// How long before a certificate expires its alert starts. A month is a judgement.
const CERTIFICATE_NOTICE: SignedDuration = SignedDuration::from_hours(30 * 24);

/// The alerts whose conditions hold, each with its message.
#[derive(Debug, Default)]
pub struct Firing {
    pub messages: BTreeMap<AlertKey, String>,
    /// For some of the alerts, the command that deals with the problem.
    pub commands: BTreeMap<AlertKey, String>,
    /// The hosts whose checks have raised some of the alerts. Those may name other hosts.
    pub raised_by: Vec<HostName>,
    /// The hosts that share an alert.
    pub silences: Silences,
}

impl Firing {
    pub(crate) fn about_disk(
        &mut self,
        kind: AlertKind,
        record: &DiskRecord,
        host: &HostName,
        message: String,
    ) {
        self.messages.insert(
            (kind, Some(record.name.clone()), Some(host.clone())),
            message,
        );
    }

    pub fn about_host(&mut self, kind: AlertKind, host: Option<&HostName>, message: String) {
        self.messages.insert((kind, None, host.cloned()), message);
    }

    /// Adds an alert if the store has any `troubles`.
    pub(crate) fn about_registry(&mut self, troubles: &[String]) {
        if !troubles.is_empty() {
            let message = format!(
                "the registry's store needs repair ({}). While it is unavailable, no handoff can be \
                 decided, and a guest whose sync standby fails has to wait",
                troubles.join("; ")
            );
            self.about_host(AlertKind::RegistryUnhealthy, None, message);
        }
    }

    /// Adds an alert if the certificate of `holder` expires soon.
    pub fn about_certificate(
        &mut self,
        host: Option<&HostName>,
        holder: &str,
        expires_at: Option<Timestamp>,
    ) {
        let is_near = |at: &Timestamp| at.duration_since(Timestamp::now()) < CERTIFICATE_NOTICE;
        if let Some(at) = expires_at.filter(is_near) {
            let advice = "Renew all of that machine's certificates with `tidewater token create HOST --replace` and \
                          `tidewater join`, or each with `tidewater tls issue` if it was set up by hand";
            let message = format!("the certificate of {holder} expires at {at}. {advice}");
            self.about_host(AlertKind::CertificateExpiry, host, message);
        }
    }
}
