//! A VM of several disks whose standbys keep a point in common.
//!
//! Each disk is a whole [`World`], with its own random steps, faults and moves. This module adds the steps
//! that concern all disks: taking a cut, advancing the common point, and reading it. The guest makes one
//! request at a time, so the disks' contents when a cut is taken are exactly what that cut must show.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use tidewater_ownership::{CopyId, Cut, CutId, DiskId};
use tidewater_volume::{StandbyGroup, take_cut};

use crate::disk::{BadSector, Fault, IMAGE};
use crate::drives::Drives;
use crate::guest::{Stamps, expect_equal};
use crate::kept_backups::any_terms;
use crate::random::{Action, any, random_world_for, take_steps};
use crate::tolerate;
use crate::world::{Peer, World};

const STANDBY: Option<Peer> = Some(Peer::Standby);
/// How many steps a history takes while the faults last. This is a judgement.
const STEPS: usize = 400;

struct Vm {
    /// Each disk, with the actions from which its steps are drawn.
    disks: Vec<(Rc<RefCell<World>>, Vec<Action>)>,
    /// The contents of every disk at each cut. The cuts are numbered in the order in which they were taken.
    cuts: BTreeMap<CutId, Vec<Stamps>>,
    /// The newest common point so far, unless something has happened that may cost a standby its pins.
    promised: Option<CutId>,
    /// The standbys that have promised it.
    standbys: Vec<CopyId>,
    /// How many common points have been read and checked.
    images: u64,
}

/// Runs one random history, and returns how many images of the whole VM it has checked while the faults
/// lasted. The caller seeds `fastrand` first.
pub fn explore_common_points() -> u64 {
    let mut vm = Vm::new(any(&[2, 2, 3]));
    let shared_step_percent = any(&[10, 30, 60]);
    for _ in 0..STEPS {
        if fastrand::u8(..100) < shared_step_percent {
            vm.take_shared_step();
        } else {
            let (world, actions) = &vm.disks[fastrand::usize(..vm.disks.len())];
            take_steps(world, actions, any(&[1, 1, 6]));
        }
        vm.each(World::restart_crashed_hosts);
        vm.expect_common_point_kept();
    }
    let images = vm.images;
    vm.finish();
    images
}

impl Vm {
    fn new(disk_count: u128) -> Self {
        let disk = |number| {
            let more = [
                [Action::SendEarly].repeat(any(&[0, 0, 24])),
                [Action::RunTrackerTask].repeat(any(&[0, 8])),
                [Action::Grow].repeat(any(&[0, 0, 1])),
            ];
            let (world, actions) = random_world_for(DiskId::from_u128(number), &more.concat());
            world.borrow_mut().guest.instants = Some(Vec::new());
            (world, actions)
        };
        Self {
            disks: (0..disk_count).map(disk).collect(),
            cuts: BTreeMap::new(),
            promised: None,
            standbys: Vec::new(),
            images: 0,
        }
    }

    /// Runs `step` on each disk's world, and returns the results.
    fn each<T>(&self, mut step: impl FnMut(&mut World) -> T) -> Vec<T> {
        let worlds = self.disks.iter();
        worlds
            .map(|(world, _)| step(&mut world.borrow_mut()))
            .collect()
    }

    fn group(&self) -> StandbyGroup {
        StandbyGroup::from_iter(self.each(|world| Arc::clone(world.volume(STANDBY))))
    }

    fn take_shared_step(&mut self) {
        let step = fastrand::u8(..32);
        trace!("step {step} of the whole VM");
        match step {
            0..8 => self.cut(),
            8..18 => {
                // Most disks deliver the cut, so that common points are frequent.
                self.each(|world| {
                    if fastrand::u8(..8) > 0 {
                        world.connect(Peer::Standby);
                        tolerate(world.volume(None).apply_staged());
                        world.exchange(Peer::Standby);
                    }
                });
            }
            18..22 => {
                self.each(|world| world.submit_write(&world.guest.random_write()));
            }
            22..28 => tolerate(self.group().advance().map(drop)),
            28..31 => self.read_common_point(),
            _ => {
                let (host, fault) = (
                    any(&[None, STANDBY, STANDBY]),
                    any(&[Fault::Kill, Fault::PowerCut]),
                );
                self.each(|world| world.crash(host, fault));
            }
        }
    }

