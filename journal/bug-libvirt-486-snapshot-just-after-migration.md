# A VM on NBD boots without its latest writes, if it got an external snapshot just after `virsh migrate`

Date: 2027-01-06. Finding: review 486. Status: open. Found by a tester of the clients and connectors, in session 3.

## How it showed

The guest had synced version 39 of its files, and its next boot found version 7. The later ones were in the overlay.

## Cause

libvirt puts the stored definition on an overlay only if it names the same storage as the running domain. The service gives it the new host's export only after the migration's verdict.
The watch for bypassed disks covers only adopted ones.

## What is left to try

No fix has been tried yet. The hook could give every NBD disk whose export it replaces the note that an adopted disk has, so that the same watch covers it.
