//! Drives a [`World`] with random steps.

use std::cell::RefCell;
use std::path::Path;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tidewater_mirror::VerifyMode;
use tidewater_ownership::{DiskId, Position};
use tidewater_volume::storage::{Directory, Limits, RESERVE_FILE};
use tidewater_volume::{BLOCK_BYTES, BlockRange, WriteBehind};

use crate::disk::{BadSector, Disk, Fault, IMAGE, interleaved};
use crate::drives::Drives;
use crate::host::{random_fault, refill};
use crate::stream::Stream;
use crate::tolerate;
use crate::world::{HOSTS, PEERS, Peer, World, run_tracker_task};

/// How many steps a history takes while the faults last. This is a judgement, and was raised from
/// 600 when about a ninth of the steps went to the agents and the registry.
const STEPS: usize = 680;

/// One step of a history. [`World::act`] shows what each does.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Action {
    Write,
    Flush,
    /// Several writes that are each flushed, as a database makes them.
    Commits,
    Read,
    ApplyStaged,
    RunTrackerTask,
    /// Starts or stops sending early writes to the standby, and then lets it get some.
    SendEarly,
    SyncImage,
    BumpSequence,
    Forget,
    Wait,
    Connect,
    Disconnect,
    Step,
    ReadCopyBatch,
    CompleteCheckpoint,
    Exchange,
    Fold,
    Verify,
    OpenFrozenView,
    StartMove,
    AbortMove,
    StepAgents,
    RunAgents,
    TimeOut,
    CutOver,
    OrderCutover,
    StepHandoff,
    ForgetBackup,
    TakeCommand,
    GiveUp,
    Arm,
    Crash,
    Repair,
    SaveState,
    RollBack,
    Damage,
    BadSector,
    KeepChecksums,
    Grow,
    ReturnStandby,
    ReturnAgain,
    SwitchBackground,
    StepBackup,
    StepSharing,
}

/// How likely each action is. These are judgements, checked by the mutants that they must catch.
const WEIGHTS: [(Action, usize); 33] = [
    (Action::Write, 60),
    (Action::Flush, 6),
    (Action::Commits, 2),
    (Action::Read, 2),
    (Action::ApplyStaged, 30),
    (Action::SyncImage, 6),
    (Action::BumpSequence, 1),
    (Action::Forget, 1),
    (Action::Wait, 16),
    (Action::Connect, 24),
    (Action::Disconnect, 2),
    (Action::Step, 160),
    (Action::ReadCopyBatch, 24),
    (Action::CompleteCheckpoint, 12),
    (Action::Exchange, 24),
    (Action::Fold, 12),
    (Action::Verify, 4),
    (Action::OpenFrozenView, 6),
    (Action::StartMove, 2),
    (Action::AbortMove, 2),
    (Action::StepAgents, 30),
    (Action::RunAgents, 6),
    (Action::TimeOut, 3),
    (Action::CutOver, 6),
    (Action::OrderCutover, 3),
    (Action::TakeCommand, 6),
    (Action::GiveUp, 6),
    (Action::Arm, 6),
    (Action::Crash, 2),
    (Action::Repair, 8),
    (Action::SaveState, 1),
    (Action::RollBack, 1),
    (Action::Damage, 1),
];

/// Runs one random history with every check. The caller seeds `fastrand` first.
pub fn explore() {
    explore_with(&[]);
}

/// Like [`explore`], with a disk that grows now and then.
pub fn explore_growth() {
    explore_with(&[Action::Grow; 4]);
}

/// Like [`explore`], with the tracker's task running now and then, so that batches overlap.
pub fn explore_pipelining() {
    explore_with(&[Action::RunTrackerTask; 16]);
}

/// Like [`explore_pipelining`], with a standby that is often sent writes before they are logged.
pub fn explore_early_writes() {
    let more = [&[Action::SendEarly; 24][..], &[Action::RunTrackerTask; 4]];
    let (world, actions) = random_world(&more.concat());
    world.borrow_mut().guest.instants = Some(Vec::new());
    take_steps(&world, &actions, STEPS);
    world.borrow_mut().finish();
}

