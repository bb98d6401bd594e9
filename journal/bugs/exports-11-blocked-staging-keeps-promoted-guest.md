# Guests hung on a file system that blocked writes, even after their disks had been promoted

Date: 2027-01-05. Finding: exports 11. Status: fixed.
Found by the review of 7da652d4.

## How it showed

The owner's file system was frozen. After every sync standby had been promoted, the guests on that host still waited, and so did one whose disk had left earlier.

## Cause

A write was appended to the staging log on its connection's own thread. That thread then could neither notice the promotion nor serve its other connections.

## Fix

A write is staged on a helper if its disk has a sync standby that guests wait for, or if its thread has other connections (`agent/copy/handle.rs`). In the remaining case a blocked
thread holds up only a guest that could not go on anyway.

`RWF_NOWAIT` would be cheaper, but ext4 does not offer it for buffered writes. A blocked thread's connections cannot be moved either, since one of them is in the middle of a request.

## Test

`a_promotion_ends_a_write_that_the_former_owners_file_system_has_blocked` in the agent, which was seen to fail with the fix switched off, and
`a_connection_knows_whether_it_shares_its_thread` in `transport`.

## Cost

Such a write wakes a helper, and is woken by it. These are random writes of 4 KiB over NBD to a disk in memory, in thousands a second. They are two runs of debug builds on a machine that was
overloaded, where waking a thread is slow.

| disk | depth | before | after |
| --- | --- | --- | --- |
| with a sync standby | 1 | 6.4, 4.4 | 1.8, 3.7 |
| | 32 | 40, 22 | 24, 20 |
| with an async standby, on a shared thread | 1 | 28, 30 | 8.6, 9.6 |
| | 32 | 72, 67 | 29, 32 |

A disk with no replica pays nothing, and neither does one with a move or an async standby whose guest has its thread to itself. Staging through the thread's io_uring could win much of this back.
