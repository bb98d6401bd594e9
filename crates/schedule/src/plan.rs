//! Follows a *plan*: a list of steps with which the model has completed the rollout.
//!
//! A step waits only for the earlier ones that it could get in the way of. So the plan completes however long each
//! move and each reboot takes, and hands no VM over more often than it did in the model.

use crate::choice::Effort;
use crate::fleet::{Move, Stage};
use crate::round::Planner;

/// One step of a plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// This host goes out.
    Out(usize),
    /// A copy leaves a host that is out.
    Leave(Move),
    /// A copy leaves a host that is in use.
    Shift(Move),
}

/// What the steps that are held back keep for themselves on one host.
#[derive(Clone, Copy, Default)]
struct Claims {
    goes_out: bool,
    has_arrival: bool,
    bytes: i64,
}

impl Planner<'_> {
    /// The step that `order` is, just after it has been given.
    pub(crate) fn step_of(&self, order: Move) -> Step {
        match self.layout.fleet.hosts[self.layout.place(order.slot).host].stage {
            Stage::Draining => Step::Leave(order),
            _ => Step::Shift(order),
        }
    }

    /// Drops the steps that have been taken, and the whole plan if it would no longer empty every host.
    pub(crate) fn review_plan(&mut self) {
        let layout = &self.layout;
        let mut has_step = vec![false; layout.fleet.groups.len()];
        self.strategy.plan.retain(|step| match *step {
            Step::Out(host) => !layout.fleet.hosts[host].stage.is_out(),
            Step::Leave(Move { slot, to }) | Step::Shift(Move { slot, to }) => {
                let place = layout.place(slot);
                has_step[slot.group] |= place.target().unwrap_or(place.host) != to;
                has_step[slot.group]
            }
        });
        if self.strategy.plan.is_empty() || !self.terms.may_plan || !self.is_plan_sound() {
            self.strategy.plan.clear();
        }
    }

    fn is_plan_sound(&self) -> bool {
        let (layout, steps) = (&self.layout, self.strategy.plan.iter().zip(2..));
        let hosts = &layout.fleet.hosts;
        // The numbers of the steps by which each host goes out, and by which each copy has reached its host.
        let mut out_at = Vec::from_iter(hosts.iter().map(|it| usize::from(it.stage.is_out())));
        let mut arrivals = std::collections::BTreeMap::new();
        for slot in (0..hosts.len()).flat_map(|host| self.leaving(host)) {
            let place = layout.place(slot);
            arrivals.insert(slot, (place.target().unwrap_or(place.host), 0));
        }
        for (step, number) in steps {
            match *step {
                Step::Out(host) => out_at[host] = number,
                Step::Leave(Move { slot, to }) | Step::Shift(Move { slot, to }) => {
                    let before = arrivals
                        .get_mut(&slot)
                        .map(|it| std::mem::replace(it, (to, number)));
                    let must_leave = before.is_some_and(|(host, at)| at < out_at[host]);
                    if (matches!(step, Step::Leave(_)) && !must_leave) || !hosts[to].is_open {
                        return false;
                    }
                }
            }
        }
        arrivals.into_values().all(|(host, at)| at >= out_at[host])
            && !(0..hosts.len()).any(|host| self.has_begun(host))
            && hosts.iter().zip(out_at).all(|(host, at)| match host.stage {
                Stage::Waiting | Stage::Draining => host.is_up && at > 0,
                _ => at <= 1,
            })
    }

    /// Takes every step of the plan that can be taken now.
    pub(crate) fn follow_plan(&mut self) {
        let mut claims = vec![Claims::default(); self.layout.books.len()];
        let mut held_back: Vec<Option<Move>> = vec![None; self.layout.fleet.groups.len()];
        let (mut visits, mut last_stops) = (Vec::new(), std::collections::BTreeMap::new());
        let mut may_start = self.terms.may_start;
        let mut plan = std::mem::take(&mut self.strategy.plan);
        plan.retain(|step| match *step {
            Step::Out(host) => {
                if may_start
                    && self.may_have_place(host)
                    && !claims[host].has_arrival
                    && self.is_free_to_go_out(host)
                {
                    self.put_out(host);
                    return false;
                }
                (may_start, claims[host].goes_out) = (false, true);
                true
            }
            Step::Leave(order @ Move { slot, to }) | Step::Shift(order @ Move { slot, to }) => {
                match held_back[slot.group] {
                    None if self.is_step_due(order, &claims) => {
                        self.order(order);
                        return false;
                    }
                    None => held_back[slot.group] = Some(order),
                    // The rules must not let a later step take a place that this group is to visit first.
                    Some(first) => {
                        self.layout.set_berth(first.slot, Some(first.to));
                        visits.push(first.slot);
                    }
                }
                // A later host may wait for this step, and so must not take the place that its source will need.
                let source = last_stops
                    .insert(slot, to)
                    .or(self.layout.place(slot).target());
                let source = source.unwrap_or(self.layout.place(slot).host);
                may_start &=
                    !slot.is_owner() || self.layout.fleet.hosts[source].stage != Stage::Waiting;
                claims[to].has_arrival = true;
                claims[to].bytes += self.layout.need(slot, to);
                true
            }
        });
        self.strategy.plan = plan;
        (visits.into_iter()).for_each(|slot| self.layout.set_berth(slot, None));
    }

    fn is_step_due(&self, Move { slot, to }: Move, claims: &[Claims]) -> bool {
        let layout = &self.layout;
        let fits = |need| need == 0 || need + claims[to].bytes <= layout.fleet.hosts[to].room_bytes;
        !claims[to].goes_out
            && !claims[layout.place(slot).host].goes_out
            && self.may_begin(slot, to)
            && fits(layout.need(slot, to))
            && self.is_due(slot, to)
            && !self.lacks_place(slot)
            && layout.effort_for(slot, to) == Some(Effort::Prompt)
            && self.rules.refusal(layout, slot, to).is_none()
    }
}
