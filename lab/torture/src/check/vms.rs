//! Holds each image of a VM against the order of its guest's writes across disks.

use super::verdict::{Breach, Findings};
use crate::history::{Fault, FaultKind, Seen, Span};
use crate::vms::history::{BLOCKS, VmHistory, VmImage};

/// Checks that every image equals the VM at one instant, is as new as its lag says, and is no older than
/// the image before it.
pub(super) fn check(vm: &VmHistory, faults: &[Fault], findings: &mut Findings) {
    let mut images = Vec::from_iter(&vm.images);
    images.sort_by_key(|image| image.value.newest());
    let mut expected = vec![vec![0; BLOCKS]; images.first().map_or(0, |it| it.value.disks.len())];
    let mut writes = (1..).zip(&vm.writes).peekable();
    for Seen { span, value: image } in images {
        let newest = image.newest();
        while let Some((stamp, write)) = writes.next_if(|(stamp, _)| (*stamp as usize) < newest) {
            expected[write.disk][write.block] = stamp;
        }
        if let Some(evidence) = find_difference(vm, image, &expected, *span) {
            findings.add(Breach::InconsistentVm, span.end, || evidence);
        }
        if let Some(lacking) = vm
            .writes
            .get(newest)
            .filter(|it| it.span.end < image.promised_until)
        {
            let evidence = || {
                format!(
                    "an image lacks {lacking:?}, and should reach {}",
                    image.promised_until
                )
            };
            findings.add(Breach::LagUnderReported, span.end, evidence);
        }
    }
    // The newest write of an image may not have been durable yet, so the owner may have lost it since.
    for pair in vm.images.windows(2) {
        let [earlier, later] = [0, 1].map(|index| pair[index].value.newest());
        if later + 1 < earlier {
            let evidence = || format!("an image ends with write {later}, after one with {earlier}");
            findings.add(Breach::CommonPointLost, pair[1].span.end, evidence);
        }
    }
    for refusal in &vm.refusals {
        let Some(last) = vm
            .images
            .iter()
            .rfind(|image| image.span.end < refusal.start)
        else {
            continue;
        };
        let since = Span {
            start: last.span.start,
            end: refusal.end,
        };
        let is_full =
            |fault: &Fault| fault.kind == FaultKind::FullFileSystem && fault.span.overlaps(since);
        if !faults.iter().any(is_full) {
            let evidence = || {
                format!(
                    "there is no common point, although there was one at {}",
                    since.start
                )
            };
            findings.add(Breach::CommonPointLost, refusal.end, evidence);
        }
    }
}

/// Compares `image` with `expected`, which is the VM just before the image's newest write. That write may
/// be torn, because the owner may have lost power in the middle of it.
fn find_difference(
    vm: &VmHistory,
    image: &VmImage,
    expected: &[Vec<u32>],
    span: Span,
) -> Option<String> {
    let newest = image.newest();
    let last = newest.checked_sub(1).and_then(|index| vm.writes.get(index));
    let last = last.filter(|write| write.span.start <= span.end);
    for (disk, (found, expected)) in image.disks.iter().zip(expected).enumerate() {
        for (block, (&(lowest, highest), &expected)) in found.iter().zip(expected).enumerate() {
            let is_right =
                match last.is_some_and(|write| (write.disk, write.block) == (disk, block)) {
                    true => highest as usize == newest && (lowest == highest || lowest == expected),
                    false => (lowest, highest) == (expected, expected),
                };
            if !is_right {
                return Some(format!(
                    "an image has write {newest}, but block {block} of disk {disk} has {lowest} to {highest}, not {expected}"
                ));
            }
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::vms::history::VmWrite;

    /// Judges images of a VM whose guest has written block 0 of its two disks in turn, four times in all.
    fn breaches(images: &[[u32; 2]], promised_until: u64, is_then_refused: bool) -> Vec<Breach> {
        let at = |start| Span {
            start,
            end: start + 1,
        };
        let write = |index: usize| VmWrite {
            span: at(10 * index as u64),
            disk: index % 2,
            block: 0,
        };
        let image = |stamps: &[u32; 2]| {
            let disks = stamps.map(|stamp| vec![(stamp, stamp)]).into();
            let value = VmImage {
                disks,
                is_recovered: true,
                promised_until,
            };
            Seen {
                span: at(100),
                value,
            }
        };
        let vm = VmHistory {
            writes: (0..4).map(write).collect(),
            images: images.iter().map(image).collect(),
            refusals: Vec::from_iter(is_then_refused.then_some(at(200))),
            ..VmHistory::default()
        };
        let mut findings = Findings::default();
        check(&vm, &[], &mut findings);
        findings
            .into_violations()
            .iter()
            .map(|it| it.breach)
            .collect()
    }

    #[test]
    fn only_a_prefix_of_the_writes_is_an_instant() {
        assert_eq!(
            breaches(&[[0, 0], [1, 0], [1, 2], [3, 2], [3, 4]], 0, false),
            []
        );
        for torn in [[3, 0], [1, 4], [0, 2], [5, 4]] {
            assert_eq!(breaches(&[torn], 0, false), [Breach::InconsistentVm]);
        }
    }

    #[test]
    fn a_common_point_is_kept_and_is_as_new_as_its_lag_says() {
        assert_eq!(
            breaches(&[[3, 4], [1, 2]], 0, false),
            [Breach::CommonPointLost]
        );
        assert_eq!(breaches(&[[3, 4]], 0, true), [Breach::CommonPointLost]);
        assert_eq!(breaches(&[], 0, true), []);
        assert_eq!(breaches(&[[1, 2]], 21, false), []);
        assert_eq!(breaches(&[[1, 2]], 22, false), [Breach::LagUnderReported]);
    }
}
