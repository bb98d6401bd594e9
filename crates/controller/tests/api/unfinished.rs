//! A cluster whose upgrade has not been finished, in which every story is played once more.
//!
//! The controller itself refuses an entry or a task that the previous release cannot read. Here each order, receipt and
//! reply is checked too. So a story passes only if that release could have taken part in it.

use tidewater_api::FinishUpgrade;
use tidewater_transport::Security;
use tidewater_version::Addition;

use crate::cluster::{Cluster, Kind, until};
use crate::upgrades::{PREVIOUS, set_cluster_version};

/// The stories and whole modules that need a cluster of this version, such as those about what it adds. They begin just after the finish.
const NEED_THE_FINISH: &[&str] = &[
    "reverts",
    "an_upgrade_cannot_finish_while_a_controller_is_older_than_a_host",
    "only_a_host_with_a_proof_makes_a_restored_registry_finish_its_upgrade_again",
];

pub(crate) async fn start(path: &str) -> Cluster {
    let mut cluster = Cluster::without_hosts(Kind::Embedded, Security::insecure()).await;
    set_cluster_version(&cluster, PREVIOUS).await;
    cluster.replace_leader().await;
    let needs_the_finish = path.split("::").any(|it| NEED_THE_FINISH.contains(&it));
    if !needs_the_finish {
        cluster.on_addition = fail;
        cluster.client = cluster.new_client(&cluster.security);
    }
    let cluster = cluster.with_hosts().await;
    if needs_the_finish {
        let finish = FinishUpgrade::default();
        until(async || cluster.client.finish_upgrade(&finish).await.ok()).await;
    }
    cluster
}

/// A panic would end only the task of one scripted agent.
fn fail(addition: Addition) {
    eprintln!("{addition}. If the story is about that, list it in NEED_THE_FINISH");
    std::process::abort();
}