/// Like [`explore`], where every move is part of an evacuation, and retired images are taken over.
pub fn explore_returns() {
    let more = [
        [Action::ReturnStandby, Action::ReturnAgain].repeat(3),
        [Action::CutOver, Action::RunTrackerTask].repeat(8),
        [Action::Grow].repeat(any(&[0, 2])),
        [Action::SendEarly].repeat(any(&[0, 24])),
    ];
    let (world, actions) = random_world(&more.concat());
    world.borrow_mut().record_changes();
    world.borrow_mut().guest.instants = Some(Vec::new());
    take_steps(&world, &actions, STEPS);
    world.borrow_mut().finish();
}

/// Like [`explore_growth`], with streams that are often background streams, as in a prepared evacuation.
pub fn explore_preparation() {
    let (world, actions) =
        random_world(&[&[Action::SwitchBackground; 8][..], &[Action::Grow]].concat());
    take_steps(&world, &actions, STEPS);
    let world = &mut *world.borrow_mut();
    world.allowance.is_background = false;
    world.finish();
}

/// Runs one random history, and then reverts the owner's device to an earlier moment of it.
pub fn explore_owner_rollback() {
    let (world, actions) = random_world(&[Action::BumpSequence; 12]);
    take_steps(&world, &actions, fastrand::usize(..STEPS / 2));
    let saved_state = world.borrow().save_state(None);
    take_steps(&world, &actions, any(&[0, 1, 5, 50]));
    let world = &mut *world.borrow_mut();
    world.end_faults();
    world.expect_rollback_to_be_noticed(&saved_state);
}

/// Like [`explore_returns`], with backups from the owner and from the standby. It ends with a
/// failover, or with the owner's device being reverted to an earlier moment.
pub fn explore_backups() {
    explore_backups_with(Vec::new());
}

/// Like [`explore_backups`], where anything may happen while backlogs are sent ahead of a cutover.
pub fn explore_backlogs_ahead() {
    let mut more = [Action::StepHandoff].repeat(any(&[40, 200]));
    more.extend([Action::ForgetBackup, Action::ReturnStandby]);
    explore_backups_with(more);
}

fn explore_backups_with(more: Vec<Action>) {
    let more = [
        more,
        [Action::StepBackup].repeat(any(&[8, 40])),
        [
            Action::StepSharing,
            Action::StepSharing,
            Action::Exchange,
            Action::Fold,
        ]
        .repeat(any(&[0, 30])),
        [Action::CutOver, Action::RunTrackerTask].repeat(6),
        [Action::Grow].repeat(any(&[0, 2])),
        [Action::SendEarly].repeat(any(&[0, 24])),
    ];
    let (world, actions) = random_world(&more.concat());
    world.borrow_mut().registry.is_evacuating = fastrand::bool();
    world.borrow_mut().guest.instants = Some(Vec::new());
    take_steps(&world, &actions, STEPS);
    let saved_state = world.borrow().save_state(None);
    take_steps(&world, &actions, 60);
    let world = &mut *world.borrow_mut();
    if fastrand::bool() {
        world.changes_after_failover();
        return;
    }
    world.end_faults();
    world.changes_since_backup();
    world.expect_backups_to_survive_rollback(&saved_state);
}

fn explore_with(more: &[Action]) {
    let (world, actions) = random_world(more);
    take_steps(&world, &actions, STEPS);
    world.borrow_mut().finish();
}

/// Returns limits that are often so small that a short history reaches them.
pub(crate) fn random_limits() -> Limits {
    Limits {
        batch_bytes: any(&[8 << 10, 64 << 10, 8 << 20]),
        mirror_queue_bytes: any(&[16 << 10, 128 << 10, 64 << 20]),
        commit_bytes: any(&[0, 16 << 10, 256 << 10, 256 << 10]),
        log_bytes_min: any(&[32 << 10, 128 << 10, 256 << 10]),
        log_step_bytes: 16 << 10,
        log_slack_bytes: any(&[0, 1 << 10, 8 << 20]),
        slice_blocks: any(&[1, 8, 1 << 17]),
        unsynced_bytes: any(&[8 << 10, 32 << 20]),
        segment_bytes: any(&[1 << 10, 32 << 10, 32 << 20]),
        fold_bytes: any(&[1, 16 << 10, 4 << 20]),
        unfolded_bytes: any(&[4 << 10, 64 << 10, 256 << 20]),
        catch_up_slack_bytes: any(&[0, 0, 1 << 30]),
        open_region_bytes: 8 << 10,
        pending_sums: 8,
        ..Limits::default()
    }
}

/// Returns a world with random limits, and the actions to draw from, which include `more`.
fn random_world(more: &[Action]) -> (Rc<RefCell<World>>, Vec<Action>) {
    random_world_for(DiskId::nil(), more)
}

