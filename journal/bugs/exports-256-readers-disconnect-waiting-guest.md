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

## It came back without keepalives

The fix of [review 433](review-433-old-segment-passes-for-a-keepalive.md) removed the keepalives, and the story failed again, 5 s after the owner had returned.

NBD allows three probes between two replies. The guest's first three writes had spent them, each because a monitor had connected, and were then forwarded to the paused owner. The forwarding agent gave that silent connection up, so
they had to be sent again. That takes another probe, and no reply could come before it. So one break was enough, where the journal had counted four.

| option | verdict |
| --- | --- |
| Count an earlier reply as the probe. | It proves nothing about the time after the new route was made, which is review 433 again. |
| Keep one of the four bytes for a write that is sent again. | The NBD server would have to know why it is asked, and one break would be all that a guest could survive. |
| **A write that needs a probe waits until the device has none of its connection's writes.** | Chosen. |

Such a write loses little, because the newer connection waits for those earlier writes too. It holds no lock meanwhile, so an earlier write can still probe. No write starts on weaker proof than before.

The cost is that a connection's writes drain once after each new connection's first request. Every write also counts itself and signals its end, which was not measured.
`new_readers_do_not_get_a_guest_disconnected_while_its_owner_is_paused` in `lab/acceptance` failed without the fix.
