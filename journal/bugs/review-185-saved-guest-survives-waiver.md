# A saved guest carried on after a waiver had lost its flushed writes

Date: 2027-01-06. Finding: review 185. Status: fixed. Found by a tester of the clients and connectors, in session 2.

## How it showed

A guest flushed and was saved. Its disk's owner went back to a snapshot, and `host waive` started it without its standby. The resumed guest read older data than it had flushed, and went on writing.

## Cause

A guest that has flushed and stopped relies on no write session. It was judged by a count of forced starts, which a waiver did not raise. The count was also read from the record that the guest's host
happened to have, and a restore set it back.

## Fix

The count is gone. A start that may lose flushed writes now ends the write session and gives every attachment a new number (`DiskRecord::outdate_guests`). That is an ordinary fence, so the owner enforces it and
every copy stores it. Such starts are a forced one, one of a rebooted owner that rests on a waiver, and one that decides between two owners.

## Test

`a_start_that_may_lose_flushed_writes_fences_every_guest_and_leaves_its_host_attached` in `ownership/tests/roll_call.rs`. `a_loss_of_flushed_writes_follows_a_guest_that_had_stopped` in `vhost` now replaces the
attachment, where it raised the count.

Torture's checker took an attachment for live through a forced start, and so reported the new fence as `WronglyFenced`. It now allows a replacement after a forced start or a waiver, unless the next
`disk attach` shows that the write session has gone on. `only_a_forced_start_that_ends_the_write_session_may_replace_an_attachment` tests that rule. A second reader accepted it, and noted that it allows the new
fence without requiring it, and does not allow for a start that decides between two owners.

The new numbers at first made libvirt's hook give the wrong reason for refusing saved memory, which `it_is_not_resumed_over_a_disk_that_has_gone_back_in_time` showed. The hook now names the loss first.

## Cost

When a rebooted owner starts because of a waiver, its running, paused and saved guests all get errors until they boot again. That holds even if the owner had shut down in order, and nothing was in fact lost.
