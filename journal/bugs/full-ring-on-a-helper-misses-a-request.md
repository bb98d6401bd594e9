# A request on a full ring waited for up to a second

Date: 2027-01-10. Found by reading the virtio specification. Status: fixed, apart from the departure itself.

## How it showed

Virtio allows only 0 and 1 in a used ring's flags, and a full ring [has its mark there](full-ring-migrates-without-its-agent.md). A driver that compares the whole word, as libblkio does, then does not kick. The test driver is such a one, and lost no request and got no wrong answer. But its request waited if the ring had been lent to another thread.

## Cause

Only the connection's own thread looked at such a ring every 20 ms. A helper slept until the ring was recalled.

## Fix

A helper looks at it too.

The mark stays in the flags. In a full ring every entry is a completion that the driver may not have read, the word behind it [is the guest's](word-behind-the-ring.md), and nothing else in the guest's memory belongs to the device.
Without a mark, such a guest would either get errors when it migrates while its agent is dead, or be let in with no sign that its memory is the holder's.

## Test

`a_helper_finds_a_request_on_a_full_ring_without_a_kick` in `vhost`.

## Cost

None, unless a ring is full.
