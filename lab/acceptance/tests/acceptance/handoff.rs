//! Either side dies at each step of the handoff: one writer is left, and nothing is lost.

use anyhow::{Result, ensure};
use tidewater_acceptance::{Connection, Pattern};
use tidewater_rig::{Cluster, MoveState, PATIENCE, wait_until};

use crate::stage::Stage;

const SOURCE: &str = "ash";
const DESTINATION: &str = "birch";

/// `owner` must own the disk while `victim` is dead, unless the two swaps may race.
fn dies_at(cluster: &Cluster, victim: &str, point: &str, owner: Option<&str>) -> Result<()> {
    let (victim, source) = (cluster.node(victim), cluster.node(SOURCE));
    let guest = cluster.small_disk("db", SOURCE)?;
    victim.kill();
    victim.start_with(|agent| _ = agent.env("TIDEWATER_CRASH_AT", point))?;
    let uri = cluster.node("cedar").follow_uri("db");
    let mut writing = guest.start_reconnecting(&uri, Pattern::Overlapping)?;
    let id = cluster.hold("db", DESTINATION)?.id;
    writing.wait_for_more()?;

    cluster.cli().move_complete(&id, &[])?;
    wait_until(&format!("the crash at {point}"), PATIENCE, || Ok(!victim.is_running()))?;
    ensure!(victim.log()?.contains(&format!("crashing at {point}")), "it died of something else");
    if let Some(owner) = owner {
        if owner != victim.name() {
            writing.wait_for_more()?;
        }
        assert_eq!(cluster.cli().disk("db")?.owner, owner);
    }
    if cluster.cli().disk("db")?.owner == DESTINATION {
        let write = Connection::open(&source.copy_uri("db")).and_then(|it| it.write(0, &[1; 512]));
        ensure!(write.is_err(), "the source took a write after the handoff was decided");
        cluster.refusal(&format!("move abort {id}"))?;
    }

    // A move that was let go stays so, and tries again by itself.
    victim.start()?;
    cluster.cli().wait_for_move(&id, MoveState::Completed)?;
    writing.wait_for_more()?;
    writing.stop()?;
    cluster.ensure_owner("db", DESTINATION, &guest)
}

macro_rules! crashes {
    ($($story:ident: $victim:ident at $point:literal, $owner:expr;)+) => {$(
        on_both_registries!($story);

        fn $story(cluster: &Cluster) -> Result<()> {
            dies_at(cluster, $victim, $point, $owner)
        }
    )+};
}

crashes! {
    destination_dies_before_it_prepares: DESTINATION at "destination-before-prepare", Some(SOURCE);
    destination_dies_before_its_sync: DESTINATION at "destination-before-sync", Some(SOURCE);
    destination_dies_after_its_sync: DESTINATION at "destination-after-sync", Some(SOURCE);
    destination_dies_before_its_swap: DESTINATION at "destination-before-swap", Some(SOURCE);
    destination_dies_after_its_swap: DESTINATION at "destination-after-swap", None;
    destination_dies_before_its_verdict: DESTINATION at "destination-before-verdict", None;
    destination_dies_before_it_serves: DESTINATION at "owner-before-open", Some(DESTINATION);
    source_dies_before_it_drains: SOURCE at "source-before-drain", Some(SOURCE);
    source_dies_before_go: SOURCE at "source-before-go", Some(SOURCE);
    source_dies_after_go: SOURCE at "source-after-go", None;
    source_dies_before_it_retires: SOURCE at "source-before-retire", Some(DESTINATION);
}
