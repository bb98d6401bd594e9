# A fenced guest migrated from its own host

Date: 2027-01-10. Found by: a model, testing clients and connectors. Status: fixed.

## How it showed

After `--accept-loss`, or a new attachment on its host, a fenced guest on NBD was migrated with `--from HOST`. It arrived and wrote from its old cache.

## Cause

The host's name stood for its holder, although the guest on offer belonged to an earlier attachment there.

## Fix

While a fenced guest may run, a holder that no guest has used gets no successor for a migration. A host that reports a fenced guest must be named by its run.

## Test

The stories.

## Cost

A script that passes a host is refused until the fenced hypervisor there has ended.
