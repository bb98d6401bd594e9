//! Stories of three members, numbered 1 to 3. A member's first connection has the member's number,
//! and its second has ten more.

use super::*;

const ROUND: Duration = Duration::from_millis(250);

/// A machine, and the state of the store that its members report.
struct Story {
    machine: RunMachine,
    term: u64,
    leader: u64,
    revision: u64,
    run: Option<String>,
    question: Option<String>,
}

impl Story {
    /// A client that has just started, and a store whose run is called "old".
    fn new() -> Self {
        Self {
            machine: RunMachine::default(),
            term: 2,
            leader: 1,
            revision: 10,
            run: Some("old".into()),
            question: None,
        }
    }

    /// A client that has written its question.
    fn asking() -> Self {
        let mut story = Self::new();
        assert_eq!(story.rounds(&[1, 2, 3]), Some(Action::Ask));
        story.question = Some("mine".into());
        story.machine.asked(&story.response(1));
        story
    }

    /// A client that another has vouched for.
    fn vouched() -> Self {
        let mut story = Self::asking();
        story.question = None;
        story.assert_continues(&[1, 2, 3]);
        story
    }

    fn response(&self, connection: u64) -> Response {
        Response {
            member: connection % 10,
            connection: Some(connection),
            term: self.term,
            revision: self.revision,
            run: self.run.clone(),
        }
    }

    fn answers(&self, connections: &[u64]) -> Vec<Answer> {
        let answer = |&connection| Answer {
            response: self.response(connection),
            leader: self.leader,
            voters: 3,
            question: self.question.clone(),
            snapshots: Some(0),
        };
        connections.iter().map(answer).collect()
    }

    fn round(&mut self, answers: &[Answer], elapsed: Duration) -> Option<Action> {
        self.machine.begin_round();
        self.machine.end_round(answers, elapsed)
    }

    /// Runs a round in which these connections answer, and repeats it if the machine says so.
    fn rounds(&mut self, connections: &[u64]) -> Option<Action> {
        match self.round(&self.answers(connections), ROUND) {
            Some(Action::Repeat) => self.round(&self.answers(connections), ROUND),
            action => action,
        }
    }

    fn probe_answers(&self, connections: &[u64]) -> Vec<ProbeAnswer> {
        let answer = |&connection| ProbeAnswer {
            connection: Some(connection),
            term: self.term,
            leader: self.leader,
            revision: self.revision,
        };
        connections.iter().map(answer).collect()
    }

    /// Runs a probe in which these connections answer.
    fn probe(&mut self, connections: &[u64]) {
        let answers = self.probe_answers(connections);
        let responses = self.machine.begin_probe();
        self.machine.end_probe(responses, &answers);
    }

    fn is_probed(&self) -> bool {
        self.machine.has_probed(self.machine.responses())
    }

    fn elect(&mut self, leader: u64) {
        self.term += 1;
        self.leader = leader;
    }

    fn name(&self) -> Option<&str> {
        self.machine.name_as_of(self.machine.round_needed())
    }

    fn rename(&self) -> Option<Action> {
        let (run, question) = (self.run.clone(), self.question.clone());
        Some(Action::Rename { run, question })
    }

    #[track_caller]
    fn assert_continues(&mut self, connections: &[u64]) {
        assert_eq!(self.rounds(connections), None);
        assert_eq!(self.name(), Some("old"));
    }

    #[track_caller]
    fn assert_undecided(&mut self, connections: &[u64]) {
        assert_eq!((self.rounds(connections), self.name()), (None, None));
    }

    #[track_caller]
    fn assert_breaks(&mut self, connections: &[u64]) {
        assert_eq!(self.rounds(connections), Some(Action::Ask));
        assert_eq!(self.name(), None);
    }
}

#[test]
fn an_empty_store_is_named_at_once() {
    let mut story = Story::new();
    story.run = None;
    assert_eq!(story.rounds(&[1, 2]), story.rename());
    story.run = Some("new".into());
    assert_eq!((story.rounds(&[1, 2]), story.name()), (None, Some("new")));
}

