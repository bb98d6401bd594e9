# Sync standbys that limp

Date: 2027-01-08. Finding: 25. Status: in force.

A standby whose drive did six writes a second answered every request in time, so it was kept, and its guest fell from 320 requests a second to 3.5. With 5% of packets lost, the guest kept a fifth.

Giving a standby up is safe, but it is not free. Until the standby is back, the loss of the owner costs acknowledged writes, and its operator has asked for the opposite. So the rule must leave alone
every standby that is slow for a reason which the operator could have foreseen.

## Options

| rule | verdict |
| --- | --- |
| A shorter timeout for one request | The drive answers in 166 ms. A sound one stalls for that long now and then. |
| The guest's rate has fallen tenfold | Guests change their rates by themselves, and a standby that limps from the start has no better past. |
| The wait is ten times the owner's own flush | A standby 2 ms away fails that beside an NVMe drive. A guest that never flushes gives nothing to compare with. |
| The controller compares hosts | It does, in order to replace standbys. But a cluster of two hosts has no peers to compare, and a bad path is no host's fault. |
| **The owner rules out each innocent cause** | Chosen. |

## The rule

A confirmation is *late* if it takes 100 ms more than its excuses allow. A standby *limps* once guests have waited for late ones for 3 s more than half of the time, which takes at least 6 s.

| innocent cause | how it is ruled out |
| --- | --- |
| The operator's cap | A frame is timed from when it goes to the socket, which is after its wait for tokens. |
| A guest that writes flat out | The data ahead of a frame gets a second for each 256 KiB. A second in which the standby took 2 MiB does not count. |
| Distance, or a standing queue | The owner times a handshake with the standby's agent, which needs no drive, and adds the fastest one. |
| Both drives are slow, or are the same one | The owner times a durable write of its own state file, and allows ten times that. |
| The owner is short of CPU | It adds twice the longest time by which it has overslept. |
| A verification, a catch-up or a promotion | Those confirmations are never late. |

The stream's own shortest round trip was the first choice for distance. But every heartbeat needs a sync, so on a new stream to a limping standby it includes the drive. The kernel's figure is wrong behind a proxy.

The verdict only makes the stream count as lost. The owner then claims a new epoch, as it does for a dead standby, and the models already let a stream be lost at any moment. The stream itself goes on.

## Coming back

A standby that nobody waits for catches up, so it would be enrolled again at once. Instead it needs 10 sound seconds, or 15 once a packet has been lost. A second costs it ten of those if most of its heartbeats were slow, or if
one of two handshakes that began together took 150 ms longer than the other. A busy processor delays both, and a lost packet only one. After a relapse within a minute it needs 20.
That need first doubled with each relapse, up to 16 minutes, which broke the promise of recovery within 30 s. It was then 24, which left no slack: in torture, standbys that needed 15 s were current 19.2 s and 19.8 s after their faults.
The price is that a standby which limps only while it is waited for slows its guest for 6 s in every 26.
At first every standby needed 15 s. But one that has restarted takes no stream until a controller answers, and that left three runs of torture, at a load of 450, late by 0.5 to 4 s. A slow drive shows in every look, so 10 s is enough for that.
Two looks in three miss a loss of 5%, and by that arithmetic such a standby would slip back in every few minutes with 10 s.
Behind a guest that saturates it, [its drive is tried](bugs/repaired-standby-stays-out-behind-a-busy-guest.md). If that is slow too, there is no evidence either way, and it gets another chance after five times as long.

The first version judged heartbeats by the rule for leaving, and was wrong both ways. One stall in ten seconds kept a sound drive out for ever. And a heartbeat follows 200 ms of the guest's writes, which excused every lost packet.

## Measured

`limping_standby_is_waited_for.py`, whose guest wants 200 commits a second. One run each.

| fault | outcome |
| --- | --- |
| The standby's drive does 6 writes a second. | Given up after 8 s, and the guest went from 9 commits a second to 195. It stayed out for the 45 s that it limped, and was back 16 s after its repair. |
| 5% of packets are lost each way. | Given up after 9 s, and the guest went from 27 to 195. It stayed out too, and was back after 11 s. |
| Both drives do 6 writes a second. | Kept, at 0.6 commits a second. |
| The link is capped at 2 Mb/s. | Kept, at 20 commits a second. |

On a machine with a load of 500 the lossy standby was kept, as it should be when the owner cannot trust its own timing.

## Limits

- A standby that is ten times slower but still answers within 100 ms is kept. Replacing it is the controller's business.
- The verdict is in the memory of the owner [and of the standby](bugs/review-1222-a-standby-was-given-up-again-and-again.md). If both restart, the guest is slow for another 6 s.
- An owner whose own network card loses packets gives up all its standbys, since it cannot tell which end is at fault.
