//! `evacuate --exec`, which runs an operator's command to decide each VM's handoff.
//!
//! The evacuation's moves are held. Once all of a VM's moves are ready, the command runs, typically
//! to migrate the VM. If it succeeds, the moves are completed, and otherwise they are aborted.

use std::collections::{BTreeMap, HashSet};
use std::io;
use std::process::Stdio;
use std::time::Duration;

use tidewater_api::{Client, ClientError, Evacuation, Move, MoveState};
use tidewater_ownership::MoveId;
use tokio::process::Command;

use crate::output::remark;

const RETRY_DELAY: Duration = Duration::from_secs(1);

/// The operator's command, and the moves that it has been run for.
#[derive(Debug)]
pub(super) struct Hook {
    client: Client,
    command: String,
    /// The command runs only once for each move, even if the move falls behind and is ready again.
    started: HashSet<MoveId>,
}

impl Hook {
    pub(super) fn new(client: Client, command: String) -> Self {
        Self {
            client,
            command,
            started: HashSet::new(),
        }
    }

    /// Starts the command in the background for each VM whose unfinished moves are all ready.
    pub(super) fn run_for_ready(&mut self, evacuation: &Evacuation) {
        // A disk with no label counts as a VM of its own name. The key's second part keeps it apart
        // from a label that has the same name.
        let mut by_vm = BTreeMap::<_, Vec<Move>>::new();
        let moves = evacuation.moves.iter().chain(&evacuation.other_moves);
        for job in moves.filter(|job| !job.state.is_final()) {
            let name = job.vm.as_deref().unwrap_or(job.disk.as_str());
            by_vm
                .entry((name, job.vm.is_some()))
                .or_default()
                .push(job.clone());
        }
        for ((vm, _), moves) in by_vm {
            let due = |job: &Move| {
                let is_held = job.state == MoveState::Ready && job.held && !job.background;
                // Another order's hold is that order's to end, and the rest of its VM waits for that.
                let is_own = job.evacuation.as_ref() == Some(&evacuation.id);
                is_held && is_own && !self.started.contains(&job.id)
            };
            if moves.iter().all(due) {
                self.started.extend(moves.iter().map(|job| job.id));
                tokio::spawn(decide(self.client.clone(), self.shell(vm, &moves), moves));
            }
        }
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
        shell
    }
}

/// Runs the command for one VM, and then completes or aborts that VM's moves.
async fn decide(client: Client, mut shell: Command, moves: Vec<Move>) {
    let failure = match shell.status().await {
        Ok(status) => (!status.success()).then(|| status.to_string()),
        Err(error) => Some(error.to_string()),
    };
    for Move { id, disk, .. } in moves {
        if let Some(failure) = &failure {
            remark(format_args!(
                "{disk} stays, because the command failed ({failure})"
            ));
        }
        // This loop needs no bound of its own. If no controller responds for long enough, the wait
        // for the evacuation fails, and the process exits.
        loop {
            let answer = match failure {
                None => client.complete_move(id).await,
                Some(_) => client.abort_move(id).await,
            };
            match answer {
                Ok(_) => break,
                Err(ClientError::Unknown(_)) => tokio::time::sleep(RETRY_DELAY).await,
                Err(refusal) => break remark(format_args!("{disk}: {refusal}")),
            }
        }
    }
}
