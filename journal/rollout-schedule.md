# The schedule of a rollout

Date: 2027-01-08. Status: in use.

## The problem

A loop over `evacuate` took three to four times as long as the best schedule known, and sent 1.6 times the data. The target is 1.25 times the time and 1.1 times the bytes,
with two handoffs a VM, and a fleet that ends in balance. It must hold in fleets with huge VMs, little room, thin uplinks, slow hosts or many standbys, and after any failure.

## The yardstick

`tidewater-fleet rollout generate` makes fleets of seven kinds. A search that shares no code with the product anneals 20,000 schedules for each. It has the easier task: its handoffs are free, it has no
canary, its copies have no overhead, and it leaves the last hosts empty. On the reference fleet `fleet-mixed`, whose best known schedule takes 46.5 s and whose bound is 39.3 s, it finds 42.5 s.
So a ratio to this search is about 9% harsher than a ratio to that schedule. All tuning used `fleet-mixed` and the seeds 1 to 4.

## The options

| option | verdict |
| --- | --- |
| Plan everything at the start, and store it | Not built. Any failure or slow move spoils it, and it has 40,000 entries. |
| Choose each destination when its move begins | Not built. Hosts that are out can each hold half of the room that another needs, for ever. |
| Pack all that is out afresh in each round | Not built. A tight packing that one round has found may escape the next, and the model would be too slow. |
| **Give each copy a berth when its host goes out, and choose again when its move begins** | Kept. A berth may be on a host that went out earlier, so waits form no circle. Berths live only in the leader's memory. |

One mechanism clears a berth for a huge VM. It first gives other berths elsewhere, which is free, and then moves disks off patched hosts. No disk is taken off an unpatched host, since that would then be out.

## The strategies

These are means over 29 fleets in the model, as ratios to the best schedule. The last two columns are for 2,000 hosts with 30 out.

| strategy | time | bytes | days | bytes over the least |
| --- | --- | --- | --- | --- |
| to the emptiest host, patched or not | 1.71 | 1.02 | 6.1 | 1.02 |
| to patched hosts, rack by rack | 1.39 | 1.04 | 8.1 | 1.04 |
| to patched hosts; the emptiest go first, then those with huge VMs, then the slowest | 1.35 | 1.05 | 5.5 | 1.02 |
| the same, and each host takes its disks back at once | 1.29 | 1.05 | 5.5 | 1.04 |
| the best of 6 settings, tried in the model | 1.24 | 1.03 | | |
| the best of 100 settings and orders | 1.14 | 1.02 | | |
| the best of 1,000 | 1.10 | 1.01 | | |

No fixed rule comes near the target on a small fleet, so the leader searches, and goes on searching from the present state. That also gives `seconds_left`. With links that varied by 13% each second,
a search at the start alone gave 1.24, and one that went on gave 1.19. In a large fleet the order hardly matters, as long as it is not by rack.

Changes of the rules themselves gained little, because the search already made up for them. Each was measured alone, and the noise is about 0.01.

| change | time | bytes |
| --- | --- | --- |
| order another move while one is slowed by its destination | −0.006 | +0.007 |
| count what is owed to a host's own disks in its fill | −0.007 | 0 |
| count slow paths in when a host will be empty | −0.002 | 0 |
| prefer a handover by the bytes that it saves | 0 | −0.006 |
| pass over a host whose turn would be slow | −0.005 | −0.010 |
| charge a move for slowing others on its link | −0.002 | −0.004 |
| avoid the hosts that go out next | −0.005 | 0 |
| avoid filling a host beyond 90% | 0 | 0 |
| look 0.6 s ahead instead of 1 s (dropped) | 0 | −0.006 |
| vary the head of the order more often (dropped) | 0 | 0 |
| begin the last balancing during the last reboots (dropped) | 0 | +0.006 |

## Balance

A rollout that only moves forward leaves its last hosts empty. Whatever stays on an earlier host must be made up for by a second copy, so perfect balance with each byte sent once needs every disk to come back.
The scheduler brings disks back to their stale copies while that evens the fills out. It copies again only for a host that would end over 15 points from the mean. Allowing 25 would gain 0.012 of the time and 0.015 of the bytes.
`rebalance` is the same loop, with 5 points.

## From the model to real agents

The first real run of `fleet-mixed` took 54.8 s against the model's 47.8, on a busy machine. Reboots and roll calls were not the gap: a host was back 50 to 150 ms after its agent had started. The logs showed these.

| cause | what it cost | what was done |
| --- | --- | --- |
| A host that had handed a protected VM to its standbys reported their new common point only a second later. | 1.1 s on a third of the hosts of a fleet with many standbys | The first cut and that report are prompt. That fleet went from 28.9 s to 25.3 s. |
| A rack's uplink admitted three moves, whatever their sources. | One VM with four disks kept another host waiting for 3.7 s. | Sources are counted too. |
| A standby that was behind asked for a whole link of its rack's uplink, as each does while its host reboots. | Found by reading. A run with no caps at all was no faster, so it was not the main gap that I had guessed. | It asks for what it lacks. Short grants then cost 1 s of 30 s of draining. |
| A destination admitted four sources at a time, even for returns that send nothing. | The last returns took 2 to 5 s on a busy machine. | Small returns need no turn. |

