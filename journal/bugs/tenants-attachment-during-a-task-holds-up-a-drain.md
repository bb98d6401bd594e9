# A tenant's attachment during a task held up a drain

Date: 2027-01-10. Found by: a model, testing the clients. Status: fixed.

## How it showed

A tenant made an attachment in Cinder alone, and named a host of its choice, while its server was being built or was rebooting. The draining of a host then waited.

## Cause

`_wants` in `connections.py` took a server's build, or any task of it, as a sign that Nova had asked for the attachment.

## Fix

In those cases the connector must now be signed. nova-compute signs the server's id with its host's `nova` certificate, and Cinder's driver checks that against the cluster's authority.

A list of tasks would not do, because a tenant can begin a resize too. Nova's service token does not reach a driver in cinder-volume.

## Test

The stories.

## Cost

The package must be upgraded on the compute hosts before cinder-volume. Each of Nova's connectors grows by about a kilobyte.
