//! What a controller does without being asked. Each mirrors the registry and stands for election;
//! the leader does the rest. Leading is no lock: every write is conditional on what it was
//! decided from, so a leader that was replaced without knowing it does no harm.

mod alerting;
mod election;
mod events;
mod gc;
mod ingest;
mod planning;
mod reconcile;
mod registry_watch;

pub(crate) use alerting::refresh_alerts;
pub(crate) use planning::{check_restore_evidence, plan_once};

use crate::controller::Controller;

/// Never ends.
pub(crate) async fn run(controller: &std::sync::Arc<Controller>) {
    // Apart, so that a long round of planning never holds up the orders that follow a swap.
    let mut spawned = tokio::task::JoinSet::new();
    let for_watch = controller.clone();
    spawned.spawn(async move { registry_watch::run(&for_watch).await });
    let for_ingest = controller.clone();
    spawned.spawn(async move { ingest::run(&for_ingest).await });
    election::run(controller, || async {
        tokio::join!(
            planning::run(controller),
            alerting::run(controller),
            gc::run(controller)
        );
    })
    .await;
}
