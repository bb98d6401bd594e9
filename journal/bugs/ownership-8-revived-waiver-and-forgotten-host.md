# A revived waiver, or a host that the registry had forgotten, gave two writers

Date: 2027-01-05. Finding: ownership 8. Status: partly fixed. Found by the review of 7da652d4. Reviews 62 and 124 were found in an attempt to break its fix.

## How it showed

The machine with the registry and a former owner went back to when the true owner's host was waived, or had not joined. Nobody waited for that host
(`lab/defects/ownership/waiver_comes_back.py`, also with `joined`).

## Cause

Only the registry knew which hosts it had to wait for.

## Fix

A host *arrives* when it joins, or is heard after a waiver or a removal. The registry stores that, and every agent stores and reports the latest 32 arrivals, each with a keyed
hash so that no host can invent one. A registry that lacks an arrival takes it in before it applies the report, which ends the waiver and makes it wait for that host.

A waiver that lasts for one generation would be simpler, but would have to be given again at each restart of the controller. A full list of hosts in each report would not scale.

One case remains. If every host that knew of the arrival has gone back too, or is waived, the survivors see exactly what they would see had it never happened. And if more
than 32 arrivals were lost, only the latest 32 are waited for by name.

## Test

`a_waiver_that_has_ended_does_not_come_back_with_a_restore` and `a_host_that_joined_after_the_backup_is_waited_for` in `crates/controller/tests/api/waits.rs`.

## Cost

The registry has one more entry for each host, and each host has the file `arrivals.json`. Reports and receipts have a new field, which takes about 70 bytes in most reports
and 2 kB in a full one. None of this is used before version 9.

## Attempts to break it

A cluster was run with the builds of 7da652d4, at version 9 and at version 8, and was then restored, upgraded and cut off from power in one step. That was followed by a power cut of every
machine, and by the loss of the registry. No disk needed an operator.

Both of the cases that remain were reproduced, and stay open as review 62: `lab/defects/ownership/nobody_remembers_the_owners_host.py`, also with `crowd`. No survivor can tell the first from an
ordinary reboot. The second could be fixed, because the hosts that are up had been told of the forgotten one.

A host that joined after the backup and has since been removed is waited for too, until it is waived.

## More than 32 arrivals

The second case is now fixed, as review 124. Each host also keeps its own arrival and the 8 before it. A registry waits for the latest 32, those hosts tell it of earlier ones, and so on back to its own time. The chain breaks only if more than 8 hosts in a row
are waived or have gone back. The test is `a_host_is_waited_for_however_many_have_joined_after_it` in `crates/controller/tests/api/reminders.rs`, which failed with the fix switched off. The story `crowd` now has 48 more hosts and not 32, because with exactly 32 it showed the defect in only some runs. A full report grows by up to 600 bytes.

The first case stays open as review 62, and no fix is possible. With one other host in the cluster, which is cut off, the rolled-back machine holds exactly what it held when it was alone, and hears nothing.
