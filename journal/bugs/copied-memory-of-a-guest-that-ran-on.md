# A copy of the memory of a guest that ran on was restored, and wrote

Date: 2027-01-09. Found by a review of the known issues. Status: partly fixed.

## How it showed

A guest was paused and its memory copied. It then ran on, wrote, and was shut down. `--resume` accepted that copy, against the manual, and it wrote from its outdated cache.

## Cause

Both memories are of the same run.

## Fix

On vhost-user an agent notes where the rings stood at each of a guest's last 32 stops, once the guest has run on. It puts them into the disk's record as the run ends, which comes before any `--resume`. Memory that arrives on any host with its rings stopped at such a place gets only errors, unless the run has ended there too.
It keeps the outdated stops, and not the valid one, so that a file which a power cut has set back cannot spoil sound memory.

## Cost and remainder

A record holds up to 32 more numbers, and only after `upgrade finish`. Stops that the host has forgotten in a power cut are not checked.
`copied_memory_is_let_in.py` shows three cases that are open: a copy of a guest that has arrived paused, one made while the agent is down, and one restored after a tool has read the disk.

On NBD the agent sees no stop, so with the manual's steps a sound restore sends it just what this one does. A name that counts writes and is read while the guest is paused would tell them apart. That changes every script that saves, and was not tried.

## Tests

`a_stop_is_outdated_once_its_guest_has_run_on_unless_that_ends_at_the_same_place` is in `ownership`. The story is `operator_misleads_the_agent.py copied-memory vhost`.
