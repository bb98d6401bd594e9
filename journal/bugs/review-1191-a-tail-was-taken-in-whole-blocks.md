# An owner took its standby's damage along with a write

Date: 2027-01-08. Finding: review 1191. Status: fixed.

After a crash, an owner read its last writes back from its standby in whole blocks. Beside a write of one sector, damage that nobody had found yet replaced the owner's good, flushed sectors.
[Review 1080](review-1080-tail-of-a-differing-standby.md) had left that, because the change index knows only blocks.

Both logs know bytes, so both ends now list those. Having the index list bytes for every batch would have cost each write. Instead recovery adds them to it, for the interrupted batches that cover part of a block, so they outlast a second crash.

`parallel_flush::an_owner_takes_over_no_sector_that_was_not_written` tests this.
