//! Lets the tries of one `disk verify` share one comparison.
//!
//! A client repeats a request whose answer is slow, and a comparison can take hours.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_api::Verification;
use tidewater_ownership::DiskName;
use tokio::sync::OnceCell;
use uuid::Uuid;

/// How many results are kept for tries that arrive late. A try that finds none compares the copies anew.
const RESULTS_MAX: usize = 256;

/// A request's id, its disk, and whether it repairs.
type Request = (Uuid, DiskName, bool);

/// The verifications that are under way here, and the latest that have ended.
#[derive(Debug, Default)]
pub(crate) struct Verifications(Mutex<VecDeque<(Request, Arc<OnceCell<Verification>>)>>);

impl Verifications {
    /// Returns the place for a request's result. It is the same for every try.
    pub(crate) fn result_of(&self, request: Request) -> Arc<OnceCell<Verification>> {
        let mut known = self.0.lock();
        if let Some((_, result)) = known.iter().find(|(other, _)| *other == request) {
            return Arc::clone(result);
        }
        let mut surplus = known.len().saturating_sub(RESULTS_MAX);
        known.retain(|(_, result)| {
            let is_dropped = surplus > 0 && Arc::strong_count(result) == 1;
            surplus -= usize::from(is_dropped);
            !is_dropped
        });
        let result = Arc::default();
        known.push_back((request, Arc::clone(&result)));
        result
    }
}
