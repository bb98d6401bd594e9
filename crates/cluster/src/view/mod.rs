//! The controller's state, and the read-only view of it that the other modules work from.
//!
//! The state has two parts. The *catalog* is a cache of the registry, which every controller keeps.
//! The *fleet* is what the hosts have reported, which only the leader has and which is lost with
//! it.

mod copies;
mod domains;
mod drives;
mod names;
mod questions;
mod soundness;
mod space_policy;

use std::sync::Arc;

use jiff::SignedDuration;
use tidewater_api::agent::{CopyReport, CopyState, MonotonicTimestamp, MoveReport};
use tidewater_api::{Filling, Waiting};
use tidewater_ownership::{
    self as ownership, CopyLocation, DiskName, DiskRecord, Epoch, HostName, MoveId, Position,
};

pub use self::copies::{has_found_no_copy, reported_copies};
pub use self::domains::namesake_problem;
pub use self::drives::{
    drive_problem, find_drive, has_drives, hung_drive, hung_drive_of_fill, hung_drive_of_unmade,
    is_drive_cordoned, lacks_index, may_be_on_missing_drive, missing_drives, reported_drives,
};
pub use self::names::{disputes, is_disputed, own_name, spare_name};
pub use self::questions::FORGOTTEN_SECONDS;
use self::questions::SoundnessQuestions;
pub use self::soundness::{
    ANSWER_SECONDS, Flaw, Soundness, examination, flaws, may_hold_data, owner_flaw,
    owner_flaw_beside, soundness,
};
pub use self::space_policy::{Overcommit, Policy};
use crate::failure::{ApiError, ApiResult};
use crate::fleet::{Fleet, HostStatus, LIBVIRT_UP_SECONDS, LibvirtStatus, Seconds, UP_SECONDS};
use crate::store::{Catalog, HostEntry, Intent, MoveEntry, RegistryUpdate, Versioned};

/// Everything that a controller knows. It is read through [`State::at`]. Each reader has a copy, so every part of it
/// must be cheap to clone, as `shared` explains.
#[derive(Clone, Debug)]
pub struct State {
    /// The cached registry. Only the registry watch changes it.
    pub catalog: Catalog,
    /// What the hosts have reported. It is empty unless this controller leads.
    pub fleet: Fleet,
    /// Which copies the leader's decisions are waiting to rely on.
    pub questions: Arc<SoundnessQuestions>,
    /// Whether this controller is the leader.
    pub leading: bool,
    /// Whether guests must use TLS, which the URIs that they are given have to say.
    pub uses_tls: bool,
    /// How long a host may be silent before it counts as waived, if an operator has set that.
    pub waive_after: Option<SignedDuration>,
    /// How long a standby may be out of service before it is replaced, unless that is never.
    pub replace_standby_after: Option<SignedDuration>,
    /// How long the waves of a rollout soak, if it does not say.
    pub soak: SignedDuration,
    pub space_policy: space_policy::Policy,
}

impl State {
    /// The state of a controller that has not loaded the registry yet.
    pub fn new(
        uses_tls: bool,
        waive_after: Option<SignedDuration>,
        replace_standby_after: Option<SignedDuration>,
        space_policy: space_policy::Policy,
    ) -> Self {
        let catalog = Catalog::default();
        Self {
            fleet: Fleet::new(&catalog),
            catalog,
            questions: Arc::default(),
            leading: false,
            uses_tls,
            waive_after,
            replace_standby_after,
            soak: SignedDuration::ZERO,
            space_policy,
        }
    }

    /// The cluster as this state describes it at the time `now` on the fleet's clock.
    pub fn at(&self, now: Seconds) -> Cluster<'_> {
        Cluster {
            catalog: &self.catalog,
            fleet: &self.fleet,
            questions: &self.questions,
            requested_at: None,
            now,
            leading: self.leading,
            uses_tls: self.uses_tls,
            waive_after: self.waive_after,
            replace_standby_after: self.replace_standby_after,
            soak: self.soak,
            space_policy: self.space_policy,
        }
    }

    /// The cluster as this state describes it at present.
    pub fn current(&self) -> Cluster<'_> {
        self.at(self.fleet.now())
    }
}

