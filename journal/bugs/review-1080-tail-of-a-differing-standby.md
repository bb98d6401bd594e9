# An owner took the tail of a standby that was known to differ

Date: 2027-01-08. Finding: review 1080. Status: fixed.

A tail is taken over in whole blocks. If a write covered only part of one, the rest came from the standby too, even if a verification had found that standby damaged.
So a crash of both hosts could replace the only good version of a flushed sector. Reading back from an async standby already left such a copy out, and one rule now covers both.

| option | verdict |
| --- | --- |
| Only leave that tail alone | A flush may rest on it, so a rollback of the owner could go unnoticed. |
| List bytes instead of blocks | The change index, from which the owner's interrupted writes come, knows only blocks. |
| **Leave it alone, and send such a standby no tail** | Chosen. It is treated like a standby of version 9 and stores each flush's position, so its guest is slower until it is repaired. |

Damage that no verification has found yet could still come back, until [review 1191](review-1191-a-tail-was-taken-in-whole-blocks.md).

`reverted_devices::an_owner_takes_no_block_from_a_sync_standby_that_is_known_to_differ` and `no_flush_rests_on_the_tail_of_a_standby_that_is_known_to_differ` test this.
