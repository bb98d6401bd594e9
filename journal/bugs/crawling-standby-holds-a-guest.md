# A sync standby whose drive crawls holds a guest for seconds

Date: 2027-01-09. Found by: independent testing of slow machines. Status: open.

## How it showed

A sync standby's drive slowed to six requests a second. Its guest's commits then took up to 3 s, until the standby was found to limp about ten seconds later.

## Cause

A drive that answers its small durable write in time earns its standby [the long timeouts](review-1274-a-hung-drive-held-a-guest.md), and the verdict that it limps takes at least 6 s of evidence.

## Fix

None has been tried. Shorter timeouts would cost a sound standby its guarantee whenever it has one large sync to make.

## Test

`lab/defects/drives/hung_drive_holds_a_guest.py standby crawling` is expected to fail.

## Cost

None yet.