/// A read-only view of a [`State`] at one instant.
///
/// Its methods are the basic look-ups. Everything else is a function that takes a `Cluster`, does
/// no I/O, and measures timeouts from [`Cluster::now`]. Those functions read the wall clock only
/// for the times that people see, for retention and for the expiry of certificates.
#[derive(Clone, Copy, Debug)]
pub struct Cluster<'a> {
    pub catalog: &'a Catalog,
    pub fleet: &'a Fleet,
    pub questions: &'a SoundnessQuestions,
    /// When the request arrived that is being decided, if one is.
    pub requested_at: Option<MonotonicTimestamp>,
    /// The instant of this view, on the fleet's monotonic clock.
    pub now: Seconds,
    /// Whether this controller is the leader, and so receives the hosts' reports.
    pub leading: bool,
    pub uses_tls: bool,
    pub waive_after: Option<SignedDuration>,
    pub replace_standby_after: Option<SignedDuration>,
    pub soak: SignedDuration,
    pub space_policy: space_policy::Policy,
}

impl Cluster<'_> {
    /// The record of the disk with this name, or an error for the operator.
    pub fn record(&self, name: &DiskName) -> ApiResult<&Versioned<DiskRecord>> {
        (self.catalog.named(name)).ok_or_else(|| self.no_such_disk(name))
    }

    /// The error for a name that no disk has.
    pub fn no_such_disk(&self, name: &DiskName) -> ApiError {
        ApiError::not_found(match names::is_disputed(self, name) {
            true => format!(
                "two disks claim the name {name}, so it opens neither. `tidewater alerts` says how to give it to one"
            ),
            false => {
                format!("there is no disk {name}. `tidewater disk list` shows those there are")
            }
        })
    }

    /// The registry's entry for a host, or an error for the operator.
    pub fn host_entry(&self, name: &HostName) -> ApiResult<&Versioned<HostEntry>> {
        self.catalog.hosts.get(name).ok_or_else(|| {
            ApiError::not_found(format!(
                "there is no host {name}. `tidewater host list` shows those whose agents have joined"
            ))
        })
    }

    /// Whether nothing is to be placed on `host`, because it is set aside, is being emptied or patched, or is not registered.
    pub fn is_closed(&self, host: &HostName) -> bool {
        self.is_set_aside(host)
            || self.catalog.emptying(host).is_some()
            || self.catalog.rollouts.is_patching(host)
    }

    /// Whether `host` takes only what an operator sends there by name, because it is cordoned or soaks.
    pub fn is_set_aside(&self, host: &HostName) -> bool {
        self.catalog.hosts.get(host).is_none_or(|it| it.cordoned) || self.is_soaking(host)
    }

    /// Whether `host` has had a patch that is still on trial.
    pub fn is_soaking(&self, host: &HostName) -> bool {
        (self.catalog.rollouts.active()).any(|it| it.is_soaking(host, self.soak))
    }

    /// The latest report of `host`, however old it is.
    pub fn host_status(&self, host: &HostName) -> Option<&HostStatus> {
        self.fleet.hosts.get(host)
    }

    /// The report of the libvirt service on `host`, if it is recent and libvirt has answered the service.
    pub fn libvirt(&self, host: &HostName) -> Option<&LibvirtStatus> {
        let status = self.fleet.libvirt.get(host)?;
        (status.is_heard(self.now) && status.report.problem.is_none()).then_some(status)
    }

    /// Whether the libvirt service on `host` has had time to report to this leader, and there is no
    /// usable report.
    pub fn is_libvirt_down(&self, host: &HostName) -> bool {
        self.seconds_in_generation() >= LIBVIRT_UP_SECONDS && self.libvirt(host).is_none()
    }

    /// Whether `host` has reported recently. A new leader knows of no host that is up, so the
    /// opposite of this is not [`Cluster::is_known_down`].
    pub fn is_up(&self, host: &HostName) -> bool {
        self.host_status(host)
            .is_some_and(|status| status.is_up(self.now))
    }

    /// How long this leader has been able to receive reports without interruption. Until a host has
    /// had time to report, its silence means nothing.
    pub fn seconds_listening(&self) -> Seconds {
        self.now - self.fleet.listening_since
    }

    /// Whether `host` has had time to report to this leader, and has not done so recently.
    pub fn is_known_down(&self, host: &HostName) -> bool {
        self.fleet.is_known_down(host, self.now)
    }

    /// How long this leader has been able to receive reports in the registry's present generation.
    pub fn seconds_in_generation(&self) -> Seconds {
        self.seconds_listening()
            .min(self.now - self.fleet.generation_since)
    }

    /// Whether the latest report of `host` is known to have been made at `moment` or later.
    pub fn has_reported_since(&self, host: &HostName, moment: Seconds) -> bool {
        self.host_status(host)
            .is_some_and(|status| status.measured_since(moment))
    }

    /// Whether `host` has been asked to report at once, and no report has arrived since.
    pub fn owes_report(&self, host: &HostName) -> bool {
        self.fleet.report_asked_at.get(host) > self.host_status(host).map(|it| &it.received)
    }

    /// How long this leader has been listening for `host` in vain.
    pub fn seconds_silent(&self, host: &HostName) -> Seconds {
        let received = self.host_status(host).map_or(0.0, |status| status.received);
        self.seconds_listening().min(self.now - received)
    }

    /// Whether `host` is down, and was probably powered off on purpose. Either a rollout has handed it out, or it
    /// is cordoned, has no live copy, and had no guest when it was last heard.
    pub fn is_off_on_purpose(&self, host: &HostName) -> bool {
        let is_patching =
            || self.catalog.rollouts.explain_silence(host) && self.has_nothing_to_lose(host);
        !self.is_up(host) && (self.is_emptied(host) || is_patching())
    }

    /// Whether `host` is cordoned, and has neither a guest nor a copy in use.
    pub fn is_emptied(&self, host: &HostName) -> bool {
        (self.catalog.hosts.get(host)).is_some_and(|entry| entry.cordoned && !entry.has_guests)
            && self.roles_on(host).next().is_none()
    }

    /// Whether the disk has a copy in use, or may have. No order moves any other, and no host stays on for it.
    pub fn may_have_copy(&self, record: &DiskRecord) -> bool {
        !record.deleted && !copies::has_found_no_copy(self, record)
    }

    /// The roles of the live copies on `host`, without those that are known not to exist.
    fn roles_on(&self, host: &HostName) -> impl Iterator<Item = ownership::Role> {
        let absent = (self.catalog.on_host(host)).filter(|it| copies::has_found_no_copy(self, it));
        let absent = Vec::from_iter(absent.map(|it| &it.owner));
        let live = self.catalog.live_copies_on(host);
        live.filter_map(move |(at, role)| (!absent.contains(&at)).then_some(role))
    }

    /// Whether `host` owns no disk, and had no guest when it was last heard.
    pub fn has_nothing_to_lose(&self, host: &HostName) -> bool {
        self.roles_on(host)
            .all(|role| role != ownership::Role::Owner)
            && (self.host_status(host)).is_none_or(|it| it.guests.values().all(|count| *count == 0))
            && !self.may_have_died_with_guests(host)
    }

    /// Whether `host` is down, and may have died with a guest that has not been fenced since. Without a
    /// report, every attachment may have had a guest.
    pub fn may_have_died_with_guests(&self, host: &HostName) -> bool {
        let had_guest = |record: &DiskRecord| {
            (self.host_status(host))
                .is_none_or(|status| status.guests.get(&record.name).is_some_and(|it| *it > 0))
        };
        let is_used = |record: &DiskRecord| {
            (record.attachments.on(host))
                .is_some_and(|it| it.has_local_process() || had_guest(record))
        };
        !self.is_up(host) && self.catalog.on_host(host).any(|it| is_used(it))
    }

    /// Whether the owner has reported that it enforces every fence in the record. The report's age
    /// does not matter, because the owner reports only what it has stored.
    pub fn are_fences_enforced(&self, record: &DiskRecord) -> bool {
        let owner = self.copy_report(&record.owner);
        owner.is_some_and(|copy| {
            copy.attachments.includes(&record.attachments) && !copy.standby_lacks_attachments
        })
    }

    /// How long the reports of `host` have been arriving without any sign that it gets the receipts.
    fn seconds_without_receipts(&self, host: &HostName) -> Seconds {
        let status = self.host_status(host).filter(|it| it.is_up(self.now));
        let since = status.and_then(|status| status.undated_since);
        since.map_or(0.0, |since| self.seconds_listening().min(self.now - since))
    }

    /// Whether `host` is up, but has long been unable to answer a roll call, because no receipt reaches
    /// it in time. An agent gives up on a receipt after 2.5 s, so the limit allows it several tries.
    pub fn lacks_receipts(&self, host: &HostName) -> bool {
        self.seconds_without_receipts(host) >= 2.0 * UP_SECONDS
    }

    /// Whether `host` has had time to answer a roll call, and cannot.
    pub fn is_out_of_touch(&self, host: &HostName) -> bool {
        self.is_known_down(host) || self.lacks_receipts(host)
    }

    /// Whether `host` is out of touch, and an operator has said that no disk is to wait for it.
    pub fn is_waived(&self, host: &HostName) -> bool {
        let is_overdue = self.waive_after.is_some_and(|limit| {
            let seconds = (self.seconds_silent(host)).max(self.seconds_without_receipts(host));
            seconds >= limit.as_secs_f64()
        });
        self.is_out_of_touch(host) && (is_overdue || self.catalog.waivers.contains_key(host))
    }

    /// The copy as its host last reported it, however long ago.
    pub fn copy_report(&self, location: &CopyLocation) -> Option<&CopyReport> {
        self.host_status(&location.host)?.copies.get(&location.copy)
    }

    /// Whether the copy's host has reported that the copy is gone or cannot be opened.
    pub fn is_missing(&self, location: &CopyLocation) -> bool {
        self.copy_report(location)
            .is_some_and(|copy| copy.state == CopyState::Missing)
    }

    /// Like [`Cluster::is_missing`], but false for a copy that cannot be opened, or may be on a missing drive.
    pub fn is_gone(&self, location: &CopyLocation) -> bool {
        self.is_missing(location)
            && self
                .copy_report(location)
                .is_some_and(|copy| !copy.cannot_open)
            && !drives::may_be_on_missing_drive(self, location)
    }

    /// How far the owner's host has got with the first contents of a new disk, if it is copying them.
    pub fn filling(&self, record: &DiskRecord) -> Option<&Filling> {
        let status = self.host_status(&record.owner.host)?;
        (status.fillings.get(&record.id)).filter(|_| record.is_being_filled())
    }

    /// Whether the owner's host is up, and reports that the owner serves guests. That does not make it sound.
    pub fn is_serving(&self, record: &DiskRecord) -> bool {
        let state = self.copy_report(&record.owner).map(|copy| copy.state);
        self.is_up(&record.owner.host) && state == Some(CopyState::Serving)
    }

    /// What the disk's roll call waits for, once that is worth an operator's attention.
    pub fn waiting(&self, record: &DiskRecord) -> Option<&Waiting> {
        self.fleet.roll_calls.open.get(&record.id)?.waiting.as_ref()
    }

    /// Whether the disk's roll call has found that its owner has gone back to an unfinished copy.
    pub fn is_owner_unfinished(&self, record: &DiskRecord) -> bool {
        let open = self.fleet.roll_calls.open.get(&record.id);
        open.is_some_and(|call| call.is_owner_unfinished)
    }

    /// Whether a host may yet report a disk that the registry has forgotten. A guest is dropped if its
    /// disk is said not to exist, so that is not said until the hosts have had time to report and no
    /// record waits for any of them.
    pub fn may_have_forgotten_disks(&self) -> bool {
        self.now - self.fleet.generation_since < UP_SECONDS
            || self.catalog.unsettled().next().is_some()
    }

    /// Whether `host` has a part in a disk whose record is not settled, or may have.
    pub fn has_unsettled_disks(&self, host: &HostName) -> bool {
        if self.catalog.unsettled().next().is_none() {
            return false;
        }
        let Some(status) = self.host_status(host) else {
            return !self.is_waived(host);
        };
        let reported = self
            .catalog
            .records(status.copies.values().map(|copy| &copy.disk));
        let mut records = reported.chain(self.catalog.on_host(host));
        records.any(|record| !self.catalog.is_settled(record))
    }

    /// Whether the owner has a flaw that keeps it from serving. This decides how a disk is served, and never
    /// whether a copy may go, which takes [`crate::soundness`].
    pub fn is_owner_lost(&self, record: &DiskRecord) -> bool {
        soundness::flaws(self, record, &record.owner).any(|flaw| match flaw {
            Flaw::Lost | Flaw::Down | Flaw::Unfinished => true,
            Flaw::Unconfirmed => self.waiting(record).is_some() && !self.is_serving(record),
            Flaw::WrittenOff | Flaw::InDoubt | Flaw::Stale | Flaw::Unproven => false,
            Flaw::Faulty { .. }
            | Flaw::Drive(_)
            | Flaw::Differs
            | Flaw::LacksBlocks
            | Flaw::Uncompared => false,
        })
    }

    /// Whether the record's owner never existed, and only holds the place of a copy on its host that a
    /// roll call has kept because its image was rolled back.
    pub fn is_owner_placeholder(&self, record: &DiskRecord) -> bool {
        // A copy becomes stale once it is kept. If its image was rolled back, it still has no position.
        let is_rolled_back = |copy: &CopyReport| {
            let has_no_position =
                copy.epochs.won > Epoch::UNINITIALIZED && copy.durable == Position::default();
            copy.state == CopyState::Quarantined
                || (copy.state == CopyState::Stale && has_no_position)
        };
        let mut kept = record.kept_copies().map(|(kept, _)| &kept.location);
        record.is_written_off()
            && record.rebuilding.is_none()
            && self.is_missing(&record.owner)
            && kept.any(|kept| {
                kept.host == record.owner.host && self.copy_report(kept).is_some_and(is_rolled_back)
            })
    }

    /// The space that the copy takes on its host, or zero if it has not been reported.
    pub fn allocated_bytes(&self, location: &CopyLocation) -> u64 {
        self.copy_report(location)
            .map_or(0, |copy| copy.allocated_bytes)
    }

    /// The space that the copy's snapshots take beside that.
    pub fn snapshot_bytes(&self, location: &CopyLocation) -> u64 {
        (self.copy_report(location)).map_or(0, |copy| copy.snapshots.bytes)
    }

    /// How much of the copy would be sent to make another, with its snapshots, or zero if it has not been reported.
    pub fn bytes_of_data(&self, location: &CopyLocation) -> u64 {
        self.copy_report(location).map_or(0, |copy| {
            (copy.data_bytes.unwrap_or(copy.allocated_bytes)).saturating_add(copy.snapshots.bytes)
        })
    }

    /// The part of that which is in the image, and so would be copied to make a new disk.
    pub fn bytes_of_image(&self, location: &CopyLocation) -> u64 {
        (self.bytes_of_data(location)).saturating_sub(self.snapshot_bytes(location))
    }

    /// The highest position at which the copy has been seen, by this leader or an earlier one. A
    /// copy that comes back below it has been rolled back.
    pub fn high_water_mark(&self, location: &CopyLocation) -> Option<Position> {
        self.stored_high_water_mark(location)
            .max(self.fleet.high_water_mark(location))
    }

    /// The part of [`Cluster::high_water_mark`] that is in the registry, and so outlasts this
    /// leader.
    pub fn stored_high_water_mark(&self, location: &CopyLocation) -> Option<Position> {
        self.catalog
            .stored_high_water_marks
            .get(&location.host)?
            .0
            .get(&location.copy)
            .copied()
    }

    /// The registry's entry for an evacuation, or an error for the operator.
    pub fn evacuation_entry(&self, id: &str) -> ApiResult<&Versioned<Intent>> {
        let missing = || {
            ApiError::not_found(format!(
                "there is no evacuation {id}. `tidewater evacuation list` shows them all"
            ))
        };
        (self.catalog.intents.get(id).filter(|it| it.is_operators())).ok_or_else(missing)
    }

    /// The registry's entry for a move, or an error for the operator.
    pub fn move_entry(&self, id: MoveId) -> ApiResult<&Versioned<MoveEntry>> {
        self.catalog.moves.get(&id).ok_or_else(|| {
            ApiError::not_found(format!(
                "there is no move {id}. `tidewater move list` shows them all"
            ))
        })
    }

    /// The disk record and the current version of the move, unless the move has ended.
    pub fn under_way(
        &self,
        entry: &MoveEntry,
    ) -> Option<(&Versioned<DiskRecord>, &ownership::Move)> {
        let record = self.catalog.disks.get(&entry.disk)?;
        Some((
            record,
            record
                .moving
                .as_ref()
                .filter(|job| job.id == entry.job.id)?,
        ))
    }

    /// Every move that has not ended, with its disk's record. Queued moves are included.
    pub fn moves_under_way(
        &self,
    ) -> impl Iterator<Item = (&Versioned<DiskRecord>, &ownership::Move)> {
        let records = self.catalog.records(&self.catalog.index.moving);
        records.filter_map(|record| Some((record, record.moving.as_ref()?)))
    }

    /// Like [`Cluster::moves_under_way`], without the moves that only wait for their turn.
    pub fn streaming_moves(
        &self,
    ) -> impl Iterator<Item = (&Versioned<DiskRecord>, &ownership::Move)> {
        let records = self.catalog.records(&self.catalog.index.streaming);
        records.filter_map(|record| Some((record, record.moving.as_ref()?)))
    }

    /// The source's latest report on the move, if the source is up and the report is about the
    /// move's present destination.
    pub fn move_report(&self, record: &DiskRecord, job: &ownership::Move) -> Option<&MoveReport> {
        let report = self.host_status(&record.owner.host)?.moves.get(&job.id)?;
        (job.admitted && report.to == job.to.copy && self.is_up(&record.owner.host))
            .then_some(report)
    }

    /// An empty registry update, which commits only in the present generation.
    pub fn new_update(&self) -> RegistryUpdate {
        RegistryUpdate::new(self.catalog.generation.as_ref())
    }
}
