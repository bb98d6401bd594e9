//! The searches of the fence's model: those that must keep every promise, and those with a flaw.

use stateright::{Checker, HasDiscoveries, Model};
use tidewater_ownership::AttachMode;

use super::{CONFIRMED, CURRENT, Flaw, IN_ORDER, Search, Succession};

const TWO_MIGRATIONS: &[AttachMode] = &[
    AttachMode::Exclusive,
    AttachMode::Migrating,
    AttachMode::Migrating,
];

impl Search {
    /// A guest migrates from ash to birch, and is then started on cedar by force.
    fn migration_then_force(succession: Succession) -> Self {
        Self {
            succession,
            modes: &[
                AttachMode::Exclusive,
                AttachMode::Migrating,
                AttachMode::Force,
            ],
            has_reads: false,
            attached_at_start: 0,
            may_crash: true,
            may_detach: false,
            flaw: None,
        }
    }

    /// The guest on birch may have migrated from ash, or may be a second boot.
    fn migration_or_second_boot(succession: Succession) -> Self {
        Self {
            modes: &[AttachMode::Exclusive, AttachMode::Migrating],
            has_reads: true,
            ..Self::migration_then_force(succession)
        }
    }

    fn keeps_every_promise(self) {
        let done = self
            .checker()
            .finish_when(HasDiscoveries::AnyFailures)
            .spawn_bfs()
            .join();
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

#[test]
fn a_migration_and_a_forced_attachment_fence_through_a_change_of_owner_and_a_crash() {
    for succession in [Succession::Move, Succession::Promotion] {
        Search::migration_then_force(succession).keeps_every_promise();
    }
}

#[test]
fn two_migrations_fence_through_a_change_of_owner_and_a_crash() {
    for succession in [Succession::Move, Succession::Promotion] {
        Search {
            modes: TWO_MIGRATIONS,
            ..Search::migration_then_force(succession)
        }
        .keeps_every_promise();
    }
}

#[test]
fn a_second_boot_is_told_from_a_migration_through_a_change_of_owner_and_a_crash() {
    for succession in [Succession::Move, Succession::Promotion] {
        Search::migration_or_second_boot(succession).keeps_every_promise();
    }
}

#[test]
fn a_second_boot_is_told_from_a_migration_while_an_earlier_migration_is_undecided() {
    Search {
        modes: TWO_MIGRATIONS,
        attached_at_start: 3,
        may_crash: false,
        ..Search::migration_or_second_boot(Succession::Promotion)
    }
    .keeps_every_promise();
}

#[test]
fn two_newcomers_are_kept_apart_when_the_writer_is_detached() {
    Search {
        modes: TWO_MIGRATIONS,
        attached_at_start: 3,
        may_crash: false,
        may_detach: true,
        ..Search::migration_or_second_boot(Succession::Promotion)
    }
    .keeps_every_promise();
}

#[test]
fn a_fence_that_ignores_writes_in_progress_is_confirmed_too_soon() {
    let flaw = Some(Flaw::ForgetWritesInProgress);
    Search {
        flaw,
        ..Search::migration_then_force(Succession::Move)
    }
    .breaks(CONFIRMED);
}

#[test]
fn a_new_owner_that_opens_before_it_learns_the_fences_lets_an_old_guest_write() {
    let flaw = Some(Flaw::OpenBeforeLearning);
    Search {
        flaw,
        ..Search::migration_then_force(Succession::Promotion)
    }
    .breaks(IN_ORDER);
}

#[test]
fn a_fence_that_ignores_reads_lets_a_second_boot_write() {
    let flaw = Some(Flaw::IgnoreReads);
    Search {
        flaw,
        ..Search::migration_or_second_boot(Succession::Move)
    }
    .breaks(CURRENT);
}
