# A schedule deletes a snapshot only for a newer one, and a standby takes its own

Date: 2027-01-10. Status: taken out again, with Cinder's snapshots and clones from any holder, because a round of fixes adds no features. d97ce554 has the code. The four fixes under "What went wrong" stay.

## The problem

After ransomware the standby holds only the damage, so a disk needs snapshots that nobody had to remember to take. But a guest keeps only [0.6 of its rate](snapshot-times.md) just after one, so the busiest want them off the owner.
A schedule also deletes, and runs unwatched for years.

## On the standby alone

The standby opens its recovery point, or its VM's common point, as it does for a backup, and keeps that in its history. The owner gets no task and no connection. Its transfer sends only what it holds, so it needed no change.

| question | choice | what lost, and why |
| --- | --- | --- |
| Which instant? | The standby's newest, if the leader has measured a lag of at most 5 s or a tenth of the period. | With no such test, a standby that is cut off takes one instant again and again, and those displace all others. To wait for the owner's position needs a new request between peers, for a command that nobody is waiting on. |
| How does a disk go back? | `standby promote`, and then the usual revert. | An owner that reads the old blocks from its standby can finish a revert only while both live, and guests are locked out meanwhile. It would also have to know what that standby has yet to be sent. |
| What does a promoted standby do? | It keeps them, and sends them to its replicas like any others, until they expire. It saves each overwritten block once meanwhile. | To release them once the new standby has them races with the revert for which it was promoted. The rule for the last holder could then no longer count on an owner. |
| What does a replaced standby do? | It stays as a stale copy, by the [rule for the last holder](snapshots.md), and serves exports and clones. | A transfer between two standbys has no instant that both share, and needs a new permission between peers. |
| Who notices a loss? | The leader, once no copy may hold one. | A copy cannot report what it never had to hold. |

## Retention

| question | choice | what lost, and why |
| --- | --- | --- |
| Which are the schedule's own? | Those whose name ends with a part of their own random id. | A list in the record is lost with the registry, and a restore would leave a day's snapshots of every disk to be deleted by hand. A new field changes the files of each copy. A reserved prefix may be in use already. |
| When does one go? | As a new one is confirmed, if it is older than `--keep` and has `--keep` / `--every` newer ones that can be read. | By age alone, a week's outage or a jump of the clock deletes them all. By count alone, a longer period deletes young ones. |
| What if the clock keeps going back? | At 256 the oldest goes whatever its age, if it has its newer ones. | The schedule would stop for good. |
| What of lost ones? | They go by age alone. | A host with room for three would fill the list with the others. |

## The leader's work

The loop looks at 2,048 schedules four times a second, and starts an attempt at most every 20 ms. Each is two transactions, for all the disks of a VM, and the deletions are a part of the second.
A hash of the disk's id shifts its periods, so a fleet's snapshots are spread evenly. An hourly schedule on 40,000 disks needs 11 attempts a second.

    tidewater-fleet run --light --hosts 2000 --trials none --idle-seconds 40 --snapshots 24 --snapshot-seconds 3600

That has 40,000 disks with 24 snapshots each. Each row is one run of a release build, on 32 cores with a load average of 200 to 430 from other work.

| period | snapshots a second | registry writes in 40 s | busiest controller, cores | its MiB | etcd's MiB | alerts |
| --- | --- | --- | --- | --- | --- | --- |
| no schedules | 0 | 620 | 0.75 | 495 | 211 | one `hosts_silent` |
| an hour | 11 | 1,604 | 0.94 | 746 | 685 | none |
| a minute, which asks for 667 a second | 40 | 3,615 | 1.11 | 819 | 827 | one `hosts_silent` and three `standby_lag`, as the disks were stocked |

A debug build could not keep those hosts up. Nearly every attempt then failed, and cost its two transactions all the same. So at most 128 are now under way, and not 512.
A host's orders repeat all its records, so the cost grows with the number of snapshots that are kept. More than 24 were not measured, nor was an evacuation meanwhile.

## What checks it

`ownership/tests/snapshot_schedule.rs` sets the clock. The model of the record runs with the standby as the taker too. Two simulations have standbys take snapshots among power cuts, transfers and handoffs, one of them at a VM's common points.

## What went wrong

Snapshots that only a standby holds are the first for which the last holder is the rule and not an accident. That showed three defects, all of which ordinary snapshots had too.

- `host remove` was refused for good while that host had the last holder. The copy is now discarded and released in one step.
- After the loss of the registry, a former standby could prove itself only until its host was taken in, which came before its snapshots were adopted. The host now waits for that, and the record remembers the copy.
- A copy that doubted its snapshots told nobody, and forgot at a restart which it had got since. It now stores that, and reports those that nobody will send it anew.

A thousand further seeds of the simulation found a fourth, which needs as many snapshots as a schedule makes. A standby that is sent 24 again leaves 24 layers to be merged in the background, and no
snapshot opens beyond that many. Its agent would have taken that for a full drive. The copy now merges at once instead.

## Remainder

- A move of a snapshot that has lost a block ends its alert. That block still gives an error.
- A repair of any block puts all of a standby's own snapshots in doubt, although most are right.
- The schedule is in the record alone, so a lost registry forgets it without an alert. Its snapshots stay, and a new schedule takes them over.
