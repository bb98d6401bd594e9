# A look at the export of an idle guest on TCP locked that guest out

Date: 2027-01-09. Found by independent testing of the rules about guests. Status: fixed.

## How it showed

The guest had no connection since its agent's restart, and `qemu-img info` opened its export. The guest's next request then counted as a new run, which a migration forbids and which needs a controller.

## Cause

Any goodbye ended the run, because the agent took it for that of a hypervisor which had reconnected and then exited.

## Fix

While some connection has ended with no goodbye, a goodbye ends the run only if its client has done more than read the first MiB and ask for holes. Two other fixes [had failed](../guests-that-may-still-be-there.md#two-failed-attempts-to-let-an-idle-guest-back-in).

## Cost and remainder

A tool that reads more, such as `qemu-img convert`, still ends the idle guest's run. A guest that reconnects, reads and is saved sends the same requests, and its run must end.
A guest that reconnects, reads only the first MiB and is saved is treated like one that is saved without having reconnected: the next client on TCP continues its run, which is [review 965](../limits.md#review-965).

## Tests

`a_look_beside_an_idle_guest_on_tcp_does_not_end_its_run` is in `ownership`, and the model has the step `Look`.
