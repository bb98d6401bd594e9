//! The searches of the fence's models: those that must keep every promise, and those with a flaw.

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, HasDiscoveries, Model};
use tidewater_ownership::AttachMode;

use super::memory::{CURRENT, FENCED, Guests, Route, Weakness};
use super::{CONFIRMED, Flaw, IN_ORDER, Search, Succession, story};

/// Runs a model's search.
trait Searchable:
    Model<State: Clone + Debug + Hash + PartialEq + Send + Sync, Action: Clone + Debug + PartialEq>
    + Send
    + Sync
    + 'static
{
    fn keeps_every_promise(self) {
        let checker = self.checker().finish_when(HasDiscoveries::AnyFailures);
        let done = checker.spawn_bfs().join();
        let test = std::thread::current();
        println!(
            "{}: {} states",
            test.name().unwrap_or_default(),
            done.unique_state_count()
        );
        done.assert_properties();
    }

    /// Prints a shortest way to break the promise.
    fn breaks(self, promise: &'static str) {
        let found = HasDiscoveries::AllOf([promise].into());
        let done = self.checker().finish_when(found).spawn_bfs().join();
        println!(
            "not kept: {promise}\n{}",
            done.assert_any_discovery(promise)
        );
    }
}

impl Searchable for Search {}
impl Searchable for Guests {}

fn search(succession: Succession, last: AttachMode, flaw: Option<Flaw>) -> Search {
    Search {
        succession,
        story: story(last),
        flaw,
    }
}

#[test]
fn a_migration_and_a_forced_attachment_fence_through_a_change_of_owner_and_a_crash() {
    for succession in [Succession::Move, Succession::Promotion] {
        search(succession, AttachMode::Force, None).keeps_every_promise();
    }
}

#[test]
fn two_migrations_fence_through_a_change_of_owner_and_a_crash() {
    for succession in [Succession::Move, Succession::Promotion] {
        search(succession, AttachMode::Successor, None).keeps_every_promise();
    }
}

#[test]
fn a_fence_that_ignores_writes_in_progress_is_confirmed_too_soon() {
    let flaw = Some(Flaw::ForgetWritesInProgress);
    search(Succession::Move, AttachMode::Force, flaw).breaks(CONFIRMED);
}

#[test]
fn a_new_owner_that_opens_before_it_learns_the_fences_lets_an_old_guest_write() {
    let flaw = Some(Flaw::OpenBeforeLearning);
    search(Succession::Promotion, AttachMode::Force, flaw).breaks(IN_ORDER);
}

const WITHOUT_FAULTS: Guests = Guests {
    attachments: 3,
    processes: 4,
    has_faults: false,
    route: Route::Nbd,
    weakness: None,
};
const WITH_FAULTS: Guests = Guests {
    attachments: 2,
    processes: 3,
    has_faults: true,
    route: Route::Nbd,
    weakness: None,
};

#[test]
fn no_process_writes_from_an_outdated_cache() {
    WITHOUT_FAULTS.keeps_every_promise();
}

#[test]
fn no_process_writes_from_an_outdated_cache_through_a_restore_and_a_change_of_owner() {
    WITH_FAULTS.keeps_every_promise();
}

#[test]
fn each_rule_about_runs_and_handovers_is_needed() {
    for weakness in [
        Weakness::SharedRun,
        Weakness::UncheckedMemory,
        Weakness::HandoverAtExit,
        Weakness::HandoverAtFirstRequest,
        Weakness::UnnamedSource,
        Weakness::UnnamedSuccessor,
        Weakness::SaveMemory,
    ] {
        println!("{weakness:?}");
        let weakness = Some(weakness);
        Guests {
            weakness,
            ..WITHOUT_FAULTS
        }
        .breaks(CURRENT);
    }
}

#[test]
fn each_rule_about_storing_runs_is_needed() {
    for weakness in [
        Weakness::UnstoredRun,
        Weakness::UnreportedList,
        Weakness::LateStandby,
    ] {
        println!("{weakness:?}");
        let weakness = Some(weakness);
        Guests {
            weakness,
            ..WITH_FAULTS
        }
        .breaks(CURRENT);
    }
}

/// A small search, in which the guests come by `route`.
fn by(route: Route, has_faults: bool, weakness: Option<Weakness>) -> Guests {
    Guests {
        attachments: if has_faults { 2 } else { 3 },
        processes: if has_faults { 2 } else { 3 },
        has_faults,
        route,
        weakness,
    }
}

#[test]
fn a_fenced_guest_stays_fenced_and_an_idle_one_keeps_its_disk() {
    for route in [
        Route::VhostUser,
        Route::Tcp(0b101),
        Route::Tcp(0b010),
        Route::Tcp(0b111),
    ] {
        for has_faults in [false, true] {
            println!("{route:?}, with faults: {has_faults}");
            by(route, has_faults, None).keeps_every_promise();
        }
    }
}

#[test]
fn each_rule_about_guests_that_may_still_be_there_is_needed() {
    by(Route::VhostUser, false, Some(Weakness::RebootAfterFence)).breaks(FENCED);
    Guests {
        attachments: 3,
        ..by(Route::VhostUser, true, Some(Weakness::UnstoredGuests))
    }
    .breaks(FENCED);
    by(Route::VhostUser, false, Some(Weakness::BelievedHangUp)).breaks(FENCED);
    by(Route::Tcp(0b111), false, Some(Weakness::UnnotedWrite)).breaks(CURRENT);
    by(Route::Tcp(0b001), false, Some(Weakness::GoneWhenIdle)).breaks(CURRENT);
    by(Route::Tcp(0b111), false, Some(Weakness::IgnoredGoodbye)).breaks(CURRENT);
}
