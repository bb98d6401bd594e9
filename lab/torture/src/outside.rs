//! Guests, operators and the checker, for a cluster whose faults someone else makes.

use std::{net::SocketAddr, path::PathBuf, thread, time::Duration};

use anyhow::Result;
use fastrand::Rng;
use tidewater_rig::{Authority, Cli};

use crate::{
    check::Counts,
    harness::{Aftermath, Harness},
    history::{Fault, FaultKind, NEVER, Span},
    mix::Mix,
    run::{Report, await_recovery, save_history, with_operators},
};

/// A running cluster that the rig did not start, and the faults that it may suffer.
#[derive(Clone, Debug, clap::Args)]
pub struct Outside {
    /// The cluster's controllers.
    #[arg(long, value_name = "IP:PORT[,...]")]
    pub controller: String,
    /// Every host, with its `--nbd` address. Any of them may be evacuated.
    #[arg(long = "host", value_name = "NAME=IP:PORT", value_parser = host, required = true)]
    pub hosts: Vec<(String, SocketAddr)>,
    /// The directory of `tidewater tls init`, to issue certificates from. Without it: insecure.
    #[arg(long, value_name = "CA_DIR")]
    pub authority: Option<PathBuf>,
    /// Hosts may lose power at any time. Without this, no acknowledged write may be lost.
    #[arg(long)]
    pub power_cuts: bool,
    /// A host that will be emptied or replaced. The disks that it owns may end up unavailable.
    #[arg(long, value_name = "NAME")]
    pub destroyed: Vec<String>,
    /// Where to keep certificates and the history.
    #[arg(long, value_name = "DIR", default_value = ".")]
    pub out: PathBuf,
}

fn host(text: &str) -> Result<(String, SocketAddr)> {
    let (name, address) = text.split_once('=').unwrap_or((text, ""));
    Ok((name.into(), address.parse()?))
}

impl Outside {
    /// Keeps the cluster under load for `duration`, and then checks the history. Every fault must
    /// have ended by then, because the recovery is timed from that moment.
    pub fn run(
        &self,
        binary: PathBuf,
        seed: u64,
        disks: usize,
        duration: Duration,
    ) -> Result<Report> {
        let prefix = format!("torture-{seed:x}-");
        let adopt = |ca| Authority::adopt(&binary, ca, self.out.join(format!("{prefix}tls")));
        let authority = self.authority.as_deref().map(adopt).transpose()?;
        let issuer = |disk: &str| {
            authority
                .as_ref()
                .map(|ca| ca.issue("guest", disk, None))
                .transpose()
        };
        let cli = Cli::outside(binary, &self.controller, authority.as_ref())?;
        let harness = Harness::new(&cli, self.hosts.iter().cloned().collect(), &issuer);

        // Nobody says when faults happen, so each that is allowed is taken to last throughout.
        let assume = |kind, node| {
            let span = Span {
                start: 0,
                end: NEVER,
            };
            Fault {
                span,
                kind,
                off_since: NEVER,
                node,
                detail: "assumed".into(),
            }
        };
        let destroyed = self
            .destroyed
            .iter()
            .map(|host| (FaultKind::Emptied, Some(host.clone())));
        let assumed = [(FaultKind::Partition, None)].into_iter().chain(destroyed);
        let assumed = assumed.chain(self.power_cuts.then_some((FaultKind::PowerCut, None)));
        harness
            .history
            .lock()
            .faults
            .extend(assumed.map(|(kind, node)| assume(kind, node)));

        with_operators(
            &harness,
            Mix::Usual,
            &prefix,
            disks,
            Rng::with_seed(seed),
            || {
                thread::sleep(duration);
                let aftermath = Aftermath {
                    ended: harness.now(),
                    destroyed: self.destroyed.clone(),
                    may_need_operator: !self.destroyed.is_empty(),
                    ..Aftermath::default()
                };
                await_recovery(&harness, disks, aftermath, || Ok(()));
                Ok(())
            },
        )?;
        let path = self.out.join(format!("{prefix}history.json"));
        let report = Report::of(&harness, &path)?;
        // Such a run is costly to repeat, so its history is kept even if it broke no promise.
        if report.violations.is_empty() {
            save_history(&harness, &path)?;
        }
        let shortfalls = report
            .counts
            .shortfalls(&Counts::least().without("faults").without("power-cuts"));
        Ok(Report {
            seed,
            shortfalls,
            ..report
        })
    }
}
