//! Holds a record against the claims. Nothing here does I/O.

mod contents;
mod guests;
mod ledger;
mod ownership;
#[cfg(test)]
mod tests;

use crate::{
    Record, Verdict,
    record::{Action, Answer},
};

/// Tests every claim against `record`.
pub fn check(record: &Record) -> Verdict {
    let mut verdict = record.verdict.clone();
    let ledgers = ledger::ledgers(record);
    contents::check_reads(record, &ledgers, &mut verdict);
    for image in &record.images {
        contents::check_image(image, &ledgers, &mut verdict);
    }
    for bitmap in &record.bitmaps {
        contents::check_bitmap(bitmap, record, &ledgers, &mut verdict);
    }
    ownership::check_epochs(record, &mut verdict);
    ownership::check_writers(record, &mut verdict);
    ownership::check_protection(record, &mut verdict);
    ownership::check_moves(record, &mut verdict);
    guests::check_errors(record, &mut verdict);
    guests::check_fences(record, &mut verdict);
    guests::check_safe_hosts(record, &mut verdict);
    count_requests(record, &mut verdict);
    verdict
}

fn count_requests(record: &Record, verdict: &mut Verdict) {
    for request in record.connections.iter().flat_map(|it| &it.requests) {
        let what = match (&request.action, request.answer) {
            (Action::Write { .. }, Answer::Done) => "writes acknowledged",
            (Action::Write { .. }, Answer::Refused) => "writes refused",
            (Action::Write { .. }, Answer::Unknown) => "writes of unknown outcome",
            (Action::Flush, Answer::Done) => "flushes",
            _ => continue,
        };
        verdict.count(what, 1);
    }
}
