//! Tells the planner what each disk's order wants next. [`steering`] chooses that order.

use std::collections::{BTreeMap, HashMap, HashSet};

use tidewater_api::EvacuationState;
use tidewater_ownership::{DiskId, DiskRecord, Epoch, Move};

use super::preparation::take_over;
use crate::cluster::Cluster;
use crate::fleet::Steering;
use crate::intents;
use crate::planner::{Claim, Disk, Order, Sites, Stake, steering};
use crate::reconciler::planner_disk;
use crate::store::{EvacuationEntry, Home};

/// What one order wants of one disk.
struct Wish<'a> {
    entry: &'a EvacuationEntry,
    /// Where a return or the move of a VM wants the disk and its standby. An evacuation only wants it gone.
    home: Option<Home>,
    claim: Claim,
}

/// Adds the orders to the planner's `disks`, and returns which of them acts on each disk.
pub(crate) fn add_orders(
    cluster: &Cluster,
    proposed: Option<&EvacuationEntry>,
    sites: &mut Sites,
    disks: &mut BTreeMap<DiskId, Disk>,
) -> HashMap<DiskId, Steering> {
    let records = &cluster.catalog.disks;
    let wishes = wishes(cluster, proposed, disks);
    let foremost =
        (wishes.iter()).filter_map(|(id, all)| Some((id, steering(all, |it| it.claim)?)));
    // The disks of one VM hand over together, so all of them wait for the slowest standby.
    let waiting_vms: HashSet<_> = (foremost.clone())
        .filter(|(id, wish)| wish.sends_standby_ahead(&records[id]))
        .filter_map(|(id, _)| records[id].vm.as_ref())
        .collect();
    let mut orders = HashMap::new();
    for (id, wish) in foremost {
        let record = &records[id];
        let disk = (disks.entry(*id)).or_insert_with(|| planner_disk(cluster, record));
        let (mut mover, mut returning) = (Some(wish), None);
        let is_vm_waiting = (record.vm.as_ref()).is_some_and(|vm| waiting_vms.contains(vm));
        if let Some(home) = &wish.home
            && (home.owner.is_none()
                || wish.sends_standby_ahead(record)
                || (is_vm_waiting && !wish.has_move()))
        {
            if home.owner.is_none() || wish.sends_standby_ahead(record) {
                send_standby(cluster, wish.entry, home, disk);
            }
            // The return has no use for the disk's move yet, so an evacuation may have it.
            mover = wishes[id].iter().find(|other| other.home.is_none());
            returning = Some(wish.entry.id.clone());
        }
        let mover = mover.filter(|wish| give_order(cluster, record, wish, sites, disk));
        let mover = mover.map(|wish| wish.entry.id.clone());
        orders.insert(*id, Steering { mover, returning });
    }
    orders
}

/// Lists the wishes for each disk, and marks among `disks` those whose standbys must leave.
fn wishes<'a>(
    cluster: &'a Cluster,
    proposed: Option<&'a EvacuationEntry>,
    disks: &mut BTreeMap<DiskId, Disk>,
) -> BTreeMap<DiskId, Vec<Wish<'a>>> {
    let catalog = cluster.catalog;
    let active = catalog.active_evacuations().map(|it| &it.value);
    let (mut returns, evacuations): (Vec<_>, Vec<_>) = active.partition(|it| it.is_return());
    let mut wishes = BTreeMap::<_, Vec<_>>::new();
    for entry in evacuations.into_iter().chain(proposed) {
        let remaining = intents::remaining_work(cluster, entry);
        for (id, record) in remaining.disks {
            if entry.hosts.contains(&record.owner.host)
                && record.epoch > Epoch::UNINITIALIZED
                && !intents::is_spared(cluster, &entry.id, id)
            {
                // A host has one evacuation. A proposed one takes its place.
                wishes.insert(id, vec![Wish::new(cluster, record, entry, None)]);
            }
        }
        if entry.state != EvacuationState::Paused {
            for (id, record) in remaining.standbys {
                let disk = (disks.entry(id)).or_insert_with(|| planner_disk(cluster, record));
                disk.standby_must_leave = true;
            }
        }
    }
    // Of the returns of a disk that was evacuated twice, the later evacuation's goes first.
    returns.sort_by_key(|it| intents::undoes_since(cluster, it));
    for entry in returns {
        for (id, mut home) in intents::destinations(cluster, entry) {
            (home.owner).take_if(|_| intents::is_spared(cluster, &entry.id, id));
            let wants_any = home.owner.is_some() || home.standby.is_some();
            let wish = Wish::new(cluster, &catalog.disks[&id], entry, Some(home));
            // A return that cannot go on leaves the standby to its evacuation. And no return is a reason to
            // refuse a new evacuation.
            let must_leave = disks.get(&id).is_some_and(|it| it.standby_must_leave);
            let stands_back = (wish.claim.is_stalled && must_leave) || proposed.is_some();
            if wants_any && (wish.has_move() || !stands_back) {
                wishes.entry(id).or_default().push(wish);
            }
        }
    }
    wishes
}

