# A fenced guest's memory passed for the holder's

Date: 2027-01-08. Finding: review 960, a return of [exports 2](exports-2-fenced-guest-revives-by-migrating.md). Status: fixed on vhost-user. On NBD it is [a limit](../limits.md#review-961).

## What happened

A VM on ash is paused and fenced, and another boots on birch and writes. A script then evacuates ash with `disk attach --successor` and `disk handover`, and passes no `--from`. Both commands take the holder for the source,
so the old memory became the holder and wrote over birch's flushed data. The same followed if ash's agent was dead, after `disk detach --force`, and on a later disk of the same name. Only a guest whose last flush had met the fence got errors.

The last release refused all of these, because the mark in the guest's rings named its attachment. That part had been [removed](word-behind-the-ring.md), on the view that runs make it needless. But a run names a process, and nothing said whose memory had reached that process.

## Options

| option | verdict |
| --- | --- |
| Make `--from` mandatory. | Scripts that follow the published interface do not pass it. |
| Refuse a successor without `--from` while a process that was fenced by force lives. | It would cover NBD too. But it refuses the holder's own migration after every failover whose old host is left alone, and a silent host cannot say whether its process lives. |
| End the write session at a forced fence. | A guest that has stopped relies on no session, and that is the usual case here. It would also rename exports, and claim a loss where there was none. |
| Have the fenced host's agent spoil the mark. | That agent may be dead, and may not write to a ring that is stopped. |
| Compare the mark with the holder's attachment. | A paused guest can migrate twice without starting its rings, so its mark may be older than that. |
| Compare it with every attachment since the holder's guest booted. | This was built first, and failed `fenced-before-handover`: a boot on the holder's own host keeps the attachment, and so had the mark of the guest before it. |
| **Compare it with every run since that boot.** | It refuses no sound migration, and needs one field in the record. |

## The fix

A run had a flag that said whether its guest may bring memory. That is now the oldest run from which it may (`Run::oldest_memory`). A successor takes the holder's, or the holder's own run if that began as a boot.
A fenced guest's run is from before that boot. `--resume --force` and memory that is vouched for under libvirt lift the bound until the next boot (`Change::TrustMemory`).

Both marks now include the run and the disk. A stopped guest's has 8,191 codes, because it must fit the flags of a full ring, and a running guest's has 16,769,023. No two runs share a code among 91 attachments with 90 runs each.
Beyond that, and for a namesake, a stopped guest's matches by chance once in 8,191 times for each attachment since the boot. The stopped guest's code is the one that version 9 left behind the ring, so a guest that has been paused since before the upgrade is checked too. The mark is only a further reason to refuse: `--from` and `--resume` stay exact.

## What remains

The handover itself still succeeds, so the guest that held the disk is fenced, although no data is harmed. An agent of version 9 leaves no code once the controllers are upgraded, so a guest that it stops then is accepted as before. Both belong to [review 961](../limits.md#review-961).

The fix has one price. A guest that version 9 has migrated while paused still has the code of its earlier attachment, which no record names any more. If it is migrated again without having run, it gets errors.

## Tests

`a_guest_that_has_lost_its_disk_does_not_pass_for_the_one_that_has_booted_since` is in `vhost`, and `a_successor_takes_no_memory_from_before_the_last_boot_unless_that_is_trusted` in `ownership`.
Of the story's six cases with a fenced guest, five showed the defect before the fix and none after it. Its two sound cases pass on both builds. The story of review 53 now names no source either, and plays this on a guest of the real last release.
