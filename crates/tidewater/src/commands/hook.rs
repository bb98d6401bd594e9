//! `evacuate --exec`: an orchestrator's command decides each VM's handoff.

use std::collections::{BTreeMap, HashSet};
use std::io;
use std::process::Stdio;
use std::time::Duration;

use tidewater_api::{Client, ClientError, Move, MoveState};
use tidewater_ownership::MoveId;
use tokio::process::Command;

use crate::output::remark;

const RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(super) struct Hook {
    client: Client,
    command: String,
    /// The command runs once for a move, however often that falls back and is ready again.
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

    pub(super) fn run_for_ready(&mut self, moves: &[Move]) {
        // A label and a disk may share a name, and are still two VMs.
        let mut by_vm = BTreeMap::<_, Vec<Move>>::new();
        for job in moves.iter().filter(|job| !job.state.is_final()) {
            let name = job.vm.as_deref().unwrap_or(job.disk.as_str());
            by_vm
                .entry((name, job.vm.is_some()))
                .or_default()
                .push(job.clone());
        }
        for ((vm, _), moves) in by_vm {
            let due = |job: &Move| {
                job.state == MoveState::Ready && job.held && !self.started.contains(&job.id)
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
        // Our stdout is for the answer alone.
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
        // The wait that spawned this gives up if the silence lasts, and ends it too.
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
