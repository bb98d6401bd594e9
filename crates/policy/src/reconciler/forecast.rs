//! What the planner would do if an evacuation were ordered.

use std::collections::BTreeMap;

use tidewater_ownership::DiskId;
use tidewater_planner::{
    self as planner, Disk, MachineWait, NoPlace, Plan, Sites, StandbyPlacer, Wait,
};

use super::round::PlannerInput;

/// The planner's first round for a proposed evacuation, together with those that are under way.
#[derive(Debug)]
pub struct Forecast {
    /// The sites as they were before the round.
    pub sites: Sites,
    pub plan: Plan,
    /// The disks that would be handed to their standbys, and whose next standbys no host could take.
    pub homeless_successors: Vec<(DiskId, Wait)>,
    /// The VMs whose machines that evacuation would have to migrate alone, and no host could take.
    pub homeless_machines: Vec<(String, NoPlace)>,
}

impl Forecast {
    /// Plans for the evacuation with the id `proposed`.
    pub fn new(input: PlannerInput, proposed: &str) -> Self {
        let PlannerInput {
            sites,
            disks,
            machines,
            ..
        } = input;
        let mut plan = planner::plan(sites.clone(), disks);
        // The planner places a standby only after its disk has moved, and needs a further host then.
        let mut put_off = BTreeMap::<_, Vec<_>>::new();
        for disk in &plan.disks {
            if disk.standby_must_leave && disk.job.is_some() && disk.replacement.is_none() {
                let unit = disk.vm.as_ref().filter(|_| disk.is_in_unit);
                let group = put_off.entry(unit.ok_or(disk.id)).or_default();
                group.push(disk.clone());
            }
        }
        let mut placer = StandbyPlacer::without_reserve(plan.sites.clone());
        let mut waiting = BTreeMap::from_iter(plan.waiting);
        for group in put_off.values() {
            if let Err(why) = placer.place(group, &[]) {
                let wait = Wait::NoStandbyHost(why.to_string());
                waiting.extend(group.iter().map(|disk| (disk.id, wait.clone())));
            }
        }
        // A disk that is handed to its standby needs a host for its next one.
        let promoted =
            (plan.disks.iter()).filter(|it| it.leaves_standby_behind() && !it.standby_must_leave);
        let homeless_successors = promoted.filter_map(|disk| {
            let afterwards = Disk {
                owner: disk.standby.clone()?,
                standby: Some(disk.owner.clone()),
                order: None,
                job: None,
                ..disk.clone()
            };
            let why = placer
                .place(&[afterwards], &Vec::from_iter(&disk.replacement))
                .err()?;
            Some((disk.id, Wait::NoStandbyHost(why.to_string())))
        });
        let homeless_successors = homeless_successors.collect();
        plan.waiting = Vec::from_iter(waiting);
        let departures = planner::plan_migrations(
            &mut plan.sites,
            &plan.disks,
            &machines.machines,
            machines.under_way,
        );
        let wanted = machines.machines.into_iter().zip(machines.evacuations);
        let homeless_machines = (wanted.zip(departures))
            .filter_map(|((machine, evacuation), departure)| match departure {
                Err(MachineWait::NoDestination(why)) if evacuation == proposed => {
                    Some((machine.vm, why))
                }
                _ => None,
            })
            .collect();
        Self {
            sites,
            plan,
            homeless_successors,
            homeless_machines,
        }
    }
}
