//! `tidewater doctor`, which checks the host that it runs on, and changes nothing.
//!
//! `machine` checks what needs no network, and `reach` checks the controllers and the other hosts.
//! `hazards` finds the set-ups in which a fault can lose data unnoticed.
//! Each check gives a [`Finding`], which says what to do unless all is well.

mod hazards;
mod machine;
mod reach;

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde::Serialize;
use tidewater_ownership::HostName;
use tidewater_transport::Security;

use crate::output::{ForPeople, Output};
use crate::present::wrap;
use crate::setup::{AGENT_SETTINGS, Settings};

#[derive(Debug, Args)]
pub(crate) struct Doctor {
    /// The agent's settings
    #[arg(long, value_name = "FILE", default_value = AGENT_SETTINGS)]
    settings: PathBuf,
}

/// The result of one check.
#[derive(Debug, Serialize)]
struct Finding {
    check: &'static str,
    verdict: Verdict,
    /// What was found.
    detail: String,
    /// What to do about it.
    advice: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
enum Verdict {
    Ok,
    /// The host works, but more slowly or with less protection than it could have.
    Warning,
    Failed,
}

impl Doctor {
    pub(crate) async fn run(self, output: &Output) -> Result<()> {
        let settings = Settings::read(&self.settings)?;
        let mut findings = vec![machine::kernel(), machine::io_uring()];
        let drives = settings.flag_values("OPTIONS", "--drive");
        for directory in [settings.get("DATA")].into_iter().chain(drives) {
            findings.extend(machine::drive(directory));
            findings.extend(hazards::write_cache(directory.as_ref()));
        }
        let controller = Settings::read(&self.settings.with_file_name("controller.conf"));
        findings.extend((controller.ok()).and_then(|it| hazards::registry(&it, &settings)));
        match membership(&settings) {
            Ok((host, security)) => {
                findings.extend(machine::certificates(&host, &security));
                findings.extend(reach::check(&host, settings.controllers(), &security).await);
            }
            Err(error) => findings.push(Finding::ok("certificate", format!("{error:#}")).fail(
                "Run this as root. If the host has not joined a cluster, run `tidewater join`.",
            )),
        }
        output.show(&findings)?;
        let failed = findings.iter().filter(|it| it.verdict == Verdict::Failed);
        let failed = failed.count();
        ensure!(failed == 0, "{failed} of {} checks failed", findings.len());
        Ok(())
    }
}

/// The name and the credentials that the agent is started with.
fn membership(settings: &Settings) -> Result<(HostName, Security)> {
    let host = settings.get("NAME").parse().ok();
    let host = host.context("the settings name no host")?;
    match settings.flag_values("SECURITY", "--tls").first() {
        Some(directory) => Ok((host, Security::load(directory)?)),
        None => Ok((host, Security::insecure())),
    }
}

impl Finding {
    fn ok(check: &'static str, detail: impl Into<String>) -> Self {
        Self {
            check,
            verdict: Verdict::Ok,
            detail: detail.into(),
            advice: None,
        }
    }

    fn warn(self, advice: impl Into<String>) -> Self {
        Self {
            verdict: Verdict::Warning,
            advice: Some(advice.into()),
            ..self
        }
    }

    fn fail(self, advice: impl Into<String>) -> Self {
        Self {
            verdict: Verdict::Failed,
            ..self.warn(advice)
        }
    }
}

impl ForPeople for Vec<Finding> {
    fn for_people(&self) -> String {
        let describe = |finding: &Finding| {
            let verdict = match finding.verdict {
                Verdict::Ok => "ok",
                Verdict::Warning => "warning",
                Verdict::Failed => "FAILED",
            };
            let label = format!("{verdict:<9}{:<13}", finding.check);
            let mut text = wrap(&label, &finding.detail);
            if let Some(advice) = &finding.advice {
                text = format!("{text}\n{}", wrap(&" ".repeat(label.len()), advice));
            }
            text
        };
        self.iter().map(describe).collect::<Vec<_>>().join("\n")
    }
}
