//! What lets a rollout run unattended: its waves, their soak, and the operator's own checks.

use std::fmt;
use std::str::FromStr;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// How a rollout finds a bad patch before that has spread.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Safeguards {
    /// The sizes of the waves that follow the canaries, such as `5` or `10%`. The hosts that are left come last, and do not soak.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<String>)]
    pub waves: Vec<WaveSize>,
    /// How long each wave must stay well before a host of the next goes down. The default is the controller's `--soak`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub soak_seconds: Option<f64>,
    /// How many hosts of one rack may be out at once.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_out_per_rack: Option<usize>,
    /// Says that a host must pass the operator's check to be done, and again to end its soak.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub check: bool,
    /// Holds each VM's moves until the operator's command has migrated that VM, and has completed them.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub migrate: bool,
}

impl Safeguards {
    /// Whether nothing was chosen.
    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

/// How many hosts a wave has.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum WaveSize {
    /// This many.
    Hosts(u32),
    /// This percentage of the rollout's hosts, rounded up.
    Percent(f64),
}

impl WaveSize {
    /// How many hosts the wave has in a rollout of `all`.
    #[expect(
        clippy::cast_possible_truncation,
        clippy::cast_sign_loss,
        reason = "the percentage is above 0, and at most 100"
    )]
    pub fn of(self, all: usize) -> usize {
        match self {
            Self::Hosts(hosts) => hosts as usize,
            Self::Percent(percent) => (all as f64 * percent / 100.0).ceil() as usize,
        }
    }
}

impl FromStr for WaveSize {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let size = match text.trim().strip_suffix('%') {
            Some(number) => (number.trim_end().parse().ok())
                .filter(|it| *it > 0.0 && *it <= 100.0)
                .map(Self::Percent),
            None => (text.trim().parse().ok())
                .filter(|it| *it > 0)
                .map(Self::Hosts),
        };
        size.ok_or_else(|| {
            format!("{text:?} is no size of a wave. Give a number of hosts above 0, or a share up to 100%")
        })
    }
}

impl fmt::Display for WaveSize {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Hosts(hosts) => write!(formatter, "{hosts}"),
            Self::Percent(percent) => write!(formatter, "{percent}%"),
        }
    }
}

impl TryFrom<String> for WaveSize {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<WaveSize> for String {
    fn from(size: WaveSize) -> Self {
        size.to_string()
    }
}

/// How far one wave has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Wave {
    /// How many hosts it has. Another takes the place of one that fails.
    pub hosts: usize,
    /// How many of them are done.
    pub done: usize,
    /// How many of those are still soaking.
    pub soaking: usize,
}

/// Says how the operator's check of a host has gone.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CheckedHost {
    /// The host's `check_due` as it was shown before the check began, or its `times.ended_at` if it had none.
    #[schema(value_type = String, format = DateTime)]
    pub since: Timestamp,
    /// Why the check has failed, if it has.
    #[serde(default)]
    pub failure: Option<String>,
}

/// Says that the operator's command could not migrate a VM.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FailedMigration {
    /// The VM, or the disk that belongs to none.
    pub vm: String,
    /// What went wrong.
    pub failure: String,
}

/// Changes the limits of a rollout that has not ended. Hosts that are out or down beyond a new limit carry on.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct SetRollout {
    /// How many hosts may be draining, ready or down at once.
    pub max_out: Option<usize>,
    /// How many may be ready or down at once.
    pub max_down: Option<usize>,
    /// How many hosts of one rack may be out at once.
    pub max_out_per_rack: Option<usize>,
    /// How long each wave soaks. It also applies to the hosts that are soaking.
    pub soak_seconds: Option<f64>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wave_is_a_number_of_hosts_or_a_share_that_is_rounded_up() {
        let hosts = |text: &str| text.parse::<WaveSize>().map(|it| it.of(250)).ok();
        assert_eq!(
            ["7", "1%", " 0.1 % ", "100%"].map(hosts),
            [7, 3, 1, 250].map(Some)
        );
        for text in ["", "0", "0%", "-1", "1.5", "101%", "NaN%", "half"] {
            assert_eq!(hosts(text), None, "{text}");
        }
    }
}
