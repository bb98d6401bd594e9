# A disk with no guest gave its sync standby up early

Date: 2027-01-08. Finding: review 1211. Status: fixed.

A [silent standby](../silent-hosts.md) was meant to be given up after 0.7 s only while a guest waits. But the stream saw only that something was unconfirmed, and the owner itself waits for a confirmation before it
marks a standby as in sync. A pause of the standby at that moment cost the disk an epoch, and the standby could be shown as `current` just before it was dropped. A request whose guest had hung up counted too.

The requests of guests that are waiting are now counted, and the shorter time applies only while there is one.

The story is `standbys/standby_of_an_idle_disk_is_given_up_early.py`, and the test is `only_a_request_that_is_still_there_counts_as_a_waiting_guest`.
