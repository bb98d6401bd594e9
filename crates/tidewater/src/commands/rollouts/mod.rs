//! The `rollout` commands.

mod checker;
mod hands;
mod start;
mod supervisor;
mod worker;

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use clap::{Args, Subcommand};
use tidewater_api::{Client, FinishHost, Rollout, RolloutHostState, RolloutState, TakeHost};
use tidewater_ownership::HostName;
use tokio::process::Command;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use self::checker::keep_checking;
use self::hands::Hands;
use self::start::{Limits, Start};
use self::supervisor::Supervise;
use self::worker::Worker;
use super::hook::Hook;
use super::values::{Patience, Waiting};
use crate::access::Access;
use crate::output::{Output, remark};
use crate::wait;

#[derive(Debug, Subcommand)]
pub(crate) enum RolloutCommand {
    /// Empty hosts a few at a time, have each patched, and put it back in use
    Start(Box<Start>),
    /// Show a rollout and its hosts
    Show {
        #[command(flatten)]
        rollout: Id,
        #[command(flatten)]
        waiting: Waiting,
    },
    /// List the rollouts
    List,
    /// Let no more moves start, and no more hosts go down. What is under way continues
    Pause(Id),
    /// Continue a rollout that is paused or halted. Hosts that have failed stay so
    Resume(Id),
    /// End a rollout, abort its moves, and put its hosts back in use unless their patches may have begun. VMs stay where they are
    Cancel(Id),
    /// Change the limits of a rollout. Hosts that are already out or down carry on
    Set {
        #[command(flatten)]
        rollout: Id,
        #[command(flatten)]
        limits: Limits,
    },
    /// Take up the commands of a `rollout start` that has ended. Several workers may run at once
    #[command(mut_group("hands", |it| it.required(true)))]
    Work {
        #[command(flatten)]
        rollout: Id,
        #[command(flatten)]
        hands: Hands,
        // It is implied, and is accepted because `rollout start` has it.
        #[arg(long = "wait", hide = true)]
        _wait: bool,
        #[command(flatten)]
        patience: Patience,
    },
    /// Say that you are about to patch a host that is ready. Exit 1 if you must not
    Take(Turn),
    /// Say that a host has been patched. It is done once it reports again
    Done {
        #[command(flatten)]
        turn: Turn,
        // Off by default. It states an outcome, so there is no gain to measure. See journal/rollout.md.
        /// Say that its patch has failed instead
        #[arg(long)]
        failed: bool,
    },
    /// Leave a host out of a rollout. One that has gone down is cordoned
    Skip(Turn),
    /// Hand a host out again, which has failed, was skipped, or is down with nobody patching it
    Retry(Turn),
    #[command(hide = true)]
    Supervise(Supervise),
}

#[derive(Debug, Args)]
pub(crate) struct Id {
    /// The rollout's id, as `rollout list` shows it
    id: String,
}

#[derive(Debug, Args)]
pub(crate) struct Turn {
    /// The rollout's id, as `rollout list` shows it
    id: String,
    /// One of its hosts
    #[arg(long)]
    host: HostName,
}

impl RolloutCommand {
    pub(crate) async fn run(self, access: &Access, output: &Output) -> Result<()> {
        let client = &access.client()?;
        let rollout = match self {
            Self::Start(start) => {
                let rollout = client.start_rollout(&start.request()).await?;
                if rollout.dry_run {
                    return show_plan(&rollout, output);
                } else if start.waiting.wait || !start.hands.is_empty() {
                    return follow(access, rollout, start.hands, start.waiting.patience, output)
                        .await;
                }
                rollout
            }
            Self::Show { rollout, waiting } => match client.rollout(&rollout.id).await? {
                rollout if waiting.wait => {
                    return follow(access, rollout, Hands::default(), waiting.patience, output)
                        .await;
                }
                rollout => rollout,
            },
            Self::Work {
                rollout,
                hands,
                patience,
                ..
            } => {
                let rollout = client.rollout(&rollout.id).await?;
                return follow(access, rollout, hands, patience, output).await;
            }
            Self::Set { rollout, limits } => {
                client.set_rollout(&rollout.id, &limits.request()).await?
            }
            Self::List => return output.show(&client.rollouts().await?),
            Self::Supervise(command) => return command.run(client).await,
            Self::Pause(Id { id }) => client.pause_rollout(&id).await?,
            Self::Resume(Id { id }) => client.resume_rollout(&id).await?,
            Self::Cancel(Id { id }) => client.cancel_rollout(&id).await?,
            Self::Take(Turn { id, host }) => {
                let worker = format!("`rollout take` {:08x}", fastrand::u32(..));
                let request = TakeHost { worker, from: None };
                whole(client, client.take_host(&id, &host, &request).await?).await
            }
            Self::Done {
                turn: Turn { id, host },
                failed,
            } => {
                let request = FinishHost {
                    failure: failed.then(|| "`rollout done --failed` was run for it".to_owned()),
                    worker: None,
                };
                whole(client, client.finish_host(&id, &host, &request).await?).await
            }
            Self::Skip(Turn { id, host }) => client.skip_host(&id, &host).await?,
            Self::Retry(Turn { id, host }) => client.retry_host(&id, &host).await?,
        };
        output.show(&rollout)
    }
}

