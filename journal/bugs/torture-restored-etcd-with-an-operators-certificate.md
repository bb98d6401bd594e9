# Torture restored etcd with an operator's certificate

Date: 2027-01-09. Found by: CI. Status: fixed.

## How it showed

`promises_hold_under_rollbacks_with_etcd_and_tls` reported `GuestStalled` with no fault, and took 267 s. Only that line of the report was kept. Two of three new runs gave the same line, and after it a second one: the rig had tried `registry restore` for 120 s, and given up.

## Cause

The rig's etcd now admits only controllers' certificates, as the manual demands. The rig still restored with an operator's, so every seed that drew a restore failed. The round then never recorded the outages that it had begun, and the checker found guests stalled for no reason.

Wrong guesses were the new probes of TCP clients, a frozen machine, and the freeze for a snapshot of a device, which took 44 to 254 ms.

## Fix

The rig restores with a controller's certificate, as the manual says. A report now begins with the rig's own failure. No limit, fault or seed has changed.

## Test

`a_restore_into_etcd_needs_a_controllers_certificate_and_advises_no_harm_without` takes that path in every run.

## Cost

None.