#[test]
fn an_unanswered_question_ends_in_a_new_name() {
    let mut story = Story::asking();
    (0..7).for_each(|_| story.assert_undecided(&[1, 2, 3]));
    assert_eq!(story.rounds(&[1, 2, 3]), story.rename());
}

#[test]
fn one_long_stall_does_not_use_up_the_wait() {
    let mut story = Story::asking();
    let answers = story.answers(&[1, 2, 3]);
    assert_eq!(story.round(&answers, Duration::from_secs(60)), None);
}

#[test]
fn a_question_that_went_through_an_unknown_connection_is_asked_again() {
    let mut story = Story::new();
    story.rounds(&[1, 2, 3]);
    story.machine.asked(&story.response(13));
    story.assert_breaks(&[1, 2, 3]);
}

#[test]
fn a_question_that_vanishes_in_a_restart_has_not_been_answered() {
    let mut story = Story::asking();
    story.question = None;
    story.assert_breaks(&[11, 12, 13]);
}

#[test]
fn a_client_vouches_only_with_a_majority_of_kept_connections() {
    let mut story = Story::vouched();
    story.question = Some("theirs".into());
    story.assert_undecided(&[1, 13]);
    let (run, question) = ("old".into(), "theirs".into());
    assert_eq!(story.rounds(&[1, 2]), Some(Action::Vouch { run, question }));
}

#[test]
fn an_ordinary_response_needs_a_probe_and_no_round() {
    let mut story = Story::vouched();
    story.revision += 5;
    story.machine.observe(&story.response(2));
    assert!(!story.is_probed());
    story.probe(&[2, 3]);
    assert!(story.is_probed());
    assert_eq!(story.name(), Some("old"));
}

#[test]
fn a_probe_does_not_cover_a_response_that_arrives_during_it() {
    let mut story = Story::vouched();
    story.machine.observe(&story.response(1));
    let (responses, answers) = (story.machine.responses(), story.probe_answers(&[1, 2]));
    story.machine.observe(&story.response(1));
    story.machine.end_probe(responses, &answers);
    assert!(!story.is_probed());
}

#[test]
fn a_commit_counts_only_once_a_majority_has_applied_it() {
    for (applied_by, name) in [(1, None), (2, Some("old"))] {
        let mut story = Story::vouched();
        let mut answers = story.probe_answers(&[1, 2, 3]);
        story.revision += 1;
        (answers.iter_mut().take(applied_by)).for_each(|answer| answer.revision += 1);
        story.machine.observe(&story.response(1));
        let responses = story.machine.begin_probe();
        // The probe need not wait for a commit that follows its beginning.
        story.revision += 1;
        story.machine.observe(&story.response(1));
        story.machine.end_probe(responses, &answers);
        assert_eq!(story.name(), name);
    }
}

#[test]
fn a_probe_without_an_unchanged_majority_needs_a_round() {
    let probes: [fn(&mut Story); 4] = [
        |story| story.probe(&[1]),
        |story| story.probe(&[1, 12, 13]),
        |story| {
            story.term += 1;
            story.probe(&[1, 2, 3]);
        },
        |story| {
            story.leader = 2;
            story.probe(&[1, 2, 3]);
        },
    ];
    for probe in probes {
        let mut story = Story::vouched();
        story.machine.observe(&story.response(1));
        probe(&mut story);
        assert_eq!(story.name(), None);
    }
}

#[test]
fn any_other_response_needs_a_round_that_begins_after_it() {
    let changes: [fn(&mut Response); 4] = [
        |response| response.connection = None,
        |response| response.connection = Some(12),
        |response| response.term += 1,
        |response| response.run = Some("new".into()),
    ];
    for change in changes {
        let mut story = Story::vouched();
        let mut response = story.response(2);
        change(&mut response);
        story.machine.begin_round();
        story.machine.observe(&response);
        story.machine.end_round(&story.answers(&[1, 2, 3]), ROUND);
        assert_eq!(story.name(), None, "{response:?}");
        story.assert_continues(&[1, 2, 3]);
    }
}

