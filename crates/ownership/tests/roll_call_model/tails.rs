//! Flushes that an owner and its sync standbys make durable at the same time. `src/tail.rs` has the rules.

use tidewater_ownership::{CopyId, DiskRecord, Position, TailTrust};

use crate::scenario::{Flaw, HostId, Scenario};
use crate::world::{LocalCopy, World, host_id};

impl LocalCopy {
    /// `Volume::furthest_position`.
    pub(crate) fn furthest(&self, record: &DiskRecord) -> Position {
        record.furthest(
            self.id,
            self.position,
            self.tail.filter(|_| self.shows_tail),
        )
    }

    /// Makes the writes beyond the stored position a doubtful tail, as a restart does.
    pub(crate) fn forget_unstored_position(&mut self) {
        if let Some(stored) = self.stored_position.take() {
            let heard = std::mem::replace(&mut self.position, stored);
            self.tail = self.tail.max(Some(heard));
        }
    }

    /// Returns the lowest position that `replica` can have stored once this owner has answered a flush of
    /// all its writes, unless that is the owner's own.
    pub(crate) fn leaves_stored(&self, replica: &Self, scenario: &Scenario) -> Option<Position> {
        let stored = replica.stored_position.unwrap_or(replica.position);
        let needed = (self.memory.tail_trust).must_be_stored(self.position.sequence);
        let is_enough = stored.sequence >= needed || scenario.flaw == Some(Flaw::TailTrustedAtOnce);
        let is_awaited = self.awaited().any(|awaited| awaited == replica.id);
        (scenario.has_tails && is_awaited && is_enough && stored.lacks_tail(self.position))
            .then_some(stored)
    }

    /// Follows the note of a standby as in sync.
    pub(crate) fn trust_tails(&mut self, scenario: &Scenario) {
        if scenario.has_tails {
            self.memory.tail_trust = TailTrust::After(self.position.sequence);
        }
    }
}

impl World {
    /// The standby syncs a write that its owner then loses with its power. No guest hears of it.
    pub(crate) fn cut_power_in_flush(
        &mut self,
        owner: CopyId,
        standby: CopyId,
        scenario: &Scenario,
    ) -> Option<()> {
        self.mirror(owner, standby, scenario)?;
        let write = self.ledger.next_write();
        self.ledger.unlogged |= write;
        let ahead = self.copy_mut(standby);
        ahead.writes |= write;
        ahead.tail = Some(Position {
            sequence: ahead.position.sequence.next(),
            ..ahead.position
        });
        self.reboot(self.find(owner)?.0, scenario);
        Some(())
    }

    /// `copy/interrupted.rs`: an owner on `host` that `record` approves takes its standbys' tails over. It waits for one
    /// that cannot be opened, and at worst reaches none after a waiver.
    pub(crate) fn take_tails_over(
        &mut self,
        host: HostId,
        record: &DiskRecord,
        scenario: &Scenario,
    ) -> Option<()> {
        let owner = self.find(record.owner.copy).filter(|(at, owner)| {
            let epoch = owner.machine.epochs().won;
            *at == host
                && owner.doubt().is_some()
                && record.approves_owner(owner.doubt())
                && owner.notes.may_have_trusted_tail(epoch)
                && !record.gaps.has_overruled_since(epoch)
        });
        if !scenario.has_tails || owner.is_none() || scenario.flaw == Some(Flaw::TailNotTakenOver) {
            return Some(());
        }
        for (at, must_answer) in record.tail_holders() {
            let unreadable = self.hosts[host_id(&at.host)].unreadable.as_ref();
            if let Some(silent) = unreadable.filter(|it| it.id == at.copy) {
                (!must_answer).then_some(())?;
                self.ledger.was_overruled |= silent.tail.is_some();
            }
            let Some((_, &LocalCopy { tail, writes, .. })) = self.find(at.copy) else {
                continue;
            };
            let position = self.copy(record.owner.copy).position;
            if tail.is_some_and(|tail| position.lacks_tail(tail)) {
                self.copy_mut(record.owner.copy).writes |= writes;
            }
        }
        Some(())
    }
}
