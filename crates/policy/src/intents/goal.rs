//! Says where a group's copies should be, and for which intent. Every contest between two intents is settled here.
//!
//! A disk has room for one move. Only the intent that made a move steers it, and any other must replace that move or
//! wait for it. `journal/precedence.md` has the reasons.

use tidewater_api::EvacuationState;
use tidewater_cluster::Cluster;
use tidewater_cluster::store::{Avoid, Group, Intent, Versioned};
use tidewater_ownership::{DiskRecord, Epoch, HostName, Move, Standby};
use tidewater_planner::{Claim, Stake, steering};

use super::claims::{claim, gives_way, stake};
use super::demand::{Demand, Target, concerning, covers, demand, must_stay};
use super::homes::{home, standbys_host};
use crate::hosts;
use crate::standbys::mending;

/// Where a group should be.
#[derive(Debug)]
pub(crate) struct Goal<'a> {
    /// One for each of the group's disks.
    pub disks: Vec<DiskGoal<'a>>,
    pub machine: Option<Aim<'a>>,
}

/// Where one disk should be. A copy that has no aim is where it belongs.
#[derive(Debug)]
pub(crate) struct DiskGoal<'a> {
    pub record: &'a Versioned<DiskRecord>,
    /// Its intent may make the disk's move, unless `fate` says that another's is in the way.
    pub owner: Option<Aim<'a>>,
    pub standby: Option<Aim<'a>>,
    /// The intent that comes first, if it has no use for the disk's move until some standby has arrived.
    pub awaits_standby: Option<&'a Intent>,
    /// What becomes of the disk's present move.
    pub fate: Option<Fate<'a>>,
    /// Whether a standby is lost or out of service, and is to be replaced if that lasts.
    pub needs_mending: bool,
    /// Whether a standby has a replacement that nothing wants any more.
    pub has_needless_replacement: bool,
}

/// Where a copy or a machine should go, and for which intent.
#[derive(Clone, Debug)]
pub struct Aim<'a> {
    pub intent: &'a Intent,
    /// The only host that will do, if the intent names one.
    pub to: Option<HostName>,
}

/// What becomes of a move.
#[derive(Debug)]
pub(crate) enum Fate<'a> {
    /// The owner's aim steers it.
    Steered,
    /// It was prepared by another intent, and passes to this one with what it has copied.
    Inherited(&'a Intent),
    /// It ends once the owner's aim has a move to take its place.
    GivesWay,
    /// It goes on as it is, and any aim must wait for it.
    Left,
    /// Its own intent no longer wants it, for this reason.
    Unwanted(String),
    /// It is withdrawn for this reason, and its intent may make another.
    Misdirected(String),
}

/// What one intent wants of one disk.
struct Bid<'a, 'b> {
    intent: &'a Intent,
    owner: Option<&'b Target>,
    standby: Option<&'b Target>,
    claim: Claim,
}

/// What is known about a group while its goal is worked out.
struct Contest<'a> {
    cluster: &'a Cluster<'a>,
    /// Every intent that concerns the group, including those that have ended.
    intents: Vec<&'a Intent>,
    /// The demands of those that move things now.
    demands: Vec<(&'a Intent, Demand)>,
    proposed: Option<&'a Intent>,
}

/// Where `group` should be, or would have to be if the evacuation `proposed` were stored too.
pub(crate) fn goal<'a>(
    cluster: &'a Cluster,
    group: &Group,
    proposed: Option<&'a Intent>,
) -> Goal<'a> {
    let intents = concerning(cluster, group);
    let acting = (intents.iter().copied())
        .filter(|it| it.is_active() && !it.avoid().is_some_and(|avoid| avoid.is_directed));
    let demands = (acting.chain(proposed)).map(|it| (it, demand(cluster, it, group)));
    let contest = Contest {
        cluster,
        demands: demands.collect(),
        intents,
        proposed,
    };
    let records = group.records(cluster.catalog);
    let bids = Vec::from_iter(records.map(|record| (record, contest.bids(record))));
    // The disks of one VM hand over together, so all of them wait for the slowest standby.
    let is_waiting = bids.iter().any(|(record, bids)| {
        steering(bids, |it| it.claim).is_some_and(|it| it.sends_standby_ahead(record))
    });
    let disks = (bids.iter()).map(|(record, bids)| contest.settle(record, bids, is_waiting));
    Goal {
        disks: disks.collect(),
        machine: contest.settle_machine(group),
    }
}

