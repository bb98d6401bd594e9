# The simulation runs the shipped handoff

Date: 2027-01-04. Status: in force.

## The problem

The simulation checked the bytes of a handoff, but it imitated the decisions: an epoch was a counter, and a destination won
in the same step in which it read "go". The model checker ran the real `CopyMachine`, but with no bytes. So no seeded test
ran the real decisions over real data, and no crash could fall between "go" and the destination's compare-and-swap.

## Options

1. Run the agent's own task. It uses tokio, threads and sockets, so a seed would not replay.
2. Make the three hosts equal, and let the guest follow whichever one serves. This would also cover an old owner that runs
   on beside the new one, but every check and story names "the owner" and would have to be rewritten.
3. Keep the three parts, give each host a machine, and swap the parts when either end first hears of the win or crashes.

We chose the third. The checks stay as they were, and the race between the destination's commit and the source's claim
runs with real data. What it leaves out is listed in `lab/simulation/README.md`.

## Numbers

| seeds 0..3000, while the faults last | before | after |
| --- | --- | --- |
| histories that complete a handoff | 1,380 | 1,566 |
| handoffs | 2,500 | 2,831 |

A history grew from 600 steps to 680, because about a ninth of the steps now belong to the agents and the registry. The
machine starts a handoff only on a stream that has caught up. Half of the streams therefore report that they have when they
have not, as a status that is out of date would, so that "go" is still tried while blocks are dirty.

## What failed

The test of an owner's rollback failed at seed 301, and the first suspicion was that a stream's preparation had held back
its checkpoints. The cause was in the simulation. A stream that has said "go" now lives until the registry answers, and
`World::converge` took such a stream for a level one, although it would never send the owner's new position. `converge`
now waits for a stream that has not said "go".
