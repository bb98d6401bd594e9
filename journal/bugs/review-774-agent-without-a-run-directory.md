# An agent without a run directory forgets a guest that connects while its data drive is full

Date: 2027-01-06. Finding: review 774. Status: fixed on 2027-01-08, by [one process for each attachment](one-process-for-each-attachment.md). What follows is from before that. Found by the fixer of review 773, in session 4.

## How it shows

As in [review 773](review-773-guest-is-forgotten-on-a-full-drive.md), on an agent that is not started by the packaged unit and has no `--run-dir`. A data drive that hangs should do the same.

## Cause

The only place that such an agent has been given is its data directory.

## Why it is open

Moving the list into memory was the attempt, and it works only where the agent is given a directory there. An unprivileged agent cannot make one under `/run`, and any user could forge a list in `/dev/shm`.
Holding the connection until the list is stored would keep VMs from booting on that host or migrating to it, although their disks are on other drives or hosts.
