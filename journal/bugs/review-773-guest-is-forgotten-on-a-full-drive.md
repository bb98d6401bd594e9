# A guest on NBD was forgotten if it connected while the data drive was full

Date: 2027-01-06. Finding: review 773. Status: fixed. Found by the fixer of review 677, and reproduced by a tester of that fix, in session 4.

## How it showed

QEMU connected while its host's data drive was full, and then stayed idle. The agent was killed and started again, and `host wait --safe` exited 0.

## Cause

The list of guests of [review 677](review-677-new-guest-is-forgotten.md) was in the data directory, and a guest is served even if it cannot be listed.

## Fix

No guest outlives its host's boot, so the list needs no drive. The agent keeps it in its `--run-dir`, and the systemd unit gives it `/run/tidewater-agent`, which outlasts a restart of the unit.
The unit uses an environment variable, which an earlier binary ignores.

## Test

`attachments::a_guest_is_awaited_although_it_could_not_be_listed_in_the_data_directory` in the acceptance tests.

## Cost

The agent has one more option. One that is started without it still has the defect, which is [review 774](review-774-agent-without-a-run-directory.md).
