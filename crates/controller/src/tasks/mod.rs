//! The background tasks: what a controller does without being asked.
//!
//! Every controller caches the registry (`registry_watch`), applies the reports that reach it
//! (`ingest`) and stands for election (`election`). The leader also settles disks (`roll_calls`),
//! plans and reconciles (`planning`, `reconcile`), has standbys compared before their promotions
//! (`comparing`), fails hosts over (`failovers`), replaces lost
//! standbys (`mending`), scrubs (`scrubbing`), raises alerts (`alerting`) and collects garbage (`gc`).
//!
//! Safety does not depend on there being only one leader. Every write is conditional on what it was
//! decided from, so a leader that has been replaced without knowing it does no harm.

mod alerting;
mod comparing;
mod election;
mod events;
mod failovers;
mod gc;
mod ingest;
mod mending;
mod planning;
mod reconcile;
mod registry_watch;
mod roll_calls;
mod scrubbing;

pub(crate) use alerting::refresh_alerts;
pub(crate) use election::await_resignation;
pub(crate) use planning::{forecast, plan_once};

use crate::controller::Controller;

/// Runs all background tasks. It never returns, and dropping it stops them.
pub(crate) async fn run(controller: &std::sync::Arc<Controller>) {
    // These two run as tasks of their own, so that a long round of planning never delays the orders
    // that follow a compare-and-swap.
    let mut spawned = tokio::task::JoinSet::new();
    let for_watch = controller.clone();
    spawned.spawn(async move { registry_watch::run(&for_watch).await });
    let for_ingest = controller.clone();
    spawned.spawn(async move { ingest::run(&for_ingest).await });
    election::run(controller, || async {
        tokio::join!(
            roll_calls::run(controller),
            planning::run(controller),
            comparing::run(controller),
            failovers::run(controller),
            mending::run(controller),
            scrubbing::run(controller),
            alerting::run(controller),
            gc::run(controller)
        );
    })
    .await;
}
