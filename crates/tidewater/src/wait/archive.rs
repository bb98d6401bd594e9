//! Shows the progress of a command that reads or writes an archive.

use std::fmt::Display;
use std::pin::pin;

use tidewater_api::units::show_size;
use tidewater_archive::Progress;
use tokio::time::timeout;

use super::REFRESH;
use super::progress::{Line, ProgressDisplay};

/// Waits for `work`, and meanwhile shows its `progress`.
pub(crate) async fn showing_progress<T>(
    subject: impl Display,
    phase: &str,
    progress: &Progress,
    work: impl Future<Output = T>,
) -> T {
    let (mut work, mut display) = (pin!(work), None);
    loop {
        if let Ok(result) = timeout(REFRESH, &mut work).await {
            return result;
        }
        let (sent_bytes, remaining_bytes) = progress.done_and_left();
        let heading = || {
            ProgressDisplay::new(format!(
                "Working on {subject}. That ends if this command is ended."
            ))
        };
        display.get_or_insert_with(heading).show(vec![Line {
            subject: subject.to_string(),
            phase: phase.to_owned(),
            sent_bytes,
            remaining_bytes,
            detail: format!("{} left", show_size(remaining_bytes)),
        }]);
    }
}
