//! The flags of `rollout start` and of `rollout set`.

use std::time::Duration;

use clap::builder::RangedU64ValueParser;
use clap::{ArgGroup, Args};
use jiff::tz::TimeZone;
use tidewater_api::units::{parse_duration, parse_time};
use tidewater_api::window::{BadWindow, Window};
use tidewater_api::{RolloutOptions, Safeguards, SetRollout, StartRollout, WaveSize};
use tidewater_ownership::HostName;

use super::hands::Hands;
use crate::commands::values::Waiting;

#[derive(Debug, Args)]
#[command(group = ArgGroup::new("what").required(true).multiple(true))]
#[command(group = ArgGroup::new("reboot").required(true).multiple(true))]
pub(crate) struct Start {
    // Off by default, so that the whole fleet is never patched by omission. There is no gain to measure.
    /// Patch every host
    #[arg(long, group = "what")]
    all: bool,
    /// A host to patch. May be repeated
    #[arg(
        long = "host",
        value_name = "HOST",
        value_delimiter = ',',
        group = "what"
    )]
    hosts: Vec<HostName>,
    /// A rack whose hosts are to be patched as well. May be repeated
    #[arg(
        long = "rack",
        value_name = "RACK",
        value_delimiter = ',',
        group = "what"
    )]
    racks: Vec<String>,
    /// A label whose hosts are to be patched as well. May be repeated
    #[arg(long = "label", value_name = "KEY=VALUE", group = "what")]
    labels: Vec<tidewater_api::Label>,
    /// How many hosts may be out at once, from the first byte that leaves one until it is back
    #[arg(long, value_name = "N", value_parser = count())]
    max_out: usize,
    /// How many of those may be ready or down at once [default: --max-out]
    #[arg(long, value_name = "N", value_parser = count())]
    max_down: Option<usize>,
    /// How many hosts of one rack may be out at once
    #[arg(long, value_name = "N", value_parser = count())]
    max_out_per_rack: Option<usize>,
    /// How many hosts must be back, and have soaked, before any other goes down [default: 1, or the first of --waves]
    #[arg(long, value_name = "N")]
    canary: Option<usize>,
    /// The sizes of the first waves, such as 1,1%,10%. Each must be back and soak before the next goes down
    ///
    /// The first wave is the canaries, unless --canary puts others before it. The hosts that are left come last, and do not soak.
    #[arg(long, value_name = "N,N%,...", value_delimiter = ',')]
    waves: Vec<WaveSize>,
    /// How long each wave must stay well, and take no VMs. 0 turns that off [default: the controller's, which is 10m]
    #[arg(long, value_name = "TIME", env = "TIDEWATER_SOAK", value_parser = parse_time)]
    soak: Option<Duration>,
    /// How many hosts may fail without halting the rollout. A canary's failure always halts it
    #[arg(long, value_name = "N", default_value_t = 0)]
    max_failures: usize,
    /// A host has failed if it is not back this long after it went down [default: 1h]
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    host_timeout: Option<Duration>,
    /// Let hosts go out and down only at these times, such as "Mon-Fri 22:00-06:00 Europe/Berlin". May be repeated
    ///
    /// Without a time zone, this machine's is meant. Hours that pass midnight belong to the day on which they begin.
    #[arg(long = "window", value_name = "SPEC", value_delimiter = ';', value_parser = window)]
    windows: Vec<Window>,
    // Off by default. Standbys are then not sent again, and can take their disks over with no copy. It is off because
    // each such disk has no current standby while that host reboots. Turn it on when the deadline matters more. See
    // journal/rollout.md.
    /// Leave standbys on a host through its reboot. They lag, and cannot take over, until they have caught up
    #[arg(long)]
    keep_standbys: bool,
    // Off by default. It keeps a layout that was made by hand. It is off because every VM is then handed over twice.
    // Turn it on when VMs belong on particular hosts. See journal/rollout.md.
    /// Bring every VM back to the host where it began
    #[arg(long = "return")]
    returns: bool,
    // Off by default, because not every patch reboots. Either this flag or the next must be given. See
    // journal/bugs/host-is-done-before-its-delayed-reboot.md.
    /// Count a host as back only once its kernel has booted again
    ///
    /// Either this or --no-reboot must be given, except in a dry run.
    #[arg(long, group = "reboot", conflicts_with = "no_reboot")]
    expect_reboot: bool,
    // Off by default. It states a fact about the patch, so there is no gain to measure.
    /// Say that no reboot is still to come when a patch is reported as done
    #[arg(long, group = "reboot")]
    no_reboot: bool,
    // Off by default. One order then patches a cluster that has a single controller. It is off because no guest can
    // start, move or fail over during that host's reboot. Turn it on if you accept that. See
    // journal/rollout-quorum.md.
    /// Also patch the host of the only controller, alone and last, and hosts with VMs that Tidewater does not know
    #[arg(long)]
    allow_controller_outage: bool,
    /// How long the estimate expects a host to be down, until one is back [default: as in the last rollout]
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    patch_time: Option<Duration>,
    #[command(flatten)]
    pub(super) hands: Hands,
    // Off by default. It shows what would be blocked before anything moves. There is no gain to measure. It is off
    // because the command then patches nothing. Turn it on when planning maintenance. See journal/rollout.md.
    /// Show the order of the hosts and how long it should take, and change nothing. Exits 1 if it could not end
    #[arg(long, group = "reboot")]
    dry_run: bool,
    #[command(flatten)]
    pub(super) waiting: Waiting,
}

