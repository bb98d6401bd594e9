# A tenant's attachment during a task holds up a drain

Date: 2027-01-09. Found by independent testing of the clients. Status: open.

## How it showed

A tenant made an attachment in Cinder alone, and named a host of its choice, while its server was being built or was rebooting. The draining of a host then waited.

## Cause

`_wants` in `connections.py` takes a server's build, or any task of it, as a sign that Nova has asked for the attachment.

## Why it is not fixed

No fix was tried. A list of tasks would not do, because a tenant can begin a resize too, and Nova's driver itself attaches during a reboot. The driver needs to know that the request carried Nova's service token.

## Tests

`tenants_attachment_during_a_task_holds_up_a_drain.py` and `tenants_attachment_to_a_new_server_holds_up_a_drain.py` are expected to fail.
