# A VM with LUKS or qcow2 on its NBD export could not move while it was shut off

Date: 2027-01-06. Finding: review 542. Status: fixed. Found by a tester of the fix of review 475, in session 3.

## How it showed

`vm move` failed five times with the advice to shut the VM down, although it was shut off. So its host could never be evacuated.

## Cause

[The hook refused every incoming migration](review-475-formatted-export-is-fenced-by-its-migration.md) of such a domain. libvirt calls it in the same way for an offline migration.

## Fix

The hook names the disk in its request, and the controller refuses unless the registry has the machine as shut off. Each boot is noted there before it happens, so a running VM is always refused.

## Test

`a_vm_with_a_format_on_its_export_migrates_only_while_it_is_shut_off` in `machines/arrivals.rs`. It failed without the fix. The hook's test of the four kinds of XML is now
`a_format_encryption_or_offset_on_a_writable_export_is_noticed`.

## Cost

The hook's request has one more field. A controller of version 8 ignores it, so the refusal begins once the controllers have been upgraded.
