//! Decides whether etcd can have lost a commit. This is a pure state machine, with no I/O.
//!
//! A member can forget a commit only by restarting, and a restart closes its connections. So the
//! client polls every member in *rounds*, with linearizable reads. A [`Session`] lasts for as long
//! as a majority of the members answer on connections that the client has kept, and no commit is
//! lost within a session.
//!
//! One member's response proves nothing about the others, which may have restarted since the last
//! round. So a response counts only after a later round, or after a later *probe*. A probe is
//! cheaper than a round: it asks each member for its term, leader and revision, and ends with the
//! first majority that answers on kept connections and has applied what the response showed.
//!
//! A run is a chain of overlapping sessions, of any clients. Its name is stored in etcd. A client
//! that begins a session does not know what happened before, so it writes a *question*. A client
//! whose session already belongs to the run vouches for it by deleting the question. If no client
//! does so, the one that asked gives the run a new name.
//!
//! Time decides only when to give up, which is always safe. `journal/registry-runs.md` explains
//! each rule, and what the rules cannot see.

use std::{collections::BTreeMap, time::Duration};

/// How long a client waits for kept connections that are silent while the store answers on others,
/// and how long it waits to be vouched for. The value is a judgement: eight ordinary rounds.
const PATIENCE: Duration = Duration::from_secs(2);
/// The most that one round adds to such a wait. A machine that stalls therefore does not use up the
/// wait before anybody has had a chance to answer.
const ROUND_TIME_MAX: Duration = Duration::from_millis(400);
/// The leader's id that a member reports during an election.
const NO_LEADER: u64 = 0;

/// What any response from etcd says about where it came from.
#[derive(Clone, Debug)]
pub(super) struct Response {
    pub member: u64,
    /// The number of the connection, if it is known.
    pub connection: Option<u64>,
    pub term: u64,
    pub revision: u64,
    /// The stored name of the run.
    pub run: Option<String>,
}

/// One member's answer in a round.
#[derive(Clone, Debug)]
pub(super) struct Answer {
    pub response: Response,
    /// Raft's leader, as the member knew it just before the read.
    pub leader: u64,
    /// The number of voting members in etcd's member list.
    pub voters: usize,
    /// The stored question, which is a random value that the asking client chose.
    pub question: Option<String>,
    /// How many snapshots the member had received at some moment after its first read in this term, if it says.
    pub snapshots: Option<u64>,
}

/// One member's answer to a probe.
#[derive(Clone, Copy, Debug)]
pub(super) struct ProbeAnswer {
    /// The number of the connection, if it is known.
    pub connection: Option<u64>,
    pub term: u64,
    pub leader: u64,
    /// The revision that the member has applied.
    pub revision: u64,
}

/// What the client must do after a round.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Action {
    /// Begin another round without a pause.
    Repeat,
    /// Write a question, and pass the response to [`RunMachine::asked`].
    Ask,
    /// Delete the question, if the run and the question still have these values.
    Vouch { run: String, question: String },
    /// Give the run a new name and delete the question, if both still have these values.
    Rename {
        run: Option<String>,
        question: Option<String>,
    },
}

/// One client's knowledge of the run. Only one round and one probe may be open at a time.
#[derive(Debug, Default)]
pub(super) struct RunMachine {
    session: Option<Session>,
    /// The number of the latest round that has begun.
    round: u64,
    /// The latest round that confirmed the run.
    confirmed_round: u64,
    /// The latest round that had begun when a doubt arose. Only a later round can settle the doubt.
    doubted_round: u64,
    /// The term in which a majority last answered.
    previous_term: u64,
    /// The highest revision that the session has seen.
    revision: u64,
    /// What `revision` was when the open round began. No answer in the round may be below it.
    revision_before_round: u64,
    /// What `revision` was when the latest probe began.
    revision_before_probe: u64,
    /// A run that has certainly lost commits, so that nobody's word for it counts.
    refuted: Option<String>,
    /// How many responses have called for a probe.
    responses: u64,
    /// How many of those responses had arrived before the last finished probe began.
    probed_responses: u64,
}

/// A period in which this client has kept its connections to a majority of the members.
#[derive(Debug)]
struct Session {
    /// The connection on which each member last took part in a confirmation.
    kept: BTreeMap<u64, u64>,
    /// The [`Answer::snapshots`] of each member when it last took part in one.
    snapshots: BTreeMap<u64, Option<u64>>,
    /// The members that took part in the last confirmation.
    present: Vec<u64>,
    voters: usize,
    term: u64,
    leader: u64,
    run: Option<String>,
    standing: Standing,
    /// How long a majority has been answering, but not on kept connections.
    unconfirmed_for: Duration,
}

/// Whether a session is known to belong to the run that is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Standing {
    Unasked,
    Asked { waited: Duration },
    Vouched,
}

