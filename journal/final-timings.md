# The final timings

Date: 2027-01-08. Status: a record. [docs/performance.md](../docs/performance.md) and [docs/scale.md](../docs/scale.md) sum it up.

The manual's figures had come from half a dozen commits, and three of the largest runs had never finished. So they were made again, with `cargo build --release`, on fresh virtual machines that ran nothing else.
Each had 32 cores of an AMD EPYC (Zen 3), 128 GiB of memory, Linux 6.18 and QEMU 10.0.2. *Stolen* is the processor time that the hypervisor withheld during a run, summed over all cores. No run is left out.

## Rollouts of 18 hosts

    tidewater-fleet rollout generate KIND fleet.json --seed SEED
    tidewater-fleet rollout run fleet.json --under /dev/shm --timeout-seconds 170

14f354d1 has no rollouts, so there is nothing to alternate with. Nothing had been tuned on these seeds. Each round's fleets ran side by side, except that the first `fleet-mixed` ran alone.
The first round is of 02702c25, and the others of 8d93bc86. They had 8, 158, 14 and 5 s stolen.

| round | fleet | time, s | over the best | bytes over the best | the dry run's error | the worst error of the time left | handoffs a VM | fills afterwards, % | a guest's longest wait, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `fleet-mixed` | 45.7 | 0.982 | 0.916 | 0.023 | 0.039 | 1.50 | 57 to 93 | 154 |
| 2 | | 48.8 | 1.049 | 0.917 | 0.025 | 0.090 | 1.60 | 48 to 83 | 89 |
| 3 | | 47.8 | 1.027 | 0.924 | 0.005 | 0.066 | 1.52 | 55 to 83 | 64 |
| 4 | | 46.5 | 1.001 | 0.929 | 0.022 | 0.031 | 1.57 | 57 to 80 | 116 |
| 2 | with `--move-standbys` | 49.5 | 1.065 | 1.098 | 0.007 | 0.040 | 1.74 | 57 to 82 | 115 |
| 3 | | 50.1 | 1.077 | 1.084 | 0.005 | 0.062 | 1.78 | 35 to 83 | 138 |
| 4 | | 52.8 | 1.136 | 1.106 | 0.011 | 0.098 | 1.83 | 55 to 79 | 153 |
| 1 | `uneven` 701 | 41.0 | 1.114 | 0.993 | 0.069 | 0.073 | 1.59 | 59 to 86 | 144 |
| 2 | 702 | 49.9 | 1.178 | 0.981 | 0.048 | 0.064 | 1.57 | 60 to 84 | 109 |
| 3 | 703 | 54.2 | 1.144 | 0.975 | 0.069 | 0.076 | 1.56 | 59 to 87 | 149 |
| 4 | 704 | 48.8 | 1.134 | 0.999 | 0.075 | 0.061 | 1.56 | 60 to 88 | 118 |
| 1 | `standbys` 701 | 25.6 | 1.255 | 0.956 | 0.089 | 0.097 | 1.48 | 65 to 89 | 20 |
| 2 | 702 | 21.8 | 1.267 | 1.026 | 0.082 | 0.064 | 1.53 | 68 to 89 | 58 |
| 3 | 703 | 22.2 | 1.267 | 1.008 | 0.096 | 0.087 | 1.54 | 63 to 86 | 49 |
| 4 | 704 | 29.9 | 1.261 | 1.096 | 0.027 | 0.055 | 1.60 | 61 to 89 | 53 |
| 1 | `giants` 701 | 55.6 | 1.376 | 1.071 | 0.025 | 0.069 | 1.61 | 68 to 91 | 163 |
| 2 | 702 | 57.5 | 1.246 | 1.018 | 0.047 | 0.061 | 1.56 | 70 to 91 | 84 |
| 3 | 703 | 55.4 | 1.183 | 1.021 | 0.089 | 0.124 | 1.63 | 68 to 91 | 131 |
| 4 | 704 | 54.6 | 1.191 | 1.012 | 0.081 | 0.126 | 1.69 | 66 to 91 | 101 |
| 1 | `full` 701 | 77.1 | 1.263 | 1.046 | 0.002 | 0.109 | 1.72 | 84 to 95 | 476 |
| 2 | 702 | 116 | 2.015 | 1.026 | 0.310 | 0.313 | 1.68 | 76 to 95 | 161 |
| 3 | 703 | 82.7 | 1.208 | 1.023 | 0.040 | 0.138 | 1.65 | 76 to 96 | 278 |
| 4 | 704 | over 170 | | | | | | | |

