//! `evacuate --exec` and `rollout start --migrate`, which run an operator's command to decide each VM's handoff.
//!
//! The order's moves are held. Once all of a VM's moves are ready, the command runs, typically
//! to migrate the VM. If it succeeds, the moves are completed, and otherwise they are aborted. The disks of a VM
//! that already runs on another host need no command.

use std::collections::{BTreeMap, HashSet};
use std::io;
use std::process::Stdio;
use std::time::Duration;

use tidewater_api::{Client, ClientError, FailedMigration, Move, MoveState};
use tidewater_ownership::MoveId;
use tokio::process::Command;
use tokio::task::JoinSet;

use crate::output::remark;

const RETRY_DELAY: Duration = Duration::from_secs(1);

/// The operator's command, and the moves that it has been run for.
#[derive(Debug)]
pub(super) struct Hook {
    client: Client,
    command: String,
    /// The rollout that is told of failures, if the order is one.
    rollout: Option<String>,
    /// The command runs only once for each move, even if the move falls behind and is ready again.
    started: HashSet<MoveId>,
    running: JoinSet<()>,
}

impl Hook {
    pub(super) fn new(client: Client, command: String, rollout: Option<String>) -> Self {
        Self {
            client,
            command,
            rollout,
            started: HashSet::new(),
            running: JoinSet::new(),
        }
    }

    /// Starts the command in the background for each VM whose unfinished `moves` are all ready. Another order's hold is
    /// that order's to end, and the rest of its VM waits for that.
    pub(super) fn run_for_ready<'a>(
        &mut self,
        moves: impl IntoIterator<Item = &'a Move>,
        is_own: impl Fn(&Move) -> bool,
    ) {
        while self.running.try_join_next().is_some() {}
        // A disk with no label counts as a VM of its own name. The key's second part keeps it apart
        // from a label that has the same name.
        let mut by_vm = BTreeMap::<_, Vec<Move>>::new();
        for job in moves.into_iter().filter(|job| !job.state.is_final()) {
            let name = job.vm.as_deref().unwrap_or(job.disk.as_str());
            by_vm
                .entry((name, job.vm.is_some()))
                .or_default()
                .push(job.clone());
        }
        for ((vm, _), moves) in by_vm {
            let due = |job: &Move| {
                let is_held = job.state == MoveState::Ready && job.held && !job.background;
                is_held && is_own(job) && !self.started.contains(&job.id)
            };
            if moves.iter().all(due) {
                self.started.extend(moves.iter().map(|job| job.id));
                let decision = self.decide(vm.to_owned(), moves);
                self.running.spawn(decision);
            }
        }
    }

    /// Waits for the commands that run, and for their moves to be completed or aborted.
    pub(super) async fn finish(self) {
        self.running.join_all().await;
    }

    fn shell(&self, vm: &str, moves: &[Move]) -> Command {
        let disks: Vec<_> = moves.iter().map(|job| job.disk.as_str()).collect();
        let mut shell = Command::new("sh");
        shell.arg("-c").arg(&self.command).stdin(Stdio::null());
        // This program's stdout carries only its result, so the command's output goes to stderr.
        shell.stdout(io::stderr());
        shell.envs([
            ("TIDEWATER_VM", vm),
            ("TIDEWATER_DISKS", &disks.join(" ")),
            ("TIDEWATER_FROM", moves[0].from.as_str()),
            ("TIDEWATER_TO", moves[0].to.as_str()),
        ]);
        shell.envs(self.rollout.iter().map(|id| ("TIDEWATER_ROLLOUT", id)));
        shell
    }

    /// Runs the command for one VM, and then completes or aborts that VM's moves.
    fn decide(&self, vm: String, moves: Vec<Move>) -> impl Future<Output = ()> + use<> {
        let (client, rollout) = (self.client.clone(), self.rollout.clone());
        let mut shell = self.shell(&vm, &moves);
        async move {
            let failure = match runs_elsewhere(&client, &moves).await {
                true => None,
                false => match shell.status().await {
                    Ok(status) => (!status.success()).then(|| status.to_string()),
                    Err(error) => Some(error.to_string()),
                },
            };
            // A rollout that is to halt must do so before it can try the VM again.
            if let Some((id, failure)) = rollout.zip(failure.as_ref()) {
                let failure = format!("the command failed ({failure})");
                let report = FailedMigration { vm, failure };
                insist(&report.vm, || client.report_failed_migration(&id, &report)).await;
            }
            for Move { id, disk, .. } in moves {
                match &failure {
                    None => insist(disk.as_str(), || client.complete_move(id)).await,
                    Some(failure) => {
                        remark(format_args!(
                            "{disk} stays, because the command failed ({failure})"
                        ));
                        insist(disk.as_str(), || client.abort_move(id)).await;
                    }
                }
            }
        }
    }
}

/// Whether the attachments show that the guest of these `moves` is not on their source. An earlier command has then migrated it,
/// or its disks have moved without it.
async fn runs_elsewhere(client: &Client, moves: &[Move]) -> bool {
    for job in moves {
        let holder = loop {
            match client.disk(&job.disk).await {
                Err(ClientError::Unknown(_)) => tokio::time::sleep(RETRY_DELAY).await,
                shown => break shown.ok().and_then(|disk| disk.holder),
            }
        };
        if holder.is_none_or(|it| it.host == job.from) {
            return false;
        }
    }
    true
}

/// Repeats a `request` about `subject` until it has an answer. This needs no bound of its own. If no controller responds for
/// long enough, the wait for the order fails, and the process exits.
async fn insist<T, F>(subject: &str, request: impl Fn() -> F)
where
    F: Future<Output = Result<T, ClientError>>,
{
    loop {
        match request().await.map(drop) {
            Ok(()) => return,
            Err(ClientError::Unknown(_)) => tokio::time::sleep(RETRY_DELAY).await,
            Err(refusal) => return remark(format_args!("{subject}: {refusal}")),
        }
    }
}