/// Has the disk's standby return to its own home, or go ahead to the disk's.
fn send_standby(cluster: &Cluster, entry: &EvacuationEntry, home: &Home, disk: &mut Disk) {
    // A standby whose host is being emptied must not wait for its own host.
    let may_wait = (disk.standby.as_ref()).is_some_and(|it| cluster.catalog.emptying(it).is_none());
    if may_wait && entry.state != EvacuationState::Paused {
        disk.standby_home = home.owner.clone().or(home.standby.clone());
        disk.standby_must_leave = true;
    }
}

/// Gives the disk the order of `wish`, and returns whether that order may make or steer its move. A move that
/// gives way is hidden from the planner, and so lasts until there is one to take its place.
fn give_order(
    cluster: &Cluster,
    record: &DiskRecord,
    wish: &Wish,
    sites: &mut Sites,
    disk: &mut Disk,
) -> bool {
    let entry = wish.entry;
    disk.home = wish.home.as_ref().and_then(|home| home.owner.clone());
    disk.order = Some(Order {
        paused: entry.state == EvacuationState::Paused,
        hold: entry.hold,
        all_at_once: entry.all_at_once,
        is_preparing: entry.is_preparing,
        use_standbys: !entry.is_preparing && !entry.is_return(),
        ignores_cordon: entry.vm.is_some(),
    });
    let Some((job, planned)) = record.moving.as_ref().zip(disk.job.as_mut()) else {
        return true;
    };
    if wish.has_move() {
        planned.planned = take_over(cluster, record, job).is_none();
        return true;
    }
    let gives_way = intents::gives_way(cluster, record, job, wish.claim);
    if gives_way {
        sites.release(disk);
        disk.job = None;
    }
    gives_way
}

impl<'a> Wish<'a> {
    fn new(
        cluster: &Cluster,
        record: &DiskRecord,
        entry: &'a EvacuationEntry,
        home: Option<Home>,
    ) -> Self {
        // An evacuation inherits the moves that were made for its host by a preparation.
        let is_own = |job: &&Move| {
            let of_host = cluster.catalog.evacuation_of(&record.owner.host);
            let is_inherited = job.evacuation.as_ref() == of_host.map(|it| &it.id)
                || take_over(cluster, record, job).is_some();
            (job.evacuation.as_ref())
                .is_some_and(|id| *id == entry.id || (home.is_none() && is_inherited))
        };
        let own = record.moving.as_ref().filter(is_own);
        let next_host = (home.as_ref()).and_then(|it| it.owner.as_ref().or(it.standby.as_ref()));
        let claim = Claim {
            stake: own.map_or(Stake::None, |job| intents::stake(cluster, record, job)),
            ..intents::claim(cluster, entry, next_host)
        };
        Self { entry, home, claim }
    }

    fn has_move(&self) -> bool {
        self.claim.stake != Stake::None
    }

    /// Whether the disk was handed over to its standby, and no new standby is on the disk's old host yet.
    ///
    /// The standby then returns to that host first, and is promoted there. That promotion leaves a standby
    /// where it first was, so the changes are sent only once.
    fn sends_standby_ahead(&self, record: &DiskRecord) -> bool {
        let standby = record.standby.as_ref().map(|it| &it.location.host);
        let is_due = |to: &Home| {
            to.standby.as_ref() == Some(&record.owner.host)
                && to.owner.is_some()
                && standby != to.owner.as_ref()
        };
        self.home.as_ref().is_some_and(is_due) && !self.has_move()
    }
}
