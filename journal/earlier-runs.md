# The long runs of older code

Date: 2027-01-04, extended on 2027-01-05 and 2027-01-08. Status: a record, and not a decision. [docs/reliability.md](../docs/reliability.md) says how today's code is checked.

## Before handovers

The last long runs were of 19f49f1, as 102 small clusters at a time on 17 machines. The latest short runs that were counted are of 07b775ec, on one overloaded machine of 32 cores.
Both are from before handovers replaced the old rules for guests. A third or more of the faults are jumps of a clock.

| mix | faults at 19f49f1 | result | faults at 07b775ec | result |
| --- | --- | --- | --- | --- |
| usual | 5,294 | passed | 481 | passed |
| rollbacks | 5,168 | one report, in which [the checker was wrong](campaigns.md#the-runs-with-vms-backups-and-failovers) | 453 | passed |
| failovers | 2,283 | passed | 442 | passed |
| VMs | 1,759 | passed | 562 | passed |

- **On 36 separate hosts with TLS,** the last run of `torture outside` passed, and every surviving disk recovered within 18 s of the last fault. It was recorded at 3032726b. [Three runs before it failed](earlier-scale.md#on-separate-machines),
  with no lost write and no second writer. The one in which the guests' own link was overloaded has not been repeated.
- **The simulation** has run 100,000 seeds. One found [a flaw](common-points.md), and all passed once that was fixed.
- **The fuzzers'** last reported run is [from before roll calls and direct I/O](#before-roll-calls-and-direct-io). `scripts/test` replays their corpora.

## Before roll calls and direct I/O

At fe26090, torture found **no violation in 5,127 faults and 42,642 handoffs**. It ran on 16 machines
with three clusters each, for four minutes. A third of the machines used TLS, and half used crash points.

| kind of fault | count |
| --- | --- |
| jumps of a wall clock | 1,572 |
| stalled threads | 731 |
| power cuts of agents | 547 |
| full file systems | 104 |
| registries that were lost or restored | 99 |
| devices that were reverted to a snapshot | 82 |
| all others: kills, pauses, partitions, slow and failing devices, emptied directories and so on | 1,992 |

The run also had 3,412 fences of rival guests, and 185 disks of 2 TiB. It was the fifth run of that size. Three of the earlier ones
failed, which led to two fixes in the product and several changes to the rig: [campaigns.md](campaigns.md) has them all.
The same code passes 30,000 seeds of each of the simulation's four random histories, and all 13 mutants are caught.

## The first version's runs

At 8a026bc, torture found **no violation and no stuck move**, at the first try. Each half had two clusters on each registry, and
took about six minutes.

| | without TLS, seed 3043311780 | with TLS, seed 1245308258 | both |
| --- | --- | --- | --- |
| handoffs | 6,136 | 5,065 | 11,201 |
| faults | 527 | 515 | 1,042 |
| of which power cuts | 187 | 183 | 370 |
| of which at crash points | 36 | 40 | 76 |
| of which emptied or rolled-back directories | 12 | 13 | 25 |
| promotions | 910 | 768 | 1,678 |
| of which during a fault | 347 | 275 | 622 |
| standby images | 7,362 | 6,975 | 14,337 |
| writes | 880,386 | 824,559 | 1,704,945 |
| writes refused | 197,980 | 192,735 | 390,715 |

It was the eighth such run. The first three, and the one at c16ad92, failed for the reasons under [When the check was wrong](bugs.md#when-the-check-was-wrong). Those at
3ea2996 and 5cbb8aa passed, and the one at 544f3c6 found [a torn sector](bugs.md#a-torn-sector).

These ran at 8a026bc too:

| check | result |
| --- | --- |
| mutants | all four were caught |
| the simulation, seeds 0 to 49,999 | no violation |
| fuzzers, five minutes each | nothing, in 201,150 runs of `inbound`, 217,335 of `outbound`, 334,616 of `volume_files` and 15,037,540 of `frames` |
| [the outside check](first-outside-check.md): 7.4 million requests, with TLS and etcd | the five promises held in all six runs. Eleven guests' connections were dropped in two documented cases, and one report was most likely a false alarm |

The model's race between a rebuilding and a promotion also holds with a crash (`TIDEWATER_MODEL_DEPTH=1`, 8,189,564 states).

**On a real disk.** The long runs keep their devices in memory. Eight clusters also ran for four minutes on one shared disk, at a load of
about 140 on 32 cores, with a build from shortly before 2d7f8f0. That used to end in `NoRecovery`. Now every round recovered, through 5,547
handoffs and 681 faults, 231 of them power cuts. Its one report was the checker's mistake about [a former owner's point](bugs.md#when-the-check-was-wrong).

## Mutants under torture

Each mutant was built from shortly before 0b13b79, and given to `torture run` with every crash point and `--under` in memory: on two
clusters for 110 s, and if it survived, on four for 130 s. These are all the runs that were made.

| mutant | two clusters | four clusters |
| --- | --- | --- |
| none | passed: 1,034 handoffs, 95 faults | passed, from shortly before f4af2ce: 2,621 and 217 |
| `no-intent-record` | **caught** on both, with `LostWrite` among others: 1,014 and 77 | |
| `no-destination-sync` | survived: 1,054 and 94 | **caught** on three, with `LostWrite` among others: 2,559 and 227 |
| `half-a-point` | survived: 1,235 and 110 | survived: 2,696 and 186 |
| `no-epoch-check` | survived: 1,376 and 64 | survived: 2,511 and 242 |

So a short torture run says little about a standby that dies while it stages a point, or about a swap that lands late. For those, the
evidence is the simulation's and the model's.

`no-commit-replay` was run once, later, on four clusters for 100 s with no crash points. It was caught on one of them, with `LostWrite` among
others, after 1,544 handoffs and 187 faults in all.