On hosts of 80 MiB, the reserve and the copies' own files take 4% of the drive. That is a fifth of the free space at 82% full, and it made the fleets with huge VMs take 1.35 instead of 1.21 in the model.
At 90% it is two fifths, and none of four such fleets could begin. So the generator gives those file systems 4% more than their hosts' capacity. On real drives the overhead is 0.3%.

## Results with real agents

**These first runs had no quiet machine.** Alone or beside one other fleet, on a shared machine of 32 cores, `fleet-mixed` took these times. They are of successive builds, and the last was unoptimized.

| the machine's load | 24 | 129 | 103 | 125 |
| --- | --- | --- | --- | --- |
| seconds | 54.8 | 62.9 | 54.7 | 59.9 |
| time over the best schedule | 1.18 | 1.35 | 1.18 | 1.29 |
| bytes over the best schedule | 0.98 | 0.96 | 1.03 | 0.96 |
| the dry run's error | 13% | 22% | 12% | 16% |

Its hosts began 34 to 74% full, and ended 54 to 82% full. Without `--keep-standbys` it took 56.9 s at a load of 61, and reported 1.23 times the bytes.

The last measurement was a mistake. It ran twelve fleets at once on 32 cores, which took the load to between 98 and 134, and made every handoff slow. So its times say how a starved machine does, and
the build from before the fixes above did no worse in it (1.54 to 1.78 on `fleet-mixed`). Its bytes and its broken rules do count. These are three runs of each fleet. The generated ones have the seed 101, which nothing was tuned to.

| fleet | time over the best | the dry run's time over the best | bytes over the best |
| --- | --- | --- | --- |
| `fleet-mixed` | 1.61 to 1.68 | 1.08 | 0.97 to 0.99 |
| the same, moving standbys | 1.65 to 1.89 | 1.15 | 1.28 to 1.31 |
| mixed | 1.68 to 1.73 | 1.19 | 1.00 to 1.02 |
| uneven | 1.63 to 1.85 | 1.23 | 0.98 to 1.01 |
| slow | 1.69 to 1.84 | 1.13 | 1.02 to 1.07 |
| giants | 1.66 to 1.81 | 1.35 | 1.00 to 1.05 |
| uplink | 1.75 to 2.07 | 1.37 | 0.93 to 0.98 |
| standbys | 2.26 to 2.72 | 1.21 | 1.11 to 1.28 |
| the same, moving standbys | 4.25 to 4.73 | 2.28 | 6.7 to 7.2 |
| full | 1.43, 1.82, and **stuck** | 1.20 | 1.03 to 1.04 |

Every run that ended had every byte right. The full fleet handed one VM over three times in one run. In another it sent 70 MiB, and had patched no host after 130 s. No log of that was kept. The likely cause is
that its first hosts' berths fitted only just, and were lost when the copies took more room than was counted. A host that is out never goes back in, so its own free space cannot help the others.

## On a quiet machine

These runs of 77d8728d had an idle virtual machine with 32 cores of Zen 3, and ran one at a time, in this order. The command was `tidewater-fleet rollout run FILE --under /dev/shm`.

| fleet | s | over the best | MiB | over the best | the dry run, s | worst error of `seconds_left` | handoffs a VM | fills before; after, % | a guest's longest wait, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `fleet-mixed`, moving standbys | 53.9 | 1.16 | 1,271 | 1.26 | 53.5 | 9% | 1.83 | 34 to 74; 56 to 86 | 119 |
| `fleet-mixed` | 49.8 | 1.07 | 999 | 0.99 | 48.9 | 9% | 1.81 | 34 to 74; 58 to 77 | 151 |
| full, seed 211 | 72.1 | 1.18 | 1,006 | 1.07 | 68.4 | 14% | 1.64 | 90; 76 to 94 | 360 |
| `fleet-mixed` | 48.3 | 1.04 | 953 | 0.95 | 50.0 | **72%** | 1.78 | 34 to 74; 54 to 84 | 133 |
| giants, seed 212 | 53.3 | **1.28** | 1.1 GiB | 1.02 to 1.12 | | | | | |
| uneven, seed 213 | 47.3 | 1.18 | 976 | 0.99 | 48.5 | 7% | 1.75 | 51 to 90; 58 to 81 | 133 |
| `fleet-mixed` | 49.4 | 1.06 | 977 | 0.97 | 48.8 | 7% | 1.81 | 34 to 74; 55 to 85 | 72 |

So the load was most of the gap between the model and real agents. Two faults are not the load's.

- **The full fleet failed its check,** because vm42 was handed over three times. It did not stick, and every byte was right.
- One estimate of the time left was off by 35 s. Its cause was not looked for.

The rig's report on the giants was cut off. Their row is from `rollout show`, which said `completed`, and from a best schedule of 41.8 s and 1,051 MiB. Whether their rules and bytes held is not known. The other five runs broke no rule.

## At full size

The model has 2,000 hosts with 22 TB each, 80% full, links of 25 Gb/s, racks of 40 behind 200 Gb/s, and reboots of 15 minutes. It assumes that a host compares 4 GB/s, and that 2% of a disk changes while it is away.

| | 30 out | 300 out and 30 down |
| --- | --- | --- |
| one VM in eight has a standby, which stays | 5.5 days | 21 hours |
| the standbys move | 6.1 days | 22 hours |
| no standbys | 6.9 days | 25 hours |

A real controller with 2,000 light agents and 40,000 disks answered a rollout's dry run in 4 s, and that of `rebalance` in 0.4 s.
