# The new write path against the last release

Date: 2027-01-08. Status: a record. [docs/performance.md](../docs/performance.md#serving-guests) has the ratios.

[The log](one-log.md), [parallel flushes](parallel-flush.md) and [lent queues](threads-for-queues.md) were each measured while they were built. These runs have all of them together.

## The method

The benchmark of 262155ac ran 14f354d1 and 262155ac alternately, three times each, on a virtual machine with 32 cores of Zen 3. Every command had `--tls`, and `serving` had `--guests vhost`. No check of the data failed.

1. `serving --size-gib 2 --seconds 2 --only 'bare,sync standby' --pattern write_d32,flushed,1m`
2. `serving --size-gib 2 --seconds 1 --only bare,alone,qemu`, with four patterns and no QEMU in the old build's turns
3. `serving --size-gib 0.5 --seconds 1 --only 'bare,alone,sync standby,qemu' --pattern flushed --flush-us 1000`
4. `serving --size-gib 2 --seconds 2 --only neighbours --pattern write_d32`
5. `serving --size-gib 2 --seconds 2 --only moving --pattern read_d1,flushed`
6. `database --size-gib 1 --seconds 2 --only moving`

**Half of the runs were disturbed.** The hypervisor withheld 1, 0 and 55 CPU seconds from the old build's runs, and 1, 132 and 49 from the new one's. The shares of commands 4 and 5 are over columns of commands 1 and 2, which ran up to a minute earlier.

## Every run

These are requests or transactions a second, in the order of the runs.

| command | column | pattern | 14f354d1 | 262155ac |
| --- | --- | --- | --- | --- |
| 1 | bare | `sequential_1m` | 7,546; 6,402; 4,856 | 7,079; 6,594; 5,204 |
| 1 | bare | `write_d32` | 132,538; 139,953; 74,924 | 121,896; 136,958; 82,134 |
| 1 | bare | `write_flushed` | 8,111; 7,484; 5,616 | 7,089; 9,898; 8,158 |
| 1 | async standby | `sequential_1m` | 1,329; 1,336; 1,096 | 1,869; 1,739; 1,528 |
| 1 | async standby | `write_d32` | 85,317; 74,101; 48,364 | 123,305; 102,748; 82,328 |
| 1 | async standby | `write_flushed` | 1,722; 1,715; 1,120 | 4,230; 4,098; 3,390 |
| 1 | sync standby | `sequential_1m` | 808; 757; 595 | 969; 396; 722 |
| 1 | sync standby | `write_d32` | 25,732; 23,461; 19,199 | 42,517; 9,449; 32,631 |
| 1 | sync standby | `write_flushed` | 874; 661; 573 | 1,885; 295; 1,465 |
| 2 | bare | `commits_q16` |  | 35,593; 11,111; 22,061 |
| 2 | bare | `read_d1` | 18,121; 17,652; 15,812 | 17,704; 12,074; 15,091 |
| 2 | bare | `read_d32` |  | 140,568; 78,118; 110,138 |
| 2 | bare | `read_q4` | 336,841; 322,980; 242,621 | 338,337; 160,499; 241,530 |
| 2 | bare | `sequential_1m` |  | 7,303; 3,526; 4,424 |
| 2 | bare | `write_d1` |  | 19,600; 12,698; 15,361 |
| 2 | bare | `write_d32` |  | 135,896; 58,479; 101,184 |
| 2 | bare | `write_flushed` | 9,838; 9,562; 7,626 | 7,599; 4,291; 5,945 |
| 2 | bare | `write_q4` | 276,470; 286,224; 204,881 | 244,628; 119,743; 180,488 |
| 2 | qemu | `commits_q16` |  | 17,307; 7,997; 12,936 |
| 2 | qemu | `read_d1` |  | 7,855; 2,763; 5,476 |
| 2 | qemu | `read_d32` |  | 89,884; 34,107; 51,669 |
| 2 | qemu | `read_q4` |  | 94,632; 46,590; 62,756 |
| 2 | qemu | `sequential_1m` |  | 5,685; 3,670; 4,434 |
| 2 | qemu | `write_d1` |  | 8,543; 2,191; 5,842 |
| 2 | qemu | `write_d32` |  | 82,599; 31,450; 58,051 |
| 2 | qemu | `write_flushed` |  | 4,237; 1,382; 2,705 |
| 2 | qemu | `write_q4` |  | 82,191; 58,445; 58,936 |
| 2 | alone | `commits_q16` |  | 30,604; 9,672; 12,496 |
| 2 | alone | `read_d1` | 16,800; 17,910; 10,469 | 13,310; 9,292; 12,157 |
| 2 | alone | `read_d32` |  | 123,991; 70,618; 79,775 |
| 2 | alone | `read_q4` | 101,264; 97,182; 64,218 | 268,072; 95,329; 191,544 |
| 2 | alone | `sequential_1m` |  | 8,998; 4,292; 6,858 |
| 2 | alone | `write_d1` |  | 11,212; 6,663; 10,770 |
| 2 | alone | `write_d32` |  | 98,637; 38,400; 84,182 |
| 2 | alone | `write_flushed` | 5,467; 5,005; 4,185 | 6,207; 3,035; 3,717 |
| 2 | alone | `write_q4` | 95,841; 93,886; 58,767 | 148,904; 102,817; 144,461 |
| 3 | bare | `write_flushed` | 514; 504; 470 | 514; 428; 471 |
| 3 | qemu | `write_flushed` |  | 718; 585; 664 |
| 3 | alone | `write_flushed` | 641; 628; 605 | 615; 456; 532 |
| 3 | async standby | `write_flushed` | 347; 328; 275 | 567; 489; 558 |
| 3 | sync standby | `write_flushed` | 182; 184; 137 | 411; 315; 355 |
| 4 | async with neighbours | `write_d32` | 30,491; 32,458; 24,415 | 111,661; 67,201; 89,453 |
| 5 | moving | `read_d1` | 4,269; 5,490; 2,535 | 3,943; 1,337; 2,778 |
| 5 | moving | `write_flushed` | 835; 826; 635 | 2,214; 1,266; 1,706 |
| 6 | alone | `clients_1` | 907; 980; 625 | 933; 559; 689 |
| 6 | alone | `clients_8` | 1,723; 2,126; 1,438 | 1,807; 1,174; 1,460 |
| 6 | moving | `clients_1` | 303; 309; 204 | 364; 283; 359 |
| 6 | moving | `clients_8` | 752; 779; 616 | 1,415; 739; 1,094 |

The owner's drive got 1.01 to 1.09 flushes for each commit with a sync standby, where it had got 3.01 to 3.07. With an async standby or a move it got 1.00 to 1.05, where it had got 2.00 to 2.03.

| with no replica | over the bare drive | over QEMU |
| --- | --- | --- |
| `commits_q16` | 0.86 (0.57) | 1.21 (**0.97**) |
| `read_d1` | 0.77 (0.75) | 2.22 (1.69) |
| `read_d32` | 0.88 (0.72) | 1.54 (1.38) |
| `read_q4` | 0.79 (0.59) | 2.83 (2.05) |
| `sequential_1m` | 1.23 (1.22) | 1.55 (1.17) |
| `write_d1` | 0.57 (0.52) | 1.84 (1.31) |
| `write_d32` | 0.73 (0.66) | 1.22 (1.19) |
| `write_flushed` | 0.71 (0.63) | 1.46 (1.37) |
| `write_q4` | 0.80 (0.61) | 1.81 (1.76) |

## What they show

- **Reads at depth 1 may have become slower.** In the quiet runs they got 0.75 of the bare drive, against 0.93 and 1.01 before. The new build's other two runs got 0.77 and 0.81. Nothing was profiled.
- **So may commits with a slow flush and no replica,** by 3% in the quiet runs. Both builds are slower than QEMU there.
- **Bare fio is a weak yardstick when flushes are slow.** Its file took 1.5 flushes for each commit, and QEMU's took one. So a sync standby reaches 0.8 of fio in the quiet run, but only 0.57 of QEMU.
- **A sync standby suffers most from a starved machine.** Its commits fell to a sixth in the worst run, which is below every run of the old build. The old build met no run as bad, so this does not show that polling is the cause.