/// Like [`random_world`], for one of a VM's several disks.
pub(crate) fn random_world_for(
    disk_id: DiskId,
    more: &[Action],
) -> (Rc<RefCell<World>>, Vec<Action>) {
    let limits = random_limits();
    let sectors = fastrand::u64(1..any(&[40, 200, 400]));
    let garbage = fastrand::u64(..sectors)..any(&[0, sectors]);
    let mut world = World::for_disk(disk_id, sectors, garbage, limits);
    world.allowance.frame_bytes = any(&[1, 4, 32]) * BLOCK_BYTES;
    world.has_faults = true;
    if fastrand::u8(..4) == 0 {
        HOSTS
            .into_iter()
            .for_each(|host| world.disk(host).hide_cache_identity());
    }

    // Each history leaves some actions out and favours others, so that rare mixes come up.
    let mut actions = WEIGHTS
        .map(|(action, weight)| vec![action; weight * any(&[0, 1, 1, 1, 3])])
        .concat();
    actions.extend(
        [
            Action::Write,
            Action::Connect,
            Action::Step,
            Action::Exchange,
        ]
        .repeat(8),
    );
    // A paused guest waits for the agents, so no history leaves them out.
    actions.extend([Action::StepAgents].repeat(16));
    actions.extend(more);
    if Drives::current() == Drives::WithBadSectors {
        actions.extend([Action::BadSector].repeat(any(&[1, 3, 10])));
    }
    if crate::drives::has_checksums() {
        actions.extend([Action::KeepChecksums].repeat(any(&[2, 30, 100])));
    }
    (Rc::new(RefCell::new(world)), actions)
}

pub(crate) fn take_steps(shared: &Rc<RefCell<World>>, actions: &[Action], steps: usize) {
    for _ in 0..steps {
        let action = any(actions);
        let peer = any(&PEERS);
        let host = any(&HOSTS);
        trace!("{action:?}, peer {peer:?}, host {host:?}");
        match action {
            Action::ApplyStaged => apply_staged_amid_streams(shared),
            Action::RunTrackerTask => run_tracker_task(shared),
            Action::ReadCopyBatch => read_amid_writes(shared, peer),
            _ => shared.borrow_mut().act(action, peer, host),
        }
        shared.borrow_mut().restart_crashed_hosts();
    }
}

/// Returns one of `choices` at random.
pub(crate) fn any<T: Copy>(choices: &[T]) -> T {
    choices[fastrand::usize(..choices.len())]
}

/// Returns any byte of any record if `name` is the log, most of which is padding or unused.
fn byte_of_record(disk: &Disk, name: &Path) -> Option<u64> {
    fastrand::choice((name == "log").then(|| disk.used_bytes(name))?)
}

/// Applies the staged writes, while the streams and the guest go on between its storage operations.
fn apply_staged_amid_streams(shared: &Rc<RefCell<World>>) {
    let volume = Arc::clone(&shared.borrow().owner.volume);
    let world = Rc::clone(shared);
    if world.borrow().is_guest_paused() {
        return;
    }
    // A write that found the staging log full would wait for the very batch that is being applied.
    let may_write = world.borrow().owner.disk.limits().batch_bytes >= 8 << 20;
    let others = move || {
        let world = &mut *world.borrow_mut();
        for _ in 0..any(&[0, 0, 1, 8]) {
            match fastrand::u8(..16) {
                0 if may_write => world.try_write(&world.guest.random_write()),
                1 => world.read(),
                _ => world.step(any(&PEERS)),
            }
        }
    };
    tolerate(interleaved(others, || volume.apply_staged()));
}

/// Reads a copy batch, while the guest's writes reach the image between its storage operations.
fn read_amid_writes(shared: &Rc<RefCell<World>>, peer: Peer) {
    let taken = shared.borrow_mut().on_stream(peer, |stream| {
        let reader = Arc::clone(stream.outbound.reader());
        Ok(stream.take_copy_batch().map(|batch| (batch, reader)))
    });
    let Some(((number, batch), reader)) = taken.flatten() else {
        return;
    };
    let world = Rc::clone(shared);
    let guest = move || {
        let world = &mut *world.borrow_mut();
        if fastrand::bool() {
            world.submit_write(&world.guest.random_write());
            tolerate(world.owner.volume.apply_staged());
        }
    };
    let frame = interleaved(guest, || reader.read(&batch));
    shared.borrow_mut().on_stream(peer, |stream| {
        Ok(frame.map(|frame| stream.put_read(number, frame))?)
    });
}

