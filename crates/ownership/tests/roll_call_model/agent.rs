//! What an agent does around the shipped `OwnershipMachine`.
//!
//! The comments name the code in `crates/agent` that each function stands for.

use tidewater_ownership::{
    Action, CopyId, DiskRecord, Epoch, Event, Mode, MoveStats, Position, Role, TailTrust,
};

use crate::scenario::{Flaw, HostId, Scenario};
use crate::shared::Shared;
use crate::world::{LocalCopy, World, host_id, location};

impl LocalCopy {
    /// Passes `event` to the machine, and carries out its actions.
    pub(crate) fn raise(&mut self, event: Event) {
        for action in self.machine.step(event) {
            match action {
                Action::CompareAndSwap(change) => self.memory.request = Some(change),
                Action::Open(epoch) => {
                    self.end_doubt();
                    self.position.epoch = epoch;
                    self.has_point = false;
                    (self.stored_position, self.tail) = (None, None);
                    self.memory.tail_trust = TailTrust::Withheld;
                    self.has_proof = true;
                    self.memory.has_opened = true;
                    self.memory.awaited = None;
                    self.memory.awaited_replacement = None;
                }
                Action::Refuse => self.memory = Default::default(),
                Action::EndInbound | Action::Persist(_) | Action::Drain | Action::Resume => {}
            }
        }
    }

    /// `copy/task/reconcile.rs` and `copy/notes.rs`.
    fn reconcile(&mut self, record: &DiskRecord, has_move_ended: bool) {
        self.attachments = self.attachments.merge(&record.attachments);
        let is_named_owner = record.role(self.id) == Some(Role::Owner);
        if is_named_owner && !record.approves_owner(self.doubt()) {
            return;
        }
        self.raise(Event::RecordReceived(record.clone()));
        self.stop_waiting_for_retired(record);
        self.kept = self.kept.or(record.keep_reason(self.id));
        let is_owner =
            is_named_owner && self.memory.has_opened && record.epoch == self.machine.epochs().won;
        let is_listed = |noted: &_| record.replica_locations().any(|listed| listed == noted);
        let notes = &mut self.notes;
        if record.provisional.is_none() {
            notes.gaps = record.gaps.overruled();
        }
        let has_news = has_move_ended
            || record.abandoned_replicas().next().is_some()
            || !notes.replicas.iter().all(is_listed);
        if is_owner && record.mark() >= notes.seen && has_news {
            notes.replicas.retain(is_listed);
            notes.seen = record.mark();
        } else if is_owner && notes.seen == Default::default() {
            notes.seen.generation = record.mark().generation;
        }
    }

    /// `machine/enrollment.rs` in this crate.
    fn stop_waiting_for_retired(&mut self, record: &DiskRecord) {
        let memory = &mut self.memory;
        if let Some((old, new)) = memory.awaited.zip(memory.awaited_replacement)
            && record.owner.copy == self.id
            && record.epoch == self.machine.epochs().won
            && let Some(remaining) = record.remaining_standby(old, new, memory.request.is_some())
        {
            (memory.awaited, memory.awaited_replacement) = (Some(remaining), None);
            memory.tail_trust.renew(self.position.sequence);
        }
    }

    pub(crate) fn awaited(&self) -> impl Iterator<Item = CopyId> {
        (self.memory.awaited.into_iter()).chain(self.memory.awaited_replacement)
    }
}

impl World {
    /// `host/disk.rs`: the host receives the record, and makes and deletes copies as that says.
    pub(crate) fn receive_record(&mut self, host: HostId, scenario: &Scenario) -> Option<()> {
        let record = self.settled()?.clone();
        let is_listed = record.hosts().any(|listed| host_id(listed) == host);
        if !is_listed && self.hosts[host].copies.is_empty() {
            return None;
        }
        self.take_tails_over(host, &record, scenario)?;
        let ending = self.ledger.last_ending;
        let earlier = self.hosts[host].record.replace(record.clone());
        let job = earlier.and_then(|earlier| earlier.moving.clone());
        let ending = ending.filter(|ending| job.as_ref().is_some_and(|job| job.id == ending.id));
        let current = record.moving.as_ref().map(|job| job.id);
        let has_move_ended = job.as_ref().is_some_and(|job| Some(job.id) != current);

        let mut discarded = Vec::new();
        for (at, role) in record.copies().filter(|(at, _)| host_id(&at.host) == host) {
            let is_wanted = (matches!(role, Role::Standby | Role::Incoming)
                && (record.provisional.is_none() || record.is_rebuilding(at.copy)))
                || record.epoch == Epoch::UNINITIALIZED;
            let unreadable = self.hosts[host].unreadable.as_ref();
            if unreadable.is_some_and(|copy| copy.id == at.copy) {
                continue;
            }
            if role == Role::Discarded {
                discarded.push(at.copy);
            } else if is_wanted && self.find(at.copy).is_none() {
                let new = LocalCopy::new(at.copy, self.approvals);
                self.hosts[host].copies.push(new);
            }
        }
        for copy in &mut self.hosts[host].copies {
            // What the move's source and destination store about it.
            let stored = |copy: &LocalCopy| {
                let to = &job.as_ref()?.to;
                let is_noted = copy.notes.replicas.contains(to);
                (is_noted || copy.id == to.copy).then(|| copy.machine.is_live())
            };
            let before = (stored(copy), copy.notes.seen);
            copy.reconcile(&record, has_move_ended);
            if (stored(copy), copy.notes.seen) != before && record.moving.is_none() {
                copy.seen_ending = ending.or(copy.seen_ending);
            }
        }
        for id in discarded {
            self.delete_unless_overlooked(host, id, &record);
        }
        Some(())
    }