impl<'a> Contest<'a> {
    /// The bids for the disk's move. An evacuation needs no move to replace a standby, and so makes no bid for that.
    fn bids(&self, record: &DiskRecord) -> Vec<Bid<'a, '_>> {
        let mut bids = Vec::<Bid>::new();
        for (intent, demand) in &self.demands {
            let owner = demand.owners.get(&record.id).filter(|_| {
                record.epoch > Epoch::UNINITIALIZED
                    && !must_stay(self.cluster, &intent.id, record.id)
                    && (intent.avoid())
                        .is_none_or(|it| covers(self.cluster, it, record, &record.owner))
            });
            let standby = (demand.standbys.get(&record.id)).filter(|it| **it != Target::Away);
            let Some(next) = owner.or(standby) else {
                continue;
            };
            let own = (record.moving.as_ref()).filter(|job| self.has_made(intent, record, job));
            let claim = Claim {
                stake: own.map_or(Stake::None, |job| stake(self.cluster, record, job)),
                ..claim(self.cluster, intent, next.host())
            };
            // An intent that waits for its host leaves the standby to an evacuation. And no fixed destination is a
            // reason to refuse a new evacuation.
            let stands_back = (claim.is_stalled && self.evacuation_of_standby(record).is_some())
                || self.proposed.is_some();
            if self.is_proposed(intent) {
                bids.retain(|other| other.intent.avoid().is_none());
            }
            if *next == Target::Away || own.is_some() || !stands_back {
                bids.push(Bid {
                    intent,
                    owner,
                    standby,
                    claim,
                });
            }
        }
        bids
    }

    fn is_proposed(&self, intent: &Intent) -> bool {
        self.proposed.is_some_and(|it| it.id == intent.id)
    }

    /// Whether `job` counts as a move of `intent`. An evacuation inherits what has been prepared for its hosts. A new
    /// preparation starts afresh, so that cancelling the old one always frees its space.
    fn has_made(&self, intent: &Intent, record: &DiskRecord, job: &Move) -> bool {
        let is_of = |intent: &Intent| job.evacuation.as_ref() == Some(&intent.id);
        let replaced = || self.cluster.catalog.evacuation_of(&record.owner.host);
        is_of(intent)
            || (job.background && intent.avoid().is_some() && !intent.is_preparing)
            || (self.is_proposed(intent) && replaced().is_some_and(|it| is_of(it)))
    }