- **`full` 702 failed the rig's audit:** "vm12 came to h12 while that was out". The rig counts a host as out from the first departure of a VM, so either of a rollout's first two last resorts would set that off. This run's log was not kept.
  The rig's separate check, that no disk is on a host while it reboots, passed.
- **`full` 704 did not finish.** After 170 s, 17 hosts were done and one was draining, and the rollout gave no `bytes_left`. Its data was not read back.
- Some runs of `fleet-mixed` left a host further than 15 points from the fleet's fill of 69%. Whether a VM could have mended that was not checked.

## A rollout over 2,000 real agents

    tidewater-fleet run --hosts 2001 --disks-per-host 4 --evacuate 300 --trials rollout --idle-seconds 3 --under /dev/shm

| | 02702c25 | 8d93bc86 |
| --- | --- | --- |
| stolen, s | 6 | 18 |
| all hosts up; 8,004 disks made, s | 5.0; 55 | 12.0; 61 |
| an idle agent: threads; % of a core; MiB | 2; 0.063; 1.98 | 2; 0.071; 1.98 |
| with 1,001 standbys in the fleet | 3.4; 0.110; 3.23 | 3.4; 0.118; 3.24 |
| `rollout start` accepted, s | 1.08 | 1.05 |
| time, s | stopped with the whole run after 420 | 436 |
| moves completed | 12,572 | 15,510 |
| most hosts out | | 300 |
| a guest's longest write; the p99 of `disk show`, ms | | 4,894; 59 |
| the leader: cores; MiB | | 2.06; 547 |
| disks read back and right | | 8,004 |

In the second run, 193, 469, 1,191, 1,668, 1,744 and 2,000 hosts were done after 150, 225, 301, 376, 451 and 526 s. So it nearly stood still for over a minute, in which every draining host was listed as blocked.
The first of them still owned a disk, and had a standby for which guests "have yet to stop waiting". The first run had no move under way when it was stopped, so it may have been in the same state. The cause was not traced.
`seconds_left` was 12 at the first look, and 0 or absent at the others.

## 6,000 moves among light agents

    tidewater-fleet run --light --hosts 2000 --evacuate 300 --trials admitted,leader --idle-seconds 9 --under /dev/shm
    tidewater-fleet run --light --hosts 10000 --racks 250 --evacuate 300 --trials admitted,leader --idle-seconds 9 --under /dev/shm

The last column is of 8d93bc86, with only the trial `leader`. The others are of 02702c25. They had 2, 12 and 15 s stolen. There was no time for three runs of each.

| | 2,000, `admitted` | `leader` | 10,000, `admitted` | `leader` | `leader` again |
| --- | --- | --- | --- | --- | --- |
| all hosts up; disks stocked, s | 3.5; 4.0 | | 19.6; 59 | | 19.5; 66 |
| the leader at rest: cores; MiB | 0.61; 346 | | 1.98; 1,933 | | 2.48; 2,007 |
| `evacuate` accepted, s | 1.87 | 1.47 | 3.53 | 3.23 | 3.73 |
| time over the wire limit of 67.1 s | 1.018 | 1.048 | 1.589 | | |
| longest time with no admission, s | 3.9 | 8.0 | 26.2 | | |
| `disk show`: p99; worst, ms | 40; 261 | 29; 3,518 | 490; 5,674 | | |
| standbys with a lag alert | 0 | 0 | 25,000 | | |
| the leader during the moves: cores; MiB | 1.93; 646 | | 3.24; 2,352 | | |
| another controller leads; admits a move; has heard every host, s | | 3.16; 3.77; 4.52 | | 3.18; 5.23; 33.9 | 3.26; 5.07; 46.4 |

Both runs with 10,000 hosts were stopped, after 480 and 330 s, at the same step. All 6,000 moves had been committed, and the rig was waiting for the killed controller to answer again, or for the evacuation's standbys.
The second evacuation was `completed` 11 s before its run was stopped. Its controllers had logged 133,485 warnings about standbys and 41,181 about hosts. The machine was only half busy, so the limit is probably within the leader.