    fn delete_unless_overlooked(&mut self, host: HostId, id: CopyId, record: &Shared<DiskRecord>) {
        if let Some((_, copy)) = self.find(id) {
            if record.overlooks(
                id,
                copy.machine.epochs().won,
                copy.furthest(record),
                copy.kept,
            ) {
                return;
            }
            self.check_deletion(id);
            self.hosts[host].copies.retain(|copy| copy.id != id);
        }
        self.release(id);
    }

    /// Returns whether a stream from `source` to `replica` would be accepted now.
    /// `peer/authorize.rs` and `copy/inbound.rs`.
    pub(crate) fn can_stream(&self, source: CopyId, replica: CopyId) -> bool {
        let (Some(ours), Some(theirs)) = (self.record_at(source), self.record_at(replica)) else {
            return false;
        };
        let (from, to) = (self.copy(source), self.copy(replica));
        let epoch = from.machine.epochs().won;
        from.memory.has_opened
            && theirs.owner.copy == source
            // A provisional record allows no new stream, but a copy not in doubt may have an old one.
            && !(theirs.provisional.is_some() && to.is_in_doubt)
            && theirs.replica_locations().any(|listed| listed.copy == replica)
            && !ours.gaps.contain(to.furthest(ours))
            && to.position.epoch <= epoch.max(theirs.epoch)
            && to.machine.accepts_stream(epoch)
    }

    /// Brings `replica` up to date. `copy/outbound.rs`.
    pub(crate) fn mirror(
        &mut self,
        source: CopyId,
        replica: CopyId,
        scenario: &Scenario,
    ) -> Option<()> {
        self.can_stream(source, replica).then_some(())?;
        let record = self.record_at(source)?;
        let (mark, is_provisional) = (record.mark(), record.provisional.is_some());
        let noted = location(self.find(replica)?.0, replica);
        let from = self.copy_mut(source);
        if !from.notes.replicas.contains(&noted) && scenario.flaw != Some(Flaw::NoNotes) {
            // An owner starts nothing new under a provisional record.
            (!is_provisional).then_some(())?;
            from.notes.replicas.push(noted);
            from.notes.seen = mark;
        }
        let (writes, position) = (from.writes, from.position);
        let stored = self
            .copy(source)
            .leaves_stored(self.copy(replica), scenario);
        self.check_overwrite(replica, writes);
        let record = self.record_at(replica)?;
        let is_standby = record.role(replica) == Some(Role::Standby) || record.is_awaited(replica);
        let proven = position.epoch.min(record.epoch);
        let to = self.copy_mut(replica);
        to.raise(Event::Connected(proven));
        to.end_doubt();
        (to.writes, to.position, to.has_point) = (writes, position, is_standby);
        (to.stored_position, to.tail) = (stored, None);
        to.shows_tail = scenario.flaw != Some(Flaw::TailNotKept);
        Some(())
    }

    /// The owner makes guests wait for its sync standby, and asks for the mark. `copy/task/standby.rs`.
    pub(crate) fn enroll(&mut self, owner: CopyId, scenario: &Scenario) -> Option<()> {
        let listed = self.record_at(owner)?.standby.as_ref()?;
        let standby = listed.location.copy;
        let memory = &self.copy(owner).memory;
        let is_due = memory.awaited.is_none() && memory.request.is_none();
        (is_due && listed.mode == Mode::Sync).then_some(())?;
        self.mirror(owner, standby, scenario)?;
        let copy = self.copy_mut(owner);
        let at = copy.position;
        copy.memory.awaited = Some(standby);
        copy.notes.in_sync = Some((standby, at.epoch));
        copy.trust_tails(scenario);
        copy.raise(Event::StandbyCaughtUp { standby, at });
        Some(())
    }

