//! Has the hosts told at once of new questions about their copies' soundness.

use std::sync::Arc;
use std::time::Duration;

use tidewater_cluster::FORGOTTEN_SECONDS;
use tokio::time::{sleep, timeout};

use crate::controller::Controller;

/// The least time between two rounds of asking, in which further questions may come up. It is a judgement.
const INTERVAL_MIN: Duration = Duration::from_millis(5);

/// Gives new orders to each host that has a new question, for as long as this controller leads.
pub(crate) async fn keep_asking(controller: &Controller) {
    let questions = Arc::clone(&controller.state.view().questions);
    loop {
        let patience = Duration::from_secs_f64(FORGOTTEN_SECONDS);
        timeout(patience, questions.added.notified()).await.ok();
        let hosts = std::mem::take(&mut questions.lists.lock().unasked);
        controller.ask_for_reports(&hosts);
        controller.read(|cluster| questions.forget_closed(cluster));
        sleep(INTERVAL_MIN).await;
    }
}
