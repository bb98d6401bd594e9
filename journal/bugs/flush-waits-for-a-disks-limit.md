# A flush waited behind reads that a disk's limit held

Date: 2027-01-09. Found by independent testing of the clients. Status: fixed.

## How it showed

Under a limit of 2 MB/s, a flush on NBD took 7.7 s behind 48 reads of 1 MiB.

## Cause

The server read no further once the waiting reads held the connection's 32 MiB.

## Fix

Commands without a payload wait for their memory in a queue, and a flush passes them.

## Cost and remainder

A flush still waits behind 32 MiB of writes or 256 requests on one NBD connection, because reading that far would take memory without a bound. By reading, it also waits behind 16 MiB on vhost-user.

## Tests

`a_flush_passes_reads_that_wait_for_memory` is in `nbd`.
