# Connections that began together were let in one by one

Date: 2027-01-09. Found by independent testing of the exports. Status: fixed.

## How it showed

48 connections began to write at once, under a limit of 300 IOPS. The last waited 61 s for its first reply.

## Cause

A write counted as begun while it waited for older connections' writes, so each connection waited for the one before it.

## Fix

A write begins only after that wait, and then shows that its client is alive. The last connection now waits 3 s, which is what the limit takes.

## Tests

`new_connections_wait_for_a_whole_zeroing_and_not_for_each_other` is in the agent.

## Cost

Nothing. A write waits for older connections as it did before.
