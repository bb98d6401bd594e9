//! The background tasks: what a controller does without being asked.
//!
//! Every controller caches the registry (`registry_watch`), applies the reports that reach it
//! (`ingest`) and stands for election (`election`). The leader also collects garbage (`gc`), and runs
//! the loops of the subjects.
//!
//! Safety does not depend on there being only one leader. Every write is conditional on what it was
//! decided from, so a leader that has been replaced without knowing it does no harm.

mod election;
mod gc;
mod ingest;
mod old_registry;
mod registry_watch;

pub(crate) use election::await_resignation;
pub(crate) use gc::deletions;

use crate::controller::Controller;
use crate::{failover, monitoring, moves, reconciler, roll_call, standbys};

/// Runs all background tasks. It never returns, and dropping it stops them.
pub(crate) async fn run(controller: &std::sync::Arc<Controller>) {
    old_registry::take_over(controller).await;
    // These two run as tasks of their own, so that a long round of planning never delays the orders
    // that follow a compare-and-swap.
    let mut spawned = tokio::task::JoinSet::new();
    let for_watch = controller.clone();
    spawned.spawn(async move { registry_watch::run(&for_watch).await });
    let for_ingest = controller.clone();
    spawned.spawn(async move { ingest::run(&for_ingest).await });
    election::run(controller, || async {
        // So does all of the leader's work but failovers and roll calls, so that nothing holds those up. These
        // tasks end with the term.
        let mut others = tokio::task::JoinSet::new();
        let it = controller.clone();
        others.spawn(async move { reconciler::stepping::run(&it).await });
        let it = controller.clone();
        others.spawn(async move { reconciler::planning::run(&it).await });
        let it = controller.clone();
        others.spawn(async move { crate::disks::questions::keep_asking(&it).await });
        others.spawn(keep_house(controller.clone()));
        tokio::join!(
            others.join_all(),
            roll_call::task::run(controller),
            failover::task::run(controller),
        );
    })
    .await;
}

async fn keep_house(controller: std::sync::Arc<Controller>) {
    let controller = &controller;
    tokio::join!(
        moves::granting::run(controller),
        moves::comparing::run(controller),
        standbys::scrubbing_task::run(controller),
        crate::capacity::reclaiming::run(controller),
        monitoring::alerting::run(controller),
        crate::events::storing::run(controller),
        crate::hosts::control_plane::run(controller),
        crate::rollout::run(controller),
        crate::intents::stalls::run(controller),
        crate::exposure::run(controller),
        gc::run(controller)
    );
}
