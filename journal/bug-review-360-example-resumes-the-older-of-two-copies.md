# The example resumes the older of two abandoned copies

Date: 2027-01-06. Finding: review 360. Status: open. Found by a tester of the fix of review 264, in session 2.

## How it showed

`examples/qemu-vm` was interrupted just before it resumed a migrated VM, and the operator resumed the VM on its old host. A migration to a third host was interrupted in the same way. The next attempt went to the first destination again. It resumed the copy there, whose memory was from before the VM ran on, ended the source, and exited 0.

## Cause

The script takes a paused copy for current if the source's status is `postmigrate`. That status does not say which migration has stopped the source.

## Why it is open

It was found at the end of the session. No fix has been tried.
