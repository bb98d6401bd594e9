//! Registers the hosts that are waiting for it, all in one round.
//!
//! Invariant: a registration that has begun is finished, even if its agent gives up. When 10,000 hosts joined and each request made its
//! own commit, nearly all were abandoned half done and begun again, and only 20 a second got through.

use tidewater_cluster::Cluster;
use tidewater_policy::hosts::register;

use crate::controller::Controller;
use crate::inbox::Applicant;
use crate::live_state::lengthy;

/// Runs for as long as the controller does.
pub(super) async fn run(controller: &Controller) {
    loop {
        controller.inbox.applied.notified().await;
        let mut applicants = std::mem::take(&mut *controller.inbox.applicants.lock());
        // An agent that has given up may have been replaced since, and otherwise asks again.
        applicants.retain(|it| !it.reply.is_closed());
        let (mut outcomes, mut updates) = (Vec::new(), Vec::new());
        let mut stored = controller.catch_up().await;
        if stored.is_ok() {
            let decide = |cluster: &Cluster| {
                for it in &applicants {
                    let update = register(cluster, &it.host, &it.report, it.certificate.as_ref());
                    outcomes.push(update.map(|update| updates.push(update)));
                }
            };
            lengthy(applicants.len(), || controller.read(decide));
            // One that conflicts is dropped. Its report then comes back, and is decided from the newer state.
            stored = controller.commit_all(updates, "its agent").await;
        }
        let mut outcomes = outcomes.into_iter();
        for Applicant {
            host,
            report,
            reply,
            ..
        } in applicants
        {
            let outcome = outcomes.next().unwrap_or(Ok(())).and(stored.clone());
            if let (Err(_), Some(agent)) = (&outcome, &report.agent) {
                let fleet = &mut controller.state.write().fleet;
                fleet.note_refusal(&host, agent.boot, report.incarnation);
            }
            reply.send(outcome.map(|()| report)).ok();
        }
    }
}
