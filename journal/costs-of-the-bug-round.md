# What the bug round cost in speed

Date: 2027-01-09. Status: a record. [docs/performance.md](../docs/performance.md) and [docs/scale.md](../docs/scale.md) sum it up.

The fixes since the last release added [a checksum for each block](checksums.md), and many waits and syncs. This is what they cost together. Nothing was tuned, and no cost was traced to one fix.

There are two series. The documents quote [the second](#the-second-series), of bbaefb34. Everything before that section is of 0f31c232, which gave these results:

- **A disk with no replica makes 0.69 of its former commits,** 0.65 of its small writes at depth 32, 0.54 of its large writes, and 0.80 to 0.85 of its reads.
- **With an async standby, writes that are not flushed fall to 0.50 to 0.57, and reads to 0.63.** Commits keep 0.91.
- With a sync standby, commits keep 0.94, and the other patterns 0.82 to 0.90.
- **An evacuation under a guest that commits takes 1.46 times as long.** That of a busy host takes 1.13 times, which is within the old range, and that of an idle disk no longer.
- A rollout takes 1.17 times as long, and the error of its dry run has grown from 3% to 14%.

## The method

"Old" is 805ffc35 and "new" is 0f31c232. Each was built with `cargo build --release` and measured by its own benchmarks, on a fresh virtual machine with 32 cores of an AMD EPYC and 128 GiB, which ran nothing else.
They alternated for three rounds, old first, with no warm-up. Each round ran these commands, the last for `idle`, `commits` and `host`:

    tidewater-bench serving --tls --guests vhost --size-gib 2 --seconds 2 --only 'bare,alone,sync standby' --pattern read_d1,read_d32,write_d32,flushed,1m
    tidewater-fleet rollout run lab/workloads/fleet-mixed.json --under /dev/shm --timeout-seconds 130
    tidewater-bench evacuate lab/workloads/life-NAME.json --tls --guests vhost --scale 0.25 --timeout-seconds 40 --no-machine-limit --only tidewater

Every command exited 0, so every check of the data passed. No run is left out. The summaries read "median (range)", and the last column is the ratio of the medians.

`tidewater-bench` imports its disks with `--move`, and such a disk gets its checksums in the background. Left alone, it would time disks that have only some, beside the work of computing the rest.
So the new one was built with this wait after the import in `Imported::through`, which is not in the repository. The wait took 19 to 23 s for a disk of 8 GiB. The rollout's disks are created, and need none.

    tidewater_rig::wait_for("checksums", std::time::Duration::from_secs(120), || {
        let (log, tag) = (node.log()?, format!("disk={name} "));
        let is_done = |it: &str| it.contains(&tag) && it.contains("done computing checksums bytes_left=0");
        anyhow::ensure!(log.lines().any(is_done), "not yet");
        Ok(())
    })?;

**The hypervisor disturbed the third round.** These are the seconds of processor time that it withheld during each command. In the first two rounds, no command had more than one.

| third round | `serving` | the rollout | `life-idle` | `life-commits` | `life-host` |
| --- | --- | --- | --- | --- | --- |
| old | 0 | 12 | 27 | 22 | 45 |
| new | 8 | 28 | 1 | 2 | 36 |

## Serving

These are requests a second. The bare drive is plain fio, which is the same for both, so its rows show the noise.

| pattern | replica | old, by round | new, by round | old | new | new over old |
| --- | --- | --- | --- | --- | --- | --- |
| `write_flushed` | none | 6,461; 5,575; 6,174 | 4,580; 4,284; 3,042 | 6,174 (5,575 to 6,461) | 4,284 (3,042 to 4,580) | 0.69 |
| | async | 4,797; 4,201; 4,837 | 4,640; 3,821; 4,348 | 4,797 (4,201 to 4,837) | 4,348 (3,821 to 4,640) | 0.91 |
| | sync | 2,552; 2,466; 2,238 | 2,328; 2,262; 2,420 | 2,466 (2,238 to 2,552) | 2,328 (2,262 to 2,420) | 0.94 |
| | the bare drive | 7,340; 8,802; 8,568 | 8,342; 7,852; 7,454 | 8,568 (7,340 to 8,802) | 7,852 (7,454 to 8,342) | 0.92 |
| `write_d32` | none | 112,478; 95,081; 103,280 | 68,589; 67,569; 35,664 | 103,280 (95,081 to 112,478) | 67,569 (35,664 to 68,589) | 0.65 |
| | async | 113,121; 102,125; 121,034 | 56,648; 54,008; 59,602 | 113,121 (102,125 to 121,034) | 56,648 (54,008 to 59,602) | 0.50 |
| | sync | 47,317; 53,125; 51,101 | 45,434; 40,830; 50,802 | 51,101 (47,317 to 53,125) | 45,434 (40,830 to 50,802) | 0.89 |
| | the bare drive | 142,620; 140,833; 151,420 | 140,154; 142,106; 112,561 | 142,620 (140,833 to 151,420) | 140,154 (112,561 to 142,106) | 0.98 |
| `sequential_1m` | none | 7,358; 6,101; 7,911 | 3,973; 4,506; 2,566 | 7,358 (6,101 to 7,911) | 3,973 (2,566 to 4,506) | 0.54 |
| | async | 1,825; 1,813; 2,285 | 1,100; 985; 1,034 | 1,825 (1,813 to 2,285) | 1,034 (985 to 1,100) | 0.57 |
| | sync | 1,100; 1,084; 1,088 | 966; 982; 1,115 | 1,088 (1,084 to 1,100) | 982 (966 to 1,115) | 0.90 |
| | the bare drive | 6,662; 6,797; 7,775 | 6,459; 6,904; 5,694 | 6,797 (6,662 to 7,775) | 6,459 (5,694 to 6,904) | 0.95 |
| `read_d1` | none | 15,661; 14,537; 16,744 | 12,484; 12,479; 7,652 | 15,661 (14,537 to 16,744) | 12,479 (7,652 to 12,484) | 0.80 |
| | async | 14,982; 14,104; 16,379 | 11,797; 9,492; 8,918 | 14,982 (14,104 to 16,379) | 9,492 (8,918 to 11,797) | 0.63 |
| | sync | 7,634; 7,350; 7,533 | 6,853; 6,711; 6,707 | 7,533 (7,350 to 7,634) | 6,711 (6,707 to 6,853) | 0.89 |
| | the bare drive | 17,308; 17,468; 18,963 | 19,546; 18,719; 18,846 | 17,468 (17,308 to 18,963) | 18,846 (18,719 to 19,546) | 1.08 |
| `read_d32` | none | 109,065; 113,896; 115,865 | 97,056; 99,059; 70,929 | 113,896 (109,065 to 115,865) | 97,056 (70,929 to 99,059) | 0.85 |
| | async | 119,942; 109,782; 117,484 | 73,603; 84,005; 47,066 | 117,484 (109,782 to 119,942) | 73,603 (47,066 to 84,005) | 0.63 |
| | sync | 94,592; 66,370; 86,019 | 70,330; 62,121; 73,231 | 86,019 (66,370 to 94,592) | 70,330 (62,121 to 73,231) | 0.82 |
| | the bare drive | 169,418; 149,986; 153,765 | 150,748; 148,458; 161,674 | 153,765 (149,986 to 169,418) | 150,748 (148,458 to 161,674) | 0.98 |

## Evacuations

| workload | figure | old, by round | new, by round | old | new | new over old |
| --- | --- | --- | --- | --- | --- | --- |
| `life-idle` | time over the wire limit | 1.09; 1.09; 1.40 | 1.08; 1.08; 1.09 | 1.09 (1.09 to 1.40) | 1.08 (1.08 to 1.09) | 1.00 |
| | longest handoff, ms | 3.3; 3.6; 6.6 | 3.7; 4.0; 3.6 | 3.6 (3.3 to 6.6) | 3.7 (3.6 to 4.0) | 1.03 |
| | CPU s/GiB | 1.9; 2.2; 2.3 | 2.6; 2.2; 2.2 | 2.2 (1.9 to 2.3) | 2.2 (2.2 to 2.6) | 0.99 |
| `life-commits` | time over the wire limit | 1.14; 1.20; 2.21 | 1.75; 1.60; 2.70 | 1.20 (1.14 to 2.21) | 1.75 (1.60 to 2.70) | 1.46 |
| | the guest before the move, MB/s | 48.1; 45.1; 6.5 | 32.7; 41.8; 27.0 | 45.1 (6.5 to 48.1) | 32.7 (27.0 to 41.8) | 0.73 |
| | the worst guest's worst 2 s | 0.26; 0.27; 0.82 | 0.41; 0.35; 0.32 | 0.27 (0.26 to 0.82) | 0.35 (0.32 to 0.41) | 1.29 |
| | longest stall, ms | 10; 13; 22 | 18; 9; 15 | 13 (10 to 22) | 15 (9 to 18) | 1.17 |
| | longest handoff, ms | 4.6; 6.4; 7.3 | 10.8; 3.9; 8.5 | 6.4 (4.6 to 7.3) | 8.5 (3.9 to 10.8) | 1.33 |
| | CPU s/GiB | 2.6; 2.6; 3.1 | 3.0; 2.7; 4.3 | 2.6 (2.6 to 3.1) | 3.0 (2.7 to 4.3) | 1.16 |
| `life-host` | time over the wire limit | 1.33; 1.43; 2.26 | 1.61; 1.46; 4.21 | 1.43 (1.33 to 2.26) | 1.61 (1.46 to 4.21) | 1.13 |
| | the worst guest's worst 2 s | 0.90; 0.84; 0.29 | 0.95; 0.91; 0.25 | 0.84 (0.29 to 0.90) | 0.91 (0.25 to 0.95) | 1.08 |
| | longest stall, ms | 40; 28; 84 | 28; 26; 110 | 40 (28 to 84) | 28 (26 to 110) | 0.70 |
| | longest handoff, ms | 32; 19; 38 | 15; 13; 45 | 32 (19 to 38) | 15 (13 to 45) | 0.47 |
| | CPU s/GiB | 3.7; 3.9; 4.6 | 4.8; 4.1; 9.7 | 3.9 (3.7 to 4.6) | 4.8 (4.1 to 9.7) | 1.23 |

The guest of `life-commits` keeps a larger share than it did, but of a lower rate.

## A rollout

| fleet | figure | old, by round | new, by round | old | new | new over old |
| --- | --- | --- | --- | --- | --- | --- |
| `fleet-mixed` | time, s | 49.2; 46.4; 47.6 | 56.1; 55.6; 55.1 | 47.6 (46.4 to 49.2) | 55.6 (55.1 to 56.1) | 1.17 |
| | time over the best | 1.058; 0.998; 1.024 | 1.207; 1.196; 1.185 | 1.024 (0.998 to 1.058) | 1.196 (1.185 to 1.207) | 1.17 |
| | bytes over the best | 0.942; 0.921; 0.929 | 0.987; 0.971; 0.926 | 0.929 (0.921 to 0.942) | 0.971 (0.926 to 0.987) | 1.05 |
| | the dry run's error | 0.027; 0.027; 0.001 | 0.158; 0.144; 0.144 | 0.027 (0.001 to 0.027) | 0.144 (0.144 to 0.158) | 5.33 |
| | handoffs a VM | 1.59; 1.56; 1.55 | 1.60; 1.54; 1.64 | 1.56 (1.55 to 1.59) | 1.60 (1.54 to 1.64) | 1.03 |
| | a guest's longest wait, ms | 103; 98; 95 | 59; 87; 59 | 98 (95 to 103) | 59 (59 to 87) | 0.60 |

Afterwards the hosts were 55 to 84% full with the old release, and 54 to 82% with the new one.

## The second series

Here "new" is bbaefb34, in which a flush on a disk with a replica makes a second durable write, and the saved blocks of snapshots have checksums. "Old" is 805ffc35, measured again.
The method is the same, on another fresh machine of the same kind, with `TIDEWATER_ACCEPT_SHARED_DRIVE=true` exported. Every command exited 0, and no run is left out.

- **Commits keep 0.63 of the old rate with an async standby, and 0.79 with a sync one.** In the first series they kept 0.91 and 0.94. With no replica they keep 0.75.
- An evacuation takes 1.42 times as long under a guest that commits, and 1.28 times for a busy host. A rollout takes 1.13 times as long.

**The hypervisor withheld 15 s of processor time from the old release's second `serving`,** and at most 5 s from any other command. That lowers the old medians, most of all with no replica.
So the better ratios there are no gain: the new rates with no replica are about those of the first series. The bare drive was slow at writing in the new commit's second round, which raises that round's shares of it.

These are requests a second:

| pattern | replica | old, by round | new, by round | old | new | new over old |
| --- | --- | --- | --- | --- | --- | --- |
| `write_flushed` | none | 6,859; 692; 5,975 | 4,425; 4,492; 4,627 | 5,975 (692 to 6,859) | 4,492 (4,425 to 4,627) | 0.75 |
| | async | 3,416; 3,807; 5,129 | 2,305; 2,384; 2,620 | 3,807 (3,416 to 5,129) | 2,384 (2,305 to 2,620) | 0.63 |
| | sync | 2,870; 2,240; 2,549 | 1,891; 2,099; 2,006 | 2,549 (2,240 to 2,870) | 2,006 (1,891 to 2,099) | 0.79 |
| | the bare drive | 8,692; 6,832; 8,228 | 8,712; 5,962; 7,968 | 8,228 (6,832 to 8,692) | 7,968 (5,962 to 8,712) | 0.97 |
| `write_d32` | none | 72,454; 20,968; 107,153 | 58,988; 70,045; 59,496 | 72,454 (20,968 to 107,153) | 59,496 (58,988 to 70,045) | 0.82 |
| | async | 76,062; 113,258; 122,525 | 61,736; 53,184; 64,348 | 113,258 (76,062 to 122,525) | 61,736 (53,184 to 64,348) | 0.55 |
| | sync | 60,883; 27,153; 54,981 | 45,375; 37,707; 54,381 | 54,981 (27,153 to 60,883) | 45,375 (37,707 to 54,381) | 0.83 |
| | the bare drive | 142,638; 121,929; 135,252 | 132,932; 81,013; 137,984 | 135,252 (121,929 to 142,638) | 132,932 (81,013 to 137,984) | 0.98 |
| `sequential_1m` | none | 7,585; 2,131; 7,635 | 4,742; 4,875; 4,448 | 7,585 (2,131 to 7,635) | 4,742 (4,448 to 4,875) | 0.63 |
| | async | 1,102; 1,292; 2,037 | 1,015; 851; 1,140 | 1,292 (1,102 to 2,037) | 1,015 (851 to 1,140) | 0.79 |
| | sync | 1,315; 784; 1,289 | 908; 1,009; 1,154 | 1,289 (784 to 1,315) | 1,009 (908 to 1,154) | 0.78 |
| | the bare drive | 7,388; 5,790; 7,721 | 6,804; 4,046; 7,388 | 7,388 (5,790 to 7,721) | 6,804 (4,046 to 7,388) | 0.92 |
| `read_d1` | none | 12,724; 1,423; 16,770 | 12,666; 9,436; 13,150 | 12,724 (1,423 to 16,770) | 12,666 (9,436 to 13,150) | 1.00 |
| | async | 11,375; 16,533; 14,963 | 13,661; 9,957; 12,525 | 14,963 (11,375 to 16,533) | 12,525 (9,957 to 13,661) | 0.84 |
| | sync | 8,708; 6,695; 7,651 | 7,097; 7,081; 7,234 | 7,651 (6,695 to 8,708) | 7,097 (7,081 to 7,234) | 0.93 |
| | the bare drive | 18,534; 18,470; 17,566 | 17,514; 16,149; 19,218 | 18,470 (17,566 to 18,534) | 17,514 (16,149 to 19,218) | 0.95 |
| `read_d32` | none | 95,334; 39,224; 117,949 | 94,716; 80,460; 96,393 | 95,334 (39,224 to 117,949) | 94,716 (80,460 to 96,393) | 0.99 |
| | async | 122,052; 89,015; 123,355 | 88,178; 71,477; 105,819 | 122,052 (89,015 to 123,355) | 88,178 (71,477 to 105,819) | 0.72 |
| | sync | 71,354; 59,224; 93,639 | 78,148; 56,756; 80,950 | 71,354 (59,224 to 93,639) | 78,148 (56,756 to 80,950) | 1.10 |
| | the bare drive | 159,644; 138,485; 155,172 | 152,892; 171,846; 166,154 | 155,172 (138,485 to 159,644) | 166,154 (152,892 to 171,846) | 1.07 |

These are the evacuations and the rollout:

| workload | figure | old, by round | new, by round | old | new | new over old |
| --- | --- | --- | --- | --- | --- | --- |
| `life-idle` | time over the wire limit | 1.083; 1.200; 1.073 | 1.094; 1.085; 1.084 | 1.083 (1.073 to 1.200) | 1.085 (1.084 to 1.094) | 1.00 |
| | longest handoff, ms | 4.3; 6.6; 5.2 | 3.5; 4.1; 4.0 | 5.2 (4.3 to 6.6) | 4.0 (3.5 to 4.1) | 0.77 |
| | CPU s/GiB | 2.05; 2.62; 1.95 | 2.55; 2.26; 2.37 | 2.05 (1.95 to 2.62) | 2.37 (2.26 to 2.55) | 1.15 |
| `life-commits` | time over the wire limit | 1.105; 1.371; 1.117 | 1.604; 1.442; 1.585 | 1.117 (1.105 to 1.371) | 1.585 (1.442 to 1.604) | 1.42 |
| | the guest before the move, MB/s | 44.0; 33.9; 47.9 | 36.9; 37.3; 37.9 | 44.0 (33.9 to 47.9) | 37.3 (36.9 to 37.9) | 0.85 |
| | the worst guest's worst 2 s | 0.31; 0.32; 0.29 | 0.22; 0.23; 0.21 | 0.31 (0.29 to 0.32) | 0.22 (0.21 to 0.23) | 0.72 |
| | longest stall, ms | 11.2; 14.7; 10.6 | 9.9; 8.6; 17.5 | 11.2 (10.6 to 14.7) | 9.9 (8.6 to 17.5) | 0.88 |
| | longest handoff, ms | 4.6; 8.7; 5.5 | 5.2; 4.2; 12.8 | 5.5 (4.6 to 8.7) | 5.2 (4.2 to 12.8) | 0.96 |
| | CPU s/GiB | 2.59; 2.96; 2.56 | 2.76; 2.55; 2.81 | 2.59 (2.56 to 2.96) | 2.76 (2.55 to 2.81) | 1.06 |
| `life-host` | time over the wire limit | 1.383; 1.592; 1.297 | 1.777; 1.444; 1.831 | 1.383 (1.297 to 1.592) | 1.777 (1.444 to 1.831) | 1.28 |
| | the worst guest's worst 2 s | 0.85; 0.75; 0.84 | 0.69; 0.91; 0.87 | 0.84 (0.75 to 0.85) | 0.87 (0.69 to 0.91) | 1.04 |
| | longest stall, ms | 30.8; 34.0; 28.3 | 37.2; 21.0; 30.1 | 30.8 (28.3 to 34.0) | 30.1 (21.0 to 37.2) | 0.98 |
| | longest handoff, ms | 23.8; 28.4; 20.8 | 25.6; 15.6; 20.2 | 23.8 (20.8 to 28.4) | 20.2 (15.6 to 25.6) | 0.85 |
| | CPU s/GiB | 3.89; 4.20; 3.59 | 5.14; 4.37; 5.30 | 3.89 (3.59 to 4.20) | 5.14 (4.37 to 5.30) | 1.32 |
| `fleet-mixed` | time, s | 48.8; 45.6; 47.1 | 56.0; 53.0; 52.8 | 47.1 (45.6 to 48.8) | 53.0 (52.8 to 56.0) | 1.13 |
| | time over the best | 1.049; 0.980; 1.012 | 1.205; 1.140; 1.135 | 1.012 (0.980 to 1.049) | 1.140 (1.135 to 1.205) | 1.13 |
| | bytes over the best | 0.914; 0.913; 0.910 | 0.991; 0.949; 0.938 | 0.913 (0.910 to 0.914) | 0.949 (0.938 to 0.991) | 1.04 |
| | the dry run's error | 0.029; 0.039; 0.040 | 0.141; 0.117; 0.104 | 0.039 (0.029 to 0.040) | 0.117 (0.104 to 0.141) | 3.00 |
| | handoffs a VM | 1.67; 1.60; 1.63 | 1.67; 1.59; 1.65 | 1.63 (1.60 to 1.67) | 1.65 (1.59 to 1.67) | 1.01 |
| | a guest's longest wait, ms | 79; 132; 148 | 153; 66; 61 | 132 (79 to 148) | 66 (61 to 153) | 0.50 |

After the rollout the hosts were 43 to 82% full with the old release, and 39 to 82% with the new one.

## Not measured

The disks were small enough to have all their checksums in memory, and runs of 2 s hardly meet their upkeep. QEMU, the other workloads and fleets, slow flushes, several queues and PostgreSQL were not run again. Nor was any commit after bbaefb34.
