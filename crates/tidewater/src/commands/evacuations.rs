//! The `evacuate` and `evacuation` commands.

use anyhow::{bail, ensure};
use clap::{ArgGroup, Args, Subcommand};
use tidewater_api::{
    Blocked, Client, Evacuation, EvacuationState, ReturnEvacuation, StartEvacuation, UnsafeHost,
};
use tidewater_ownership::HostName;

use super::hook::Hook;
use super::values::{GiveUp, Waiting};
use crate::output::{Output, remark};
use crate::wait;

#[derive(Debug, Args)]
#[command(group = ArgGroup::new("what").required(true).multiple(true))]
pub(crate) struct Evacuate {
    /// A host to empty and cordon. May be repeated
    #[arg(long = "host", value_name = "HOST", group = "what")]
    hosts: Vec<HostName>,
    /// A rack whose hosts are all to be emptied and cordoned. May be repeated
    #[arg(long = "rack", value_name = "RACK", group = "what")]
    racks: Vec<String>,
    /// A host to send disks, standbys and VMs to, cordoned or not. May be repeated [default: any open host]
    #[arg(long, value_name = "HOST")]
    to: Vec<HostName>,
    /// Empty and cordon only this drive of the one host. Its copies go to the host's other drives if they
    /// fit there, and otherwise to other hosts
    #[arg(long, value_name = "DIR", conflicts_with_all = ["racks", "prepare"])]
    drive: Option<String>,
    // Off by default. It shows what would be blocked before anything moves. There is no gain to measure. It is off
    // because the command then evacuates nothing. Turn it on when planning maintenance. See journal/monitoring.md.
    /// Show the plan and how long it should take, and change nothing. Exits 1 if a disk is blocked
    #[arg(long, conflicts_with_all = ["wait", "exec"])]
    dry_run: bool,
    // Off by default. The evacuation itself is then short: a prepared one took 0.008 of the wire limit
    // (docs/performance.md). It is off because the copies take their full space, and guests' writes are tracked,
    // until the start. Turn it on when the maintenance window is shorter than the copy. See journal/preparation.md.
    /// Only copy ahead, at the lowest priority, until `evacuation start`. With --wait, exit 0 once
    /// every disk has been copied once
    #[arg(long, conflicts_with = "exec")]
    prepare: bool,
    // Off by default. The operator then chooses the moment of each handoff. The gain was not measured. It is off
    // because held moves never end by themselves, and may slow their guests in order to stay ready. Turn it on when
    // another tool migrates the VMs. See journal/preparation.md.
    /// Keep each move `ready` until `move complete` or `move abort`
    #[arg(long)]
    hold: bool,
    // Off by default, here and in the other commands that take it. Your own tool then migrates each VM together with
    // its disks. The gain was not measured. It is off because the libvirt service does that without a script. Turn it
    // on for VMs that the service does not manage. See journal/machines.md.
    /// Run this when a VM's disks are ready; complete their moves if it exits 0, else abort them
    ///
    /// It is run by `sh -c`, for several VMs at a time, with TIDEWATER_VM, TIDEWATER_DISKS,
    /// TIDEWATER_FROM and TIDEWATER_TO set. A disk with no --vm label counts as a VM of its own
    /// name. Implies --hold and --wait.
    #[arg(long, value_name = "CMD")]
    exec: Option<String>,
    // Off by default. No disk then waits for its turn. The gain was not measured. It is off because every move
    // under way adds its guest's writes to what must be sent, so busy guests may never finish. Turn it on only for
    // quiet disks, or to compare with the planner. See journal/admission.md.
    /// Copy every disk at the same time, instead of only enough of them to fill the links
    #[arg(long)]
    all_at_once: bool,
    #[command(flatten)]
    give_up: GiveUp,
    #[command(flatten)]
    waiting: Waiting,
}

impl Evacuate {
    pub(super) async fn run(self, client: &Client, output: &Output) -> anyhow::Result<()> {
        let request = StartEvacuation {
            hosts: self.hosts,
            racks: self.racks,
            to: self.to,
            dry_run: self.dry_run,
            hold: self.hold || self.exec.is_some(),
            all_at_once: self.all_at_once,
            give_up_seconds: self.give_up.seconds(),
            prepare: self.prepare,
            drive: self.drive,
        };
        // A script that does not wait gets this answer, and may count on its moves.
        let evacuation = match output.is_json() && !self.waiting.wait {
            true => client.evacuate(&request).await?,
            false => client.evacuate_promptly(&request).await?,
        };
        if self.dry_run {
            return show_plan(&evacuation, output);
        }
        follow(client, evacuation, self.waiting, self.exec, output).await
    }
}

/// Prints the plan from a dry run. Fails if any disk is blocked.
fn show_plan(plan: &Evacuation, output: &Output) -> anyhow::Result<()> {
    output.show(plan)?;
    if let Some(Blocked { disk, reason }) = plan.blocked.first() {
        bail!("{disk} could not be evacuated, since {reason}");
    }
    Ok(())
}

