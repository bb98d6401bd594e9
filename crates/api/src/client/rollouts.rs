//! The calls on rollouts.

use reqwest::Method;
use tidewater_ownership::HostName;

use super::{Client, ClientResult, segment};
use crate::failover::RetryPolicy;
use crate::operator::{
    CheckedHost, FailedMigration, FinishHost, Move, OwnTurn, Rollout, RolloutCursor, RolloutQuery,
    SetRollout, StartRollout, TakeHost,
};

/// A call that is made for each host must not answer with all of them.
const BRIEF: &str = "?brief=true";

/// Calls for operators.
impl Client {
    /// All rollouts, oldest first.
    pub async fn rollouts(&self) -> ClientResult<Vec<Rollout>> {
        self.send_without_body(Method::GET, "/v1/rollouts").await
    }

    /// One rollout, with all of its hosts.
    pub async fn rollout(&self, id: &str) -> ClientResult<Rollout> {
        self.send_without_body(Method::GET, &path(id, "")?).await
    }

    /// Waits up to a second for a rollout to leave the revision `after`. The answer lists only the hosts
    /// that are out, soak, have failed or are blocked.
    pub async fn rollout_after(&self, id: &str, after: u64) -> ClientResult<Rollout> {
        let (path, after) = (path(id, "")?, Some(after));
        self.call(RetryPolicy::WaitForLeader, Method::GET, &path, |request| {
            (request.query(&RolloutQuery { brief: true })).query(&RolloutCursor { after })
        })
        .await
    }

    /// Starts to patch hosts, or only plans that.
    pub async fn start_rollout(&self, request: &StartRollout) -> ClientResult<Rollout> {
        self.send(Method::POST, "/v1/rollouts", request).await
    }

    /// Lets no more moves start, and no more hosts go down.
    pub async fn pause_rollout(&self, id: &str) -> ClientResult<Rollout> {
        (self.send_without_body(Method::POST, &path(id, "/pause")?)).await
    }

    /// Lets a rollout that is paused or halted go on.
    pub async fn resume_rollout(&self, id: &str) -> ClientResult<Rollout> {
        (self.send_without_body(Method::POST, &path(id, "/resume")?)).await
    }

    /// Changes the limits of a rollout.
    pub async fn set_rollout(&self, id: &str, request: &SetRollout) -> ClientResult<Rollout> {
        self.send(Method::POST, &path(id, "/set")?, request).await
    }

    /// Ends a rollout, and aborts its moves.
    pub async fn cancel_rollout(&self, id: &str) -> ClientResult<Rollout> {
        (self.send_without_body(Method::POST, &path(id, "/cancel")?)).await
    }

    /// Makes the caller the one who patches a host that is ready. The answer is as brief as that of
    /// [`Client::rollout_after`].
    pub async fn take_host(
        &self,
        id: &str,
        host: &HostName,
        request: &TakeHost,
    ) -> ClientResult<Rollout> {
        let path = path(id, &format!("/hosts/{host}/take"))?;
        self.send(Method::POST, &(path + BRIEF), request).await
    }

    /// Says how the patch of a host has gone. The answer is brief too.
    pub async fn finish_host(
        &self,
        id: &str,
        host: &HostName,
        request: &FinishHost,
    ) -> ClientResult<Rollout> {
        let path = path(id, &format!("/hosts/{host}/done"))?;
        self.send(Method::POST, &(path + BRIEF), request).await
    }

    /// Says how the operator's check of a host has gone. The answer is brief too.
    pub async fn report_check(
        &self,
        id: &str,
        host: &HostName,
        request: &CheckedHost,
    ) -> ClientResult<Rollout> {
        let path = path(id, &format!("/hosts/{host}/checked"))?;
        self.send(Method::POST, &(path + BRIEF), request).await
    }

    /// The moves of the VMs that wait for the operator's command to migrate them.
    pub async fn due_migrations(&self, id: &str) -> ClientResult<Vec<Move>> {
        (self.send_without_body(Method::GET, &path(id, "/migrations")?)).await
    }

    /// Says that this command has failed.
    pub async fn report_failed_migration(
        &self,
        id: &str,
        request: &FailedMigration,
    ) -> ClientResult<()> {
        self.send(Method::POST, &path(id, "/migrations/failed")?, request)
            .await
    }

    /// Leaves a host out of a rollout.
    pub async fn skip_host(&self, id: &str, host: &HostName) -> ClientResult<Rollout> {
        let path = path(id, &format!("/hosts/{host}/skip"))?;
        self.send_without_body(Method::POST, &path).await
    }

    /// Gives a host that has failed or was skipped another turn.
    pub async fn retry_host(&self, id: &str, host: &HostName) -> ClientResult<Rollout> {
        let path = path(id, &format!("/hosts/{host}/retry"))?;
        self.send_without_body(Method::POST, &path).await
    }
}

/// Calls for a host that patches itself. Each may be repeated.
impl Client {
    /// Waits up to about 20 seconds for the turn of `host`.
    pub async fn own_turn(&self, host: &HostName) -> ClientResult<Option<OwnTurn>> {
        let path = format!("/v1/agents/{host}/turn");
        (self.call(RetryPolicy::Poll, Method::GET, &path, |request| request)).await
    }

    /// Takes that turn. This is refused unless the host may go down now.
    pub async fn take_own_turn(&self, host: &HostName, id: &str) -> ClientResult<OwnTurn> {
        let path = format!("/v1/agents/{host}/turn/{}/take", segment(id)?);
        (self.call(RetryPolicy::Swap, Method::POST, &path, |request| request)).await
    }

    /// Says how the host's own script has done.
    pub async fn finish_own_turn(
        &self,
        host: &HostName,
        id: &str,
        outcome: &FinishHost,
    ) -> ClientResult<()> {
        let path = format!("/v1/agents/{host}/turn/{}/done", segment(id)?);
        (self.call(RetryPolicy::Swap, Method::POST, &path, |it| {
            it.json(outcome)
        }))
        .await
    }
}

fn path(id: &str, rest: &str) -> ClientResult<String> {
    Ok(format!("/v1/rollouts/{}{rest}", segment(id.trim())?))
}
