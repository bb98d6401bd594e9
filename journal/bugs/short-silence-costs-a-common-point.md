# Six seconds of silence cost a protected VM its only common point

Date: 2027-01-09. Found by: independent testing of failovers. Status: fixed.

## How it showed

A VM's standbys were moving to another host, after the VM had gained a disk or had one promoted. The old host's agent paused for six seconds.
The new standbys took over without a common point, and `vm recover` was refused from then on.

## Cause

`has_no_point_to_lose` inferred from the record that a silent host had no point, because some disk had no standby there. But a host keeps its last point in both of those cases.

## Fix

Only the host's own report of an open copy shows that it has no point. So a drive that is missing for a while costs none either.
The one other way to do without the point is `is_given_up`, which takes all of `--replace-standby-after`. It also decides when standbys that are together may be parted.

The cost is that such standbys wait for the new common point, for that delay, or for `host remove`, even if their old host is really dead. The replacements follow their disks meanwhile.

## Tests

`a_short_silence_does_not_cost_a_vm_its_common_point` in crates/controller/tests, and the two stories `short_silence_costs_a_*`.