    fn cut(&mut self) {
        let owners =
            self.each(|world| (Arc::clone(world.volume(None)), world.host(STANDBY).copy()));
        let cut = Arc::new(Cut {
            id: CutId(self.cuts.len() as u64),
            disks: owners
                .iter()
                .map(|(owner, _)| owner.identity().disk)
                .collect(),
            taken_at: 0,
        });
        let members = Vec::from_iter(owners.iter().map(|(owner, standby)| (&**owner, *standby)));
        if take_cut(&cut, &members) {
            trace!("  cut {}", cut.id);
            let contents = self.each(|world| world.guest.current.clone());
            self.cuts.insert(cut.id, contents);
        }
    }

    /// Checks the common point against the disks' contents at its cut. The readers stay open, and each
    /// world later checks that they have not changed.
    fn read_common_point(&mut self) {
        let Ok(Some(point)) = self
            .group()
            .open(|_| true, any_terms(any(&[16 << 10, u64::MAX])))
        else {
            return;
        };
        assert_eq!(
            point.readers.len(),
            self.disks.len(),
            "a common point has every disk"
        );
        trace!("  reading cut {}", point.cut.id);
        let mut disks = point.readers.into_values().zip(&self.cuts[&point.cut.id]);
        let were_read = self.each(|world| {
            let (reader, expected) = disks.next().expect("each disk has a reader");
            let standby = &mut world.peers[Peer::Standby as usize];
            let found = standby.read(&reader)?;
            assert_eq!(
                found.len(),
                expected.len(),
                "a common point has the disks' sizes"
            );
            expect_equal(
                &found,
                expected,
                "a common point equals the disks at one instant",
            );
            standby.add_reader(reader, found);
            Some(())
        });
        self.images += u64::from(were_read.iter().all(Option::is_some));
    }

    /// Checks that there is still a common point, and that it has not gone back.
    fn expect_common_point_kept(&mut self) {
        let is_excused =
            self.each(|world| world.disk(STANDBY).take_harm() || world.may_have_won(Peer::Standby));
        let standbys = self.each(|world| world.host(STANDBY).copy());
        let common = self.group().common_point().map(|cut| cut.id);
        if std::mem::replace(&mut self.standbys, standbys) != self.standbys
            || is_excused.contains(&true)
        {
            self.promised = None;
            return;
        }
        assert!(
            common >= self.promised,
            "a common point is kept: {common:?} follows {:?}",
            self.promised
        );
        self.promised = common;
    }

    /// Has the guest overwrite a block that a standby cannot read, and so cannot save for its pins.
    fn overwrite_bad_sector(&mut self) {
        let world = &mut *self.disks[0].0.borrow_mut();
        if let Some(block) = world.disk(STANDBY).sound_blocks(IMAGE.as_ref()).first() {
            (world.disk(STANDBY)).spoil(IMAGE.as_ref(), *block, BadSector::Unreadable);
            Drives::note_spoilt(IMAGE);
            world.write(0..world.guest.current.len() as u64);
            world.converge(Peer::Standby);
        }
    }

    fn advance_common_point(&mut self) {
        // The first cut may find no room among the pins, and only cause the needless ones to be released.
        for _ in 0..2 {
            self.each(|world| world.converge(Peer::Standby));
            self.cut();
            self.each(|world| world.exchange(Peer::Standby));
            self.group().advance().expect("the disks are sound");
        }
    }

    /// Stops the faults, and checks that the common point catches up and survives a power cut.
    fn finish(&mut self) {
        self.each(World::end_faults);
        if Drives::current() == Drives::WithBadSectors {
            self.advance_common_point();
            self.overwrite_bad_sector();
        }
        self.advance_common_point();
        self.each(|world| world.submit_write(&world.guest.random_write()));
        self.each(|world| world.converge(Peer::Standby));
        self.each(|world| world.crash(STANDBY, Fault::PowerCut));
        let common = self.group().common_point().map(|cut| cut.id);
        assert_eq!(
            common.as_ref(),
            self.cuts.keys().last(),
            "the common point catches up"
        );
        let before = self.images;
        self.read_common_point();
        assert!(self.images > before, "a common point can be read");
    }
}
