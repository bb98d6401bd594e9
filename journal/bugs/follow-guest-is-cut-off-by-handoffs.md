# Handoffs cut off a live guest on a plain export

Date: 2027-01-09. Found by independent testing under stress. Status: fixed.

## How it showed

A guest wrote 32 MiB at a time to `follow/DISK` over TCP, while its disk moved back and forth. Now and then a write got no answer, and the agent closed the connection after 5 s.

## Cause

Each new route needed a sign of life, and NBD has room for three between two replies.

## Fix

A route needs one only if another host's guest has begun. The owner says so in [a stamp](../newcomers.md), which passes with the disk.

## Cost and remainder

See [the design](../newcomers.md#cost-and-remainder).

## Tests

The model has `a_guest_is_probed_after_every_newcomer_and_after_no_handoff`. The first story is a race, and passed once without the fix. `slow_write_is_cut_off_by_handoffs.py` is none, and failed without it.