## Faults at an evacuation's peak

    tidewater-bench faults --at-once 13 --dir /dev/shm --binary PATH

14f354d1 and 8d93bc86 ran side by side, three times, with 59, 194 and 179 s stolen. **So the machine was disturbed.** Two of the runs of 14f354d1 did not end in their 190 s, and left no figures. Every byte of the others was right.

| fault | 14f354d1: worst stall, ms | p99.9, ms | time over no fault | 8d93bc86: worst stall, ms | p99.9, ms | time over no fault |
| --- | --- | --- | --- | --- | --- | --- |
| none | 168 | 51 | 1 | 173, 247, 144 | 45, 55, 50 | 1 |
| a destination dies | 177 | 55 | 1.02 | 118, 158, 166 | 37, 45, 61 | 1.05, 1.03, 1.03 |
| freezes | 344 | 52 | 1.05 | 141, 219, 234 | 41, 45, 62 | 1.04, 1.04, 1.04 |
| slows | 929 | 413 | 2.30 | 525, 714, 870 | 218, 231, 227 | 1.04, 1.09, 1.03 |
| a standby's host dies | 1,743 | 63 | 1.00 | 746, 829, 952 | 45, 64, 57 | 0.99, 0.99, 1.00 |
| freezes | 1,719 | 60 | 0.99 | 785, 749, 843 | 41, 51, 56 | 1.00, 0.99, 1.00 |
| slows | 385 | 143 | 1.00 | 443, 481, 369 | 144, 238, 138 | 0.99, 1.00, 1.01 |
| the leading controller dies | 185 | 60 | 1.01 | 156, 310, 190 | 37, 51, 60 | 1.02, 1.03, 1.03 |
| freezes | 176 | 55 | 1.03 | 155, 173, 193 | 44, 57, 58 | 1.02, 1.06, 1.06 |
| slows | 658 | 56 | 1.02 | 506, 521, 426 | 42, 66, 51 | 1.01, 1.05, 1.03 |
| etcd's leader dies | 282 | 60 | 1.00 | 178, 192, 254 | 61, 66, 47 | 1.00, 1.04, 1.00 |
| freezes | 158 | 51 | 1.01 | 311, 186, 204 | 48, 48, 60 | 0.99, 1.01, 1.01 |
| slows | 746 | 58 | 1.02 | 289, 764, 522 | 46, 69, 89 | 1.02, 1.04, 1.03 |

## Evacuations

    tidewater-bench evacuate WORKLOAD --tls --guests vhost --scale 0.25 --timeout-seconds 20 --no-machine-limit \
        --only tidewater,forceful,gentle --binary old=PATH --binary new=PATH

From here on, "old" is 14f354d1 and "new" is d232ac75, whose benchmark ran all contenders in turn. There were three rounds, and each cell has them in order. QEMU had no TLS.
In the second round, `life-random`, `life-commits` and `life-host` had 27, 3 and 28 s stolen. No other command had more than 2 s. The limit of 20 s is 7.2 times the wire limit of one disk.

