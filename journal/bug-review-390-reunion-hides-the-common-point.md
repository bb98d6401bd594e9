# `vm recover` refuses while a VM's standbys are being brought together

Date: 2027-01-06. Finding: review 390. Status: open. Found by a tester of the fix of review 342, in session 2.

## How it shows

The owner died while mending was bringing a protected VM's standbys to one host. `vm recover` refused and advised `--partial`, although the last common point was intact. That happened in 9 of 15 runs.

## Cause

It is probably the choice of a host in `controller/http/vms/recovery.rs`, which has not been confirmed.

## Why it is open

It was found at the end of the session. No fix has been tried.