impl World {
    /// Takes one step. An action that concerns one stream uses `peer`, and one that concerns any
    /// host uses `host`.
    fn act(&mut self, action: Action, peer: Peer, host: Option<Peer>) {
        let owner = Arc::clone(&self.owner.volume);
        match action {
            Action::Write => drop(self.write_at_random()),
            Action::Flush => {
                self.flush();
            }
            Action::Commits => {
                // An agent gives such a guest a log, even if its disk has no replica.
                if !self.is_guest_paused() && fastrand::bool() {
                    tolerate(owner.track(|_| Ok(())));
                }
                for _ in 0..fastrand::u8(1..8) {
                    self.submit_write(&self.guest.random_write());
                    if !self.flush() {
                        break;
                    }
                }
            }
            Action::SendEarly => {
                self.set_sync(fastrand::u8(..8) > 0);
                self.connect(Peer::Standby);
                for _ in 0..any(&[1, 2, 6]) {
                    self.exchange(Peer::Standby);
                    self.submit_write(&self.guest.random_write());
                }
                self.plan_round(Peer::Standby);
            }
            Action::Read => self.read(),
            Action::SwitchBackground => self.allowance.is_background = fastrand::u8(..4) > 0,
            Action::Grow => self.grow(any(&[1, 3, 8, 45])),
            Action::SyncImage => {
                if let Some(tracker) = owner.tracker() {
                    tolerate(tracker.sync_image().and_then(|()| tracker.record_sync()));
                }
            }
            Action::BumpSequence => self.bump_sequence(),
            Action::Forget => {
                for forgotten in PEERS.into_iter().filter(|other| Some(*other) != host) {
                    self.disconnect(forgotten);
                }
                let kept = host.map(|_| self.host(host).copy());
                tolerate(owner.track_only(kept.as_slice()));
            }
            Action::Wait => self.now += Duration::from_millis(any(&[10, 250, 1100])),
            Action::Connect => self.connect(peer),
            Action::Disconnect => self.disconnect(peer),
            Action::Step => self.step(peer),
            Action::CompleteCheckpoint => {
                self.on_stream(peer, Stream::complete_checkpoint);
            }
            Action::Exchange => self.exchange(peer),
            Action::Fold => {
                let replica = self.volume(Some(Peer::Standby)).replica();
                (0..any(&[1, 1, 8])).for_each(|_| tolerate(replica.fold_some().map(drop)));
                replica
                    .write_behind()
                    .into_iter()
                    .for_each(WriteBehind::run);
            }
            Action::Verify => {
                let unreadable = self.disk(Some(peer)).unreadable_blocks("spill".as_ref());
                // The choice draws no number, so that the seeds of known histories keep their meaning.
                let mode = match self.registry.record().version % 2 {
                    0 if crate::drives::has_checksums() => VerifyMode::Audit,
                    _ => VerifyMode::Repair,
                };
                self.always(peer, |stream| {
                    stream.verifying.get_or_insert(mode);
                    stream.unreadable_blocks = stream.unreadable_blocks.max(unreadable);
                });
                self.verify(peer);
            }
            Action::OpenFrozenView => {
                let standby = &mut self.peers[Peer::Standby as usize];
                standby.check_readers();
                standby.readers.retain(|_| fastrand::u8(..3) > 0);
                standby.open_frozen_view(&self.guest, any(&[16 << 10, u64::MAX]));
            }
            Action::StartMove => self.start_move(peer),
            Action::AbortMove => self.abort_move(),
            Action::StepAgents => self.step_agents(host),
            Action::RunAgents => self.run_agents(),
            Action::TimeOut => self.time_out(),
            Action::CutOver => {
                self.order_cutover_amid_writes(peer);
                self.take_command(peer);
            }
            Action::OrderCutover => self.order_cutover_amid_writes(peer),
            Action::StepHandoff => self.step_handoff_amid_writes(peer),
            Action::ForgetBackup => self.forget_backup(),
            Action::TakeCommand => self.take_command(peer),
            Action::GiveUp => self.give_up(),
            Action::Arm => self
                .disk(host)
                .arm(random_fault(), fastrand::u32(..any(&[8, 80]))),
            Action::Crash if fastrand::u8(..4) == 0 => self.stop_and_start(host),
            Action::Crash => self.crash(host, any(&[Fault::Kill, Fault::PowerCut])),
            Action::Repair => self.repair(host),
            Action::SaveState => {
                self.peers[peer as usize].saved_state = Some(self.disk(Some(peer)).save_state());
            }
            // A replica that may have won the disk is an owner, whose rollback has its own test.
            Action::RollBack if self.may_have_won(peer) => {}
            Action::Damage | Action::BadSector
                if host.is_some_and(|peer| self.may_have_won(peer)) => {}
            Action::RollBack => {
                // With no snapshot, the directory comes back empty.
                let replica = &mut self.peers[peer as usize];
                replica
                    .disk
                    .restore(replica.saved_state.take().unwrap_or_default());
                replica.promised = Position::default();
            }
            Action::Damage => self.damage(host),
            Action::BadSector => self.spoil_sector(host),
            Action::KeepChecksums => self.host(host).keep_checksums(),
            Action::StepSharing => self.step_sharing(),
            Action::StepBackup => self.step_backup(peer == Peer::Standby),
            Action::ReturnStandby => self.return_standby(),
            Action::ReturnAgain => self.return_again(peer),
            Action::ApplyStaged | Action::RunTrackerTask | Action::ReadCopyBatch => {
                unreachable!("these are interleaved")
            }
        }
    }

