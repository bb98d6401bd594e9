# A test of placement depended on a shared file system

Date: 2027-01-06. Status: probably fixed. Found by a run of the whole suite on a busy machine, in session 4.

## How it showed

`disks_without_a_host_are_spread_and_those_of_one_vm_stay_together` failed once, because both of its new disks went to one host.

## Cause

This is inferred, since the reports were not kept. A new disk goes to the host that is fewest tenths full, and only then to the one with the fewest copies. The test's hosts shared a file system that other
processes filled and emptied, so two reports from different moments could fall into different tenths. A host that was shown as down for a moment would explain it too, and would still fail the test.

## Fix

Each host has a file system of its own. The commands and the assertions are the same.

## Cost

The test now needs root, as CI has.
