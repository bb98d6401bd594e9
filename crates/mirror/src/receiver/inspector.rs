//! Runs a replica's [`Inspection`] on other threads, and tells the sender how it goes.
//!
//! It shares the drive with guests as a copy does. The inspections of all disks on one drive share a few threads, so
//! twenty of them load that drive no more than one does.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_volume::{CopyQueue, Inspection};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use crate::pacing::drive_share::DriveShare;
use crate::pacing::inspectors::{INSPECTING_THREADS, Ticket};
use crate::protocol::message::Reply;

/// How many of the drive's requests a thread makes before it lets another disk go first.
const SLICE_REQUESTS: u64 = 16;
/// How often the sender hears of progress.
const REPORT_INTERVAL: Duration = Duration::from_millis(250);
/// How often the slices that an earlier stream has left running are looked at.
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Carries out the inspection `id`, and gives each reply to `reply`. If this is dropped, only the slices that are being
/// read go on.
pub(super) async fn inspect(
    id: u64,
    inspection: &Arc<Inspection>,
    drive: &Arc<DriveShare>,
    reply: impl Fn(Reply),
) {
    let mut reading = pin!(async {
        read_slices(inspection, drive).await;
        loop {
            match inspection.result() {
                Some(doubtful) => return doubtful,
                None => sleep(POLL_INTERVAL).await,
            }
        }
    });
    loop {
        let turns = drive.inspectors.turns();
        if let Ok(doubtful) = timeout(REPORT_INTERVAL, &mut reading).await {
            return reply(Reply::Inspected { id, doubtful });
        }
        if drive.inspectors.is_advancing_since(turns) {
            let bytes_left = inspection.bytes_left();
            reply(Reply::Inspecting { id, bytes_left });
        }
    }
}

async fn read_slices(inspection: &Arc<Inspection>, drive: &Arc<DriveShare>) {
    let (ticket, (alive, mut ended)) = (Ticket::new(drive), mpsc::channel::<()>(1));
    for alive in std::iter::repeat_n(alive, INSPECTING_THREADS) {
        let (inspection, queue) = (Arc::clone(inspection), Arc::clone(&drive.queue));
        ticket.queue(move || {
            let is_slow = queue.slow_room(Instant::now()).is_some();
            let requests = if is_slow { 1 } else { SLICE_REQUESTS };
            !alive.is_closed() && inspection.read_slice(requests, &CopyQueue::new(&queue))
        });
    }
    // Nothing is sent, so this returns when the last job has been dropped.
    ended.recv().await;
}
