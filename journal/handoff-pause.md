# What a handoff's pause consists of

Date: 2027-01-05. Status: in force.

## The problem

At 25 Gb/s the pause had a median of 7.5 ms, and its target is 5 ms. Even an idle disk paused for 4.6 ms. We had assumed that this was the cost of the syncs.

## What was measured

A build that logged the time at each crash point gave these steps, in milliseconds. They are from three handoffs of each workload at a tenth of its size, on a Zen 3 machine.

| step | `life-idle` | `life-random` | `life-random` afterwards |
| --- | --- | --- | --- |
| the source drains its gate, and sends the cutover | 0.2 | 0.2 to 1.0 | 0.2 |
| the destination applies what was still on its way | 0.2 | 2.0 to 4.4 | 0.7 to 1.6 |
| the destination syncs | under 0.1 | 0.3 | 0.2 to 0.7 |
| **the destination ends the stream** | 1.6 to 2.5 | 2.1 to 2.6 | 0.3 to 0.7 |
| the registry commits the new epoch | 2.4 to 2.8 | 2.4 to 2.9 | 1.9 to 2.7 |
| the destination stores the epoch, and opens its gate | 0.9 to 1.4 | 1.0 to 2.2 | 1.5 to 2.4 |

The syncs cost almost nothing on these drives. Ending the stream took so long because it returned the stream's spare buffers to the kernel, while the guest waited.

## What was changed

- The buffers are freed after the source has been answered.
- The gate closes once the destination lacks 2 ms of the link and at most 1 MiB, where it was twice that. The guest spends 10 to 15 ms longer at half its pace instead.

The median pause fell from 6.3 to 3.4 ms for `life-idle`, from 8.7 to 5.7 ms for `life-random`, and from 14.2 to 6.8 ms for `life-host`. The machine was busier during the first of the `life-host` runs.

## What is left

The registry's commit is now the largest step. It is one request and one durable write, and the design needs both. When several hosts send to one, as in a return, the cutover and the
registry's answer also wait in the queue in front of that host's link. That took up to 20 ms each at 1 Gb/s.
