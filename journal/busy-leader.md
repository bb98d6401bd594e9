# A busy leader must not make itself busier

Date: 2027-01-08. Status: in force, with targets missed. This goes on from [the controller's cost](controller-cost.md).

## The problem

Large runs ended in stalls and in thousands of alerts, and 10,000 hosts never all joined. A small, starved fleet does the same. With 1,000 light agents on a fraction of two cores, the leader lost its lease six times in a minute, each
time 5 to 10 s after its election, and the hosts were never all up. With 200, it lost the lease twice while it stored one order, although etcd was hardly slow.

## What was changed

| change | why | what it gained by itself |
| --- | --- | --- |
| The lease is renewed on a thread and connections of its own. | A renewal is two calls, each through several tasks, and each task queued behind the fleet's requests. The next leader then had to hear every host anew. | Measured only with the next four. |
| Requests for orders that share a check of the registry are woken together. | Each had to wake the next, through one lock. So a busy runtime served few of them in each pass, and [orders came late](bugs/review-1280-late-orders-sent-moves-elsewhere.md). | |
| A host that is not registered yet waits for a notification. | Each such host polled under the lock for scans, twice a second or more. | |
| Only 64 hosts are registered at once. Others are turned away after 0.7 s. | Thousands were registered side by side, and their agents gave up and asked again before any had ended. | |
| A request that waits for every host or standby polls only one that is missing. | It searched from the start, up to once a millisecond. This or the third row is probably the poll that held the lock for 98 s. | |
| Orders are built only as far as their token, until that differs. Names are looked up only after a cold start. | Building orders was the largest single item in a busy leader's profile. | It had 15.8% of the samples during an evacuation before, and 8.5% during a rollout after. Those loads differ, so this is only a hint. |
| The controller has at most 16 heaps, as the agent has. | Threads come and go with long scans, and came to use all 256. | With 800 hosts and 32 threads, the leader has 151 MiB, not 238. |

With 4 heaps it had 135 MiB. At rest it used 0.29, 0.31 and 0.35 cores with 256, 16 and 4 heaps. Each is one run on a busy machine.

For the first five changes together, 1,600 light agents joined and were given their disks, on two cores that a compiler also used. The runs alternated:

| | all up, s | disks stocked, s | alerts that fired | leases lost |
| --- | --- | --- | --- | --- |
| before | 8.6, 4.7, 4.8 | 13.0, over 25, 11.7 | 395, 4,324, 0 | 0, 1, 0 |
| after | 7.1, 6.0, 4.4 | 15.5, 8.8, 9.6 | 0, 0, 0 | 0, 0, 0 |

## On a quiet machine

All processes shared one idle virtual machine of 32 cores, and the builds had no link-time optimization. Three alternating pairs were planned, but time ran out after these three runs. So only the memory is a clear gain.

    tidewater-fleet run --light --hosts 2000 --evacuate 300 --trials leader --idle-seconds 2 --data-mib 2 --link 32Mbit

| | 6c0fa055, two runs | with all changes, one run |
| --- | --- | --- |
| all hosts up, s | 2.1, 2.0 | 3.1 |
| the leader at rest: cores; MiB | 0.66, 0.59; 397, 401 | 0.65; 328 |
| `evacuate` accepted, s | 2.4, 2.2 | 2.3 |
| from the election until every host was heard, s | 2.3, 3.1 | 2.1 |
| standbys with a lag alert | 0, 178 | 0 |
| `disk show`: p99, ms, with the election | 233, 127 | 148 |
| time over the wire limit of 10.5 s, with the election | 2.17, 2.16 | 2.10 |

Each leader needed more than the 1.5 s after which it may raise lag alerts, and the slowest raised them. So one build may raise many or none, and the earlier single pair of runs does not prove a regression.
Nor is one ruled out, because 8d2f23ed was not run again. Taking turns may have made joining slower on a machine that has cores to spare.

**The run of 10,000 hosts did not finish** in its 110 s. All were up after 21 s, and had their 200,000 disks and current standbys 75 s later. The leader never lost its lease, but 36,360 alerts fired.
Just after the stocking it used 2.4 cores and 2,011 MiB. Time ran out as the evacuation began.

## What was not done

- **A lease that needs nothing of the main runtime** would outlast a leader that hangs. So each renewal waits for one tick of that runtime.
- **Answering `evacuate` before its moves are stored** would save about half of its time. But the answer is documented to list the moves.
- **Holding lag alerts back while a new leader still hears hosts** would end the storms after elections. It would also break the promise that such an alert fires within 2 s. An election takes 3.3 s, and a host's pause between
  two tries takes up to 0.75 s, so the leader has about a second in which to take in every copy of the fleet.
- **Another allocator** might save a tenth of the controller's time, which is what glibc's had in the profile. It would change the agents too, which share the binary.

## What is left

At rest, taking reports in is 29% of the leader's time and JSON 16%. Most of the rest is HTTP and the runtime. Each `rollout take` and `rollout done` sums up all of the rollout's open moves for its answer, in one hold of the lock.
That was 7% of the leader's time with 60 of 400 hosts out, and grows with the square of the hosts that are out.