#[derive(Debug, Subcommand)]
pub(crate) enum EvacuationCommand {
    /// Show an evacuation and its moves
    Show {
        /// The evacuation's id, as `evacuation list` shows it
        id: String,
        /// Take over from an `evacuate --exec` that was interrupted
        #[arg(long, value_name = "CMD")]
        exec: Option<String>,
        #[command(flatten)]
        waiting: Waiting,
    },
    /// List the evacuations
    List,
    /// Let a prepared evacuation cordon its hosts, send what is left and hand its disks over
    Start {
        /// The evacuation's id, as `evacuation list` shows it
        id: String,
        #[command(flatten)]
        waiting: Waiting,
    },
    /// Uncordon an ended evacuation's hosts, and bring back the disks and standbys that left them
    ///
    /// Only what has changed is sent. The return is a new evacuation with an id of its own, which can be
    /// shown, paused and cancelled.
    Return {
        /// The evacuation's id, as `evacuation list` shows it
        id: String,
        // Off by default. The operator then chooses the moment of each handoff, and the old copies are compared
        // before it. The gain was not measured. It is off because held moves never end by themselves. Turn it on
        // when another tool migrates the VMs. See journal/bugs/mirror-11-return-trusts-changed-image.md.
        /// Keep each move `ready` until `move complete` or `move abort`
        #[arg(long)]
        hold: bool,
        /// Run this when a VM's disks are ready, as `evacuate --exec` does. Implies --hold and --wait
        #[arg(long, value_name = "CMD")]
        exec: Option<String>,
        #[command(flatten)]
        waiting: Waiting,
    },
    /// Start no more of the evacuation's moves. Those under way continue
    Pause {
        /// The evacuation's id, as `evacuation list` shows it
        id: String,
    },
    /// Continue an evacuation that was paused
    Resume {
        /// The evacuation's id, as `evacuation list` shows it
        id: String,
    },
    /// Abort the evacuation's moves. Hosts that it has cordoned stay so until `host uncordon`
    Cancel {
        /// The evacuation's id, as `evacuation list` shows it
        id: String,
    },
}

impl EvacuationCommand {
    pub(super) async fn run(self, client: &Client, output: &Output) -> anyhow::Result<()> {
        match self {
            Self::Show { id, exec, waiting } => {
                follow(client, client.evacuation(&id).await?, waiting, exec, output).await
            }
            Self::List => output.show(&client.evacuations().await?),
            Self::Start { id, waiting } => {
                let started = client.start_evacuation(&id).await?;
                follow(client, started, waiting, None, output).await
            }
            Self::Return {
                id,
                hold,
                exec,
                waiting,
            } => {
                let hold = hold || exec.is_some();
                let ordered = client
                    .return_evacuation(&id, &ReturnEvacuation { hold })
                    .await?;
                follow(client, ordered, waiting, exec, output).await
            }
            Self::Pause { id } => output.show(&client.pause_evacuation(&id).await?),
            Self::Resume { id } => output.show(&client.resume_evacuation(&id).await?),
            Self::Cancel { id } => output.show(&client.cancel_evacuation(&id).await?),
        }
    }
}

/// Prints the evacuation. With `--wait` or `--exec`, this first waits until it has ended or is
/// prepared, and fails unless it completed or is prepared.
pub(super) async fn follow(
    client: &Client,
    mut evacuation: Evacuation,
    waiting: Waiting,
    exec: Option<String>,
    output: &Output,
) -> anyhow::Result<()> {
    if !waiting.wait && exec.is_none() {
        return output.show(&evacuation);
    }
    ensure!(
        exec.is_none() || evacuation.state.is_final() || evacuation.hold != Some(false),
        "evacuation {0} hands its disks over without waiting for a command. Stop it with \
         `tidewater evacuation cancel {0}`, and order it again with --hold or --exec",
        evacuation.id
    );
    let mut hook = exec.map(|command| Hook::new(client.clone(), command, None));
    let waited = wait::until_ended(
        client,
        &mut evacuation,
        waiting.patience.silence_timeout,
        |evacuation| {
            if let Some(hook) = &mut hook {
                let moves = evacuation.moves.iter().chain(&evacuation.other_moves);
                hook.run_for_ready(moves, |it| it.evacuation.as_ref() == Some(&evacuation.id));
            }
        },
    )
    .await;
    output.show(&evacuation)?;
    waited?;
    for UnsafeHost { host, reasons } in &evacuation.unsafe_hosts {
        let reasons = reasons.join("; ");
        remark(format_args!(
            "{host} must stay on for now: {reasons}. `tidewater host wait {host} --safe` waits for that"
        ));
    }
    let moved = (evacuation.moves.iter())
        .filter(|it| it.state == tidewater_api::MoveState::Completed)
        .count();
    let cordons = match (&evacuation.returns, &evacuation.vm, &evacuation.drive) {
        (None, None, None) => ", and `tidewater host list` shows which hosts are still cordoned",
        _ => "",
    };
    ensure!(
        matches!(
            evacuation.state,
            EvacuationState::Completed | EvacuationState::Prepared
        ),
        "the {} {}, so {}{}. {moved} of its moves have completed{cordons}",
        evacuation.vm.as_ref().map_or("evacuation", |_| "move"),
        if evacuation.state == EvacuationState::Cancelled {
            "was cancelled"
        } else {
            "failed"
        },
        match (&evacuation.returns, &evacuation.vm) {
            (Some(_), _) => "not everything has returned",
            (None, Some(_)) => "not all of the VM has moved",
            (None, None) => "its hosts are not empty",
        },
        evacuation
            .error
            .map(|error| format!(": {error}"))
            .unwrap_or_default(),
    );
    Ok(())
}
