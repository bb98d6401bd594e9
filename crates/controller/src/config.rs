//! The controller's command-line options.

use std::net::SocketAddr;
use std::str::FromStr;

use jiff::SignedDuration;
use tidewater_api::units::{BadQuantity, parse_rate, parse_time, parse_time_with_units};
use tidewater_cluster::Overcommit;
use tidewater_cluster::fleet::UP_SECONDS;
use tidewater_space::FillMax;

/// The options of `tidewater controller`.
#[derive(Clone, Debug, clap::Args)]
#[group(id = "controller_config")]
pub struct Config {
    /// Where to serve the API
    #[arg(long, value_name = "IP:PORT")]
    pub listen: SocketAddr,
    /// The registry: a directory for one controller, or etcd for several
    #[arg(long, value_name = "DIR|etcd://IP:PORT[,IP:PORT...]")]
    pub store: String,
    /// Where the other controllers reach this one, if not at --listen
    #[arg(long, value_name = "NAME:PORT")]
    pub advertise: Option<String>,
    /// How long a disk's old copy is kept after a move, for a trip back or a recovery, unless its space is needed
    #[arg(long, value_name = "DURATION", default_value = "24h", value_parser = parse_retention)]
    pub keep_stale: SignedDuration,
    /// How long the copy of a move that did not complete is kept, for another try
    #[arg(long, value_name = "DURATION", default_value = "10m", value_parser = parse_retention)]
    pub keep_abandoned: SignedDuration,
    /// How full moves, standbys and new disks may make a drive. Guests may fill the rest
    #[arg(long, value_name = "PERCENT", default_value_t)]
    pub fill_max: FillMax,
    // Off by default. No host is then promised more than its operator means to. There is no gain to measure. It is off
    // because any figure would refuse disks that earlier versions made. Turn it on once you know how full your guests'
    // disks get. See journal/capacity.md.
    /// Refuse a new or larger disk if its host's disks would add up to more than this many times its
    /// space. Without this, nothing is refused, and an alert fires at 20 times
    #[arg(long, value_name = "FACTOR", env = "TIDEWATER_OVERCOMMIT_MAX")]
    pub overcommit_max: Option<Overcommit>,
    /// How long moves and evacuations are shown after they end
    #[arg(long, value_name = "DURATION", default_value = "168h", value_parser = parse_retention)]
    pub keep_history: SignedDuration,
    // Off by default. Disks that wait for a silent host then start without an operator. The gain was not measured.
    // It is off because those disks may lack flushed writes. Turn it on only where being down is worse than losing
    // them. See journal/rollback.md.
    /// Stop waiting for a host once it has been silent for this long, as `host waive` does. A disk
    /// may then lack flushed writes that only that host holds
    #[arg(long, value_name = "DURATION", value_parser = parse_retention)]
    pub waive_after: Option<SignedDuration>,
    // Off by default. A dead host's sync disks then serve again without an operator. A failover of 20 disks took
    // 1.70 s, but the time that this saves was not measured. It is off because a host that is only cut off from the
    // controllers has its healthy VMs restarted. Turn it on if nobody is on call to run `failover`. See
    // journal/host-failover.md.
    /// Fail a host over once it has been silent for this long, as `failover --host` does. Only sync
    /// standbys are used, and no host is failed over while too many are silent
    #[arg(long, value_name = "DURATION", value_parser = parse_silence)]
    pub failover_after: Option<SignedDuration>,
    /// Give a disk a new standby once its own has been out of service for this long, or `never`. It
    /// should outlast a host's reboot
    #[arg(long, value_name = "DURATION", default_value = "15m")]
    pub replace_standby_after: OrNever,
    /// Avoid a drive or a path, and raise an alert, once its last five seconds have been far slower than
    /// its peers' for this long, or `never`
    #[arg(
        long,
        value_name = "DURATION",
        default_value = "2s",
        env = "TIDEWATER_AVOID_SLOW_AFTER"
    )]
    pub avoid_slow_after: OrNever,
    /// How long each wave of a rollout must stay well, unless `rollout start` is given its own --soak
    #[arg(long, value_name = "DURATION", default_value = "10m", env = "TIDEWATER_SOAK", value_parser = parse_soak)]
    pub soak: SignedDuration,
    /// Compare each disk with its standby this often, or `never`. A difference raises an alert
    #[arg(long, value_name = "DURATION", default_value = "30d")]
    pub scrub_interval: OrNever,
    /// How fast a scrub reads. A host scrubs one of its disks, and one of its standbys, at a time
    #[arg(long, value_name = "RATE", default_value = "20MB", value_parser = parse_rate)]
    pub scrub_rate: u64,
    // Off by default. Alerts then reach people without a Prometheus in between. The gain was not measured. It is
    // off because there is no address to assume. Turn it on if you have an Alertmanager that does not get these
    // alerts already. See journal/clocks.md for the times that it sends.
    /// Alertmanagers to push alerts to, such as http://10.0.0.9:9093
    #[arg(long = "alertmanager", value_name = "URL", value_delimiter = ',', value_parser = parse_url)]
    pub alertmanagers: Vec<reqwest::Url>,
}

/// Takes an address without a scheme to mean HTTP. As a URL, `localhost:9093` would have the scheme `localhost`.
fn parse_url(text: &str) -> Result<reqwest::Url, String> {
    let scheme = if text.contains("://") { "" } else { "http://" };
    reqwest::Url::parse(&format!("{scheme}{text}")).map_err(|error| error.to_string())
}

/// A time after which something happens, or `None` if the operator has written `never`.
#[derive(Clone, Copy, Debug)]
pub struct OrNever(pub Option<SignedDuration>);

impl FromStr for OrNever {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let duration = (text != "never").then(|| parse_retention(text)).transpose();
        (duration.map(Self)).map_err(|error| format!("{error}, or `never`"))
    }
}

/// Reads how long something is kept, such as `0s`, `1h 30m` or `7d`. The unit must be given, since
/// a number of days that was read as seconds would delete copies early.
fn parse_retention(text: &str) -> Result<SignedDuration, String> {
    match parse_time_with_units(text) {
        Ok(duration) => SignedDuration::try_from(duration).map_err(|error| error.to_string()),
        Err(BadQuantity::Duration) => {
            Err("write a time with its unit, such as 30s, 10m, 24h or 7d".to_owned())
        }
        Err(ambiguous) => Err(ambiguous.to_string()),
    }
}

/// Reads `--soak` as the commands do, which share its variable.
fn parse_soak(text: &str) -> Result<SignedDuration, String> {
    let time = parse_time(text).map_err(|error| error.to_string())?;
    SignedDuration::try_from(time).map_err(|error| error.to_string())
}

/// Reads `--failover-after`. A host counts as down after 5 s. The minimum is twice that, so that hosts
/// which fall silent together have all been counted before any of them is failed over.
fn parse_silence(text: &str) -> Result<SignedDuration, String> {
    let duration = parse_retention(text)?;
    (duration.as_secs_f64() >= 2.0 * UP_SECONDS)
        .then_some(duration)
        .ok_or_else(|| format!("it must be at least {}s", 2.0 * UP_SECONDS))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_retention_has_a_unit_and_is_not_negative() {
        for (text, minutes) in [("0s", 0), ("1h 30m", 90), ("7d", 7 * 24 * 60)] {
            assert_eq!(
                parse_retention(text).unwrap(),
                SignedDuration::from_mins(minutes)
            );
        }
        for text in ["", "7", "-1h", "1h ago", "soon"] {
            assert!(parse_retention(text).is_err(), "{text}");
        }
    }
}