| workload | contender | time over the wire limit | worst guest's worst 2 s | longest stall, ms | longest handoff, ms | CPU s/GiB |
| --- | --- | --- | --- | --- | --- | --- |
| `life-idle` | new | 1.075, 1.080, 1.073 | | | 4.3, 4.7, 8.6 | 2.0, 1.9, 2.0 |
| | old | 1.88, 1.93, 1.83 | | | 5.2, 5.5, 3.4 | 3.0, 2.9, 2.9 |
| | `forceful` | 4.62, 3.74, 4.13 | | | | 2.0, 1.6, 1.8 |
| | `gentle` | 2.51, 3.37, 3.52 | | | | 1.6, 1.8, 1.9 |
| `life-sequential` | new | 1.101, 1.095, 1.119 | 1.00, 1.00, 1.00 | 19, 16, 23 | 4.0, 4.4, 4.2 | 2.2, 1.9, 2.1 |
| | old | 2.01, 1.90, 1.88 | 1.00, 1.00, 1.00 | 18, 23, 16 | 6.1, 4.2, 4.3 | 3.1, 3.1, 2.9 |
| | `forceful` | 6.70, 5.11, 6.59 | 0.91, 1.00, 0.92 | 89, 14, 52 | | 3.7, 2.7, 3.7 |
| | `gentle` | 4.24, 3.81, 5.06 | 0.43, 0.64, 0.50 | 117, 29, 80 | | 2.5, 2.4, 2.9 |
| `life-random` | new | 1.334, 1.362, 1.505 | 0.99, 1.04, 0.98 | 18, 16, 20 | 5.3, 4.2, 5.3 | 3.2, 3.2, 3.5 |
| | old | 2.07, 2.86, 2.15 | 0.98, 0.53, 0.99 | 14, 21, 15 | 7.1, 12.3, 5.0 | 3.7, 4.3, 3.7 |
| | `forceful` | never finished | 0.08, 0.07, 0.08 | 19, 24, 11 | | |
| | `gentle` | never finished | 0.13, 0.13, 0.11 | 19, 21, 23 | | |
| `life-commits` | new | 1.108, 1.282, 1.135 | 0.33, 0.24, 0.28 | 11, 12, 11 | 8.4, 7.3, 5.2 | 2.5, 2.6, 2.6 |
| | old | 2.02, 2.21, 2.38 | 0.15, 0.16, 0.21 | 8, 10, 8 | 3.9, 5.8, 5.0 | 3.1, 3.3, 3.4 |
| | `forceful` | 3.59, 4.40, 4.46 | 0.07, 0.06, 0.07 | 11, 41, 7 | | 1.8, 2.1, 2.1 |
| | `gentle` | 3.04, 4.14, 2.96 | 0.03, 0.11, 0.04 | 39, 45, 35 | | 2.0, 2.4, 1.9 |
| `life-host` | new | 1.358, 1.595, 1.378 | 0.93, 0.78, 0.93 | 26, 31, 24 | 21, 23, 17 | 3.8, 4.1, 3.8 |
| | old | 2.13, 2.24, 2.23 | 0.96, 0.86, 0.95 | 25, 35, 46 | 18, 18, 38 | 4.9, 5.4, 5.4 |
| | `forceful` | 1.24, 1.51, 1.27 | 0.05, 0.00, 0.05 | 339, 300, 342 | | 4.3, 4.1, 4.3 |
| | `gentle` | 2.74, 3.18, 2.85 | 0.57, 0.41, 0.71 | 37, 35, 24 | | 4.5, 4.9, 4.9 |

A trial of `life-host` at 8d93bc86 gave 1.30, 2.02, 1.22 and 2.43 in the same order, and QEMU's `usual` had four disks left after 21 s. There was no time to run that mode on the other workloads.
**QEMU empties `life-host` sooner than Tidewater does,** by all but stopping its guests. Those guests also keep a little less than at 14f354d1, whose copy was slower.

| other evacuations | new | old | others |
| --- | --- | --- | --- |
| `life-idle` with `--link-mbit 100000`: time, s | 2.23, 1.98, 2.24 | 5.60, 6.11, 5.23 | `usual`: 8.02, 7.74, 8.77; a plain copy: 2.16, 2.05, 2.12 |
| over the limit of the drives | 1.54, 1.31, 1.30 | 3.87, 4.05, 3.02 | `usual`: 5.54, 5.13, 5.07 |
| CPU time over the plain copy's | 1.72, 1.49, 1.58 | 2.18, 2.12, 2.04 | `usual`: 1.36, 1.23, 1.35 |
| `life-readers` with `--scale 0.125`: over the wire limit | 1.25, 1.31, 1.29 | 2.32, 2.21, 2.56 | |
| its worst guest's worst 2 s | 0.29, 0.26, 0.28 | 0.29, 0.30, 0.25 | |
| its neighbour's on the source | 0.31, 0.29, 0.30 | 0.38, 0.43, 0.36 | |
| its neighbour's on the destination | 0.41, 0.37, 0.38 | 0.42, 0.43, 0.39 | |

## Serving

All of these had `--tls --seconds 2` and both binaries, and `serving` had `--guests vhost`. No check of the data failed.

1. `serving --size-gib 2 --only 'bare,qemu,alone,sync standby' --pattern flushed,write_d32,1m`
2. `serving --size-gib 2 --only alone,moving --pattern flushed,read_d1`
3. `serving --size-gib 0.5 --flush-us 1000 --only 'bare,qemu,alone,sync standby' --pattern flushed`
4. `serving --size-gib 2 --only bare,qemu,alone --pattern read,write_d1,q4,q16`
5. `serving --size-gib 2 --only 'async standby,neighbours' --pattern write_d32`
6. `database --size-gib 1 --only 'moving, sync standby'`