/// The shell that runs an operator's `command` for one host of the rollout `id`.
fn shell_for(command: &str, id: &str, host: &HostName) -> Command {
    let mut shell = Command::new("sh");
    shell.arg("-c").arg(command);
    shell.envs([("TIDEWATER_HOST", host.as_str()), ("TIDEWATER_ROLLOUT", id)]);
    shell
}

/// The rollout with all of its hosts, or as it is in `brief` if no controller answers any more.
async fn whole(client: &Client, brief: Rollout) -> Rollout {
    client.rollout(&brief.id).await.unwrap_or(brief)
}

/// An empty command would call every host patched. It is what an unset variable gives.
fn shell_command(text: &str) -> Result<String, &'static str> {
    match text.trim() {
        "" => Err("the command is empty"),
        _ => Ok(text.to_owned()),
    }
}

/// Prints the plan from a dry run. Fails if the rollout could not end by itself.
fn show_plan(plan: &Rollout, output: &Output) -> Result<()> {
    output.show(plan)?;
    let blocked = plan
        .hosts
        .iter()
        .find_map(|host| Some((&host.name, host.blocked_by.as_ref()?)));
    match (plan.seconds_left, blocked) {
        (Some(_), _) => Ok(()),
        (None, Some((host, why))) => bail!("{host} could not be patched: {why}"),
        (None, None) => bail!("no order was found in which every host can be emptied"),
    }
}

/// Waits until the rollout has ended or halted, while `hands` work for it. Fails unless it has completed.
async fn follow(
    access: &Access,
    mut rollout: Rollout,
    hands: Hands,
    patience: Patience,
    output: &Output,
) -> Result<()> {
    let id = rollout.id.clone();
    ensure!(
        hands.migrate.is_none() || rollout.safeguards.migrate,
        "rollout {id} hands its disks over without waiting for a command. Stop it with \
         `tidewater rollout cancel {id}`, and start it again with --migrate"
    );
    ensure!(
        hands.check.is_none() || rollout.safeguards.check,
        "rollout {id} calls its hosts done without waiting for a check. Stop it with \
         `tidewater rollout cancel {id}`, and start it again with --check"
    );
    let (client, mut helpers) = (&access.client()?, JoinSet::new());
    let mut worker = (hands.exec).map(|command| Worker::new(access.arguments(), command));
    if let Some(command) = hands.check {
        helpers.spawn(keep_checking(client.clone(), id.clone(), command));
    }
    let tend = |rollout: &Rollout| worker.iter_mut().for_each(|worker| worker.tend(rollout));
    let mut hook =
        (hands.migrate).map(|command| Hook::new(client.clone(), command, Some(id.clone())));
    let waited = tokio::select! {
        waited = wait::until_ended(client, &mut rollout, patience.silence_timeout, tend) => waited,
        never = keep_migrating(client, &id, hook.as_mut()) => match never {},
    };
    let (state, reason) = (rollout.state, rollout.reason.clone());
    if waited.is_ok() {
        if let Some(hook) = hook {
            let limit = Duration::from_secs_f64(rollout.options.host_timeout_seconds);
            timeout(limit, hook.finish()).await.ok();
        }
        if let Some(worker) = worker {
            worker
                .finish(client, &rollout, patience.silence_timeout)
                .await;
        }
        rollout = whole(client, rollout).await;
    }
    output.show(&rollout)?;
    waited?;
    match state {
        RolloutState::Cancelled => bail!("the rollout was cancelled, so not every host is patched"),
        RolloutState::Halted => bail!(
            "the rollout has halted, because {}. `tidewater rollout resume {id}` lets it go on",
            reason.unwrap_or_default()
        ),
        _ => {}
    }
    let unpatched = [RolloutHostState::Failed, RolloutHostState::Skipped];
    for host in rollout
        .hosts
        .iter()
        .filter(|host| unpatched.contains(&host.state))
    {
        remark(format_args!(
            "{} is not patched: its state is {}",
            host.name, host.state
        ));
    }
    Ok(())
}

/// Has `hook` migrate each VM of the rollout `id` that is due.
async fn keep_migrating(client: &Client, id: &str, hook: Option<&mut Hook>) -> Infallible {
    let Some(hook) = hook else {
        return std::future::pending().await;
    };
    loop {
        // The wait for the rollout asks the same controllers, and reports any failure that matters.
        let due = client.due_migrations(id).await.unwrap_or_default();
        hook.run_for_ready(&due, |_| true);
        sleep(MIGRATION_POLL_INTERVAL).await;
    }
}

/// A VM that is ready may be slowed until it is migrated, so it should not wait long. The value is a judgement.
const MIGRATION_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The pause before a request that got no answer is sent again.
const RETRY_DELAY: Duration = Duration::from_millis(200);
