# One ledger for each drive, by the rule that its agent enforces

Date: 2027-01-08.

## The problem

Space was counted in many places, by different rules. The planner took a host's free space as room, but a replica stopped 8 MiB short of that, or as far short as the reserve was large.
A host of 74 MiB thus lost 8 MiB to its reserve, and was planned to 8 MiB more than it would take. Clones promised nothing until their hosts had counted their data, so about 20 of 50 failed on one host while three were nearly empty.

## What was chosen

The crate `space` has the margins and the cost of a copy. The agent sets its reserve and its headroom from it, and reports both. The controller builds one `Ledger` for each host, and asks every question about space of that.

The margins depend only on the drive's size. The old headroom followed the reserve, which grows with each disk that a host comes to own, so a plan could stop fitting as it was carried out. The ledger counts the reserve at its largest.

| drive | reserve at most | headroom | counted as reserved | lost before, when full |
| --- | --- | --- | --- | --- |
| 74 MiB | 1.16 MiB | 0.39 MiB | 2.3% | 21.6% |
| 256 MiB | 8 MiB | 4 MiB | 5.5% | 12.5% |
| 22 TB | 43.5 GB | 21.5 GB | 0.34% | 0.2% |

These are computed from the rules. The ledger leaves half as much again as the headroom, because a standby logs a write before it applies it.

| option for tiny drives | verdict |
| --- | --- |
| Count the old margins exactly. | Moves no longer stall, but a host of 74 MiB holds only 78%. Not built. |
| A large reserve that lends its space to incoming copies. | Guests could still not fill 90%, and the loan must outlast a restart. Not built. |
| A sixty-fourth of a drive under 200 MiB, and short logs there. | Chosen. Writes of 1 MiB to a moving disk on such a drive, when it is quite full, can use up the reserve. |

With the short logs, a disk of 3 MiB on tmpfs took 40 KiB beside its image, and 132 KiB with a standby and a writing guest. The standby took 32 KiB. The usual commit log alone takes 8 MiB. The ledger assumes 73 KiB until a copy exists, and then measures.

## Measurements

Each host had 74 MiB of tmpfs, idle disks of 1 to 11 MiB, and a link of 1 Gb/s. A script evacuated and uncordoned one host after another, and then checked every byte. These are single runs on a busy machine, so only the outcomes count.

| fleet | 14f354d1 | with the ledger, and stale copies that give way |
| --- | --- | --- |
| 8 hosts, 65% full | The first evacuation had not ended after 25 s. Its moves waited for space. | All 8 were emptied in 5.9 s, and 62 stale copies gave way. |
| 18 hosts, 89% full, disks of 1 to 3 MiB | The guests could not write that much. | Each host had 5 MiB of room, and `evacuate` was refused. |

The first evacuation meets no stale copy, so its stall is what the ledger cures by itself. The last refusal is not the ledger's: 85 MiB of room would hold the 67, but an evacuation spreads disks in the order of their age,
and left no gap of 3 MiB. Only a planner that packs can roll such a fleet.

Fifty clones now go 11, 12, 12 and 15 to four hosts, and none fails.

## The defaults

A fleet of N like hosts that is 90% full can empty one if (N - 1)(limit - 90) is at least 90. That takes 19 hosts at 95%, and 13 at 98%. So `--fill-max` is 98, which leaves guests 440 GB of 22 TB.

`--overcommit-max` refuses nothing by default, because the first thing that many try is a sparse disk of terabytes on a small machine. The alert fires at 20 times. Moves are exempt from the limit, or a fleet at its limit could never empty a host.

## Wrong guesses

- The headroom of a tiny drive fell below the hundredth at which `host_full` fired, so a rollout raised that alert 14 times with no guest affected. Its level now follows the headroom.
- The tests' fake agents reported new copies without reporting less free space. The old planner went by what a move had left to send, and had hidden that.
