# `disk recover --from` gave the bytes of a deleted disk of the same name

Date: 2027-01-05. Finding: controller 6. Status: fixed. Found by the review of 7da652d4.

## How it showed

A disk was deleted while its host was down, so its copy was kept. The recovery of a later disk of that name from that host exited 0 with the deleted disk's data.
`disk discard-copy` confused the two in the same way.

## Cause

Kept copies were looked up by their disk's name, and preferred.

## Fix

A name that is in use means only the disk that has it. A deleted disk is `NAME.ID` whenever its name could mean another disk, and its alert gives that name.

## Test

`kept_copies::a_disk_that_is_deleted_while_its_host_is_away_can_be_recovered_under_a_reused_name`. That test used to recover the deleted disk by the reused name, which is
the defect. It now recovers the same bytes by the name in the alert, and checks that the plain name is refused.

## Cost

None, apart from the longer name.

## Attempts to break it

Both stories of a namesake, live and deleted, were followed through the code, and no hole was found. The changed test recovers the same bytes as before, and also demands two refusals.
