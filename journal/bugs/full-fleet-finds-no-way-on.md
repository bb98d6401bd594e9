# A rollout of a full fleet found no way on

Date: 2027-01-09. Found by: the timings of rollouts. Status: open.

One run of the fleet `full` with seed 704 [did not end](../final-timings.md). Its log was not kept. These tries have not shown that run again.

| try | result |
| --- | --- |
| The real fleet with seed 704, twice | It ended, and passed its audit. |
| The model with seeds 700 to 707 | All ended, with no third handoff. |
| 5,558 made-up fleets of 4 to 7 hosts, whose free space just holds any one host's disks, in random timing | All ended. |
| 1,500 fleets of 6 to 13 hosts, some of whose VMs fit in no host's free space | None was stuck in one timing that ended in any of six others. Many need a `--max-out` above 1, so that a waiting host can make room. |

A smaller case of the same kind shows every time, in `audit/fleet/full_fleet_finds_no_way_on.py`. The scheduler makes room on a host by moving copies to wherever they fit, and never makes room for those in turn.
So it misses an exchange between two hosts, and waits with a true reason. No fix has been tried: finding every way on is bin packing, and a deeper search would only move the boundary.

The real fleet with seed 702 ended too, but failed its audit with "vm96 came to h11 while that was out". Its log shows the manual's second last resort: two small VMs left the waiting h11 to make room for vm96,
and h11 began to drain after that. The audit counts a host as out from its first departure, so it forbids that step. Neither was changed.
