//! Checks what was read: from the live disk, from images of one instant, and from backups' bitmaps.

use super::ledger::{Ledgers, Mismatch, Write};
use crate::{
    Claim, Record, Verdict,
    record::{Action, Answer, Bitmap, Floor, Image, Span, Time},
    sector::Stamp,
};

/// Checks that each read of the live disk has every write that it must have, and nothing else.
pub(super) fn check_reads(record: &Record, ledgers: &Ledgers, verdict: &mut Verdict) {
    for (index, connection) in record.connections.iter().enumerate() {
        let ledger = &ledgers[connection.disk.as_str()];
        for request in connection
            .requests
            .iter()
            .filter(|it| it.answer == Answer::Done)
        {
            let Action::Read(stamps) = &request.action else {
                continue;
            };
            let Span { start, end } = request.span;
            let is_due = |write: &Write| {
                write.is_kept(start, end)
                    || write.connection == index && write.is_acknowledged(start)
            };
            let mut sectors = request.sectors.clone().zip(stamps.iter().copied());
            let wrong = sectors.find_map(|it| Some((it, ledger.mismatch(it, end, is_due)?)));
            let broken = wrong.as_ref().map(|(_, mismatch)| match mismatch {
                Mismatch::Lacks(write) if write.flushed < start => Claim::FlushedWriteSurvives,
                Mismatch::Lacks(_) => Claim::AcknowledgedWriteIsVisible,
                Mismatch::NeverWritten => Claim::OnlyWrittenDataIsRead,
            });
            for claim in [
                Claim::FlushedWriteSurvives,
                Claim::AcknowledgedWriteIsVisible,
                Claim::OnlyWrittenDataIsRead,
            ] {
                verdict.test(claim, broken != Some(claim), || {
                    format!("{} read at {start:.3}: {wrong:?}", connection.uri)
                });
            }
        }
    }
}

/// Checks that an image is one instant of its disks. The instant is no earlier than the sending of the
/// image's newest write, so the image must have all that was acknowledged before that, on every disk.
pub(super) fn check_image(image: &Image, ledgers: &Ledgers, verdict: &mut Verdict) {
    let disks = (image.disks.iter()).map(|(disk, stamps)| (disk, &ledgers[disk.as_str()], stamps));
    let writes = (disks.clone())
        .flat_map(|(_, ledger, stamps)| stamps.iter().filter_map(|&it| ledger.write_with(it)));
    let instant = writes.map(|write| write.span.start).fold(0.0, Time::max);

    let mut demand = |claim, what: &str, is_due: &dyn Fn(&Write) -> bool| {
        let sectors = disks.clone().flat_map(|(disk, ledger, stamps)| {
            let wrong = move |it: (usize, Stamp)| {
                Some((disk, it, ledger.mismatch(it, image.ceiling, is_due)?))
            };
            stamps.iter().copied().enumerate().filter_map(wrong)
        });
        let wrong = Vec::from_iter(sectors);
        verdict.test(claim, wrong.is_empty(), || {
            let (origin, count) = (&image.origin, wrong.len());
            format!(
                "{origin}: {count} sectors are not {what}, such as {:?}",
                wrong[0]
            )
        });
    };
    let kept_at = |time| move |write: &Write| write.is_kept(time, image.ceiling);
    let as_of = |time: Time| format!("as new as {time:.3}");
    match image.floor {
        Floor::None => demand(image.claim, &as_of(instant), &kept_at(instant)),
        Floor::Lag(time) => {
            demand(image.claim, &as_of(instant), &kept_at(instant));
            demand(Claim::LagIsAnUpperBound, &as_of(time), &kept_at(time));
        }
        Floor::AcknowledgedBefore(time) => {
            let time = time.max(instant);
            demand(image.claim, &as_of(time), &kept_at(time));
        }
        Floor::FlushedBefore(time) => {
            let what = format!("{}, with all that was flushed by {time:.3}", as_of(instant));
            demand(image.claim, &what, &|write| {
                write.flushed < time || kept_at(instant)(write)
            });
        }
    }
}

/// Checks that a bitmap marks each sector in which its two backups differ, and each that was written
/// between them, even if that left it as it was.
pub(super) fn check_bitmap(
    bitmap: &Bitmap,
    record: &Record,
    ledgers: &Ledgers,
    verdict: &mut Verdict,
) {
    let [older, newer] = bitmap.images.map(|index| &record.images[index]);
    let [before, after] = [older, newer].map(|image| &image.disks[&bitmap.disk]);
    let Floor::FlushedBefore(begun) = newer.floor else {
        unreachable!("a backup has what was flushed before it began");
    };
    let has_changed = |&sector: &usize| {
        let history = ledgers[bitmap.disk.as_str()].history(sector, begun);
        let mut since = history.take_while(|write| write.span.start > older.ceiling);
        before[sector] != after[sector] || since.any(|write| write.flushed < begun)
    };
    let unmarked = (0..bitmap.is_marked.len()).filter(|&sector| !bitmap.is_marked[sector]);
    let is_incremental = unmarked.clone().next().is_some();
    verdict.count("bitmaps that leave blocks unmarked", is_incremental.into());
    let missed = Vec::from_iter(unmarked.filter(has_changed));
    verdict.test(Claim::BitmapMarksEveryChange, missed.is_empty(), || {
        let (count, first) = (missed.len(), missed[0]);
        format!(
            "{}: {count} changed sectors of {} are unmarked, such as {first}: {:?} became {:?}",
            newer.origin, bitmap.disk, before[first], after[first]
        )
    });
}
