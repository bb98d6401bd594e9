# Each move had to find a slow destination anew

Date: 2027-01-09. Found by: a review of the documented limits. Status: fixed.

## How it showed

A proxy slowed the path to one destination. In three traced runs the evacuation took 1.11, 1.44 and 3.32 times what its links need, where 1.33 is allowed.

## Cause

A move went elsewhere only after it had itself lagged for 8 s. Once one had gone, it filled its source's link again, so the other moves to that host waited for their turns and blamed nobody.
They began to lag only at the end. The very last was never found, because no faster move was left to compare it with.

## Fix

Once a move has lagged, the others to that host go elsewhere too, if over three quarters of each is left. That can waste a quarter of such a disk's bytes.

## Test

The story `moves/evacuation_waits_for_a_slow_destination.py proxy`, which showed the bug in two runs of three. With the fix, six runs on a busy machine took 1.14 to 1.31 times what the links need, so little margin is left.
A first fix covered only moves that were waiting for their turn at that moment, and missed the limit in one run of five.

## Cost

Each move that is sent elsewhere can waste a quarter of its disk's bytes.
