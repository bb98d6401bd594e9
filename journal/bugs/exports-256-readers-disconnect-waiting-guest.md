# New readers of an export get a live NBD guest disconnected while its owner is stalled

Date: 2027-01-06. Finding: review 256. Status: fixed.

## How it showed

The owner was paused for 12 s, and a monitor opened the guest's export twice a second. The guest was disconnected after 6.6 s, although it had acknowledged every byte.

Found by a tester of the clients and connectors, in session 2.

## Cause

The checks of the guest's life had used up the bytes that NBD can send early, and turned to TCP keepalives. The kernel sends none while data keeps arriving, so the guest was timed out for a question that it had never been asked.

## Fix

The timeout starts anew if the client has sent data while only keepalives were left. That data is not taken for a sign of life, so the write still waits for proof. A dead client has only so much left to send.

## Test

`a_client_that_keeps_sending_is_not_taken_for_dead` in `agent/src/export/connections.rs`. It failed without the fix.

## Cost

A new connection may wait 5 s longer for a client that dies during such a check.
