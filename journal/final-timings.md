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
