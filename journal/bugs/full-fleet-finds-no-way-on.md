# A rollout of a full fleet found no way on

Date: 2027-01-09. Found by: the timings of rollouts. Status: fixed for one exchange.

One run of the fleet `full` with seed 704 [did not end](../final-timings.md). Its log was not kept. These tries have not shown that run again.

| try | result |
| --- | --- |
| The real fleet with seed 704, twice | It ended, and passed its audit. |
| The model with seeds 700 to 707 | All ended, with no third handoff. |
| 5,558 made-up fleets of 4 to 7 hosts, whose free space just holds any one host's disks, in random timing | All ended. |
| 1,500 fleets of 6 to 13 hosts, some of whose VMs fit in no host's free space | None was stuck in one timing that ended in any of six others. Many need a `--max-out` above 1, so that a waiting host can make room. |

A smaller case of the same kind shows every time, in `rollouts/full_fleet_finds_no_way_on.py`. The scheduler made room on a host by moving copies to wherever they fit, and never made room for those in turn.
So it missed an exchange between two hosts, and waited with a true reason.

The last of all last resorts now tries one move ahead, among the eight roomiest hosts that stay in, and orders it if a host could then be emptied. The test is `two_hosts_exchange_vms_only_if_that_makes_enough_room`.
That only moves the boundary, since finding every way on is bin packing. A way that needs two such moves is still missed, and a rollout with `--return` tries none.

The real fleet with seed 702 ended too, but failed its audit with "vm96 came to h11 while that was out". Its log shows the manual's second last resort: two small VMs left the waiting h11 to make room for vm96,
and h11 began to drain after that. The audit counts a host as out from its first departure, so it forbids that step. Neither was changed.
