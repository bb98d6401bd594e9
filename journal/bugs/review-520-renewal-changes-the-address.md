# A renewal of certificates changed a host's address

Date: 2027-01-06. Finding: review 520. Status: fixed.

Found by a tester of the operator's tools, in session 3.

## How it showed

A host with two addresses had joined with `--address`. The runbook's command for a renewal gave it a certificate for the other address, and wrote that address to its settings. QEMU then refused the running agent, and no alert fired
(`lab/defects/hosts/renewal_changes_a_hosts_address.py`).

## Cause

`join` took the address towards the authority whenever it was given no `--address`.

## Fix

`join` uses the `ADDRESS` in `agent.conf` if there is one.

## Test

`renew_under_the_same_address`, a step of the test in `lab/acceptance/tests/acceptance/package.rs`. It failed without the fix.

## Cost

A machine whose address has really changed must now join with `--address`. The refusal says so.
