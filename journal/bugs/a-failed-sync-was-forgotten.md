# A failed sync was forgotten if the drive refused its record

Date: 2027-01-09. Status: fixed. Found by reading, and listed as a known limit.

If the file system refused both the state file and the empty file `lost-writes` after a failed sync, and the agent was killed, the next agent admitted no loss.

The loss is now also noted with the copy's [witness](../witness.md) in `/dev/shm`, which needs no drive.

The test is the case `unrecorded` in `crates/volume/tests/failed_flushes.rs`.

## Cost

A write to shared memory after a failed sync.
