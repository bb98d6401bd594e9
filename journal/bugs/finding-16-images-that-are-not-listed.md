# Images that took space and were not listed

Date: 2027-01-08. Findings: finding 16 and finding 20. Status: fixed.

## How it showed

A replaced standby's image stayed on its host for a day, and `disk show` did not name that host.

## Cause

A retired copy was listed only if a disk could be recovered from it. That also left out the destination of an aborted move, and a discarded copy on a host that is down.

## Fix

Every copy in the record is now either among `copies` or among `leftovers`, unless its host says that it is gone. The table for people shows both.

Listing them as `stale` would have needed no new field. But scripts take a stale copy for one that has owned the disk, and pass it to `disk recover --from`, and an unfinished image may match no state that the disk ever had.

## Test

`leftovers::a_replaced_standby_is_listed_and_keeps_its_host_on_while_it_serves_a_backup`.

## A standby's image that is deleted

The agent looked for a deleted image only while the copy was serving. A standby in that state raised no alert, could be promoted, and would have lost the disk at its agent's next restart. Replicas are now looked at too.
The test is `leftovers::a_standby_whose_image_is_deleted_raises_an_alert`.

## Finding 20

The manual said to move a disk away and back to get it onto another drive. The drive that it has left is then the emptiest, so it returns there. The steps have been removed, and the story checks that.