These are requests or transactions a second. The manual's shares are taken within each command and round.

| command | pattern | column | three rounds |
| --- | --- | --- | --- |
| 1 | `sequential_1m` | bare | 7,066; 4,877; 7,658 |
| 1 | `sequential_1m` | qemu | 7,154; 5,703; 6,896 |
| 1 | `sequential_1m` | new alone | 7,518; 9,603; 7,837 |
| 1 | `sequential_1m` | old alone | 8,042; 5,142; 6,702 |
| 1 | `sequential_1m` | new async standby | 2,093; 1,943; 1,977 |
| 1 | `sequential_1m` | old async standby | 1,434; 1,316; 1,409 |
| 1 | `sequential_1m` | new sync standby | 1,202; 1,197; 1,188 |
| 1 | `sequential_1m` | old sync standby | 835; 813; 855 |
| 1 | `write_d32` | bare | 144,262; 130,482; 144,811 |
| 1 | `write_d32` | qemu | 94,664; 85,058; 91,593 |
| 1 | `write_d32` | new alone | 94,235; 94,357; 105,607 |
| 1 | `write_d32` | old alone | 103,237; 98,022; 97,234 |
| 1 | `write_d32` | new async standby | 130,642; 114,509; 124,443 |
| 1 | `write_d32` | old async standby | 100,658; 89,052; 96,400 |
| 1 | `write_d32` | new sync standby | 58,247; 46,785; 51,514 |
| 1 | `write_d32` | old sync standby | 28,463; 22,304; 26,249 |
| 1 | `write_flushed` | bare | 7,578; 6,472; 8,540 |
| 1 | `write_flushed` | qemu | 4,521; 3,945; 5,172 |
| 1 | `write_flushed` | new alone | 6,368; 5,325; 5,881 |
| 1 | `write_flushed` | old alone | 5,147; 4,670; 6,236 |
| 1 | `write_flushed` | new async standby | 5,047; 4,495; 4,754 |
| 1 | `write_flushed` | old async standby | 2,038; 1,846; 1,987 |
| 1 | `write_flushed` | new sync standby | 2,681; 2,138; 2,516 |
| 1 | `write_flushed` | old sync standby | 779; 745; 802 |
| 2 | `read_d1` | new alone | 16,560; 14,733; 14,722 |
| 2 | `read_d1` | new moving | 4,226; 4,328; 3,223 |
| 2 | `read_d1` | old alone | 17,869; 13,685; 15,901 |
| 2 | `read_d1` | old moving | 4,862; 3,983; 4,321 |
| 2 | `write_flushed` | new alone | 6,301; 5,720; 5,615 |
| 2 | `write_flushed` | new moving | 2,491; 2,450; 1,731 |
| 2 | `write_flushed` | old alone | 6,560; 5,617; 4,409 |
| 2 | `write_flushed` | old moving | 886; 895; 722 |
| 3 | `write_flushed` | bare | 477; 479; 480 |
| 3 | `write_flushed` | qemu | 661; 685; 686 |
| 3 | `write_flushed` | new alone | 614; 599; 610 |
| 3 | `write_flushed` | old alone | 608; 624; 626 |
| 3 | `write_flushed` | new async standby | 609; 637; 617 |
| 3 | `write_flushed` | old async standby | 277; 299; 307 |
| 3 | `write_flushed` | new sync standby | 463; 430; 424 |
| 3 | `write_flushed` | old sync standby | 175; 157; 158 |
| 4 | `commits_q16` | bare | 32,651; 36,572; 32,662 |
| 4 | `commits_q16` | qemu | 17,493; 18,039; 16,935 |
| 4 | `commits_q16` | new alone | 34,277; 30,496; 30,793 |
| 4 | `commits_q16` | old alone | 25,260; 27,597; 22,557 |
| 4 | `read_d1` | bare | 17,520; 17,829; 16,346 |
| 4 | `read_d1` | qemu | 8,075; 8,932; 7,930 |
| 4 | `read_d1` | new alone | 15,775; 17,068; 15,071 |
| 4 | `read_d1` | old alone | 16,545; 16,624; 13,671 |
| 4 | `read_d32` | bare | 163,874; 172,643; 146,576 |
| 4 | `read_d32` | qemu | 91,680; 84,538; 52,473 |
| 4 | `read_d32` | new alone | 99,903; 114,320; 107,313 |
| 4 | `read_d32` | old alone | 124,089; 130,728; 90,174 |
| 4 | `read_q4` | bare | 334,158; 308,112; 286,576 |
| 4 | `read_q4` | qemu | 94,275; 98,364; 100,952 |
| 4 | `read_q4` | new alone | 212,207; 200,709; 241,358 |
| 4 | `read_q4` | old alone | 94,390; 105,770; 97,386 |
| 4 | `write_d1` | bare | 17,384; 17,800; 17,498 |
| 4 | `write_d1` | qemu | 7,234; 7,280; 9,308 |
| 4 | `write_d1` | new alone | 13,644; 12,047; 12,753 |
| 4 | `write_d1` | old alone | 14,431; 15,675; 9,762 |
| 4 | `write_q4` | bare | 245,684; 263,484; 239,768 |
| 4 | `write_q4` | qemu | 98,213; 103,609; 99,054 |
| 4 | `write_q4` | new alone | 212,972; 213,886; 210,704 |
| 4 | `write_q4` | old alone | 92,087; 106,122; 89,708 |
| 5 | `write_d32` | new async standby | 103,703; 114,807; 105,636 |
| 5 | `write_d32` | new async with neighbours | 111,669; 110,791; 105,706 |
| 5 | `write_d32` | old async standby | 74,946; 89,677; 69,391 |
| 5 | `write_d32` | old async with neighbours | 31,075; 32,124; 27,552 |
| 6 | `clients_1` | new moving | 346; 343; 424 |
| 6 | `clients_1` | new before moving | 761; 802; 888 |
| 6 | `clients_1` | old moving | 273; 255; 257 |
| 6 | `clients_1` | old before moving | 709; 889; 723 |
| 6 | `clients_1` | new sync standby | 530; 494; 519 |
| 6 | `clients_1` | new before the standby | 848; 802; 809 |
| 6 | `clients_1` | old sync standby | 263; 253; 267 |
| 6 | `clients_1` | old before the standby | 781; 890; 821 |
| 6 | `clients_8` | new moving | 1,254; 1,271; 1,214 |
| 6 | `clients_8` | new before moving | 1,768; 1,908; 1,893 |
| 6 | `clients_8` | old moving | 747; 735; 661 |
| 6 | `clients_8` | old before moving | 1,647; 1,718; 1,595 |
| 6 | `clients_8` | new sync standby | 1,191; 1,265; 1,327 |
| 6 | `clients_8` | new before the standby | 1,994; 1,885; 1,840 |
| 6 | `clients_8` | old sync standby | 570; 628; 638 |
| 6 | `clients_8` | old before the standby | 1,677; 1,939; 1,602 |

