//! Names the current run of etcd: the period in which it cannot have lost a commit.
//!
//! [`machine`] makes every decision. This module polls the members for it, and carries out its
//! actions.

mod machine;

use std::{
    sync::{Arc, OnceLock, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures_util::{StreamExt, future::OptionFuture, stream::FuturesUnordered};
use tokio::{
    sync::{Notify, watch},
    task::AbortHandle,
    time::{Instant, sleep, timeout, timeout_at},
};

use self::machine::{Action, Answer, ProbeAnswer, Response, RunMachine};
use super::{
    inspection,
    keys::{QUESTION, RUN},
    member::{Failure, Member},
    members::Members,
    messages::{
        Compare, ListedMember, MemberList, MemberStatus, Operation, Range, Txn, TxnResponse,
    },
};
use crate::{error::Error, registry::random_name};

/// The pause between rounds while every member answers. The times here are judgements.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The pause while a member is away. In a rolling restart, the client has to see each election
/// before the member returns, and each return before the next member stops.
const DEGRADED_POLL_INTERVAL: Duration = Duration::from_millis(30);
/// How long a round waits for a majority.
const ROUND_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a round waits for the other members once it has a majority.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(200);
/// How long a probe waits for a majority, before it leaves the decision to a round.
const PROBE_TIMEOUT: Duration = Duration::from_millis(200);
/// The pause before a probe asks a member again that was behind.
const PROBE_RETRY_PAUSE: Duration = Duration::from_millis(1);
/// The time allowed for naming the run, and for a write. It is the same as for any other request.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const UNCONFIRMED: &str = "it cannot be confirmed with a majority of etcd's members that no commit \
                           was lost. Check that this controller reaches every member, and \
                           that etcd accepts writes";

/// Follows the run for one client. It polls from the first call of [`name`](Self::name) until it is
/// dropped.
#[derive(Debug)]
pub(super) struct RunMonitor {
    poller: Poller,
    task: OnceLock<AbortHandle>,
    /// Held during a probe. All the callers that wait meanwhile share the next one.
    probing: tokio::sync::Mutex<()>,
}

impl RunMonitor {
    pub(super) fn new(members: Arc<Members>) -> Self {
        let poller = Poller {
            members,
            machine: watch::Sender::default(),
            round_wanted: Arc::default(),
        };
        Self {
            poller,
            task: OnceLock::new(),
            probing: tokio::sync::Mutex::default(),
        }
    }

    /// Notes a response, which later calls of [`name`](Self::name) must cover.
    pub(super) fn observe(&self, connection: Option<u64>, response: &TxnResponse) {
        self.poller.machine.send_if_modified(|machine| {
            machine.observe(&describe(connection, response));
            // An observation never confirms anything, so no waiting caller needs to be woken.
            false
        });
    }

    /// Returns the name of the run. This waits for a round only if something is in doubt.
    pub(super) async fn name(&self) -> Result<String, Error> {
        self.task
            .get_or_init(|| tokio::spawn(self.poller.clone().run()).abort_handle());
        self.probe_if_needed().await;
        let mut machine = self.poller.machine.subscribe();
        let round = machine.borrow().round_needed();
        if machine.borrow().name_as_of(round).is_none() {
            self.poller.round_wanted.notify_one();
        }
        let confirmed = machine.wait_for(|machine| machine.name_as_of(round).is_some());
        let name = match timeout(REQUEST_TIMEOUT, confirmed).await {
            Ok(Ok(machine)) => machine.name_as_of(round).map(str::to_owned),
            Ok(Err(_)) | Err(_) => None,
        };
        name.ok_or_else(|| Error::Unavailable(self.poller.members.explain(UNCONFIRMED)))
    }

    /// Returns once a probe has followed every response so far.
    async fn probe_if_needed(&self) {
        let machine = &self.poller.machine;
        let needed = machine.borrow().responses();
        if machine.borrow().has_probed(needed) {
            return;
        }
        let _probing = self.probing.lock().await;
        if machine.borrow().has_probed(needed) {
            return;
        }
        let mut responses = 0;
        machine.send_if_modified(|machine| {
            responses = machine.begin_probe();
            false
        });
        let answers = self.poller.probe_members().await;
        machine.send_if_modified(|machine| {
            machine.end_probe(responses, &answers);
            // Only rounds are waited for, and a probe ends none.
            false
        });
    }
}

impl Drop for RunMonitor {
    fn drop(&mut self) {
        if let Some(task) = self.task.get() {
            task.abort();
        }
    }
}

/// Runs the rounds, as a task, and the probes.
#[derive(Clone, Debug)]
struct Poller {
    members: Arc<Members>,
    machine: watch::Sender<RunMachine>,
    round_wanted: Arc<Notify>,
}

/// What the members said in one round.
#[derive(Default)]
struct Round {
    answers: Vec<Answer>,
    /// The member that answered first.
    fastest: Option<Arc<Member>>,
    /// The voting members, as the last to answer has listed them.
    voters: Vec<ListedMember>,
}

impl Poller {
    async fn run(self) {
        let mut last_round_end = Instant::now();
        loop {
            self.machine.send_modify(RunMachine::begin_round);
            let round = self.poll_members().await;
            let elapsed = std::mem::replace(&mut last_round_end, Instant::now()).elapsed();
            let mut action = None;
            self.machine
                .send_modify(|machine| action = machine.end_round(&round.answers, elapsed));
            if !round.answers.is_empty() {
                self.members.follow(round.voters);
            }

            if let (Some(action), Some(member)) = (action, &round.fastest) {
                match timeout(REQUEST_TIMEOUT, self.perform(action, member)).await {
                    Ok(Ok(())) => continue,
                    Ok(Err(error)) => tracing::debug!(?error, "cannot write about etcd's run"),
                    Err(error) => tracing::debug!(%error, "cannot write about etcd's run"),
                }
            }
            let is_whole = |any: &Answer| round.answers.len() >= any.voters;
            let pause = match round.answers.first() {
                Some(any) if is_whole(any) => POLL_INTERVAL,
                _ => DEGRADED_POLL_INTERVAL,
            };
            tokio::select! {
                () = sleep(pause) => {}
                () = self.round_wanted.notified() => {}
                () = self.members.connector.closed.notified(), if pause == POLL_INTERVAL => {}
            }
        }
    }

    async fn poll_members(&self) -> Round {
        let started_at = Instant::now();
        let mut deadline = started_at + ROUND_TIMEOUT;
        let mut polls: FuturesUnordered<_> = (self.members.all().into_iter())
            .map(|member| async move { (poll(&member).await, member) })
            .collect();
        let mut round = Round::default();
        while let Ok(Some((result, member))) = timeout_at(deadline, polls.next()).await {
            let (answer, voters) = match result {
                Ok(polled) => polled,
                Err(error) => {
                    tracing::trace!(?error, "a member of etcd is absent from a round");
                    continue;
                }
            };
            // Two addresses may lead to one member, which must count only once.
            let id = answer.response.member;
            member.id.store(id, Relaxed);
            round.answers.retain(|other| other.response.member != id);
            round.answers.push(answer);
            round.fastest.get_or_insert(member);
            round.voters = voters;
            if self.machine.borrow().has_majority(&round.answers) {
                // If the majority was slow, the others get that much longer too.
                deadline = deadline.min(Instant::now() + started_at.elapsed() + STRAGGLER_TIMEOUT);
            }
        }
        round
    }

    /// Collects answers until the probe has succeeded, has failed or is late.
    async fn probe_members(&self) -> Vec<ProbeAnswer> {
        let deadline = Instant::now() + PROBE_TIMEOUT;
        // The slowest call finishes in its own task. Cancelling it would reset an HTTP/2 stream in
        // every probe, and HTTP/2 libraries close a connection that has too many resets.
        let ask = |member: Arc<Member>, is_retry: bool| {
            tokio::spawn(timeout(ROUND_TIMEOUT, async move {
                if is_retry {
                    sleep(PROBE_RETRY_PAUSE).await;
                }
                probe(&member).await.map(|answer| (member, answer))
            }))
        };
        let mut calls: FuturesUnordered<_> = (self.members.all().into_iter())
            .filter(|member| self.machine.borrow().probes(member.connection()))
            .map(|member| ask(member, false))
            .collect();
        let mut answers = Vec::new();
        while !self.machine.borrow().is_probe_successful(&answers)
            && let Ok(Some(result)) = timeout_at(deadline, calls.next()).await
        {
            match result {
                Ok(Ok(Ok((member, answer)))) if self.machine.borrow().is_behind(&answer) => {
                    calls.push(ask(member, true));
                }
                Ok(Ok(Ok((_, answer)))) => answers.push(answer),
                failure => tracing::trace!(?failure, "a member of etcd is absent from a probe"),
            }
        }
        answers
    }

    /// Carries out an action. The next round shows whether a conditional write took effect.
    async fn perform(&self, action: Action, member: &Member) -> Result<(), Failure> {
        let put_random = |key: &[u8]| Operation::put(key.into(), random_name().into(), 0);
        let settle_question = |run, question, mut writes: Vec<_>| {
            writes.push(Operation::delete(QUESTION.into()));
            let unchanged = vec![
                Compare::has_value(RUN, run),
                Compare::has_value(QUESTION, question),
            ];
            member.call(Txn::new(unchanged, writes))
        };
        match action {
            Action::Repeat => {}
            Action::Ask => {
                let ask = member.call(Txn::new(Vec::new(), vec![put_random(QUESTION)]));
                let (connection, response) = member.on_one_connection(ask).await?;
                self.machine
                    .send_modify(|machine| machine.asked(&describe(connection, &response)));
            }
            Action::Vouch { run, question } => {
                settle_question(Some(run), Some(question), Vec::new()).await?;
            }
            Action::Rename { run, question } => {
                let response = settle_question(run, question, vec![put_random(RUN)]).await?;
                if response.succeeded {
                    tracing::info!("no controller can vouch for etcd's past, so a new run begins");
                }
            }
        }
        Ok(())
    }
}

/// Returns a member's answer for one round, and its list of the voting members.
async fn poll(member: &Arc<Member>) -> Result<(Answer, Vec<ListedMember>), Failure> {
    // This call connects if necessary, so that the next two are on a known connection.
    let mut voters = member.call(MemberList {}).await?.members;
    voters.retain(|listed| !listed.is_learner);
    let calls = async {
        let leader = member.call(MemberStatus {}).await?.leader;
        let read = Txn::new(Vec::new(), vec![Operation::read(Range::of(QUESTION))]);
        Ok((leader, member.call(read).await?))
    };
    let (connection, (leader, response)) = member.on_one_connection(calls).await?;
    let snapshots =
        connection.map(|it| inspection::snapshots(member.clone(), it, response.header.term));
    let answer = Answer {
        snapshots: OptionFuture::from(snapshots).await.flatten(),
        response: describe(connection, &response),
        leader,
        voters: voters.len(),
        question: response.value_of(QUESTION),
    };
    Ok((answer, voters))
}

/// Asks a member for its term, leader and revision, which it knows without asking any other member.
async fn probe(member: &Member) -> Result<ProbeAnswer, Failure> {
    let call = member.call(MemberStatus {});
    let (connection, status) = member.on_one_connection(call).await?;
    Ok(ProbeAnswer {
        connection,
        term: status.header.term,
        leader: status.leader,
        revision: status.header.revision,
    })
}

fn describe(connection: Option<u64>, response: &TxnResponse) -> Response {
    Response {
        member: response.header.member_id,
        connection,
        term: response.header.term,
        revision: response.header.revision,
        run: response.value_of(RUN),
    }
}
