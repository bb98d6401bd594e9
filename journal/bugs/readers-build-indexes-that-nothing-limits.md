# Readers built indexes that nothing limited

**Found by** two models, testing snapshots and limits.

**How it showed.** Sixteen reads of 4 KiB took 1.2 GB of a drive, and 32 took 1.7 GB of memory. A tenant's certificate was enough. On a full host a snapshot could not be read.

**Cause.** Each connection had its own index, with a place for every block of zeroes, and a sparse table that took a block of the file system for nearly every scattered block.

**Fix.** [Each layer has one index](../layer-indexes.md), which is dense, has a budget, and gives way.

**Test.** `lab/simulation/tests/snapshots/indexes.rs`, and the five stories of these defects.

**Cost.** A read asks every later layer that does not have its blocks.
