# One ranking of what is left of a disk

Date: 2027-01-09.

## The problem

Independent testing lost flushed data three times by following printed advice. `disk recover`, `failover`, `standby promote`, three alerts and `disk delete` each chose among a disk's copies by their roles, and each overlooked others.

## The decision

`disks/remains.rs` gives each copy a condition, the position that it has, and a limit to what it may hold. The first two rank it. The limit decides whether a better copy *covers* it.
Advice lists the copies that nothing covers, and a deletion keeps them, except for those that the operator knows of. A copy that is unfinished, unopened or unheard may hold anything up to the end of its epoch.

| question | options | choice |
| --- | --- | --- |
| When is such a copy marked as kept? | As soon as its owner is down, or only when something would pass it over. | The latter. The former leaves a copy for an operator to discard after every reboot. Until then it is safe, since nothing goes without a sound owner. |
| What does a plain `disk recover` read? | Always the standby, the newest whole copy, or nothing until the operator has chosen. | The newest whole copy, if there is a standby. Without one it still needs `--from`, because a stale copy may be of any age. An unfinished copy always does. |
| Does a deletion keep a copy from which a disk was recovered? | Yes, or no. | No. The runbook says to recover and then delete, and that must end the alerts. |
| What does a forced start do to a protected VM? | Start all its disks at the common point, or refuse. | It refuses. The former must rewrite several images as one step and loses their newer writes, whereas `vm recover` gives the same instant and destroys nothing. |

`--own-point` does not wait for the cluster's version. It stores nothing new, an older controller refuses it, and a cluster that is being upgraded would otherwise have no way to start such a disk.

## A wrong guess

Waiting for the owner's report before a deletion, as `standby remove` does, looked sufficient. [It is not](bugs/disk-deleted-on-a-dead-host-is-not-kept.md).