impl RunMachine {
    /// Notes a response that a caller is about to act on.
    pub(super) fn observe(&mut self, response: &Response) {
        let session = self.session.as_ref();
        if session.is_some_and(|session| session.run == response.run) {
            self.revision = self.revision.max(response.revision);
        }
        match session.filter(|session| session.covers(response)) {
            None => self.doubted_round = self.round,
            // An only member is a majority by itself.
            Some(session) if session.voters == 1 => {}
            Some(_) => self.responses += 1,
        }
    }

    /// Returns how many responses have called for a probe.
    pub(super) fn responses(&self) -> u64 {
        self.responses
    }

    /// Whether a probe has followed the first `responses` responses.
    pub(super) fn has_probed(&self, responses: u64) -> bool {
        self.probed_responses >= responses
    }

    /// Must be called before any request of a probe is sent. Returns how many responses it follows.
    pub(super) fn begin_probe(&mut self) -> u64 {
        self.revision_before_probe = self.revision;
        self.responses
    }

    /// Whether the member has yet to apply a commit that the probe follows. It may have stored that
    /// commit, but until it knows it to be committed, it would let another leader overwrite it.
    pub(super) fn is_behind(&self, answer: &ProbeAnswer) -> bool {
        answer.revision < self.revision_before_probe
    }

    /// Whether a probe asks on this connection. It does if that took part in the last confirmation.
    pub(super) fn probes(&self, connection: u64) -> bool {
        self.session.as_ref().is_some_and(|session| {
            let mut present = session.present.iter();
            present.any(|member| session.kept.get(member) == Some(&connection))
        })
    }

    /// Whether a majority has neither restarted nor seen an election since the last confirmation,
    /// and is not behind, given at most one answer on each connection. No other leader can then have
    /// committed anything.
    pub(super) fn is_probe_successful(&self, answers: &[ProbeAnswer]) -> bool {
        self.session.as_ref().is_some_and(|session| {
            let is_unchanged = |answer: &&ProbeAnswer| {
                answer.connection.is_some_and(|number| self.probes(number))
                    && (answer.term, answer.leader) == (session.term, session.leader)
                    && !self.is_behind(answer)
            };
            answers.iter().filter(is_unchanged).count() > session.voters / 2
        })
    }

    /// Ends a probe that began after `responses` responses. If it has failed, a round must decide.
    pub(super) fn end_probe(&mut self, responses: u64, answers: &[ProbeAnswer]) {
        self.probed_responses = responses;
        if !self.is_probe_successful(answers) {
            self.doubted_round = self.round;
        }
    }

    /// Returns the round that must confirm the run before it covers every response so far. The
    /// caller must first have had its responses probed.
    pub(super) fn round_needed(&self) -> u64 {
        self.doubted_round + 1
    }

    /// Returns the name of the run, if `round` or a later one has confirmed it.
    pub(super) fn name_as_of(&self, round: u64) -> Option<&str> {
        let session = self.session.as_ref()?;
        let is_confirmed = session.standing == Standing::Vouched && self.confirmed_round >= round;
        session.run.as_deref().filter(|_| is_confirmed)
    }

    /// Must be called before any request of a round is sent.
    pub(super) fn begin_round(&mut self) {
        self.round += 1;
        self.revision_before_round = self.revision;
    }

    /// Whether these answers are enough to continue the session, or to begin the first one.
    pub(super) fn has_majority(&self, answers: &[Answer]) -> bool {
        let counts = |answer: &&Answer| {
            let session = self.session.as_ref();
            session.is_none_or(|session| session.has_kept(&answer.response))
        };
        let count = answers.iter().filter(counts).count();
        answers.first().is_some_and(|any| count > any.voters / 2)
    }

    /// Ends a round, given at most one answer from each member, and the time since the last round.
    pub(super) fn end_round(&mut self, answers: &[Answer], elapsed: Duration) -> Option<Action> {
        let action = self.decide(answers, elapsed.min(ROUND_TIME_MAX));
        if self.confirmed_round < self.round {
            self.doubted_round = self.round;
        }
        action
    }

    /// Notes that a question has been written. One that went through another connection, or in
    /// another term, may not be part of this session's history, and so must be asked again.
    pub(super) fn asked(&mut self, response: &Response) {
        if let Some(session) = &mut self.session
            && session.covers(response)
        {
            let waited = Duration::ZERO;
            session.standing = Standing::Asked { waited };
        }
    }

