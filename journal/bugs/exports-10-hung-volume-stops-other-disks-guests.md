# An imported image whose volume hung stopped the guests of a sound drive

Date: 2027-01-05. Finding: exports 10, suspicions 19, suspicions 20. Status: fixed.
Found by the review of 7da652d4.

## How it showed

Guests of sound disks hung with the guest of an imported image. Its writes took their thread's kernel workers, or blocked that thread, or its syncs took the thread's helpers.

## Cause

Connections were given threads by the device of the copy's directory, although an imported image can be on another.

## Fix

A copy's group of threads stands for both devices (`agent/threads.rs`). Guests, forwarded sessions and streams all use it. A guest that connects before its image has been opened is grouped by the image's directory.

## Test

`hung_drives::a_stuck_nbd_thread_holds_up_no_guest_whose_image_is_on_another_volume`, which was seen to fail on 19d6aebb. Its body is that of the older test for two drives.

## Cost

Each volume with imported images has its own threads, up to each pool's limit. A host that keeps every image on a volume of its own thus has a thread for each connection.
