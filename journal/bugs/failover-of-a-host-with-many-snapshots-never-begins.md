# A failover never began for a host with many snapshots

**Found by** a model, testing large sizes.

**How it showed.** A host had 30 disks with 230 snapshots each. Its failover promoted none, never ended, and gave no reason.

**Cause.** A step joined the records of up to 40 disks without counting their bytes, and the registry refused it each time.

**Fix.** `RegistryUpdate::and` fails if the result does not fit. Each round packs as many VMs as fit, and leaves the rest to the next. A VM that is too large by itself is refused, by the dry run too.

**Test.** `a_rack_whose_records_do_not_fit_one_transaction_fails_over_by_one_order`.

**Cost.** One more round of 50 ms for each megabyte of a host's records.
