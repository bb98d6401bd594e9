//! The `move` commands.

use anyhow::{Context, ensure};
use clap::Subcommand;
use tidewater_api::units::parse_rate;
use tidewater_api::{Client, DiskFilter, Move, MoveFilter, MoveState, StartMove};
use tidewater_ownership::{DiskName, HostName, MoveId};

use super::values::{Cap, GiveUp, Waiting};
use crate::output::{Output, remark};
use crate::wait;

#[derive(Debug, Subcommand)]
pub(crate) enum MoveCommand {
    /// Start moving a disk
    Start {
        /// The disk to move
        disk: DiskName,
        /// The destination [default: a host with room]
        #[arg(long, value_name = "HOST")]
        to: Option<HostName>,
        /// Limit the rate of all the move's traffic, including mirrored writes. The guest is slowed
        /// if necessary
        #[arg(long, value_name = "RATE", value_parser = parse_rate)]
        limit: Option<u64>,
        // Off by default. The operator then chooses the moment of the handoff. The gain was not measured. It is off
        // because a held move never ends by itself, and may slow its guest in order to stay ready. Turn it on to
        // hand a disk over together with something else. See journal/preparation.md.
        /// Stay `ready` until `move complete` or `move abort`
        #[arg(long)]
        hold: bool,
        #[command(flatten)]
        give_up: GiveUp,
        #[command(flatten)]
        waiting: Waiting,
    },
    /// Show a move
    Show {
        /// The move's id, as `move list` shows it
        id: String,
        #[command(flatten)]
        waiting: Waiting,
    },
    /// List the moves, oldest first
    List {
        /// Only those of this disk
        #[arg(long)]
        disk: Option<DiskName>,
        /// Only those from or to this host
        #[arg(long)]
        host: Option<HostName>,
        /// Only those of this evacuation
        #[arg(long, value_name = "ID")]
        evacuation: Option<String>,
        // Off by default. It only filters the list, so there is no gain to measure. It is off so that failed moves
        // are seen. Turn it on to watch the work in hand. No journal entry concerns it.
        /// Only those under way
        #[arg(long)]
        active: bool,
    },
    /// Let a held move hand the disk over to its destination
    Complete {
        /// The move's id, as `move list` shows it
        id: String,
        #[command(flatten)]
        waiting: Waiting,
    },
    /// Stop a move, and leave the disk where it is. Exits 1 if the handoff has already been decided
    Abort {
        /// The move's id, as `move list` shows it
        id: String,
    },
    /// Change the rate limit of a move that is under way
    Limit {
        /// The move's id, as `move list` shows it
        id: String,
        /// A rate such as 300MB, or `none`
        rate: Cap,
    },
}

impl MoveCommand {
    pub(super) async fn run(self, client: &Client, output: &Output) -> anyhow::Result<()> {
        let (mut job, waiting) = match self {
            Self::Start {
                disk,
                to,
                limit,
                hold,
                give_up,
                waiting,
            } => {
                let limit_bytes_per_second = limit;
                let give_up_seconds = give_up.seconds();
                let request = StartMove {
                    disk,
                    to,
                    limit_bytes_per_second,
                    hold,
                    give_up_seconds,
                };
                let job = client.start_move(&request).await?;
                warn_if_parted(client, &job).await;
                (job, waiting)
            }
            Self::Show { id, waiting } => (client.show_move(parse_move_id(&id)?).await?, waiting),
            Self::Complete { id, waiting } => {
                (client.complete_move(parse_move_id(&id)?).await?, waiting)
            }
            Self::List {
                disk,
                host,
                evacuation,
                active,
            } => {
                let filter = MoveFilter {
                    disk,
                    host,
                    evacuation,
                    active: active.then_some(true),
                };
                return output.show(&client.moves(&filter).await?);
            }
            Self::Abort { id } => {
                return output.show(&client.abort_move(parse_move_id(&id)?).await?);
            }
            Self::Limit { id, rate } => {
                return output.show(&client.limit_move(parse_move_id(&id)?, rate.0).await?);
            }
        };
        if !waiting.wait {
            return output.show(&job);
        }
        let waited =
            wait::until_ended(client, &mut job, waiting.patience.silence_timeout, |_| ()).await;
        output.show(&job)?;
        waited?;
        ensure!(
            job.state == MoveState::Completed,
            "the move {}, so {} did not leave {}{}",
            if job.state == MoveState::Aborted {
                "was aborted"
            } else {
                "failed"
            },
            job.disk,
            job.from,
            job.error
                .map(|error| format!(": {error}"))
                .unwrap_or_default(),
        );
        Ok(())
    }
}

/// Warns if the move takes a disk away from the rest of its VM. The move has started already, so a
/// failure to find that out is no error.
async fn warn_if_parted(client: &Client, job: &Move) {
    let Some(name) = &job.vm else { return };
    let Ok(vm) = client.vm(name).await else {
        return;
    };
    let filter = DiskFilter {
        vm: job.vm.clone(),
        ..DiskFilter::default()
    };
    let disks = client.disks(&filter).await.unwrap_or_default();
    let leaves_disk = (disks.iter()).any(|disk| disk.name != job.disk && disk.owner != job.to);
    if leaves_disk || vm.host.is_some_and(|host| host != job.to) {
        let Move { disk, to, .. } = job;
        remark(format_args!(
            "warning: {disk} belongs to the VM {name}, and the rest of that VM is not on {to}. \
             `tidewater vm move {name}` moves a VM as a whole"
        ));
    }
}

/// Parses a move's id. Operators treat ids as opaque text, so a malformed one is reported as a move
/// that does not exist, and not as bad usage.
fn parse_move_id(id: &str) -> anyhow::Result<MoveId> {
    id.parse()
        .ok()
        .with_context(|| format!("there is no move {id:?}: see `tidewater move list`"))
}