## Against the baseline

[The baseline](baseline.md) and a63fda0d alternated three times on a quiet virtual machine of 32 cores. The baseline has no vhost-user-blk, so it had `--nbd-for`. At this size a run takes a few seconds.

    tidewater-bench evacuate lab/workloads/NAME.json --scale 0.125 --timeout-seconds 15 --no-machine-limit --only tidewater --tls --guests vhost --binary x=BINARY

| workload | figure | 5b6003e | a63fda0d |
| --- | --- | --- | --- |
| `life-idle` | time over the wire limit | unfinished; 3.51; 3.90 | 1.12; 1.10; 1.12 |
| `life-commits` | time over the wire limit | 3.56; 3.79; 3.48 | 1.41; 1.15; 1.16 |
| | the guest's share in its worst 2 s | 0.29; 0.26; 0.27 | 0.29; 0.27; 0.30 |
| `life-random` | time over the wire limit | 7.48; 7.28; 7.51 | 1.36; 1.56; 1.38 |
| | the guest's share in its worst 2 s | 0.55; 0.57; 0.56 | 0.99; 0.99; 0.99 |
| | longest stall, ms | 548; 501; 320 | 17; 18; 16 |

## Not timed

There was no time for three drives at 100 Gb/s, the footprint, returns or anything at full size. A trial of `handoff --case plain,backups,standby` was stopped after a minute, with no figures.