    /// The foremost intent that wants the disk's standby anywhere else, and is not paused.
    fn evacuation_of_standby(&self, record: &DiskRecord) -> Option<&'a Intent> {
        let evacuations = self.demands.iter().filter(|(intent, demand)| {
            !intent.is_paused() && demand.standbys.get(&record.id) == Some(&Target::Away)
        });
        steering(evacuations.map(|it| it.0), |it| {
            claim(self.cluster, it, None)
        })
    }

    fn settle(
        &self,
        record: &'a Versioned<DiskRecord>,
        bids: &[Bid<'a, '_>],
        is_group_waiting: bool,
    ) -> DiskGoal<'a> {
        let foremost = steering(bids, |it| it.claim);
        let moves_standby = |bid: &&Bid| bid.owner.is_none() || bid.sends_standby_ahead(record);
        let waiting =
            foremost.filter(|bid| moves_standby(bid) || (is_group_waiting && !bid.has_move()));
        let mover = match waiting {
            // The disk's move is free meanwhile, so an evacuation may have it.
            Some(_) => {
                let evacuations = bids.iter().filter(|it| it.owner == Some(&Target::Away));
                steering(evacuations, |it| it.claim)
            }
            None => foremost,
        };
        let sender = foremost.filter(moves_standby).filter(|bid| {
            // A standby whose host is being emptied must not wait for its home.
            let mut evacuations = self.avoiding_standby(record);
            let is_urgent = evacuations.any(|(it, avoid)| !it.is_preparing && !avoid.keep_standbys);
            !bid.intent.is_paused() && (bid.intent.put().is_some() || !is_urgent)
        });
        let evacuation = self.evacuation_of_standby(record);
        DiskGoal {
            record,
            owner: mover.map(Bid::aim),
            standby: (sender.map(Bid::aim)).or(evacuation.map(|intent| Aim { intent, to: None })),
            awaits_standby: waiting.map(|bid| bid.intent),
            fate: (record.moving.as_ref()).map(|job| self.fate(record, job, bids, mover)),
            needs_mending: !record.has_excused_standby()
                && mending::lacks_standby(self.cluster, record),
            has_needless_replacement: (record.standby.iter())
                .any(|standby| self.is_replacement_needless(record, standby)),
        }
    }

    fn fate(
        &self,
        record: &DiskRecord,
        job: &Move,
        bids: &[Bid<'a, '_>],
        mover: Option<&Bid>,
    ) -> Fate<'a> {
        let heirs = bids.iter().filter(|bid| bid.has_move());
        let heir = steering(heirs, |it| it.claim).filter(|bid| {
            job.evacuation.as_ref() != Some(&bid.intent.id) && !self.is_proposed(bid.intent)
        });
        if let Some(heir) = heir {
            return Fate::Inherited(heir.intent);
        } else if let Some(reason) = why_unwanted(self.cluster, record, job) {
            return Fate::Unwanted(reason);
        } else if let Some(reason) = why_misdirected(self.cluster, record, job) {
            return Fate::Misdirected(reason);
        }
        match mover {
            Some(bid) if bid.has_move() => Fate::Steered,
            Some(bid) if gives_way(self.cluster, record, job, bid.claim) => Fate::GivesWay,
            _ => Fate::Left,
        }
    }

    /// A claim to the machine is as firm as that to the disks which go with it.
    fn settle_machine(&self, group: &Group) -> Option<Aim<'a>> {
        let aims = self.demands.iter().filter_map(|(intent, demand)| {
            let to = demand.machine.as_ref()?.host().cloned();
            Some(Aim { intent, to })
        });
        steering(aims, |aim| {
            let own = group.records(self.cluster.catalog).find_map(|record| {
                Some(stake(self.cluster, record, own_move(aim.intent, record)?))
            });
            Claim {
                stake: own.unwrap_or(Stake::None),
                ..claim(self.cluster, aim.intent, aim.to.as_ref())
            }
        })
    }

    /// The intents that have not ended, and avoid the place of a standby of the disk.
    fn avoiding_standby(
        &self,
        record: &DiskRecord,
    ) -> impl Iterator<Item = (&'a Intent, &'a Avoid)> {
        let active = self.intents.iter().filter(|it| it.is_active());
        let avoiding = active.filter_map(|it| Some((*it, it.avoid()?)));
        avoiding.filter(|(_, avoid)| {
            (record.standby.iter()).any(|it| covers(self.cluster, avoid, record, &it.location))
        })
    }

    /// Whether `standby` has a replacement that neither an operator, an intent nor mending wants.
    fn is_replacement_needless(&self, record: &DiskRecord, standby: &Standby) -> bool {
        let cluster = self.cluster;
        let Some(new) = standby.replacement() else {
            return false;
        };
        let mut evacuations = self.avoiding_standby(record);
        let is_evacuated = evacuations.any(|(_, it)| !it.keep_standbys && !it.is_directed);
        if new.is_ordered() || is_evacuated {
            return false;
        } else if new.is_preparing() {
            return true;
        }
        let has_asked = |intent: &Intent| match intent.avoid() {
            Some(avoid) => !intent.is_preparing && avoid.hosts.contains(&standby.location.host),
            None => {
                let mut homes =
                    (mending::unit(cluster, record)).filter_map(|it| home(cluster, intent, it));
                intent
                    .put()
                    .is_none_or(|put| put.standby.is_some() || !put.disks.is_empty())
                    && homes.any(|home| home.hosts().any(|host| *host == new.location.host))
            }
        };
        let askers = || self.intents.iter().filter(|it| has_asked(it));
        let was_cancelled = askers().any(|it| it.state == EvacuationState::Cancelled);
        !askers().any(|it| it.is_active() && it.avoid().is_none())
            && !mending::wants_replacement(
                cluster,
                record,
                &standby.location,
                new.location,
                was_cancelled,
            )
    }
}

