# Records that were sent ahead of a cutover ignored `--limit`

Date: 2027-01-08. Finding: review 1165. Status: fixed.

The stream's writer waited for tokens only before `Message::Blocks`. Any other message was charged after it had gone. That was harmless while those were small, but backlogs are
megabytes. A move with a limit of 20 kB/s sent 240 kB in 0.3 s. It now takes 10.7 s.

`Message::can_fill_link` names every kind of message, with no wildcard, so a new kind cannot be forgotten. A repair's hashes now wait too. The guest's writes queue behind
the parts of a backlog, so a slow link gets one part of 32 KiB at a time, and not eight.

The cutover message is still paid for afterwards, because its guest is paused. It is large only if the peer is of version 9, or if a promotion has cut the sending ahead short.

`the_records_that_are_sent_ahead_of_a_cutover_keep_to_the_limit` tests this.
