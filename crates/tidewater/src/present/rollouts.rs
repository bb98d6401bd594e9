//! The text for rollouts.

use jiff::Timestamp;
use tidewater_api::units::{show_seconds, show_size};
use tidewater_api::{Rollout, RolloutHost, RolloutOptions};

use super::layout::{Row, cells, fields, moment, or_dash, table, took};
use super::slowness::bottlenecks;
use crate::output::ForPeople;

impl Row for Rollout {
    const HEADINGS: &[&str] = &["ID", "STATE", "STARTED", "SENT", "LEFT", "HOSTS"];
    const MINOR: &[&str] = &["SENT", "STARTED"];
    const WHEN_NONE: &str = "There has been no rollout. `tidewater rollout start` begins one.";

    fn cells(&self) -> Vec<String> {
        let left = self
            .seconds_left
            .filter(|_| !self.state.is_final())
            .map(show_seconds);
        cells![
            self.id,
            self.state,
            moment(self.started_at),
            show_size(self.bytes_sent),
            or_dash(left),
            rollout_tally(self)
        ]
    }
}

impl ForPeople for Rollout {
    /// The summary comes last, because the hosts may fill many screens.
    fn for_people(&self) -> String {
        let stored = |text: String| (!self.dry_run).then_some(text);
        let windows = self.options.windows.join("; ");
        let summary = fields([
            (
                "rollout",
                Some(stored(self.id.clone()).unwrap_or("only a plan".to_owned())),
            ),
            ("state", stored(self.state.to_string())),
            ("because", self.reason.clone()),
            ("hosts", Some(rollout_tally(self))),
            ("limits", Some(limits(self))),
            ("waves", waves(self)),
            ("windows", (!windows.is_empty()).then_some(windows)),
            (
                "started",
                stored(format!(
                    "{} by {}",
                    moment(self.started_at),
                    self.started_by
                )),
            ),
            ("took", took(self.started_at, self.ended_at)),
            ("sent", stored(show_size(self.bytes_sent))),
            ("left", rollout_left(self)),
            (
                "a patch",
                self.patch_seconds
                    .map(|it| format!("is taken to last {}", show_seconds(it))),
            ),
        ]);
        let mut hosts = Vec::from_iter(&self.hosts);
        hosts.sort_by_key(|host| {
            host.times
                .out_at
                .or(host.expected.out_at)
                .unwrap_or(Timestamp::MAX)
        });
        let rows = hosts.into_iter().map(|host| {
            let (times, expected) = (host.times, host.expected);
            // A tilde marks what is only expected.
            let span = |from: Option<Timestamp>, to: Option<Timestamp>, expected| {
                took(from?, to).or_else(|| Some(format!("~{}", took(from?, expected)?)))
            };
            let out = times
                .out_at
                .map(moment)
                .or(expected.out_at.map(|at| format!("~{}", moment(at))));
            let drained = span(
                times.out_at.or(expected.out_at),
                times.down_at,
                expected.down_at,
            );
            let down = span(
                times.down_at.or(expected.down_at),
                times.ended_at,
                expected.ended_at,
            );
            cells![
                host.name,
                host.state,
                or_dash(out),
                or_dash(drained),
                or_dash(down),
                host_note(host)
            ]
        });
        format!(
            "{}\n\n{summary}",
            table(&["HOST", "STATE", "OUT AT", "DRAIN", "DOWN", "NOTE"], rows)
        )
    }
}

/// Each wave's hosts that are done, such as `1 of 1, 2 of 5 (2 soaking), 0 of 40; each but the last soaks for 10m`.
fn waves(rollout: &Rollout) -> Option<String> {
    let waves = rollout.waves.iter().map(|wave| {
        let soaking = (wave.soaking > 0).then(|| format!(" ({} soaking)", wave.soaking));
        format!(
            "{} of {}{}",
            wave.done,
            wave.hosts,
            soaking.unwrap_or_default()
        )
    });
    let soak = (rollout.safeguards.soak_seconds.filter(|it| *it > 0.0))
        .map(|it| format!("; each but the last soaks for {}", show_seconds(it)));
    (rollout.waves.len() > 1).then(|| Vec::from_iter(waves).join(", ") + &soak.unwrap_or_default())
}

fn limits(
    Rollout {
        options,
        safeguards,
        ..
    }: &Rollout,
) -> String {
    let RolloutOptions {
        max_out,
        canary,
        max_failures,
        ..
    } = options;
    let (max_down, timeout) = (
        options.down_max(),
        show_seconds(options.host_timeout_seconds),
    );
    let switches = [
        (options.keep_standbys, ", keep-standbys"),
        (options.returns, ", return"),
        (safeguards.check, ", check"),
        (safeguards.migrate, ", migrate"),
        (options.expect_reboot, ", expect-reboot"),
        (options.allow_controller_outage, ", allow-controller-outage"),
    ];
    let switches = String::from_iter(
        switches
            .iter()
            .filter(|(is_on, _)| *is_on)
            .map(|(_, name)| *name),
    );
    let per_rack = (safeguards.max_out_per_rack)
        .map(|most| format!(", max-out-per-rack {most}"))
        .unwrap_or_default();
    format!(
        "max-out {max_out}{per_rack}, max-down {max_down}, canary {canary}, max-failures {max_failures}, host-timeout {timeout}{switches}"
    )
}

/// How many hosts are in each state, such as `7 waiting, 2 down, 3 done`.
pub(crate) fn rollout_tally(rollout: &Rollout) -> String {
    let counts = rollout.counts.iter().filter(|(_, count)| **count > 0);
    Vec::from_iter(counts.map(|(state, count)| format!("{count} {state}"))).join(", ")
}

/// What is left of a rollout that has not ended.
pub(crate) fn rollout_left(rollout: &Rollout) -> Option<String> {
    let time = rollout
        .seconds_left
        .map(|seconds| format!("about {}", show_seconds(seconds)));
    let bytes = rollout
        .bytes_left
        .map(|bytes| format!(", {} to send", show_size(bytes)));
    (!rollout.state.is_final())
        .then(|| time.unwrap_or("an unknown time".to_owned()) + &bytes.unwrap_or_default())
}

/// Why a host has failed or is blocked, or else who is patching it, how long it soaks, or what limits its copies.
pub(crate) fn host_note(host: &RolloutHost) -> String {
    let worker = host
        .worker
        .as_ref()
        .map(|worker| format!("taken by {worker}"));
    (host.error.clone().filter(|_| host.check_due.is_none()))
        .or(host.blocked_by.clone())
        .or(worker)
        .or_else(|| Some(format!("soaks until {}", moment(host.soaks_until?))))
        .or_else(|| Some(format!("limited by {}", bottlenecks(&host.limited_by)?)))
        .unwrap_or_default()
}
