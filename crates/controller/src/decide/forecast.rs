//! What the planner would do if an evacuation were ordered.

use super::PlannerInput;
use crate::planner::{self, MachineWait, Plan, Sites, Wait};

/// The planner's first round for a proposed evacuation, together with those that are under way.
pub(crate) struct Forecast {
    /// The sites as they were before the round.
    pub sites: Sites,
    pub plan: Plan,
    /// The VMs whose machines that evacuation would have to migrate alone, and no host could take.
    pub homeless_machines: Vec<String>,
}

impl Forecast {
    /// Plans for the evacuation with the id `proposed`. That takes seconds in a large fleet, so the
    /// caller must not hold the state's lock.
    pub(crate) fn new(input: PlannerInput, proposed: &str) -> Self {
        let PlannerInput {
            sites,
            disks,
            machines,
        } = input;
        let mut plan = planner::plan(sites.clone(), disks);
        // The planner places a standby only after its disk has moved, and needs a further host then.
        for disk in &plan.disks {
            let is_put_off =
                disk.standby_must_leave && disk.job.is_some() && disk.replacement.is_none();
            if is_put_off && let Err(why) = planner::place_standbys(&plan.sites, &[disk]) {
                plan.waiting.retain(|(waiting, _)| *waiting != disk.id);
                plan.waiting
                    .push((disk.id, Wait::NoStandbyHost(why.to_string())));
            }
        }
        let departures = planner::plan_migrations(
            &mut plan.sites,
            &plan.disks,
            &machines.machines,
            machines.under_way,
        );
        let wanted = machines.machines.into_iter().zip(machines.evacuations);
        let homeless_machines = (wanted.zip(departures))
            .filter(|((_, evacuation), departure)| {
                evacuation == proposed && matches!(departure, Err(MachineWait::NoDestination))
            })
            .map(|((machine, _), _)| machine.vm)
            .collect();
        Self {
            sites,
            plan,
            homeless_machines,
        }
    }
}