    pub(crate) fn may_have_won(&self, peer: Peer) -> bool {
        self.registry.may_name_owner(self.host(Some(peer)).copy())
    }

    /// Like [`World::order_cutover`], but leaves writes on their way when the gate closes.
    fn order_cutover_amid_writes(&mut self, peer: Peer) {
        self.prepare_handoff(peer);
        for _ in 0..any(&[0, 1, 4]) {
            self.submit_write(&self.guest.random_write());
            self.step(peer);
        }
        self.run_agents();
    }

    /// Takes the handoff that is under way, or else one to `peer`, a step further. The other stream goes on too.
    fn step_handoff_amid_writes(&mut self, peer: Peer) {
        let moving = self.registry.record().moving.as_ref();
        let to = moving.and_then(|job| self.peer_with(job.to.copy));
        self.step_handoff(to.unwrap_or(peer));
        for _ in 0..any(&[0, 1, 4]) {
            self.submit_write(&self.guest.random_write());
            self.step(peer);
        }
    }

    /// Takes one small step of a stream. None of these locks the log, so they can run while
    /// staged writes are being applied.
    pub(crate) fn step(&mut self, peer: Peer) {
        match fastrand::u8(..8) {
            0 => self.hash_step(peer),
            1 => self.verify(peer),
            _ => {}
        }
        let now = self.now;
        match fastrand::u8(..12) {
            0..2 => self.plan_round(peer),
            2..4 => {
                self.on_stream(peer, Stream::read_copy_batch);
            }
            4..6 => self.always(peer, |stream| stream.send(now)),
            6..9 => self.receive(peer),
            9 => {
                self.on_stream(peer, Stream::save);
            }
            _ => self.always(peer, |stream| {
                stream.receive_replies(fastrand::usize(1..8), now)
            }),
        }
    }

    /// Starts every host that is down.
    pub fn restart_crashed_hosts(&mut self) {
        while let Some(host) = HOSTS.into_iter().find(|host| self.disk(*host).is_down()) {
            self.crash(host, Fault::Kill);
        }
    }

    /// Closes the copy in an orderly way, and then restarts its host.
    fn stop_and_start(&mut self, host: Option<Peer>) {
        tolerate(self.volume(host).close());
        self.crash(host, any(&[Fault::Kill, Fault::PowerCut]));
    }

    /// Repairs the device, and restarts the host if the device's faults have harmed its copy.
    pub fn repair(&mut self, host: Option<Peer>) {
        self.disk(host).heal();
        refill(&self.host(host).reserve);
        if self.host(host).has_failed() {
            if fastrand::bool() {
                self.stop_and_start(host)
            } else {
                self.crash(host, Fault::Kill)
            }
        }
    }

