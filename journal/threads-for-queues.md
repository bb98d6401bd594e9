# Several threads for one disk's queues

Date: 2027-01-08.

All of a guest's queues shared one thread, so four queues of reads got about a third of what four fio jobs get from the same drive.

## The options

| option | for it | against it |
| --- | --- | --- |
| A thread for each queue | It is the simplest. | A guest has a queue for each of its processors, and most are idle. One process that wanders between processors would wake a cold thread each time. |
| One thread keeps the rings, and others run the requests | No ring is shared. | It puts two changes of thread into every request. |
| All threads share the rings under a lock | Messages need no special care. | The copies to and from the guest's memory are a large part of the work, and would be under that lock. |
| **Rings are lent while their thread is too busy** | A light or idle guest has one thread, as before. A ring has one owner at a time. | Rings and running requests move between threads. |

Only the last was built. The others were judged by reading.

## The rules

A thread is too busy if it has worked on requests for 60% of the last 4 ms. Its busy rings are then dealt out among up to four threads. Every loan ends after a second, and is made again if the load is still there. That one timer
stands in for noticing that a helper is idle, that the load has shifted, or that a helper has met a fault. It costs 4 ms on one thread in each second.

Any message of the hypervisor recalls every ring first. A recall cannot wait for requests, because one may wait for a dead owner, and QEMU hangs until its message is answered. So running requests move with their rings.

## What went wrong

The first version moved running requests back on a recall, but not out on a loan. Their completions then went to an empty ring, and the guest hung. The tests passed, because they lent a ring only when it had nothing in flight.
The benchmark hung at once. The tests now hold one write from before the loan and one from after.

## What it gains by itself

These are single runs of `tidewater-bench serving --tls --guests vhost --scale 0.05` with debug builds, on a machine with a load of 80, before the one log.

| over four or sixteen bare jobs | one thread | lent rings |
| --- | --- | --- |
| reads at depth 32 on four queues | 0.35 | 0.92 |
| writes at depth 32 on four queues | 0.31 | 0.77 |
| commits on sixteen queues | 0.40 | 0.30 |
