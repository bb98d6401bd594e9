//! The background tasks: what a controller does without being asked.
//!
//! Every controller caches the registry (`registry_watch`), applies the reports that reach it
//! (`ingest`) and stands for election (`election`). The leader also collects garbage (`gc`), and runs
//! one loop for each subject, which commits what [`tidewater_policy`] decides about that.
//!
//! Safety does not depend on there being only one leader. Every write is conditional on what it was
//! decided from, so a leader that has been replaced without knowing it does no harm.

pub(crate) mod alerting;
mod announcing;
mod comparing;
mod control_plane;
pub(crate) mod election;
mod event_log;
mod failovers;
mod gc;
mod granting;
pub(crate) mod ingest;
mod old_registry;
mod questions;
mod reclaiming;
mod registering;
mod registry_watch;
mod roll_calls;
mod scrubbing;
mod stalls;

pub(crate) use self::election::await_resignation;
use crate::controller::Controller;
use crate::reconciler::{planning, stepping};

/// Runs all background tasks. It never returns, and dropping it stops them.
pub(crate) async fn run(controller: &std::sync::Arc<Controller>) {
    old_registry::take_over(controller).await;
    // These three run as tasks of their own, so that a long round of planning never delays the orders
    // that follow a compare-and-swap.
    let mut spawned = tokio::task::JoinSet::new();
    let for_watch = controller.clone();
    spawned.spawn(async move { registry_watch::run(&for_watch).await });
    let for_ingest = controller.clone();
    spawned.spawn(async move { ingest::run(&for_ingest).await });
    let for_registering = controller.clone();
    spawned.spawn(async move { registering::run(&for_registering).await });
    election::run(controller, || async {
        // So does all of the leader's work but failovers and roll calls, so that nothing holds those up. These
        // tasks end with the term.
        let mut others = tokio::task::JoinSet::new();
        let it = controller.clone();
        others.spawn(async move { stepping::run(&it).await });
        let it = controller.clone();
        others.spawn(async move { planning::run(&it).await });
        let it = controller.clone();
        others.spawn(async move { questions::keep_asking(&it).await });
        others.spawn(keep_house(controller.clone()));
        tokio::join!(
            others.join_all(),
            roll_calls::run(controller),
            failovers::run(controller),
        );
    })
    .await;
}

async fn keep_house(controller: std::sync::Arc<Controller>) {
    let controller = &controller;
    tokio::join!(
        granting::run(controller),
        comparing::run(controller),
        scrubbing::run(controller),
        reclaiming::run(controller),
        alerting::run(controller),
        event_log::run(controller),
        control_plane::run(controller),
        crate::rollout::run(controller),
        stalls::run(controller),
        crate::exposure::run(controller),
        gc::run(controller)
    );
}
