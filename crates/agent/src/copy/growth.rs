//! Bringing a copy up to the size in its disk's record.
//!
//! Each copy does so by itself, in any order. Until both ends of a stream have, it is refused.

use std::sync::Arc;

use tidewater_ownership::{Record, Role, Standing};
use tidewater_volume::unblock;
use tracing::Instrument;

use super::outgoing;
use super::state::Copy;

const FAILURE: &str = "cannot grow";

pub(super) fn is_due(copy: &Copy, record: &Record) -> bool {
    copy.volume.size_bytes() < record.size_bytes
        && copy.volume.memory().standing == Standing::Live
        && matches!(record.role(copy.id()), Some(Role::Owner | Role::Incoming | Role::Standby))
}

/// Ends the copy's streams, which then resume from their checkpoints. Its guests carry on.
pub(super) async fn grow(copy: &Arc<Copy>, size_bytes: u64) {
    outgoing::keep_only(copy, &[]).await;
    let (context, span, copy) = (&copy.context, copy.span(), Arc::clone(copy));
    let work = async move {
        // Keeps new streams out, and the copy from being closed meanwhile.
        let _custody = copy.custody.lock().await;
        if copy.stopped.is_cancelled() {
            return;
        }
        copy.stop_intake().await;
        let volume = Arc::clone(&copy.volume);
        match unblock(move || volume.grow(size_bytes)).await {
            Ok(()) => {
                tracing::info!(size_bytes, "grown");
                copy.error.lock().take_if(|error| error.starts_with(FAILURE));
            }
            Err(error) => {
                if copy.error.lock().replace(format!("{FAILURE}: {error}")).is_none() {
                    tracing::error!(size_bytes, %error, "{FAILURE}; will try again");
                }
            }
        }
        copy.context.report_due.notify_one();
    };
    context.decide(work.instrument(span)).await;
}
