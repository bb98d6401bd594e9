# The example resumes the older of two abandoned copies

Date: 2027-01-06. Finding: review 360. Status: fixed. Found by a tester of the fix of review 264, in session 2.

## How it showed

`examples/qemu-vm` was interrupted just before it resumed a migrated VM, and the operator resumed the VM on its old host. A migration to a third host was interrupted in the same way. The next attempt went to the first destination again. It resumed the copy there, whose memory was from before the VM ran on, ended the source, and exited 0.

## Cause

The script takes a paused copy for current if the source's status is `postmigrate`. That status does not say which migration has stopped the source.

## Fix

Before each migration the script writes its destination to a file on the source's host. It finishes a migration only if the source is stopped and that file names the present destination. Any other paused copy is ended, and the source is resumed.

The same gap let it resume a stopped source while the VM was running on a third host. It now asks the host that the file names, and leaves the VM alone if it runs there.

## Test

`the_example_does_not_resume_the_older_of_two_abandoned_copies`, in `lab/guests`. It failed without the fix.

## Cost

A source that is stopped stays so while the host to which it was last sent cannot be reached. The file does not know of a migration that was made by hand, so the script must make all of them.
