# A migration lost the mark for autostart

Date: 2027-01-05. Finding: libvirt 29. Status: fixed. Found by the review of 7da652d4.

## How it showed

The destination's libvirt service was away for ten seconds at the end of a migration. The VM then did not start after its host's next reboot.

## Cause

The task that sets the mark was skipped for a silent host, and the entry then copied the missing mark from that host's next report.

## Fix

The mark stays owed in the machine's entry, as the task `Settle`, until the destination has confirmed it.

## Test

`machines::faults::the_mark_for_autostart_is_owed_until_the_destinations_service_is_back` in `lab/acceptance`.

## Cost

None beyond that of [finding 23](libvirt-23-guest-left-paused.md).

## Attempts to break it

Its scenario passed again with the other fixes to libvirt in place, and reading the code found no way round the fix.
