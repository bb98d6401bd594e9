//! Model-checks that a guest on a plain export needs a sign of life on a new route only if its stamp has changed.
//!
//! The disk passes between two hosts by handoffs and failovers. Handoffs are aborted, stamps arrive late or never, and
//! an agent forgets all. A guest on a third host may die at any time. A newcomer begins at one of the two, even before that
//! owns the disk or after, and is served whenever it does.

use stateright::{Checker, Model, Property};
use tidewater_ownership::{Epoch, HostName, Newcomers, Stamp, Stamps};

const IN_ORDER: &str = "a dead guest's write does not land after its successor's";
const LAST_EPOCH: Epoch = Epoch(4);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Search {
    /// There are only handoffs, aborted or not, whose stamps arrive in time.
    Calm,
    Faults,
    /// Also, the source sends its stamps before it has closed its gate.
    EarlyStamps,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Newcomer {
    #[default]
    Absent,
    /// It has begun at this host, after the guest's death.
    Waiting(usize),
    Served,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    hosts: [Newcomers; 2],
    won: [Epoch; 2],
    owner: usize,
    is_closed: bool,
    sent: Vec<(usize, Epoch, Stamps)>,
    last_stamp: u64,
    /// The host at which the guest has a session, and whether that would still serve its write.
    session: Option<(usize, bool)>,
    has_route: bool,
    stamp: Option<Stamp>,
    is_proved: bool,
    probes: u8,
    is_dead: bool,
    has_restarted: bool,
    newcomer: Newcomer,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    OpenSession,
    AskForStamp,
    Probe,
    Die,
    Begin(usize),
    Serve,
    CutOver,
    Deliver(usize),
    Win(usize),
    Restart(usize),
}

fn name(host: &str) -> HostName {
    host.parse().expect("it is a name")
}

impl World {
    /// Returns `None` if the step cannot be taken.
    fn take(&mut self, search: Search, step: Step) -> Option<()> {
        let (owner, epoch) = (self.owner, self.won[self.owner]);
        let random = || {
            self.last_stamp += 1;
            Stamp(self.last_stamp)
        };
        let only_if = |condition: bool| condition.then_some(());
        match step {
            Step::OpenSession => (self.session, self.has_route) = (Some((owner, true)), false),
            Step::AskForStamp => {
                let (host, _) = self.session.filter(|_| !self.has_route)?;
                let stamp = self.hosts[host].stamp(self.won[host], &name("guest"), random);
                self.is_proved &= stamp.is_some() && stamp == self.stamp;
                (self.stamp, self.has_route) = (stamp, true);
            }
            Step::Probe => {
                only_if(self.has_route && !self.is_proved && !self.is_dead)?;
                self.is_proved = true;
                self.probes += u8::from(search == Search::Calm);
            }
            Step::Die => self.is_dead = true,
            Step::Begin(host) => {
                only_if(self.is_dead && self.newcomer == Newcomer::Absent)?;
                self.hosts[host].note(name("newcomer"));
                self.newcomer = Newcomer::Waiting(host);
                self.end_session_at(host);
            }
            Step::Serve => {
                only_if(self.newcomer == Newcomer::Waiting(owner) && !self.is_closed)?;
                self.newcomer = Newcomer::Served;
            }
            Step::CutOver => {
                only_if(!self.is_closed && self.sent.iter().all(|it| it.1 < epoch))?;
                (self.sent).push((1 - owner, epoch, self.hosts[owner].end(epoch, random)?));
                self.is_closed = search != Search::EarlyStamps;
            }
            Step::Deliver(index) => {
                let (to, ended, stamps) = self.sent.remove(index);
                self.hosts[to].inherit(ended, stamps);
            }
            Step::Win(host) => {
                let is_orderly = self.is_closed && self.sent.is_empty();
                only_if(epoch < LAST_EPOCH && (is_orderly || search != Search::Calm))?;
                (self.owner, self.won[host], self.is_closed) = (host, epoch.next(), false);
                self.end_session_at(1 - host);
            }
            Step::Restart(host) => {
                // A newcomer would lose its connection, which is the same as if it had not come yet.
                only_if(self.newcomer != Newcomer::Waiting(host) && epoch < LAST_EPOCH)?;
                only_if(!std::mem::replace(&mut self.has_restarted, true))?;
                self.hosts[host] = Newcomers::default();
                self.end_session_at(host);
                if host == owner {
                    (self.won[host], self.is_closed) = (epoch.next(), false);
                }
            }
        }
        Some(())
    }

    fn end_session_at(&mut self, host: usize) {
        if let Some((at, is_served)) = &mut self.session {
            *is_served &= *at != host;
        }
    }

    fn can_write(&self) -> bool {
        self.has_route
            && self.is_proved
            && !self.is_closed
            && self.session == Some((self.owner, true))
    }
}

impl Model for Search {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World {
            won: [Epoch(1), Epoch(0)],
            ..World::default()
        }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([OpenSession, AskForStamp, Probe, CutOver, Win(0), Win(1)]);
        steps.extend((0..world.sent.len()).map(Deliver));
        if *self != Self::Calm {
            steps.extend([Die, Begin(0), Begin(1), Serve, Restart(0), Restart(1)]);
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        next.take(*self, step).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(IN_ORDER, |_, world: &World| {
                !(world.can_write() && world.newcomer == Newcomer::Served)
            }),
            Property::always("handoffs cost no probe", |_, world: &World| {
                world.probes <= 1
            }),
            Property::sometimes("the guest writes in the last epoch", |_, world: &World| {
                world.can_write() && world.won[world.owner] == LAST_EPOCH
            }),
        ]
    }
}

#[test]
fn a_guest_is_probed_after_every_newcomer_and_after_no_handoff() {
    for search in [Search::Calm, Search::Faults] {
        search.checker().spawn_bfs().join().assert_properties();
    }
}

#[test]
fn stamps_that_are_sent_before_the_gate_closes_let_a_dead_guest_write() {
    let found = stateright::HasDiscoveries::AllOf([IN_ORDER].into());
    let checker = Search::EarlyStamps.checker().finish_when(found);
    checker.spawn_bfs().join().assert_any_discovery(IN_ORDER);
}
