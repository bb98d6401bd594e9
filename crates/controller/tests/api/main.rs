//! Real controllers on a real registry, with scripted agents that speak the protocol.

/// Runs each story against both registries, and once more before `upgrade finish`.
macro_rules! on_both_registries {
    ($($story:ident),+ $(,)?) => {
        on_both_registries!(@ embedded, Embedded, $($story),+);
        on_both_registries!(@ etcd, Etcd, $($story),+);
        mod upgrading {$(
            #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
            async fn $story() {
                let story = async { super::$story(crate::unfinished::start(concat!(module_path!(), "::", stringify!($story))).await).await };
                crate::cluster::patiently(story).await;
            }
        )+}
    };
    (@ $module:ident, $kind:ident, $($story:ident),+) => {
        mod $module {$(
            #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
            async fn $story() {
                let kind = crate::cluster::Kind::$kind;
                crate::cluster::patiently(super::$story(crate::cluster::Cluster::start(kind).await)).await;
            }
        )+}
    };
}

mod access;
mod adoptions;
mod agent;
mod alerts;
mod attachments;
mod bad_patches;
mod batches;
mod browser;
mod claims;
mod cluster;
mod comparisons;
mod dashboard;
mod dashboard_changes;
mod dashboard_outages;
mod disks;
mod etcd;
mod evacuations;
mod events;
mod failover;
mod figures;
mod handovers;
mod hostile;
mod intents;
mod late_faults;
mod lost_hosts;
mod lost_owners;
mod monitoring;
mod moves;
mod namesakes;
mod nova;
mod outlets;
mod placement;
mod power_off;
mod precedence;
mod protected_vms;
mod races;
mod reminders;
mod replaced_hosts;
mod requests;
mod restores;
mod reverts;
mod roles;
mod rollouts;
mod room;
mod slow_machines;
mod snapshots;
mod standbys;
mod survivors;
mod unfinished;
mod upgrades;
mod waits;
mod whole_vms;
