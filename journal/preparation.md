# Preparing an evacuation

Date: 2027-01-05. Status: in force.

## The problem

A full host takes 3.6 hours to send at 25 Gb/s, and a maintenance window is shorter than that. Most of those bytes do not change from one hour to the next, so they can be sent
ahead. `evacuate --hold` could do that, but it cordons the hosts, competes with other moves, and slows guests in order to keep its moves ready.

## What a prepared copy is

| option | assessment |
| --- | --- |
| a second standby, which is promoted at the start | It stages every write so as to be consistent at all times, which nothing needs. A disk has only one standby, and may have it already. |
| a new kind of replica | Resizing, deletion, redirection, crashes and roll calls would each need new rules. |
| **a move with a flag** (kept) | A move has all those rules. A *background move* is always held, never applies backpressure, and gives way to any other move of its disk. |

Only the last was built. An evacuation's work is derived from the disk records in each round, and is not stored. So disks that are made, moved or deleted meanwhile need no special case.

## Keeping the copy near

| option | assessment |
| --- | --- |
| passes, with rests of up to 10 s between them (816cec3) | A block that is rewritten during a rest is sent only once. But each pass reads scattered blocks from the guest's drive, and up to 1% of the disk is left at the start. |
| **mirroring from memory while the link has room** (kept) | It reads nothing, and leaves almost nothing for the start. It sends every write, as an asynchronous standby does. |

Both were built. The figures of that comparison were not kept; `tidewater-bench evacuate lab/workloads/prepared.json` repeats it, with `--binary` for the rival.

A background move falls back to passes when its window is full, so guests that outrun the link only leave more for the start. It begins to mirror again only once it is near
and the link has room. Before that second condition was added, it began on a full link too, where its writes could only wait in memory.

## Going last

Background streams have a class of their own in the sender's token bucket, below bulk copies. Within it, first copies go before the upkeep of finished ones. Otherwise a few busy
guests could keep the other disks from ever being copied once.

We first assumed that the sender's priority was enough. It is not, because a move from another host shares the destination's link and drive with a background stream on equal
terms. So while moves bring a host more than a tenth of its link, it reads its background streams slowly (`mirror/pacing/arrivals.rs`).

## The start

**Which moves go at once.** A move that has less than 50 ms left to send is activated in the first round. The others go through [admission](admission.md), because many moves with
busy guests never finish if they share one link.

**Handoffs take turns.** Twenty moves are then ready at the same instant, and each handoff's syncs wait for the others'. With four at a time, twenty handoffs took no longer than
with no limit, and paused their guests for half as long. A turn passes on after 100 ms, so that a dead destination holds up no other disk.

**The estimate.** `evacuation show` gives the time that a start would take now. The first version counted only what was dirty at that moment. But a move that waits its turn falls
further behind, so the estimate now adds what its guest writes meanwhile, as if it wrote uniformly. That overstates the time for skewed guests.

## Knowing when to power off

`host wait --safe` and `evacuate --wait` use one list of obstacles (`controller/hosts/power_off.rs`). A host that is silent is not safe, because it may only be cut off from the
controllers and still have guests. `host wait` trusts only a report that the host made after the question arrived, since an older one could miss a guest that has just connected.

## Limits

A prepared copy takes its full space, and its guest's writes are tracked for as long as the preparation lasts. A standby is not copied ahead if its disk is on one of the hosts
too, because its place depends on where the disk goes.
