# `disk attach --force` fenced the guest of the host that it named

Date: 2027-01-05. Finding: ownership 17. Status: fixed. Found by the review of 7da652d4.

## How it showed

An idle VM had migrated away and back, with no detach. The command kept the old attachment, which nobody used, and the VM got errors.

## Cause

The record's rule guessed from the attachments' stages which one was in use.

## Fix

A host that has several attachments of a disk reports those with a connection. The command waits for a new report, and first fences the others. The old rule chooses only if none or several are in use.

## Test

`forcing_keeps_the_attachment_that_the_hosts_guest_is_connected_through` in `attachments.rs`.

## Cost

The command takes up to a second longer if the host has several attachments. Reports have a new field.

## Attempts to break it

The choice was read again for a host that is silent, and for one with a guest on each attachment. Both fall back on the old rule. Nothing else was found.
