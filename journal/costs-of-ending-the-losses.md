# What ending the known losses has cost

Date: 2027-01-10. Status: a measurement, and no decision.

The fixes since 7fea7fea add work to the data path: a list of written blocks in shared memory, a check of the drive's stop after each flush, and a rule for plain writers. The last round of fixes had cost
up to 42% of an evacuation's time, and nobody had measured that until its end. So this was timed before any speed work began.

    tidewater-bench evacuate lab/workloads/life-{idle,commits,host}.json --tls --guests vhost --only tidewater,gentle --scale 0.25 --timeout-seconds 15 --no-machine-limit

7fea7fea and 2af78336 took turns, three times each, on a virtual machine with 32 cores of an AMD EPYC that ran nothing else. QEMU ran in all six, without TLS. Each cell has every run, in order.

| time over the wire limit | 7fea7fea | 2af78336 | QEMU's `gentle` |
| --- | --- | --- | --- |
| `life-idle` | 1.10, 1.09, 1.09 | 1.09, 1.09, 1.09 | 2.9, 3.6, 3.6, 3.5, 3.6, 3.1 |
| `life-commits` | 1.73, 1.71, 1.58 | 1.52, 1.65, 1.61 | 2.9, 3.3, 3.3, 2.8, 3.8, 3.9 |
| `life-host` | 1.64, 1.71, 1.78 | 1.55, 1.68, 1.69 | 2.6, 2.7, 2.8, 2.5, 3.1, 2.8 |

| the worst guest's share in its worst 2 s | 7fea7fea | 2af78336 |
| --- | --- | --- |
| `life-commits` | 0.24, 0.22, 0.23 | 0.24, 0.23, 0.23 |
| `life-host` | 0.89, 0.94, 0.89 | 0.94, 0.93, 0.93 |

The ranges overlap everywhere, so the fixes have neither cost nor gained anything that this shows. A commit still takes two syncs during a move.
QEMU's `forceful` mode was left out, and has been the faster one on `life-host`. Thin disks, standbys, slow flushes and plain exports were not timed.
