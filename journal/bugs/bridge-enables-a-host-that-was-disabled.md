# The bridge enabled a host that an operator had disabled

Date: 2027-01-10. Found by: a model, testing clients and connectors. Status: fixed.

## How it showed

While the bridge waited for one host's nova-compute, an operator disabled another. The bridge then enabled that.

## Cause

It acted on one list of services, however long each change took.

## Fix

It reads each service again just before it changes it. Nova has no conditional update, so the time of one request remains.

## Test

The story.

## Cost

None.