/// Why the intent that made `job` no longer wants it. The disks of one VM leave together or not at all.
fn why_unwanted(cluster: &Cluster, record: &DiskRecord, job: &Move) -> Option<String> {
    let (catalog, id, to) = (cluster.catalog, job.evacuation.as_ref()?, &job.to.host);
    // A return may end by itself once its host is unwanted, and has then not been cancelled.
    if job.is_return && (catalog.emptying(to).is_some() || !catalog.hosts.contains_key(to)) {
        return Some(format!("{to} is no longer to be filled"));
    } else if !catalog.intents.get(id).is_some_and(|it| it.is_active()) {
        return Some("its evacuation was cancelled".to_owned());
    }
    let mut siblings = catalog.of_vm(record.vm.as_ref()?);
    let staying = siblings.find(|it| it.moving.is_none() && must_stay(cluster, id, it.id))?;
    Some(format!(
        "the move of {}, a disk of the same VM, was aborted",
        staying.name
    ))
}

/// Why the intent that made `job` must not take the disk to that host, although it may yet move it.
fn why_misdirected(cluster: &Cluster, record: &DiskRecord, job: &Move) -> Option<String> {
    let intent = cluster.catalog.intents.get(job.evacuation.as_ref()?)?;
    let (from, to) = (&record.owner.host, &job.to.host);
    let is_suspect = || hosts::is_held_for_patch(cluster, to) || cluster.is_soaking(to);
    if (intent.put()).is_some_and(|it| it.disks.is_empty() && it.owner.as_ref() == Some(from)) {
        Some(format!("its order now leaves it on {from}"))
    } else {
        (!intent.ignores_cordon() && is_suspect())
            .then(|| format!("{to} has a patch that has failed, or is on trial"))
    }
}

/// The disk's move, if `intent` has made it.
pub(super) fn own_move<'a>(intent: &Intent, record: &'a DiskRecord) -> Option<&'a Move> {
    (record.moving.as_ref()).filter(|job| job.evacuation.as_ref() == Some(&intent.id))
}

impl<'a> Bid<'a, '_> {
    /// Where the next copy goes. A standby that is sent ahead goes to the owner's destination.
    fn aim(&self) -> Aim<'a> {
        Aim {
            intent: self.intent,
            to: (self.owner.or(self.standby).and_then(Target::host)).cloned(),
        }
    }

    fn has_move(&self) -> bool {
        self.claim.stake != Stake::None
    }

    /// Whether the standby belongs where the owner is, and is not on the owner's destination yet.
    ///
    /// The standby then goes to that host first, and is promoted there. That promotion leaves a standby
    /// where the owner was, so the data is sent only once.
    fn sends_standby_ahead(&self, record: &DiskRecord) -> bool {
        self.standby.and_then(Target::host) == Some(&record.owner.host)
            && (self.owner).is_some_and(|to| to.host() != standbys_host(record))
            && !self.has_move()
    }
}

impl<'a> DiskGoal<'a> {
    /// The intent that may make or steer the disk's move now.
    pub(crate) fn mover(&self) -> Option<&'a Intent> {
        let is_free = !matches!(
            self.fate,
            Some(Fate::Left | Fate::Unwanted(_) | Fate::Misdirected(_))
        );
        Some(self.owner.as_ref().filter(|_| is_free)?.intent)
    }
}