    /// An owner whose guests wait for its standby asks for a mark that the record lacks. That is the
    /// standby's own, or else its replacement's. `machine/enrollment.rs` in this crate.
    pub(crate) fn enroll_again(&mut self, owner: CopyId, scenario: &Scenario) -> Option<()> {
        let listed = self.record_at(owner)?.standby.as_ref()?;
        let enrolled = listed.enrolled_replacement().map(|it| it.location.copy);
        let copy = self.copy(owner);
        let (memory, epoch) = (&copy.memory, copy.machine.epochs().won);
        let is_due = memory.awaited == Some(listed.location.copy)
            && (memory.awaited_replacement).is_none_or(|awaited| Some(awaited) == enrolled)
            && memory.request.is_none();
        is_due.then_some(())?;
        let is_listed = |mark: Option<Position>| mark.is_some_and(|mark| mark.epoch == epoch);
        let standby = match is_listed(listed.in_sync_from) {
            false => listed.location.copy,
            true => {
                enrolled.filter(|_| !is_listed(listed.replacement().and_then(|it| it.mark())))?
            }
        };
        // The confirmation needs every standby that guests wait for.
        let awaited = Vec::from_iter(copy.awaited().chain([standby]));
        self.copy_mut(owner).memory.tail_trust = TailTrust::Withheld;
        for awaited in awaited {
            self.mirror(owner, awaited, scenario)?;
        }
        let copy = self.copy_mut(owner);
        let at = copy.position;
        if Some(standby) == enrolled {
            copy.memory.awaited_replacement = enrolled;
        }
        copy.notes.in_sync = Some((standby, at.epoch));
        copy.trust_tails(scenario);
        copy.raise(Event::StandbyCaughtUp { standby, at });
        Some(())
    }

    /// The source closes its gate and sends the cutover, which may be lost.
    pub(crate) fn hand_over(
        &mut self,
        source: CopyId,
        arrives: bool,
        scenario: &Scenario,
    ) -> Option<()> {
        let job = self.record_at(source)?.moving.clone()?;
        let copy = self.copy(source);
        (copy.memory.request.is_none() && self.has_drained(copy)).then_some(())?;
        self.mirror(source, job.to.copy, scenario)?;
        let copy = self.copy_mut(source);
        let from = copy.machine.epochs().won;
        copy.raise(Event::StartHandoff);
        copy.raise(Event::Drained);
        copy.memory.is_handing_over = true;
        let destination = self.copy_mut(job.to.copy);
        destination.raise(Event::Prepare(from));
        if arrives {
            destination.stored_position = None;
            destination.raise(Event::Cutover {
                from,
                id: job.id,
                move_stats: MoveStats::default(),
            });
        }
        Some(())
    }

    /// The standby fences the owner, and asks for the disk.
    pub(crate) fn fail_over(&mut self, standby: CopyId) -> Option<()> {
        let record = self.record_at(standby)?;
        let job = record.moving.as_ref()?;
        (job.to.copy == standby && self.is_current(standby)).then_some(())?;
        let (from, id) = (record.epoch, job.id);
        let copy = self.copy_mut(standby);
        copy.stored_position = None;
        copy.raise(Event::OwnerSilent { from });
        copy.raise(Event::OwnerFenced {
            from,
            id,
            lost_writes: false,
        });
        Some(())
    }

    /// The new copy fetches the standby's recovery point, and asks for the disk. `copy/rebuild.rs`.
    pub(crate) fn rebuild(&mut self, new: CopyId) -> Option<()> {
        let record = self.record_at(new)?;
        let (standby, epoch) = (record.in_sync()?.copy, record.epoch);
        let is_asked = |record: &DiskRecord| record.is_rebuilding(new) && record.epoch == epoch;
        let is_idle = self.copy(new).machine.is_idle_replica();
        (is_idle && is_asked(record)).then_some(())?;
        if !self.copy(new).has_point {
            (is_asked(self.record_at(standby)?) && self.is_current(standby)).then_some(())?;
            let lender = self.copy_mut(standby);
            lender.raise(Event::Connected(epoch.next()));
            lender.machine.accepts_stream(epoch.next()).then_some(())?;
            lender.stored_position = None;
            let (writes, position) = (lender.writes, lender.tail.unwrap_or(lender.position));
            let copy = self.copy_mut(new);
            (copy.writes, copy.position, copy.has_point) = (writes, position, true);
            copy.was_rebuilt = true;
        }
        self.copy_mut(new).raise(Event::Rebuilt(epoch));
        Some(())
    }

    /// `is_current` in `copy/task/standby.rs`.
    fn is_current(&self, standby: CopyId) -> bool {
        let listed = self.record_at(standby).and_then(|record| {
            let listed = record.standby.as_ref()?;
            listed.in_sync_from
        });
        let copy = self.copy(standby);
        let is_as_listed = |listed: Position| copy.has_point && copy.position >= listed;
        listed.is_some_and(is_as_listed) && !copy.is_in_doubt
    }

    /// Returns whether `copy` can reply to a guest's next request.
    pub(crate) fn can_answer(&self, copy: &LocalCopy) -> bool {
        copy.machine.serving().is_some()
            && copy
                .awaited()
                .all(|standby| self.can_stream(copy.id, standby))
    }

    /// Returns whether `copy` serves, and has replied to every write that it holds.
    pub(crate) fn has_drained(&self, copy: &LocalCopy) -> bool {
        self.can_answer(copy)
            && copy
                .awaited()
                .all(|standby| self.copy(standby).position == copy.position)
    }
}