    fn decide(&mut self, answers: &[Answer], elapsed: Duration) -> Option<Action> {
        // Every member has seen what the oldest answer shows, so the whole majority confirms it.
        let oldest = answers
            .iter()
            .min_by_key(|answer| answer.response.revision)?;
        let view = |answer: &Answer| (answer.response.term, answer.leader, answer.voters);
        let all_agree = answers.iter().all(|answer| view(answer) == view(oldest));
        if !all_agree || oldest.leader == NO_LEADER || answers.len() <= oldest.voters / 2 {
            return None;
        }
        if let Some(session) = &self.session {
            if oldest.response.revision < self.revision_before_round {
                self.refuted = session.run.clone();
                self.session = None;
            } else if session.is_broken_by(answers, oldest) {
                self.session = None;
            }
        }
        // A member that is absent from this round may have started and voted during it. The next
        // round begins after the election, and so it finds such a member.
        let term = oldest.response.term;
        if std::mem::replace(&mut self.previous_term, term) != term {
            return Some(Action::Repeat);
        }
        if !self.has_majority(answers)
            && let Some(session) = &mut self.session
        {
            session.unconfirmed_for += elapsed;
            if session.unconfirmed_for < PATIENCE {
                return None;
            }
            self.session = None;
        }
        if self.session.is_none() {
            self.revision = 0;
        }
        self.revision = self.revision.max(oldest.response.revision);
        let session = self.session.get_or_insert_with(|| Session::new(oldest));
        session.confirm(answers, oldest, elapsed);

        let (run, question) = (session.run.clone(), oldest.question.clone());
        let Some(name) = run.clone().filter(|_| run != self.refuted) else {
            session.standing = Standing::Unasked;
            return Some(Action::Rename { run, question });
        };
        match session.standing {
            Standing::Unasked => Some(Action::Ask),
            Standing::Asked { waited } if waited < PATIENCE => None,
            Standing::Asked { .. } => Some(Action::Rename { run, question }),
            Standing::Vouched => {
                self.confirmed_round = self.round;
                question.map(|question| Action::Vouch {
                    run: name,
                    question,
                })
            }
        }
    }
}

impl Session {
    fn new(answer: &Answer) -> Self {
        Self {
            kept: BTreeMap::new(),
            snapshots: BTreeMap::new(),
            present: Vec::new(),
            voters: answer.voters,
            term: answer.response.term,
            leader: answer.leader,
            run: answer.response.run.clone(),
            standing: Standing::Unasked,
            unconfirmed_for: Duration::ZERO,
        }
    }

    fn has_kept(&self, response: &Response) -> bool {
        let kept = self.kept.get(&response.member);
        kept.is_some_and(|kept| Some(*kept) == response.connection)
    }

    /// Whether this response agrees with the last confirmation. Comparing terms is not enough
    /// for a member that was absent, because a member that forgets its vote lets a term recur.
    fn covers(&self, response: &Response) -> bool {
        self.has_kept(response)
            && self.present.contains(&response.member)
            && (response.term, &response.run) == (self.term, &self.run)
    }

    /// Whether these answers end the session at once. They all agree with `oldest`.
    fn is_broken_by(&self, answers: &[Answer], oldest: &Answer) -> bool {
        let responses = answers.iter().map(|answer| &answer.response);
        let replaced =
            responses.filter(|it| !self.has_kept(it) && self.kept.contains_key(&it.member));
        if self.kept.len() - replaced.count() <= oldest.voters / 2 {
            return true;
        }
        if oldest.response.term <= self.term {
            return (oldest.response.term, oldest.leader) != (self.term, self.leader);
        }
        // There has been an election. A member that restarted may have forgotten a commit, and then
        // have voted for a leader that lacks it. The exception is a member that was already away
        // while a leader that still runs, and that knows every commit of its term, went on alone.
        // That voter may have vanished again. A member that knows of the commit then refuses the new leader's log, but
        // not its snapshot. So one that has taken a snapshot is no better witness than one that has restarted.
        let (intact, others): (Vec<_>, Vec<_>) = answers.iter().partition(|it| self.is_intact(it));
        let leader_remains = intact.iter().any(|it| it.response.member == self.leader);
        (others.iter()).any(|it| !leader_remains || self.present.contains(&it.response.member))
    }

    /// Whether the member is known to have the log that it had in its last confirmation.
    fn is_intact(&self, answer: &Answer) -> bool {
        self.has_kept(&answer.response)
            && answer.snapshots.is_some()
            && self.snapshots.get(&answer.response.member) == Some(&answer.snapshots)
    }

    /// Extends the session to this round, and keeps every connection that answered in it.
    fn confirm(&mut self, answers: &[Answer], oldest: &Answer, elapsed: Duration) {
        self.present.clear();
        for Answer {
            response,
            snapshots,
            ..
        } in answers
        {
            if let Some(connection) = response.connection {
                self.snapshots.insert(response.member, *snapshots);
                self.kept.insert(response.member, connection);
                self.present.push(response.member);
            }
        }
        (self.term, self.leader) = (oldest.response.term, oldest.leader);
        self.voters = oldest.voters;
        self.unconfirmed_for = Duration::ZERO;
        // If the name has changed, the new run began within this session, which saw all of it.
        let is_renamed = self.run != oldest.response.run;
        self.run.clone_from(&oldest.response.run);
        self.standing = match self.standing {
            _ if is_renamed => Standing::Vouched,
            Standing::Asked { .. } if oldest.question.is_none() => Standing::Vouched,
            Standing::Asked { waited } => Standing::Asked {
                waited: waited + elapsed,
            },
            standing => standing,
        };
    }
}

#[cfg(test)]
mod tests;
