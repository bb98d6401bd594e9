# A standby never got a point, or back in sync, while its guest outran the link

Date: 2027-01-05. Finding: mirror 6, promises 6. Status: fixed.

## How it showed

With a guest that wrote twice what the link carried, a new standby stayed `seeding`, a sync standby that had paused once never got back in sync, and an
evacuation of a standby's host never ended. No alert fired for the seeding.
Found by the review of 7da652d4.

## Cause

A recovery point needed a moment with no dirty block, and the mirror queue overflowed before one came. Only a move could slow the guest. A replacement had to
be caught up before it could take its standby's place.

## Fix

A catch-up is finite unless the mirror queue overflows during it. So that overflow is the one sign that a standby is *outrun* (`mirror/sender/planner/outrun.rs`).

- **An async standby** then stops mirroring, finishes any first pass, and is sent one instant after another (`volume/tracking/backlog/instant.rs`). The backlog
  is frozen between two batches. Its dirty blocks are read through a snapshot, later writes are marked for the next instant, and a recovery point ends each.
  The snapshot saves only blocks that are still to be read, so it takes at most what the standby lacked, and it leaves the host's headroom free. The stream mirrors
  again once an instant leaves half of what it found, or 8 MiB. An instant is begun anew if the owner's epoch changes. The simulation found that: its point named a position
  that the disk had never had. The standby sees an ordinary catch-up, so no format changes.
- An outrun stream copies in the class in which it would have mirrored. A new standby would otherwise get an eighth of the link beside the one that it replaces.
- **A sync standby** and its replacement apply backpressure from the end of their first pass. A guest that is far ahead is slowed to half of the link, and is not stopped.
  A silent standby holds no guest. If a write has waited for 10 s, the link is too slow for that, and the standby is treated as an async one until it has caught up.
- **A replacement** takes over from a standby that is behind as soon as its own point is the newer.
- If the owner cannot keep the snapshot, that is the standby's error until its next point, and a seeding raises `standby_error`.

A protected VM's standbys each advanced in this way, but their instants differed, so their common point stood still. That was fixed as [review 150](mirror-150-outrun-vm-gets-no-common-point.md).

## Test

`lab/simulation/tests/outrun.rs`, `a_live_stream_to_a_sync_standby_may_slow_the_guest_and_one_to_an_async_standby_never`, and the API test
`a_replacement_that_never_catches_up_takes_over_once_its_point_is_the_newer`. With the fix switched off, the tests of the points, of the limits and of the
replacement failed. The random histories have small queues, and so send instants through every kind of fault.
`outrun_standby_gets_no_further_points.py` is new, and checks each point, the guest's rate and the alert on the real binary.

The simulated agent now stores its epochs again after a file has reported an earlier failure of its drive, as the real one does. It used to kill a
host that no later step restarted, and a history that was changed by this fix met that.

## Cost

While an instant is sent, the owner reads and saves each owed block that the guest overwrites, as it does for a backup. The guest never waits for the link, but it shares its
drive with that work. An outrun standby lags by one to two times what the link needs for the guest's working set. A guest with a sync standby is now held to the link's rate during
a catch-up too, and gets seven eighths of it.
