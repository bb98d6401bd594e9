# An old domain with a snapshot kept its VM from ever migrating

Date: 2027-01-05. Finding: libvirt 27. Status: fixed. Found by the review of 7da652d4.

## How it showed

After a failover, `vm move` to a third host never ended, and `vm show` said only that the old domain was being removed.

## Cause

libvirt refuses to undefine a domain that has the metadata of snapshots or checkpoints, and any leftover blocked every destination.

## Fix

The removal discards that metadata. A leftover whose removal has failed holds up only a move to its own host, and the VM's note then gives libvirt's error.

## Test

`machines::restarts::an_old_domain_stays_barred_when_the_new_one_is_defined_anew` in `lab/acceptance`, whose old domain has a snapshot.

## Cost

None. The snapshots' data stays in the old images.

## Attempts to break it

Its scenario passed again with the other fixes to libvirt in place, and reading the code found no way round the fix.
