# A standby that outlives both its owner and the registry

Date: 2027-01-04. Status: superseded by [the rule of doubt](rollback.md). The code that it names is in 94616d9.

## The problem

An audit of a torture run found a disk whose registry and owner had both been lost. Its record was rebuilt from a stale copy of
epoch 11. A standby with a recovery point of epoch 32 was retired as a leftover and hidden from `disk show`, and `copy_stale`
advised recovering from the old copy. Deleting the disk, as the documents advise next, then deleted the standby.

The repair compared copies by the epochs that they had *won*, and a standby has won none. The missing rule is that a copy is as
new as the writes that it holds.

## The options

| option | why not |
| --- | --- |
| Make the standby the owner | An asynchronous standby lacks flushed writes, and nothing shows that a sync standby was in sync |
| Keep it as soon as it reports | The true owner often reports a moment later, and only an operator can release a kept copy, so healthy disks would raise alerts |
| List it as an ordinary stale copy | `disk delete` would delete it |
| **List it at once, and keep it when the known hosts have reported, or when the disk is deleted** | chosen |

The check runs in every round, and not only while the standby's host is awaited. With an empty registry, that host may report
before any record exists, and is then never examined again. The rule also covers an owner that is missing or quarantined.

## What is left

If the true owner returns later, the standby stays kept until an operator discards it. If a standby is the only copy that is
left and there is no backup, no record is rebuilt. Its files stay on its host, but no command lists them.
