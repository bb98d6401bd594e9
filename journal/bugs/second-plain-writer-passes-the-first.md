# A second address wrote beside an idle plain writer

Date: 2027-01-10. Found by two models, testing clients and known suspicions. Status: fixed.

**How it showed.** A client had written, and stayed connected. Another address overwrote its flushed block, and neither got an error. That took one slow handoff, a change of drive, a restart of the owner, a failover, or a cut of some seconds.
A connection to a stale copy took the disk when that returned. A client from before `upgrade finish` never counted as the writer.

**Cause.** The writer's place was only in the memory of one host, where it belonged to no copy. It lasted 3 s without a session, and a handoff gave up on passing it on after 1 s.

**Fix.** [The writer is stored](../plain-writers.md#a-stored-writer) with each copy that may own the disk, and a handoff waits for that. A writer that loses the disk by silence gets only errors. Routes from before the end of an upgrade are made anew.

**Test.** The model in `ownership/tests/plain_writer.rs`, and the stories.

**Cost.** [The decision](../plain-writers.md#cost-and-remainder) has it. Protocol 13 gains four requests, and a copy gains the file `plain-writer`, which the previous release ignores.