#[test]
fn a_member_that_missed_the_election_is_not_trusted_for_having_the_same_term() {
    let mut story = Story::vouched();
    story.elect(2);
    story.assert_continues(&[2, 3]);
    story.machine.observe(&story.response(1));
    assert_eq!(story.name(), None);
}

#[test]
fn a_rolling_restart_continues_the_session() {
    let mut story = Story::vouched();
    story.elect(2);
    story.assert_continues(&[2, 3]);
    story.assert_continues(&[11, 2, 3]);
    story.assert_continues(&[11, 2, 13]);
    story.elect(3);
    story.assert_continues(&[11, 13]);
    story.assert_continues(&[11, 12, 13]);
}

#[test]
fn silence_never_breaks_the_session() {
    let mut story = Story::vouched();
    (0..100).for_each(|_| story.assert_undecided(&[1]));
    story.elect(3);
    story.assert_continues(&[1, 2, 3]);
}

#[test]
fn a_quorum_that_needs_a_restarted_member_breaks_the_session_after_a_wait() {
    let mut story = Story::vouched();
    (0..7).for_each(|_| story.assert_undecided(&[1, 13]));
    story.assert_breaks(&[1, 13]);
}

#[test]
fn a_member_that_restarted_during_an_election_breaks_the_session() {
    for connections in [[11, 2, 3], [1, 2, 13]] {
        let mut story = Story::vouched();
        story.elect(2);
        story.assert_breaks(&connections);
    }
}

#[test]
fn a_member_that_shows_up_just_after_the_election_breaks_the_session() {
    let mut story = Story::vouched();
    story.elect(2);
    let action = story.round(&story.answers(&[2, 3]), ROUND);
    assert_eq!((action, story.name()), (Some(Action::Repeat), None));
    story.assert_breaks(&[11, 2, 3]);
}

#[test]
fn an_absent_member_may_return_with_an_election_unless_it_was_the_leader() {
    let mut story = Story::vouched();
    story.assert_continues(&[1, 2]);
    story.elect(2);
    story.assert_continues(&[1, 2, 13]);

    story.assert_continues(&[1, 13]);
    story.elect(1);
    story.assert_breaks(&[1, 12, 13]);
}

#[test]
fn a_second_leader_in_one_term_breaks_the_session() {
    let mut story = Story::vouched();
    story.leader = NO_LEADER;
    story.assert_undecided(&[2, 3]);
    story.leader = 2;
    story.assert_breaks(&[1, 2, 3]);
}

#[test]
fn members_that_disagree_confirm_nothing() {
    let mut story = Story::vouched();
    let mut answers = story.answers(&[1, 2, 13]);
    answers[2].voters = 1;
    assert_eq!((story.round(&answers, ROUND), story.name()), (None, None));
}

#[test]
fn a_client_that_sees_the_revision_go_back_accepts_nobodys_word() {
    let mut story = Story::vouched();
    let mut response = story.response(1);
    response.revision += 1;
    story.machine.observe(&response);
    story.elect(2);
    assert_eq!(story.rounds(&[2, 3]), story.rename());
    assert_eq!(story.name(), None);
}

#[test]
fn an_election_ends_the_session_if_a_member_may_have_taken_a_snapshot() {
    for (snapshots, expected) in [
        (Some(0), None),
        (Some(1), Some(Action::Ask)),
        (None, Some(Action::Ask)),
    ] {
        for survivors in [[2, 3], [1, 3]] {
            let mut story = Story::vouched();
            (story.term, story.leader) = (3, 3);
            let mut answers = story.answers(&survivors);
            answers[0].snapshots = snapshots;
            assert_eq!(story.round(&answers, ROUND), Some(Action::Repeat));
            assert_eq!(story.round(&answers, ROUND), expected);
        }
    }
}