    /// Damages one byte of a file of records, while the agent is down.
    fn damage(&mut self, host: Option<Peer>) {
        // The staged writes are applied first, because a damaged change index would cost those.
        self.repair(host);
        if self.volume(host).apply_staged().is_err() || self.host(host).has_failed() {
            return;
        }
        let disk = self.disk(host).clone();
        disk.crash(Fault::Kill);
        let mut files = disk.list();
        files.retain(|(name, length)| {
            let holds_data = [IMAGE, "spill"].iter().any(|data| name == *data);
            *length > 0 && !holds_data && name != RESERVE_FILE
        });
        let (name, length) = &files[fastrand::usize(..files.len())];
        let offset = fastrand::u64(..any(&[100, 2000, u64::MAX]).min(*length));
        let offset = byte_of_record(&disk, name).unwrap_or(offset);
        trace!("  damage {name:?} at {offset}");
        disk.damage(name, offset);
        if let Some(peer) = host {
            self.peers[peer as usize].promised = Position::default();
        }
    }

    /// Kills the agent, and puts a bad sector into any of its files but the image. Writes may still be staged.
    fn spoil_sector(&mut self, host: Option<Peer>) {
        self.repair(host);
        let disk = self.disk(host).clone();
        let mut files = disk.list();
        files.retain(|(name, _)| {
            name != IMAGE && name != RESERVE_FILE && !disk.sound_blocks(name).is_empty()
        });
        if files.is_empty() || self.host(host).has_failed() {
            return;
        }
        disk.crash(Fault::Kill);
        let (path, _) = &files[fastrand::usize(..files.len())];
        let name = path.to_string_lossy();
        // Like the image, this has no checksums.
        let how = match name == "spill" {
            true => BadSector::Unreadable,
            false => any(&[BadSector::Unreadable, BadSector::Erased]),
        };
        let block = any(&disk.sound_blocks(path));
        let block = byte_of_record(&disk, path).map_or(block, |at| at / BLOCK_BYTES);
        trace!("  block {block} of {name} is {how:?}");
        disk.spoil(path, block, how);
        Drives::note_spoilt(&name);
        if name.starts_with("intents") {
            disk.note_dropped_writes();
        }
        if let Some(peer) = host {
            self.peers[peer as usize].promised = Position::default();
        }
    }

    /// Stops the faults, restarts the hosts that they have harmed, and ends any handoff.
    pub(crate) fn end_faults(&mut self) {
        self.has_faults = false;
        HOSTS.iter().for_each(|host| self.disk(*host).heal());
        HOSTS.into_iter().for_each(|host| self.repair(host));
        self.abort_move();
        self.run_agents();
        // The end of a handoff may have put a harmed host into a part that was mended already.
        HOSTS.into_iter().for_each(|host| self.repair(host));
        self.run_agents();
    }

    /// Stops the faults, and checks that writes, streams and a handoff all work again.
    fn finish(&mut self) {
        self.end_faults();
        assert!(self.flush(), "a sound disk flushes");
        assert!(
            self.submit_write(&self.guest.random_write()),
            "a sound disk takes writes"
        );
        PEERS.into_iter().for_each(|peer| self.converge(peer));
        self.expect_small_resend();
        self.hand_over(any(&PEERS));
        self.crash(None, Fault::PowerCut);
        PEERS.into_iter().for_each(|peer| self.converge(peer));
    }

    /// Checks that a crash makes the streams resend only the blocks written since their
    /// checkpoints.
    fn expect_small_resend(&mut self) {
        let tracker = self.owner.volume.tracker().expect("streams are tracked");
        tracker
            .sync_image()
            .and_then(|()| tracker.record_sync())
            .expect("the disk is sound");
        let writes = [self.guest.random_write(), self.guest.random_write()];
        for write in &writes {
            self.submit_write(write);
            self.owner.volume.apply_staged().expect("the disk is sound");
            (0..fastrand::u8(..20)).for_each(|_| self.step(any(&PEERS)));
        }
        // Only what is sent after the crash counts.
        for peer in PEERS {
            self.take_copied(peer);
            self.take_data(peer);
        }
        self.crash(any(&HOSTS), any(&[Fault::Kill, Fault::PowerCut]));
        for peer in PEERS {
            self.converge(peer);
            // An heir is audited again, with hashes where the crash has cost it checksums. A first pass would have made it an
            // ordinary replica.
            let inherited = self.volume(Some(peer)).replica().inherited();
            let resent = match inherited.expect("the disk is sound") {
                Some(_) => self.take_data(peer),
                None => self.take_copied(peer),
            };
            for block in resent
                .into_iter()
                .map(BlockRange::covering)
                .flat_map(BlockRange::numbers)
            {
                let was_written = writes.iter().any(|write| write.blocks().contains(block));
                assert!(
                    was_written,
                    "a crash resends only recent writes: block {block} is not"
                );
            }
        }
    }
}
