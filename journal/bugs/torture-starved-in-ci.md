# Two torture runs were starved of processor time in CI

Date: 2027-01-06. Status: the suite's own share is removed. Found by CI, which refused session 2.

## How it showed

Both runs of the usual mix reported `NoRecovery`, within 17 s of each other. In each, a sync standby was still behind 30 s after the last fault. Neither lost a write or gave a wrong answer.

## Cause

The two clusters share nothing but the machine, and both slowed down in the same second. The median read went from 2 ms to about 100 ms, and the median flush from 3 ms to as much as 2 s.
`disk show`, which syncs nothing, went from 25 ms to between 0.6 and 1 s. That is slower than a cluster is on two cores of a machine with a load of 400. The first standby got into sync 4 s after the limit.

Two things can have taken the time, and neither was recorded at that moment.

- The machine is a virtual one. Its counters later showed that its host had withheld about 16 minutes of all its 32 cores since it was started, and CI had taken about 16 minutes longer than the same commit did an hour earlier. In the next hour the host withheld next to nothing.
- The test runner started the model of roll calls just before torture. Each of that model's random walks runs a thread on every core.

## Fix

Torture now starts first, and the model of roll calls last, so they never run together. The build's files are synced before the tests begin. The tests' limits, timing, workloads and seeds are unchanged. Nothing in the project can keep a host from withholding its processors, and a machine that is slow enough will still fail these tests.

`scripts/test` now ends a failed run with the first line of each failure, and with the processor time that the host withheld.

## Test

None shows it. About 35 runs of the usual mix at a load of 150 to 450 on 32 cores had no such report. Two runs that were also confined to one or two cores did report a stall or a late recovery.
So did one whose etcd took most of a second for each commit, because several builds were using the same drive: it recovered 3 s late, with seed 2313449315.

[Review 445](review-445-slow-standby-is-never-marked.md), in which a slow sync standby is never marked as in sync, may have had a part in CI's two reports. It is fixed.

## The registry's drive

On 2027-01-08 a run with seed 4165588049 failed like the last one above. Builds kept the machine's drive busy, each of etcd's syncs took about a second, and no controller could keep its lease for 40 s after the last recorded fault.
Agents never suffer that, because their devices do not sync the files behind them. The registry's devices do, so it had a fault while the rig took it for sound.

The tests now keep their devices in memory. Power cuts lose the same writes there, and the limits, the faults and the targets are as they were. Each cluster takes about 0.6 GB.

## Cost

The suite ends a few minutes later.