impl Start {
    pub(super) fn request(&self) -> StartRollout {
        let default_timeout = RolloutOptions::default().host_timeout_seconds;
        StartRollout {
            all: self.all,
            hosts: self.hosts.clone(),
            racks: self.racks.clone(),
            labels: self
                .labels
                .iter()
                .map(|it| format!("{}={}", it.key, it.value))
                .collect(),
            dry_run: self.dry_run,
            safeguards: Safeguards {
                waves: self.waves.clone(),
                soak_seconds: self.soak.map(|time| time.as_secs_f64()),
                max_out_per_rack: self.max_out_per_rack,
                check: self.hands.check.is_some(),
                migrate: self.hands.migrate.is_some(),
            },
            options: RolloutOptions {
                max_out: self.max_out,
                max_down: self.max_down,
                canary: self.canary.unwrap_or(self.waves.is_empty().into()),
                max_failures: self.max_failures,
                host_timeout_seconds: self
                    .host_timeout
                    .map_or(default_timeout, |time| time.as_secs_f64()),
                windows: self.windows.iter().map(Window::to_string).collect(),
                keep_standbys: self.keep_standbys,
                returns: self.returns,
                expect_reboot: self.expect_reboot,
                allow_controller_outage: self.allow_controller_outage,
                exec: self.hands.exec.is_some(),
                patch_seconds: self.patch_time.map(|time| time.as_secs_f64()),
            },
        }
    }
}

#[derive(Debug, Args)]
#[group(required = true, multiple = true)]
pub(crate) struct Limits {
    /// How many hosts may be out at once
    #[arg(long, value_name = "N", value_parser = count())]
    max_out: Option<usize>,
    /// How many of those may be ready or down at once
    #[arg(long, value_name = "N", value_parser = count())]
    max_down: Option<usize>,
    /// How many hosts of one rack may be out at once
    #[arg(long, value_name = "N", value_parser = count())]
    max_out_per_rack: Option<usize>,
    // TIDEWATER_SOAK is not read here, or a change of another limit would change this one too.
    /// How long each wave must stay well, the one that is soaking included
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    soak: Option<Duration>,
}

impl Limits {
    pub(super) fn request(&self) -> SetRollout {
        SetRollout {
            max_out: self.max_out,
            max_down: self.max_down,
            max_out_per_rack: self.max_out_per_rack,
            soak_seconds: self.soak.map(|time| time.as_secs_f64()),
        }
    }
}

fn count() -> RangedU64ValueParser<usize> {
    RangedU64ValueParser::new().range(1..)
}

fn window(text: &str) -> Result<Window, BadWindow> {
    Window::parse(text, TimeZone::system())
}
