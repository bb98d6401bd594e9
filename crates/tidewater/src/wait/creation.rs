//! Shows the progress of a disk that is being filled from a template or a qcow2 image.

use std::convert::Infallible;

use tidewater_api::units::show_size;
use tidewater_api::{Client, ClientError, Disk};
use tidewater_ownership::DiskName;
use tokio::time::sleep;

use super::REFRESH;
use super::progress::{Line, ProgressDisplay};

/// Waits for `creation`, which is the request that makes `disk`, and meanwhile shows its progress.
pub(crate) async fn until_created(
    client: &Client,
    disk: &DiskName,
    creation: impl Future<Output = Result<Disk, ClientError>>,
) -> Result<Disk, ClientError> {
    tokio::select! {
        created = creation => created,
        never = show_progress(client, disk) => match never {},
    }
}

async fn show_progress(client: &Client, disk: &DiskName) -> Infallible {
    let mut display = None;
    loop {
        sleep(REFRESH).await;
        // The creation itself reports any failure that matters.
        let Some(filling) = client.disk(disk).await.ok().and_then(|disk| disk.filling) else {
            continue;
        };
        let phase = if filling.error.is_some() {
            "retrying"
        } else {
            "copying"
        };
        let left = format!("{} left", show_size(filling.bytes_remaining));
        let heading = || format!("Filling {disk}. That goes on even if this command is ended.");
        let display = display.get_or_insert_with(|| ProgressDisplay::new(heading()));
        display.show(vec![Line {
            subject: disk.to_string(),
            phase: phase.to_owned(),
            sent_bytes: filling.bytes_copied,
            remaining_bytes: filling.bytes_remaining,
            detail: filling.error.unwrap_or(left),
        }]);
    }
}
