# A restart of the controllers gives up a creation, and so fails an adoption

Date: 2027-01-06. Finding: review 293. Status: open.

Found by a tester of the fixes for restores and recoveries, in session 2.

## How it showed

The only controller restarted after `vm adopt`, before the agent had heard of the new disk. The disk never got a copy, and the adoption failed with advice to promote a standby. Asking again failed in the same way
(`lab/defects/testers/restart_leaves_an_adoption_without_its_disk.py`). 19d6aebb went on. No data is lost, and the guest stays on its original.

## Cause

Since the fix of review 240, a cold start gives up a creation of which its host has no trace. `disk create` exits 3 in the same case, and also if the agent restarts too in the middle of a long copy.

## Why it stays open

A controller cannot tell a restart from a store that was put back from a snapshot. In the second case the disk may have been used and lost, and the hosts' answers are the same. Making it again then gives
a guest an empty or outdated disk, which is the worse bug, so that fix stays. Going on safely needs a host that can prove it has never had the disk, and hosts keep no such record.

The adoption's error now says what has happened, and to delete the disk and adopt again. The story checks that this works.

## Test

The story, which is expected to fail.

## Cost

The operator runs two commands.
